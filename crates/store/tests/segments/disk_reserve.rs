//! Which writes of segments may use the disk's reserve.

use super::*;

#[test]
fn full_store_applies_commands_and_imports_no_file() {
    let workload = Workload::with_segments(70);
    let (_source_directory, mut source) = workload.create_store(None);
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    store.manage_disk_space(u64::MAX);
    let (record, source_values) = (list_records(&mut source).remove(0), Scrubber::new(&source));
    let read_value = |key: &[u8]| source_values.read_value(key).unwrap().unwrap();
    let keys = [record.build_data_key(), record.build_index_key()];

    let mut sink = store.create_snapshot_sink().unwrap();
    sink.read_from(&mut &export_state(&mut source).unwrap()[..])
        .unwrap();
    for key in &keys {
        let error = sink.store_part(key, read_value(key)).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull, "{error}");
    }
    assert!(list_files(&directory.path().join("segments"), "data").is_empty());

    workload.catch_up(&mut store, 10, INCARNATION);
    store.create_snapshot().unwrap().persist().unwrap();
    workload.compare_with(&store).unwrap();
    let path = (directory.path()).join(format!("segments/{}.data", record.get_name()));
    fs::remove_file(&path).unwrap();
    let result = Scrubber::new(&store).repair_value(&keys[0], read_value(&keys[0]));
    assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert!(!path.exists());
}
