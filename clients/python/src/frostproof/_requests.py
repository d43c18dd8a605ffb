"""A signing request and its verified result."""

import hashlib
import secrets
from dataclasses import asdict, dataclass, field, replace
from typing import Literal

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ._statements import Statement


@dataclass(frozen=True)
class Authorization:
    """A requester's public key and signature, both in hexadecimal."""

    requester_key: str
    signature: str


@dataclass(frozen=True)
class SignRequest:
    group: str
    statement: Statement
    idempotency_key: str = field(default_factory=lambda: secrets.token_hex(16))
    """Random by default. Set it to reattach to the request after a restart of the caller."""
    release: str | None = None
    priority: Literal["normal", "backfill"] = "normal"
    deadline_seconds: int | None = None
    authorization: Authorization | None = None

    def __post_init__(self) -> None:
        # The API accepts null, with which each retry and each poll would create a request.
        if not self.idempotency_key:
            raise ValueError(f"idempotency_key is {self.idempotency_key!r}, expected a string")

    def sign_authorization(
        self, descriptor_hash: bytes, requester_key: Ed25519PrivateKey
    ) -> "SignRequest":
        """Return a copy with a client-signed authorization.

        Take `descriptor_hash` from `read_manifest`. A gateway could report that of another group.
        """
        if len(descriptor_hash) != 32:
            raise ValueError(f"descriptor_hash has {len(descriptor_hash)} bytes, expected 32")
        message = b"frostproof/v1/authorization\0" + descriptor_hash + self.compute_statement_hash()
        authorization = Authorization(
            requester_key.public_key().public_bytes_raw().hex(), requester_key.sign(message).hex()
        )
        return replace(self, authorization=authorization)

    def compute_statement_hash(self) -> bytes:
        encoded_statement = b"frostproof/v1/statement\0" + self.statement.encode_canonical()
        return hashlib.sha256(encoded_statement).digest()

    def build_batch_item(self) -> dict[str, object]:
        fields = {
            "group": self.group,
            "idempotency_key": self.idempotency_key,
            "release": self.release,
            "priority": self.priority,
            "deadline_seconds": self.deadline_seconds,
            "authorization": self.authorization and asdict(self.authorization),
            **self.statement.build_fields(),
        }
        return {name: value for name, value in fields.items() if value is not None}


@dataclass(frozen=True)
class SignedRequest:
    """A signature that verifies over `statement` under `public_key`."""

    id: str
    statement: Statement
    public_key: bytes
    signature: bytes

    def encode_signature_file(self) -> bytes:
        """Return a DSSE envelope, an armored SSH signature or the 64 raw bytes.

        The file is built from the verified values. The gateway's copy is never used.
        """
        return self.statement.encode_signature_file(self.public_key, self.signature)
