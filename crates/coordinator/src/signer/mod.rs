//! What the coordinator knows about one signer, across all of its groups.

mod demotion;
mod latency;
mod pool;
pub mod reachability;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use frostproof_node::TokenBucket;
use frostproof_protocol::{MemberIndex, PublicKey, wire::MAX_POOL_SIZE};

use self::{demotion::Demotion, latency::Latency, pool::Pool};
use crate::selection::Health;

/// The time that a signer is expected to spend on each package queued before another.
pub const SERVICE_TIME: Duration = Duration::from_micros(300);
/// A signer that keeps answering in order may spend up to this long on each queued package.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(10);
/// A stall times out a signer's whole queue, so a deeper queue tolerates a longer gap in replies.
const REPLY_GAP_PER_PACKAGE: Duration = Duration::from_millis(2);
const MAX_REPLY_GAP_DEPTH: u32 = 32;
/// Hashing and transferring one MiB of payload is expected to take this long.
const TIME_PER_MIB: Duration = Duration::from_millis(100);
/// A signer with several threads may answer this many packages out of order.
const MAX_REORDER_DISTANCE: u64 = 16;

/// Beyond this, longer silence says no more about whether a signer is paused.
pub const MAX_DOUBT: Duration = Duration::from_secs(2);

const MIN_WINDOW: usize = 32;
const MAX_WINDOW: usize = 768;
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// Groups with few attempts in flight may exceed the window by this many packages.
const RESERVED_WINDOW: usize = 32;
/// Groups with many attempts in flight leave this many commitments to the others.
const RESERVED_COMMITMENT_COUNT: usize = 2;
const _: () = assert!(MAX_WINDOW + 2 * RESERVED_WINDOW < MAX_POOL_SIZE);

const UNSOLICITED_MESSAGES_PER_SECOND: f64 = 100.0;
const UNSOLICITED_MESSAGE_BURST: f64 = 2048.0;

#[derive(Debug)]
pub struct SignerState {
    pub key: PublicKey,
    pub link: LinkState,
    pub demotion: Demotion,
    /// An invalid share of this signer was proven, in any group.
    pub is_cheater: bool,
    /// The signer sent an unverifiable envelope, so its shares are checked first.
    pub is_suspect: bool,
    /// The group index and the member index in each group that waits for this signer's capacity.
    pub waiting_groups: Vec<(usize, MemberIndex)>,
    /// Outlives links, so that reconnecting does not refill it.
    pub unsolicited_budget: TokenBucket,
}

/// The state that ends with a link.
#[derive(Debug, Default)]
pub struct LinkState {
    pub is_connected: bool,
    /// The signer has offered commitments on this link.
    pub is_ready: bool,
    pub pool: Pool,
    pub latency: Latency,
    /// The round counters of the attempts that selected this signer and have no reply from it.
    pub outstanding_rounds: BTreeSet<u64>,
    pub outstanding_bytes: usize,
    pub sent_count: u64,
    pub last_reply_sequence: u64,
    pub last_reply_at: Duration,
    pub last_heard_at: Duration,
    /// A timeout expired, and nothing has arrived since.
    pub has_timed_out: bool,
    /// A request for commitments timed out, and none has arrived since.
    pub has_missed_refill: bool,
    /// Two-round protocol only: the requests that wait for a commitment, in the order of asking.
    pub commitment_waiters: VecDeque<(u64, MemberIndex)>,
}

/// One package's position in a signer's queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueuePosition {
    pub sequence: u64,
    /// The packages that were outstanding before this one.
    pub depth: u32,
    /// The outstanding bytes, this package included.
    pub bytes: usize,
}

impl QueuePosition {
    pub fn get_expected_delay(&self) -> Duration {
        SERVICE_TIME * self.depth + TIME_PER_MIB * (self.bytes >> 14) as u32 / 64
    }
}

impl SignerState {
    pub fn new(key: PublicKey) -> Self {
        Self {
            key,
            link: LinkState::default(),
            demotion: Demotion::default(),
            is_cheater: false,
            is_suspect: false,
            waiting_groups: Vec::new(),
            unsolicited_budget: TokenBucket::new(
                UNSOLICITED_MESSAGES_PER_SECOND,
                UNSOLICITED_MESSAGE_BURST,
            ),
        }
    }

    pub fn get_health(&self, now: Duration, margin: Duration) -> Health {
        let link = &self.link;
        let is_ping_overdue = link.latency.get_oldest_ping_time().is_some_and(|sent_at| {
            link.last_heard_at < sent_at && now > sent_at + link.get_timeout(now, margin)
        });
        if link.has_timed_out || is_ping_overdue {
            Health::Unresponsive
        } else if self.demotion.is_demoted(now) {
            Health::Demoted
        } else {
            Health::Healthy
        }
    }
}

impl LinkState {
    /// Returns the time for which the signer could have been paused without this coordinator knowing.
    pub fn get_doubt(&self, now: Duration) -> Duration {
        (now.saturating_sub(self.last_reply_at) + self.latency.get_round_trip()).min(MAX_DOUBT)
    }

    /// Returns the timeout of a package that is not queued behind others.
    pub fn get_timeout(&self, now: Duration, margin: Duration) -> Duration {
        let latency = self.latency.get_share_latency(now);
        latency + margin.max(latency / 8)
    }

    /// Returns when a package times out. The time moves on while the signer keeps answering the
    /// packages before it, so that a deep queue does not make the signer look slow.
    pub fn get_deadline(
        &self,
        now: Duration,
        margin: Duration,
        sent_at: Duration,
        position: QueuePosition,
    ) -> Duration {
        let deadline = sent_at + self.get_timeout(now, margin) + position.get_expected_delay();
        if self.last_reply_sequence > position.sequence + MAX_REORDER_DISTANCE {
            return deadline;
        }
        let max_reply_gap =
            margin + REPLY_GAP_PER_PACKAGE * position.depth.min(MAX_REPLY_GAP_DEPTH);
        (self.last_reply_at + max_reply_gap)
            .clamp(deadline, deadline + MAX_SERVICE_TIME * position.depth)
    }

    /// Returns the packages in flight that keep the signer busy for a whole round trip.
    fn get_window(&self) -> usize {
        let round_trip_count = self.latency.get_round_trip().as_micros() / SERVICE_TIME.as_micros();
        (MIN_WINDOW + round_trip_count as usize).min(MAX_WINDOW)
    }

    pub fn has_capacity(&self, may_use_reserve: bool) -> bool {
        let outstanding_count = self.outstanding_rounds.len();
        if may_use_reserve {
            self.pool.get_size() > 0
                && outstanding_count < self.get_window() + RESERVED_WINDOW
                && self.outstanding_bytes < 2 * MAX_WINDOW_BYTES
        } else {
            self.pool.get_size() > RESERVED_COMMITMENT_COUNT
                && outstanding_count < self.get_window()
                && self.outstanding_bytes < MAX_WINDOW_BYTES
        }
    }

    /// Returns how many commitments to request while `queued_count` requests wait for this signer.
    /// A pool that runs low doubles, or grows to the length of the queue in one step.
    pub fn compute_refill_count(&self, pool_size: usize, queued_count: usize) -> usize {
        let spare_count = self.pool.get_size() + self.pool.requested_count;
        if spare_count > RESERVED_COMMITMENT_COUNT.max(pool_size / 2) + queued_count {
            return 0;
        }
        // Each outstanding package returns a replacement commitment.
        let outstanding_count = self.outstanding_rounds.len();
        let total_count = spare_count + outstanding_count;
        let needed_count = outstanding_count + queued_count + RESERVED_COMMITMENT_COUNT + 1;
        let target_count = (2 * total_count).max(needed_count).max(pool_size);
        // Rounded, so that small changes of the window cause no requests for single commitments.
        let max_count = (self.get_window() + RESERVED_WINDOW).next_multiple_of(RESERVED_WINDOW);
        target_count.min(max_count).saturating_sub(total_count)
    }
}
