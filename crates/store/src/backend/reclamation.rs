//! Frees the disk space of dead values: it removes the segments of the value log that have no live
//! value and no reader, and moves the last values out of those that are mostly dead.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use super::{
    engine::{Engine, Epoch, Writer, convert_read_error},
    live_values::{RETRY_DELAY, SparseSegment},
    locator_page::{LocatorPage, PAGED_TABLES, get_page_key},
};
use crate::{
    disk_reserve::{DiskReserve, WriteClass},
    keys::{Key, get_prefix_range},
};

/// A call moves this much, and as much again as the writes since the last call, so it keeps up with them.
const MIN_MOVED_BYTES: u64 = 4 << 20;
/// The next batch waits for the count.
const MAX_COUNT_DURATION: Duration = Duration::from_millis(20);

/// The segments that died with one batch.
pub(super) struct DeadSegments {
    /// The epoch that the batch ended.
    pub epoch: Epoch,
    /// No reader of that epoch knows a later segment.
    pub head_segment: u32,
    pub numbers: Vec<u32>,
}

/// A locator page, and the records to move for its keys.
type PageMove = (Key, LocatorPage, Vec<(Key, Vec<u8>)>);

impl Engine {
    /// Takes a bounded step. A failed read only delays it. Must not be called again after an error.
    pub(super) fn reclaim_space(&self, reserve: &DiskReserve) -> io::Result<()> {
        let (writer, now) = (&mut *self.lock_writer(), Instant::now());
        if writer.live_values.retry_at <= Some(now)
            && let Err(error) = self.count_live_values(writer, now + MAX_COUNT_DURATION)
        {
            tracing::error!(%error, "cannot count the live values of the value log");
            writer.live_values.retry_at = Some(now + RETRY_DELAY);
        }
        let mut remaining_bytes = MIN_MOVED_BYTES + writer.values.take_appended_bytes();
        while remaining_bytes > 0
            && let Some(segment) =
                (writer.live_values).select_sparse_segment(writer.values.get_head_segment(), now)
            && (reserve.check_write(WriteClass::Recovery, segment.live_bytes)).is_ok()
        {
            match self.read_live_records(&segment, remaining_bytes) {
                Ok(moves) => self.move_records(writer, moves)?,
                Err(error) => {
                    tracing::error!(%error, "cannot move the live values of a file of the value log");
                    writer.live_values.defer_segment(segment.number, now);
                }
            }
            remaining_bytes = remaining_bytes.saturating_sub(writer.values.take_appended_bytes());
        }
        self.remove_dead_segments(writer)
    }

    pub(super) fn remove_dead_segments(&self, writer: &mut Writer) -> io::Result<()> {
        let (mut first_unread_segment, mut unread_segments) = (0, Vec::new());
        writer.dead_segments.retain_mut(|dead| {
            let has_reader = Arc::strong_count(&dead.epoch) > 1;
            if has_reader {
                first_unread_segment = dead.head_segment + 1;
            }
            unread_segments
                .extend((dead.numbers).extract_if(.., |number| *number >= first_unread_segment));
            has_reader || !dead.numbers.is_empty()
        });
        if !unread_segments.is_empty() {
            // Otherwise a crash could restore locators of the removed records.
            self.persist()?;
        }
        (unread_segments.into_iter()).try_for_each(|segment| self.values.remove_segment(segment))
    }

    /// Counts at least one page.
    fn count_live_values(&self, writer: &mut Writer, deadline: Instant) -> io::Result<()> {
        let Some(start) = writer.live_values.get_uncounted_start().cloned() else {
            return Ok(());
        };
        let [.., last_table] = PAGED_TABLES;
        for guard in (self.keyspace).range(start..get_prefix_range(last_table.get_prefix()).end) {
            let (page_key, page) = guard.into_inner().map_err(convert_read_error)?;
            (writer.live_values).count_page(&page_key, &LocatorPage::decode(&page)?);
            if Instant::now() >= deadline {
                return Ok(());
            }
        }
        writer.live_values.finish_count();
        Ok(())
    }

    /// Reads at least one record, and stops after `max_bytes`. It verifies no checksum: a damaged record
    /// moves as it is, and is repaired in its new location.
    fn read_live_records(
        &self,
        segment: &SparseSegment,
        max_bytes: u64,
    ) -> io::Result<Vec<PageMove>> {
        let read_record = self.values.open_record_reader(segment.number)?;
        let guards = PAGED_TABLES.into_iter().flat_map(|table| {
            let [first, last] = [segment.sequences.start(), segment.sequences.end()]
                .map(|sequence| get_page_key(&table.build_sequence_key(*sequence)));
            self.keyspace.range(first..=last)
        });
        let (mut moves, mut read_bytes) = (Vec::new(), 0);
        for guard in guards {
            let (page_key, page) = guard.into_inner().map_err(convert_read_error)?;
            let (page, mut records) = (LocatorPage::decode(&page)?, Vec::new());
            for (key, locator) in page.list_records(&page_key) {
                if locator.segment == segment.number && read_bytes < max_bytes {
                    read_bytes += u64::from(locator.length);
                    records.push((key, read_record(locator)?));
                }
            }
            if !records.is_empty() {
                moves.push((Key::from_slice(&page_key), page, records));
            }
            if read_bytes >= max_bytes {
                break;
            }
        }
        assert!(read_bytes > 0, "a counted segment has a live record");
        Ok(moves)
    }

    fn move_records(&self, writer: &mut Writer, moves: Vec<PageMove>) -> io::Result<()> {
        let mut batch = self.database.batch();
        for (page_key, mut page, records) in moves {
            for (key, record) in records {
                let locator = writer.values.append_record(&[&record])?;
                writer.replace_locator(&page_key, &mut page, &key, Some(locator))?;
            }
            batch.insert(&self.keyspace, &*page_key, page.as_bytes());
        }
        self.commit_batch(writer, batch)
    }
}
