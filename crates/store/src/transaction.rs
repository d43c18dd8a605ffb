//! The writes of one batch of commands, visible to the later commands of that batch.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    backend::{Backend, WriteBatch, create_corruption_error},
    keys::{Key, encode_value, get_prefix_range},
};

pub(crate) struct Transaction<'a> {
    backend: &'a dyn Backend,
    writes: WriteBatch,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(backend: &'a dyn Backend) -> Self {
        Self {
            backend,
            writes: WriteBatch::new(),
        }
    }

    pub(crate) fn contains(&self, key: &Key) -> io::Result<bool> {
        Ok(self.get(key)?.is_some())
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
        for entry in self.backend.scan(range.clone()) {
            let (key, value) = entry?;
            entries.insert(key, Some(value));
        }
        entries.extend(
            self.writes
                .range(range)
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
        let value = encode_value(value);
        let size_bytes = value.len() as u64;
        self.writes.insert(key, Some(value));
        size_bytes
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
