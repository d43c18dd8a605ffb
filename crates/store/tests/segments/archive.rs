//! Segments in an object store, and in backups.

use std::io::Write;

use futures::{TryStreamExt, executor::block_on};
use object_store::{ObjectStore, ObjectStoreExt, local::LocalFileSystem, memory::InMemory};

use super::*;

fn create_archive(objects: &Arc<InMemory>) -> Option<Archive> {
    Some(Archive::new(objects.clone(), 0).unwrap())
}

fn list_objects(objects: &InMemory) -> Vec<object_store::path::Path> {
    block_on(
        objects
            .list(None)
            .map_ok(|object| object.location)
            .try_collect(),
    )
    .unwrap()
}

pub(super) fn run_maintenance(store: &Store) -> MaintenanceReport {
    SegmentMaintenance::new(store).run_pass().unwrap().unwrap()
}

/// Writes a backup as the gateway's command does, and returns the number of copied segments.
pub(super) fn write_backup(store: &mut Store, path: &Path, is_incremental: bool) -> usize {
    let (records, segments) = (
        list_records(store),
        BackupSegments::open(path.parent().unwrap()).unwrap(),
    );
    let missing = segments.list_missing(&records, |_| Ok(true)).unwrap();
    for record in &missing {
        let file = Scrubber::new(store)
            .read_value(&record.build_data_key())
            .unwrap()
            .unwrap();
        segments.add_data_file(record, &file).unwrap();
    }
    let mut file = fs::File::create(path).unwrap();
    file.write_all(&export_state(store).unwrap()).unwrap();
    let stream = fs::File::open(path).unwrap();
    match is_incremental {
        true => BackupFile::append_state_copy(&stream, file).unwrap(),
        false => segments.move_files_to(&records, &stream, file).unwrap(),
    }
    missing.len()
}

pub(super) fn restore_backup(
    path: &Path,
    archive: Option<Archive>,
) -> io::Result<(tempfile::TempDir, Store)> {
    let directory = tempfile::tempdir()?;
    let mut store = Store::open_with_archive(directory.path(), archive)?;
    assert_eq!(BackupFile::open(path)?.restore_into(&mut store, false)?, 0);
    Ok((directory, store))
}

#[test]
fn archived_requests_are_read_only_on_demand_and_a_new_gateway_copies_only_their_index() {
    let (workload, objects) = (Workload::with_segments(100), Arc::new(InMemory::new()));
    let (_source_directory, mut source) = workload.create_store(create_archive(&objects));
    let report = run_maintenance(&source);
    assert_eq!(
        (
            report.local_count,
            report.archived_count,
            list_objects(&objects).len()
        ),
        (0, 4, 4)
    );
    let id = &workload.requests[1].header.id;
    assert_eq!(
        source.get_reader().get_request(id).unwrap_err().kind(),
        io::ErrorKind::WouldBlock
    );
    assert_eq!(
        source
            .get_reader()
            .get_request_summary(id)
            .unwrap()
            .unwrap()
            .sequence,
        1
    );
    workload.compare_with(&source).unwrap();

    for (archive, expected_local_count) in [(create_archive(&objects), 0), (None, 4)] {
        let directory = tempfile::tempdir().unwrap();
        let mut target = Store::open_with_archive(directory.path(), archive).unwrap();
        transfer_snapshot(&mut source, &mut target, usize::MAX);
        let local_count = list_records(&mut target)
            .iter()
            .filter(|record| {
                directory
                    .path()
                    .join(format!("segments/{}.data", record.get_name()))
                    .exists()
            })
            .count();
        assert_eq!(local_count, expected_local_count);
        workload.compare_with(&target).unwrap();
    }
}

#[test]
fn gateway_keeps_its_copy_until_it_has_read_a_valid_object() {
    let workload = Workload::with_segments(70);
    let archive_directory = tempfile::tempdir().unwrap();
    let open_archive = || {
        Some(
            Archive::new(
                Arc::new(LocalFileSystem::new_with_prefix(&archive_directory).unwrap()),
                0,
            )
            .unwrap(),
        )
    };
    let [(_first_directory, first), (_second_directory, second)] =
        [(); 2].map(|()| workload.create_store(open_archive()));

    // No object can be written below a file.
    let prefix = archive_directory.path().join(format!("{INCARNATION:032x}"));
    fs::write(&prefix, "").unwrap();
    let report = run_maintenance(&first);
    assert!(report.archive_error.is_some() && (report.local_count, report.backlog_count) == (2, 2));
    fs::remove_file(&prefix).unwrap();
    assert_eq!(run_maintenance(&first).archived_count, 2);

    let mut paths = list_files(&prefix, "data");
    fs::write(paths.pop_first().unwrap(), "damaged").unwrap();
    fs::remove_file(paths.pop_first().unwrap()).unwrap();
    for (sequence, expected) in [
        (1, "segment 0 in the object store is damaged"),
        (20, "segment 1 in the object store is missing"),
    ] {
        let error = first
            .get_reader()
            .with_archive_access()
            .get_statement(sequence)
            .unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
    assert_eq!(run_maintenance(&second).archived_count, 2);
    workload.compare_with(&first).unwrap();
    assert!(
        SegmentMaintenance::new(&first)
            .list_damaged_keys()
            .unwrap()
            .is_empty()
    );
}

#[test]
fn restored_cluster_equals_the_original_and_deletes_only_its_own_objects() {
    let (mut workload, objects) = (Workload::with_segments(70), Arc::new(InMemory::new()));
    let (_directory, mut store) = workload.create_store(create_archive(&objects));
    let backups = tempfile::tempdir().unwrap();
    assert_eq!(
        write_backup(&mut store, &backups.path().join("first"), true),
        2
    );
    let add_segment = |workload: &mut Workload| {
        for _ in 0..16 {
            workload.accept_request(LARGE_PAYLOAD_BYTES);
            workload.finish_request();
        }
    };
    add_segment(&mut workload);
    workload.catch_up(&mut store, 10, INCARNATION);
    assert_eq!(run_maintenance(&store).archived_count, 3);
    let path = backups.path().join("second");
    assert_eq!(write_backup(&mut store, &path, true), 1);

    block_on(objects.delete(&list_objects(&objects)[1])).unwrap();
    workload
        .compare_with(&restore_backup(&path, None).unwrap().1)
        .unwrap();
    let (original_paths, archive) = (list_objects(&objects), create_archive(&objects).unwrap());
    archive.set_owner(INCARNATION + 1);
    let (_restored_directory, mut restored) = restore_backup(&path, Some(archive)).unwrap();
    assert_eq!(
        list_objects(&objects).len(),
        original_paths.len() + 3,
        "the restored cluster has its own copy of each object, also of the lost one"
    );
    workload.compare_with(&restored).unwrap();

    (0..3).for_each(|_| add_segment(&mut workload));
    workload.catch_up(&mut restored, 10, INCARNATION + 1);
    assert_eq!(run_maintenance(&restored).archived_count, 6);
    let mut reconciler = (SegmentMaintenance::new(&restored).create_reconciler()).unwrap();
    let listed_at = std::time::Instant::now();
    reconciler.run_pass(listed_at).unwrap();
    workload.delete_all_requests();
    workload.catch_up(&mut restored, 10, INCARNATION + 1);
    run_maintenance(&restored);
    // No listing is due, so only the maintenance pass can have named the objects to delete.
    reconciler.run_pass(listed_at).unwrap();
    assert_eq!(list_objects(&objects), original_paths);
}

#[test]
fn damaged_backup_is_refused() {
    let workload = Workload::with_segments(55);
    let ((_directory, mut store), backups) =
        (workload.create_store(None), tempfile::tempdir().unwrap());
    let [whole, incremental] = ["whole", "incremental"].map(|name| backups.path().join(name));
    write_backup(&mut store, &whole, false);
    assert!(list_files(&backups.path().join("segments"), "data").is_empty());
    workload
        .compare_with(&restore_backup(&whole, None).unwrap().1)
        .unwrap();
    let (content, state_length) = (
        fs::read(&whole).unwrap(),
        export_state(&mut store).unwrap().len(),
    );
    // The only segment's data file comes first, after its kind and length.
    let data_length: u32 = borsh::from_slice(&content[state_length + 1..][..4]).unwrap();
    let data_end = state_length + 5 + data_length as usize;
    for length in [
        state_length - 1,
        state_length,
        state_length + 3,
        data_end - 1,
    ] {
        fs::write(&whole, &content[..length]).unwrap();
        assert!(restore_backup(&whole, None).is_err(), "{length}");
    }

    write_backup(&mut store, &incremental, true);
    let path = list_files(&backups.path().join("segments"), "data")
        .pop_first()
        .unwrap();
    let mut content = fs::read(&path).unwrap();
    content[50] ^= 1;
    fs::write(&path, content).unwrap();
    assert!(restore_backup(&incremental, None).is_err());
    assert_eq!(write_backup(&mut store, &incremental, true), 1);
    restore_backup(&incremental, None).unwrap();
}

#[test]
fn damaged_shared_segment_costs_only_its_requests() {
    let workload = Workload::with_segments(70);
    let ((_directory, mut store), backups) =
        (workload.create_store(None), tempfile::tempdir().unwrap());
    let path = backups.path().join("backup");
    assert_eq!(write_backup(&mut store, &path, true), 2);
    let data_path = list_files(&backups.path().join("segments"), "data")
        .pop_first()
        .unwrap();
    for is_deleted in [false, true] {
        match is_deleted {
            true => fs::remove_file(&data_path).unwrap(),
            false => fs::write(&data_path, "damaged").unwrap(),
        }
        let error = restore_backup(&path, None).err().unwrap();
        assert!(error.to_string().contains("--accept-data-loss"), "{error}");

        let directory = tempfile::tempdir().unwrap();
        let mut restored = Store::open(directory.path()).unwrap();
        let backup = BackupFile::open(&path).unwrap();
        assert_eq!(backup.restore_into(&mut restored, true).unwrap(), 1);
        let [lost_id, intact_id] = [1, 20].map(|index| &workload.requests[index].header.id);
        let reader = restored.get_reader();
        assert!(reader.get_request(lost_id).is_err());
        assert!(reader.get_request_summary(lost_id).unwrap().is_some());
        assert!(reader.get_request(intact_id).unwrap().is_some());
    }
}

#[test]
fn truncated_object_counts_as_damaged() {
    let (workload, objects) = (Workload::with_segments(55), Arc::new(InMemory::new()));
    let (_directory, store) = workload.create_store(create_archive(&objects));
    assert_eq!(run_maintenance(&store).archived_count, 1);
    block_on(objects.put(&list_objects(&objects)[0], "".into())).unwrap();
    let reader = store.get_reader().with_archive_access();
    let error = reader.get_request_by_sequence(1).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{error}");
    let damaged_keys = SegmentMaintenance::new(&store).list_damaged_keys().unwrap();
    assert_eq!(damaged_keys.len(), 1);
}

#[test]
fn segment_is_archived_only_once_its_record_is_durable() {
    let (workload, objects) = (Workload::with_segments(100), Arc::new(InMemory::new()));
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open_with_archive(directory.path(), create_archive(&objects)).unwrap();
    workload.catch_up(&mut store, 10, INCARNATION);
    fs::remove_dir_all(
        directory
            .path()
            .join("generation-0/index/keyspaces/1/tables"),
    )
    .unwrap();
    assert!(SegmentMaintenance::new(&store).run_pass().is_err());
    assert_eq!(list_objects(&objects), []);
}

#[test]
fn outage_is_no_loss_for_a_peer_or_a_restore() {
    let (workload, root) = (Workload::with_segments(70), tempfile::tempdir().unwrap());
    let [mounted, unmounted, backup] =
        ["mounted", "unmounted", "backup"].map(|name| root.path().join(name));
    fs::create_dir(&mounted).unwrap();
    let objects = Arc::new(LocalFileSystem::new_with_prefix(&mounted).unwrap());
    let open_archive =
        || Some((Archive::new(objects.clone(), 0).unwrap()).require_directory(mounted.clone()));
    let (_directory, mut store) = workload.create_store(open_archive());
    assert_eq!(run_maintenance(&store).archived_count, 2);
    write_backup(&mut store, &backup, true);
    for path in list_files(&root.path().join("segments"), "data") {
        fs::remove_file(path).unwrap();
    }
    let key = list_records(&mut store)[0].build_data_key();

    fs::rename(&mounted, &unmounted).unwrap();
    let error = Scrubber::new(&store).read_value(&key).unwrap_err();
    assert!(error.to_string().contains("cannot be read now"), "{error}");
    let error = restore_backup(&backup, open_archive()).err().unwrap();
    assert!(!error.to_string().contains("--accept-data-loss"), "{error}");
    assert!(store.verify_segments().is_err());

    fs::rename(&unmounted, &mounted).unwrap();
    restore_backup(&backup, open_archive()).unwrap();
    fs::remove_dir_all(mounted.join(format!("{INCARNATION:032x}"))).unwrap();
    assert_eq!(Scrubber::new(&store).read_value(&key).unwrap(), None);
    assert_eq!(store.verify_segments().unwrap().len(), 2);
}
