//! Directs a call to the current leader, and repeats it after a leader change.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::applier::Raft;
use crate::error::CallError;
use crate::status::Status;

pub(crate) const LEADER_RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(crate) struct LeaderRouter {
    /// Set after the boot gate.
    raft: Arc<OnceLock<Raft>>,
    status: watch::Receiver<Status>,
}

impl LeaderRouter {
    pub fn new(raft: Arc<OnceLock<Raft>>, status: watch::Receiver<Status>) -> Self {
        Self { raft, status }
    }

    pub fn get_raft(&self) -> Option<&Raft> {
        self.raft.get()
    }

    pub fn is_leading(&self) -> bool {
        self.status.borrow().leading_term.is_some()
    }

    /// Calls `attempt` with the current leader's index until it succeeds or `deadline` passes.
    ///
    /// Returns `CallError::Rejected` only if no attempt can have had an effect.
    pub async fn call_leader<'a, T, F>(
        &'a self,
        deadline: Instant,
        attempt: impl Fn(&'a Raft, usize) -> F,
    ) -> Result<T, CallError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        let mut status = self.status.clone();
        let mut may_have_effect = false;
        loop {
            let Status {
                leader_index,
                term,
                gate,
                ..
            } = status.borrow_and_update().clone();
            let result = match (self.raft.get(), leader_index) {
                (None, _) => Err(CallError::Rejected(format!(
                    "the boot gate is closed: {gate}"
                ))),
                (_, None) => Err(CallError::Rejected("no leader is known".to_owned())),
                (Some(raft), Some(leader_index)) => tokio::select! {
                    biased;
                    result = attempt(raft, leader_index) => result,
                    () = status.wait_for(|status| status.term != term).map(drop) => {
                        status.mark_changed();
                        Err(CallError::Failed("the leader changed".to_owned()))
                    }
                    () = sleep_until(deadline) => Err(CallError::Failed("request_timeout passed".to_owned())),
                },
            };
            let error = match result {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            may_have_effect |= matches!(error, CallError::Failed(_));
            let _ = timeout(LEADER_RETRY_DELAY, status.changed()).await;
            if Instant::now() >= deadline {
                return Err(if may_have_effect {
                    CallError::Failed(error.to_string())
                } else {
                    error
                });
            }
        }
    }
}
