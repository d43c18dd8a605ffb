//! How long the calling thread waits for a CPU, from the scheduler statistics of Linux.

use std::time::Duration;

use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Totals since the start of a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ThreadTimes {
    running_ns: u64,
    /// The time in a run queue.
    waiting_ns: u64,
}

impl ThreadTimes {
    fn read_current() -> Option<Self> {
        Self::parse_schedstat(&std::fs::read_to_string("/proc/thread-self/schedstat").ok()?)
    }

    fn parse_schedstat(schedstat: &str) -> Option<Self> {
        let mut fields = schedstat.split_whitespace();
        Some(Self {
            running_ns: fields.next()?.parse().ok()?,
            waiting_ns: fields.next()?.parse().ok()?,
        })
    }

    /// Returns `None` on a kernel that keeps no statistics, which reports zeros.
    fn compute_wait_ratio(self, earlier: Self) -> Option<f64> {
        let running_ns = self.running_ns.checked_sub(earlier.running_ns)?;
        let waiting_ns = self.waiting_ns.checked_sub(earlier.waiting_ns)?;
        (running_ns > 0).then(|| waiting_ns as f64 / running_ns as f64)
    }
}

/// All calls must come from one thread.
pub(crate) struct ContentionMonitor {
    times: Option<ThreadTimes>,
    sampled_at: Instant,
    wait_ratio: Option<f64>,
}

impl ContentionMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            times: ThreadTimes::read_current(),
            sampled_at: now,
            wait_ratio: None,
        }
    }

    /// Returns the thread's waiting time divided by its running time, between the last two samples.
    pub fn measure_wait_ratio(&mut self, now: Instant) -> Option<f64> {
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            let earlier = std::mem::replace(&mut self.times, ThreadTimes::read_current());
            self.wait_ratio = (self.times.zip(earlier))
                .and_then(|(current, earlier)| current.compute_wait_ratio(earlier));
            self.sampled_at = now;
        }
        self.wait_ratio
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_ratio(earlier: &str, current: &str) -> Option<f64> {
        ThreadTimes::parse_schedstat(current)?
            .compute_wait_ratio(ThreadTimes::parse_schedstat(earlier)?)
    }

    #[test]
    fn divides_the_waiting_time_of_an_interval_by_its_running_time() {
        assert_eq!(compute_ratio("100 900 7\n", "500 1000 9\n"), Some(0.25));
    }

    #[test]
    fn missing_or_decreasing_statistics_give_no_ratio() {
        assert_eq!(compute_ratio("0 0 0\n", "0 0 0\n"), None);
        for current in ["", "500", "500 x 9", "50 1000 9", "500 100 9"] {
            assert_eq!(compute_ratio("100 900 7", current), None, "{current}");
        }
    }
}
