//! Name servers and endpoints that fail, on a paused clock.

use std::{
    collections::HashMap,
    future::pending,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    time::{Instant, sleep},
};

use crate::{
    tests::{CLIENT_SEED, Events, MemoryNetwork, SERVER_SEED, Server, create_identity, get_key},
    *,
};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
enum Host {
    Listening,
    /// Listens, and its bytes arrive this late.
    Distant(Duration),
    /// Drops every SYN.
    Unreachable,
    /// Accepts a connection, and sends nothing.
    Hung,
}

struct Internet {
    server: Arc<MemoryNetwork>,
    /// Any other socket address refuses connections.
    hosts: Mutex<HashMap<&'static str, Host>>,
    /// The duration of a lookup, and its answer. An empty one is an error.
    answer: Mutex<(Duration, Vec<&'static str>)>,
    lookup_count: AtomicUsize,
}

impl Internet {
    fn new(server: &Server, hosts: &[(&'static str, Host)]) -> Arc<Self> {
        Arc::new(Self {
            server: server.network.clone(),
            hosts: Mutex::new(hosts.iter().copied().collect()),
            answer: Mutex::new((Duration::ZERO, hosts.iter().map(|host| host.0).collect())),
            lookup_count: AtomicUsize::new(0),
        })
    }

    fn set_answer(&self, duration: Duration, socket_addresses: &[&'static str]) {
        *self.answer.lock().unwrap() = (duration, socket_addresses.to_vec());
    }

    fn set_hosts(&self, hosts: &[(&'static str, Host)]) {
        *self.hosts.lock().unwrap() = hosts.iter().copied().collect();
    }

    fn dial(self: &Arc<Self>, options: LinkOptions) -> (TaskGuard, Events) {
        let (sender, events) = Events::create_channel();
        let (identity, key) = (create_identity(CLIENT_SEED), get_key(SERVER_SEED));
        let guard = spawn_dialer(
            identity,
            "name:1".into(),
            key,
            options,
            self.clone(),
            sender,
        );
        (guard, events)
    }
}

impl Connector for Internet {
    fn resolve_address<'a>(&'a self, _address: &'a str) -> LookupFuture<'a> {
        self.lookup_count.fetch_add(1, Ordering::Relaxed);
        let (duration, socket_addresses) = self.answer.lock().unwrap().clone();
        Box::pin(async move {
            sleep(duration).await;
            match socket_addresses.is_empty() {
                true => Err(io::ErrorKind::NotFound.into()),
                false => Ok(socket_addresses.into_iter().map(String::from).collect()),
            }
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        let host = self.hosts.lock().unwrap().get(address).copied();
        Box::pin(async move {
            let (stream, relay) = duplex(4096);
            match host.ok_or(io::ErrorKind::ConnectionRefused)? {
                Host::Listening => return self.server.connect(address).await,
                Host::Unreachable => pending().await,
                Host::Hung => std::mem::forget(relay),
                Host::Distant(delay) => {
                    let server_stream = self.server.connect(address).await?;
                    let (mut server_reader, mut server_writer) = tokio::io::split(server_stream);
                    let (mut reader, mut writer) = tokio::io::split(relay);
                    tokio::spawn(async move {
                        let _ = tokio::io::copy(&mut reader, &mut server_writer).await;
                        server_writer.shutdown().await
                    });
                    tokio::spawn(async move {
                        let mut buffer = [0; 4096];
                        while let Ok(length @ 1..) = server_reader.read(&mut buffer).await {
                            sleep(delay).await;
                            let _ = writer.write_all(&buffer[..length]).await;
                        }
                    });
                }
            }
            Ok(Box::new(stream) as BoxedStream)
        })
    }
}

/// Closes `link`, and returns the next one.
async fn replace_link(events: &mut Events, link: Link) -> Link {
    link.close();
    events.expect_disconnected(&link).await;
    events.expect_connected().await
}

#[tokio::test(start_paused = true)]
async fn lookup_may_outlast_the_handshake_timeout() {
    let (server, options) = (
        Server::start(LinkOptions::default()),
        LinkOptions::default(),
    );
    let internet = Internet::new(&server, &[("a", Host::Listening)]);
    internet.set_answer(options.handshake_timeout * 2, &["a"]);
    let (_guard, mut events) = internet.dial(options);
    events.expect_connected().await;
    assert_eq!(internet.lookup_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn link_is_redialed_while_lookups_fail_mislead_or_hang() {
    let server = Server::start(LinkOptions::default());
    let internet = Internet::new(&server, &[("a", Host::Listening)]);
    let (_guard, mut events) = internet.dial(LinkOptions::default());
    let mut link = events.expect_connected().await;
    for (duration, answer) in [(SECOND, &[][..]), (SECOND, &["wrong"]), (HOUR, &[])] {
        internet.set_answer(duration, answer);
        internet.lookup_count.store(0, Ordering::Relaxed);
        for _ in 0..2 {
            internet.set_hosts(&[]);
            link.close();
            events.expect_disconnected(&link).await;
            sleep(SECOND * 10).await;
            internet.set_hosts(&[("a", Host::Listening)]);
            let returned_at = Instant::now();
            link = events.expect_connected().await;
            assert!(returned_at.elapsed() <= SECOND / 4);
        }
    }
    assert_eq!(internet.lookup_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn dialer_follows_a_name_to_another_host() {
    let server = Server::start(LinkOptions::default());
    let internet = Internet::new(&server, &[("a", Host::Listening)]);
    let (_guard, mut events) = internet.dial(LinkOptions::default());
    let link = events.expect_connected().await;
    sleep(SECOND * 3).await;
    internet.set_hosts(&[("a", Host::Unreachable), ("b", Host::Listening)]);
    internet.set_answer(Duration::ZERO, &["b"]);
    let moved_at = Instant::now();
    replace_link(&mut events, link).await;
    assert!(moved_at.elapsed() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn silent_endpoints_cost_one_attempt_delay_each_and_only_once() {
    let server = Server::start(LinkOptions::default());
    let hosts = [
        ("a", Host::Unreachable),
        ("b", Host::Hung),
        ("c", Host::Listening),
    ];
    let (internet, started_at) = (Internet::new(&server, &hosts), Instant::now());
    internet.set_answer(Duration::ZERO, &["refusing", "a", "b", "c"]);
    let (_guard, mut events) = internet.dial(LinkOptions::default());
    let link = events.expect_connected().await;
    assert!((SECOND / 2..SECOND * 3 / 4).contains(&started_at.elapsed()));
    sleep(SECOND * 3).await;
    let closed_at = Instant::now();
    replace_link(&mut events, link).await;
    assert!(closed_at.elapsed() < SECOND / 4);
}

#[tokio::test(start_paused = true)]
async fn host_that_dropped_every_syn_is_reached_within_two_rounds_of_its_return() {
    let server = Server::start(LinkOptions::default());
    let internet = Internet::new(&server, &[("a", Host::Unreachable)]);
    let (_guard, mut events) = internet.dial(LinkOptions::default());
    sleep(SECOND * 5).await;
    internet.set_hosts(&[("a", Host::Listening)]);
    let returned_at = Instant::now();
    events.expect_connected().await;
    assert!(returned_at.elapsed() <= SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn listener_sees_only_the_winner_of_a_race() {
    let mut server = Server::start(LinkOptions::default());
    let hosts = ["a", "b", "c"].map(|name| (name, Host::Distant(SECOND)));
    let (_guard, mut events) = Internet::new(&server, &hosts).dial(LinkOptions::default());
    let link = events.expect_connected().await;
    server.events.expect_connected().await;
    link.send(Bytes::from_static(b"frame")).unwrap();
    assert_eq!(server.events.expect_frame().await, "frame");
    server.events.expect_no_event().await;
}

#[tokio::test]
async fn restarted_node_dials_the_stored_endpoint_without_a_name_server() {
    let directory = tempfile::tempdir().unwrap();
    let options = LinkOptions {
        address_directory: Some(directory.path().join("addresses")),
        ..LinkOptions::default()
    };
    let server = Server::start(LinkOptions::default());
    let internet = Internet::new(&server, &[("a", Host::Listening)]);
    let (guard, mut events) = internet.dial(options.clone());
    events.expect_connected().await;
    let path = (directory.path().join("addresses")).join(hex::encode(get_key(SERVER_SEED)));
    let wait_for_file = async {
        while std::fs::read_to_string(&path).ok().as_deref() != Some("name:1 a\n") {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(SECOND * 60, wait_for_file)
        .await
        .unwrap();
    drop(guard);

    internet.set_answer(HOUR, &[]);
    let (_guard, mut events) = internet.dial(options);
    events.expect_connected().await;
}
