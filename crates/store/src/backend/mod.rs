//! The ordered key-value interface under the store: on disk for gateways, in memory for simulation.

mod changes;
#[cfg(test)]
mod crash_tests;
mod disk;
mod engine;
mod generation;
mod id_filter;
mod index_files;
mod index_journal;
mod live_values;
mod locator_page;
mod memory;
#[cfg(test)]
mod persist_tests;
mod reclamation;
#[cfg(test)]
mod reclamation_tests;
mod scrub;
#[cfg(test)]
mod tests;
mod value_log;
mod version_1;
mod write_buffer;

use std::{io, iter::Rev, ops::Range, path::Path, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use foldhash::HashMap;
use itertools::Either;
use rustix::io::Errno;

pub use disk::DiskBackend;
pub(crate) use disk::{DamageReporter, DiskView};
pub(crate) use generation::Generation;
pub(crate) use index_files::list_directory;
pub use memory::MemoryBackend;
pub use scrub::{ScrubStep, Scrubber};
pub(crate) use value_log::StoredRecord;

use crate::{keys::Key, segments::SegmentStore};

/// `None` deletes the key.
pub type WriteBatch = HashMap<Key, Option<Bytes>>;
pub type Entries = Box<dyn Iterator<Item = io::Result<(Key, Bytes)>>>;

#[derive(Clone, Copy)]
pub enum Order {
    Ascending,
    Descending,
}

impl Order {
    fn arrange<I: DoubleEndedIterator>(self, ascending: I) -> Either<I, Rev<I>> {
        match self {
            Self::Ascending => Either::Left(ascending),
            Self::Descending => Either::Right(ascending.rev()),
        }
    }
}

pub trait Backend: Send + Sync + 'static {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;
    /// Reads no disk, and may err only towards true. `key` is of `Table::RequestId`.
    fn may_contain_id(&self, key: &[u8]) -> bool;
    fn scan(&self, range: Range<Key>, order: Order) -> Entries;

    /// Ascending, in the state after some earlier batch. Unlike `scan`, it does not read the write buffer.
    fn scan_flushed(&self, range: Range<Key>) -> Entries {
        self.scan(range, Order::Ascending)
    }
    /// Atomic, and not yet durable on return.
    fn write(&self, batch: WriteBatch) -> io::Result<()>;
    /// Makes all earlier writes durable. The default is for a backend in memory.
    fn persist(&self) -> io::Result<()> {
        Ok(())
    }
    /// Verifies the first stored requests from about `sequence` on, and reports no damage. Returns
    /// `None` after the last.
    fn verify_values(&self, _sequence: u64) -> io::Result<Option<ScrubStep>> {
        Ok(None)
    }
    /// `None` for a store that has only tables.
    fn get_segments(&self) -> Option<&Arc<SegmentStore>> {
        None
    }
}

impl dyn Backend {
    pub(crate) fn read<T: BorshDeserialize>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key)?
            .map(|value| borsh::from_slice(&value))
            .transpose()
    }
}

pub(crate) fn create_corruption_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("the gateway store is corrupt: {cause}"),
    )
}

/// Whether the process lacks a resource. Any other failure of a read, such as EIO, is damage.
pub(crate) fn is_transient(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)
    )
}

pub(crate) fn convert_file_error(path: &Path, error: io::Error) -> io::Error {
    match is_transient(&error) {
        true => error,
        false => create_corruption_error(format_args!("{}: {error}", path.display())),
    }
}
