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
    for _ in 0..40 {
        workload.accept_request(LARGE_PAYLOAD_BYTES);
        workload.finish_request();
    }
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
