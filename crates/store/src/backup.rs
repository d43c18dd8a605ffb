//! A backup is a snapshot stream and the data files of its segments. Those either follow the stream in
//! the same file, each with its kind and length in front, or are in `segments/` beside it, where
//! several backups share them. A segment whose data was lost is represented by its index file. The
//! shared directory has that file of every segment, so that one damaged data file costs only its requests.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicUsize, Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_replication::{SnapshotSink, StateMachine};
use itertools::Itertools;

use crate::{
    DiskBackend, Store, StoreReader,
    backend::Backend,
    disk_reserve::WriteClass,
    segments::{
        ArchiveAccess, SegmentName, SegmentRead, SegmentRecord, check_failures,
        directory::{FileKind, SegmentDirectory},
        parts::Part,
        run_in_parallel, select_losses,
        tables::{scan_parts, scan_segment_records},
    },
    snapshot::read_segment_records,
};

const TAG_PREFIX: &[u8] = b"frostproof-snapshot-";

pub struct BackupSummary {
    pub request_count: u64,
    /// When the newest request was accepted.
    pub last_request_unix_ms: Option<u64>,
}

/// The segment files of one or more backups.
pub struct BackupSegments(SegmentDirectory);

/// A backup whose stream was verified.
pub struct BackupFile {
    file: File,
    records: Vec<SegmentRecord>,
    /// The kind, offset and length of each file that follows the stream.
    attached_files: HashMap<SegmentName, (FileKind, u64, u32)>,
    shared_files: SegmentDirectory,
}

impl BackupSummary {
    pub fn read(reader: &StoreReader) -> io::Result<Self> {
        let totals = reader.get_totals();
        let last_sequence = totals.accepted_count.saturating_sub(1);
        let last_request_unix_ms = match reader.get_request_by_sequence(last_sequence) {
            Ok(Some(request)) => Some(request.header.accepted_at_unix_ms),
            // Its segment's files are elsewhere.
            _ => scan_parts(
                &*reader.backend,
                &(totals.pruned_count..totals.accepted_count),
            )
            .map_ok(|part| part.accepted_unix_ms[1])
            .process_results(|times| times.max())?,
        };
        Ok(Self {
            request_count: totals.accepted_count - totals.pruned_count,
            last_request_unix_ms,
        })
    }
}

impl SegmentRecord {
    /// Returns the key under which a gateway supplies and accepts the data file.
    pub fn build_data_key(&self) -> Bytes {
        Part::Data.build_key(self.number)
    }

    pub fn build_index_key(&self) -> Bytes {
        Part::Index.build_key(self.number)
    }
}

impl BackupSegments {
    /// The files are in a subdirectory of `directory`. The caller excludes other writers.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let files = SegmentDirectory::new(directory);
        files.remove_temporary_files()?;
        Ok(Self(files))
    }

    /// Returns those of `records` that lack a file, or that `is_verified` selects and that have a damaged one.
    pub fn list_missing(
        &self,
        records: &[SegmentRecord],
        is_verified: impl Fn(&SegmentRecord) -> bool,
    ) -> Vec<SegmentRecord> {
        let is_present = |record: &SegmentRecord| {
            let (name, is_verified) = (record.get_name(), is_verified(record));
            let verify_file = |kind| {
                let file = self.0.read_file(name, kind, None)?;
                match kind {
                    FileKind::Data => record.verify_data(&file),
                    FileKind::Index => record.decode_entries(&file).map(drop),
                }
            };
            [FileKind::Data, FileKind::Index].into_iter().all(|kind| {
                self.0.has_file(name, kind).unwrap_or(false)
                    && (!is_verified || verify_file(kind).is_ok())
            })
        };
        Vec::from_iter((records.iter().filter(|record| !is_present(record))).cloned())
    }

    /// Also writes the index file. Fails with `InvalidData` unless a restore would accept `file`.
    pub fn add_data_file(&self, record: &SegmentRecord, file: &Bytes) -> io::Result<()> {
        let (name, index) = (record.get_name(), record.derive_index(file)?);
        self.0
            .write_file(name, FileKind::Index, &index.file, WriteClass::Background)?;
        self.0
            .write_file(name, FileKind::Data, &[file], WriteClass::Background)
    }

    /// For a segment whose data is lost.
    pub fn add_index_file(&self, record: &SegmentRecord, file: &Bytes) -> io::Result<()> {
        record.decode_entries(file)?;
        self.0.write_file(
            record.get_name(),
            FileKind::Index,
            &[file],
            WriteClass::Background,
        )
    }

    /// Appends the files of `records` to a snapshot stream, and removes each, so they need no room twice.
    pub fn move_files_to(
        &self,
        records: &[SegmentRecord],
        writer: &mut impl Write,
    ) -> io::Result<()> {
        for record in records {
            let name = record.get_name();
            let kind = match self.0.has_file(name, FileKind::Data)? {
                true => FileKind::Data,
                false => FileKind::Index,
            };
            (kind, &self.0.read_file(name, kind, None)?[..]).serialize(writer)?;
            self.0.remove_file(name, kind)?;
        }
        Ok(())
    }

    pub fn remove_files_except(&self, names: &HashSet<SegmentName>) -> io::Result<()> {
        let files: Vec<_> = self
            .0
            .scan_files()?
            .filter_ok(|(name, _)| !names.contains(name))
            .try_collect()?;
        (files.iter()).try_for_each(|(name, kind)| self.0.remove_file(*name, *kind))
    }
}

impl BackupFile {
    /// Reads the stream, and none of the segments.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let records = read_segment_records(&mut reader)?;
        let mut attached_files = HashMap::new();
        if !reader.fill_buf()?.is_empty() {
            for record in &records {
                let (kind, length) = <(FileKind, u32)>::deserialize_reader(&mut reader)?;
                attached_files.insert(record.get_name(), (kind, reader.stream_position()?, length));
                reader.seek_relative(length.into())?;
            }
        }
        Ok(Self {
            file: reader.into_inner(),
            records,
            attached_files,
            shared_files: SegmentDirectory::new(&path.with_file_name("")),
        })
    }

    /// Verifies a stream, and returns the segments that it names.
    pub fn read_records(stream: &mut impl Read) -> io::Result<Vec<SegmentRecord>> {
        read_segment_records(&mut BufReader::new(stream))
    }

    /// Returns whether the file starts like a backup.
    pub fn has_tag(path: &Path) -> io::Result<bool> {
        let mut start = Vec::new();
        File::open(path)?
            .take(TAG_PREFIX.len() as u64)
            .read_to_end(&mut start)?;
        Ok(start == TAG_PREFIX)
    }

    /// Returns the verified data file of a segment.
    pub fn read_data_file(&self, record: &SegmentRecord) -> io::Result<Bytes> {
        let file = self.read_file(record.get_name(), FileKind::Data)?;
        record.verify_data(&file).map(|()| file)
    }

    /// Loads the stream into a temporary store in `directory`, and returns its log index and summary.
    pub fn restore_state(
        stream: &mut impl Read,
        directory: &Path,
    ) -> io::Result<(Option<u64>, BackupSummary)> {
        let mut store = Store::load(DiskBackend::open_without_segments(directory)?)?;
        let mut sink = store.create_snapshot_sink()?;
        sink.read_from(stream)?;
        store.install_snapshot(sink)?;
        let index = store.get_applied_position()?.map(|position| position.index);
        Ok((index, BackupSummary::read(&store.get_reader())?))
    }

    /// Replaces the state of `store`, and returns the number of segments whose data is intact neither in
    /// the backup nor in the store's archive. Without `accepts_data_loss`, it fails if there is one.
    /// Older segments go to the store's archive at once, so they need no room on its disk.
    pub fn restore_into(&self, store: &mut Store, accepts_data_loss: bool) -> io::Result<usize> {
        let mut sink = store.create_snapshot_sink()?;
        (&self.file).rewind()?;
        sink.read_from(&mut &self.file)?;
        let segments = (store.backend.get_segments().cloned()).expect("the store has segments");
        let first_local_number = segments.find_first_local_number(&self.records);
        let lost_count = AtomicUsize::new(0);
        check_failures(run_in_parallel(&self.records, |record| {
            let name = record.get_name();
            // The outer error is of the store's disk, and the inner one of the backup.
            let import_file = |kind| match self.read_file(name, kind) {
                Ok(file) => match segments.import_file(record, kind, &file) {
                    Err(error) if error.kind() != io::ErrorKind::InvalidData => Err(error),
                    result => Ok(result),
                },
                Err(error) => Ok(Err(error)),
            };
            let Err(error) = import_file(FileKind::Data)? else {
                if record.number < first_local_number
                    && let Err(error) = segments.archive_segment(record)
                {
                    tracing::warn!(%error, "keeping a segment on the local disk");
                }
                return Ok(());
            };
            // The object store may have a copy.
            match segments.rebuild_index(record, ArchiveAccess::Allowed) {
                SegmentRead::Found(()) => return Ok(()),
                SegmentRead::Lost(_) => {}
                SegmentRead::Unavailable(cause) => {
                    return Err(io::Error::other(format!(
                        "segment {name}: {error}, and {cause}; restore again once that works"
                    )));
                }
            }
            let remedy = match import_file(FileKind::Index)? {
                Ok(()) if accepts_data_loss => {
                    lost_count.fetch_add(1, Ordering::Relaxed);
                    return Ok(());
                }
                Ok(()) => "; pass --accept-data-loss to keep only the ids of its requests",
                Err(_) => "",
            };
            let message = format!("segment {name}: {error}{remedy}");
            Err(io::Error::new(error.kind(), message))
        }))?;
        store.install_snapshot(sink)?;
        Ok(lost_count.into_inner())
    }

    fn read_file(&self, name: SegmentName, kind: FileKind) -> io::Result<Bytes> {
        let Some(&(attached_kind, offset, length)) = self.attached_files.get(&name) else {
            return (self.shared_files.read_file(name, kind, None)).map_err(|error| {
                let path = self.shared_files.get_path(name, kind);
                io::Error::new(error.kind(), format!("{}: {error}", path.display()))
            });
        };
        if attached_kind != kind {
            return Err(io::Error::new(
                io::ErrorKind::NotFound,
                "the backup was written without that file",
            ));
        }
        if offset + u64::from(length) > self.file.metadata()?.len() {
            return Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the backup is truncated",
            ));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }
}

impl Store {
    /// Verifies each segment's files. An archived one only has to exist. Returns the cause of each loss,
    /// and fails if it cannot tell.
    pub fn verify_segments(&self) -> io::Result<Vec<io::Error>> {
        let segments = (self.backend.get_segments()).expect("the store has segments");
        let records: Vec<_> = scan_segment_records(&*self.backend, 0..u64::MAX).try_collect()?;
        let verify_segment = |record: &SegmentRecord| {
            (segments.verify_file(record, FileKind::Data, false)).into_result()?;
            match segments.verify_file(record, FileKind::Index, false) {
                SegmentRead::Lost(_) => segments.reindex_segment(record).into_result(),
                read => read.into_result().map(drop),
            }
        };
        Ok(select_losses(run_in_parallel(&records, verify_segment))?
            .into_iter()
            .map(|(_, error)| error)
            .collect())
    }
}
