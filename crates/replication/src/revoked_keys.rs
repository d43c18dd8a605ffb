//! The keys that a replica neither dials nor accepts, even while they are members.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::membership::PublicKey;

/// The members that the sender's list with `serial` revokes. Nobody has signed it.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RevocationReport {
    pub serial: u64,
    pub keys: Vec<PublicKey>,
}

#[derive(Debug, Default)]
pub(crate) struct RevokedKeys {
    /// Those of the application's own list.
    pub configured: Vec<PublicKey>,
    /// Those of signed headers. They stay for good.
    proven: BTreeSet<PublicKey>,
    /// The highest serial of those headers.
    proven_serial: u64,
    /// By sender, until the own list has the report's serial.
    pub reports: BTreeMap<PublicKey, RevocationReport>,
}

impl RevokedKeys {
    /// A report silences no sender, so a revoked peer gains nothing by reporting first.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.is_known_stolen(key)
            || (self.reports.iter())
                .any(|(sender, report)| !self.is_known_stolen(sender) && report.keys.contains(key))
    }

    /// Ignores the reports.
    pub fn is_known_stolen(&self, key: &PublicKey) -> bool {
        self.configured.contains(key) || self.proven.contains(key)
    }

    /// Returns whether a key is new.
    pub fn add_proven_keys(&mut self, serial: u64, keys: &[PublicKey]) -> bool {
        let is_new = keys.iter().any(|key| !self.proven.contains(key));
        if is_new {
            self.proven.extend(keys);
            self.proven_serial = self.proven_serial.max(serial);
        }
        is_new
    }

    /// Ignores the reports.
    pub fn list_known_stolen(&self) -> BTreeSet<PublicKey> {
        BTreeSet::from_iter(self.configured.iter().chain(&self.proven).copied())
    }

    pub fn build_report(&self, configured_serial: u64) -> RevocationReport {
        RevocationReport {
            serial: configured_serial.max(self.proven_serial),
            keys: self.list_known_stolen().into_iter().collect(),
        }
    }
}

/// A signed header that lists keys as stolen, with the fields that were verified on its receipt. So
/// the keys stay revoked after the signing key has been replaced.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TheftProof {
    pub serial: u64,
    pub stolen_keys: Vec<PublicKey>,
    pub signed_header: bytes::Bytes,
}
