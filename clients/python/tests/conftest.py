import pytest

from cluster import run_cluster


@pytest.fixture(scope="module")
def cluster():
    """A cluster that the tests of a module share."""
    with run_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def exclusive_cluster():
    """A cluster for one test, which may kill and reconfigure its nodes."""
    with run_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture(autouse=True)
def disable_proxies(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
