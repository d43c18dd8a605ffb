//! The directories in which a backup or a restore keeps payloads until it is complete.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use tempfile::{NamedTempFile, TempDir};

const NAME_PREFIX: &str = ".frostproof-staging-";
/// On NFS, a directory itself cannot be locked exclusively.
const LOCK_FILE_NAME: &str = "lock";

/// Only its owner can enter it, and dropping it removes it.
pub(super) struct StagingDirectory {
    /// Tells a directory that is in use from one that a killed process has left. Declared first,
    /// because NFS cannot remove a directory with an open file.
    _lock: File,
    directory: TempDir,
}

impl StagingDirectory {
    pub(super) fn create_in(parent: &Path) -> io::Result<Self> {
        remove_abandoned_directories(parent)?;
        let directory = tempfile::Builder::new()
            .prefix(NAME_PREFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        // Locked before it gets its name, so that no other process removes the directory.
        let lock = NamedTempFile::new_in(&directory)?;
        lock.as_file().lock()?;
        let lock = lock.persist(directory.path().join(LOCK_FILE_NAME))?;
        Ok(Self {
            directory,
            _lock: lock,
        })
    }

    pub(super) fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

pub(super) fn remove_abandoned_directories(parent: &Path) -> io::Result<()> {
    for entry in fs::read_dir(parent)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(NAME_PREFIX)
            && entry.file_type()?.is_dir()
        {
            // It fails for a directory that is in use, or is another user's.
            let _ = remove_unlocked_directory(&entry.path());
        }
    }
    Ok(())
}

fn remove_unlocked_directory(path: &Path) -> io::Result<()> {
    let lock = File::options()
        .read(true)
        .write(true)
        .open(path.join(LOCK_FILE_NAME))?;
    lock.try_lock()?;
    drop(lock);
    fs::remove_dir_all(path)
}
