//! A node's subscriber against gateways that a test scripts.

use std::{fs, sync::Arc, time::Duration};

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_node::ReloadSignal;
use frostproof_protocol::{Manifest, ManifestDocument, PublicKey, SigningKey, get_public_key};
use frostproof_provision::{
    Extractor, SignedChange,
    publication::{DigestScheme, RegistryKeys, Signatures},
};
use frostproof_transport::{
    Identity, Link, LinkEvent, LinkOptions, LinkVersion, ListenerGuard, TaskGuard, TcpConnector,
    spawn_dialer, spawn_listener,
};
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};

use crate::{
    Publisher, Reloads, Subscriber,
    message::{
        EMPTY_TRANSFER, Offer, ToPublisher, ToSubscriber, decode_frame, encode_frame, send_message,
    },
    publication::Publication,
    publisher::send_chunks,
};

const TIMEOUT: Duration = Duration::from_secs(120);

fn generate_edition(group_count: usize, serial: u64) -> Deployment {
    let options = DealerOptions {
        group_count,
        ..DealerOptions::default()
    };
    let mut deployment = Deployment::generate(&options).unwrap();
    deployment.document.serial = serial;
    deployment
}

fn extract_first_signer(deployment: &Deployment) -> ManifestDocument {
    Extractor::new(&deployment.to_manifest()).extract_for_signer(0)
}

fn sign_edition(deployment: &Deployment, key: &SigningKey) -> Publication {
    let manifest = Arc::new(deployment.to_manifest());
    Publication::new(
        manifest.clone(),
        Some(Signatures::sign(&manifest, key)),
        None,
    )
}

fn sign_incremental_edition(deployment: &Deployment, key: &SigningKey) -> Publication {
    let manifest = Arc::new(deployment.to_manifest());
    let signatures = Signatures::sign_with_scheme(DigestScheme::Records, &manifest, key);
    Publication::new(manifest, None, Some(signatures))
}

fn create_json_offer(publication: &Publication, recipient: &PublicKey) -> Offer {
    match publication.create_offer(recipient, 0, LinkVersion::V3) {
        Some(ToSubscriber::Offer(offer)) => offer,
        _ => panic!("expected an offer that release 0.3.0 reads"),
    }
}

/// `signer-0`, with one group and serial 1.
struct Signer {
    key: SigningKey,
    reloads: Reloads,
    subscriber: Arc<Subscriber>,
    _directory: tempfile::TempDir,
}

struct Gateway {
    link: Link,
    /// What it sends arrives in `events`.
    reverse_link: Link,
    events: mpsc::Receiver<LinkEvent>,
    _tasks: (ListenerGuard, TaskGuard),
}

impl Signer {
    fn start() -> Self {
        let deployment = generate_edition(1, 1);
        let directory = tempfile::tempdir().unwrap();
        let key_file = directory.path().join("node.key");
        let pinned = format!(
            "\u{feff}{}\r\n\r\n",
            get_public_key(&deployment.registry_key)
        );
        fs::write(RegistryKeys::get_path(&key_file), pinned).unwrap();
        let manifest = Arc::new(Manifest::new(extract_first_signer(&deployment)).unwrap());
        let reloads = Reloads::new(
            ReloadSignal::install(),
            &key_file,
            watch::Sender::new(manifest),
        );
        let key = deployment.signer_keys[0].clone();
        Self {
            subscriber: Subscriber::start_for_signer(
                reloads.get_installer(),
                get_public_key(&key),
                directory.path().join("node.enrollment.json"),
            ),
            key,
            reloads,
            _directory: directory,
        }
    }

    async fn connect_gateway(&self) -> Gateway {
        Gateway::connect_subscriber(&self.subscriber, &self.key).await
    }

    /// Asserts that the next delivery is this signer's extract of `expected`, and loads it.
    async fn expect_delivery(&mut self, expected: &Deployment) {
        let reload = timeout(TIMEOUT, self.reloads.wait_for_reload())
            .await
            .unwrap();
        let manifest = reload.update.delivered.clone().unwrap();
        assert_eq!(*manifest.get_document(), extract_first_signer(expected));
        reload.finish(Ok(manifest));
    }
}

impl Gateway {
    async fn connect_subscriber(subscriber: &Arc<Subscriber>, subscriber_key: &SigningKey) -> Self {
        let key = SigningKey::from_bytes(&[1; 32]);
        let (sender, mut events) = mpsc::channel(16);
        let address = ([127, 0, 0, 1], 0).into();
        let listener = spawn_listener(
            Identity::new(&key),
            address,
            Arc::new(|_| true),
            LinkOptions::default(),
            sender,
        );
        let listener = listener.await.unwrap();
        let (sender, mut signer_events) = mpsc::channel(16);
        let dialer = spawn_dialer(
            Identity::new(subscriber_key),
            listener.get_local_address().to_string(),
            get_public_key(&key).0,
            LinkOptions::default(),
            Arc::new(TcpConnector),
            sender,
        );
        let Some(LinkEvent::Connected(subscriber_link)) = signer_events.recv().await else {
            panic!("the dialer did not connect");
        };
        subscriber.filter_event(LinkEvent::Connected(subscriber_link.clone()));
        let subscriber = subscriber.clone();
        tokio::spawn(async move {
            while let Some(event) = signer_events.recv().await {
                subscriber.filter_event(event);
            }
        });
        let Some(LinkEvent::Connected(link)) = events.recv().await else {
            panic!("the signer did not connect");
        };
        let mut gateway = Gateway {
            link,
            reverse_link: subscriber_link,
            events,
            _tasks: (listener, dialer),
        };
        gateway
            .expect_message(ToPublisher::Loaded { serial: 1 })
            .await;
        gateway
    }

    fn send_offer(&self, publication: &Publication, recipient: &PublicKey) {
        let offer = publication.create_offer(recipient, 0, LinkVersion::V4);
        send_message(&self.link, &offer.unwrap());
    }

    async fn expect_message(&mut self, expected: ToPublisher) {
        assert_eq!(self.receive_message().await, expected);
    }

    /// Skips the `RecordDigest` before `Loaded`.
    async fn receive_message(&mut self) -> ToPublisher {
        loop {
            match timeout(TIMEOUT, self.events.recv()).await {
                Ok(Some(LinkEvent::Frame(_, frame))) => match decode_frame(&frame) {
                    Some(ToPublisher::RecordDigest(_)) => {}
                    message => return message.unwrap(),
                },
                other => panic!("expected a frame, got {other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn new_coordinator_needs_no_transfer() {
    let mut signer = Signer::start();
    let mut gateway = signer.connect_gateway().await;
    let mut edition = generate_edition(1, 2);
    let mut coordinator = edition.document.coordinators[0].clone();
    (coordinator.name, coordinator.key) = ("added".parse().unwrap(), PublicKey([9; 32]));
    edition.document.coordinators.push(coordinator);
    gateway.send_offer(
        &sign_edition(&edition, &edition.registry_key),
        &get_public_key(&signer.key),
    );
    signer.expect_delivery(&edition).await;
    gateway
        .expect_message(ToPublisher::Loaded { serial: 2 })
        .await;
}

#[tokio::test]
async fn unsaved_edition_is_reported_apart_from_the_saved_serial() {
    let mut signer = Signer::start();
    let mut gateway = signer.connect_gateway().await;
    let edition = generate_edition(1, 2);
    gateway.send_offer(
        &sign_edition(&edition, &edition.registry_key),
        &get_public_key(&signer.key),
    );
    let reload = signer.reloads.wait_for_reload().await;
    let manifest = reload.update.delivered.clone().unwrap();
    signer.reloads.set_memory_only(true);
    reload.finish(Ok(manifest));
    for expected in [
        ToPublisher::Unsaved { serial: 2 },
        ToPublisher::Loaded { serial: 1 },
    ] {
        gateway.expect_message(expected).await;
    }
    signer.reloads.set_memory_only(false);
    while let Some(LinkEvent::Frame(_, frame)) =
        timeout(TIMEOUT, gateway.events.recv()).await.unwrap()
    {
        if decode_frame(&frame) == Some(ToPublisher::Loaded { serial: 2 }) {
            return;
        }
    }
    panic!("the link ended before serial 2 was reported");
}

#[tokio::test]
async fn gateway_that_lies_or_stalls_only_delays_an_edition() {
    let edition = generate_edition(2, 2);
    let publication = sign_edition(&edition, &edition.registry_key);
    let [own_key, other_key] = [0, 1].map(|index| edition.document.signers[index].key);
    let part = publication.encode_part(&own_key).unwrap();
    let replace_text = |old, new| str::from_utf8(&part).unwrap().replace(old, new).into();
    let forged = sign_edition(&generate_edition(3, 3), &edition.gateway_keys[0]);
    for answer in [
        replace_text("client-0", "intruder"),
        replace_text("coordinator-0.invalid", "intruder.invalid"),
        forged.encode_part(&own_key).unwrap(),
        // It has the same content, and is signed for another recipient.
        publication.encode_part(&other_key).unwrap(),
        // This would parse, but exceeds the signed size.
        [&part[..], &vec![b' '; 1 << 20]].concat().into(),
        bytes::Bytes::new(),
    ] {
        let mut signer = Signer::start();
        let (mut faulty, mut honest) = (
            signer.connect_gateway().await,
            signer.connect_gateway().await,
        );
        for (gateway, answer) in [(&mut faulty, answer), (&mut honest, part.clone())] {
            gateway.send_offer(&publication, &own_key);
            gateway.expect_message(ToPublisher::Fetch).await;
            send_chunks(&gateway.link, [answer]).await;
        }
        signer.expect_delivery(&edition).await;
    }
}

#[tokio::test]
async fn signer_fetches_only_the_change_and_takes_no_forged_one() {
    let edition = generate_edition(2, 2);
    let publication = sign_incremental_edition(&edition, &edition.registry_key);
    let [own_key, other_key] = [0, 1].map(|index| edition.document.signers[index].key);
    assert!(
        publication
            .create_offer(&own_key, 0, LinkVersion::V3)
            .is_none()
    );
    let first = generate_edition(1, 1);
    let base_hash = Manifest::new(extract_first_signer(&first))
        .unwrap()
        .get_content_digest()
        .0;
    let bases = [Arc::new(Publication::new(
        Arc::new(first.to_manifest()),
        None,
        None,
    ))];
    let create_change = |publication: &Publication, key, bases| {
        publication.create_change(key, base_hash, bases).unwrap()
    };
    let create_valid_change = || create_change(&publication, &own_key, &bases);
    assert_eq!(create_valid_change().change.count_records(), 1);

    let mut altered = generate_edition(2, 2);
    altered.document.groups[0].retired = true;
    let altered = sign_incremental_edition(&altered, &edition.gateway_keys[0]);
    for (forged, valid) in [
        (
            create_change(&altered, &own_key, &bases),
            create_valid_change(),
        ),
        (
            SignedChange {
                signature: create_valid_change().signature,
                ..create_change(&altered, &own_key, &bases)
            },
            create_valid_change(),
        ),
        // The honest gateway has no base here.
        (
            create_change(&publication, &other_key, &bases),
            create_change(&publication, &own_key, &[]),
        ),
    ] {
        let mut signer = Signer::start();
        let (mut faulty, mut honest) = (
            signer.connect_gateway().await,
            signer.connect_gateway().await,
        );
        for (gateway, answer) in [(&mut faulty, forged), (&mut honest, valid)] {
            gateway.send_offer(&publication, &own_key);
            gateway
                .expect_message(ToPublisher::FetchChange { base_hash })
                .await;
            send_chunks(&gateway.link, answer.into_chunks(100)).await;
        }
        signer.expect_delivery(&edition).await;
    }
}

#[tokio::test]
async fn fetch_after_an_edition_with_the_other_scheme_gets_an_empty_transfer() {
    let edition = generate_edition(2, 3);
    let manifest = Arc::new(edition.to_manifest());
    let sign = |scheme| {
        Some(Signatures::sign_with_scheme(
            scheme,
            &manifest,
            &edition.registry_key,
        ))
    };
    let base_hash = manifest.get_content_digest().0;
    for (json_signatures, record_signatures, fetch) in [
        (
            sign(DigestScheme::Json),
            None,
            ToPublisher::FetchChange { base_hash },
        ),
        (None, sign(DigestScheme::Records), ToPublisher::Fetch),
    ] {
        let (signer, directory) = (Signer::start(), tempfile::tempdir().unwrap());
        // The publisher's peer is the listener, so the edition lists that as a signer.
        let mut peer = signer.connect_gateway().await;
        let mut document = edition.document.clone();
        document.signers[0].key = PublicKey(peer.reverse_link.get_peer_key());
        let manifest = Arc::new(Manifest::new(document).unwrap());
        let publisher = Publisher::open(signer.reloads.get_installer(), directory.path());
        publisher.set_committed_edition(&manifest, json_signatures, record_signatures);
        publisher.filter_event(LinkEvent::Connected(peer.reverse_link.clone()));
        publisher.filter_event(LinkEvent::Frame(
            peer.reverse_link.get_id(),
            encode_frame(&fetch),
        ));
        loop {
            match timeout(TIMEOUT, peer.events.recv()).await {
                Ok(Some(LinkEvent::Frame(_, frame))) if frame == encode_frame(&EMPTY_TRANSFER) => {
                    break;
                }
                Ok(Some(LinkEvent::Frame(..))) => {}
                other => panic!("expected an empty transfer for {fetch:?}, got {other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn forged_foreign_and_old_offers_are_not_delivered() {
    let edition = generate_edition(2, 2);
    let publication = sign_edition(&edition, &edition.registry_key);
    let [own_key, other_key] = [0, 1].map(|index| edition.document.signers[index].key);
    let mut signer = Signer::start();
    let mut gateway = signer.connect_gateway().await;
    // Each has the signer's present content, so only the header decides.
    for (serial, key, recipient) in [
        (9, &edition.gateway_keys[0], &own_key),
        (9, &edition.registry_key, &other_key),
        (1, &edition.registry_key, &own_key),
    ] {
        let offer = create_json_offer(&sign_edition(&generate_edition(1, serial), key), recipient);
        tokio::select! {
            result = signer.subscriber.accept_offer(&gateway.link, DigestScheme::Json, &offer) => assert_eq!(result.is_ok(), serial == 1),
            _ = signer.reloads.wait_for_reload() => panic!("serial {serial} was delivered"),
        }
    }
    gateway.send_offer(&publication, &own_key);
    gateway.expect_message(ToPublisher::Fetch).await;
}

#[tokio::test]
async fn gateway_replaces_its_signatures_only_with_those_of_a_later_registry_key() {
    let edition = generate_edition(1, 1);
    let (node_key, new_key) = (&edition.gateway_keys[0], SigningKey::from_bytes(&[2; 32]));
    let (recipient, manifest) = (get_public_key(node_key), Arc::new(edition.to_manifest()));
    let registry_keys = [&edition.registry_key, &new_key];
    let directory = tempfile::tempdir().unwrap();
    let key_file = directory.path().join("node.key");
    let lines = registry_keys.map(|key| format!("{}\n", get_public_key(key)));
    fs::write(RegistryKeys::get_path(&key_file), lines.concat()).unwrap();
    let [old_signatures, new_signatures] =
        registry_keys.map(|key| Signatures::sign(&manifest, key));
    old_signatures
        .save(DigestScheme::Json, directory.path())
        .unwrap();
    let mut reloads = Reloads::new(
        ReloadSignal::install(),
        &key_file,
        watch::Sender::new(manifest.clone()),
    );
    let publisher = Publisher::open(reloads.get_installer(), directory.path());
    let subscriber = Subscriber::start_for_gateway(publisher.clone());
    tokio::spawn(async move {
        loop {
            reloads.wait_for_reload().await.finish(Ok(manifest.clone()));
        }
    });
    let mut peer = Gateway::connect_subscriber(&subscriber, node_key).await;

    let publication = sign_edition(&edition, &new_key);
    let new_part = publication.encode_part(&recipient).unwrap();
    peer.send_offer(&publication, &recipient);
    peer.expect_message(ToPublisher::Fetch).await;
    send_chunks(&peer.link, [new_part.clone()]).await;
    // Different tasks send these, so their order varies.
    let messages = [peer.receive_message().await, peer.receive_message().await];
    assert!(messages.contains(&ToPublisher::Loaded { serial: 1 }));
    assert!(messages.contains(&ToPublisher::Stored(new_signatures.document)));
    assert_eq!(publisher.encode_part(recipient).await, Some(new_part));

    // Nothing answers a fetch, so `accept_offer` succeeds only if it ignores the old signatures.
    let old_offer = create_json_offer(&sign_edition(&edition, &edition.registry_key), &recipient);
    subscriber
        .accept_offer(&peer.link, DigestScheme::Json, &old_offer)
        .await
        .unwrap();
    assert_eq!(
        Signatures::load(DigestScheme::Json, directory.path()).unwrap(),
        Some(new_signatures)
    );
}
