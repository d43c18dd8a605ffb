//! Finds and reads the rows of one segment.

use std::{io, ops::Range};

use borsh::BorshDeserialize;
use frostproof_protocol::Statement;
use itertools::Itertools;

use super::{
    ArchiveAccess, SegmentRecord, SegmentStore,
    block_file::split_rows,
    directory::FileKind,
    format::{IndexRow, StatusRow, parse_row_sequence},
};
use crate::RequestStatus;

/// A request in a segment.
pub(crate) struct RowLocation {
    record: SegmentRecord,
    block_index: u32,
    row_index: usize,
    pub(crate) row: IndexRow,
}

impl RowLocation {
    pub(crate) fn get_segment_number(&self) -> u64 {
        self.record.number
    }
}

impl SegmentStore {
    pub(crate) fn find_row(
        &self,
        record: SegmentRecord,
        sequence: u64,
        access: ArchiveAccess,
    ) -> io::Result<Option<RowLocation>> {
        let Some(block_index) = self
            .find_blocks(&record, &(sequence..sequence + 1), access)?
            .next()
        else {
            return Ok(None);
        };
        let block = self.read_block(&record, FileKind::Index, block_index, access)?;
        let found = split_rows(&block).find_position(|row| parse_row_sequence(row) == sequence);
        let Some((row_index, row)) = found else {
            return Ok(None);
        };
        Ok(Some(RowLocation {
            record,
            block_index,
            row_index,
            row: borsh::from_slice(row)?,
        }))
    }

    /// Returns the segment's rows that are among `sequences`.
    pub(crate) fn list_rows(
        &self,
        record: &SegmentRecord,
        sequences: &Range<u64>,
    ) -> io::Result<Vec<IndexRow>> {
        let (mut rows, access) = (Vec::new(), ArchiveAccess::Allowed);
        for block_index in self.find_blocks(record, sequences, access)? {
            let block = self.read_block(record, FileKind::Index, block_index, access)?;
            for row in split_rows(&block).filter(|row| sequences.contains(&parse_row_sequence(row)))
            {
                rows.push(borsh::from_slice(row)?);
            }
        }
        Ok(rows)
    }

    pub(crate) fn read_status(
        &self,
        location: &RowLocation,
        access: ArchiveAccess,
    ) -> io::Result<RequestStatus> {
        (self.read_data_row::<StatusRow>(location, 2 * location.block_index, access))
            .map(Into::into)
    }

    pub(crate) fn read_statement(
        &self,
        location: &RowLocation,
        access: ArchiveAccess,
    ) -> io::Result<Statement> {
        self.read_data_row(location, 2 * location.block_index + 1, access)
    }

    fn read_data_row<T: BorshDeserialize>(
        &self,
        location: &RowLocation,
        block_index: u32,
        access: ArchiveAccess,
    ) -> io::Result<T> {
        let block = self.read_block(&location.record, FileKind::Data, block_index, access)?;
        let row = split_rows(&block).nth(location.row_index);
        borsh::from_slice(row.expect("both files have the same rows"))
    }

    /// Returns the blocks of the index file that can hold any of `sequences`.
    fn find_blocks(
        &self,
        record: &SegmentRecord,
        sequences: &Range<u64>,
        access: ArchiveAccess,
    ) -> io::Result<Range<u32>> {
        let block = self.read_block(
            record,
            FileKind::Index,
            record.get_row_block_count(),
            access,
        )?;
        let count_blocks_below = |end: u64| {
            (split_rows(&block).take_while(|row| parse_row_sequence(row) < end)).count() as u32
        };
        Ok(count_blocks_below(sequences.start + 1).saturating_sub(1)
            ..count_blocks_below(sequences.end))
    }
}
