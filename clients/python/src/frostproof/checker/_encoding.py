"""Section 4: the canonical encoding."""

import hashlib
from collections.abc import Sequence

from ._descriptor import Descriptor, DescriptorMember
from ._schema import (
    Accusation,
    Commitment,
    Enrollment,
    Envelope,
    Equivocation,
    Evidence,
    Exclusion,
    Header,
    Package,
    Proof,
    RoundId,
    Signed,
)

_TAGS: dict[type, bytes] = {
    Descriptor: b"frostproof/v1/group-descriptor",
    Enrollment: b"frostproof/v1/enrollment",
    Package: b"frostproof/v1/commitment-package",
    Header: b"frostproof/v1/round-header",
    Envelope: b"frostproof/v1/share-envelope",
    Proof: b"frostproof/v1/invalid-share-proof",
    Accusation: b"frostproof/v1/accusation",
    Evidence: b"frostproof/v1/evidence",
}


def _encode_integer(value: int, byte_count: int) -> bytes:
    return value.to_bytes(byte_count, "little")


def encode_bytes(value: bytes) -> bytes:
    return _encode_integer(len(value), 4) + value


def _get_fields(value: object) -> Sequence[object]:
    """Return the parts of `body(value)` in order. A part of type `bytes` is already encoded."""
    match value:
        case str():
            return [encode_bytes(value.encode())]
        case list():
            return [_encode_integer(len(value), 4), *value]
        case RoundId():
            return [value.coordinator_key, value.boot_id, _encode_integer(value.counter, 8)]
        case Descriptor(deployment_id, group, members):
            threshold = _encode_integer(group.threshold, 1)
            return [deployment_id, group.id, threshold, group.group_key, members]
        case DescriptorMember(identifier, signer, verifying_share):
            return [identifier, signer.organization, signer.key, verifying_share]
        case Enrollment():
            return [value.organization, value.operator_key, value.descriptor_hashes]
        case Package():
            return [
                value.descriptor_hash,
                value.round_id,
                value.request_id,
                encode_bytes(value.message),
                value.commitments,
                value.challenge,
            ]
        case Commitment():
            return [value.identifier, value.hiding, value.binding]
        case Header():
            return [value.round_id, value.package_hash]
        case Envelope():
            return [value.package_hash, value.identifier, value.share]
        case Accusation():
            return [value.descriptor_hash, value.accused, value.accuser, value.proof_hash]
        case Signed():
            return [value.body, value.signature]
        case Proof():
            return [value.package, value.envelope]
        case Evidence():
            return [value.get_claim()]
        case Exclusion():
            return [_encode_integer(0, 1), value.proof, value.accusations]
        case Equivocation():
            return [_encode_integer(1, 1), value.first, value.second]
    raise TypeError(f"type {type(value).__name__} has no canonical encoding")


def encode_body(value: object) -> bytes:
    if isinstance(value, bytes):
        return value
    return b"".join(map(encode_body, _get_fields(value)))


def encode_object(value: object) -> bytes:
    return _TAGS[type(value)] + b"\0" + encode_body(value)


def hash_object(value: object) -> bytes:
    return hashlib.sha256(encode_object(value)).digest()
