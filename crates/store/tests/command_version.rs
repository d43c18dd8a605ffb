//! The command version across restarts and snapshots.

use frostproof_replication::{AppliedPosition, SnapshotSink, SnapshotSource, StateMachine};
use frostproof_store::{COMMAND_VERSION, Command, Response, Store};

fn raise_version(store: &mut Store, index: u64, version: u32) -> std::io::Result<Response> {
    let position = AppliedPosition {
        index,
        metadata: Vec::new(),
    };
    Ok(store.apply_commands(vec![Command::RaiseCommandVersion(version)], position)?[0])
}

fn write_snapshot(store: &mut Store) -> Vec<u8> {
    let mut stream = Vec::new();
    store
        .create_snapshot()
        .unwrap()
        .write_to(&mut stream)
        .unwrap();
    stream
}

#[test]
fn version_only_increases_and_survives_a_restart_and_a_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = |name| Store::open(&directory.path().join(name)).unwrap();
    let mut store = open_store("first");
    assert_eq!(
        raise_version(&mut store, 0, 1).unwrap(),
        Response::Unchanged
    );
    assert!(write_snapshot(&mut store).starts_with(b"frostproof-snapshot-v1\n"));
    assert_eq!(raise_version(&mut store, 1, 2).unwrap(), Response::Applied);
    assert_eq!(
        raise_version(&mut store, 2, 1).unwrap(),
        Response::Unchanged
    );
    let error = raise_version(&mut store, 3, COMMAND_VERSION + 1).unwrap_err();
    assert!(error.to_string().contains("upgrade it"), "{error}");
    drop(store);

    let stream = write_snapshot(&mut open_store("first"));
    assert!(stream.starts_with(b"frostproof-snapshot-v2\n"));
    let mut copy = open_store("second");
    assert_eq!(copy.get_reader().get_command_version(), 1);
    let mut sink = copy.create_snapshot_sink().unwrap();
    sink.read_from(&mut &stream[..]).unwrap();
    copy.install_snapshot(sink).unwrap();
    assert_eq!(copy.get_reader().get_command_version(), 2);
}

#[test]
fn only_a_tick_needs_no_witness() {
    let tick = Command::Tick {
        expected_running_ms: u64::MAX,
        elapsed_ms: 1000,
        unix_ms: u64::MAX,
    };
    assert!(!Store::needs_witness(&tick.encode()));
    assert!(Store::needs_witness(
        &Command::RaiseCommandVersion(4).encode()
    ));
}

/// Each earlier release decides by the stored version whether it may open the data directory.
#[test]
fn raise_is_visible_only_once_it_is_durable() {
    for version in 2..=COMMAND_VERSION {
        let directory = tempfile::tempdir().unwrap();
        let mut store = Store::open(directory.path()).unwrap();
        raise_version(&mut store, 0, version - 1).unwrap();
        // Without this directory, a sync of the index fails.
        let tables = "generation-0/index/keyspaces/1/tables";
        std::fs::remove_dir_all(directory.path().join(tables)).unwrap();
        raise_version(&mut store, 1, version - 1).unwrap();
        assert!(raise_version(&mut store, 2, version).is_err(), "{version}");
        assert_eq!(store.get_reader().get_command_version(), version - 1);
    }
}
