//! Spreads the items of large batches over time while other groups have traffic.
//!
//! Unpaced, a batch is committed in a fraction of a second, and its group's members then work through
//! a standing queue. Both delay the requests of other groups (`journal/decisions/large-releases.md`).

use std::{collections::HashMap, num::NonZeroU32, sync::Mutex, time::Duration};

use frostproof_protocol::Name;
use tokio::time::Instant;

/// A batch is paced for this long after the last new request of another group.
const ACTIVITY_WINDOW: Duration = Duration::from_secs(1);
/// Start times are rounded down to this step, so that items share commits and wake-ups.
const START_STEP: Duration = Duration::from_millis(8);
/// A batch of up to this many items may be as far ahead of its group's schedule. Pacing it would
/// delay it and gain other groups nothing.
const SMALL_BATCH_ITEM_COUNT: u32 = 512;

pub(crate) struct BatchPacer {
    item_interval: Duration,
    created_at: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    latest_group: Option<(Name, Instant)>,
    /// The time of the latest request that was not for `latest_group`.
    other_group_at: Option<Instant>,
    /// When the next item of each group is due. Has at most one entry for each group of the manifest.
    due_times: HashMap<Name, Instant>,
}

impl BatchPacer {
    pub fn new(items_per_second: NonZeroU32) -> Self {
        Self {
            item_interval: Duration::from_secs(1) / items_per_second.get(),
            created_at: Instant::now(),
            state: Mutex::default(),
        }
    }

    /// Call it for each new request, from a single call or a batch.
    pub fn record_request(&self, group: &Name, now: Instant) {
        let mut state = self.state.lock().expect("pacer lock is poisoned");
        if let Some((previous, at)) = state.latest_group.replace((group.clone(), now))
            && previous != *group
        {
            state.other_group_at = Some(at);
        }
    }

    /// Returns how long before their scheduled times the items of a batch may start.
    pub fn get_lead_time(&self, item_count: u32) -> Duration {
        match item_count <= SMALL_BATCH_ITEM_COUNT {
            true => self.item_interval * SMALL_BATCH_ITEM_COUNT,
            false => Duration::ZERO,
        }
    }

    /// Returns when a batch item of `group` may be proposed, which is at most `latest_start`.
    /// Concurrent batches of one group share its rate.
    pub fn schedule_item(&self, group: &Name, now: Instant, latest_start: Instant) -> Instant {
        let mut state = self.state.lock().expect("pacer lock is poisoned");
        let other_group_at = match &state.latest_group {
            Some((latest, at)) if latest != group => Some(*at),
            _ => state.other_group_at,
        };
        if other_group_at.is_none_or(|at| at + ACTIVITY_WINDOW < now) {
            return now;
        }
        let next_due_time = state.due_times.entry(group.clone()).or_insert(now);
        let due_time = now.max(*next_due_time);
        // An item that cannot wait takes no turn, so the schedule never outlasts its calls.
        if due_time <= latest_start {
            *next_due_time = due_time + self.item_interval;
        }
        let start = due_time.min(latest_start);
        let step_nanos = (start - self.created_at).as_nanos() % START_STEP.as_nanos();
        start - Duration::from_nanos(step_nanos as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a pacer for one item per millisecond, and the names of two groups.
    fn create_pacer() -> (BatchPacer, Name, Name) {
        let [batch_group, other_group] = ["batch", "other"].map(|name| name.parse().unwrap());
        (
            BatchPacer::new(NonZeroU32::new(1000).unwrap()),
            batch_group,
            other_group,
        )
    }

    /// Schedules `item_count` items at `now_ms`, and returns the start of the last in milliseconds.
    fn schedule_items(
        pacer: &BatchPacer,
        group: &Name,
        now_ms: u64,
        latest_start_ms: u64,
        item_count: usize,
    ) -> u128 {
        let [now, latest_start] =
            [now_ms, latest_start_ms].map(|ms| pacer.created_at + Duration::from_millis(ms));
        let start = (0..item_count).fold(now, |_, _| {
            pacer.record_request(group, now);
            pacer.schedule_item(group, now, latest_start)
        });
        (start - pacer.created_at).as_millis()
    }

    #[test]
    fn paces_only_while_another_group_has_traffic() {
        let (pacer, batch_group, other_group) = create_pacer();
        assert_eq!(schedule_items(&pacer, &batch_group, 0, 9000, 100), 0);
        pacer.record_request(&other_group, pacer.created_at);
        assert_eq!(schedule_items(&pacer, &batch_group, 0, 9000, 100), 96);
        // A concurrent batch continues the schedule of its group, and of no other.
        assert_eq!(schedule_items(&pacer, &batch_group, 0, 9000, 101), 200);
        assert_eq!(schedule_items(&pacer, &other_group, 0, 9000, 1), 0);
        assert_eq!(schedule_items(&pacer, &batch_group, 1001, 9000, 100), 1001);
    }

    #[test]
    fn only_a_small_batch_may_start_all_its_items_at_once() {
        let (pacer, batch_group, other_group) = create_pacer();
        pacer.record_request(&other_group, pacer.created_at);
        let lead_time_ms = pacer.get_lead_time(500).as_millis();
        assert!(schedule_items(&pacer, &batch_group, 0, 9000, 500) <= lead_time_ms);
        assert!(schedule_items(&pacer, &batch_group, 0, 9000, 500) > lead_time_ms);
        assert_eq!(pacer.get_lead_time(6000), Duration::ZERO);
    }

    #[test]
    fn items_past_their_latest_start_do_not_delay_later_batches() {
        let (pacer, batch_group, other_group) = create_pacer();
        pacer.record_request(&other_group, pacer.created_at);
        assert_eq!(schedule_items(&pacer, &batch_group, 0, 80, 10_000), 80);
        assert_eq!(schedule_items(&pacer, &batch_group, 96, 9000, 1), 96);
    }
}
