//! Where the replica keeps its restart marker.

use std::{
    env, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use frostproof_protocol::{Hash, PublicKey};

/// systemd sets it to the unit's `RuntimeDirectory`.
const DIRECTORY_VARIABLE: &str = "RUNTIME_DIRECTORY";
const DEFAULT_DIRECTORY: &str = "/dev/shm";
/// From `linux/magic.h`.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Fails unless the directory is in memory. On a disk, the marker could go back with the log, and could block its writes.
pub fn locate_marker_file(data_dir: &Path, key: &PublicKey) -> io::Result<PathBuf> {
    let variable = env::var_os(DIRECTORY_VARIABLE).filter(|value| !value.is_empty());
    let directory = (variable.and_then(|value| env::split_paths(&value).next()))
        .unwrap_or_else(|| DEFAULT_DIRECTORY.into());
    let describe = |cause: &dyn std::fmt::Display| {
        io::Error::other(format!(
            "{}: {cause}; set {DIRECTORY_VARIABLE} to a tmpfs",
            directory.display()
        ))
    };
    if rustix::fs::statfs(&directory)
        .map_err(|error| describe(&error))?
        .f_type
        != TMPFS_MAGIC
    {
        return Err(describe(&"it is not in memory"));
    }
    let owner = [&key.0, data_dir.canonicalize()?.as_os_str().as_bytes()].concat();
    Ok(directory.join(format!("frostproof-{}.marker", Hash::digest(&owner))))
}
