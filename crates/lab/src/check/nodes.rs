//! Reduces the records of one node, and decides P5.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{
    Conditions, Digest, NodeRecords, Promise,
    digest::{
        CheaterSelection, Observation, RecordedAccusation, SignedPackage, compute_fingerprint,
        compute_message_fingerprint, compute_round_fingerprint,
    },
};
use crate::records::RecordedAnswer;

/// The behaviors that sign an invalid share (B1). No other justifies an exclusion (S1).
const EXCLUDABLE_BEHAVIORS: [&str; 5] = [
    "cancelling_share",
    "decoy_proof",
    "hidden_cheater",
    "invalid_share",
    "sequential_colluder",
];
/// The behaviors that sign a second header for the round that they record.
const EQUIVOCATING_BEHAVIORS: [&str; 3] = ["equivocate", "late_equivocation", "reuse_round_id"];

pub(super) fn digest_records(conditions: &Conditions, node: &str, records: &NodeRecords) -> Digest {
    let mut digest = Digest::default();
    digest.nodes.push(node.to_owned());
    check_nonces(&mut digest, node, records);
    if conditions.is_honest(node) {
        digest_envelopes(&mut digest, conditions, node, records);
        super::audit::check_audit_records(&mut digest.report, node, records);
        digest_cases(&mut digest, node, records);
        digest_attempts(&mut digest, node, records);
        digest.cheater_attempts.add_coordinator(node, records);
    } else if let Ok(name) = node.parse::<frostproof_protocol::Name>() {
        digest.cheater_attempts.add_cheater(&name, records);
        let equivocations = (records.injections.iter())
            .filter(|item| EQUIVOCATING_BEHAVIORS.contains(&item.behavior.as_str()));
        (digest.injected_equivocations)
            .extend(equivocations.map(|item| compute_round_fingerprint(&item.round_id)));
        let envelopes = records.envelopes.iter();
        let invalid_groups =
            envelopes.filter_map(|item| item.injected_invalid.then_some(&item.group));
        let injected_groups = (records.injections.iter())
            .filter(|item| EXCLUDABLE_BEHAVIORS.contains(&item.behavior.as_str()))
            .map(|item| &item.group);
        let groups = invalid_groups.chain(injected_groups);
        (digest.offenders).extend(groups.map(|group| (group.clone(), name.clone())));
    }
    digest
}

/// Two shares with one nonce reveal the key share, whether it is the hiding or the binding nonce.
/// A behavior may send several envelopes for one package, which uses the nonces once.
fn check_nonces(digest: &mut Digest, node: &str, records: &NodeRecords) {
    let mut first_uses = HashMap::with_capacity(2 * records.envelopes.len());
    for envelope in &records.envelopes {
        for point in [&envelope.hiding_commitment, &envelope.binding_commitment] {
            let first = *first_uses.entry(point).or_insert(envelope);
            let is_repetition =
                first.round_id == envelope.round_id && first.package_hash == envelope.package_hash;
            if !is_repetition || envelope.hiding_commitment == envelope.binding_commitment {
                let (first, second) = (&first.round_id, &envelope.round_id);
                digest.report.add_violation(
                    Promise::P5,
                    format!("{node} used commitment {point} in rounds {first} and {second}"),
                );
                break;
            }
        }
    }
    (digest.report).add_checked(Promise::P5, records.envelopes.len());
}

fn digest_envelopes(
    digest: &mut Digest,
    conditions: &Conditions,
    node: &str,
    records: &NodeRecords,
) {
    let is_reported = conditions.has_headers(node);
    let mut packages = HashMap::<&str, Vec<_>>::new();
    let mut messages = Vec::with_capacity(records.envelopes.len());
    for envelope in &records.envelopes {
        messages.push(compute_message_fingerprint(
            &envelope.group,
            &envelope.message_hash,
        ));
        let coordinator_key = envelope.round_id.split(':').next().unwrap_or_default();
        packages
            .entry(coordinator_key)
            .or_default()
            .push(SignedPackage {
                round: compute_round_fingerprint(&envelope.round_id),
                package: std::array::from_fn(|index| envelope.package_hash.0[index]),
                is_reported,
            });
    }
    messages.sort_unstable();
    messages.dedup();
    digest.signed_messages.push((node.to_owned(), messages));
    let packages = packages.into_iter();
    digest.packages = packages
        .map(|(key, items)| (key.to_owned(), items))
        .collect();
}

fn digest_cases(digest: &mut Digest, node: &str, records: &NodeRecords) {
    let mut case_ids = HashSet::new();
    for case in &records.cases {
        if case.answer == RecordedAnswer::Accuse && case_ids.insert(case.case_id) {
            digest.accusations.push(RecordedAccusation {
                accused: (case.group.clone(), case.accused.clone()),
                accuser: node.to_owned(),
                case_id: case.case_id,
                round: compute_round_fingerprint(&case.round_id),
                coordinator_prefix: get_coordinator_prefix(&case.round_id),
                unix_ms: case.unix_ms,
            });
        }
    }
}

pub(super) fn get_coordinator_prefix(round_id: &str) -> [u8; 4] {
    let mut prefix = [0; 4];
    let _ = hex::decode_to_slice(round_id.get(..8).unwrap_or_default(), &mut prefix);
    prefix
}

/// Returns the coordinator key and the boot id.
pub(super) fn get_process_id(round_id: &str) -> &str {
    // The coordinator's key, a colon, and the half of the boot id that does not depend on the round.
    const PROCESS_ID_LENGTH: usize = 64 + 1 + 16;
    round_id.get(..PROCESS_ID_LENGTH).unwrap_or(round_id)
}

fn digest_attempts(digest: &mut Digest, node: &str, records: &NodeRecords) {
    for item in &records.announcements {
        let key = (item.case_id, get_process_id(&item.process_id).to_owned());
        digest.announcements.entry(key).or_insert(item.unix_ms);
    }
    let mut first_times = HashMap::new();
    let mut observed = BTreeSet::new();
    for share in &records.invalid_shares {
        let process_id = get_process_id(&share.round_id);
        first_times
            .entry((process_id, &share.member))
            .or_insert(share.unix_ms);
        if observed.insert((process_id, &share.group, &share.member)) {
            digest.observations.push(Observation {
                cheater: (share.group.clone(), share.member.clone()),
                coordinator: node.to_owned(),
                request: compute_fingerprint(&[&share.request_id.0]),
                round: compute_round_fingerprint(&share.round_id),
                round_id: share.round_id.clone(),
                unix_ms: share.unix_ms,
            });
        }
    }
    let mut start_times = HashMap::new();
    for (&(process_id, _), &unix_ms) in &first_times {
        let start_time = start_times.entry(process_id).or_insert(unix_ms);
        *start_time = unix_ms.min(*start_time);
    }
    let mut attempts = HashMap::<_, Vec<_>>::new();
    for attempt in &records.attempts {
        let process_id = get_process_id(&attempt.round_id);
        attempts.entry(process_id).or_default().push((
            compute_fingerprint(&[&attempt.request_id.0]),
            attempt.unix_ms,
        ));
        let is_earlier = |unix_ms: &u64| *unix_ms < attempt.unix_ms;
        if !start_times.get(process_id).is_some_and(is_earlier) {
            continue;
        }
        digest.report.add_checked(Promise::P4Selection, 1);
        let mut members = attempt.members.iter();
        let cheater = members.find(|name| {
            first_times
                .get(&(process_id, *name))
                .is_some_and(is_earlier)
        });
        digest
            .cheater_selections
            .extend(cheater.map(|cheater| CheaterSelection {
                cheater: (attempt.group.clone(), cheater.clone()),
                coordinator: node.to_owned(),
                round_id: attempt.round_id.clone(),
                kind: attempt.kind.clone(),
                usable_mask: attempt.usable_mask,
            }));
    }
    let attempts = attempts.into_iter();
    (digest.attempts).extend(attempts.map(|(process_id, items)| (process_id.to_owned(), items)));
}
