//! The first membership with keys, in a log that release 0.1.0 created.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::gate::tests::{build_config, create_directory_without_member_keys};
use crate::{AppliedPosition, Replica, SnapshotSource, StateMachine};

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

#[tokio::test]
async fn raised_version_is_durable_before_the_log_holds_keys() {
    let directory = create_directory_without_member_keys(1);
    let config = build_config(&directory, &[]);
    let (durability_sender, mut durabilities) = mpsc::unbounded_channel();
    let machine = VersionMachine {
        is_raised: false,
        is_raise_durable: Arc::default(),
        member_key: config.peers[0].public_key,
        durability_sender,
    };
    let replica = Replica::start(config, machine).await.unwrap();
    let raise_version = async {
        let mut status = replica.watch_status();
        drop(
            status
                .wait_for(|status| status.leading_term.is_some())
                .await,
        );
        replica.propose(Bytes::from_static(b"raise")).await.unwrap();
        durabilities.recv().await
    };
    let is_durable = timeout(Duration::from_secs(120), raise_version).await;
    assert_eq!(is_durable, Ok(Some(true)));
}
