//! Decides when the event feed reports that a group has lost a member, or has it back.

use std::{collections::BTreeMap, time::Duration};

use frostproof_protocol::{Group, MemberMask, Name};
use frostproof_store::{ClusterView, OutageKind, SpareChange, SpareReport, Unavailability};

/// An outage, and its end, count once they have lasted this long. So a signer's restart and an election
/// yield no events.
pub const SETTLING_TIME: Duration = Duration::from_secs(10);

/// A member, and the group if the outage is only there.
type OutageKey = (Name, Option<Name>);

/// Follows the views of one leader.
pub struct OutageTracker {
    started_at: Duration,
    /// The current outages and the recently ended ones, each with the time of that change.
    outages: BTreeMap<OutageKey, (Option<OutageKind>, Duration)>,
}

/// What is known about the members at one time.
#[derive(Clone, PartialEq, Eq)]
pub struct SettledOutages {
    /// `None` for an outage that has begun or ended too recently.
    outages: BTreeMap<Name, BTreeMap<Option<Name>, Option<OutageKind>>>,
    /// Whether any other member counts as available.
    is_complete: bool,
}

impl OutageTracker {
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            outages: BTreeMap::new(),
        }
    }

    pub fn observe_view(&mut self, view: &ClusterView, now: Duration) -> SettledOutages {
        let offline = (view.offline_signers.iter())
            .map(|(member, outage)| ((member.clone(), None), outage.state));
        let stalling = view.stalled_groups.iter().flat_map(|(group, outages)| {
            (outages.iter())
                .map(|(member, outage)| ((member.clone(), Some(group.clone())), outage.state))
        });
        let mut current: BTreeMap<OutageKey, OutageKind> = offline.chain(stalling).collect();
        self.outages.retain(|key, (kind, changed_at)| {
            let new_kind = current.remove(key);
            if new_kind.is_some() != kind.is_some() {
                *changed_at = now;
            }
            *kind = new_kind;
            kind.is_some() || now < *changed_at + SETTLING_TIME
        });
        (self.outages).extend(
            current
                .into_iter()
                .map(|(key, kind)| (key, (Some(kind), now))),
        );

        let mut outages = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((member, group), (kind, changed_at)) in &self.outages {
            let settled_kind = kind.filter(|_| now >= *changed_at + SETTLING_TIME);
            outages
                .entry(member.clone())
                .or_default()
                .insert(group.clone(), settled_kind);
        }
        SettledOutages {
            outages,
            is_complete: now >= self.started_at + SETTLING_TIME,
        }
    }
}

impl SettledOutages {
    /// Returns `None` if the feed's `reported_mask` still holds. A member that has not enrolled was never
    /// a spare one, so `get_unenrolled_mask` only lowers the counts.
    pub fn create_report(
        &self,
        group: &Group,
        excluded_mask: MemberMask,
        reported_mask: MemberMask,
        get_unenrolled_mask: impl Fn() -> MemberMask,
    ) -> Option<SpareReport> {
        let mut differences = Vec::new();
        for (index, member) in group.member_names.iter().enumerate() {
            let has_member = |mask: MemberMask| mask.contains(index);
            let outages = self.outages.get(member).map_or([None; 2], |outages| {
                [None, Some(group.get_id().clone())].map(|key| outages.get(&key).copied())
            });
            let cause = if has_member(excluded_mask) {
                Some(Unavailability::Excluded)
            } else if has_member(group.retired_member_mask) {
                Some(Unavailability::Retired)
            } else if let Some(kind) = outages.into_iter().flatten().flatten().next() {
                Some(kind.into())
            } else if self.is_complete && outages == [None; 2] {
                None
            } else {
                continue;
            };
            if cause.is_some() != has_member(reported_mask) {
                differences.push((index, cause));
            }
        }
        if differences.is_empty() {
            return None;
        }
        // Returns come first, so that no count is lower than the group's was.
        differences.sort_by_key(|(_, cause)| cause.is_some());
        let (mut unavailable_mask, unenrolled_mask) = (reported_mask, get_unenrolled_mask());
        let create_change = |(index, cause): (usize, _)| {
            match reported_mask.contains(index) {
                true => unavailable_mask.remove(index),
                false => unavailable_mask.insert(index),
            }
            SpareChange {
                member: group.member_names[index].clone(),
                cause,
                spare_count: count_spare_members(group, unavailable_mask | unenrolled_mask),
            }
        };
        Some(SpareReport {
            changes: differences.into_iter().map(create_change).collect(),
            group: group.get_id().clone(),
            previous_mask: reported_mask,
            unavailable_mask,
        })
    }
}

pub fn count_spare_members(group: &Group, unavailable_mask: MemberMask) -> i32 {
    group.member_names.len() as i32
        - unavailable_mask.len() as i32
        - i32::from(group.entry.threshold)
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::Fixture;
    use frostproof_store::Outage;

    use super::*;

    #[test]
    fn only_lasting_outages_and_returns_are_reported_also_across_leaders() {
        let fixture = Fixture::new(1, 15, 10, 15);
        let group = fixture.manifest.get_group("group-0").unwrap();
        let create_outages = |state, indexes: &[usize]| {
            let outage = Outage {
                state,
                reason: None,
                since_unix_ms: 0,
            };
            BTreeMap::from_iter(
                indexes
                    .iter()
                    .map(|index| (group.member_names[*index].clone(), outage.clone())),
            )
        };
        use Unavailability::*;
        type Step<'a> = (
            u64,
            &'a [usize],
            &'a [usize],
            u64,
            &'a [(usize, Option<Unavailability>, i32)],
        );
        // The time in seconds, the offline and the declining members, the excluded mask, and the changes.
        let terms: [&[Step]; 2] = [
            &[
                (0, &[0, 1], &[2], 0, &[]),
                (9, &[0], &[2], 1 << 3, &[(3, Some(Excluded), 4)]),
                (
                    10,
                    &[0, 1],
                    &[2],
                    1 << 3,
                    &[(0, Some(Offline), 3), (2, Some(Declining), 2)],
                ),
                (19, &[], &[2], 1 << 3, &[]),
                (28, &[0], &[2], 1 << 3, &[]),
            ],
            &[
                (0, &[4], &[], 1 << 3 | 1, &[]),
                (
                    10,
                    &[4],
                    &[],
                    1 << 3 | 1,
                    &[(2, None, 3), (4, Some(Offline), 2)],
                ),
                (11, &[], &[], 1 << 3 | 1, &[]),
                (21, &[], &[], 1 << 3 | 1, &[(4, None, 3)]),
            ],
        ];
        let mut reported_mask = MemberMask::EMPTY;
        for steps in terms {
            let mut tracker = OutageTracker::new(Duration::ZERO);
            for &(seconds, offline, declining, excluded_mask, expected) in steps {
                let view = ClusterView {
                    offline_signers: create_outages(OutageKind::Offline, offline),
                    stalled_groups: [
                        (
                            group.get_id().clone(),
                            create_outages(OutageKind::Declining, declining),
                        ),
                        (
                            "group-1".parse().unwrap(),
                            create_outages(OutageKind::Silent, &[5]),
                        ),
                    ]
                    .into(),
                    ..ClusterView::default()
                };
                let outages = tracker.observe_view(&view, Duration::from_secs(seconds));
                let report = outages.create_report(
                    group,
                    MemberMask::from_bits(excluded_mask),
                    reported_mask,
                    MemberMask::default,
                );
                reported_mask = report
                    .as_ref()
                    .map_or(reported_mask, |report| report.unavailable_mask);
                let expected = expected
                    .iter()
                    .map(|&(index, cause, spare_count)| SpareChange {
                        member: group.member_names[index].clone(),
                        cause,
                        spare_count,
                    });
                assert_eq!(
                    report.map_or(Vec::new(), |report| report.changes),
                    Vec::from_iter(expected),
                    "at {seconds} s"
                );
            }
        }
    }
}
