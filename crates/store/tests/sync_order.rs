//! The order of syncs, which only a power loss would otherwise show. This program replaces `fsync`.
#![cfg(target_os = "linux")]

use std::{ffi::c_int, fs, path::PathBuf, sync::Mutex};

use frostproof_store::Store;

/// Each synced path, and whether it held `generation-0` and `CURRENT` at that time.
static SYNCS: Mutex<Vec<(PathBuf, [bool; 2])>> = Mutex::new(Vec::new());

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
    let entries = ["generation-0", "CURRENT"].map(|name| path.join(name).exists());
    SYNCS.lock().unwrap().push((path, entries));
    0
}

#[test]
fn generation_is_durable_before_current_names_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    drop(Store::open(&path).unwrap());
    let syncs = SYNCS.lock().unwrap();
    for entries in [[true, false], [true, true]] {
        assert!(syncs.contains(&(path.clone(), entries)), "{syncs:?}");
    }
}
