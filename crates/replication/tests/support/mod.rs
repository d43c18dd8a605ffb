//! A state machine and configurations for the tests.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_replication::{
    AppliedPosition, MissingPart, Peer, ReplicaConfig, ReplicaSettings, SnapshotSink,
    SnapshotSource, StateMachine, ValueStore,
};
use parking_lot::Mutex;

pub const LOSS_COMMAND_ID: u64 = u64::MAX;

/// The key of the value that is a file of this name beside the state.
pub const FILE_KEY: &str = "value";

/// A command of `length` bytes that repeats `id`.
pub fn build_command(id: u64, length: usize) -> Bytes {
    Bytes::from(id.to_le_bytes().repeat(length.div_ceil(8))).slice(..length)
}

/// Returns the id of an intact command.
fn parse_command(command: &Bytes) -> io::Result<u64> {
    let id = command.first_chunk().map(|id| u64::from_le_bytes(*id));
    id.filter(|id| *command == build_command(*id, command.len()))
        .ok_or_else(|| io::Error::other("invalid command"))
}

pub fn parse_response(response: &[u8]) -> u64 {
    u64::from_le_bytes(response.try_into().unwrap())
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct State {
    position: Option<(u64, Vec<u8>)>,
    history: Option<Vec<u8>>,
    /// Each command with its sequence number, which is also its response.
    commands: BTreeMap<u64, (u64, Bytes)>,
    pub installed_snapshot_count: u64,
}

impl State {
    /// Maps each command id to its sequence number.
    pub fn get_sequence_numbers(&self) -> BTreeMap<u64, u64> {
        self.commands
            .iter()
            .map(|(id, (sequence_number, _))| (*id, *sequence_number))
            .collect()
    }
}

/// Numbers distinct commands in order. It writes its file only when it must be durable, so every
/// restart loses as much as a power loss may.
#[derive(Clone)]
pub struct TestMachine {
    path: PathBuf,
    pub state: Arc<Mutex<State>>,
    /// The index in the file, locked while the file is written.
    pub persisted_index: Arc<Mutex<Option<u64>>>,
    unwritten_history: Option<Vec<u8>>,
    /// False stands for a command version of release 0.3.0.
    pub has_term_ids: bool,
}

impl TestMachine {
    pub fn open(node_directory: &Path) -> Self {
        let path = node_directory.join("state");
        let state = fs::read(&path).map_or_else(
            |_| State::default(),
            |bytes| borsh::from_slice(&bytes).unwrap(),
        );
        Self {
            path,
            state: Arc::new(Mutex::new(state)),
            persisted_index: Arc::default(),
            unwritten_history: None,
            has_term_ids: true,
        }
    }

    fn wait_for_removal(&self, file_name: &str) {
        while self.path.with_file_name(file_name).exists() {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }
}

pub struct TestSnapshot(TestMachine, State);

impl SnapshotSource for TestSnapshot {
    fn persist(&self) -> io::Result<()> {
        let Self(machine, state) = self;
        let index = state.position.as_ref().map(|(index, _)| *index);
        let mut persisted_index = machine.persisted_index.lock();
        if index > *persisted_index {
            fs::write(&machine.path, borsh::to_vec(state)?)?;
            *persisted_index = index;
        }
        Ok(())
    }

    fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        if self.0.path.with_file_name("failing-export").exists() {
            return Err(io::Error::other("the source's disk fails"));
        }
        borsh::to_writer(writer, &self.1)
    }
}

/// While the file `full-sink` exists, the snapshot has a part for which the disk has no room. While
/// `part-size` exists, it has a part that claims the size in that file.
pub struct TestSink {
    bytes: Vec<u8>,
    part_bytes: Option<u64>,
    is_disk_full: bool,
}

impl SnapshotSink for TestSink {
    fn read_from(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        self.bytes.read_from(reader)
    }

    fn list_missing_parts(&self) -> io::Result<Vec<MissingPart>> {
        let size_bytes = self.part_bytes.or(self.is_disk_full.then_some(4));
        Ok(Vec::from_iter(size_bytes.map(|size_bytes| MissingPart {
            keys: vec![Bytes::from_static(b"part")],
            size_bytes,
        })))
    }

    fn store_part(&self, _: &[u8], _: Bytes) -> io::Result<()> {
        match self.is_disk_full {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

/// Each value but that of `FILE_KEY` equals its key.
impl ValueStore for TestMachine {
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if key != FILE_KEY.as_bytes() {
            self.wait_for_removal("blocked-parts");
            return Ok(Some(Bytes::copy_from_slice(key)));
        }
        self.wait_for_removal("blocked-values");
        let path = self.path.with_file_name(FILE_KEY);
        Ok(fs::read(path).ok().map(Bytes::from))
    }

    fn repair_value(&self, _: &[u8], value: Bytes) -> io::Result<()> {
        fs::write(self.path.with_file_name(FILE_KEY), value)
    }

    fn create_trial_sink(&self) -> io::Result<Box<dyn SnapshotSink>> {
        Ok(Box::new(self.clone().create_snapshot_sink()?))
    }
}

impl StateMachine for TestMachine {
    type Snapshot = TestSnapshot;
    type Sink = TestSink;

    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>> {
        Ok(self
            .state
            .lock()
            .position
            .clone()
            .map(|(index, metadata)| AppliedPosition { index, metadata }))
    }

    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>> {
        // Only a snapshot ends this wait, as for a state that needs a deleted value.
        if self.state.lock().installed_snapshot_count == 0 {
            self.wait_for_removal("blocked-apply");
        }
        let mut state = self.state.lock();
        assert!(
            state
                .position
                .as_ref()
                .is_none_or(|(index, _)| *index < position.index)
        );
        let mut responses = Vec::new();
        for command in commands {
            let next_number = state.commands.len() as u64;
            let (number, _) = state
                .commands
                .entry(parse_command(command)?)
                .or_insert((next_number, command.clone()));
            responses.push(Bytes::copy_from_slice(&number.to_le_bytes()));
        }
        state.position = Some((position.index, position.metadata));
        state.history = self.unwritten_history.take().or(state.history.take());
        Ok(responses)
    }

    fn can_store_history(&self) -> bool {
        self.has_term_ids
    }

    fn create_loss_command() -> Option<Bytes> {
        Some(build_command(LOSS_COMMAND_ID, 8))
    }

    fn can_accept_loss(&self) -> bool {
        self.has_term_ids
    }

    fn get_history(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.state.lock().history.clone())
    }

    fn set_history(&mut self, history: Vec<u8>) {
        self.unwritten_history = Some(history);
    }

    fn create_value_store(&self) -> Option<Arc<dyn ValueStore>> {
        Some(Arc::new(self.clone()))
    }

    fn create_snapshot(&mut self) -> io::Result<TestSnapshot> {
        Ok(TestSnapshot(self.clone(), self.state.lock().clone()))
    }

    fn create_snapshot_sink(&mut self) -> io::Result<TestSink> {
        while self.path.with_file_name("blocked-sink").exists() {
            fs::write(self.path.with_file_name("waiting-sink"), "")?;
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        match self.path.with_file_name("failing-sink").exists() {
            true => Err(io::Error::other("the sink's disk fails")),
            false => Ok(TestSink {
                bytes: Vec::new(),
                part_bytes: (fs::read_to_string(self.path.with_file_name("part-size")).ok())
                    .map(|text| text.parse().unwrap()),
                is_disk_full: self.path.with_file_name("full-sink").exists(),
            }),
        }
    }

    fn install_snapshot(&mut self, sink: TestSink) -> io::Result<()> {
        let installed_snapshot_count = self.state.lock().installed_snapshot_count + 1;
        *self.state.lock() = State {
            installed_snapshot_count,
            ..borsh::from_slice(&sink.bytes)?
        };
        self.create_snapshot()?.persist()
    }
}

pub fn get_node_name(node_index: usize) -> String {
    format!("gateway-{node_index}")
}

/// Returns one configuration per address, with a log so short that tests reach compaction.
pub fn build_configs(directory: &Path, addresses: &[String]) -> Vec<ReplicaConfig> {
    let keys: Vec<_> = addresses
        .iter()
        .map(|_| SigningKey::from_bytes(&rand::random()))
        .collect();
    let build_peer = |index: usize| Peer {
        name: get_node_name(index),
        address: addresses[index].clone(),
        public_key: keys[index].verifying_key().to_bytes(),
    };
    let build_config = |node_index: usize| ReplicaConfig {
        data_dir: directory
            .join(get_node_name(node_index))
            .join("replication"),
        node_index,
        peers: (0..addresses.len()).map(build_peer).collect(),
        peers_serial: 1,
        revoked_keys: Vec::new(),
        peer_addresses: Default::default(),
        header_verifier: None,
        listen: ([127, 0, 0, 1], 0).into(),
        signing_key: keys[node_index].clone(),
        cluster_id: [7; 32],
        witnesses: None,
        marker_file: None,
        outdated_state_key: None,
        settings: ReplicaSettings {
            retained_log_bytes: 128 << 10,
            max_log_bytes: 512 << 10,
            segment_bytes: 64 << 10,
            ..ReplicaSettings::default()
        },
    };
    (0..addresses.len()).map(build_config).collect()
}

/// Returns the directory that holds both the log and the state machine's file.
pub fn get_node_directory(config: &ReplicaConfig) -> &Path {
    config.data_dir.parent().unwrap()
}

/// Makes `destination` a copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap() {
        let path = entry.unwrap().path();
        let copy_path = destination.join(path.file_name().unwrap());
        if path.is_dir() {
            copy_directory(&path, &copy_path);
        } else {
            fs::copy(&path, &copy_path).unwrap();
        }
    }
}

/// Prints the replicas' logs with the output of a failed test.
pub fn enable_logging() {
    use tracing_subscriber::prelude::*;
    let filter = tracing_subscriber::filter::Targets::new()
        .with_default(tracing::Level::WARN)
        .with_target("frostproof_replication", tracing::Level::INFO);
    let _ = tracing_subscriber::registry()
        .with(tracing_subscriber::fmt::layer().with_test_writer())
        .with(filter)
        .try_init();
}
