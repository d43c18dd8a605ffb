//! What the boot gate keeps beside the log: the fences, whether the disk is known to lack data, the
//! public key that owns the disk, the proofs of stolen keys, the history of its memberships, and whether
//! it holds a fork.
//!
//! Each file holds a version byte, one value, and their CRC-32.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::SetOnce;

use crate::log::LogIndex;
use crate::membership::PublicKey;
use crate::membership_history::{MembershipHistory, MembershipSpan};
use crate::revoked_keys::TheftProof;

pub(crate) const GATE_FILE_NAME: &str = "gate";
pub(crate) const KEY_FILE_NAME: &str = "key";
pub(crate) const STOLEN_KEYS_FILE_NAME: &str = "stolen-keys";
const FORK_FILE_NAME: &str = "fork";
const UNCONFIRMED_FILE_NAME: &str = "unconfirmed-peers";
const MIN_TERM_FILE_NAME: &str = "min-term";
const MEMBERSHIPS_FILE_NAME: &str = "memberships";
/// Release 0.3.0 reads it before the log, and stops if it cannot decode it. No later release reads it.
const RELEASE_0_3_FILE_NAME: &str = "removed-learners";
const RELEASE_0_3_REFUSAL: &[u8] = b"The log has term ids, which release 0.3.0 cannot read.\n";
/// Holds the next value until its rename. It is preallocated, so that a full disk can store a fence.
pub(crate) const SPARE_FILE_NAME: &str = "spare";
const SPARE_BYTES: usize = 4096;
const FORMAT_VERSION: u8 = 1;

/// Declares that the disk of the replica with `key` is lost. That replica stores the fence only on a
/// disk that is empty or of another incarnation, so reporting it proves that it lacks the lost state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fence {
    pub incarnation: u128,
    pub key: PublicKey,
    /// Random per declaration.
    pub declaration_id: u128,
}

impl Fence {
    fn applies_to(&self, key: &PublicKey, incarnation: Option<u128>) -> bool {
        self.key == *key && incarnation.is_none_or(|incarnation| incarnation == self.incarnation)
    }
}

pub(crate) type Fences = BTreeSet<Fence>;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// Never shrinks.
    pub fences: Fences,
    /// The disk was found empty or damaged, and the replica has not passed the gate since.
    pub is_incomplete: bool,
}

/// The replica has led beside its cluster. A restore ends that.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ForkRecord {
    pub incarnation: u128,
    /// The peer that reported the cluster.
    pub peer_name: String,
}

pub(crate) struct GateRecord {
    directory: PathBuf,
    /// Held while the file is replaced.
    writer: Mutex<()>,
    /// Held while the spare file is in use.
    spare: Mutex<()>,
    durable: Mutex<Record>,
    /// The fences that their own replicas have reported since this one started.
    lifted_fences: Mutex<Fences>,
    disk_key: Mutex<Option<PublicKey>>,
    /// A restore keeps them.
    theft_proofs: Mutex<Vec<TheftProof>>,
    fork_record: Option<ForkRecord>,
    membership_history: Mutex<MembershipHistory>,
    has_unconfirmed_peers: AtomicBool,
    min_term: AtomicU64,
    is_release_0_3_excluded: AtomicBool,
    /// The first error that stops the replica.
    failure: SetOnce<String>,
}

impl GateRecord {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let record = read_value(&directory.join(GATE_FILE_NAME))?.unwrap_or_default();
        preallocate_spare(directory);
        Ok(Self {
            directory: directory.to_owned(),
            writer: Mutex::default(),
            spare: Mutex::default(),
            durable: Mutex::new(record),
            lifted_fences: Mutex::default(),
            disk_key: Mutex::new(read_value(&directory.join(KEY_FILE_NAME))?),
            theft_proofs: Mutex::new(
                read_value(&directory.join(STOLEN_KEYS_FILE_NAME))?.unwrap_or_default(),
            ),
            fork_record: read_value(&directory.join(FORK_FILE_NAME))?,
            // A gap only costs a removed replica its data directory, so damage need not stop this one.
            membership_history: Mutex::new(
                read_value(&directory.join(MEMBERSHIPS_FILE_NAME))
                    .inspect_err(
                        |error| tracing::error!(%error, "ignoring the recorded memberships"),
                    )
                    .unwrap_or_default()
                    .unwrap_or_default(),
            ),
            has_unconfirmed_peers: AtomicBool::new(
                read_value(&directory.join(UNCONFIRMED_FILE_NAME))?.unwrap_or_default(),
            ),
            min_term: AtomicU64::new(read_value(&directory.join(MIN_TERM_FILE_NAME))?.unwrap_or(0)),
            is_release_0_3_excluded: AtomicBool::new(false),
            failure: SetOnce::new(),
        })
    }

    /// Deletes the records in `directory`, even damaged ones, and opens it.
    pub fn reset(directory: &Path) -> io::Result<Self> {
        for name in [
            GATE_FILE_NAME,
            KEY_FILE_NAME,
            FORK_FILE_NAME,
            UNCONFIRMED_FILE_NAME,
            MIN_TERM_FILE_NAME,
            MEMBERSHIPS_FILE_NAME,
        ] {
            match fs::remove_file(directory.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        File::open(directory)?.sync_all()?;
        Self::open(directory)
    }

    /// Returns false if the record in `directory` says that the disk lacks data, or is unreadable.
    /// `log` decides only for a directory of a release before 0.3.0, which lacks one of the files.
    pub fn is_disk_complete(directory: &Path, log: &LogIndex) -> bool {
        let has_records = [GATE_FILE_NAME, KEY_FILE_NAME]
            .iter()
            .all(|name| directory.join(name).exists());
        log.metadata.identity.is_some()
            && (has_records || log.is_complete())
            && read_value::<Record>(&directory.join(GATE_FILE_NAME))
                .is_ok_and(|record| !record.unwrap_or_default().is_incomplete)
    }

    pub fn get_record(&self) -> Record {
        self.durable.lock().clone()
    }

    /// Blocks until the change is durable.
    pub fn update_record(&self, update: impl FnOnce(&mut Record)) -> io::Result<()> {
        let _writer = self.writer.lock();
        let mut record = self.get_record();
        update(&mut record);
        if record == *self.durable.lock() && self.directory.join(GATE_FILE_NAME).exists() {
            return Ok(());
        }
        self.write_value(GATE_FILE_NAME, &record)?;
        *self.durable.lock() = record;
        Ok(())
    }

    /// Returns the key that owns the disk. Release 0.2.0 did not record it.
    pub fn get_disk_key(&self) -> Option<PublicKey> {
        *self.disk_key.lock()
    }

    /// Blocks until the change is durable.
    pub fn set_disk_key(&self, key: PublicKey) -> io::Result<()> {
        if self.get_disk_key() != Some(key) {
            self.write_value(KEY_FILE_NAME, &key)?;
            *self.disk_key.lock() = Some(key);
        }
        Ok(())
    }

    pub fn get_theft_proofs(&self) -> Vec<TheftProof> {
        self.theft_proofs.lock().clone()
    }

    /// Blocks until `proofs` are durable.
    pub fn set_theft_proofs(&self, proofs: Vec<TheftProof>) -> io::Result<()> {
        self.write_value(STOLEN_KEYS_FILE_NAME, &proofs)?;
        *self.theft_proofs.lock() = proofs;
        Ok(())
    }

    /// Returns the record that was found at the start.
    pub fn get_fork_record(&self) -> Option<&ForkRecord> {
        self.fork_record.as_ref()
    }

    /// Returns whether a restore has listed other replicas, and no witness has reported since.
    /// A later edition than the restore knew may list their keys as stolen.
    pub fn has_unconfirmed_peers(&self) -> bool {
        self.has_unconfirmed_peers.load(Ordering::Relaxed)
    }

    /// Blocks until the change is durable.
    pub fn set_unconfirmed_peers(&self, has_unconfirmed_peers: bool) -> io::Result<()> {
        self.write_value(UNCONFIRMED_FILE_NAME, &has_unconfirmed_peers)?;
        (self.has_unconfirmed_peers).store(has_unconfirmed_peers, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the first term of the last incarnation that a declaration has begun, or 0.
    pub fn get_min_term(&self) -> u64 {
        self.min_term.load(Ordering::Relaxed)
    }

    /// Blocks until the change is durable.
    pub fn raise_min_term(&self, term: u64) -> io::Result<()> {
        let _writer = self.writer.lock();
        if term > self.get_min_term() {
            self.write_value(MIN_TERM_FILE_NAME, &term)?;
            self.min_term.store(term, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Blocks until `record` is durable.
    pub fn write_fork_record(&self, record: &ForkRecord) -> io::Result<()> {
        self.write_value(FORK_FILE_NAME, record)
    }

    /// It may be ahead of the applied state, or lack its membership.
    pub fn get_membership_history(&self) -> MembershipHistory {
        self.membership_history.lock().clone()
    }

    /// Blocks. A write that fails before its rename leaves at most a gap, and the next one fills that.
    pub fn add_membership_spans(&self, spans: &[MembershipSpan]) {
        if spans.is_empty() {
            return;
        }
        let _writer = self.writer.lock();
        let mut history = self.get_membership_history();
        spans.iter().for_each(|span| history.push_span(*span));
        if let Err(error) = self.write_value(MEMBERSHIPS_FILE_NAME, &history) {
            tracing::error!(%error, "cannot record the memberships in the data directory");
        }
        *self.membership_history.lock() = history;
    }

    /// Blocks until release 0.3.0 refuses this directory, even after a power loss.
    pub fn exclude_release_0_3(&self) -> io::Result<()> {
        if !self.is_release_0_3_excluded.load(Ordering::Relaxed) {
            match fs::read(self.directory.join(RELEASE_0_3_FILE_NAME)) {
                // The process that renamed the file may have died before its sync.
                Ok(bytes) if bytes == RELEASE_0_3_REFUSAL => {
                    File::open(&self.directory)?.sync_all()?
                }
                _ => self.replace_file(RELEASE_0_3_FILE_NAME, RELEASE_0_3_REFUSAL)?,
            }
            self.is_release_0_3_excluded.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Nothing but probes passes between this replica and a fenced one. A fence applies only within
    /// its incarnation, or to all if `incarnation` is not known.
    pub fn is_fenced(&self, key: &PublicKey, incarnation: Option<u128>) -> bool {
        self.has_other_fence(key, incarnation, &self.lifted_fences.lock())
    }

    /// Like `is_fenced`, with exactly `lifted_fences` lifted.
    pub fn has_other_fence(
        &self,
        key: &PublicKey,
        incarnation: Option<u128>,
        lifted_fences: &Fences,
    ) -> bool {
        (self.durable.lock().fences.iter())
            .any(|fence| fence.applies_to(key, incarnation) && !lifted_fences.contains(fence))
    }

    /// `fences` are those that the replica with `key` and `incarnation` holds.
    pub fn lift_fences(&self, key: &PublicKey, incarnation: Option<u128>, fences: &Fences) {
        let own_fences = fences
            .iter()
            .filter(|fence| fence.applies_to(key, incarnation));
        self.lifted_fences.lock().extend(own_fences);
    }

    pub async fn wait_for_failure(&self) -> io::Error {
        io::Error::other(self.failure.wait().await.clone())
    }

    fn record_failure(&self, file_name: &str, error: io::Error) -> io::Error {
        let path = self.directory.join(file_name);
        let _ = (self.failure).set(format!("cannot replace {}: {error}", path.display()));
        error
    }

    fn write_value(&self, file_name: &str, value: &impl BorshSerialize) -> io::Result<()> {
        let mut bytes = borsh::to_vec(&(FORMAT_VERSION, value))?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        self.replace_file(file_name, &bytes)
    }

    /// An error after the rename stops the replica, whose next start may read a value that it lacks now.
    fn replace_file(&self, file_name: &str, bytes: &[u8]) -> io::Result<()> {
        // Opened first, so that a lack of file descriptors changes nothing.
        let directory = File::open(&self.directory)?;
        let _spare = self.spare.lock();
        let mut file = open_spare(&self.directory)?;
        file.write_all(bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        match fs::rename(
            self.directory.join(SPARE_FILE_NAME),
            self.directory.join(file_name),
        ) {
            Ok(()) => directory.sync_all(),
            // Only with EIO may a failed rename have taken place.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Err(error),
            Err(error) => return Err(error),
        }
        .map_err(|error| self.record_failure(file_name, error))?;
        preallocate_spare(&self.directory);
        Ok(())
    }
}

/// Keeps the blocks that the file has.
fn open_spare(directory: &Path) -> io::Result<File> {
    (File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600))
    .open(directory.join(SPARE_FILE_NAME))
}

/// After a failure, the next write needs free space, and reports its own error.
fn preallocate_spare(directory: &Path) {
    if let Err(error) = open_spare(directory).and_then(|mut file| file.write_all(&[0; SPARE_BYTES]))
    {
        tracing::warn!(%error, "cannot preallocate {}", directory.join(SPARE_FILE_NAME).display());
    }
}

fn read_value<T: BorshDeserialize>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => match bytes?.split_last_chunk() {
            Some((content @ [FORMAT_VERSION, fields @ ..], checksum))
                if *checksum == crc32fast::hash(content).to_le_bytes() =>
            {
                borsh::from_slice(fields).map(Some)
            }
            _ => Err(io::Error::other(format!(
                "{} is damaged, or has a format version other than {FORMAT_VERSION}",
                path.display()
            ))),
        },
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn each_fence_is_written_into_preallocated_blocks() {
        let directory = tempfile::TempDir::new().unwrap();
        let gate = GateRecord::open(directory.path()).unwrap();
        let read_metadata = |name| fs::metadata(directory.path().join(name)).unwrap();
        for declaration_id in 0..3 {
            let spare = read_metadata(SPARE_FILE_NAME);
            let fence = Fence {
                incarnation: 1,
                key: [2; 32],
                declaration_id,
            };
            gate.update_record(|record| record.fences.extend([fence]))
                .unwrap();
            let stored = read_metadata(GATE_FILE_NAME);
            assert_eq!(stored.ino(), spare.ino());
            assert!(stored.len() <= spare.len());
        }
        let reopened = GateRecord::open(directory.path()).unwrap();
        assert_eq!(reopened.get_record().fences.len(), 3);
    }
}
