//! Demotes a coordinator whose results are outliers far more often than the others' are.
//!
//! It compares rates and not medians, since a coordinator that delays a tenth of its results
//! already decides the tail.

use std::time::Duration;

use crate::dispatch::{FULL_TIMEOUT, MIN_MARGIN};

/// Each further drop multiplies the least duration of a demotion by this, up to `MAX_DROP_PENALTY`.
const DROP_PENALTY_FACTOR: u32 = 4;
/// A coordinator that keeps dropping requests then delays some for one lease in this long.
const MAX_DROP_PENALTY: Duration = FULL_TIMEOUT.saturating_mul(64);
/// The weight of one result in the moving average.
const SAMPLE_WEIGHT: f32 = 1.0 / 16.0;
/// Beside punctual coordinators, it takes this many late results in quick succession to be demoted.
/// Beside others, it takes this multiple of their rate, so that general overload demotes nobody.
const DEMOTION_FACTOR: f32 = 3.0;
/// Stands for the others' rate if they are all more distant, and so have no results to compare.
pub(super) const SOLE_COORDINATOR_LATE_RATE: f32 = SAMPLE_WEIGHT;

#[derive(Default)]
pub(in crate::dispatch) struct Rating {
    late_rate: f32,
    next_sample_at: Duration,
    is_demoted: bool,
    /// Whether the demotion is for requests that it may not sign at all.
    is_unproven: bool,
    /// The time and the least duration of the last demotion for a dropped request.
    last_drop: Option<(Duration, Duration)>,
}

impl Rating {
    pub(super) fn get_late_rate(&self) -> f32 {
        self.late_rate
    }

    pub(super) fn is_demoted(&self) -> bool {
        self.is_demoted
    }

    pub(super) fn is_unproven(&self) -> bool {
        self.is_unproven
    }

    pub(super) fn demote(&mut self) {
        self.late_rate = self.late_rate.max(DEMOTION_FACTOR * SAMPLE_WEIGHT);
        (self.is_demoted, self.is_unproven) = (true, true);
    }

    /// Demotes the coordinator, and returns true, unless the request was sent before its last drop was known.
    pub fn record_drop(&mut self, now: Duration, sent_at: Duration) -> bool {
        let penalty = match self.last_drop {
            Some((demoted_at, _)) if sent_at <= demoted_at => return false,
            Some((demoted_at, penalty)) if now < demoted_at + penalty + MAX_DROP_PENALTY => {
                (penalty.max(FULL_TIMEOUT) * DROP_PENALTY_FACTOR).min(MAX_DROP_PENALTY)
            }
            _ => Duration::ZERO,
        };
        self.last_drop = Some((now, penalty));
        self.demote();
        true
    }

    /// Returns whether it gets no shadow requests, which pass if it drops only a few requests.
    pub fn has_drop_penalty(&self, now: Duration) -> bool {
        (self.last_drop).is_some_and(|(demoted_at, penalty)| now < demoted_at + penalty)
    }

    /// Returns whether a result at `now` counts. One stall of a member delays many results, which then
    /// arrive together.
    pub fn try_take_sample(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_sample_at;
        if is_due {
            self.next_sample_at = now + MIN_MARGIN;
        }
        is_due
    }

    /// `other_rate` is the mean rate of the other coordinators in use, if there is one.
    pub(super) fn record_result(&mut self, is_late: bool, other_rate: Option<f32>) {
        self.late_rate += (f32::from(is_late) - self.late_rate) * SAMPLE_WEIGHT;
        let threshold = other_rate.map_or(f32::INFINITY, |rate| {
            DEMOTION_FACTOR * (rate + SAMPLE_WEIGHT) - SAMPLE_WEIGHT / 2.0
        });
        // A general slowdown raises the threshold, which alone must not end a demotion.
        self.is_demoted &= is_late || self.late_rate >= threshold / DEMOTION_FACTOR;
        self.is_demoted |= is_late && self.late_rate > threshold;
        self.is_unproven &= self.is_demoted;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn late_result_ends_no_demotion_while_the_others_are_late_too() {
        let mut rating = super::Rating::default();
        rating.demote();
        rating.record_result(true, Some(0.5));
        assert!(rating.is_demoted());
        rating.record_result(false, Some(0.5));
        assert!(!rating.is_demoted());
    }
}
