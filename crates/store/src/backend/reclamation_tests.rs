//! The size of the value log follows its live values.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use super::{
    crash_tests::copy_directory,
    engine::Engine,
    tests::{build_statement_key, list_segments, modify_file, read_all, write_statements},
    *,
};
use crate::{Store, disk_reserve::DiskReserve};

/// Eight values fill a segment.
const VALUE_BYTES: usize = 8 << 20;
const SMALL_VALUE_BYTES: usize = 100;

/// Fills each of `segments`, and deletes all of its values but a small first one. The pages differ too.
fn write_sparse_segments(backend: &DiskBackend, segments: Range<u64>) {
    for start in segments.map(|segment| 100 * segment) {
        write_statements(backend, start..start + 1, Some(SMALL_VALUE_BYTES));
        write_statements(backend, start + 1..start + 9, Some(VALUE_BYTES));
        write_statements(backend, start + 1..start + 9, None);
    }
}

fn assert_small_values(entries: Vec<(Key, Bytes)>, count: u64) {
    let expected = (0..count).map(|segment| {
        let value = vec![(100 * segment) as u8; SMALL_VALUE_BYTES];
        (build_statement_key(100 * segment), Bytes::from(value))
    });
    assert_eq!(entries, Vec::from_iter(expected));
}

/// Leaves the files as release 0.4.0 did: `count` segments with one small live value each.
fn create_sparse_store(directory: &Path, count: u64) {
    drop(DiskBackend::open(directory, None).unwrap());
    let engine = Engine::open(&directory.join("generation-0")).unwrap();
    for start in (0..count).map(|segment| 100 * segment) {
        let create_entry = |sequence| {
            let length = [VALUE_BYTES, SMALL_VALUE_BYTES][usize::from(sequence == start)];
            let value = vec![sequence as u8; length].into();
            (build_statement_key(sequence), Some(value))
        };
        let deletions = (start + 1..start + 9).map(|index| (build_statement_key(index), None));
        (engine.commit(&(start..start + 9).map(create_entry).collect())).unwrap();
        engine.commit(&deletions.collect()).unwrap();
    }
    engine.persist().unwrap();
}

fn wait_for_segment_count(directory: &Path, expected_count: usize) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while list_segments(directory).len() != expected_count {
        assert!(Instant::now() < deadline, "{:?}", list_segments(directory));
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Takes steps until all live values are counted, and one more.
fn reclaim_all_space(engine: &Engine, reserve: &DiskReserve) {
    loop {
        let is_counted = (engine.lock_writer().live_values.get_uncounted_start()).is_none();
        engine.reclaim_space(reserve).unwrap();
        if is_counted {
            return;
        }
    }
}

#[test]
fn few_live_values_keep_a_bounded_number_of_segments() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    for segment in 0..6 {
        write_sparse_segments(&backend, segment..segment + 1);
        // The head, two sparse ones, and one that the persisting view has kept.
        assert!(list_segments(directory.path()).len() <= 4);
    }
    assert_small_values(read_all(&backend), 6);
    drop(backend);
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    assert_small_values(read_all(&backend), 6);
}

#[test]
fn store_that_applies_nothing_frees_sparse_segments_and_those_of_an_ended_view() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    write_statements(&store.backend, 0..17, Some(VALUE_BYTES));
    let view = store.backend.create_view();
    write_statements(&store.backend, 0..17, None);
    store.manage_disk_space(0);
    assert_eq!(list_segments(directory.path()).len(), 3);
    drop(view);
    wait_for_segment_count(directory.path(), 1);

    let directory = tempfile::tempdir().unwrap();
    create_sparse_store(directory.path(), 5);
    let store = Store::open(directory.path()).unwrap();
    store.manage_disk_space(0);
    wait_for_segment_count(directory.path(), 3);
    assert_small_values(read_all(&*store.backend), 5);
}

#[test]
fn view_keeps_only_the_segments_that_it_reads() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&backend, 0..1, Some(SMALL_VALUE_BYTES));
    let view = backend.create_view();
    write_statements(&backend, 0..1, None);
    for start in (1..49).step_by(8) {
        write_statements(&backend, start..start + 8, Some(VALUE_BYTES));
        write_statements(&backend, start..start + 8, None);
    }
    // The view's segment, the one that ended its epoch, the head, and one that the persisting view has kept.
    assert!(list_segments(directory.path()).len() <= 4);
    let entries = view.into_entries(Order::Ascending);
    assert_small_values(entries.map(Result::unwrap).collect(), 1);
}

#[test]
fn crash_after_a_move_keeps_each_value() {
    let directory = tempfile::tempdir().unwrap();
    create_sparse_store(directory.path(), 4);
    let engine = Engine::open(&directory.path().join("generation-0")).unwrap();
    let assert_crash_is_harmless = || {
        let copy = tempfile::tempdir().unwrap();
        copy_directory(directory.path(), copy.path());
        assert_small_values(read_all(&DiskBackend::open(copy.path(), None).unwrap()), 4);
    };
    // The view keeps the emptied segment, so the new locator is not durable yet.
    let (view, reserve) = (engine.create_view(), DiskReserve::new(directory.path()));
    reclaim_all_space(&engine, &reserve);
    assert_crash_is_harmless();
    drop(view);
    engine.reclaim_space(&reserve).unwrap();
    assert!(!(directory.path().join("generation-0/values/0000000000")).exists());
    assert_crash_is_harmless();
}

#[test]
fn damage_moves_with_its_value_and_an_unreadable_segment_blocks_no_other() {
    let directory = tempfile::tempdir().unwrap();
    create_sparse_store(directory.path(), 5);
    let engine = Engine::open(&directory.path().join("generation-0")).unwrap();
    let paths = list_segments(directory.path());
    fs::write(&paths[0], b"").unwrap();
    modify_file(&paths[1], |bytes| bytes[50] ^= 1);
    reclaim_all_space(&engine, &DiskReserve::new(directory.path()));
    assert!(paths[0].exists() && !paths[1].exists());

    let (key, value) = (build_statement_key(100), [100; SMALL_VALUE_BYTES]);
    assert_eq!(
        engine.get(&key).unwrap_err().kind(),
        io::ErrorKind::InvalidData
    );
    engine.rewrite_value(&key, &value).unwrap();
    assert_eq!(engine.get(&key).unwrap().unwrap(), value[..]);
}

#[test]
fn full_disk_gets_no_moved_value_and_no_second_index() {
    let directory = tempfile::tempdir().unwrap();
    create_sparse_store(directory.path(), 4);
    let paths = list_segments(directory.path());
    let store = Store::open(directory.path()).unwrap();
    store.manage_disk_space(u64::MAX);
    let generation = store.backend.get_generation();
    reclaim_all_space(&generation.engine, &store.backend.reserve);
    assert_eq!(list_segments(directory.path()), paths);
    let error = store.backend.compact_index().unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull, "{error}");
}
