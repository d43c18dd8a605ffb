//! An object store that answers wrongly, slowly or for only some objects.

use std::{os::unix::fs::PermissionsExt, time::Instant};

use object_store::local::LocalFileSystem;

use super::{
    archive::run_maintenance,
    faulty_store::{Faults, FaultyStore},
    *,
};

#[test]
fn status_404_proves_no_absence_unless_the_bucket_answers() {
    let (mut workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (_directory, mut store) = workload.create_store(objects.create_archive());
    let maintenance = SegmentMaintenance::new(&store);
    let (mut reconciler, now) = (maintenance.create_reconciler().unwrap(), Instant::now());
    assert_eq!(run_maintenance(&store).archived_count, 2);
    reconciler.run_pass(now).unwrap();

    objects.set_faults(Faults {
        has_no_route: true,
        ..Faults::default()
    });
    let key = list_records(&mut store)[0].build_data_key();
    let error = Scrubber::new(&store).read_value(&key).unwrap_err();
    assert!(error.to_string().contains("cannot be read now"), "{error}");
    assert!(maintenance.list_damaged_keys().unwrap().is_empty());

    let (_other_directory, other) = workload.create_store(objects.create_archive());
    let error = run_maintenance(&other).archive_error.unwrap();
    assert!(error.to_string().contains("an injected fault"), "{error}");

    workload.delete_all_requests();
    workload.catch_up(&mut store, 10, INCARNATION);
    run_maintenance(&store);
    assert!(reconciler.run_pass(now).unwrap().error.is_some());
    objects.set_faults(Faults::default());
    assert!(reconciler.run_pass(now).unwrap().error.is_none());
    assert_eq!(objects.list_paths(), []);
}

#[test]
fn enlarged_file_is_damaged_before_it_is_read() {
    let (workload, objects) = (Workload::with_segments(55), tempfile::tempdir().unwrap());
    let files = Arc::new(LocalFileSystem::new_with_prefix(&objects).unwrap());
    let (_directory, archived) = workload.create_store(Some(Archive::new(files, 0).unwrap()));
    run_maintenance(&archived);
    let (directory, local) = workload.create_store(None);
    for (mut store, parent) in [
        (archived, objects.path().join(format!("{INCARNATION:032x}"))),
        (local, directory.path().join("segments")),
    ] {
        let path = list_files(&parent, "data").pop_first().unwrap();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(16 << 20).unwrap();
        let key = list_records(&mut store)[0].build_data_key();
        let value = Scrubber::new(&store).read_value(&key).unwrap();
        assert_eq!(value.map(|file| file.len()), None);
    }
}

#[test]
fn read_lasts_as_long_as_it_makes_progress() {
    let (workload, objects) = (Workload::with_segments(55), FaultyStore::default());
    let (_directory, store) = workload.create_store(objects.create_archive());
    run_maintenance(&store);
    objects.set_faults(Faults {
        next_part_count: Some(7),
        ..Faults::default()
    });
    workload.compare_with(&store).unwrap();
}

#[test]
fn stuck_read_fails_no_other() {
    let (workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (_directory, store) = workload.create_store(objects.create_archive());
    run_maintenance(&store);
    objects.set_faults(Faults {
        stuck_paths: objects.list_paths()[..1].to_vec(),
        ..Faults::default()
    });
    let reader = store.get_reader().with_archive_access();
    let error = reader.get_statement(1).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::TimedOut, "{error}");
    reader.get_statement(20).unwrap().unwrap();
}

#[test]
fn each_object_fails_alone() {
    let (mut workload, objects) = (Workload::with_segments(170), FaultyStore::default());
    let [(_first_directory, first), (_second_directory, mut second)] =
        [(); 2].map(|()| workload.create_store(objects.create_archive()));
    assert_eq!(run_maintenance(&first).archived_count, 8);
    let denied_paths = objects.list_paths()[..6].to_vec();
    objects.set_faults(Faults {
        denied_paths: denied_paths.clone(),
        ..Faults::default()
    });
    let report = run_maintenance(&second);
    assert_eq!((report.archived_count, report.backlog_count), (2, 6));

    workload.delete_all_requests();
    workload.catch_up(&mut second, 10, INCARNATION);
    run_maintenance(&second);
    let mut reconciler = SegmentMaintenance::new(&second)
        .create_reconciler()
        .unwrap();
    assert!(reconciler.run_pass(Instant::now()).unwrap().error.is_some());
    assert_eq!(objects.list_paths(), denied_paths);
}

#[test]
fn file_that_cannot_be_removed_stops_no_archiving() {
    let (workload, objects) = (Workload::with_segments(70), FaultyStore::default());
    let (directory, store) = workload.create_store(objects.create_archive());
    let name = format!("{INCARNATION:032x}-{:010}-{}.data", 0, "0".repeat(64));
    fs::create_dir(directory.path().join("segments").join(name)).unwrap();
    let report = run_maintenance(&store);
    assert!(report.removal_error.is_some() && report.archived_count == 2);
}

#[test]
fn unreadable_file_is_no_loss() {
    let (directory, mut store) = Workload::with_segments(55).create_store(None);
    let key = list_records(&mut store)[0].build_data_key();
    for path in list_files(&directory.path().join("segments"), "data") {
        fs::set_permissions(path, fs::Permissions::from_mode(0o000)).unwrap();
    }
    let (scrubber, maintenance) = (Scrubber::new(&store), SegmentMaintenance::new(&store));
    let read_file = move || {
        // Root reads a file of any mode. This affects only the calling thread.
        let mut sets = rustix::thread::capabilities(None).unwrap();
        sets.effective = rustix::thread::CapabilitySet::empty();
        rustix::thread::set_capabilities(None, sets).unwrap();
        let error = scrubber.read_value(&key).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied, "{error}");
        assert_eq!(maintenance.list_damaged_keys().unwrap(), [key]);
    };
    std::thread::spawn(read_file).join().unwrap();
}
