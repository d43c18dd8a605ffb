//! Finds the newest records that match a filter, and reads only the segments that can hold one.

use std::{
    collections::VecDeque,
    ops::Range,
    path::{Path, PathBuf},
};

use frostproof_protocol::{Hash, Name, RequestId};

use super::{
    AuditError, Entry, Event, Record, Rollback, TornTail,
    head::{LogHead, LostEnd},
    index::{INDEX_DIRECTORY, Index, Query},
    keys::Key,
    reader::{SegmentSummary, find_conflicting_paths, list_live_segments, read_segment},
    segment::INITIAL_HASH,
};

/// A record must match every field that is set.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub group: Option<Name>,
    /// Text within a subject name, or within the digest of an `sshsig` statement. It has no index.
    pub name: Option<String>,
    /// A whole subject name or digest.
    pub subject: Option<String>,
    pub requester: Option<Name>,
    pub request_id: Option<RequestId>,
    pub statement_hash: Option<Hash>,
    pub event: Option<String>,
    pub unix_ms: Option<Range<u64>>,
}

#[derive(Debug, Default)]
pub struct SearchResult {
    /// Oldest first.
    pub entries: VecDeque<Entry>,
    /// The matches beyond the limit in the segments that were read.
    pub omitted_count: usize,
    pub read_segment_count: usize,
    /// Set if the search reached the first segment, and earlier ones were removed.
    pub continues_from: Option<Hash>,
    pub torn_tails: Vec<TornTail>,
    /// As in [`super::LogSummary`].
    pub conflicting_paths: Vec<PathBuf>,
    /// Those among the segments that the search reached, oldest first.
    pub lost_ends: Vec<LostEnd>,
    pub rollback: Option<Rollback>,
    /// Their segments were read instead.
    pub damaged_index_paths: Vec<PathBuf>,
}

impl Filter {
    /// Returns false if `event` can match only through a subject that its record lacks.
    pub fn matches_recorded_subjects(&self, event: &Event) -> bool {
        self.matches_subjects(event, false)
    }

    fn matches_subjects(&self, event: &Event, is_incomplete_included: bool) -> bool {
        let Some(statement) = event.get_statement() else {
            return self.name.is_none() && self.subject.is_none();
        };
        let may_lack_name = is_incomplete_included && statement.has_incomplete_names();
        let may_lack_digest = is_incomplete_included && statement.has_incomplete_digests();
        let mut names = statement.names.iter().chain(&statement.digest);
        (self.name.as_ref())
            .is_none_or(|text| may_lack_name || names.any(|name| name.contains(text)))
            && (self.subject.as_ref()).is_none_or(|text| {
                may_lack_name
                    || may_lack_digest
                    || is_incomplete_included && statement.lacks_digests() && is_digest(text)
                    || statement.names.contains(text)
                    || normalize_digest(text).is_some_and(|digest| {
                        statement.digests.contains(&digest) || statement.digest == Some(digest)
                    })
            })
    }

    fn matches_record(&self, Record { unix_ms, event }: &Record) -> bool {
        let statement = event.get_statement();
        !matches!(event, Event::Segment { .. })
            && is_unset_or_equal(self.group.as_ref(), event.get_group())
            && is_unset_or_equal(
                self.requester.as_ref(),
                statement.map(|item| &item.requester),
            )
            && is_unset_or_equal(self.request_id, statement.map(|item| item.request_id))
            && is_unset_or_equal(self.statement_hash, event.get_statement_hash())
            && is_unset_or_equal(self.event.as_deref(), Some(event.get_kind()))
            && self.matches_subjects(event, true)
            && (self.unix_ms.as_ref()).is_none_or(|range| range.contains(unix_ms))
    }

    fn build_query(&self) -> Query {
        let request_id = self.request_id.map(|id| id.to_string());
        let statement_hash = self.statement_hash.map(|hash| hash.to_string());
        let keys = [
            self.group.as_deref().map(Key::Group),
            self.requester.as_deref().map(Key::Requester),
            request_id.as_deref().map(Key::RequestId),
            statement_hash.as_deref().map(Key::StatementHash),
            self.event.as_deref().map(Key::Event),
        ];
        let digest = self.subject.as_deref().and_then(normalize_digest);
        let subject_keys = self.subject.as_deref().map(|text| {
            let texts = [text].into_iter().chain(digest.as_deref());
            let keys = texts.map(Key::Subject).chain([Key::IncompleteSubjects]);
            Vec::from_iter(keys.chain(is_digest(text).then_some(Key::AbsentDigests)))
        });
        Query {
            conditions: (keys.into_iter().flatten().map(|key| vec![key]))
                .chain(subject_keys)
                .map(|keys| keys.into_iter().map(Key::compute_fingerprint).collect())
                .collect(),
            unix_ms: self.unix_ms.clone().unwrap_or(0..u64::MAX),
        }
    }
}

/// A record has each digest's value in lower case, whatever its statement had.
fn normalize_digest(text: &str) -> Option<String> {
    let (algorithm, value) = text.split_once(':')?;
    Some(format!("{algorithm}:{}", value.to_ascii_lowercase()))
}

/// Returns whether `text` has the form `ALGORITHM:HEX`.
fn is_digest(text: &str) -> bool {
    (text.split_once(':'))
        .is_some_and(|(_, value)| value.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

fn is_unset_or_equal<T: PartialEq>(expected: Option<T>, actual: Option<T>) -> bool {
    expected.is_none() || expected == actual
}

/// Returns at most `limit` entries. It verifies the segments that it reads, and that no segment
/// between them is missing. With `is_full_scan` those are all, and the index is not used.
pub fn search_log(
    directory: &Path,
    filter: &Filter,
    limit: usize,
    is_full_scan: bool,
) -> Result<SearchResult, AuditError> {
    let recorded_head = LogHead::read(directory);
    let segments = list_live_segments(directory)?;
    let mut result = SearchResult {
        conflicting_paths: find_conflicting_paths(directory, &segments)?,
        rollback: Rollback::read(directory)?,
        ..SearchResult::default()
    };
    let mut excluded_segments = Default::default();
    if !is_full_scan {
        (excluded_segments, result.damaged_index_paths) = match Index::open(directory) {
            Ok(index) => index.find_excluded_segments(&filter.build_query()),
            Err(_) => (excluded_segments, vec![directory.join(INDEX_DIRECTORY)]),
        };
    }
    let mut successor: Option<SegmentSummary> = None;
    let mut segments = segments.into_iter().rev().peekable();
    let mut next_index = None;
    while let Some((index, is_archived)) = segments.next() {
        if !is_full_scan && result.omitted_count > 0 {
            return Ok(result);
        }
        let previous_index = segments.peek().map_or(0, |(index, _)| *index);
        // The hashes on both sides of a gap in the numbers show whether a segment is missing.
        let is_beside_gap =
            next_index.replace(index) != Some(index + 1) || previous_index + 1 != index;
        if is_archived && !is_beside_gap && excluded_segments.contains(index) {
            successor = None;
            continue;
        }
        let remaining_count = limit - result.entries.len();
        let mut matches = VecDeque::new();
        let mut segment = read_segment(directory, index, |entry| {
            if filter.matches_record(&entry.record) {
                matches.push_back(entry);
            }
            if matches.len() > remaining_count {
                matches.pop_front();
                result.omitted_count += 1;
            }
        })?;
        let lost_end = match &successor {
            Some(successor) => segment.check_successor(successor)?,
            // The last segment is always read, and read first.
            None if result.read_segment_count == 0 => segment.find_lost_end(index, recorded_head),
            None => None,
        };
        result.lost_ends.splice(..0, lost_end);
        (matches.into_iter().rev()).for_each(|entry| result.entries.push_front(entry));
        result.read_segment_count += 1;
        result.torn_tails.splice(..0, segment.torn_tail.take());
        successor = Some(segment);
    }
    let lost_start = (successor.as_ref()).and_then(|first| first.find_lost_start(directory));
    result.lost_ends.splice(..0, lost_start);
    result.continues_from =
        (successor.map(|first| first.previous_hash)).filter(|hash| *hash != INITIAL_HASH);
    Ok(result)
}
