//! Large and small commands between replicas with little bandwidth.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use frostproof_replication::{Replica, ReplicaSettings, initialize};
use frostproof_transport::{BoxedStream, Connector, StreamFuture};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::time::{Instant, Sleep, sleep};
use turmoil::Sim;
use turmoil::net::TcpStream;
use turmoil::net::tcp::OwnedWriteHalf;

use crate::cluster::{API_TIMEOUT, list_addresses, start_replica};
use crate::support::{build_command, build_configs, get_node_name};

/// 100 Mbit/s.
const TIME_PER_BYTE: Duration = Duration::from_nanos(80);
const MAX_WRITE_BYTES: usize = 32 << 10;
const LARGE_BYTES: usize = 1 << 20;
const LARGE_COMMAND_COUNT: usize = 90;
const LONG_ROUND_TRIP: Duration = Duration::from_millis(140);

/// All connections that one host dials share its bandwidth. Commands travel only in that direction.
struct Uplink {
    congestion_window: Option<CongestionWindow>,
    idle_at: Arc<Mutex<Instant>>,
    sent_bytes: Arc<AtomicUsize>,
}

/// TCP's slow start without loss, which turmoil lacks.
#[derive(Clone)]
struct CongestionWindow {
    round_trip: Duration,
    available_bytes: usize,
    /// The arrival time and the byte count of each outstanding acknowledgement.
    acknowledgements: VecDeque<(Instant, usize)>,
}

impl CongestionWindow {
    fn new(round_trip: Duration) -> Self {
        Self {
            round_trip,
            // Ten segments (RFC 6928).
            available_bytes: 14_600,
            acknowledgements: VecDeque::new(),
        }
    }

    /// Returns the earliest time of the next write.
    fn record_write(&mut self, byte_count: usize) -> Instant {
        let mut next_write_at = Instant::now();
        self.available_bytes -= byte_count;
        (self.acknowledgements).push_back((next_write_at + self.round_trip, byte_count));
        while let Some(&(arrives_at, acknowledged_bytes)) = self.acknowledgements.front()
            && (self.available_bytes == 0 || arrives_at <= next_write_at)
        {
            self.acknowledgements.pop_front();
            self.available_bytes += 2 * acknowledged_bytes;
            next_write_at = next_write_at.max(arrives_at);
        }
        next_write_at
    }
}

struct LimitedWriter {
    congestion_window: Option<CongestionWindow>,
    stream: OwnedWriteHalf,
    idle_at: Arc<Mutex<Instant>>,
    sent_bytes: Arc<AtomicUsize>,
    last_write: Option<Pin<Box<Sleep>>>,
}

impl Connector for Uplink {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        Box::pin(async move {
            let (reader, stream) = TcpStream::connect(address).await?.into_split();
            let writer = LimitedWriter {
                congestion_window: self.congestion_window.clone(),
                stream,
                idle_at: self.idle_at.clone(),
                sent_bytes: self.sent_bytes.clone(),
                last_write: None,
            };
            Ok(Box::new(tokio::io::join(reader, writer)) as BoxedStream)
        })
    }
}

impl AsyncWrite for LimitedWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let writer = self.get_mut();
        if let Some(last_write) = &mut writer.last_write {
            ready!(last_write.as_mut().poll(context));
        }
        let window = writer.congestion_window.as_mut();
        let window_bytes = (window.as_ref()).map_or(usize::MAX, |window| window.available_bytes);
        let bytes = &bytes[..bytes.len().min(MAX_WRITE_BYTES).min(window_bytes)];
        let byte_count = ready!(Pin::new(&mut writer.stream).poll_write(context, bytes))?;
        writer.sent_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let mut idle_at = writer.idle_at.lock();
        *idle_at = Instant::now().max(*idle_at) + TIME_PER_BYTE * byte_count as u32;
        let next_write_at = window.map_or(*idle_at, |window| {
            window.record_write(byte_count).max(*idle_at)
        });
        writer.last_write = Some(Box::pin(tokio::time::sleep_until(next_write_at)));
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[derive(Default)]
struct Results {
    large_commit_count: Cell<usize>,
    longest_small_wait: Cell<Duration>,
}

/// Proposes a third of the large commands at once, each until it is committed, beside small ones.
async fn run_clients(replica: &Replica, node_index: usize, results: &Results) {
    // The failure timeouts settle meanwhile.
    sleep(Duration::from_secs(10)).await;
    let large_clients = (node_index..LARGE_COMMAND_COUNT)
        .step_by(3)
        .map(async |id| {
            let command = build_command(id as u64, LARGE_BYTES);
            while replica.propose(command.clone()).await.is_err() {}
            results.large_commit_count.update(|count| count + 1);
        });
    let small_client = async {
        loop {
            let started_at = Instant::now();
            replica
                .propose(build_command(u64::MAX, 1000))
                .await
                .unwrap();
            (results.longest_small_wait).update(|wait| wait.max(started_at.elapsed()));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(futures::future::join_all(large_clients), small_client);
}

/// Starts three replicas, each of which runs `run_client` with its node
/// index. Also returns the count of the bytes that they have sent.
/// With `round_trip`, each connection has that round trip and a slow start.
fn start_replicas(
    directory: &Path,
    settings: ReplicaSettings,
    round_trip: Option<Duration>,
    run_client: impl AsyncFn(&Replica, usize) + Clone + 'static,
) -> (Sim<'static>, Arc<AtomicUsize>) {
    let mut configs = build_configs(directory, &list_addresses(3));
    (configs.iter_mut()).for_each(|config| config.settings = settings.clone());
    initialize(&configs[0], Vec::new()).unwrap();
    let mut sim = turmoil::Builder::new()
        .rng_seed(0)
        .max_message_latency(Duration::from_millis(1))
        .tcp_capacity(4096)
        .simulation_duration(Duration::MAX)
        .build();
    let sent_bytes = Arc::<AtomicUsize>::default();
    for config in configs {
        let (run_client, sent_bytes) = (run_client.clone(), sent_bytes.clone());
        sim.host(get_node_name(config.node_index), move || {
            let (config, run_client, sent_bytes) =
                (config.clone(), run_client.clone(), sent_bytes.clone());
            async move {
                let (node_index, idle_at) =
                    (config.node_index, Arc::new(Mutex::new(Instant::now())));
                let (replica, _) = start_replica(
                    config,
                    Arc::new(Uplink {
                        congestion_window: round_trip.map(CongestionWindow::new),
                        idle_at,
                        sent_bytes,
                    }),
                )
                .await?;
                run_client(&replica, node_index).await;
                std::future::pending().await
            }
        });
    }
    if let Some(round_trip) = round_trip {
        for [first, second] in [[0, 1], [0, 2], [1, 2]] {
            sim.set_link_latency(get_node_name(first), get_node_name(second), round_trip / 2);
        }
    }
    (sim, sent_bytes)
}

#[test]
fn backlog_of_large_commands_is_sent_once_and_does_not_delay_small_ones() {
    let directory = tempfile::TempDir::new().unwrap();
    let results = Rc::<Results>::default();
    let client_results = results.clone();
    let (mut sim, sent_bytes) = start_replicas(
        directory.path(),
        ReplicaSettings::default(),
        None,
        async move |replica, index| run_clients(replica, index, &client_results).await,
    );
    while results.large_commit_count.get() < LARGE_COMMAND_COUNT {
        assert!(sim.elapsed() < Duration::from_secs(40));
        sim.step().unwrap();
    }

    let (sent_mib, wait) = (
        sent_bytes.load(Ordering::Relaxed) >> 20,
        results.longest_small_wait.get(),
    );
    println!(
        "{sent_mib} MiB sent by {:?}, longest wait of a small command: {wait:?}",
        sim.elapsed()
    );
    // Each command goes to two followers, and two thirds of them to the leader first.
    assert!((240..250).contains(&sent_mib));
    assert!(wait < TIME_PER_BYTE * LARGE_BYTES as u32);
}

#[test]
fn leader_sends_one_window_of_a_backlog_until_the_follower_acknowledges_it() {
    const BACKLOG_MIB: usize = 16;
    let directory = tempfile::TempDir::new().unwrap();
    let is_backlog_due = Rc::new(Cell::new(false));
    let (leader_index, is_committed) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
    let shared = (
        is_backlog_due.clone(),
        leader_index.clone(),
        is_committed.clone(),
    );
    let (mut sim, sent_bytes) = start_replicas(
        directory.path(),
        ReplicaSettings::default(),
        None,
        async move |replica, index| {
            let (is_backlog_due, leader_index, is_committed) = &shared;
            while !is_backlog_due.get() {
                let status = replica.watch_status().borrow().clone();
                if status.leading_term.is_some() {
                    leader_index.set(Some(index));
                }
                sleep(Duration::from_millis(1)).await;
            }
            if leader_index.get() == Some(index) {
                let commands = (0..BACKLOG_MIB as u64 * 256).map(|id| build_command(id, 4096));
                try_join_all(commands.map(|command| replica.propose(command)))
                    .await
                    .unwrap();
                is_committed.set(true);
            }
        },
    );
    while leader_index.get().is_none() || sim.elapsed() < Duration::from_secs(10) {
        sim.step().unwrap();
    }
    let leader_index = leader_index.get().unwrap();
    sim.hold(
        get_node_name(leader_index),
        get_node_name((leader_index + 1) % 3),
    );
    is_backlog_due.set(true);
    while !is_committed.get() {
        sim.step().unwrap();
    }
    let sent_mib = sent_bytes.load(Ordering::Relaxed) >> 20;
    assert!(sent_mib <= BACKLOG_MIB + 5, "{sent_mib} MiB");
}

#[test]
fn leader_purges_its_log_beside_a_slow_follower() {
    let directory = tempfile::TempDir::new().unwrap();
    let configs = build_configs(directory.path(), &list_addresses(3));
    let (leader_index, commit_count) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
    let shared = (leader_index.clone(), commit_count.clone());
    let settings = configs[0].settings.clone();
    let (mut sim, _) = start_replicas(
        directory.path(),
        settings,
        None,
        async move |replica, index| {
            let (leader_index, commit_count) = &shared;
            while replica.read_barrier().await.is_err() {}
            sleep(Duration::from_secs(10)).await;
            while leader_index.get().is_none()
                && replica.watch_status().borrow().leading_term.is_none()
            {
                sleep(Duration::from_millis(10)).await;
            }
            leader_index.set(leader_index.get().or(Some(index)));
            while leader_index.get() == Some(index) {
                let result = replica.propose(build_command(1, LARGE_BYTES)).await;
                commit_count.update(|count| count + u64::from(result.is_ok()));
            }
        },
    );
    while leader_index.get().is_none() {
        sim.step().unwrap();
    }
    let leader_index = leader_index.get().unwrap();
    let [leader, follower] = [leader_index, (leader_index + 1) % 3].map(get_node_name);
    sim.set_link_latency(leader, follower, Duration::from_secs(1));
    let count_segments = || {
        let entries = std::fs::read_dir(configs[leader_index].data_dir.join("log")).unwrap();
        entries
            .filter(|entry| entry.as_ref().unwrap().path().extension() == Some("segment".as_ref()))
            .count()
    };
    // Each command fills a segment.
    let is_purged = (30..150).any(|expected_count| {
        while commit_count.get() < expected_count {
            sim.step().unwrap();
        }
        count_segments() < 10
    });
    assert!(is_purged, "{} segments", count_segments());
}

/// Returns whether the leader commits its first large command at the first attempt.
fn is_large_command_committed(round_trip: Duration) -> bool {
    let directory = tempfile::TempDir::new().unwrap();
    let is_committed = Rc::new(Cell::new(None));
    let client_result = is_committed.clone();
    let (mut sim, _) = start_replicas(
        directory.path(),
        ReplicaSettings::default(),
        Some(round_trip),
        async move |replica, _| {
            while replica.read_barrier().await.is_err() {}
            // The failure timeouts settle meanwhile.
            sleep(Duration::from_secs(10)).await;
            while replica.watch_status().borrow().leading_term.is_none() {
                sleep(Duration::from_millis(100)).await;
            }
            while replica.propose(build_command(0, 1000)).await.is_err() {}
            let proposal = replica.propose(build_command(1, 1_000_000));
            let result = tokio::time::timeout(API_TIMEOUT, proposal).await;
            client_result.set(Some(matches!(result, Ok(Ok(_)))));
        },
    );
    while is_committed.get().is_none() {
        sim.step().unwrap();
    }
    is_committed.get().unwrap()
}

#[test]
fn large_command_commits_with_a_round_trip_of_400_ms() {
    assert!(is_large_command_committed(Duration::from_millis(400)));
}

#[test]
fn large_command_times_out_with_a_round_trip_of_800_ms() {
    assert!(!is_large_command_committed(Duration::from_millis(800)));
}

/// Calls `call` on the leader in each millisecond for a second, with a round trip of 140 ms between the
/// replicas, and returns the longest wait in simulated time.
fn measure_longest_wait(call: impl AsyncFn(&Replica, u64) + Clone + 'static) -> Duration {
    let directory = tempfile::TempDir::new().unwrap();
    let longest_wait = Rc::new(Cell::new(None));
    let client_result = longest_wait.clone();
    let (mut sim, _) = start_replicas(
        directory.path(),
        ReplicaSettings::default(),
        None,
        async move |replica, _| {
            while replica.read_barrier().await.is_err() {}
            // The failure timeouts settle meanwhile.
            sleep(Duration::from_secs(5)).await;
            while replica.watch_status().borrow().leading_term.is_none() {
                sleep(Duration::from_millis(100)).await;
            }
            let waits = (0..1000).map(async |index| {
                sleep(Duration::from_millis(index)).await;
                let started_at = Instant::now();
                tokio::join!(call(replica, 2 * index), call(replica, 2 * index + 1));
                started_at.elapsed()
            });
            client_result.set(futures::future::join_all(waits).await.into_iter().max());
        },
    );
    for [first, second] in [[0, 1], [0, 2], [1, 2]] {
        sim.set_link_latency(
            get_node_name(first),
            get_node_name(second),
            LONG_ROUND_TRIP / 2,
        );
    }
    while longest_wait.get().is_none() {
        sim.step().unwrap();
    }
    longest_wait.get().unwrap()
}

#[test]
fn frequent_commits_take_one_round_trip_each() {
    let wait = measure_longest_wait(async |replica, id| {
        replica.propose(build_command(id, 100)).await.unwrap();
    });
    assert!(wait < LONG_ROUND_TRIP * 9 / 8, "{wait:?}");
}

/// The acknowledgements of entries confirm the leader. Those of heartbeats do too, but openraft keeps
/// one in flight, so on an idle log a barrier takes up to two round trips.
#[test]
fn frequent_read_barriers_beside_commits_take_one_round_trip_each() {
    let wait = measure_longest_wait(async |replica, id| {
        // Commits continue after the last barrier.
        match id % 2 == 0 && id < 1500 {
            true => replica.read_barrier().await.unwrap(),
            false => drop(replica.propose(build_command(id, 100)).await.unwrap()),
        }
    });
    assert!(wait < LONG_ROUND_TRIP * 9 / 8, "{wait:?}");
}
