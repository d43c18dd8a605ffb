//! No damage to a segment's files or to the term index gives a wrong answer, and each is repaired.

use super::*;

/// `None` deletes the file.
fn list_damaged_versions(content: &[u8]) -> Vec<Option<Vec<u8>>> {
    let flip_bit = |offset: usize| {
        let mut content = content.to_vec();
        content[offset] ^= 0x10;
        Some(content)
    };
    // In a segment's file: the tag, the length of a frame, and a hash.
    let flips = [3, 23, 40, content.len() * 3 / 4, content.len() - 1].map(flip_bit);
    let truncations = [0, content.len() - 1].map(|length| Some(content[..length].to_vec()));
    [None].into_iter().chain(truncations).chain(flips).collect()
}

/// Returns the keys that need a peer.
fn scrub_store(store: &Store) -> Vec<bytes::Bytes> {
    run_scrub(store).unwrap();
    SegmentMaintenance::new(store).list_damaged_keys().unwrap()
}

/// A store whose one segment is recorded and has no closed successor, so that a start is quick.
fn create_small_store() -> (Workload, tempfile::TempDir) {
    let mut workload = Workload::new(5);
    workload.log.push((Command::RaiseCommandVersion(4), None));
    for payload_bytes in [5 << 20].into_iter().chain([100; 150]).chain([5 << 20]) {
        workload.accept_request(payload_bytes);
        workload.finish_request();
    }
    workload.prune_requests(1);
    let (directory, mut store) = workload.create_store(None);
    assert_eq!(list_records(&mut store).len(), 1);
    (workload, directory)
}

#[test]
fn damage_to_any_file_is_an_error_or_harmless_and_is_repaired() {
    let (workload, peer_directory) = create_small_store();
    let mut files = read_files(peer_directory.path());
    let peer = Store::open(peer_directory.path()).unwrap();
    let paths = Vec::from_iter(
        files
            .keys()
            .filter(|path| path.starts_with("segments") || path.starts_with("terms"))
            .cloned(),
    );
    assert_eq!(paths.len(), 3);
    for path in paths {
        let original = files.remove(&path).unwrap();
        for (index, content) in list_damaged_versions(&original).into_iter().enumerate() {
            let (label, directory) = (
                format!("{} version {index}", path.display()),
                write_files(&files),
            );
            if let Some(content) = content {
                fs::create_dir_all(directory.path().join(&path).parent().unwrap()).unwrap();
                fs::write(directory.path().join(&path), content).unwrap();
            }
            // A read that meets a damaged run ends the first start.
            let first_result = workload.compare_with(&Store::open(directory.path()).unwrap());
            let store = Store::open(directory.path()).unwrap();
            let (second_result, keys) = (workload.compare_with(&store), scrub_store(&store));
            let is_data = path.extension().unwrap() == "data";
            assert!(
                first_result.is_ok() || is_data || path.starts_with("terms"),
                "{label}"
            );
            assert!(second_result.is_ok() || is_data, "{label}");
            assert_eq!(keys.len(), usize::from(is_data), "{label}");
            for key in keys {
                let value = Scrubber::new(&peer).read_value(&key).unwrap().unwrap();
                assert!(
                    Scrubber::new(&store)
                        .repair_value(&key, value.slice(1..))
                        .is_err()
                );
                Scrubber::new(&store).repair_value(&key, value).unwrap();
            }
            assert!(scrub_store(&store).is_empty());
            workload.compare_with(&store).expect(&label);
        }
        files.insert(path, original);
    }
}

#[test]
fn store_that_cannot_know_its_ids_answers_nothing_until_a_peer_supplies_the_index() {
    let (mut workload, peer_directory) = create_small_store();
    let directory = write_files(&read_files(peer_directory.path()));
    for name in ["segments", "terms"] {
        fs::remove_dir_all(directory.path().join(name)).unwrap();
    }
    let mut store = reopen_store(Store::open(directory.path()).unwrap(), directory.path());
    let (reader, scrubber) = (store.get_reader(), Scrubber::new(&store));
    assert!(
        reader
            .describe_awaited_repair()
            .unwrap()
            .contains("segment 0")
    );
    for request in &workload.requests {
        assert!(reader.get_request(&request.header.id).is_err());
    }
    let peer = Scrubber::new(&Store::open(peer_directory.path()).unwrap());
    let [key] = &scrubber.list_awaited_keys()[..] else {
        panic!("expected one key");
    };
    (scrubber.repair_value(key, peer.read_value(key).unwrap().unwrap())).unwrap();
    (0..40).for_each(|_| workload.repeat_request());
    workload.catch_up(&mut store, 1, INCARNATION);
    assert_eq!(reader.describe_awaited_repair(), None);
    for key in scrub_store(&store) {
        (scrubber.repair_value(&key, peer.read_value(&key).unwrap().unwrap())).unwrap();
    }
    workload.compare_with(&store).unwrap();
}

#[test]
fn lost_data_file_stops_neither_a_joining_gateway_nor_a_repeated_request() {
    let (mut workload, source_directory) = create_small_store();
    list_files(&source_directory.path().join("segments"), "data")
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
    let (_directory, mut target) = open_store();
    transfer_snapshot(
        &mut Store::open(source_directory.path()).unwrap(),
        &mut target,
        usize::MAX,
    );
    (0..40).for_each(|_| workload.repeat_request());
    workload.catch_up(&mut target, 1, INCARNATION);
    assert!(workload.compare_with(&target).is_err());
    let maintenance = SegmentMaintenance::new(&target);
    assert_eq!(maintenance.list_damaged_keys().unwrap().len(), 1);
}

#[test]
fn scrub_rebuilds_a_damaged_run_without_a_restart() {
    let (workload, directory) = create_small_store();
    let path = list_files(&directory.path().join("terms"), "run")
        .pop_first()
        .unwrap();
    let mut content = fs::read(&path).unwrap();
    content[4100] ^= 1;
    fs::write(&path, content).unwrap();
    let store = Store::open(directory.path()).unwrap();
    assert!(scrub_store(&store).is_empty() && !path.exists());
    workload.compare_with(&store).unwrap();
}

#[test]
fn damaged_recent_requests_are_hidden_until_a_peer_that_has_recorded_them_supplies_them() {
    let mut workload = Workload::with_segments(20);
    let (directory, store) = workload.create_store(None);
    drop(store);
    let path = directory.path().join("generation-0/values/0000000000");
    fs::write(&path, vec![1; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    for _ in 0..50 {
        workload.accept_request(LARGE_PAYLOAD_BYTES);
        workload.finish_request();
    }
    let (_peer_directory, peer) = workload.create_store(None);
    let mut store = reopen_store(Store::open(directory.path()).unwrap(), directory.path());
    assert!(
        store
            .get_reader()
            .get_request(&workload.requests[1].header.id)
            .is_err()
    );
    let (scrubber, peer_values) = (Scrubber::new(&store), Scrubber::new(&peer));
    assert_eq!(scrubber.list_awaited_keys().len(), 3 * 20 - 1);
    for key in scrubber.list_awaited_keys() {
        scrubber
            .repair_value(&key, peer_values.read_value(&key).unwrap().unwrap())
            .unwrap();
    }
    workload.catch_up(&mut store, 10, INCARNATION);
    workload.compare_with(&store).unwrap();
}

/// Returns the path of the store's only run.
fn damage_run(directory: &Path) -> std::path::PathBuf {
    let paths = Vec::from_iter(list_files(&directory.join("terms"), "run"));
    assert_eq!(paths.len(), 1);
    let file = fs::File::options().write(true).open(&paths[0]).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 0).unwrap();
    paths[0].clone()
}

fn run_scrub(store: &Store) -> io::Result<()> {
    let maintenance = SegmentMaintenance::new(store);
    let mut cursor = maintenance.start_scrub(false)?;
    while maintenance.scrub_next(&mut cursor)?.is_some() {}
    Ok(())
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(120);
    while !condition() {
        assert!(std::time::Instant::now() < deadline, "timed out");
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

#[tokio::test]
async fn damaged_run_of_a_closed_segment_stops_the_store_and_loses_no_id() {
    let mut workload = Workload::with_segments(20);
    let (directory, mut store) = workload.create_store(None);
    wait_until(|| list_files(&directory.path().join("segments"), "index").len() == 1);
    assert!(list_records(&mut store).is_empty());
    damage_run(directory.path());
    let result = run_scrub(&store);

    // The store still applies commands until its process has exited.
    add_finished_requests(&mut workload, 40);
    (0..40).for_each(|_| workload.repeat_request());
    workload.catch_up(&mut store, 1, INCARNATION);
    assert!(!list_records(&mut store).is_empty());
    let error = result.unwrap_err();
    assert_eq!(store.wait_for_damage().await.to_string(), error.to_string());
    let store = reopen_store(store, directory.path());
    run_scrub(&store).unwrap();
    workload.compare_with(&store).unwrap();
}

#[test]
fn damaged_run_of_a_lost_segment_stays_until_that_is_repaired() {
    let (workload, peer_directory) = create_small_store();
    let directory = write_files(&read_files(peer_directory.path()));
    fs::remove_dir_all(directory.path().join("segments")).unwrap();
    let path = damage_run(directory.path());
    let store = Store::open(directory.path()).unwrap();
    assert!(run_scrub(&store).is_err() && path.exists());
    let id = &workload.requests[1].header.id;
    assert!(store.get_reader().get_request(id).is_err());

    let peer = Scrubber::new(&Store::open(peer_directory.path()).unwrap());
    for key in SegmentMaintenance::new(&store).list_damaged_keys().unwrap() {
        let value = peer.read_value(&key).unwrap().unwrap();
        Scrubber::new(&store).repair_value(&key, value).unwrap();
    }
    assert!(scrub_store(&store).is_empty() && !path.exists());
    workload.compare_with(&store).unwrap();
}

fn add_finished_requests(workload: &mut Workload, request_count: usize) {
    for _ in 0..request_count {
        workload.accept_request(LARGE_PAYLOAD_BYTES);
        workload.finish_request();
    }
}

fn remove_segment_files(directory: &Path, number: u64) {
    for entry in fs::read_dir(directory.join("segments")).unwrap() {
        let path = entry.unwrap().path();
        if (path.to_string_lossy()).contains(&format!("-{number:010}-")) {
            fs::remove_file(path).unwrap();
        }
    }
}

fn copy_value(source: &Store, target: &Scrubber, key: &[u8]) {
    let value = Scrubber::new(source).read_value(key).unwrap().unwrap();
    target.repair_value(key, value).unwrap();
}

#[test]
fn closed_segment_is_written_again_if_its_write_failed_or_its_files_are_gone() {
    let mut workload = Workload::with_segments(2);
    let (directory, mut store) = workload.create_store(None);
    let segments_path = directory.path().join("segments");
    fs::write(&segments_path, "no directory can be created here").unwrap();
    add_finished_requests(&mut workload, 18);
    workload.catch_up(&mut store, 10, INCARNATION);
    workload.compare_with(&store).unwrap();
    fs::remove_file(&segments_path).unwrap();

    add_finished_requests(&mut workload, 32);
    workload.catch_up(&mut store, 10, INCARNATION);
    wait_until(|| list_files(&segments_path, "index").len() == 3);
    remove_segment_files(directory.path(), 1);
    add_finished_requests(&mut workload, 16);
    workload.catch_up(&mut store, 10, INCARNATION);
    assert_eq!(list_records(&mut store).len(), 2);
    assert!(scrub_store(&store).is_empty());
    workload.compare_with(&store).unwrap();
}

#[test]
fn command_waits_for_a_lost_index_file_only_while_a_repair_can_come() {
    let (mut workload, peer_directory) = create_small_store();
    let directory = write_files(&read_files(peer_directory.path()));
    remove_segment_files(directory.path(), 0);
    let peer = Store::open(peer_directory.path()).unwrap();
    let repeated_request = workload.requests[1].clone();
    workload.submit_request(repeated_request);

    let mut store = Store::open(directory.path()).unwrap();
    let (scrubber, command) = (
        Scrubber::new(&store),
        workload.log.last().unwrap().0.clone(),
    );
    let guard = scrubber.enable_repairs();
    std::thread::scope(|scope| {
        let position = create_position(workload.log.len() - 1, INCARNATION);
        let apply = scope.spawn(|| store.apply_commands(vec![command], position));
        wait_until(|| !scrubber.list_awaited_keys().is_empty());
        drop(guard);
        assert!(apply.join().unwrap().is_err());
    });

    let (_guard, reader) = (scrubber.enable_repairs(), store.get_reader());
    std::thread::scope(|scope| {
        scope.spawn(|| workload.catch_up(&mut store, 1, INCARNATION));
        wait_until(|| !scrubber.list_awaited_keys().is_empty());
        assert!(
            reader
                .describe_awaited_repair()
                .unwrap()
                .contains("segment 0")
        );
        copy_value(&peer, &scrubber, &scrubber.list_awaited_keys()[0]);
    });
    assert_eq!(reader.describe_awaited_repair(), None);
}

#[test]
fn retention_is_limited_to_the_requests_before_a_lost_segment() {
    let mut workload = Workload::new(6);
    workload.log.push((Command::RaiseCommandVersion(4), None));
    add_finished_requests(&mut workload, 90);
    let [(directory, store), (_peer_directory, mut peer)] =
        [(); 2].map(|()| workload.create_store(None));
    remove_segment_files(directory.path(), 1);
    let reader = store.get_reader();
    assert_eq!(reader.get_deletable_end_sequence(), 0);
    assert!(reader.verify_deletable_requests(90).is_err());
    assert_eq!(reader.get_deletable_end_sequence(), 16);

    let key = list_records(&mut peer)[1].build_index_key();
    copy_value(&peer, &Scrubber::new(&store), &key);
    reader.verify_deletable_requests(90).unwrap();
    assert_eq!(reader.get_deletable_end_sequence(), 90);
}

#[test]
fn neither_retention_nor_the_move_passes_a_damaged_value_of_an_earlier_release() {
    let mut workload = Workload::new(7);
    workload.log.push((Command::RaiseCommandVersion(3), None));
    add_finished_requests(&mut workload, 3);
    workload.log.push((Command::RaiseCommandVersion(4), None));
    let (directory, store) = workload.create_store(None);
    let reader = store.get_reader();
    reader.verify_next_move(0).unwrap();
    overwrite_value(directory.path(), &workload.requests[1].header.id.0);
    assert!(reader.verify_next_move(0).is_err());
    assert!(reader.verify_deletable_requests(3).is_err());
    assert_eq!(reader.get_deletable_end_sequence(), 1);
}

#[test]
fn lost_segment_hides_no_request_of_one_that_overlaps_it() {
    // The first request finishes last, so its segment spans the sequences of an earlier one.
    let mut workload = Workload::with_segments(20);
    workload.pending.push(workload.requests[0].clone());
    workload.finish_request();
    workload.accept_request(10);
    let late_request = workload.pending.remove(0);
    add_finished_requests(&mut workload, 16);
    workload.pending.push(late_request.clone());
    workload.finish_request();
    add_finished_requests(&mut workload, 48);
    let (directory, store) = workload.create_store(None);
    drop(store);
    remove_segment_files(directory.path(), 1);
    let reader = Store::open(directory.path()).unwrap().get_reader();
    assert!(reader.get_request(&workload.requests[0].header.id).is_err());
    assert!(
        reader
            .get_request(&late_request.header.id)
            .unwrap()
            .is_some()
    );
}

#[test]
fn peer_proves_only_the_deletions_that_it_has_applied_and_an_outdated_state_is_replaced() {
    let (mut workload, directory) = create_small_store();
    let (_peer_directory, mut peer) = workload.create_store(None);
    let key = list_records(&mut peer)[0].build_index_key();
    let is_deleted = |store: &Store| {
        let query = frostproof_store::ValueQuery::Deletion(&key).build_key();
        Scrubber::new(store).read_value(&query).unwrap().is_some()
    };
    assert!(!is_deleted(&peer) && !is_deleted(&open_store().1));
    workload.prune_requests(u64::MAX);
    workload.catch_up(&mut peer, 10, INCARNATION);
    assert!(is_deleted(&peer));

    remove_segment_files(directory.path(), 0);
    let mut store = Store::open(directory.path()).unwrap();
    transfer_snapshot(&mut peer, &mut store, usize::MAX);
    workload
        .compare_with(&reopen_store(store, directory.path()))
        .unwrap();
}

/// Overwrites the first record of the value log that contains `pattern` at its start, and its checksum.
fn overwrite_value(directory: &Path, pattern: &[u8]) {
    let path = directory.join("generation-0/values/0000000000");
    let mut content = fs::read(&path).unwrap();
    let offset = (content
        .windows(pattern.len())
        .position(|bytes| bytes == pattern))
    .unwrap();
    content[offset - 4..offset + pattern.len()].fill(0);
    fs::write(path, content).unwrap();
}

#[test]
fn running_store_repairs_a_recent_request_from_memory() {
    let workload = Workload::with_segments(3);
    let (directory, store) = workload.create_store(None);
    overwrite_value(directory.path(), &workload.requests[1].header.id.0);
    let scrubber = Scrubber::new(&store);
    let keys = scrubber.verify_values(0).unwrap().unwrap().damaged_keys;
    assert!(keys.len() == 1 && scrubber.repair_locally(&keys[0]).unwrap());
    drop(scrubber);
    workload
        .compare_with(&reopen_store(store, directory.path()))
        .unwrap();
}

/// Searches the entries of `workload` from `first_index` on, and returns how many values stay damaged.
fn repair_from_log(store: &Store, workload: &Workload, first_index: u64) -> usize {
    let read_entries = |index: u64| {
        let entries = (0..)
            .zip(&workload.log)
            .skip(index.max(first_index) as usize)
            .take(7);
        Ok(entries
            .map(|(index, (command, _))| (index, vec![command.encode()]))
            .collect())
    };
    let scrubber = Scrubber::new(store);
    (scrubber.repair_from_log(&scrubber.list_awaited_keys(), read_entries)).unwrap();
    scrubber.list_awaited_keys().len()
}

fn create_small_requests(request_count: usize) -> Workload {
    let mut workload = Workload::new(8);
    workload.log.push((Command::RaiseCommandVersion(4), None));
    for _ in 0..request_count {
        workload.accept_request(20);
        workload.finish_request();
    }
    workload
}

#[test]
fn log_repairs_recent_requests_whose_records_are_all_overwritten() {
    let mut workload = create_small_requests(30);
    let (directory, store) = workload.create_store(None);
    drop(store);
    let path = directory.path().join("generation-0/values/0000000000");
    fs::write(&path, vec![0; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    assert!(
        store
            .get_reader()
            .may_contain_request(&workload.requests[0].header.id)
    );
    // Entries that the store has not applied are no candidates.
    add_finished_requests(&mut workload, 1);
    assert_eq!(
        repair_from_log(&store, &workload, 1),
        90,
        "a purged log proves no first request"
    );
    assert_eq!(repair_from_log(&store, &workload, 0), 0);
    workload.catch_up(&mut store, 1, INCARNATION);
    workload.compare_with(&store).unwrap();
}

#[test]
fn log_yields_no_value_of_a_command_that_took_no_effect() {
    let mut workload = create_small_requests(2);
    workload.accept_request(20);
    let (request, accept_index) = (workload.requests[2].clone(), workload.log.len() as u64 - 1);
    // Each has the length of the value that was stored.
    workload.submit_request(create_request(&request.header.group, "2", &[9; 20]));
    let outcomes = [1, 2].map(|byte| create_finish(&request, byte));
    workload.push_command(outcomes[0].clone());
    workload.push_command(outcomes[1].clone());
    workload.accept_request(20);
    let Command::Finish { outcome, .. } = &outcomes[0] else {
        panic!("expected a Finish");
    };
    for pattern in [
        request.header.id.0.to_vec(),
        borsh::to_vec(outcome).unwrap(),
    ] {
        let (directory, store) = workload.create_store(None);
        drop(store);
        let files = read_files(directory.path());
        overwrite_value(directory.path(), &pattern);
        let store = Store::open(directory.path()).unwrap();
        for first_index in [0, accept_index + 1, accept_index + 3] {
            assert_eq!(
                repair_from_log(&store, &workload, first_index),
                1,
                "{first_index}"
            );
        }

        // With one flipped bit, the checksum tells the two apart.
        let (mut files, path) = (files, Path::new("generation-0/values/0000000000"));
        let content = files.get_mut(path).unwrap();
        let offset = content
            .windows(pattern.len())
            .position(|bytes| bytes == pattern);
        content[offset.unwrap()] ^= 1;
        let directory = write_files(&files);
        let store = Store::open(directory.path()).unwrap();
        assert_eq!(repair_from_log(&store, &workload, 0), 0);
        workload
            .compare_with(&reopen_store(store, directory.path()))
            .unwrap();
    }
}

#[test]
fn listing_passes_a_segment_only_once_no_gateway_has_it_and_names_its_requests() {
    let mut workload = Workload::new(6);
    workload.log.push((Command::RaiseCommandVersion(4), None));
    add_finished_requests(&mut workload, 90);
    let (directory, mut store) = workload.create_store(None);
    let record = list_records(&mut store).swap_remove(1);
    drop(store);
    let since_zero = RequestFilter {
        accepted_unix_ms: Some(0..u64::MAX),
        ..Default::default()
    };
    let expected = list_all(
        &workload.reference.get_reader(),
        &since_zero,
        &TokenScope::AllGroups,
    )
    .unwrap();
    let (expected_lost, expected_items): (Vec<_>, Vec<_>) =
        (expected.into_iter()).partition(|status| (16..32).contains(&status.sequence));
    for extension in ["data", "index"] {
        fs::remove_file(
            directory
                .path()
                .join(format!("segments/{}.{extension}", record.get_name())),
        )
        .unwrap();
        let reader = Store::open(directory.path()).unwrap().get_reader();
        assert!(list_all(&reader, &since_zero, &TokenScope::AllGroups).is_err());
        reader.set_lost_segments(&[record.build_data_key()], false);
        let (mut items, mut lost_ids, mut cursor) = (Vec::new(), Vec::new(), Some(u64::MAX));
        while cursor.is_some() {
            let page = reader
                .list_requests(&since_zero, cursor, 7, &TokenScope::AllGroups)
                .unwrap();
            items.extend(page.items);
            lost_ids.extend(page.lost_items.iter().map(|lost| Some(lost.as_ref()?.id)));
            cursor = page.next_cursor;
        }
        let get_id = |status: &RequestStatus| (extension == "data").then_some(status.header.id);
        assert_eq!(lost_ids, Vec::from_iter(expected_lost.iter().map(get_id)));
        assert_eq!(items, expected_items);
    }
}

#[test]
#[should_panic(expected = "known issue: retention cannot pass a lost segment")]
fn known_issue_k55_retention_deletes_nothing_after_a_segment_that_is_lost_for_good() {
    let mut workload = Workload::new(6);
    workload
        .log
        .push((Command::RaiseCommandVersion(COMMAND_VERSION), None));
    add_finished_requests(&mut workload, 90);
    let (directory, store) = workload.create_store(None);
    remove_segment_files(directory.path(), 1);
    let reader = store.get_reader();
    let _ = reader.verify_deletable_requests(90);
    assert_ne!(reader.get_deletable_end_sequence(), 0);
    assert_eq!(
        reader.get_deletable_end_sequence(),
        90,
        "known issue: retention cannot pass a lost segment"
    );
}

#[test]
#[should_panic(expected = "known issue: one damaged request keeps the store from answering")]
fn known_issue_k56_damaged_recent_request_that_the_log_lacks_stops_a_sole_store() {
    let workload = create_small_requests(3);
    let (directory, store) = workload.create_store(None);
    drop(store);
    overwrite_value(directory.path(), &workload.requests[0].header.id.0);
    let store = Store::open(directory.path()).unwrap();
    assert_ne!(
        repair_from_log(&store, &workload, workload.log.len() as u64),
        0
    );
    assert_eq!(
        store.get_reader().describe_awaited_repair(),
        None,
        "known issue: one damaged request keeps the store from answering"
    );
}
