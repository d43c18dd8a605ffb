"""The formats dsse, sshsig and raw of docs/formats.md."""

import base64
import hashlib
import json
import textwrap
from abc import ABC, abstractmethod
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Literal

from .checker._curve import compute_fingerprint, is_valid_signature
from .checker._encoding import encode_body, encode_bytes

MAX_PAYLOAD_BYTES = 8 * 2**20
_READ_BLOCK_BYTES = 2**20


class Statement(ABC):
    """What a group is asked to sign."""

    @abstractmethod
    def build_message(self) -> bytes:
        """Return the bytes that the Ed25519 signature covers."""

    @abstractmethod
    def build_fields(self) -> dict[str, str]:
        """Return the statement's fields in the JSON body of a request."""

    @abstractmethod
    def encode_canonical(self) -> bytes:
        """Return the encoding that an authorization covers."""

    @abstractmethod
    def encode_signature_file(self, public_key: bytes, signature: bytes) -> bytes:
        """Return the file that this format's verifiers read."""

    def is_signed_by(self, public_key: bytes, signature: bytes) -> bool:
        return len(signature) == 64 and is_valid_signature(
            public_key, self.build_message(), signature
        )


@dataclass(frozen=True)
class DsseStatement(Statement):
    payload_type: str
    payload: bytes = field(repr=False)

    def __post_init__(self) -> None:
        _validate_payload(self.payload)

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> "DsseStatement":
        """Build the in-toto statement of the file's base name and SHA-256 digest."""
        return cls.from_sha256(Path(path).name, _hash_file(path, "sha256"))

    @classmethod
    def from_sha256(cls, name: str, digest: bytes) -> "DsseStatement":
        """Build the in-toto statement of `name` and the 32 bytes of its `digest`."""
        if len(digest) != 32:
            raise ValueError(f"digest has {len(digest)} bytes, expected 32")
        subject = {"name": name, "digest": {"sha256": digest.hex()}}
        document = {
            "_type": "https://in-toto.io/Statement/v1",
            "subject": [subject],
            "predicateType": "urn:frostproof:release:v1",
            "predicate": {},
        }
        payload = json.dumps(document, separators=(",", ":"), ensure_ascii=False).encode()
        return cls("application/vnd.in-toto+json", payload)

    def build_message(self) -> bytes:
        payload_type = self.payload_type.encode()
        fields = (len(payload_type), payload_type, len(self.payload), self.payload)
        return b"DSSEv1 %d %b %d %b" % fields

    def build_fields(self) -> dict[str, str]:
        payload = _encode_base64(self.payload)
        return {"format": "dsse", "payload_type": self.payload_type, "payload": payload}

    def encode_canonical(self) -> bytes:
        return b"\0" + encode_body(self.payload_type) + encode_bytes(self.payload)

    def encode_signature_file(self, public_key: bytes, signature: bytes) -> bytes:
        entry = {"keyid": compute_fingerprint(public_key), "sig": _encode_base64(signature)}
        envelope = {
            "payloadType": self.payload_type,
            "payload": _encode_base64(self.payload),
            "signatures": [entry],
        }
        return json.dumps(envelope).encode() + b"\n"


@dataclass(frozen=True)
class SshsigStatement(Statement):
    digest: bytes
    namespace: str = "file"
    hash_algorithm: Literal["sha256", "sha512"] = "sha512"

    def __post_init__(self) -> None:
        if (self.hash_algorithm, len(self.digest)) not in [("sha256", 32), ("sha512", 64)]:
            raise ValueError(
                f"hash_algorithm is {self.hash_algorithm!r} and digest has {len(self.digest)} "
                "bytes, expected sha256 and 32, or sha512 and 64"
            )

    @classmethod
    def from_file(cls, path: str | PathLike[str], namespace: str = "file") -> "SshsigStatement":
        return cls(_hash_file(path, "sha512"), namespace)

    def _encode_parameters(self) -> bytes:
        reserved = b""
        return _encode_ssh_strings(self.namespace.encode(), reserved, self.hash_algorithm.encode())

    def build_message(self) -> bytes:
        return b"SSHSIG" + self._encode_parameters() + _encode_ssh_strings(self.digest)

    def build_fields(self) -> dict[str, str]:
        return {
            "format": "sshsig",
            "namespace": self.namespace,
            "hash_algorithm": self.hash_algorithm,
            "digest": _encode_base64(self.digest),
        }

    def encode_canonical(self) -> bytes:
        algorithm_tag = b"\0" if self.hash_algorithm == "sha256" else b"\1"
        return b"\1" + encode_body(self.namespace) + algorithm_tag + encode_bytes(self.digest)

    def encode_signature_file(self, public_key: bytes, signature: bytes) -> bytes:
        version = 1
        blob = (
            b"SSHSIG"
            + version.to_bytes(4, "big")
            + _encode_ssh_strings(_encode_ssh_strings(b"ssh-ed25519", public_key))
            + self._encode_parameters()
            + _encode_ssh_strings(_encode_ssh_strings(b"ssh-ed25519", signature))
        )
        body = textwrap.fill(_encode_base64(blob), width=70)
        return f"-----BEGIN SSH SIGNATURE-----\n{body}\n-----END SSH SIGNATURE-----\n".encode()


@dataclass(frozen=True)
class RawStatement(Statement):
    payload: bytes = field(repr=False)

    def __post_init__(self) -> None:
        _validate_payload(self.payload)

    def build_message(self) -> bytes:
        return self.payload

    def build_fields(self) -> dict[str, str]:
        return {"format": "raw", "payload": _encode_base64(self.payload)}

    def encode_canonical(self) -> bytes:
        return b"\2" + encode_bytes(self.payload)

    def encode_signature_file(self, public_key: bytes, signature: bytes) -> bytes:
        return signature


def _validate_payload(payload: bytes) -> None:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"payload has {len(payload)} bytes, expected at most {MAX_PAYLOAD_BYTES}")


def _encode_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def _encode_ssh_strings(*values: bytes) -> bytes:
    return b"".join(len(value).to_bytes(4, "big") + value for value in values)


def _hash_file(path: str | PathLike[str], algorithm: str) -> bytes:
    hasher = hashlib.new(algorithm)
    with open(path, "rb") as file:
        while block := file.read(_READ_BLOCK_BYTES):
            hasher.update(block)
    return hasher.digest()
