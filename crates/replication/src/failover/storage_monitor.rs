//! Measures this replica's log and state machine from outside, so that a blocked one shows too.

use std::collections::VecDeque;
use std::time::Duration;

use super::sample_window::{SampleWindow, WINDOW_SIZE};

#[derive(Clone, Copy, Default)]
pub(super) struct StorageSample {
    /// Entries below this index are applied.
    pub applied_end_index: u64,
    /// The age of the running write to the log, or zero.
    pub write_age: Duration,
    /// Of the last finished write, however long ago.
    pub last_write_duration: Duration,
    pub is_blocked: bool,
}

#[derive(Default)]
pub(super) struct StorageMonitor {
    /// Commit indexes that are not applied yet, each with the time at which it became known.
    unapplied_commits: VecDeque<(u64, Duration)>,
    last_write_age: Duration,
    /// Of the write that directly preceded the running one, or zero.
    previous_write_duration: Duration,
    delays: SampleWindow<Duration>,
}

impl StorageMonitor {
    /// `committed_end_index` is the highest of all replicas, so the delay includes the time that
    /// entries take to get here.
    pub fn record_sample(
        &mut self,
        now: Duration,
        sample: StorageSample,
        committed_end_index: u64,
    ) {
        if self.unapplied_commits.len() < WINDOW_SIZE {
            self.unapplied_commits.push_back((committed_end_index, now));
        }
        (self.unapplied_commits).retain(|(end_index, _)| *end_index > sample.applied_end_index);
        // Each write of a slow disk starts with an age of zero, which must not count as fast.
        if sample.write_age.is_zero() {
            self.previous_write_duration = Duration::ZERO;
        } else if sample.write_age < self.last_write_age {
            self.previous_write_duration = self.last_write_age;
        }
        self.last_write_age = sample.write_age;
        let write_delay = sample.write_age.max(self.previous_write_duration);
        (self.delays).push(self.get_apply_lag(now).max(write_delay));
    }

    /// Returns for how long the oldest unapplied commit has been known.
    pub fn get_apply_lag(&self, now: Duration) -> Duration {
        (self.unapplied_commits.front()).map_or(Duration::ZERO, |(_, at)| now - *at)
    }

    pub fn get_delay(&self) -> Option<Duration> {
        self.delays.get_percentile(50)
    }
}
