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

#[test]
fn unfinished_transfer_keeps_no_segment_that_retention_has_deleted() {
    let (directory, mut target) = Workload::with_segments(55).create_store(None);
    let mut workload = Workload::with_segments(170);
    let (_source_directory, mut source) = workload.create_store(None);
    let list_numbers = || {
        let parse_number = |path: &std::path::PathBuf| {
            let name = path.file_stem().unwrap().to_str().unwrap();
            name.parse::<SegmentName>().unwrap().number
        };
        Vec::from_iter(
            list_files(&directory.path().join("segments"), "data")
                .iter()
                .map(parse_number),
        )
    };
    // The target has recorded the first segment. This waits for the files of its two closed ones.
    drop(target);
    target = Store::open(directory.path()).unwrap();
    assert_eq!(transfer_snapshot(&mut source, &mut target, 3), 5);
    assert_eq!(list_numbers(), [0, 1, 2, 3, 4, 5]);

    workload.pending.push(workload.requests[0].clone());
    workload.finish_request();
    workload.prune_requests(1 + 5 * 16);
    workload.catch_up(&mut source, 10, INCARNATION);
    assert_eq!(list_records(&mut source)[0].get_name().number, 5);
    for _ in 0..2 {
        transfer_snapshot(&mut source, &mut target, 0);
    }
    assert_eq!(list_numbers(), [0, 1, 2, 5]);
    transfer_snapshot(&mut source, &mut target, usize::MAX);
    workload.compare_with(&target).unwrap();
}
