//! The in-memory view of the log: the location of every entry, and a cache of the newest ones.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::segment::{LogMetadata, Record, Segment};
use crate::history::{BeginTerm, History};
use crate::membership::Membership;
use crate::types::{Entry, LogId, Payload, get_next_index};

const CACHE_BYTES: u64 = 32 << 20;

#[derive(Clone)]
pub(super) struct Location {
    pub segment: Arc<Segment>,
    pub offset: u64,
    pub length: usize,
}

/// At least one of `payload` and `location` is set.
#[derive(Clone)]
pub(super) struct Slot {
    log_id: LogId,
    /// The range that the entry covers in a running sum of entry sizes.
    byte_range: Range<u64>,
    fingerprint: u32,
    payload: Option<Payload>,
    location: Option<Location>,
}

impl Slot {
    pub fn is_cached(&self) -> bool {
        self.payload.is_some()
    }

    /// Blocks unless the entry is cached.
    pub fn load_entry(self) -> io::Result<Entry> {
        match (self.payload, self.location) {
            (Some(payload), _) => Ok(Entry {
                log_id: self.log_id,
                payload,
            }),
            (
                None,
                Some(Location {
                    segment,
                    offset,
                    length,
                }),
            ) => segment.read_entry(self.log_id, offset, length),
            (None, None) => unreachable!(
                "entry {} was evicted before it was written",
                self.log_id.index
            ),
        }
    }
}

/// Reflects every submitted record, written or not.
#[derive(Default)]
pub(crate) struct LogIndex {
    pub metadata: LogMetadata,
    /// A retained record shows that this log has passed the boot gate, or has begun a cluster.
    has_passed_gate: bool,
    /// The last entry that a backward reset has discarded, until the log reaches it again.
    discarded_log_id: Option<LogId>,
    slots: VecDeque<Slot>,
    /// The number of leading slots whose payload was evicted.
    evicted_count: usize,
    /// Of the retained entries, by ascending index.
    memberships: Vec<(u64, Arc<Membership>)>,
    /// Likewise.
    begin_terms: Vec<(u64, BeginTerm)>,
}

impl LogIndex {
    /// Returns false if the log is new or was discarded, and is not known to have been recovered since.
    ///
    /// Only for directories of releases before 0.3.0. In later ones the gate's record decides.
    pub fn is_complete(&self) -> bool {
        self.metadata.identity.is_some() && self.has_passed_gate && self.discarded_log_id.is_none()
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.slots
            .back()
            .map(|slot| slot.log_id)
            .or(self.metadata.purged)
    }

    pub fn get_last_membership(&self) -> Option<Arc<Membership>> {
        (self.memberships.last()).map(|(_, membership)| membership.clone())
    }

    /// Returns the retained memberships, by ascending index.
    pub fn iter_memberships(&self) -> impl DoubleEndedIterator<Item = (LogId, Arc<Membership>)> {
        (self.memberships.iter())
            .filter_map(|(index, membership)| Some((self.get_log_id(*index)?, membership.clone())))
    }

    /// Returns the last entry that this log alone proves to be committed. A sole voter commits each entry,
    /// and a leader appends a membership only after the previous one is committed.
    pub fn find_committed_log_id(&self, is_sole_voter: bool) -> Option<LogId> {
        match is_sole_voter {
            true => self.get_last_log_id(),
            false => Some(self.iter_memberships().nth_back(1)?.0),
        }
    }

    pub fn has_begin_term(&self) -> bool {
        !self.begin_terms.is_empty()
    }

    /// Appends the entries between `history` and `end_index`, if this log continues it.
    pub fn extend_history(&self, history: &mut History, end_index: u64) {
        if history.get_end_index() < self.get_first_index() {
            return;
        }
        let [mut start, end] =
            [history.get_end_index(), end_index].map(|index| self.count_slots_before(index));
        while start < end {
            let first = self.slots[start].log_id;
            start = (self.slots)
                .partition_point(|slot| slot.log_id.ballot <= first.ballot)
                .min(end);
            let last = self.slots[start - 1].log_id;
            for &(index, entry) in &self.begin_terms {
                if (first.index..=last.index).contains(&index) {
                    history.append_entry(LogId { index, ..first }, Some(entry));
                }
            }
            history.append_entry(last, None);
        }
    }

    /// Returns the id of the retained or last purged entry at `index`.
    pub fn get_log_id(&self, index: u64) -> Option<LogId> {
        let retained = self
            .slots
            .get(self.count_slots_before(index))
            .map(|slot| slot.log_id);
        [retained, self.metadata.purged]
            .into_iter()
            .flatten()
            .find(|log_id| log_id.index == index)
    }

    /// Returns those of the retained entries of `range`.
    pub fn iter_fingerprints(&self, range: Range<u64>) -> impl Iterator<Item = u32> {
        let [start, end] = [range.start, range.end].map(|index| self.count_slots_before(index));
        self.slots.range(start..end).map(|slot| slot.fingerprint)
    }

    /// Returns the index of the first entry of the longest suffix within `size_bytes`.
    pub fn find_suffix_start(&self, size_bytes: u64) -> u64 {
        let first_byte = self.get_end_byte().saturating_sub(size_bytes);
        self.get_first_index()
            + self
                .slots
                .partition_point(|slot| slot.byte_range.start < first_byte) as u64
    }

    /// Returns the size of the entries below `end_index`.
    pub fn get_prefix_bytes(&self, end_index: u64) -> u64 {
        match self.count_slots_before(end_index) {
            0 => 0,
            count => self.slots[count - 1].byte_range.end - self.slots[0].byte_range.start,
        }
    }

    /// Returns the size of the entries from `first_index` on.
    pub fn get_suffix_bytes(&self, first_index: u64) -> u64 {
        self.get_prefix_bytes(u64::MAX) - self.get_prefix_bytes(first_index)
    }

    pub fn get_first_index(&self) -> u64 {
        self.slots
            .front()
            .map_or(get_next_index(self.metadata.purged), |slot| {
                slot.log_id.index
            })
    }

    fn get_end_byte(&self) -> u64 {
        self.slots.back().map_or(0, |slot| slot.byte_range.end)
    }

    fn count_slots_before(&self, index: u64) -> usize {
        index
            .saturating_sub(self.get_first_index())
            .min(self.slots.len() as u64) as usize
    }

    /// Returns the retained entries of `range`, up to the one that reaches `limit_bytes`.
    pub(super) fn get_slots(&self, range: Range<u64>, limit_bytes: u64) -> Vec<Slot> {
        let start = self.count_slots_before(range.start);
        let end = self.count_slots_before(range.end).max(start);
        let first_byte = self
            .slots
            .get(start)
            .map_or(0, |slot| slot.byte_range.start);
        let is_within_limit = |slot: &&Slot| slot.byte_range.start - first_byte < limit_bytes;
        self.slots
            .range(start..end)
            .take_while(is_within_limit)
            .cloned()
            .collect()
    }

    /// Fails if `record` is an entry that would leave a gap.
    pub(super) fn apply_record(&mut self, record: &Record) -> io::Result<()> {
        match record {
            Record::Entry(entry) => self.push_entry(entry)?,
            Record::Truncate { first_index } => {
                self.slots.truncate(self.count_slots_before(*first_index))
            }
            Record::Purge(log_id) => {
                let purged_count = self.count_slots_before(log_id.index + 1);
                self.slots.drain(..purged_count);
                self.evicted_count = self.evicted_count.saturating_sub(purged_count);
            }
            Record::Reset { purged } => {
                if get_next_index(*purged) < get_next_index(self.metadata.purged) {
                    self.discarded_log_id = self.discarded_log_id.max(self.get_last_log_id());
                }
                self.slots.clear();
            }
            // A recovery stores the identity before any vote. It follows one only after an
            // initialization, a restore, or the end of the boot gate.
            Record::Identity(_) if self.metadata.vote.is_some() => {
                self.has_passed_gate = true;
                self.discarded_log_id = None;
            }
            Record::Checkpoint { .. } | Record::Identity(_) | Record::Vote(_) => {}
        }
        self.evicted_count = self.evicted_count.min(self.slots.len());
        self.metadata.apply_record(record);
        // The boot gate writes no committed vote, and no command is acknowledged in term 0.
        self.has_passed_gate |=
            (self.metadata.vote).is_some_and(|vote| vote.is_committed || vote.ballot.term == 0);
        if self.get_last_log_id() >= self.discarded_log_id {
            self.discarded_log_id = None;
        }
        let retained = self.get_first_index()..get_next_index(self.get_last_log_id());
        self.memberships
            .retain(|(index, _)| retained.contains(index));
        (self.begin_terms).retain(|(index, _)| retained.contains(index));
        Ok(())
    }

    fn push_entry(&mut self, entry: &Entry) -> io::Result<()> {
        if let Some(last) = self.slots.back()
            && last.log_id.index + 1 != entry.log_id.index
        {
            let message = format!(
                "entry {} follows entry {}",
                entry.log_id.index, last.log_id.index
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let membership = entry.payload.get_membership();
        self.memberships
            .extend(membership.map(|membership| (entry.log_id.index, membership)));
        let begin_term = entry.payload.get_begin_term();
        (self.begin_terms).extend(begin_term.map(|begin_term| (entry.log_id.index, begin_term)));
        let start = self.get_end_byte();
        self.slots.push_back(Slot {
            log_id: entry.log_id,
            byte_range: start..start + entry.get_size_bytes(),
            fingerprint: entry.compute_fingerprint(),
            payload: Some(entry.payload.clone()),
            location: None,
        });
        Ok(())
    }

    /// Records where an entry was written, and evicts written entries beyond `CACHE_BYTES`.
    pub(super) fn set_location(&mut self, log_id: LogId, location: Location) {
        let position = self.count_slots_before(log_id.index);
        if let Some(slot) = self
            .slots
            .get_mut(position)
            .filter(|slot| slot.log_id == log_id)
        {
            slot.location = Some(location);
        }
        let first_cached_byte = self.get_end_byte().saturating_sub(CACHE_BYTES);
        while let Some(slot) = self.slots.get_mut(self.evicted_count)
            && slot.location.is_some()
            && slot.byte_range.start < first_cached_byte
        {
            slot.payload = None;
            self.evicted_count += 1;
        }
    }
}
