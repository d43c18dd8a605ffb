//! The directories in which a backup or a restore keeps payloads until it is complete.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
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
    is_kept: bool,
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
            is_kept: false,
        })
    }

    pub(super) fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// Leaves the directory as a killed process does.
    pub(super) fn keep(mut self) {
        self.is_kept = true;
        self.directory.disable_cleanup(true);
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        if !self.is_kept {
            // `directory` then removes the rest.
            let _ = remove_contents(self.get_path());
        }
    }
}

pub(super) fn list_staging_directories(parent: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(parent)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(NAME_PREFIX)
            && entry.file_type()?.is_dir()
        {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

pub(super) fn remove_abandoned_directories(parent: &Path) -> io::Result<()> {
    for path in list_staging_directories(parent)? {
        // It fails for a directory that is in use, or is another user's.
        let _ = remove_unlocked_directory(&path);
    }
    Ok(())
}

/// Keeps the lock file, without which no later process would finish an interrupted removal.
fn remove_contents(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if entry.file_name() != LOCK_FILE_NAME {
            fs::remove_file(entry.path())?;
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
    remove_contents(path)?;
    drop(lock);
    fs::remove_dir_all(path)
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// A process that is killed during the removal leaves what the observer sees.
    fn assert_lock_file_is_removed_last(path: &Path, remove: impl FnOnce() + Send) {
        let create_files = |prefix: &str| {
            (0..500).for_each(|index| fs::write(path.join(format!("{prefix}{index}")), "").unwrap())
        };
        // A file system may list entries by age.
        let [lock_path, moved_path] = [LOCK_FILE_NAME, "moved"].map(|name| path.join(name));
        create_files("earlier-");
        fs::rename(&lock_path, &moved_path).unwrap();
        fs::rename(&moved_path, &lock_path).unwrap();
        create_files("later-");
        thread::scope(|scope| {
            let removal = scope.spawn(remove);
            while lock_path.exists() && !removal.is_finished() {}
            assert_eq!(
                fs::read_dir(path).into_iter().flatten().flatten().count(),
                0
            );
        });
    }

    #[test]
    fn directory_keeps_its_lock_file_until_it_is_empty() {
        let parent = TempDir::new().unwrap();
        let staging = StagingDirectory::create_in(parent.path()).unwrap();
        let path = staging.get_path().to_owned();
        assert_lock_file_is_removed_last(&path, || drop(staging));

        fs::create_dir(&path).unwrap();
        fs::write(path.join(LOCK_FILE_NAME), "").unwrap();
        assert_lock_file_is_removed_last(&path, || {
            remove_abandoned_directories(parent.path()).unwrap()
        });
        assert!(!path.exists());
    }
}
