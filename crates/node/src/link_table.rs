//! At most one live link for each peer, so that a state machine can name peers instead of links.

use std::{cell::OnceCell, collections::HashMap};

use bytes::Bytes;
use frostproof_protocol::{
    PublicKey,
    wire::{WireMessage, encode_message},
};
use frostproof_transport::{Link, LinkEvent, LinkId, LinkVersion, SendError};

/// For each peer, `Connected` and `Disconnected` alternate, and frames lie between them.
#[derive(Debug, PartialEq, Eq)]
pub enum PeerEvent {
    Connected(PublicKey),
    Frame(PublicKey, Bytes),
    /// Perform the state machine's outputs after this event, or they could reach the peer's next link.
    Disconnected(PublicKey),
}

/// A message that is encoded once for any number of peers.
pub struct EncodedMessage<M> {
    message: M,
    frame: Bytes,
    version_3_messages: OnceCell<Option<Vec<Self>>>,
}

impl<M: WireMessage> EncodedMessage<M> {
    pub fn new(message: M) -> Self {
        let frame = encode_message(&message);
        Self {
            message,
            frame,
            version_3_messages: OnceCell::new(),
        }
    }

    pub fn get_message(&self) -> &M {
        &self.message
    }

    fn send_on_link(&self, link: &Link) -> Result<(), SendError> {
        if link.get_version() < LinkVersion::V5 && self.message.needs_version_5() {
            return Ok(());
        }
        if link.get_version() < LinkVersion::V4
            && let Some(messages) = self.version_3_messages.get_or_init(|| {
                let messages = self.message.convert_to_version_3()?;
                Some(messages.into_iter().map(Self::new).collect())
            })
        {
            return (messages.iter()).try_for_each(|message| message.send_on_link(link));
        }
        match self.message.get_payload_owner() {
            Some(owner) => link.send_bulk(owner.0, self.frame.clone()),
            None => link.send(self.frame.clone()),
        }
    }
}

#[derive(Default)]
pub struct LinkTable {
    links: HashMap<PublicKey, Link>,
    /// Events of a link that is not listed here are ignored.
    peers: HashMap<LinkId, PublicKey>,
    event: Option<LinkEvent>,
    /// Their `Disconnected` precedes `event`.
    closed_peers: Vec<PublicKey>,
}

impl LinkTable {
    /// Call [`LinkTable::poll_event`] afterwards, until it returns `None`.
    pub fn push_event(&mut self, event: LinkEvent) {
        assert!(self.event.is_none(), "the previous event was not polled");
        if let LinkEvent::Connected(link) = &event {
            let peer = PublicKey(link.get_peer_key());
            if self
                .get_link(&peer)
                .is_some_and(|other| other.get_id() > link.get_id())
            {
                return link.close();
            }
            self.close_link(&peer);
        }
        self.event = Some(event);
    }

    pub fn poll_event(&mut self) -> Option<PeerEvent> {
        if let Some(peer) = self.closed_peers.pop() {
            return Some(PeerEvent::Disconnected(peer));
        }
        match self.event.take()? {
            LinkEvent::Connected(link) => {
                let peer = PublicKey(link.get_peer_key());
                self.peers.insert(link.get_id(), peer);
                self.links.insert(peer, link);
                Some(PeerEvent::Connected(peer))
            }
            LinkEvent::Frame(link_id, frame) => {
                Some(PeerEvent::Frame(*self.peers.get(&link_id)?, frame))
            }
            LinkEvent::Disconnected(link_id) => {
                let peer = self.peers.remove(&link_id)?;
                self.links.remove(&peer);
                Some(PeerEvent::Disconnected(peer))
            }
        }
    }

    /// Delivers no further frame of the link. Its end causes a link event, and so the next poll.
    pub fn close_link(&mut self, peer: &PublicKey) {
        if let Some(link) = self.links.remove(peer) {
            link.close();
            self.peers.remove(&link.get_id());
            self.closed_peers.push(*peer);
        }
    }

    pub fn get_link(&self, peer: &PublicKey) -> Option<&Link> {
        self.links.get(peer)
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = PublicKey> {
        self.links.keys().copied()
    }

    /// A message that cannot be sent is dropped. Its sender handles that like a silent peer.
    pub fn send_message(&self, peer: &PublicKey, message: &EncodedMessage<impl WireMessage>) {
        if let Some(Err(error)) = self.get_link(peer).map(|link| message.send_on_link(link)) {
            tracing::debug!(%peer, %error, "dropping a message");
        }
    }
}
