//! The links between gateways, as far as they carry forwarded messages. A leader uses the link that
//! it has opened to a follower's `address`, where the forwarded peers are known to get through.

use frostproof_node::{LinkTable, PeerEvent};
use frostproof_protocol::{Manifest, PublicKey, Role};
use frostproof_transport::{LinkEvent, LinkVersion};

#[derive(Default)]
pub(super) struct GatewayLinks {
    pub(super) dialed: LinkTable,
    pub(super) accepted: LinkTable,
}

/// Passes `event` to `links` if it may concern another gateway that can forward, and returns what follows from it.
pub(super) fn select_gateway_events(
    links: &mut LinkTable,
    event: &LinkEvent,
    manifest: &Manifest,
) -> Vec<PeerEvent> {
    links.push_event(match event {
        LinkEvent::Connected(link) => {
            let peer = manifest.get_peer(&PublicKey(link.get_peer_key()));
            if link.get_version() < LinkVersion::V4
                || peer.is_none_or(|peer| peer.role != Role::Gateway)
            {
                return Vec::new();
            }
            LinkEvent::Connected(link.clone())
        }
        LinkEvent::Frame(id, frame) => LinkEvent::Frame(*id, frame.clone()),
        LinkEvent::Disconnected(id) => LinkEvent::Disconnected(*id),
    });
    std::iter::from_fn(|| links.poll_event()).collect()
}
