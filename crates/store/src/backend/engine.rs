//! An ordered map in two parts. Headers, statements and outcomes, which are most of the bytes, go to
//! the value log. All other entries and the locators go to the index, an LSM tree.
//!
//! A batch syncs its values before it enters the index, so the index alone decides which batches
//! a crash leaves.

use std::{
    fs::File,
    io, mem,
    ops::{Bound, Range},
    path::Path,
    sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard},
};

use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode,
    Readable,
    compaction::Leveled,
    config::{CompressionPolicy, PartitioningPolicy},
};
use itertools::{Either, Itertools};

use super::{
    Entries, Order, ScrubStep, StoredRecord, WriteBatch,
    changes::sort_changes,
    create_corruption_error,
    id_filter::{IdFilter, is_id_key},
    index_files::{self, KEYSPACES_DIRECTORY_NAME},
    live_values::LiveValues,
    locator_page::{LocatorPage, PAGED_TABLES, get_page_key, is_paged},
    reclamation::DeadSegments,
    value_log::{Locator, ValueDirectory, ValueWriter},
};
use crate::{
    disk_reserve::{DiskReserve, WriteClass},
    keys::{Key, Table, encode_value, get_prefix_range, parse_sequence},
};

const KEYSPACE_NAME: &str = "state";
const INDEX_DIRECTORY_NAME: &str = "index";
const VALUE_DIRECTORY_NAME: &str = "values";
const BLOCK_CACHE_BYTES: u64 = 256 << 20;
/// Small, because reads wait while a flushed memtable is freed. Each replica draws its own size, so
/// that the replicas do not flush at the same moment.
const MEMTABLE_BYTES: Range<u64> = 3 << 20..5 << 20;
const LEVEL_0_TABLE_COUNT: u8 = 8;
/// A compaction syncs each table, so this bounds its bursts of writes.
const TABLE_BYTES: u64 = 4 << 20;
/// An upper bound for the lengths, the version and the filter's bits.
const TABLE_ENTRY_OVERHEAD_BYTES: usize = 16;
/// A scan reads the smaller values of a locator page together, and each larger one when it is due.
const MAX_READ_AHEAD_VALUE_BYTES: u32 = 64 << 10;
const MAX_VERIFIED_AT_ONCE_BYTES: u64 = 4 << 20;
/// Its id, its group and its token.
const INDEX_ENTRIES_PER_REQUEST: usize = 3;

pub(super) struct Engine {
    // Declared first, so that its scan ends before the database closes.
    id_filter: RwLock<IdFilter>,
    pub(super) keyspace: Keyspace,
    pub(super) database: Database,
    pub(super) values: ValueDirectory,
    /// Replaced whenever segments die.
    epoch: Mutex<Epoch>,
    writer: Mutex<Writer>,
}

/// A reader takes a clone together with its snapshot of the index. That keeps each segment that is
/// live at that time from being removed.
pub(super) type Epoch = Arc<()>;

pub(super) struct Writer {
    pub values: ValueWriter,
    pub live_values: LiveValues,
    /// Oldest first.
    pub dead_segments: Vec<DeadSegments>,
}

/// A point-in-time view of an [`Engine`].
#[derive(Clone)]
pub(super) struct EngineView {
    snapshot: fjall::Snapshot,
    keyspace: Keyspace,
    values: ValueDirectory,
    _epoch: Epoch,
}

impl Engine {
    /// Must precede [`Self::open`] unless `directory` is new. See [`index_files::prepare_database`].
    pub(super) fn prepare_files(directory: &Path, journal_tail_path: &Path) -> io::Result<()> {
        index_files::prepare_database(&directory.join(INDEX_DIRECTORY_NAME), journal_tail_path)
    }

    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let index_directory = directory.join(INDEX_DIRECTORY_NAME);
        let database = Database::builder(&index_directory)
            .cache_size(BLOCK_CACHE_BYTES)
            .journal_compression(CompressionType::None)
            // The replicated log holds every write until `persist`, so a write needs no system call.
            .manual_journal_persist(true)
            .open()
            .map_err(io::Error::other)?;
        let keyspace = database
            .keyspace(KEYSPACE_NAME, create_keyspace_options)
            .map_err(io::Error::other)?;
        let segments = keyspace
            .range(get_prefix_range(Table::ValueSegment.get_prefix()))
            .map(|guard| {
                let (key, usage) = guard.into_inner().map_err(convert_read_error)?;
                Ok((parse_sequence(&key) as u32, borsh::from_slice(&usage)?))
            })
            .collect::<io::Result<_>>()?;
        let values = ValueDirectory(directory.join(VALUE_DIRECTORY_NAME));
        let value_writer = ValueWriter::open(values.clone(), segments)?;
        let dead_segments = DeadSegments {
            epoch: Epoch::default(),
            head_segment: value_writer.get_head_segment(),
            numbers: value_writer.find_dead_segments()?,
        };
        File::open(index_directory.join(KEYSPACES_DIRECTORY_NAME))?.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok(Self {
            id_filter: RwLock::new(start_id_filter(&keyspace)?),
            keyspace,
            database,
            values,
            epoch: Mutex::default(),
            writer: Mutex::new(Writer {
                dead_segments: vec![dead_segments],
                live_values: LiveValues::new(),
                values: value_writer,
            }),
        })
    }

    /// Returns whether anything was written to the engine in `directory`, without opening it.
    pub(super) fn has_data(directory: &Path) -> io::Result<bool> {
        let segments = index_files::list_directory(&directory.join(VALUE_DIRECTORY_NAME))?;
        Ok(
            !segments.is_empty()
                || index_files::has_entries(&directory.join(INDEX_DIRECTORY_NAME))?,
        )
    }

    pub(super) fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if is_id_key(key) && !self.read_id_filter().may_contain(key) {
            return Ok(None);
        }
        if !is_paged(key) {
            let value = self.keyspace.get(key).map_err(convert_read_error)?;
            return Ok(value.map(Bytes::from_owner));
        }
        let view = self.create_view();
        match view.read_page(&get_page_key(key))?.get_locator(key) {
            Some(locator) => Ok(self.values.read_values(&[(key.into(), locator)])?.pop()),
            None => Ok(None),
        }
    }

    pub(super) fn create_view(&self) -> EngineView {
        // Under the lock, so that the snapshot names no segment that was started after the epoch.
        let epoch = self.lock_epoch();
        EngineView {
            snapshot: self.database.snapshot(),
            keyspace: self.keyspace.clone(),
            values: self.values.clone(),
            _epoch: epoch.clone(),
        }
    }

    /// Atomic, and durable after [`Self::persist`]. Must not be called again after an error.
    pub(super) fn commit(&self, changes: &WriteBatch) -> io::Result<()> {
        if changes.is_empty() {
            // Fails if one of the index's own threads has failed.
            return (self.database.persist(PersistMode::Buffer)).map_err(io::Error::other);
        }
        let mut writer = self.lock_writer();
        let mut batch = self.database.batch();
        let mut write_entry = |key: &[u8], value: Option<&[u8]>| match value {
            Some(value) => batch.insert(&self.keyspace, key, value),
            None => batch.remove(&self.keyspace, key),
        };
        let writes = sort_changes(
            changes
                .iter()
                .map(|(key, value)| (key.clone(), value.as_deref())),
        );
        for (page_key, writes) in &writes.iter().chunk_by(|(key, _)| find_page_key(key)) {
            let Some(page_key) = page_key else {
                writes.for_each(|(key, value)| write_entry(key, *value));
                continue;
            };
            let mut page = self.read_page(&page_key)?;
            for (key, value) in writes {
                let locator = value.map(|value| writer.values.append_value(key, value));
                writer.replace_locator(&page_key, &mut page, key, locator.transpose()?)?;
            }
            write_entry(&page_key, (!page.is_empty()).then(|| page.as_bytes()));
        }
        self.commit_batch(&mut writer, batch)?;
        self.update_id_filter(changes)?;
        self.remove_dead_segments(&mut writer)
    }

    /// Fills an empty engine with `entries`, which are in ascending key order.
    pub(super) fn ingest(
        &self,
        entries: impl Iterator<Item = io::Result<(Key, Vec<u8>)>>,
    ) -> io::Result<()> {
        let writer = &mut *self.lock_writer();
        writer.live_values = LiveValues::new();
        let values = &mut writer.values;
        let mut ingestion = self.keyspace.start_ingestion().map_err(io::Error::other)?;
        let mut write_entry =
            |key: &[u8], value: &[u8]| ingestion.write(key, value).map_err(io::Error::other);
        let mut entries = entries.fuse().peekable();
        let is_before_segments = |entry: &io::Result<(Key, _)>| {
            !entry
                .as_ref()
                .is_ok_and(|(key, _)| key[0] > Table::ValueSegment as u8)
        };
        entries
            .peeking_take_while(is_before_segments)
            .process_results(|entries| {
                for (page_key, mut entries) in &entries.chunk_by(|(key, _)| find_page_key(key)) {
                    let Some(page_key) = page_key else {
                        entries.try_for_each(|(key, value)| write_entry(&key, &value))?;
                        continue;
                    };
                    let mut page = LocatorPage::EMPTY;
                    for (key, value) in entries {
                        page.set_locator(&key, Some(values.append_value(&key, &value)?));
                    }
                    write_entry(&page_key, page.as_bytes())?;
                }
                io::Result::Ok(())
            })??;
        for (segment, usage) in values.finish_batch()? {
            let usage = usage.expect("ingestion releases no record");
            write_entry(&build_segment_key(segment), &encode_value(&usage))?;
        }
        for entry in entries {
            let (key, value) = entry?;
            assert!(!is_paged(&key), "paged tables precede the segment table");
            write_entry(&key, &value)?;
        }
        ingestion.finish().map_err(io::Error::other)?;
        self.replace_id_filter()
    }

    /// Writes all earlier commits to tables of the index, on the calling thread.
    ///
    /// An fsync of the journal proves nothing: fjall's workers share its descriptor, and Linux
    /// reports a lost write to only one caller. A table is written and synced by one thread.
    pub(super) fn persist(&self) -> io::Result<()> {
        // Unlike `flush(true)`, this rotation also schedules the compaction of the new table.
        self.keyspace.rotate_memtable().map_err(io::Error::other)?;
        self.keyspace.flush(false).map_err(io::Error::other)
    }

    /// Rewrites the whole index, which drops its deleted entries. The old tables stay until the end.
    pub(super) fn compact_index(&self, reserve: &DiskReserve) -> io::Result<()> {
        let mut live_bytes = 0;
        for guard in self.keyspace.iter() {
            let (key, value) = guard.into_inner().map_err(convert_read_error)?;
            live_bytes += (key.len() + value.len() + TABLE_ENTRY_OVERHEAD_BYTES) as u64;
        }
        reserve.check_write(WriteClass::Recovery, live_bytes)?;
        self.persist()?;
        self.keyspace.major_compact().map_err(io::Error::other)
    }

    #[cfg(test)]
    pub(super) fn count_sealed_memtables(&self) -> usize {
        self.keyspace.sealed_memtable_count()
    }

    /// Reads every value of the first locator page that ends at or after `sequence`.
    pub(super) fn verify_values(&self, sequence: u64) -> io::Result<Option<ScrubStep>> {
        let view = self.create_view();
        let [start, end] = [sequence, u64::MAX].map(|end| Table::Header.build_sequence_key(end));
        let Some(guard) = view.snapshot.range(&self.keyspace, start..end).next() else {
            return Ok(None);
        };
        let last_sequence = parse_sequence(&guard.key().map_err(convert_read_error)?);
        let mut step = ScrubStep {
            end_sequence: last_sequence + 1,
            size_bytes: 0,
            damaged_keys: Vec::new(),
        };
        for page_key in PAGED_TABLES.map(|table| table.build_sequence_key(last_sequence)) {
            let records = view
                .read_page(&page_key)?
                .list_records(&page_key)
                .collect_vec();
            let size_bytes: u64 = records
                .iter()
                .map(|(_, locator)| u64::from(locator.length))
                .sum();
            step.size_bytes += size_bytes;
            if size_bytes <= MAX_VERIFIED_AT_ONCE_BYTES && self.values.read_values(&records).is_ok()
            {
                continue;
            }
            for (key, locator) in records {
                match self.values.read_values(&[(key.clone(), locator)]) {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        step.damaged_keys.push(Bytes::copy_from_slice(&key));
                    }
                    result => drop(result?),
                }
            }
        }
        Ok(Some(step))
    }

    /// Does nothing if retention has deleted the value.
    pub(super) fn rewrite_value(&self, key: &[u8], value: &[u8]) -> io::Result<()> {
        // Otherwise the damaged record could move during its repair.
        let _writer = self.lock_writer();
        (self.read_page(&get_page_key(key))?.get_locator(key)).map_or(Ok(()), |locator| {
            self.values.rewrite_value(key, locator, value)
        })
    }

    /// Returns the record of `key` as it is, intact or not.
    pub(super) fn read_record(&self, key: &[u8]) -> io::Result<Option<StoredRecord>> {
        // Otherwise the record could move, or its segment be removed.
        let _writer = self.lock_writer();
        let locator = self.read_page(&get_page_key(key))?.get_locator(key);
        (locator.map(|locator| self.values.read_record(locator))).transpose()
    }

    /// The write buffer answers for `changes` until the commit returns.
    fn update_id_filter(&self, changes: &WriteBatch) -> io::Result<()> {
        let filter = self.read_id_filter();
        (changes.iter())
            .filter(|(key, value)| is_id_key(key) && value.is_some())
            .for_each(|(key, _)| filter.insert_key(key));
        if filter.is_full() {
            drop(filter);
            self.replace_id_filter()?;
        }
        Ok(())
    }

    /// The caller holds the writer's lock, so each id is either scanned or inserted later.
    fn replace_id_filter(&self) -> io::Result<()> {
        let mut filter = start_id_filter(&self.keyspace)?;
        // The previous filter is freed outside the lock.
        mem::swap(
            &mut *self.id_filter.write().expect("lock is not poisoned"),
            &mut filter,
        );
        Ok(())
    }

    pub(super) fn read_id_filter(&self) -> RwLockReadGuard<'_, IdFilter> {
        self.id_filter.read().expect("lock is not poisoned")
    }

    /// Syncs the appended values, and commits `batch` with the new usage of their segments.
    pub(super) fn commit_batch(
        &self,
        writer: &mut Writer,
        mut batch: OwnedWriteBatch,
    ) -> io::Result<()> {
        let mut numbers = Vec::new();
        for (segment, usage) in writer.values.finish_batch()? {
            let key = build_segment_key(segment);
            match usage {
                Some(usage) => batch.insert(&self.keyspace, &*key, &*encode_value(&usage)),
                None => {
                    batch.remove(&self.keyspace, &*key);
                    numbers.push(segment);
                }
            }
        }
        batch.commit().map_err(io::Error::other)?;
        if !numbers.is_empty() {
            writer.dead_segments.push(DeadSegments {
                epoch: mem::take(&mut *self.lock_epoch()),
                head_segment: writer.values.get_head_segment(),
                numbers,
            });
        }
        Ok(())
    }

    fn read_page(&self, page_key: &[u8]) -> io::Result<LocatorPage> {
        decode_page(self.keyspace.get(page_key))
    }

    fn lock_epoch(&self) -> MutexGuard<'_, Epoch> {
        self.epoch.lock().expect("lock is not poisoned")
    }

    pub(super) fn lock_writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().expect("lock is not poisoned")
    }
}

impl Writer {
    /// Releases the previous record of `key`.
    pub(super) fn replace_locator(
        &mut self,
        page_key: &[u8],
        page: &mut LocatorPage,
        key: &[u8],
        locator: Option<Locator>,
    ) -> io::Result<()> {
        let previous = page.get_locator(key);
        previous.map_or(Ok(()), |previous| self.values.release_record(previous))?;
        (self.live_values).replace_value(page_key, key, previous, locator);
        page.set_locator(key, locator);
        Ok(())
    }
}

impl EngineView {
    fn read_page(&self, page_key: &[u8]) -> io::Result<LocatorPage> {
        decode_page(self.snapshot.get(&self.keyspace, page_key))
    }

    pub(super) fn scan(self, range: Range<Key>, order: Order) -> Entries {
        let end = find_page_key(&range.end)
            .map_or_else(|| Bound::Excluded(range.end.clone()), Bound::Included);
        let bounds = (Bound::Included(range.start.clone()), end);
        let guards = order.arrange(self.snapshot.range(&self.keyspace, bounds));
        let entries = guards.map(move |guard| {
            // The closure owns all of `self`, and with it the epoch.
            let view = &self;
            let (key, value) = guard.into_inner().map_err(convert_read_error)?;
            if !is_paged(&key) {
                let entry = (key[0] != Table::ValueSegment as u8)
                    .then(|| (Key::from_slice(&key), Bytes::from_owner(value)));
                return Ok(Either::Left(entry.map(Ok).into_iter()));
            }
            let page = LocatorPage::decode(&value)?;
            let records: Vec<_> = (page.list_records(&key))
                .filter(|(key, _)| range.contains(key))
                .collect();
            let is_small =
                |(_, locator): &(Key, Locator)| locator.length <= MAX_READ_AHEAD_VALUE_BYTES;
            let runs = records.chunk_by(|first, second| is_small(first) && is_small(second));
            let (runs, values) = (runs.map(<[_]>::to_vec).collect_vec(), view.values.clone());
            let read_run = move |run: Vec<(Key, Locator)>| {
                let values = values.read_values(&run)?;
                io::Result::Ok(order.arrange(run.into_iter().map(|(key, _)| key).zip(values)))
            };
            io::Result::Ok(Either::Right(
                order.arrange(runs.into_iter()).map(read_run).flatten_ok(),
            ))
        });
        Box::new(entries.flatten_ok().map(Result::flatten))
    }
}

/// The engine stores these options when it creates the keyspace.
fn create_keyspace_options() -> KeyspaceCreateOptions {
    let compaction = Leveled::default()
        .with_l0_threshold(LEVEL_0_TABLE_COUNT)
        .with_table_target_size(TABLE_BYTES);
    // The filter of an ingested table can exceed a shard of the block cache. Unpartitioned, it
    // would be read again for each look-up.
    let partitioning = PartitioningPolicy::new([false, true]);
    KeyspaceCreateOptions::default()
        .filter_block_partitioning_policy(partitioning.clone())
        .index_block_partitioning_policy(partitioning)
        // The keys are hashes.
        .data_block_compression_policy(CompressionPolicy::disabled())
        .max_memtable_size(rand::random_range(MEMTABLE_BYTES))
        .compaction_strategy(Arc::new(compaction))
}

fn start_id_filter(keyspace: &Keyspace) -> io::Result<IdFilter> {
    let guards = keyspace.range(get_prefix_range(Table::RequestId.get_prefix()));
    let keys = guards.map(|guard| guard.key().map_err(convert_read_error));
    IdFilter::start(keyspace.approximate_len() / INDEX_ENTRIES_PER_REQUEST, keys)
}

fn decode_page(result: fjall::Result<Option<fjall::Slice>>) -> io::Result<LocatorPage> {
    let bytes = result.map_err(convert_read_error)?;
    bytes.map_or(Ok(LocatorPage::EMPTY), |bytes| LocatorPage::decode(&bytes))
}

fn find_page_key(key: &[u8]) -> Option<Key> {
    is_paged(key).then(|| get_page_key(key))
}

fn build_segment_key(segment: u32) -> Key {
    Table::ValueSegment.build_sequence_key(segment.into())
}

pub(super) fn convert_read_error(error: fjall::Error) -> io::Error {
    if let fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause)) = &error
        && super::is_transient(cause)
    {
        return io::Error::other(error);
    }
    create_corruption_error(error)
}
