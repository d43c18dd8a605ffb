//! The manifest checks that the protocol crate leaves out: keys, addresses, shares, enrollments.

use curve25519_dalek::edwards::CompressedEdwardsY;
use frostproof_protocol::{Group, Manifest, PublicKey, SignerEntry};

use crate::{
    Result, check_manifest_update, error::ResultExt, map_in_parallel, polynomial::check_polynomial,
};

const MAX_ORGANIZATION_BYTES: usize = 256;
const MIN_GROUPS_PER_THREAD: usize = 256;
const MIN_SIGNERS_PER_THREAD: usize = 2500;

/// Checks every key, address and group, and the signature of each enrollment that is present.
pub fn validate_manifest(manifest: &Manifest) -> Result<()> {
    validate_entries(manifest, |_| false)
}

/// Applies [`check_manifest_update`], and validates what the valid manifest `current` lacks.
pub fn validate_manifest_update(current: &Manifest, next: &Manifest) -> Result<()> {
    check_manifest_update(current, next)?;
    validate_entries(next, |group| {
        current.get_group_by_hash(&group.descriptor_hash).is_some()
    })
}

/// Skips the curve arithmetic for groups whose descriptor passed it before.
pub(crate) fn validate_entries(
    manifest: &Manifest,
    is_validated: impl Fn(&Group) -> bool,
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
    for requester in &document.requesters {
        let subject = format_args!("requester {}", requester.name);
        check_key(&requester.key).with_subject(subject)?;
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

    let signer_results =
        map_in_parallel(&document.signers, MIN_SIGNERS_PER_THREAD, validate_signer);
    let groups = manifest.get_groups().values();
    let groups: Vec<_> = groups.filter(|group| !is_validated(group)).collect();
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
    let Some(enrollment) = &signer.enrollment else {
        return Ok(());
    };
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
