//! Each gateway queries the others' wall times on the links over which it subscribes to their
//! editions. An answer repeats the query's monotonic time, which bounds the age of the reading.
//! Each replication link also starts with the listener's wall time.

use std::{collections::HashMap, sync::Arc};

use frostproof_node::{ClusterClock, get_unix_ms};
use frostproof_protocol::{
    Manifest, PublicKey, Role,
    wire::{decode_message, encode_message},
};
use frostproof_replication::WallClock;
use frostproof_transport::{Link, LinkEvent, LinkId};

/// It differs from the tag of an edition's frames.
const FRAME_TAG: u8 = 0;

/// The tag and the sender's monotonic time in milliseconds. Since link version 3.
type Query = (u8, i64);
/// The query and the Unix time in milliseconds.
type Answer = (Query, u64);

#[derive(Default)]
pub(super) struct ClockSender {
    links: HashMap<LinkId, Link>,
}

#[derive(Debug)]
pub(super) struct ReplicaClock(pub(super) Arc<ClusterClock>);

impl WallClock for ReplicaClock {
    fn get_unix_ms(&self) -> u64 {
        get_unix_ms()
    }

    fn handle_announced_time(&self, peer_key: [u8; 32], unix_ms: u64) {
        self.0.record_announced_time(&PublicKey(peer_key), unix_ms);
    }
}

impl ClockSender {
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
