//! The disk backend against the memory backend, and against damaged and earlier files.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    checkpoint::Checkpoint,
    disk_reserve::DiskReserve,
    keys::{Table, encode_value, get_state_range},
};

const LARGE_VALUE_BYTES: usize = 1 << 20;

fn collect_entries(entries: Entries) -> Vec<(Key, Bytes)> {
    entries.map(Result::unwrap).collect()
}

pub(super) fn read_all(backend: &dyn Backend) -> Vec<(Key, Bytes)> {
    collect_entries(backend.scan(get_state_range(), Order::Ascending))
}

pub(super) fn build_statement_key(sequence: u64) -> Key {
    Table::Statement.build_sequence_key(sequence)
}

/// Each byte of a value is its sequence. `None` deletes the statements.
pub(super) fn write_statements(
    backend: &DiskBackend,
    sequences: Range<u64>,
    value_bytes: Option<usize>,
) {
    let writes = sequences.map(|sequence| {
        let value = value_bytes.map(|length| vec![sequence as u8; length].into());
        (build_statement_key(sequence), value)
    });
    backend.write(writes.collect()).unwrap();
    backend.create_view().persist().unwrap();
}

fn replace_entries(backend: &DiskBackend, entries: impl Iterator<Item = (Key, Vec<u8>)>) {
    let generation = backend.create_generation().unwrap();
    generation.ingest(entries.map(Ok)).unwrap();
    backend.install_generation(generation).unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

pub(super) fn list_segments(directory: &Path) -> Vec<PathBuf> {
    list_files(&directory.join("generation-0/values"))
}

pub(super) fn modify_file(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    modify(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn assert_damage_is_reported(backend: &DiskBackend, key: &[u8]) {
    assert!(backend.watch_damage().borrow().is_none());
    let error = backend.get(key).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{error}");
    assert!(backend.watch_damage().borrow().is_some());
    let mut entries = backend.scan(get_state_range(), Order::Ascending);
    assert!(entries.any(|entry| entry.is_err()));
}

#[test]
fn random_operations_match_the_memory_backend() {
    let mut rng = StdRng::seed_from_u64(1);
    let draw_key = |rng: &mut StdRng| {
        let tables = [
            Table::RequestId,
            Table::Header,
            Table::Outcome,
            Table::Refused,
        ];
        tables[rng.random_range(0..tables.len())].build_sequence_key(rng.random_range(0..200))
    };
    let directory = tempfile::tempdir().unwrap();
    let mut disk = DiskBackend::open(directory.path(), None).unwrap();
    let memory = MemoryBackend::default();
    for step in 0..300 {
        let (earlier_view, earlier_entries) = (disk.create_view(), read_all(&memory));
        // Phases of mostly deletions leave whole pages empty.
        let insertion_probability = [0.8, 0.02][step / 75 % 2];
        let batch: WriteBatch = (0..rng.random_range(0..100))
            .map(|_| {
                let value = (0..rng.random_range(0..20))
                    .map(|_| rng.random::<u8>())
                    .collect();
                (
                    draw_key(&mut rng),
                    rng.random_bool(insertion_probability).then_some(value),
                )
            })
            .collect();
        memory.write(batch.clone()).unwrap();
        disk.write(batch).unwrap();
        if rng.random_bool(0.3) {
            disk.create_view().persist().unwrap();
        }
        assert_eq!(
            collect_entries(earlier_view.into_entries(Order::Ascending)),
            earlier_entries
        );

        if step % 29 == 0 {
            drop(disk);
            disk = DiskBackend::open(directory.path(), None).unwrap();
        } else if step % 41 == 0 {
            let entries = read_all(&disk).into_iter();
            replace_entries(&disk, entries.map(|(key, value)| (key, value.into())));
        }
        let mut keys = [draw_key(&mut rng), draw_key(&mut rng)];
        keys.sort();
        let [start, end] = keys;
        assert_eq!(disk.get(&start).unwrap(), memory.get(&start).unwrap());
        for order in [Order::Ascending, Order::Descending] {
            assert_eq!(
                collect_entries(disk.scan(start.clone()..end.clone(), order)),
                collect_entries(memory.scan(start.clone()..end.clone(), order)),
            );
        }
    }
}

#[test]
fn segment_is_removed_after_its_last_value_and_its_last_reader() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&backend, 0..130, Some(LARGE_VALUE_BYTES));
    let segments = list_segments(directory.path());
    assert_eq!(segments.len(), 3);

    let view = backend.create_view();
    write_statements(&backend, 0..127, None);
    assert_eq!(
        view.into_entries(Order::Ascending)
            .map(Result::unwrap)
            .count(),
        130
    );
    write_statements(&backend, 130..131, Some(1));
    assert_eq!(list_segments(directory.path()), segments[1..]);

    // A crash before the removal leaves the file.
    drop(backend);
    fs::write(&segments[0], b"dead").unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    assert_eq!(read_all(&backend).len(), 4);
    write_statements(&backend, 127..131, None);
    // The view that persisted the deletions was a reader too.
    write_statements(&backend, 131..132, Some(1));
    assert_eq!(list_segments(directory.path()), segments[2..]);
}

#[test]
fn values_that_a_crash_left_without_their_locators_are_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let open_backend = || DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&open_backend(), 0..3, Some(100));
    let segment = list_segments(directory.path()).remove(0);
    modify_file(&segment, |bytes| bytes.extend([0xff; 1000]));
    fs::write(segment.with_file_name("0000000001"), [0xff; 1000]).unwrap();

    write_statements(&open_backend(), 3..70, Some(LARGE_VALUE_BYTES));
    let entries = read_all(&open_backend());
    assert_eq!(entries.len(), 70);
    for (sequence, (_, value)) in (0..).zip(entries) {
        let length = if sequence < 3 { 100 } else { LARGE_VALUE_BYTES };
        assert!(value == vec![sequence; length], "value {sequence} differs");
    }
}

#[test]
fn corrupted_value_fails_its_read() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&backend, 0..3, Some(100));
    modify_file(&list_segments(directory.path())[0], |bytes| bytes[150] ^= 1);
    assert!(backend.get(&build_statement_key(0)).unwrap().is_some());
    assert_damage_is_reported(&backend, &build_statement_key(1));
}

#[test]
fn corrupted_index_table_fails_its_read() {
    let directory = tempfile::tempdir().unwrap();
    let build_key = |sequence| Table::RequestId.build_sequence_key(sequence);
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    let entries = (0..10_000).map(|sequence| (build_key(sequence), vec![0; 8]));
    replace_entries(&backend, entries);
    let tables = list_files(
        &directory
            .path()
            .join("generation-1/index/keyspaces/1/tables"),
    );
    // The id filter's scan has put the intact block into the cache.
    drop(backend);
    modify_file(&tables[0], |bytes| bytes[100] ^= 1);
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    assert_damage_is_reported(&backend, &build_key(0));
}

#[test]
fn short_or_missing_segment_is_refused() {
    let damages: [fn(&Path); 2] = [
        |path| modify_file(path, |bytes| bytes.truncate(bytes.len() - 1)),
        |path| fs::remove_file(path).unwrap(),
    ];
    for damage in damages {
        let directory = tempfile::tempdir().unwrap();
        let backend = DiskBackend::open(directory.path(), None).unwrap();
        write_statements(&backend, 0..3, Some(100));
        damage(&list_segments(directory.path())[0]);
        assert_damage_is_reported(&backend, &build_statement_key(2));
        drop(backend);
        let error = DiskBackend::open(directory.path(), None).err().unwrap();
        assert!(error.to_string().contains("values/0000000000"), "{error}");
    }
}

#[test]
fn version_1_is_converted_whole_after_an_interrupted_conversion() {
    let directory = tempfile::tempdir().unwrap();
    let tables = [
        Table::RequestId,
        Table::Header,
        Table::Statement,
        Table::Outcome,
        Table::ByGroup,
        Table::Token,
    ];
    let mut checkpoint = Checkpoint::default();
    checkpoint.totals.accepted_count = 150;
    checkpoint.totals.signed_count = 150;
    let records = (tables.into_iter())
        .flat_map(|table| (0..150).map(move |sequence| table.build_sequence_key(sequence)))
        .map(|key| (key.clone(), key.repeat(3).into()));
    let mut expected = vec![(
        Table::Checkpoint.build_sequence_key(1),
        encode_value(&checkpoint),
    )];
    expected.extend(records);
    {
        let path = directory.path().join("generation-4");
        let database = fjall::Database::builder(path).open().unwrap();
        let keyspace = database.keyspace("state", Default::default).unwrap();
        for (key, value) in &expected {
            keyspace.insert(&**key, &**value).unwrap();
        }
    }
    assert!(DiskBackend::open(directory.path(), None).is_err());
    let current_path = directory.path().join("CURRENT");
    fs::write(&current_path, "frostproof-store-v1 4\n").unwrap();
    let partial_path = directory.path().join("generation-5/index");
    fs::create_dir_all(&partial_path).unwrap();
    fs::write(partial_path.join("version"), b"partial").unwrap();

    for _ in 0..2 {
        assert_eq!(
            read_all(&DiskBackend::open(directory.path(), None).unwrap()),
            expected
        );
        assert_eq!(
            fs::read_to_string(&current_path).unwrap(),
            "frostproof-store-v2 5\n"
        );
        assert!(!directory.path().join("generation-4").exists());
    }
    fs::write(&current_path, "frostproof-store-v3 5\n").unwrap();
    assert!(DiskBackend::open(directory.path(), None).is_err());
    assert!(partial_path.exists());
}

#[test]
fn empty_version_1_store_is_converted_and_keeps_later_writes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("generation-0");
    let database = fjall::Database::builder(path).open().unwrap();
    drop((
        database.keyspace("state", Default::default).unwrap(),
        database,
    ));
    fs::write(directory.path().join("CURRENT"), "frostproof-store-v1 0\n").unwrap();
    let open_backend = || DiskBackend::open(directory.path(), None).unwrap();
    assert_eq!(read_all(&open_backend()), []);
    write_statements(&open_backend(), 0..3, Some(100));
    assert_eq!(read_all(&open_backend()).len(), 3);
}

#[test]
fn reads_succeed_while_segments_are_removed_and_generations_are_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    let check_value = |key: &[u8], value: Bytes| {
        assert_eq!(value.len(), LARGE_VALUE_BYTES);
        assert_eq!(value.last(), key.last());
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for start in (0..320).step_by(16) {
                write_statements(&backend, start..start + 16, Some(LARGE_VALUE_BYTES));
                write_statements(&backend, start.saturating_sub(16)..start, None);
                if start == 160 {
                    let entries = read_all(&backend).into_iter();
                    replace_entries(&backend, entries.map(|(key, value)| (key, value.into())));
                }
            }
        });
        while !writer.is_finished() {
            for entry in backend.scan(get_state_range(), Order::Descending) {
                let (key, value) = entry.unwrap();
                check_value(&key, value);
                if let Some(value) = backend.get(&key).unwrap() {
                    check_value(&key, value);
                }
            }
        }
    });
    assert_eq!(read_all(&backend).len(), 16);
}

#[test]
fn store_with_a_missing_or_wrong_current_file_is_refused_and_kept() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&backend, 0..3, Some(100));
    let expected = read_all(&backend);
    drop(backend);
    let current_path = directory.path().join("CURRENT");
    let read_error = || {
        DiskBackend::open(directory.path(), None)
            .err()
            .unwrap()
            .to_string()
    };

    fs::remove_file(&current_path).unwrap();
    assert!(read_error().contains("CURRENT is missing"));
    fs::write(&current_path, "frostproof-store-v2 1\n").unwrap();
    assert!(read_error().contains("CURRENT names the missing generation-1"));

    // What a crash during the download of a snapshot leaves.
    fs::write(&current_path, "frostproof-store-v2 0\n").unwrap();
    let partial = Generation::open(
        directory.path(),
        1,
        &Default::default(),
        &DiskReserve::new(directory.path()),
    )
    .unwrap();
    partial.engine.persist().unwrap();
    let [path, moved_path] = ["generation-1", "moved"].map(|name| directory.path().join(name));
    fs::rename(&path, &moved_path).unwrap();
    drop(partial);
    fs::rename(moved_path, path).unwrap();
    fs::write(&current_path, "frostproof-store-v2 1\n").unwrap();
    assert!(read_error().contains("CURRENT names the incomplete generation-1"));

    fs::write(&current_path, "frostproof-store-v2 0\n").unwrap();
    assert_eq!(
        read_all(&DiskBackend::open(directory.path(), None).unwrap()),
        expected
    );
}

#[test]
fn interrupted_creation_of_a_store_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let index_path = directory.path().join("generation-0/index");
    fs::create_dir_all(&index_path).unwrap();
    fs::create_dir(directory.path().join("generation-0/values")).unwrap();
    fs::write(index_path.join("version"), b"partial").unwrap();
    assert_eq!(
        read_all(&DiskBackend::open(directory.path(), None).unwrap()),
        []
    );
}

#[test]
fn tables_on_both_sides_of_the_segment_table_are_ingested_and_scanned() {
    let directory = tempfile::tempdir().unwrap();
    let keys = [
        build_statement_key(1),
        Key::from_slice(&[Table::ValueSegment as u8 + 1, 7]),
    ];
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    replace_entries(&backend, keys.iter().map(|key| (key.clone(), vec![9])));
    drop(backend);
    let entries = read_all(&DiskBackend::open(directory.path(), None).unwrap());
    assert_eq!(entries, keys.map(|key| (key, Bytes::from_static(&[9]))));
}

#[test]
fn id_filter_keeps_ingested_written_and_recovered_ids() {
    const BATCH_ID_COUNT: usize = 130_000;
    let directory = tempfile::tempdir().unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    let mut draw_keys = |count| -> Vec<Key> {
        let keys = (0..count).map(|_| Table::RequestId.build_key(&rng.random::<[u8; 16]>()));
        keys.collect()
    };
    let assert_keys_exist = |engine: &engine::Engine, keys: &[Key]| {
        engine.read_id_filter().wait_for_scan();
        assert!(keys.iter().all(|key| engine.get(key).unwrap().is_some()));
    };

    let engine = engine::Engine::open(directory.path()).unwrap();
    let mut sampled_keys = draw_keys(1000);
    sampled_keys.sort();
    (engine.ingest(sampled_keys.iter().map(|key| Ok((key.clone(), Vec::new()))))).unwrap();
    assert_keys_exist(&engine, &sampled_keys);
    // The third batch fills the filter, which is then replaced.
    for id_count in [BATCH_ID_COUNT, BATCH_ID_COUNT, BATCH_ID_COUNT, 1000] {
        let keys = draw_keys(id_count);
        sampled_keys.extend_from_slice(&keys[..1000]);
        let writes = keys.into_iter().map(|key| (key, Some(Bytes::new())));
        engine.commit(&writes.collect()).unwrap();
        assert!(!engine.read_id_filter().is_full());
        assert_keys_exist(&engine, &sampled_keys);
    }
    engine.persist().unwrap();
    drop(engine);
    assert_keys_exist(
        &engine::Engine::open(directory.path()).unwrap(),
        &sampled_keys,
    );
}

#[test]
fn unreadable_segment_is_reported_as_damage() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&backend, 0..3, Some(100));
    let segment = &list_segments(directory.path())[0];
    fs::remove_file(segment).unwrap();
    // It opens, and then each read fails with an error of the operating system.
    fs::create_dir(segment).unwrap();
    assert_damage_is_reported(&backend, &build_statement_key(1));
}

#[tokio::test]
async fn failed_background_write_is_reported_without_a_further_write() {
    let cases = [
        ("generation-0/values", build_statement_key(0)),
        (
            "generation-0/index/keyspaces/1/tables",
            Table::Token.get_prefix(),
        ),
    ];
    for (removed_path, key) in cases {
        let directory = tempfile::tempdir().unwrap();
        let backend = DiskBackend::open(directory.path(), None).unwrap();
        fs::remove_dir(directory.path().join(removed_path)).unwrap();
        // Larger than a memtable.
        let value = vec![1; 6 * LARGE_VALUE_BYTES].into();
        (backend.write(WriteBatch::from_iter([(key, Some(value))]))).unwrap();
        let mut damage = backend.watch_damage();
        let timeout = std::time::Duration::from_secs(60);
        let result = tokio::time::timeout(timeout, damage.wait_for(Option::is_some)).await;
        assert!(result.is_ok(), "no report without {removed_path}");
    }
}

#[test]
fn scan_reads_large_values_one_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let backend = DiskBackend::open(directory.path(), None).unwrap();
    write_statements(&backend, 0..3, Some(LARGE_VALUE_BYTES));
    let mut entries = backend.scan(get_state_range(), Order::Ascending);
    assert!(entries.next().unwrap().is_ok());
    fs::remove_file(&list_segments(directory.path())[0]).unwrap();
    assert!(entries.next().unwrap().is_err());
}
