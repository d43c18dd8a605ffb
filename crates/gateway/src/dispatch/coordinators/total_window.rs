//! Limits the requests in flight over all coordinators.
//!
//! Coordinators share the signers, so none of them can tell how much the cluster should hold. More
//! than this would only queue at the signers, where timeouts repeat the work (`journal/overload.md`).

use std::time::Duration;

/// One group may take a third, which holds a release and keeps its members busy over a long round trip.
const MIN_REQUEST_COUNT: usize = 2048;
/// The window holds the results of this long. So it grows while latencies are shorter (Little's law).
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct TotalWindow {
    period_index: u128,
    /// Of the previous period and of the current one.
    result_counts: [usize; 2],
}

impl TotalWindow {
    pub(super) fn record_result(&mut self, now: Duration) {
        let period_index = now.as_millis() / PERIOD.as_millis();
        self.result_counts = match period_index - self.period_index {
            0 => [self.result_counts[0], self.result_counts[1] + 1],
            1 => [self.result_counts[1], 1],
            _ => [0, 1],
        };
        self.period_index = period_index;
    }

    pub(super) fn get_request_count(&self) -> usize {
        self.result_counts
            .into_iter()
            .fold(MIN_REQUEST_COUNT, usize::max)
    }
}
