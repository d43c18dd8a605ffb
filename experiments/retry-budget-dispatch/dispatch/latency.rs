//! The expected time from dispatch to result, and the timeouts that follow from it.

use std::{collections::HashMap, time::Duration};

use frostproof_protocol::Name;

const INITIAL_LATENCY: Duration = Duration::from_millis(100);
const SLACK: Duration = Duration::from_millis(10);
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// A coordinator sends the payload to t members, at an assumed 100 MB/s in all.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(100);

#[derive(Default)]
pub(super) struct LatencyEstimator {
    overall: Option<Duration>,
    groups: HashMap<Name, Duration>,
}

impl LatencyEstimator {
    pub(super) fn record_latency(&mut self, group: &Name, latency: Duration) {
        let overall = self.overall.get_or_insert(latency);
        // The cap keeps one very distant group from delaying the retries of all the others.
        *overall = (*overall * 63 + latency.min(*overall * 2 + SLACK)) / 64;
        let average = self.groups.entry(group.clone()).or_insert(latency);
        *average = (*average * 7 + latency) / 8;
    }

    /// A later result took more than one attempt, or its coordinator is slow.
    pub(super) fn get_late_threshold(&self, group: &Name, size_bytes: usize) -> Duration {
        self.get_expected_latency(group, size_bytes) * 3 / 2 + SLACK
    }

    /// A slower result is normal for one request, but not for most of a coordinator's.
    pub(super) fn get_slow_threshold(&self, group: &Name, size_bytes: usize) -> Duration {
        self.get_expected_latency(group, size_bytes) * 17 / 16 + SLACK
    }

    /// Leaves the coordinator time for two attempts, and doubles with each earlier dispatch.
    pub(super) fn get_timeout(
        &self,
        group: &Name,
        size_bytes: usize,
        earlier_dispatch_count: u32,
    ) -> Duration {
        let timeout = (self.get_expected_latency(group, size_bytes) * 3 + SLACK).max(MIN_TIMEOUT);
        (timeout * (1 << earlier_dispatch_count.min(8))).min(MAX_BACKOFF)
    }

    fn get_expected_latency(&self, group: &Name, size_bytes: usize) -> Duration {
        let latency = self
            .overall
            .max(self.groups.get(group).copied())
            .unwrap_or(INITIAL_LATENCY);
        latency + TRANSFER_TIME_PER_BYTE * u32::try_from(size_bytes).unwrap_or(u32::MAX)
    }
}
