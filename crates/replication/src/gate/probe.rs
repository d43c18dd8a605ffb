//! Probes, which report a replica's vote and log, and spread the fences in both directions.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::blocking::run_blocking;
use crate::gate_record::Fences;
use crate::membership::PublicKey;
use crate::node::Node;
use crate::relay::relay_entries;
use crate::rpc::{DetailedProbe, PeerClient, ProbeResponse, Request, Response};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Covers a handshake, two round trips and an fsync.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long another incarnation must replace this replica's majority before the replica stops.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn answer_probe(node: &Node) -> ProbeResponse {
    let index = node.storage.log.lock_index();
    let identity = index.metadata.identity;
    ProbeResponse {
        cluster_id: node.config.cluster_id,
        replica_count: identity.map_or(node.config.peers.len() as u32, |identity| {
            identity.replica_count
        }),
        node_index: node.config.node_index as u32,
        incarnation: identity.map(|identity| identity.incarnation),
        boot_id: node.boot_id,
        vote: index.metadata.vote,
        last_log_id: index.get_last_log_id(),
    }
}

pub(super) fn probe_self(node: &Node) -> DetailedProbe {
    DetailedProbe {
        summary: answer_probe(node),
        membership: node.storage.get_membership(),
        record: node.storage.gate.get_record(),
    }
}

/// The answer includes everything that this replica will ever accept from the replicas in `fences`.
pub(crate) async fn answer_detailed_probe(
    node: &Node,
    fences: &Fences,
) -> Result<DetailedProbe, Error> {
    store_fences(node, fences).await?;
    if let Some(raft) = node.raft.get().filter(|_| !fences.is_empty()) {
        // Waits for the messages that are already in Raft's queue.
        let _ = raft.with_raft_state(|_| ()).await;
    }
    Ok(probe_self(node))
}

/// Fails if a new fence applies to this replica's own state.
pub(super) async fn store_fences(node: &Node, fences: &Fences) -> Result<(), Error> {
    let gate = node.storage.gate.clone();
    let mut fences = fences - &gate.get_record().fences;
    if let Some(incarnation) = answer_probe(node).incarnation {
        fences.retain(|fence| fence.incarnation == incarnation || fence.key == node.peers.own_key);
        if (fences.iter()).any(|fence| {
            fence.incarnation == incarnation && may_have_written_disk(node, &fence.key)
        }) {
            return Err(Error::DeclaredLost);
        }
    }
    if !fences.is_empty() {
        run_blocking(move || gate.update_record(|record| record.fences.extend(fences))).await?;
        node.publish_link_identity();
    }
    Ok(())
}

/// A re-keyed replica may keep its disk.
fn may_have_written_disk(node: &Node, key: &PublicKey) -> bool {
    let own_key = node.peers.own_key;
    *key == own_key
        || match node.storage.gate.get_disk_key() {
            Some(disk_key) => *key == disk_key,
            None => node.storage.get_membership().is_some_and(|membership| {
                membership.has_keys() && membership.find_node_id(&own_key).is_none()
            }),
        }
}

/// Returns `None` if the peer does not answer.
pub(crate) async fn probe_peer(
    node: &Node,
    client: &PeerClient,
) -> Result<Option<DetailedProbe>, Error> {
    let Ok(Some(probe)) = timeout(PROBE_TIMEOUT, send_probe(node, client)).await else {
        return Ok(None);
    };
    store_fences(node, &probe.record.fences).await?;
    node.storage.gate.lift_fences(
        &client.public_key,
        probe.summary.incarnation,
        &probe.record.fences,
    );
    if let Some(membership) = &probe.membership
        && answer_probe(node).can_join(&probe.summary)
    {
        node.peers.record_reported_members(membership);
    }
    Ok(Some(probe))
}

async fn send_probe(node: &Node, client: &PeerClient) -> Option<DetailedProbe> {
    let fences = node.storage.gate.get_record().fences;
    match client.call(Request::DetailedProbe(fences)).await {
        Ok(Response::DetailedProbe(probe)) => Some(*probe),
        _ => None,
    }
}

/// Whether another incarnation has declared this replica lost, and runs on so many voters that the
/// rest is no majority. The fence alone could come from the old cluster, and stop a restored replica.
fn is_replaced(node: &Node) -> bool {
    let own_incarnation = node.peers.dialer.get_incarnation();
    let voter_names = node.status.borrow().voter_names.clone();
    (node.storage.gate.get_record().fences.iter())
        .filter(|fence| {
            fence.key == node.peers.own_key && Some(fence.incarnation) != own_incarnation
        })
        .any(|fence| {
            let replaced_count = (voter_names.keys())
                .filter_map(|node_id| node.peers.get_member(*node_id))
                .filter(|client| {
                    client.data.is_connected()
                        && client.data.get_peer_incarnation() == Some(fence.incarnation)
                })
                .count();
            replaced_count > 0 && 2 * replaced_count >= voter_names.len()
        })
}

/// Finds fenced peers that have returned and, without a leader, members that this log lacks and peers
/// that need its entries. Returns only on failure.
pub(crate) async fn probe_periodically(node: &Node) -> Error {
    let mut replaced_since = None;
    let mut published_log_id = None;
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        node.update_peers();
        let membership_log_id = (node.storage.get_committed_membership()).map(|(log_id, _)| log_id);
        if std::mem::replace(&mut published_log_id, membership_log_id) != membership_log_id {
            node.publish_link_identity();
        }
        let lacks_leader = node.raft.get().is_some() && node.status.borrow().leader_index.is_none();
        replaced_since = (lacks_leader && is_replaced(node))
            .then(|| replaced_since.unwrap_or_else(Instant::now));
        if replaced_since.is_some_and(|since| since.elapsed() >= REPLACEMENT_TIMEOUT) {
            return Error::DeclaredLost;
        }
        let clients = node.peers.list_clients();
        let probes = (clients.iter())
            .filter(|client| lacks_leader || node.is_fenced(&client.public_key))
            .filter(|client| client.data.is_connected())
            .map(|client| async move {
                match probe_peer(node, client).await? {
                    Some(probe) if lacks_leader && !node.is_fenced(&client.public_key) => {
                        relay_entries(node, client, &probe.summary).await
                    }
                    _ => Ok(()),
                }
            });
        if let Err(error) = try_join_all(Vec::from_iter(probes)).await {
            return error;
        }
    }
}
