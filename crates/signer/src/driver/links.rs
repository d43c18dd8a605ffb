//! One dialer, and at most one live link, per coordinator and gateway of the manifest.

use std::{collections::HashMap, sync::Arc};

use frostproof_protocol::{
    Manifest, PublicKey, Role,
    wire::{MAX_FRAME_BYTES, decode_message, encode_message},
};
use frostproof_transport::{
    Connector, Identity, Link, LinkEvent, LinkId, LinkOptions, TaskGuard, spawn_dialer,
};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

use crate::{Incoming, Outgoing, Signer, Time};

struct Dialer {
    role: Role,
    address: String,
    link: Option<Link>,
    _task: TaskGuard,
}

pub(super) struct Links {
    identity: Identity,
    connector: Arc<dyn Connector>,
    events: mpsc::Sender<LinkEvent>,
    malformed_messages: Counter,
    dialers: HashMap<PublicKey, Dialer>,
    /// The peer of each live link. Events of other links are ignored.
    peers: HashMap<LinkId, PublicKey>,
}

impl Links {
    pub fn new(
        identity: Identity,
        connector: Arc<dyn Connector>,
        events: mpsc::Sender<LinkEvent>,
        malformed_messages: Counter,
    ) -> Self {
        Self {
            identity,
            connector,
            events,
            malformed_messages,
            dialers: HashMap::new(),
            peers: HashMap::new(),
        }
    }

    /// Starts and stops dialers to match `manifest`. Links to unchanged addresses stay up.
    pub fn update_dialers(&mut self, now: Time, manifest: &Manifest, signer: &mut Signer) {
        let document = manifest.get_document();
        let gateways =
            (document.gateways.iter()).map(|node| (node.key, Role::Gateway, &node.address));
        let coordinators = (document.coordinators.iter())
            .filter(|node| !node.retired)
            .map(|node| (node.key, Role::Coordinator, &node.address));
        let mut obsolete = std::mem::take(&mut self.dialers);
        for (key, role, address) in gateways.chain(coordinators) {
            let is_unchanged = (obsolete.get(&key)).is_some_and(|old| old.address == *address);
            let retained = is_unchanged.then(|| obsolete.remove(&key)).flatten();
            let dialer = retained.unwrap_or_else(|| self.start_dialer(key, role, address));
            self.dialers.insert(key, dialer);
        }
        for link in obsolete.into_values().filter_map(|dialer| dialer.link) {
            self.end_link(now, link.get_id(), signer);
        }
    }

    pub fn handle_event(&mut self, now: Time, event: LinkEvent, signer: &mut Signer) {
        match event {
            LinkEvent::Connected(link) => {
                let peer = PublicKey(link.get_peer_key());
                let Some(dialer) = self.dialers.get(&peer) else {
                    return;
                };
                if let Some(previous) = dialer.link.clone() {
                    previous.close();
                    self.end_link(now, previous.get_id(), signer);
                }
                self.peers.insert(link.get_id(), peer);
                (self.dialers.entry(peer)).and_modify(|dialer| dialer.link = Some(link));
                signer.handle_connect(now, peer);
            }
            LinkEvent::Frame(link_id, frame) => {
                let Some(&peer) = self.peers.get(&link_id) else {
                    return;
                };
                let dialer = &self.dialers[&peer];
                let message = match dialer.role {
                    Role::Gateway => decode_message(&frame).map(Incoming::Gateway),
                    _ => decode_message(&frame).map(Incoming::Coordinator),
                };
                match message {
                    Ok(message) => signer.handle_message(now, peer, message),
                    Err(error) => {
                        tracing::warn!(address = dialer.address, %error, "closing a link after a malformed frame");
                        self.malformed_messages.inc();
                        dialer.link.as_ref().inspect(|link| link.close());
                        self.end_link(now, link_id, signer);
                    }
                }
            }
            LinkEvent::Disconnected(link_id) => self.end_link(now, link_id, signer),
        }
    }

    pub fn send_message(&self, peer: &PublicKey, message: &Outgoing) {
        let Some(link) = self
            .dialers
            .get(peer)
            .and_then(|dialer| dialer.link.as_ref())
        else {
            return;
        };
        let frame = match message {
            Outgoing::Coordinator(message) => encode_message(message),
            Outgoing::Gateway(message) => encode_message(message),
        };
        // A link that is closed or full reports `Disconnected`, and its peer retries.
        if let Err(error) = link.send(frame) {
            tracing::debug!(%peer, %error, "dropping a message");
        }
    }

    fn end_link(&mut self, now: Time, link_id: LinkId, signer: &mut Signer) {
        if let Some(peer) = self.peers.remove(&link_id) {
            (self.dialers.entry(peer)).and_modify(|dialer| dialer.link = None);
            signer.handle_disconnect(now, peer);
        }
    }

    fn start_dialer(&self, key: PublicKey, role: Role, address: &str) -> Dialer {
        let mut options = LinkOptions::default();
        // A gateway's list of evidence ids keeps the larger default.
        if role == Role::Coordinator {
            options.max_frame_bytes = MAX_FRAME_BYTES;
        }
        Dialer {
            role,
            address: address.to_owned(),
            link: None,
            _task: spawn_dialer(
                self.identity.clone(),
                address.to_owned(),
                key.0,
                options,
                self.connector.clone(),
                self.events.clone(),
            ),
        }
    }
}
