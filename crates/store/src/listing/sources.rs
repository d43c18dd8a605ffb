//! The index of each field of a filter.

use std::{io, ops::RangeInclusive};

use frostproof_protocol::{Name, RequestId};
use itertools::Itertools;

use super::intersection::{Intersection, Sequences, Source};
use crate::{
    RequestFilter, RequestResult, RequestState, RequesterFilter, StoreReader, TokenScope,
    backend::Order,
    keys::{Key, Table, append_sequence, get_prefix_range, parse_sequence},
    recent_requests::RecentRequest,
    term_index::{Term, TermKind},
};

/// Opening a term in each run costs about as much as reading this many entries.
const STEPS_PER_TERM: usize = 512;
const PENDING_CHUNK_SIZE: usize = 1024;

/// How the requests of earlier releases are found until they have moved into segments.
enum TableIndex {
    Prefixes(Vec<Key>),
    /// Each of them is a candidate.
    Missing,
}

impl StoreReader {
    /// Leaves `scope` to the caller, except for pending requests.
    pub(super) fn select_sources<'a>(
        &'a self,
        filter: &'a RequestFilter,
        scope: &'a TokenScope,
        end: u64,
    ) -> Intersection<'a> {
        // Those that are likely to have the fewest entries come first.
        let mut sources = Vec::new();
        if let Some(ids) = &filter.ids {
            sources.push(Source::new(usize::MAX, |end| self.scan_ids(ids, end)));
        }
        for (kind, label) in [
            (TermKind::Digest, &filter.digest),
            (TermKind::SubjectName, &filter.name),
        ] {
            let term = label.as_ref().map(|label| Term::from_label(kind, label));
            sources.extend(term.map(|term| self.create_subject_source(term)));
        }
        if let Some(release) = &filter.release {
            sources.push(self.create_label_source(
                (TermKind::Release, Table::ByRelease),
                &[release],
                |recent| recent.request.header.release == filter.release,
            ));
        }
        if let Some(token_id) = &filter.token_id {
            sources.push(self.create_label_source(
                (TermKind::Token, Table::ByToken),
                &[token_id],
                |recent| {
                    (recent.origin.as_ref()).is_some_and(|origin| origin.token_id == *token_id)
                },
            ));
        }
        sources
            .extend((filter.requester.iter()).map(|filter| self.create_requester_source(filter)));
        match filter.state {
            Some(RequestState::Pending) if sources.is_empty() => {
                let scan = |end| Ok(self.scan_pending(filter, scope, end));
                return Intersection::new(vec![Source::new(1, scan)], end);
            }
            Some(RequestState::Pending) => {
                sources.push(self.create_range_source(self.get_first_pending_sequence()));
            }
            Some(RequestState::Refused) => sources.push(self.create_refusal_source()),
            Some(RequestState::Signed) | None => {}
        }
        if let Some(group) = &filter.group {
            sources.push(self.create_group_source(std::slice::from_ref(group)));
        }
        // Few requests have one digest or id, and the page compares each one's time.
        if let Some(times) = &filter.accepted_unix_ms
            && filter.digest.is_none()
            && filter.ids.is_none()
        {
            sources.push(self.create_time_source(times, filter.name.is_none()));
        }
        if sources.is_empty() {
            sources.push(self.create_range_source(self.get_totals().pruned_count));
        }
        Intersection::new(sources, end)
    }

    pub(super) fn create_group_source<'a>(&'a self, groups: &'a [Name]) -> Source<'a> {
        let groups: foldhash::HashSet<&str> = groups.iter().map(|group| &**group).collect();
        self.create_label_source(
            (TermKind::Group, Table::ByGroup),
            &groups.iter().copied().collect_vec(),
            move |recent| groups.contains(&*recent.request.header.group),
        )
    }

    fn create_range_source(&self, start: u64) -> Source<'_> {
        let accepted_count = self.get_totals().accepted_count;
        Source::new(1, move |end| {
            Ok(Box::new((start..end.min(accepted_count)).rev().map(Ok)))
        })
    }

    fn create_label_source<'a>(
        &'a self,
        (kind, table): (TermKind, Table),
        labels: &[&str],
        has_label: impl Fn(&RecentRequest) -> bool + 'a,
    ) -> Source<'a> {
        let terms = labels.iter().map(|label| Term::from_label(kind, label));
        let prefixes = labels.iter().map(|label| table.build_label_prefix(label));
        self.create_term_source(
            TableIndex::Prefixes(prefixes.collect()),
            move |end| self.scan_recent(end, &has_label),
            terms.collect(),
        )
    }

    fn create_refusal_source(&self) -> Source<'_> {
        let is_refused = |recent: &RecentRequest| {
            (recent.outcome.as_ref())
                .is_some_and(|outcome| matches!(outcome.result, RequestResult::Refused { .. }))
        };
        self.create_term_source(
            TableIndex::Prefixes(vec![Table::Refused.get_prefix()]),
            move |end| self.scan_recent(end, is_refused),
            vec![Term::from_label(TermKind::Refused, "")],
        )
    }

    fn create_subject_source(&self, term: Term) -> Source<'_> {
        let scan_recent = move |end| self.scan_recent_subjects(end, term);
        self.create_term_source(TableIndex::Missing, scan_recent, vec![term])
    }

    fn create_requester_source<'a>(&'a self, filter: &'a RequesterFilter) -> Source<'a> {
        let terms = (filter.key.iter().map(Term::from_requester_key))
            .chain([Term::from_label(TermKind::Caller, &filter.caller_name)])
            .chain(
                (filter.token_ids.iter().chain(&filter.publisher_ids))
                    .map(|id| Term::from_label(TermKind::Token, id)),
            );
        let is_selected = |recent: &RecentRequest| {
            filter.matches(&recent.request.header, recent.origin.as_deref())
        };
        self.create_term_source(
            TableIndex::Missing,
            move |end| self.scan_recent(end, is_selected),
            terms.collect(),
        )
    }

    /// Opens the three stages in the order in which a request passes through them, so it misses none.
    fn create_term_source<'a>(
        &'a self,
        table_index: TableIndex,
        scan_recent: impl Fn(u64) -> Vec<u64> + 'a,
        terms: Vec<Term>,
    ) -> Source<'a> {
        Source::new(STEPS_PER_TERM * terms.len(), move |end| {
            let mut stages = self.scan_tables(&table_index, end);
            stages.push(Box::new(scan_recent(end).into_iter().map(Ok)));
            if let Some(segments) = self.backend.get_segments() {
                let totals = self.get_totals();
                let sequences = totals.pruned_count..end.min(totals.accepted_count);
                let runs = (terms.iter())
                    .flat_map(|term| segments.terms.scan_term(*term, sequences.clone()));
                stages.extend(runs.map(|run| Box::new(run) as Sequences));
            }
            // An error sorts first.
            let get_rank = |entry: &io::Result<u64>| *entry.as_ref().unwrap_or(&u64::MAX);
            let merged =
                (stages.into_iter()).kmerge_by(move |left, right| get_rank(left) > get_rank(right));
            Ok(Box::new(merged))
        })
    }

    fn scan_tables(&self, table_index: &TableIndex, end: u64) -> Vec<Sequences<'static>> {
        let indexed = self.get_indexed_sequences();
        let sequences = indexed.start..end.min(indexed.end);
        let scan_prefix = |prefix: &Key| -> Sequences {
            let range = append_sequence(prefix, sequences.start)..append_sequence(prefix, end);
            let entries = self.backend.scan(range, Order::Descending);
            Box::new(entries.map(|entry| Ok(parse_sequence(&entry?.0))))
        };
        match table_index {
            _ if sequences.is_empty() => Vec::new(),
            TableIndex::Prefixes(prefixes) => prefixes.iter().map(scan_prefix).collect(),
            TableIndex::Missing => vec![Box::new(sequences.rev().map(Ok))],
        }
    }

    fn scan_ids(&self, ids: &RangeInclusive<RequestId>, end: u64) -> io::Result<Sequences<'_>> {
        let [first, last] = [ids.start(), ids.end()].map(|id| Table::RequestId.build_key(id));
        let entries = (self.backend).scan(first..get_prefix_range(last).end, Order::Ascending);
        let mut sequences: Vec<u64> = entries
            .map(|entry| borsh::from_slice(&entry?.1))
            .try_collect()?;
        sequences.extend(self.scan_recent(end, |recent| ids.contains(&recent.request.header.id)));
        if let Some(segments) = self.backend.get_segments() {
            sequences.extend(segments.terms.scan_ids(ids)?);
        }
        sequences.retain(|sequence| *sequence < end);
        Ok(Box::new(sequences.into_iter().sorted().rev().map(Ok)))
    }

    /// Holds the lock for one chunk at a time. A request may be deleted before the page reaches it, so no
    /// fixed number of them ends a page.
    fn scan_pending<'a>(
        &'a self,
        filter: &'a RequestFilter,
        scope: &'a TokenScope,
        mut end: u64,
    ) -> Sequences<'a> {
        let is_visible = scope.create_filter();
        let is_selected = move |group: &Name| {
            is_visible(group) && (filter.group.as_ref()).is_none_or(|expected| expected == group)
        };
        let read_chunk = move || {
            let working_set = self.lock();
            let chunk = (working_set.pending_order.range(..end).rev())
                .filter(|(_, id)| is_selected(&working_set.pending[*id].request.header.group))
                .map(|(&sequence, _)| sequence)
                .take(PENDING_CHUNK_SIZE)
                .collect_vec();
            end = *chunk.last()?;
            Some(chunk)
        };
        Box::new(std::iter::from_fn(read_chunk).flatten().map(Ok))
    }
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::{
        Canonical, Priority, PublicKey, RequesterSignature, Signature, Statement,
    };
    use frostproof_replication::AppliedPosition;

    use super::*;
    use crate::{Command, Request, RequestHeader, Store, listing::MAX_SCAN_COUNT};

    /// A candidate that is deleted before the page reads it counts towards no limit of that page.
    #[test]
    fn pending_candidates_do_not_end_after_the_scan_limit_of_a_page() {
        let create_submission = |index: usize| {
            let statement = Statement::Raw {
                payload: Default::default(),
            };
            let header = RequestHeader {
                id: RequestId((index as u128).to_be_bytes()),
                group: "group".parse().unwrap(),
                idempotency_key: None,
                release: None,
                priority: Priority::Normal,
                statement_hash: statement.compute_hash(),
                authorization: RequesterSignature {
                    requester_key: PublicKey([1; 32]),
                    signature: Signature([2; 64]),
                },
                accepted_at_unix_ms: 1,
                deadline_unix_ms: 2,
            };
            Command::Submit(Request { header, statement }.into())
        };
        let (mut store, request_count) = (Store::create_in_memory(), MAX_SCAN_COUNT + 2);
        let position = AppliedPosition {
            index: 0,
            metadata: Vec::new(),
        };
        (store.apply_commands(
            (0..request_count).map(create_submission).collect(),
            position,
        ))
        .unwrap();
        let filter = RequestFilter {
            state: Some(RequestState::Pending),
            ..Default::default()
        };
        let reader = store.get_reader();
        let mut candidates = reader.select_sources(&filter, &TokenScope::AllGroups, u64::MAX);
        let sequences = std::iter::from_fn(|| candidates.find_next().unwrap());
        assert!(sequences.eq((0..request_count as u64).rev()));
    }
}
