//! Verifies the files of the segments and of the term index, and repairs what needs no peer.

use std::{io, ops::Range};

use bytes::Bytes;
use itertools::Itertools;

use super::{
    ArchiveAccess, SegmentMaintenance, SegmentRead, SegmentRecord, SegmentStore, Source,
    check_failures, directory::FileKind, parts::Part, run_in_parallel,
    tables::scan_segment_records,
};
use crate::{term_index::RunCursor, transaction::Transaction};

/// Also paces the calls to the object store.
const MIN_STEP_BYTES: u64 = 256 << 10;

/// The position of a scrub.
pub struct ScrubCursor {
    next_number: Option<u64>,
    runs: Option<RunCursor>,
    /// Of a run that could not be rebuilt. It ends the pass only after the other runs.
    rebuild_error: Option<io::Error>,
}

impl SegmentMaintenance {
    /// Starts at a random segment if `is_first_pass`, so that a gateway that restarts more often than a
    /// pass lasts still verifies each.
    pub fn start_scrub(&self, is_first_pass: bool) -> io::Result<ScrubCursor> {
        let end_number = if is_first_pass {
            self.read_recorded_count()?
        } else {
            0
        };
        Ok(ScrubCursor {
            next_number: Some(rand::random_range(0..end_number.max(1))),
            runs: None,
            rebuild_error: None,
        })
    }

    /// Verifies the next segment or part of the term index, and returns the bytes that it has read, or
    /// `None` at the end. Of an object it checks only the presence.
    pub fn scrub_next(&self, cursor: &mut ScrubCursor) -> io::Result<Option<u64>> {
        if let Some(number) = cursor.next_number {
            let record = scan_segment_records(&*self.backend, number..u64::MAX)
                .next()
                .transpose()?;
            cursor.next_number = record.as_ref().map(|record| record.number + 1);
            if let Some(record) = record {
                // `verify_file` notes the damage, and an outage of the object store is no finding.
                let verify_file = |kind| match self.segments.verify_file(&record, kind, false) {
                    SegmentRead::Found(size_bytes) => size_bytes,
                    SegmentRead::Lost(_) | SegmentRead::Unavailable(_) => 0,
                };
                let size_bytes = verify_file(FileKind::Data) + verify_file(FileKind::Index);
                return Ok(Some(size_bytes.max(MIN_STEP_BYTES)));
            }
        }
        let runs = (cursor.runs).get_or_insert_with(|| self.segments.terms.create_cursor());
        let Some(damaged_run) = runs.verify_next_part(MIN_STEP_BYTES)? else {
            return cursor.rebuild_error.take().map_or(Ok(None), Err);
        };
        if let Some(run) = damaged_run {
            let result =
                (self.segments.terms).rebuild_run(run, self.read_recorded_count()?, |numbers| {
                    self.reindex_segments(numbers)
                });
            cursor.rebuild_error = cursor.rebuild_error.take().or(result.err());
        }
        Ok(Some(MIN_STEP_BYTES))
    }

    /// Adds no run while an index file is lost, so that repeated passes do not grow the term index.
    fn reindex_segments(&self, numbers: &[Range<u64>]) -> io::Result<()> {
        let records: Vec<_> = (numbers.iter())
            .flat_map(|numbers| scan_segment_records(&*self.backend, numbers.clone()))
            .try_collect()?;
        check_failures(run_in_parallel(&records, |record| {
            self.segments.ensure_index_file(record).into_result()
        }))?;
        (records.iter()).try_for_each(|record| self.segments.reindex_segment(record).into_result())
    }

    /// Repairs what needs no peer. Returns the keys of the other damaged files, for
    /// [`ValueStore`](frostproof_replication::ValueStore).
    pub fn list_damaged_keys(&self) -> io::Result<Vec<Bytes>> {
        let (segments, mut keys) = (&self.segments, Vec::new());
        let damaged_files = segments.lock_damaged_files().clone();
        for (number, kind) in damaged_files {
            let record = Transaction::new(&*self.backend).read_segment_record(number)?;
            let is_intact = record.is_none_or(|record| match kind {
                FileKind::Data => segments
                    .verify_file(&record, kind, true)
                    .into_result()
                    .is_ok(),
                FileKind::Index => segments.ensure_index_file(&record).into_result().is_ok(),
            });
            match (is_intact, kind) {
                (true, _) => drop(segments.lock_damaged_files().remove(&(number, kind))),
                (false, FileKind::Data) => keys.push(Part::Data.build_key(number)),
                (false, FileKind::Index) => keys.push(Part::Index.build_key(number)),
            }
        }
        Ok(keys)
    }
}

impl SegmentStore {
    /// Verifies the index file, and derives a damaged or missing one from the data file.
    pub(crate) fn ensure_index_file(&self, record: &SegmentRecord) -> SegmentRead<()> {
        match self.verify_file(record, FileKind::Index, false) {
            SegmentRead::Found(_) => SegmentRead::Found(()),
            SegmentRead::Lost(_) => self.rebuild_index(record, ArchiveAccess::Allowed),
            SegmentRead::Unavailable(error) => SegmentRead::Unavailable(error),
        }
    }

    /// Returns the bytes that it has read. Without `reads_object`, an object only has to exist.
    pub(crate) fn verify_file(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
        reads_object: bool,
    ) -> SegmentRead<u64> {
        self.read_any_copy(record, kind, ArchiveAccess::Allowed, |source| {
            match &self.archive {
                Some(archive) if source == Source::Archive && !reads_object => {
                    super::require_object(archive.check_presence(record)?).map(|()| 0)
                }
                _ => {
                    let file = self.read_source(record, source, None)?;
                    (record.get_summary(kind).verify_file(&file, |_, _| Ok(())))
                        .map(|()| file.len() as u64)
                }
            }
        })
    }
}
