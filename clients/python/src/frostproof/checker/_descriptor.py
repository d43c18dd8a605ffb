"""Section 3: the descriptor that each group of a manifest yields."""

from collections.abc import Iterator
from dataclasses import dataclass

from ._curve import decode_integer
from ._schema import Group, Manifest, Signer


@dataclass(frozen=True)
class DescriptorMember:
    identifier: bytes
    signer: Signer
    verifying_share: bytes


@dataclass(frozen=True)
class Descriptor:
    deployment_id: str
    group: Group
    members: list[DescriptorMember]


def build_descriptors(manifest: Manifest) -> Iterator[Descriptor]:
    signers = {signer.name: signer for signer in manifest.signers}
    for group in manifest.groups:
        members = [
            DescriptorMember(member.identifier, signers[member.signer], member.verifying_share)
            for member in group.members
        ]
        members.sort(key=lambda member: decode_integer(member.identifier))
        yield Descriptor(manifest.deployment_id, group, members)
