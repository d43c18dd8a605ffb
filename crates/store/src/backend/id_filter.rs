//! A Bloom filter of the request ids in the index, so that `apply` accepts a new request without
//! reading the index. Such a read visits each level, and waits while the index syncs its manifest,
//! deletes tables or frees a memtable (journal/decisions/store-cpu.md).
//!
//! The filter is not stored. A thread fills it from a scan, and until then it excludes no id.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    thread::{self, JoinHandle},
};

use crate::keys::Table;

const MIN_BYTES: usize = 1 << 20;
/// Bounds the memory (D3). With 100 million ids, about 1% of the new ones pass the filter.
const MAX_BYTES: usize = 128 << 20;
/// A filter starts with this size for each id, and is full at half of it.
const BYTES_PER_ID: usize = 3;
/// With more ids, most new ones would pass, so the scan is not worth its time.
const MAX_ID_COUNT: usize = 4 * MAX_BYTES;
const BITS_SET_PER_ID: usize = 5;

pub(super) struct IdFilter {
    bits: Arc<Bits>,
    /// How many more insertions the filter was sized for. Deleted ids keep their bits.
    spare_count: AtomicUsize,
    scanner: Option<JoinHandle<()>>,
}

/// All bits of an id are in one word, so each operation has one cache miss.
struct Bits {
    words: Box<[AtomicU64]>,
    is_complete: AtomicBool,
    is_dropped: AtomicBool,
}

pub(super) fn is_id_key(key: &[u8]) -> bool {
    key.first() == Some(&(Table::RequestId as u8))
}

impl IdFilter {
    /// `stored_keys` yields about `id_count` keys. The caller inserts each key that it does not yield.
    pub(super) fn start<K: AsRef<[u8]>>(
        id_count: usize,
        stored_keys: impl Iterator<Item = io::Result<K>> + Send + 'static,
    ) -> io::Result<Self> {
        let size_bytes = (id_count * BYTES_PER_ID).max(MIN_BYTES);
        let word_count = size_bytes.min(MAX_BYTES) / size_of::<u64>();
        let bits = Arc::new(Bits {
            words: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
            is_complete: AtomicBool::new(false),
            is_dropped: AtomicBool::new(false),
        });
        let spawn_scanner = || {
            let bits = bits.clone();
            let builder = thread::Builder::new().name("store-filter".to_owned());
            builder.spawn(move || bits.fill(stored_keys))
        };
        Ok(Self {
            scanner: (id_count <= MAX_ID_COUNT).then(spawn_scanner).transpose()?,
            spare_count: AtomicUsize::new(size_bytes / BYTES_PER_ID),
            bits,
        })
    }

    /// Returns false only if `key` was neither scanned nor inserted.
    pub(super) fn may_contain(&self, key: &[u8]) -> bool {
        let (word, mask) = self.bits.locate_key(key);
        !self.bits.is_complete.load(Ordering::Acquire)
            || word.load(Ordering::Relaxed) & mask == mask
    }

    /// Only one thread may call it.
    pub(super) fn insert_key(&self, key: &[u8]) {
        self.bits.insert_key(key);
        let spare_count = self.spare_count.load(Ordering::Relaxed).saturating_sub(1);
        self.spare_count.store(spare_count, Ordering::Relaxed);
    }

    pub(super) fn is_full(&self) -> bool {
        self.spare_count.load(Ordering::Relaxed) == 0
    }

    #[cfg(test)]
    pub(super) fn wait_for_scan(&self) {
        while !self.scanner.as_ref().is_none_or(JoinHandle::is_finished) {
            thread::sleep(std::time::Duration::from_millis(1));
        }
    }
}

impl Drop for IdFilter {
    fn drop(&mut self) {
        self.bits.is_dropped.store(true, Ordering::Relaxed);
        drop(self.scanner.take().map(JoinHandle::join));
    }
}

impl Bits {
    fn fill<K: AsRef<[u8]>>(&self, keys: impl Iterator<Item = io::Result<K>>) {
        for key in keys {
            match key {
                _ if self.is_dropped.load(Ordering::Relaxed) => return,
                Ok(key) => self.insert_key(key.as_ref()),
                // Look-ups then read the index, and report any damage.
                Err(error) => return tracing::warn!(%error, "cannot scan the request ids"),
            }
        }
        self.is_complete.store(true, Ordering::Release);
    }

    fn insert_key(&self, key: &[u8]) {
        let (word, mask) = self.locate_key(key);
        word.fetch_or(mask, Ordering::Relaxed);
    }

    /// Ids are random or hashes, so they are not hashed again. Their leading bytes select the word,
    /// which makes the scan sequential. A client that searches for colliding ids gains only a read.
    fn locate_key(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let id = (key[1..].iter()).fold(0, |id: u128, &byte| id << 8 | u128::from(byte));
        let word_index = ((id >> 64) * self.words.len() as u128) >> 64;
        let mask = (0..BITS_SET_PER_ID).fold(0, |mask, index| mask | 1 << (id >> (6 * index) & 63));
        (&self.words[word_index as usize], mask)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::keys::Key;

    fn draw_keys(seed: u64, count: usize) -> impl Iterator<Item = Key> + Send {
        let mut rng = StdRng::seed_from_u64(seed);
        (0..count).map(move |_| Table::RequestId.build_key(&rng.random::<[u8; 16]>()))
    }

    #[test]
    fn full_filter_keeps_every_id_and_excludes_most_others() {
        const ID_COUNT: usize = MIN_BYTES / BYTES_PER_ID;
        let filter = IdFilter::start(ID_COUNT, draw_keys(1, ID_COUNT).map(Ok)).unwrap();
        for key in draw_keys(2, ID_COUNT) {
            assert!(!filter.is_full());
            filter.insert_key(&key);
        }
        assert!(filter.is_full());
        filter.wait_for_scan();
        let mut keys = draw_keys(1, ID_COUNT).chain(draw_keys(2, ID_COUNT));
        assert!(keys.all(|key| filter.may_contain(&key)));
        let passed_keys = draw_keys(3, 100_000).filter(|key| filter.may_contain(key));
        assert!(passed_keys.count() < 1500);
    }

    #[test]
    fn filter_excludes_nothing_during_its_scan_or_after_a_failed_one() {
        let (sender, stored_keys) = mpsc::channel::<io::Result<Key>>();
        let filter = IdFilter::start(1, stored_keys.into_iter()).unwrap();
        assert!(draw_keys(1, 100).all(|key| filter.may_contain(&key)));
        sender.send(Err(io::Error::other("bad block"))).unwrap();
        drop(sender);
        filter.wait_for_scan();
        assert!(draw_keys(1, 100).all(|key| filter.may_contain(&key)));
    }
}
