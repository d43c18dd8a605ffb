//! The state that ends with a signer's connection.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use frostproof_flow::{Cost, ROUND_COST, SizeClass};

use super::{latency::Latency, pool::Pool};

/// The expected time of one round at a signer, on one core.
pub const SERVICE_TIME: Duration = Duration::from_micros(300);
/// A timeout allows this multiple of the queue time, since the signer also serves the other
/// coordinators. Selection expects half of it.
const QUEUE_TIME_FACTOR: u32 = 6;
/// With one more package of the largest size, this fits the send queue of a link.
const WINDOW: Cost = 20 << 20;
/// So many windows of unanswered packages stay within what a signer admits from one coordinator.
const PENDING_WINDOW_COUNT: Cost = 5;

/// Returns the time that a signer is expected to need for `cost`.
pub fn estimate_service_time(cost: Cost) -> Duration {
    Duration::from_nanos(SERVICE_TIME.as_nanos() as u64 * cost / ROUND_COST)
}

#[derive(Debug, Default)]
pub struct Link {
    /// The signer has offered commitments.
    pub is_ready: bool,
    pub pool: Pool,
    pub latency: Latency,
    /// The earliest deadline since the last message.
    pub silent_at: Option<Duration>,
    pub last_message_at: Duration,
    pub last_share_at: Duration,
    /// The relayed `QueryDecline` messages that the signer has not answered.
    pub pending_query_count: u32,
    /// The cost of each attempt in which this signer is an expired member, by round counter.
    pub expired_rounds: BTreeMap<u64, Cost>,
    /// The round counters of the attempts that await this signer's reply.
    pending_rounds: BTreeSet<u64>,
    pending_cost: Cost,
    /// Those of `pending_rounds` whose packages may still be in the send queue.
    transferring_rounds: BTreeSet<u64>,
    transfer_cost: Cost,
}

impl Link {
    pub fn is_silent(&self, now: Duration) -> bool {
        self.silent_at.is_some_and(|time| time <= now)
    }

    pub fn expect_message(&mut self, deadline: Duration) {
        self.silent_at = Some(deadline.min(self.silent_at.unwrap_or(deadline)));
    }

    /// Groups with a backlog leave half of the window to the others. Small packages overtake
    /// large ones on the link, so only the pool limits them.
    pub fn has_capacity(&self, size_class: SizeClass, has_backlog: bool) -> bool {
        self.pool.has_commitment(has_backlog)
            && (size_class == SizeClass::Small
                || self
                    .transfer_cost
                    .max(self.pending_cost / PENDING_WINDOW_COUNT)
                    < WINDOW >> u32::from(has_backlog))
    }

    pub fn get_pending_rounds(&self) -> &BTreeSet<u64> {
        &self.pending_rounds
    }

    /// A large package counts as several rounds.
    pub fn get_pending_round_count(&self) -> u32 {
        (self.pending_cost / ROUND_COST) as u32
    }

    /// Returns the expected time for the pending packages and `added_cost`.
    pub fn get_queue_time(&self, added_cost: Cost) -> Duration {
        estimate_service_time(self.pending_cost + added_cost)
    }

    /// Returns what the pending packages, the requested commitments and `added_cost` add to a timeout.
    pub fn get_queue_allowance(&self, added_cost: Cost) -> Duration {
        QUEUE_TIME_FACTOR * self.get_queue_time(added_cost)
            + SERVICE_TIME * self.pool.get_requested_count() as u32
    }

    /// Returns the packages that keep the signer busy for a round trip. More would only queue.
    pub fn compute_useful_pool_size(&self, margin: Duration) -> usize {
        (self.latency.get_round_trip() + margin).div_duration_f32(SERVICE_TIME) as usize
    }

    pub fn add_round(&mut self, round_counter: u64, cost: Cost) {
        assert!(self.pending_rounds.insert(round_counter));
        self.pending_cost += cost;
        self.transferring_rounds.insert(round_counter);
        self.transfer_cost += cost;
    }

    pub fn is_transferring(&self, round_counter: u64) -> bool {
        self.transferring_rounds.contains(&round_counter)
    }

    pub fn end_transfer(&mut self, round_counter: u64, cost: Cost) {
        if self.transferring_rounds.remove(&round_counter) {
            self.transfer_cost -= cost;
        }
    }

    pub fn remove_round(&mut self, round_counter: u64, cost: Cost) {
        assert!(self.pending_rounds.remove(&round_counter));
        self.pending_cost -= cost;
        self.end_transfer(round_counter, cost);
        assert_eq!(self.pending_rounds.is_empty(), self.pending_cost == 0);
    }
}
