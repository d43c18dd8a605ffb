//! Detects two histories within one incarnation id, which only a loss of commits can cause.

use super::legacy_history::{Comparison, compare_logs};
use crate::error::{CallError, DIFFERENT_HISTORIES_CAUSE};
use crate::membership_history::fetch_membership_history;
use crate::probe::Prober;
use crate::rpc::messages::Histories;
use crate::rpc::{DetailedProbe, FetchResponse, PeerClient, Request, Response};
use crate::status::GateState;
use crate::types::LogId;

/// Returns the histories of `peer`, unless it does not answer, or they conflict with this replica's.
pub(super) async fn compare_histories(
    prober: &Prober,
    peer: &PeerClient,
    probe: &DetailedProbe,
) -> Result<Histories, GateState> {
    let peer_name = peer.name.clone();
    match compare_with_peer(prober, peer, probe, &mut 0).await {
        Err(_) => Err(GateState::WaitingForPeer { peer: peer_name }),
        Ok((Comparison::Different, _)) => Err(GateState::PeerMismatch {
            peer: peer_name,
            cause: DIFFERENT_HISTORIES_CAUSE.to_owned(),
        }),
        Ok((_, other)) => Ok(other),
    }
}

/// Compares by term ids or, where those are missing, by memberships, log ids and payloads. Returns the
/// histories of `peer` too. The payloads below `hashed_end_index` are known to be equal, and it advances.
pub(crate) async fn compare_with_peer(
    prober: &Prober,
    peer: &PeerClient,
    probe: &DetailedProbe,
    hashed_end_index: &mut u64,
) -> Result<(Comparison, Histories), CallError> {
    let mut other = (prober.fetch_histories(peer).await)
        .ok_or_else(|| CallError::from_failure("the peer has not reported its histories"))?;
    let own = prober.get_histories();
    if own.committed.conflicts_with(&other.committed)
        || own.logged.shares_reused_ballot(&other.logged)
    {
        return Ok((Comparison::Different, other));
    }
    let Some(membership) =
        (probe.membership.as_ref()).filter(|_| !own.are_comparable_by_term_ids(&other))
    else {
        return Ok((Comparison::Consistent, other));
    };
    other.memberships = fetch_membership_history(&peer.data).await?;
    let comparison = match own.memberships.conflicts_with(&other.memberships) {
        true => Comparison::Different,
        false => compare_logs(prober, peer, membership, hashed_end_index).await?,
    };
    Ok((comparison, other))
}

/// Covers the entries without a term id. The highest log contains the committed entries of
/// all replicas. `target` is the highest log id of any peer, and `source` holds it.
pub(super) async fn has_same_log_ids(
    prober: &Prober,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
    let storage = &prober.storage;
    if storage.log.lock_index().get_last_log_id() <= Some(target) {
        let Some(committed) = storage.find_committed_log_id(prober.is_sole_voter()) else {
            return Ok(true);
        };
        let response = find_entry(source, committed).await?;
        return Ok(!matches!(response, FetchResponse::TargetMissing));
    }
    let FetchResponse::Entries {
        committed_end_index,
        ..
    } = find_entry(source, target).await?
    else {
        return Ok(true);
    };
    let index = storage.log.lock_index();
    Ok(target.index >= committed_end_index
        || target.index + 1 < index.get_first_index()
        || index.get_log_id(target.index) == Some(target))
}

/// Fetches no entry, so the response only tells whether the log of `peer` contains `log_id`.
pub(super) async fn find_entry(
    peer: &PeerClient,
    log_id: LogId,
) -> Result<FetchResponse, CallError> {
    let request = Request::Fetch {
        first_index: log_id.index + 1,
        target: log_id,
    };
    match peer.call(request).await? {
        Response::Fetch(response) => Ok(response),
        _ => Err(CallError::from_unexpected_response()),
    }
}
