//! Holds prepared packages while others are being prepared, so that a signer gets all of its
//! packages in one write (journal/batching.md). A lone package waits for nothing.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use super::Coordinator;
use crate::PreparedRound;

const MAX_HOLD_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct PackageBatch {
    /// By round counter.
    packages: BTreeMap<u64, Arc<PreparedRound>>,
    pub deadline: Option<Duration>,
}

impl PackageBatch {
    pub fn push_package(&mut self, now: Duration, round_counter: u64, round: Arc<PreparedRound>) {
        self.packages.insert(round_counter, round);
        self.deadline.get_or_insert(now + MAX_HOLD_TIME);
    }
}

impl Coordinator {
    pub(super) fn is_batch_due(&self, now: Duration) -> bool {
        (self.batch.deadline).is_some_and(|deadline| self.preparing_count == 0 || deadline <= now)
    }

    pub(super) fn send_batch(&mut self, now: Duration) {
        self.batch.deadline = None;
        for (round_counter, prepared) in mem::take(&mut self.batch.packages) {
            self.send_package(now, round_counter, prepared);
        }
    }
}
