//! The probes that a replica repeats while it runs.

use std::sync::OnceLock;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::Instant;

use crate::Error;
use crate::applier::Raft;
use crate::history::History;
use crate::probe::Prober;
use crate::relay::relay_entries;
use crate::status::StatusPublisher;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// How long another incarnation must replace this replica's majority before the replica stops.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether another incarnation has declared this replica lost, and runs on so many voters that the
/// rest is no majority. The fence alone could come from the old cluster, and stop a restored replica.
fn is_replaced(prober: &Prober) -> bool {
    let own_incarnation = prober.peers.dialer.get_incarnation();
    let voters = prober.peers.get_membership().list_voters().peers;
    (prober.storage.gate.get_record().fences.iter())
        .filter(|fence| {
            fence.key == prober.peers.own_key && Some(fence.incarnation) != own_incarnation
        })
        .any(|fence| {
            let replaced_count = (voters.iter())
                .filter_map(|voter| prober.peers.find_client(&voter.public_key))
                .filter(|client| {
                    client.data.is_connected()
                        && client.data.get_peer_incarnation() == Some(fence.incarnation)
                })
                .count();
            replaced_count > 0 && 2 * replaced_count >= voters.len()
        })
}

/// Finds fenced peers that have returned and, without a leader, members that this log lacks and peers
/// that need its entries. Returns only on failure.
pub(crate) async fn probe_periodically(
    prober: &Prober,
    status: &StatusPublisher,
    raft: &OnceLock<Raft>,
) -> Error {
    let mut replaced_since = None;
    let mut published_term_id = None;
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        prober.update_peers();
        let position = prober
            .storage
            .applier
            .read_history(History::get_last_position);
        let term_id = position.map(|position| position.term_id);
        if std::mem::replace(&mut published_term_id, term_id) != term_id {
            prober.publish_link_identity();
        }
        let lacks_leader = raft.get().is_some() && status.borrow().leader_index.is_none();
        replaced_since = (lacks_leader && is_replaced(prober))
            .then(|| replaced_since.unwrap_or_else(Instant::now));
        if replaced_since.is_some_and(|since| since.elapsed() >= REPLACEMENT_TIMEOUT) {
            return Error::DeclaredLost;
        }
        let clients = prober.peers.list_clients();
        let probes = (clients.iter())
            .filter(|client| lacks_leader || prober.is_fenced(&client.public_key))
            .filter(|client| client.data.is_connected())
            .map(|client| async move {
                match prober.probe_peer(client).await? {
                    Some(probe) if lacks_leader && !prober.is_fenced(&client.public_key) => {
                        relay_entries(&prober.storage, &prober.peers, client, &probe.summary).await
                    }
                    _ => Ok(()),
                }
            });
        if let Err(error) = try_join_all(Vec::from_iter(probes)).await {
            return error;
        }
    }
}
