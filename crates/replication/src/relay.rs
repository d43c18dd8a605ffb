//! Passes the last entries of a failed leader from a leaving voter to the voters that stay.
//!
//! A leaving voter may not campaign, and refuses its vote to a shorter log. To the receiver this is
//! a delayed append of that leader, which `tests/gate_model` checks.

use crate::Error;
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::membership::PublicKey;
use crate::peer_table::PeerTable;
use crate::rpc::{Append, PeerClient, ProbeResponse, Request};
use crate::storage::Storage;
use crate::types::get_next_index;

pub(crate) async fn relay_entries(
    storage: &Storage,
    peers: &PeerTable,
    peer: &PeerClient,
    probe: &ProbeResponse,
) -> Result<(), Error> {
    if let Some(append) = build_relayed_append(storage, peers, &peer.public_key, probe).await? {
        // The next probe shows whether it has arrived.
        peer.data.try_send_notification(&Request::Append(append));
    }
    Ok(())
}

/// Returns `None` unless this replica is leaving, and the peer would accept entries that it lacks.
pub(crate) async fn build_relayed_append(
    storage: &Storage,
    peers: &PeerTable,
    peer_key: &PublicKey,
    probe: &ProbeResponse,
) -> Result<Option<Append>, Error> {
    let membership = peers.get_membership();
    if (membership.find_node_id(&peers.own_key))
        .is_some_and(|node_id| membership.can_campaign(node_id))
    {
        return Ok(None);
    }
    let (vote, entries) = {
        let index = storage.log.lock_index();
        let (Some(vote), Some(last), Some(previous)) = (
            index.metadata.vote,
            index.get_last_log_id(),
            probe.last_log_id,
        ) else {
            return Ok(None);
        };
        // Only then is the whole log a prefix of that leader's.
        let is_leader_log = vote.is_committed && last.ballot == vote.ballot;
        let is_behind = previous < last && index.get_log_id(previous.index) == Some(previous);
        if !is_leader_log || !is_behind || probe.vote > Some(vote) {
            return Ok(None);
        }
        // Its own committed vote would make a restarted leader lead again, and reuse the ids of lost entries.
        if membership.find_node_id(peer_key) == Some(vote.ballot.node_id) {
            return Ok(None);
        }
        let range = get_next_index(probe.last_log_id)..u64::MAX;
        (
            vote,
            LogStore::read_entries(&index, range, ENTRY_BATCH_BYTES),
        )
    };
    Ok(Some(Append {
        vote,
        previous: probe.last_log_id,
        committed: None,
        entries: entries.await?,
    }))
}
