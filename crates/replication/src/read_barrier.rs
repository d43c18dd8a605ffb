//! Linearizable reads with Raft's ReadIndex, which relies on no clock.

use openraft::{LinearizerOption, ReadPolicy};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::ReadBarrierError;
use crate::applier::Raft;
use crate::config::LEADER_TIMEOUT;
use crate::error::CallError;
use crate::node::Node;
use crate::rpc::{Request, Response};

pub(crate) const MAX_QUEUED_BARRIERS: usize = 65_536;

pub(crate) type BarrierSender = oneshot::Sender<Result<(), ReadBarrierError>>;

/// Serves all queued callers with one barrier, which starts after the last of them arrived.
pub(crate) async fn serve_barriers(node: &Node, mut queue: mpsc::Receiver<BarrierSender>) {
    let mut senders = Vec::new();
    while queue.recv_many(&mut senders, MAX_QUEUED_BARRIERS).await > 0 {
        let result = wait_for_barrier(node).await;
        for sender in senders.drain(..) {
            let _ = sender.send(result.clone());
        }
    }
}

pub(crate) async fn wait_for_barrier(node: &Node) -> Result<(), ReadBarrierError> {
    let deadline = Instant::now() + node.config.settings.request_timeout;
    let index = node
        .call_leader(deadline, |raft, leader_index| {
            get_read_index(node, raft, leader_index)
        })
        .await
        .map_err(|error| ReadBarrierError(error.to_string()))?;
    timeout_at(deadline, node.storage.applier.wait_for_index(index))
        .await
        .map_err(|_| {
            ReadBarrierError(format!(
                "entry {index} was not applied within request_timeout"
            ))
        })
}

async fn get_read_index(node: &Node, raft: &Raft, leader_index: usize) -> Result<u64, CallError> {
    let Some(leader) = node.peers.get_member(leader_index) else {
        return get_local_read_index(raft).await;
    };
    match leader.control.send_request(Request::ReadIndex).await? {
        Response::ReadIndex(index) => Ok(index),
        _ => Err(CallError::from_unexpected_response()),
    }
}

/// Confirms with a majority that this replica leads, and returns its commit index.
pub(crate) async fn get_local_read_index(raft: &Raft) -> Result<u64, CallError> {
    // The confirmation needs up to two round trips, each of which may exceed the default timeout.
    let option =
        LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(2 * LEADER_TIMEOUT);
    let result = raft.get_read_linearizer(option).await;
    result
        .map(|linearizer| linearizer.read_log_id().index())
        .map_err(|error| CallError::Rejected(error.to_string()))
}
