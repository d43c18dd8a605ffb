//! Exclusive use of a data directory.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use rustix::fs::{Advice, fadvise, syncfs};

/// A directory with more entries gets one sync of its file system in place of an fsync of each. That also
/// waits for other programs' writes, so it is not used for a few files.
const MAX_FSYNC_COUNT: usize = 64;

/// The kernel releases the lock when this is dropped or the process ends, so nothing needs to be
/// cleaned up after SIGKILL.
#[derive(Debug)]
#[must_use = "dropping the lock releases it"]
pub struct DataDirectoryLock {
    directory: File,
}

impl Drop for DataDirectoryLock {
    /// Closing is not enough: a child that another thread is spawning holds a copy of the
    /// descriptor, and with it the lock, until it calls `exec`.
    fn drop(&mut self) {
        let _ = self.directory.unlock();
    }
}

/// Creates `path` with mode 0700 if it is missing, and locks the directory itself: no file is
/// written, so this also works on a full disk.
///
/// It then fsyncs the contents. A node fsyncs only what it writes, so files that were just restored
/// from a backup would otherwise be lost in a power loss, after the node has come to rely on them.
///
/// It also evicts them from the page cache. After a failed fsync, Linux keeps the unwritten pages
/// readable and marks them clean, so a restarted node would build on data that the disk lacks.
pub fn lock_data_directory(path: &Path) -> io::Result<DataDirectoryLock> {
    lock_data_directory_with(path, None)
}

/// Like [`lock_data_directory`], with one sync of the file system in place of an fsync of each file in
/// `history_directory`, whose number grows without a bound. Each of those must get its name only after a
/// successful fsync and never change, so that none needs the eviction.
pub fn lock_data_directory_with(
    path: &Path,
    history_directory: Option<&Path>,
) -> io::Result<DataDirectoryLock> {
    let lock = || {
        create_directory(path)?;
        let directory = File::open(path)?;
        match directory.try_lock() {
            Ok(()) => Ok(DataDirectoryLock { directory }),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                "another process is using it",
            )),
            Err(TryLockError::Error(error)) => Err(error),
        }
    };
    let lock = lock().map_err(|error| describe_error("lock data directory", path, error))?;
    sync_tree(path, history_directory, false)?;
    Ok(lock)
}

/// Creates `path` and its missing ancestors with mode 0700, so that they survive a power loss.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// With `is_synced`, it only evicts the pages.
fn sync_tree(path: &Path, history_directory: Option<&Path>, is_synced: bool) -> io::Result<()> {
    let sync = || {
        let (file, mut children) = (File::open(path)?, Vec::new());
        let result = if Some(path) == history_directory {
            syncfs(&file).map_err(io::Error::from)
        } else {
            if path.is_dir() {
                for entry in fs::read_dir(path)? {
                    children.push(entry?.path());
                }
            }
            let evict_pages = || Ok(fadvise(&file, 0, None, Advice::DontNeed)?);
            let result = match (is_synced, children.len() > MAX_FSYNC_COUNT) {
                (true, _) => Ok(()),
                (false, true) => syncfs(&file).map_err(io::Error::from),
                (false, false) => file.sync_all(),
            };
            result.and(evict_pages())
        };
        match result {
            // A signer or coordinator must start on a full disk, and a gateway stops at its first write.
            Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error),
            _ => Ok(children),
        }
    };
    let children = match sync() {
        // Not the node's own data, such as `lost+found`.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Vec::new(),
        result => result.map_err(|error| describe_error("fsync", path, error))?,
    };
    (children.iter())
        .filter(|child| child.is_dir() || child.is_file())
        .try_for_each(|child| {
            // A subdirectory may be another file system.
            let is_synced = children.len() > MAX_FSYNC_COUNT && child.is_file();
            sync_tree(child, history_directory, is_synced)
        })
}

fn describe_error(action: &str, path: &Path, error: io::Error) -> io::Error {
    let message = format!("cannot {action} {}: {error}", path.display());
    io::Error::new(error.kind(), message)
}

/// Returns the space that an unprivileged process can use on the file system of `directory`.
pub fn get_free_disk_bytes(directory: &Path) -> std::io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs a temporary directory on ext4 or XFS"]
    fn lock_evicts_the_files_from_the_page_cache() {
        let get_disk_read_bytes = || -> usize {
            let text = fs::read_to_string("/proc/thread-self/io").unwrap();
            let value = text
                .lines()
                .find_map(|line| line.strip_prefix("read_bytes: "));
            value.unwrap().parse().unwrap()
        };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        fs::write(&path, [1; 1 << 16]).unwrap();
        let _lock = lock_data_directory(directory.path()).unwrap();
        let initial_bytes = get_disk_read_bytes();
        let content = fs::read(&path).unwrap();
        assert!(get_disk_read_bytes() >= initial_bytes + content.len());
    }

    #[test]
    fn lock_syncs_no_single_file_of_the_history() {
        let directory = tempfile::tempdir().unwrap();
        let history_directory = directory.path().join("history");
        fs::create_dir(&history_directory).unwrap();
        // Its fsync fails.
        std::os::unix::fs::symlink("/proc/version", history_directory.join("file")).unwrap();
        assert!(lock_data_directory(directory.path()).is_err());
        drop(lock_data_directory_with(directory.path(), Some(&history_directory)).unwrap());
    }

    #[test]
    fn lock_syncs_no_single_file_of_a_large_directory() {
        let directory = tempfile::tempdir().unwrap();
        // Its fsync fails.
        std::os::unix::fs::symlink("/proc/version", directory.path().join("file")).unwrap();
        assert!(lock_data_directory(directory.path()).is_err());
        for index in 0..MAX_FSYNC_COUNT {
            fs::write(directory.path().join(index.to_string()), []).unwrap();
        }
        drop(lock_data_directory(directory.path()).unwrap());
    }

    #[test]
    fn drop_releases_the_lock_while_a_copy_of_the_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let lock = lock_data_directory(directory.path()).unwrap();
        let _inherited_copy = lock.directory.try_clone().unwrap();
        drop(lock);
        drop(lock_data_directory(directory.path()).unwrap());
    }
}
