//! Replicas on turmoil's simulated network and clock, with real files and one client per replica.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use frostproof_replication::{
    ProposeError, Replica, ReplicaConfig, StateMachine, Status, initialize,
};
use frostproof_transport::{Acceptor, BoxedStream, Connector, StreamFuture};
use tempfile::TempDir;
use tokio::sync::Notify;
use turmoil::Sim;
use turmoil::net::{TcpListener, TcpStream};

use crate::support::{
    TestMachine, build_command, build_configs, copy_directory, enable_logging, get_node_directory,
    get_node_name, parse_response,
};

const PORT: u16 = 7000;
/// Fills the log quickly, so that a replica that falls behind needs a snapshot.
const LARGE_COMMAND_BYTES: usize = 4000;

/// A gateway answers 503 if a proposal or a read barrier takes this long.
pub const API_TIMEOUT: Duration = Duration::from_secs(5);

/// Ends a test that hangs. It is real time, because a snapshot is read by a real thread.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

struct SimulatedConnector;

impl Connector for SimulatedConnector {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        Box::pin(async move { Ok(Box::new(TcpStream::connect(address).await?) as BoxedStream) })
    }
}

struct SimulatedAcceptor(TcpListener);

impl Acceptor for SimulatedAcceptor {
    async fn accept(&mut self) -> io::Result<(BoxedStream, SocketAddr)> {
        let (stream, address) = self.0.accept().await?;
        Ok((Box::new(stream), address))
    }

    fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

/// What the clients have observed.
#[derive(Default)]
struct History {
    next_id: u64,
    has_large_commands: bool,
    is_paused: bool,
    /// The sequence number of each acknowledged command.
    acknowledged: BTreeMap<u64, u64>,
    not_accepted: BTreeSet<u64>,
    /// By node index: successful commits, each followed by a successful check of the state.
    round_counts: BTreeMap<usize, usize>,
    /// By node index: the longest proposal or read barrier, in simulated time.
    longest_waits: BTreeMap<usize, Duration>,
    nodes: BTreeMap<usize, (Replica, TestMachine)>,
    stop_signals: BTreeMap<usize, Rc<Notify>>,
}

async fn record_wait<T>(
    node_index: usize,
    history: &RefCell<History>,
    call: impl Future<Output = T>,
) -> T {
    let started_at = tokio::time::Instant::now();
    let result = call.await;
    let mut history = history.borrow_mut();
    let longest_wait = history.longest_waits.entry(node_index).or_default();
    *longest_wait = started_at.elapsed().max(*longest_wait);
    result
}

/// Alternates between a proposal and a read that must show all earlier acknowledged commands.
async fn run_client(
    node_index: usize,
    replica: &Replica,
    machine: &TestMachine,
    history: &RefCell<History>,
) -> ! {
    loop {
        tokio::time::sleep(Duration::from_millis(20)).await;
        if history.borrow().is_paused {
            continue;
        }
        let length = match history.borrow().has_large_commands {
            true => LARGE_COMMAND_BYTES,
            false => size_of::<u64>(),
        };
        history.borrow_mut().next_id += 1;
        let id = history.borrow().next_id;
        let result = record_wait(
            node_index,
            history,
            replica.propose(build_command(id, length)),
        )
        .await;
        match &result {
            Ok(response) => drop(
                history
                    .borrow_mut()
                    .acknowledged
                    .insert(id, parse_response(response)),
            ),
            Err(ProposeError::NotAccepted(_)) => drop(history.borrow_mut().not_accepted.insert(id)),
            Err(ProposeError::OutcomeUnknown(_)) => {}
        }

        let acknowledged = history.borrow().acknowledged.clone();
        if record_wait(node_index, history, replica.read_barrier())
            .await
            .is_err()
        {
            continue;
        }
        let applied = machine.state.lock().get_sequence_numbers();
        for (id, sequence_number) in &acknowledged {
            assert_eq!(
                applied.get(id),
                Some(sequence_number),
                "command {id} on replica {node_index}"
            );
        }
        let mut history = history.borrow_mut();
        assert_eq!(
            history
                .not_accepted
                .iter()
                .find(|id| applied.contains_key(id)),
            None,
            "applied but not accepted"
        );
        *history.round_counts.entry(node_index).or_default() += usize::from(result.is_ok());
    }
}

pub fn list_addresses(replica_count: usize) -> Vec<String> {
    (0..replica_count)
        .map(|index| format!("{}:{PORT}", get_node_name(index)))
        .collect()
}

pub async fn start_replica(
    config: ReplicaConfig,
    connector: Arc<dyn Connector>,
) -> turmoil::Result<(Replica, TestMachine)> {
    let machine = TestMachine::open(get_node_directory(&config));
    let acceptor = SimulatedAcceptor(TcpListener::bind((Ipv4Addr::UNSPECIFIED, PORT)).await?);
    let (serial, peers) = (config.peers_serial, config.peers.clone());
    let replica = Replica::start_with_network(config, machine.clone(), connector, acceptor).await?;
    replica.set_peers(serial, peers);
    Ok((replica, machine))
}

async fn run_host(config: ReplicaConfig, history: Rc<RefCell<History>>) -> turmoil::Result {
    let node_index = config.node_index;
    let (replica, machine) = start_replica(config, Arc::new(SimulatedConnector)).await?;
    history
        .borrow_mut()
        .nodes
        .insert(node_index, (replica.clone(), machine.clone()));
    let stop_signal = Rc::new(Notify::new());
    (history.borrow_mut().stop_signals).insert(node_index, stop_signal.clone());
    tokio::select! {
        () = stop_signal.notified() => {
            replica.shutdown().await;
            Ok(())
        }
        error = replica.wait_for_failure() => Err(error.into()),
        never = run_client(node_index, &replica, &machine, &history) => never,
    }
}

pub struct Cluster {
    sim: Sim<'static>,
    pub configs: Vec<ReplicaConfig>,
    history: Rc<RefCell<History>>,
    directory: TempDir,
}

impl Cluster {
    /// Returns once every replica has committed a command. `seed` sets the network's delays.
    pub fn launch(replica_count: usize, seed: u64) -> Self {
        let mut cluster = Self::new(replica_count, seed);
        cluster.history.borrow_mut().has_large_commands = true;
        cluster.assert_all_replicas_serve();
        cluster
    }

    /// Like `launch`, but each message takes `latency`, and the failure timeouts have settled.
    pub fn launch_with_latency(replica_count: usize, seed: u64, latency: Duration) -> Self {
        let mut cluster = Self::new(replica_count, seed);
        (0..replica_count).for_each(|index| cluster.set_latency(index, latency));
        cluster.run_without_clients(Duration::from_secs(12));
        cluster.assert_all_replicas_serve();
        cluster
    }

    pub fn new(replica_count: usize, seed: u64) -> Self {
        enable_logging();
        let directory = TempDir::new().unwrap();
        let configs = build_configs(directory.path(), &list_addresses(replica_count));
        initialize(&configs[0], Vec::new()).unwrap();
        let mut sim = turmoil::Builder::new()
            .rng_seed(seed)
            .tick_duration(Duration::from_millis(2))
            .max_message_latency(Duration::from_millis(10))
            .tcp_capacity(4096)
            .simulation_duration(Duration::MAX)
            .build();
        let history = Rc::<RefCell<History>>::default();
        for config in &configs {
            let (config, history) = (config.clone(), history.clone());
            sim.host(get_node_name(config.node_index), move || {
                run_host(config.clone(), history.clone())
            });
        }
        Self {
            sim,
            configs,
            history,
            directory,
        }
    }

    pub fn run_until(&mut self, description: &str, is_done: impl Fn(&Self) -> bool) {
        let start = Instant::now();
        while !is_done(self) {
            assert!(start.elapsed() < TEST_TIMEOUT, "timed out: {description}");
            self.sim.step().unwrap();
        }
    }

    /// `duration` is simulated time.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.sim.elapsed() + duration;
        self.run_until("simulated delay", |cluster| cluster.sim.elapsed() >= end);
    }

    pub fn run_without_clients(&mut self, duration: Duration) {
        self.history.borrow_mut().is_paused = true;
        self.run_for(duration);
        self.history.borrow_mut().is_paused = false;
    }

    pub fn get_round_count(&self, index: usize) -> usize {
        self.history
            .borrow()
            .round_counts
            .get(&index)
            .copied()
            .unwrap_or_default()
    }

    /// Runs until the client of replica `index` has completed `count` more rounds.
    pub fn run_rounds(&mut self, index: usize, count: usize) {
        let expected_count = self.get_round_count(index) + count;
        self.run_until("client rounds", |cluster| {
            cluster.get_round_count(index) >= expected_count
        });
    }

    /// The second round starts after the call, so its read covers everything acknowledged so far.
    pub fn assert_all_replicas_serve(&mut self) {
        (0..self.configs.len()).for_each(|index| self.run_rounds(index, 2));
    }

    /// `limit` is simulated time.
    pub fn assert_replicas_serve_within(&mut self, indexes: &[usize], limit: Duration) {
        let deadline = self.sim.elapsed() + limit;
        for &index in indexes {
            let expected_count = self.get_round_count(index) + 2;
            self.run_until("client rounds", |cluster| {
                assert!(
                    cluster.sim.elapsed() < deadline,
                    "replica {index} did not serve within {limit:?}"
                );
                cluster.get_round_count(index) >= expected_count
            });
        }
    }

    /// Returns the default status for a stopped replica.
    pub fn get_status(&self, index: usize) -> Status {
        let history = self.history.borrow();
        history
            .nodes
            .get(&index)
            .map(|(replica, _)| replica.watch_status().borrow().clone())
            .unwrap_or_default()
    }

    /// Pauses the clients, and returns when `leader` has applied the first entry of the removal.
    pub fn start_removal(&mut self, leader: usize, removed_index: usize) {
        const SERIAL: u64 = 0x0102_0304_0506_0708;
        self.run_without_clients(Duration::from_secs(1));
        self.history.borrow_mut().is_paused = true;
        let mut peers = self.configs[leader].peers.clone();
        peers.remove(removed_index);
        self.get_replica(leader).set_peers(SERIAL, peers);
        self.run_until("the new serial", |cluster| {
            let position = cluster.history.borrow().nodes[&leader]
                .1
                .get_applied_position();
            let metadata = position.unwrap().unwrap().metadata;
            metadata
                .windows(8)
                .any(|bytes| bytes == SERIAL.to_le_bytes())
        });
        self.history.borrow_mut().is_paused = false;
    }

    pub fn get_installed_snapshot_count(&self, index: usize) -> u64 {
        self.history.borrow().nodes[&index]
            .1
            .state
            .lock()
            .installed_snapshot_count
    }

    /// Returns the leader's index, and the indexes of the other replicas.
    pub fn wait_for_leader(&mut self) -> (usize, Vec<usize>) {
        let indexes = 0..self.configs.len();
        let find_leader = |cluster: &Self| {
            indexes
                .clone()
                .find(|index| cluster.get_status(*index).leading_term.is_some())
        };
        self.run_until("leader", |cluster| find_leader(cluster).is_some());
        let leader = find_leader(self).unwrap();
        (leader, indexes.filter(|index| *index != leader).collect())
    }

    pub fn crash_node(&mut self, index: usize) {
        self.sim.crash(get_node_name(index));
        self.history.borrow_mut().nodes.remove(&index);
    }

    /// Starts an orderly stop.
    pub fn stop_node(&self, index: usize) {
        self.history.borrow().stop_signals[&index].notify_one();
    }

    pub fn start_node(&mut self, index: usize) {
        self.sim.bounce(get_node_name(index));
    }

    /// Drops what `source` sends to `destination`.
    pub fn block_traffic(&self, source: usize, destination: usize) {
        self.sim
            .partition_oneway(get_node_name(source), get_node_name(destination));
    }

    /// Holds the messages between two replicas for `duration`, and then delivers them.
    pub fn hold_traffic(&mut self, first: usize, second: usize, duration: Duration) {
        self.sim.hold(get_node_name(first), get_node_name(second));
        self.run_for(duration);
        self.sim
            .release(get_node_name(first), get_node_name(second));
    }

    /// Holds the messages between replica `index` and each other one for `duration`.
    pub fn stall_node(&mut self, index: usize, duration: Duration) {
        let others = Vec::from_iter((0..self.configs.len()).filter(|other| *other != index));
        for &other in &others {
            self.sim.hold(get_node_name(index), get_node_name(other));
        }
        self.run_for(duration);
        for other in others {
            self.sim.release(get_node_name(index), get_node_name(other));
        }
    }

    /// Sets the one-way latency between replica `index` and each other one.
    pub fn set_latency(&self, index: usize, latency: Duration) {
        for other in (0..self.configs.len()).filter(|other| *other != index) {
            self.set_link_latency(index, other, latency);
        }
    }

    pub fn set_link_latency(&self, first: usize, second: usize, latency: Duration) {
        (self.sim).set_link_latency(get_node_name(first), get_node_name(second), latency);
    }

    /// Returns the longest call that ended on one of `indexes` since the last call of this method.
    pub fn take_longest_wait(&self, indexes: &[usize]) -> Duration {
        let waits = std::mem::take(&mut self.history.borrow_mut().longest_waits);
        indexes.iter().map(|index| waits[index]).max().unwrap()
    }

    pub fn get_replica(&self, index: usize) -> Replica {
        self.history.borrow().nodes[&index].0.clone()
    }

    pub fn has_applied_command(&self, index: usize, id: u64) -> bool {
        let machine = &self.history.borrow().nodes[&index].1;
        (machine.state.lock().get_sequence_numbers()).contains_key(&id)
    }

    /// Runs `task` beside the replicas, without waiting for it.
    pub fn spawn_task(&mut self, name: &str, task: impl Future<Output = ()> + 'static) {
        self.sim.client(name, async {
            task.await;
            Ok(())
        });
    }

    pub fn isolate_node(&self, index: usize) {
        for other in (0..self.configs.len()).filter(|other| *other != index) {
            self.sim
                .partition(get_node_name(index), get_node_name(other));
        }
    }

    pub fn heal_network(&self) {
        for first in 0..self.configs.len() {
            (0..first)
                .for_each(|second| self.sim.repair(get_node_name(first), get_node_name(second)));
        }
    }

    pub fn back_up_disk(&self, index: usize) {
        copy_directory(
            get_node_directory(&self.configs[index]),
            &self.directory.path().join(index.to_string()),
        );
    }

    pub fn restore_disk(&self, index: usize) {
        copy_directory(
            &self.directory.path().join(index.to_string()),
            get_node_directory(&self.configs[index]),
        );
    }

    pub fn erase_disk(&self, index: usize) {
        let directory = get_node_directory(&self.configs[index]);
        std::fs::remove_dir_all(directory)
            .and_then(|()| std::fs::create_dir(directory))
            .unwrap();
    }
}
