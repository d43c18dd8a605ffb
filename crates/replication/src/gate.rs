//! The boot gate: a replica stays out of Raft until it has recovered every promise that its disk
//! may have lost.
//!
//! Raft assumes that a disk never goes back in time, and a replica cannot tell that its own did.
//! So every start is treated as a possible rollback. `tests/gate_model` checks these rules, and
//! shows a lost command when any one is removed:
//!
//! - **G1.** Probe all other replicas, not a majority.
//! - **G2.** Probe twice, and use the second sweep only if no boot id changed.
//! - **G3.** Persist the highest reported ballot.
//! - **G4.** Copy the log up to the highest reported log id.

use std::time::Duration;

use crate::catch_up::{CopyError, copy_log};
use crate::log::Record;
use crate::node::Node;
use crate::rpc::{ProbeResponse, Request, Response};
use crate::types::{ClusterIdentity, Vote};
use crate::{Error, GateState};

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The response of each other replica, with its node index.
type Sweep = Vec<(usize, ProbeResponse)>;

pub(crate) fn answer_probe(node: &Node) -> ProbeResponse {
    let index = node.storage.log.lock_index();
    ProbeResponse {
        cluster_id: node.config.cluster_id,
        replica_count: node.config.peers.len() as u32,
        node_index: node.config.node_index as u32,
        incarnation: index.metadata.identity.map(|identity| identity.incarnation),
        boot_id: node.boot_id,
        vote: index.metadata.vote,
        last_log_id: index.get_last_log_id(),
    }
}

/// Returns once the replica may take part in Raft.
pub(crate) async fn pass_gate(node: &Node) -> Result<ClusterIdentity, Error> {
    loop {
        if let Some(identity) = attempt_gate(node).await? {
            return Ok(identity);
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn attempt_gate(node: &Node) -> Result<Option<ClusterIdentity>, Error> {
    let first_sweep = sweep_peers(node).await;
    let sweep = sweep_peers(node).await;
    if first_sweep
        .iter()
        .zip(&sweep)
        .any(|((_, first), (_, second))| first.boot_id != second.boot_id)
    {
        return Ok(None);
    }
    let own = answer_probe(node);
    let identity = match find_identity(node, &own, &sweep) {
        Ok(identity) => identity,
        Err(state) => {
            node.set_gate_state(state);
            return Ok(None);
        }
    };

    let mut records = Vec::new();
    if own.incarnation.is_none() {
        records.push(Record::Identity(identity));
    }
    // The ballot is stored as not committed: this replica has no word from its leader, and if
    // the ballot is its own, it must not resume leading with a log that may be older.
    // A log that was rebuilt from the applied state can be ahead of its replica's vote.
    let highest_ballot = sweep
        .iter()
        .map(|(_, response)| response)
        .chain([&own])
        .flat_map(|response| {
            [
                response.vote.map(|vote| vote.ballot),
                response.last_log_id.map(|log_id| log_id.ballot),
            ]
        })
        .flatten()
        .max();
    if let Some(ballot) =
        highest_ballot.filter(|ballot| Some(*ballot) > own.vote.map(|vote| vote.ballot))
    {
        records.push(Record::Vote(Vote {
            ballot,
            is_committed: false,
        }));
    }
    if !records.is_empty() {
        node.storage.log.write_records(records).await?;
    }

    if let Some((peer_index, response)) = sweep
        .iter()
        .max_by_key(|(_, response)| response.last_log_id)
        && let Some(target) = response
            .last_log_id
            .filter(|target| Some(*target) > own.last_log_id)
    {
        let peer = &node.config.peers[*peer_index].name;
        node.set_gate_state(GateState::Copying { peer: peer.clone() });
        match copy_log(node, identity, *peer_index, target).await {
            Ok(()) => {}
            Err(CopyError::Storage(error)) => return Err(error.into()),
            Err(CopyError::Peer(error)) => {
                tracing::warn!(peer, %error, "cannot copy the log; probing again");
                return Ok(None);
            }
        }
    }
    Ok(Some(identity))
}

/// Waits for as long as a peer does not answer.
async fn sweep_peers(node: &Node) -> Sweep {
    let mut sweep = Vec::new();
    for (&peer_index, client) in &node.network.0 {
        loop {
            if let Ok(Response::Probe(response)) = client.call(Request::Probe).await {
                sweep.push((peer_index, response));
                break;
            }
            node.set_gate_state(GateState::WaitingForPeer {
                peer: node.config.peers[peer_index].name.clone(),
            });
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
    sweep
}

/// Returns the identity on which all replicas that have one agree.
fn find_identity(
    node: &Node,
    own: &ProbeResponse,
    sweep: &Sweep,
) -> Result<ClusterIdentity, GateState> {
    let mut incarnation = own
        .incarnation
        .map(|incarnation| (incarnation, node.config.node_index));
    for &(peer_index, ref response) in sweep {
        let refuse = |cause| {
            Err(GateState::PeerMismatch {
                peer: node.config.peers[peer_index].name.clone(),
                cause,
            })
        };
        if response.cluster_id != own.cluster_id {
            let (actual, expected) = (
                hex::encode(response.cluster_id),
                hex::encode(own.cluster_id),
            );
            return refuse(format!("its cluster_id is {actual}, expected {expected}"));
        }
        if (response.node_index as usize, response.replica_count) != (peer_index, own.replica_count)
        {
            return refuse(format!(
                "it is configured as index {} of {} replicas, expected index {peer_index} of {}",
                response.node_index, response.replica_count, own.replica_count
            ));
        }
        match (incarnation, response.incarnation) {
            (Some((expected, holder_index)), Some(actual)) if actual != expected => {
                return refuse(format!(
                    "it and {} were initialized separately; empty the data directory of the replica that was \
                     initialized by mistake",
                    node.config.peers[holder_index].name
                ));
            }
            (None, Some(actual)) => incarnation = Some((actual, peer_index)),
            _ => {}
        }
    }
    let (incarnation, _) = incarnation.ok_or(GateState::WaitingForInitialization)?;
    Ok(ClusterIdentity {
        cluster_id: own.cluster_id,
        replica_count: own.replica_count,
        incarnation,
    })
}
