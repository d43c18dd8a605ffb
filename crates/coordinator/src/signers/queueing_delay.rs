//! The delay of replies beyond their round trips. It is measured over all signers, because saturated
//! machines delay them together, and an idle signer has too few samples of its own.

use std::time::Duration;

use frostproof_flow::LatencyEstimator;

const WINDOW_SIZE: usize = 64;
/// The margin is this multiple of the median if the delays are exponential.
const MARGIN_FACTOR: u32 = 12;
/// A slower cluster has lost the request to the gateway's lease.
const MAX_CONFIRMED_MARGIN: Duration = Duration::from_secs(10);

pub struct QueueingDelay {
    estimator: LatencyEstimator<WINDOW_SIZE>,
    /// The shares of one attempt replace most of its samples.
    latest: LatencyEstimator,
    /// Since `ninth_decile` was computed.
    samples: Vec<Duration>,
    /// The median does not show a minority of saturated machines.
    ninth_decile: Duration,
}

impl Default for QueueingDelay {
    fn default() -> Self {
        Self {
            estimator: LatencyEstimator::with_latency(Duration::ZERO),
            latest: LatencyEstimator::with_latency(Duration::ZERO),
            samples: Vec::new(),
            ninth_decile: Duration::ZERO,
        }
    }
}

impl QueueingDelay {
    pub fn record(&mut self, delay: Duration) {
        self.estimator.record(delay);
        self.latest.record(delay);
        self.samples.push(delay);
        if self.samples.len() == WINDOW_SIZE {
            self.ninth_decile = *self.samples.select_nth_unstable(WINDOW_SIZE * 9 / 10).1;
            self.samples.clear();
        }
    }

    /// Returns the median, or more if the tail is longer than that of exponential delays.
    pub fn get_delay(&self) -> Duration {
        (self.estimator.get_latency()).max(self.get_margin() / MARGIN_FACTOR)
    }

    /// A retry adds to the queueing, so it waits longer than an outlier takes to show. Slow members
    /// can raise the decile, so the median bounds it.
    pub fn get_margin(&self) -> Duration {
        let threshold = self.estimator.get_timeout(Duration::ZERO);
        (2 * self.ninth_decile).clamp(threshold, 4 * threshold) * 3 / 2
    }

    /// Returns the margin as far as the latest replies confirm it. Without load, the window keeps
    /// the samples of an overload long after its end.
    pub fn get_confirmed_margin(&self) -> Duration {
        // The median of so few samples may be a third of the true one.
        (self.get_margin())
            .min(self.latest.get_latency() * 3 * MARGIN_FACTOR)
            .min(MAX_CONFIRMED_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minority_of_saturated_machines_raises_the_delay() {
        let [uniform_delay, skewed_delay] = [2, 100].map(|max_delay_ms| {
            let mut delay = QueueingDelay::default();
            for delay_ms in [0, 1, 1, 2, max_delay_ms].repeat(WINDOW_SIZE) {
                delay.record(Duration::from_millis(delay_ms));
            }
            delay.get_delay()
        });
        assert!(
            uniform_delay < Duration::from_millis(2),
            "{uniform_delay:?}"
        );
        assert!(skewed_delay > Duration::from_millis(5), "{skewed_delay:?}");
    }

    #[test]
    fn prompt_shares_of_one_attempt_end_the_confirmed_margin_of_an_overload() {
        let mut delay = QueueingDelay::default();
        (0..WINDOW_SIZE).for_each(|_| delay.record(Duration::from_secs(2)));
        let margin = delay.get_margin();
        assert!(margin > Duration::from_secs(2));
        assert_eq!(delay.get_confirmed_margin(), margin);
        (0..5).for_each(|_| delay.record(Duration::from_millis(1)));
        assert_eq!(delay.get_margin(), margin);
        assert!(delay.get_confirmed_margin() < Duration::from_millis(50));
    }
}
