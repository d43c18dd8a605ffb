//! Sends requests to one peer and matches the responses to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use frostproof_transport::Link;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::dialer::PeerDialer;
use super::large_frames::encode_any_frame;
use super::messages::{NOTIFICATION_ID, Request, Response, encode_frame};
use crate::error::CallError;
use crate::membership::PublicKey;

/// The link's idle timeout detects a dead peer sooner. This one covers a peer with a blocked disk.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Clones share the frame, and may each be sent on another connection.
#[derive(Clone)]
pub(crate) struct EncodedRequest {
    request_id: u64,
    frame: Bytes,
    needs_same_incarnation: bool,
}

impl EncodedRequest {
    fn new(request_id: u64, request: &Request) -> Self {
        Self {
            request_id,
            frame: encode_frame(request_id, request),
            needs_same_incarnation: needs_same_incarnation(request),
        }
    }

    /// Like `from`, for a request that may hold a large command.
    pub async fn encode_any_request(request: Request) -> Self {
        let request_id = allocate_request_id();
        Self {
            request_id,
            needs_same_incarnation: needs_same_incarnation(&request),
            frame: encode_any_frame(request_id, request).await,
        }
    }
}

impl From<Request> for EncodedRequest {
    fn from(request: Request) -> Self {
        Self::new(allocate_request_id(), &request)
    }
}

fn allocate_request_id() -> u64 {
    static NEXT_REQUEST_ID: AtomicU64 = AtomicU64::new(NOTIFICATION_ID + 1);
    NEXT_REQUEST_ID.fetch_add(1, Ordering::Relaxed)
}

/// Each fence names its incarnation, and an empty peer needs them too.
fn needs_same_incarnation(request: &Request) -> bool {
    !matches!(
        request,
        Request::Probe
            | Request::DetailedProbe(_)
            | Request::AcceptDeclaration(_)
            | Request::StartIncarnation(_)
            | Request::CheckLossSupport
            | Request::GetHistories
            | Request::ReportStart(_)
            | Request::GetRevocations
            | Request::GetHeaders
            | Request::Headers(_)
    )
}

type PendingCalls = Mutex<HashMap<u64, oneshot::Sender<Response>>>;

#[derive(Default)]
pub(super) struct ConnectionState {
    pub link: watch::Sender<Option<Link>>,
    pub pending_calls: PendingCalls,
    /// 0 until the peer announces one.
    pub feature_version: AtomicU32,
    /// As of the current link, or else the last one. `None` while the peer is empty.
    pub peer_incarnation: Mutex<Option<u128>>,
}

impl ConnectionState {
    pub fn handle_disconnection(&self) {
        self.link.send_replace(None);
        self.feature_version.store(0, Ordering::Relaxed);
        self.pending_calls.lock().clear();
    }
}

/// Dropping the connection closes its link.
pub(crate) struct PeerConnection {
    name: String,
    peer_key: PublicKey,
    dialer: PeerDialer,
    state: Arc<ConnectionState>,
    _task: AbortOnDropHandle<()>,
}

/// Removes a pending call when its future is dropped.
struct PendingCallGuard<'a> {
    pending_calls: &'a PendingCalls,
    request_id: u64,
}

impl Drop for PendingCallGuard<'_> {
    fn drop(&mut self) {
        self.pending_calls.lock().remove(&self.request_id);
    }
}

impl PeerConnection {
    /// `task` keeps `state` current.
    pub(super) fn new(
        name: &str,
        peer_key: PublicKey,
        dialer: PeerDialer,
        state: Arc<ConnectionState>,
        task: JoinHandle<()>,
    ) -> Self {
        Self {
            name: name.to_owned(),
            peer_key,
            dialer,
            state,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub fn get_peer_incarnation(&self) -> Option<u128> {
        *self.state.peer_incarnation.lock()
    }

    /// Returns the version that the peer announced on the current link, or 0 without a link.
    pub fn get_feature_version(&self) -> u32 {
        self.state.feature_version.load(Ordering::Relaxed)
    }

    pub fn is_connected(&self) -> bool {
        self.state.link.borrow().is_some()
    }

    /// The next request reports a link that is still missing after `connect_timeout`.
    pub async fn wait_for_link(&self, connect_timeout: Duration) {
        if !self.is_connected() {
            let _ = timeout(
                connect_timeout,
                self.state.link.subscribe().wait_for(Option::is_some),
            )
            .await;
        }
    }

    /// Waits up to `CONNECT_TIMEOUT` for a link, and up to `RESPONSE_TIMEOUT` for the response.
    pub async fn call(&self, request: impl Into<EncodedRequest>) -> Result<Response, CallError> {
        self.wait_for_link(CONNECT_TIMEOUT).await;
        self.call_on_current_link(request).await
    }

    /// Like `call`, but fails at once without a link. Concurrent calls are sent in order.
    pub async fn call_on_current_link(
        &self,
        request: impl Into<EncodedRequest>,
    ) -> Result<Response, CallError> {
        timeout(RESPONSE_TIMEOUT, self.send_request(request))
            .await
            .map_err(|_| {
                CallError::Failed(format!(
                    "peer {} did not respond in {RESPONSE_TIMEOUT:?}",
                    self.name
                ))
            })?
    }

    /// Fails at once without a link, and otherwise waits for the response or the end of the link.
    pub async fn send_request(
        &self,
        request: impl Into<EncodedRequest>,
    ) -> Result<Response, CallError> {
        let name = &self.name;
        let request = request.into();
        let request_id = request.request_id;

        let (sender, receiver) = oneshot::channel();
        self.state.pending_calls.lock().insert(request_id, sender);
        let _guard = PendingCallGuard {
            pending_calls: &self.state.pending_calls,
            request_id,
        };
        self.send_frame(request).await?;
        match receiver.await {
            // The link ends only when the dialer's task runs.
            _ if self.dialer.is_revoked(&self.peer_key) => Err(CallError::Failed(format!(
                "the key of peer {name} is revoked"
            ))),
            Ok(Response::Rejected(cause)) => {
                Err(CallError::Rejected(format!("peer {name}: {cause}")))
            }
            Ok(Response::Failed(cause)) => Err(CallError::Failed(format!("peer {name}: {cause}"))),
            Ok(response) => Ok(response),
            Err(_) => Err(CallError::Failed(format!("the link to peer {name} ended"))),
        }
    }

    /// Sends a request that gets no response.
    pub async fn send_notification(&self, request: Request) -> Result<(), CallError> {
        self.send_frame(EncodedRequest::new(NOTIFICATION_ID, &request))
            .await
    }

    /// Like `send_notification`, but drops `request` if the link cannot take it now.
    pub fn try_send_notification(&self, request: &Request) {
        let _ = self
            .send_frame(EncodedRequest::new(NOTIFICATION_ID, request))
            .now_or_never();
    }

    async fn send_frame(&self, request: EncodedRequest) -> Result<(), CallError> {
        let name = &self.name;
        let link = self.state.link.borrow().clone();
        let link =
            link.ok_or_else(|| CallError::Rejected(format!("peer {name} is not connected")))?;
        let own_incarnation = self.dialer.get_incarnation();
        if request.needs_same_incarnation
            && own_incarnation.is_some()
            && own_incarnation != self.get_peer_incarnation()
        {
            return Err(CallError::Rejected(format!(
                "peer {name} is empty, or was restored or initialized separately"
            )));
        }
        let result = link.send_with_backpressure(request.frame).await;
        result.map_err(|error| CallError::Rejected(format!("cannot send to peer {name}: {error}")))
    }
}
