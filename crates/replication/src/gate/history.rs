//! Detects two histories within one incarnation, which only a loss of commits can cause.
//!
//! Applied entries are committed, so of two logs the higher one contains those of both replicas.

use crate::error::CallError;
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::node::Node;
use crate::rpc::{FetchResponse, PeerClient, Request, Response};
use crate::types::{LogId, Payload};

/// `target` is the highest log id of any peer, and `source` holds it. Purged entries count as equal.
pub(super) async fn has_same_history(
    node: &Node,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
    if node.is_sole_voter() && !has_same_entry(node, source, target).await? {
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
async fn has_same_entry(
    node: &Node,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
    let log = &node.storage.log;
    let mut next_log_id = (log.lock_index().get_last_log_id()).map(|last| last.min(target));
    while let Some(log_id) = next_log_id {
        let own_entries = {
            let index = log.lock_index();
            if log_id.index < index.get_first_index()
                || index.get_log_id(log_id.index) != Some(log_id)
            {
                break;
            }
            next_log_id =
                (log_id.index.checked_sub(1)).and_then(|previous| index.get_log_id(previous));
            LogStore::read_entries(&index, log_id.index..log_id.index + 1, ENTRY_BATCH_BYTES)
        };
        let own_entries = own_entries.await?;
        match fetch_entries(source, log_id.index, log_id).await? {
            FetchResponse::Entries { entries, .. } if entries == own_entries => {}
            FetchResponse::Purged => break,
            _ => return Ok(false),
        }
        // Both histories can hold the same blank or membership entry at one log id.
        if (own_entries.iter()).any(|entry| matches!(entry.payload, Payload::Commands(_))) {
            break;
        }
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
