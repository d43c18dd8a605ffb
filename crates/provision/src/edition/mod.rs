//! Builds an edition of the manifest from the registry's plan and what the signers sent.

mod plan;
mod readiness;
mod share_table;

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use frostproof_protocol::{
    Enrollment, GatewayEntry, GroupEntry, MANIFEST_VERSION, Manifest, ManifestDocument,
    RequesterEntry, Signed, SignerEntry,
};
use serde::de::DeserializeOwned;

pub use plan::{GroupDefaults, GroupPlan, Plan, SignerPlan};
pub use readiness::{UnreadyGroup, check_successors, remove_unready_groups};
use share_table::ShareTable;

use crate::{
    Extractor, PublicShares, Result, check_manifest_update,
    enrollment::{list_groups_by_signer, list_unenrolled_groups},
    error::ResultExt,
    files::{Access, list_json_files, read_versioned_json},
    map_in_parallel, save_manifest, validate_manifest,
};

const MAX_SUBMISSION_BYTES: u64 = 64 << 20;
const MIN_FILES_PER_THREAD: usize = 16;

/// Reads a signer's [`PublicShares`] or its [`crate::EnrollmentFile`].
pub fn read_submission<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_versioned_json(path, Access::Public, MAX_SUBMISSION_BYTES)
}

/// Applies [`read_submission`] to every `*.json` file of `directory`.
pub fn read_submissions<T: DeserializeOwned + Send>(directory: &Path) -> Result<Vec<T>> {
    let paths = list_json_files(directory)?;
    let results = map_in_parallel(&paths, MIN_FILES_PER_THREAD, |path| read_submission(path));
    results.into_iter().collect()
}

/// Returns a validated manifest, which may still lack enrollments: see `check_enrollments`.
///
/// `previous` supplies the public shares and enrollments that have not changed, and the result is
/// a permitted update of it.
pub fn build_manifest(
    plan: &Plan,
    public_shares: &[PublicShares],
    enrollments: &[Signed<Enrollment>],
    previous: Option<&Manifest>,
) -> Result<Manifest> {
    plan.check_addresses()?;
    let groups = ShareTable::new(plan, public_shares, previous)?.build_groups()?;
    let document = create_document(plan, groups);
    let draft = Manifest::new(document).with_subject("invalid plan")?;
    let document = attach_enrollments(&draft, enrollments, previous);
    let manifest = Manifest::new(document).expect("enrollments do not affect the structure");
    if let Some(previous) = previous {
        check_former_gateways(previous, &manifest)?;
        check_manifest_update(previous, &manifest)?;
    }
    validate_manifest(&manifest)?;
    Ok(manifest)
}

fn create_document(plan: &Plan, groups: Vec<GroupEntry>) -> ManifestDocument {
    let gateway_requesters = plan.gateways.iter().map(|gateway| RequesterEntry {
        name: gateway.name.clone(),
        key: gateway.key,
        retired: false,
        former_gateway: None,
    });
    let signers = plan.signers.iter().map(|signer| SignerEntry {
        name: signer.name.clone(),
        organization: signer.organization.clone(),
        key: signer.key,
        enrollment: None,
        retired: signer.retired,
    });
    ManifestDocument {
        version: MANIFEST_VERSION,
        deployment_id: plan.deployment_id.clone(),
        serial: plan.serial,
        gateways: plan.gateways.clone(),
        coordinators: plan.coordinators.clone(),
        requesters: gateway_requesters.chain(plan.requesters.clone()).collect(),
        signers: signers.collect(),
        groups,
    }
}

/// Gives each signer the enrollment that leaves the fewest of its groups out, among those that
/// keep every group that it accepts in `previous`: evidence must stay checkable.
fn attach_enrollments(
    draft: &Manifest,
    enrollments: &[Signed<Enrollment>],
    previous: Option<&Manifest>,
) -> ManifestDocument {
    let previous_signers = previous.map(|manifest| &manifest.get_document().signers);
    let previous_signers = previous_signers.into_iter().flatten();
    let mut candidates: HashMap<_, Vec<_>> = HashMap::new();
    for enrollment in previous_signers
        .filter_map(|signer| signer.enrollment.as_ref())
        .chain(enrollments)
    {
        let identity = (enrollment.body.operator_key, &enrollment.body.organization);
        candidates.entry(identity).or_default().push(enrollment);
    }

    let mut document = draft.get_document().clone();
    for (signer, groups) in document
        .signers
        .iter_mut()
        .zip(list_groups_by_signer(draft))
    {
        let candidates = candidates.get(&(signer.key, &signer.organization));
        let candidates = candidates.into_iter().flatten().copied();
        let earlier =
            previous.and_then(|manifest| manifest.get_signer(&signer.key)?.enrollment.as_ref());
        let hashes: HashSet<_> = earlier
            .iter()
            .flat_map(|enrollment| &enrollment.body.descriptor_hashes)
            .collect();
        let mut accepted_groups = groups.clone();
        accepted_groups.retain(|group| hashes.contains(&group.descriptor_hash));
        signer.enrollment = candidates
            .filter(|enrollment| {
                list_unenrolled_groups(Some(enrollment), &accepted_groups).is_empty()
            })
            .min_by_key(|enrollment| list_unenrolled_groups(Some(enrollment), &groups).len())
            .cloned();
    }
    document
}

fn check_former_gateways(previous: &Manifest, manifest: &Manifest) -> Result<()> {
    for GatewayEntry { name, key, .. } in &previous.get_document().gateways {
        if manifest.get_peer(key).is_none() && manifest.find_former_gateway(key).is_none() {
            return Err(format!(
                "its key {key} has left gateways; list this name and key under requesters with retired = true and \
                 former_gateway = \"replaced\" or \"stolen\", and give any new key a new name"
            )).with_subject(format_args!("gateway {name}"));
        }
    }
    Ok(())
}

/// Writes `SIGNER_NAME.json` into `directory` for each signer.
pub fn save_signer_extracts(directory: &Path, manifest: &Manifest) -> Result<()> {
    let extractor = Extractor::new(manifest);
    let signers = Vec::from_iter(manifest.get_document().signers.iter().enumerate());
    let results = map_in_parallel(&signers, MIN_FILES_PER_THREAD, |(index, signer)| {
        let path = directory.join(format!("{}.json", signer.name));
        save_manifest(path, &extractor.extract_for_signer(*index))
    });
    results.into_iter().collect()
}
