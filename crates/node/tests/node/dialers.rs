//! The dialers follow the addresses of each edition.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use frostproof_node::Dialers;
use frostproof_protocol::{SigningKey, get_public_key};
use frostproof_transport::{Identity, LinkEvent, LinkOptions, TcpConnector, spawn_listener};
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

async fn receive_event(events: &mut mpsc::Receiver<LinkEvent>) -> LinkEvent {
    let event = timeout(Duration::from_secs(120), events.recv()).await;
    event.unwrap().unwrap()
}

#[tokio::test]
async fn link_stays_up_until_the_new_address_answers() {
    let [own_key, peer_key] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let start_listener = async || {
        let (sender, events) = mpsc::channel::<LinkEvent>(16);
        let listener = spawn_listener(
            Identity::new(&peer_key),
            ([127, 0, 0, 1], 0).into(),
            Arc::new(|_| true),
            LinkOptions::default(),
            sender,
        );
        (listener.await.unwrap(), events)
    };
    let (sender, mut events) = mpsc::channel::<LinkEvent>(16);
    let mut dialers = Dialers::new(
        Identity::new(&own_key),
        LinkOptions::default(),
        Arc::new(TcpConnector),
        sender,
    );
    let mut set_address = |address: String| {
        dialers.set_targets([(get_public_key(&peer_key), &address)].into_iter());
    };
    let mistaken_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();

    let mut listeners = [start_listener().await, start_listener().await];
    for (index, (listener, listener_events)) in listeners.iter_mut().enumerate() {
        set_address(listener.get_local_address().to_string());
        if index > 0 {
            assert!(matches!(
                receive_event(&mut events).await,
                LinkEvent::Disconnected(_)
            ));
        }
        let LinkEvent::Connected(link) = receive_event(&mut events).await else {
            panic!("expected a link");
        };
        set_address(mistaken_listener.local_addr().unwrap().to_string());
        for _ in 0..2 {
            mistaken_listener.accept().await.unwrap();
        }
        link.send(Bytes::from_static(b"frame")).unwrap();
        while !matches!(receive_event(listener_events).await, LinkEvent::Frame(..)) {}
    }
}
