"""Sections 1 to 3: the JSON forms of a bundle and a manifest."""

import base64
import json
import re
from collections import Counter
from collections.abc import Hashable, Iterable
from pathlib import Path
from typing import Annotated, Generic, Literal, TypeVar

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field, ValidationError, model_validator

MAX_BUNDLE_BYTES = 16 * 2**20
MAX_MANIFEST_BYTES = 512 * 2**20
MAX_MEMBER_COUNT = 64
_READ_BLOCK_BYTES = 2**20


class UnreadableError(Exception):
    """A file cannot be read, or violates section 1, 2 or 3."""


def _build_hex_validator(byte_count: int) -> BeforeValidator:
    pattern = re.compile(f"[0-9A-Fa-f]{{{2 * byte_count}}}")

    def decode_hex(value: object) -> bytes:
        if not isinstance(value, str) or not pattern.fullmatch(value):
            raise ValueError(f"expected {2 * byte_count} hexadecimal digits, found {value!r:.140}")
        return bytes.fromhex(value)

    return BeforeValidator(decode_hex)


def _decode_base64(value: object) -> bytes:
    if not isinstance(value, str):
        raise ValueError("expected a base64 string")
    decoded = base64.b64decode(value, validate=True)
    if base64.b64encode(decoded).decode() != value:
        raise ValueError("base64 has surplus padding or non-zero trailing bits")
    return decoded


Hex16 = Annotated[bytes, _build_hex_validator(16)]
Hex32 = Annotated[bytes, _build_hex_validator(32)]
Hex64 = Annotated[bytes, _build_hex_validator(64)]
Base64 = Annotated[bytes, BeforeValidator(_decode_base64)]
Name = Annotated[str, Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$")]
# The length constraint makes pydantic convert to UTF-8, which rejects an unpaired surrogate.
String = Annotated[str, Field(min_length=0)]
# Not Literal[1], which also matches `true` and `1.0`.
Version = Annotated[int, Field(ge=1, le=1)]


class Model(BaseModel):
    model_config = ConfigDict(strict=True, extra="forbid", frozen=True)


ModelT = TypeVar("ModelT", bound=Model)


class Signed(Model, Generic[ModelT]):
    body: ModelT
    signature: Hex64


class RoundId(Model):
    coordinator_key: Hex32
    boot_id: Hex16
    counter: Annotated[int, Field(ge=0, lt=2**64)]


class Commitment(Model):
    identifier: Hex32
    hiding: Hex32
    binding: Hex32


class Package(Model):
    descriptor_hash: Hex32
    round_id: RoundId
    request_id: Hex16
    message: Base64
    commitments: list[Commitment]
    challenge: Hex32


class Envelope(Model):
    package_hash: Hex32
    identifier: Hex32
    share: Hex32


class Proof(Model):
    package: Package
    envelope: Signed[Envelope]


class Accusation(Model):
    descriptor_hash: Hex32
    accused: Hex32
    accuser: Hex32
    proof_hash: Hex32


class Exclusion(Model):
    proof: Proof
    accusations: list[Signed[Accusation]]


class Header(Model):
    round_id: RoundId
    package_hash: Hex32


class Equivocation(Model):
    first: Signed[Header]
    second: Signed[Header]


class Evidence(Model):
    exclusion: Exclusion | None = None
    equivocation: Equivocation | None = None

    def get_claim(self) -> Exclusion | Equivocation:
        claim = self.exclusion or self.equivocation
        if claim is None or len(self.model_fields_set) != 1:
            raise ValueError("expected exactly one object, under exclusion or equivocation")
        return claim

    @model_validator(mode="after")
    def _require_one_claim(self) -> "Evidence":
        self.get_claim()
        return self


class Bundle(Model):
    version: Version
    evidence: Evidence


class Principal(Model):
    name: Name
    key: Hex32


class Gateway(Principal):
    address: String
    replication_address: String


class Coordinator(Principal):
    address: String
    retired: bool = False


class Requester(Principal):
    retired: bool = False
    former_gateway: Literal["replaced", "stolen"] | None = None


class Enrollment(Model):
    organization: String
    operator_key: Hex32
    descriptor_hashes: list[Hex32]


class Signer(Principal):
    organization: String
    enrollment: Signed[Enrollment] | None = None
    retired: bool = False


class Member(Model):
    signer: Name
    identifier: Hex32
    verifying_share: Hex32


class Group(Model):
    id: Name
    threshold: Annotated[int, Field(ge=0, lt=2**8)]
    group_key: Hex32
    formats: Annotated[
        list[Literal["dsse", "sshsig", "raw", "openpgp", "minisign"]], Field(min_length=1)
    ]
    max_payload_bytes: Annotated[int, Field(ge=2**10, le=2**23)] = 2**20
    requesters: list[Name]
    members: Annotated[list[Member], Field(max_length=MAX_MEMBER_COUNT)]
    retired: bool = False

    @model_validator(mode="after")
    def _validate_group(self) -> "Group":
        member_count = len(self.members)
        if not self.threshold < member_count < 2 * self.threshold:
            raise ValueError(f"t = {self.threshold} and n = {member_count} violate t < n < 2t")
        if {"raw", "minisign"} & set(self.formats) and len(set(self.formats)) > 1:
            raise ValueError("formats mixes raw or minisign with another format")
        _require_distinct("identifier", (member.identifier.hex() for member in self.members))
        return self


class Manifest(Model):
    version: Version
    deployment_id: Name
    serial: Annotated[int, Field(ge=0, lt=2**64)]
    gateways: list[Gateway]
    coordinators: list[Coordinator]
    requesters: list[Requester]
    signers: list[Signer]
    groups: list[Group]

    @model_validator(mode="after")
    def _validate_references(self) -> "Manifest":
        nodes: list[Principal] = [*self.gateways, *self.coordinators, *self.signers]
        _require_distinct("node name", (node.name for node in nodes))
        _require_distinct("node key", (node.key.hex() for node in nodes))
        _require_distinct("requester name", (requester.name for requester in self.requesters))
        _require_distinct("group id", (group.id for group in self.groups))
        _require_distinct("group_key", (group.group_key.hex() for group in self.groups))
        organizations = {signer.name: signer.organization for signer in self.signers}
        requester_names = {requester.name for requester in self.requesters}
        for group in self.groups:
            signer_names = [member.signer for member in group.members]
            if unknown := sorted(name for name in signer_names if name not in organizations):
                raise ValueError(f"group {group.id} has unknown signers {unknown}")
            if unknown := sorted(set(group.requesters) - requester_names):
                raise ValueError(f"group {group.id} has unknown requesters {unknown}")
            _require_distinct(
                f"in group {group.id}, organization", (organizations[name] for name in signer_names)
            )
        return self


def _require_distinct(label: str, values: Iterable[Hashable]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise ValueError(f"{label} {value!r} occurs {count} times")


def _build_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    result = dict(pairs)
    if len(result) != len(pairs):
        _require_distinct("key", (key for key, _ in pairs))
    return result


def _parse_integer(text: str) -> int:
    # int("-0") is 0, so the sign must be tested on the text.
    if text.startswith("-") or len(text) > len(str(2**64)):
        raise ValueError(f"number {text:.40} is not an unsigned 64-bit integer")
    return int(text)


def read_document(path: Path, model: type[ModelT], max_bytes: int) -> ModelT:
    """Parse the file at `path` as `model`, or raise `UnreadableError`."""
    try:
        content = bytearray()
        with path.open("rb") as file:
            # One read of `max_bytes` would allocate that much for a file of any size.
            while len(content) <= max_bytes and (block := file.read(_READ_BLOCK_BYTES)):
                content += block
        if len(content) > max_bytes:
            raise ValueError(f"the file exceeds {max_bytes} bytes")
        document = json.loads(
            content.decode("utf-8-sig"),
            object_pairs_hook=_build_object,
            parse_int=_parse_integer,
        )
        return model.model_validate(document)
    except ValidationError as error:
        first_error = error.errors()[0]
        location = ".".join(map(str, first_error["loc"]))
        raise UnreadableError(f"{path}: at {location!r}: {first_error['msg']}") from error
    # The interpreter's message differs between its versions.
    except RecursionError as error:
        raise UnreadableError(f"{path}: the JSON nesting exceeds the recursion limit") from error
    except (OSError, ValueError) as error:
        raise UnreadableError(f"{path}: {error}") from error
