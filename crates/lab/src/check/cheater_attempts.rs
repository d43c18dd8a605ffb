//! P4: one cheater spoils at most three attempts of a request, at all honest coordinators together.
//!
//! Only a fault can hide an attempt from that count, so the attempts that one may have hidden get two
//! weaker checks. Unless S2 requires it, a cheater spoils at most three of one dispatch. And once f + 1
//! honest members have accused it, the limit holds for the attempts in flight and the later ones together.

use std::collections::{BTreeMap, HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Group, Manifest, MemberMask, Name};

use super::{
    CheckReport, Conditions, NodeRecords, Promise,
    digest::{
        Membership, RequestFingerprint, RoundFingerprint, compute_fingerprint,
        compute_round_fingerprint,
    },
    nodes::get_process_id,
};

const MAX_SPOILED_COUNT: usize = 3;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CheaterAttempts {
    /// Each invalid share's round and sender.
    invalid_shares: Vec<(RoundFingerprint, Name)>,
    /// By sender and request.
    spoiled_requests: BTreeMap<(Membership, RequestFingerprint), Vec<InvalidShare>>,
    /// The start time of each attempt of an honest coordinator.
    start_times: Vec<(RoundFingerprint, u64)>,
    /// Only those with more than `MAX_SPOILED_COUNT` attempts.
    dispatches: Vec<Dispatch>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct InvalidShare {
    /// In hex.
    coordinator_key: String,
    round: RoundFingerprint,
    unix_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Dispatch {
    coordinator: String,
    group: Name,
    first_round_id: String,
    /// The round and the usable members of each attempt.
    attempts: Vec<(RoundFingerprint, MemberMask)>,
}

impl CheaterAttempts {
    /// Shares that cancel spoil nothing.
    pub fn add_cheater(&mut self, name: &Name, records: &NodeRecords) {
        if records
            .injections
            .iter()
            .all(|item| item.behavior != "cancelling_share")
        {
            let envelopes = records
                .envelopes
                .iter()
                .filter(|item| item.injected_invalid);
            for item in envelopes.clone() {
                let cheater = (item.group.clone(), name.clone());
                let coordinator_key = item.round_id.split(':').next().unwrap_or_default();
                (self
                    .spoiled_requests
                    .entry((cheater, compute_fingerprint(&[&item.request_id.0]))))
                .or_default()
                .push(InvalidShare {
                    coordinator_key: coordinator_key.to_owned(),
                    round: compute_round_fingerprint(&item.round_id),
                    unix_ms: item.unix_ms,
                });
            }
            self.invalid_shares.extend(
                envelopes.map(|item| (compute_round_fingerprint(&item.round_id), name.clone())),
            );
        }
    }

    pub fn add_coordinator(&mut self, name: &str, records: &NodeRecords) {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for attempt in &records.attempts {
            let round = compute_round_fingerprint(&attempt.round_id);
            self.start_times.push((round, attempt.unix_ms));
            requests
                .entry((get_process_id(&attempt.round_id), attempt.request_id))
                .or_default()
                .push(attempt);
        }
        let dispatches = (requests.values())
            .flat_map(|attempts| attempts.chunk_by(|_, next| next.kind != "first"))
            .filter(|attempts| attempts.len() > MAX_SPOILED_COUNT);
        self.dispatches.extend(dispatches.map(|attempts| {
            Dispatch {
                coordinator: name.to_owned(),
                group: attempts[0].group.clone(),
                first_round_id: attempts[0].round_id.clone(),
                attempts: Vec::from_iter(
                    attempts
                        .iter()
                        .map(|item| (compute_round_fingerprint(&item.round_id), item.usable_mask)),
                ),
            }
        }));
    }

    pub fn merge(&mut self, other: Self) {
        self.invalid_shares.extend(other.invalid_shares);
        self.spoiled_requests.extend(other.spoiled_requests);
        self.start_times.extend(other.start_times);
        self.dispatches.extend(other.dispatches);
    }

    /// Counts each attempt unless a fault may have hit a link between its coordinator and the cheater or a gateway.
    pub fn check_requests(
        &self,
        manifest: &Manifest,
        conditions: &Conditions,
        report: &mut CheckReport,
    ) {
        let document = manifest.get_document();
        if (document.gateways.iter()).any(|entry| conditions.is_disturbed(&entry.name)) {
            return;
        }
        let counted_keys = HashSet::<_>::from_iter(
            (document.coordinators.iter())
                .filter(|entry| {
                    conditions.is_honest(&entry.name) && !conditions.is_disturbed(&entry.name)
                })
                .filter(|entry| {
                    (conditions.delivery_exceptions.iter()).all(|item| item.node_key != entry.key)
                })
                .map(|entry| entry.key.to_string()),
        );
        for (((group, member), _), shares) in &self.spoiled_requests {
            let shares =
                (shares.iter()).filter(|share| counted_keys.contains(&share.coordinator_key));
            let count = HashSet::<_>::from_iter(shares.map(|share| share.round)).len();
            if count > MAX_SPOILED_COUNT && !conditions.is_disturbed(member) {
                let description =
                    format!("{member} spoiled {count} attempts of one request of {group}");
                report.add_violation(Promise::P4Spoiled, description);
            }
        }
    }

    /// `observation_times` has the time of each cheater's accusation by f + 1 honest members.
    pub fn check_all_coordinators(
        &self,
        is_honest_key: impl Fn(&str) -> bool,
        observation_times: &BTreeMap<&Membership, u64>,
        report: &mut CheckReport,
    ) {
        let start_times: HashMap<_, _> = self.start_times.iter().copied().collect();
        // The share's time stands in for an attempt whose record is missing.
        let get_start_ms =
            |share: &InvalidShare| *start_times.get(&share.round).unwrap_or(&share.unix_ms);
        for ((cheater @ (group, member), _), shares) in &self.spoiled_requests {
            let shares = (shares.iter()).filter(|share| is_honest_key(&share.coordinator_key));
            let observed_ms = observation_times.get(cheater).copied().unwrap_or(u64::MAX);
            let has_started_later = |share: &InvalidShare| get_start_ms(share) >= observed_ms;
            let count = (shares.clone())
                .filter(|share| has_started_later(share) || share.unix_ms > observed_ms)
                .count();
            if count > MAX_SPOILED_COUNT && shares.clone().any(has_started_later) {
                let description = format!(
                    "{member} spoiled {count} attempts of one request after f + 1 members of {group} had accused it"
                );
                report.add_violation(Promise::P4Spoiled, description);
            } else if shares.count() > MAX_SPOILED_COUNT {
                report.add_note(
                    "requests with over three spoiled attempts, some hidden by a fault",
                    1,
                );
            }
        }
    }

    /// S2 requires a cheater if fewer than t members for which `is_cheater` is false are usable.
    pub fn check(
        &self,
        manifest: &Manifest,
        is_cheater: impl Fn(&Name) -> bool,
        report: &mut CheckReport,
    ) {
        report.add_checked(Promise::P4Spoiled, self.invalid_shares.len());
        let mut senders = HashMap::<_, Vec<_>>::new();
        for (round, name) in &self.invalid_shares {
            senders.entry(round).or_default().push(name);
        }
        for Dispatch {
            coordinator,
            group,
            first_round_id,
            attempts,
        } in &self.dispatches
        {
            let Some(group) = manifest.get_group(group) else {
                continue;
            };
            for member in &group.member_names {
                let spoiled = attempts.iter().filter(|(round, usable_mask)| {
                    senders
                        .get(round)
                        .is_some_and(|names| names.contains(&member))
                        && has_honest_set(group, *usable_mask, &is_cheater)
                });
                let count = spoiled.count();
                if count > MAX_SPOILED_COUNT {
                    let description = format!(
                        "{coordinator} let {member} spoil {count} attempts of one request, from round {first_round_id} on"
                    );
                    report.add_violation(Promise::P4Spoiled, description);
                }
            }
        }
    }
}

pub(super) fn has_honest_set(
    group: &Group,
    usable_mask: MemberMask,
    is_cheater: impl Fn(&Name) -> bool,
) -> bool {
    let members = group.member_names.iter().enumerate();
    members
        .filter(|(index, name)| usable_mask.contains(*index) && !is_cheater(name))
        .count()
        >= group.descriptor.threshold.into()
}
