//! Replicas in this process, over loopback TCP and real files.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use frostproof_replication::{Error, GateState, Replica, ReplicaConfig, Status, initialize};
use frostproof_transport::{BoxedStream, Connector, StreamFuture, TcpConnector};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

use crate::support::{
    TestMachine, build_command, build_configs, copy_directory, enable_logging, get_node_directory,
    parse_response,
};

/// Ends a test that hangs. No test depends on it otherwise.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub const INITIAL_COMMAND_ID: u64 = 0;

pub async fn limit_duration<T>(description: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future)
        .await
        .unwrap_or_else(|_| panic!("timed out: {description}"))
}

pub async fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    limit_duration(description, async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

/// Records the response to every acknowledged command.
#[derive(Clone, Default)]
pub struct History {
    last_id: Arc<AtomicU64>,
    responses: Arc<Mutex<BTreeMap<u64, u64>>>,
}

impl History {
    /// Proposes one new command, and repeats it until it is acknowledged.
    pub async fn commit_command(&self, replica: &Replica, length: usize) {
        let id = self.last_id.fetch_add(1, Ordering::Relaxed) + 1;
        let response = limit_duration("commit", async {
            loop {
                match replica.propose(build_command(id, length)).await {
                    Ok(response) => break response,
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        });
        let response = parse_response(&response.await);
        self.responses.lock().insert(id, response);
    }

    pub fn get_acknowledged_count(&self) -> usize {
        self.responses.lock().len()
    }
}

/// Clients that commit commands until they are stopped.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    clients: JoinSet<()>,
}

impl Load {
    pub async fn stop(self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.clients.join_all().await;
    }
}

struct CountingConnector(Arc<AtomicU64>);

impl Connector for CountingConnector {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        let byte_count = self.0.clone();
        Box::pin(async move {
            let stream = TcpConnector.connect(address).await?;
            Ok(Box::new(InspectReader::new(stream, move |bytes| {
                byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            })) as BoxedStream)
        })
    }
}

/// Ends and refuses the connections to `addresses` once `partition` is cancelled.
pub struct PartitionConnector {
    pub addresses: Vec<String>,
    pub partition: CancellationToken,
}

impl Connector for PartitionConnector {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        if !self.addresses.iter().any(|other| other == address) {
            return TcpConnector.connect(address);
        }
        Box::pin(async move {
            let mut stream = TcpConnector.connect(address).await?;
            let (local, mut remote) = tokio::io::duplex(1 << 16);
            let partition = self.partition.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = partition.cancelled() => {}
                    _ = tokio::io::copy_bidirectional(&mut stream, &mut remote) => {}
                }
            });
            Ok(Box::new(local) as BoxedStream)
        })
    }
}

pub struct Cluster {
    pub configs: Vec<ReplicaConfig>,
    pub history: History,
    /// Whether a replica that starts is told that the list in its configuration is committed.
    pub is_config_committed: bool,
    /// By replica, from its next start on.
    pub has_term_ids: Vec<bool>,
    nodes: Vec<Option<(Replica, TestMachine)>>,
    /// Bound but not listening, so that no other process takes the port of a stopped replica.
    _port_reservations: Vec<TcpSocket>,
    directory: TempDir,
}

impl Cluster {
    /// Creates the configurations only.
    pub fn new(replica_count: usize) -> Self {
        enable_logging();
        let reserve_port = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        };
        let sockets: Vec<_> = (0..replica_count).map(reserve_port).collect();
        let addresses: Vec<_> = sockets
            .iter()
            .map(|socket| socket.local_addr().unwrap().to_string())
            .collect();
        let directory = TempDir::new().unwrap();
        let mut configs = build_configs(directory.path(), &addresses);
        for (config, address) in configs.iter_mut().zip(&addresses) {
            config.listen = address.parse().unwrap();
        }
        Self {
            configs,
            history: History::default(),
            is_config_committed: true,
            has_term_ids: vec![true; replica_count],
            nodes: vec![None; replica_count],
            _port_reservations: sockets,
            directory,
        }
    }

    /// Initializes replica 0, starts all replicas, and waits for their gates.
    pub async fn launch(replica_count: usize) -> Self {
        let mut cluster = Self::new(replica_count);
        cluster.initialize_node(0).unwrap();
        cluster.start_all().await;
        cluster
    }

    pub fn initialize_node(&self, index: usize) -> Result<(), Error> {
        initialize(
            &self.configs[index],
            vec![build_command(INITIAL_COMMAND_ID, 8)],
        )?;
        self.history.responses.lock().insert(INITIAL_COMMAND_ID, 0);
        Ok(())
    }

    pub async fn try_start_node(&mut self, index: usize) -> Result<(), Error> {
        let machine = self.open_machine(index);
        let replica = Replica::start(self.configs[index].clone(), machine.clone()).await?;
        self.add_node(index, replica, machine);
        Ok(())
    }

    /// Returns the count of the bytes that the replica receives on the links that it dials.
    pub async fn start_node_with_byte_count(&mut self, index: usize) -> Arc<AtomicU64> {
        let byte_count = Arc::<AtomicU64>::default();
        self.start_node_with_connector(index, CountingConnector(byte_count.clone()))
            .await;
        byte_count
    }

    pub async fn start_node_with_connector(
        &mut self,
        index: usize,
        connector: impl Connector + 'static,
    ) {
        let config = self.configs[index].clone();
        let machine = self.open_machine(index);
        let replica =
            Replica::start_with_connector(config, machine.clone(), Arc::new(connector)).await;
        self.add_node(index, replica.unwrap(), machine);
    }

    fn open_machine(&self, index: usize) -> TestMachine {
        let mut machine = TestMachine::open(get_node_directory(&self.configs[index]));
        machine.has_term_ids = self.has_term_ids[index];
        machine
    }

    fn add_node(&mut self, index: usize, replica: Replica, machine: TestMachine) {
        if self.is_config_committed {
            let config = &self.configs[index];
            replica.set_peers(config.peers_serial, config.peers.clone());
        }
        self.nodes[index] = Some((replica, machine));
    }

    pub async fn start_node(&mut self, index: usize) {
        self.try_start_node(index).await.unwrap();
    }

    /// Starts the stopped replicas, and waits for all gates.
    pub async fn start_all(&mut self) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_none() {
                self.start_node(index).await;
            }
        }
        for index in 0..self.nodes.len() {
            self.wait_for_gate(index, GateState::is_open).await;
        }
    }

    pub async fn crash_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().0.abort().await;
    }

    pub async fn shut_down_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().0.shutdown().await;
    }

    pub async fn crash_all(&mut self) {
        let nodes: Vec<_> = self.nodes.iter_mut().filter_map(Option::take).collect();
        futures::future::join_all(nodes.iter().map(|(replica, _)| replica.abort())).await;
    }

    pub fn get_replica(&self, index: usize) -> &Replica {
        &self.nodes[index].as_ref().unwrap().0
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.nodes[index].is_some()
    }

    pub fn get_machine(&self, index: usize) -> &TestMachine {
        &self.nodes[index].as_ref().unwrap().1
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_replica(index).watch_status().borrow().clone()
    }

    pub async fn wait_for_gate(&self, index: usize, is_expected: impl Fn(&GateState) -> bool) {
        wait_until("gate state", || is_expected(&self.get_status(index).gate)).await;
    }

    /// Returns the leader's index, and the indexes of the other replicas.
    pub async fn wait_for_leader(&self) -> (usize, Vec<usize>) {
        let mut leader = None;
        wait_until("leader", || {
            let is_leading = |index: &usize| {
                self.nodes[*index].is_some() && self.get_status(*index).leading_term.is_some()
            };
            leader = (0..self.nodes.len()).find(is_leading);
            leader.is_some()
        })
        .await;
        (
            leader.unwrap(),
            (0..self.nodes.len())
                .filter(|index| Some(*index) != leader)
                .collect(),
        )
    }

    pub async fn commit_commands(&self, index: usize, count: usize, length: usize) {
        for _ in 0..count {
            self.history
                .commit_command(self.get_replica(index), length)
                .await;
        }
    }

    pub fn start_load(&self, index: usize, length: usize) -> Load {
        let mut load = Load {
            is_stopped: Arc::default(),
            clients: JoinSet::new(),
        };
        for _ in 0..8 {
            let (history, replica, is_stopped) = (
                self.history.clone(),
                self.get_replica(index).clone(),
                load.is_stopped.clone(),
            );
            load.clients.spawn(async move {
                while !is_stopped.load(Ordering::Relaxed) {
                    history.commit_command(&replica, length).await;
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            });
        }
        load
    }

    pub async fn wait_for_commits(&self, count: usize) {
        let expected_count = self.history.get_acknowledged_count() + count;
        wait_until("commits", || {
            self.history.get_acknowledged_count() >= expected_count
        })
        .await;
    }

    /// Asserts that every running replica has every acknowledged command, in the acknowledged order.
    pub async fn assert_nothing_lost(&self) {
        let acknowledged = self.history.responses.lock().clone();
        for (replica, machine) in self.nodes.iter().flatten() {
            limit_duration("read barrier", async {
                while replica.read_barrier().await.is_err() {}
            })
            .await;
            let applied = machine.state.lock().get_sequence_numbers();
            for (id, sequence_number) in &acknowledged {
                assert_eq!(
                    applied.get(id),
                    Some(sequence_number),
                    "sequence number of command {id}"
                );
            }
        }
    }

    pub fn back_up_disk(&self, index: usize) {
        copy_directory(
            get_node_directory(&self.configs[index]),
            &self.directory.path().join(format!("backup-{index}")),
        );
    }

    pub fn restore_disk(&self, index: usize) {
        copy_directory(
            &self.directory.path().join(format!("backup-{index}")),
            get_node_directory(&self.configs[index]),
        );
    }

    pub fn erase_disk(&self, index: usize) {
        fs::remove_dir_all(get_node_directory(&self.configs[index])).unwrap();
    }

    /// Returns the log's files, oldest first.
    pub fn list_segments(&self, index: usize) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.configs[index].data_dir.join("log")).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| {
            path.extension()
                .is_some_and(|extension| extension == "segment")
        });
        paths.sort();
        paths
    }
}
