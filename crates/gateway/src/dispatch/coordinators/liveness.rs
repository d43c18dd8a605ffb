//! Notices a silent coordinator, from the heartbeats that it sends to every gateway.

use std::{ops::Range, time::Duration};

pub(in crate::dispatch) use frostproof_flow::COORDINATOR_HEARTBEAT_INTERVAL as HEARTBEAT_INTERVAL;
use frostproof_flow::{FailureDetector, ObservedTime, ObserverClock, SILENCE_TIMEOUT};

/// A coordinator cannot stretch its timeout further by sending heartbeats rarely.
pub(in crate::dispatch) const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// TCP's backoff delays a link's recovery by up to the length of its outage. This bounds that wait.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::dispatch) enum Health {
    Heard,
    /// It gets no requests, and its live requests go to others.
    Suspected,
    /// So does its backfill, of which a false suspicion would repeat thousands of requests.
    Failed,
}

/// Runs only while messages of some coordinator arrive. When all seem silent, the cause is more
/// likely this gateway's pause or its network, and none of them is blamed.
pub(super) struct SilenceClock {
    clock: ObserverClock,
    last_message_at: Option<Duration>,
    /// From the end of the last silence of all coordinators until all their links should have recovered.
    recovery_period: Range<Duration>,
}

impl Default for SilenceClock {
    fn default() -> Self {
        Self {
            clock: ObserverClock::new(HEARTBEAT_INTERVAL),
            last_message_at: None,
            recovery_period: Range::default(),
        }
    }
}

impl SilenceClock {
    pub(super) fn record_message(&mut self, now: Duration) {
        // Some message must arrive between two periods, or batched heartbeats would chain them forever.
        if let Some(previous) = self.last_message_at.replace(now)
            && now > previous + SILENCE_TIMEOUT
            && previous >= self.recovery_period.end
        {
            self.recovery_period = now..now + (now - previous).min(MAX_RECOVERY_TIME);
        }
        self.clock.advance(now);
    }

    fn get_time(&self) -> ObservedTime {
        (self.clock).get_time(self.last_message_at.unwrap_or_default())
    }
}

pub(super) struct Liveness {
    pub detector: FailureDetector,
    pub last_message_at: Duration,
    /// Its first message in or after the clock's recovery period.
    recovered_at: Duration,
}

impl Liveness {
    pub(super) fn new(clock: &SilenceClock, now: Duration) -> Self {
        Self {
            detector: FailureDetector::new(clock.get_time(), SILENCE_TIMEOUT..=MAX_SILENCE_TIMEOUT),
            last_message_at: now,
            recovered_at: Duration::ZERO,
        }
    }

    /// Returns whether the message ends an outage, and not only a short stall.
    pub(super) fn record_message(&mut self, clock: &SilenceClock, now: Duration) -> bool {
        if self.last_message_at < clock.recovery_period.start {
            self.recovered_at = now;
        }
        self.last_message_at = now;
        self.detector.record_message(clock.get_time())
    }

    /// The live work that a false suspicion repeats is proportional to `live_latency` (Little's law),
    /// so that bounds the timeout on both sides.
    pub(super) fn assess_health(&self, clock: &SilenceClock, live_latency: Duration) -> Health {
        let silence = self.detector.get_silence(clock.get_time());
        let max_timeout = SILENCE_TIMEOUT + live_latency * 3 / 2;
        if silence >= self.detector.get_timeout_limit() {
            Health::Failed
        } else if silence
            >= self
                .detector
                .get_timeout()
                .clamp(live_latency / 2, max_timeout)
        {
            Health::Suspected
        } else {
            Health::Heard
        }
    }

    /// Returns whether messages that it sent during a silence of all coordinators may still arrive.
    pub(super) fn is_recovering(&self, clock: &SilenceClock, now: Duration) -> bool {
        clock.recovery_period.contains(&now)
            && (self.last_message_at < clock.recovery_period.start
                || now < self.recovered_at + HEARTBEAT_INTERVAL)
    }

    pub(super) fn is_heard(&self, now: Duration, min_timeout: Duration) -> bool {
        now < self.last_message_at + self.detector.get_timeout().max(min_timeout)
    }
}
