//! What a signer's operator has refused, so that no later command accepts it by default.
//!
//! Only the setup commands read this file. A signer of release 0.2.0 would reject these fields in its approvals.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use frostproof_protocol::{Group, Name, PublicKey};
use serde::{Deserialize, Serialize};

use super::MAX_APPROVALS_BYTES;
use crate::{
    Result,
    files::{Access, FILE_VERSION, lock_directories, read_optional_json, write_json},
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decisions {
    version: u32,
    skipped_groups: BTreeMap<PublicKey, Name>,
    /// The highest serial under which a term was withdrawn. An earlier edition may list that term.
    withdrawal_serial: u64,
}

impl Decisions {
    /// Returns `node.decisions.json` for `node.key`, beside the approvals.
    pub fn get_path(key_file: &Path, approvals_file: &Path) -> PathBuf {
        let path = approvals_file.with_file_name(key_file.file_name().unwrap_or_default());
        path.with_extension("decisions.json")
    }

    /// A missing file refuses nothing.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(
            read_optional_json(path, MAX_APPROVALS_BYTES)?.unwrap_or(Self {
                version: FILE_VERSION,
                skipped_groups: BTreeMap::new(),
                withdrawal_serial: 0,
            }),
        )
    }

    /// Applies `change` to the file's present content, so that no other command's change is undone.
    pub fn update_file(path: &Path, change: impl FnOnce(&mut Self)) -> Result<()> {
        let _lock = lock_directories(&[path])?;
        let mut decisions = Self::load(path)?;
        change(&mut decisions);
        write_json(path, Access::Public, &decisions)
    }

    /// Matches the key or the id, since the next draft can change either.
    pub fn is_skipped(&self, group: &Group) -> bool {
        self.skipped_groups
            .contains_key(&group.descriptor.group_key)
            || self.skipped_groups.values().any(|id| id == group.get_id())
    }

    pub fn skip_groups(&mut self, groups: &[&Group]) {
        for group in groups {
            (self.skipped_groups).insert(group.descriptor.group_key, group.get_id().clone());
        }
    }

    pub fn join_groups(&mut self, groups: &[&Group]) {
        for group in groups {
            (self.skipped_groups)
                .retain(|key, id| *key != group.descriptor.group_key && id != group.get_id());
        }
    }

    pub fn get_withdrawal_serial(&self) -> u64 {
        self.withdrawal_serial
    }

    pub fn record_withdrawal(&mut self, serial: u64) {
        self.withdrawal_serial = self.withdrawal_serial.max(serial);
    }
}
