"""Sections 6 and 7: the steps that verify an exclusion and an equivocation."""

import hashlib
import unicodedata
from itertools import pairwise

from . import _curve as curve
from ._curve import GROUP_ORDER, decode_integer
from ._descriptor import Descriptor, DescriptorMember, build_descriptors
from ._encoding import encode_body, encode_object, hash_object
from ._schema import Equivocation, Exclusion, Manifest, ModelT, Package, Proof, Signed, Signer

_CONTEXT = b"FROST-ED25519-SHA512-v1"
_MAX_ORGANIZATION_BYTES = 256

_Members = dict[bytes, DescriptorMember]


class NotProvenError(Exception):
    """A step of section 6 or 7 fails."""


class IncompleteManifestError(Exception):
    """No step fails, but the manifest lacks an entry that the bundle needs."""


def _require_step(condition: bool, step: str, failure: str) -> None:
    if not condition:
        raise NotProvenError(f"step {step}: {failure}")


def _require_signature(signed: Signed[ModelT], key: bytes, step: str) -> None:
    _require_step(
        curve.is_valid_signature(key, encode_object(signed.body), signed.signature),
        step,
        f"the {type(signed.body).__name__.lower()} signature is invalid under key {key.hex()}",
    )


def verify_exclusion(manifest: Manifest, exclusion: Exclusion) -> list[str]:
    """Return the proven statements, or raise `NotProvenError` or `IncompleteManifestError`."""
    package = exclusion.proof.package
    descriptor = _find_descriptor(manifest, exclusion.proof)
    _verify_descriptor(descriptor)
    members = {member.identifier: member for member in descriptor.members}
    commitment_shares = _verify_package(descriptor, members, package)
    accused = _verify_envelope(members, exclusion.proof)
    _require_step(
        not _is_valid_share(exclusion.proof, accused, commitment_shares[accused.identifier]),
        "6.10",
        "the share is valid",
    )
    accusers = _verify_accusations(descriptor, members, exclusion)
    for member in [accused, *accusers]:
        _verify_signer(member.signer)
    for member in [accused, *accusers]:
        enrollment = member.signer.enrollment
        if enrollment is None or package.descriptor_hash not in enrollment.body.descriptor_hashes:
            raise IncompleteManifestError(
                f"step 6.14: {member.signer.name} has no enrollment for {descriptor.group.id}"
            )
    return [
        f"{_describe_signer(accused.signer)} signed an invalid share in {descriptor.group.id}",
        *(f"{_describe_signer(accuser.signer)} signed an accusation" for accuser in accusers),
    ]


def _describe_signer(signer: Signer) -> str:
    return f"{signer.name} of {signer.organization!r} ({curve.compute_fingerprint(signer.key)})"


def _find_descriptor(manifest: Manifest, proof: Proof) -> Descriptor:
    descriptor_hash = proof.package.descriptor_hash
    for descriptor in build_descriptors(manifest):
        if hash_object(descriptor) == descriptor_hash:
            return descriptor
    _verify_package_hash(proof)
    raise IncompleteManifestError(f"step 6.1: no group has the descriptor {descriptor_hash.hex()}")


def _verify_descriptor(descriptor: Descriptor) -> None:
    group_key, threshold = descriptor.group.group_key, descriptor.group.threshold
    shares = [
        (decode_integer(member.identifier), member.verifying_share) for member in descriptor.members
    ]
    for x, point in [(0, group_key), *shares]:
        _require_step(curve.is_element(point), "6.2", f"the point at x = {x} is not an element")
    for x, _ in shares:
        _require_step(0 < x < GROUP_ORDER, "6.2", f"identifier {x} is not a non-zero scalar")
    for x, point in [(0, group_key), *shares[threshold:]]:
        _require_step(
            curve.interpolate_point(dict(shares[:threshold]), x) == point,
            "6.3",
            f"the point at x = {x} is not on the polynomial",
        )
    _require_step(
        curve.interpolate_point(dict(shares[: threshold - 1]), 0) != group_key,
        "6.3",
        f"the polynomial's degree is less than {threshold - 1}",
    )


def _verify_package(
    descriptor: Descriptor, members: _Members, package: Package
) -> dict[bytes, bytes]:
    """Return the commitment share D_i + rho_i * E_i of each identifier in `package`."""
    group_key, threshold = descriptor.group.group_key, descriptor.group.threshold
    commitments = package.commitments
    _require_step(
        len(commitments) == threshold,
        "6.4",
        f"expected {threshold} commitments, found {len(commitments)}",
    )
    _require_step(
        all(a < b for a, b in pairwise(decode_integer(entry.identifier) for entry in commitments)),
        "6.4",
        "the identifiers of commitments do not strictly increase",
    )
    for index, entry in enumerate(commitments):
        _require_step(entry.identifier in members, "6.4", f"commitments[{index}] is not a member's")
        _require_step(
            curve.is_element(entry.hiding) and curve.is_element(entry.binding),
            "6.5",
            f"a point of commitments[{index}] is not an element",
        )

    prefix = (
        group_key
        + hashlib.sha512(_CONTEXT + b"msg" + package.message).digest()
        + hashlib.sha512(_CONTEXT + b"com" + b"".join(map(encode_body, commitments))).digest()
    )
    commitment_shares = {}
    for entry in commitments:
        binding_factor = curve.hash_to_scalar(_CONTEXT + b"rho" + prefix + entry.identifier)
        commitment_shares[entry.identifier] = curve.add_points(
            [entry.hiding, curve.multiply_element(binding_factor, entry.binding)]
        )
    group_commitment = curve.add_points(commitment_shares.values())
    _require_step(group_commitment != curve.IDENTITY, "6.6", "the group commitment is the identity")
    _require_step(
        decode_integer(package.challenge)
        == curve.hash_to_scalar(group_commitment + group_key + package.message),
        "6.6",
        f"challenge {package.challenge.hex()} is not the computed challenge",
    )
    return commitment_shares


def _verify_package_hash(proof: Proof) -> None:
    package_hash = proof.envelope.body.package_hash
    _require_step(
        package_hash == hash_object(proof.package),
        "6.7",
        f"package_hash {package_hash.hex()} is not the hash of the package",
    )


def _verify_envelope(members: _Members, proof: Proof) -> DescriptorMember:
    """Return the accused member."""
    envelope = proof.envelope.body
    _verify_package_hash(proof)
    _require_step(
        any(entry.identifier == envelope.identifier for entry in proof.package.commitments),
        "6.8",
        f"identifier {envelope.identifier.hex()} is not in commitments",
    )
    accused = members[envelope.identifier]
    _require_signature(proof.envelope, accused.signer.key, "6.9")
    return accused


def _is_valid_share(proof: Proof, accused: DescriptorMember, commitment_share: bytes) -> bool:
    share = decode_integer(proof.envelope.body.share)
    if share >= GROUP_ORDER:
        return False
    coefficient = curve.compute_lagrange_coefficient(
        (decode_integer(entry.identifier) for entry in proof.package.commitments),
        decode_integer(accused.identifier),
        0,
    )
    key_term = curve.multiply_element(
        decode_integer(proof.package.challenge) * coefficient, accused.verifying_share
    )
    expected_point = curve.add_points([commitment_share, key_term])
    return curve.multiply_element(share, curve.BASE_POINT) == expected_point


def _verify_accusations(
    descriptor: Descriptor, members: _Members, exclusion: Exclusion
) -> list[DescriptorMember]:
    """Return the accusers."""
    proof = exclusion.proof
    accused = proof.envelope.body.identifier
    expected_subject = (proof.package.descriptor_hash, accused, hash_object(proof))
    accusers: _Members = {}
    for index, accusation in enumerate(exclusion.accusations):
        body = accusation.body
        _require_step(
            (body.descriptor_hash, body.accused, body.proof_hash) == expected_subject,
            "6.11",
            f"accusations[{index}] has another descriptor_hash, accused or proof_hash",
        )
        _require_step(
            body.accuser in members and body.accuser != accused and body.accuser not in accusers,
            "6.11",
            f"the accuser of accusations[{index}] is unknown, repeated or the accused",
        )
        accusers[body.accuser] = members[body.accuser]
        _require_signature(accusation, members[body.accuser].signer.key, "6.11")
    required_count = len(members) - descriptor.group.threshold + 1
    _require_step(
        len(accusers) >= required_count,
        "6.12",
        f"expected at least {required_count} accusations, found {len(accusers)}",
    )
    return list(accusers.values())


def _verify_signer(signer: Signer) -> None:
    organization, enrollment = signer.organization, signer.enrollment
    # Outside category Cc, str.strip removes exactly the characters with the property White_Space.
    _require_step(
        1 <= len(organization.encode()) <= _MAX_ORGANIZATION_BYTES
        and all(unicodedata.category(character) != "Cc" for character in organization)
        and organization == organization.strip(),
        "6.13",
        f"organization {organization!r:.300} of {signer.name} is malformed",
    )
    if enrollment is None:
        return
    _require_step(
        (enrollment.body.organization, enrollment.body.operator_key) == (organization, signer.key),
        "6.13",
        f"the enrollment of {signer.name} has another organization or operator_key",
    )
    _require_signature(enrollment, signer.key, "6.13")


def verify_equivocation(manifest: Manifest, equivocation: Equivocation) -> list[str]:
    """Return the proven statements, or raise `NotProvenError` or `IncompleteManifestError`."""
    first, second = equivocation.first, equivocation.second
    _require_step(first.body.round_id == second.body.round_id, "7.1", "the round ids differ")
    _require_step(
        first.body.package_hash != second.body.package_hash, "7.2", "the package hashes are equal"
    )
    key = first.body.round_id.coordinator_key
    _require_signature(first, key, "7.3")
    _require_signature(second, key, "7.3")
    other_keys = [node.key for node in manifest.gateways] + [node.key for node in manifest.signers]
    _require_step(key not in other_keys, "7.4", f"a gateway or a signer has the key {key.hex()}")
    names = {coordinator.key: coordinator.name for coordinator in manifest.coordinators}
    if key not in names:
        raise IncompleteManifestError(f"step 7.5: no coordinator has the key {key.hex()}")
    return [
        f"{names[key]} ({curve.compute_fingerprint(key)}) signed two package hashes for one round"
    ]
