//! Measures three replicas in one process, over loopback TLS, with a state machine that stores
//! nothing: commit latency, throughput, CPU per command, failover and restart time.
//!
//! `cargo run --release -p frostproof-replication --example commit_benchmark [DIRECTORY]`

use std::io::{self, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_replication::{
    AppliedPosition, Peer, Replica, ReplicaConfig, ReplicaSettings, SnapshotSource, StateMachine,
    initialize,
};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;

const COMMAND_BYTES: usize = 2048;
const PHASE_DURATION: Duration = Duration::from_secs(5);

/// Keeps its position across restarts of a replica.
#[derive(Clone, Default)]
struct NullMachine(Arc<Mutex<Option<AppliedPosition>>>);

struct NullSnapshot(Option<AppliedPosition>);

impl SnapshotSource for NullSnapshot {
    fn persist(&self) -> io::Result<()> {
        Ok(())
    }

    fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        borsh::to_writer(
            writer,
            &self
                .0
                .as_ref()
                .map(|position| (position.index, &position.metadata)),
        )
    }
}

impl StateMachine for NullMachine {
    type Snapshot = NullSnapshot;
    type Sink = Vec<u8>;

    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>> {
        Ok(self.0.lock().clone())
    }

    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>> {
        *self.0.lock() = Some(position);
        Ok(commands.iter().map(|command| command.slice(..8)).collect())
    }

    fn create_snapshot(&mut self) -> io::Result<NullSnapshot> {
        self.get_applied_position().map(NullSnapshot)
    }

    fn create_snapshot_sink(&mut self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn install_snapshot(&mut self, sink: Vec<u8>) -> io::Result<()> {
        let position: Option<(u64, Vec<u8>)> = borsh::from_slice(&sink)?;
        *self.0.lock() = position.map(|(index, metadata)| AppliedPosition { index, metadata });
        Ok(())
    }
}

fn build_configs(directory: &Path) -> io::Result<Vec<ReplicaConfig>> {
    let listeners = (0..3)
        .map(|_| TcpListener::bind("127.0.0.1:0"))
        .collect::<io::Result<Vec<_>>>()?;
    let addresses = listeners
        .iter()
        .map(TcpListener::local_addr)
        .collect::<io::Result<Vec<_>>>()?;
    let keys = [1, 2, 3].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let build_peer = |index: usize| Peer {
        name: index.to_string(),
        address: addresses[index].to_string(),
        public_key: keys[index].verifying_key().to_bytes(),
    };
    let build_config = |node_index: usize| ReplicaConfig {
        data_dir: directory.join(node_index.to_string()),
        node_index,
        peers: (0..3).map(build_peer).collect(),
        listen: addresses[node_index],
        signing_key: keys[node_index].clone(),
        peers_serial: 1,
        revoked_keys: Vec::new(),
        peer_addresses: Default::default(),
        header_verifier: None,
        cluster_id: [0; 32],
        witnesses: None,
        marker_file: None,
        outdated_state_key: None,
        settings: ReplicaSettings::default(),
    };
    Ok((0..3).map(build_config).collect())
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .expect("CPU time is not negative")
}

async fn commit_command(replica: &Replica) -> Duration {
    let id = rand::random::<u64>().to_le_bytes();
    let command = Bytes::from(id.repeat(COMMAND_BYTES / id.len()));
    let start = Instant::now();
    assert_eq!(
        replica
            .propose(command)
            .await
            .expect("the command is committed"),
        id[..]
    );
    start.elapsed()
}

/// Each client sends its next command when the previous one is answered.
async fn run_closed_loop(replica: &Replica, client_count: usize) -> Vec<Duration> {
    let start = Instant::now();
    let mut clients = JoinSet::new();
    for _ in 0..client_count {
        let replica = replica.clone();
        clients.spawn(async move {
            let mut latencies = Vec::new();
            while start.elapsed() < PHASE_DURATION {
                latencies.push(commit_command(&replica).await);
            }
            latencies
        });
    }
    clients.join_all().await.concat()
}

/// Sends `rate` commands per second, to the replicas in turn.
async fn run_open_loop(replicas: &[Replica], rate: u32) -> Vec<Duration> {
    let mut ticker = tokio::time::interval(Duration::from_secs(1) / rate);
    let mut calls = JoinSet::new();
    let command_count = (PHASE_DURATION * rate).as_secs() as usize;
    for replica in replicas.iter().cycle().take(command_count) {
        ticker.tick().await;
        let replica = replica.clone();
        calls.spawn(async move { commit_command(&replica).await });
    }
    calls.join_all().await
}

async fn measure_phase(
    name: &str,
    machine: &NullMachine,
    load: impl Future<Output = Vec<Duration>>,
) {
    let get_index = || {
        machine
            .0
            .lock()
            .as_ref()
            .map_or(0, |position| position.index)
    };
    let (start, start_cpu_time, start_index) = (Instant::now(), get_cpu_time(), get_index());
    let mut latencies = load.await;
    let (elapsed, cpu_time, count) = (
        start.elapsed(),
        get_cpu_time() - start_cpu_time,
        latencies.len(),
    );
    latencies.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| latencies[count * per_mille / 1000]);
    println!(
        "{name}: {:.0}/s, p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, CPU {:.1?} per command, {:.1} commands per entry",
        count as f64 / elapsed.as_secs_f64(),
        cpu_time / count as u32,
        count as f64 / (get_index() - start_index) as f64,
    );
}

async fn find_leader(replicas: &[Replica]) -> usize {
    for replica in replicas {
        replica
            .watch_status()
            .wait_for(|status| status.gate.is_open())
            .await
            .expect("the replica runs");
    }
    commit_command(&replicas[0]).await;
    replicas[0]
        .watch_status()
        .borrow()
        .leader_index
        .expect("a leader has just committed")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir_in(
        std::env::args_os()
            .nth(1)
            .map_or_else(std::env::temp_dir, Into::into),
    )?;
    let configs = build_configs(directory.path())?;
    let machines = [(); 3].map(|()| NullMachine::default());
    let start_replica =
        |index: usize| Replica::start(configs[index].clone(), machines[index].clone());
    initialize(&configs[0], Vec::new())?;
    let mut replicas = futures::future::try_join_all((0..3).map(start_replica)).await?;

    let leader = find_leader(&replicas).await;
    let first_term = replicas[leader].watch_status().borrow().term;
    for client_count in [1, 16, 256] {
        for (role, index) in [("leader", leader), ("follower", (leader + 1) % 3)] {
            let load = run_closed_loop(&replicas[index], client_count);
            measure_phase(
                &format!("{role}, {client_count} clients"),
                &machines[leader],
                load,
            )
            .await;
        }
    }
    for rate in [2000, 20_000, 50_000] {
        let load = run_open_loop(&replicas, rate);
        measure_phase(&format!("{rate} offered"), &machines[leader], load).await;
    }
    println!(
        "elections under load: {}",
        replicas[leader].watch_status().borrow().term != first_term
    );

    for is_crash in [true, true, true, false, false, false] {
        let leader = find_leader(&replicas).await;
        let start = Instant::now();
        let stop = async {
            if is_crash {
                replicas[leader].abort().await
            } else {
                replicas[leader].shutdown().await
            }
        };
        let commit_during_stop = async {
            let mut longest_wait = Duration::ZERO;
            while start.elapsed() < Duration::from_millis(200) {
                longest_wait = longest_wait.max(commit_command(&replicas[(leader + 1) % 3]).await);
            }
            longest_wait
        };
        let ((), longest_wait) = tokio::join!(stop, commit_during_stop);
        let restart = Instant::now();
        replicas[leader] = start_replica(leader).await?;
        find_leader(&replicas).await;
        let event = if is_crash { "crash" } else { "shutdown" };
        println!(
            "leader {event}: longest wait {longest_wait:.1?}, restart {:.1?}",
            restart.elapsed()
        );
    }
    futures::future::join_all(replicas.iter().map(Replica::abort)).await;
    Ok(())
}
