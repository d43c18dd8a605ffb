//! When this process applied recent cancellations, by its monotonic clock. That orders them against
//! the start of a client's retry without any wall clock. It is no part of the replicated state.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;

use crate::StoreReader;

const MAX_CANCELLATION_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug)]
pub struct CancellationAge {
    /// The cancellation was committed at least this long ago.
    pub min_age: Duration,
    /// If `min_age` is less than this, it is the time since this replica applied the cancellation.
    pub history_duration: Duration,
}

pub(crate) struct CancellationHistory {
    /// By the request's sequence.
    applied_at: HashMap<u64, Instant>,
    /// The keys of `applied_at`, oldest first.
    sequences: VecDeque<u64>,
    /// Each cancellation that `applied_at` lacks was applied before this instant.
    started_at: Instant,
}

impl Default for CancellationHistory {
    fn default() -> Self {
        Self {
            applied_at: HashMap::default(),
            sequences: VecDeque::new(),
            started_at: Instant::now(),
        }
    }
}

impl CancellationHistory {
    pub(crate) fn record_cancellation(&mut self, sequence: u64, now: Instant) {
        if self.sequences.len() == MAX_CANCELLATION_COUNT
            && let Some(oldest) = self.sequences.pop_front()
            && let Some(applied_at) = self.applied_at.remove(&oldest)
        {
            self.started_at = applied_at;
        }
        self.sequences.push_back(sequence);
        self.applied_at.insert(sequence, now);
    }

    fn get_age(&self, sequence: u64, now: Instant) -> CancellationAge {
        CancellationAge {
            min_age: now - *self.applied_at.get(&sequence).unwrap_or(&self.started_at),
            history_duration: now - self.started_at,
        }
    }
}

impl StoreReader {
    /// The request at `sequence` must be cancelled.
    pub fn get_cancellation_age(&self, sequence: u64) -> CancellationAge {
        let working_set = self.lock();
        let mut age = working_set.cancellations.get_age(sequence, Instant::now());
        // The backend has an outcome before the working set does.
        if sequence >= working_set.totals.accepted_count
            || working_set.pending_order.contains_key(&sequence)
        {
            age.min_age = Duration::ZERO;
        }
        age
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_overstates_no_age() {
        let mut history = CancellationHistory::default();
        let started_at = history.started_at;
        let count = MAX_CANCELLATION_COUNT as u64 + 2;
        for sequence in 1..=count {
            history.record_cancellation(sequence, started_at + Duration::from_secs(sequence));
        }
        assert_eq!(history.applied_at.len(), MAX_CANCELLATION_COUNT);
        for (sequence, expected_age_s) in [(1, count - 2), (3, count - 3), (count, 0)] {
            let age = history.get_age(sequence, started_at + Duration::from_secs(count));
            assert_eq!(age.min_age.as_secs(), expected_age_s);
            assert_eq!(age.history_duration.as_secs(), count - 2);
        }
    }
}
