//! Immutable, compressed files of finished requests. The replicated state decides which exist and
//! what they hold. This module stores and reads them, and finds them damaged by their hashes.
//!
//! A segment's data file is written first, then its run of the term index, and last its index file.

mod archive;
mod block_file;
mod deleted_segments;
pub(crate) mod directory;
mod format;
mod maintenance;
mod object_client;
pub(crate) mod parts;
mod read_result;
mod reconciliation;
mod rows;
mod scrub;
pub(crate) mod tables;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
    ops::Range,
    path::Path,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use frostproof_protocol::Hash;
use quick_cache::{Weighter, sync::Cache};

pub use self::{
    archive::Archive,
    format::{SegmentName, SegmentRecord},
    maintenance::{MaintenanceReport, SegmentMaintenance},
    read_result::SegmentError,
    reconciliation::{ArchiveReconciler, ReconciliationReport},
};
use self::{
    archive::ObjectName,
    block_file::{BlockTable, FileSummary},
    deleted_segments::DeletedSegments,
    directory::{FileKind, SegmentDirectory},
    format::{EncodedIndex, encode_segment},
};
pub(crate) use self::{
    read_result::{SegmentRead, select_losses},
    rows::RowLocation,
};
use crate::{
    backend::DamageReporter,
    disk_reserve::{DiskReserve, WriteClass},
    recent_requests::RecentRequest,
    term_index::TermIndex,
};

const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const TYPICAL_BLOCK_BYTES: u64 = 16 << 10;

pub struct SegmentStore {
    pub(crate) directory: SegmentDirectory,
    pub(crate) terms: TermIndex,
    archive: Option<Archive>,
    /// Verified blocks and block tables.
    cache: Cache<CacheKey, Bytes, ByteWeighter>,
    /// The files that are known to be damaged or missing, by segment number.
    damaged_files: Mutex<BTreeSet<(u64, FileKind)>>,
    /// Whether files or records have changed since the last maintenance.
    is_changed: AtomicBool,
    /// The records below this number survive a crash.
    durable_recorded_count: AtomicU64,
    /// The next pass archives from this number on, so that segments which always fail hold up no other.
    next_archived_number: AtomicU64,
    deleted_segments: DeletedSegments,
    /// The additions to `deleted_segments` that the reconciliation has not taken.
    pending_deletions: Mutex<HashSet<ObjectName>>,
    /// Those of which a peer has supplied the index file since the start.
    index_only_names: Mutex<HashSet<SegmentName>>,
}

/// Whether a read may wait for the object store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ArchiveAccess {
    /// The read fails with `WouldBlock` instead.
    Denied,
    Allowed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Source {
    Local(FileKind),
    Archive,
}

#[derive(PartialEq, Eq, Hash)]
enum CacheKey {
    /// Two copies of a file may differ in the lengths of their frames.
    Table(Hash, Source),
    Block(Hash, u32),
}

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<CacheKey, Bytes> for ByteWeighter {
    fn weight(&self, _: &CacheKey, bytes: &Bytes) -> u64 {
        (size_of::<(CacheKey, Bytes)>() + bytes.len()) as u64
    }
}

impl SegmentStore {
    pub(crate) fn open(
        parent: &Path,
        archive: Option<Archive>,
        damage: DamageReporter,
        reserve: &DiskReserve,
    ) -> io::Result<Self> {
        let directory = SegmentDirectory::with_reserve(parent, reserve.clone());
        directory.remove_temporary_files()?;
        let block_count = (BLOCK_CACHE_BYTES / TYPICAL_BLOCK_BYTES) as usize;
        Ok(Self {
            directory,
            terms: TermIndex::open(parent, damage, reserve.clone())?,
            archive,
            cache: Cache::with_weighter(block_count, BLOCK_CACHE_BYTES, ByteWeighter),
            damaged_files: Mutex::default(),
            is_changed: AtomicBool::new(true),
            durable_recorded_count: AtomicU64::default(),
            next_archived_number: AtomicU64::default(),
            deleted_segments: DeletedSegments::new(parent),
            pending_deletions: Mutex::default(),
            index_only_names: Mutex::default(),
        })
    }

    /// `requests` are finished, and sorted by sequence. Durable on return.
    pub(crate) fn write_segment(
        &self,
        number: u64,
        incarnation: u128,
        requests: &[(u64, RecentRequest)],
    ) -> io::Result<SegmentRecord> {
        let segment = encode_segment(number, incarnation, requests)?;
        self.write_file(
            &segment.record,
            FileKind::Data,
            &segment.data_file,
            WriteClass::Apply,
        )?;
        self.write_index(&segment.record, segment.index, WriteClass::Apply)?;
        Ok(segment.record)
    }

    /// Verifies and stores a file from a peer or a backup. A data file also yields the index file.
    pub(crate) fn import_file(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
        file: &Bytes,
    ) -> io::Result<()> {
        match kind {
            FileKind::Data => {
                let index = record.derive_index(file)?;
                self.write_file(record, kind, &[file], WriteClass::Background)?;
                self.write_index(record, index, WriteClass::Background)
            }
            FileKind::Index => {
                (self.terms).add_segment(record.number, record.decode_entries(file)?)?;
                self.write_file(record, kind, &[file], WriteClass::Background)
            }
        }
    }

    /// Returns a whole file, which is not verified.
    pub(crate) fn export_file(&self, record: &SegmentRecord, kind: FileKind) -> SegmentRead<Bytes> {
        self.read_any_copy(record, kind, ArchiveAccess::Allowed, |source| {
            self.read_source(record, source, None)
        })
    }

    /// Adds a segment to the term index again. It is `Lost` only if both of its files are.
    pub(crate) fn reindex_segment(&self, record: &SegmentRecord) -> SegmentRead<()> {
        let read_entries = |source| record.decode_entries(&self.read_source(record, source, None)?);
        match self.read_any_copy(record, FileKind::Index, ArchiveAccess::Denied, read_entries) {
            SegmentRead::Found(entries) => {
                SegmentRead::from_result(self.terms.add_segment(record.number, entries))
            }
            SegmentRead::Lost(_) => self.rebuild_index(record, ArchiveAccess::Allowed),
            SegmentRead::Unavailable(error) => SegmentRead::Unavailable(error),
        }
    }

    /// Call it with the incarnation id of each applied position.
    pub(crate) fn set_incarnation(&self, incarnation_id: Option<u128>) {
        if let Some((archive, id)) = self.archive.as_ref().zip(incarnation_id) {
            archive.set_owner(id);
        }
    }

    pub(crate) fn mark_changed(&self) {
        self.is_changed.store(true, Ordering::Relaxed);
    }

    /// An index file that is damaged is built again from the data file.
    fn read_block(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
        block_index: u32,
        access: ArchiveAccess,
    ) -> io::Result<Bytes> {
        let summary = record.get_summary(kind);
        let key = CacheKey::Block(summary.hash, block_index);
        if let Some(block) = self.cache.get(&key) {
            return Ok(block);
        }
        let load_block = || {
            self.read_any_copy(record, kind, access, |source| {
                let table_key = CacheKey::Table(summary.hash, source);
                let table = match self.cache.remove(&table_key) {
                    Some((_, bytes)) => BlockTable(bytes),
                    None => {
                        let range = Some(summary.get_table_range());
                        BlockTable::verify(self.read_source(record, source, range)?, summary)?
                    }
                };
                let frame =
                    self.read_source(record, source, Some(table.get_frame_range(block_index)?))?;
                let block = table.decode_block(block_index, &frame)?;
                // Only now, since no hash covers the lengths of the frames.
                self.cache.insert(table_key, table.0);
                Ok(block)
            })
        };
        let block = match load_block() {
            SegmentRead::Lost(error) if kind == FileKind::Index => {
                tracing::warn!(%error, "rebuilding the index file of a segment");
                self.rebuild_index(record, access).into_result()?;
                load_block().into_result()?
            }
            read => read.into_result()?,
        };
        self.cache.insert(key, block.clone());
        Ok(block)
    }

    /// Calls `read` for the local file, or for the object if a data file is not local.
    fn read_any_copy<T>(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
        access: ArchiveAccess,
        read: impl Fn(Source) -> io::Result<T>,
    ) -> SegmentRead<T> {
        let mut source = Source::Local(kind);
        let mut result = read(source);
        if result
            .as_ref()
            .is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            && kind == FileKind::Data
            && self.archive.is_some()
        {
            source = Source::Archive;
            result = match access {
                ArchiveAccess::Allowed => read(source),
                ArchiveAccess::Denied => Err(io::ErrorKind::WouldBlock.into()),
            };
        }
        SegmentRead::from_result(result.map_err(|cause| self.create_error(record, source, cause)))
    }

    fn read_source(
        &self,
        record: &SegmentRecord,
        source: Source,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        match (source, &self.archive) {
            (Source::Local(kind), _) if range.is_none() => {
                self.directory.read_whole_file(record, kind)
            }
            (Source::Local(kind), _) => self.directory.read_file(record.get_name(), kind, range),
            (Source::Archive, Some(archive)) => require_object(archive.read_object(record, range)?),
            (Source::Archive, None) => unreachable!("no archive is configured"),
        }
    }

    /// The error's kind is `InvalidData` if the copy is damaged or missing, which it also notes.
    fn create_error(&self, record: &SegmentRecord, source: Source, cause: io::Error) -> io::Error {
        let number = record.number;
        let error = SegmentError {
            number,
            source,
            cause,
        };
        if error.needs_repair() {
            let kind = match source {
                Source::Local(kind) => kind,
                Source::Archive => FileKind::Data,
            };
            self.lock_damaged_files().insert((number, kind));
        }
        match error.is_loss() {
            true => io::Error::new(io::ErrorKind::InvalidData, error),
            false => io::Error::new(error.cause.kind(), error),
        }
    }

    /// Derives the index file from the data file.
    pub(crate) fn rebuild_index(
        &self,
        record: &SegmentRecord,
        access: ArchiveAccess,
    ) -> SegmentRead<()> {
        let index = self.read_any_copy(record, FileKind::Data, access, |source| {
            record.derive_index(&self.read_source(record, source, None)?)
        });
        SegmentRead::from_result(
            (index.into_result())
                .and_then(|index| self.write_index(record, index, WriteClass::Background)),
        )
    }

    fn write_index(
        &self,
        record: &SegmentRecord,
        index: EncodedIndex,
        class: WriteClass,
    ) -> io::Result<()> {
        self.terms.add_segment(record.number, index.entries)?;
        self.write_file(record, FileKind::Index, &index.file, class)
    }

    fn write_file(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
        parts: &[impl AsRef<[u8]>],
        class: WriteClass,
    ) -> io::Result<()> {
        self.directory
            .write_file(record.get_name(), kind, parts, class)?;
        (self.cache).remove(&CacheKey::Table(
            record.get_summary(kind).hash,
            Source::Local(kind),
        ));
        self.lock_damaged_files().remove(&(record.number, kind));
        self.mark_changed();
        Ok(())
    }

    /// Another copy of the object may have other frames.
    fn forget_object_table(&self, record: &SegmentRecord) {
        (self.cache).remove(&CacheKey::Table(record.data.hash, Source::Archive));
    }

    fn lock_damaged_files(&self) -> MutexGuard<'_, BTreeSet<(u64, FileKind)>> {
        self.damaged_files.lock().expect("lock is not poisoned")
    }
}

impl SegmentRecord {
    pub(crate) fn get_summary(&self, kind: FileKind) -> &FileSummary {
        match kind {
            FileKind::Data => &self.data,
            FileKind::Index => &self.index,
        }
    }
}

/// Turns an object's proven absence into the error of a missing file.
fn require_object<T>(object: Option<T>) -> io::Result<T> {
    object.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "the object is missing"))
}

/// Calls `work` for each of `items` on a few threads. Returns the failures in the order of `items`: none
/// keeps another item from its turn.
#[must_use]
pub(crate) fn run_in_parallel<T: Sync, E: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<(), E> + Sync,
) -> Vec<(&T, E)> {
    const THREAD_COUNT: usize = 4;
    let (next_index, failures) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
    let take_items = || {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        for (index, item) in indexes.map_while(|index| Some((index, items.get(index)?))) {
            if let Err(error) = work(item) {
                (failures.lock().expect("lock is not poisoned")).insert(index, (item, error));
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..THREAD_COUNT.min(items.len()) {
            // The calling thread takes the items of one that cannot be created.
            drop(std::thread::Builder::new().spawn_scoped(scope, take_items));
        }
        take_items();
    });
    Vec::from_iter((failures.into_inner().expect("lock is not poisoned")).into_values())
}

/// Fails with the first of `failures`, and their count.
pub(crate) fn check_failures<T>(failures: Vec<(T, io::Error)>) -> io::Result<()> {
    let failure_count = failures.len();
    match failures.into_iter().next() {
        None => Ok(()),
        Some((_, error)) if failure_count == 1 => Err(error),
        Some((_, error)) => Err(io::Error::new(
            error.kind(),
            format!("{error} (the first of {failure_count} segments that failed)"),
        )),
    }
}
