//! Rule G5, which needs a leader with a majority, but no other peer.
//!
//! A majority without this replica accepts the entry after this start. So no higher ballot had been
//! won, every entry that was committed with a forgotten acknowledgement precedes it, and that
//! majority refuses a candidate that holds a forgotten vote.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::history::compare_histories;
use super::plan::{RETRY_DELAY, RecoveryPlan};
use crate::Error;
use crate::applier::Raft;
use crate::error::CallError;
use crate::probe::Prober;
use crate::rpc::{PeerClient, Request, Response};
use crate::status::GateState;
use crate::types::{CommandBatch, RaftData};

/// Set while the last leader that was asked has another history.
pub(super) type LeaderMismatch = parking_lot::Mutex<Option<GateState>>;

pub(crate) async fn commit_empty_entry(raft: &Raft) -> Result<Response, CallError> {
    match raft
        .client_write(RaftData::Commands(CommandBatch(Arc::default())))
        .await
    {
        Ok(response) => Ok(Response::Committed(response.log_id.into())),
        Err(error) => Err(CallError::Failed(error.to_string())),
    }
}

/// Asks each peer at its own pace, so that a silent one delays no other.
pub(super) async fn plan_recovery(
    prober: &Prober,
    mismatch: &LeaderMismatch,
) -> Result<RecoveryPlan, Error> {
    let mut calls = FuturesUnordered::new();
    let mut called_keys = BTreeSet::new();
    let mut retries = tokio::time::interval(RETRY_DELAY);
    loop {
        tokio::select! {
            biased;
            Some((key, result)) = calls.next() => {
                if let Some(plan) = result? {
                    return Ok(plan);
                }
                called_keys.remove::<[u8; 32]>(&key);
            }
            _ = retries.tick() => {
                for client in prober.peers.list_clients() {
                    if client.data.is_connected() && called_keys.insert(client.public_key) {
                        calls.push(async move { (client.public_key, request_entry(prober, client, mismatch).await) });
                    }
                }
            }
        }
    }
}

async fn request_entry(
    prober: &Prober,
    client: Arc<PeerClient>,
    mismatch: &LeaderMismatch,
) -> Result<Option<RecoveryPlan>, Error> {
    let Some(probe) = prober.probe_peer(&client).await? else {
        return Ok(None);
    };
    let (Some(identity), Some(vote), Some(membership)) = (
        probe.summary.get_identity(),
        probe.summary.vote,
        &probe.membership,
    ) else {
        return Ok(None);
    };
    let may_lead = vote.is_committed
        && membership.find_node_id(&client.public_key) == Some(vote.ballot.node_id);
    let is_member = prober.answer_probe().can_join(&probe.summary)
        && membership.find_node_id(&prober.peers.own_key).is_some();
    if !may_lead || !is_member {
        return Ok(None);
    }
    let objection = compare_histories(prober, &client, &probe).await.err();
    *mismatch.lock() =
        (objection.clone()).filter(|state| matches!(state, GateState::PeerMismatch { .. }));
    if objection.is_none()
        && prober.marker.is_seen_by_majority(prober, membership)
        && let Ok(Response::Committed(log_id)) = client.call(Request::CommitEmptyEntry).await
    {
        return Ok(Some(RecoveryPlan {
            identity,
            ballot: Some(log_id.ballot),
            is_target_new: true,
            target: Some((log_id, client)),
        }));
    }
    Ok(None)
}
