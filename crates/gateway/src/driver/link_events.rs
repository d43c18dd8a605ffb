//! Separate event channels for coordinators and signers (`journal/decisions/overload.md`).
//!
//! In one full channel, a coordinator would deliver one result for every 2,500 header reports.

use std::{future::poll_fn, sync::Arc, task::Poll};

use frostproof_flow::{Cost, ROUND_COST, compute_cost};
use frostproof_protocol::{Manifest, PublicKey};
use frostproof_transport::{EventRouter, LinkEvent, PeerKey};
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
};

/// Also the most coordinator events that are handled between two checks of the timers.
const CHANNEL_CAPACITY: usize = 256;
/// One frame can hold 1,024 headers, and a new leader receives such reports from every signer.
/// Signers' events of this cost take about a millisecond.
const MAX_SIGNER_COST: Cost = 32 * ROUND_COST;

pub(super) struct RoleRouter {
    manifest: watch::Receiver<Arc<Manifest>>,
    driver_runtime: Handle,
    coordinators: mpsc::Sender<LinkEvent>,
    signers: mpsc::Sender<LinkEvent>,
}

pub(super) struct LinkEvents {
    coordinators: mpsc::Receiver<LinkEvent>,
    signers: mpsc::Receiver<LinkEvent>,
}

pub(super) fn create_link_channels(
    manifest: watch::Receiver<Arc<Manifest>>,
    driver_runtime: Handle,
) -> (RoleRouter, LinkEvents) {
    let (coordinators, coordinator_events) = mpsc::channel(CHANNEL_CAPACITY);
    let (signers, signer_events) = mpsc::channel(CHANNEL_CAPACITY);
    let router = RoleRouter {
        manifest,
        driver_runtime,
        coordinators,
        signers,
    };
    let events = LinkEvents {
        coordinators: coordinator_events,
        signers: signer_events,
    };
    (router, events)
}

impl EventRouter for RoleRouter {
    fn select_channel(&self, key: &PeerKey) -> &mpsc::Sender<LinkEvent> {
        match self.manifest.borrow().get_coordinator(&PublicKey(*key)) {
            Some(_) => &self.coordinators,
            None => &self.signers,
        }
    }

    fn select_runtime(&self, key: &PeerKey) -> Option<&Handle> {
        (self.manifest.borrow().get_coordinator(&PublicKey(*key))).map(|_| &self.driver_runtime)
    }
}

impl LinkEvents {
    /// Waits until `events` is not empty. Both roles are read in each call, so that neither can
    /// starve the other. Cancel-safe.
    pub(super) async fn receive_events(&mut self, events: &mut Vec<LinkEvent>) {
        poll_fn(|context| {
            let mut cost = 0;
            while cost < MAX_SIGNER_COST
                && let Poll::Ready(Some(event)) = self.signers.poll_recv(context)
            {
                cost += match &event {
                    LinkEvent::Frame(_, frame) => compute_cost(frame.len()),
                    LinkEvent::Connected(_) | LinkEvent::Disconnected(_) => ROUND_COST,
                };
                events.push(event);
            }
            // Last, so that the time spent on signers does not count toward a coordinator's stall.
            let _ = (self.coordinators).poll_recv_many(context, events, CHANNEL_CAPACITY);
            match events.is_empty() {
                true => Poll::Pending,
                false => Poll::Ready(()),
            }
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use frostproof_evidence::fixture::{Fixture, derive_node_key};
    use frostproof_protocol::get_public_key;
    use frostproof_transport::{Identity, LinkOptions, TcpConnector, spawn_dialer, spawn_listener};

    use super::*;

    async fn wait_until_full(channel: &mpsc::Sender<LinkEvent>) {
        let wait = async {
            while channel.capacity() > 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        (tokio::time::timeout(Duration::from_secs(60), wait).await).expect("the channel is full");
    }

    #[tokio::test]
    async fn each_role_is_read_while_the_other_floods() {
        let manifest = Manifest::new(Fixture::new(1, 15, 10, 15).manifest.get_document().clone());
        let (_manifest_sender, manifest) = watch::channel(Arc::new(manifest.unwrap()));
        let (router, mut link_events) = create_link_channels(manifest, Handle::current());
        let channels = [router.signers.clone(), router.coordinators.clone()];
        let gateway_key = derive_node_key("gateway-0");
        let listener = spawn_listener(
            Identity::new(&gateway_key),
            ([127, 0, 0, 1], 0).into(),
            Arc::new(|_| true),
            LinkOptions::default(),
            router,
        );
        let listener = listener.await.unwrap();

        let mut dialers = Vec::new();
        for (name, channel) in ["signer-0", "coordinator-0"].into_iter().zip(&channels) {
            let (sender, mut receiver) = mpsc::channel(1);
            let dialer = spawn_dialer(
                Identity::new(&derive_node_key(name)),
                listener.get_local_address().to_string(),
                get_public_key(&gateway_key).0,
                LinkOptions::default(),
                Arc::new(TcpConnector),
                sender,
            );
            let Some(LinkEvent::Connected(link)) = receiver.recv().await else {
                panic!("{name} did not connect");
            };
            for _ in 0..1000 {
                link.send(Bytes::from_static(name.as_bytes())).unwrap();
            }
            wait_until_full(channel).await;
            dialers.push((dialer, receiver, link));
        }

        let mut events = Vec::new();
        link_events.receive_events(&mut events).await;
        let count_frames = |name: &str| {
            let events = events.iter();
            events
                .filter(|event| matches!(event, LinkEvent::Frame(_, frame) if frame == name))
                .count()
        };
        // Each link's first event is `Connected`.
        assert_eq!(
            [count_frames("signer-0"), count_frames("coordinator-0")],
            [31, 255]
        );
    }
}
