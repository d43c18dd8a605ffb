//! The sequences of the requests that were accepted in a range of times.
//!
//! Each gateway dates the requests that it accepts, so times do not ascend with sequences, and one
//! wrong clock may differ by years. No result here depends on their order.

use std::{cell::OnceCell, io, ops::Range, rc::Rc};

use super::intersection::Source;
use crate::{
    StoreReader, segments::tables::scan_parts, term_index::join_ranges, transaction::Transaction,
};

/// The index rows of this many parts are read to narrow their ranges. A range of times has two edges,
/// and each lies in a few parts. Further ones, as from a wrong clock, are left to the page's scan.
const MAX_NARROWED_PART_COUNT: usize = 16;

impl StoreReader {
    /// Narrowing reads thousands of index rows, so it pays only if the other sources are long.
    pub(super) fn create_time_source<'a>(
        &'a self,
        times: &'a Range<u64>,
        narrows: bool,
    ) -> Source<'a> {
        let cache: OnceCell<Rc<[Range<u64>]>> = OnceCell::new();
        Source::new(1, move |end| {
            if cache.get().is_none() {
                drop(cache.set(self.list_time_ranges(times, end, narrows)?.into()));
            }
            let ranges = cache.get().expect("it was set").clone();
            let indexes = (0..ranges.partition_point(|range| range.start < end)).rev();
            Ok(Box::new(indexes.flat_map(move |index| {
                (ranges[index].start..ranges[index].end.min(end))
                    .rev()
                    .map(Ok)
            })))
        })
    }

    /// Returns ascending ranges that hold each such request below `end`, and some others.
    fn list_time_ranges(
        &self,
        times: &Range<u64>,
        end: u64,
        narrows: bool,
    ) -> io::Result<Vec<Range<u64>>> {
        // In the order in which a request passes through the stages.
        let mut ranges = vec![self.get_indexed_sequences()];
        let recent_sequences = self.scan_recent(end, |recent| {
            times.contains(&recent.request.header.accepted_at_unix_ms)
        });
        ranges.extend((recent_sequences.into_iter().rev()).map(|sequence| sequence..sequence + 1));
        let (totals, mut narrowed_count) = (self.get_totals(), 0);
        let sequences = totals.pruned_count..end.min(totals.accepted_count);
        for part in scan_parts(&*self.backend, &sequences) {
            let part = part?;
            let [first_unix_ms, last_unix_ms] = part.accepted_unix_ms;
            if last_unix_ms < times.start || times.end <= first_unix_ms {
                continue;
            }
            let is_inside = times.start <= first_unix_ms && last_unix_ms < times.end;
            if is_inside || !narrows || narrowed_count == MAX_NARROWED_PART_COUNT {
                ranges.push(part.sequences);
            } else if let Some(segments) = self.backend.get_segments()
                && let Some(record) =
                    Transaction::new(&*self.backend).read_segment_record(part.segment_number)?
            {
                narrowed_count += 1;
                let Ok(rows) = segments.list_rows(&record, &part.sequences) else {
                    // The page's scan meets the same error, and decides what it means.
                    ranges.push(part.sequences);
                    continue;
                };
                let selected =
                    (rows.into_iter()).filter(|row| times.contains(&row.accepted_at_unix_ms));
                ranges.extend(selected.map(|row| row.sequence..row.sequence + 1));
            }
        }
        let unpruned = (ranges.into_iter())
            .map(|range| range.start.max(totals.pruned_count)..range.end)
            .filter(|range| !range.is_empty());
        Ok(join_ranges(unpruned))
    }
}
