//! Collects writes in memory and passes them to the storage engine on a background thread.
//!
//! The engine syncs the values of each batch, which `apply` need not wait for: the replicated log
//! already holds every write. Most pending marks and checkpoints are deleted again before they
//! leave the buffer.

use std::{
    cmp::Ordering,
    collections::hash_map::Entry,
    io, mem,
    ops::Range,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMapExt;
use itertools::{EitherOrBoth, Itertools};

use super::{
    Entries, Order, WriteBatch,
    changes::{is_release, sort_changes},
    locator_page::PAGED_TABLES,
};
use crate::keys::{Key, is_single_use};

const FLUSH_DELAY: Duration = Duration::from_millis(200);
/// An empty batch lets an idle engine free space and report a failure.
const IDLE_FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// Past this size, a flush starts at once, so that it ends before the buffer is full.
const FLUSH_THRESHOLD_BYTES: usize = MAX_BUFFERED_BYTES / 8;
/// Past this size, a writer waits for the engine.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

/// Writes a batch to the engine atomically.
type Commit = Box<dyn FnMut(&WriteBatch) -> io::Result<()> + Send>;

/// Oldest first. Most views are never read, so only a scan sorts them.
pub(super) type Changes = Vec<(Key, Option<Bytes>)>;

pub(super) struct WriteBuffer {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    /// Held for a whole flush, so that batches reach the engine in order.
    commit: Mutex<Commit>,
}

#[derive(Default)]
struct State {
    active: WriteBatch,
    active_bytes: usize,
    /// Readable until the engine has it, and forever if the engine fails.
    flushing: Arc<WriteBatch>,
    failure: Option<String>,
    is_stopping: bool,
}

impl WriteBuffer {
    pub(super) fn start(
        commit: impl FnMut(&WriteBatch) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            state: Mutex::default(),
            changed: Condvar::new(),
            commit: Mutex::new(Box::new(commit)),
        });
        let builder = thread::Builder::new().name("store-writer".to_owned());
        let thread = builder.spawn({
            let shared = shared.clone();
            move || shared.flush_periodically()
        })?;
        Ok(Self {
            shared,
            thread: Some(thread),
        })
    }

    /// Returns `None` if the engine has the latest value, and `Some(None)` for a deleted key.
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let state = self.shared.lock_state();
        (state.active.get(key).or_else(|| state.flushing.get(key))).cloned()
    }

    /// Returns the changes in `range` that the engine may lack.
    pub(super) fn copy_changes(&self, range: &Range<Key>) -> Changes {
        // Most entries are of other tables, which their first byte shows.
        let tables = range.start[0]..=range.end[0];
        let has_values = (PAGED_TABLES.iter()).any(|table| tables.contains(&(*table as u8)));
        let state = self.shared.lock_state();
        (state.flushing.iter().chain(&state.active))
            .filter(|(key, _)| {
                tables.contains(&key[0]) && range.contains(key) || has_values && is_release(key)
            })
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect()
    }

    /// Fails if an earlier flush has failed.
    pub(super) fn write(&self, batch: WriteBatch) -> io::Result<()> {
        let mut state = self.shared.lock_state();
        state.check_failure()?;
        let was_empty = state.active.is_empty();
        for (key, value) in batch {
            state.record_change(key, value);
        }
        if was_empty || state.active_bytes >= FLUSH_THRESHOLD_BYTES {
            self.shared.changed.notify_one();
        }
        let is_full = state.active_bytes > MAX_BUFFERED_BYTES;
        drop(state);
        if is_full { self.flush() } else { Ok(()) }
    }

    /// Returns once the engine has all earlier writes.
    pub(super) fn flush(&self) -> io::Result<()> {
        self.shared.flush()
    }
}

/// Applies the `changes` in `range` to `entries`, which are sorted in `order`.
pub(super) fn overlay_changes(
    changes: Changes,
    range: &Range<Key>,
    entries: impl Iterator<Item = io::Result<(Key, Bytes)>> + 'static,
    order: Order,
) -> Entries {
    let mut sorted_changes = sort_changes(changes.into_iter());
    sorted_changes.retain(|(key, _)| range.contains(key));
    let merged = (order.arrange(sorted_changes.into_iter())).merge_join_by(
        entries,
        move |(changed_key, _), entry| match (entry, order) {
            (Ok((key, _)), Order::Ascending) => changed_key.cmp(key),
            (Ok((key, _)), Order::Descending) => key.cmp(changed_key),
            (Err(_), _) => Ordering::Greater,
        },
    );
    Box::new(merged.filter_map(|item| match item {
        EitherOrBoth::Left((key, value)) | EitherOrBoth::Both((key, value), _) => {
            value.map(|value| Ok((key, value)))
        }
        EitherOrBoth::Right(entry) => Some(entry),
    }))
}

impl Drop for WriteBuffer {
    fn drop(&mut self) {
        self.shared.lock_state().is_stopping = true;
        self.shared.changed.notify_one();
        drop(self.thread.take().map(JoinHandle::join));
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("lock is not poisoned")
    }

    fn flush_periodically(&self) {
        loop {
            let is_idle = |state: &mut State| state.active.is_empty() && !state.is_stopping;
            let (state, _) =
                (self
                    .changed
                    .wait_timeout_while(self.lock_state(), IDLE_FLUSH_INTERVAL, is_idle))
                .expect("lock is not poisoned");
            let (state, _) = (self.changed)
                .wait_timeout_while(state, FLUSH_DELAY, |state| {
                    !state.is_stopping && state.active_bytes < FLUSH_THRESHOLD_BYTES
                })
                .expect("lock is not poisoned");
            let is_stopping = state.is_stopping;
            drop(state);
            if self.flush().is_err() || is_stopping {
                return;
            }
        }
    }

    fn flush(&self) -> io::Result<()> {
        let mut commit = self.commit.lock().expect("lock is not poisoned");
        let mut state = self.lock_state();
        state.check_failure()?;
        let next = WriteBatch::with_capacity(state.active.len());
        let changes = Arc::new(mem::replace(&mut state.active, next));
        state.active_bytes = 0;
        state.flushing = changes.clone();
        drop(state);
        let result = commit(&changes);
        let mut state = self.lock_state();
        match &result {
            Ok(()) => state.flushing = Arc::default(),
            Err(error) => state.failure = Some(error.to_string()),
        }
        // Freeing `changes` takes milliseconds.
        drop(state);
        result
    }
}

impl State {
    fn check_failure(&self) -> io::Result<()> {
        (self.failure.as_deref()).map_or(Ok(()), |cause| Err(io::Error::other(cause)))
    }

    fn record_change(&mut self, key: Key, value: Option<Bytes>) {
        self.active_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        let is_cancellation = value.is_none() && is_single_use(&key);
        match self.active.entry(key) {
            Entry::Occupied(entry) if is_cancellation && entry.get().is_some() => {
                entry.remove();
            }
            entry => drop(entry.insert_entry(value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::keys::Table;

    fn create_batch(key: &Key, value: Option<&'static [u8]>) -> WriteBatch {
        WriteBatch::from_iter([(key.clone(), value.map(Bytes::from_static))])
    }

    #[test]
    fn reads_and_writes_proceed_while_the_engine_is_blocked() {
        let (batch_sender, batches) = mpsc::channel();
        let (release_sender, release) = mpsc::channel::<()>();
        let buffer = WriteBuffer::start(move |batch| {
            if !batch.is_empty() {
                batch_sender.send(batch.clone()).unwrap();
                let _ = release.recv();
            }
            Ok(())
        })
        .unwrap();
        let [first, second] = [1, 2].map(|sequence| Table::Pending.build_sequence_key(sequence));
        let token = Table::Token.get_prefix();

        buffer.write(create_batch(&first, Some(b"a"))).unwrap();
        assert_eq!(batches.recv().unwrap(), create_batch(&first, Some(b"a")));
        assert_eq!(buffer.get(&first), Some(Some(Bytes::from_static(b"a"))));
        for key in [&second, &token] {
            buffer.write(create_batch(key, Some(b"b"))).unwrap();
        }
        for key in [&first, &second, &token] {
            buffer.write(create_batch(key, None)).unwrap();
        }
        assert_eq!(buffer.get(&first), Some(None));

        drop((release_sender, buffer));
        // The engine may hold an older `token`, but it has never seen `second`.
        assert_eq!(
            batches.recv().unwrap(),
            WriteBatch::from_iter([(first, None), (token, None)])
        );
    }

    #[test]
    fn failed_flush_stays_readable_and_fails_later_writes() {
        let buffer = WriteBuffer::start(|_| Err(io::Error::other("disk full"))).unwrap();
        let key = Table::Token.get_prefix();
        buffer.write(create_batch(&key, Some(b"a"))).unwrap();
        assert!(buffer.flush().is_err());
        assert_eq!(buffer.get(&key), Some(Some(Bytes::from_static(b"a"))));
        let error = buffer.write(create_batch(&key, None)).unwrap_err();
        assert_eq!(error.to_string(), "disk full");
    }
}
