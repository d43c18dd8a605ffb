//! Builds an edition of the manifest from the registry's plan and what the signers sent.

mod plan;
mod providers;
mod readiness;
mod share_table;

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use frostproof_protocol::{
    Enrollment, GatewayEntry, GroupEntry, MANIFEST_VERSION, Manifest, ManifestDocument, Name,
    Record, RequesterEntry, Signed, SignerEntry,
};
use serde::de::DeserializeOwned;

pub use plan::{GroupDefaults, GroupPlan, Plan, SignerPlan};
pub use providers::{ProviderReport, report_providers};
pub use readiness::{UnreadyGroup, check_successors, remove_unready_groups};
use share_table::ShareTable;

use crate::{
    Extractor, PublicShares, Result, check_manifest_update,
    enrollment::{list_groups_by_signer, list_unenrolled_groups},
    error::ResultExt,
    extract::copy_with_enrollment,
    files::{Access, list_json_files, read_versioned_json},
    map_in_parallel, save_manifest, summarize_names, validate_changes,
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
/// a permitted update of it. If the plan keeps omitted groups, only the changes are validated.
pub fn build_manifest(
    plan: &Plan,
    public_shares: &[PublicShares],
    enrollments: &[Signed<Enrollment>],
    previous: Option<&Manifest>,
) -> Result<Manifest> {
    plan.check_addresses()?;
    let groups = ShareTable::new(plan, public_shares, previous)?.build_groups()?;
    let base = previous.filter(|_| plan.keeps_omitted_groups);
    let mut document = create_document(plan, merge_groups(base, groups));
    keep_enrollments(&mut document, previous);
    let mut manifest = Manifest::with_base(document, previous).with_subject("invalid plan")?;
    if !enrollments.is_empty() {
        let document = attach_enrollments(&manifest, enrollments);
        manifest = Manifest::with_base(document, Some(&manifest))
            .expect("enrollments do not affect the structure");
    }
    if let Some(previous) = previous {
        check_former_gateways(previous, &manifest)?;
        check_manifest_update(previous, &manifest)?;
    }
    if let Some(base) = base {
        check_added_gateways(plan, base, &manifest)?;
    }
    validate_changes(base, &manifest, |_| false)?;
    Ok(manifest)
}

/// Fails if `group_defaults` names an added gateway, and so seems to apply to an omitted group that
/// serves bearer tokens. That gateway would reject the group's requests.
fn check_added_gateways(plan: &Plan, base: &Manifest, manifest: &Manifest) -> Result<()> {
    let is_base_gateway =
        |name: &Name| (base.get_document().gateways.iter()).any(|entry| entry.name == *name);
    for GatewayEntry { name, .. } in &plan.gateways {
        if is_base_gateway(name) || !plan.group_defaults.requesters.contains(name) {
            continue;
        }
        let planned_ids = HashSet::<_>::from_iter(plan.groups.iter().map(|group| &group.id));
        let groups = manifest.get_document().groups.iter().filter(|group| {
            !group.retired
                && !planned_ids.contains(&group.id)
                && !group.requesters.contains(name)
                && group.requesters.iter().any(is_base_gateway)
        });
        if let Some(ids) = summarize_names(groups.map(|group| &group.id)) {
            return Err(format!(
                "group_defaults.requesters does not apply to the omitted groups {ids}, so it would reject their requests; \
                 list them in the plan, or remove it from group_defaults.requesters and add it to them in later editions"
            )).with_subject(format_args!("gateway {name}"));
        }
    }
    Ok(())
}

/// Each of `groups` replaces the group of `base` with its id, or follows them all.
fn merge_groups(base: Option<&Manifest>, groups: Vec<GroupEntry>) -> Vec<Record<GroupEntry>> {
    let mut merged = base.map_or(Vec::new(), |base| base.get_document().groups.clone());
    let mut replaced_indexes = HashSet::new();
    for entry in groups {
        let index = base
            .and_then(|base| base.find_group_index(&base.get_group(&entry.id)?.descriptor_hash));
        // A second entry with one id is appended, so that the manifest rejects it.
        match index.filter(|index| replaced_indexes.insert(*index)) {
            Some(index) => merged[index] = entry.into(),
            None => merged.push(entry.into()),
        }
    }
    merged
}

fn keep_enrollments(document: &mut ManifestDocument, previous: Option<&Manifest>) {
    for signer in &mut document.signers {
        let earlier = previous.and_then(|manifest| manifest.get_signer(&signer.key));
        let Some(earlier) = earlier.filter(|entry| entry.organization == signer.organization)
        else {
            continue;
        };
        *signer = match (&earlier.name, earlier.retired) == (&signer.name, signer.retired) {
            true => earlier.clone(),
            false => copy_with_enrollment(signer, earlier.enrollment.as_ref()),
        };
    }
}

fn create_document(plan: &Plan, groups: Vec<Record<GroupEntry>>) -> ManifestDocument {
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
        requesters: (gateway_requesters.chain(plan.requesters.clone()))
            .map(Record::from)
            .collect(),
        signers: signers.map(Record::from).collect(),
        groups,
    }
}

/// Gives each signer the enrollment that leaves the fewest of its groups out, among those that
/// keep every group that it accepts in `draft`: evidence must stay checkable.
fn attach_enrollments(draft: &Manifest, enrollments: &[Signed<Enrollment>]) -> ManifestDocument {
    let mut candidates: HashMap<_, Vec<_>> = HashMap::new();
    for enrollment in enrollments {
        let identity = (enrollment.body.operator_key, &enrollment.body.organization);
        candidates.entry(identity).or_default().push(enrollment);
    }

    let mut document = draft.get_document().clone();
    let signers = document.signers.iter_mut();
    for (signer, groups) in signers.zip(list_groups_by_signer(draft)) {
        let Some(candidates) = candidates.get(&(signer.key, &signer.organization)) else {
            continue;
        };
        let earlier = signer.enrollment.as_ref();
        let hashes: HashSet<_> = earlier
            .iter()
            .flat_map(|enrollment| &enrollment.body.descriptor_hashes)
            .collect();
        let mut accepted_groups = groups.clone();
        accepted_groups.retain(|group| hashes.contains(&group.descriptor_hash));
        let best = (earlier.into_iter().chain(candidates.iter().copied()))
            .filter(|enrollment| {
                list_unenrolled_groups(Some(enrollment), &accepted_groups).is_empty()
            })
            .min_by_key(|enrollment| list_unenrolled_groups(Some(enrollment), &groups).len());
        if best != earlier {
            *signer = copy_with_enrollment(signer, best);
        }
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
