use std::{fs, path::Path, time::UNIX_EPOCH};

use frostproof_protocol::{Hash, PublicKey};
use tempfile::TempDir;

use super::{segment::get_segment_path, writer::MAX_SEGMENT_BYTES, *};

fn open_log(directory: &Path) -> LogWriter {
    LogWriter::open(directory, PublicKey([1; 32]), 0).unwrap()
}

fn create_records(counts: impl IntoIterator<Item = u64>) -> Vec<Record> {
    let create_record = |count| Record {
        unix_ms: 5,
        event: Event::Repeated {
            group: "group-0".parse().unwrap(),
            statement_hash: Hash([2; 32]),
            decline_reason: None,
            count,
            headers: Vec::new(),
        },
    };
    counts.into_iter().map(create_record).collect()
}

fn encode_segment_header(version: u32, previous_hash: Hash) -> Vec<u8> {
    let event = Event::Segment {
        version,
        operator_key: PublicKey([1; 32]),
        previous_hash,
        surviving_hash: None,
    };
    let mut bytes = Vec::new();
    segment::encode_line(&previous_hash, &Record { unix_ms: 0, event }, 0, &mut bytes);
    bytes
}

fn append_counts(writer: &mut LogWriter, counts: impl IntoIterator<Item = u64>) {
    writer.append_records(&create_records(counts)).unwrap();
    writer.reserve_space(0).unwrap();
}

fn read_counts(directory: &Path) -> Result<(Vec<u64>, LogSummary), AuditError> {
    let mut counts = Vec::new();
    let summary = read_log(directory, |entry| {
        if let Event::Repeated { count, .. } = entry.record.event {
            counts.push(count);
        }
    })?;
    Ok((counts, summary))
}

/// Returns a log of the counts 0 to `record_count - 1`, and the text of its segment.
fn create_log(record_count: u64) -> (TempDir, String) {
    let directory = tempfile::tempdir().unwrap();
    append_counts(&mut open_log(directory.path()), 0..record_count);
    let text = fs::read_to_string(get_segment_path(directory.path(), 1)).unwrap();
    (directory, text)
}

fn overwrite_segment(directory: &TempDir, bytes: impl AsRef<[u8]>) {
    fs::write(get_segment_path(directory.path(), 1), bytes).unwrap();
}

#[test]
fn continues_the_segment_after_a_restart_without_growing_it() {
    let (directory, text) = create_log(2);
    append_counts(&mut open_log(directory.path()), 2..4);
    let (counts, summary) = read_counts(directory.path()).unwrap();
    assert_eq!(counts, [0, 1, 2, 3]);
    assert_eq!((summary.segment_count, summary.record_count), (1, 5));
    assert_eq!(summary.torn_tails, []);
    let metadata = fs::metadata(get_segment_path(directory.path(), 1)).unwrap();
    assert_eq!(metadata.len(), text.len() as u64);
}

#[test]
fn hashes_lines_as_documented() {
    let (_directory, text) = create_log(1);
    let mut previous_hash = Hash([0; 32]);
    let lines: Vec<_> = text.trim_end().lines().collect();
    for line in &lines {
        let record = &line[84..line.len() - 1];
        previous_hash = Hash::digest(&[&previous_hash.0, record.as_bytes()].concat());
        assert_eq!(
            *line,
            format!(r#"{{"hash":"{previous_hash}","record":{record}}}"#)
        );
    }
    assert_eq!(lines.len(), 2);
    assert!(lines[0].contains(r#""event":"segment","version":1,"#));
}

/// Returns `text` as release 0.2.0 wrote it, without padding.
fn remove_synced_line_counts(text: &str) -> String {
    let mut hash = Hash([0; 32]);
    let lines = text.trim_end().lines().map(|line| {
        let record = line[84..].split_once(r#","synced_line_count""#).unwrap().0;
        hash = Hash::digest(&[&hash.0, record.as_bytes(), b"}"].concat());
        format!("{{\"hash\":\"{hash}\",\"record\":{record}}}}}\n")
    });
    lines.collect()
}

#[test]
fn recovers_from_a_write_torn_at_any_sector() {
    let (_, text) = create_log(20);
    // Only an earlier release's write could extend the file, and so leave zeros.
    let extending_text = remove_synced_line_counts(&text) + &" ".repeat(512);
    for (text, padding) in [(&text, b' '), (&extending_text, b' '), (&extending_text, 0)] {
        let batch_start = text.find('\n').unwrap() + 1;
        for sector_index in 0..text.trim_end().len().div_ceil(512) {
            let (directory, _) = create_log(0);
            let mut bytes = text.clone().into_bytes();
            let lost_start = batch_start.max(512 * sector_index);
            bytes[lost_start..512 * (sector_index + 1)].fill(padding);
            overwrite_segment(&directory, &bytes);
            append_counts(&mut open_log(directory.path()), [99]);

            let (counts, summary) = read_counts(directory.path()).unwrap();
            let intact_count = text[..lost_start].matches('\n').count() as u64 - 1;
            assert_eq!(counts, Vec::from_iter((0..intact_count).chain([99])));
            assert_eq!(summary.torn_tails.len(), 1);
            assert_eq!(fs::read(&summary.torn_tails[0].path).unwrap(), bytes);
        }
    }
}

#[test]
fn record_that_is_torn_at_any_byte_is_no_damage() {
    let (directory, text) = create_log(0);
    let line = r#"{"hash":"00","record":{"unix_ms":15,"names":["é \u0001\"€"],"count":true}}"#;
    for length in 0..=line.len() {
        let parts = [
            text.trim_end().as_bytes(),
            b"\n",
            &line.as_bytes()[..length],
        ];
        overwrite_segment(&directory, [&parts.concat()[..], &[b' '; 512]].concat());
        let (_, summary) = read_counts(directory.path()).unwrap();
        assert_eq!(summary.torn_tails.len(), length.min(1));
    }
}

#[test]
fn lost_sector_before_a_later_write_is_damage_also_after_a_restart() {
    let (directory, text) = create_log(10);
    let (write_start, write_end) = (text.find('\n').unwrap() + 1, text.trim_end().len());
    append_counts(&mut open_log(directory.path()), 10..20);
    let original = fs::read(get_segment_path(directory.path(), 1)).unwrap();
    let sectors = (0..write_end)
        .step_by(512)
        .map(|start| start.max(write_start)..start + 512);
    for lost_range in sectors.chain(std::iter::once(write_start..write_start + 1)) {
        for padding in [b' ', 0] {
            let (directory, _) = create_log(0);
            let mut bytes = original.clone();
            bytes[lost_range.clone()].fill(padding);
            overwrite_segment(&directory, bytes);
            for _ in 0..2 {
                let result = read_counts(directory.path());
                assert!(
                    matches!(result, Err(AuditError::Modified { .. })),
                    "{lost_range:?}: {result:?}"
                );
                append_counts(&mut open_log(directory.path()), [99]);
            }
        }
    }
}

#[test]
fn overwritten_last_writes_are_damage_also_after_a_restart() {
    let (directory, text) = create_log(10);
    for count in 10..13 {
        append_counts(&mut open_log(directory.path()), [count]);
    }
    let start = text.trim_end().len() + 1;
    let text = fs::read_to_string(get_segment_path(directory.path(), 1)).unwrap();
    let end = text.trim_end().len() + 1;
    let earlier_text = remove_synced_line_counts(&text) + &text[end..];
    for (text, lost_range) in [
        (&text, start + 9..end),
        (&text, start..end),
        (&text, start..text.len()),
        (&text, end - 1..end),
        (&earlier_text, 1024..1536),
    ] {
        for byte in [0, 0xff] {
            let (directory, _) = create_log(0);
            let mut bytes = text.clone().into_bytes();
            bytes[lost_range.clone()].fill(byte);
            overwrite_segment(&directory, bytes);
            for _ in 0..2 {
                let result = read_counts(directory.path());
                assert!(
                    matches!(result, Err(AuditError::Modified { .. })),
                    "{lost_range:?}: {result:?}"
                );
                append_counts(&mut open_log(directory.path()), [99]);
            }
        }
    }
}

#[test]
fn leading_spaces_are_a_torn_write_only_up_to_a_sector_boundary() {
    let (directory, text) = create_log(5);
    let start = text.find('\n').unwrap() + 1;
    for (end, is_torn) in [(start + 1, false), (511, false), (512, true)] {
        let text = [&text[..start], &" ".repeat(end - start), &text[end..]].concat();
        for line_end in ["\n", "\r\n"] {
            overwrite_segment(&directory, text.replace('\n', line_end));
            assert_eq!(read_counts(directory.path()).is_ok(), is_torn, "end {end}");
        }
    }
}

#[test]
fn spaces_that_fill_no_sector_are_damage() {
    let (directory, text) = create_log(20);
    let start = text.find('\n').unwrap() + 1;
    let spaces = " ".repeat(600);
    for (offset, damage) in [
        (start, " \n"),
        (start, " \r\n"),
        (start, &"\t ".repeat(512)[1..]),
        (start + 1, &spaces),
    ] {
        let mut bytes = text.clone().into_bytes();
        bytes[offset..][..damage.len()].copy_from_slice(damage.as_bytes());
        overwrite_segment(&directory, bytes);
        assert!(read_counts(directory.path()).is_err(), "{damage:?}");
    }
}

#[test]
fn segment_that_is_cut_at_a_line_end_is_damage_also_after_a_restart() {
    let (_, text) = create_log(3);
    for (offset, _) in text.match_indices('\n') {
        let (directory, _) = create_log(0);
        overwrite_segment(&directory, &text[..=offset]);
        for _ in 0..2 {
            let result = read_counts(directory.path());
            assert!(
                matches!(result, Err(AuditError::Truncated { .. })),
                "offset {offset}: {result:?}"
            );
            append_counts(&mut open_log(directory.path()), [99]);
        }
    }
}

#[test]
fn continues_an_unpadded_segment_of_an_earlier_release() {
    let (directory, text) = create_log(2);
    overwrite_segment(&directory, remove_synced_line_counts(&text));
    append_counts(&mut open_log(directory.path()), [2]);
    let (counts, summary) = read_counts(directory.path()).unwrap();
    assert_eq!((counts, summary.segment_count), (vec![0, 1, 2], 1));
}

/// Applies `damage`, which the log cannot show by itself: only a head that was kept elsewhere does.
#[track_caller]
fn assert_only_head_hash_shows(
    directory: &TempDir,
    expected_counts: &[u64],
    damage: impl FnOnce(),
) {
    let (_, intact) = read_counts(directory.path()).unwrap();
    damage();
    let (counts, summary) = read_counts(directory.path()).unwrap();
    assert_eq!(counts, expected_counts);
    assert_ne!(summary.head_hash, intact.head_hash);
}

/// A write of release 0.2.0 could extend the file, which then ended at a line end too.
#[test]
fn cut_segment_of_an_earlier_release_changes_only_the_head_hash() {
    let (directory, text) = create_log(2);
    let text = remove_synced_line_counts(&text);
    overwrite_segment(&directory, &text);
    assert_only_head_hash_shows(&directory, &[], || {
        overwrite_segment(&directory, &text[..=text.find('\n').unwrap()])
    });
}

/// The directory equals that of a power loss before the segment was created.
#[test]
fn loss_of_the_newest_segment_changes_only_the_head_hash() {
    let (directory, text) = create_log(0);
    let torn_text = format!("{}\n{{{}", text.trim_end(), " ".repeat(512));
    overwrite_segment(&directory, torn_text);
    append_counts(&mut open_log(directory.path()), [99]);
    assert_only_head_hash_shows(&directory, &[], || {
        fs::remove_file(get_segment_path(directory.path(), 2)).unwrap()
    });
}

/// The bytes equal those of a power loss before the sync.
#[test]
fn last_write_that_reverts_to_spaces_changes_only_the_head_hash() {
    let (directory, text) = create_log(2);
    append_counts(&mut open_log(directory.path()), 2..4);
    assert_eq!(read_counts(directory.path()).unwrap().0, [0, 1, 2, 3]);
    assert_only_head_hash_shows(&directory, &[0, 1], || overwrite_segment(&directory, text));
}

#[test]
fn records_overwrite_only_padding_after_a_torn_extension_and_in_a_large_batch() {
    let (directory, text) = create_log(1);
    overwrite_segment(&directory, [text.as_bytes(), &[0; 1 << 16]].concat());
    let mut writer = open_log(directory.path());
    for record_count in [0, 2000] {
        (writer.append_records(&create_records(0..record_count))).unwrap();
        let bytes = fs::read(get_segment_path(directory.path(), 1)).unwrap();
        assert!(!bytes.contains(&0) && bytes.ends_with(&[b' '; 4096]));
    }
    let (counts, summary) = read_counts(directory.path()).unwrap();
    assert_eq!((counts.len(), summary.segment_count), (2001, 1));
}

/// Only a write makes a clean page dirty again. The torn tail keeps padding from being written.
#[test]
fn restart_rewrites_the_last_write() {
    let (directory, text) = create_log(1);
    let bytes = [text.trim_end().as_bytes(), b"\n{", &[b' '; 512]].concat();
    overwrite_segment(&directory, &bytes);
    let path = get_segment_path(directory.path(), 1);
    let file = fs::File::open(&path).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    open_log(directory.path());
    assert!(file.metadata().unwrap().modified().unwrap() > UNIX_EPOCH);
    assert_eq!(fs::read(path).unwrap(), bytes);
}

#[test]
fn writes_during_a_read_are_neither_torn_nor_damage() {
    let (directory, _) = create_log(1);
    let mut writer = open_log(directory.path());
    // The reader has buffered the padding that these writes replace.
    let summary = read_log(directory.path(), |_| append_counts(&mut writer, 0..50)).unwrap();
    assert_eq!((summary.record_count, summary.torn_tails), (2, vec![]));
}

#[test]
fn error_after_the_next_segment_was_created_leaves_no_gap() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = open_log(directory.path());
    let next_path = get_segment_path(directory.path(), 2);
    fs::create_dir(&next_path).unwrap();
    while writer.reserve_space(0).is_ok() {
        writer.append_records(&create_records(0..10_000)).unwrap();
    }
    // The segment that an error after the rename leaves.
    fs::remove_dir(&next_path).unwrap();
    let head_hash = read_counts(directory.path()).unwrap().1.head_hash;
    fs::write(
        next_path,
        encode_segment_header(AUDIT_LOG_VERSION, head_hash),
    )
    .unwrap();

    writer.append_records(&create_records([99])).unwrap();
    assert_eq!(read_counts(directory.path()).unwrap().0.last(), Some(&99));
}

#[test]
fn detects_changed_removed_and_reordered_lines_also_after_a_restart() {
    let changes: [fn(&mut Vec<String>); 3] = [
        |lines| lines[2] = lines[2].replace("group-0", "group-1"),
        |lines| drop(lines.remove(2)),
        |lines| lines.swap(2, 3),
    ];
    for change in changes {
        let (directory, text) = create_log(3);
        let mut lines = text.split('\n').map(str::to_owned).collect();
        change(&mut lines);
        overwrite_segment(&directory, lines.join("\n"));
        append_counts(&mut open_log(directory.path()), [99]);
        let error = read_counts(directory.path()).unwrap_err();
        assert!(
            matches!(error, AuditError::Modified { line: 3, .. }),
            "{error}"
        );
    }
}

#[test]
fn reads_a_copy_with_crlf_line_ends() {
    let (directory, text) = create_log(3);
    let expected = read_counts(directory.path()).unwrap();
    overwrite_segment(&directory, text.replace('\n', "\r\n"));
    assert_eq!(read_counts(directory.path()).unwrap(), expected);
}

#[test]
fn chains_segments_and_detects_a_missing_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = open_log(directory.path());
    let mut record_count = 0;
    while !get_segment_path(directory.path(), 3).exists() {
        append_counts(&mut writer, record_count..record_count + 10_000);
        record_count += 10_000;
        assert!(record_count * 100 < 3 * MAX_SEGMENT_BYTES);
    }
    let (counts, summary) = read_counts(directory.path()).unwrap();
    assert!(counts.into_iter().eq(0..record_count));
    assert_eq!((summary.segment_count, summary.continues_from), (3, None));

    fs::remove_file(get_segment_path(directory.path(), 2)).unwrap();
    assert!(matches!(
        read_counts(directory.path()),
        Err(AuditError::Gap { .. })
    ));
    fs::remove_file(get_segment_path(directory.path(), 1)).unwrap();
    assert!(
        read_counts(directory.path())
            .unwrap()
            .1
            .continues_from
            .is_some()
    );
}

#[test]
fn refuses_a_later_version() {
    let (directory, _) = create_log(0);
    overwrite_segment(&directory, encode_segment_header(2, Hash([0; 32])));
    assert!(matches!(
        read_counts(directory.path()),
        Err(AuditError::Version { version: 2, .. })
    ));
    assert!(LogWriter::open(directory.path(), PublicKey([1; 32]), 0).is_err());
}
