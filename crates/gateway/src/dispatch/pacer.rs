//! Collects dispatches into batches while many groups are active (journal/batching.md).
//!
//! A signer that gets several rounds at once wakes up once, and runs all but the first with warm
//! caches. The rounds of a single group already meet in its members' queues, so the interval
//! follows the number of active groups and not the request rate.

use std::{collections::HashSet, time::Duration};

use frostproof_protocol::Name;

const WINDOW: Duration = Duration::from_millis(100);
/// Up to this many groups in a window, nothing waits. 1,000 requests/s stay below it.
const UNPACED_GROUP_COUNT: usize = 120;
const INTERVAL_PER_GROUP: Duration = Duration::from_micros(200);
const MAX_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pacer {
    window_end: Duration,
    window_groups: HashSet<Name>,
    /// Follows from the previous window.
    interval: Duration,
    next_batch_at: Duration,
}

impl Pacer {
    pub(super) fn get_next_batch_time(&self) -> Duration {
        self.next_batch_at
    }

    pub(super) fn is_batching(&self) -> bool {
        !self.interval.is_zero()
    }

    pub(super) fn record_dispatch(&mut self, now: Duration, group: &Name) {
        if now >= self.window_end {
            let is_recent = now < self.window_end + WINDOW;
            let group_count = usize::from(is_recent) * self.window_groups.len();
            let excess_count = group_count.saturating_sub(UNPACED_GROUP_COUNT) as u32;
            self.interval = (INTERVAL_PER_GROUP * excess_count).min(MAX_INTERVAL);
            self.window_groups.clear();
            self.window_end = now + WINDOW;
        }
        self.window_groups.insert(group.clone());
        self.next_batch_at = now + self.interval;
    }
}
