//! openraft's network interface over [`PeerClient`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;

use futures::{Stream, StreamExt, stream};
use openraft::base::{BoxFuture, BoxStream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::SemaphorePermit;

use crate::applier::SnapshotData;
use crate::byte_window::ByteWindow;
use crate::error::CallError;
use crate::failover::FailoverHandle;
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::membership::RaftNode;
use crate::peer_table::PeerTable;
use crate::rpc::{
    Append, CONNECT_TIMEOUT, EncodedRequest, PeerClient, PeerConnection, Request, Response,
};
use crate::storage::Storage;
use crate::types::{Entry, LogId, TypeConfig};

/// Includes the notifications of the commit index. At four of either in each millisecond, it covers a
/// round trip of 250 ms; with fewer, an entry would wait for an earlier one's acknowledgement.
const MAX_APPENDS_IN_FLIGHT: usize = 1024;

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

pub(crate) struct RaftNetwork {
    pub peers: Arc<PeerTable>,
    pub storage: Arc<Storage>,
    pub failover: Arc<FailoverHandle>,
}

impl RaftNetworkFactory<TypeConfig> for RaftNetwork {
    type Network = RaftPeer;

    async fn new_client(&mut self, target: u64, node: &Option<RaftNode>) -> RaftPeer {
        let peer = node.as_ref().map_or_else(
            || &self.peers.initial_membership.members[&target],
            |node| &node.peer,
        );
        RaftPeer {
            node_id: target as usize,
            failover: self.failover.clone(),
            client: self.peers.connect(peer),
            storage: self.storage.clone(),
            incarnation: self.peers.dialer.get_incarnation(),
            is_for_heartbeats: false,
            window: ByteWindow::new(),
        }
    }

    async fn new_heartbeat_client(&mut self, target: u64, node: &Option<RaftNode>) -> RaftPeer {
        RaftPeer {
            is_for_heartbeats: true,
            ..self.new_client(target, node).await
        }
    }
}

pub(crate) struct RaftPeer {
    node_id: usize,
    failover: Arc<FailoverHandle>,
    client: Arc<PeerClient>,
    storage: Arc<Storage>,
    incarnation: Option<u128>,
    is_for_heartbeats: bool,
    /// Paces a follower's catch-up, which shares the leader's thread and uplink with its heartbeats.
    window: ByteWindow,
}

enum PreparedAppend<'a> {
    Empty(Request),
    Entries {
        first_index: u64,
        /// As Raft has set it.
        previous: Option<LogId>,
        reservation: SemaphorePermit<'a>,
        request: EncodedRequest,
    },
}

/// `Unreachable` is the one error after which openraft backs off.
impl From<CallError> for RPCError<TypeConfig> {
    fn from(error: CallError) -> Self {
        Unreachable::new(&error).into()
    }
}

impl From<AppendEntriesRequest<TypeConfig>> for Append {
    fn from(request: AppendEntriesRequest<TypeConfig>) -> Self {
        Self {
            vote: request.vote.into(),
            previous: request.prev_log_id.map(Into::into),
            committed: request.leader_commit.map(Into::into),
            entries: request.entries.into_iter().map(Into::into).collect(),
        }
    }
}

impl RaftPeer {
    /// Called after each response: no vote or acknowledgement of a lost replica may count.
    fn check_fence(&self, response: Response) -> Result<Response, CallError> {
        match (self.storage.gate).is_fenced(&self.client.public_key, self.incarnation) {
            true => Err(CallError::Failed(format!(
                "peer {} was declared lost",
                self.client.name
            ))),
            false => Ok(response),
        }
    }

    fn get_append_connection(&self) -> &PeerConnection {
        match self.is_for_heartbeats {
            true => &self.client.control,
            false => &self.client.data,
        }
    }

    /// A new leader assumes that each follower has its whole log, and a conflict would cost its first
    /// commit a second round trip. So the term's first entry brings those that the follower has not reported.
    async fn prepend_missing_entries(&self, append: &mut Append) -> Option<()> {
        let (previous, first) = (append.previous?, append.entries.first()?.log_id);
        if previous.ballot == first.ballot || first.ballot != append.vote.ballot {
            return None;
        }
        let reported = self.failover.get_peer_last_log_id(self.node_id)?;
        let entries = {
            let index = self.storage.log.lock_index();
            (index.get_log_id(reported.index) == Some(reported)).then_some(())?;
            LogStore::read_entries(&index, reported.index + 1..first.index, ENTRY_BATCH_BYTES)
        };
        let entries = entries.await.ok()?;
        // They may exceed the limit, and a later leader may have replaced them.
        (entries.last()?.log_id == previous).then_some(())?;
        append.previous = Some(reported);
        append.entries.splice(..0, entries);
        Some(())
    }

    /// Returns when the window has room for the entries that are not staged at the peer.
    async fn prepare_append(&self, mut append: Append) -> PreparedAppend<'_> {
        // One append waits at a time: concurrent waits for the link would end in any order.
        (self.get_append_connection())
            .wait_for_link(CONNECT_TIMEOUT)
            .await;
        let Some(first_index) = append.entries.first().map(|entry| entry.log_id.index) else {
            return PreparedAppend::Empty(Request::Append(append));
        };
        let previous = append.previous;
        self.prepend_missing_entries(&mut append).await;
        let request = self.client.staged.build_request(append).await;
        let size_bytes: u64 = match &request {
            Request::Append(append) | Request::AppendStaged(append, _) => {
                append.entries.iter().map(Entry::get_size_bytes).sum()
            }
            _ => 0,
        };
        PreparedAppend::Entries {
            first_index,
            previous,
            reservation: self.window.reserve_bytes(size_bytes as usize).await,
            request: EncodedRequest::encode_any_request(request).await,
        }
    }

    async fn send_append(&self, append: PreparedAppend<'_>) -> RpcResult<AppendResult<TypeConfig>> {
        let (request, previous, _reservation) = match append {
            PreparedAppend::Empty(request) => (request.into(), None, None),
            // openraft postpones a purge until the streams below it end, which that of a slow peer never does.
            PreparedAppend::Entries { first_index, .. }
                if first_index < self.storage.purge_end_index.load(Ordering::Relaxed) =>
            {
                let cause = format!("peer {} lags by more than max_log_bytes", self.client.name);
                return Err(CallError::Rejected(cause).into());
            }
            PreparedAppend::Entries {
                request,
                reservation,
                previous,
                ..
            } => (request, previous, Some(reservation)),
        };
        let response = self.get_append_connection().call_on_current_link(request);
        match self.check_fence(response.await?)? {
            Response::Appended(log_id) => Ok(Ok(log_id.map(Into::into))),
            Response::Conflict { log_id, hint } => Ok(Err(AppendError::Conflict {
                // A log that lacks a prepended entry's predecessor lacks all later entries too.
                log_id: previous.unwrap_or(log_id).into(),
                hint: hint.map(|log_ids| {
                    ConflictHint::new(log_ids.into_iter().map(Into::into).collect())
                }),
            })),
            Response::CurrentVote(vote) => Ok(Err(AppendError::HigherVote(vote.into()))),
            _ => Err(CallError::from_unexpected_response().into()),
        }
    }

    async fn send_vote(
        &self,
        request: VoteRequest<TypeConfig>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        let candidate_id = request.vote.leader_id.node_id;
        if (self.storage.get_membership())
            .is_some_and(|membership| !membership.can_campaign(candidate_id))
        {
            return Err(
                CallError::Rejected("a leaving replica does not campaign".to_owned()).into(),
            );
        }
        let request = Request::Vote {
            is_pre_vote,
            vote: request.vote.into(),
            last_log_id: request.last_log_id.map(Into::into),
            transfer_from: request.leadership_transfer_from.map(Into::into),
        };
        let Response::Vote {
            vote,
            is_granted,
            last_log_id,
        } = self.check_fence(self.client.control.call(request).await?)?
        else {
            return Err(CallError::from_unexpected_response().into());
        };
        Ok(VoteResponse {
            vote: vote.into(),
            vote_granted: is_granted,
            last_log_id: last_log_id.map(Into::into),
        })
    }
}

/// Drops a request that only advances the commit index if the next one is ready after this thread's
/// other tasks have run. A commit starts the batch that has waited for it, whose append has that index too.
fn merge_commit_notifications(
    requests: impl Stream<Item = AppendEntriesRequest<TypeConfig>> + Unpin,
) -> impl Stream<Item = AppendEntriesRequest<TypeConfig>> {
    stream::unfold(
        (requests.fuse(), true),
        |(mut requests, is_first)| async move {
            let mut request = requests.next().await?;
            if !is_first && request.entries.is_empty() {
                tokio::task::yield_now().await;
                if let Poll::Ready(Some(next)) = futures::poll!(requests.next()) {
                    request = next;
                }
            }
            Some((request, (requests, false)))
        },
    )
}

/// openraft's timeouts are as short as the heartbeat interval, and are not applied: a late
/// response is still progress, and the link's own timeouts end every call.
impl RaftNetworkV2<TypeConfig> for RaftPeer {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        self.send_append(self.prepare_append(request.into()).await)
            .await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<TypeConfig>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<TypeConfig>> + Send + Unpin + 'static,
    {
        let peer = &*self;
        // A heartbeat is the first request of its stream. A later request without entries only
        // advances the commit index, and a response to it would wake the leader for nothing.
        let send_request = move |(position, append)| async move {
            match append {
                PreparedAppend::Empty(request) if position > 0 => {
                    let result = peer
                        .get_append_connection()
                        .send_notification(request)
                        .await;
                    result.err().map(|error| Err(error.into()))
                }
                append => Some(peer.send_append(append).await),
            }
        };
        let responses = merge_commit_notifications(input)
            .then(|request| peer.prepare_append(request.into()))
            .enumerate()
            .map(send_request)
            .buffered(MAX_APPENDS_IN_FLIGHT)
            .filter_map(std::future::ready);
        Box::pin(std::future::ready(Ok(responses.boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.send_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.send_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<TypeConfig>,
        snapshot: SnapshotOf<TypeConfig, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let request = Request::InstallSnapshot {
            vote: vote.into(),
            last_log_id: snapshot.meta.last_log_id.map(Into::into),
        };
        // No response timeout: the duration grows with the size of the state.
        let result = tokio::select! {
            result = self.client.data.send_request(request) => result,
            closed = cancel => return Err(closed.into()),
        };
        let error = match result.and_then(|response| self.check_fence(response)) {
            Ok(Response::CurrentVote(vote)) => return Ok(SnapshotResponse::new(vote.into())),
            Ok(_) => CallError::from_unexpected_response(),
            Err(error) => error,
        };
        Err(Unreachable::new(&error).into())
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        let request = Request::TransferLeader {
            vote: (*request.from_leader()).into(),
            node_id: *request.to_node_id(),
            last_log_id: request.last_log_id().copied().map(Into::into),
        };
        match self.check_fence(self.client.control.call(request).await?)? {
            Response::TransferAccepted => Ok(Ok(())),
            _ => Err(CallError::from_unexpected_response().into()),
        }
    }
}
