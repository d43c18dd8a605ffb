//! Detects two histories within one incarnation, which only a loss of commits can cause.
//!
//! Applied entries are committed, so of two logs the higher one contains those of both replicas.

use crate::error::CallError;
use crate::node::Node;
use crate::rpc::{FetchResponse, PeerClient, Request, Response};
use crate::types::LogId;

/// `target` is the highest log id of any peer, and `source` holds it. Purged entries count as equal.
pub(super) async fn has_same_history(
    node: &Node,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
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

/// Fetches no entry, so the response only tells whether the log of `peer` contains `log_id`.
async fn find_entry(peer: &PeerClient, log_id: LogId) -> Result<FetchResponse, CallError> {
    let request = Request::Fetch {
        first_index: log_id.index + 1,
        target: log_id,
    };
    match peer.call(request).await? {
        Response::Fetch(response) => Ok(response),
        _ => Err(CallError::from_unexpected_response()),
    }
}
