//! Pages of requests, newest first. The indexes yield candidates, and each is compared with the filter.

mod intersection;
mod sources;
mod time_ranges;

use std::{
    collections::BTreeMap,
    io,
    time::{Duration, Instant},
};

use frostproof_formats::Subjects;

use crate::{
    RequestFilter, RequestState, RequestStatus, RequestSummary, StoreReader, TokenScope,
    request_lookup::FoundRequest, segments::ArchiveAccess,
};

/// Bounds the work of one page. A page may therefore be short, or empty, and still have a cursor.
const MAX_SCAN_COUNT: usize = 10_000;
/// Parsing or hashing this much of a statement costs about as much as scanning a request.
const STATEMENT_BYTES_PER_SCAN: usize = 2048;
/// Requests outside the token's scope have their own bound, because the cursor of a page that they
/// end reveals them. With a label that can be guessed, they end no page.
const MAX_HIDDEN_COUNT: usize = 250_000;
/// Opening a group's index costs about as much as scanning this many requests.
const SCANS_PER_INDEX: usize = 10;
/// A page that waits for the object store ends after this time.
const MAX_ARCHIVE_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Page {
    pub items: Vec<RequestStatus>,
    /// By sequence, the subjects of each item that match the filter's digest and name, if it has either.
    pub subjects: BTreeMap<u64, Subjects>,
    /// The requests that may match, and whose segment no gateway has. `None` if its index file is lost too.
    pub lost_items: Vec<Option<RequestSummary>>,
    pub next_cursor: Option<u64>,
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
        let mut candidates = self.select_sources(filter, scope, cursor.unwrap_or(u64::MAX));
        // The scope's indexes are opened once the hidden requests have cost as much.
        let mut unopened_groups = (scope.get_groups()).filter(|groups| {
            filter.group.is_none() && groups.len() * SCANS_PER_INDEX <= MAX_SCAN_COUNT
        });
        let (mut page, mut scan_count, mut hidden_count) = (Page::default(), 0, 0);
        let deadline = (self.archive_access == ArchiveAccess::Allowed)
            .then(|| Instant::now() + MAX_ARCHIVE_TIME);
        let has_time = |scan_count| {
            scan_count == 0 || deadline.is_none_or(|deadline| Instant::now() < deadline)
        };
        let mut lost_number = None;
        while let Some(sequence) = candidates.find_next()? {
            let found = match self.find_by_sequence(sequence) {
                Ok(found) => found
                    .filter(|found| is_visible(&found.get_summary().group))
                    .map(Ok),
                Err(error) => Some(Err(error)),
            };
            match found {
                None if hidden_count < MAX_HIDDEN_COUNT || filter.has_guessable_label() => {
                    hidden_count += 1;
                    if let Some(groups) = unopened_groups
                        .take_if(|groups| hidden_count > groups.len() * SCANS_PER_INDEX)
                    {
                        candidates.add_source(self.create_group_source(groups));
                    }
                }
                Some(found)
                    if page.items.len() + page.lost_items.len() < limit
                        && scan_count < MAX_SCAN_COUNT
                        && has_time(scan_count) =>
                {
                    let statement_bytes =
                        self.add_candidate(&mut page, found, filter, &mut lost_number)?;
                    scan_count += 1 + statement_bytes / STATEMENT_BYTES_PER_SCAN;
                }
                _ => {
                    page.next_cursor = Some(sequence + 1);
                    break;
                }
            }
        }
        Ok(page)
    }

    /// Like [`Self::add_if_matching`], and adds a request of a lost segment to `page.lost_items`.
    /// `lost_number` is the last such segment, whose object is not asked for again.
    fn add_candidate(
        &self,
        page: &mut Page,
        found: io::Result<FoundRequest>,
        filter: &RequestFilter,
        lost_number: &mut Option<u64>,
    ) -> io::Result<usize> {
        let summary = found.as_ref().ok().map(FoundRequest::get_summary);
        if let Ok(FoundRequest::InSegment(_, location)) = &found {
            // So that a request at the edge of the time range needs no archive.
            if !filter.matches_time(location.row.accepted_at_unix_ms)
                || filter.state == Some(RequestState::Pending)
            {
                return Ok(0);
            }
            if *lost_number == Some(location.get_segment_number()) {
                page.lost_items.push(summary);
                return Ok(0);
            }
        }
        found
            .and_then(|found| self.add_if_matching(page, found, filter))
            .or_else(|error| {
                *lost_number = Some(self.require_lost_segment(error)?);
                if filter.state != Some(RequestState::Pending) {
                    page.lost_items.push(summary);
                }
                Ok(0)
            })
    }

    /// Returns the size of the statement, if it had to be read.
    fn add_if_matching(
        &self,
        page: &mut Page,
        found: FoundRequest,
        filter: &RequestFilter,
    ) -> io::Result<usize> {
        let (status, mut statement_bytes) = (found.into_status(self.archive_access)?, 0);
        if !filter.matches_status(&status) {
            return Ok(0);
        }
        if filter.has_subject() {
            let Some(statement) = self.get_statement(status.sequence)? else {
                return Ok(0);
            };
            statement_bytes = statement.get_size_bytes();
            let subjects = filter.select_subjects(&statement);
            if subjects.is_empty() {
                return Ok(statement_bytes);
            }
            page.subjects.insert(status.sequence, subjects);
        }
        page.items.push(status);
        Ok(statement_bytes)
    }
}
