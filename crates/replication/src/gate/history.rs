//! Detects two histories within one incarnation id, which only a loss of commits can cause.

use super::legacy_history::has_same_payloads;
use crate::error::{CallError, DIFFERENT_HISTORIES_CAUSE};
use crate::probe::Prober;
use crate::rpc::messages::Histories;
use crate::rpc::{DetailedProbe, FetchResponse, PeerClient, Request, Response};
use crate::status::GateState;
use crate::storage::Storage;
use crate::types::LogId;

/// Returns the histories of `peer`, unless it does not answer, or they conflict with this replica's.
pub(super) async fn compare_histories(
    prober: &Prober,
    peer: &PeerClient,
    probe: &DetailedProbe,
) -> Result<Histories, GateState> {
    let create_waiting_state = || GateState::WaitingForPeer {
        peer: peer.name.clone(),
    };
    let other = (prober.fetch_histories(peer).await).ok_or_else(create_waiting_state)?;
    let own = prober.get_histories();
    let mut is_same = !own.committed.conflicts_with(&other.committed)
        && !own.logged.shares_reused_ballot(&other.logged);
    if is_same
        && !(own.committed.has_term_ids() && other.committed.has_term_ids())
        && let Some(membership) = &probe.membership
    {
        is_same = (has_same_payloads(prober, peer, membership).await)
            .map_err(|_| create_waiting_state())?;
    }
    if !is_same {
        return Err(GateState::PeerMismatch {
            peer: peer.name.clone(),
            cause: DIFFERENT_HISTORIES_CAUSE.to_owned(),
        });
    }
    Ok(other)
}

/// Covers the entries without a term id. Applied entries are committed, so of two logs the higher one
/// contains those of both replicas. `target` is the highest log id of any peer, and `source` holds it.
pub(super) async fn has_same_log_ids(
    storage: &Storage,
    source: &PeerClient,
    target: LogId,
) -> Result<bool, CallError> {
    if storage.log.lock_index().get_last_log_id() <= Some(target) {
        let Some(applied) = storage.applier.get_applied_log_id() else {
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
