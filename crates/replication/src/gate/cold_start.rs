//! Rule G7: a start without a running peer waits for the witnesses, and no start by a sweep proceeds
//! with a log that lacks one of their checkpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::history::History;
use crate::status::GateState;
use crate::witnesses::{WitnessObjection, Witnesses};

pub(crate) struct ColdStart {
    witnesses: Option<Arc<dyn Witnesses>>,
    /// By an operator, for this start.
    is_wait_skipped: AtomicBool,
}

impl ColdStart {
    pub fn new(witnesses: Option<Arc<dyn Witnesses>>) -> Self {
        Self {
            witnesses,
            is_wait_skipped: AtomicBool::new(false),
        }
    }

    pub fn skip_wait(&self) {
        tracing::warn!("an operator ended the wait for witnesses");
        self.is_wait_skipped.store(true, Ordering::Relaxed);
    }

    /// Like `check_history` without a running peer, and does not end its wait without a report.
    pub fn check_restored_history(&self, history: &History, serial: u64) -> Result<(), GateState> {
        // In this order, so that each report that ends the wait is checked.
        let reports = (self.witnesses.as_ref())
            .filter(|_| !self.is_wait_skipped.load(Ordering::Relaxed))
            .map_or(Ok(()), |witnesses| witnesses.check_edition_reports());
        let result = self.check_history(history, serial, false);
        match (reports, result) {
            (Err(cause), Ok(()) | Err(GateState::WaitingForWitnesses { .. })) => {
                Err(GateState::WaitingForWitnesses { cause })
            }
            (_, result) => result,
        }
    }

    /// `history` and `serial` are those of the highest log. With `is_warm`, only the reports that have arrived count.
    pub fn check_history(
        &self,
        history: &History,
        serial: u64,
        is_warm: bool,
    ) -> Result<(), GateState> {
        let Some(witnesses) = &self.witnesses else {
            return Ok(());
        };
        let must_wait = !is_warm && !self.is_wait_skipped.load(Ordering::Relaxed);
        match witnesses.check_cold_start(history, serial) {
            Err(WitnessObjection::RolledBack(cause)) => Err(GateState::RolledBack { cause }),
            Err(WitnessObjection::Waiting(cause)) if must_wait => {
                Err(GateState::WaitingForWitnesses { cause })
            }
            _ => Ok(()),
        }
    }
}
