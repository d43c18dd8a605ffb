//! The header by which `sign --retry-refused` orders a cancellation against its own start, without
//! any wall clock.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use axum::http::HeaderValue;
use frostproof_store::CancellationAge;
use tokio::time::{Instant, sleep};

use crate::CommandLog;

pub(crate) const CANCELLATION_AGE_HEADER: &str = "frostproof-cancellation-age";

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Outlasts an election.
const MAX_UNREADY_DURATION: Duration = Duration::from_secs(3);

/// After a restart or an outage, a gateway applies cancellations long after their commit.
#[derive(Default)]
pub(crate) struct ReadinessMonitor {
    /// The first and the last check that found the gateway ready, since its last outage.
    ready_period: Mutex<Option<(Instant, Instant)>>,
}

impl ReadinessMonitor {
    /// The monitor's task ends with the last reference to the monitor.
    pub fn start(log: Arc<dyn CommandLog>) -> Arc<Self> {
        let monitor = Arc::new(Self::default());
        let reference = Arc::downgrade(&monitor);
        tokio::spawn(async move {
            while let Some(monitor) = reference.upgrade() {
                if log.get_status().is_ready() {
                    monitor.record_readiness(Instant::now());
                }
                sleep(CHECK_INTERVAL).await;
            }
        });
        monitor
    }

    /// Returns the least age of the cancellation, and for how long this gateway has applied
    /// cancellations without delay, in milliseconds.
    pub fn format_age(&self, age: CancellationAge) -> HeaderValue {
        let now = Instant::now();
        let observed = age.history_duration.min(now - self.get_ready_since(now));
        let text = format!("{} {}", age.min_age.as_millis(), observed.as_millis());
        text.try_into().expect("digits are a valid header value")
    }

    fn record_readiness(&self, now: Instant) {
        let ready_since = self.get_ready_since(now);
        *self.lock_ready_period() = Some((ready_since, now));
    }

    fn get_ready_since(&self, now: Instant) -> Instant {
        match *self.lock_ready_period() {
            Some((first, last)) if now - last <= MAX_UNREADY_DURATION => first,
            _ => now,
        }
    }

    fn lock_ready_period(&self) -> MutexGuard<'_, Option<(Instant, Instant)>> {
        (self.ready_period.lock()).expect("readiness lock is poisoned")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_restarts_the_ready_period_and_an_election_does_not() {
        let (monitor, started_at) = (ReadinessMonitor::default(), Instant::now());
        let get_instant = |seconds| started_at + Duration::from_secs(seconds);
        for (now_s, expected_s) in [(1, 1), (3, 1), (5, 1), (9, 9), (10, 9)] {
            let now = get_instant(now_s);
            assert_eq!(monitor.get_ready_since(now), get_instant(expected_s));
            monitor.record_readiness(now);
        }
    }
}
