from dataclasses import replace
from datetime import datetime, timedelta, timezone
from hashlib import sha256

import pytest
from securesystemslib.signer import CryptoSigner, Signer
from tuf.api.exceptions import DownloadHTTPError, UnsignedMetadataError
from tuf.api.metadata import Metadata, Root, Snapshot, TargetFile, Targets, Timestamp
from tuf.ngclient import FetcherInterface, Updater

from cluster import run_cluster
from frostproof import (
    Client,
    ClientTimeoutError,
    InvalidSignatureError,
    RejectedError,
    read_requester_key,
)
from frostproof.tuf import FrostproofSigner


@pytest.fixture(scope="module")
def raw_cluster():
    with run_cluster("--raw") as running_cluster:
        yield running_cluster


class MemoryFetcher(FetcherInterface):
    def __init__(self, files):
        self.files = files

    def _fetch(self, url):
        name = url.rpartition("/")[2]
        if name not in self.files:
            raise DownloadHTTPError(f"no file {name}", 404)
        return iter([self.files[name]])


def import_key(cluster, group):
    return FrostproofSigner.import_(group, cluster.manifest.public_keys[group])


def find_target(files, directory):
    directory.mkdir()
    fetcher = MemoryFetcher(files)
    updater = Updater(str(directory), "memory:/", fetcher=fetcher, bootstrap=files["root.json"])
    return updater.get_targetinfo("release.tgz")


def test_tuf_client_accepts_a_repository_that_a_group_signs(raw_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("FROSTPROOF_URL", ",".join(raw_cluster.urls))
    monkeypatch.setenv("FROSTPROOF_TOKEN", raw_cluster.token)
    uri, key = import_key(raw_cluster, "group-0")
    signer = Signer.from_priv_key_uri(uri, key)
    expires = datetime.now(timezone.utc) + timedelta(days=1)
    target = TargetFile.from_data("release.tgz", b"release")
    root = Root(expires=expires, consistent_snapshot=False)
    for role in root.roles:
        root.add_key(key, role)
    targets = Targets(expires=expires, targets={target.path: target})
    files = {}
    for role in [root, targets, Snapshot(expires=expires), Timestamp(expires=expires)]:
        metadata = Metadata(role)
        metadata.sign(signer)
        files[f"{role.type}.json"] = metadata.to_bytes()
    assert find_target(files, tmp_path / "original") == target

    files["targets.json"] = files["targets.json"].replace(b'"length":7', b'"length":8')
    with pytest.raises(UnsignedMetadataError):
        find_target(files, tmp_path / "altered")


def test_signer_submits_the_prepared_request_through_the_given_client(raw_cluster):
    def prepare_request(request):
        return replace(request, release="tuf").sign_authorization(
            raw_cluster.manifest.descriptor_hashes["group-1"],
            read_requester_key(raw_cluster.requester_key_file),
        )

    client, (_, key) = raw_cluster.create_client(), import_key(raw_cluster, "group-1")
    signer = FrostproofSigner("group-1", key, client=client, prepare_request=prepare_request)
    key.verify_signature(signer.sign(b"payload"), b"payload")
    assert len(list(client.list_requests(release="tuf"))) == 1


def test_signer_returns_no_signature_under_another_key(raw_cluster):
    client, (_, key) = raw_cluster.create_client(), import_key(raw_cluster, "group-1")
    with pytest.raises(InvalidSignatureError, match="group group-0 has the key"):
        FrostproofSigner("group-0", key, client=client).sign(b"for another group")
    digest = f"sha256:{sha256(b'for another group').hexdigest()}"
    assert list(client.list_requests(digest=digest)) == []


def test_signer_names_the_cause_of_bad_input(cluster, monkeypatch):
    uri, key = import_key(cluster, "group-0")
    with pytest.raises(RejectedError, match="format_not_allowed"):
        FrostproofSigner("group-0", key, client=cluster.create_client()).sign(b"payload")
    with pytest.raises(ValueError, match="expected frostproof:GROUP"):
        Signer.from_priv_key_uri("frostproof:", key)
    with pytest.raises(ValueError, match="expected ed25519"):
        Signer.from_priv_key_uri(uri, CryptoSigner.generate_ecdsa().public_key)
    monkeypatch.delenv("FROSTPROOF_URL", raising=False)
    with pytest.raises(ValueError, match="set FROSTPROOF_URL"):
        Signer.from_priv_key_uri(uri, key).sign(b"payload")


def test_signer_waits_for_the_key_as_long_as_for_the_signature(raw_cluster, monkeypatch):
    client = Client(raw_cluster.urls, raw_cluster.token)
    _, key = import_key(raw_cluster, "group-0")
    execute_call, errors = client._gateways.execute_call, [ClientTimeoutError("an outage", None)]

    def fail_first_call(*arguments, **options):
        if errors:
            raise errors.pop()
        return execute_call(*arguments, **options)

    monkeypatch.setattr(client._gateways, "execute_call", fail_first_call)
    signer = FrostproofSigner("group-0", key, client=client, timeout_seconds=3600)
    key.verify_signature(signer.sign(b"after an outage"), b"after an outage")
