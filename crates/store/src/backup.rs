//! A backup is a snapshot stream and the data files of its segments. Those either follow the stream in
//! the same file, each with its kind and length in front, or are in `segments/` beside it, where
//! several backups share them. A segment whose data was lost is represented by its index file.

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
    segments::{
        SegmentName, SegmentRecord,
        directory::{FileKind, SegmentDirectory},
        parts::Part,
        run_in_parallel,
        tables::scan_segment_records,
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
            _ => scan_segment_records(&*reader.backend, 0..u64::MAX)
                .map_ok(|record| record.last_accepted_at_unix_ms)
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

    /// Returns those of `records` whose data file is missing, or with `verifies_files`, damaged.
    pub fn list_missing(
        &self,
        records: &[SegmentRecord],
        verifies_files: bool,
    ) -> io::Result<Vec<SegmentRecord>> {
        let is_present = |record: &SegmentRecord| {
            let verify_file = || {
                record.verify_data(&self.0.read_file(record.get_name(), FileKind::Data, None)?)
            };
            self.0
                .has_file(record.get_name(), FileKind::Data)
                .unwrap_or(false)
                && (!verifies_files || verify_file().is_ok())
        };
        Ok(records
            .iter()
            .filter(|record| !is_present(record))
            .cloned()
            .collect())
    }

    /// Fails with `InvalidData` unless a restore would accept `file`.
    pub fn add_data_file(&self, record: &SegmentRecord, file: &Bytes) -> io::Result<()> {
        record.derive_index(file)?;
        self.0
            .write_file(record.get_name(), FileKind::Data, &[file])
    }

    /// For a segment whose data is lost.
    pub fn add_index_file(&self, record: &SegmentRecord, file: &Bytes) -> io::Result<()> {
        record.decode_entries(file)?;
        self.0
            .write_file(record.get_name(), FileKind::Index, &[file])
    }

    /// Appends the files of `records` to a snapshot stream, and removes each, so they need no room twice.
    pub fn move_files_to(
        &self,
        records: &[SegmentRecord],
        writer: &mut impl Write,
    ) -> io::Result<()> {
        for record in records {
            let (kind, file) = read_shared_file(&self.0, record.get_name())?;
            (kind, &file[..]).serialize(writer)?;
            self.0.remove_file(record.get_name(), kind)?;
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
        let (_, file) = self.read_file(record.get_name())?;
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

    /// Replaces the state of `store`, and returns the number of segments whose data the backup lacks.
    /// Older segments go to the store's archive at once, so they need no room on its disk.
    pub fn restore_into(&self, store: &mut Store) -> io::Result<usize> {
        let mut sink = store.create_snapshot_sink()?;
        (&self.file).rewind()?;
        sink.read_from(&mut &self.file)?;
        let segments = (store.backend.get_segments().cloned()).expect("the store has segments");
        let first_local_number = segments.find_first_local_number(&self.records);
        let lost_count = AtomicUsize::new(0);
        run_in_parallel(&self.records, |record| {
            let imported = (self.read_file(record.get_name()))
                .and_then(|(kind, file)| segments.import_file(record, kind, &file).map(|()| kind));
            match imported {
                Ok(FileKind::Index) => drop(lost_count.fetch_add(1, Ordering::Relaxed)),
                Ok(FileKind::Data) if record.number < first_local_number => {
                    if let Err(error) = segments.archive_segment(record) {
                        tracing::warn!(%error, "keeping a segment on the local disk");
                    }
                }
                Ok(FileKind::Data) => {}
                // The object store may have a copy.
                Err(error) => segments.reindex_segment(record).map_err(|_| {
                    io::Error::new(
                        error.kind(),
                        format!("segment {}: {error}", record.get_name()),
                    )
                })?,
            }
            Ok(())
        })?;
        store.install_snapshot(sink)?;
        Ok(lost_count.into_inner())
    }

    fn read_file(&self, name: SegmentName) -> io::Result<(FileKind, Bytes)> {
        let Some(&(kind, offset, length)) = self.attached_files.get(&name) else {
            return read_shared_file(&self.shared_files, name);
        };
        if offset + u64::from(length) > self.file.metadata()?.len() {
            return Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the backup is truncated",
            ));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok((kind, bytes.into()))
    }
}

impl Store {
    /// Verifies each segment's files. An archived one only has to exist.
    pub fn verify_segments(&self) -> io::Result<()> {
        let segments = (self.backend.get_segments()).expect("the store has segments");
        let records: Vec<_> = scan_segment_records(&*self.backend, 0..u64::MAX).try_collect()?;
        run_in_parallel(&records, |record| {
            segments.verify_file(record, FileKind::Data, false)?;
            (segments
                .verify_file(record, FileKind::Index, false)
                .map(drop))
            .or_else(|_| segments.reindex_segment(record))
        })
    }
}

fn read_shared_file(
    directory: &SegmentDirectory,
    name: SegmentName,
) -> io::Result<(FileKind, Bytes)> {
    let kind = match !directory.has_file(name, FileKind::Data)?
        && directory.has_file(name, FileKind::Index)?
    {
        true => FileKind::Index,
        false => FileKind::Data,
    };
    let file = directory.read_file(name, kind, None).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("{}: {error}", directory.get_path(name, kind).display()),
        )
    })?;
    Ok((kind, file))
}
