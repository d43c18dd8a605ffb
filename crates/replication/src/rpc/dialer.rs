//! Keeps the link of a [`PeerConnection`] established, and exchanges the incarnations on it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use frostproof_transport::{
    Connector, DialerGroup, Identity, Link, LinkEvent, LinkOptions, LinkVersion, TaskGuard,
    spawn_dialer_in_group,
};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::LINK_EVENT_CAPACITY;
use super::connection::{ConnectionState, PeerConnection};
use super::messages::{
    LINK_PROBE_ID, LinkIdentity, NOTIFICATION_ID, Request, Response, decode_frame, encode_frame,
};
use crate::config::ReplicaSettings;
use crate::membership::PublicKey;
use crate::revoked_keys::RevokedKeys;

/// An empty peer is probed this often, until it has an incarnation.
const EMPTY_PEER_PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// What all connections of one replica share.
#[derive(Clone)]
pub(crate) struct PeerDialer {
    identity: Identity,
    pub options: LinkOptions,
    connector: Arc<dyn Connector>,
    /// `None` for an empty replica, and for an operator.
    pub link_identity: watch::Sender<Option<LinkIdentity>>,
    /// Neither dialed nor accepted, even while they are members.
    pub revoked_keys: watch::Sender<RevokedKeys>,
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
            link_identity: watch::Sender::default(),
            revoked_keys: watch::Sender::default(),
        }
    }

    pub fn get_incarnation(&self) -> Option<u128> {
        Some(self.link_identity.borrow().as_ref()?.incarnation)
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.revoked_keys.borrow().contains(key)
    }

    /// Dials the first of the current `addresses` that answers.
    pub fn connect(
        &self,
        name: &str,
        peer_key: PublicKey,
        addresses: watch::Receiver<Vec<String>>,
    ) -> PeerConnection {
        let state = Arc::<ConnectionState>::default();
        let task = tokio::spawn(
            self.clone()
                .maintain_link(peer_key, addresses, state.clone()),
        );
        PeerConnection::new(name, peer_key, self.clone(), state, task)
    }

    /// Returns a copy that authenticates with `signing_key`.
    pub fn with_key(&self, signing_key: &SigningKey) -> Self {
        Self {
            identity: Identity::new(signing_key),
            ..self.clone()
        }
    }

    pub fn spawn_dialer(
        &self,
        peer_key: PublicKey,
        addresses: watch::Receiver<Vec<String>>,
    ) -> (TaskGuard, mpsc::Receiver<LinkEvent>) {
        let (event_sender, events) = mpsc::channel(LINK_EVENT_CAPACITY);
        let task = spawn_dialer_in_group(
            self.identity.clone(),
            addresses,
            peer_key,
            self.options.clone(),
            self.connector.clone(),
            event_sender,
            DialerGroup::default(),
        );
        (task, events)
    }

    async fn maintain_link(
        self,
        peer_key: PublicKey,
        addresses: watch::Receiver<Vec<String>>,
        state: Arc<ConnectionState>,
    ) {
        let mut revoked_keys = self.revoked_keys.subscribe();
        loop {
            let _ = (revoked_keys.wait_for(|keys| !keys.contains(&peer_key))).await;
            // A channel per dialer, so that no event of the old link follows the new link's.
            let (_dialer, events) = self.spawn_dialer(peer_key, addresses.clone());
            tokio::select! {
                biased;
                _ = revoked_keys.wait_for(|keys| keys.contains(&peer_key)) => {}
                () = self.serve_links(events, &state) => return,
            }
            state.handle_disconnection();
        }
    }

    /// Ends when the dialer does.
    async fn serve_links(&self, mut events: mpsc::Receiver<LinkEvent>, state: &ConnectionState) {
        while let Some(event) = events.recv().await {
            if let LinkEvent::Connected(link) = event {
                self.serve_link(&link, &mut events, state).await;
                link.close();
                state.handle_disconnection();
            }
        }
    }

    /// Makes `link` available once the peer has answered a probe, and dispatches its responses.
    async fn serve_link(
        &self,
        link: &Link,
        events: &mut mpsc::Receiver<LinkEvent>,
        state: &ConnectionState,
    ) -> Option<()> {
        let mut link_identity = self.link_identity.subscribe();
        let send_probe = || link.send(encode_frame(LINK_PROBE_ID, &Request::Probe)).ok();
        let mut next_probe_at = None;
        link_identity.mark_changed();
        send_probe()?;
        loop {
            let event = tokio::select! {
                biased;
                Ok(()) = link_identity.changed() => {
                    if let Some(mut identity) = link_identity.borrow_and_update().clone() {
                        let history = std::mem::take(&mut identity.history);
                        link.send(encode_frame(NOTIFICATION_ID, &Request::Identify(identity))).ok()?;
                        if link.get_version() >= LinkVersion::V4 {
                            link.send(encode_frame(NOTIFICATION_ID, &Request::AnnounceHistory(history))).ok()?;
                        }
                    }
                    continue;
                }
                () = async { sleep_until(next_probe_at.unwrap_or_else(Instant::now)).await }, if next_probe_at.is_some() => {
                    next_probe_at = None;
                    send_probe()?;
                    continue;
                }
                event = events.recv() => event?,
            };
            let LinkEvent::Frame(_, frame) = event else {
                return None;
            };
            match decode_frame(&frame) {
                Ok((NOTIFICATION_ID, Response::ReadIndex(version))) => {
                    (state.feature_version).store(version as u32, Ordering::Relaxed);
                }
                Ok((LINK_PROBE_ID, Response::Probe(probe))) => {
                    next_probe_at = (probe.incarnation.is_none())
                        .then(|| Instant::now() + EMPTY_PEER_PROBE_INTERVAL);
                    *state.peer_incarnation.lock() = probe.incarnation;
                    state.link.send_replace(Some(link.clone()));
                }
                Ok((request_id, response)) => {
                    if let Some(sender) = state.pending_calls.lock().remove(&request_id) {
                        let _ = sender.send(response);
                    } else if request_id == LINK_PROBE_ID {
                        // An overloaded peer has rejected the probe.
                        return None;
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "closing a replication link after an invalid response");
                    return None;
                }
            }
        }
    }
}
