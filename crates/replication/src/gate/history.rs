//! Detects two histories within one incarnation, which only a loss of commits can cause.
//!
//! Applied entries are committed, so of two logs the higher one contains those of both replicas.

use std::io;

use sha2::{Digest, Sha256};

use crate::blocking::run_blocking;
use crate::error::{CallError, DIFFERENT_HISTORIES_CAUSE};
use crate::log::{ENTRY_BATCH_BYTES, LogStore};
use crate::membership::Membership;
use crate::membership_history::fetch_membership_history;
use crate::probe::Prober;
use crate::rpc::messages::{EntryHash, Histories};
use crate::rpc::{FetchResponse, PeerClient, Request, Response};
use crate::status::GateState;
use crate::types::{LogId, get_next_index};

/// Returns the histories of `peer`, unless it does not answer, or they conflict with this replica's.
pub(super) async fn compare_histories(
    prober: &Prober,
    peer: &PeerClient,
) -> Result<Histories, GateState> {
    let name = peer.name.clone();
    let Some(other) = prober.fetch_histories(peer).await else {
        return Err(GateState::WaitingForPeer { peer: name });
    };
    let own = prober.get_histories();
    if own.committed.conflicts_with(&other.committed)
        || own.logged.shares_reused_ballot(&other.logged)
    {
        return Err(GateState::PeerMismatch {
            peer: name,
            cause: DIFFERENT_HISTORIES_CAUSE.to_owned(),
        });
    }
    Ok(other)
}

/// `target` is the highest log id of any peer, and `source` holds it.
pub(super) async fn has_same_history(
    prober: &Prober,
    source: &PeerClient,
    target: LogId,
    source_membership: Option<&Membership>,
) -> Result<bool, CallError> {
    let source_history = fetch_membership_history(&source.data).await?;
    if (prober.storage.get_membership_history()).conflicts_with(&source_history) {
        return Ok(false);
    }
    if prober.is_sole_voter() && !has_same_entries(prober, source, 0, target).await? {
        return Ok(false);
    }
    let log = &prober.storage.log;
    if log.lock_index().get_last_log_id() <= Some(target) {
        if !has_same_membership(prober, source, source_membership).await? {
            return Ok(false);
        }
        if !prober.is_sole_voter() && prober.peers.find_node_id(&source.public_key).is_none() {
            return Ok(compare_logs(prober, source, 0).await? == LogComparison::Consistent);
        }
        let Some(applied) = prober.storage.applier.get_applied_log_id() else {
            return Ok(true);
        };
        let response = find_entry(source, applied).await?;
        return Ok(!matches!(response, FetchResponse::TargetMissing));
    }
    let FetchResponse::Entries {
        committed_end_index,
        ..
    } = find_entry(source, target).await?
    else {
        return Ok(true);
    };
    let index = log.lock_index();
    Ok(target.index >= committed_end_index
        || target.index + 1 < index.get_first_index()
        || index.get_log_id(target.index) == Some(target))
}

#[derive(PartialEq, Eq)]
pub(crate) enum LogComparison {
    Consistent,
    /// The peer lags, or has another history.
    AppliedEntryMissing,
    /// The peer has another history.
    DifferentPayloads,
}

/// Checks that the log of `peer` holds this replica's applied entries, with the same payloads from
/// `first_index` on. Entries that either log has purged are not compared.
pub(crate) async fn compare_logs(
    prober: &Prober,
    peer: &PeerClient,
    first_index: u64,
) -> Result<LogComparison, CallError> {
    let mut target = prober.storage.applier.get_applied_log_id();
    if let Some(applied) = target
        && let FetchResponse::TargetMissing = find_entry(peer, applied).await?
    {
        return Ok(LogComparison::AppliedEntryMissing);
    }
    // Raft would also keep unapplied entries whose log ids the peer holds, so search for the last one.
    let end_index = get_next_index(prober.storage.log.lock_index().get_last_log_id());
    let mut range = get_next_index(target)..end_index;
    while !range.is_empty() {
        let index = range.start.midpoint(range.end);
        let Some(log_id) = prober.storage.log.lock_index().get_log_id(index) else {
            let cause = format!("entry {index} was removed during the comparison");
            return Err(CallError::Failed(cause));
        };
        match find_entry(peer, log_id).await? {
            FetchResponse::TargetMissing => range.end = index,
            _ => (target, range.start) = (Some(log_id), index + 1),
        }
    }
    Ok(match target.filter(|target| target.index >= first_index) {
        Some(target) if !has_same_entries(prober, peer, first_index, target).await? => {
            match find_entry(peer, target).await? {
                FetchResponse::Entries { .. } => LogComparison::DifferentPayloads,
                _ => {
                    let cause = format!("entry {} was removed during the comparison", target.index);
                    return Err(CallError::Failed(cause));
                }
            }
        }
        _ => LogComparison::Consistent,
    })
}

/// Compares the payload of the last membership entry that is known to be committed. A fork may
/// have reused its log id, but holds no promotion that its cluster made after the rollback point.
/// If `source` has purged that entry, only its last membership can show a conflict.
async fn has_same_membership(
    prober: &Prober,
    source: &PeerClient,
    source_membership: Option<&Membership>,
) -> Result<bool, CallError> {
    let Some((log_id, membership)) = prober.storage.get_committed_membership() else {
        return Ok(true);
    };
    Ok(match fetch_entries(source, log_id.index, log_id).await? {
        FetchResponse::Entries { entries, .. } => {
            (entries.first()).and_then(|entry| entry.payload.get_membership()) == Some(membership)
        }
        FetchResponse::Purged => source_membership.is_none_or(|last| last.can_follow(&membership)),
        FetchResponse::TargetMissing => false,
    })
}

/// A sole voter that has led after a rollback has used its log ids a second time, so only the
/// payloads tell. All its entries are committed, so a higher log must contain the last one.
///
/// Both histories can hold the same entry at one log id, so this compares all entries that both logs
/// retain, from `min_index` on.
async fn has_same_entries(
    prober: &Prober,
    source: &PeerClient,
    min_index: u64,
    target: LogId,
) -> Result<bool, CallError> {
    let log = &prober.storage.log;
    let (first_index, last) = {
        let index = log.lock_index();
        let last = index.get_last_log_id().map(|last| last.min(target));
        let is_retained = |last: &LogId| {
            last.index >= index.get_first_index() && index.get_log_id(last.index) == Some(*last)
        };
        let Some(last) = last.filter(is_retained) else {
            return Ok(true);
        };
        (index.get_first_index().max(min_index), last)
    };
    let request = Request::HashEntries {
        first_index,
        target: last,
    };
    // No response timeout: the duration grows with the size of the log.
    match source.data.send_request(request).await? {
        Response::EntryHash(EntryHash::Sha256 { first_index, hash }) => {
            match hash_entries(log, first_index, last).await? {
                EntryHash::Sha256 {
                    first_index: own_first_index,
                    hash: own_hash,
                } if own_first_index == first_index => Ok(own_hash == hash),
                _ => Err(CallError::Failed(format!(
                    "entry {first_index} was purged during the comparison"
                ))),
            }
        }
        Response::EntryHash(EntryHash::Purged) => Ok(true),
        Response::EntryHash(EntryHash::TargetMissing) => Ok(false),
        _ => Err(CallError::from_unexpected_response()),
    }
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

/// Fetches no entry, so the response only tells whether the log of `peer` contains `log_id`.
async fn find_entry(peer: &PeerClient, log_id: LogId) -> Result<FetchResponse, CallError> {
    fetch_entries(peer, log_id.index + 1, log_id).await
}

async fn fetch_entries(
    peer: &PeerClient,
    first_index: u64,
    target: LogId,
) -> Result<FetchResponse, CallError> {
    let request = Request::Fetch {
        first_index,
        target,
    };
    match peer.call(request).await? {
        Response::Fetch(response) => Ok(response),
        _ => Err(CallError::from_unexpected_response()),
    }
}
