//! The latency estimator and the outlier rule, for gateways, coordinators and members.
//!
//! Both use the median and the median absolute deviation (the Hampel identifier), which fewer than
//! half of the samples cannot move. So one stall does not lengthen the next timeout, and one slow
//! peer does not hide itself by raising the mean.

use std::time::Duration;

/// Assumed before the first sample, as in RFC 6298.
const INITIAL_LATENCY: Duration = Duration::from_secs(1);
/// Queueing delays are about exponential, and 0.4% of those exceed the median by this many deviations.
const DEVIATION_FACTOR: u32 = 10;
/// Allows for samples that happen to agree, as the time threshold of RFC 9002 does.
const MIN_MARGIN_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug)]
struct Summary {
    median: Duration,
    margin: Duration,
}

impl Summary {
    /// Overwrites `samples`. Of an even count, it takes the lower median.
    fn compute(samples: &mut [Duration]) -> Option<Self> {
        let index = samples.len().checked_sub(1)? / 2;
        let median = *samples.select_nth_unstable(index).1;
        for sample in samples.iter_mut() {
            *sample = sample.abs_diff(median);
        }
        let deviation = *samples.select_nth_unstable(index).1;
        let margin = (deviation.saturating_mul(DEVIATION_FACTOR)).max(median / MIN_MARGIN_DIVISOR);
        Some(Self { median, margin })
    }

    fn get_threshold(self, min_margin: Duration) -> Duration {
        self.median.saturating_add(self.margin.max(min_margin))
    }
}

/// Returns the latency above which a peer is an outlier among `latencies`, or `None` if there are
/// none. It exceeds their median by at least `min_margin`, the smallest delay that is worth acting on.
pub fn compute_outlier_threshold(
    latencies: impl IntoIterator<Item = Duration>,
    min_margin: Duration,
) -> Option<Duration> {
    Some(Summary::compute(&mut Vec::from_iter(latencies))?.get_threshold(min_margin))
}

/// Applies the outlier rule to the last `WINDOW` samples. It follows a lasting change after half of
/// the window.
#[derive(Clone, Debug)]
pub struct LatencyEstimator<const WINDOW: usize = 8> {
    samples: [Duration; WINDOW],
    sample_count: usize,
    summary: Summary,
}

impl<const WINDOW: usize> Default for LatencyEstimator<WINDOW> {
    fn default() -> Self {
        Self {
            samples: [Duration::ZERO; WINDOW],
            sample_count: 0,
            summary: Summary {
                median: INITIAL_LATENCY,
                margin: Duration::ZERO,
            },
        }
    }
}

impl<const WINDOW: usize> LatencyEstimator<WINDOW> {
    /// Returns an estimator whose whole window holds `latency`.
    pub fn with_latency(latency: Duration) -> Self {
        let mut estimator = Self {
            samples: [latency; WINDOW],
            sample_count: WINDOW,
            ..Self::default()
        };
        estimator.record(latency);
        estimator
    }

    pub fn record(&mut self, sample: Duration) {
        self.samples[self.sample_count % WINDOW] = sample;
        self.sample_count += 1;
        let mut samples = self.samples;
        self.summary = Summary::compute(&mut samples[..self.sample_count.min(WINDOW)])
            .expect("sample_count is positive");
    }

    pub fn has_samples(&self) -> bool {
        self.sample_count > 0
    }

    /// Returns the median, or one second before the first sample.
    pub fn get_latency(&self) -> Duration {
        self.summary.median
    }

    /// Returns the latency above which a sample is an outlier. Fix a deadline from it when sending,
    /// so that the peer cannot lengthen a timeout that is already running.
    pub fn get_timeout(&self, min_margin: Duration) -> Duration {
        self.summary.get_threshold(min_margin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn estimate_ignores_a_minority_and_follows_a_majority() {
        let mut estimator = LatencyEstimator::<8>::default();
        assert_eq!(estimator.get_latency(), INITIAL_LATENCY);
        estimator.record(80 * MILLISECOND);
        assert_eq!(estimator.get_timeout(MILLISECOND), 90 * MILLISECOND);
        estimator = LatencyEstimator::with_latency(80 * MILLISECOND);
        for _ in 0..4 {
            estimator.record(5000 * MILLISECOND);
            assert_eq!(estimator.get_timeout(15 * MILLISECOND), 95 * MILLISECOND);
        }
        estimator.record(5000 * MILLISECOND);
        assert_eq!(estimator.get_latency(), 5000 * MILLISECOND);
    }

    #[test]
    fn threshold_grows_with_the_spread_and_not_with_an_outlier() {
        let compute_threshold_ms = |latencies_ms: &[u32]| {
            let latencies = latencies_ms.iter().map(|count| *count * MILLISECOND);
            compute_outlier_threshold(latencies, MILLISECOND).map(|time| time.as_millis())
        };
        assert_eq!(compute_threshold_ms(&[]), None);
        assert_eq!(compute_threshold_ms(&[80, 900]), Some(90));
        assert_eq!(compute_threshold_ms(&[79, 80, 80, 900, 900]), Some(90));
        assert_eq!(compute_threshold_ms(&[60, 70, 80, 90, 100]), Some(180));
    }
}
