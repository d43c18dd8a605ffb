//! Compares the records of a state with the totals in its checkpoint. A checksum shows only that
//! the records which are present are intact.

use std::{io, ops::Range};

use itertools::Itertools;

use crate::{
    Totals,
    backend::{Backend, create_corruption_error},
    checkpoint::Checkpoint,
    keys::Table,
    records::StoredHeader,
    segments::{SegmentRecord, tables::SegmentState},
    transaction::Transaction,
    working_set::WorkingSet,
};

const SAMPLE_INTERVAL_COUNT: u64 = 64;

/// Counts all entries of a state, as they pass into or out of a store.
pub(crate) struct EntryCounter {
    totals: Totals,
    /// By the first byte of the key.
    entry_counts: [u64; 256],
    evidence_bytes: u64,
    tombstone_count: u64,
    segment_state: Option<SegmentState>,
    /// The stored requests that are in recorded segments.
    recorded_count: u64,
}

impl EntryCounter {
    pub(crate) fn new() -> Self {
        Self {
            totals: Totals::default(),
            entry_counts: [0; 256],
            evidence_bytes: 0,
            tombstone_count: 0,
            segment_state: None,
            recorded_count: 0,
        }
    }

    pub(crate) fn add_entry(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        let table = key[0];
        self.entry_counts[usize::from(table)] += 1;
        if table == Table::Checkpoint as u8 {
            self.totals = Checkpoint::decode(value)?.totals;
        } else if table == Table::Case as u8 || table == Table::Evidence as u8 {
            self.evidence_bytes += value.len() as u64;
        } else if table == Table::TombstoneCount as u8 {
            self.tombstone_count = borsh::from_slice(value)?;
        } else if table == Table::SegmentState as u8 {
            self.segment_state = Some(borsh::from_slice(value)?);
        } else if table == Table::SegmentRecord as u8 {
            self.recorded_count += u64::from(borsh::from_slice::<SegmentRecord>(value)?.live_count);
        }
        Ok(())
    }

    pub(crate) fn verify_totals(&self) -> io::Result<()> {
        let (totals, count) = (self.totals, |table| self.entry_counts[table as usize]);
        let has_entries = self.entry_counts.iter().any(|count| *count > 0);
        let stored_count =
            (totals.accepted_count - totals.pruned_count).saturating_sub(self.recorded_count);
        let pending_count = get_pending_count(&totals);
        let get_length = |range: &Range<u64>| range.end - range.start;
        let (indexed_count, closed_count, indexed_pending_count) = match &self.segment_state {
            Some(state) => (
                get_length(&state.indexed_sequences),
                get_length(&state.closed_numbers),
                // Loading the state counts the pending requests of both kinds.
                count(Table::Pending).min(pending_count),
            ),
            None => (stored_count, 0, pending_count),
        };
        let verdict_count = count(Table::Exclusion) + count(Table::Ban);
        verify_counts([
            ("checkpoints", count(Table::Checkpoint), has_entries.into()),
            (
                "request ids",
                count(Table::RequestId),
                indexed_count + self.tombstone_count,
            ),
            ("tombstones", count(Table::Tombstone), self.tombstone_count),
            ("headers", count(Table::Header), stored_count),
            ("statements", count(Table::Statement), stored_count),
            ("group index entries", count(Table::ByGroup), indexed_count),
            ("closed segments", count(Table::ClosedSegment), closed_count),
            (
                "outcomes",
                count(Table::Outcome),
                stored_count.saturating_sub(pending_count),
            ),
            (
                "pending requests",
                count(Table::Pending),
                indexed_pending_count,
            ),
            ("exclusions and bans", verdict_count, totals.evidence_count),
            ("bundles", count(Table::Evidence), totals.evidence_count),
            ("evidence bytes", self.evidence_bytes, totals.evidence_bytes),
        ])
    }
}

/// Detects a store from which release 0.2.0 or earlier has dropped tables. It reads evenly spaced
/// indexed requests, so that the time of a restart does not grow with their number (D3).
pub(crate) fn verify_sample(backend: &dyn Backend, working_set: &WorkingSet) -> io::Result<()> {
    let totals = working_set.totals;
    let pending_count = working_set.pending.len() as u64;
    let verdict_count = (working_set.exclusions.len() + working_set.bans.len()) as u64;
    verify_counts([
        (
            "pending requests",
            pending_count,
            get_pending_count(&totals),
        ),
        ("exclusions and bans", verdict_count, totals.evidence_count),
    ])?;
    let indexed = Transaction::new(backend).read_indexed_sequences(&totals)?;
    let Some(span) = (indexed.end - indexed.start).checked_sub(1) else {
        return Ok(());
    };
    let sequences = (0..=SAMPLE_INTERVAL_COUNT)
        .map(|index| indexed.start + span * index / SAMPLE_INTERVAL_COUNT);
    for sequence in sequences.dedup() {
        let header = backend.read(&Table::Header.build_sequence_key(sequence))?;
        if let Some(StoredHeader { header, .. }) = header
            && backend.read(&Table::RequestId.build_key(&header.id))? == Some(sequence)
            && (backend.get(&Table::Outcome.build_sequence_key(sequence))?).is_none()
                == working_set.pending.contains_key(&header.id)
        {
            continue;
        }
        return Err(create_corruption_error(format_args!(
            "records of the request with sequence {sequence} are missing"
        )));
    }
    Ok(())
}

fn get_pending_count(totals: &Totals) -> u64 {
    totals.accepted_count - totals.signed_count - totals.refused_count
}

fn verify_counts(counts: impl IntoIterator<Item = (&'static str, u64, u64)>) -> io::Result<()> {
    for (name, actual, expected) in counts {
        if actual != expected {
            return Err(create_corruption_error(format_args!(
                "it holds {actual} {name}, expected {expected}"
            )));
        }
    }
    Ok(())
}
