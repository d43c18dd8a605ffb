"""Reads the keys and hashes that a caller pins or signs with."""

import json
import os
import struct
import sys
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_public_key, load_ssh_public_key

from .checker._descriptor import build_descriptors
from .checker._encoding import hash_object
from .checker._schema import MAX_MANIFEST_BYTES, Manifest, UnreadableError, read_document


def parse_public_key(key: str | bytes) -> bytes:
    """Return the 32 bytes of `key`: those bytes, or text in the format `pem`, `ssh` or `hex`."""
    if isinstance(key, bytes) and len(key) == 32:
        return key
    parsed_key: object
    try:
        text = (key.decode() if isinstance(key, bytes) else key).removeprefix("\ufeff").strip()
        if text.startswith("-----BEGIN"):
            parsed_key = load_pem_public_key(text.encode())
        elif text.startswith("ssh-"):
            parsed_key = load_ssh_public_key(text.encode())
        else:
            parsed_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(text))
    except (ValueError, UnsupportedAlgorithm) as error:
        raise ValueError(f"key is not a public key in pem, ssh or hex format: {error}") from error
    if not isinstance(parsed_key, Ed25519PublicKey):
        raise ValueError(f"key has the type {type(parsed_key).__name__}, expected Ed25519")
    return parsed_key.public_bytes_raw()


def _is_private(status: os.stat_result) -> bool:
    """A container platform mounts a secret as root's file, readable by a group of the process."""
    if status.st_mode & 0o077 != 0o040:
        return not status.st_mode & 0o077
    # A user's own file of mode 0640 comes from a umask, not from such a decision.
    is_mounted = status.st_mode & 0o777 == 0o440 or status.st_uid != os.geteuid()
    return is_mounted and status.st_gid in [os.getegid(), *os.getgroups()]


def _has_private_acl(path: Path) -> bool:
    """Return whether an ACL admits only the owner and this user, as `LoadCredential=` sets it."""
    if sys.platform != "linux":
        return False
    try:
        acl = os.getxattr(path, "system.posix_acl_access")
    except OSError:
        return False
    owner_tag, user_tag, mask_tag = 0x01, 0x02, 0x10
    return all(
        tag in (owner_tag, mask_tag) or (tag, user) == (user_tag, os.geteuid()) or not permissions
        for tag, permissions, user in struct.iter_unpack("<HHI", acl[4:])
    )


def read_requester_key(path: str | PathLike[str]) -> Ed25519PrivateKey:
    """Read a frostproof key file. Like the nodes, refuse one that other users can access."""
    path = Path(path)
    status = path.stat()
    if not _is_private(status) and not _has_private_acl(path):
        raise ValueError(f"key file {path} has mode {status.st_mode & 0o777:o}, expected 600")
    try:
        document = json.loads(path.read_bytes())
        if document["version"] != 1:
            raise ValueError(f"version is {document['version']!r}, expected 1")
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(document["secret_key"]))
        if key.public_key().public_bytes_raw() != bytes.fromhex(document["public_key"]):
            raise ValueError("public_key does not match secret_key")
    except (KeyError, TypeError, ValueError) as error:
        # Not repr(error): that of a UnicodeDecodeError contains the file's bytes.
        raise ValueError(f"key file {path}: {type(error).__name__}: {error}") from None
    return key


@dataclass(frozen=True)
class TrustedManifest:
    """What a client takes from a manifest instead of from a gateway, by group id."""

    public_keys: dict[str, bytes]
    descriptor_hashes: dict[str, bytes]


def read_manifest(path: str | PathLike[str]) -> TrustedManifest:
    """Read a manifest or an extract, or raise `ValueError`."""
    try:
        manifest = read_document(Path(path), Manifest, MAX_MANIFEST_BYTES)
    except UnreadableError as error:
        raise ValueError(str(error)) from error
    return TrustedManifest(
        {group.id: group.group_key for group in manifest.groups},
        {
            descriptor.group.id: hash_object(descriptor)
            for descriptor in build_descriptors(manifest)
        },
    )
