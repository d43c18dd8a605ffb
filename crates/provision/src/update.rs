//! What a later edition of a manifest, or of an extract, may change.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use frostproof_protocol::{Group, Hash, Manifest, Name, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result,
    error::ensure,
    extract::reduce_to_extract,
    files::{FILE_VERSION, hash_json},
};

const KEY_CHANGE_CAUSE: &str = "key changed; retire this entry and add one with a new name";

/// Succeeds if `new` equals `old`, or has a higher serial, and every group, coordinator, requester
/// and signer of `old` under the same key and descriptor.
pub fn check_manifest_update(old: &Manifest, new: &Manifest) -> Result<()> {
    check_update(old, new, None)
}

/// Applies those rules to the extracts of the signer with `operator_key`, so either argument may be a
/// whole manifest. A requester may be absent: it leaves an extract when no group in it lists that requester.
pub fn check_extract_update(
    old: &Manifest,
    new: &Manifest,
    operator_key: &PublicKey,
) -> Result<()> {
    check_update(old, new, Some(operator_key))
}

/// Reads only the groups that the two do not share.
pub(crate) fn check_update(
    old: &Manifest,
    new: &Manifest,
    operator_key: Option<&PublicKey>,
) -> Result<()> {
    if old.get_digest() == new.get_digest() {
        return Ok(());
    }
    let [old_extract, new_extract] =
        [old, new].map(|manifest| reduce_to_extract(manifest, operator_key?));
    let old = old_extract.as_ref().unwrap_or(old);
    let new = new_extract.as_ref().unwrap_or(new);
    let [old, new] = [(old, new), (new, old)].map(|(manifest, other)| {
        let groups = manifest.iter_changed_groups(Some(other));
        let summary = EditionSummary::with_groups(manifest, manifest.get_digest(), groups);
        EditionView::with_summary(manifest, summary, operator_key.is_some())
    });
    old.check_update(&new)
}

/// All that the update rules read of an edition, or of a signer's extract. A node stores the view of
/// the edition that it loaded last, so a start and a reload apply the same rules to the same input.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EditionView {
    summary: EditionSummary,
    requester_keys: BTreeMap<Name, PublicKey>,
    is_extract: bool,
}

impl EditionView {
    /// `summary` is that of `manifest`.
    pub fn new(
        manifest: &Manifest,
        summary: &EditionSummary,
        operator_key: Option<&PublicKey>,
    ) -> Self {
        match operator_key.and_then(|key| reduce_to_extract(manifest, key)) {
            Some(extract) => Self::with_summary(&extract, EditionSummary::new(&extract), true),
            None => Self::with_summary(manifest, summary.clone(), operator_key.is_some()),
        }
    }

    fn with_summary(manifest: &Manifest, summary: EditionSummary, is_extract: bool) -> Self {
        Self {
            summary,
            requester_keys: (manifest.get_document().requesters.iter())
                .map(|entry| (entry.name.clone(), entry.key))
                .collect(),
            is_extract,
        }
    }

    /// Converts the record of release 0.2.0, for a check of `new`. A signer's record may be of a whole
    /// manifest and lists no members, so only `approved_hashes` tell its own groups from the others.
    pub fn from_summary(
        mut summary: EditionSummary,
        new: &Self,
        approved_hashes: &HashSet<Hash>,
    ) -> Self {
        if new.is_extract {
            (summary.signer_keys).retain(|name, _| new.summary.signer_keys.contains_key(name));
            summary.descriptor_hashes.retain(|id, hash| {
                new.summary.descriptor_hashes.contains_key(id) || approved_hashes.contains(hash)
            });
        }
        Self {
            summary,
            requester_keys: BTreeMap::new(),
            is_extract: new.is_extract,
        }
    }

    pub fn check_update(&self, new: &Self) -> Result<()> {
        self.summary.check_update(&new.summary)?;
        let mut required_keys = self.requester_keys.clone();
        required_keys.retain(|name, _| !new.is_extract || new.requester_keys.contains_key(name));
        check_entries_remain(
            "requester",
            &required_keys,
            &new.requester_keys,
            KEY_CHANGE_CAUSE,
        )
    }
}

/// The part of a view that release 0.2.0 records too, and would reject with any further field.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EditionSummary {
    version: u32,
    deployment_id: Name,
    serial: u64,
    pub document_hash: Hash,
    coordinator_keys: BTreeMap<Name, PublicKey>,
    signer_keys: BTreeMap<Name, PublicKey>,
    /// By group id.
    pub descriptor_hashes: BTreeMap<Name, Hash>,
}

impl EditionSummary {
    pub fn new(manifest: &Manifest) -> Self {
        let document_hash = hash_json(manifest.get_document()).0;
        Self::with_groups(manifest, document_hash, manifest.get_groups().values())
    }

    fn with_groups<'a>(
        manifest: &Manifest,
        document_hash: Hash,
        groups: impl Iterator<Item = &'a Arc<Group>>,
    ) -> Self {
        let document = manifest.get_document();
        Self {
            version: FILE_VERSION,
            deployment_id: document.deployment_id.clone(),
            serial: document.serial,
            document_hash,
            coordinator_keys: (document.coordinators.iter())
                .map(|node| (node.name.clone(), node.key))
                .collect(),
            signer_keys: (document.signers.iter())
                .map(|node| (node.name.clone(), node.key))
                .collect(),
            descriptor_hashes: groups
                .map(|group| (group.get_id().clone(), group.descriptor_hash))
                .collect(),
        }
    }

    pub fn check_update(&self, new: &Self) -> Result<()> {
        ensure!(
            new.deployment_id == self.deployment_id,
            "deployment_id",
            "changed from {} to {}",
            self.deployment_id,
            new.deployment_id
        );
        ensure!(
            new.serial > self.serial || new.document_hash == self.document_hash,
            "serial",
            "is {}, but a changed manifest needs a serial above {}",
            new.serial,
            self.serial
        );
        check_entries_remain(
            "coordinator",
            &self.coordinator_keys,
            &new.coordinator_keys,
            KEY_CHANGE_CAUSE,
        )?;
        check_entries_remain(
            "signer",
            &self.signer_keys,
            &new.signer_keys,
            KEY_CHANGE_CAUSE,
        )?;
        let cause = "the descriptor (threshold, group key, members or their organizations) changed, but it is immutable";
        check_entries_remain(
            "group",
            &self.descriptor_hashes,
            &new.descriptor_hashes,
            cause,
        )
    }
}

fn check_entries_remain<T: PartialEq>(
    kind: &str,
    old_entries: &BTreeMap<Name, T>,
    new_entries: &BTreeMap<Name, T>,
    change_cause: &str,
) -> Result<()> {
    for (name, old_value) in old_entries {
        let subject = format_args!("{kind} {name}");
        let new_value = (new_entries.get(name)).ok_or_else(|| create_deletion_error(subject))?;
        ensure!(new_value == old_value, subject, "{change_cause}");
    }
    Ok(())
}

fn create_deletion_error(subject: impl std::fmt::Display) -> Error {
    Error::new(
        subject,
        "the entry was deleted; retire it instead, so that old evidence stays checkable",
    )
}
