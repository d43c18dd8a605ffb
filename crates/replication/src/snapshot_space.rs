//! Remembers that a snapshot did not fit on the disk. Its size is not known in advance, and
//! removing the partial copy frees the space again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::CallError;
use crate::storage::Storage;

/// More than the usual variation of the free space.
const MIN_GROWTH_BYTES: u64 = 16 << 20;
/// Retention may have made the state smaller by then.
const RETRY_DELAY: Duration = Duration::from_secs(600);

/// The free bytes that did not suffice, and when.
#[derive(Default)]
pub(crate) struct SnapshotSpace(Mutex<Option<(u64, Instant)>>);

impl SnapshotSpace {
    pub fn record_shortage(&self, free_bytes: u64, now: Instant) {
        *self.0.lock() = Some((free_bytes, now));
    }

    /// Fails while another download would end like the last.
    pub fn check_shortage(&self, free_bytes: u64, now: Instant) -> Result<(), CallError> {
        let mut shortage = self.0.lock();
        shortage.take_if(|(bytes, time)| {
            free_bytes >= *bytes + MIN_GROWTH_BYTES || now >= *time + RETRY_DELAY
        });
        shortage.map_or(Ok(()), |(bytes, _)| {
            Err(CallError::Rejected(format!(
                "a snapshot and the disk's reserve need more than {bytes} free bytes"
            )))
        })
    }
}

/// Why a replica downloads a snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DownloadPurpose {
    /// The peers have purged the entries that its log lacks, so it stores none until the download ends.
    CatchUp,
    /// The boot gate replaces an outdated state. If that fails, the replica takes part with its log.
    Replacement,
    /// Shows that a replacement would succeed, while the replica takes part and `apply` is blocked.
    Trial,
}

/// The disk, as all steps of one download see it. So a shortage in any of them is remembered.
pub(crate) struct DownloadSpace<'a> {
    pub storage: &'a Storage,
    pub purpose: DownloadPurpose,
    is_exhausted: AtomicBool,
}

impl<'a> DownloadSpace<'a> {
    pub fn new(storage: &'a Storage, purpose: DownloadPurpose) -> Self {
        Self {
            storage,
            purpose,
            is_exhausted: AtomicBool::new(false),
        }
    }

    /// Keeps failing after the first shortage.
    pub fn check_free_space(&self) -> Result<(), CallError> {
        if self.is_exhausted() || self.storage.check_free_space().is_err() {
            self.mark_exhausted();
            let cause = "the disk has no room for the snapshot above its reserve";
            return Err(CallError::Rejected(cause.to_owned()));
        }
        Ok(())
    }

    /// Parts outlast a failed download. So a replica that can go on with its log copies none unless all
    /// fit, and leave room for the log.
    pub fn check_part_space(&self, missing_bytes: u64) -> Result<(), CallError> {
        let room_bytes = self.storage.get_part_room_bytes();
        if self.purpose == DownloadPurpose::CatchUp || missing_bytes <= room_bytes {
            return Ok(());
        }
        self.mark_exhausted();
        Err(CallError::Rejected(format!(
            "the snapshot needs {} more free bytes on the disk",
            missing_bytes - room_bytes
        )))
    }

    pub fn mark_exhausted(&self) {
        self.is_exhausted.store(true, Ordering::Relaxed);
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn download_is_repeated_only_with_more_space_or_after_a_delay() {
        let (space, now, free_bytes) = (SnapshotSpace::default(), Instant::now(), 1 << 30);
        for (growth_bytes, delay) in [(MIN_GROWTH_BYTES, Duration::ZERO), (0, RETRY_DELAY)] {
            assert!(space.check_shortage(free_bytes, now).is_ok());
            space.record_shortage(free_bytes, now);
            assert!(
                (space.check_shortage(free_bytes + growth_bytes / 2, now + delay / 2)).is_err()
            );
            assert!((space.check_shortage(free_bytes + growth_bytes, now + delay)).is_ok());
        }
    }
}
