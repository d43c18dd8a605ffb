//! A backup is a snapshot stream and the files of its segments. Those are either in the same file
//! (`backup_layout`), or in `segments/` beside it, where several backups share them. Each segment has
//! its index file too, so that a damaged or lost data file costs only its requests.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering},
};

use bytes::Bytes;
use frostproof_replication::{SnapshotSink, StateMachine};
use itertools::Itertools;

use crate::{
    DiskBackend, Store, StoreReader,
    backend::{Backend, is_transient},
    backup_layout::{BackupLayout, LayoutWriter},
    disk_reserve::WriteClass,
    segments::{
        ArchiveAccess, SegmentName, SegmentRead, SegmentRecord, check_failures,
        directory::{DIRECTORY_NAME, FileKind, SegmentDirectory},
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
    layout: BackupLayout,
    /// Has `segments/`, unless the file has the segments itself.
    directory: PathBuf,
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

    /// Returns those of `records` that lack their data file, or that `is_verified` selects and that have a
    /// damaged one. It replaces a missing or damaged index file. An error of `is_verified` ends it.
    pub fn list_missing(
        &self,
        records: &[SegmentRecord],
        is_verified: impl Fn(&SegmentRecord) -> io::Result<bool> + Sync,
    ) -> io::Result<Vec<SegmentRecord>> {
        // `None` is a missing or damaged file.
        let check_segment = |record: &SegmentRecord| -> Result<(), Option<io::Error>> {
            let name = record.get_name();
            let has_file = |kind| self.0.has_file(name, kind);
            if !is_verified(record)? && has_file(FileKind::Data)? && has_file(FileKind::Index)? {
                return Ok(());
            }
            let read_file = |kind| self.0.read_whole_file(record, kind);
            let select_failure = |error: io::Error| {
                (is_transient(&error) || error.kind() == io::ErrorKind::PermissionDenied)
                    .then_some(error)
            };
            let data_file = read_file(FileKind::Data).map_err(select_failure)?;
            if (read_file(FileKind::Index).and_then(|file| record.decode_entries(&file))).is_ok() {
                return record.verify_data(&data_file).map_err(select_failure);
            }
            let index = record.derive_index(&data_file).map_err(select_failure)?;
            Ok((self.0).write_file(name, FileKind::Index, &index.file, WriteClass::Background)?)
        };
        (run_in_parallel(records, check_segment).into_iter())
            .map(|(record, failure)| failure.map_or_else(|| Ok(record.clone()), Err))
            .collect()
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

    /// Completes a backup that has its segments. `writer` appends to the file of `stream`. It removes the
    /// files of `records`, so they need no room twice.
    pub fn move_files_to(
        &self,
        records: &[SegmentRecord],
        stream: &File,
        writer: impl Write,
    ) -> io::Result<()> {
        let mut writer = LayoutWriter::new(stream, writer)?;
        let rounds = match writer.is_for_earlier_release()? {
            true => [FileKind::Data, FileKind::Index],
            false => [FileKind::Index, FileKind::Data],
        };
        for (round, record) in rounds.into_iter().cartesian_product(records) {
            let name = record.get_name();
            let kind = match self.0.has_file(name, round)? {
                true => round,
                false => FileKind::Index,
            };
            writer.write_frame(kind, &self.0.read_whole_file(record, kind)?)?;
            if round == FileKind::Data {
                self.0.remove_file(name, FileKind::Data)?;
            }
            if round == rounds[1] {
                self.0.remove_file(name, FileKind::Index)?;
            }
        }
        writer.finish_file()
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
    /// Reads the stream, and none of the segments. Shared ones are beside the target of a symbolic link,
    /// or else beside the link.
    pub fn open(path: &Path) -> io::Result<Self> {
        let layout = BackupLayout::open(File::open(path)?)?;
        let mut directory = fs::canonicalize(path)?.with_file_name("");
        if !directory.join(DIRECTORY_NAME).try_exists()? {
            directory = fs::canonicalize(std::path::absolute(path)?.with_file_name(""))?;
        }
        Ok(Self { layout, directory })
    }

    /// Completes a backup whose segments are shared. `writer` appends to the file of `stream`.
    pub fn append_state_copy(stream: &File, writer: impl Write) -> io::Result<()> {
        let writer = LayoutWriter::new(stream, writer)?;
        match writer.is_for_earlier_release()? {
            true => Ok(()),
            false => writer.finish_file(),
        }
    }

    /// By ascending number.
    pub fn get_records(&self) -> &[SegmentRecord] {
        &self.layout.records
    }

    /// Returns whether only the second copy of the stream is intact.
    pub fn has_damaged_state(&self) -> bool {
        self.layout.has_damaged_stream()
    }

    /// Returns whether a restore reads the shared segments of `directory`.
    pub fn uses_segments_in(&self, directory: &Path) -> io::Result<bool> {
        Ok(!self.layout.has_frames() && self.directory == fs::canonicalize(directory)?)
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
        let file = self.read_file(record, FileKind::Data)?;
        record.verify_data(&file).map(|()| file)
    }

    /// Returns the verified index file of a segment.
    pub fn read_index_file(&self, record: &SegmentRecord) -> io::Result<Bytes> {
        let file = self.read_file(record, FileKind::Index)?;
        record.decode_entries(&file).map(|_| file)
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
        sink.read_from(&mut self.layout.open_stream()?)?;
        let segments = (store.backend.get_segments().cloned()).expect("the store has segments");
        let first_local_number = segments.find_first_local_number(self.get_records());
        let lost_count = AtomicUsize::new(0);
        check_failures(run_in_parallel(self.get_records(), |record| {
            let name = record.get_name();
            // The outer error is of the store's disk, and the inner one of the backup.
            let import_file = |kind| match self.read_file(record, kind) {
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
                Err(_) => "; the backup has no intact copy of its ids either, so use another one",
            };
            let message = format!("segment {name}: {error}{remedy}");
            Err(io::Error::new(error.kind(), message))
        }))?;
        store.install_snapshot(sink)?;
        Ok(lost_count.into_inner())
    }

    fn read_file(&self, record: &SegmentRecord, kind: FileKind) -> io::Result<Bytes> {
        let (name, records) = (record.get_name(), self.get_records());
        let index = records.partition_point(|record| record.number < name.number);
        if self.layout.has_frames() && records.get(index).map(SegmentRecord::get_name) == Some(name)
        {
            return self.layout.read_file(index, kind);
        }
        let shared_files = SegmentDirectory::new(&self.directory);
        (shared_files.read_whole_file(record, kind)).map_err(|error| {
            let path = shared_files.get_path(name, kind);
            io::Error::new(error.kind(), format!("{}: {error}", path.display()))
        })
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
