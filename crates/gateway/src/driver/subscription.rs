//! Subscribes this gateway to the editions that are published at the others.

use std::sync::Arc;

use frostproof_distribution::{Publisher, Subscriber};
use frostproof_node::Dialers;
use frostproof_protocol::{Manifest, SigningKey, get_public_key};
use frostproof_transport::{Connector, Identity, LinkOptions};
use tokio::sync::{mpsc, watch};

const EVENT_CHANNEL_CAPACITY: usize = 16;

pub(super) async fn subscribe_to_gateways(
    publisher: Arc<Publisher>,
    node_key: SigningKey,
    connector: Arc<dyn Connector>,
    mut manifests: watch::Receiver<Arc<Manifest>>,
) {
    let subscriber = Subscriber::start_for_gateway(publisher);
    let (sender, mut events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let mut dialers = Dialers::new(
        Identity::new(&node_key),
        LinkOptions::default(),
        connector,
        sender,
    );
    let own_key = get_public_key(&node_key);
    manifests.mark_changed();
    loop {
        tokio::select! {
            Some(event) = events.recv() => drop(subscriber.filter_event(event)),
            Ok(()) = manifests.changed() => {
                let manifest = manifests.borrow().clone();
                let peers = manifest.get_document().gateways.iter().filter(|entry| entry.key != own_key);
                dialers.set_targets(peers.map(|entry| (entry.key, &entry.address)));
            }
        }
    }
}
