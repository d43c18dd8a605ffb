//! Each gateway sends its wall time on the links over which the others subscribe to its editions.
//! A subscriber of release 0.2.0 drops these frames.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use frostproof_node::{ClusterClock, get_unix_ms};
use frostproof_protocol::{
    Manifest, PublicKey, Role,
    wire::{decode_message, encode_message},
};
use frostproof_transport::{Link, LinkEvent, LinkId};

/// It precedes the Unix time in milliseconds, and differs from the tag of an edition's frames.
const FRAME_TAG: u8 = 0;

#[derive(Default)]
pub(super) struct ClockSender {
    links: HashMap<LinkId, Link>,
}

pub(super) struct ClockReceiver {
    clock: Arc<ClusterClock>,
    peers: HashMap<LinkId, PublicKey>,
    differing_peers: HashSet<PublicKey>,
}

impl ClockSender {
    pub(super) fn handle_link_event(&mut self, event: &LinkEvent, manifest: &Manifest) {
        match event {
            LinkEvent::Connected(link) => {
                let peer = manifest.get_peer(&PublicKey(link.get_peer_key()));
                if peer.is_some_and(|peer| peer.role == Role::Gateway) {
                    self.links.insert(link.get_id(), link.clone());
                    self.send_time();
                }
            }
            LinkEvent::Disconnected(link_id) => drop(self.links.remove(link_id)),
            LinkEvent::Frame(..) => {}
        }
    }

    pub(super) fn send_time(&self) {
        for link in self.links.values() {
            // The next call replaces a lost frame.
            let _ = link.send(encode_message(&(FRAME_TAG, get_unix_ms())));
        }
    }
}

impl ClockReceiver {
    pub(super) fn new(clock: Arc<ClusterClock>) -> Self {
        Self {
            clock,
            peers: HashMap::new(),
            differing_peers: HashSet::new(),
        }
    }

    pub(super) fn handle_link_event(&mut self, event: LinkEvent, manifest: &Manifest) {
        match event {
            LinkEvent::Connected(link) => {
                (self.peers).insert(link.get_id(), PublicKey(link.get_peer_key()));
            }
            LinkEvent::Disconnected(link_id) => drop(self.peers.remove(&link_id)),
            LinkEvent::Frame(link_id, frame) => {
                let mut gateways = manifest.get_document().gateways.iter();
                let sender = gateways.find(|entry| self.peers.get(&link_id) == Some(&entry.key));
                let (Some(sender), Ok((FRAME_TAG, unix_ms))) = (sender, decode_message(&frame))
                else {
                    return;
                };
                if self.clock.record_peer_time(&sender.key, unix_ms) {
                    self.differing_peers.remove(&sender.key);
                } else if self.differing_peers.insert(sender.key) {
                    tracing::warn!(
                        peer_unix_ms = unix_ms,
                        "the clock of {} differs from this gateway's",
                        sender.name
                    );
                }
            }
        }
    }
}
