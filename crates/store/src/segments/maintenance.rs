//! The work on segments that no command needs: removing and archiving files.

use std::{
    fs, io,
    sync::{Arc, atomic::Ordering},
};

use itertools::Itertools;

use super::{
    Archive, SegmentName, SegmentRecord, SegmentStore, Source, check_failures, directory::FileKind,
    run_in_parallel, tables::scan_segment_records,
};
use crate::{DiskBackend, Store, StoreReader, backend::Backend, transaction::Transaction};

/// Bounds a pass, so that a long backlog delays no removal.
const MAX_ARCHIVED_PER_PASS: usize = 64;

/// Blocks in every method. Damage that it finds does not stop the gateway.
#[derive(Clone)]
pub struct SegmentMaintenance {
    pub(super) backend: Arc<DiskBackend>,
    pub(super) segments: Arc<SegmentStore>,
    reader: StoreReader,
}

#[derive(Debug)]
pub struct MaintenanceReport {
    pub local_count: usize,
    pub archived_count: usize,
    /// The local segments that belong in the object store.
    pub backlog_count: usize,
    /// Those that this pass has archived.
    pub moved_count: usize,
    /// Of the object store. The next pass tries again.
    pub archive_error: Option<io::Error>,
}

impl SegmentMaintenance {
    pub fn new(store: &Store) -> Self {
        Self {
            backend: store.backend.clone(),
            segments: (store.backend.get_segments().cloned()).expect("the store has segments"),
            reader: store.get_reader(),
        }
    }

    /// Removes what retention has deleted, and archives what exceeds the local limit. Returns `None`
    /// if nothing has changed since the last pass. Its time grows with the number of segments.
    pub fn run_pass(&self) -> io::Result<Option<MaintenanceReport>> {
        if !self.segments.is_changed.swap(false, Ordering::Relaxed) {
            return Ok(None);
        }
        let result = self.maintain_files();
        if !(result.as_ref())
            .is_ok_and(|report| report.backlog_count == 0 && report.archive_error.is_none())
        {
            self.segments.mark_changed();
        }
        result.map(Some)
    }

    /// Frees the disk space of the entries that the move to segments has deleted.
    pub fn compact_index(&self) -> io::Result<()> {
        self.backend.compact_index()
    }

    pub(super) fn read_recorded_count(&self) -> io::Result<u64> {
        let state = Transaction::new(&*self.backend).read_segment_state()?;
        Ok(state.map_or(0, |state| state.closed_numbers.start))
    }

    fn maintain_files(&self) -> io::Result<MaintenanceReport> {
        let (segments, tables) = (&self.segments, Transaction::new(&*self.backend));
        // A record below `recorded_count` has had its files, and is absent only if it is deleted.
        let (recorded_count, pruned_count) = (
            self.read_recorded_count()?,
            self.reader.get_totals().pruned_count,
        );
        let (mut local_count, mut index_count) = (0, 0);
        let (mut archivable_records, mut unused_files) = (Vec::new(), Vec::new());
        // The others are of closed segments, or of a snapshot that is being received.
        for file in
            (segments.directory.scan_files()?).filter_ok(|(name, _)| name.number < recorded_count)
        {
            let (name, kind) = file?;
            match tables.read_segment_record(name.number)? {
                Some(record) if record.get_name() == name && kind == FileKind::Index => {
                    index_count += 1
                }
                Some(record) if record.get_name() == name => {
                    local_count += 1;
                    archivable_records.extend(segments.archive.is_some().then_some(record));
                }
                record => unused_files.push((name, kind, record.is_none())),
            }
        }
        let scan_records = || scan_segment_records(&*self.backend, 0..recorded_count);
        let record_count = scan_records().process_results(|records| records.count())?;
        if index_count != record_count || local_count != record_count && segments.archive.is_none()
        {
            scan_records().try_for_each(|record| segments.note_missing_files(&record?))?;
        }

        if recorded_count > 0
            && (!unused_files.is_empty()
                || pruned_count != segments.terms.get_durable_pruned_count())
        {
            // Otherwise a crash could bring back the records of removed files.
            self.backend.create_view().persist()?;
            segments.terms.set_durable_pruned_count(pruned_count);
        }
        let (own_incarnation, mut archive_error) = (self.reader.lock_recent().incarnation, None);
        for (name, kind, is_deleted) in unused_files {
            // The index file stays until the object is gone, so that no crash or outage leaves one behind.
            if let Some(archive) = &segments.archive
                && kind == FileKind::Index
                && name.incarnation == own_incarnation
                && is_deleted
            {
                archive_error = archive_error.or_else(|| archive.delete_object(name).err());
                if archive_error.is_some() {
                    continue;
                }
            }
            segments.directory.remove_file(name, kind)?;
        }

        let mut report = MaintenanceReport {
            local_count,
            archived_count: record_count.saturating_sub(local_count),
            backlog_count: 0,
            moved_count: 0,
            archive_error,
        };
        if let Some(archive) = &segments.archive {
            archivable_records.sort_by_key(|record| record.number);
            self.archive_oldest(archive, archivable_records, recorded_count, &mut report)?;
        }
        Ok(report)
    }

    fn archive_oldest(
        &self,
        archive: &Archive,
        mut records: Vec<SegmentRecord>,
        recorded_count: u64,
        report: &mut MaintenanceReport,
    ) -> io::Result<()> {
        let segments = &self.segments;
        let get_path = |name: SegmentName| segments.directory.get_path(name, FileKind::Data);
        let mut kept_bytes = 0;
        while let Some(newest) = records.last() {
            kept_bytes += fs::metadata(get_path(newest.get_name()))?.len();
            if kept_bytes > archive.max_local_bytes {
                break;
            }
            records.pop();
        }
        let damaged_files = segments.lock_damaged_files().clone();
        let backlog_count = records.len();
        // A damaged file waits for its repair. A damaged object is replaced here, once a copy has arrived.
        records.retain(|record| !damaged_files.contains(&(record.number, FileKind::Data)));
        records.truncate(MAX_ARCHIVED_PER_PASS);
        let durable_count = segments.durable_recorded_count.load(Ordering::Relaxed);
        if (records.last()).is_some_and(|newest| newest.number >= durable_count) {
            // Otherwise a start after a crash would write the archived files again.
            self.backend.create_view().persist()?;
            (segments.durable_recorded_count).store(recorded_count, Ordering::Relaxed);
        }
        let result = check_failures(run_in_parallel(&records, |record| {
            segments.archive_segment(record)
        }));
        report.archive_error = report.archive_error.take().or(result.err());
        let moved_count = records
            .iter()
            .filter(|record| !get_path(record.get_name()).exists())
            .count();
        report.backlog_count = backlog_count - moved_count;
        report.moved_count = moved_count;
        report.local_count -= moved_count;
        report.archived_count += moved_count;
        Ok(())
    }
}

impl SegmentStore {
    fn note_missing_files(&self, record: &SegmentRecord) -> io::Result<()> {
        let local_data = self.archive.is_none().then_some(FileKind::Data);
        for kind in local_data.into_iter().chain([FileKind::Index]) {
            if !self.directory.has_file(record.get_name(), kind)? {
                self.lock_damaged_files().insert((record.number, kind));
            }
        }
        Ok(())
    }

    /// Returns the number from which on `records` fit into the local limit even before compression.
    pub(crate) fn find_first_local_number(&self, records: &[SegmentRecord]) -> u64 {
        let (Some(archive), mut kept_bytes) = (&self.archive, 0) else {
            return 0;
        };
        let exceeds_limit = |record: &&SegmentRecord| {
            kept_bytes += record.get_size_bytes();
            kept_bytes > archive.max_local_bytes
        };
        (records.iter().rev().find(exceeds_limit)).map_or(0, |record| record.number + 1)
    }

    /// Removes the local data file once this gateway has read a valid object back. Another gateway may
    /// have written that object.
    pub(crate) fn archive_segment(&self, record: &SegmentRecord) -> io::Result<()> {
        let (archive, name) = (
            self.archive.as_ref().expect("an archive is configured"),
            record.get_name(),
        );
        let verify_object = || record.verify_data(&archive.read_object(name, None)?);
        let result = match verify_object() {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::InvalidData
                ) =>
            {
                let file = (self.directory.read_file(name, FileKind::Data, None))
                    .and_then(|file| record.verify_data(&file).map(|()| file))
                    .map_err(|cause| {
                        self.create_error(record, Source::Local(FileKind::Data), cause)
                    })?;
                archive
                    .write_object(name, file)
                    .and_then(|()| verify_object())
            }
            result => result,
        };
        result.map_err(|cause| {
            io::Error::new(
                cause.kind(),
                format!("cannot archive segment {}: {cause}", record.number),
            )
        })?;
        self.cache
            .remove(&super::CacheKey::Table(record.data.hash, Source::Archive));
        self.directory.remove_file(name, FileKind::Data)
    }
}
