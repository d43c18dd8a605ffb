//! Batches concurrent proposals into log entries (`journal/commit-batching.md`).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::applier::{Applier, Raft};
use crate::byte_window::ByteWindow;
use crate::commit::Committer;
use crate::commit_interval::CommitInterval;
use crate::error::{CallError, STOPPED_CAUSE};
use crate::leader_router::LeaderRouter;
use crate::proposal_queue::{MAX_QUEUED_PROPOSALS, Proposal, submit_proposal};
use crate::rpc::AppliedBatch;
use crate::types::{COMMAND_OVERHEAD_BYTES, CommandBatch, LARGE_COMMAND_BYTES, has_large_command};

/// A batch starts when the earlier ones are committed, or after this fraction of a commit's usual
/// duration. Batching thus adds an eighth of that duration to the average proposal.
const BATCHES_PER_COMMIT: u32 = 4;
/// Reached only by full batches, which start at once, and while no commit completes.
const MAX_BATCHES_IN_FLIGHT: usize = 64;
/// Once a large command is on its way, it has this many times `request_timeout`. Giving up would
/// waste its transfer, and its caller would send it again.
const LARGE_TIMEOUT_FACTOR: u32 = 4;

pub(crate) struct ProposalBatcher {
    pub committer: Committer,
    pub router: LeaderRouter,
    pub applier: Applier,
    /// Weak, so that the queue closes with the last handle of the replica.
    pub queue: mpsc::WeakSender<Proposal>,
    pub request_timeout: Duration,
}

impl ProposalBatcher {
    pub async fn propose_commands(&self, commands: Vec<Bytes>) -> Result<AppliedBatch, CallError> {
        let queue =
            (self.queue.upgrade()).ok_or_else(|| CallError::Rejected(STOPPED_CAUSE.to_owned()))?;
        submit_proposal(&queue, commands, self.request_timeout).await
    }

    /// Adds a follower's batch to the leader's own proposals, so that they share commits.
    pub async fn commit_forwarded_batch(
        &self,
        raft: &Raft,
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
        self.propose_commands(Arc::unwrap_or_clone(batch.0)).await
    }

    /// Returns when `queue` is closed and every proposal has its result.
    pub async fn commit_proposals(&self, mut queue: mpsc::Receiver<Proposal>) {
        let large_window = ByteWindow::new();
        let (mut batches, mut large_proposals) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut commit_duration = Duration::ZERO;
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut is_paused = false;
        let mut commit_interval = CommitInterval::new(Instant::now());
        let mut min_pause = Duration::ZERO;
        loop {
            let has_capacity = batches.len() < MAX_BATCHES_IN_FLIGHT
                && large_proposals.len() < MAX_QUEUED_PROPOSALS;
            tokio::select! {
                biased;
                Some(duration) = batches.next() => {
                    commit_duration = duration;
                    is_paused &= !batches.is_empty() || !min_pause.is_zero();
                }
                Some(()) = large_proposals.next() => {}
                () = &mut timer, if is_paused => is_paused = false,
                Some(first) = queue.recv(), if !is_paused && has_capacity => {
                    let (batch, is_full) = collect_batch(first, &mut queue, |proposal| {
                        large_proposals.push(self.commit_large_proposal(&large_window, proposal));
                    });
                    if let Some(deadline) = batch.last().map(|proposal| proposal.deadline) {
                        let now = Instant::now();
                        min_pause = commit_interval.update_interval(now, self.applier.get_command_count());
                        if !self.router.is_leading() {
                            // A forwarded batch costs less than a commit, and waits again at the leader.
                            min_pause /= BATCHES_PER_COMMIT;
                        }
                        // While proposals arrive singly, a pause would merge too few to save anything.
                        is_paused = !is_full && (batch.len() > 1 || !min_pause.is_zero());
                        if is_paused {
                            timer.as_mut().reset(now + min_pause.max(commit_duration / BATCHES_PER_COMMIT));
                        }
                        batches.push(self.commit_batch(batch, deadline));
                    }
                }
                else => return,
            }
        }
    }

    /// Returns the time that it took.
    async fn commit_batch(&self, proposals: Vec<Proposal>, deadline: Instant) -> Duration {
        let started_at = Instant::now();
        let mut commands = Vec::with_capacity(proposals.len());
        let mut senders = Vec::with_capacity(proposals.len());
        for proposal in proposals {
            senders.push((proposal.response, proposal.commands.len()));
            commands.extend(proposal.commands);
        }
        match self.committer.commit_commands(commands, deadline).await {
            Ok(AppliedBatch { index, responses }) => {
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
        started_at.elapsed()
    }

    async fn commit_large_proposal(&self, window: &ByteWindow, proposal: Proposal) {
        let reservation = timeout_at(proposal.deadline, window.reserve(&proposal.commands)).await;
        let result = match reservation {
            Ok(_reservation) => {
                let timeout = self.request_timeout * LARGE_TIMEOUT_FACTOR;
                self.committer
                    .commit_commands(proposal.commands, Instant::now() + timeout)
                    .await
            }
            Err(_) => Err(build_expiry_error()),
        };
        let _ = proposal.response.send(result);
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
