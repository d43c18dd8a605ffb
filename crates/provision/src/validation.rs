//! The manifest checks that the protocol crate leaves out: keys, addresses, shares, enrollments.

use curve25519_dalek::edwards::CompressedEdwardsY;
use frostproof_protocol::{Enrollment, Group, Hash, Manifest, PublicKey, Signed, SignerEntry};

use crate::{
    Result, check_manifest_update, error::ResultExt, map_in_parallel, polynomial::check_polynomial,
};

const MAX_ORGANIZATION_BYTES: usize = 256;
const MIN_GROUPS_PER_THREAD: usize = 256;
const MIN_SIGNERS_PER_THREAD: usize = 2500;

/// Checks every key, address and group, and the signature of each enrollment that is present.
pub fn validate_manifest(manifest: &Manifest) -> Result<()> {
    validate_changes(None, manifest, |_| false)
}

/// Applies [`check_manifest_update`], and validates what the valid manifest `current` lacks.
pub fn validate_manifest_update(current: &Manifest, next: &Manifest) -> Result<()> {
    check_manifest_update(current, next)?;
    validate_changes(Some(current), next, |_| false)
}

/// Like [`validate_manifest`], but skips the curve arithmetic for each entry that the valid manifest
/// `base` has too, and for each descriptor whose hash `is_validated` accepts.
pub fn validate_changes(
    base: Option<&Manifest>,
    manifest: &Manifest,
    is_validated: impl Fn(&Hash) -> bool,
) -> Result<()> {
    let document = manifest.get_document();
    if document.gateways.is_empty() {
        return Err("the list is empty").with_subject("gateways");
    }
    for gateway in &document.gateways {
        check_key(&gateway.key)
            .and(check_address("address", &gateway.address))
            .and(check_address(
                "replication_address",
                &gateway.replication_address,
            ))
            .with_subject(format_args!("gateway {}", gateway.name))?;
    }
    for coordinator in &document.coordinators {
        check_key(&coordinator.key)
            .and(check_address("address", &coordinator.address))
            .with_subject(format_args!("coordinator {}", coordinator.name))?;
    }
    let base_requesters = base.map_or(&[][..], |base| &base.get_document().requesters);
    for (index, requester) in document.requesters.iter().enumerate() {
        let subject = format_args!("requester {}", requester.name);
        if base_requesters.get(index) != Some(requester) {
            check_key(&requester.key).with_subject(subject)?;
        }
        let is_gateway = || {
            document
                .gateways
                .iter()
                .any(|gateway| gateway.key == requester.key)
        };
        if requester.former_gateway.is_some() && (!requester.retired || is_gateway()) {
            return Err(
                "former_gateway needs retired = true, and a key that gateways does not list",
            )
            .with_subject(subject);
        }
    }

    let signers = Vec::from_iter(
        (document.signers.iter())
            .filter(|signer| base.and_then(|base| base.get_signer(&signer.key)) != Some(signer)),
    );
    let signer_results = map_in_parallel(&signers, MIN_SIGNERS_PER_THREAD, |signer| {
        validate_signer(signer)
    });
    let groups = Vec::from_iter(manifest.iter_changed_groups(base).filter(|group| {
        let hash = &group.descriptor_hash;
        base.is_none_or(|base| base.find_group_index(hash).is_none()) && !is_validated(hash)
    }));
    let group_results = map_in_parallel(&groups, MIN_GROUPS_PER_THREAD, |group| {
        validate_group(group)
    });
    signer_results.into_iter().chain(group_results).collect()
}

/// Checks the group's identifiers and points, and that they lie on one polynomial of degree t - 1.
pub fn validate_group(group: &Group) -> Result<()> {
    check_polynomial(group).with_subject(format_args!("group {}", group.get_id()))
}

/// Checks the signer's key and organization, and its enrollment if it has one.
pub fn validate_signer(signer: &SignerEntry) -> Result<()> {
    check_signer(signer).with_subject(format_args!("signer {}", signer.name))
}

fn check_key(key: &PublicKey) -> Result<(), String> {
    match CompressedEdwardsY(key.0).decompress() {
        Some(point) if !point.is_small_order() => Ok(()),
        _ => Err(format!("key {key} is not a valid Ed25519 public key")),
    }
}

/// The error names the setting `field`.
pub fn check_address(field: &str, address: &str) -> Result<(), String> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty()
            && !host.contains(|character: char| character == '/' || character.is_whitespace())
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    if !is_valid {
        return Err(format!("{field} is {address:?}, expected host:port"));
    }
    Ok(())
}

/// Surrounding white space would let one organization pass as two.
fn check_organization(organization: &str) -> Result<(), String> {
    if !(1..=MAX_ORGANIZATION_BYTES).contains(&organization.len())
        || organization.trim() != organization
        || organization.contains(char::is_control)
    {
        return Err(format!(
            "organization: expected 1 to {MAX_ORGANIZATION_BYTES} bytes with no control character and no white space at either end"
        ));
    }
    Ok(())
}

fn check_signer(signer: &SignerEntry) -> Result<(), String> {
    check_key(&signer.key)?;
    check_organization(&signer.organization)?;
    (signer.enrollment.iter()).try_for_each(|enrollment| check_enrollment(signer, enrollment))
}

/// Checks that `enrollment` is the signer's, and verifies it.
pub fn validate_enrollment(signer: &SignerEntry, enrollment: &Signed<Enrollment>) -> Result<()> {
    check_enrollment(signer, enrollment).with_subject(format_args!("signer {}", signer.name))
}

fn check_enrollment(signer: &SignerEntry, enrollment: &Signed<Enrollment>) -> Result<(), String> {
    let body = &enrollment.body;
    if body.operator_key != signer.key || body.organization != signer.organization {
        return Err(format!(
            "the enrollment is for organization {:?} and key {}, expected {:?} and {}",
            body.organization, body.operator_key, signer.organization, signer.key
        ));
    }
    enrollment
        .verify(&signer.key)
        .map_err(|error| format!("enrollment: {error}"))
}
