//! Notices a silent coordinator, from the heartbeats that it sends to every gateway.

use std::{ops::Range, time::Duration};

use frostproof_flow::LatencyEstimator;
use frostproof_protocol::wire::COORDINATOR_STATUS_INTERVAL_MS;

pub(in crate::dispatch) const HEARTBEAT_INTERVAL: Duration =
    Duration::from_millis(COORDINATOR_STATUS_INTERVAL_MS);
/// A coordinator cannot stretch its timeout further by sending heartbeats rarely.
pub(in crate::dispatch) const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A stall is remembered for this multiple of its length, so through the several of one overload.
const STALL_MEMORY_FACTOR: u32 = 32;
/// TCP's backoff delays a link's recovery by up to the length of its outage. This bounds that wait.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(5);

/// Runs only while messages of some coordinator arrive. When all seem silent, the cause is more
/// likely this gateway's pause or its network, and none of them is blamed.
#[derive(Default)]
pub(super) struct SilenceClock {
    elapsed: Duration,
    last_message_at: Duration,
    /// From the end of the last silence of all coordinators until all their links should have recovered.
    recovery_period: Range<Duration>,
}

impl SilenceClock {
    pub(super) fn record_message(&mut self, now: Duration) {
        let gap = now.saturating_sub(self.last_message_at);
        // Some message must arrive between two periods, or batched heartbeats would chain them forever.
        if gap > 3 * HEARTBEAT_INTERVAL
            && !self.elapsed.is_zero()
            && self.last_message_at >= self.recovery_period.end
        {
            self.recovery_period = now..now + gap.min(MAX_RECOVERY_TIME);
        }
        self.elapsed += gap.min(HEARTBEAT_INTERVAL);
        self.last_message_at = now;
    }
}

pub(super) struct Liveness {
    /// Their spread grows with the network's jitter and with the load of either machine.
    heartbeat_gaps: LatencyEstimator<32>,
    last_heartbeat_at: Duration,
    pub last_message_at: Duration,
    /// Its first message in or after the clock's recovery period.
    recovered_at: Duration,
    /// The reading of the [`SilenceClock`] at the last message.
    last_message_reading: Duration,
    /// The reading at which the longest recent silence, other than an outage, will be forgotten.
    stall_expiry_reading: Duration,
}

impl Liveness {
    pub(super) fn new(clock: &SilenceClock, now: Duration) -> Self {
        Self {
            heartbeat_gaps: LatencyEstimator::with_latency(HEARTBEAT_INTERVAL),
            last_heartbeat_at: now,
            last_message_at: now,
            recovered_at: Duration::ZERO,
            last_message_reading: clock.elapsed,
            stall_expiry_reading: Duration::ZERO,
        }
    }

    /// Returns whether the message ends an outage, and not only a short stall.
    pub(super) fn record_message(&mut self, clock: &SilenceClock) -> bool {
        let silence = clock.elapsed - self.last_message_reading;
        if self.last_message_at < clock.recovery_period.start {
            self.recovered_at = clock.last_message_at;
        }
        self.last_message_at = clock.last_message_at;
        self.last_message_reading = clock.elapsed;
        let is_outage = silence >= MAX_SILENCE_TIMEOUT;
        if !is_outage {
            self.stall_expiry_reading =
                (self.stall_expiry_reading).max(clock.elapsed + silence * STALL_MEMORY_FACTOR);
        }
        is_outage
    }

    /// Returns the longest recent silence that was no outage. It decays linearly.
    pub(super) fn get_recent_stall(&self, clock: &SilenceClock) -> Duration {
        self.stall_expiry_reading.saturating_sub(clock.elapsed) / STALL_MEMORY_FACTOR
    }

    pub(super) fn record_heartbeat(&mut self, now: Duration) {
        // Heartbeats that were queued arrive together, which must not shorten the timeout.
        let gap = now.saturating_sub(self.last_heartbeat_at);
        self.heartbeat_gaps.record(gap.max(HEARTBEAT_INTERVAL));
        self.last_heartbeat_at = now;
    }

    /// Returns whether the coordinator has been silent while others were heard.
    pub(super) fn is_silent(&self, clock: &SilenceClock, min_timeout: Duration) -> bool {
        clock.elapsed >= self.last_message_reading + self.get_timeout(min_timeout)
    }

    /// Returns whether messages that it sent during a silence of all coordinators may still arrive.
    pub(super) fn is_recovering(&self, clock: &SilenceClock, now: Duration) -> bool {
        clock.recovery_period.contains(&now)
            && (self.last_message_at < clock.recovery_period.start
                || now < self.recovered_at + HEARTBEAT_INTERVAL)
    }

    pub(super) fn is_heard(&self, now: Duration, min_timeout: Duration) -> bool {
        now < self.last_message_at + self.get_timeout(min_timeout)
    }

    fn get_timeout(&self, min_timeout: Duration) -> Duration {
        (self.heartbeat_gaps.get_timeout(2 * HEARTBEAT_INTERVAL))
            .max(min_timeout)
            .min(MAX_SILENCE_TIMEOUT)
    }
}
