//! The writes of one batch of commands, visible to the later commands of that batch.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes, BytesMut};

use crate::{
    backend::{Backend, Order, WriteBatch, create_corruption_error},
    keys::{Key, get_prefix_range},
};

/// Estimates for `Transaction::reserve`.
const WRITES_PER_COMMAND: usize = 4;
const CHECKPOINT_BYTES: usize = 256;

pub(crate) struct Transaction<'a> {
    backend: &'a dyn Backend,
    writes: WriteBatch,
    /// Values share allocations, because another thread frees them, which is slow for small blocks.
    value_arena: BytesMut,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(backend: &'a dyn Backend) -> Self {
        Self {
            backend,
            writes: WriteBatch::default(),
            value_arena: BytesMut::new(),
        }
    }

    /// Allocates room for the writes of `command_count` commands that have `command_bytes` in all.
    pub(crate) fn reserve(&mut self, command_count: usize, command_bytes: usize) {
        self.writes.reserve(command_count * WRITES_PER_COMMAND + 2);
        self.value_arena.reserve(command_bytes + CHECKPOINT_BYTES);
    }

    pub(crate) fn contains(&self, key: &Key) -> io::Result<bool> {
        Ok(self.get(key)?.is_some())
    }

    pub(crate) fn is_changed(&self, key: &Key) -> bool {
        self.writes.contains_key(key)
    }

    pub(crate) fn read<T: BorshDeserialize>(&self, key: &Key) -> io::Result<Option<T>> {
        self.get(key)?
            .map(|value| borsh::from_slice(&value))
            .transpose()
    }

    pub(crate) fn read_required<T: BorshDeserialize>(&self, key: &Key) -> io::Result<T> {
        self.read(key)?
            .ok_or_else(|| create_corruption_error(format_args!("key {key:02x?} is missing")))
    }

    /// Reads every value under `prefix` into memory, so it suits small tables only.
    pub(crate) fn read_prefix<T: BorshDeserialize>(&self, prefix: Key) -> io::Result<Vec<T>> {
        let range = get_prefix_range(prefix);
        let mut entries = BTreeMap::new();
        for entry in self.backend.scan(range.clone(), Order::Ascending) {
            let (key, value) = entry?;
            entries.insert(key, Some(value));
        }
        entries.extend(
            self.writes
                .iter()
                .filter(|(key, _)| range.contains(key))
                .map(|(key, value)| (key.clone(), value.clone())),
        );
        entries
            .values()
            .flatten()
            .map(|value| borsh::from_slice(value))
            .collect()
    }

    /// Returns the stored size of the value.
    pub(crate) fn put(&mut self, key: Key, value: &impl BorshSerialize) -> u64 {
        let size_bytes = borsh::object_length(value).expect("no field reaches 4 GiB");
        if self.value_arena.capacity() < size_bytes {
            self.value_arena = BytesMut::with_capacity(size_bytes);
        }
        (value.serialize(&mut (&mut self.value_arena).writer())).expect("no field reaches 4 GiB");
        self.writes
            .insert(key, Some(self.value_arena.split().freeze()));
        size_bytes as u64
    }

    pub(crate) fn delete(&mut self, key: Key) {
        self.writes.insert(key, None);
    }

    pub(crate) fn commit(self) -> io::Result<()> {
        self.backend.write(self.writes)
    }

    fn get(&self, key: &Key) -> io::Result<Option<Bytes>> {
        match self.writes.get(key) {
            Some(value) => Ok(value.clone()),
            None => self.backend.get(key),
        }
    }
}
