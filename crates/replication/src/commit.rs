//! Commits one batch, through the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::time::{Instant, timeout, timeout_at};

use crate::applier::Raft;
use crate::byte_window::ByteWindow;
use crate::error::CallError;
use crate::failover::FailoverHandle;
use crate::leader_router::LeaderRouter;
use crate::peer_table::PeerTable;
use crate::proposal_queue::{LeaderScope, Proposal, ProposalClass, build_ended_term_error};
use crate::rpc::{AppliedBatch, EncodedRequest, Request, Response, StageRequest};
use crate::storage::Storage;
use crate::types::{CommandBatch, RaftData, get_next_index, has_large_command};

pub(crate) struct Committer {
    router: LeaderRouter,
    storage: Arc<Storage>,
    peers: Arc<PeerTable>,
    failover: Arc<FailoverHandle>,
    /// On the leader, for the large commands of all replicas.
    staging_window: ByteWindow,
}

impl Committer {
    pub fn new(
        router: LeaderRouter,
        storage: Arc<Storage>,
        peers: Arc<PeerTable>,
        failover: Arc<FailoverHandle>,
    ) -> Self {
        Self {
            router,
            storage,
            peers,
            failover,
            staging_window: ByteWindow::new(),
        }
    }

    /// Returns `None` unless this replica leads.
    pub fn get_quorum_round_trip(&self) -> Option<Duration> {
        (self.router.is_leading()).then(|| self.failover.get_quorum_round_trip())
    }

    pub fn get_next_index(&self) -> u64 {
        get_next_index(self.storage.log.lock_index().get_last_log_id())
    }

    /// Returns once the entry at `index` is committed, which is before it is applied, or Raft has stopped.
    pub async fn wait_for_commit(&self, index: u64) {
        if let Some(raft) = self.router.get_raft() {
            let mut progress = raft.watch_commit_progress();
            let _ = (progress.wait_until(|log_id| log_id.next_index() > index)).await;
        }
    }

    /// Repeats the commands of `proposals` until `deadline`, and waits for the local apply. The returned
    /// scope is `AnyLeader` if the proposals with `OwnTerm` were left out.
    pub async fn commit_proposals(
        &self,
        class: ProposalClass,
        proposals: &[Proposal],
        deadline: Instant,
    ) -> Result<(LeaderScope, AppliedBatch), CallError> {
        let get_ballot = || (self.storage.log.lock_index().metadata.vote).map(|vote| vote.ballot);
        let initial_ballot = get_ballot();
        let attempt = |raft, leader_index| async move {
            let is_own_term =
                self.peers.get_member(leader_index).is_none() && get_ballot() == initial_ballot;
            let scope = match is_own_term {
                true => LeaderScope::OwnTerm,
                false => LeaderScope::AnyLeader,
            };
            let selected = proposals
                .iter()
                .filter(|proposal| proposal.is_within(scope));
            if selected.clone().next().is_none() {
                return Ok(None);
            }
            let commands = selected.flat_map(|proposal| proposal.commands.iter().cloned());
            let batch = CommandBatch(Arc::new(commands.collect()));
            let applied = self.commit_at(raft, leader_index, class, batch).await?;
            Ok(Some((scope, applied)))
        };
        let (scope, applied) = (self.router.call_leader(deadline, attempt).await?)
            .ok_or_else(build_ended_term_error)?;
        // The batch is committed, so it succeeds even if this replica lags past the deadline.
        let _ = timeout_at(deadline, self.storage.applier.wait_for_index(applied.index)).await;
        Ok((scope, applied))
    }

    async fn commit_at(
        &self,
        raft: &Raft,
        leader_index: usize,
        class: ProposalClass,
        batch: CommandBatch,
    ) -> Result<AppliedBatch, CallError> {
        let Some(leader) = self.peers.get_member(leader_index) else {
            return self.commit_locally(raft, batch).await;
        };
        let (connection, request) = match class {
            _ if has_large_command(&batch.0) => (&*leader.bulk, Request::Propose(batch)),
            ProposalClass::Live => (&leader.data, Request::Propose(batch)),
            ProposalClass::Backfill if leader.bulk.get_feature_version() >= 4 => {
                (&*leader.bulk, Request::ProposeBackfill(batch))
            }
            ProposalClass::Backfill => (&*leader.bulk, Request::Propose(batch)),
        };
        let request = EncodedRequest::encode_any_request(request).await;
        match connection.send_request(request).await? {
            Response::Applied(applied) => Ok(applied),
            _ => Err(CallError::from_unexpected_response()),
        }
    }

    /// Fails unless this replica leads.
    pub async fn commit_locally(
        &self,
        raft: &Raft,
        batch: CommandBatch,
    ) -> Result<AppliedBatch, CallError> {
        self.storage.check_free_space()?;
        let mut _reservation = None;
        if has_large_command(&batch.0) {
            _reservation = Some(self.staging_window.reserve(&batch.0).await);
            self.stage_batch(&batch).await;
        }
        let command_count = batch.0.len();
        match raft.client_write(RaftData::Commands(batch)).await {
            Ok(response) => {
                assert_eq!(
                    response.data.len(),
                    command_count,
                    "each command has one response"
                );
                Ok(AppliedBatch {
                    index: response.log_id.index,
                    responses: response.data,
                })
            }
            // openraft returns this error only before the entry is appended.
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(error))) => {
                Err(CallError::Rejected(error.to_string()))
            }
            Err(error) => Err(CallError::Failed(error.to_string())),
        }
    }

    /// Waits until a majority holds `batch`, and as long again for the other reachable followers:
    /// one whose transfer is still running receives no later entry until it ends.
    async fn stage_batch(&self, batch: &CommandBatch) {
        let request = StageRequest::new(batch).await;
        let started_at = Instant::now();
        let followers = self.peers.list_members();
        let mut transfers: FuturesUnordered<_> = (followers.iter())
            .filter(|(node_id, _)| self.failover.is_reachable(*node_id))
            .filter_map(|(_, follower)| follower.staged.start_transfer(&follower.bulk, &request))
            .collect();
        let successes = transfers
            .by_ref()
            .filter(|is_staged| std::future::ready(*is_staged));
        successes.take(followers.len().div_ceil(2)).count().await;
        let _ = timeout(started_at.elapsed(), transfers.count()).await;
    }
}
