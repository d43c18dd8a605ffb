//! Demotes a coordinator whose results are outliers far more often than the others' are.
//!
//! It compares rates and not medians, since a coordinator that delays a tenth of its results
//! already decides the tail.

/// The weight of one result in the moving average.
const SAMPLE_WEIGHT: f32 = 1.0 / 16.0;
/// Beside punctual coordinators, it takes this many late results in quick succession to be demoted.
/// Beside others, it takes this multiple of their rate, so that general overload demotes nobody.
const DEMOTION_FACTOR: f32 = 3.0;
/// Stands for the others' rate if they are all more distant, and so have no results to compare.
pub(super) const SOLE_COORDINATOR_LATE_RATE: f32 = SAMPLE_WEIGHT;

#[derive(Default)]
pub(super) struct Rating {
    late_rate: f32,
    is_demoted: bool,
}

impl Rating {
    pub(super) fn get_late_rate(&self) -> f32 {
        self.late_rate
    }

    pub(super) fn is_demoted(&self) -> bool {
        self.is_demoted
    }

    pub(super) fn demote(&mut self) {
        self.late_rate = self.late_rate.max(DEMOTION_FACTOR * SAMPLE_WEIGHT);
        self.is_demoted = true;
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
