//! Decides from a peer's heartbeats whether it has failed (`journal/decisions/failure-detection.md`).

use std::{
    ops::{RangeInclusive, Sub},
    time::Duration,
};

use crate::MAX_ROUND_TRIP;

/// The timeout is this multiple of the longest recent gap between two messages.
const GAP_MULTIPLIER: u32 = 2;
/// How long a gap is remembered. A longer memory avoids false suspicions, and delays the true ones.
const GAP_HALF_LIFE: Duration = Duration::from_secs(15);

/// Runs only while the observer is known to work, so that its own stalls are charged to no peer.
#[derive(Clone, Debug)]
pub struct ObserverClock {
    max_step: Duration,
    advanced_at: Duration,
    elapsed: Duration,
}

/// A reading of an [`ObserverClock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObservedTime(Duration);

impl Sub for ObservedTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl ObserverClock {
    /// The clock stops `max_step` after each `advance`.
    pub fn new(max_step: Duration) -> Self {
        Self {
            max_step,
            advanced_at: Duration::ZERO,
            elapsed: Duration::ZERO,
        }
    }

    /// Call it on each proof that the observer works: a tick of its timer or, to exclude the outages of
    /// its own network too, a message of any peer.
    pub fn advance(&mut self, now: Duration) {
        (self.elapsed, self.advanced_at) = (self.get_time(now).0, now);
    }

    pub fn get_time(&self, now: Duration) -> ObservedTime {
        ObservedTime(self.elapsed + now.saturating_sub(self.advanced_at).min(self.max_step))
    }
}

/// Suspects a peer that has been silent for twice its longest recent gap, plus a round trip.
#[derive(Clone, Debug)]
pub struct FailureDetector {
    timeout_range: RangeInclusive<Duration>,
    round_trip: Duration,
    heard_at: ObservedTime,
    /// The part of the timeout that follows the gaps, as of `heard_at`.
    gap_timeout: Duration,
}

impl FailureDetector {
    /// The timeout stays within `timeout_range`, unless that leaves no room for the round trip.
    pub fn new(now: ObservedTime, timeout_range: RangeInclusive<Duration>) -> Self {
        assert!(
            !timeout_range.is_empty(),
            "timeout_range {timeout_range:?} is empty"
        );
        Self {
            gap_timeout: *timeout_range.start(),
            timeout_range,
            round_trip: Duration::ZERO,
            heard_at: now,
        }
    }

    /// The retransmission of one packet interrupts a working link for a round trip.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip.min(MAX_ROUND_TRIP);
    }

    /// Returns whether the message ends an outage: a silence that no timeout would have tolerated.
    pub fn record_message(&mut self, now: ObservedTime) -> bool {
        let silence = self.get_silence(now);
        let is_outage = silence > self.get_timeout_limit();
        let (min_timeout, max_timeout) = self.timeout_range.clone().into_inner();
        if self.gap_timeout > min_timeout {
            let decay = (-silence.div_duration_f64(GAP_HALF_LIFE)).exp2();
            self.gap_timeout = self.gap_timeout.mul_f64(decay).max(min_timeout);
        }
        if !is_outage {
            // One gap at most doubles the timeout: it may not recur.
            let limit = (self.gap_timeout * 2).min(max_timeout);
            self.gap_timeout = (silence * GAP_MULTIPLIER).clamp(self.gap_timeout, limit);
        }
        self.heard_at = now;
        is_outage
    }

    pub fn get_silence(&self, now: ObservedTime) -> Duration {
        now - self.heard_at
    }

    pub fn is_suspected(&self, now: ObservedTime) -> bool {
        self.get_silence(now) >= self.get_timeout()
    }

    pub fn get_timeout(&self) -> Duration {
        (self.gap_timeout + self.round_trip).min(self.get_timeout_limit())
    }

    pub fn get_timeout_limit(&self) -> Duration {
        compute_timeout_limit(&self.timeout_range, self.round_trip)
    }
}

/// Returns the end of `timeout_range`, unless that leaves no room for `round_trip`. TCP stalls a
/// working link for a round trip or more when it retransmits or shrinks its window.
pub fn compute_timeout_limit(
    timeout_range: &RangeInclusive<Duration>,
    round_trip: Duration,
) -> Duration {
    let (max_timeout, round_trip) = (*timeout_range.end(), round_trip.min(MAX_ROUND_TRIP));
    match *timeout_range.start() + round_trip > max_timeout {
        true => max_timeout.max(round_trip * 2),
        false => max_timeout,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn get_time(time_ms: u32) -> ObservedTime {
        ObservedTime(MILLISECOND * time_ms)
    }

    fn create_detector() -> FailureDetector {
        FailureDetector::new(get_time(0), MILLISECOND * 50..=MILLISECOND * 500)
    }

    #[test]
    fn timeout_doubles_with_each_gap_but_not_with_an_outage_and_decays() {
        let (mut detector, mut time_ms) = (create_detector(), 0);
        let results = [10, 501, 300, 300, 300, 300, 15_000].map(|gap_ms| {
            time_ms += gap_ms;
            let is_outage = detector.record_message(get_time(time_ms));
            (is_outage, detector.get_timeout().as_millis())
        });
        let is_outage = [false, true, false, false, false, false, true];
        assert_eq!(results.map(|(is_outage, _)| is_outage), is_outage);
        let timeouts_ms = [50, 50, 100, 197, 389, 500, 250];
        assert_eq!(results.map(|(_, timeout_ms)| timeout_ms), timeouts_ms);
    }

    #[test]
    fn timeout_exceeds_its_range_only_with_a_round_trip_that_does_not_fit() {
        for (round_trip_ms, expected_ms) in [(0, 50), (440, 490), (800, 850), (5000, 1150)] {
            let mut detector = create_detector();
            detector.set_round_trip(MILLISECOND * round_trip_ms);
            assert!(!detector.is_suspected(get_time(expected_ms - 1)));
            assert!(detector.is_suspected(get_time(expected_ms)));
        }
    }

    #[test]
    fn stall_of_the_observer_causes_no_suspicion() {
        let (mut clock, detector) = (ObserverClock::new(MILLISECOND * 20), create_detector());
        let is_suspected = [1000, 2000, 2010].map(|time_ms| {
            clock.advance(MILLISECOND * time_ms);
            detector.is_suspected(clock.get_time(MILLISECOND * time_ms))
        });
        assert_eq!(is_suspected, [false, false, true]);
    }
}
