//! Batches concurrent proposals into log entries, and sends each batch to the leader.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::ProposeError;
use crate::log::ENTRY_BATCH_BYTES;
use crate::node::{Node, Raft};
use crate::rpc::{AppliedBatch, CallError, Request, Response};
use crate::types::CommandBatch;

/// The largest command that `Replica::propose` accepts.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

pub(crate) const MAX_QUEUED_PROPOSALS: usize = 65_536;

const MAX_BATCH_COMMAND_COUNT: usize = 1024;

/// Proposals are batched only while this many batches are in flight, so batching adds no delay at
/// a low rate.
const MAX_BATCHES_IN_FLIGHT: usize = 4;

pub(crate) struct Proposal {
    pub command: Bytes,
    pub deadline: Instant,
    pub response: oneshot::Sender<Result<Bytes, ProposeError>>,
}

/// Returns when `queue` is closed and every proposal has its result.
pub(crate) async fn commit_proposals(node: &Node, mut queue: mpsc::Receiver<Proposal>) {
    let mut batches = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = batches.next() => {}
            Some(first) = queue.recv(), if batches.len() < MAX_BATCHES_IN_FLIGHT => {
                batches.push(commit_batch(node, collect_batch(first, &mut queue)));
            }
            else => return,
        }
    }
}

/// Takes the proposals that are already queued, and rejects those whose deadline has passed.
fn collect_batch(first: Proposal, queue: &mut mpsc::Receiver<Proposal>) -> Vec<Proposal> {
    let now = Instant::now();
    let mut batch = Vec::new();
    let mut batch_bytes = 0;
    for proposal in std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())) {
        if proposal.deadline <= now {
            let error = ProposeError::NotAccepted(
                "request_timeout passed while the command was queued".to_owned(),
            );
            let _ = proposal.response.send(Err(error));
            continue;
        }
        batch_bytes += proposal.command.len() as u64;
        batch.push(proposal);
        if batch_bytes >= ENTRY_BATCH_BYTES || batch.len() >= MAX_BATCH_COMMAND_COUNT {
            break;
        }
    }
    batch
}

async fn commit_batch(node: &Node, proposals: Vec<Proposal>) {
    let Some(deadline) = proposals.last().map(|proposal| proposal.deadline) else {
        return;
    };
    let (commands, senders): (Vec<_>, Vec<_>) = proposals
        .into_iter()
        .map(|proposal| (proposal.command, proposal.response))
        .unzip();
    let batch = CommandBatch(Arc::new(commands));
    let result = node
        .call_leader(deadline, |raft, leader_index| {
            commit_at(node, raft, leader_index, batch.clone())
        })
        .await;
    let error = match result {
        Ok(AppliedBatch { index, responses }) => {
            // The batch is committed, so it succeeds even if this replica lags past the deadline.
            let _ = timeout_at(deadline, node.storage.applier.wait_for_index(index)).await;
            for (sender, response) in senders.into_iter().zip(responses) {
                let _ = sender.send(Ok(response));
            }
            return;
        }
        Err(CallError::Rejected(cause)) => ProposeError::NotAccepted(cause),
        Err(CallError::Failed(cause)) => ProposeError::OutcomeUnknown(cause),
    };
    for sender in senders {
        let _ = sender.send(Err(error.clone()));
    }
}

async fn commit_at(
    node: &Node,
    raft: &Raft,
    leader_index: usize,
    batch: CommandBatch,
) -> Result<AppliedBatch, CallError> {
    let Some(leader) = node.network.0.get(&leader_index) else {
        return commit_locally(raft, batch).await;
    };
    match leader.send_request(Request::Propose(batch)).await? {
        Response::Applied(applied) => Ok(applied),
        _ => Err(CallError::from_unexpected_response()),
    }
}

pub(crate) async fn commit_locally(
    raft: &Raft,
    batch: CommandBatch,
) -> Result<AppliedBatch, CallError> {
    match raft.client_write(batch).await {
        Ok(response) => Ok(AppliedBatch {
            index: response.log_id.index,
            responses: response.data,
        }),
        // openraft returns this error only before the entry is appended.
        Err(RaftError::APIError(ClientWriteError::ForwardToLeader(error))) => {
            Err(CallError::Rejected(error.to_string()))
        }
        Err(error) => Err(CallError::Failed(error.to_string())),
    }
}
