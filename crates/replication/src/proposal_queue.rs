//! The queues through which callers pass commands to the replica's thread.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::error::{CallError, STOPPED_CAUSE, describe_send_error};
use crate::rpc::AppliedBatch;

pub(crate) const MAX_QUEUED_PROPOSALS: usize = 65_536;

/// Each class has its own queue, its own log entries and its own connection to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalClass {
    Live,
    /// May wait some milliseconds for others to share its commit. The caller limits the bytes that
    /// it has in flight, since a live entry waits for those that precede it in the log.
    Backfill,
}

/// Which leaders may commit a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderScope {
    /// The proposal is forwarded to the leader, and repeated at each new one.
    AnyLeader,
    /// It fails once this replica's current leadership ends. A leader that resumes from a suspension
    /// would otherwise pass outdated commands to its successor.
    OwnTerm,
}

/// The result of a proposal.
#[derive(Debug)]
pub struct Committed<Response = Bytes> {
    /// One for each command.
    pub responses: Vec<Response>,
    /// Whether the local state holds the commands, and so is as current as after a read barrier that
    /// began with the proposal. False only on a replica that lagged for the whole `request_timeout`.
    pub is_applied: bool,
}

/// Commands that are committed together, in one entry.
pub(crate) struct Proposal {
    pub commands: Vec<Bytes>,
    pub scope: LeaderScope,
    pub deadline: Instant,
    pub response: oneshot::Sender<Result<AppliedBatch, CallError>>,
}

impl Proposal {
    /// Returns whether a leader of `scope` may commit this proposal.
    pub fn is_within(&self, scope: LeaderScope) -> bool {
        self.scope == LeaderScope::AnyLeader || scope == LeaderScope::OwnTerm
    }
}

/// An attempt before the end of the term may have appended the commands.
pub(crate) fn build_ended_term_error() -> CallError {
    CallError::Failed("the replica's leadership has ended".to_owned())
}

/// Queues `commands` and waits until they are committed.
pub(crate) async fn submit_proposal(
    queue: &mpsc::Sender<Proposal>,
    commands: Vec<Bytes>,
    scope: LeaderScope,
    request_timeout: Duration,
) -> Result<AppliedBatch, CallError> {
    let (response, receiver) = oneshot::channel();
    let proposal = Proposal {
        commands,
        scope,
        deadline: Instant::now() + request_timeout,
        response,
    };
    (queue.try_send(proposal)).map_err(|error| CallError::Rejected(describe_send_error(&error)))?;
    (receiver.await).unwrap_or_else(|_| Err(CallError::Failed(STOPPED_CAUSE.to_owned())))
}
