//! Counts the live bytes in each segment of the value log, and selects the segment to empty next.
//!
//! The counts are not stored. After a start they are taken from the locator pages, a few at a time.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use super::{
    locator_page::{LocatorPage, PAGED_TABLES},
    value_log::{Locator, SEGMENT_BYTES},
};
use crate::keys::{Key, parse_sequence};

/// So a move frees at least twice the bytes that it writes.
const MAX_SPARSE_LIVE_BYTES: u64 = SEGMENT_BYTES as u64 / 2;
/// The values of the newest requests die soon, and are not worth a move.
const MAX_SPARSE_SEGMENT_COUNT: usize = 2;
/// After a failed read.
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(60);

pub(super) struct LiveValues {
    segments: BTreeMap<u32, LiveSegment>,
    /// The pages from this key on are not counted yet. `None` once all are.
    uncounted_start: Option<Key>,
    /// Set while the next page is unreadable.
    pub(super) retry_at: Option<Instant>,
}

struct LiveSegment {
    size_bytes: u64,
    /// Includes the sequence of each live value.
    sequences: RangeInclusive<u64>,
    retry_at: Option<Instant>,
}

pub(super) struct SparseSegment {
    pub number: u32,
    pub live_bytes: u64,
    pub sequences: RangeInclusive<u64>,
}

impl LiveValues {
    pub(super) fn new() -> Self {
        Self {
            segments: BTreeMap::new(),
            uncounted_start: Some(PAGED_TABLES[0].get_prefix()),
            retry_at: None,
        }
    }

    pub(super) fn get_uncounted_start(&self) -> Option<&Key> {
        self.uncounted_start.as_ref()
    }

    /// `page` is the first of the uncounted ones.
    pub(super) fn count_page(&mut self, page_key: &[u8], page: &LocatorPage) {
        for (key, locator) in page.list_records(page_key) {
            self.add_value(&key, locator);
        }
        self.uncounted_start = Some(page_key.iter().copied().chain([0]).collect());
    }

    pub(super) fn finish_count(&mut self) {
        self.uncounted_start = None;
    }

    /// Call it for each change of a locator in the page at `page_key`.
    pub(super) fn replace_value(
        &mut self,
        page_key: &[u8],
        key: &[u8],
        previous: Option<Locator>,
        next: Option<Locator>,
    ) {
        if (self.uncounted_start.as_deref()).is_some_and(|start| page_key >= start) {
            return;
        }
        if let Some(previous) = previous {
            let segment = (self.segments.get_mut(&previous.segment)).expect("its page is counted");
            segment.size_bytes -= u64::from(previous.length);
            if segment.size_bytes == 0 {
                self.segments.remove(&previous.segment);
            }
        }
        if let Some(next) = next {
            self.add_value(key, next);
        }
    }

    /// Returns the segment with the fewest live bytes, if too many are mostly dead.
    pub(super) fn select_sparse_segment(
        &self,
        head_segment: u32,
        now: Instant,
    ) -> Option<SparseSegment> {
        let sparse_segments = (self.segments.range(..head_segment)).filter(|(_, segment)| {
            segment.size_bytes <= MAX_SPARSE_LIVE_BYTES && segment.retry_at <= Some(now)
        });
        if self.uncounted_start.is_some()
            || sparse_segments.clone().count() <= MAX_SPARSE_SEGMENT_COUNT
        {
            return None;
        }
        let (number, segment) = sparse_segments.min_by_key(|(_, segment)| segment.size_bytes)?;
        Some(SparseSegment {
            number: *number,
            live_bytes: segment.size_bytes,
            sequences: segment.sequences.clone(),
        })
    }

    /// So that an unreadable segment does not keep the others from being selected.
    pub(super) fn defer_segment(&mut self, number: u32, now: Instant) {
        if let Some(segment) = self.segments.get_mut(&number) {
            segment.retry_at = Some(now + RETRY_DELAY);
        }
    }

    fn add_value(&mut self, key: &[u8], locator: Locator) {
        let sequence = parse_sequence(key);
        let segment = self.segments.entry(locator.segment).or_insert(LiveSegment {
            size_bytes: 0,
            sequences: sequence..=sequence,
            retry_at: None,
        });
        segment.size_bytes += u64::from(locator.length);
        let (first, last) = segment.sequences.clone().into_inner();
        segment.sequences = first.min(sequence)..=last.max(sequence);
    }
}
