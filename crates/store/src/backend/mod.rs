//! The ordered key-value interface under the store: on disk for gateways, in memory for simulation.

mod disk;
mod memory;
mod write_buffer;

use std::{collections::BTreeMap, io, ops::Range};

use borsh::BorshDeserialize;
use bytes::Bytes;

pub use disk::DiskBackend;
pub(crate) use disk::DiskView;
pub use memory::MemoryBackend;

use crate::keys::Key;

/// `None` deletes the key.
pub type WriteBatch = BTreeMap<Key, Option<Bytes>>;
pub type Entries = Box<dyn DoubleEndedIterator<Item = io::Result<(Key, Bytes)>>>;

pub trait Backend: Send + Sync + 'static {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;
    fn scan(&self, range: Range<Key>) -> Entries;
    /// Atomic, and not yet durable on return.
    fn write(&self, batch: WriteBatch) -> io::Result<()>;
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
