//! Answers the requests of other replicas.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use frostproof_transport::{Link, LinkEvent, SendError};
use futures::StreamExt;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::applier::Raft;
use crate::compaction::check_apply_backlog;
use crate::error::CallError;
use crate::gate::DIFFERENT_HISTORIES_CAUSE;
use crate::membership_history::MembershipHistory;
use crate::node::Node;
use crate::notice::{build_notice, receive_notice};
use crate::proposal_queue::submit_proposal;
use crate::rpc::RESPONSE_TIMEOUT;
use crate::rpc::large_frames::{decode_large_request, encode_any_frame, is_large_request};
use crate::rpc::messages::{NOTIFICATION_ID, decode_frame, encode_announcements, encode_frame};
use crate::rpc::{Append, LinkIdentity, OperatorRequest, Request, Response};
use crate::snapshot_transfer::{SnapshotExport, install_leader_snapshot};
use crate::types::{Entry, LogId, TypeConfig};
use crate::{Error, catch_up, fork, gate, proposals, read_barrier, revocation};

pub(crate) const MAX_REQUESTS_IN_FLIGHT: usize = 4096;

struct Session {
    link: Link,
    snapshot: SnapshotExport,
    sender_identity: Mutex<Option<LinkIdentity>>,
    /// Cleared when `sender_identity` changes.
    history_check: Mutex<Option<HistoryCheck>>,
}

/// The result of comparing the sender's membership history with this replica's.
#[derive(Clone, Copy)]
struct HistoryCheck {
    /// Of this replica's last committed membership at that time.
    membership_log_id: Option<LogId>,
    has_conflict: bool,
}

impl Session {
    fn reject_invalid_request(&self, error: &io::Error) {
        let peer = hex::encode(self.link.get_peer_key());
        tracing::warn!(peer, %error, "closing a replication link after an invalid request");
        self.link.close();
    }

    fn has_history_conflict(&self, node: &Node, sender_history: &MembershipHistory) -> bool {
        let membership_log_id = (node.storage.get_committed_membership()).map(|(log_id, _)| log_id);
        let mut last_check = self.history_check.lock();
        if let Some(check) = last_check.filter(|check| check.membership_log_id == membership_log_id)
        {
            return check.has_conflict;
        }
        let has_conflict = node
            .storage
            .get_membership_history()
            .conflicts_with(sender_history);
        if has_conflict && let Some(peer) = node.peers.find_client(&self.link.get_peer_key()) {
            tracing::error!("refusing peer {}: {DIFFERENT_HISTORIES_CAUSE}", peer.name);
        }
        *last_check = Some(HistoryCheck {
            membership_log_id,
            has_conflict,
        });
        has_conflict
    }

    /// Fails unless the sender shares this replica's incarnation and history, and was not declared lost.
    fn check_sender(&self, node: &Node, request: &Request) -> Result<(), CallError> {
        let reject = |cause: &str| Err(CallError::Rejected(cause.to_owned()));
        let key = self.link.get_peer_key();
        let own_incarnation = node.peers.dialer.get_incarnation();
        let identity = self.sender_identity.lock();
        let is_fenced = match &*identity {
            Some(identity) if own_incarnation.is_some_and(|own| own != identity.incarnation) => {
                return reject("the sender was restored or initialized separately");
            }
            Some(identity) if self.has_history_conflict(node, &identity.membership_history) => {
                return reject(DIFFERENT_HISTORIES_CAUSE);
            }
            Some(LinkIdentity {
                incarnation,
                own_fences,
                ..
            }) => (node.storage.gate).has_other_fence(&key, Some(*incarnation), own_fences),
            None if key == node.peers.own_key => false,
            None => {
                // The sender is empty.
                let is_for_gate = matches!(
                    request,
                    Request::AcceptDeclaration(_)
                        | Request::CommitEmptyEntry
                        | Request::Fetch { .. }
                        | Request::HashEntries { .. }
                        | Request::OpenSnapshot
                        | Request::ReadSnapshot
                );
                if !is_for_gate {
                    return reject("the sender is not known to have this replica's incarnation");
                }
                node.is_fenced(&key)
            }
        };
        match is_fenced {
            true => reject("the sender was declared lost"),
            false => Ok(()),
        }
    }
}

/// Returns only when a request hits a local storage error.
pub(crate) async fn serve_requests(node: &Node, mut events: mpsc::Receiver<LinkEvent>) -> Error {
    let mut sessions = HashMap::new();
    // New futures are first polled in insertion order, so Raft receives appends in link order.
    let mut requests = FuturesUnordered::new();
    loop {
        let event = tokio::select! {
            biased;
            Some(result) = requests.next() => match result {
                Ok(()) => continue,
                Err(error) => return error,
            },
            event = events.recv() => event,
        };
        match event {
            Some(LinkEvent::Connected(link)) => {
                if !node.peers.is_notice_key(&link.get_peer_key()) {
                    let clock = node.config.wall_clock.as_ref();
                    for frame in encode_announcements(clock.map(|clock| clock.get_unix_ms())) {
                        let _ = link.send(frame);
                    }
                }
                sessions.insert(
                    link.get_id(),
                    Arc::new(Session {
                        link,
                        snapshot: SnapshotExport::default(),
                        sender_identity: Mutex::default(),
                        history_check: Mutex::default(),
                    }),
                );
            }
            Some(LinkEvent::Frame(link_id, frame)) => {
                let Some(session) = sessions.get(&link_id) else {
                    continue;
                };
                let peer_key = session.link.get_peer_key();
                if !node.peers.is_authorized(&peer_key) {
                    if node.peers.is_notice_key(&peer_key) {
                        receive_notice(node, &frame);
                    }
                    session.link.close();
                    continue;
                }
                if requests.len() < MAX_REQUESTS_IN_FLIGHT && is_large_request(&frame) {
                    let answer = answer_large_request(node, session.clone(), frame);
                    requests.push(Either::Left(Box::pin(answer)));
                    continue;
                }
                match decode_frame(&frame) {
                    // `Identify` completes at its first poll, and its sender does not repeat it.
                    Ok((request_id, request))
                        if requests.len() < MAX_REQUESTS_IN_FLIGHT
                            || matches!(request, Request::Identify(_)) =>
                    {
                        let answer = answer_request(node, session.clone(), request_id, request);
                        requests.push(Either::Right(answer));
                    }
                    Ok((request_id, _)) => {
                        let response = Response::Rejected(format!(
                            "{MAX_REQUESTS_IN_FLIGHT} requests are in flight"
                        ));
                        let _ = session.link.send(encode_frame(request_id, &response));
                    }
                    Err(error) => session.reject_invalid_request(&error),
                }
            }
            Some(LinkEvent::Disconnected(link_id)) => drop(sessions.remove(&link_id)),
            None => return Error::from_fatal("the replication listener ended"),
        }
    }
}

async fn answer_large_request(
    node: &Node,
    session: Arc<Session>,
    frame: Bytes,
) -> Result<(), Error> {
    match decode_large_request(frame).await {
        // The key may have been revoked meanwhile.
        Ok(_) if !node.peers.is_authorized(&session.link.get_peer_key()) => session.link.close(),
        Ok((request_id, request)) => answer_request(node, session, request_id, request).await?,
        Err(error) => session.reject_invalid_request(&error),
    }
    Ok(())
}

async fn answer_request(
    node: &Node,
    session: Arc<Session>,
    request_id: u64,
    request: Request,
) -> Result<(), Error> {
    let peer_key = session.link.get_peer_key();
    let sender_check = session.check_sender(node, &request);
    let result = match request {
        Request::Identify(identity) => {
            *session.sender_identity.lock() = Some(identity);
            *session.history_check.lock() = None;
            return Ok(());
        }
        Request::Probe => Ok(Response::Probe(gate::answer_probe(node))),
        Request::DetailedProbe(fences) => Ok(Response::DetailedProbe(Box::new(
            gate::answer_detailed_probe(node, &fences).await?,
        ))),
        Request::GetRevocations => Ok(Response::Revocations(revocation::build_report(node))),
        Request::GetRemovedLearners => Ok(Response::RemovedLearners(
            fork::get_removed_learner_ids(node),
        )),
        Request::GetMembershipHistory => Ok(Response::MembershipHistory(
            node.storage.get_membership_history(),
        )),
        Request::Operator(request) if peer_key == node.peers.own_key => {
            Box::pin(answer_operator(node, request))
                .await
                .map(|()| Response::Done)
        }
        _ if sender_check.is_err() => sender_check.map(|()| Response::Done),
        Request::AcceptDeclaration(fences) => {
            gate::accept_declaration(node, &fences).await?;
            Ok(Response::Done)
        }
        Request::Fetch {
            first_index,
            target,
        } => Ok(Response::Fetch(
            catch_up::answer_fetch(&node.storage, first_index, target).await?,
        )),
        Request::HashEntries {
            first_index,
            target,
        } => Ok(Response::EntryHash(
            Box::pin(gate::hash_entries(&node.storage.log, first_index, target)).await?,
        )),
        Request::GetNotice => Ok(Response::Notice(build_notice(node))),
        Request::OpenSnapshot => session.snapshot.open(&node.storage.applier).await,
        Request::ReadSnapshot => session.snapshot.read_chunk().await,
        Request::LeaderReport(report) => {
            let node_id = node.peers.find_node_id(&peer_key);
            if node_id.is_some() && node.status.borrow().leader_index == node_id {
                node.leader_report.send_replace(report);
            }
            return Ok(());
        }
        Request::ReportRevocations(report) => {
            revocation::receive_report(node, peer_key, report);
            return Ok(());
        }
        Request::Heartbeat(heartbeat) => {
            if let Some(node_id) = node.peers.find_node_id(&peer_key) {
                node.failover.handle_heartbeat(node_id, heartbeat);
            }
            return Ok(());
        }
        request => match (node.raft.get(), request) {
            (None, _) => Err(CallError::Rejected("the boot gate is closed".to_owned())),
            // A fork would take the entries and votes of its cluster for its own.
            _ if node.peers.find_node_id(&peer_key).is_none() && node.is_sole_voter() => Err(
                CallError::Rejected("this sole voter has not added the sender".to_owned()),
            ),
            _ if node.peers.find_node_id(&peer_key).is_none()
                && !node.verified_keys.lock().contains(&peer_key) =>
            {
                Err(CallError::Rejected(
                    "the sender is no member, and its log is not known to hold this replica's applied entries".to_owned(),
                ))
            }
            (Some(raft), Request::InstallSnapshot { vote, last_log_id }) => {
                let installation =
                    install_leader_snapshot(node, raft, &peer_key, vote, last_log_id);
                match Box::pin(installation).await {
                    Ok(response) => Ok(response),
                    Err(catch_up::CopyError::Peer(error)) => Err(error),
                    Err(catch_up::CopyError::Storage(error)) => return Err(error.into()),
                }
            }
            (Some(raft), request) => {
                timeout(RESPONSE_TIMEOUT, handle_raft_request(node, raft, request))
                    .await
                    .unwrap_or_else(|elapsed| Err(build_failure(elapsed)))
            }
        },
    };
    if request_id == NOTIFICATION_ID {
        return Ok(());
    }
    let response = result.unwrap_or_else(|error| match error {
        CallError::Rejected(cause) => Response::Rejected(cause),
        CallError::Failed(cause) => Response::Failed(cause),
    });
    // The caller learns of a closed link from its own end.
    if let Err(error @ SendError::FrameTooLarge { .. }) = session
        .link
        .send_with_backpressure(encode_any_frame(request_id, response).await)
        .await
    {
        let _ = session.link.send(encode_frame(
            request_id,
            &Response::Failed(error.to_string()),
        ));
    }
    Ok(())
}

async fn answer_operator(node: &Node, request: OperatorRequest) -> Result<(), CallError> {
    match request {
        OperatorRequest::Propose(command) => {
            let queue = node
                .proposals
                .upgrade()
                .ok_or_else(|| build_failure("the replica is stopping"))?;
            submit_proposal(&queue, vec![command], node.config.settings.request_timeout)
                .await
                .map(drop)
        }
        OperatorRequest::WaitForBarrier => read_barrier::wait_for_barrier(node)
            .await
            .map_err(build_failure),
        OperatorRequest::DeclareLost {
            names,
            accepts_data_loss,
        } => gate::declare_lost(node, &names, accepts_data_loss).await,
    }
}

fn build_failure(cause: impl ToString) -> CallError {
    CallError::Failed(cause.to_string())
}

async fn handle_raft_request(
    node: &Node,
    raft: &Raft,
    request: Request,
) -> Result<Response, CallError> {
    match request {
        Request::Append(append) => handle_append(node, raft, append).await,
        Request::AppendStaged(append, staged_entries) => {
            let append = node
                .staged_batches
                .restore_entries(append, &staged_entries)?;
            handle_append(node, raft, append).await
        }
        Request::Stage(id, batch) => {
            node.staged_batches.insert(id, batch);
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
            let own_vote = node.storage.log.lock_index().metadata.vote;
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
            let response = result.map_err(build_failure)?;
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
            node.failover.handle_succession();
            let request =
                TransferLeaderRequest::new(vote.into(), node_id, last_log_id.map(Into::into));
            raft.handle_transfer_leader(request)
                .await
                .map_err(build_failure)?
                .map_err(build_failure)?;
            Ok(Response::TransferAccepted)
        }
        Request::Propose(batch) => proposals::commit_forwarded_batch(node, raft, batch)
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

async fn handle_append(node: &Node, raft: &Raft, append: Append) -> Result<Response, CallError> {
    let Append {
        vote,
        previous,
        committed,
        mut entries,
    } = append;
    let mut backlog_check = Ok(());
    // A leader that searches for the end of this log also sends entries that need no space.
    let is_stored = |entry: &Entry| {
        node.storage.log.lock_index().get_log_id(entry.log_id.index) == Some(entry.log_id)
    };
    if !entries
        .iter()
        .all(|entry| entry.payload.is_empty() || is_stored(entry))
    {
        node.storage.check_free_space()?;
        backlog_check = check_apply_backlog(node, committed.min(previous));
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
        match raft.append_entries(request).await.map_err(build_failure)? {
            Ok(log_id) => backlog_check.map(|()| Response::Appended(log_id.map(Into::into)))?,
            Err(AppendError::HigherVote(vote)) => Response::CurrentVote(vote.into()),
            Err(AppendError::Conflict { log_id, hint }) => Response::Conflict {
                log_id: log_id.into(),
                hint: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
            },
        },
    )
}
