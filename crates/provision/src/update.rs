//! What a later edition of a manifest, or of an extract, may change.

use std::collections::BTreeMap;

use frostproof_protocol::{Hash, Manifest, Name, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result,
    error::ensure,
    files::{FILE_VERSION, hash_json},
};

/// Succeeds if `new` equals `old`, or has a higher serial, and every group,
/// coordinator and signer of `old` under the same key and descriptor.
///
/// A requester may be absent: it leaves an extract when no group in it lists that requester.
pub fn check_manifest_update(old: &Manifest, new: &Manifest) -> Result<()> {
    EditionSummary::new(old).check_update(&EditionSummary::new(new))
}

/// All that the update rules read of an edition. A node stores the summary of the edition that it
/// loaded last, so a start and a reload apply the same rules to the same input.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EditionSummary {
    version: u32,
    deployment_id: Name,
    serial: u64,
    document_hash: Hash,
    coordinator_keys: BTreeMap<Name, PublicKey>,
    signer_keys: BTreeMap<Name, PublicKey>,
    /// By group id.
    pub descriptor_hashes: BTreeMap<Name, Hash>,
}

impl EditionSummary {
    pub fn new(manifest: &Manifest) -> Self {
        let document = manifest.get_document();
        Self {
            version: FILE_VERSION,
            deployment_id: document.deployment_id.clone(),
            serial: document.serial,
            document_hash: hash_json(document).0,

            coordinator_keys: (document.coordinators.iter())
                .map(|node| (node.name.clone(), node.key))
                .collect(),
            signer_keys: (document.signers.iter())
                .map(|node| (node.name.clone(), node.key))
                .collect(),
            descriptor_hashes: (manifest.get_groups().iter())
                .map(|(id, group)| (id.clone(), group.descriptor_hash))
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
        let cause = "key changed; retire this entry and add one with a new name";
        check_entries_remain(
            "coordinator",
            &self.coordinator_keys,
            &new.coordinator_keys,
            cause,
        )?;
        check_entries_remain("signer", &self.signer_keys, &new.signer_keys, cause)?;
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

pub(crate) fn create_deletion_error(subject: impl std::fmt::Display) -> Error {
    Error::new(
        subject,
        "the entry was deleted; retire it instead, so that old evidence stays checkable",
    )
}
