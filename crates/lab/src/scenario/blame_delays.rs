//! The time from an offence to its exclusion or ban (T3).

use std::{
    collections::{BTreeMap, HashSet, btree_map::Entry},
    ops::RangeInclusive,
    path::Path,
};

use anyhow::Result;
use frostproof::cluster::Cluster;
use frostproof_protocol::Manifest;
use frostproof_provision::read_manifest;

use super::Report;
use crate::{
    directory::RECORDS_DIRECTORY_NAME,
    faults::{FaultAction, FaultRecord},
    load::Percentiles,
    records::{InjectionRecord, parse_round_id, read_records},
};

/// The evidence of a round can be lost if its coordinator is removed within this time of it.
const OUTAGE_MARGIN_MS: u64 = 1000;
/// A member that is not silent has answered the case this many round trips after the invalid share.
const ANSWER_ROUND_TRIP_COUNT: f64 = 2.0;

/// Measures from the first invalid share of each (member, group), and from the first equivocation
/// of each coordinator. An offence that is never punished counts as infinite.
///
/// Two kinds of invalid share are skipped and counted, because the protocol cannot act on them:
/// those of an equivocated round (P6), and those sent to a coordinator that is being killed or banned.
pub(super) fn add_blame_delays(report: &mut Report, directory: &Path) -> Result<()> {
    let injections = read_records::<InjectionRecord>(&directory.join(RECORDS_DIRECTORY_NAME))?;
    let list_injections = |behavior: &'static str| {
        (injections.iter())
            .flat_map(|(node, records)| records.iter().map(move |record| (node.as_str(), record)))
            .filter(move |(_, record)| record.behavior == behavior)
    };
    let (mut equivocated_rounds, mut ban_starts) = (HashSet::new(), BTreeMap::new());
    for (node, record) in list_injections("equivocate") {
        equivocated_rounds.insert(&record.round_id);
        ban_starts.entry(node).or_insert(record.unix_ms);
    }
    let cluster = Cluster::load(directory)?;
    let manifest = read_manifest(&cluster.manifest)?;
    let outages = list_coordinator_outages(report, &cluster, &manifest)?;
    let answer_delay_ms = (ANSWER_ROUND_TRIP_COUNT * report.scenario.round_trip_ms) as u64;
    let mut silent_round_keys = HashSet::new();
    let (mut exclusion_starts, mut skipped_count) = (BTreeMap::new(), 0);
    for (node, record) in list_injections("invalid_share") {
        let is_concurrent = |(key, unix_ms): &(String, RangeInclusive<u64>)| {
            record.round_id.starts_with(key) && unix_ms.contains(&record.unix_ms)
        };
        if equivocated_rounds.contains(&record.round_id) || outages.iter().any(is_concurrent) {
            skipped_count += 1;
        } else if let Entry::Vacant(entry) = exclusion_starts.entry((node, &*record.group)) {
            if has_silent_member(node, record, &manifest, &report.faults, answer_delay_ms) {
                silent_round_keys.insert(*entry.key());
            }
            entry.insert(record.unix_ms);
        }
    }

    let Report {
        figures,
        exclusions,
        equivocations,
        ..
    } = report;
    let exclusion_ends =
        (exclusions.iter()).map(|item| ((&*item.member, &*item.group), item.excluded_at_unix_ms));
    let ban_ends = (equivocations.iter()).map(|item| (&*item.coordinator, item.banned_at_unix_ms));
    for (name, is_silent) in [("silent_round", true), ("responsive_round", false)] {
        let mut starts_ms = exclusion_starts.clone();
        starts_ms.retain(|key, _| silent_round_keys.contains(key) == is_silent);
        let delays_ms = compute_delays(starts_ms, exclusion_ends.clone());
        let percentiles = Percentiles::from_iter(delays_ms);
        figures.insert_percentiles(&format!("{name}_exclusion_delay"), percentiles);
    }
    let delays_ms = compute_delays(exclusion_starts, exclusion_ends).into_iter();
    let finite_delays_ms = delays_ms.clone().filter(|delay_ms| delay_ms.is_finite());
    figures.insert_percentiles("exclusion_delay", delays_ms.collect());
    figures.insert_percentiles("committed_exclusion_delay", finite_delays_ms.collect());
    let ban_delays_ms = compute_delays(ban_starts, ban_ends);
    figures.insert_percentiles("ban_delay", Percentiles::from_iter(ban_delays_ms));
    if skipped_count > 0 {
        figures.insert(
            "exclusion_delay.skipped_share_count",
            f64::from(skipped_count),
        );
    }
    figures.insert("exclusion_count", exclusions.len() as f64);
    figures.insert("ban_count", equivocations.len() as f64);
    Ok(())
}

/// Returns whether the round of `share` selected a member other than `cheater` that was paused,
/// stopped or cut off within `answer_delay_ms` of it. The exclusion waits for that member's objection
/// (`journal/decisions/bound-rounds.md`). The round ids of release 0.3.0 name no members.
fn has_silent_member(
    cheater: &str,
    share: &InjectionRecord,
    manifest: &Manifest,
    faults: &[FaultRecord],
    answer_delay_ms: u64,
) -> bool {
    let Some(group) = manifest.get_group(&share.group) else {
        return false;
    };
    let member_mask = parse_round_id(&share.round_id).and_then(|id| id.get_bound_mask(group));
    let is_selected = |node: &str| {
        let index = group.member_names.iter().position(|name| **name == *node);
        (index.zip(member_mask)).is_some_and(|(index, mask)| mask.contains(index))
    };
    faults.iter().any(|FaultRecord { fault, unix_ms, .. }| {
        let is_silencing = match fault.action {
            FaultAction::Pause => true,
            FaultAction::Cut => fault.peers.is_empty(),
            action => action.is_crash(),
        };
        let duration_ms = (1000.0 * fault.duration_s.unwrap_or(f64::INFINITY)) as u64;
        is_silencing
            && *unix_ms <= share.unix_ms + answer_delay_ms
            && share.unix_ms < unix_ms.saturating_add(duration_ms)
            && fault.node != cheater
            && is_selected(&fault.node)
    })
}

/// Returns the key, in hex, and the interval of each outage and ban of a coordinator.
fn list_coordinator_outages(
    report: &Report,
    cluster: &Cluster,
    manifest: &Manifest,
) -> Result<Vec<(String, RangeInclusive<u64>)>> {
    let mut outages = Vec::from_iter(report.equivocations.iter().map(|ban| {
        let interval = add_margins(ban.banned_at_unix_ms);
        (ban.coordinator.to_string(), interval)
    }));
    for record in &report.faults {
        if let Some(interval) = compute_outage_interval(record) {
            let names = record.fault.list_possible_nodes(cluster)?;
            outages.extend(names.into_iter().map(|name| (name, interval.clone())));
        }
    }
    let coordinators = &manifest.get_document().coordinators;
    let find_key = |(name, interval): (String, _)| {
        let coordinator = coordinators.iter().find(|entry| *entry.name == *name)?;
        Some((coordinator.key.to_string(), interval))
    };
    Ok(outages.into_iter().filter_map(find_key).collect())
}

/// A crashed node gets no shares, since its links are closed.
fn compute_outage_interval(
    FaultRecord { fault, unix_ms, .. }: &FaultRecord,
) -> Option<RangeInclusive<u64>> {
    // An external fault may be a power loss. A node that resumes has lost no share.
    let is_removed = match fault.action {
        FaultAction::External => true,
        FaultAction::Pause | FaultAction::Cut => fault.duration_s.is_none(),
        action => action.is_crash(),
    };
    is_removed.then(|| add_margins(*unix_ms))
}

fn add_margins(unix_ms: u64) -> RangeInclusive<u64> {
    unix_ms.saturating_sub(OUTAGE_MARGIN_MS)..=unix_ms + OUTAGE_MARGIN_MS
}

fn compute_delays<K: Ord>(
    starts_ms: BTreeMap<K, u64>,
    ends_ms: impl Iterator<Item = (K, u64)>,
) -> Vec<f64> {
    let ends_ms: BTreeMap<_, _> = ends_ms.collect();
    let compute_delay = |(key, start_ms)| match ends_ms.get(&key) {
        Some(end_ms) => end_ms.saturating_sub(start_ms) as f64,
        None => f64::INFINITY,
    };
    starts_ms.into_iter().map(compute_delay).collect()
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::Fixture;
    use frostproof_protocol::RoundId;

    use super::*;
    use crate::{faults::Fault, records::format_round_id};

    #[test]
    fn round_is_silent_only_if_another_selected_member_has_a_fault_before_its_answer() {
        let fixture = Fixture::new(1, 15, 10, 15);
        let round = fixture.create_round("group-0", 0..10, b"m", 0);
        let (group, mut round_id) = (&round.group, round.package.round_id);
        round_id.counter = RoundId::MIN_BOUND_COUNTER;
        let share = InjectionRecord {
            unix_ms: 10_000,
            group: group.get_id().clone(),
            request_id: round.package.request_id,
            round_id: format_round_id(&round_id.bind_members(group, (0..10_u8).collect())),
            behavior: "invalid_share".to_owned(),
        };
        for (member, action, unix_ms, duration_s, expected) in [
            (9, FaultAction::Pause, 9_001, Some(1.0), true),
            (9, FaultAction::Pause, 9_000, Some(1.0), false),
            (9, FaultAction::Pause, 10_160, Some(1.0), true),
            (9, FaultAction::Pause, 10_161, Some(1.0), false),
            (9, FaultAction::Kill, 5_000, None, true),
            (9, FaultAction::SlowDisk, 5_000, None, false),
            (10, FaultAction::Pause, 5_000, None, false),
            (0, FaultAction::Pause, 5_000, None, false),
        ] {
            let fault = Fault {
                node: group.member_names[member].to_string(),
                action,
                duration_s,
                ..Fault::default()
            };
            let faults = [FaultRecord {
                fault,
                unix_ms,
                recovery_s: None,
            }];
            let cheater = &group.member_names[0];
            let is_silent = has_silent_member(cheater, &share, &fixture.manifest, &faults, 160);
            assert_eq!(is_silent, expected, "{faults:?}");
        }
    }

    #[test]
    fn outage_covers_only_the_moment_at_which_a_coordinator_is_lost() {
        for (action, duration_s, expected) in [
            (FaultAction::Cut, Some(15.0), None),
            (FaultAction::Pause, None, Some(29_000..=31_000)),
            (FaultAction::Kill, Some(15.0), Some(29_000..=31_000)),
            (FaultAction::SlowDisk, Some(15.0), None),
        ] {
            let fault = Fault {
                action,
                duration_s,
                ..Fault::default()
            };
            let record = FaultRecord {
                fault,
                unix_ms: 30_000,
                recovery_s: None,
            };
            assert_eq!(compute_outage_interval(&record), expected);
        }
    }
}
