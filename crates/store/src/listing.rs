//! Pages of requests, newest first.

use std::io;

use frostproof_protocol::Name;

use crate::{
    RequestResult, RequestStatus, StoreReader,
    backend::Order,
    keys::{Table, append_sequence, parse_sequence},
};

/// Bounds the work of one page. A page may therefore be short, or empty, and still have a cursor.
const MAX_SCAN_COUNT: usize = 10_000;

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
            && self.state.is_none_or(|state| state == status.get_state())
    }
}

impl StoreReader {
    /// Lists up to `limit` requests with a sequence below `cursor`, in groups that `is_visible` accepts.
    pub fn list_requests(
        &self,
        filter: &RequestFilter,
        cursor: Option<u64>,
        limit: usize,
        is_visible: impl Fn(&Name) -> bool,
    ) -> io::Result<Page> {
        let mut items = Vec::new();
        for (scan_count, sequence) in self
            .scan_candidates(filter, cursor.unwrap_or(u64::MAX))
            .enumerate()
        {
            let sequence = sequence?;
            if items.len() == limit || scan_count == MAX_SCAN_COUNT {
                return Ok(Page {
                    items,
                    next_cursor: Some(sequence + 1),
                });
            }
            let status = self.get_request_by_sequence(sequence)?;
            items.extend(
                status.filter(|status| filter.matches(status) && is_visible(&status.header.group)),
            );
        }
        Ok(Page {
            items,
            next_cursor: None,
        })
    }

    /// Walks the most selective index for `filter` downwards from `end`, exclusive.
    fn scan_candidates(
        &self,
        filter: &RequestFilter,
        end: u64,
    ) -> Box<dyn Iterator<Item = io::Result<u64>>> {
        let totals = self.get_totals();
        let start = totals.pruned_count.min(end);
        let prefix = match (filter.state, &filter.release, &filter.group) {
            (_, Some(release), _) => Table::ByRelease.build_label_prefix(release),
            (Some(RequestState::Pending), ..) => {
                let working_set = self.lock();
                let sequences = working_set
                    .pending_order
                    .range(..end)
                    .rev()
                    .take(MAX_SCAN_COUNT + 1);
                return Box::new(
                    sequences
                        .map(|(&sequence, _)| Ok(sequence))
                        .collect::<Vec<_>>()
                        .into_iter(),
                );
            }
            (Some(RequestState::Refused), ..) => Table::Refused.get_prefix(),
            (.., Some(group)) => Table::ByGroup.build_label_prefix(group),
            _ => return Box::new((start..end.min(totals.accepted_count)).rev().map(Ok)),
        };
        let entries = self.backend.scan(
            append_sequence(&prefix, start)..append_sequence(&prefix, end),
            Order::Descending,
        );
        Box::new(entries.map(|entry| Ok(parse_sequence(&entry?.0))))
    }
}
