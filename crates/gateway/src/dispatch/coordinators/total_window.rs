//! Limits the requests in flight over all coordinators.
//!
//! Coordinators share the signers, so none of them can tell how much the cluster should hold. More
//! than this would only queue at the signers, where timeouts repeat the work (`journal/decisions/overload.md`).

use std::time::Duration;

/// One group may take a third, which holds a release and keeps its members busy over a long round trip.
const MIN_REQUEST_COUNT: usize = 2048;
/// The window holds the results of at least this long. So it grows while latencies are shorter (Little's law).
const MIN_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(in crate::dispatch) struct TotalWindow {
    period_started_at: Duration,
    /// Of the previous period and of the current one.
    result_counts: [usize; 2],
}

impl TotalWindow {
    /// `signing_time` is the latency without queueing, as far as it is known.
    pub fn record_result(&mut self, now: Duration, signing_time: Duration) {
        let (period, elapsed) = (
            MIN_PERIOD.max(2 * signing_time),
            now - self.period_started_at,
        );
        if elapsed >= 2 * period {
            (self.period_started_at, self.result_counts) = (now, [0, 0]);
        } else if elapsed >= period {
            self.period_started_at += period;
            self.result_counts = [self.result_counts[1], 0];
        }
        self.result_counts[1] += 1;
    }

    pub fn get_request_count(&self) -> usize {
        self.result_counts
            .into_iter()
            .fold(MIN_REQUEST_COUNT, usize::max)
    }
}
