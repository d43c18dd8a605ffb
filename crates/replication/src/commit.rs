//! Commits one batch, through the leader.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::time::{Instant, timeout, timeout_at};

use crate::applier::Raft;
use crate::error::CallError;
use crate::node::Node;
use crate::rpc::{AppliedBatch, EncodedRequest, Request, Response, StageRequest};
use crate::types::{CommandBatch, has_large_command};

/// Repeats the batch at each new leader until `deadline`, and waits for the local apply.
pub(crate) async fn commit_commands(
    node: &Node,
    commands: Vec<Bytes>,
    deadline: Instant,
) -> Result<AppliedBatch, CallError> {
    let batch = CommandBatch(Arc::new(commands));
    let attempt = |raft, leader_index| commit_at(node, raft, leader_index, batch.clone());
    let applied = node.call_leader(deadline, attempt).await?;
    // The batch is committed, so it succeeds even if this replica lags past the deadline.
    let _ = timeout_at(deadline, node.storage.applier.wait_for_index(applied.index)).await;
    Ok(applied)
}

async fn commit_at(
    node: &Node,
    raft: &Raft,
    leader_index: usize,
    batch: CommandBatch,
) -> Result<AppliedBatch, CallError> {
    let Some(leader) = node.peers.get_member(leader_index) else {
        return commit_locally(node, raft, batch).await;
    };
    let connection = match has_large_command(&batch.0) {
        true => &leader.bulk,
        false => &leader.data,
    };
    let request = EncodedRequest::encode_any_request(Request::Propose(batch)).await;
    match connection.send_request(request).await? {
        Response::Applied(applied) => Ok(applied),
        _ => Err(CallError::from_unexpected_response()),
    }
}

/// Fails unless this replica leads.
pub(crate) async fn commit_locally(
    node: &Node,
    raft: &Raft,
    batch: CommandBatch,
) -> Result<AppliedBatch, CallError> {
    node.storage.check_free_space()?;
    let mut _reservation = None;
    if has_large_command(&batch.0) {
        _reservation = Some(node.staging_window.reserve(&batch.0).await);
        stage_batch(node, &batch).await;
    }
    match raft.client_write(batch).await {
        Ok(response) => Ok(AppliedBatch {
            index: response.log_id.index,
            responses: response.data,
        }),
        // openraft returns this error only before the entry is appended.
        Err(RaftError::APIError(ClientWriteError::ForwardToLeader(error))) => {
            Err(CallError::Rejected(error.to_string()))
        }
        Err(error) => Err(CallError::Failed(error.to_string())),
    }
}

/// Waits until a majority holds `batch`, and as long again for the other reachable followers:
/// one whose transfer is still running receives no later entry until it ends.
async fn stage_batch(node: &Node, batch: &CommandBatch) {
    let request = StageRequest::new(batch).await;
    let started_at = Instant::now();
    let followers = node.peers.list_members();
    let mut transfers: FuturesUnordered<_> = (followers.iter())
        .filter(|(node_id, _)| node.failover.is_reachable(*node_id))
        .filter_map(|(_, follower)| follower.staged.start_transfer(&follower.bulk, &request))
        .collect();
    let successes = transfers
        .by_ref()
        .filter(|is_staged| std::future::ready(*is_staged));
    successes.take(followers.len().div_ceil(2)).count().await;
    let _ = timeout(started_at.elapsed(), transfers.count()).await;
}
