//! At most one live link for each signer and coordinator.

use std::collections::HashMap;

use frostproof_protocol::{PublicKey, Role};
use frostproof_transport::{Link, LinkId};

#[derive(Default)]
pub(super) struct Links {
    links: HashMap<PublicKey, Link>,
    /// Events of a link that is not listed here are ignored.
    peers: HashMap<LinkId, (PublicKey, Role)>,
}

impl Links {
    /// Returns whether `link` replaced an older link of its peer.
    pub(super) fn insert(&mut self, link: Link, role: Role) -> bool {
        let peer = PublicKey(link.get_peer_key());
        self.peers.insert(link.get_id(), (peer, role));
        let Some(previous) = self.links.insert(peer, link) else {
            return false;
        };
        self.peers.remove(&previous.get_id());
        previous.close();
        true
    }

    pub(super) fn remove(&mut self, link_id: LinkId) -> Option<PublicKey> {
        let (peer, _) = self.peers.remove(&link_id)?;
        self.links.remove(&peer);
        Some(peer)
    }

    pub(super) fn get_peer(&self, link_id: LinkId) -> Option<(PublicKey, Role)> {
        self.peers.get(&link_id).copied()
    }

    pub(super) fn close_link(&self, peer: &PublicKey) {
        if let Some(link) = self.get_link(peer) {
            link.close();
        }
    }

    pub(super) fn get_link(&self, peer: &PublicKey) -> Option<&Link> {
        self.links.get(peer)
    }

    pub(super) fn iter_peers(&self) -> impl Iterator<Item = PublicKey> {
        self.links.keys().copied()
    }
}
