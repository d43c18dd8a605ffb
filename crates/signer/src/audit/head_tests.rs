//! Losses that leave the bytes of an intact, shorter log.

use std::{
    fs,
    path::{Path, PathBuf},
};

use frostproof_protocol::{
    Hash, PublicKey,
    wire::{AuditHead, HistoryQuery},
};
use tempfile::TempDir;

use super::{
    archive_tests::create_record,
    head::LogHead,
    segment::{get_archive_path, get_segment_path},
    *,
};

/// Appends as the signer's storage does.
fn append_record(directory: &Path, number: u64, starts_segment: bool) -> LogHead {
    let mut writer = LogWriter::open(directory, PublicKey([1; 32]), 0).unwrap();
    if starts_segment {
        writer.start_next_segment(0).unwrap();
    }
    writer.append_records(&[create_record(number)]).unwrap();
    HeadFile::new(directory).write_head(writer.get_head());
    archive_segments(directory, writer.get_segment_index()).unwrap();
    writer.get_head()
}

/// Segment n of three has the record n.
fn create_log() -> (TempDir, PathBuf) {
    let data_dir = tempfile::tempdir().unwrap();
    let directory = data_dir.path().join(AUDIT_DIRECTORY);
    for number in 1..=3 {
        append_record(&directory, number, number > 1);
    }
    (data_dir, directory)
}

fn has_history(directory: &Path) -> bool {
    let query = HistoryQuery {
        group: "group-1".parse().unwrap(),
        descriptor_hash: Hash([0; 32]),
        nonce: Hash([0; 32]),
        cursor: 0,
    };
    read_history_page(directory, query).is_ok()
}

/// The search is for record 1, so the index excludes every later segment.
#[track_caller]
fn assert_lost_hashes(directory: &Path, expected: &[Hash]) {
    let filter = Filter {
        subject: Some("package-1.tgz".to_owned()),
        ..Filter::default()
    };
    let result = search_log(directory, &filter, 10, false).unwrap();
    assert_eq!(result.entries.len(), 1);
    for lost_ends in [
        result.lost_ends,
        read_log(directory, drop).unwrap().lost_ends,
    ] {
        let hashes = Vec::from_iter(lost_ends.iter().map(|end| end.lost_hash));
        assert_eq!(hashes, expected);
    }
    assert_eq!(has_history(directory), expected.is_empty());
}

#[test]
fn lost_end_is_reported_by_every_reader_also_after_later_writes() {
    let losses: [fn(&Path, &str); 4] = [
        |directory, earlier_text| fs::write(get_segment_path(directory, 3), earlier_text).unwrap(),
        |directory, earlier_text| {
            let torn_text = format!("{}\n{{{}", earlier_text.trim_end(), " ".repeat(1024));
            fs::write(get_segment_path(directory, 3), torn_text).unwrap();
        },
        |directory, _| fs::remove_file(get_segment_path(directory, 3)).unwrap(),
        |directory, _| {
            fs::remove_file(get_segment_path(directory, 3)).unwrap();
            fs::remove_file(get_archive_path(directory, 2)).unwrap();
        },
    ];
    for apply_loss in losses {
        let (_data_dir, directory) = create_log();
        let earlier_text = fs::read_to_string(get_segment_path(&directory, 3)).unwrap();
        let head = append_record(&directory, 4, false);
        assert_lost_hashes(&directory, &[]);
        apply_loss(&directory, &earlier_text);
        for number in 5..9 {
            assert_lost_hashes(&directory, &[head.hash]);
            append_record(&directory, number, number > 6);
        }
    }
}

#[test]
fn returned_segment_completes_the_chain() {
    let (_data_dir, directory) = create_log();
    let path = get_segment_path(&directory, 3);
    let bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    append_record(&directory, 4, false);
    fs::write(path, bytes).unwrap();
    assert_lost_hashes(&directory, &[]);
}

#[test]
fn deleted_directory_is_not_taken_for_a_new_log() {
    let (_data_dir, directory) = create_log();
    let head = LogHead::read(&directory).unwrap();
    fs::remove_dir_all(&directory).unwrap();
    append_record(&directory, 4, false);
    let summary = read_log(&directory, drop).unwrap();
    assert_eq!(summary.continues_from, Some(head.hash));
    assert!(!has_history(&directory));
    append_record(&directory, 1, true);
    assert_lost_hashes(&directory, &[head.hash]);
}

#[test]
fn removal_of_the_oldest_segments_is_no_loss() {
    let (_data_dir, directory) = create_log();
    fs::remove_file(get_segment_path(&directory, 3)).unwrap();
    append_record(&directory, 4, false);
    // The second removal leaves only the segment that records the lost end of segment 2.
    for (index, expected_loss_count) in [(1, 1), (2, 0)] {
        fs::remove_file(get_archive_path(&directory, index)).unwrap();
        let summary = read_log(&directory, drop).unwrap();
        assert!(summary.continues_from.is_some());
        assert_eq!(summary.lost_ends.len(), expected_loss_count);
    }
}

fn record_head(directory: &Path, head: LogHead, rollback_count: u64) -> Option<Rollback> {
    let head = AuditHead {
        deployment_id: "registry".parse().unwrap(),
        segment_index: head.segment_index,
        line_count: head.line_count,
        hash: head.hash,
        unix_ms: 1,
        rollback_count,
        lost_heads: Vec::new(),
    };
    record_rollback(directory, &head, 2).unwrap()
}

#[test]
fn loss_that_the_chain_shows_and_moved_segments_are_no_rollback() {
    let (_data_dir, directory) = create_log();
    let earlier_bytes = fs::read(get_segment_path(&directory, 3)).unwrap();
    let head = append_record(&directory, 4, false);
    fs::write(get_segment_path(&directory, 3), earlier_bytes).unwrap();
    append_record(&directory, 5, false);
    assert_eq!(record_head(&directory, head, 0), None);
    for index in 1..=3 {
        fs::remove_file(get_archive_path(&directory, index)).unwrap();
    }
    assert_eq!(record_head(&directory, head, 0), None);
}

#[test]
fn each_rollback_is_recorded_once_and_reported_by_every_reader() {
    let (_data_dir, directory) = create_log();
    let create_lost_head = |segment_index| LogHead {
        segment_index,
        line_count: 2,
        hash: Hash([segment_index as u8; 32]),
    };
    for (rollback_count, segment_index) in [(0, 9), (1, 2)] {
        let head = create_lost_head(segment_index);
        let rollback = record_head(&directory, head, rollback_count);
        assert_eq!(rollback.as_ref().unwrap().lost_hash, head.hash);
        assert_eq!(record_head(&directory, head, rollback_count), None);
        assert_eq!(read_log(&directory, drop).unwrap().rollback, rollback);
        let result = search_log(&directory, &Filter::default(), 1, false);
        assert_eq!(result.unwrap().rollback, rollback);
        assert!(!has_history(&directory));
    }
    fs::write(directory.join("rollback.json"), "{").unwrap();
    assert!(read_log(&directory, drop).is_err() && !has_history(&directory));
}

#[test]
#[should_panic(expected = "known issue: a rolled-back data_dir shows no loss")]
fn known_issue_k59_rollback_of_records_that_no_gateway_has_heard_of_goes_unnoticed() {
    let (data_dir, directory) = create_log();
    let reported_head = LogHead::read(&directory).unwrap();
    let paths = [
        get_segment_path(&directory, 3),
        data_dir.path().join("audit.head"),
    ];
    let earlier_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    append_record(&directory, 4, false);
    for (bytes, path) in earlier_files {
        fs::write(path, bytes).unwrap();
    }
    append_record(&directory, 5, false);
    assert!(
        record_head(&directory, reported_head, 0).is_some()
            || !read_log(&directory, drop).unwrap().lost_ends.is_empty(),
        "known issue: a rolled-back data_dir shows no loss"
    );
}

/// A crash, a power loss or an earlier release leaves the head file behind the log.
#[test]
fn earlier_damaged_or_absent_head_file_is_no_loss() {
    let (data_dir, directory) = create_log();
    let path = data_dir.path().join("audit.head");
    let earlier_bytes = fs::read(&path).unwrap();
    append_record(&directory, 4, false);
    for bytes in [earlier_bytes, vec![0xff; 600], Vec::new()] {
        fs::write(&path, bytes).unwrap();
        assert_lost_hashes(&directory, &[]);
        let head = append_record(&directory, 5, false);
        assert_eq!(
            (head.segment_index, LogHead::read(&directory)),
            (3, Some(head))
        );
    }
}

/// The signer has compressed and indexed the shorter segment 3 before the complete one returns.
#[test]
fn index_of_a_shorter_segment_hides_no_record_of_the_returned_one() {
    let (_data_dir, directory) = create_log();
    let earlier_bytes = fs::read(get_segment_path(&directory, 3)).unwrap();
    append_record(&directory, 4, false);
    append_record(&directory, 5, true);
    let paths = [
        get_archive_path(&directory, 3),
        get_segment_path(&directory, 4),
    ];
    let returned_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    for (_, path) in &returned_files {
        fs::remove_file(path).unwrap();
    }
    fs::write(get_segment_path(&directory, 3), earlier_bytes).unwrap();
    append_record(&directory, 6, false);
    for (bytes, path) in returned_files {
        fs::write(path, bytes).unwrap();
    }

    let search_name = |name: &str| {
        let filter = Filter {
            subject: Some(name.to_owned()),
            ..Filter::default()
        };
        search_log(&directory, &filter, 10, false).unwrap()
    };
    let query = HistoryQuery {
        group: "group-4".parse().unwrap(),
        descriptor_hash: Hash([0; 32]),
        nonce: Hash([0; 32]),
        cursor: 0,
    };
    // Segments 4 and 6 are beside a gap in the numbers, and 3 is read until it is indexed again.
    for expected_segment_count in [3, 2] {
        assert_eq!(search_name("package-4.tgz").entries.len(), 1);
        let page = read_history_page(&directory, query.clone()).unwrap();
        assert_eq!(page.entries.len(), 1);
        assert_eq!(
            search_name("other").read_segment_count,
            expected_segment_count
        );
        archive_segments(&directory, 6).unwrap();
    }
}
