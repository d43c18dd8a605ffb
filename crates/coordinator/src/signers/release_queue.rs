//! Predicts when a signer will have answered the rounds of releases that it was sent.
//!
//! The signer counts as one queue behind a link. So a round that is still on the link delays a new
//! one only until the signer has served it, and a distant signer needs more pending rounds to be busy.

use std::{collections::VecDeque, time::Duration};

use frostproof_flow::{Cost, ROUND_COST};

use super::MAX_MEASURED_TIMEOUT;
use crate::requests::MAX_BATCH_SIZE;

/// A signer replies to a quantum at once, so fewer shares would not show its rate.
const MIN_MEASURED_COST: Cost = MAX_BATCH_SIZE as Cost * ROUND_COST;
/// Beyond this, the earlier shares lose half of their weight.
const MAX_MEASURED_COST: Cost = 8 * MIN_MEASURED_COST;

#[derive(Debug, Default)]
pub struct ReleaseQueue {
    /// The start time and the cost of the pending rounds, oldest first. Those of one time share an entry.
    batches: VecDeque<(Duration, Cost)>,
    /// When a round last found no other pending.
    pub started_at: Duration,
    last_share_at: Duration,
    /// The time for which a share was due, and the cost of the rounds that were answered in it.
    busy_time: Duration,
    served_cost: Cost,
}

/// Returns the time for `cost`, if one round takes `round_time`.
pub fn scale_round_time(round_time: Duration, cost: Cost) -> Duration {
    round_time.mul_f32(cost as f32 / ROUND_COST as f32)
}

fn divide_by_rounds(time: Duration, cost: Cost) -> Duration {
    time.mul_f32(ROUND_COST as f32 / cost as f32)
}

impl ReleaseQueue {
    pub fn add_round(&mut self, now: Duration, cost: Cost) {
        if !self.is_current(now) {
            (self.busy_time, self.served_cost) = Default::default();
        }
        if self.is_empty() {
            self.started_at = now;
        }
        match self.batches.back_mut() {
            Some((started_at, batch_cost)) if *started_at == now => *batch_cost += cost,
            _ => self.batches.push_back((now, cost)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Assumes that rounds end in the order of their starts.
    pub fn remove_round(&mut self, mut cost: Cost) {
        while let Some((_, batch_cost)) = self.batches.front_mut() {
            if *batch_cost > cost {
                *batch_cost -= cost;
                return;
            }
            cost -= *batch_cost;
            self.batches.pop_front();
        }
    }

    /// `due_at` is the earliest time at which the share could have arrived.
    pub fn record_share(&mut self, now: Duration, due_at: Duration, cost: Cost) {
        let interval = now.saturating_sub(due_at.max(self.last_share_at));
        if self.served_cost > MAX_MEASURED_COST && !interval.is_zero() {
            (self.busy_time, self.served_cost) = (self.busy_time / 2, self.served_cost / 2);
        }
        self.last_share_at = now;
        self.busy_time += interval;
        self.served_cost += cost;
    }

    /// Returns the signer's time for each round of this coordinator, which includes its work for
    /// the others. Returns `None` if the current release has not shown it.
    pub fn get_measured_round_time(&self, now: Duration) -> Option<Duration> {
        (self.served_cost >= MIN_MEASURED_COST && self.is_current(now))
            .then(|| divide_by_rounds(self.busy_time, self.served_cost))
    }

    /// Like [`Self::get_measured_round_time`], but counts the batch in service too: it takes
    /// `typical_time` for each round, or as long as it has been due.
    pub fn estimate_round_time(
        &self,
        now: Duration,
        latency: Duration,
        typical_time: Duration,
    ) -> Duration {
        if !self.is_current(now) {
            return typical_time;
        }
        let due_at = (self.batches.front()).map_or(now, |(started_at, _)| *started_at + latency);
        let batch_time = now
            .saturating_sub(due_at.max(self.last_share_at))
            .max(scale_round_time(typical_time, MIN_MEASURED_COST));
        divide_by_rounds(
            self.busy_time + batch_time,
            self.served_cost + MIN_MEASURED_COST,
        )
    }

    fn is_current(&self, now: Duration) -> bool {
        !self.batches.is_empty() || now < self.last_share_at + MAX_MEASURED_TIMEOUT
    }

    /// Returns the time until the last share, or `latency` if that is longer.
    pub fn estimate_drain_time(
        &self,
        now: Duration,
        latency: Duration,
        round_time: Duration,
    ) -> Duration {
        let drained_at = self.batches.iter().fold(now, |time, (started_at, cost)| {
            time.max(*started_at + latency) + scale_round_time(round_time, *cost)
        });
        latency.max(drained_at - now)
    }
}
