//! Decides whether a new request fits beside those that are unfinished.
//!
//! Each priority is counted by itself, so backfill never causes the rejection of a live request. The
//! more load a group has, the less of the cluster's limits it may fill, so that groups that are busy,
//! or that cannot sign, do not block the others. For a healthy group, the load of the stalled groups
//! does not count: it only uses up the *capacity*, which bounds the memory.

use frostproof_flow::subtract_reserve;
use frostproof_protocol::Priority;
use frostproof_store::PriorityLoads;

use crate::{
    AdmissionLimits,
    problem::{ErrorCode, Problem},
};

/// Only a group below this fraction of its limits may use the upper half of the cluster's.
const LIGHT_GROUP_DIVISOR: usize = 64;

/// The capacity as a multiple of the cluster's limits on requests and bytes. The first bounds the wait
/// of a request, which stalled groups do not lengthen. The second is memory.
const CAPACITY_FACTORS: [usize; 2] = [2, 1];

/// What the limits need to know of a new request.
pub(super) struct AdmissionRequest {
    pub priority: Priority,
    pub size_bytes: usize,
    /// Whether the leader reports that its group lacks members.
    pub is_group_stalled: bool,
    /// Of the manifest.
    pub group_count: usize,
    /// Of the groups that lack members, which may be out of date. Ignored if this group is one.
    pub stalled_loads: PriorityLoads,
}

/// The limit that a request exceeds.
#[derive(Debug)]
pub(super) struct Overload {
    code: ErrorCode,
    max_count: usize,
    max_bytes: usize,
    /// Whether a group with less load may still be admitted.
    pub is_specific_to_group: bool,
}

impl Overload {
    pub fn is_cluster_limit(&self) -> bool {
        matches!(self.code, ErrorCode::Overloaded)
    }
}

impl From<Overload> for Problem {
    fn from(overload: Overload) -> Self {
        let Overload {
            code,
            max_count,
            max_bytes,
            ..
        } = overload;
        let owner = match code {
            ErrorCode::GroupOverloaded => "the group",
            _ => "the cluster",
        };
        let detail = format_args!(
            "{owner} has reached the limit for this request of {max_count} pending requests or {max_bytes} pending bytes"
        );
        Problem::new(code, detail)
    }
}

impl AdmissionLimits {
    /// `total` and `group` are the loads without the new request.
    pub(super) fn check_request(
        &self,
        request: &AdmissionRequest,
        (total, group): (PriorityLoads, PriorityLoads),
    ) -> Result<(), Overload> {
        let [total, group, stalled] =
            [total, group, request.stalled_loads].map(|loads| loads.get_load(request.priority));
        let stalled = [stalled.request_count, stalled.size_bytes];
        // Each array holds a request count and a size in bytes.
        let (cluster_limits, group_limits) = match request.priority {
            Priority::Normal => (
                [self.max_pending_requests, self.max_pending_bytes],
                [
                    self.max_pending_requests_per_group,
                    self.max_pending_bytes_per_group,
                ],
            ),
            Priority::Backfill => (
                [
                    self.max_pending_backfill_requests,
                    self.max_pending_bytes / 2,
                ],
                [
                    self.max_pending_backfill_requests_per_group,
                    self.max_pending_bytes_per_group / 2,
                ],
            ),
        };
        let has_load = group.request_count > 0;
        let light_limits = group_limits.map(|limit| limit / LIGHT_GROUP_DIVISOR);
        let is_heavy = group.request_count > light_limits[0] || group.size_bytes > light_limits[1];
        let [total, group] = [total, group]
            .map(|load| [load.request_count + 1, load.size_bytes + request.size_bytes]);
        let total_limits = [0, 1].map(|index| {
            let (limit, load) = (cluster_limits[index], group[index]);
            let reserve = limit - subtract_reserve(limit);
            // Each group has an equal share of the reserve.
            let share = reserve / request.group_count;
            if request.is_group_stalled {
                return if load <= share {
                    limit
                } else {
                    limit - limit / 2
                };
            }
            // With more groups than the reserve has requests, healthy ones still get one each.
            let share = share.max(1);
            let other_shares = (share * (request.group_count - 1)).min(limit / 4);
            let stalled = stalled[index].min(total[index] - load);
            let capacity = limit.saturating_mul(CAPACITY_FACTORS[index]);
            let healthy_limit = limit.min(capacity.saturating_sub(stalled));
            let reserved = if load <= share {
                0
            } else if is_heavy {
                (healthy_limit / 2).max(other_shares)
            } else if load > light_limits[index] {
                (healthy_limit / 4).max(other_shares)
            } else {
                // Without the slope, a full cluster would reject the requests of all groups alike.
                // With it, their loads are cut at one level, which a less busy group never reaches.
                let slope = [reserve / light_limits[0].max(1), 0];
                other_shares + slope[index] * load
            };
            (healthy_limit.saturating_sub(reserved) + stalled).min(capacity)
        });
        for (code, [request_count, size_bytes], [max_count, max_bytes]) in [
            (ErrorCode::GroupOverloaded, group, group_limits),
            (ErrorCode::Overloaded, total, total_limits),
        ] {
            if request_count > max_count || size_bytes > max_bytes {
                return Err(Overload {
                    code,
                    max_count,
                    max_bytes,
                    // A smaller request may fit, too.
                    is_specific_to_group: has_load || size_bytes > max_bytes,
                });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use frostproof_protocol::Name;
    use frostproof_store::{LoadTable, PendingLoad};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const GROUP_COUNT: usize = 4000;

    /// Fills one group after another, none of which ever signs or is reported as stalled, and returns
    /// what each got in. `get_request` takes the group's index, and returns a priority and a size.
    fn fill_groups_with(get_request: impl Fn(usize) -> (Priority, usize)) -> Vec<usize> {
        let (limits, mut loads) = (AdmissionLimits::default(), LoadTable::default());
        let fill_group = |index| {
            let group = format!("group-{index}").parse().unwrap();
            let (priority, size_bytes) = get_request(index);
            let request = AdmissionRequest {
                priority,
                size_bytes,
                is_group_stalled: false,
                group_count: GROUP_COUNT,
                stalled_loads: PriorityLoads::default(),
            };
            while limits
                .check_request(&request, loads.get_loads(&group))
                .is_ok()
            {
                loads.add_request(&group, priority, size_bytes);
            }
            loads.get_loads(&group).1.all.request_count
        };
        (0..GROUP_COUNT).map(fill_group).collect()
    }

    fn fill_groups(get_priority: fn(usize) -> Priority, size_bytes: usize) -> Vec<usize> {
        fill_groups_with(|index| (get_priority(index), size_bytes))
    }

    #[test]
    fn stuck_groups_leave_capacity_for_other_groups() {
        let counts = fill_groups(|_| Priority::Normal, 4096);
        assert_eq!(counts[..3], [12_000, 4000, 188]);
        assert!(counts[100] > 1);
        // The shares of the first 189 groups stay unused.
        assert_eq!(
            (counts.iter().min(), counts.iter().sum()),
            (Some(&1), 31_811)
        );
    }

    /// Each step offers 2.5 times the capacity by Zipf's law, and finishes the oldest requests.
    #[test]
    fn overload_rejects_only_the_requests_of_groups_above_their_equal_rate() {
        const STEP_CAPACITY: usize = 88;
        let (limits, mut loads) = (AdmissionLimits::default(), LoadTable::default());
        let groups: Vec<Name> = (0..GROUP_COUNT)
            .map(|index| format!("group-{index}").parse().unwrap())
            .collect();
        let request = AdmissionRequest {
            priority: Priority::Normal,
            size_bytes: 300,
            is_group_stalled: false,
            group_count: GROUP_COUNT,
            stalled_loads: PriorityLoads::default(),
        };
        let (mut pending, mut rng) = (VecDeque::new(), StdRng::seed_from_u64(1));
        let mut last_rejected_index = 0;
        for _ in 0..2000 {
            for _ in 0..STEP_CAPACITY * 5 / 2 {
                let index = (GROUP_COUNT as f64).powf(rng.random()) as usize - 1;
                match limits.check_request(&request, loads.get_loads(&groups[index])) {
                    Ok(()) => {
                        loads.add_request(&groups[index], request.priority, request.size_bytes);
                        pending.push_back(index);
                    }
                    Err(_) => last_rejected_index = index.max(last_rejected_index),
                }
            }
            for index in pending.drain(..STEP_CAPACITY) {
                loads.remove_request(&groups[index], request.priority, request.size_bytes);
            }
        }
        // About 400 groups are above the equal rate. The rest allows for random bursts.
        assert!(
            (100..GROUP_COUNT / 2).contains(&last_rejected_index),
            "{last_rejected_index}"
        );
    }

    #[test]
    fn bounds_pending_bytes() {
        let counts = fill_groups(|_| Priority::Normal, 1 << 20);
        assert_eq!(counts[..3], [128, 128, 3]);
        assert_eq!(counts.iter().sum::<usize>(), 448);
    }

    #[test]
    fn thousands_of_stuck_groups_leave_bytes_for_a_smaller_request() {
        for (stuck_bytes, last_bytes) in
            [(8 << 20, 2 << 20), (1 << 20, 16 << 10), (20_000, 16 << 10)]
        {
            let counts = fill_groups_with(|index| {
                (
                    Priority::Normal,
                    if index + 1 < GROUP_COUNT {
                        stuck_bytes
                    } else {
                        last_bytes
                    },
                )
            });
            assert_ne!(counts.last(), Some(&0), "{stuck_bytes}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue: unreported stuck groups block a large request")]
    fn known_issue_k16_unreported_stuck_groups_block_a_large_request() {
        let counts = fill_groups(|_| Priority::Normal, 1 << 20);
        assert_ne!(
            counts.last(),
            Some(&0),
            "known issue: unreported stuck groups block a large request"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: a healthy group keeps only its equal share")]
    fn known_issue_k16_unreported_stuck_groups_block_a_second_small_request() {
        // The first 200 groups leave nothing but the shares.
        let count = fill_groups(|_| Priority::Normal, 4096)[200];
        assert!(
            count > 1,
            "known issue: a healthy group keeps only its equal share"
        );
    }

    #[test]
    fn priorities_take_no_capacity_from_each_other() {
        let expected_counts = [Priority::Normal, Priority::Backfill]
            .map(|priority| fill_groups_with(|_| (priority, 300))[..3].to_vec());
        assert_eq!(expected_counts[1], [36_000, 12_000, 563]);
        let counts = fill_groups(
            |index| [Priority::Normal, Priority::Backfill][index / 1000 % 2],
            300,
        );
        assert_eq!([&counts[..3], &counts[1000..1003]], expected_counts);
    }

    /// Offers `request_count` requests to each of `stuck_count` groups that are reported as stalled.
    /// Returns how many of 20 requests a healthy group then gets in.
    fn count_admitted_beside_stuck_groups(
        group_count: usize,
        stuck_count: usize,
        request_count: usize,
    ) -> usize {
        let (limits, mut loads) = (AdmissionLimits::default(), LoadTable::default());
        let mut offer_requests = |index: usize, request_count| {
            let group = format!("group-{index}").parse().unwrap();
            let request = AdmissionRequest {
                priority: Priority::Normal,
                size_bytes: 300,
                is_group_stalled: index < stuck_count,
                group_count,
                stalled_loads: PriorityLoads::default(),
            };
            for _ in 0..request_count {
                if (limits.check_request(&request, loads.get_loads(&group))).is_ok() {
                    loads.add_request(&group, request.priority, request.size_bytes);
                }
            }
            loads.get_loads(&group).1.all.request_count
        };
        for index in 0..stuck_count {
            offer_requests(index, request_count);
        }
        offer_requests(stuck_count, 20)
    }

    #[test]
    fn two_stuck_groups_of_50000_leave_a_healthy_group_its_release() {
        assert_eq!(count_admitted_beside_stuck_groups(GROUP_COUNT, 2, 8000), 20);
        assert_eq!(count_admitted_beside_stuck_groups(50_000, 2, 8000), 20);
    }

    #[test]
    fn first_requests_of_stuck_groups_leave_a_healthy_group_its_release() {
        assert_eq!(count_admitted_beside_stuck_groups(50_000, 8000, 1), 20);
        assert_eq!(count_admitted_beside_stuck_groups(50_000, 40_000, 1), 20);
    }

    /// Offers `request_count` requests to a group that has none, and adds those that are admitted to
    /// `total`. Returns their number.
    fn offer_requests(
        request: &AdmissionRequest,
        request_count: usize,
        total: &mut PriorityLoads,
    ) -> usize {
        let load = PendingLoad {
            request_count: 1,
            size_bytes: request.size_bytes,
        };
        let loads = PriorityLoads {
            all: load,
            backfill: match request.priority {
                Priority::Normal => PendingLoad::default(),
                Priority::Backfill => load,
            },
        };
        let (limits, mut group) = (AdmissionLimits::default(), PriorityLoads::default());
        while group.all.request_count < request_count
            && limits.check_request(request, (*total, group)).is_ok()
        {
            (*total, group) = (*total + loads, group + loads);
        }
        group.all.request_count
    }

    #[test]
    fn release_is_admitted_for_any_number_of_groups_and_of_stuck_groups() {
        let (limits, mut rng) = (AdmissionLimits::default(), StdRng::seed_from_u64(1));
        let group_counts = [
            2, 3, 100, 4000, 4001, 8001, 12_001, 16_001, 22_000, 48_001, 100_000,
        ];
        for group_count in group_counts.repeat(40) {
            let mut draw_number = |max: usize| match rng.random_bool(0.3) {
                true => max,
                false => (max as f64).powf(rng.random()) as usize,
            };
            let stuck_count = draw_number(group_count - 1);
            let (request_count, size_bytes) = (draw_number(36_000), draw_number(8 << 20));
            let is_reported_late = rng.random_bool(0.5);
            let (priority, max_count, max_bytes) = match rng.random_bool(0.5) {
                true => (
                    Priority::Normal,
                    limits.max_pending_requests,
                    limits.max_pending_bytes,
                ),
                false => (
                    Priority::Backfill,
                    limits.max_pending_backfill_requests,
                    limits.max_pending_bytes / 2,
                ),
            };
            let mut request = AdmissionRequest {
                priority,
                size_bytes,
                is_group_stalled: !is_reported_late,
                group_count,
                stalled_loads: PriorityLoads::default(),
            };
            let mut total = PriorityLoads::default();
            if is_reported_late {
                // Larger requests can use up the memory before the report (K16).
                request.size_bytes = size_bytes.min(max_bytes / 2 / max_count);
            }
            (0..stuck_count).for_each(|_| _ = offer_requests(&request, request_count, &mut total));
            let case = format!(
                "{stuck_count} of {group_count} groups, {request_count} x {} bytes, {priority:?}, late: {is_reported_late}",
                request.size_bytes
            );
            let release = AdmissionRequest {
                size_bytes: 4096,
                is_group_stalled: false,
                stalled_loads: total,
                ..request
            };
            assert_eq!(
                offer_requests(&release, 10_000, &mut total),
                10_000,
                "{case}"
            );
            assert!(
                total.all.request_count <= 2 * max_count && total.all.size_bytes <= max_bytes,
                "{case}"
            );
        }
    }

    /// Each round, new groups fill admission and are then reported as stalled.
    #[test]
    fn groups_that_stall_in_turn_stay_within_the_capacity() {
        let limits = AdmissionLimits::default();
        for size_bytes in [300, 1 << 20] {
            let mut total = PriorityLoads::default();
            for _ in 0..10 {
                let request = AdmissionRequest {
                    priority: Priority::Normal,
                    size_bytes,
                    is_group_stalled: false,
                    group_count: 100_000,
                    stalled_loads: total,
                };
                (0..10_000).for_each(|_| _ = offer_requests(&request, usize::MAX, &mut total));
            }
            assert!(total.all.request_count <= 2 * limits.max_pending_requests);
            assert!(total.all.size_bytes <= limits.max_pending_bytes);
        }
    }
}
