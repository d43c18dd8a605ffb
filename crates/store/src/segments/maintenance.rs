//! The work on segments that no command needs: removing and archiving files.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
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
    pub(super) reader: StoreReader,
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
    /// Of a local file that is no longer needed. The next pass tries again.
    pub removal_error: Option<io::Error>,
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
        if !(result.as_ref()).is_ok_and(|report| {
            report.backlog_count == 0
                && report.archive_error.is_none()
                && report.removal_error.is_none()
        }) {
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
        let mut report = MaintenanceReport {
            local_count,
            archived_count: record_count.saturating_sub(local_count),
            backlog_count: 0,
            moved_count: 0,
            archive_error: None,
            removal_error: segments.remove_unused_files(&unused_files).err(),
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
        select_batch(
            &mut records,
            |record| record.number,
            &segments.next_archived_number,
        );
        let durable_count = segments.durable_recorded_count.load(Ordering::Relaxed);
        if (records.iter()).any(|record| record.number >= durable_count) {
            // Otherwise a start after a crash would write the archived files again.
            self.backend.create_view().persist()?;
            (segments.durable_recorded_count).store(recorded_count, Ordering::Relaxed);
        }
        let result = check_failures(run_in_parallel(&records, |record| {
            segments.archive_segment(record)
        }));
        report.archive_error = result.err();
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
    /// Each of `files` tells whether retention has deleted its segment.
    fn remove_unused_files(&self, files: &[(SegmentName, FileKind, bool)]) -> io::Result<()> {
        let remove_files = |removed_kind| {
            let files = files.iter().filter(|(_, kind, _)| *kind == removed_kind);
            check_failures(Vec::from_iter(files.filter_map(|(name, kind, _)| {
                Some((name, self.directory.remove_file(*name, *kind).err()?))
            })))
        };
        // First, since the next write needs disk space.
        let data_result = remove_files(FileKind::Data);
        let deleted_names = Vec::from_iter(
            (files.iter()).filter_map(|(name, _, is_deleted)| is_deleted.then_some((*name).into())),
        );
        if self.archive.is_some() && !deleted_names.is_empty() {
            // Until then, only an index file shows that its segment was this cluster's.
            self.deleted_segments.add_names(&deleted_names)?;
            (self.pending_deletions.lock().expect("lock is not poisoned")).extend(deleted_names);
        }
        data_result.and(remove_files(FileKind::Index))
    }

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
        let source = Source::Local(FileKind::Data);
        let load_file = || {
            (self.read_source(record, source, None))
                .and_then(|file| record.verify_data(&file).map(|()| file))
                .map_err(|cause| self.create_error(record, source, cause))
        };
        let result = archive.store_object(record, load_file);
        result.map_err(|cause| {
            io::Error::new(
                cause.kind(),
                format!("cannot archive segment {}: {cause}", record.number),
            )
        })?;
        self.forget_object_table(record);
        self.directory.remove_file(name, FileKind::Data)
    }
}

/// Keeps the next batch of `items`, which ascend by number, and moves `next_number` behind it.
fn select_batch<T>(items: &mut Vec<T>, get_number: impl Fn(&T) -> u64, next_number: &AtomicU64) {
    let first_number = next_number.load(Ordering::Relaxed);
    items.sort_by_key(|item| get_number(item) < first_number);
    let first_omitted = items.get(MAX_ARCHIVED_PER_PASS);
    next_number.store(first_omitted.map_or(0, get_number), Ordering::Relaxed);
    items.truncate(MAX_ARCHIVED_PER_PASS);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_that_always_fail_leave_each_other_its_turn() {
        let (numbers, next_number) = (0..150, AtomicU64::default());
        let list_batch = |_| {
            let mut batch = Vec::from_iter(numbers.clone());
            select_batch(&mut batch, |number| *number, &next_number);
            batch
        };
        assert!((0..3).flat_map(list_batch).unique().eq(numbers.clone()));
    }
}
