//! A witness whose checkpoint the test sets.

use frostproof_replication::{History, LogPosition, WitnessObjection, Witnesses};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Holds the checkpoint that the test has stored.
#[derive(Debug, Default)]
pub struct TestWitness {
    pub checkpoint: Mutex<Option<LogPosition>>,
    /// Cancelled at the check that lets a leader promote its learners.
    pub promotion: CancellationToken,
}

impl Witnesses for TestWitness {
    fn check_cold_start(&self, history: &History, _: u64) -> Result<(), WitnessObjection> {
        match *self.checkpoint.lock() {
            None => Err(WitnessObjection::Waiting("no report".to_owned())),
            Some(stored) if history.contains_position(stored.term_id, stored.index) => Ok(()),
            Some(_) => Err(WitnessObjection::RolledBack(
                "a later checkpoint".to_owned(),
            )),
        }
    }

    fn check_edition_reports(&self) -> Result<(), String> {
        Ok(())
    }

    fn get_reported_incarnation(&self) -> Result<u64, String> {
        Ok(0)
    }

    fn has_member_checkpoints(&self) -> bool {
        false
    }

    fn is_witnessed(&self, _: &History, index: u64) -> bool {
        let is_witnessed = self
            .checkpoint
            .lock()
            .is_some_and(|stored| stored.index >= index);
        if is_witnessed {
            self.promotion.cancel();
        }
        is_witnessed
    }
}
