//! Rule G4 of the boot gate: copies a peer's log up to a target entry, outside Raft.
//!
//! Two logs that contain the same log id are identical up to it. Each request names the target,
//! so the peer may append, purge, vote or restart during the copy, provided that it keeps the target.

use std::io;

use crate::error::{CallError, CopyError};
use crate::log::{ENTRY_BATCH_BYTES, LogStore, Record};
use crate::rpc::{FetchResponse, PeerClient, PeerDialer, Request, Response};
use crate::snapshot_space::DownloadPurpose;
use crate::snapshot_transfer::download_snapshot;
use crate::storage::Storage;
use crate::types::{ClusterIdentity, Entry, LogId, get_next_index};

const FETCH_BYTES: u64 = 4 * ENTRY_BATCH_BYTES;

fn build_peer_error(cause: String) -> CopyError {
    CopyError::Peer(CallError::Failed(cause))
}

pub(crate) async fn answer_fetch(
    storage: &Storage,
    first_index: u64,
    target: LogId,
) -> io::Result<FetchResponse> {
    let applied = storage.applier.get_applied_log_id();
    let (entries, committed) = {
        let index = storage.log.lock_index();
        if first_index < index.get_first_index() {
            return Ok(FetchResponse::Purged);
        }
        if index.get_log_id(target.index) != Some(target) {
            return Ok(FetchResponse::TargetMissing);
        }
        // Just after a snapshot is installed, the log may still conflict with the applied state.
        let committed = applied.filter(|applied| index.get_log_id(applied.index) == Some(*applied));
        (
            LogStore::read_entries(&index, first_index..target.index + 1, FETCH_BYTES),
            committed,
        )
    };
    Ok(FetchResponse::Entries {
        entries: entries.await?,
        committed_end_index: get_next_index(committed),
    })
}

/// Returns at least one entry from `first_index` up to `target`, and the index below which `source`
/// knows them to be committed. Returns `None` if it has purged the entry at `first_index`.
pub(crate) async fn fetch_entries(
    source: &PeerClient,
    first_index: u64,
    target: LogId,
) -> Result<Option<(Vec<Entry>, u64)>, CopyError> {
    let request = Request::Fetch {
        first_index,
        target,
    };
    let Response::Fetch(response) = source.call(request).await? else {
        return Err(CallError::from_unexpected_response().into());
    };
    match response {
        FetchResponse::Entries {
            entries,
            committed_end_index,
        } => {
            let is_consecutive = (entries.iter().zip(first_index..))
                .all(|(entry, index)| entry.log_id.index == index);
            if entries.is_empty() || !is_consecutive {
                return Err(build_peer_error(format!(
                    "the entries are not consecutive from index {first_index}"
                )));
            }
            Ok(Some((entries, committed_end_index)))
        }
        FetchResponse::Purged => Ok(None),
        FetchResponse::TargetMissing => Err(build_peer_error(format!(
            "the log no longer contains entry {}",
            target.index
        ))),
    }
}

/// Returns once the last log id is at least `target`, and durable. Applies no entry to an outdated
/// state, since that would block.
pub(crate) async fn copy_log(
    storage: &Storage,
    dialer: &PeerDialer,
    identity: ClusterIdentity,
    source: &PeerClient,
    target: LogId,
    mut is_state_outdated: bool,
) -> Result<(), CopyError> {
    let Storage { log, applier, .. } = storage;
    // Applied entries are committed, so the peer's log agrees with them.
    let mut first_index = get_next_index(applier.get_applied_log_id());
    if is_state_outdated {
        // The source may have purged entries that this log has and the state lacks.
        first_index = find_common_end(log, source, first_index, target).await?;
    }
    while log.lock_index().get_last_log_id() < Some(target) {
        match fetch_entries(source, first_index, target).await? {
            Some((mut entries, committed_end_index)) => {
                let follows_applied_state =
                    first_index == get_next_index(applier.get_applied_log_id());
                first_index += entries.len() as u64;
                merge_entries(storage, &entries).await?;
                // Raft would otherwise load the whole copied range into memory to apply it.
                if follows_applied_state && !is_state_outdated {
                    entries.retain(|entry| entry.log_id.index < committed_end_index);
                    applier.apply_entries(identity, entries).await?;
                }
            }
            None => {
                let (state, sink) =
                    download_snapshot(storage, dialer, source, DownloadPurpose::CatchUp).await?;
                if state.log_id.index < first_index {
                    return Err(build_peer_error(format!(
                        "the snapshot ends before index {first_index}"
                    )));
                }
                applier.install_snapshot(sink, Some(state.log_id)).await?;
                storage.align_log().await?;
                first_index = state.log_id.index + 1;
                is_state_outdated = false;
            }
        }
    }
    Ok(())
}

/// Returns an index of at least `min_index` below which `log` agrees with that of `source`.
async fn find_common_end(
    log: &LogStore,
    source: &PeerClient,
    min_index: u64,
    target: LogId,
) -> Result<u64, CopyError> {
    let mut end_index = get_next_index(log.lock_index().get_last_log_id()).min(target.index);
    let mut step = 1;
    while end_index > min_index
        && let Some((entries, _)) = fetch_entries(source, end_index - 1, target).await?
    {
        if log.lock_index().get_log_id(end_index - 1) == Some(entries[0].log_id) {
            return Ok(end_index);
        }
        end_index = end_index.saturating_sub(step);
        step *= 2;
    }
    Ok(min_index)
}

/// Appends `entries`, replacing the log from the first one that differs.
async fn merge_entries(storage: &Storage, entries: &[Entry]) -> Result<(), CopyError> {
    let log = &storage.log;
    let is_stored =
        |entry: &&Entry| log.lock_index().get_log_id(entry.log_id.index) == Some(entry.log_id);
    let new_entries = &entries[entries.iter().take_while(is_stored).count()..];
    let Some(first) = new_entries.first() else {
        return Ok(());
    };
    if !new_entries.iter().all(|entry| entry.payload.is_empty()) {
        storage.check_free_space()?;
    }
    let mut records = vec![Record::Truncate {
        first_index: first.log_id.index,
    }];
    records.extend(new_entries.iter().cloned().map(Record::Entry));
    Ok(log.write_records(records).await?)
}
