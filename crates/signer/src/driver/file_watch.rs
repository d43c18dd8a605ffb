//! Notices that a file was written, replaced or deleted, by polling its metadata.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::time::{Instant, sleep_until};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct FileWatch {
    path: PathBuf,
    version: Option<FileVersion>,
    next_poll_at: Instant,
}

/// The modification time would not do: `cp -p` sets it, and two writes can share it.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: u64,
    size_bytes: u64,
    change_time: (i64, i64),
}

impl FileWatch {
    pub fn new(path: PathBuf) -> Self {
        Self {
            version: get_version(&path),
            next_poll_at: Instant::now(),
            path,
        }
    }

    /// Returns once the file has changed since the last return. Cancel-safe.
    pub async fn wait_for_change(&mut self) {
        let previous = self.version;
        while self.version == previous {
            sleep_until(self.next_poll_at).await;
            self.next_poll_at = Instant::now() + POLL_INTERVAL;
            self.version = get_version(&self.path);
        }
    }
}

fn get_version(path: &Path) -> Option<FileVersion> {
    let metadata = path.metadata().ok()?;
    Some(FileVersion {
        inode: metadata.ino(),
        size_bytes: metadata.len(),
        change_time: (metadata.ctime(), metadata.ctime_nsec()),
    })
}
