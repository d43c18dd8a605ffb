//! Lists the statements that the log records as signed for one group, a page at a time.
//!
//! A cursor holds a segment's number and a count of its records. A page ends inside a segment that it
//! has read, and the next one reads that again, so the chain is verified across pages.

use std::path::Path;

use frostproof_protocol::wire::{HISTORY_PAGE_BYTES, HistoryEntry, HistoryPage, HistoryQuery};
use itertools::Itertools;

use super::{
    AuditError, Event, Record, Rollback,
    head::LogHead,
    index::{ExcludedSegments, Index, Query},
    keys::Key,
    reader::{list_live_segments, read_segment},
    segment::INITIAL_HASH,
};

/// Bounds the time of one page. A segment takes about a tenth of a second.
const MAX_READ_SEGMENT_COUNT: usize = 4;
/// With this many bits for the records, a cursor stays exact as a JSON number.
const RECORD_COUNT_BITS: u32 = 24;

/// Fails if a record may be missing, since the list would then claim more than the signer knows.
/// Records have only the group's id, so the caller checks `query.descriptor_hash`.
pub fn read_history_page(directory: &Path, query: HistoryQuery) -> Result<HistoryPage, AuditError> {
    let recorded_head = LogHead::read(directory);
    let segments = list_live_segments(directory)?;
    if let Some(rollback) = Rollback::read(directory)?.filter(|rollback| !rollback.is_before_start)
    {
        return Err(AuditError::Rollback(rollback));
    }
    let start_index = query.cursor >> RECORD_COUNT_BITS;
    if query.cursor != 0 && !segments.contains_key(&start_index) {
        return Err(AuditError::Cursor(query.cursor));
    }
    let index_query = Query {
        conditions: vec![vec![Key::Group(&query.group).compute_fingerprint()]],
        unix_ms: 0..u64::MAX,
    };
    let excluded_indexes = Index::open(directory).map_or_else(
        |_| ExcludedSegments::default(),
        |index| index.find_excluded_segments(&index_query).0,
    );

    let (mut entries, mut size_bytes, mut start_unix_ms) = (Vec::new(), 0, None);
    let (mut read_count, mut end_cursor) = (0, query.cursor);
    let mut previous_hash = (query.cursor == 0).then_some(INITIAL_HASH);
    let mut next_cursor = None;
    for (&index, &is_archived) in segments.range(start_index..) {
        // The hashes on both sides of a gap in the numbers show whether a segment is missing.
        let has_neighbors = segments.range(index.saturating_sub(1)..=index + 1).count() == 3;
        if read_count > 0 && is_archived && has_neighbors && excluded_indexes.contains(index) {
            previous_hash = None;
            continue;
        }
        // The next page must compare the hashes, or skip the same segments.
        if read_count == MAX_READ_SEGMENT_COUNT {
            next_cursor = Some(end_cursor);
            break;
        }
        let mut cursor = index << RECORD_COUNT_BITS;
        let segment = read_segment(directory, index, |entry| {
            start_unix_ms.get_or_insert(entry.record.unix_ms);
            if cursor >= query.cursor && size_bytes < HISTORY_PAGE_BYTES {
                if let Some(entry) = convert_record(entry.record, &query) {
                    size_bytes += borsh::object_length(&entry).expect("an entry is small");
                    entries.push(entry);
                }
                end_cursor = cursor + 1;
            }
            cursor += 1;
        })?;
        previous_hash.map_or(Ok(()), |hash| segment.check_predecessor(hash))?;
        if segments.keys().next_back() == Some(&index)
            && let Some(lost_end) = segment.find_lost_end(index, recorded_head)
        {
            return Err(AuditError::LostEnd(lost_end));
        }
        (previous_hash, read_count) = (Some(segment.head_hash), read_count + 1);
        if size_bytes >= HISTORY_PAGE_BYTES {
            next_cursor = Some(end_cursor);
            break;
        }
    }
    Ok(HistoryPage {
        query,
        start_unix_ms: start_unix_ms.unwrap_or(0),
        entries,
        next_cursor,
    })
}

fn convert_record(record: Record, query: &HistoryQuery) -> Option<HistoryEntry> {
    let Event::Signed { statement } = record.event else {
        return None;
    };
    (statement.group == query.group).then(|| {
        let digest = statement.digests.first().or(statement.digest.as_ref());
        HistoryEntry {
            statement_hash: statement.statement_hash,
            authorization: statement.authorization,
            unix_ms: record.unix_ms,
            subject: statement.names.first().into_iter().chain(digest).join(" "),
            requester: statement.requester,
        }
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use frostproof_protocol::{Hash, PublicKey};

    use super::*;
    use crate::audit::{
        LogWriter, archive_segments, archive_tests::create_record, segment::get_archive_path,
    };

    /// Each segment gets that many records of `group-0`, between two of other groups. Returns their times.
    fn write_log(directory: &Path, record_counts: &[u64]) -> Vec<u64> {
        let mut writer = LogWriter::open(directory, PublicKey([1; 32]), 7).unwrap();
        let mut times = Vec::new();
        for (index, record_count) in record_counts.iter().enumerate() {
            if index > 0 {
                writer.start_next_segment(8).unwrap();
            }
            let mut records = vec![create_record(1)];
            for _ in 0..*record_count {
                let unix_ms = times.len() as u64;
                times.push(unix_ms);
                records.push(Record {
                    unix_ms,
                    ..create_record(0)
                });
            }
            records.push(create_record(2));
            writer.append_records(&records).unwrap();
        }
        archive_segments(directory, record_counts.len() as u64).unwrap();
        times
    }

    /// Returns the entries' times and the number of pages.
    fn read_list(directory: &Path) -> Result<(Vec<u64>, usize), AuditError> {
        let (mut times, mut page_count, mut next_cursor) = (Vec::new(), 0, Some(0));
        while let Some(cursor) = next_cursor {
            let query = HistoryQuery {
                group: "group-0".parse().unwrap(),
                descriptor_hash: Hash([0; 32]),
                nonce: Hash([0; 32]),
                cursor,
            };
            let page = read_history_page(directory, query)?;
            assert!(page.next_cursor.is_none_or(|next| next > cursor));
            assert_eq!(page.start_unix_ms == 7, cursor >> RECORD_COUNT_BITS <= 1);
            times.extend(page.entries.iter().map(|entry| entry.unix_ms));
            (next_cursor, page_count) = (page.next_cursor, page_count + 1);
        }
        Ok((times, page_count))
    }

    #[test]
    fn pages_hold_each_record_of_the_group_once_and_skip_other_segments() {
        for (record_counts, expected_page_count) in [
            (&[0][..], 1),
            (&[1, 0, 0, 0, 0, 0, 0, 2, 0, 0, 1], 1),
            (&[1; 10], 3),
            (&[3, 12_000, 1], 2),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let times = write_log(directory.path(), record_counts);
            assert_eq!(
                read_list(directory.path()).unwrap(),
                (times, expected_page_count)
            );
        }
    }

    #[test]
    fn log_without_any_one_closed_segment_yields_no_list() {
        for record_counts in [[0; 10], [1; 10]] {
            for missing_index in 1..10 {
                let directory = tempfile::tempdir().unwrap();
                write_log(directory.path(), &record_counts);
                fs::remove_file(get_archive_path(directory.path(), missing_index)).unwrap();
                let result = read_list(directory.path());
                assert!(
                    matches!(result, Err(AuditError::Gap { .. })),
                    "{missing_index}: {result:?}"
                );
            }
        }
    }
}
