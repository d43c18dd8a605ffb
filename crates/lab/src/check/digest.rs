//! The part of a history that cannot be judged where it was recorded.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Hash, Manifest, MemberMask, Name};

use super::{CheckReport, Conditions, Promise, blame, cheater_attempts::CheaterAttempts};

/// Hashes are truncated, which keeps 6 million envelopes near 40 MB. Among a million requests, an
/// unauthorized message has the fingerprint of an authorized one with probability 2^-20.
pub(super) type MessageFingerprint = [u8; 5];
pub(super) type RequestFingerprint = [u8; 5];
pub(super) type RoundFingerprint = [u8; 7];
/// Compared only within one round.
pub(super) type PackageFingerprint = [u8; 2];

/// A group and one of its members.
pub(super) type Membership = (Name, Name);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    /// The results so far.
    pub(super) report: CheckReport,
    /// The nodes whose records are included.
    pub(super) nodes: Vec<String>,
    /// The number of client histories, with their final states, that are included.
    pub(super) history_count: u32,
    pub(super) authorized_messages: Vec<MessageFingerprint>,
    /// By honest signer.
    pub(super) signed_messages: Vec<(String, Vec<MessageFingerprint>)>,
    /// What honest signers signed, by coordinator key in hex.
    pub(super) packages: BTreeMap<String, Vec<SignedPackage>>,
    /// The rounds that have two headers, whether or not honest members signed both packages.
    pub(super) injected_equivocations: BTreeSet<RoundFingerprint>,
    /// The members that signed an invalid share.
    pub(super) offenders: BTreeSet<Membership>,
    /// Honest members' accusations.
    pub(super) accusations: Vec<RecordedAccusation>,
    /// The first invalid share of each member that each honest coordinator process saw.
    pub(super) observations: Vec<Observation>,
    /// Honest coordinators' selections of a member after such an observation.
    pub(super) cheater_selections: Vec<CheaterSelection>,
    /// The request and the start time of each attempt, by process id of an honest coordinator.
    pub(super) attempts: Vec<(String, Vec<(RequestFingerprint, u64)>)>,
    /// When each honest coordinator process first learned of a case, by case id and process id.
    pub(super) announcements: BTreeMap<(Hash, String), u64>,
    pub(super) cheater_attempts: CheaterAttempts,
    pub(super) exclusions: Vec<Exclusion>,
    /// The time of each coordinator's ban.
    pub(super) bans: BTreeMap<Name, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct SignedPackage {
    pub round: RoundFingerprint,
    pub package: PackageFingerprint,
    /// False if the signer may have stopped, or lost its disk, before it reported the header.
    pub is_reported: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RecordedAccusation {
    pub accused: Membership,
    pub accuser: String,
    pub case_id: Hash,
    pub round: RoundFingerprint,
    /// The first bytes of the key of the round's coordinator.
    pub coordinator_prefix: [u8; 4],
    pub unix_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Observation {
    pub cheater: Membership,
    pub coordinator: String,
    pub request: RequestFingerprint,
    pub round: RoundFingerprint,
    pub round_id: String,
    pub unix_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CheaterSelection {
    pub cheater: Membership,
    pub coordinator: String,
    pub round_id: String,
    pub kind: String,
    pub usable_mask: MemberMask,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Exclusion {
    pub excluded: Membership,
    pub unix_ms: u64,
    /// The round of the bundle, if the bundle verifies.
    pub round: Option<RoundFingerprint>,
}

pub(super) fn compute_fingerprint<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let hash = Hash::digest(&parts.join(&0));
    std::array::from_fn(|index| hash.0[index])
}

pub(super) fn compute_round_fingerprint(round_id: &str) -> RoundFingerprint {
    compute_fingerprint(&[round_id.as_bytes()])
}

pub(super) fn compute_message_fingerprint(group: &str, message_hash: &Hash) -> MessageFingerprint {
    compute_fingerprint(&[group.as_bytes(), &message_hash.0])
}

impl Digest {
    pub fn merge(mut self, other: Self) -> Self {
        self.report = self.report.merge(other.report);
        self.nodes.extend(other.nodes);
        self.history_count += other.history_count;
        self.authorized_messages.extend(other.authorized_messages);
        self.signed_messages.extend(other.signed_messages);
        for (key, packages) in other.packages {
            self.packages.entry(key).or_default().extend(packages);
        }
        self.injected_equivocations
            .extend(other.injected_equivocations);
        self.offenders.extend(other.offenders);
        self.accusations.extend(other.accusations);
        self.observations.extend(other.observations);
        self.cheater_selections.extend(other.cheater_selections);
        self.attempts.extend(other.attempts);
        self.announcements.extend(other.announcements);
        self.cheater_attempts.merge(other.cheater_attempts);
        self.exclusions.extend(other.exclusions);
        self.bans.extend(other.bans);
        self
    }

    /// Drops the rounds of honest coordinators, two thirds of the size. An equivocation by one of
    /// them is then found only if it leads to a ban.
    pub fn drop_honest_rounds(&mut self, manifest: &Manifest, conditions: &Conditions) {
        for entry in &manifest.get_document().coordinators {
            if conditions.is_honest(&entry.name) {
                self.packages.remove(&entry.key.to_string());
            }
        }
        for packages in self.packages.values_mut() {
            packages.sort_unstable();
            packages.dedup();
        }
    }

    /// Completes the report from the digests of all nodes and of the client history.
    pub fn decide_promises(mut self, manifest: &Manifest, conditions: &Conditions) -> CheckReport {
        let mut report = std::mem::take(&mut self.report);
        self.check_authorizations(&mut report);
        blame::check_blame(&mut self, manifest, conditions, &mut report);
        report.add_note("nodes with records", self.nodes.len());
        report
    }

    fn check_authorizations(&self, report: &mut CheckReport) {
        let authorized: HashSet<_> = self.authorized_messages.iter().collect();
        for (signer, messages) in &self.signed_messages {
            report.add_checked(Promise::P8, messages.len());
            for message in messages.iter().filter(|item| !authorized.contains(item)) {
                let fingerprint = hex::encode(message);
                report.add_violation(
                    Promise::P8,
                    format!(
                        "{signer} signed a message that no client submitted to that group (fingerprint {fingerprint})"
                    ),
                );
            }
        }
    }
}
