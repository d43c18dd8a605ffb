//! Pages of requests, newest first.

use std::{
    io,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use frostproof_protocol::{Name, RequestId};
use itertools::Itertools;

use crate::{
    RequestResult, RequestStatus, StoreReader, TokenScope,
    backend::Order,
    keys::{Key, Table, append_sequence, get_prefix_range, parse_sequence},
    recent_requests::RecentRequest,
    segments::ArchiveAccess,
    term_index::{Term, TermKind},
};

/// Bounds the work of one page. A page may therefore be short, or empty, and still have a cursor.
const MAX_SCAN_COUNT: usize = 10_000;
/// Requests outside the token's scope have their own bound, because the cursor of a page that they
/// end reveals them. With a release label, which can be guessed, the scan changes its index instead.
const MAX_HIDDEN_COUNT: usize = 250_000;
/// Opening a group's index costs about as much as scanning ten requests.
const MAX_MERGED_INDEX_COUNT: usize = MAX_SCAN_COUNT / 10;
/// A page that waits for the object store ends after this time.
const MAX_ARCHIVE_TIME: Duration = Duration::from_secs(2);

/// Sequences in descending order.
type Candidates = Box<dyn Iterator<Item = io::Result<u64>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    Pending,
    Signed,
    Refused,
}

#[derive(Clone, Debug, Default)]
pub struct RequestFilter {
    pub group: Option<Name>,
    pub release: Option<String>,
    pub state: Option<RequestState>,
    pub token_id: Option<String>,
    /// A range that holds few requests, since all of them are read for each page.
    pub ids: Option<RangeInclusive<RequestId>>,
}

#[derive(Debug)]
pub struct Page {
    pub items: Vec<RequestStatus>,
    pub next_cursor: Option<u64>,
}

impl RequestStatus {
    pub fn get_state(&self) -> RequestState {
        match self.outcome.as_ref().map(|outcome| &outcome.result) {
            None => RequestState::Pending,
            Some(RequestResult::Signed { .. }) => RequestState::Signed,
            Some(RequestResult::Refused { .. }) => RequestState::Refused,
        }
    }
}

impl RequestFilter {
    fn matches(&self, status: &RequestStatus) -> bool {
        self.group
            .as_ref()
            .is_none_or(|group| *group == status.header.group)
            && (self.release.is_none() || self.release == status.header.release)
            && (self.token_id.as_ref()).is_none_or(|id| {
                status
                    .origin
                    .as_ref()
                    .is_some_and(|origin| origin.token_id == *id)
            })
            && (self.ids.as_ref()).is_none_or(|ids| ids.contains(&status.header.id))
            && self.state.is_none_or(|state| state == status.get_state())
    }
}

impl StoreReader {
    /// Lists up to `limit` requests with a sequence below `cursor`, in groups of `scope`.
    pub fn list_requests(
        &self,
        filter: &RequestFilter,
        cursor: Option<u64>,
        limit: usize,
        scope: &TokenScope,
    ) -> io::Result<Page> {
        self.check_recent_loaded()?;
        let is_visible = scope.create_filter();
        let group_scope = (filter.group.clone()).map(|group| TokenScope::Groups(vec![group]));
        let scan_from = |filter: &RequestFilter, end| {
            self.scan_candidates(filter, group_scope.as_ref().unwrap_or(scope), end)
        };
        let mut candidates = scan_from(filter, cursor.unwrap_or(u64::MAX))?;
        let mut items = Vec::new();
        let (mut scan_count, mut hidden_count) = (0, 0);
        let mut uses_scope_index = false;
        let deadline = (self.archive_access == ArchiveAccess::Allowed)
            .then(|| Instant::now() + MAX_ARCHIVE_TIME);
        let has_time = |scan_count| {
            scan_count == 0 || deadline.is_none_or(|deadline| Instant::now() < deadline)
        };
        while let Some(sequence) = candidates.next() {
            let sequence = sequence?;
            let status = (self.find_by_sequence(sequence)?)
                .filter(|found| is_visible(&found.get_summary().group))
                .map(|found| found.into_status(self.archive_access))
                .transpose()?
                .filter(|status| !uses_scope_index || status.header.release == filter.release);
            match status {
                None if hidden_count < MAX_HIDDEN_COUNT => hidden_count += 1,
                // Both indexes hold every match, and the end of either ends the scan. Alternating
                // takes about twice the work of the shorter one.
                None if filter.release.is_some() => {
                    (uses_scope_index, hidden_count) = (!uses_scope_index, 0);
                    candidates = match uses_scope_index {
                        true => scan_from(&RequestFilter::default(), sequence)?,
                        false => scan_from(filter, sequence)?,
                    };
                }
                Some(status)
                    if items.len() < limit
                        && scan_count < MAX_SCAN_COUNT
                        && has_time(scan_count) =>
                {
                    scan_count += 1;
                    items.extend(filter.matches(&status).then_some(status));
                }
                _ => {
                    return Ok(Page {
                        items,
                        next_cursor: Some(sequence + 1),
                    });
                }
            }
        }
        Ok(Page {
            items,
            next_cursor: None,
        })
    }

    /// Walks the most selective index downwards from `end`, exclusive.
    fn scan_candidates(
        &self,
        filter: &RequestFilter,
        scope: &TokenScope,
        end: u64,
    ) -> io::Result<Candidates> {
        if let Some(ids) = &filter.ids {
            self.scan_ids(ids, end)
        } else if let Some(release) = &filter.release {
            self.scan_labels(TermKind::Release, &[release], end, |recent| {
                recent.request.header.release == filter.release
            })
        } else if let Some(token_id) = &filter.token_id {
            self.scan_labels(TermKind::Token, &[token_id], end, |recent| {
                (recent.origin.as_ref()).is_some_and(|origin| origin.token_id == *token_id)
            })
        } else if filter.state == Some(RequestState::Pending) {
            Ok(self.scan_pending(scope, end))
        } else if filter.state == Some(RequestState::Refused) {
            self.scan_labels(TermKind::Refused, &[""], end, |recent| {
                (recent.outcome.as_ref())
                    .is_some_and(|outcome| matches!(outcome.result, RequestResult::Refused { .. }))
            })
        } else if let Some(groups) = scope.get_groups()
            && groups.len() <= MAX_MERGED_INDEX_COUNT
        {
            let (labels, is_visible) = (
                groups.iter().map(|group| &**group).unique().collect_vec(),
                scope.create_filter(),
            );
            self.scan_labels(TermKind::Group, &labels, end, |recent| {
                is_visible(&recent.request.header.group)
            })
        } else {
            let totals = self.get_totals();
            Ok(Box::new(
                (totals.pruned_count..end.min(totals.accepted_count))
                    .rev()
                    .map(Ok),
            ))
        }
    }

    /// Opens the three sources in the order in which a request passes through them, so it misses none.
    fn scan_labels(
        &self,
        kind: TermKind,
        labels: &[&str],
        end: u64,
        has_label: impl Fn(&RecentRequest) -> bool,
    ) -> io::Result<Candidates> {
        let (indexed, mut sources) = (self.get_indexed_sequences(), Vec::<Candidates>::new());
        for label in labels
            .iter()
            .filter(|_| indexed.start < end.min(indexed.end))
        {
            let prefix: Key = match kind {
                TermKind::Group => Table::ByGroup.build_label_prefix(label),
                TermKind::Release => Table::ByRelease.build_label_prefix(label),
                TermKind::Token => Table::ByToken.build_label_prefix(label),
                TermKind::Refused => Table::Refused.get_prefix(),
                TermKind::Id => unreachable!("an id is no label"),
            };
            let range = append_sequence(&prefix, indexed.start)..append_sequence(&prefix, end);
            let entries = self.backend.scan(range, Order::Descending);
            sources.push(Box::new(entries.map(|entry| Ok(parse_sequence(&entry?.0)))));
        }
        sources.push(Box::new(
            self.scan_recent(end, has_label).into_iter().map(Ok),
        ));
        if let Some(segments) = self.backend.get_segments() {
            let totals = self.get_totals();
            for label in labels {
                let sequences = totals.pruned_count..end.min(totals.accepted_count);
                let runs = segments
                    .terms
                    .scan_term(Term::from_label(kind, label), sequences);
                sources.extend(runs.into_iter().map(|run| Box::new(run) as Candidates));
            }
        }
        // An error sorts first.
        let get_rank = |entry: &io::Result<u64>| *entry.as_ref().unwrap_or(&u64::MAX);
        let merged =
            (sources.into_iter()).kmerge_by(move |left, right| get_rank(left) > get_rank(right));
        Ok(Box::new(merged.dedup_by(move |left, right| {
            get_rank(left) == get_rank(right)
        })))
    }

    fn scan_ids(&self, ids: &RangeInclusive<RequestId>, end: u64) -> io::Result<Candidates> {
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
        Ok(Box::new(
            sequences.into_iter().sorted().rev().dedup().map(Ok),
        ))
    }

    fn scan_pending(&self, scope: &TokenScope, end: u64) -> Candidates {
        let is_visible = scope.create_filter();
        let working_set = self.lock();
        let sequences = (working_set.pending_order.range(..end).rev())
            .filter(|(_, id)| is_visible(&working_set.pending[*id].request.header.group))
            .map(|(&sequence, _)| Ok(sequence));
        Box::new(sequences.take(MAX_SCAN_COUNT + 1).collect_vec().into_iter())
    }
}
