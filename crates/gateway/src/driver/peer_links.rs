//! Dials the other gateways as any node does, to report this gateway's editions, to receive their offers, and to forward through them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use frostproof_distribution::Subscriber;
use frostproof_node::Dialers;
use frostproof_protocol::{Manifest, SigningKey, get_public_key, wire::MAX_FRAME_BYTES};
use frostproof_transport::{ADDRESS_DIRECTORY_NAME, Connector, Identity, LinkEvent, LinkOptions};
use tokio::sync::{mpsc, watch};

use crate::dispatch::MAX_CREDIT_BYTES;

/// Short, since the end of an upgrade waits for every gateway's report.
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(200);
pub(super) const EVENT_CHANNEL_CAPACITY: usize = 256;

pub(super) async fn dial_gateways(
    subscriber: Arc<Subscriber>,
    node_key: SigningKey,
    connector: Arc<dyn Connector>,
    data_dir: PathBuf,
    mut manifests: watch::Receiver<Arc<Manifest>>,
    driver_events: mpsc::Sender<LinkEvent>,
) {
    let (sender, mut events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let options = LinkOptions {
        max_frame_bytes: MAX_FRAME_BYTES,
        max_queued_bytes: 2 * MAX_CREDIT_BYTES,
        max_reconnect_backoff: MAX_RECONNECT_BACKOFF,
        address_directory: Some(data_dir.join(ADDRESS_DIRECTORY_NAME)),
        ..LinkOptions::default()
    };
    let mut dialers = Dialers::new(Identity::new(&node_key), options, connector, sender);
    let own_key = get_public_key(&node_key);
    manifests.mark_changed();
    loop {
        tokio::select! {
            Some(event) = events.recv() => if let Some(event) = subscriber.filter_event(event) {
                // The driver stops only with the process.
                let _ = driver_events.send(event).await;
            },
            Ok(()) = manifests.changed() => {
                let manifest = manifests.borrow_and_update().clone();
                let peers = (manifest.get_document().gateways.iter()).filter(|entry| entry.key != own_key);
                dialers.set_targets(peers.map(|entry| (entry.key, &entry.address)));
            }
        }
    }
}
