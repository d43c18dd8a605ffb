//! Pages of requests, newest first.

use std::{io, ops::RangeInclusive};

use frostproof_protocol::{Name, RequestId};
use itertools::Itertools;

use crate::{
    RequestResult, RequestStatus, StoreReader, TokenScope,
    backend::Order,
    keys::{Key, Table, append_sequence, get_prefix_range, parse_sequence},
};

/// Bounds the work of one page. A page may therefore be short, or empty, and still have a cursor.
const MAX_SCAN_COUNT: usize = 10_000;
/// Requests outside the token's scope have their own bound, because the cursor of a page that they
/// end reveals them. With a release label, which can be guessed, the scan changes its index instead.
const MAX_HIDDEN_COUNT: usize = 250_000;
/// Opening a group's index costs about as much as scanning ten requests.
const MAX_MERGED_INDEX_COUNT: usize = MAX_SCAN_COUNT / 10;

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
        let is_visible = scope.create_filter();
        let group_scope = (filter.group.clone()).map(|group| TokenScope::Groups(vec![group]));
        let scan_from = |filter: &RequestFilter, end| {
            self.scan_candidates(filter, group_scope.as_ref().unwrap_or(scope), end)
        };
        let mut candidates = scan_from(filter, cursor.unwrap_or(u64::MAX))?;
        let mut items = Vec::new();
        let (mut scan_count, mut hidden_count) = (0, 0);
        let mut uses_scope_index = false;
        while let Some(sequence) = candidates.next() {
            let sequence = sequence?;
            let status = (self.get_request_by_sequence(sequence)?)
                .filter(|status| is_visible(&status.header.group))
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
                Some(status) if items.len() < limit && scan_count < MAX_SCAN_COUNT => {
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
        let totals = self.get_totals();
        let start = totals.pruned_count.min(end);
        let scan_index = |prefix: Key| -> Candidates {
            let range = append_sequence(&prefix, start)..append_sequence(&prefix, end);
            let entries = self.backend.scan(range, Order::Descending);
            Box::new(entries.map(|entry| Ok(parse_sequence(&entry?.0))))
        };
        Ok(if let Some(ids) = &filter.ids {
            self.scan_ids(ids, end)?
        } else if let Some(release) = &filter.release {
            scan_index(Table::ByRelease.build_label_prefix(release))
        } else if let Some(token_id) = &filter.token_id {
            scan_index(Table::ByToken.build_label_prefix(token_id))
        } else if filter.state == Some(RequestState::Pending) {
            self.scan_pending(scope, end)
        } else if filter.state == Some(RequestState::Refused) {
            scan_index(Table::Refused.get_prefix())
        } else if let Some(groups) = scope.get_groups()
            && groups.len() <= MAX_MERGED_INDEX_COUNT
        {
            let indexes = (groups.iter().unique())
                .map(|group| scan_index(Table::ByGroup.build_label_prefix(group)));
            // An error sorts first.
            let get_rank = |entry: &io::Result<u64>| *entry.as_ref().unwrap_or(&u64::MAX);
            Box::new(indexes.kmerge_by(move |left, right| get_rank(left) > get_rank(right)))
        } else {
            Box::new((start..end.min(totals.accepted_count)).rev().map(Ok))
        })
    }

    fn scan_ids(&self, ids: &RangeInclusive<RequestId>, end: u64) -> io::Result<Candidates> {
        let [first, last] = [ids.start(), ids.end()].map(|id| Table::RequestId.build_key(id));
        let entries = (self.backend).scan(first..get_prefix_range(last).end, Order::Ascending);
        let mut sequences: Vec<u64> = entries
            .map(|entry| borsh::from_slice(&entry?.1))
            .try_collect()?;
        sequences.retain(|sequence| *sequence < end);
        Ok(Box::new(sequences.into_iter().sorted().rev().map(Ok)))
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
