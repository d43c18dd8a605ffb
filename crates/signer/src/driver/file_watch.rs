//! Notices that a file was replaced, by polling its modification time.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use tokio::time::{Instant, sleep_until};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct FileWatch {
    path: PathBuf,
    modified_at: Option<SystemTime>,
    next_poll_at: Instant,
}

impl FileWatch {
    pub fn new(path: PathBuf) -> Self {
        Self {
            modified_at: get_modification_time(&path),
            next_poll_at: Instant::now(),
            path,
        }
    }

    /// Returns once the file has changed since the last return. Cancel-safe.
    pub async fn wait_for_change(&mut self) {
        let previous = self.modified_at;
        while self.modified_at == previous {
            sleep_until(self.next_poll_at).await;
            self.next_poll_at = Instant::now() + POLL_INTERVAL;
            self.modified_at = get_modification_time(&self.path);
        }
    }
}

fn get_modification_time(path: &Path) -> Option<SystemTime> {
    path.metadata()
        .and_then(|metadata| metadata.modified())
        .ok()
}
