//! Compressed segments and their index, intact and damaged.

use std::{
    fs,
    path::{Path, PathBuf},
};

use frostproof_protocol::{Format, Hash, PublicKey, RequestId, RequesterSignature, Signature};
use tempfile::TempDir;

use super::{
    segment::{get_archive_path, get_segment_path},
    *,
};

/// Every field that has a key differs among the numbers, as does the time.
pub(crate) fn create_record(number: u64) -> Record {
    let hash = Hash::digest(&number.to_le_bytes());
    let statement = StatementSummary {
        group: format!("group-{number}").parse().unwrap(),
        format: Format::Dsse,
        statement_hash: hash,
        names: vec![format!("package-{number}.tgz")],
        name_count: 1,
        digest: None,
        digests: vec![format!("sha256:{hash}")],
        digest_count: Some(1),
        job: None,
        requester: format!("requester-{number}").parse().unwrap(),
        authorization: RequesterSignature {
            requester_key: PublicKey([1; 32]),
            signature: Signature([2; 64]),
        },
        request_id: RequestId(u128::from(number).to_le_bytes()),
        coordinator: "coordinator-0".parse().unwrap(),
        package_hash: hash,
        headers: Vec::new(),
    };
    Record {
        unix_ms: number,
        event: Event::Signed { statement },
    }
}

fn open_log(directory: &Path) -> LogWriter {
    LogWriter::open(directory, PublicKey([1; 32]), 0).unwrap()
}

/// Segment n holds the records 10n and 10n + 1. The last one is open.
fn create_log(segment_count: u64) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = LogWriter::open(directory.path(), PublicKey([1; 32]), 10).unwrap();
    for index in 1..=segment_count {
        if index > 1 {
            writer.start_next_segment(10 * index).unwrap();
        }
        let records = [10 * index, 10 * index + 1].map(create_record);
        writer.append_records(&records).unwrap();
    }
    directory
}

fn create_archived_log(segment_count: u64) -> TempDir {
    let directory = create_log(segment_count);
    archive_segments(directory.path(), segment_count).unwrap();
    directory
}

fn read_entries(directory: &Path) -> Result<Vec<Entry>, AuditError> {
    let mut entries = Vec::new();
    read_log(directory, |entry| entries.push(entry))?;
    Ok(entries)
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

fn search_subject(directory: &Path, number: u64) -> Result<SearchResult, AuditError> {
    let filter = Filter {
        subject: Some(format!("package-{number}.tgz")),
        ..Filter::default()
    };
    search_log(directory, &filter, 10, false)
}

fn list_times(result: &SearchResult) -> Vec<u64> {
    Vec::from_iter(result.entries.iter().map(|entry| entry.record.unix_ms))
}

/// `None` is a deleted file.
fn list_damaged_versions(bytes: &[u8]) -> Vec<Option<Vec<u8>>> {
    let offsets = (0..bytes.len())
        .step_by(bytes.len() / 40)
        .chain([bytes.len() - 1]);
    let versions = offsets.flat_map(|offset| {
        let mut flipped = bytes.to_vec();
        flipped[offset] ^= 4;
        [Some(flipped), Some(bytes[..offset].to_vec())]
    });
    versions.chain([None]).collect()
}

fn replace_bytes(path: &Path, bytes: Option<Vec<u8>>) {
    bytes
        .map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes))
        .unwrap();
}

#[test]
fn archived_log_has_the_same_entries_and_continues() {
    let directory = create_log(4);
    let path = directory.path();
    let (expected, bytes) = (
        read_entries(path).unwrap(),
        fs::read(get_segment_path(path, 2)),
    );
    archive_segments(path, 4).unwrap();
    assert!(!get_segment_path(path, 3).exists() && get_segment_path(path, 4).exists());
    let archive = fs::File::open(get_archive_path(path, 2)).unwrap();
    assert!(zstd::decode_all(archive).unwrap() == bytes.unwrap());
    assert_eq!(read_entries(path).unwrap(), expected);
    open_log(path).append_records(&[create_record(50)]).unwrap();
    assert_eq!(read_entries(path).unwrap().len(), expected.len() + 1);
}

#[test]
fn search_by_each_key_reads_one_archive_and_the_open_segment() {
    let directory = create_archived_log(275);
    assert_eq!(list_files(&directory.path().join("index")).len(), 1 + 1 + 2);
    for number in [11, 1000, 2561, 2570, 2740] {
        let record = create_record(number);
        let statement = record.event.get_statement().unwrap();
        let edits: [&dyn Fn(&mut Filter); 8] = [
            &|filter| filter.group = Some(statement.group.clone()),
            &|filter| filter.requester = Some(statement.requester.clone()),
            &|filter| filter.request_id = Some(statement.request_id),
            &|filter| filter.statement_hash = Some(statement.statement_hash),
            &|filter| filter.subject = Some(statement.names[0].clone()),
            &|filter| filter.subject = Some(statement.digests[0].clone()),
            &|filter| {
                let value = statement.statement_hash.to_string().to_ascii_uppercase();
                filter.subject = Some(format!("sha256:{value}"));
            },
            &|filter| filter.unix_ms = Some(number..number + 1),
        ];
        for edit_filter in edits {
            let mut filter = Filter::default();
            edit_filter(&mut filter);
            let result = search_log(directory.path(), &filter, 10, false).unwrap();
            assert_eq!(
                (list_times(&result), result.read_segment_count),
                (vec![number], 2)
            );
        }
    }
}

#[test]
fn index_finds_an_event_that_follows_others() {
    let directory = create_log(1);
    let mut writer = open_log(directory.path());
    let event = Event::Accused {
        group: "group-11".parse().unwrap(),
        case_id: Hash([3; 32]),
    };
    (writer.append_records(&[Record { unix_ms: 12, event }])).unwrap();
    writer.start_next_segment(20).unwrap();
    archive_segments(directory.path(), 2).unwrap();
    let filter = Filter {
        event: Some("accused".to_owned()),
        ..Filter::default()
    };
    let result = search_log(directory.path(), &filter, 10, false).unwrap();
    assert_eq!(list_times(&result), [12]);
}

#[test]
fn search_ends_at_its_limit_and_a_full_scan_does_not() {
    let directory = create_archived_log(5);
    for (is_full_scan, expected_counts) in [(false, (2, 1)), (true, (5, 7))] {
        let result = search_log(directory.path(), &Filter::default(), 3, is_full_scan).unwrap();
        assert_eq!(list_times(&result), [41, 50, 51]);
        assert_eq!(
            (result.read_segment_count, result.omitted_count),
            expected_counts
        );
    }
}

#[test]
fn index_finds_a_record_whose_subjects_are_incomplete() {
    let directory = create_log(1);
    let mut writer = open_log(directory.path());
    let mut record = create_record(12);
    if let Event::Signed { statement } = &mut record.event {
        statement.digest_count = Some(17);
    }
    writer.append_records(&[record]).unwrap();
    writer.start_next_segment(20).unwrap();
    archive_segments(directory.path(), 2).unwrap();
    assert_eq!(
        list_times(&search_subject(directory.path(), 99).unwrap()),
        [12]
    );
}

#[test]
fn damaged_archive_is_reported_and_stops_no_signer() {
    let directory = create_archived_log(4);
    let path = directory.path();
    let (expected, archive_path) = (read_entries(path).unwrap(), get_archive_path(path, 2));
    for bytes in list_damaged_versions(&fs::read(&archive_path).unwrap()) {
        replace_bytes(&archive_path, bytes);
        // A zstd frame has bits that do not affect its contents.
        if let Ok(entries) = read_entries(path) {
            assert_eq!(entries, expected);
            continue;
        }
        assert!(search_subject(path, 20).is_err());
        for _ in 0..2 {
            open_log(path);
            archive_segments(path, 4).unwrap();
        }
    }
    assert!(matches!(
        search_subject(path, 40),
        Err(AuditError::Gap { .. })
    ));
}

#[test]
fn damaged_segment_is_archived_unchanged_and_every_search_reports_it() {
    let directory = create_log(4);
    let path = get_segment_path(directory.path(), 2);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("package-20", "package-29")).unwrap();
    archive_segments(directory.path(), 4).unwrap();
    let result = search_subject(directory.path(), 21);
    assert!(matches!(result, Err(AuditError::Modified { line: 2, .. })));
}

#[test]
fn damaged_index_hides_no_record_and_is_rebuilt() {
    let directory = create_archived_log(18);
    let path = directory.path();
    let index_path = path.join("index/00000001-00000016.index");
    let intact_bytes = fs::read(&index_path).unwrap();
    for bytes in list_damaged_versions(&intact_bytes) {
        let expected_paths = Vec::from_iter(bytes.as_ref().map(|_| index_path.clone()));
        replace_bytes(&index_path, bytes);
        let result = search_subject(path, 71).unwrap();
        assert_eq!(
            (list_times(&result), result.damaged_index_paths),
            (vec![71], expected_paths)
        );
    }
    archive_segments(path, 18).unwrap();
    assert!(fs::read(&index_path).unwrap() == intact_bytes);
}

#[test]
fn merge_of_a_damaged_index_file_is_repaired_by_the_next_pass() {
    let directory = create_log(17);
    let path = directory.path();
    archive_segments(path, 16).unwrap();
    fs::write(path.join("index/00000007-00000007.index"), "").unwrap();
    assert!(archive_segments(path, 17).is_err());
    archive_segments(path, 17).unwrap();
    let result = search_subject(path, 71).unwrap();
    assert_eq!(
        (list_times(&result), result.read_segment_count),
        (vec![71], 2)
    );
}

/// Each state is what a kill leaves after one step: any of these files are restored, removed or added.
#[test]
fn pass_that_was_killed_at_any_step_loses_nothing_and_is_completed() {
    let directory = create_log(17);
    let path = directory.path();
    let expected = read_entries(path).unwrap();
    archive_segments(path, 16).unwrap();
    let read_file = |path: PathBuf| (path.clone(), Some(fs::read(path).unwrap()));
    let inputs = Vec::from_iter(list_files(&path.join("index")).into_iter().map(read_file));
    let segment = read_file(get_segment_path(path, 16));
    archive_segments(path, 17).unwrap();
    let list_all_files = || [list_files(path), list_files(&path.join("index"))];
    let expected_files = list_all_files();
    let no_merged_file = (path.join("index/00000001-00000016.index"), None);
    let no_archive = (get_archive_path(path, 16), None);
    let temporary_files = [".tmpA", "index/.tmpB"].map(|name| (path.join(name), Some(vec![1])));
    let before_merge = [&inputs[..], &[no_merged_file], &temporary_files].concat();
    for changes in [
        [&before_merge[..], &[segment.clone(), no_archive]].concat(),
        [&before_merge[..], &[segment]].concat(),
        before_merge,
        inputs.clone(),
        inputs[9..].to_vec(),
    ] {
        changes
            .into_iter()
            .for_each(|(path, bytes)| replace_bytes(&path, bytes));
        for _ in 0..2 {
            assert_eq!(read_entries(path).unwrap(), expected);
            assert_eq!(list_times(&search_subject(path, 160).unwrap()), [160]);
            open_log(path);
            archive_segments(path, 17).unwrap();
            assert_eq!(list_all_files(), expected_files);
        }
    }
}

#[test]
fn log_whose_newest_segments_were_deleted_continues_without_their_index() {
    let directory = create_archived_log(4);
    let path = directory.path();
    fs::remove_file(get_segment_path(path, 4)).unwrap();
    fs::remove_file(get_archive_path(path, 3)).unwrap();
    let mut writer = open_log(path);
    writer.append_records(&[create_record(77)]).unwrap();
    writer.start_next_segment(80).unwrap();
    archive_segments(path, 4).unwrap();
    assert_eq!(list_times(&search_subject(path, 77).unwrap()), [77]);
    assert_eq!(read_entries(path).unwrap().len(), 3 + 3 + 2 + 1);
}

#[test]
fn oldest_archives_can_be_moved_away() {
    let directory = create_archived_log(4);
    let path = directory.path();
    let expected = read_entries(path).unwrap()[2].hash;
    fs::remove_file(get_archive_path(path, 1)).unwrap();
    let result = search_subject(path, 30).unwrap();
    assert_eq!(
        (list_times(&result), result.continues_from),
        (vec![30], Some(expected))
    );
    archive_segments(path, 4).unwrap();
    assert_eq!(list_files(&path.join("index")).len(), 2);
}

/// Returns the log, and the bytes that segment 2 had before its last record.
fn create_log_and_earlier_segment() -> (TempDir, Vec<u8>) {
    let directory = create_log(2);
    let earlier_bytes = fs::read(get_segment_path(directory.path(), 2)).unwrap();
    let mut writer = open_log(directory.path());
    writer.append_records(&[create_record(22)]).unwrap();
    writer.start_next_segment(30).unwrap();
    archive_segments(directory.path(), 3).unwrap();
    (directory, earlier_bytes)
}

/// A backup that deletes nothing holds both files. It may also lack the next segment.
#[test]
fn earlier_state_of_a_segment_neither_hides_nor_replaces_its_archive() {
    for has_next_segment in [true, false] {
        let (directory, earlier_bytes) = create_log_and_earlier_segment();
        let path = directory.path();
        if !has_next_segment {
            fs::remove_file(get_segment_path(path, 3)).unwrap();
        }
        let expected = read_entries(path).unwrap();
        let archive_bytes = fs::read(get_archive_path(path, 2)).unwrap();
        fs::write(get_segment_path(path, 2), earlier_bytes).unwrap();
        assert_eq!(read_entries(path).unwrap(), expected);
        assert_eq!(list_times(&search_subject(path, 22).unwrap()), [22]);

        open_log(path).append_records(&[create_record(31)]).unwrap();
        archive_segments(path, 3).unwrap();
        assert!(fs::read(get_archive_path(path, 2)).unwrap() == archive_bytes);
        assert!(!get_segment_path(path, 2).exists());
        assert!(read_entries(path).unwrap().starts_with(&expected));
        assert!(read_log(path, drop).unwrap().conflicting_paths.is_empty());
    }
}

/// The signer was restored from a backup, and has written other records under the same number.
#[test]
fn diverged_or_damaged_version_of_a_segment_is_kept_and_reported() {
    let (other_directory, earlier_bytes) = create_log_and_earlier_segment();
    let other_archive = fs::read(get_archive_path(other_directory.path(), 2)).unwrap();
    let other_plain = zstd::decode_all(&other_archive[..]).unwrap();
    let damaged_archive = other_archive[..other_archive.len() / 2].to_vec();
    for (is_archive, bytes) in [
        (true, other_archive),
        (true, damaged_archive),
        (false, other_plain),
    ] {
        let directory = create_log(2);
        let path = directory.path();
        fs::write(get_segment_path(path, 2), &earlier_bytes).unwrap();
        let mut writer = open_log(path);
        writer.append_records(&[create_record(29)]).unwrap();
        writer.start_next_segment(30).unwrap();
        let expected = read_entries(path).unwrap();
        if is_archive {
            fs::write(get_archive_path(path, 2), &bytes).unwrap();
        } else {
            archive_segments(path, 3).unwrap();
            fs::write(get_segment_path(path, 2), &bytes).unwrap();
        }
        for _ in 0..3 {
            assert_eq!(read_entries(path).unwrap(), expected);
            let result = search_subject(path, 29).unwrap();
            assert_eq!(list_times(&result), [29]);
            let [conflicting_path] = &result.conflicting_paths[..] else {
                panic!("{:?}", result.conflicting_paths);
            };
            assert!(fs::read(conflicting_path).unwrap() == bytes);
            archive_segments(path, 3).unwrap();
        }
        assert!(!get_segment_path(path, 2).exists());
    }
}

#[test]
fn new_segment_replaces_no_file_with_records() {
    let (directory, (_, bytes)) = (create_log(1), create_log_and_earlier_segment());
    let path = directory.path();
    let mut writer = open_log(path);
    fs::write(get_segment_path(path, 2), &bytes).unwrap();
    writer.start_next_segment(20).unwrap();
    let paths = read_log(path, drop).unwrap().conflicting_paths;
    assert_eq!(paths, [path.join("00000002.jsonl.1.conflict")]);
    assert!(fs::read(&paths[0]).unwrap() == bytes);
}

#[test]
fn unreadable_segment_does_not_stop_the_later_ones() {
    let directory = create_log(4);
    let path = directory.path();
    fs::remove_file(get_segment_path(path, 2)).unwrap();
    fs::create_dir(get_segment_path(path, 2)).unwrap();
    let error = archive_segments(path, 4).unwrap_err();
    assert!(get_archive_path(path, 3).exists() && !get_segment_path(path, 3).exists());
    assert_eq!(list_files(&path.join("index")).len(), 2);
    assert!(error.to_string().starts_with("segment 2: "), "{error}");
}

/// Segment 2 has a record as release 0.3.0 wrote it, with the time 22.
fn create_log_with_a_record_without_digests() -> TempDir {
    let directory = create_log(2);
    let (mut writer, mut record) = (open_log(directory.path()), create_record(22));
    if let Event::Signed { statement } = &mut record.event {
        (statement.digests, statement.digest_count) = (Vec::new(), None);
    }
    writer.append_records(&[record]).unwrap();
    writer.start_next_segment(30).unwrap();
    writer.start_next_segment(40).unwrap();
    archive_segments(directory.path(), 4).unwrap();
    directory
}

fn search_digest(directory: &Path, is_full_scan: bool) -> SearchResult {
    let filter = Filter {
        subject: Some(format!("sha256:{}", Hash([7; 32]))),
        ..Filter::default()
    };
    let result = search_log(directory, &filter, 10, is_full_scan).unwrap();
    let mut events = result.entries.iter().map(|entry| &entry.record.event);
    assert!(events.all(|event| !filter.matches_recorded_subjects(event)));
    result
}

#[test]
fn search_by_digest_finds_a_record_without_digests_and_one_by_name_does_not() {
    let directory = create_log_with_a_record_without_digests();
    for is_full_scan in [true, false] {
        let result = search_digest(directory.path(), is_full_scan);
        assert_eq!(list_times(&result), [22]);
    }
    let result = search_subject(directory.path(), 99).unwrap();
    assert_eq!(
        (list_times(&result), result.read_segment_count),
        (vec![], 1)
    );
}

#[test]
fn index_of_release_0_4_0_hides_no_record_and_is_rebuilt() {
    let directory = create_log_with_a_record_without_digests();
    let path = directory.path();
    // The version, no entries, the segment's times, and the checksum of that block of segment 2.
    let mut block = [1_u64, 0, 20, 22].map(u64::to_le_bytes).concat();
    block.resize(8 * 511, 0);
    let position = [2_u64, 3, 0].map(u64::to_le_bytes).concat();
    block.extend(&Hash::digest(&[position, block.clone()].concat()).0[..8]);
    fs::write(path.join("index/00000002-00000002.index"), &block).unwrap();
    let result = search_digest(path, false);
    assert_eq!(list_times(&result), [22]);
    assert!(result.damaged_index_paths.is_empty());

    archive_segments(path, 4).unwrap();
    assert_eq!(list_times(&search_digest(path, false)), [22]);
    assert_eq!(search_subject(path, 99).unwrap().read_segment_count, 1);
}

#[test]
fn index_finds_the_statements_of_closed_segments() {
    let hashes = [10, 171, 181, 190, 5_u64].map(|number| Hash::digest(&number.to_le_bytes()));
    let directory = create_log(19);
    assert!(find_indexed_statements(directory.path(), &hashes).is_err());
    archive_segments(directory.path(), 19).unwrap();
    let flags = find_indexed_statements(directory.path(), &hashes).unwrap();
    assert_eq!(flags, [true, true, true, false, false]);
}
