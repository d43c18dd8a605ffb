//! Notices that files were written, replaced or deleted, by polling their metadata.
//!
//! A wake-up costs far more than a poll, so the event loop polls when it is awake anyway, and needs
//! its timer only when it is idle.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::sync::Notify;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// With the reload, a change takes effect within a second.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(900);
/// While a change is expected, the interval is this fraction of the time for which it has been.
const EXPECTED_CHANGE_DIVISOR: u32 = 32;
const MIN_EXPECTED_CHANGE_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct FileWatch {
    files: Vec<(PathBuf, Option<FileVersion>)>,
    polled_at: Duration,
    change_expected_at: Option<Duration>,
    changed: Arc<Notify>,
}

/// The modification time would not do: `cp -p` sets it, and two writes can share it.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: u64,
    size_bytes: u64,
    change_time: (i64, i64),
}

impl FileWatch {
    /// `changed` is notified of each change after this call.
    pub fn new(paths: impl IntoIterator<Item = PathBuf>, changed: Arc<Notify>) -> Self {
        let files = paths
            .into_iter()
            .map(|path| (path.clone(), get_version(&path)));
        Self {
            files: files.collect(),
            polled_at: Duration::ZERO,
            change_expected_at: None,
            changed,
        }
    }

    /// With a time, the polls are frequent from then on, and slow down to the usual pace.
    pub fn set_change_expected_at(&mut self, time: Option<Duration>) {
        self.change_expected_at = time;
    }

    /// Returns the time by which it must be called again.
    pub fn poll_files(&mut self, now: Duration) -> Duration {
        let limit_interval = |interval: Duration, polled_at: Duration| {
            self.change_expected_at.map_or(interval, |time| {
                (polled_at.saturating_sub(time) / EXPECTED_CHANGE_DIVISOR)
                    .clamp(MIN_EXPECTED_CHANGE_INTERVAL, interval)
            })
        };
        if now >= self.polled_at + limit_interval(MIN_POLL_INTERVAL, self.polled_at) {
            self.polled_at = now;
            for (path, version) in &mut self.files {
                let previous = std::mem::replace(version, get_version(path));
                if *version != previous {
                    self.changed.notify_one();
                }
            }
        }
        self.polled_at + limit_interval(MAX_POLL_INTERVAL, self.polled_at)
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
