//! What the boot gate keeps beside the log: the fences, and whether the disk is known to lack data.
//!
//! The file holds a version byte, a [`Record`] and their CRC-32.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::membership::PublicKey;

pub(crate) const GATE_FILE_NAME: &str = "gate";
const FORMAT_VERSION: u8 = 1;

/// Declares that the disk of the replica with `key` is lost. That replica stores the fence only on an
/// empty disk, so reporting it proves that the replica has discarded its old state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fence {
    pub incarnation: u128,
    pub key: PublicKey,
    /// Random per declaration.
    pub declaration_id: u128,
}

pub(crate) type Fences = BTreeSet<Fence>;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// Never shrinks.
    pub fences: Fences,
    /// The disk was found empty or damaged, and the replica has not passed the gate since.
    pub is_incomplete: bool,
}

pub(crate) struct GateRecord {
    directory: PathBuf,
    /// Held while the file is replaced.
    writer: Mutex<()>,
    durable: Mutex<Record>,
    /// The fences that their own replicas have reported since this one started.
    lifted_fences: Mutex<Fences>,
}

impl GateRecord {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(GATE_FILE_NAME);
        let record = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Record::default(),
            bytes => match bytes?.split_last_chunk() {
                Some((content @ [FORMAT_VERSION, fields @ ..], checksum))
                    if *checksum == crc32fast::hash(content).to_le_bytes() =>
                {
                    borsh::from_slice(fields)?
                }
                _ => {
                    return Err(io::Error::other(format!(
                        "{} is damaged, or has a format version other than {FORMAT_VERSION}",
                        path.display()
                    )));
                }
            },
        };
        Ok(Self {
            directory: directory.to_owned(),
            writer: Mutex::default(),
            durable: Mutex::new(record),
            lifted_fences: Mutex::default(),
        })
    }

    pub fn get_record(&self) -> Record {
        self.durable.lock().clone()
    }

    /// Blocks until the change is durable.
    pub fn update_record(&self, update: impl FnOnce(&mut Record)) -> io::Result<()> {
        let _writer = self.writer.lock();
        let mut record = self.get_record();
        update(&mut record);
        if record == *self.durable.lock() {
            return Ok(());
        }
        let mut bytes = borsh::to_vec(&(FORMAT_VERSION, &record))?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.directory.join(GATE_FILE_NAME))?;
        File::open(&self.directory)?.sync_all()?;
        *self.durable.lock() = record;
        Ok(())
    }

    /// Nothing but probes passes between this replica and a fenced one.
    pub fn is_fenced(&self, key: &PublicKey) -> bool {
        let is_in_force =
            |fence: &Fence| fence.key == *key && !self.lifted_fences.lock().contains(fence);
        self.durable.lock().fences.iter().any(is_in_force)
    }

    /// `fences` are those that the replica with `key` holds.
    pub fn lift_fences(&self, key: &PublicKey, fences: &Fences) {
        (self.lifted_fences.lock()).extend(fences.iter().filter(|fence| fence.key == *key));
    }
}
