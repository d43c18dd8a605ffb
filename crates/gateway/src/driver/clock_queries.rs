//! Answers the clock queries of a gateway of release 0.3.0, which rejects tokens with an expiry
//! unless it has read another clock. An answer repeats the query's monotonic time.

use std::collections::HashMap;

use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    Manifest, PublicKey, Role,
    wire::{decode_message, encode_message},
};
use frostproof_transport::{Link, LinkEvent, LinkId};

/// It differs from the tag of an edition's frames.
const FRAME_TAG: u8 = 0;

/// The tag and the sender's monotonic time in milliseconds.
type Query = (u8, i64);
/// The query and the Unix time in milliseconds.
type Answer = (Query, u64);

#[derive(Default)]
pub(super) struct ClockResponder {
    links: HashMap<LinkId, Link>,
}

impl ClockResponder {
    pub(super) fn handle_link_event(&mut self, event: &LinkEvent, manifest: &Manifest) {
        match event {
            LinkEvent::Connected(link) => {
                let peer = manifest.get_peer(&PublicKey(link.get_peer_key()));
                if peer.is_some_and(|peer| peer.role == Role::Gateway) {
                    self.links.insert(link.get_id(), link.clone());
                }
            }
            LinkEvent::Disconnected(link_id) => drop(self.links.remove(link_id)),
            LinkEvent::Frame(link_id, frame) => {
                if let Some(link) = self.links.get(link_id)
                    && let Ok(query @ (FRAME_TAG, _)) = decode_message::<Query>(frame)
                {
                    let answer: Answer = (query, get_unix_ms());
                    // The next query replaces a lost answer.
                    let _ = link.send(encode_message(&answer));
                }
            }
        }
    }
}
