//! The least time between two batches under sustained high load (`journal/gateway-capacity.md`).
//!
//! A commit costs each replica five wake-ups and an fdatasync, whatever it holds. Completions alone
//! start one as often as the disks allow, which takes a third of the gateways' CPU time.

use std::time::Duration;

use tokio::time::Instant;

/// Long enough that a burst of a few hundred requests is no sustained load.
const SAMPLE_PERIOD: Duration = Duration::from_millis(500);
/// The interval grows by one tick of the timer, a millisecond, for each multiple of this rate. Below
/// it, a tick would merge fewer than five commands.
const COMMANDS_PER_S_PER_TICK: f64 = 5000.0;
/// A longer interval saves little more, and every request waits for two commits.
const MAX_INTERVAL: Duration = Duration::from_millis(3);

pub(crate) struct CommitInterval {
    sampled_at: Instant,
    applied_command_count: u64,
    interval: Duration,
}

impl CommitInterval {
    pub fn new(now: Instant) -> Self {
        Self {
            sampled_at: now,
            applied_command_count: 0,
            interval: Duration::ZERO,
        }
    }

    /// `applied_command_count` covers all replicas' commands, so followers see the leader's load.
    pub fn update_interval(&mut self, now: Instant, applied_command_count: u64) -> Duration {
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLE_PERIOD {
            let rate =
                (applied_command_count - self.applied_command_count) as f64 / elapsed.as_secs_f64();
            *self = Self {
                sampled_at: now,
                applied_command_count,
                interval: Duration::from_millis((rate / COMMANDS_PER_S_PER_TICK) as u64)
                    .min(MAX_INTERVAL),
            };
        }
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_applies_only_during_sustained_high_load() {
        let (mut now, mut total_count) = (Instant::now(), 0);
        let mut interval = CommitInterval::new(now);
        for (elapsed_ms, command_count, expected_ms) in [
            (500, 1000, 0),
            (10, 1000, 0),
            (490, 1000, 0),
            (500, 5000, 2),
            (500, 50_000, 3),
            (60_000, 10_000, 0),
        ] {
            now += Duration::from_millis(elapsed_ms);
            total_count += command_count;
            assert_eq!(
                interval.update_interval(now, total_count),
                Duration::from_millis(expected_ms)
            );
        }
    }
}
