//! Distinguishes a leader's fault from the peaks of its load (`journal/decisions/failure-detection.md`).
//!
//! A loaded leader does more work than its followers, so it is an outlier among them at times, as
//! any successor would be. So its excess over their delay is also compared with its own past excess.
//!
//! A degraded region lengthens every round trip, which most loads do not. So that increase has a past
//! of its own, and no peak or hold of another kind explains it (`journal/decisions/degraded-regions.md`).

use std::collections::VecDeque;
use std::time::Duration;

use super::sample_window::WINDOW_DURATION;
use crate::heartbeat::HEARTBEAT_INTERVAL;

/// An excess of up to this multiple of the past peak is attributed to the load. Queueing delays
/// multiply when a busy machine loses a small part of its CPU time.
const PEAK_MULTIPLIER: u32 = 4;
/// Periods of `WINDOW_DURATION`.
const MAX_PERIOD_COUNT: usize = 30;
/// The newest periods are not part of the past, since a fault takes one to show in full.
const IGNORED_PERIOD_COUNT: usize = 3;
/// A leader that stays slow for this long has no peak, but a fault or too little capacity.
const MAX_PEAK_DURATION: Duration = Duration::from_secs(5);

/// If the successor of a slow leader is slow as well, the load is the cause and transfers only add to
/// it. So it has a fault only after it has been fast for `MAX_PEAK_DURATION`, or after this long.
const MAX_HOLD_DURATION: Duration = Duration::from_mins(5);
/// For `MAX_HOLD_DURATION` after such a transfer, a peak of up to this size may last for any time:
/// a load that comes and goes would otherwise move the leader each time.
const MAX_LASTING_EXCESS: Duration = Duration::from_millis(50);
/// A standing queue explains up to this multiple of its past length. Each transfer for a longer one
/// multiplies that limit, so a load causes few.
const INCREASE_MULTIPLIER: u32 = 2;
/// The heartbeats that a stall has held back are all late too, but arrive within less time.
const MIN_INCREASE_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_mul(10);

#[derive(Clone, Copy, Default)]
pub(super) struct DelaySample {
    /// The leader's queueing less that of its fastest follower.
    pub excess: Duration,
    pub round_trip_increase: Duration,
}

#[derive(Default)]
pub(super) struct DelayHistory {
    /// The start and the highest values of each period of this leadership, newest first.
    periods: VecDeque<(Duration, DelaySample)>,
    current: DelaySample,
    slow_since: Option<Duration>,
    path_longer_since: Option<Duration>,
    /// Set after a slow leader's transfer.
    hold: Option<Hold>,
    allows_lasting_peaks_until: Duration,
}

struct Hold {
    started_at: Duration,
    last_slow_at: Duration,
    /// The highest `round_trip_increase` of any leader before this one, since the first transfer of the series.
    predecessor_increase: Duration,
}

impl DelayHistory {
    pub fn start_hold(&mut self, now: Duration) {
        self.allows_lasting_peaks_until = now + MAX_HOLD_DURATION;
        let previous = self.hold.as_ref().map(|hold| hold.predecessor_increase);
        self.hold = Some(Hold {
            started_at: now,
            last_slow_at: now,
            predecessor_increase: (previous.unwrap_or_default())
                .max(self.current.round_trip_increase),
        });
    }

    pub fn record_predecessor_increase(&mut self, increase: Duration) {
        if let Some(hold) = &mut self.hold {
            hold.predecessor_increase = hold.predecessor_increase.max(increase);
        }
    }

    pub fn record_speed(&mut self, now: Duration, is_slow: bool) {
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        self.hold.take_if(|hold| {
            if is_slow {
                hold.last_slow_at = now;
            }
            now >= (hold.last_slow_at + MAX_PEAK_DURATION).min(hold.started_at + MAX_HOLD_DURATION)
        });
    }

    pub fn clear_periods(&mut self) {
        self.periods.clear();
        self.current = DelaySample::default();
        self.slow_since = None;
        self.path_longer_since = None;
    }

    /// `is_follower_faster` compares whole delays, so it is false if all paths have become longer.
    pub fn record_sample(&mut self, now: Duration, sample: DelaySample, is_follower_faster: bool) {
        self.current = sample;
        self.path_longer_since = (is_follower_faster && self.is_path_longer())
            .then(|| self.path_longer_since.unwrap_or(now));
        match self.periods.front_mut() {
            Some((start, peak)) if now < *start + WINDOW_DURATION => {
                peak.excess = peak.excess.max(sample.excess);
                peak.round_trip_increase = peak.round_trip_increase.max(sample.round_trip_increase);
            }
            _ => {
                self.periods.push_front((now, sample));
                self.periods.truncate(MAX_PERIOD_COUNT);
            }
        }
    }

    fn iter_past_peaks(&self) -> impl Iterator<Item = &DelaySample> {
        (self.periods.iter().skip(IGNORED_PERIOD_COUNT)).map(|(_, peak)| peak)
    }

    /// Returns whether the round trip has increased by more than any standing queue so far explains.
    fn is_path_longer(&self) -> bool {
        let past_increase = (self.iter_past_peaks().map(|peak| peak.round_trip_increase))
            .chain(self.hold.as_ref().map(|hold| hold.predecessor_increase))
            .fold(MAX_LASTING_EXCESS, Duration::max);
        self.current.round_trip_increase > past_increase * INCREASE_MULTIPLIER
    }

    /// Returns whether the load explains the current excess. Outside a hold, it explains none above
    /// `max_excess`, and any other while the leadership has no past. It never explains a longer path.
    pub fn is_load(&self, now: Duration, max_excess: Duration) -> bool {
        if (self.path_longer_since).is_some_and(|since| now >= since + MIN_INCREASE_DURATION) {
            return false;
        }
        let excess = self.current.excess;
        let past_peak = self.iter_past_peaks().map(|peak| peak.excess).max();
        let may_last = now < self.allows_lasting_peaks_until && excess <= MAX_LASTING_EXCESS;
        self.hold.is_some()
            || excess <= max_excess
                && past_peak.is_none_or(|peak| excess <= peak * PEAK_MULTIPLIER)
                && (self.slow_since).is_none_or(|since| may_last || now < since + MAX_PEAK_DURATION)
    }
}
