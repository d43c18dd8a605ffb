//! Batches concurrent proposals into log entries, and sends each batch to the leader.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::applier::Raft;
use crate::cpu_contention::ContentionMonitor;
use crate::log::ENTRY_BATCH_BYTES;
use crate::node::Node;
use crate::pacer::Pacer;
use crate::replica::{STOPPED_CAUSE, describe_send_error};
use crate::rpc::{AppliedBatch, CallError, Request, Response};
use crate::types::CommandBatch;

/// The largest command that `Replica::propose` accepts.
pub const MAX_COMMAND_BYTES: usize = 9 << 20;

pub(crate) const MAX_QUEUED_PROPOSALS: usize = 65_536;

const MAX_BATCH_COMMAND_COUNT: usize = 1024;

/// A follower's batch is in flight for two round trips and a pause of the leader's pacer. This many
/// cover 64 ms at one batch per millisecond.
const MAX_BATCHES_IN_FLIGHT: usize = 64;

/// Commands that are committed together, in one entry.
pub(crate) struct Proposal {
    pub commands: Vec<Bytes>,
    pub deadline: Instant,
    pub response: oneshot::Sender<Result<AppliedBatch, CallError>>,
}

/// Queues `commands` and waits until they are committed.
pub(crate) async fn submit_proposal(
    queue: &mpsc::Sender<Proposal>,
    commands: Vec<Bytes>,
    request_timeout: Duration,
) -> Result<AppliedBatch, CallError> {
    let (response, receiver) = oneshot::channel();
    let proposal = Proposal {
        commands,
        deadline: Instant::now() + request_timeout,
        response,
    };
    (queue.try_send(proposal)).map_err(|error| CallError::Rejected(describe_send_error(&error)))?;
    (receiver.await).unwrap_or_else(|_| Err(CallError::Failed(STOPPED_CAUSE.to_owned())))
}

/// Adds a follower's batch to the leader's own proposals, so that they share commits.
pub(crate) async fn commit_forwarded_batch(
    node: &Node,
    batch: CommandBatch,
) -> Result<AppliedBatch, CallError> {
    let queue = (node.proposals.upgrade().filter(|_| is_leader(node)))
        .ok_or_else(|| CallError::Rejected("the replica is not the leader".to_owned()))?;
    let commands = Arc::unwrap_or_clone(batch.0);
    submit_proposal(&queue, commands, node.config.settings.request_timeout).await
}

fn is_leader(node: &Node) -> bool {
    // Not from the status: followers learn of a new leader before their acknowledgements reach it.
    node.raft.get().is_some_and(Raft::is_leader)
}

/// Returns when `queue` is closed and every proposal has its result.
pub(crate) async fn commit_proposals(node: &Node, mut queue: mpsc::Receiver<Proposal>) {
    let mut batches = FuturesUnordered::new();
    let mut pacer = Pacer::new(Instant::now());
    let mut contention = ContentionMonitor::new(Instant::now());
    let mut timer = pin!(sleep_until(Instant::now()));
    let mut is_paused = false;
    loop {
        tokio::select! {
            biased;
            Some(()) = batches.next() => {}
            () = &mut timer, if is_paused => is_paused = false,
            Some(first) = queue.recv(), if !is_paused && batches.len() < MAX_BATCHES_IN_FLIGHT => {
                let (batch, is_full) = collect_batch(first, &mut queue);
                let applied_count = node.storage.applier.get_applied_command_count();
                let now = Instant::now();
                let next_start = pacer.record_batch(now, applied_count, is_leader(node), || {
                    contention.measure_wait_ratio(now)
                });
                if let Some(next_start) = next_start.filter(|_| !is_full) {
                    timer.as_mut().reset(next_start);
                    is_paused = true;
                }
                batches.push(commit_batch(node, batch));
            }
            else => return,
        }
    }
}

/// Takes the proposals that are already queued, and rejects those whose deadline has passed.
/// Also returns whether the batch reached a size limit.
fn collect_batch(first: Proposal, queue: &mut mpsc::Receiver<Proposal>) -> (Vec<Proposal>, bool) {
    let now = Instant::now();
    let mut batch = Vec::new();
    let (mut batch_bytes, mut command_count) = (0, 0);
    for proposal in std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())) {
        if proposal.deadline <= now {
            let cause = "request_timeout passed while the command was queued";
            let _ = (proposal.response).send(Err(CallError::Rejected(cause.to_owned())));
            continue;
        }
        batch_bytes += proposal.commands.iter().map(Bytes::len).sum::<usize>();
        command_count += proposal.commands.len();
        batch.push(proposal);
        if batch_bytes as u64 >= ENTRY_BATCH_BYTES || command_count >= MAX_BATCH_COMMAND_COUNT {
            return (batch, true);
        }
    }
    (batch, false)
}

async fn commit_batch(node: &Node, proposals: Vec<Proposal>) {
    let Some(deadline) = proposals.last().map(|proposal| proposal.deadline) else {
        return;
    };
    let mut commands = Vec::with_capacity(proposals.len());
    let mut senders = Vec::with_capacity(proposals.len());
    for proposal in proposals {
        senders.push((proposal.response, proposal.commands.len()));
        commands.extend(proposal.commands);
    }
    let batch = CommandBatch(Arc::new(commands));
    let result = node
        .call_leader(deadline, |raft, leader_index| {
            commit_at(node, raft, leader_index, batch.clone())
        })
        .await;
    match result {
        Ok(AppliedBatch { index, responses }) => {
            // The batch is committed, so it succeeds even if this replica lags past the deadline.
            let _ = timeout_at(deadline, node.storage.applier.wait_for_index(index)).await;
            let mut responses = responses.into_iter();
            for (sender, command_count) in senders {
                let responses = responses.by_ref().take(command_count).collect();
                let _ = sender.send(Ok(AppliedBatch { index, responses }));
            }
        }
        Err(error) => {
            for (sender, _) in senders {
                let _ = sender.send(Err(error.clone()));
            }
        }
    }
}

async fn commit_at(
    node: &Node,
    raft: &Raft,
    leader_index: usize,
    batch: CommandBatch,
) -> Result<AppliedBatch, CallError> {
    let Some(leader) = node.peers.get_member(leader_index) else {
        node.storage.check_free_space()?;
        return commit_locally(raft, batch).await;
    };
    match leader.data.send_request(Request::Propose(batch)).await? {
        Response::Applied(applied) => Ok(applied),
        _ => Err(CallError::from_unexpected_response()),
    }
}

async fn commit_locally(raft: &Raft, batch: CommandBatch) -> Result<AppliedBatch, CallError> {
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
