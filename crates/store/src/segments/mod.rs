//! Immutable, compressed files of finished requests. The replicated state decides which exist and
//! what they hold. This module stores and reads them, and finds them damaged by their hashes.
//!
//! A segment's data file is written first, then its run of the term index, and last its index file.

mod archive;
mod block_file;
pub(crate) mod directory;
mod format;
mod maintenance;
pub(crate) mod parts;
mod rows;
mod scrub;
pub(crate) mod tables;

use std::{
    collections::BTreeSet,
    fmt, io,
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

pub(crate) use self::rows::RowLocation;
pub use self::{
    archive::Archive,
    format::{SegmentName, SegmentRecord},
    maintenance::{MaintenanceReport, SegmentMaintenance},
};
use self::{
    block_file::{BlockTable, FileSummary},
    directory::{FileKind, SegmentDirectory},
    format::{EncodedIndex, encode_segment},
};
use crate::{
    backend::{DamageReporter, is_transient},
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
}

/// Whether a read may wait for the object store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ArchiveAccess {
    /// The read fails with `WouldBlock` instead.
    Denied,
    Allowed,
}

/// The cause of an I/O error that affects one segment, and that a client may be told.
#[derive(Debug)]
pub struct SegmentError {
    number: u64,
    source: Source,
    cause: io::Error,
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
    ) -> io::Result<Self> {
        let directory = SegmentDirectory::new(parent);
        directory.remove_temporary_files()?;
        let block_count = (BLOCK_CACHE_BYTES / TYPICAL_BLOCK_BYTES) as usize;
        Ok(Self {
            directory,
            terms: TermIndex::open(parent, damage)?,
            archive,
            cache: Cache::with_weighter(block_count, BLOCK_CACHE_BYTES, ByteWeighter),
            damaged_files: Mutex::default(),
            is_changed: AtomicBool::new(true),
            durable_recorded_count: AtomicU64::default(),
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
        self.write_file(&segment.record, FileKind::Data, &segment.data_file)?;
        self.write_index(&segment.record, segment.index)?;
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
                self.write_file(record, kind, &[file])?;
                self.write_index(record, index)
            }
            FileKind::Index => {
                (self.terms).add_segment(record.number, record.decode_entries(file)?)?;
                self.write_file(record, kind, &[file])
            }
        }
    }

    /// Returns a whole file, which is not verified.
    pub(crate) fn export_file(&self, record: &SegmentRecord, kind: FileKind) -> io::Result<Bytes> {
        self.read_any_copy(record, kind, ArchiveAccess::Allowed, |source| {
            self.read_source(record, source, None)
        })
    }

    /// Adds a segment to the term index again.
    pub(crate) fn reindex_segment(&self, record: &SegmentRecord) -> io::Result<()> {
        let read_entries = |source| record.decode_entries(&self.read_source(record, source, None)?);
        match self.read_any_copy(record, FileKind::Index, ArchiveAccess::Denied, read_entries) {
            Ok(entries) => self.terms.add_segment(record.number, entries),
            Err(_) => self.rebuild_index(record, ArchiveAccess::Allowed),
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
            Err(error) if kind == FileKind::Index && error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "rebuilding the index file of a segment");
                self.rebuild_index(record, access)?;
                load_block()?
            }
            result => result?,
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
    ) -> io::Result<T> {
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
        result.map_err(|cause| self.create_error(record, source, cause))
    }

    fn read_source(
        &self,
        record: &SegmentRecord,
        source: Source,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        match (source, &self.archive) {
            (Source::Local(kind), _) => self.directory.read_file(record.get_name(), kind, range),
            (Source::Archive, Some(archive)) => archive.read_object(record.get_name(), range),
            (Source::Archive, None) => unreachable!("no archive is configured"),
        }
    }

    /// The error's kind is `InvalidData` if the copy is damaged or missing, which it also notes.
    fn create_error(&self, record: &SegmentRecord, source: Source, cause: io::Error) -> io::Error {
        use io::ErrorKind::{InvalidData, NotFound};
        let (is_damaged, kind) = match source {
            Source::Local(kind) => (!is_transient(&cause), kind),
            Source::Archive => (
                matches!(cause.kind(), InvalidData | NotFound),
                FileKind::Data,
            ),
        };
        if is_damaged {
            self.lock_damaged_files().insert((record.number, kind));
        }
        let error_kind = if is_damaged {
            InvalidData
        } else {
            cause.kind()
        };
        let number = record.number;
        io::Error::new(
            error_kind,
            SegmentError {
                number,
                source,
                cause,
            },
        )
    }

    fn rebuild_index(&self, record: &SegmentRecord, access: ArchiveAccess) -> io::Result<()> {
        let index = self.read_any_copy(record, FileKind::Data, access, |source| {
            record.derive_index(&self.read_source(record, source, None)?)
        })?;
        self.write_index(record, index)
    }

    fn write_index(&self, record: &SegmentRecord, index: EncodedIndex) -> io::Result<()> {
        self.terms.add_segment(record.number, index.entries)?;
        self.write_file(record, FileKind::Index, &index.file)
    }

    fn write_file(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
        parts: &[impl AsRef<[u8]>],
    ) -> io::Result<()> {
        self.directory.write_file(record.get_name(), kind, parts)?;
        (self.cache).remove(&CacheKey::Table(
            record.get_summary(kind).hash,
            Source::Local(kind),
        ));
        self.lock_damaged_files().remove(&(record.number, kind));
        self.mark_changed();
        Ok(())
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

impl SegmentError {
    /// Returns a description without paths or the object store's address.
    pub fn describe_for_client(&self) -> String {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        let state = match self.cause.kind() {
            NotFound => "is missing",
            InvalidData | UnexpectedEof => "is damaged",
            _ => "cannot be read now",
        };
        let location = match self.source {
            Source::Local(_) => "on this gateway's disk",
            Source::Archive => "in the object store",
        };
        format!("segment {} {location} {state}", self.number)
    }
}

impl fmt::Display for SegmentError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.describe_for_client(), self.cause)
    }
}

impl std::error::Error for SegmentError {}

/// Calls `work` for each of `items` on a few threads, and stops at the first error.
pub(crate) fn run_in_parallel<T: Sync>(
    items: &[T],
    work: impl Fn(&T) -> io::Result<()> + Sync,
) -> io::Result<()> {
    const THREAD_COUNT: usize = 4;
    let next_index = AtomicUsize::new(0);
    let take_items = || {
        let mut taken =
            std::iter::from_fn(|| items.get(next_index.fetch_add(1, Ordering::Relaxed)));
        (taken.try_for_each(&work))
            .inspect_err(|_| next_index.store(items.len(), Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..THREAD_COUNT.min(items.len())).map(|_| scope.spawn(take_items)));
        (threads.into_iter()).try_for_each(|thread| thread.join().expect("the work does not panic"))
    })
}
