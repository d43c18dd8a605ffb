//! Decides whether one replica's delay stands out from the others'.

use std::time::Duration;

use frostproof_flow::compute_outlier_threshold;

use super::sample_window::WINDOW_DURATION;
use crate::heartbeat::HEARTBEAT_INTERVAL;

/// The delays are sampled once per heartbeat, so a smaller difference can be a rounding error.
pub(super) const OUTLIER_MARGIN: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);

/// An outlier also has twice the fastest delay, since delays vary widely when all are long.
pub(super) fn is_outlier(delay: Option<Duration>, others: &[Duration]) -> bool {
    let fastest = others.iter().copied().min().unwrap_or_default();
    let threshold = compute_outlier_threshold(others.iter().copied(), fastest + OUTLIER_MARGIN);
    (delay.zip(threshold)).is_some_and(|(delay, threshold)| delay > threshold)
}

#[derive(Default)]
pub(super) struct OutlierFilter {
    outlier_since: Option<Duration>,
    slow_until: Duration,
}

impl OutlierFilter {
    /// When all replicas slow down together, the first to notice is an outlier until the others'
    /// measurements arrive. So an outlier must last for a fifth of a window.
    pub fn record_delay(&mut self, now: Duration, delay: Option<Duration>, others: &[Duration]) {
        self.outlier_since = is_outlier(delay, others).then(|| self.outlier_since.unwrap_or(now));
        if (self.outlier_since).is_some_and(|since| now >= since + WINDOW_DURATION / 5) {
            self.slow_until = now + WINDOW_DURATION;
        }
    }

    /// Returns whether the delay was an outlier within the last window.
    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }
}
