//! Sends requests to one peer and matches the responses to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_transport::{Connector, Identity, Link, LinkEvent, LinkOptions, spawn_dialer};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::LINK_EVENT_CAPACITY;
use super::messages::{NOTIFICATION_ID, Request, Response, decode_frame, encode_frame};
use crate::config::ReplicaSettings;
use crate::error::CallError;

/// The link's idle timeout detects a dead peer sooner. This one covers a peer with a blocked disk.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Clones share the frame, and may each be sent on another connection.
#[derive(Clone)]
pub(crate) struct EncodedRequest {
    request_id: u64,
    frame: Bytes,
}

impl From<Request> for EncodedRequest {
    fn from(request: Request) -> Self {
        static NEXT_REQUEST_ID: AtomicU64 = AtomicU64::new(NOTIFICATION_ID + 1);
        let request_id = NEXT_REQUEST_ID.fetch_add(1, Ordering::Relaxed);
        Self {
            request_id,
            frame: encode_frame(request_id, &request),
        }
    }
}

type PendingCalls = Mutex<HashMap<u64, oneshot::Sender<Response>>>;

/// Dropping the connection closes its link.
pub(crate) struct PeerConnection {
    name: String,
    link: watch::Receiver<Option<Link>>,
    pending_calls: Arc<PendingCalls>,
    feature_version: Arc<AtomicU32>,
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

/// What all connections of one replica share.
#[derive(Clone)]
pub(crate) struct PeerDialer {
    identity: Identity,
    pub options: LinkOptions,
    connector: Arc<dyn Connector>,
}

impl PeerDialer {
    pub fn new(
        signing_key: &SigningKey,
        settings: &ReplicaSettings,
        connector: Arc<dyn Connector>,
    ) -> Self {
        Self {
            identity: Identity::new(signing_key),
            options: settings.build_link_options(),
            connector,
        }
    }

    /// Dials the current value of `address`, and dials again when it changes.
    pub fn connect(
        &self,
        name: &str,
        peer_key: [u8; 32],
        mut address: watch::Receiver<String>,
    ) -> PeerConnection {
        let Self {
            identity,
            options,
            connector,
        } = self.clone();
        let (link_sender, link) = watch::channel(None);
        let pending_calls = Arc::<PendingCalls>::default();
        let calls = pending_calls.clone();
        let feature_version = Arc::new(AtomicU32::new(1));
        let version = feature_version.clone();
        let task = tokio::spawn(async move {
            loop {
                // A channel per dialer, so that no event of the old link follows the new link's.
                let (event_sender, events) = mpsc::channel(LINK_EVENT_CAPACITY);
                let _dialer = spawn_dialer(
                    identity.clone(),
                    address.borrow_and_update().clone(),
                    peer_key,
                    options.clone(),
                    connector.clone(),
                    event_sender,
                );
                tokio::select! {
                    biased;
                    Ok(()) = address.changed() => {}
                    () = dispatch_responses(events, &link_sender, &calls, &version) => return,
                }
                link_sender.send_replace(None);
                version.store(1, Ordering::Relaxed);
                calls.lock().clear();
            }
        });
        PeerConnection {
            name: name.to_owned(),
            link,
            pending_calls,
            feature_version,
            _task: AbortOnDropHandle::new(task),
        }
    }
}

impl PeerConnection {
    /// Returns the version that the peer announced on the current link, or 1.
    pub fn get_feature_version(&self) -> u32 {
        self.feature_version.load(Ordering::Relaxed)
    }

    pub fn is_connected(&self) -> bool {
        self.link.borrow().is_some()
    }

    /// The next request reports a link that is still missing after `connect_timeout`.
    pub async fn wait_for_link(&self, connect_timeout: Duration) {
        if self.link.borrow().is_none() {
            let _ = timeout(connect_timeout, self.link.clone().wait_for(Option::is_some)).await;
        }
    }

    /// Waits up to `CONNECT_TIMEOUT` for a link, and up to `RESPONSE_TIMEOUT` for the response.
    pub async fn call(&self, request: impl Into<EncodedRequest>) -> Result<Response, CallError> {
        self.wait_for_link(CONNECT_TIMEOUT).await;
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
        let EncodedRequest { request_id, frame } = request.into();

        let (sender, receiver) = oneshot::channel();
        self.pending_calls.lock().insert(request_id, sender);
        let _guard = PendingCallGuard {
            pending_calls: &self.pending_calls,
            request_id,
        };
        self.send_frame(frame).await?;
        match receiver.await {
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
        self.send_frame(encode_frame(NOTIFICATION_ID, &request))
            .await
    }

    /// Like `send_notification`, but drops `request` if the link cannot take it now.
    pub fn try_send_notification(&self, request: &Request) {
        let _ = self
            .send_frame(encode_frame(NOTIFICATION_ID, request))
            .now_or_never();
    }

    async fn send_frame(&self, frame: Bytes) -> Result<(), CallError> {
        let name = &self.name;
        let link = self.link.borrow().clone();
        let link =
            link.ok_or_else(|| CallError::Rejected(format!("peer {name} is not connected")))?;
        let result = link.send_with_backpressure(frame).await;
        result.map_err(|error| CallError::Rejected(format!("cannot send to peer {name}: {error}")))
    }
}

/// Ends when the dialer does.
async fn dispatch_responses(
    mut events: mpsc::Receiver<LinkEvent>,
    link: &watch::Sender<Option<Link>>,
    pending_calls: &PendingCalls,
    feature_version: &AtomicU32,
) {
    while let Some(event) = events.recv().await {
        match event {
            LinkEvent::Connected(connected) => drop(link.send_replace(Some(connected))),
            LinkEvent::Frame(_, frame) => match decode_frame(&frame) {
                Ok((NOTIFICATION_ID, Response::ReadIndex(version))) => {
                    feature_version.store(version as u32, Ordering::Relaxed);
                }
                Ok((request_id, response)) => {
                    if let Some(sender) = pending_calls.lock().remove(&request_id) {
                        let _ = sender.send(response);
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "closing a replication link after an invalid response");
                    link.borrow().iter().for_each(Link::close);
                }
            },
            LinkEvent::Disconnected(_) => {
                link.send_replace(None);
                feature_version.store(1, Ordering::Relaxed);
                pending_calls.lock().clear();
            }
        }
    }
}
