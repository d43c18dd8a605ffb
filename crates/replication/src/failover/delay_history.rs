//! Distinguishes a leader's fault from the peaks of its load (`journal/failure-detection.md`).
//!
//! A loaded leader does more work than its followers, so it is an outlier among them at times, as
//! any successor would be. So its excess over their delay is also compared with its own past excess.

use std::collections::VecDeque;
use std::time::Duration;

use super::sample_window::WINDOW_DURATION;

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

#[derive(Default)]
pub(super) struct DelayHistory {
    /// The start and the highest excess of each period of this leadership, newest first.
    periods: VecDeque<(Duration, Duration)>,
    excess: Duration,
    slow_since: Option<Duration>,
    /// Set after a slow leader's transfer.
    hold: Option<Hold>,
    allows_lasting_peaks_until: Duration,
}

struct Hold {
    started_at: Duration,
    last_slow_at: Duration,
}

impl DelayHistory {
    pub fn start_hold(&mut self, now: Duration) {
        self.allows_lasting_peaks_until = now + MAX_HOLD_DURATION;
        self.hold = Some(Hold {
            started_at: now,
            last_slow_at: now,
        });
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
        self.slow_since = None;
    }

    /// `excess` is the leader's queueing less that of its fastest follower.
    pub fn record_excess(&mut self, now: Duration, excess: Duration) {
        self.excess = excess;
        match self.periods.front_mut() {
            Some((start, peak)) if now < *start + WINDOW_DURATION => *peak = excess.max(*peak),
            _ => {
                self.periods.push_front((now, excess));
                self.periods.truncate(MAX_PERIOD_COUNT);
            }
        }
    }

    /// Returns whether the load explains the current excess. Outside a hold, it explains none above
    /// `max_excess`, and any other while the leadership has no past.
    pub fn is_load(&self, now: Duration, max_excess: Duration) -> bool {
        let past_periods = self.periods.iter().skip(IGNORED_PERIOD_COUNT);
        let past_peak = past_periods.map(|(_, peak)| *peak).max();
        let may_last = now < self.allows_lasting_peaks_until && self.excess <= MAX_LASTING_EXCESS;
        self.hold.is_some()
            || self.excess <= max_excess
                && past_peak.is_none_or(|peak| self.excess <= peak * PEAK_MULTIPLIER)
                && (self.slow_since).is_none_or(|since| may_last || now < since + MAX_PEAK_DURATION)
    }
}
