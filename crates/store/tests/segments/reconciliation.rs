//! What a cluster deletes from its object store, and what it copies there.

use std::time::{Duration, Instant};

use futures::executor::block_on;
use object_store::{ObjectStoreExt, local::LocalFileSystem};

use super::{
    archive::{restore_backup, run_maintenance, write_backup},
    faulty_store::{Faults, FaultyStore},
    *,
};

/// Does what a gateway does after its start.
pub(super) fn reconcile_store(store: &Store) -> ReconciliationReport {
    let maintenance = SegmentMaintenance::new(store);
    maintenance.run_pass().unwrap();
    let report = (maintenance.create_reconciler().unwrap()).run_pass(Instant::now());
    report.unwrap()
}

fn copy_objects(source: &FaultyStore, target: &FaultyStore) {
    for path in source.list_paths() {
        let bytes = block_on(block_on(source.get(&path)).unwrap().bytes()).unwrap();
        block_on(target.put(&path, bytes.into())).unwrap();
    }
}

#[test]
fn objects_of_deleted_segments_are_deleted_whenever_a_copy_returns_them() {
    let mut workload = Workload::with_segments(70);
    let [objects, copy] = [(); 2].map(|()| FaultyStore::default());
    let (directory, mut store) = workload.create_store(objects.create_archive());
    run_maintenance(&store);
    copy_objects(&objects, &copy);
    workload.delete_all_requests();
    workload.catch_up(&mut store, 10, INCARNATION);
    reconcile_store(&store);
    assert_eq!(
        (objects.list_paths().len(), copy.list_paths().len()),
        (0, 2)
    );

    drop(store);
    let store = Store::open_with_archive(directory.path(), objects.create_archive()).unwrap();
    let mut reconciler = SegmentMaintenance::new(&store).create_reconciler().unwrap();
    for hour_count in 0..2 {
        copy_objects(&copy, &objects);
        (reconciler.run_pass(Instant::now() + Duration::from_hours(hour_count))).unwrap();
        assert_eq!(objects.list_paths(), []);
    }
}

#[test]
fn lagging_or_rolled_back_gateway_deletes_no_object_that_it_does_not_know() {
    let (intact_workload, objects) = (Workload::with_segments(100), FaultyStore::default());
    let (_intact_directory, intact) = intact_workload.create_store(objects.create_archive());
    run_maintenance(&intact);
    let paths = objects.list_paths();

    // The same incarnation goes on from before the first segment, and reuses the numbers.
    let mut workload = Workload::with_segments(2);
    let (_directory, mut store) = workload.create_store(objects.create_archive());
    workload.rng = StdRng::seed_from_u64(2);
    for _ in 0..2 {
        reconcile_store(&store);
        for _ in 0..50 {
            workload.accept_request(LARGE_PAYLOAD_BYTES);
            workload.finish_request();
        }
        workload.catch_up(&mut store, 10, INCARNATION);
    }
    reconcile_store(&store);
    assert_eq!(objects.list_paths().len(), 2 * paths.len());
    workload.delete_all_requests();
    workload.catch_up(&mut store, 10, INCARNATION);
    reconcile_store(&store);
    assert_eq!(objects.list_paths(), paths);
}

#[test]
fn object_stays_if_its_deletion_was_lost_with_the_log() {
    let (mut workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (_earlier_directory, mut earlier) = workload.create_store(None);
    let (_directory, mut store) = workload.create_store(objects.create_archive());
    run_maintenance(&store);
    workload.delete_all_requests();
    workload.catch_up(&mut store, 10, INCARNATION);
    run_maintenance(&store);
    transfer_snapshot(&mut earlier, &mut store, usize::MAX);
    reconcile_store(&store);
    assert_eq!(objects.list_paths().len(), 2);
}

#[test]
fn staged_file_is_deleted_with_its_segment() {
    let (mut workload, root) = (Workload::with_segments(55), tempfile::tempdir().unwrap());
    let files = Arc::new(LocalFileSystem::new_with_prefix(&root).unwrap());
    let archive = (Archive::new(files, 0).unwrap()).require_directory(root.path().into());
    let (_directory, mut store) = workload.create_store(Some(archive));
    run_maintenance(&store);
    let prefix = root.path().join(format!("{INCARNATION:032x}"));
    let path = list_files(&prefix, "data").pop_first().unwrap();
    let staged_path = path.with_extension("data#2");
    fs::copy(&path, &staged_path).unwrap();
    let mut reconciler = SegmentMaintenance::new(&store).create_reconciler().unwrap();
    let now = Instant::now();
    reconciler.run_pass(now).unwrap();
    assert!(staged_path.exists(), "another gateway may be writing it");

    workload.delete_all_requests();
    workload.catch_up(&mut store, 10, INCARNATION);
    run_maintenance(&store);
    reconciler.run_pass(now).unwrap();
    assert_eq!(fs::read_dir(&prefix).unwrap().count(), 0);
    fs::write(&staged_path, "from a gateway that has died since").unwrap();
    reconcile_store(&store);
    assert!(!staged_path.exists());
}

#[test]
fn restored_cluster_survives_the_retention_of_its_original() {
    let (mut workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (_directory, mut original) = workload.create_store(objects.create_archive());
    run_maintenance(&original);
    let backups = tempfile::tempdir().unwrap();
    let path = backups.path().join("backup");
    write_backup(&mut original, &path, true);
    // So one object is uploaded from the backup, and one is copied within the store.
    fs::remove_file(
        list_files(&backups.path().join("segments"), "data")
            .first()
            .unwrap(),
    )
    .unwrap();
    let archive = objects.create_archive().unwrap();
    archive.set_owner(INCARNATION + 1);
    let (_restored_directory, restored) = restore_backup(&path, Some(archive)).unwrap();
    SegmentMaintenance::new(&restored)
        .copy_missing_objects(&mut Vec::new())
        .unwrap();

    workload.delete_all_requests();
    workload.catch_up(&mut original, 10, INCARNATION);
    reconcile_store(&original);
    assert_eq!(objects.list_paths().len(), 2);
    Workload::with_segments(70).compare_with(&restored).unwrap();
}

/// Release 0.4.0 left a restored cluster's objects below the prefix of the original.
#[test]
fn objects_below_another_prefix_are_read_and_copied() {
    let (mut workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (directory, store) = workload.create_store(objects.create_archive());
    run_maintenance(&store);
    let original_paths = objects.list_paths();
    drop(store);
    let mut store = Store::open(directory.path()).unwrap();
    workload.accept_request(10);
    workload.catch_up(&mut store, 10, INCARNATION + 1);
    drop(store);

    let store = Store::open_with_archive(directory.path(), objects.create_archive()).unwrap();
    assert!(store.verify_segments().unwrap().is_empty());
    assert_eq!(reconcile_store(&store).completed_count, 2);
    for path in original_paths {
        block_on(objects.head(&path)).unwrap();
        block_on(objects.delete(&path)).unwrap();
    }
    workload.compare_with(&store).unwrap();
}

/// Archives the segments of `workload` in `previous`, and opens the store again with `objects`.
fn change_object_store(
    workload: &Workload,
    previous: &FaultyStore,
    objects: &FaultyStore,
) -> (tempfile::TempDir, Store) {
    let (directory, store) = workload.create_store(previous.create_archive());
    run_maintenance(&store);
    drop(store);
    let archive = objects.create_archive().unwrap();
    archive.add_previous_store(
        "the previous".into(),
        Ok(previous.create_archive().unwrap()),
    );
    let store = Store::open_with_archive(directory.path(), Some(archive)).unwrap();
    (directory, store)
}

#[test]
fn previous_store_is_needed_until_its_objects_are_copied() {
    let workload = Workload::with_segments(70);
    let [previous, objects] = [(); 2].map(|()| FaultyStore::default());
    let (_directory, mut store) = change_object_store(&workload, &previous, &objects);
    let key = list_records(&mut store)[0].build_data_key();
    assert!(Scrubber::new(&store).read_value(&key).unwrap().is_some());

    previous.set_faults(Faults {
        denied_paths: previous.list_paths()[..1].to_vec(),
        ..Faults::default()
    });
    let report = reconcile_store(&store);
    assert!(report.completed_count == 1 && !report.has_left_previous_stores);
    assert!(Scrubber::new(&store).read_value(&key).is_err());

    previous.set_faults(Faults::default());
    let (path, maintenance) = (&previous.list_paths()[0], SegmentMaintenance::new(&store));
    let moved_path = "elsewhere".into();
    block_on(previous.objects.rename(path, &moved_path)).unwrap();
    assert!(!reconcile_store(&store).has_left_previous_stores);
    block_on(previous.objects.rename(&moved_path, path)).unwrap();
    assert!(maintenance.list_damaged_keys().unwrap().is_empty());
    assert!(reconcile_store(&store).has_left_previous_stores);
    assert_eq!(objects.list_paths(), previous.list_paths());
    workload.compare_with(&store).unwrap();
}

#[test]
fn previous_store_is_left_once_it_proves_the_absence_of_a_lost_segment() {
    let workload = Workload::with_segments(70);
    let [previous, objects, copy] = [(); 3].map(|()| FaultyStore::default());
    let (_directory, mut store) = change_object_store(&workload, &previous, &objects);
    let lost_keys = [list_records(&mut store)[0].build_data_key()];
    store.get_reader().set_lost_segments(&lost_keys, false);

    // The other blocks of a damaged object are still read.
    let paths = previous.list_paths();
    block_on(previous.put(&paths[0], "damaged".into())).unwrap();
    assert!(!reconcile_store(&store).has_left_previous_stores);

    // An empty store may be a mount point without its file system.
    block_on(previous.delete(&paths[0])).unwrap();
    copy_objects(&previous, &copy);
    block_on(previous.delete(&paths[1])).unwrap();
    assert!(!reconcile_store(&store).has_left_previous_stores);

    copy_objects(&copy, &previous);
    assert!(reconcile_store(&store).has_left_previous_stores);
    assert_eq!(objects.list_paths(), paths[1..]);
}

#[test]
fn missing_object_is_noted_as_damage_without_a_read() {
    let (workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (_directory, mut store) = workload.create_store(objects.create_archive());
    run_maintenance(&store);
    block_on(objects.delete(&objects.list_paths()[1])).unwrap();
    reconcile_store(&store);
    assert_eq!(
        SegmentMaintenance::new(&store).list_damaged_keys().unwrap(),
        [list_records(&mut store)[1].build_data_key()]
    );
}

#[test]
fn joining_gateway_takes_the_data_that_its_own_store_lacks() {
    let workload = Workload::with_segments(70);
    let [objects, other_objects] = [(); 2].map(|()| FaultyStore::default());
    let (_source_directory, mut source) = workload.create_store(objects.create_archive());
    run_maintenance(&source);
    for archive in [other_objects.create_archive(), None] {
        let directory = tempfile::tempdir().unwrap();
        if archive.is_none() {
            // An interrupted transfer with the source's store has left an index file.
            let mut target =
                Store::open_with_archive(directory.path(), objects.create_archive()).unwrap();
            transfer_snapshot(&mut source, &mut target, 1);
        }
        let mut target = Store::open_with_archive(directory.path(), archive).unwrap();
        transfer_snapshot(&mut source, &mut target, usize::MAX);
        workload.compare_with(&target).unwrap();
    }
}

#[test]
fn joining_gateway_takes_the_data_while_it_cannot_list_its_store() {
    let (workload, directory) = (Workload::with_segments(70), tempfile::tempdir().unwrap());
    let [objects, other_objects] = [(); 2].map(|()| FaultyStore::default());
    let (_source_directory, mut source) = workload.create_store(objects.create_archive());
    run_maintenance(&source);
    let unmounted_archive = (other_objects.create_archive())
        .map(|archive| archive.require_directory(directory.path().join("unmounted")));
    let mut target = Store::open_with_archive(directory.path(), unmounted_archive).unwrap();
    transfer_snapshot(&mut source, &mut target, usize::MAX);
    workload.compare_with(&target).unwrap();
}
