//! Checks the sender of each request, and passes the request to the part that answers it.

mod raft_server;
mod session;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use frostproof_transport::{LinkEvent, SendError};
use futures::future::{Either, Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;

pub(crate) use self::raft_server::RaftServer;
use self::session::Session;
use crate::error::{CallError, CopyError, Error};
use crate::failover::FailoverHandle;
use crate::gate::{ColdStart, Declarations, hash_entries};
use crate::headers::HeaderExchange;
use crate::heartbeat::Heartbeat;
use crate::leader_report::LeaderReports;
use crate::log_pins::answer_pin;
use crate::membership::PublicKey;
use crate::membership_change::Preparations;
use crate::peer_table::PeerTable;
use crate::probe::Prober;
use crate::proposal_queue::{LeaderScope, ProposalClass};
use crate::proposals::ProposalBatcher;
use crate::read_barrier::ReadBarriers;
use crate::rpc::large_frames::{decode_large_request, encode_any_frame, is_large_request};
use crate::rpc::messages::{NOTIFICATION_ID, decode_frame, encode_announcements, encode_frame};
use crate::rpc::{OperatorRequest, Request, Response};
use crate::storage::Storage;
use crate::{catch_up, repair, revocation};

pub(crate) const MAX_REQUESTS_IN_FLIGHT: usize = 4096;

pub(crate) struct RequestServer {
    pub storage: Arc<Storage>,
    pub peers: Arc<PeerTable>,
    pub prober: Arc<Prober>,
    pub declarations: Arc<Declarations>,
    pub cold_start: Arc<ColdStart>,
    pub failover: Arc<FailoverHandle>,
    pub leader_reports: Arc<LeaderReports>,
    pub proposals: Arc<ProposalBatcher>,
    pub headers: Arc<HeaderExchange>,
    pub preparations: Arc<Preparations>,
    pub barriers: Arc<ReadBarriers>,
    pub raft_server: RaftServer,
}

impl RequestServer {
    fn handle_heartbeat(&self, peer_key: &PublicKey, heartbeat: Heartbeat) {
        if let Some(node_id) = self.peers.find_node_id(peer_key) {
            self.failover.handle_heartbeat(node_id, heartbeat);
        }
    }

    /// Returns only when a request hits a local storage error.
    pub async fn serve_requests(&self, mut events: mpsc::Receiver<LinkEvent>) -> Error {
        let mut sessions = HashMap::new();
        // New futures are first polled in insertion order, so Raft receives appends in link order.
        let mut requests = FuturesUnordered::new();
        // One at a time, so that the header key cannot take the slots of the members. Senders repeat.
        let mut header_receipt = pin!(Fuse::terminated());
        loop {
            let event = tokio::select! {
                biased;
                Some(result) = requests.next() => match result {
                    Ok(()) => continue,
                    Err(error) => return error,
                },
                () = &mut header_receipt, if !header_receipt.is_terminated() => continue,
                event = events.recv() => event,
            };
            match event {
                Some(LinkEvent::Connected(link)) => {
                    if self.peers.is_authorized(&link.get_peer_key()) {
                        for frame in encode_announcements() {
                            let _ = link.send(frame);
                        }
                    }
                    sessions.insert(link.get_id(), Arc::new(Session::new(link)));
                }
                Some(LinkEvent::Frame(link_id, frame)) => {
                    let Some(session) = sessions.get(&link_id) else {
                        continue;
                    };
                    let peer_key = session.link.get_peer_key();
                    if !self.peers.is_authorized(&peer_key) {
                        if self.peers.is_header_key(&peer_key) && header_receipt.is_terminated() {
                            header_receipt.set(self.headers.receive_frame(frame).fuse());
                        }
                        session.link.close();
                        continue;
                    }
                    if requests.len() < MAX_REQUESTS_IN_FLIGHT && is_large_request(&frame) {
                        let answer = self.answer_large_request(session.clone(), frame);
                        requests.push(Either::Left(Box::pin(answer)));
                        continue;
                    }
                    match decode_frame(&frame) {
                        // These two complete at their first poll, and their sender does not repeat them.
                        Ok((request_id, request))
                            if requests.len() < MAX_REQUESTS_IN_FLIGHT
                                || matches!(
                                    request,
                                    Request::Identify(_) | Request::AnnounceHistory(_)
                                ) =>
                        {
                            let answer = self.answer_request(session.clone(), request_id, request);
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

    async fn answer_large_request(&self, session: Arc<Session>, frame: Bytes) -> Result<(), Error> {
        match decode_large_request(frame).await {
            // The key may have been revoked meanwhile.
            Ok(_) if !self.peers.is_authorized(&session.link.get_peer_key()) => {
                session.link.close()
            }
            Ok((request_id, request)) => self.answer_request(session, request_id, request).await?,
            Err(error) => session.reject_invalid_request(&error),
        }
        Ok(())
    }

    async fn answer_request(
        &self,
        session: Arc<Session>,
        request_id: u64,
        request: Request,
    ) -> Result<(), Error> {
        let peer_key = session.link.get_peer_key();
        let sender_check = session.check_sender(&self.prober, &request);
        let result = match request {
            Request::Identify(identity) => {
                session.set_sender_identity(identity);
                return Ok(());
            }
            Request::AnnounceHistory(history) => {
                session.set_sender_history(&self.prober, history);
                return Ok(());
            }
            Request::GetHistories => {
                let mut histories = self.prober.get_histories();
                histories.has_passed_gate &= self
                    .cold_start
                    .check_history(&histories.logged, self.peers.get_membership().serial, true)
                    .is_ok();
                Ok(Response::Histories(histories.into()))
            }
            Request::ReportStart(report) => Ok(Response::StartReport(
                self.prober.marker.answer_report(peer_key, *report)?.into(),
            )),
            Request::Probe => Ok(Response::Probe(self.prober.answer_probe())),
            Request::DetailedProbe(fences) => Ok(Response::DetailedProbe(Box::new(
                self.prober.answer_detailed_probe(&fences).await?,
            ))),
            Request::GetRevocations => {
                Ok(Response::Revocations(revocation::build_report(&self.peers)))
            }
            Request::CheckLossSupport => {
                let check = Box::pin(self.declarations.check_own_loss_support());
                check.await.map(|()| Response::Done)
            }
            Request::GetHeaders => Ok(Response::Headers(self.headers.list_headers())),
            Request::Headers(headers) => {
                self.headers.receive_headers(headers).await;
                return Ok(());
            }
            // Release 0.3.0 waits for this answer, and concludes nothing from an empty one.
            Request::GetRemovedLearners => Ok(Response::RemovedLearners(Default::default())),
            Request::GetMembershipHistory => Ok(Response::MembershipHistory(
                self.prober.get_histories().memberships,
            )),
            Request::Operator(request) if peer_key == self.peers.own_key => {
                Box::pin(self.answer_operator(request))
                    .await
                    .map(|()| Response::Done)
            }
            _ if sender_check.is_err() => sender_check.map(|()| Response::Done),
            Request::AcceptDeclaration(fences) => {
                self.declarations.accept_declaration(&fences).await?;
                Ok(Response::Done)
            }
            Request::StartIncarnation(term) => {
                let start = Box::pin(self.declarations.start_incarnation(term));
                start.await.map(|()| Response::Done)
            }
            Request::Fetch {
                first_index,
                target,
            } => Ok(Response::Fetch(
                catch_up::answer_fetch(&self.storage, first_index, target).await?,
            )),
            Request::HashEntries {
                first_index,
                target,
            } => Ok(Response::EntryHash(
                Box::pin(hash_entries(&self.storage.log, first_index, target)).await?,
            )),
            Request::ReadValue(key) => repair::answer_read(&self.storage.applier, key).await,
            Request::PrepareMembers(list) => {
                Box::pin(self.preparations.prepare_locally(peer_key, list))
                    .await
                    .map(Response::Prepared)
            }
            Request::PinLog { first_index } => Ok(answer_pin(&self.storage, peer_key, first_index)),
            Request::OpenSnapshot => session.snapshot.open(&self.storage, &self.peers).await,
            Request::AnnounceSnapshot => {
                self.storage.open_snapshots.renew_lease();
                return Ok(());
            }
            Request::ReadSnapshot => session.snapshot.read_chunk().await,
            Request::LeaderReport(report) => {
                self.leader_reports.receive_report(&peer_key, report);
                return Ok(());
            }
            Request::ReportRevocations(report) => {
                revocation::receive_report(&self.peers, peer_key, report);
                return Ok(());
            }
            Request::Heartbeat(heartbeat) => {
                self.handle_heartbeat(&peer_key, heartbeat);
                return Ok(());
            }
            Request::PlacementHeartbeat(mut heartbeat, report) => {
                heartbeat.placement = Some(report);
                self.handle_heartbeat(&peer_key, heartbeat);
                return Ok(());
            }
            request => match self.raft_server.answer_request(&session, request).await {
                Ok(response) => Ok(response),
                Err(CopyError::Peer(error)) => Err(error),
                Err(CopyError::Storage(error)) => return Err(error.into()),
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

    async fn answer_operator(&self, request: OperatorRequest) -> Result<(), CallError> {
        match request {
            OperatorRequest::Propose(command) => self
                .proposals
                .propose_commands(ProposalClass::Live, vec![command], LeaderScope::AnyLeader)
                .await
                .map(drop),
            OperatorRequest::WaitForBarrier => {
                (self.barriers.wait_for_barrier().await).map_err(CallError::from_failure)
            }
            OperatorRequest::RepairValue { key, value } => {
                Ok(repair::repair_value(&self.storage.applier, key, value).await?)
            }
            OperatorRequest::SkipWitnesses => {
                self.cold_start.skip_wait();
                Ok(())
            }
            OperatorRequest::DeclareLost {
                names,
                accepts_data_loss,
            } => {
                self.declarations
                    .declare_lost(&names, accepts_data_loss)
                    .await
            }
        }
    }
}
