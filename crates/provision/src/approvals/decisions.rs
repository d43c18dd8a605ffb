//! What a signer's operator has refused, so that no later command accepts it by default.
//!
//! A signer reads this file only to report which groups await approval.
//! A signer of release 0.2.0 would reject these fields in its approvals.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use frostproof_protocol::{Group, Name, PublicKey};
use serde::{Deserialize, Serialize};

use super::{MAX_APPROVALS_BYTES, Review, Terms};
use crate::{
    Result,
    files::{Access, FILE_VERSION, lock_directories, read_optional_json, write_json},
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decisions {
    version: u32,
    skipped_groups: BTreeMap<PublicKey, Name>,
    /// By group key.
    withdrawals: BTreeMap<PublicKey, Vec<Withdrawal>>,
}

/// An edition before `serial` may list `terms`. The serial may be that of a file that was never
/// published, so it restricts no other term.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Withdrawal {
    serial: u64,
    terms: Terms,
}

impl Decisions {
    /// Returns `node.decisions.json` for `node.key`, beside the approvals.
    pub fn get_path(key_file: &Path, approvals_file: &Path) -> PathBuf {
        let path = approvals_file.with_file_name(key_file.file_name().unwrap_or_default());
        path.with_extension("decisions.json")
    }

    /// Returns the file that takes the withdrawals while the one at `path` is unusable.
    pub fn get_fallback_path(path: &Path) -> PathBuf {
        path.with_extension("fallback.json")
    }

    /// A missing file refuses nothing.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(
            read_optional_json(path, MAX_APPROVALS_BYTES)?.unwrap_or(Self {
                version: FILE_VERSION,
                skipped_groups: BTreeMap::new(),
                withdrawals: BTreeMap::new(),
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

    /// Returns the highest serial under which one of the terms that `review` adds was withdrawn.
    pub fn find_withdrawal_serial(&self, review: &Review) -> Option<u64> {
        let withdrawals = self.withdrawals.get(&review.group.descriptor.group_key)?;
        let is_added = |terms: &Terms| {
            !terms.formats.is_disjoint(&review.added.formats)
                || !terms.requesters.is_disjoint(&review.added.requesters)
                || terms.registry_gateways
                    && !review.honoured.registry_gateways
                    && !review.gateways.is_empty()
        };
        (withdrawals.iter())
            .filter(|withdrawal| is_added(&withdrawal.terms))
            .map(|withdrawal| withdrawal.serial)
            .max()
    }

    pub fn record_withdrawals(&mut self, serial: u64, reviews: &[Review]) {
        for review in reviews.iter().filter(|review| !review.withdrawn.is_empty()) {
            let (key, terms) = (review.group.descriptor.group_key, review.withdrawn.clone());
            (self.withdrawals.entry(key).or_default()).push(Withdrawal { serial, terms });
        }
    }
}
