//! Batches concurrent proposals into log entries (`journal/decisions/commit-batching.md`).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::applier::Raft;
use crate::batch_pacer::{BatchPacer, Pause, StartedBatch};
use crate::byte_window::ByteWindow;
use crate::commit::Committer;
use crate::error::{CallError, STOPPED_CAUSE};
use crate::proposal_queue::{
    LeaderScope, MAX_QUEUED_PROPOSALS, Proposal, ProposalClass, build_ended_term_error,
    submit_proposal,
};
use crate::rpc::AppliedBatch;
use crate::types::{COMMAND_OVERHEAD_BYTES, CommandBatch, LARGE_COMMAND_BYTES, has_large_command};

/// Of each class. A batch in each millisecond reaches it only if a commit takes 400 ms, and four
/// followers together stay below the leader's `MAX_REQUESTS_IN_FLIGHT`.
const MAX_BATCHES_IN_FLIGHT: usize = 400;
/// Once a large command is on its way, it has this many times `request_timeout`. Giving up would
/// waste its transfer, and its caller would send it again.
const LARGE_TIMEOUT_FACTOR: u32 = 4;

pub(crate) struct ProposalBatcher {
    pub committer: Committer,
    /// Indexed by `ProposalClass`. Weak, so that they close with the last handle of the replica.
    pub queues: [mpsc::WeakSender<Proposal>; 2],
    /// For this replica's large commands, of both classes.
    pub large_window: ByteWindow,
    pub request_timeout: Duration,
}

impl ProposalBatcher {
    pub async fn propose_commands(
        &self,
        class: ProposalClass,
        commands: Vec<Bytes>,
        scope: LeaderScope,
    ) -> Result<AppliedBatch, CallError> {
        let queue = (self.queues[class as usize].upgrade())
            .ok_or_else(|| CallError::Rejected(STOPPED_CAUSE.to_owned()))?;
        submit_proposal(&queue, commands, scope, self.request_timeout).await
    }

    /// Adds a follower's batch to the leader's own proposals, so that they share commits. Only the
    /// follower repeats it at another leader, since only it knows the batch's deadline.
    pub async fn commit_forwarded_batch(
        &self,
        raft: &Raft,
        class: ProposalClass,
        batch: CommandBatch,
    ) -> Result<AppliedBatch, CallError> {
        // Not from the status: followers learn of a new leader before their acknowledgements reach it.
        if !raft.is_leader() {
            return Err(CallError::Rejected(
                "the replica is not the leader".to_owned(),
            ));
        }
        if has_large_command(&batch.0) {
            // It has passed its own replica's window, and must not wait behind the leader's backlog.
            return self.committer.commit_locally(raft, batch).await;
        }
        self.propose_commands(class, Arc::unwrap_or_clone(batch.0), LeaderScope::OwnTerm)
            .await
    }

    /// Returns when `queue` is closed and every proposal has its result.
    pub async fn commit_proposals(
        &self,
        class: ProposalClass,
        mut queue: mpsc::Receiver<Proposal>,
    ) {
        let (mut batches, mut large_proposals) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut pacer = BatchPacer::new(class, Instant::now());
        let mut pause = pin!(Fuse::terminated());
        loop {
            let has_capacity = batches.len() < MAX_BATCHES_IN_FLIGHT
                && large_proposals.len() < MAX_QUEUED_PROPOSALS;
            tokio::select! {
                biased;
                Some(()) = batches.next() => {}
                Some(()) = large_proposals.next() => {}
                () = &mut pause, if !pause.is_terminated() => {}
                Some(first) = queue.recv(), if pause.is_terminated() && has_capacity => {
                    let (batch, is_full) = collect_batch(first, &mut queue, |proposal| {
                        large_proposals.push(self.commit_large_proposal(proposal));
                    });
                    if let Some(deadline) = batch.last().map(|proposal| proposal.deadline) {
                        let next_pause = pacer.record_batch(Instant::now(), &StartedBatch {
                            proposal_count: batch.len(),
                            command_count: batch.iter().map(|proposal| proposal.commands.len()).sum(),
                            is_full,
                            quorum_round_trip: self.committer.get_quorum_round_trip(),
                        });
                        let first_index = self.committer.get_next_index();
                        pause.set(self.wait_for_pause(next_pause, first_index).fuse());
                        batches.push(self.commit_batch(class, batch, deadline));
                    }
                }
                else => return,
            }
        }
    }

    /// The batch that the pause follows has an index of at least `first_index`.
    async fn wait_for_pause(&self, pause: Pause, first_index: u64) {
        if let Some(end) = pause.end {
            sleep_until(end).await;
        }
        if let Some(deadline) = pause.commit_deadline {
            let _ = timeout_at(deadline, self.committer.wait_for_commit(first_index)).await;
        }
    }

    async fn commit_batch(
        &self,
        class: ProposalClass,
        proposals: Vec<Proposal>,
        deadline: Instant,
    ) {
        match (self.committer.commit_proposals(class, &proposals, deadline)).await {
            Ok((scope, AppliedBatch { index, responses })) => {
                let mut responses = responses.into_iter();
                for proposal in proposals {
                    let result = match proposal.is_within(scope) {
                        true => Ok(AppliedBatch {
                            index,
                            responses: responses.by_ref().take(proposal.commands.len()).collect(),
                        }),
                        false => Err(build_ended_term_error()),
                    };
                    let _ = proposal.response.send(result);
                }
            }
            Err(error) => {
                for proposal in proposals {
                    let _ = proposal.response.send(Err(error.clone()));
                }
            }
        }
    }

    async fn commit_large_proposal(&self, proposal: Proposal) {
        let reservation = timeout_at(
            proposal.deadline,
            self.large_window.reserve(&proposal.commands),
        )
        .await;
        // After a suspension, the reservation can succeed although the deadline has passed.
        let now = Instant::now();
        if reservation.is_err() || proposal.deadline <= now {
            let _ = proposal.response.send(Err(build_expiry_error()));
            return;
        }
        let deadline = now + self.request_timeout * LARGE_TIMEOUT_FACTOR;
        self.commit_batch(ProposalClass::Live, vec![proposal], deadline)
            .await;
    }
}

fn build_expiry_error() -> CallError {
    CallError::Rejected("request_timeout passed while the command was queued".to_owned())
}

/// Takes the proposals that are already queued, and rejects those whose deadline has passed.
/// Also returns whether the batch reached its size limit.
fn collect_batch(
    first: Proposal,
    queue: &mut mpsc::Receiver<Proposal>,
    mut handle_large_proposal: impl FnMut(Proposal),
) -> (Vec<Proposal>, bool) {
    let now = Instant::now();
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for proposal in std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())) {
        if proposal.deadline <= now {
            let _ = proposal.response.send(Err(build_expiry_error()));
        } else if has_large_command(&proposal.commands) {
            handle_large_proposal(proposal);
        } else {
            let sizes = proposal
                .commands
                .iter()
                .map(|command| command.len() + COMMAND_OVERHEAD_BYTES);
            batch_bytes += sizes.sum::<usize>();
            batch.push(proposal);
            if batch_bytes >= LARGE_COMMAND_BYTES {
                return (batch, true);
            }
        }
    }
    (batch, false)
}
