//! Verifies what a command will read, before it is proposed. If all replicas have lost a file, a committed
//! command that needs it stops all of them. If the proposer has it, the others can copy it.

use std::{io, ops::Range};

use itertools::Itertools;

use crate::{
    StoreReader, backend::create_corruption_error, keys::parse_sequence,
    segment_writer::MAX_MOVE_COUNT, segments::tables::scan_parts, transaction::Transaction,
};

/// Ahead of the deletions. Retention deletes fewer in one tick.
const MAX_VERIFIED_COUNT: u64 = 1 << 19;

impl StoreReader {
    /// Returns the sequence up to which [`Command::PruneExpired`](crate::Command) may be proposed.
    pub fn get_deletable_end_sequence(&self) -> u64 {
        match self.backend.get_segments() {
            Some(_) => self.repairs.lock_state().deletable_end_sequence,
            None => u64::MAX,
        }
    }

    /// Moves [`Self::get_deletable_end_sequence`] towards `end_sequence`. Fails with the damage that
    /// stops it. Blocks, and may wait for the object store.
    pub fn verify_deletable_requests(&self, end_sequence: u64) -> io::Result<()> {
        let pruned_count = self.get_totals().pruned_count;
        // A file that was verified long before its deletion could be lost in between.
        let end = end_sequence.min(pruned_count + MAX_VERIFIED_COUNT);
        let start = self.get_deletable_end_sequence().max(pruned_count).min(end);
        let sequences = start..end;
        let failures = [
            self.find_damaged_value(&sequences)?,
            self.find_lost_index(&sequences)?,
        ];
        let failure = failures
            .into_iter()
            .flatten()
            .min_by_key(|(sequence, _)| *sequence);
        self.repairs.lock_state().deletable_end_sequence = failure
            .as_ref()
            .map_or(sequences.end, |(sequence, _)| *sequence);
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Fails if the next [`Command::MoveToSegments`](crate::Command) would read a damaged value. It skips
    /// those below `verified_end_sequence`, and returns that argument for the next call. Blocks.
    pub fn verify_next_move(&self, verified_end_sequence: u64) -> io::Result<u64> {
        let start = self.get_indexed_sequences().start;
        let end = start + MAX_MOVE_COUNT as u64;
        if verified_end_sequence >= end {
            return Ok(verified_end_sequence);
        }
        // A move may take only one request, and values are verified by the page.
        let sequences =
            start.max(verified_end_sequence)..end.next_multiple_of(MAX_MOVE_COUNT as u64);
        (self.find_damaged_value(&sequences)?).map_or(Ok(sequences.end), |(_, error)| Err(error))
    }

    /// Returns the first of `sequences` that is indexed and has a damaged value.
    fn find_damaged_value(&self, sequences: &Range<u64>) -> io::Result<Option<(u64, io::Error)>> {
        let indexed = self.get_indexed_sequences();
        let sequences = sequences.start.max(indexed.start)..sequences.end.min(indexed.end);
        let mut next_sequence = sequences.start;
        while next_sequence < sequences.end
            && let Some(step) = self.backend.verify_values(next_sequence)?
        {
            let damaged_sequences = step.damaged_keys.iter().map(|key| parse_sequence(key));
            if let Some(sequence) = damaged_sequences
                .filter(|sequence| sequences.contains(sequence))
                .min()
            {
                let cause =
                    format!("a value of the request with sequence {sequence} fails its checksum");
                return Ok(Some((sequence, create_corruption_error(cause))));
            }
            next_sequence = step.end_sequence;
        }
        Ok(None)
    }

    /// Returns the first of `sequences` that may be in a segment without a readable index file.
    fn find_lost_index(&self, sequences: &Range<u64>) -> io::Result<Option<(u64, io::Error)>> {
        let Some(segments) = self
            .backend
            .get_segments()
            .filter(|_| !sequences.is_empty())
        else {
            return Ok(None);
        };
        let parts: Vec<_> = scan_parts(&*self.backend, sequences)
            .filter_ok(|part| {
                part.sequences.start < sequences.end && sequences.start < part.sequences.end
            })
            .try_collect()?;
        let first_parts = (parts.into_iter().sorted_by_key(|part| part.sequences.start))
            .unique_by(|part| part.segment_number);
        for part in first_parts {
            if let Some(record) =
                Transaction::new(&*self.backend).read_segment_record(part.segment_number)?
                && let Err(error) = segments.ensure_index_file(&record).into_result()
            {
                return Ok(Some((part.sequences.start.max(sequences.start), error)));
            }
        }
        Ok(None)
    }
}
