//! Runs openraft's storage test suite on the log and the state machine adapter.

use std::io::{self, Write};

use bytes::Bytes;
use futures::Stream;
use openraft::StorageError;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use tempfile::TempDir;

use crate::applier::{Applier, RaftApplier, SnapshotData};
use crate::log::LogStore;
use crate::types::{ClusterIdentity, TypeConfig};
use crate::{AppliedPosition, SnapshotSource, StateMachine};

/// A state machine that holds only its position.
#[derive(Clone, Default)]
pub(crate) struct PositionMachine(Option<(u64, Vec<u8>)>);

impl SnapshotSource for PositionMachine {
    fn persist(&self) -> io::Result<()> {
        Ok(())
    }

    fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        borsh::to_writer(writer, &self.0)
    }
}

impl StateMachine for PositionMachine {
    type Snapshot = Self;
    type Sink = Vec<u8>;

    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>> {
        Ok(self
            .0
            .clone()
            .map(|(index, metadata)| AppliedPosition { index, metadata }))
    }

    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>> {
        self.0 = Some((position.index, position.metadata));
        Ok(commands.to_vec())
    }

    fn create_snapshot(&mut self) -> io::Result<Self> {
        Ok(self.clone())
    }

    fn create_snapshot_sink(&mut self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn install_snapshot(&mut self, sink: Vec<u8>) -> io::Result<()> {
        self.0 = borsh::from_slice(&sink)?;
        Ok(())
    }
}

/// The suite passes a snapshot directly from one state machine to another. This wrapper takes the
/// place of the download, and delegates everything else.
struct DownloadingApplier(RaftApplier);

impl RaftStateMachine<TypeConfig> for DownloadingApplier {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = RaftApplier;

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<TypeConfig, SnapshotData>>> {
        let Some(mut snapshot) = self.0.get_current_snapshot().await? else {
            return Ok(None);
        };
        let mut sink = Vec::new();
        self.0
            .applier
            .create_view()?
            .unwrap()
            .1
            .write_to(&mut sink)?;
        snapshot.snapshot = Some(Box::new(sink));
        Ok(Some(snapshot))
    }

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<TypeConfig>>, StoredMembershipOf<TypeConfig>)> {
        self.0.applied_state().await
    }

    async fn apply<S>(&mut self, stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        self.0.apply(stream).await
    }

    async fn get_snapshot_builder(&mut self) -> RaftApplier {
        self.0.get_snapshot_builder().await
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<TypeConfig>,
        data: SnapshotData,
    ) -> io::Result<()> {
        self.0.install_snapshot(meta, data).await
    }
}

struct Builder;

impl StoreBuilder<TypeConfig, LogStore, DownloadingApplier, TempDir> for Builder {
    async fn build(
        &self,
    ) -> Result<(TempDir, LogStore, DownloadingApplier), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let log = LogStore::open(directory.path(), 16 << 10).unwrap();
        let applier = Applier::open(PositionMachine::default()).unwrap();
        let identity = ClusterIdentity {
            cluster_id: [0; 32],
            replica_count: 3,
            incarnation: 1,
        };
        Ok((
            directory,
            log,
            DownloadingApplier(RaftApplier { applier, identity }),
        ))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(Builder).await.unwrap();
}
