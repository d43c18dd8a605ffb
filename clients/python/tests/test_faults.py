"""Signing while gateways fail, throttle or use TLS."""

import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import trustme

from cluster import BINARY, TIMEOUT_SECONDS, wait_until
from frostproof import (
    CertificateError,
    ClientTimeoutError,
    DsseStatement,
    RefusedError,
    SignedRequest,
    SignRequest,
)


def create_requests(request_count, **options):
    return [
        SignRequest("group-0", DsseStatement("text/plain", b"%d" % index), **options)
        for index in range(request_count)
    ]


def assert_signed_once(client, results):
    assert [result for result in results if not isinstance(result, SignedRequest)] == []
    stored_ids = [status.id for status in client.list_requests()]
    assert sorted(stored_ids) == sorted(result.id for result in results)


@pytest.mark.parametrize("request_count", [1, 20])
def test_leader_is_killed_during_a_long_poll(exclusive_cluster, request_count):
    cluster = exclusive_cluster
    observer = cluster.create_client()
    leader = observer.get_status().leader
    leader_index = int(leader.removeprefix("gateway-"))
    client = cluster.create_client(cluster.urls[leader_index:] + cluster.urls[:leader_index])
    with ThreadPoolExecutor() as executor, cluster.pause_signers():
        future = executor.submit(client.sign_batch, create_requests(request_count), TIMEOUT_SECONDS)
        wait_until(lambda: observer.get_status().pending_request_count == request_count)
        cluster.kill_node(leader)
    assert_signed_once(observer, future.result())


def test_paused_gateway_is_skipped(exclusive_cluster):
    client = exclusive_cluster.create_client()
    with exclusive_cluster.pause_nodes(["gateway-0"]):
        results = client.sign_batch(create_requests(1), TIMEOUT_SECONDS)
    assert_signed_once(client, results)


def test_throttled_requests_are_submitted_again(exclusive_cluster):
    cluster = exclusive_cluster
    url = cluster.restart_first_gateway("[http.admission]\nmax_pending_requests_per_group = 4")
    client = cluster.create_client(url)
    requests = create_requests(12)
    with cluster.pause_signers():
        for request in requests[:4]:
            client.submit_request(request)
        with pytest.raises(ClientTimeoutError, match="group_overloaded") as error:
            client.submit_request(requests[4], timeout_seconds=5)
        assert error.value.request_id is None
    assert_signed_once(client, client.sign_batch(requests, TIMEOUT_SECONDS))


def test_timed_out_request_is_resumed_and_expired_request_is_refused(exclusive_cluster):
    client = exclusive_cluster.create_client()
    [request] = create_requests(1)
    [expiring_request] = create_requests(1, deadline_seconds=1)
    with exclusive_cluster.pause_signers():
        with pytest.raises(RefusedError, match="deadline_exceeded") as refusal:
            client.sign_request(expiring_request, TIMEOUT_SECONDS)
        assert client.get_request(refusal.value.request_id).state == "refused"
        with pytest.raises(ClientTimeoutError, match="is pending") as timeout:
            client.sign_request(request, timeout_seconds=6)
    assert client.sign_request(request).id == timeout.value.request_id


def test_cancellation_refuses_only_a_pending_request(exclusive_cluster):
    client = exclusive_cluster.create_client()
    signed_request, pending_request = create_requests(2)
    signed_id = client.sign_request(signed_request, TIMEOUT_SECONDS).id
    assert client.cancel_request(signed_id).state == "signed"
    with exclusive_cluster.pause_signers():
        assert client.cancel_request(client.submit_request(pending_request)).state == "refused"
    with pytest.raises(RefusedError, match="cancelled"):
        client.sign_request(pending_request, TIMEOUT_SECONDS)


def test_https_needs_the_ca_file(exclusive_cluster, tmp_path):
    root_authority = trustme.CA()
    authority = root_authority.create_child_ca()
    certificate = authority.issue_cert("127.0.0.1")
    ca_file, other_ca_file, certificate_file, key_file = (
        tmp_path / f"{name}.pem" for name in ["ca", "other-ca", "certificate", "key"]
    )
    ca_file.write_bytes(b"\xef\xbb\xbf" + authority.cert_pem.bytes().replace(b"\n", b"\r\n"))
    trustme.CA().cert_pem.write_to_path(other_ca_file)
    certificate_file.write_bytes(b"".join(pem.bytes() for pem in certificate.cert_chain_pems))
    key_file.touch(mode=0o600)
    certificate.private_key_pem.write_to_path(key_file)
    url = exclusive_cluster.restart_first_gateway(
        f'[http.tls]\ncertificate_file = "{certificate_file}"\nkey_file = "{key_file}"',
        scheme="https",
        verify=ssl.create_default_context(cadata=root_authority.cert_pem.bytes().decode()),
    )

    client = exclusive_cluster.create_client(url, ca_file=ca_file)
    assert_signed_once(client, client.sign_batch(create_requests(1), TIMEOUT_SECONDS))
    for trusted_pem in [root_authority.cert_pem, certificate.cert_chain_pems[0]]:
        trusted_pem.write_to_path(ca_file)
        assert exclusive_cluster.create_client(url, ca_file=ca_file).get_status()
    for untrusted_ca_file in [None, other_ca_file]:
        with pytest.raises(CertificateError):
            exclusive_cluster.create_client(url, ca_file=untrusted_ca_file).get_status()

    # Gateways that refuse connections may have a trusted certificate, so the call times out.
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        urls = ",".join([url, *[f"https://127.0.0.1:{bound_socket.getsockname()[1]}"] * 20])
        options = ["--url", urls, "--ca-file", other_ca_file, "--timeout-seconds=10", "--token=a"]
        result = subprocess.run([BINARY, "status", *options], capture_output=True, text=True)
        with pytest.raises(ClientTimeoutError) as timeout:
            exclusive_cluster.create_client(urls, lookup_timeout_seconds=10).get_status()
    assert [text for text in [result.stderr, str(timeout.value)] if "certificate" not in text] == []
