//! The entries that an earlier release would take for damage, and discard its log for.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::net::TcpSocket;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::gate::tests::{
    build_config, build_key, build_peer, create_directory_without_member_keys,
};
use crate::history::BeginTerm;
use crate::log::Record;
use crate::storage::Storage;
use crate::storage_contract_tests::PositionMachine;
use crate::types::{Ballot, Entry, LogId, Payload};
use crate::{AppliedPosition, Replica, ReplicaConfig, SnapshotSource, StateMachine, Status};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Any command raises its version from 1 to 2.
#[derive(Clone)]
struct VersionMachine {
    is_raised: bool,
    is_raise_durable: Arc<AtomicBool>,
    member_key: [u8; 32],
    /// Gets `is_raise_durable` for each applied position that has `member_key`.
    durability_sender: mpsc::UnboundedSender<bool>,
}

impl SnapshotSource for VersionMachine {
    fn persist(&self) -> io::Result<()> {
        (self.is_raise_durable).fetch_or(self.is_raised, Ordering::SeqCst);
        Ok(())
    }

    fn write_to(&self, _: &mut dyn Write) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl StateMachine for VersionMachine {
    type Snapshot = Self;
    type Sink = Vec<u8>;

    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>> {
        Ok(None)
    }

    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>> {
        self.is_raised |= !commands.is_empty();
        if memchr::memmem::find(&position.metadata, &self.member_key).is_some() {
            let _ = (self.durability_sender).send(self.is_raise_durable.load(Ordering::SeqCst));
        }
        Ok(commands.to_vec())
    }

    fn get_min_feature_version(&self) -> u32 {
        1 + u32::from(self.is_raised)
    }

    fn create_snapshot(&mut self) -> io::Result<Self> {
        Ok(self.clone())
    }

    fn create_snapshot_sink(&mut self) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn install_snapshot(&mut self, _: Vec<u8>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Stops one follower before the raise, which the other two commit.
#[tokio::test]
async fn keys_follow_a_durable_raise_while_a_replica_is_down() {
    let reserve_port = |_| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    };
    let sockets = [0, 1, 2].map(reserve_port);
    let addresses = sockets
        .each_ref()
        .map(|socket| socket.local_addr().unwrap());
    let peers = [0, 1, 2].map(|index| build_peer(index, addresses[index as usize].to_string()));
    let directories = [0, 1, 2].map(|_| create_directory_without_member_keys());
    let (durability_sender, mut durabilities) = mpsc::unbounded_channel();
    // The replicas share this flag, since one durable state is enough.
    let is_raise_durable = Arc::<AtomicBool>::default();
    let mut replicas = Vec::new();
    for (node_index, directory) in directories.iter().enumerate() {
        let config = ReplicaConfig {
            node_index,
            peers: peers.to_vec(),
            listen: addresses[node_index],
            signing_key: build_key(node_index as u32),
            ..build_config(directory, &[])
        };
        let machine = VersionMachine {
            is_raised: false,
            is_raise_durable: is_raise_durable.clone(),
            member_key: peers[0].public_key,
            durability_sender: durability_sender.clone(),
        };
        replicas.push(Replica::start(config, machine).await.unwrap());
    }
    let raise_version = async {
        for replica in &replicas {
            while replica.read_barrier().await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        }
        let is_follower = |replica: &Replica| replica.get_status().leading_term.is_none();
        let follower_index = replicas.iter().position(is_follower).unwrap();
        replicas.remove(follower_index).abort().await;
        let is_disconnected = |status: &Status| status.common_feature_version < 2;
        for replica in &replicas {
            drop(replica.watch_status().wait_for(is_disconnected).await);
        }
        while (replicas[0].propose(Bytes::from_static(b"raise")).await).is_err() {
            sleep(POLL_INTERVAL).await;
        }
        durabilities.recv().await
    };
    let is_durable = timeout(Duration::from_secs(120), raise_version).await;
    assert_eq!(is_durable, Ok(Some(true)));
}

/// A follower can receive a term id before it has applied the raise, so its state proves nothing.
#[tokio::test]
async fn term_id_is_not_written_while_release_0_3_would_open_the_directory() {
    for is_file_writable in [true, false] {
        let directory = create_directory_without_member_keys();
        let config = build_config(
            &directory,
            &[1, 2].map(|index| build_peer(index, String::new())),
        );
        let open_storage = || Storage::open(&config, PositionMachine::default());
        let storage = open_storage().await.unwrap();
        let write_entry = |index, payload| {
            let ballot = Ballot {
                term: 1,
                node_id: 0,
            };
            let log_id = LogId { ballot, index };
            (storage.log).write_records(vec![Record::Entry(Entry { log_id, payload })])
        };
        // Release 0.3.0 reads it before the log, and stops unless its first byte is 1.
        let path = directory.path().join("removed-learners");
        write_entry(1, Payload::Blank).await.unwrap();
        assert!(!path.exists());

        if !is_file_writable {
            std::fs::create_dir(&path).unwrap();
        }
        let begin_term = Payload::BeginTerm(BeginTerm {
            term_id: u128::from_le_bytes(*b"the first termid"),
            has_member_witnesses: false,
        });
        assert_eq!(write_entry(2, begin_term).await.is_ok(), is_file_writable);
        let has_term_id = std::fs::read_dir(directory.path().join("log"))
            .unwrap()
            .any(|file| {
                let bytes = std::fs::read(file.unwrap().path()).unwrap();
                memchr::memmem::find(&bytes, b"the first termid").is_some()
            });
        assert_eq!(has_term_id, is_file_writable);
        if is_file_writable {
            assert_ne!(std::fs::read(&path).unwrap()[0], 1);
        }
    }
}
