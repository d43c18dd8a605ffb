//! The segments in the replicated state.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;

use super::{
    ArchiveAccess, RowLocation, SegmentRecord, SegmentStore, run_in_parallel, select_losses,
};
use crate::{
    Totals,
    backend::{Backend, Order, create_corruption_error},
    keys::Table,
    recent_requests::RecentRequest,
    transaction::Transaction,
};

/// An entry of `Table::SegmentsBySequence` covers this many sequences.
const BUCKET_SIZE: u64 = 4096;

/// Exists from the first request or move at command version 4. Until then all requests are indexed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentState {
    /// The requests that were accepted before, and still have entries in the tables of ids and labels.
    pub(crate) indexed_sequences: Range<u64>,
    /// The numbers in `Table::ClosedSegment`. Lower ones are recorded, and the end is the open one's.
    pub(crate) closed_numbers: Range<u64>,
    /// No request of the open segment that was moved has a lower sequence.
    pub(crate) first_moved_sequence: u64,
    /// No other request of the open segment, and no pending one, has a lower sequence.
    pub(crate) first_finished_sequence: u64,
}

/// A segment whose requests are decided, and still in the tables.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ClosedSegment {
    pub(crate) incarnation: u128,
    /// Ascending.
    pub(crate) sequences: Vec<u64>,
}

/// The requests that one segment has in one bucket.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentPart {
    pub(crate) segment_number: u64,
    pub(crate) sequences: Range<u64>,
    /// The earliest and the latest.
    pub(crate) accepted_unix_ms: [u64; 2],
}

type Bucket = Vec<SegmentPart>;

impl SegmentPart {
    /// `requests` are sorted by sequence.
    pub(crate) fn from_requests(
        segment_number: u64,
        requests: &[(u64, RecentRequest)],
    ) -> Vec<Self> {
        let create_part = |part: &[(u64, RecentRequest)]| {
            let times = (part.iter()).map(|(_, recent)| recent.request.header.accepted_at_unix_ms);
            Self {
                segment_number,
                sequences: part[0].0..part[part.len() - 1].0 + 1,
                accepted_unix_ms: (times.minmax().into_option())
                    .expect("a part has a request")
                    .into(),
            }
        };
        (requests.chunk_by(|left, right| left.0 / BUCKET_SIZE == right.0 / BUCKET_SIZE))
            .map(create_part)
            .collect()
    }
}

impl SegmentState {
    /// Returns ranges that hold the pending requests and those of the open segment, and no indexed one.
    pub(crate) fn list_unclosed_ranges(&self, totals: &Totals) -> [Range<u64>; 2] {
        let indexed = &self.indexed_sequences;
        [
            (self.first_moved_sequence, indexed.start),
            (
                self.first_finished_sequence.max(indexed.end),
                totals.accepted_count,
            ),
        ]
        .map(|(start, end)| start.max(totals.pruned_count).min(end)..end)
    }
}

impl Transaction<'_> {
    pub(crate) fn read_closed_segments(
        &self,
        state: &SegmentState,
    ) -> io::Result<Vec<ClosedSegment>> {
        (state.closed_numbers.clone())
            .map(|number| self.read_required(&Table::ClosedSegment.build_sequence_key(number)))
            .collect()
    }

    pub(crate) fn read_segment_state(&self) -> io::Result<Option<SegmentState>> {
        self.read(&Table::SegmentState.get_prefix())
    }

    pub(crate) fn read_indexed_sequences(&self, totals: &Totals) -> io::Result<Range<u64>> {
        let all_sequences = totals.pruned_count..totals.accepted_count;
        Ok((self.read_segment_state()?).map_or(all_sequences, |state| state.indexed_sequences))
    }

    pub(crate) fn read_segment_record(&self, number: u64) -> io::Result<Option<SegmentRecord>> {
        self.read(&Table::SegmentRecord.build_sequence_key(number))
    }

    pub(crate) fn add_segment_record(
        &mut self,
        record: &SegmentRecord,
        parts: Vec<SegmentPart>,
    ) -> io::Result<()> {
        self.put(
            Table::SegmentRecord.build_sequence_key(record.number),
            record,
        );
        for part in parts {
            let key =
                Table::SegmentsBySequence.build_sequence_key(part.sequences.start / BUCKET_SIZE);
            let mut bucket: Bucket = self.read(&key)?.unwrap_or_default();
            bucket.push(part);
            self.put(key, &bucket);
        }
        Ok(())
    }

    /// Returns the recorded segments that may hold any of `sequences`, which is a short range.
    pub(crate) fn list_segments_with(
        &self,
        sequences: &Range<u64>,
    ) -> io::Result<Vec<SegmentRecord>> {
        let mut numbers = Vec::new();
        for bucket_number in sequences.start / BUCKET_SIZE..sequences.end.div_ceil(BUCKET_SIZE) {
            let key = Table::SegmentsBySequence.build_sequence_key(bucket_number);
            let bucket: Bucket = self.read(&key)?.unwrap_or_default();
            numbers.extend(bucket.into_iter().filter_map(|part| {
                (part.sequences.start < sequences.end && sequences.start < part.sequences.end)
                    .then_some(part.segment_number)
            }));
        }
        (numbers.into_iter().sorted().dedup())
            .filter_map(|number| self.read_segment_record(number).transpose())
            .collect()
    }

    /// Deletes the buckets that end within `sequences`.
    pub(crate) fn delete_buckets(&mut self, sequences: &Range<u64>) {
        for bucket_number in sequences.start / BUCKET_SIZE..sequences.end / BUCKET_SIZE {
            self.delete(Table::SegmentsBySequence.build_sequence_key(bucket_number));
        }
    }

    /// The caller has checked that retention has not deleted `sequence`.
    pub(crate) fn find_segment_row(
        &self,
        segments: &SegmentStore,
        sequence: u64,
        access: ArchiveAccess,
    ) -> io::Result<Option<RowLocation>> {
        // The ranges of segments overlap, so one that cannot be read must not hide another's request.
        let mut result = Ok(None);
        for record in self.list_segments_with(&(sequence..sequence.saturating_add(1)))? {
            match segments.find_row(record, sequence, access) {
                Ok(None) => {}
                Ok(location) => return Ok(location),
                Err(error) => result = result.and(Err(error)),
            }
        }
        result
    }
}

pub(crate) fn scan_segment_records(
    backend: &dyn Backend,
    numbers: Range<u64>,
) -> impl Iterator<Item = io::Result<SegmentRecord>> + use<> {
    let [start, end] =
        [numbers.start, numbers.end].map(|number| Table::SegmentRecord.build_sequence_key(number));
    (backend.scan(start..end, Order::Ascending)).map(|entry| borsh::from_slice(&entry?.1))
}

/// Returns the parts in the buckets that cover `sequences`, from the last bucket to the first.
pub(crate) fn scan_parts(
    backend: &dyn Backend,
    sequences: &Range<u64>,
) -> impl Iterator<Item = io::Result<SegmentPart>> + use<> {
    let first_number = sequences.start / BUCKET_SIZE;
    let [start, end] = [
        first_number,
        sequences.end.div_ceil(BUCKET_SIZE).max(first_number),
    ]
    .map(|number| Table::SegmentsBySequence.build_sequence_key(number));
    (backend.scan(start..end, Order::Descending))
        .map(|entry| borsh::from_slice::<Bucket>(&entry?.1))
        .flatten_ok()
}

/// Adds the segments to the term index that it lacks. Returns those that have no intact file, each with its error.
pub(crate) fn complete_term_index(
    backend: &dyn Backend,
    pruned_count: u64,
) -> io::Result<Vec<(u64, io::Error)>> {
    let Some(segments) = backend.get_segments() else {
        return Ok(Vec::new());
    };
    let state = Transaction::new(backend).read_segment_state()?;
    let recorded_count = state.map_or(0, |state| state.closed_numbers.start);
    let mut failures = Vec::new();
    for gap in segments.terms.list_gaps(recorded_count, pruned_count)? {
        let records: Vec<_> = scan_segment_records(backend, gap).try_collect()?;
        if !records.is_empty() {
            tracing::warn!(
                segment_count = records.len(),
                "rebuilding a part of the term index"
            );
        }
        let reindex_segment = |record: &_| segments.reindex_segment(record).into_result();
        let losses = select_losses(run_in_parallel(&records, reindex_segment))?;
        failures.extend(
            (losses.into_iter())
                .map(|(record, error)| (record.number, create_corruption_error(error))),
        );
    }
    Ok(failures)
}
