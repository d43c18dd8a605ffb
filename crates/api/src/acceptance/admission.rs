//! Decides whether a new request fits beside those that are unfinished.
//!
//! The upper half of the cluster's limits is reserved for groups with little load, so that groups
//! that are busy, or that cannot sign, do not block the others. The same rule applies again to the
//! backfill requests alone, with lower limits.

use frostproof_flow::subtract_reserve;
use frostproof_protocol::Priority;
use frostproof_store::{PendingLoad, PriorityLoads};

use crate::{
    AdmissionLimits,
    problem::{ErrorCode, Problem},
};

/// A group below this fraction of its limits may use the reserved half. The smaller it is, the more
/// groups must be stuck to fill that half.
const LIGHT_GROUP_DIVISOR: usize = 64;

impl AdmissionLimits {
    /// `total` and `group` are the loads without the new request.
    pub(super) fn check_request(
        &self,
        priority: Priority,
        size_bytes: usize,
        (total, group): (PriorityLoads, PriorityLoads),
    ) -> Result<(), Problem> {
        if priority == Priority::Backfill {
            self.check_loads(size_bytes, total.backfill, group.backfill, subtract_reserve)?;
        }
        self.check_loads(size_bytes, total.all, group.all, |limit| limit)
    }

    fn check_loads(
        &self,
        size_bytes: usize,
        total: PendingLoad,
        group: PendingLoad,
        scale_limit: fn(usize) -> usize,
    ) -> Result<(), Problem> {
        let group_limits = [
            self.max_pending_requests_per_group,
            self.max_pending_bytes_per_group,
        ]
        .map(scale_limit);
        let mut total_limits = [self.max_pending_requests, self.max_pending_bytes].map(scale_limit);
        let [light_count, light_bytes] = group_limits.map(|limit| limit / LIGHT_GROUP_DIVISOR);
        if group.request_count > light_count || group.size_bytes > light_bytes {
            total_limits = total_limits.map(|limit| limit.div_ceil(2));
        }
        for (code, owner, load, [max_count, max_bytes]) in [
            (ErrorCode::GroupOverloaded, "the group", group, group_limits),
            (ErrorCode::Overloaded, "the cluster", total, total_limits),
        ] {
            if load.request_count >= max_count || load.size_bytes + size_bytes > max_bytes {
                let detail = format_args!(
                    "{owner} has reached the limit for this request of {max_count} pending requests or {max_bytes} pending bytes"
                );
                return Err(Problem::new(code, detail));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use frostproof_store::LoadTable;

    use super::*;

    /// Fills one group after another, none of which ever signs, and returns what each got in.
    /// `get_priority` takes the group's index.
    fn fill_groups(get_priority: fn(usize) -> Priority, size_bytes: usize) -> Vec<usize> {
        let (limits, mut loads) = (AdmissionLimits::default(), LoadTable::default());
        let fill_group = |index| {
            let (group, priority) = (
                format!("group-{index}").parse().unwrap(),
                get_priority(index),
            );
            while limits
                .check_request(priority, size_bytes, loads.get_loads(&group))
                .is_ok()
            {
                loads.add_request(&group, priority, size_bytes);
            }
            loads.get_loads(&group).1.all.request_count
        };
        (0..)
            .map(fill_group)
            .take_while(|count| *count > 0)
            .collect()
    }

    #[test]
    fn stuck_groups_leave_capacity_for_other_groups() {
        let counts = fill_groups(|_| Priority::Normal, 4096);
        assert_eq!(counts[..3], [12_000, 4000, 188]);
        assert_eq!((counts.len(), counts.iter().sum()), (88, 32_000));
    }

    #[test]
    fn bounds_pending_bytes() {
        let counts = fill_groups(|_| Priority::Normal, 1 << 20);
        assert_eq!(counts[..3], [128, 128, 3]);
        assert_eq!(counts.iter().sum::<usize>(), 512);
    }

    #[test]
    fn backfill_leaves_capacity_for_normal_requests() {
        let get_priority = |index| {
            if index < 2 {
                Priority::Backfill
            } else {
                Priority::Normal
            }
        };
        assert_eq!(fill_groups(get_priority, 4096)[..3], [10_500, 3500, 2000]);
        assert_eq!(
            fill_groups(|_| Priority::Backfill, 4096)
                .iter()
                .sum::<usize>(),
            28_000
        );
    }

    #[test]
    fn stuck_group_leaves_capacity_for_backfill() {
        let get_priority = |index| {
            if index == 0 {
                Priority::Normal
            } else {
                Priority::Backfill
            }
        };
        assert_eq!(fill_groups(get_priority, 4096)[..3], [12_000, 4000, 188]);
    }
}
