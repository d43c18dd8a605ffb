//! Real dialers and listeners joined by in-memory streams, on a paused clock.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split},
    sync::{Notify, mpsc},
    time::{Instant, sleep, timeout},
};

use crate::{
    error::LinkError,
    handshake::{Session, accept_session, connect_tls, exchange_hellos},
    *,
};

const EVENT_TIMEOUT: Duration = Duration::from_secs(600);
const CLIENT_IP: [u8; 4] = [127, 0, 0, 1];
pub(crate) const CLIENT_SEED: u8 = 1;
pub(crate) const SERVER_SEED: u8 = 2;
const OTHER_SEED: u8 = 3;

pub(crate) fn create_identity(seed: u8) -> Identity {
    Identity::new(&SigningKey::from_bytes(&[seed; 32]))
}

pub(crate) fn get_key(seed: u8) -> PeerKey {
    create_identity(seed).get_public_key()
}

async fn connect_session(
    stream: BoxedStream,
    config: Arc<rustls::ClientConfig>,
    options: &LinkOptions,
) -> Result<Session, LinkError> {
    exchange_hellos(connect_tls(stream, config).await?, options).await
}

pub(crate) struct MemoryNetwork {
    incoming: mpsc::UnboundedSender<(BoxedStream, SocketAddr)>,
    /// Makes the existing streams half-open: they stay open and deliver nothing.
    partition: Arc<Notify>,
}

impl Connector for MemoryNetwork {
    fn connect<'a>(&'a self, _address: &'a str) -> StreamFuture<'a> {
        let (client, mut client_relay) = duplex(4096);
        let (server, mut server_relay) = duplex(4096);
        let partition = self.partition.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut client_relay, &mut server_relay) => {}
                () = partition.notified() => std::future::pending().await,
            }
        });
        let result = self
            .incoming
            .send((Box::new(server), (CLIENT_IP, 0).into()));
        Box::pin(async move {
            result.map_err(|_| io::ErrorKind::ConnectionRefused)?;
            Ok(Box::new(client) as BoxedStream)
        })
    }
}

impl Acceptor for mpsc::UnboundedReceiver<(BoxedStream, SocketAddr)> {
    async fn accept(&mut self) -> io::Result<(BoxedStream, SocketAddr)> {
        Ok(self.recv().await.ok_or(io::ErrorKind::BrokenPipe)?)
    }

    fn get_local_address(&self) -> io::Result<SocketAddr> {
        Ok(([127, 0, 0, 1], 0).into())
    }
}

pub(crate) struct Events(mpsc::Receiver<LinkEvent>);

impl Events {
    pub fn create_channel() -> (mpsc::Sender<LinkEvent>, Self) {
        let (sender, receiver) = mpsc::channel(4);
        (sender, Self(receiver))
    }

    async fn receive_event(&mut self) -> Option<LinkEvent> {
        timeout(EVENT_TIMEOUT, self.0.recv()).await.ok().flatten()
    }

    pub async fn expect_connected(&mut self) -> Link {
        match self.receive_event().await {
            Some(LinkEvent::Connected(link)) => link,
            other => panic!("expected Connected, got {other:?}"),
        }
    }

    pub async fn expect_frame(&mut self) -> Bytes {
        match self.receive_event().await {
            Some(LinkEvent::Frame(_, frame)) => frame,
            other => panic!("expected Frame, got {other:?}"),
        }
    }

    pub async fn expect_disconnected(&mut self, link: &Link) {
        match self.receive_event().await {
            Some(LinkEvent::Disconnected(link_id)) => assert_eq!(link_id, link.get_id()),
            other => panic!("expected Disconnected, got {other:?}"),
        }
        assert_eq!(link.send(Bytes::new()), Err(SendError::Closed));
    }

    pub async fn expect_no_event(&mut self) {
        let event = self.receive_event().await;
        assert!(event.is_none(), "expected no event, got {event:?}");
    }
}

pub(crate) struct Server {
    pub network: Arc<MemoryNetwork>,
    pub events: Events,
    guard: ListenerGuard,
    is_revoked: Arc<AtomicBool>,
}

impl Server {
    pub fn start(options: LinkOptions) -> Self {
        let (incoming, acceptor) = mpsc::unbounded_channel();
        let (sender, events) = Events::create_channel();
        let is_revoked = Arc::new(AtomicBool::new(false));
        let (client_key, revocation) = (get_key(CLIENT_SEED), is_revoked.clone());
        let is_authorized: Authorizer =
            Arc::new(move |key| *key == client_key && !revocation.load(Ordering::Relaxed));
        let identity = create_identity(SERVER_SEED);
        let partition = Arc::default();
        Self {
            network: Arc::new(MemoryNetwork {
                incoming,
                partition,
            }),
            events,
            guard: spawn_listener_with_acceptor(identity, acceptor, is_authorized, options, sender)
                .unwrap(),
            is_revoked,
        }
    }

    fn dial(&self, identity: Identity, key: PeerKey, options: LinkOptions) -> (TaskGuard, Events) {
        let (sender, events) = Events::create_channel();
        let network = self.network.clone();
        let guard = spawn_dialer(identity, "memory".into(), key, options, network, sender);
        (guard, events)
    }

    async fn connect_client(&mut self, options: LinkOptions) -> Client {
        let (guard, mut events) =
            self.dial(create_identity(CLIENT_SEED), get_key(SERVER_SEED), options);
        Client {
            link: events.expect_connected().await,
            server_link: self.events.expect_connected().await,
            events,
            guard,
        }
    }

    async fn open_stream(&self) -> BoxedStream {
        self.network.connect("memory").await.unwrap()
    }

    /// Keeps `connection_count` silent connections open or queued, and replaces each closed one.
    fn hold_idle_connections(&self, source_ip: [u8; 4], connection_count: usize) {
        for _ in 0..connection_count {
            let incoming = self.network.incoming.clone();
            tokio::spawn(async move {
                while !incoming.is_closed() {
                    let (mut client, server) = duplex(1);
                    let _ = incoming.send((Box::new(server), (source_ip, 0).into()));
                    let _ = client.read_u8().await;
                }
            });
        }
    }

    /// Completes the TLS handshake as an authorized client, and writes `plaintext`.
    async fn write_plaintext(&self, plaintext: &[u8]) -> impl ByteStream {
        let config = create_identity(CLIENT_SEED).build_client_config(get_key(SERVER_SEED));
        let mut stream = tokio_rustls::TlsConnector::from(config)
            .connect("memory".try_into().unwrap(), self.open_stream().await)
            .await
            .unwrap();
        stream.write_all(plaintext).await.unwrap();
        stream
    }
}

struct Client {
    link: Link,
    server_link: Link,
    events: Events,
    guard: TaskGuard,
}

async fn connect_pair(options: LinkOptions) -> (Server, Client) {
    let mut server = Server::start(options.clone());
    let client = server.connect_client(options).await;
    (server, client)
}

/// Version 1, frames up to 256 bytes, idle timeout 65,536 ms.
const HELLO: &[u8] = b"frostproof\0\x01\0\0\x01\0\0\x01\0\0";

#[tokio::test]
async fn exchanges_frames_over_tcp_and_reconnects_after_listener_restart() {
    let (server_sender, mut server_events) = Events::create_channel();
    let listen = |address| {
        let (identity, options) = (create_identity(SERVER_SEED), LinkOptions::default());
        spawn_listener(
            identity,
            address,
            Arc::new(|_| true),
            options,
            server_sender.clone(),
        )
    };
    let mut listener = listen(([127, 0, 0, 1], 0).into()).await.unwrap();
    let address = listener.get_local_address();
    let (client_sender, mut client_events) = Events::create_channel();
    let _dialer = spawn_dialer(
        create_identity(CLIENT_SEED),
        address.to_string(),
        get_key(SERVER_SEED),
        LinkOptions::default(),
        Arc::new(TcpConnector),
        client_sender,
    );
    for _ in 0..2 {
        let client = client_events.expect_connected().await;
        let server = server_events.expect_connected().await;
        assert_eq!(client.get_peer_key(), get_key(SERVER_SEED));
        assert_eq!(server.get_peer_key(), get_key(CLIENT_SEED));
        let frames = [0, 1, 4 << 20, 16_384, 65_532].map(|length| {
            (0..length)
                .map(|index| (index % 251) as u8)
                .collect::<Bytes>()
        });
        for frame in &frames {
            client.send(frame.clone()).unwrap();
            server.send(frame.clone()).unwrap();
        }
        for frame in &frames {
            assert!(server_events.expect_frame().await == frame);
            assert!(client_events.expect_frame().await == frame);
        }
        listener.stop_and_wait().await;
        listener = listen(address).await.unwrap();
        server_events.expect_disconnected(&server).await;
        client_events.expect_disconnected(&client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rejects_wrong_key_in_either_direction() {
    let impostor = Identity::from_parts(get_key(CLIENT_SEED), &SigningKey::from_bytes(&[9; 32]));
    for (identity, server_key) in [
        (create_identity(OTHER_SEED), get_key(SERVER_SEED)),
        (create_identity(CLIENT_SEED), get_key(OTHER_SEED)),
        (impostor, get_key(SERVER_SEED)),
    ] {
        let mut server = Server::start(LinkOptions::default());
        let (_guard, mut events) = server.dial(identity, server_key, LinkOptions::default());
        tokio::join!(events.expect_no_event(), server.events.expect_no_event());
    }
}

#[tokio::test(start_paused = true)]
async fn names_the_unexpected_key() {
    let server = Server::start(LinkOptions::default());
    let config = create_identity(CLIENT_SEED).build_client_config(get_key(OTHER_SEED));
    let result = connect_session(server.open_stream().await, config, &LinkOptions::default()).await;
    let message = result.err().unwrap().to_string();
    assert!(
        message.contains(&hex::encode(get_key(SERVER_SEED))),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn rejects_garbage_and_unknown_hello() {
    let mut server = Server::start(LinkOptions::default());
    let mut stream = server.open_stream().await;
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    for index in [0, 11] {
        let mut hello = HELLO.to_vec();
        hello[index] += 1;
        let _stream = server.write_plaintext(&hello).await;
        server.events.expect_no_event().await;
    }
    server.connect_client(LinkOptions::default()).await;
}

#[tokio::test(start_paused = true)]
async fn delivers_frame_sent_with_hello_and_closes_on_oversized_frame() {
    let mut server = Server::start(LinkOptions::default());
    let mut stream = server
        .write_plaintext(&[HELLO, b"\0\0\0\x02hi"].concat())
        .await;
    let link = server.events.expect_connected().await;
    assert_eq!(server.events.expect_frame().await, "hi");
    let expected = SendError::FrameTooLarge {
        frame_bytes: 257,
        max_frame_bytes: 256,
    };
    assert_eq!(link.send(vec![0; 257].into()), Err(expected));
    assert!(!link.is_closed());

    let sent_at = Instant::now();
    stream.write_u32((4 << 20) + 1).await.unwrap();
    server.events.expect_disconnected(&link).await;
    assert!(sent_at.elapsed() < LinkOptions::default().idle_timeout);
}

#[tokio::test(start_paused = true)]
async fn keeps_idle_link_open_when_timeouts_differ() {
    let mut server = Server::start(LinkOptions::default());
    let options = LinkOptions {
        idle_timeout: Duration::from_secs(1),
        ..Default::default()
    };
    let mut client = server.connect_client(options).await;
    tokio::join!(
        client.events.expect_no_event(),
        server.events.expect_no_event()
    );
}

#[tokio::test(start_paused = true)]
async fn replaces_half_open_connection() {
    let (server, mut client) = connect_pair(LinkOptions::default()).await;
    server.network.partition.notify_waiters();
    client.events.expect_disconnected(&client.link).await;
    assert!(client.events.expect_connected().await.get_id() > client.link.get_id());
    sleep(LinkOptions::default().idle_timeout).await;
    assert!(client.server_link.is_closed());
}

#[tokio::test(start_paused = true)]
async fn closes_link_to_slow_reader() {
    let options = LinkOptions {
        max_queued_bytes: 10_000,
        ..Default::default()
    };
    let (_server, mut client) = connect_pair(options).await;
    let mut result = Ok(());
    for _ in 0..1000 {
        result = result.and_then(|()| client.link.send(vec![0; 1000].into()));
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(
        result,
        Err(SendError::QueueFull {
            max_queued_bytes: 10_000
        })
    );
    client.events.expect_disconnected(&client.link).await;
}

#[tokio::test(start_paused = true)]
async fn backpressure_pauses_reads_but_not_writes_or_other_links() {
    const FRAME_COUNT: usize = 1000;
    let options = LinkOptions {
        max_queued_bytes: 10_000,
        ..Default::default()
    };
    let (mut server, mut flooder) = connect_pair(options.clone()).await;
    let other = server.connect_client(options).await;
    let link = flooder.link.clone();
    let flood = tokio::spawn(async move {
        for _ in 0..FRAME_COUNT {
            link.send_with_backpressure(vec![0; 1000].into())
                .await
                .unwrap();
        }
    });
    flooder.events.expect_no_event().await;
    assert!(!flood.is_finished());
    flooder.server_link.send("reply".into()).unwrap();
    assert_eq!(flooder.events.expect_frame().await, "reply");

    other.link.send("other".into()).unwrap();
    sleep(Duration::from_millis(1)).await;
    let mut frames = Vec::new();
    for _ in 0..=FRAME_COUNT {
        frames.push(server.events.expect_frame().await);
    }
    // The channel holds four frames, and one of the next four permits goes to the other link.
    assert!(frames[..8].contains(&"other".into()));
    flood.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn bounds_unauthenticated_connections() {
    let options = LinkOptions {
        max_pending_handshakes: 1,
        ..Default::default()
    };
    let mut server = Server::start(options.clone());
    let started_at = Instant::now();
    let mut silent_stream = server.open_stream().await;
    let _stream = server.write_plaintext(HELLO).await;
    server.events.expect_connected().await;
    assert_eq!(silent_stream.read(&mut [0]).await.unwrap(), 0);
    assert!(started_at.elapsed() < options.handshake_timeout);

    let started_at = Instant::now();
    assert_eq!(server.open_stream().await.read(&mut [0]).await.unwrap(), 0);
    assert!(started_at.elapsed() >= options.handshake_timeout);
}

#[tokio::test(start_paused = true)]
async fn first_dial_succeeds_behind_a_backlog_of_idle_connections() {
    for max_pending_handshakes in [64, 2048] {
        let options = LinkOptions {
            max_pending_handshakes,
            ..Default::default()
        };
        let mut server = Server::start(options.clone());
        server.hold_idle_connections(CLIENT_IP, 8000);
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        let client = server.connect_client(options.clone()).await;
        assert!(started_at.elapsed() < options.handshake_timeout);
        sleep(options.handshake_timeout).await;
        assert!(!client.server_link.is_closed());
    }
}

#[tokio::test(start_paused = true)]
async fn idle_connections_do_not_replace_a_slow_handshake_of_another_host() {
    let mut server = Server::start(LinkOptions::default());
    // These take the permits that are never replaced.
    server.hold_idle_connections([127, 0, 0, 2], 1000);
    sleep(Duration::from_millis(1)).await;
    let mut stream = server.write_plaintext(&[]).await;
    server.hold_idle_connections([127, 0, 0, 2], 8000);
    sleep(Duration::from_secs(9)).await;
    stream.write_all(HELLO).await.unwrap();
    server.events.expect_connected().await;
}

/// Delays the first bytes of each stream, so that a handshake lasts as long as a distant member's.
struct DistantNetwork(Arc<MemoryNetwork>);

impl Connector for DistantNetwork {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        Box::pin(async move {
            let stream = self.0.connect(address).await;
            sleep(Duration::from_millis(600)).await;
            stream
        })
    }
}

#[tokio::test(start_paused = true)]
async fn distant_members_that_outnumber_the_handshake_limit_all_connect() {
    const MEMBER_COUNT: usize = 400;
    let options = LinkOptions {
        max_pending_handshakes: 32,
        max_links_per_peer: MEMBER_COUNT,
        ..Default::default()
    };
    let mut server = Server::start(options.clone());
    let network = Arc::new(DistantNetwork(server.network.clone()));
    let (sender, _client_events) = mpsc::channel(MEMBER_COUNT);
    let (identity, key) = (create_identity(CLIENT_SEED), get_key(SERVER_SEED));
    let _guards = Vec::from_iter((0..MEMBER_COUNT).map(|_| {
        spawn_dialer(
            identity.clone(),
            "memory".into(),
            key,
            options.clone(),
            network.clone(),
            sender.clone(),
        )
    }));
    let connect_members = async {
        for _ in 0..MEMBER_COUNT {
            server.events.expect_connected().await;
        }
    };
    (timeout(Duration::from_secs(60), connect_members).await).expect("all members connect");
}

#[tokio::test(start_paused = true)]
async fn closes_oldest_link_of_a_key_over_its_limit() {
    let options = LinkOptions {
        max_links_per_peer: 1,
        ..Default::default()
    };
    let mut server = Server::start(options);
    let _first_stream = server.write_plaintext(HELLO).await;
    let first = server.events.expect_connected().await;
    let _second_stream = server.write_plaintext(HELLO).await;
    let second = server.events.expect_connected().await;
    assert!(first.is_closed() && !second.is_closed());
}

#[tokio::test(start_paused = true)]
async fn closes_link_of_revoked_key() {
    let (mut server, client) = connect_pair(LinkOptions::default()).await;
    server.is_revoked.store(true, Ordering::Relaxed);
    server.guard.close_unauthorized_links();
    server.events.expect_disconnected(&client.server_link).await;
    server.events.expect_no_event().await;
}

#[tokio::test(start_paused = true)]
async fn dropping_guard_stops_dialer() {
    let (mut server, mut client) = connect_pair(LinkOptions::default()).await;
    drop(client.guard);
    client.events.expect_disconnected(&client.link).await;
    server.events.expect_disconnected(&client.server_link).await;
    server.events.expect_no_event().await;
}

#[tokio::test(start_paused = true)]
async fn small_frame_overtakes_a_bulk_frame_that_is_being_written() {
    let (mut server, client) = connect_pair(LinkOptions::default()).await;
    let bulk_frame: Bytes = (0..4 << 20).map(|index| (index % 251) as u8).collect();
    client.link.send("before".into()).unwrap();
    client.link.send_bulk([1; 32], bulk_frame.clone()).unwrap();
    assert_eq!(server.events.expect_frame().await, "before");
    client.link.wait_until_drained().await;
    client.link.send("after".into()).unwrap();
    assert_eq!(server.events.expect_frame().await.len(), "after".len());
    assert!(server.events.expect_frame().await == bulk_frame);
}

/// A TCP socket's unsent bytes add as much again.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a small frame waits for several pieces")]
async fn known_issue_k3_small_frame_waits_for_buffered_pieces_on_a_slow_uplink() {
    /// 5 Mbit/s.
    const BYTES_PER_MS: usize = 625;
    struct SlowUplink(Arc<MemoryNetwork>);

    impl Connector for SlowUplink {
        fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
            Box::pin(async move {
                let (client, relay) = duplex(BYTES_PER_MS);
                let (mut client_reader, mut client_writer) = split(relay);
                let (mut server_reader, mut server_writer) = split(self.0.connect(address).await?);
                tokio::spawn(async move { copy(&mut server_reader, &mut client_writer).await });
                tokio::spawn(async move {
                    let mut buffer = [0; BYTES_PER_MS];
                    while let Ok(length @ 1..) = client_reader.read(&mut buffer).await
                        && server_writer.write_all(&buffer[..length]).await.is_ok()
                    {
                        sleep(Duration::from_millis(1)).await;
                    }
                });
                Ok(Box::new(client) as BoxedStream)
            })
        }
    }

    let mut server = Server::start(LinkOptions::default());
    let (sender, mut events) = Events::create_channel();
    let _dialer = spawn_dialer(
        create_identity(CLIENT_SEED),
        "memory".into(),
        get_key(SERVER_SEED),
        LinkOptions::default(),
        Arc::new(SlowUplink(server.network.clone())),
        sender,
    );
    let link = events.expect_connected().await;
    server.events.expect_connected().await;
    link.send_bulk([1; 32], vec![0; 4 << 20].into()).unwrap();
    let mut max_wait = Duration::ZERO;
    for _ in 0..10 {
        let sent_at = Instant::now();
        link.send("result".into()).unwrap();
        assert_eq!(server.events.expect_frame().await.len(), "result".len());
        max_wait = max_wait.max(sent_at.elapsed());
    }
    let piece_time = Duration::from_millis((send_queue::PIECE_BYTES / BYTES_PER_MS) as u64);
    assert!(
        max_wait <= 2 * piece_time,
        "known issue: a small frame waits for several pieces: max_wait is {max_wait:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn bulk_transfer_lasts_until_the_receiver_drops_the_frame() {
    let (mut server, client) = connect_pair(LinkOptions::default()).await;
    let get_states = || [&client.link, &client.server_link].map(Link::has_bulk_transfer);
    assert_eq!(get_states(), [false, false]);
    let frame = Bytes::from(vec![0; 50_000]);
    client.link.send_bulk([1; 32], frame).unwrap();
    assert_eq!(get_states(), [true, false]);
    let frame = server.events.expect_frame().await;
    assert_eq!(get_states(), [true, true]);
    drop(frame);
    server.events.expect_no_event().await;
    assert_eq!(get_states(), [false, false]);
}

#[tokio::test(start_paused = true)]
async fn piece_is_recent_only_at_its_receiver_and_for_max_age() {
    const MAX_AGE: Duration = Duration::from_secs(1);
    let (mut server, client) = connect_pair(LinkOptions::default()).await;
    let get_states =
        || [&client.link, &client.server_link].map(|link| link.has_recent_piece(MAX_AGE));
    for (size_bytes, expected) in [(1000, false), (50_000, true)] {
        let frame = Bytes::from(vec![0; size_bytes]);
        client.link.send_bulk([1; 32], frame).unwrap();
        server.events.expect_frame().await;
        assert_eq!(get_states(), [false, expected]);
    }
    tokio::time::sleep(MAX_AGE).await;
    assert_eq!(get_states(), [false, false]);
}

#[tokio::test(start_paused = true)]
async fn bulk_frame_follows_all_earlier_frames_and_is_not_starved_by_later_ones() {
    let (mut server, client) = connect_pair(LinkOptions::default()).await;
    for index in 0..200 {
        let frame = vec![0; if index == 100 { 20_000 } else { 10_000 }];
        client.link.send_bulk([1; 32], frame.into()).unwrap();
    }
    let mut preceding_count = 0;
    while server.events.expect_frame().await.len() == 10_000 {
        preceding_count += 1;
    }
    assert_eq!(preceding_count, 102);
}

#[tokio::test(start_paused = true)]
async fn sender_without_credit_waits_and_serves_owners_in_turn() {
    const FRAME_BYTES: usize = 100_000;
    let options = LinkOptions {
        max_frame_bytes: FRAME_BYTES,
        max_queued_bytes: FRAME_BYTES,
        ..Default::default()
    };
    let (mut server, client) = connect_pair(options).await;
    for owner in [1, 1, 1, 2, 2] {
        client
            .link
            .send_bulk([owner; 32], vec![owner; FRAME_BYTES].into())
            .unwrap();
    }
    for expected_owner in [1, 2, 1, 2, 1] {
        let frame = server.events.expect_frame().await;
        assert!(frame == vec![expected_owner; FRAME_BYTES]);
        server.events.expect_no_event().await;
        client.link.send("control".into()).unwrap();
        assert_eq!(server.events.expect_frame().await, "control");
    }
}

#[tokio::test(start_paused = true)]
async fn full_bulk_queue_rejects_one_owner_and_keeps_the_link() {
    let (_server, client) = connect_pair(LinkOptions::default()).await;
    let frame = Bytes::from(vec![0; 4 << 20]);
    let results = (0..100).map(|_| client.link.send_bulk([1; 32], frame.clone()));
    assert_eq!(results.flatten().count(), 32);
    client.link.send_bulk([2; 32], frame).unwrap();
}

/// Returns the dialer's and the listener's result. A list of ALPN protocols replaces that end's own.
async fn negotiate_version(
    [dialer_protocols, listener_protocols]: [Option<&[&str]>; 2],
    is_replication: [bool; 2],
) -> [Result<LinkVersion, String>; 2] {
    let encode_protocols = |names: &[&str]| names.iter().map(|name| Vec::from(*name)).collect();
    let mut client_config = create_identity(CLIENT_SEED).build_client_config(get_key(SERVER_SEED));
    let mut server_config =
        create_identity(SERVER_SEED).build_server_config(Arc::new(|_| true), is_replication[1]);
    if let Some(names) = dialer_protocols {
        Arc::make_mut(&mut client_config).alpn_protocols = encode_protocols(names);
    }
    if let Some(names) = listener_protocols {
        Arc::make_mut(&mut server_config).alpn_protocols = encode_protocols(names);
    }
    let options = is_replication.map(|is_replication| LinkOptions {
        is_replication,
        ..Default::default()
    });
    let (client, server) = duplex(4096);
    let results = tokio::join!(
        connect_session(Box::new(client), client_config, &options[0]),
        accept_session(Box::new(server), server_config, &options[1])
    );
    <[_; 2]>::from(results).map(|result| Ok(result.map_err(|error| error.to_string())?.version))
}

#[tokio::test]
async fn link_has_the_highest_version_that_both_ends_know() {
    let dialer_protocols = ["frostproof-replication/3", "frostproof/3", "frostproof/2"];
    let names_of_version_4 = ["frostproof/4", "frostproof-replication/4"];
    let dialer_protocols_of_version_4 = [&names_of_version_4[..], &dialer_protocols].concat();
    for (is_replication, name) in [(false, "frostproof/3"), (true, "frostproof-replication/3")] {
        let listener_protocols_of_version_4 =
            [names_of_version_4[usize::from(is_replication)], name];
        for (protocols, expected) in [
            ([None, None], LinkVersion::V5),
            (
                [Some(&dialer_protocols_of_version_4[..]), None],
                LinkVersion::V4,
            ),
            (
                [None, Some(&listener_protocols_of_version_4[..])],
                LinkVersion::V4,
            ),
            ([Some(&dialer_protocols[..]), None], LinkVersion::V3),
            ([None, Some(&[name, "frostproof/2"][..])], LinkVersion::V3),
        ] {
            let results = negotiate_version(protocols, [is_replication; 2]).await;
            assert_eq!(results, [Ok(expected), Ok(expected)]);
            let [result, _] = negotiate_version(protocols, [!is_replication, is_replication]).await;
            assert!(result.unwrap_err().contains("other listener"));
        }
    }
}

#[tokio::test]
async fn refusal_of_a_release_before_0_3_names_its_key_and_the_upgrade_path() {
    for old_protocols in [&[][..], &["frostproof/2"]] {
        let [_, listener_result] = negotiate_version([Some(old_protocols), None], [false; 2]).await;
        let [dialer_result, _] = negotiate_version([None, Some(old_protocols)], [false; 2]).await;
        for (result, seed) in [(listener_result, CLIENT_SEED), (dialer_result, SERVER_SEED)] {
            let message = result.unwrap_err();
            assert!(message.contains(&hex::encode(get_key(seed))), "{message}");
            assert!(message.contains("upgrade it to 0.3.0"), "{message}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn other_tasks_run_while_a_large_frame_is_written_or_read() {
    /// Its buffers hold the whole frame, so neither end ever has to wait.
    struct BufferedNetwork(mpsc::UnboundedSender<(BoxedStream, SocketAddr)>);

    impl Connector for BufferedNetwork {
        fn connect<'a>(&'a self, _address: &'a str) -> StreamFuture<'a> {
            let (client, server) = duplex(8 << 20);
            let address = (CLIENT_IP, 0).into();
            assert!(self.0.send((Box::new(server), address)).is_ok());
            Box::pin(async { Ok(Box::new(client) as BoxedStream) })
        }
    }

    let mut server = Server::start(LinkOptions::default());
    let (sender, mut events) = Events::create_channel();
    let _dialer = spawn_dialer(
        create_identity(CLIENT_SEED),
        "memory".into(),
        get_key(SERVER_SEED),
        LinkOptions::default(),
        Arc::new(BufferedNetwork(server.network.incoming.clone())),
        sender,
    );
    let link = events.expect_connected().await;
    server.events.expect_connected().await;
    link.send_bulk([1; 32], vec![0; 4 << 20].into()).unwrap();
    let turn_counter = tokio::spawn(async move {
        let mut turn_count = 0;
        while server.events.0.is_empty() {
            turn_count += 1;
            tokio::task::yield_now().await;
        }
        turn_count
    });
    // One for each 256 KiB.
    let turn_count = turn_counter.await.unwrap();
    assert!(turn_count >= 16, "{turn_count} turns");
}
