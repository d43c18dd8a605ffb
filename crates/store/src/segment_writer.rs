//! Fills segments in the order of finishing, so that a pending request holds up none.
//!
//! A segment is open, then closed, then recorded. The log alone decides each step, so all replicas
//! have the same segments. A thread writes the files of a closed one. It is recorded, and its requests
//! leave the tables and the memory, when later ones close, so `apply` seldom waits for that thread.

use std::{
    collections::{BTreeSet, VecDeque},
    io, mem,
    ops::Range,
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use itertools::Itertools;

use crate::{
    RequestResult, StoreReader, Totals,
    apply::Applier,
    backend::{Backend, Order, create_corruption_error},
    group_binding::save_authorization_binding,
    keys::{Table, parse_sequence},
    recent_requests::{RecentRequest, RecentRequests},
    repair_wait::Blocker,
    request_tables::build_label_keys,
    retention::Tombstone,
    segments::{
        SegmentRecord, SegmentStore,
        directory::FileKind,
        tables::{ClosedSegment, SegmentPart, SegmentState},
    },
    transaction::Transaction,
};

// All five are part of the meaning of the commands.
const MAX_SEGMENT_REQUEST_COUNT: usize = 8192;
/// A larger request has a segment of its own, so each file fits into one message between gateways.
const MAX_SEGMENT_BYTES: usize = 8 << 20;
const MAX_CLOSED_COUNT: usize = 2;
pub(crate) const MAX_MOVE_COUNT: usize = 512;
const MAX_MOVE_BYTES: usize = 1 << 20;

/// Each batch frees this many released requests more than it has commands.
const MIN_FREED_COUNT: usize = 128;

/// The writer's copy of the state of the segments.
#[derive(Default)]
pub(crate) struct SegmentWriter {
    pub(crate) state: Option<SegmentState>,
    open_requests: Vec<(u64, RecentRequest)>,
    open_bytes: usize,
    /// Oldest first.
    closed: VecDeque<WritingSegment>,
    /// Recorded or deleted, and still in memory. Oldest first.
    released_sequences: VecDeque<u64>,
    /// Whether the running batch has added or deleted a record.
    is_changed: bool,
    /// Of the running batch.
    pub(crate) incarnation: u128,
}

type WrittenSegment = (SegmentRecord, Vec<SegmentPart>);

struct WritingSegment {
    number: u64,
    incarnation: u128,
    sequences: Vec<u64>,
    /// `None` for a store without segment files, and after the join.
    thread: Option<JoinHandle<io::Result<WrittenSegment>>>,
}

impl SegmentWriter {
    /// Writes the files of the closed segments again.
    pub(crate) fn load(
        backend: &dyn Backend,
        totals: &Totals,
    ) -> io::Result<(Self, RecentRequests)> {
        let (reader, mut recent) = (Transaction::new(backend), RecentRequests::default());
        let Some(state) = reader.read_segment_state()? else {
            return Ok((Self::default(), recent));
        };
        let closed_segments = reader.read_closed_segments(&state)?;
        let closed_sequences: BTreeSet<u64> = (closed_segments.iter())
            .flat_map(|closed| &closed.sequences)
            .copied()
            .collect();
        let mut sequences = closed_sequences.clone();
        for range in state.list_unclosed_ranges(totals) {
            for entry in backend.scan(Table::Header.build_sequence_range(&range), Order::Ascending)
            {
                sequences.insert(parse_sequence(&entry?.0));
            }
        }
        let mut writer = Self::default();
        for sequence in sequences {
            let request = RecentRequest::load(&reader, sequence)?;
            if request.outcome.is_some() && !closed_sequences.contains(&sequence) {
                writer.open_requests.push((sequence, request.clone()));
                writer.open_bytes += request.get_size_bytes();
            }
            recent.insert_request(sequence, request);
        }
        for (number, closed) in state.closed_numbers.clone().zip(closed_segments) {
            let requests = recent.copy_requests(&closed.sequences);
            (writer.closed).push_back(WritingSegment::start(
                backend.get_segments(),
                number,
                closed,
                requests,
            )?);
        }
        (writer.state, recent.segment_state) = (Some(state.clone()), Some(state));
        Ok((writer, recent))
    }

    /// Returns the keys of the values that [`Self::load`] would find damaged, and stops no gateway.
    pub(crate) fn list_damaged_keys(
        backend: &dyn Backend,
        totals: &Totals,
    ) -> io::Result<Vec<Bytes>> {
        let reader = Transaction::new(backend);
        let Some(state) = reader.read_segment_state()? else {
            return Ok(Vec::new());
        };
        let closed_sequences =
            (reader.read_closed_segments(&state)?.into_iter()).flat_map(|closed| closed.sequences);
        let ranges = closed_sequences
            .map(|sequence| sequence..sequence + 1)
            .chain(state.list_unclosed_ranges(totals));
        let (mut keys, mut next_sequence) = (Vec::new(), 0);
        for range in ranges.sorted_by_key(|range| range.start) {
            next_sequence = next_sequence.max(range.start);
            while next_sequence < range.end
                && let Some(step) = backend.verify_values(next_sequence)?
            {
                keys.extend(step.damaged_keys);
                next_sequence = step.end_sequence;
            }
        }
        Ok(keys)
    }

    /// Whether the request has entries in the tables of ids and labels, if it is stored.
    pub(crate) fn is_indexed(&self, sequence: u64) -> bool {
        (self.state.as_ref()).is_none_or(|state| state.indexed_sequences.contains(&sequence))
    }

    /// Shows readers a batch that is in the tables.
    pub(crate) fn publish_state(&self, reader: &StoreReader, totals: &Totals) {
        let mut recent = reader.lock_recent();
        recent.visible_sequences = totals.pruned_count..totals.accepted_count;
        recent.segment_state = self.state.clone();
    }

    /// Call it after each published batch. Freeing a whole segment's requests would take milliseconds.
    pub(crate) fn free_requests(&mut self, reader: &StoreReader, command_count: usize) {
        let count = (self.released_sequences.len()).min(command_count + MIN_FREED_COUNT);
        let mut recent = reader.lock_recent();
        let freed = (self.released_sequences.drain(..count))
            .map(|sequence| recent.remove_request(sequence))
            .collect_vec();
        // The payloads are freed outside the lock.
        drop((recent, freed));
        if mem::take(&mut self.is_changed)
            && let Some(segments) = reader.backend.get_segments()
        {
            segments.mark_changed();
        }
    }
}

impl WritingSegment {
    fn start(
        segments: Option<&Arc<SegmentStore>>,
        number: u64,
        ClosedSegment {
            incarnation,
            sequences,
        }: ClosedSegment,
        requests: Vec<(u64, RecentRequest)>,
    ) -> io::Result<Self> {
        let spawn_writer = |segments: Arc<SegmentStore>| {
            let builder = thread::Builder::new().name("store-segment".to_owned());
            builder.spawn(move || {
                write_segment(&segments, number, incarnation, &requests).inspect_err(|error| {
                    tracing::error!(%error, "a segment will be written again when it is recorded");
                })
            })
        };
        let thread = segments.cloned().map(spawn_writer).transpose()?;
        Ok(Self {
            number,
            incarnation,
            sequences,
            thread,
        })
    }

    /// Returns once both files are durable. The thread may have ended days ago, so neither its error nor
    /// its files need still exist.
    fn finish(&mut self, reader: &StoreReader) -> io::Result<WrittenSegment> {
        let (thread, segments) = (self.thread.take().zip(reader.backend.get_segments()))
            .expect("a store that applies has files");
        let has_files = |record: &SegmentRecord| {
            [FileKind::Data, FileKind::Index].into_iter().all(|kind| {
                matches!(
                    segments.directory.has_file(record.get_name(), kind),
                    Ok(true)
                )
            })
        };
        match thread.join().expect("the segment's writer does not panic") {
            Ok(written) if has_files(&written.0) => return Ok(written),
            _ => {}
        }
        let requests = reader.lock_recent().copy_requests(&self.sequences);
        let find_blocker = |error: &io::Error| {
            use io::ErrorKind::{QuotaExceeded, StorageFull};
            matches!(error.kind(), StorageFull | QuotaExceeded).then(|| Blocker {
                description: format!("its disk has no room for segment {}", self.number),
                key: None,
            })
        };
        let write_again = || write_segment(segments, self.number, self.incarnation, &requests);
        reader
            .repairs
            .retry_while_blocked(write_again, find_blocker)
    }
}

fn write_segment(
    segments: &SegmentStore,
    number: u64,
    incarnation: u128,
    requests: &[(u64, RecentRequest)],
) -> io::Result<WrittenSegment> {
    let record = (segments.write_segment(number, incarnation, requests)).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("cannot write segment {number}: {error}"),
        )
    })?;
    Ok((record, SegmentPart::from_requests(number, requests)))
}

impl Drop for WritingSegment {
    fn drop(&mut self) {
        drop(self.thread.take().map(JoinHandle::join));
    }
}

impl Applier<'_> {
    /// Returns whether new requests go to segments. `next_sequence` is that of the first one.
    pub(crate) fn enable_segments(&mut self, next_sequence: u64) -> bool {
        if self.segment_writer.state.is_none() && self.command_version >= 4 {
            self.segment_writer.state = Some(SegmentState {
                indexed_sequences: self.totals.pruned_count..next_sequence,
                closed_numbers: 0..0,
                first_moved_sequence: self.totals.pruned_count,
                first_finished_sequence: next_sequence,
            });
            self.update_segment_state(|_| {});
        }
        self.segment_writer.state.is_some()
    }

    pub(crate) fn update_segment_state(&mut self, update: impl FnOnce(&mut SegmentState)) {
        if let Some(state) = &mut self.segment_writer.state {
            update(state);
            self.transaction
                .put(Table::SegmentState.get_prefix(), state);
        }
    }

    /// Adds a request that has just finished, or the first indexed one.
    pub(crate) fn add_to_open_segment(
        &mut self,
        sequence: u64,
        recent: RecentRequest,
    ) -> io::Result<()> {
        if recent.origin.is_none() {
            save_authorization_binding(&mut self.transaction, &recent.request.header);
        }
        let (writer, size_bytes) = (&self.segment_writer, recent.get_size_bytes());
        let is_full = writer.open_requests.len() == MAX_SEGMENT_REQUEST_COUNT
            || writer.open_bytes + size_bytes > MAX_SEGMENT_BYTES;
        // A store in memory has no files, so its open segment never ends.
        if is_full && writer.open_bytes > 0 && self.reader.backend.get_segments().is_some() {
            self.close_open_segment(sequence)?;
        }
        self.segment_writer.open_requests.push((sequence, recent));
        self.segment_writer.open_bytes += size_bytes;
        Ok(())
    }

    /// Moves a bounded number of the oldest indexed requests to the open segment, up to a pending one.
    pub(crate) fn move_indexed_requests(&mut self) -> io::Result<bool> {
        if !self.enable_segments(self.totals.accepted_count) {
            return Ok(false);
        }
        let mut moved_bytes = 0;
        let (indexed, backend) = (self.get_indexed_sequences(), &*self.reader.backend);
        let sequences = indexed.start..indexed.end.min(indexed.start + MAX_MOVE_COUNT as u64);
        // Reading each value by itself would take most of the time.
        let mut scanned = RecentRequest::scan_finished(backend, &sequences).fuse();
        // An entry there is written with its outcome, so this later scan has those of `scanned`.
        let time_range = Table::UnconfirmedFinishTime.build_sequence_range(&sequences);
        let has_unconfirmed_time = backend.scan_flushed(time_range).next().is_some();
        for sequence in sequences {
            let (recent, is_scanned) = match scanned.next() {
                Some(recent) => (recent?, true),
                None => (RecentRequest::load(&self.transaction, sequence)?, false),
            };
            let Some(outcome) = recent
                .outcome
                .as_ref()
                .filter(|_| moved_bytes < MAX_MOVE_BYTES)
            else {
                break;
            };
            let header = &recent.request.header;
            if matches!(outcome.result, RequestResult::Refused { .. }) {
                (self.transaction).delete(Table::Refused.build_sequence_key(sequence));
            }
            if has_unconfirmed_time || !is_scanned {
                self.delete_index_entry(Table::UnconfirmedFinishTime, sequence)?;
            }
            (build_label_keys(header, recent.origin.as_deref(), sequence))
                .chain([Table::RequestId.build_key(&header.id)])
                .for_each(|key| self.transaction.delete(key));
            moved_bytes += recent.get_size_bytes();
            self.add_to_open_segment(sequence, recent.clone())?;
            self.reader.lock_recent().insert_request(sequence, recent);
            self.update_segment_state(|state| state.indexed_sequences.start += 1);
        }
        Ok(moved_bytes > 0)
    }

    pub(crate) fn get_indexed_sequences(&self) -> Range<u64> {
        (self.segment_writer.state.as_ref()).map_or(
            self.totals.pruned_count..self.totals.accepted_count,
            |state| state.indexed_sequences.clone(),
        )
    }

    /// Deletes the oldest requests, which are finished and not indexed. Returns the tombstones of the
    /// refused ones. A segment's files stay until all its requests are deleted.
    pub(crate) fn delete_from_segments(
        &mut self,
        sequences: Range<u64>,
    ) -> io::Result<Vec<(u64, Tombstone)>> {
        while (self.segment_writer.closed.iter()).any(|closed| closed.sequences[0] < sequences.end)
        {
            self.record_oldest_closed_segment()?;
        }
        let (mut tombstones, mut deleted_count) = (Vec::new(), 0);
        let writer = &mut *self.segment_writer;
        for (sequence, recent) in
            (writer.open_requests).extract_if(.., |(sequence, _)| *sequence < sequences.end)
        {
            let outcome = recent.outcome.as_deref().expect("the request is finished");
            let tombstone =
                Tombstone::from_refusal(&recent.request.header, recent.origin.as_deref(), outcome);
            tombstones.extend(tombstone.map(|tombstone| (sequence, tombstone)));
            writer.open_bytes -= recent.get_size_bytes();
            writer.released_sequences.push_back(sequence);
            for table in [Table::Header, Table::Statement, Table::Outcome] {
                self.transaction.delete(table.build_sequence_key(sequence));
            }
            deleted_count += 1;
        }
        for mut record in self.transaction.list_segments_with(&sequences)? {
            let segments =
                (self.reader.backend.get_segments()).expect("a store with a segment has files");
            let rows = self
                .reader
                .read_with_repair(|| segments.list_rows(&record, &sequences))?;
            deleted_count += rows.len() as u64;
            record.live_count -= rows.len() as u32;
            tombstones.extend(
                rows.into_iter()
                    .filter_map(|row| Some((row.sequence, row.tombstone?))),
            );
            let key = Table::SegmentRecord.build_sequence_key(record.number);
            match record.live_count {
                0 => {
                    self.transaction.delete(key);
                    self.segment_writer.is_changed = true;
                }
                _ => drop(self.transaction.put(key, &record)),
            }
        }
        if deleted_count != sequences.end - sequences.start {
            return Err(create_corruption_error(format_args!(
                "its segments hold {deleted_count} of the requests {sequences:?}"
            )));
        }
        if self
            .segment_writer
            .state
            .as_ref()
            .is_some_and(|state| state.closed_numbers.start > 0)
        {
            self.transaction.delete_buckets(&sequences);
        }
        self.totals.pruned_count = sequences.end;
        Ok(tombstones)
    }

    /// `next_sequence` is the first request of the next segment.
    fn close_open_segment(&mut self, next_sequence: u64) -> io::Result<()> {
        if self.segment_writer.closed.len() == MAX_CLOSED_COUNT {
            self.record_oldest_closed_segment()?;
        }
        let (mut first_finished_sequence, mut number) = (self.find_first_pending_sequence(), 0);
        if !self.segment_writer.is_indexed(next_sequence) {
            first_finished_sequence = first_finished_sequence.min(next_sequence);
        }
        self.update_segment_state(|state| {
            number = state.closed_numbers.end;
            state.closed_numbers.end += 1;
            state.first_moved_sequence = state.indexed_sequences.start;
            state.first_finished_sequence = first_finished_sequence;
        });
        let writer = &mut *self.segment_writer;
        let mut requests = mem::take(&mut writer.open_requests);
        requests.sort_by_key(|(sequence, _)| *sequence);
        let closed = ClosedSegment {
            incarnation: writer.incarnation,
            sequences: requests.iter().map(|(sequence, _)| *sequence).collect(),
        };
        writer.open_bytes = 0;
        (self.transaction).put(Table::ClosedSegment.build_sequence_key(number), &closed);
        let segments = self.reader.backend.get_segments();
        (writer.closed).push_back(WritingSegment::start(segments, number, closed, requests)?);
        Ok(())
    }

    fn record_oldest_closed_segment(&mut self) -> io::Result<()> {
        let mut closed = (self.segment_writer.closed.pop_front()).expect("a segment is closed");
        let (record, parts) = closed.finish(self.reader)?;
        self.transaction.add_segment_record(&record, parts)?;
        (self.transaction).delete(Table::ClosedSegment.build_sequence_key(record.number));
        self.update_segment_state(|state| state.closed_numbers.start += 1);
        (self.transaction).put(
            Table::ReleasedSequences.build_sequence_key(record.number),
            &closed.sequences,
        );
        (self.segment_writer.released_sequences).extend(&closed.sequences);
        self.segment_writer.is_changed = true;
        Ok(())
    }
}
