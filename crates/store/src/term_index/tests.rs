use std::{collections::BTreeSet, fs};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const SEGMENT_ROW_COUNT: u64 = 300;

fn create_id(sequence: u64) -> RequestId {
    RequestId(StdRng::seed_from_u64(sequence).random())
}

fn create_group_term(sequence: u64) -> Term {
    Term::from_label(TermKind::Group, &(sequence % 3).to_string())
}

fn open_index(directory: &Path) -> TermIndex {
    TermIndex::open(
        directory,
        DamageReporter::default(),
        DiskReserve::new(directory),
    )
    .unwrap()
}

fn add_segments(index: &TermIndex, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        let entries =
            (number * SEGMENT_ROW_COUNT..(number + 1) * SEGMENT_ROW_COUNT).flat_map(|sequence| {
                [
                    Term::from_id(&create_id(sequence)),
                    create_group_term(sequence),
                ]
                .map(|term| (term, sequence))
            });
        index.add_segment(number, entries.collect()).unwrap();
    }
    index.0.wait_for_merges();
}

fn scan_group(index: &TermIndex, sequences: Range<u64>) -> io::Result<BTreeSet<u64>> {
    (index
        .scan_term(create_group_term(0), sequences)
        .into_iter()
        .flatten())
    .collect()
}

#[test]
fn merged_runs_keep_each_entry_and_exclude_most_other_ids() {
    let directory = tempfile::tempdir().unwrap();
    // A replay after a crash adds a segment twice.
    add_segments(
        &open_index(directory.path()),
        (0..40).filter(|number| *number != 7).chain([3]),
    );
    let index = open_index(directory.path());
    assert!(index.0.list_runs().len() < 12);
    assert_eq!(index.list_gaps(42, 0).unwrap(), [7..8, 40..42]);
    add_segments(&index, [7]);
    let end = 40 * SEGMENT_ROW_COUNT;
    for sequence in 0..end {
        assert!(
            index
                .find_id(&create_id(sequence))
                .unwrap()
                .contains(&sequence)
        );
    }
    let passed_ids = (end..2 * end).filter(|sequence| index.may_contain_id(&create_id(*sequence)));
    assert!((passed_ids.count() as u64) < end / 20);
    assert_eq!(
        scan_group(&index, 30..9000).unwrap(),
        (30..9000).step_by(3).collect()
    );
}

#[test]
fn retention_shrinks_the_runs_and_an_earlier_state_rebuilds_them() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path());
    add_segments(&index, 0..16);
    let (pruned_count, end) = (16 * SEGMENT_ROW_COUNT - 30, 16 * SEGMENT_ROW_COUNT);
    index.set_durable_pruned_count(pruned_count);
    index.0.wait_for_merges();
    assert_eq!(
        scan_group(&index, 0..end).unwrap(),
        (pruned_count..end).step_by(3).collect()
    );
    assert!((index.list_gaps(16, pruned_count).unwrap().iter()).all(|gap| gap.end < 16));
    assert_eq!(
        index.list_gaps(16, pruned_count - 1).unwrap(),
        Vec::from_iter(Some(0..16))
    );
}

#[test]
fn full_disk_gets_no_merge_and_loses_the_runs_of_deleted_requests() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path());
    index.0.reserve.set_reserved_bytes(u64::MAX);
    add_segments(&index, 0..8);
    assert_eq!(index.0.list_runs().len(), 8);
    index.set_durable_pruned_count(8 * SEGMENT_ROW_COUNT);
    index.0.wait_for_merges();
    assert_eq!(index.0.list_runs().len(), 0);
}

#[test]
fn no_bit_flip_hides_an_entry() {
    let directory = tempfile::tempdir().unwrap();
    add_segments(&open_index(directory.path()), [0]);
    let path = open_index(directory.path()).0.list_runs()[0].path.clone();
    let original = fs::read(&path).unwrap();
    let ids = (0..SEGMENT_ROW_COUNT).map(create_id).collect_vec();
    // Every byte of the filter's last block and the first entries, and a sample of the others.
    for offset in (576..688).chain((0..original.len()).rev().step_by(89)) {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        remove_existing_file(&path).unwrap();
        fs::write(&path, &bytes).unwrap();
        let index = open_index(directory.path());
        if !index.list_gaps(1, 0).unwrap().is_empty() {
            continue;
        }
        for (id, sequence) in ids.iter().zip(0..).step_by(5) {
            assert!(index.may_contain_id(id));
            assert!(
                index.find_id(id).map_or(true, |found| found == [sequence]),
                "{offset}"
            );
        }
        let expected = (0..SEGMENT_ROW_COUNT).step_by(3).collect();
        assert!(scan_group(&index, 0..u64::MAX).map_or(true, |found| found == expected));
        let is_padding = (688..4096).contains(&offset);
        let damaged_run = index
            .create_cursor()
            .verify_next_part(1 << 20)
            .unwrap()
            .unwrap();
        assert_eq!(damaged_run.is_none(), is_padding, "{offset}");
    }
}
