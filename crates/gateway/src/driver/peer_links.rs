//! Dials the other gateways as any node does, to report this gateway's editions and receive their offers.

use std::{path::PathBuf, sync::Arc, time::Duration};

use frostproof_distribution::Subscriber;
use frostproof_node::Dialers;
use frostproof_protocol::{Manifest, SigningKey, get_public_key};
use frostproof_transport::{ADDRESS_DIRECTORY_NAME, Connector, Identity, LinkOptions};
use tokio::sync::{mpsc, watch};

/// Short, since the end of an upgrade waits for every gateway's report.
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(200);
const EVENT_CHANNEL_CAPACITY: usize = 16;

pub(super) async fn dial_gateways(
    subscriber: Arc<Subscriber>,
    node_key: SigningKey,
    connector: Arc<dyn Connector>,
    data_dir: PathBuf,
    mut manifests: watch::Receiver<Arc<Manifest>>,
) {
    let (sender, mut events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let options = LinkOptions {
        max_reconnect_backoff: MAX_RECONNECT_BACKOFF,
        address_directory: Some(data_dir.join(ADDRESS_DIRECTORY_NAME)),
        ..LinkOptions::default()
    };
    let mut dialers = Dialers::new(Identity::new(&node_key), options, connector, sender);
    let own_key = get_public_key(&node_key);
    manifests.mark_changed();
    loop {
        tokio::select! {
            Some(event) = events.recv() => drop(subscriber.filter_event(event)),
            Ok(()) = manifests.changed() => {
                let manifest = manifests.borrow_and_update().clone();
                let peers = (manifest.get_document().gateways.iter()).filter(|entry| entry.key != own_key);
                dialers.set_targets(peers.map(|entry| (entry.key, &entry.address)));
            }
        }
    }
}
