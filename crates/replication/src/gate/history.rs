//! Detects two histories within one incarnation, which only a loss of commits can cause.
//!
//! Applied entries are committed, so of two logs the higher one contains those of both replicas.

use crate::error::CallError;
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::node::Node;
use crate::rpc::{FetchResponse, PeerClient, Request, Response};
use crate::types::LogId;

/// `target` is the highest log id of any peer, and `source` holds it. Purged entries count as equal.
pub(super) async fn has_same_history(
    node: &Node,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
    if node.is_sole_voter() && !has_same_entries(node, source, target).await? {
        return Ok(false);
    }
    let log = &node.storage.log;
    if log.lock_index().get_last_log_id() <= Some(target) {
        let Some(applied) = node.storage.applier.get_applied_log_id() else {
            return Ok(true);
        };
        let response = find_entry(source, applied).await?;
        return Ok(!matches!(response, FetchResponse::TargetMissing));
    }
    let FetchResponse::Entries {
        committed_end_index,
        ..
    } = find_entry(source, target).await?
    else {
        return Ok(true);
    };
    let index = log.lock_index();
    Ok(target.index >= committed_end_index
        || target.index + 1 < index.get_first_index()
        || index.get_log_id(target.index) == Some(target))
}

/// A sole voter that has led after a rollback has used its log ids a second time, so only the
/// payloads tell. All its entries are committed, so a higher log must contain the last one.
///
/// Both histories can hold the same entry at one log id, so this compares all entries that both logs
/// retain, in batches from the newest.
async fn has_same_entries(
    node: &Node,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
    let log = &node.storage.log;
    let mut next_log_id = (log.lock_index().get_last_log_id()).map(|last| last.min(target));
    let mut max_entry_count = 1;
    while let Some(log_id) = next_log_id.filter(|_| max_entry_count > 0) {
        let end_index = log_id.index + 1;
        let (first_index, own_entries) = {
            let index = log.lock_index();
            let first_index =
                (end_index.saturating_sub(max_entry_count)).max(index.get_first_index());
            if first_index >= end_index || index.get_log_id(log_id.index) != Some(log_id) {
                break;
            }
            let entries = LogStore::read_entries(&index, first_index..end_index, ENTRY_BATCH_BYTES);
            (first_index, entries)
        };
        let own_entries = own_entries.await?;
        let entry_count = end_index - first_index;
        // A batch that exceeds `ENTRY_BATCH_BYTES`, or that `source` has partly purged, is halved.
        max_entry_count = entry_count / 2;
        if (own_entries.len() as u64) < entry_count {
            continue;
        }
        match fetch_entries(source, first_index, log_id).await? {
            FetchResponse::Entries { entries, .. } if entries == own_entries => {}
            FetchResponse::Purged => continue,
            _ => return Ok(false),
        }
        max_entry_count = entry_count * 2;
        next_log_id =
            (first_index.checked_sub(1)).and_then(|index| log.lock_index().get_log_id(index));
    }
    Ok(true)
}

/// Fetches no entry, so the response only tells whether the log of `peer` contains `log_id`.
async fn find_entry(peer: &PeerClient, log_id: LogId) -> Result<FetchResponse, CallError> {
    fetch_entries(peer, log_id.index + 1, log_id).await
}

async fn fetch_entries(
    peer: &PeerClient,
    first_index: u64,
    target: LogId,
) -> Result<FetchResponse, CallError> {
    let request = Request::Fetch {
        first_index,
        target,
    };
    match peer.call(request).await? {
        Response::Fetch(response) => Ok(response),
        _ => Err(CallError::from_unexpected_response()),
    }
}
