//! The terms of a log, by which two histories can be told apart. Unlike the log, it is not purged.
//!
//! After a rollback of a majority, a leader can reuse a ballot, and so log ids. Each leader therefore
//! commits a random term id. Two logs that hold one term id are identical up to the end of the shorter
//! span of that term.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::{Ballot, LogId};

/// The feature version of [`BeginTerm`].
pub(crate) const HISTORY_VERSION: u32 = 4;
/// A position of an earlier term counts as contained.
const MAX_SPAN_COUNT: usize = 4096;
/// The terms of one incarnation: more elections than a cluster holds.
const INCARNATION_TERM_COUNT: u64 = 1 << 24;
/// Keeps `Status::term` within 64 bits.
const MAX_INCARNATION: u64 = 1 << 23;

/// The payload that gives a term its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BeginTerm {
    pub term_id: u128,
    /// Sets [`History::has_member_witnesses`]. A leader repeats its entry to do that.
    pub has_member_witnesses: bool,
}

/// A committed entry, which no other history contains unless it contains all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogPosition {
    pub incarnation: u64,
    pub term_id: u128,
    pub index: u64,
}

/// The entries of one ballot, from its first `BeginTerm` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct TermSpan {
    ballot: Ballot,
    term_id: u128,
    first_index: u64,
    end_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// By ascending index, and so by ascending ballot.
    spans: Vec<TermSpan>,
    /// The spans below this index were dropped.
    first_index: u64,
    end_index: u64,
    incarnation: u64,
    has_member_witnesses: bool,
}

impl Ballot {
    /// The incarnation's number is the high part of the term, so Raft stores and spreads it.
    pub(crate) fn get_incarnation(self) -> u64 {
        self.term / INCARNATION_TERM_COUNT
    }
}

/// Returns a term that follows all terms of the incarnation of `term`, and of `reported_incarnation`.
pub fn compute_incarnation_term(term: u64, reported_incarnation: u64) -> Result<u64, String> {
    let incarnation = (term / INCARNATION_TERM_COUNT).max(reported_incarnation);
    if incarnation >= MAX_INCARNATION {
        return Err(format!(
            "incarnation {incarnation} exceeds the limit of {MAX_INCARNATION}: install an edition that lists the key which signed it as stolen"
        ));
    }
    Ok((incarnation + 1) * INCARNATION_TERM_COUNT)
}

impl History {
    /// Continues the history up to `log_id`. An entry may be omitted if a later one of its ballot is
    /// not, unless it is a `BeginTerm`. Returns whether a stored copy is now outdated: appending only
    /// the last entry to that copy would not yield this history.
    pub(crate) fn append_entry(&mut self, log_id: LogId, begin_term: Option<BeginTerm>) -> bool {
        let previous_end_index = std::mem::replace(&mut self.end_index, log_id.index + 1);
        assert!(
            previous_end_index <= self.end_index,
            "entry {} is out of order",
            log_id.index
        );
        self.raise_incarnation(log_id.ballot);
        self.has_member_witnesses |= begin_term.is_some_and(|entry| entry.has_member_witnesses);
        match (self.spans.last_mut(), begin_term) {
            (Some(span), _) if span.ballot == log_id.ballot => span.end_index = self.end_index,
            (Some(span), None) => return span.end_index == previous_end_index,
            (None, None) => {}
            (_, Some(BeginTerm { term_id, .. })) => {
                if self.spans.len() == MAX_SPAN_COUNT {
                    self.first_index = self.spans.remove(0).end_index;
                }
                self.spans.push(TermSpan {
                    ballot: log_id.ballot,
                    term_id,
                    first_index: log_id.index,
                    end_index: self.end_index,
                });
            }
        }
        begin_term.is_some()
    }

    /// Appends the next entry of a modelled log, whose terms have one candidate each.
    pub fn push_entry(&mut self, term: u64, begin_term: Option<BeginTerm>) {
        let (ballot, index) = (Ballot { term, node_id: 0 }, self.end_index);
        self.append_entry(LogId { ballot, index }, begin_term);
    }

    /// A vote starts an incarnation before any entry does.
    pub(crate) fn raise_incarnation(&mut self, ballot: Ballot) {
        if ballot.get_incarnation() > self.incarnation {
            self.incarnation = ballot.get_incarnation();
            // A restore may create a separate cluster, which no member ever reaches.
            self.has_member_witnesses = false;
        }
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Returns whether the threshold of some group's members has stored a checkpoint of this incarnation.
    pub fn has_member_witnesses(&self) -> bool {
        self.has_member_witnesses
    }

    pub(crate) fn has_term_ids(&self) -> bool {
        !self.spans.is_empty()
    }

    pub(crate) fn has_term_id_before(&self, index: u64) -> bool {
        self.first_index > 0 || (self.spans.first()).is_some_and(|span| span.first_index < index)
    }

    pub fn get_end_index(&self) -> u64 {
        self.end_index
    }

    /// Returns the last entry, unless its term has no id yet.
    pub fn get_last_position(&self) -> Option<LogPosition> {
        let span = (self.spans.last()).filter(|span| span.end_index == self.end_index)?;
        Some(LogPosition {
            incarnation: span.ballot.get_incarnation(),
            term_id: span.term_id,
            index: span.end_index - 1,
        })
    }

    fn find_term_id(&self, ballot: Ballot) -> Option<u128> {
        let span_index = self.spans.binary_search_by_key(&ballot, |span| span.ballot);
        Some(self.spans[span_index.ok()?].term_id)
    }

    pub fn contains_position(&self, term_id: u128, index: u64) -> bool {
        index < self.first_index
            || self
                .find_span(index)
                .is_some_and(|span| span.term_id == term_id)
    }

    /// Returns `None` for an entry without a term id.
    pub(crate) fn find_log_id(&self, index: u64) -> Option<LogId> {
        let ballot = self.find_span(index)?.ballot;
        Some(LogId { ballot, index })
    }

    /// Returns `None` for an entry without a term id.
    pub(crate) fn find_entry_term_id(&self, index: u64) -> Option<u128> {
        Some(self.find_span(index)?.term_id)
    }

    /// Returns whether neither is a prefix of the other. Both must be committed.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let end_index = self.end_index.min(other.end_index);
        // A term id implies all earlier entries, so the last span of the common range decides.
        let [own, other] = [self, other].map(|history| {
            let span_count = (history.spans).partition_point(|span| span.first_index < end_index);
            match history.spans[..span_count].last() {
                Some(span) => Some(Some((span.term_id, span.end_index.min(end_index)))),
                None => (history.first_index == 0).then_some(None),
            }
        });
        own.zip(other).is_some_and(|(own, other)| own != other)
    }

    /// Returns whether a ballot has two term ids. Raft could not tell the entries of those apart.
    pub(crate) fn shares_reused_ballot(&self, other: &Self) -> bool {
        (other.spans.iter())
            .any(|span| (self.find_term_id(span.ballot)).is_some_and(|id| id != span.term_id))
    }

    pub(crate) fn shares_term_id(&self, other: &Self) -> bool {
        (other.spans.iter()).any(|span| self.find_term_id(span.ballot) == Some(span.term_id))
    }

    fn find_span(&self, index: u64) -> Option<&TermSpan> {
        let span_index = self.spans.partition_point(|span| span.end_index <= index);
        (self.spans.get(span_index)).filter(|span| span.first_index <= index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The term of an entry, and its term id if it is a `BeginTerm`.
    type TestEntry = (u64, Option<u128>);

    fn append_entry(history: &mut History, index: usize, (term, term_id): TestEntry) -> bool {
        let log_id = LogId {
            ballot: Ballot { term, node_id: 0 },
            index: index as u64,
        };
        let begin_term = term_id.map(|term_id| BeginTerm {
            term_id,
            has_member_witnesses: false,
        });
        history.append_entry(log_id, begin_term)
    }

    fn build_history(log: &[TestEntry]) -> History {
        let mut history = History::default();
        for (index, entry) in log.iter().enumerate() {
            append_entry(&mut history, index, *entry);
        }
        history
    }

    /// Returns all logs of up to five entries. Their forks reuse terms, but no term id.
    fn list_logs() -> Vec<Vec<TestEntry>> {
        let mut logs = vec![vec![(1, Some(0))]];
        let mut log_index = 0;
        while logs[log_index].len() < 5 {
            let log = logs[log_index].clone();
            let (term, term_id) = (log[log.len() - 1].0, logs.len() as u128);
            let entries = [
                (term, None),
                (term + 1, Some(term_id)),
                (term + 1, Some(term_id + 1)),
            ];
            logs.extend(entries.map(|entry| [&log[..], &[entry]].concat()));
            log_index += 1;
        }
        logs
    }

    #[test]
    fn history_contains_exactly_the_positions_of_its_prefixes() {
        let logs = list_logs();
        for log in &logs {
            let history = build_history(log);
            for other_log in &logs {
                let other = build_history(other_log);
                let LogPosition { term_id, index, .. } = other.get_last_position().unwrap();
                assert_eq!(
                    history.contains_position(term_id, index),
                    log.starts_with(other_log)
                );
                let is_forked = !log.starts_with(other_log) && !other_log.starts_with(log);
                assert_eq!(history.conflicts_with(&other), is_forked);
            }
        }
    }

    #[test]
    fn span_ends_at_the_next_ballot_even_before_that_has_an_id() {
        let fork = build_history(&[(1, Some(7)), (1, None), (2, None), (2, None)]);
        assert_eq!(fork.get_last_position(), None);
        assert!(fork.contains_position(7, 1) && !fork.contains_position(7, 2));
        assert!(fork.conflicts_with(&build_history(&[(1, Some(7)), (1, None), (1, None)])));
    }

    #[test]
    fn stored_copy_and_the_last_entry_yield_the_history() {
        let log = [
            (1, None),
            (1, Some(7)),
            (1, None),
            (2, None),
            (2, None),
            (3, None),
            (3, Some(8)),
            (3, None),
        ];
        let (mut history, mut stored) = (History::default(), History::default());
        for (index, entry) in log.into_iter().enumerate() {
            if append_entry(&mut history, index, entry) {
                stored = history.clone();
            }
            let mut loaded = stored.clone();
            append_entry(&mut loaded, index, (entry.0, None));
            assert_eq!(loaded, history);
        }
    }

    #[test]
    fn long_history_keeps_its_last_spans() {
        let log =
            Vec::from_iter((1..=2 * MAX_SPAN_COUNT as u64).map(|term| (term, Some(term.into()))));
        let history = build_history(&log);
        assert_eq!(history.spans.len(), MAX_SPAN_COUNT);
        assert!(!history.conflicts_with(&build_history(&log[..10])));
        assert!(!history.contains_position(0, MAX_SPAN_COUNT as u64));
    }
}
