//! The state that ends with a signer's connection.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use frostproof_flow::{Cost, ROUND_COST, SizeClass};
use frostproof_protocol::wire::{MAX_POOL_SIZE, TrafficClass};

use super::{
    MAX_INITIAL_POOL_SIZE, SILENCE_TIMEOUT,
    latency::Latency,
    pool::{Pool, RESERVE_SIZE},
    release_queue::{ReleaseQueue, scale_round_time},
};
use crate::requests::MAX_BATCH_SIZE;

/// The expected time of one round at a signer, on one core.
pub const SERVICE_TIME: Duration = Duration::from_micros(300);
/// A timeout allows this multiple of the queue time, since the signer also serves the other
/// coordinators. Selection expects half of it.
const QUEUE_TIME_FACTOR: u32 = 6;
/// The time for each round of one coordinator, until a release has shown it.
pub const DEFAULT_ROUND_TIME: Duration = SERVICE_TIME.saturating_mul(QUEUE_TIME_FACTOR / 2);
/// A signer serves up to this many rounds of one coordinator, and then the next coordinator.
const TURN_COST: Cost = 64 * ROUND_COST;
/// A turn may take this multiple of its service time, since members of a group may share a machine.
const TURN_TIME_FACTOR: u32 = 2;
/// With one more package of the largest size, this fits the send queue of a link.
const WINDOW: Cost = 20 << 20;
/// So many windows of unanswered packages stay within what a signer admits from one coordinator.
const PENDING_WINDOW_COUNT: Cost = 5;
/// The cost of the largest package of [`SizeClass::Small`].
const MAX_SMALL_COST: Cost = 2 * ROUND_COST;
/// A pool may hold this multiple of the shares that its signer delivers in a round trip, so it grows
/// until the signer is busy, as the congestion window of BBR does.
const POOL_GAIN: f32 = 1.5;

/// The backfill rounds that may wait at a signer: two quanta for each of its two stages.
const BACKFILL_QUEUE_ROUND_COUNT: usize = 256;
/// A signer replies to a quantum at once, so a shorter interval would not show its rate.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(20);

/// Limits the pending backfill to what keeps the signer busy. More would only fill its memory and the
/// link. See `journal/decisions/signer-memory.md`.
#[derive(Debug, Default)]
struct BackfillWindow {
    interval_start: Duration,
    /// Since `interval_start`.
    share_count: u32,
    /// In shares per second, during the previous interval.
    delivery_rate: f32,
}

impl BackfillWindow {
    fn record_share(&mut self, now: Duration, round_trip: Duration) {
        let interval = now.saturating_sub(self.interval_start);
        if interval >= round_trip.max(MIN_RATE_INTERVAL) {
            self.delivery_rate = self.share_count as f32 / interval.as_secs_f32();
            (self.interval_start, self.share_count) = (now, 0);
        }
        self.share_count += 1;
    }

    fn compute_round_count(&self, round_trip: Duration) -> usize {
        let rate = (POOL_GAIN * self.delivery_rate).max(SERVICE_TIME.as_secs_f32().recip());
        BACKFILL_QUEUE_ROUND_COUNT + (rate * round_trip.as_secs_f32()) as usize
    }
}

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
    pub release_queue: ReleaseQueue,
    /// The earliest deadline since the last message.
    pub silent_at: Option<Duration>,
    pub last_message_at: Duration,
    pub last_share_at: Duration,
    /// Set while the last message precedes a ping that tests whether the signer has paused.
    pub liveness_deadline: Option<Duration>,
    /// No message arrived by `liveness_deadline`, or has since.
    pub is_unresponsive: bool,
    /// Until then, other coordinators' hints about the signer are ignored.
    pub next_hint_at: Duration,
    /// The relayed `QueryDecline` messages that the signer has not answered.
    pub pending_query_count: u32,
    /// The cost of each attempt in which this signer is an expired member, by round counter.
    pub expired_rounds: BTreeMap<u64, Cost>,
    /// The signer has sent `Replies`. One of release 0.3.0 does not, knows no classes and has smaller pools.
    pub is_upgraded: bool,
    /// In shares per second, as its latest share shows.
    delivery_rate: f32,
    backfill_window: BackfillWindow,
    /// The round counters of the attempts that await this signer's reply.
    pending_rounds: BTreeSet<u64>,
    /// By class.
    pending_costs: [Cost; 3],
    /// Those of `pending_rounds` with a large package that may still be in the send queue.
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

    /// Returns whether the pool has a commitment for `class`. Each class may have one pending round, so
    /// that none starves, and backfill at most its window.
    pub fn has_commitment(&self, class: TrafficClass) -> bool {
        let may_use_reserve =
            class == TrafficClass::Single || self.pending_costs[class as usize] == 0;
        self.pool.len() > if may_use_reserve { 0 } else { RESERVE_SIZE }
            && self.fits_window(class, 1)
    }

    fn fits_window(&self, class: TrafficClass, round_count: usize) -> bool {
        class != TrafficClass::Backfill
            || (self.pending_costs[class as usize] / ROUND_COST) as usize + round_count
                <= (self.backfill_window).compute_round_count(self.get_unloaded_latency())
    }

    /// Returns the time of a round that waits for no backfill. It follows a path that has become longer.
    fn get_unloaded_latency(&self) -> Duration {
        (self.latency.reply.get_latency()).max(self.latency.get_round_trip())
            + self.latency.get_path_delay()
    }

    /// Groups with a backlog leave half of the window to the others. Small packages overtake
    /// large ones on the link, so only the pool limits them.
    pub fn has_capacity(
        &self,
        class: TrafficClass,
        size_class: SizeClass,
        has_backlog: bool,
    ) -> bool {
        let pending_cost = self.sum_pending_costs(class);
        self.has_commitment(class)
            // Otherwise each reply would start a batch of its own size, as in TCP's silly window syndrome.
            && self.fits_window(class, MAX_BATCH_SIZE)
            && (size_class == SizeClass::Small
                || self.transfer_cost.max(pending_cost / PENDING_WINDOW_COUNT)
                    < WINDOW >> u32::from(has_backlog))
    }

    pub fn get_pending_rounds(&self) -> &BTreeSet<u64> {
        &self.pending_rounds
    }

    /// Returns the cost of the pending packages that the signer serves before a new one of `class`.
    fn sum_pending_costs(&self, class: TrafficClass) -> Cost {
        let last_class = if self.is_upgraded {
            class
        } else {
            TrafficClass::Backfill
        };
        self.pending_costs[..=last_class as usize].iter().sum()
    }

    /// Counts the rounds that precede a new one of `class`. A large package counts as several.
    pub fn count_preceding_rounds(&self, class: TrafficClass) -> u32 {
        (self.sum_pending_costs(class) / ROUND_COST) as u32
    }

    /// Returns the expected time for the packages that precede one of `class`, and for `added_cost`.
    pub fn get_queue_time(&self, class: TrafficClass, added_cost: Cost) -> Duration {
        estimate_service_time(self.sum_pending_costs(class) + added_cost)
    }

    /// Returns the time until the last share of a new batch of a release. `typical_time` is that of a
    /// round at the group's other members.
    pub fn estimate_batch_time(&self, now: Duration, typical_time: Duration) -> Duration {
        let (class, latency) = (TrafficClass::Release, self.latency.get_latency());
        let round_time = (self.release_queue).estimate_round_time(now, latency, typical_time);
        let added_cost = self.sum_pending_costs(class) - self.pending_costs[class as usize]
            + MAX_BATCH_SIZE as Cost * ROUND_COST;
        (self.release_queue).estimate_drain_time(now, latency, round_time)
            + scale_round_time(round_time, added_cost)
    }

    /// Returns what the preceding packages, the requested commitments and `added_cost` add to a timeout.
    pub fn get_queue_allowance(&self, class: TrafficClass, added_cost: Cost) -> Duration {
        QUEUE_TIME_FACTOR * self.get_queue_time(class, added_cost)
            + SERVICE_TIME * self.pool.get_requested_count() as u32
    }

    /// Returns how long a running signer may send no share of a release, because it serves the other
    /// coordinators' turns. Returns `None` if no message has shown that it ran when the release started.
    pub fn get_turn_allowance(&self, coordinator_count: u32) -> Option<Duration> {
        let cost = self.pending_costs[TrafficClass::Release as usize].min(TURN_COST);
        (self.last_message_at + SILENCE_TIMEOUT > self.release_queue.started_at).then(|| {
            TURN_TIME_FACTOR * coordinator_count.saturating_sub(1) * estimate_service_time(cost)
        })
    }

    /// Records a share that took `latency`, behind `preceding_round_count` others.
    pub fn record_share(&mut self, now: Duration, latency: Duration, preceding_round_count: u32) {
        self.last_share_at = now;
        let round_trip = self.get_unloaded_latency();
        (self.backfill_window).record_share(now, round_trip);
        self.delivery_rate = preceding_round_count as f32 / latency.max(SERVICE_TIME).as_secs_f32();
    }

    /// Returns the packages that keep the signer busy for a round trip. More would only queue.
    pub fn compute_useful_pool_size(&self, margin: Duration) -> usize {
        let time = self.latency.get_round_trip() + margin;
        let initial_size = time.div_duration_f32(SERVICE_TIME) as usize;
        let measured_size = (POOL_GAIN * self.delivery_rate * time.as_secs_f32()) as usize;
        // The rest is for the signer's own offers, and for nonces whose commitments were lost.
        let max_size = match self.is_upgraded {
            true => MAX_POOL_SIZE - MAX_INITIAL_POOL_SIZE,
            false => MAX_INITIAL_POOL_SIZE,
        };
        (initial_size.clamp(MAX_INITIAL_POOL_SIZE / 2, MAX_INITIAL_POOL_SIZE))
            .max(measured_size + RESERVE_SIZE)
            .min(max_size)
    }

    pub fn add_round(
        &mut self,
        now: Duration,
        round_counter: u64,
        class: TrafficClass,
        cost: Cost,
    ) {
        assert!(self.pending_rounds.insert(round_counter));
        if class == TrafficClass::Release {
            self.release_queue.add_round(now, cost);
        }
        self.pending_costs[class as usize] += cost;
        if cost > MAX_SMALL_COST {
            self.transferring_rounds.insert(round_counter);
            self.transfer_cost += cost;
        }
    }

    pub fn is_transferring(&self, round_counter: u64) -> bool {
        self.transferring_rounds.contains(&round_counter)
    }

    pub fn end_transfer(&mut self, round_counter: u64, cost: Cost) {
        if self.transferring_rounds.remove(&round_counter) {
            self.transfer_cost -= cost;
        }
    }

    pub fn remove_round(&mut self, round_counter: u64, class: TrafficClass, cost: Cost) {
        assert!(self.pending_rounds.remove(&round_counter));
        self.pending_costs[class as usize] -= cost;
        if class == TrafficClass::Release {
            self.release_queue.remove_round(cost);
        }
        self.end_transfer(round_counter, cost);
        assert_eq!(self.pending_rounds.is_empty(), self.pending_costs == [0; 3]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the backfill rounds that a link with a full pool takes, after shares at `rate`.
    fn count_accepted_rounds(round_trip_ms: u64, rate: u32) -> u64 {
        let (mut link, round_trip) = (Link::default(), Duration::from_millis(round_trip_ms));
        (0..16).for_each(|_| link.latency.reply.record(round_trip));
        link.pool.add_offer(vec![[[0; 32]; 2]; MAX_POOL_SIZE]);
        for index in 0..rate {
            link.record_share(Duration::from_secs(1) * index / rate, round_trip, 0);
        }
        let mut round_count = 0;
        while link.has_commitment(TrafficClass::Backfill) {
            link.pool.take_commitment();
            link.add_round(
                Duration::ZERO,
                round_count,
                TrafficClass::Backfill,
                ROUND_COST,
            );
            round_count += 1;
        }
        assert!(link.has_commitment(TrafficClass::Single));
        for round_counter in 0..MAX_BATCH_SIZE as u64 {
            assert!(!link.has_capacity(TrafficClass::Backfill, SizeClass::Small, true));
            link.remove_round(round_counter, TrafficClass::Backfill, ROUND_COST);
        }
        assert!(link.has_capacity(TrafficClass::Backfill, SizeClass::Small, true));
        round_count
    }

    #[test]
    fn backfill_window_covers_the_shares_of_a_round_trip_and_a_short_queue() {
        assert!((256..300).contains(&count_accepted_rounds(1, 10_000)));
        assert!((1400..2500).contains(&count_accepted_rounds(140, 10_000)));
        assert!((500..1000).contains(&count_accepted_rounds(140, 0)));
    }
}
