//! Copies one value of the applied state from a peer, in place of a damaged one, or compares it with theirs.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::applier::Applier;
use crate::blocking::run_blocking;
use crate::error::CallError;
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::peer_table::PeerTable;
use crate::rpc::{PeerClient, Response};
use crate::snapshot_parts::read_value;
use crate::types::{Entry, Payload};

const READ_VALUE_VERSION: u32 = 4;
/// The next peer is asked too after this time, since a peer's disk may be blocked. No read is cancelled
/// before another has succeeded, so a large value has as long as it needs.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Why a damaged value was not replaced.
#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    /// Each peer has answered, or there is none.
    #[error("no peer has an intact copy")]
    NoCopy,
    /// A copy may exist. Holds the cause.
    #[error("{0}")]
    Unavailable(String),
}

/// How a value of this replica compares with those of the voters.
#[derive(Debug, PartialEq, Eq)]
pub enum ValueComparison {
    /// A majority has the same one.
    Equal,
    /// A majority agrees on another.
    Different,
    /// No majority agrees on one, and a voter has none.
    Absent,
    Undecided,
}

pub(crate) async fn answer_read(applier: &Applier, key: Bytes) -> Result<Response, CallError> {
    Ok(Response::Value(read_own_value(applier, key).await?))
}

pub(crate) async fn repair_value(applier: &Applier, key: Bytes, value: Bytes) -> io::Result<()> {
    let values =
        (applier.get_value_store()).ok_or_else(|| io::Error::other("the state has no values"))?;
    run_blocking(move || values.repair_value(&key, value)).await
}

/// Asks first the member with the node id `last_source`, and sets that to the one whose copy it has used.
pub(crate) async fn repair_from_peers(
    applier: &Applier,
    peers: &PeerTable,
    last_source: &AtomicUsize,
    key: Bytes,
) -> Result<(), RepairError> {
    let mut members = peers.list_members();
    members.sort_by_key(|(node_id, _)| *node_id != last_source.load(Ordering::Relaxed));
    let read_copy = async |(node_id, peer): (usize, Arc<PeerClient>)| {
        let result = read_peer_value(&peer, key.clone()).await;
        (node_id, peer, result)
    };
    let mut unsent_reads = members.into_iter().map(read_copy);
    let (mut reads, mut failure) = (FuturesUnordered::new(), RepairError::NoCopy);
    loop {
        reads.extend(unsent_reads.next());
        let Ok(answer) = timeout(HEDGE_DELAY, reads.next()).await else {
            continue;
        };
        let Some((node_id, peer, result)) = answer else {
            return Err(failure);
        };
        let name = &peer.name;
        match result {
            Ok(Some(value)) => match repair_value(applier, key.clone(), value).await {
                Ok(()) => {
                    last_source.store(node_id, Ordering::Relaxed);
                    return Ok(());
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(peer = name, %error, "cannot use a peer's value");
                }
                Err(error) => {
                    failure = RepairError::Unavailable(format!(
                        "cannot store the copy of {name}: {error}"
                    ));
                }
            },
            Ok(None) => {}
            Err(error) => failure = RepairError::Unavailable(format!("{name}: {error}")),
        }
    }
}

/// Returns once a member has answered with a value for `key`, or all have answered without one.
pub(crate) async fn has_peer_value(peers: &PeerTable, key: Bytes) -> bool {
    let members = peers.list_members();
    let mut reads = FuturesUnordered::from_iter(
        (members.iter()).map(|(_, peer)| read_peer_value(peer, key.clone())),
    );
    while let Some(result) = reads.next().await {
        if let Ok(Some(_)) = result {
            return true;
        }
    }
    false
}

/// Returns the index and the commands of some entries from `first_index` on, committed or not.
pub(crate) async fn read_logged_commands(
    log: &LogStore,
    first_index: u64,
) -> io::Result<Vec<(u64, Vec<Bytes>)>> {
    let entries = {
        let index = log.lock_index();
        let indexes = first_index.max(index.get_first_index())..u64::MAX;
        LogStore::read_entries(&index, indexes, ENTRY_BATCH_BYTES)
    };
    let list_commands = |entry: Entry| match entry.payload {
        Payload::Commands(batch) => (entry.log_id.index, batch.0.to_vec()),
        _ => (entry.log_id.index, Vec::new()),
    };
    Ok(entries.await?.into_iter().map(list_commands).collect())
}

/// Returns as soon as a majority agrees.
pub(crate) async fn compare_value(
    applier: &Applier,
    peers: &PeerTable,
    key: Bytes,
) -> ValueComparison {
    let Ok(Some(own_value)) = read_own_value(applier, key.clone()).await else {
        return ValueComparison::Undecided;
    };
    let membership = peers.get_membership();
    let read_voter_value = async |public_key| {
        let value = read_peer_value(&*peers.find_client(&public_key)?, key.clone()).await;
        Some((public_key, value.ok()?))
    };
    let voter_keys = membership
        .list_voters()
        .peers
        .into_iter()
        .map(|voter| voter.public_key);
    let mut reads = FuturesUnordered::from_iter(voter_keys.map(read_voter_value));
    let mut values = HashMap::from([(peers.own_key, Some(own_value.clone()))]);
    while let Some(answer) = reads.next().await {
        values.extend(answer);
        let has_majority = |value: &&Option<Bytes>| {
            value.is_some() && membership.has_majority(|key| values.get(key) == Some(value))
        };
        match values.values().find(has_majority) {
            Some(Some(value)) if *value == own_value => return ValueComparison::Equal,
            Some(_) => return ValueComparison::Different,
            None => {}
        }
    }
    match values.values().any(Option::is_none) {
        true => ValueComparison::Absent,
        false => ValueComparison::Undecided,
    }
}

async fn read_own_value(applier: &Applier, key: Bytes) -> io::Result<Option<Bytes>> {
    let values = applier.get_value_store();
    run_blocking(move || values.map_or(Ok(None), |values| values.read_value(&key))).await
}

pub(crate) async fn read_peer_value(
    peer: &PeerClient,
    key: Bytes,
) -> Result<Option<Bytes>, CallError> {
    if peer.bulk.get_feature_version() < READ_VALUE_VERSION {
        let cause = "it is not connected, or runs release 0.3.0";
        return Err(CallError::Rejected(cause.to_owned()));
    }
    read_value(&peer.bulk, key).await
}
