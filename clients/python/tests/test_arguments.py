"""Invalid arguments are refused before any connection, with a message that names them."""

import os
import struct

import pytest
import trustme

from frostproof import (
    Client,
    RawStatement,
    SignRequest,
    SshsigStatement,
    parse_public_key,
    read_requester_key,
)
from frostproof._gateways import _create_tls_context

URL = "https://127.0.0.1"


@pytest.mark.parametrize(
    ("create_object", "expected_message"),
    [
        (lambda: Client([]), "gateway_urls is empty"),
        (lambda: Client("127.0.0.1:80"), "gateway URL '127.0.0.1:80'"),
        (lambda: Client(URL, "a\nb"), "token"),
        (lambda: RawStatement(bytes(2**23 + 1)), "payload has 8388609 bytes"),
        (lambda: SshsigStatement(bytes(32)), "digest has 32 bytes"),
        (lambda: SignRequest("group-0", RawStatement(b""), None), "idempotency_key is None"),
        (lambda: parse_public_key("abcd"), "not a public key"),
    ],
)
def test_invalid_argument_is_named(create_object, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        create_object()


def test_empty_ca_file_does_not_select_the_system_roots(tmp_path):
    ca_file = tmp_path / "ca.pem"
    ca_file.touch()
    with pytest.raises(ValueError, match="ca_file"):
        Client(URL, ca_file=ca_file)


def test_ca_file_may_concatenate_files_with_byte_order_marks(tmp_path):
    ca_file = tmp_path / "ca.pem"
    certificates = [trustme.CA().cert_pem.bytes().strip() for _ in range(2)]
    ca_file.write_bytes(b"".join(b"\xef\xbb\xbf" + certificate for certificate in certificates))
    assert len(_create_tls_context(ca_file).get_ca_certs()) == 2


def test_key_file_that_others_can_read_is_refused(tmp_path):
    key_file = tmp_path / "client.key"
    key_file.touch()
    key_file.chmod(0o644)
    with pytest.raises(ValueError, match="mode 644"):
        read_requester_key(key_file)


@pytest.mark.parametrize(
    ("mode", "expected_message"), [(0o440, "JSONDecodeError"), (0o640, "640"), (0o444, "444")]
)
def test_only_a_mounted_key_file_may_be_readable_by_its_group(tmp_path, mode, expected_message):
    key_file = tmp_path / "key"
    key_file.touch()
    os.chown(key_file, -1, os.getegid())
    key_file.chmod(mode)
    with pytest.raises(ValueError, match=f"(: |mode ){expected_message}"):
        read_requester_key(key_file)


@pytest.mark.parametrize(("user_offset", "expected_message"), [(0, "JSONDecodeError"), (1, "640")])
def test_acl_of_a_key_file_may_name_only_this_user(tmp_path, user_offset, expected_message):
    key_file = tmp_path / "key"
    key_file.touch()
    user = os.geteuid() + user_offset
    entries = [(0x01, 6), (0x02, 4), (0x04, 0), (0x10, 4), (0x20, 0)]
    acl = b"".join(struct.pack("<HHI", tag, permissions, user) for tag, permissions in entries)
    os.setxattr(key_file, "system.posix_acl_access", struct.pack("<I", 2) + acl)
    with pytest.raises(ValueError, match=f"(: |mode ){expected_message}"):
        read_requester_key(key_file)


@pytest.mark.parametrize("parameter", ["group", "release", "token_id", "name", "requester"])
def test_empty_filter_is_an_error(parameter):
    with (
        Client("http://127.0.0.1:1", "token") as client,
        pytest.raises(ValueError, match=parameter),
    ):
        client.list_requests(**{parameter: ""})
