//! Subscribes this gateway to the editions that are published at the others, and to their clocks.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use frostproof_distribution::{Publisher, Subscriber};
use frostproof_node::{ClusterClock, Dialers};
use frostproof_protocol::{
    FormerGateway, GatewayEntry, Manifest, PublicKey, SigningKey, get_public_key,
    wire::{decode_message, encode_message},
};
use frostproof_replication::{MembershipNotice, ReceivedNotices};
use frostproof_transport::{Connector, Identity, LinkOptions};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep_until},
};

use super::{clock_exchange::ClockReceiver, leadership::create_ticker};

/// Short, so that the clocks are compared before a restarted cluster signs.
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(200);
/// A removed gateway may be the one that published the edition, and waits for this one's serial.
const REMOVED_GATEWAY_LINK_DURATION: Duration = Duration::from_secs(10);
const CLOCK_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const EVENT_CHANNEL_CAPACITY: usize = 16;
/// Bounds the dialers that a forged notice can start.
const MAX_NOTICE_GATEWAY_COUNT: usize = 16;

/// The keys and addresses from which a gateway that has missed this edition can fetch it.
pub(super) fn encode_notice_payload(manifest: &Manifest) -> Bytes {
    let gateways = manifest.get_document().gateways.iter();
    encode_message(&Vec::from_iter(
        gateways.map(|entry| (entry.key, &entry.address)),
    ))
}

pub(super) fn decode_notice_payload(notice: &MembershipNotice) -> Vec<(PublicKey, String)> {
    decode_message(&notice.payload).unwrap_or_default()
}

/// Returns the gateways of a later edition that `manifest` lacks, has replaced, or has at another address.
/// A notice proves nothing, but what they offer needs the registry's signature.
fn list_unknown_gateways(
    notice: &MembershipNotice,
    manifest: &Manifest,
) -> Vec<(PublicKey, String)> {
    let mut gateways = decode_notice_payload(notice);
    let document = manifest.get_document();
    gateways.retain(|(key, address)| {
        let has_moved = |entry: &GatewayEntry| entry.key == *key && entry.address != *address;
        let is_replaced = manifest.find_former_gateway(key) == Some(FormerGateway::Replaced);
        notice.get_latest_serial() > document.serial
            && (manifest.get_peer(key).is_none()
                || is_replaced
                || document.gateways.iter().any(has_moved))
    });
    gateways.truncate(MAX_NOTICE_GATEWAY_COUNT);
    gateways
}

/// `replica_notices` yields the replica's channel once it has started.
pub(super) async fn subscribe_to_gateways(
    publisher: Arc<Publisher>,
    node_key: SigningKey,
    connector: Arc<dyn Connector>,
    mut manifests: watch::Receiver<Arc<Manifest>>,
    clock: Arc<ClusterClock>,
    mut replica_notices: oneshot::Receiver<watch::Receiver<ReceivedNotices>>,
) {
    let mut clock_receiver = ClockReceiver::new(clock.clone());
    let subscriber = Subscriber::start_for_gateway(publisher);
    let (sender, mut events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let mut dialers = Dialers::new(
        Identity::new(&node_key),
        LinkOptions {
            max_reconnect_backoff: MAX_RECONNECT_BACKOFF,
            ..LinkOptions::default()
        },
        connector,
        sender,
    );
    let own_key = get_public_key(&node_key);
    let mut notices = watch::channel(ReceivedNotices::default()).1;
    let (mut listed_gateways, mut removed_gateways) = (Vec::new(), Vec::new());
    let mut removal_deadline = Instant::now();
    let mut query_ticker = create_ticker(CLOCK_QUERY_INTERVAL);
    manifests.mark_changed();
    loop {
        tokio::select! {
            Some(event) = events.recv() => {
                if let Some(event) = subscriber.filter_event(event) {
                    clock_receiver.handle_link_event(event, &manifests.borrow());
                }
                continue;
            }
            _ = query_ticker.tick() => {
                clock_receiver.send_queries();
                continue;
            }
            Ok(receiver) = &mut replica_notices, if !replica_notices.is_terminated() => notices = receiver,
            Ok(()) = notices.changed() => {}
            Ok(()) = manifests.changed() => {
                removed_gateways.append(&mut listed_gateways);
                removal_deadline = Instant::now() + REMOVED_GATEWAY_LINK_DURATION;
            }
            () = sleep_until(removal_deadline), if !removed_gateways.is_empty() => removed_gateways.clear(),
        }
        let manifest = manifests.borrow().clone();
        let peers = (manifest.get_document().gateways.iter()).filter(|entry| entry.key != own_key);
        let mut unknown_gateways = Vec::new();
        for target in
            (notices.borrow().iter()).flat_map(|notice| list_unknown_gateways(notice, &manifest))
        {
            if target.0 != own_key && !unknown_gateways.contains(&target) {
                unknown_gateways.push(target);
            }
        }
        clock.set_peers(peers.clone().map(|entry| entry.key));
        listed_gateways = Vec::from_iter(peers.map(|entry| (entry.key, entry.address.clone())));
        let listed_targets = [&listed_gateways[..], &unknown_gateways].concat();
        removed_gateways.retain(|(key, _)| listed_targets.iter().all(|(other, _)| other != key));
        let targets = listed_targets.iter().chain(&removed_gateways);
        dialers.set_targets(targets.map(|(key, address)| (*key, address)));
    }
}
