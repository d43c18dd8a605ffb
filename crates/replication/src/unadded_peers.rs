//! Compares histories with the peers that this replica's membership lacks, before Raft uses them.
//!
//! Voters that were all rolled back to before an addition form a [fork](crate::fork), which lacks the
//! added replicas. Entries can then pass between the two histories only if the fork adds such a peer,
//! or follows one.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::Error;
use crate::error::DIFFERENT_HISTORIES_CAUSE;
use crate::fork::record_fork;
use crate::gate::{LogComparison, compare_logs};
use crate::membership::PublicKey;
use crate::membership_history::fetch_membership_history;
use crate::probe::Prober;
use crate::rpc::PeerClient;
use crate::types::get_next_index;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Only an operator ends a mismatch, and each comparison reads the log.
const MISMATCH_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A peer that hangs delays a membership change by no more.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);

/// The keys outside the membership whose logs were found to hold this replica's applied entries.
pub(crate) type VerifiedKeys = parking_lot::Mutex<BTreeSet<PublicKey>>;

fn is_unadded(prober: &Prober, client: &PeerClient) -> bool {
    client.data.is_connected() && prober.peers.find_node_id(&client.public_key).is_none()
}

/// Returns the keys that this replica may add if it leads several voters. Fails if it is in a fork.
pub(crate) async fn list_addable_keys(
    prober: &Prober,
    is_leading: bool,
) -> Result<Vec<PublicKey>, Error> {
    let mut clients = prober.peers.list_clients();
    clients.retain(|client| is_leading && is_unadded(prober, client));
    let results = try_join_all(clients.iter().map(|client| can_add_peer(prober, client))).await?;
    Ok((clients.iter().zip(results))
        .filter_map(|(client, can_add)| can_add.then_some(client.public_key))
        .collect())
}

async fn can_add_peer(prober: &Prober, client: &PeerClient) -> Result<bool, Error> {
    let Some(probe) = prober.probe_peer(client).await? else {
        return Ok(false);
    };
    // An empty peer has nothing to overwrite, and one of another incarnation accepts no entry.
    if probe.summary.incarnation != prober.peers.dialer.get_incarnation() {
        return Ok(true);
    }
    let response = timeout(HISTORY_TIMEOUT, fetch_membership_history(&client.data)).await;
    let Ok(Ok(peer_history)) = response else {
        return Ok(false);
    };
    let own_history = prober.storage.get_membership_history();
    if !own_history.conflicts_with(&peer_history) {
        // A current leader applies every committed membership. A deposed one need not add the peer.
        return Ok(peer_history.get_last_entry_index() <= own_history.get_last_entry_index());
    }
    // The other history has grown from these members, and still lists this replica.
    let own = prober.storage.get_membership().unwrap_or_default();
    if let Some(other) = &probe.membership
        && other.find_node_id(&prober.peers.own_key).is_some()
        && other.can_follow(&own)
        && (other.voter_sets.iter().flatten()).any(|node_id| *node_id >= own.next_node_id)
    {
        return Err(record_fork(prober, client.name.clone()).await);
    }
    tracing::error!("refusing peer {}: {DIFFERENT_HISTORIES_CAUSE}", client.name);
    Ok(false)
}

/// Maintains `verified_keys`. A peer that lacks an applied entry can neither lead nor be
/// elected, so refusing its requests delays no valid one.
pub(crate) async fn verify_unadded_peers(
    prober: &Prober,
    verified_keys: &VerifiedKeys,
) -> Infallible {
    let mut tasks = FuturesUnordered::new();
    let mut task_keys = BTreeSet::new();
    let mut ticks = interval(CHECK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(key) = tasks.next() => {
                task_keys.remove::<PublicKey>(&key);
            }
            _ = ticks.tick() => {
                for client in prober.peers.list_clients() {
                    if is_unadded(prober, &client) && task_keys.insert(client.public_key) {
                        tasks.push(verify_peer(prober, verified_keys, client));
                    }
                }
            }
        }
    }
}

/// Returns the key of `client` once that is added, disconnected or no longer a peer.
async fn verify_peer(
    prober: &Prober,
    verified_keys: &VerifiedKeys,
    client: Arc<PeerClient>,
) -> PublicKey {
    let key = client.public_key;
    let mut first_index = 0;
    while is_unadded(prober, &client) && prober.peers.find_client(&key).is_some() {
        let applied_end_index = get_next_index(prober.storage.applier.get_applied_log_id());
        let comparison = compare_logs(prober, &client, first_index).await.ok();
        if comparison == Some(LogComparison::Consistent) {
            first_index = applied_end_index;
            verified_keys.lock().insert(key);
        } else {
            verified_keys.lock().remove(&key);
        }
        if comparison == Some(LogComparison::DifferentPayloads) {
            tracing::error!("refusing peer {}: {DIFFERENT_HISTORIES_CAUSE}", client.name);
            sleep(MISMATCH_RETRY_DELAY).await;
        }
        sleep(CHECK_INTERVAL).await;
    }
    verified_keys.lock().remove(&key);
    key
}
