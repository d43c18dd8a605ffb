//! Subscribes this gateway to the editions that are published at the others, and to their clocks.

use std::{sync::Arc, time::Duration};

use frostproof_distribution::{Publisher, Subscriber};
use frostproof_node::{ClusterClock, Dialers};
use frostproof_protocol::{Manifest, SigningKey, get_public_key};
use frostproof_transport::{Connector, Identity, LinkOptions};
use tokio::sync::{mpsc, watch};

use super::clock_exchange::ClockReceiver;

/// Short, so that the clocks are compared before a restarted cluster signs.
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(200);
const EVENT_CHANNEL_CAPACITY: usize = 16;

pub(super) async fn subscribe_to_gateways(
    publisher: Arc<Publisher>,
    node_key: SigningKey,
    connector: Arc<dyn Connector>,
    mut manifests: watch::Receiver<Arc<Manifest>>,
    clock: Arc<ClusterClock>,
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
    manifests.mark_changed();
    loop {
        tokio::select! {
            Some(event) = events.recv() => {
                if let Some(event) = subscriber.filter_event(event) {
                    clock_receiver.handle_link_event(event, &manifests.borrow());
                }
            }
            Ok(()) = manifests.changed() => {
                let manifest = manifests.borrow().clone();
                let peers = manifest.get_document().gateways.iter().filter(|entry| entry.key != own_key);
                clock.set_peers(peers.clone().map(|entry| entry.key));
                dialers.set_targets(peers.map(|entry| (entry.key, &entry.address)));
            }
        }
    }
}
