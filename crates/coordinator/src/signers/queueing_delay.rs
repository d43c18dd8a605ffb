//! The delay of replies beyond their round trips. It is measured over all signers, because saturated
//! machines delay them together, and an idle signer has too few samples of its own.

use std::time::Duration;

use frostproof_flow::LatencyEstimator;

const WINDOW_SIZE: usize = 64;

pub struct QueueingDelay {
    estimator: LatencyEstimator<WINDOW_SIZE>,
    /// Since `ninth_decile` was computed.
    samples: Vec<Duration>,
    /// The median does not show a minority of saturated machines.
    ninth_decile: Duration,
}

impl Default for QueueingDelay {
    fn default() -> Self {
        Self {
            estimator: LatencyEstimator::with_latency(Duration::ZERO),
            samples: Vec::new(),
            ninth_decile: Duration::ZERO,
        }
    }
}

impl QueueingDelay {
    pub fn record(&mut self, delay: Duration) {
        self.estimator.record(delay);
        self.samples.push(delay);
        if self.samples.len() == WINDOW_SIZE {
            self.ninth_decile = *self.samples.select_nth_unstable(WINDOW_SIZE * 9 / 10).1;
            self.samples.clear();
        }
    }

    pub fn get_median(&self) -> Duration {
        self.estimator.get_latency()
    }

    /// A retry adds to the queueing, so it waits longer than an outlier takes to show. Slow members
    /// can raise the decile, so the median bounds it.
    pub fn get_margin(&self) -> Duration {
        let threshold = self.estimator.get_timeout(Duration::ZERO);
        (2 * self.ninth_decile).clamp(threshold, 4 * threshold) * 3 / 2
    }
}
