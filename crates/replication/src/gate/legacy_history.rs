//! Compares two logs by their log ids and payloads, since release 0.3.0 has written no term ids.
//!
//! A fork has passed the gate without some of its cluster's members, so it has another membership.

use std::io;

use sha2::{Digest, Sha256};

use super::history::find_entry;
use crate::blocking::run_blocking;
use crate::error::CallError;
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::membership::Membership;
use crate::probe::Prober;
use crate::rpc::messages::EntryHash;
use crate::rpc::{FetchResponse, PeerClient, Request, Response};
use crate::types::{LogId, get_next_index};

/// How the log of a peer relates to this replica's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Comparison {
    Consistent,
    /// It lacks a committed entry, so it lags or is of another history.
    CommittedEntryMissing,
    /// It cannot be of this replica's history.
    Different,
}

/// The payloads below `hashed_end_index` are known to be equal, and it advances.
pub(super) async fn compare_logs(
    prober: &Prober,
    peer: &PeerClient,
    peer_membership: &Membership,
    hashed_end_index: &mut u64,
) -> Result<Comparison, CallError> {
    let (log, membership) = (&prober.storage.log, prober.storage.get_membership());
    let Some(membership) = membership.filter(|membership| **membership != *peer_membership) else {
        return Ok(Comparison::Consistent);
    };
    let committed_end_index =
        get_next_index(prober.storage.find_committed_log_id(prober.is_sole_voter()));
    let (common, peer_committed_end_index) = match find_last_common_entry(log, peer).await? {
        None => return Ok(Comparison::CommittedEntryMissing),
        Some((
            log_id,
            FetchResponse::Entries {
                committed_end_index,
                ..
            },
        )) => (log_id, committed_end_index),
        // The peer is ahead, and its snapshot would replace this state unchecked. A fork has never
        // promoted this replica, and an empty disk costs a removed one nothing.
        Some(_) => {
            let own_key = &prober.peers.own_key;
            return Ok(
                match peer_membership.has_voter(own_key) || !membership.has_voter(own_key) {
                    true => Comparison::Consistent,
                    false => Comparison::Different,
                },
            );
        }
    };
    if common.index >= *hashed_end_index
        && !has_same_payloads(log, peer, *hashed_end_index, common).await?
    {
        return Ok(Comparison::Different);
    }
    let next_index = common.index + 1;
    *hashed_end_index = next_index.min(committed_end_index);
    if next_index >= committed_end_index {
        return Ok(Comparison::Consistent);
    }
    // Asked again, since the peer may have copied and applied that entry during the search.
    let next = log.lock_index().get_log_id(next_index);
    if let Some(next) = next.filter(|_| next_index < peer_committed_end_index)
        && let FetchResponse::TargetMissing = find_entry(peer, next).await?
    {
        return Ok(Comparison::Different);
    }
    Ok(Comparison::CommittedEntryMissing)
}

/// Compares the entries from `min_index` to `target` that both logs retain.
async fn has_same_payloads(
    log: &LogStore,
    peer: &PeerClient,
    min_index: u64,
    target: LogId,
) -> Result<bool, CallError> {
    let request = Request::HashEntries {
        first_index: log.lock_index().get_first_index().max(min_index),
        target,
    };
    // No response timeout: the duration grows with the size of the log.
    match peer.data.send_request(request).await? {
        Response::EntryHash(EntryHash::Purged) => Ok(true),
        Response::EntryHash(EntryHash::Sha256 { first_index, hash }) => {
            match hash_entries(log, first_index, target).await? {
                EntryHash::Sha256 {
                    first_index: own_first_index,
                    hash: own_hash,
                } if own_first_index == first_index => Ok(own_hash == hash),
                _ => Err(create_removal_error(first_index)),
            }
        }
        Response::EntryHash(EntryHash::TargetMissing) => Err(create_removal_error(target.index)),
        _ => Err(CallError::from_unexpected_response()),
    }
}

fn create_removal_error(index: u64) -> CallError {
    CallError::Failed(format!("entry {index} was removed during the comparison"))
}

/// Returns the last log id in `log` that `peer` holds or has purged, with its answer. Raft would keep
/// all entries up to it.
async fn find_last_common_entry(
    log: &LogStore,
    peer: &PeerClient,
) -> Result<Option<(LogId, FetchResponse)>, CallError> {
    let mut range = {
        let index = log.lock_index();
        // The last purged entry has a log id too.
        index.get_first_index().saturating_sub(1)..get_next_index(index.get_last_log_id())
    };
    let mut common = None;
    while !range.is_empty() {
        let index = range.start.midpoint(range.end);
        let log_id = log.lock_index().get_log_id(index);
        let log_id = log_id.ok_or_else(|| create_removal_error(index))?;
        match find_entry(peer, log_id).await? {
            FetchResponse::TargetMissing => range.end = index,
            response => (common, range.start) = (Some((log_id, response)), index + 1),
        }
    }
    Ok(common)
}

/// Starts at `first_index`, or after the purged entries.
pub(crate) async fn hash_entries(
    log: &LogStore,
    mut first_index: u64,
    target: LogId,
) -> io::Result<EntryHash> {
    let (mut hasher, mut next_index) = (Sha256::new(), first_index);
    while next_index <= target.index {
        let entries = {
            let index = log.lock_index();
            if target.index < index.get_first_index() {
                return Ok(EntryHash::Purged);
            }
            if index.get_log_id(target.index) != Some(target) {
                return Ok(EntryHash::TargetMissing);
            }
            if next_index < index.get_first_index() {
                first_index = index.get_first_index();
                (hasher, next_index) = (Sha256::new(), first_index);
            }
            LogStore::read_entries(&index, next_index..target.index + 1, ENTRY_BATCH_BYTES)
        };
        let entries = entries.await?;
        next_index += entries.len() as u64;
        hasher = run_blocking(move || {
            for entry in entries {
                hasher.update(borsh::to_vec(&entry)?);
            }
            Ok(hasher)
        })
        .await?;
    }
    Ok(EntryHash::Sha256 {
        first_index,
        hash: hasher.finalize().into(),
    })
}
