//! Starts an election as soon as the link to the leader ends, as it does when the leader's process
//! exits, instead of after the lease and the election timeout.
//!
//! The election begins with a pre-vote, which a replica grants only if its own lease has ended too.
//! One broken link therefore deposes no leader. An ended lease is not renewed before the next
//! election, which is safe because reads do not rely on it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::errors::Fatal;
use openraft::raft::TransferLeaderRequest;

use crate::node::{Node, Raft};
use crate::rpc::PeerClient;
use crate::types::TypeConfig;

/// A pre-vote fails if it arrives before its receiver has seen the end of its own link.
const ATTEMPT_COUNT: usize = 4;

/// Multiplied by the node index plus one, so that followers seldom campaign at the same time.
const ATTEMPT_DELAY: Duration = Duration::from_millis(10);

/// Returns only if there are no peers. `publish_status` reports a failure of Raft.
pub(crate) async fn monitor_leader_link(node: &Node, raft: &Raft) {
    let monitors = node
        .network
        .0
        .iter()
        .map(|(peer_index, client)| async move {
            loop {
                client.wait_for_disconnection().await;
                let _ = replace_leader(node, raft, *peer_index as u64, client).await;
            }
        });
    futures::future::join_all(monitors).await;
}

async fn replace_leader(
    node: &Node,
    raft: &Raft,
    peer_id: u64,
    client: &PeerClient,
) -> Result<(), Fatal<TypeConfig>> {
    let get_request_count = || node.vote_request_count.load(Ordering::Relaxed);
    let initial_request_count = get_request_count();
    for attempt in 0..=ATTEMPT_COUNT {
        let vote = raft.with_raft_state(|state| *state.vote_ref()).await?;
        if !vote.committed || vote.leader_id.node_id != peer_id || client.is_connected() {
            break;
        }
        // A transfer to another node is openraft's only way to end a follower's lease.
        let _ = raft
            .handle_transfer_leader(TransferLeaderRequest::new(vote, peer_id, None))
            .await?;
        // Raft may be about to grant a queued vote request. A campaign behind that request would
        // depose the new leader, and then lose with its shorter log.
        if attempt > 0 && get_request_count() == initial_request_count {
            raft.trigger().elect(true).await?;
        }
        tokio::time::sleep(ATTEMPT_DELAY * (node.config.node_index as u32 + 1)).await;
    }
    Ok(())
}
