//! Writes groups of records to the current segment, with one fdatasync per group.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::index::Location;
use super::pool::{FullSegment, SegmentPool};
use super::segment::{FIRST_FRAME_OFFSET, LogMetadata, Record, Segment};
use crate::types::{LogId, MAX_COMMAND_BYTES, get_next_index};

/// Holds the largest command. Growing the buffer for each would delay every commit by its page faults.
const MAX_IDLE_BUFFER_BYTES: usize = 2 * MAX_COMMAND_BYTES;
/// Filling a segment with zeros takes dozens of syncs, for which every commit would wait. So until
/// the next one is ready, a segment grows to this multiple of its capacity.
const MAX_GROWTH_FACTOR: u64 = 4;

pub(super) struct OpenSegment {
    pub segment: Arc<Segment>,
    pub end_offset: u64,
    /// One more than the highest entry index in the segment.
    pub end_index: u64,
}

impl OpenSegment {
    pub fn new(segment: Arc<Segment>) -> Self {
        Self {
            segment,
            end_offset: FIRST_FRAME_OFFSET,
            end_index: 0,
        }
    }

    fn has_room(&self, pool: &SegmentPool) -> bool {
        let capacity_bytes = self.segment.capacity_bytes;
        self.end_offset < capacity_bytes
            || self.end_offset < MAX_GROWTH_FACTOR * capacity_bytes && pool.is_spare_pending()
    }

    pub fn into_full_segment(self) -> FullSegment {
        FullSegment {
            segment: self.segment,
            end_index: self.end_index,
        }
    }
}

pub(super) struct Writer {
    current: Option<OpenSegment>,
    /// Reflects the written records only.
    metadata: LogMetadata,
    pub(super) buffer: Vec<u8>,
}

impl Writer {
    pub fn new(current: Option<OpenSegment>, metadata: LogMetadata) -> Self {
        Self {
            current,
            metadata,
            buffer: Vec::new(),
        }
    }

    /// Returns the locations of the entries among `records`, once all records are durable.
    ///
    /// The writer must not be used again after an error.
    pub fn write_records(
        &mut self,
        records: &[Record],
        pool: &SegmentPool,
    ) -> io::Result<Vec<(LogId, Location)>> {
        self.buffer.clear();
        self.buffer.shrink_to(MAX_IDLE_BUFFER_BYTES);
        let (mut current, full) = match self.current.take() {
            Some(current) if current.has_room(pool) => (current, None),
            full => {
                let next = OpenSegment::new(Arc::new(pool.take_spare()?));
                let previous_end_offset = full.as_ref().map_or(0, |full| full.end_offset);
                let checkpoint = Record::Checkpoint {
                    metadata: self.metadata,
                    previous_end_offset,
                };
                next.segment
                    .encode_frame(&checkpoint, next.end_offset, &mut self.buffer)?;
                (next, full)
            }
        };

        let mut locations = Vec::new();
        for record in records {
            let start = self.buffer.len();
            current
                .segment
                .encode_frame(record, current.end_offset, &mut self.buffer)?;
            self.metadata.apply_record(record);
            if let Record::Entry(entry) = record {
                current.end_index = current.end_index.max(entry.log_id.index + 1);
                let location = Location {
                    segment: current.segment.clone(),
                    offset: current.end_offset + start as u64,
                    length: self.buffer.len() - start,
                };
                locations.push((entry.log_id, location));
            }
        }
        current
            .segment
            .file
            .write_all_at(&self.buffer, current.end_offset)?;
        current.segment.file.sync_data()?;
        current.end_offset += self.buffer.len() as u64;

        self.current = Some(current);
        pool.set_purged_end_index(get_next_index(self.metadata.purged));
        if let Some(full) = full {
            full.segment.write_end_mark()?;
            pool.add_full_segment(full.into_full_segment());
        }
        Ok(locations)
    }

    /// Lets recovery distinguish damage to the last write from an incomplete write, with one more
    /// fdatasync.
    pub fn record_durable_end(&self) -> io::Result<()> {
        (self.current.as_ref()).map_or(Ok(()), |current| {
            current.segment.write_durable_end(current.end_offset)
        })
    }
}
