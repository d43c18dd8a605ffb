//! The durable Raft log: checksummed records in preallocated segment files, with group commit.
//!
//! A record is visible to readers when it is submitted, and records become durable in submission
//! order. Every crash therefore leaves a state that the log had earlier.

mod index;
mod pool;
mod raft_storage;
mod recovery;
mod segment;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{oneshot, watch};

pub(crate) use self::index::LogIndex;
use self::index::Slot;
use self::pool::SegmentPool;
pub(crate) use self::segment::Record;
use self::writer::Writer;
use crate::applier::AppliedState;
use crate::blocking::run_blocking;
use crate::gate::{LogPosition, Marker};
use crate::gate_record::GateRecord;
use crate::stall_timer::StallTimer;
use crate::storage::DirectoryLock;
use crate::types::Entry;

/// A batch of entries for a peer ends with the entry that reaches this size.
pub(crate) const ENTRY_BATCH_BYTES: u64 = 1 << 20;

/// Past this size, an append waits for the disk. That bounds the memory of a leader with a
/// blocked disk, whose followers commit without it.
const MAX_QUEUED_BYTES: u64 = 128 << 20;

type FlushCallback = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
struct WriteQueue {
    records: Vec<Record>,
    callbacks: Vec<FlushCallback>,
    entry_bytes: u64,
    is_flushing: bool,
}

struct SharedLog {
    index: Mutex<LogIndex>,
    queue: Mutex<WriteQueue>,
    /// The first write error replaces the writer: an fsync that failed cannot be retried.
    writer: Mutex<Result<Writer, String>>,
    pool: SegmentPool,
    flush_timer: StallTimer,
    directory_lock: Mutex<Option<DirectoryLock>>,
    /// Holds the membership once its entry is purged.
    applied: OnceLock<watch::Receiver<Option<AppliedState>>>,
    marker: OnceLock<Arc<Marker>>,
    gate: OnceLock<Arc<GateRecord>>,
}

#[derive(Clone)]
pub(crate) struct LogStore(Arc<SharedLog>);

impl LogStore {
    /// Opens or creates the log. An error of kind `InvalidData` means that it is damaged.
    pub fn open(directory: &Path, segment_bytes: u64) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        // The first start creates the data directory too.
        for ancestor in directory.canonicalize()?.ancestors().skip(1).take(2) {
            segment::sync_directory(ancestor)?;
        }
        let log = recovery::recover_log(directory, |path| std::fs::read(path))?;
        Ok(Self(Arc::new(SharedLog {
            writer: Mutex::new(Ok(Writer::new(log.current, log.index.metadata))),
            index: Mutex::new(log.index),
            queue: Mutex::default(),
            flush_timer: StallTimer::default(),
            directory_lock: Mutex::default(),
            applied: OnceLock::new(),
            marker: OnceLock::new(),
            gate: OnceLock::new(),
            pool: SegmentPool::new(
                directory.to_owned(),
                segment_bytes,
                log.spares,
                log.full_segments,
            ),
        })))
    }

    /// Keeps `lock` until the last background write has finished.
    pub fn retain_directory_lock(&self, lock: DirectoryLock) {
        *self.0.directory_lock.lock() = Some(lock);
    }

    /// Call it once, before the first write of a running replica.
    pub fn set_applied_state(&self, applied: watch::Receiver<Option<AppliedState>>) {
        assert!(self.0.applied.set(applied).is_ok());
    }

    /// Call it once, before the first write of a term id.
    pub fn set_gate_record(&self, gate: Arc<GateRecord>) {
        assert!(self.0.gate.set(gate).is_ok());
    }

    /// Each later write updates `marker` before it completes.
    pub fn set_marker(&self, marker: Arc<Marker>) {
        assert!(self.0.marker.set(marker).is_ok());
    }

    /// Every write must have completed. A drop is not enough: the thread that completed the last
    /// write still holds the log for a moment.
    #[cfg(feature = "bulk-load")]
    pub fn release_directory_lock(&self) {
        self.0.directory_lock.lock().take();
    }

    /// Returns the age of the running write, or zero.
    pub fn get_stall_time(&self) -> Duration {
        self.0.flush_timer.get_elapsed()
    }

    pub fn get_last_write_duration(&self) -> Duration {
        self.0.flush_timer.get_last_duration()
    }

    pub fn lock_index(&self) -> MutexGuard<'_, LogIndex> {
        self.0.index.lock()
    }

    /// Makes `records` visible now, and calls `callback` when they are durable.
    fn submit_records(&self, records: Vec<Record>, callback: FlushCallback) -> io::Result<()> {
        let mut queue = self.0.queue.lock();
        self.0.update_index(&records)?;
        for record in &records {
            if let Record::Entry(entry) = record {
                queue.entry_bytes += entry.get_size_bytes();
            }
        }
        queue.records.extend(records);
        queue.callbacks.push(callback);
        let was_flushing = std::mem::replace(&mut queue.is_flushing, true);
        drop(queue);
        if !was_flushing {
            let shared = self.0.clone();
            tokio::task::spawn_blocking(move || shared.flush_queue());
        }
        Ok(())
    }

    /// Returns when `records` are durable.
    pub async fn write_records(&self, records: Vec<Record>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_records(records, Box::new(|result| drop(sender.send(result))))?;
        receiver.await.map_err(io::Error::other)?
    }

    async fn wait_for_queue_capacity(&self) -> io::Result<()> {
        if self.0.queue.lock().entry_bytes <= MAX_QUEUED_BYTES {
            return Ok(());
        }
        self.write_records(Vec::new()).await
    }

    /// Like `write_records`, for a caller with exclusive use of the log and no runtime.
    pub fn write_records_blocking(&self, records: &[Record]) -> io::Result<()> {
        self.0.update_index(records)?;
        let position = LogPosition::from_index(&self.0.index.lock());
        self.0
            .persist_records(records, position)
            .map_err(io::Error::other)
    }

    /// Reads the retained entries of `range`, up to the one that reaches `limit_bytes`.
    ///
    /// The entries are selected from `index` during the call, before the future is polled.
    pub fn read_entries(
        index: &LogIndex,
        range: Range<u64>,
        limit_bytes: u64,
    ) -> impl Future<Output = io::Result<Vec<Entry>>> + use<> {
        let slots = index.get_slots(range, limit_bytes);
        async move {
            let is_cached = slots.iter().all(Slot::is_cached);
            let load_entries = move || slots.into_iter().map(Slot::load_entry).collect();
            if is_cached {
                load_entries()
            } else {
                run_blocking(load_entries).await
            }
        }
    }

    /// Recycles purged segments and prepares the next one. Call it periodically, from one task.
    pub async fn maintain_segments(&self) -> io::Result<()> {
        if !self.0.pool.needs_maintenance() {
            return Ok(());
        }
        let shared = self.0.clone();
        run_blocking(move || shared.pool.run_maintenance()).await
    }
}

impl SharedLog {
    fn update_index(&self, records: &[Record]) -> io::Result<()> {
        let mut index = self.index.lock();
        records
            .iter()
            .try_for_each(|record| index.apply_record(record))
    }

    fn flush_queue(&self) {
        loop {
            let mut queue = self.queue.lock();
            if queue.callbacks.is_empty() {
                queue.is_flushing = false;
                return;
            }
            queue.entry_bytes = 0;
            let records = std::mem::take(&mut queue.records);
            let callbacks = std::mem::take(&mut queue.callbacks);
            // The queue's lock keeps later records out of the index.
            let position = LogPosition::from_index(&self.index.lock());
            drop(queue);
            let result = self
                .flush_timer
                .time_operation(|| self.persist_records(&records, position));
            // Newest first, so openraft sees one completion per group. It delays a second
            // completion that follows within a microsecond by a timer tick of 1 ms.
            for callback in callbacks.into_iter().rev() {
                callback(result.clone().map_err(io::Error::other));
            }
        }
    }

    fn has_one_voter(&self) -> bool {
        let retained = self.index.lock().get_last_membership();
        let get_applied = || Some(self.applied.get()?.borrow().as_ref()?.get_membership()?.1);
        (retained.or_else(get_applied)).is_some_and(|membership| membership.has_one_voter())
    }

    /// Release 0.3.0 takes a term id for damage, and discards the log. The stored command version does
    /// not prevent that, since a follower can store a term id before it applies the raise.
    fn exclude_earlier_releases(&self, records: &[Record]) -> io::Result<()> {
        let has_term_id = records.iter().any(
            |record| matches!(record, Record::Entry(entry) if entry.payload.get_begin_term().is_some()),
        );
        match self.gate.get() {
            Some(gate) if has_term_id => gate.exclude_release_0_3(),
            _ => Ok(()),
        }
    }

    /// `position` is that of the log after `records`.
    fn persist_records(&self, records: &[Record], position: LogPosition) -> Result<(), String> {
        let mut writer = self.writer.lock();
        let open_writer = writer.as_mut().map_err(|message| message.clone())?;
        let result = self.exclude_earlier_releases(records).and_then(|()| {
            let locations = open_writer.write_records(records, &self.pool)?;
            // With several voters, the boot gate copies a dropped write from a peer.
            if self.has_one_voter() {
                open_writer.record_durable_end()?;
            }
            if let Some(marker) = self.marker.get() {
                marker.record_position(position)?;
            }
            Ok(locations)
        });
        match result {
            Ok(locations) => {
                let mut index = self.index.lock();
                for (log_id, location) in locations {
                    index.set_location(log_id, location);
                }
                Ok(())
            }
            Err(error) => {
                let message = format!("cannot write the log: {error}");
                *writer = Err(message.clone());
                Err(message)
            }
        }
    }
}
