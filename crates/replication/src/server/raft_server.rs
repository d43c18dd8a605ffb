//! Passes the requests of other replicas to Raft, once the boot gate is open.

use std::sync::{Arc, OnceLock};

use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest};
use tokio::time::timeout;

use super::session::Session;
use crate::applier::Raft;
use crate::compaction::check_apply_backlog;
use crate::error::{CallError, CopyError};
use crate::failover::FailoverHandle;
use crate::fork::PeerVerdicts;
use crate::probe::Prober;
use crate::proposal_queue::ProposalClass;
use crate::proposals::ProposalBatcher;
use crate::rpc::{Append, IncomingBatches, RESPONSE_TIMEOUT, Request, Response};
use crate::snapshot_transfer::SnapshotInstaller;
use crate::storage::Storage;
use crate::types::{Entry, TypeConfig};
use crate::{gate, read_barrier};

pub(crate) struct RaftServer {
    pub raft: Arc<OnceLock<Raft>>,
    pub storage: Arc<Storage>,
    pub prober: Arc<Prober>,
    pub failover: Arc<FailoverHandle>,
    pub proposals: Arc<ProposalBatcher>,
    pub verdicts: Arc<PeerVerdicts>,
    pub snapshot_installer: SnapshotInstaller,
    pub staged_batches: IncomingBatches,
    pub max_log_bytes: u64,
}

impl RaftServer {
    pub(super) async fn answer_request(
        &self,
        session: &Session,
        request: Request,
    ) -> Result<Response, CopyError> {
        let raft = (self.raft.get())
            .ok_or_else(|| CallError::Rejected("the boot gate is closed".to_owned()))?;
        let sender_key = &session.link.get_peer_key();
        session.read_sender_history(|history| {
            self.verdicts
                .check_sender(&self.prober, sender_key, history)
        })?;
        if let Request::InstallSnapshot { vote, last_log_id } = request {
            let installation = (self.snapshot_installer).install_snapshot(
                raft,
                sender_key,
                vote,
                last_log_id,
                |append| self.handle_append(raft, append),
            );
            return Box::pin(installation).await;
        }
        let result = timeout(RESPONSE_TIMEOUT, self.handle_raft_request(raft, request)).await;
        Ok(result.map_err(CallError::from_failure)??)
    }

    async fn handle_raft_request(
        &self,
        raft: &Raft,
        request: Request,
    ) -> Result<Response, CallError> {
        match request {
            Request::Append(append) => self.handle_append(raft, append).await,
            Request::AppendStaged(append, staged_entries) => {
                let append = self
                    .staged_batches
                    .restore_entries(append, &staged_entries)?;
                self.handle_append(raft, append).await
            }
            Request::Stage(id, batch) => {
                self.staged_batches.insert(id, batch);
                Ok(Response::Done)
            }
            Request::Vote {
                is_pre_vote,
                vote,
                last_log_id,
                transfer_from: _,
            } => {
                // A candidate has had a majority's pre-votes or a handover, so openraft's lease could
                // only delay it. Naming this replica's own vote as the source of a transfer lifts it.
                let own_vote = self.storage.log.lock_index().metadata.vote;
                let request = VoteRequest::<TypeConfig> {
                    vote: vote.into(),
                    last_log_id: last_log_id.map(Into::into),
                    leadership_transfer_from: own_vote.map(Into::into),
                };
                let result = if is_pre_vote {
                    raft.pre_vote(request).await
                } else {
                    raft.vote(request).await
                };
                let response = result.map_err(CallError::from_failure)?;
                Ok(Response::Vote {
                    vote: response.vote.into(),
                    is_granted: response.vote_granted,
                    last_log_id: response.last_log_id.map(Into::into),
                })
            }
            Request::TransferLeader {
                vote,
                node_id,
                last_log_id,
            } => {
                self.failover.handle_succession(node_id as usize);
                let request =
                    TransferLeaderRequest::new(vote.into(), node_id, last_log_id.map(Into::into));
                raft.handle_transfer_leader(request)
                    .await
                    .map_err(CallError::from_failure)?
                    .map_err(CallError::from_failure)?;
                Ok(Response::TransferAccepted)
            }
            Request::Propose(batch) => self
                .proposals
                .commit_forwarded_batch(raft, ProposalClass::Live, batch)
                .await
                .map(Response::Applied),
            Request::ProposeBackfill(batch) => self
                .proposals
                .commit_forwarded_batch(raft, ProposalClass::Backfill, batch)
                .await
                .map(Response::Applied),
            Request::ReadIndex => read_barrier::get_local_read_index(raft)
                .await
                .map(Response::ReadIndex),
            Request::CommitEmptyEntry => gate::commit_empty_entry(raft).await,
            _ => Err(CallError::Rejected(
                "the sender may not make this request".to_owned(),
            )),
        }
    }

    async fn handle_append(&self, raft: &Raft, append: Append) -> Result<Response, CallError> {
        let Append {
            vote,
            previous,
            committed,
            mut entries,
        } = append;
        let mut backlog_check = Ok(());
        // A leader that searches for the end of this log also sends entries that need no space.
        let is_stored = |entry: &Entry| {
            self.storage.log.lock_index().get_log_id(entry.log_id.index) == Some(entry.log_id)
        };
        if !entries
            .iter()
            .all(|entry| entry.payload.is_empty() || is_stored(entry))
        {
            self.storage.check_free_space()?;
            backlog_check =
                check_apply_backlog(&self.storage, self.max_log_bytes, committed.min(previous));
        }
        // The backlog shrinks only if Raft learns that it is committed.
        if backlog_check.is_err() {
            entries.clear();
        }
        let request = AppendEntriesRequest::<TypeConfig> {
            vote: vote.into(),
            prev_log_id: previous.map(Into::into),
            leader_commit: committed.map(Into::into),
            entries: entries.into_iter().map(Into::into).collect(),
        };
        Ok(
            match raft
                .append_entries(request)
                .await
                .map_err(CallError::from_failure)?
            {
                Ok(log_id) => backlog_check.map(|()| Response::Appended(log_id.map(Into::into)))?,
                Err(AppendError::HigherVote(vote)) => Response::CurrentVote(vote.into()),
                Err(AppendError::Conflict { log_id, hint }) => Response::Conflict {
                    log_id: log_id.into(),
                    hint: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
                },
            },
        )
    }
}
