//! Bounds the size of the log.

use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::Instant;

use crate::Error;
use crate::applier::Raft;
use crate::config::{ReplicaConfig, ReplicaSettings};
use crate::entry_digest::store_digests;
use crate::error::CallError;
use crate::storage::Storage;
use crate::types::{LogId, get_next_index};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// openraft loads all entries that wait to be applied into memory at once.
pub(crate) const MAX_APPLY_BACKLOG_BYTES: u64 = 128 << 20;

/// Returns only on failure.
pub(crate) async fn compact_log(
    config: &ReplicaConfig,
    storage: &Storage,
    raft: &OnceLock<Raft>,
) -> Error {
    let mut next_digest_index = 0;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = storage.log.maintain_segments().await {
            return Error::Io(format!(
                "cannot prepare a log segment in {}: {error}",
                config.data_dir.display()
            ));
        }
        if let Some(raft) = raft.get() {
            request_purge(&config.settings, storage, raft, &mut next_digest_index).await;
        }
    }
}

/// Takes the next step towards a purge: first an fsync of the applied state, then the purge.
async fn request_purge(
    settings: &ReplicaSettings,
    storage: &Storage,
    raft: &Raft,
    next_digest_index: &mut u64,
) {
    let (applied_end, persisted_end, replicated_end) = {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let matched = metrics
            .replication
            .iter()
            .flat_map(|matched| matched.values());
        let replicated_end = matched
            .map(|log_id| log_id.next_index())
            .min()
            .unwrap_or(u64::MAX);
        (
            metrics.last_applied.next_index(),
            metrics.snapshot.next_index(),
            replicated_end,
        )
    };
    let purge_end = {
        let index = storage.log.lock_index();
        let peer_end = replicated_end.max(index.find_suffix_start(settings.max_log_bytes));
        let pinned_index = storage.log_pins.find_pinned_index(
            |first_index| index.get_suffix_bytes(first_index),
            || storage.get_spare_bytes(),
            Instant::now(),
        );
        let purge_end = index
            .find_suffix_start(settings.retained_log_bytes)
            .min(peer_end)
            .min(pinned_index.unwrap_or(u64::MAX))
            .min(applied_end);
        if index.get_prefix_bytes(purge_end) < settings.segment_bytes {
            return;
        }
        purge_end
    };
    // Both calls fail only when Raft has stopped, which `FailoverDriver` reports with its cause.
    if persisted_end < purge_end {
        let _ = raft.trigger().snapshot().await;
    }
    if let Some(last_index) = purge_end.min(persisted_end).checked_sub(1) {
        // A full disk needs the purge.
        if let Err(error) = store_digests(storage, next_digest_index, last_index + 1).await {
            tracing::error!(%error, "cannot store the digests of the purged entries");
        }
        let _ = raft.trigger().purge_log(last_index).await;
        (storage.purge_end_index).fetch_max(last_index + 1, Ordering::Relaxed);
    }
}

/// Only applied entries can be purged, so a follower takes no more while it has too many to apply.
/// Entries after `committed` do not count, since their commit may need further entries.
pub(crate) fn check_apply_backlog(
    storage: &Storage,
    max_log_bytes: u64,
    committed: Option<LogId>,
) -> Result<(), CallError> {
    let applied = storage.applier.get_applied_log_id();
    let index = storage.log.lock_index();
    let [applied_bytes, committed_bytes] =
        [applied, committed].map(|log_id| index.get_prefix_bytes(get_next_index(log_id)));
    let size_bytes = committed_bytes.saturating_sub(applied_bytes);
    if size_bytes > MAX_APPLY_BACKLOG_BYTES.min(max_log_bytes) {
        let cause = format!("{size_bytes} bytes of committed entries are not applied yet");
        return Err(CallError::Rejected(cause));
    }
    Ok(())
}
