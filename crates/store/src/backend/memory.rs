//! A backend without a disk.

use std::{collections::BTreeMap, io, ops::Range, sync::RwLock};

use bytes::Bytes;

use super::{Backend, Entries, Order, WriteBatch};
use crate::keys::Key;

#[derive(Default)]
pub struct MemoryBackend(RwLock<BTreeMap<Key, Bytes>>);

impl Backend for MemoryBackend {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self
            .0
            .read()
            .expect("lock is not poisoned")
            .get(key)
            .cloned())
    }

    fn scan(&self, range: Range<Key>, order: Order) -> Entries {
        let map = self.0.read().expect("lock is not poisoned");
        let entries: Vec<_> = map
            .range(range)
            .map(|(key, value)| Ok((key.clone(), value.clone())))
            .collect();
        Box::new(order.arrange(entries.into_iter()))
    }

    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        let mut map = self.0.write().expect("lock is not poisoned");
        for (key, value) in batch {
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
        Ok(())
    }
}
