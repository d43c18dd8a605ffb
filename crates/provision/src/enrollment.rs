//! A signer's signed acceptance of its groups' descriptors.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use frostproof_protocol::{
    Enrollment, Group, Hash, Manifest, Name, PublicKey, Signed, SignerEntry, SigningKey,
    get_public_key,
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, SecretShare,
    error::{check_all, ensure, summarize_names},
    files::{Access, FILE_VERSION, lock_directories, read_optional_json, write_json},
    map_in_parallel,
};

const MAX_ENROLLMENT_BYTES: u64 = 64 << 20;
const MIN_GROUPS_PER_THREAD: usize = 4096;

/// What a signer sends to the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnrollmentFile {
    pub version: u32,
    pub enrollment: Signed<Enrollment>,
}

impl EnrollmentFile {
    /// Returns `node.enrollment.json` for `node.key`, beside the approvals: the key may be on a read-only
    /// mount. It holds the last uploaded enrollment, which the signer returns to gateways that have lost it.
    pub fn get_uploaded_path(key_file: &Path, approvals_file: &Path) -> PathBuf {
        let path = approvals_file.with_file_name(key_file.file_name().unwrap_or_default());
        path.with_extension("enrollment.json")
    }

    /// Reads the file at `path`, unless it does not exist.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        read_optional_json(path, MAX_ENROLLMENT_BYTES)
    }

    /// Keeps an enrollment of the same key with more groups, which a concurrent command may have saved.
    pub fn save(&self, path: &Path) -> Result<()> {
        let _lock = lock_directories(&[path])?;
        let body = &self.enrollment.body;
        if let Ok(Some(saved)) = Self::load(path)
            && saved.enrollment.verify(&body.operator_key).is_ok()
        {
            let saved_hashes = HashSet::<_>::from_iter(saved.enrollment.body.descriptor_hashes);
            if body
                .descriptor_hashes
                .iter()
                .all(|hash| saved_hashes.contains(hash))
            {
                return Ok(());
            }
        }
        write_json(path, Access::Public, self)
    }
}

/// Returns the groups of each signer, by signer index and then in the order of their ids.
pub fn list_groups_by_signer(manifest: &Manifest) -> Vec<Vec<&Group>> {
    sort_by_signer(manifest, manifest.get_groups().values())
}

fn sort_by_signer<'a>(
    manifest: &Manifest,
    groups: impl IntoIterator<Item = &'a Arc<Group>>,
) -> Vec<Vec<&'a Group>> {
    let mut groups_by_signer = vec![Vec::new(); manifest.get_document().signers.len()];
    for group in groups {
        for index in &group.signer_indexes {
            groups_by_signer[*index as usize].push(&**group);
        }
    }
    groups_by_signer
}

pub fn sign_enrollment(
    signer: &SignerEntry,
    groups: &[&Group],
    key: &SigningKey,
) -> Signed<Enrollment> {
    let enrollment = Enrollment {
        organization: signer.organization.clone(),
        operator_key: signer.key,
        descriptor_hashes: groups.iter().map(|group| group.descriptor_hash).collect(),
    };
    Signed::sign(enrollment, key)
}

/// Returns those of `groups` that `enrollment` does not accept.
pub(crate) fn list_unenrolled_groups<'a>(
    enrollment: Option<&Signed<Enrollment>>,
    groups: &[&'a Group],
) -> Vec<&'a Group> {
    let mut missing_hashes =
        HashSet::<_>::from_iter(groups.iter().map(|group| &group.descriptor_hash));
    for hash in (enrollment.iter()).flat_map(|enrollment| enrollment.body.descriptor_hashes.iter())
    {
        if missing_hashes.is_empty() {
            break;
        }
        missing_hashes.remove(hash);
    }
    let groups = groups.iter().copied();
    groups
        .filter(|group| missing_hashes.contains(&group.descriptor_hash))
        .collect()
}

/// Succeeds if each signer's enrollment accepts all its groups; otherwise names every such signer.
pub fn check_enrollments(manifest: &Manifest) -> Result<()> {
    check_new_enrollments(manifest, None)
}

/// Applies [`check_enrollments`] to the groups that `previous` lacks.
pub fn check_new_enrollments(manifest: &Manifest, previous: Option<&Manifest>) -> Result<()> {
    let mut new_groups = Vec::from_iter(manifest.iter_changed_groups(previous).filter(|group| {
        previous.is_none_or(|edition| edition.get_group(group.get_id()).is_none())
    }));
    new_groups.sort_by_key(|group| group.get_id());
    let signers = manifest.get_document().signers.iter();
    let problems =
        (signers.zip(sort_by_signer(manifest, new_groups))).filter_map(|(signer, groups)| {
            let groups = list_unenrolled_groups(signer.enrollment.as_ref(), &groups);
            let ids = summarize_names(groups.iter().map(|group| group.get_id()))?;
            Some(format!("signer {} has not enrolled in {ids}", signer.name))
        });
    check_all("missing enrollments", problems)
}

/// Checks that `shares` holds the secret of this signer's verifying share in each of its groups that
/// is not retired. Returns its entry and its groups, apart from `skipped_groups`. For a descriptor in
/// `checked_hashes`, it compares only the share's identifier, and the share may have been lost.
pub fn check_own_shares<'a>(
    manifest: &'a Manifest,
    operator_key: &PublicKey,
    shares: &[SecretShare],
    skipped_groups: &[Name],
    checked_hashes: &HashSet<Hash>,
) -> Result<(&'a SignerEntry, Vec<&'a Group>)> {
    let signer = manifest.get_signer(operator_key).ok_or_else(|| {
        Error::new(
            "signers",
            format_args!("no entry has the key {operator_key}"),
        )
    })?;
    let shares: HashMap<_, _> = shares
        .iter()
        .map(|share| (share.group_key, share))
        .collect();
    let groups = Vec::from_iter(
        (manifest.get_groups().values()).filter(|group| !skipped_groups.contains(group.get_id())),
    );
    let results = map_in_parallel(&groups, MIN_GROUPS_PER_THREAD, |&group| {
        let Some((_, member)) = group.descriptor.find_operator(operator_key) else {
            return Ok(None);
        };
        let subject = format_args!("group {}", group.get_id());
        match shares.get(&group.descriptor.group_key) {
            Some(share) => ensure!(
                share.identifier == member.identifier
                    && (checked_hashes.contains(&group.descriptor_hash)
                        || share.compute_verifying_share() == member.verifying_share),
                subject,
                "the identifier or verifying_share of {} does not match its secret share",
                signer.name
            ),
            None => ensure!(
                group.retired || checked_hashes.contains(&group.descriptor_hash),
                subject,
                "the shares file has no share for its group_key"
            ),
        }
        Ok(Some(&**group))
    });
    let groups = results.into_iter().filter_map(Result::transpose);
    Ok((signer, groups.collect::<Result<_>>()?))
}

/// Accepts every group of `manifest`, which must be validated, that lists `key` as a member,
/// apart from `skipped_groups`.
///
/// A group without a share is accepted only again: if `accepted_hashes`, or the signer's
/// enrollment in `manifest`, has its descriptor. Nothing else shows that the signer is its member.
pub fn create_enrollment(
    manifest: &Manifest,
    organization: &str,
    key: &SigningKey,
    shares: &[SecretShare],
    skipped_groups: &[Name],
    mut accepted_hashes: HashSet<Hash>,
    checked_hashes: &HashSet<Hash>,
) -> Result<EnrollmentFile> {
    let (signer, mut groups) = check_own_shares(
        manifest,
        &get_public_key(key),
        shares,
        skipped_groups,
        checked_hashes,
    )?;
    ensure!(
        signer.organization == organization,
        format_args!("signer {}", signer.name),
        "organization is {:?}, expected {organization:?}",
        signer.organization
    );
    accepted_hashes.extend(
        signer
            .enrollment
            .iter()
            .flat_map(|listed| &listed.body.descriptor_hashes),
    );
    let group_keys: HashSet<_> = shares.iter().map(|share| share.group_key).collect();
    groups.retain(|group| {
        group_keys.contains(&group.descriptor.group_key)
            || accepted_hashes.contains(&group.descriptor_hash)
    });
    Ok(EnrollmentFile {
        version: FILE_VERSION,
        enrollment: sign_enrollment(signer, &groups, key),
    })
}
