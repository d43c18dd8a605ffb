//! Creates and opens a replica's data directory, and reconciles the log with the applied state.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use bytes::Bytes;
use frostproof_transport::ADDRESS_DIRECTORY_NAME;

use crate::applier::Applier;
use crate::blocking::run_blocking;
use crate::compaction::MAX_APPLY_BACKLOG_BYTES;
use crate::error::CallError;
use crate::gate_record::{
    GATE_FILE_NAME, GateRecord, KEY_FILE_NAME, SPARE_FILE_NAME, STOLEN_KEYS_FILE_NAME,
};
use crate::history::History;
use crate::log::{LogStore, Record};
use crate::log_pins::LogPins;
use crate::membership::{Membership, PublicKey};
use crate::open_snapshots::OpenSnapshots;
use crate::purged_digests::PurgedDigests;
use crate::snapshot_space::SnapshotSpace;
use crate::types::{
    Ballot, ClusterIdentity, CommandBatch, Entry, LogId, Payload, Vote, get_next_index,
};
use crate::{Error, MAX_COMMAND_BYTES, ReplicaConfig, StateMachine};

const LOCK_FILE_NAME: &str = "lock";
pub(crate) const LOG_DIRECTORY_NAME: &str = "log";
const DAMAGED_LOG_DIRECTORY_NAME: &str = "log.damaged";

/// Creates a cluster whose first commands are `initial_commands`. Blocks.
///
/// Run it once, on one stopped replica. The others start empty and copy the log in the boot gate.
/// Each run draws a random incarnation, and the gate refuses peers of another incarnation, so a
/// second run on another replica or on a replaced disk overwrites nothing.
pub fn initialize(config: &ReplicaConfig, initial_commands: Vec<Bytes>) -> Result<(), Error> {
    config.validate()?;
    if let Some(command) = initial_commands
        .iter()
        .find(|command| command.len() > MAX_COMMAND_BYTES)
    {
        let message = format!(
            "an initial command has {} bytes, over the limit of {MAX_COMMAND_BYTES}",
            command.len()
        );
        return Err(Error::InvalidConfig(message));
    }
    let not_empty = || Error::DirectoryNotEmpty(config.data_dir.clone());
    let _lock = lock_directory(&config.data_dir)?;
    // A replica that was started before any cluster existed leaves these, with an empty log.
    for entry in fs::read_dir(&config.data_dir)? {
        let name = entry?.file_name();
        if [
            LOCK_FILE_NAME,
            LOG_DIRECTORY_NAME,
            GATE_FILE_NAME,
            KEY_FILE_NAME,
            SPARE_FILE_NAME,
            STOLEN_KEYS_FILE_NAME,
            ADDRESS_DIRECTORY_NAME,
        ]
        .iter()
        .all(|expected| name != *expected)
        {
            return Err(not_empty());
        }
    }
    let log = LogStore::open(
        &config.data_dir.join(LOG_DIRECTORY_NAME),
        config.settings.segment_bytes,
    )?;
    if log.lock_index().metadata.identity.is_some() {
        return Err(not_empty());
    }

    let replica_count = config.peers.len() as u32;
    let ballot = Ballot {
        term: 0,
        node_id: config.node_index as u64,
    };
    let membership = Payload::Membership(Arc::new(Membership::new(
        &config.peers,
        config.peers_serial,
    )));
    let commands = initial_commands
        .into_iter()
        .map(|command| Payload::Commands(CommandBatch(Arc::new(vec![command]))));
    let mut records: Vec<Record> = std::iter::once(membership)
        .chain(commands)
        .zip(0..)
        .map(|(payload, index)| {
            Record::Entry(Entry {
                log_id: LogId { ballot, index },
                payload,
            })
        })
        .collect();
    // An interrupted run must not look like a cluster: the identity is last, and entries without
    // an identity are discarded.
    records.insert(0, Record::Reset { purged: None });
    let identity = ClusterIdentity {
        cluster_id: config.cluster_id,
        replica_count,
        incarnation: rand::random(),
    };
    records.extend([
        Record::Vote(Vote {
            ballot,
            is_committed: false,
        }),
        Record::Identity(identity),
    ]);
    log.write_records_blocking(&records)?;
    drop(log);
    GateRecord::open(&config.data_dir)?.update_record(|record| *record = Default::default())?;
    Ok(())
}

pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child that another thread is spawning holds a copy of the
    /// descriptor, and with it the lock, until it calls `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

fn lock_directory(data_dir: &Path) -> Result<DirectoryLock, Error> {
    let describe =
        |error: io::Error| Error::Io(format!("data_dir {}: {error}", data_dir.display()));
    (fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(data_dir))
    .map_err(describe)?;
    let file = File::create(data_dir.join(LOCK_FILE_NAME)).map_err(describe)?;
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => Err(Error::DirectoryLocked(data_dir.to_owned())),
        Err(TryLockError::Error(error)) => Err(describe(error)),
    }
}

pub(crate) struct Storage {
    pub log: LogStore,
    pub applier: Applier,
    pub gate: Arc<GateRecord>,
    /// Raft has been asked to purge the entries below this index.
    pub purge_end_index: AtomicU64,
    pub log_pins: LogPins,
    pub purged_digests: Arc<PurgedDigests>,
    pub open_snapshots: OpenSnapshots,
    pub max_log_bytes: u64,
    directory: PathBuf,
    reserved_bytes: u64,
    snapshot_space: SnapshotSpace,
}

impl Storage {
    /// Step 1 of the boot gate: on return, the log is durable and continues the applied state.
    pub async fn open(config: &ReplicaConfig, machine: impl StateMachine) -> Result<Self, Error> {
        let owned_config = config.clone();
        let storage = run_blocking(move || Ok(Self::open_files(&owned_config, machine))).await??;
        storage.check_identity(config).await?;

        let applied = storage.applier.get_applied_log_id();
        let purged = storage.log.lock_index().metadata.purged;
        if get_next_index(applied) < get_next_index(purged) {
            let cause = format!(
                "the state machine needs entry {} next, but the log starts at entry {}",
                get_next_index(applied),
                get_next_index(purged)
            );
            ensure_peers_can_repair(config, &cause)?;
            storage.set_incomplete(true).await?;
        }
        storage.align_log().await?;
        Ok(storage)
    }

    fn open_files(config: &ReplicaConfig, machine: impl StateMachine) -> Result<Self, Error> {
        let lock = lock_directory(&config.data_dir)?;
        let gate = Arc::new(GateRecord::open(&config.data_dir)?);
        let log_directory = config.data_dir.join(LOG_DIRECTORY_NAME);
        let open_log = || LogStore::open(&log_directory, config.settings.segment_bytes);
        let log = match open_log() {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                ensure_peers_can_repair(config, &error.to_string())?;
                let damaged_directory = config.data_dir.join(DAMAGED_LOG_DIRECTORY_NAME);
                if damaged_directory.exists() {
                    fs::remove_dir_all(&damaged_directory)?;
                }
                fs::rename(&log_directory, damaged_directory)?;
                open_log()?
            }
            result => result?,
        };
        log.retain_directory_lock(lock);
        log.set_gate_record(gate.clone());
        let applier = Applier::open(machine)?;
        applier.set_gate_record(gate.clone());
        log.set_applied_state(applier.watch_applied_state());
        Ok(Self {
            log,
            applier,
            gate,
            purge_end_index: AtomicU64::default(),
            log_pins: LogPins::default(),
            purged_digests: Arc::new(PurgedDigests::new(&config.data_dir)),
            open_snapshots: OpenSnapshots::default(),
            max_log_bytes: config.settings.max_log_bytes,
            directory: config.data_dir.clone(),
            reserved_bytes: config.settings.reserved_disk_bytes,
            snapshot_space: SnapshotSpace::default(),
        })
    }

    async fn check_identity(&self, config: &ReplicaConfig) -> Result<(), Error> {
        let log_identity = self.log.lock_index().metadata.identity;
        let state_identity = self.applier.get_applied_state().map(|state| state.identity);
        let is_single_replica = config.peers.len() == 1;
        let is_complete = GateRecord::is_disk_complete(&self.directory, &self.log.lock_index());
        let own_key = config.peers[config.node_index].public_key;
        if !is_complete && !is_single_replica {
            self.set_incomplete(true).await?;
        }
        let Some(identity) = state_identity.or(log_identity) else {
            if is_single_replica {
                return Err(Error::NotInitialized(config.data_dir.clone()));
            }
            self.record_disk_key(own_key).await?;
            if self.log.lock_index().get_last_log_id().is_some() {
                self.log
                    .write_records(vec![Record::Reset { purged: None }])
                    .await?;
            }
            return Ok(());
        };
        check_cluster_id(config, identity)?;
        self.check_disk_key(own_key)?;
        self.record_disk_key(own_key).await?;
        match log_identity {
            Some(log_identity) if log_identity == identity => Ok(()),
            Some(_) => Err(Error::IdentityMismatch(format!(
                "the log in {} and the applied state come from different initializations",
                config.data_dir.display()
            ))),
            None => {
                ensure_peers_can_repair(config, "the applied state has no log")?;
                Ok(self
                    .log
                    .write_records(vec![
                        Record::Reset { purged: None },
                        Record::Identity(identity),
                    ])
                    .await?)
            }
        }
    }

    pub async fn set_incomplete(&self, is_incomplete: bool) -> io::Result<()> {
        let gate = self.gate.clone();
        run_blocking(move || gate.update_record(|record| record.is_incomplete = is_incomplete))
            .await
    }

    /// Fences and votes name a key, so under another key a disk would escape them.
    fn check_disk_key(&self, own_key: PublicKey) -> Result<(), Error> {
        let is_own_disk = match self.gate.get_disk_key() {
            Some(disk_key) => disk_key == own_key,
            None => self.get_membership().is_none_or(|membership| {
                !membership.has_keys() || membership.find_node_id(&own_key).is_some()
            }),
        };
        match is_own_disk {
            true => Ok(()),
            false => Err(Error::IdentityMismatch(format!(
                "{} was written under another key than {}; a new key needs an empty data directory",
                self.directory.display(),
                hex::encode(own_key)
            ))),
        }
    }

    async fn record_disk_key(&self, key: PublicKey) -> io::Result<()> {
        let gate = self.gate.clone();
        run_blocking(move || gate.set_disk_key(key)).await
    }

    /// Returns the last membership in the log, committed or not.
    pub fn get_membership(&self) -> Option<Arc<Membership>> {
        let retained = self.log.lock_index().get_last_membership();
        retained.or_else(|| Some(self.applier.get_applied_state()?.get_membership()?.1))
    }

    /// Returns the last entry that is known to be committed. After a crash, it may not be applied yet.
    pub fn find_committed_log_id(&self, is_sole_voter: bool) -> Option<LogId> {
        let logged = self.log.lock_index().find_committed_log_id(is_sole_voter);
        logged.max(self.applier.get_applied_log_id())
    }

    /// Returns whether the applied state or the log has a term id.
    pub fn has_term_ids(&self) -> bool {
        self.applier.read_history(History::has_term_ids) || self.log.lock_index().has_begin_term()
    }

    /// Fails while the disk has no room for further commands.
    pub fn check_free_space(&self) -> Result<(), CallError> {
        if self.reserved_bytes == 0 {
            return Ok(());
        }
        let free_bytes = self.get_free_bytes()?;
        if free_bytes < self.reserved_bytes {
            return Err(CallError::Rejected(format!(
                "the disk has {free_bytes} bytes free, below its reserve of {}",
                self.reserved_bytes
            )));
        }
        Ok(())
    }

    /// Like [`Self::check_free_space`], but also fails while a snapshot is known not to fit.
    pub fn check_snapshot_space(&self) -> Result<(), CallError> {
        self.check_free_space()?;
        (self.snapshot_space).check_shortage(self.get_free_bytes()?, Instant::now())
    }

    /// Call it after the partial snapshot has been removed.
    pub fn record_snapshot_shortage(&self) -> io::Result<()> {
        (self.snapshot_space).record_shortage(self.get_free_bytes()?, Instant::now());
        Ok(())
    }

    /// Returns the free bytes above twice the reserve, where a gateway starts to reject its clients.
    pub fn get_spare_bytes(&self) -> u64 {
        (self.get_free_bytes()).map_or(0, |bytes| bytes.saturating_sub(2 * self.reserved_bytes))
    }

    /// Returns the free bytes above the reserve and a margin for entries that cannot be applied yet.
    pub fn get_part_room_bytes(&self) -> u64 {
        let kept_bytes = self.reserved_bytes + self.reserved_bytes.min(MAX_APPLY_BACKLOG_BYTES);
        (self.get_free_bytes()).map_or(0, |bytes| bytes.saturating_sub(kept_bytes))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    /// Empties the log unless it contains or directly follows the last applied entry.
    ///
    /// Applied entries are committed, so a log that ends before them or conflicts with them holds
    /// nothing of value.
    pub async fn align_log(&self) -> io::Result<()> {
        let applied = self.applier.get_applied_log_id();
        let is_aligned = {
            let index = self.log.lock_index();
            match applied {
                Some(applied) => index.get_log_id(applied.index) == Some(applied),
                None => index.metadata.purged.is_none(),
            }
        };
        if is_aligned {
            return Ok(());
        }
        let applier = self.applier.clone();
        run_blocking(move || applier.persist_state()).await?;
        self.log
            .write_records(vec![Record::Reset { purged: applied }])
            .await
    }
}

fn ensure_peers_can_repair(config: &ReplicaConfig, cause: &str) -> Result<(), Error> {
    if config.peers.len() == 1 {
        return Err(Error::Damaged(cause.to_owned()));
    }
    tracing::error!(
        cause,
        "the stored state is damaged; discarding the log and recovering from peers"
    );
    Ok(())
}

pub(crate) fn check_cluster_id(
    config: &ReplicaConfig,
    identity: ClusterIdentity,
) -> Result<(), Error> {
    if identity.cluster_id == config.cluster_id {
        return Ok(());
    }
    let [stored, configured] = [identity.cluster_id, config.cluster_id].map(hex::encode);
    Err(Error::IdentityMismatch(format!(
        "its cluster_id is {stored}, but the configuration has {configured}"
    )))
}
