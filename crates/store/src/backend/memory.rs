//! A backend without a disk.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        RwLock,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;

use super::{Backend, Entries, Order, WriteBatch};
use crate::{Store, keys::Key};

#[derive(Default)]
pub struct MemoryBackend {
    entries: RwLock<BTreeMap<Key, Bytes>>,
    is_failing: AtomicBool,
}

impl Store<MemoryBackend> {
    /// Makes each later point read fail, as on a faulty disk.
    pub fn fail_reads(&self) {
        self.backend.is_failing.store(true, Ordering::Relaxed);
    }
}

impl Backend for MemoryBackend {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if self.is_failing.load(Ordering::Relaxed) {
            return Err(io::Error::other("injected read error"));
        }
        Ok(self
            .entries
            .read()
            .expect("lock is not poisoned")
            .get(key)
            .cloned())
    }

    fn may_contain_id(&self, key: &[u8]) -> bool {
        !matches!(self.get(key), Ok(None))
    }

    fn scan(&self, range: Range<Key>, order: Order) -> Entries {
        let map = self.entries.read().expect("lock is not poisoned");
        let entries: Vec<_> = map
            .range(range)
            .map(|(key, value)| Ok((key.clone(), value.clone())))
            .collect();
        Box::new(order.arrange(entries.into_iter()))
    }

    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        let mut map = self.entries.write().expect("lock is not poisoned");
        for (key, value) in batch {
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
        Ok(())
    }
}
