"""Signing and look-ups on a cluster without faults."""

import hashlib
import itertools
import json
import subprocess
from dataclasses import replace
from datetime import datetime, timedelta, timezone

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cluster import BINARY, run_cluster
from frostproof import (
    DsseStatement,
    InvalidSignatureError,
    RawStatement,
    RejectedError,
    SignedRequest,
    SignRequest,
    SshsigStatement,
    parse_public_key,
    read_requester_key,
)

STATEMENT = DsseStatement("text/plain; name=é", b"release")


@pytest.fixture
def release_file(tmp_path):
    path = tmp_path / "reléase.tgz"
    path.write_bytes(b"release content")
    return path


def sign_with_authorization(cluster, statement):
    request = SignRequest("group-0", statement).sign_authorization(
        cluster.manifest.descriptor_hashes["group-0"],
        read_requester_key(cluster.requester_key_file),
    )
    return cluster.create_client().sign_request(request)


def verify_with_command(signed, release_file, signature_format):
    key_file, signature_file = release_file.with_name("key"), release_file.with_name("signature")
    key_file.write_text(signed.public_key.hex())
    signature_file.write_bytes(signed.encode_signature_file())
    command = [BINARY, "verify", "--public-key", key_file, "--format", signature_format]
    return subprocess.run([*command, "--signature", signature_file, release_file]).returncode


def test_dsse_envelope_verifies_with_the_command(cluster, release_file):
    signed = sign_with_authorization(cluster, DsseStatement.from_file(release_file))
    assert verify_with_command(signed, release_file, "dsse") == 0
    [signature] = json.loads(signed.encode_signature_file())["signatures"]
    assert signature["keyid"] == cluster.create_client().get_group("group-0").key_id
    release_file.write_bytes(b"modified")
    assert verify_with_command(signed, release_file, "dsse") == 1


def test_ssh_signatures_verify_with_the_command(cluster, release_file):
    sha256_digest = hashlib.sha256(release_file.read_bytes()).digest()
    for statement in [
        SshsigStatement.from_file(release_file),
        SshsigStatement(sha256_digest, hash_algorithm="sha256"),
    ]:
        signed = sign_with_authorization(cluster, statement)
        assert verify_with_command(signed, release_file, "sshsig") == 0


def test_raw_signature_of_the_largest_payload_verifies_with_the_command(release_file):
    release_file.write_bytes(bytes(2**20))
    with run_cluster("--raw") as raw_cluster:
        signed = sign_with_authorization(raw_cluster, RawStatement(release_file.read_bytes()))
    assert verify_with_command(signed, release_file, "raw") == 0


def test_authorization_by_an_unlisted_key_or_for_another_group_is_rejected(cluster):
    descriptor_hashes = cluster.manifest.descriptor_hashes
    request = SignRequest("group-0", STATEMENT)
    listed_key = read_requester_key(cluster.requester_key_file)
    results = cluster.create_client().sign_batch(
        [
            request.sign_authorization(descriptor_hashes["group-0"], Ed25519PrivateKey.generate()),
            request.sign_authorization(descriptor_hashes["group-1"], listed_key),
        ]
    )
    assert [result.code for result in results] == ["invalid_authorization"] * 2


def test_wrong_pinned_key_fails_verification(cluster):
    client = cluster.create_client(pinned_keys={"group-0": cluster.manifest.public_keys["group-1"]})
    with pytest.raises(InvalidSignatureError):
        client.sign_request(SignRequest("group-0", STATEMENT))


def test_group_without_a_pinned_key_is_not_signed(cluster):
    with pytest.raises(ValueError, match="no key for group 'group-0'"):
        cluster.create_client(pinned_keys={}).sign_request(SignRequest("group-0", STATEMENT))


def test_idempotency_key_reattaches_on_another_gateway(cluster):
    request = SignRequest("group-0", STATEMENT, idempotency_key=" clé 1 ")
    request_id = cluster.create_client(cluster.urls[0]).submit_request(request)
    client = cluster.create_client(cluster.urls[1])
    assert client.sign_request(request).id == request_id
    with pytest.raises(RejectedError, match="idempotency_key_reused"):
        client.sign_request(replace(request, statement=DsseStatement("text/plain", b"other")))


def test_batch_items_fail_independently(cluster):
    results = cluster.create_client(pinned_keys=None).sign_batch(
        [
            SignRequest("unknown-group", STATEMENT),
            SignRequest("group-0", RawStatement(b"")),
            SignRequest("group-0", DsseStatement("", b"")),
            SignRequest("group-1", STATEMENT),
        ]
    )
    expected_codes = ["group_not_found", "format_not_allowed", "malformed_request"]
    assert [result.code for result in results[:3]] == expected_codes
    assert results[3].public_key == cluster.manifest.public_keys["group-1"]


def test_batch_and_list_span_several_calls(cluster):
    client = cluster.create_client()
    requests = [
        SignRequest(f"group-{index % 2}", DsseStatement("text/plain", b"%d" % index), release="a&b")
        for index in range(1100)
    ]
    results = client.sign_batch(requests)
    assert all(isinstance(result, SignedRequest) for result in results)
    assert [result.statement for result in results] == [request.statement for request in requests]
    listed_ids = [status.id for status in client.list_requests(release="a&b")]
    assert sorted(listed_ids) == sorted(result.id for result in results)


def test_search_finds_a_request_by_its_digest_and_time(cluster):
    client = cluster.create_client()
    signed = client.sign_request(SignRequest("group-1", DsseStatement("text/plain", b"searched")))
    digest = f"sha256:{hashlib.sha256(b'searched').hexdigest()}"
    [found] = client.list_requests(digest=digest, requester="admin")
    assert (found.id, found.token_name, found.source_address) == (signed.id, "admin", "127.0.0.1")
    assert [subject.digests for subject in found.subjects] == [[digest]]
    assert len(found.statement_hash) == 64
    zone = timezone(timedelta(hours=2))
    earlier = datetime.fromtimestamp(found.accepted_at_unix_ms // 1000, zone)
    assert list(client.list_requests(digest=digest, since=earlier)) == [found]
    assert list(client.list_requests(digest=digest, until=earlier)) == []


def test_events_resume_after_a_cursor(cluster):
    client = cluster.create_client()
    *_, last = client.list_events()
    token = client.issue_token("followed", None)
    events = client.list_events(last.cursor, follow=True)
    issued = next(event for event in events if event.type == "token_issued")
    client.revoke_token(token.id)
    revoked = next(event for event in events if event.type == "token_revoked")
    assert (issued.token_id, revoked.token_id) == (token.id, token.id)
    assert revoked in client.list_events(issued.cursor)


def test_lookups_match_the_manifest_and_the_signed_request(cluster):
    client = cluster.create_client(",".join(cluster.urls))
    signed = client.sign_request(SignRequest("group-1", STATEMENT, priority="backfill"))
    status = client.get_request(signed.id)
    assert (status.signature, status.priority) == (signed.signature, "backfill")
    assert len(client.list_attempts(signed.id)[0].selected) == 10
    assert client.get_status().ready
    descriptor_hashes = {
        group.id: bytes.fromhex(group.descriptor_hash) for group in client.list_groups()
    }
    assert descriptor_hashes == cluster.manifest.descriptor_hashes
    for key_format in ["pem", "ssh", "hex"]:
        key_text = client.get_public_key("group-1", key_format)
        assert parse_public_key(key_text) == signed.public_key
        assert parse_public_key("\ufeff" + key_text.replace("\n", "\r\n")) == signed.public_key
    assert [*client.list_exclusions(), *client.list_equivocations()] == []
    for get_evidence in [client.get_evidence_bundle, client.get_evidence_manifest]:
        with pytest.raises(RejectedError, match="evidence_not_found"):
            get_evidence("0" * 64)


def test_group_name_stays_one_path_segment(cluster):
    with pytest.raises(RejectedError):
        cluster.create_client().get_group("../groups/group-0")


def test_token_is_scoped_and_revocable(cluster):
    admin_client = cluster.create_client()
    issued = admin_client.issue_token("ci", ["group-0"])
    assert issued.token not in repr(issued)
    assert issued.id in [token.id for token in admin_client.list_tokens()]
    client = cluster.create_client(token=issued.token)
    results = client.sign_batch(SignRequest(group, STATEMENT) for group in ["group-0", "group-1"])
    assert isinstance(results[0], SignedRequest)
    assert results[1].code == "forbidden"
    admin_client.revoke_token(issued.id)
    with pytest.raises(RejectedError, match="unauthenticated"):
        client.sign_request(SignRequest("group-0", STATEMENT))


def create_digest_request(index, group="group-0"):
    statement = DsseStatement.from_sha256(f"package-{index}", index.to_bytes(32, "big"))
    return SignRequest(group, statement, priority="backfill")


def test_iterator_signs_an_endless_sequence_in_order(cluster, monkeypatch):
    monkeypatch.setattr("frostproof._pipeline._MAX_BLOCK_REQUEST_COUNT", 3)
    indexes = itertools.count()
    with cluster.create_client() as client:
        results = client.sign_in_order(map(create_digest_request, indexes))
        for index, (request, signed) in zip(range(100), results, strict=False):
            assert signed.statement == request.statement == create_digest_request(index).statement
        results.close()
    assert next(indexes) <= 102 + 65 * 3


def test_iterator_yields_the_earlier_results_before_an_error_of_its_input(cluster):
    def read_requests():
        yield create_digest_request(1)
        raise OSError("unreadable")

    with cluster.create_client() as client:
        assert list(client.sign_in_order([])) == []
        results = client.sign_in_order(read_requests())
        assert isinstance(next(results)[1], SignedRequest)
        with pytest.raises(OSError, match="unreadable"):
            next(results)
