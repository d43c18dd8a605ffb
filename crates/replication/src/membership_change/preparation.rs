//! Prepares a list of replicas before the application commits it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::config::Peer;
use crate::error::{CallError, PrepareError};
use crate::leader_router::LeaderRouter;
use crate::membership::{PeerList, PublicKey};
use crate::peer_table::PeerTable;
use crate::rpc::{Request, Response};

/// How long the learners of a list stay after the last call for it. Covers the commit of a large
/// edition, and the pause between two attempts of a client.
const LEARNER_RETENTION: Duration = Duration::from_secs(60);

pub(crate) const MAX_QUEUED_PREPARATIONS: usize = 16;

type Verdict = Result<(), PrepareError>;
pub(crate) type PreparationCall = (PeerList, oneshot::Sender<Verdict>);

/// The list that the leader is preparing.
#[derive(Clone)]
pub(super) struct Preparation {
    pub list: PeerList,
    requester_key: PublicKey,
    expires_at: Instant,
    pub verdict: watch::Sender<Verdict>,
}

pub(crate) struct Preparations {
    router: LeaderRouter,
    peers: Arc<PeerTable>,
    request_timeout: Duration,
    current: Mutex<Option<Preparation>>,
}

impl Preparations {
    pub fn new(router: LeaderRouter, peers: Arc<PeerTable>, request_timeout: Duration) -> Self {
        Self {
            router,
            peers,
            request_timeout,
            current: Mutex::default(),
        }
    }

    /// Serves the application's calls, one at a time. Returns when `calls` is closed.
    pub async fn serve_calls(&self, mut calls: mpsc::Receiver<PreparationCall>) {
        while let Some((list, response)) = calls.recv().await {
            if !response.is_closed() {
                let _ = response.send(self.prepare_members(list).await);
            }
        }
    }

    async fn prepare_members(&self, list: PeerList) -> Verdict {
        let is_stolen = |peer: &&Peer| {
            (self.peers.dialer.revoked_keys.borrow()).is_known_stolen(&peer.public_key)
        };
        if let Some(peer) = list.peers.iter().find(is_stolen) {
            let cause = format!(
                "a signed edition has listed the key of gateway {} as stolen",
                peer.name
            );
            return Err(PrepareError::NotReady(cause));
        }
        if self.has_committed_peers(&list) {
            return Ok(());
        }
        // One timeout to find the leader, one for its verdict, and one for a leader change.
        let deadline = Instant::now() + 3 * self.request_timeout;
        let attempt = |_, leader_index| self.call_leader(leader_index, list.clone());
        (self.router.call_leader(deadline, attempt).await)
            .unwrap_or_else(|error| Err(PrepareError::Unavailable(error.to_string())))
    }

    fn has_committed_peers(&self, list: &PeerList) -> bool {
        (self.peers.committed.borrow().as_ref()).is_some_and(|committed| {
            committed.peers.len() == list.peers.len()
                && list.peers.iter().all(|peer| committed.has_address(peer))
        })
    }

    async fn call_leader(&self, leader_index: usize, list: PeerList) -> Result<Verdict, CallError> {
        let Some(leader) = self.peers.get_member(leader_index) else {
            return self.prepare_locally(self.peers.own_key, list).await;
        };
        if leader.get_feature_version() < 4 {
            let cause = format!(
                "the leader {} is not connected, or not upgraded",
                leader.name
            );
            return Err(CallError::Rejected(cause));
        }
        match leader.call(Request::PrepareMembers(list)).await? {
            Response::Prepared(verdict) => Ok(verdict),
            _ => Err(CallError::from_unexpected_response()),
        }
    }

    /// Returns the first success, or else the verdict after `request_timeout`.
    pub async fn prepare_locally(
        &self,
        requester_key: PublicKey,
        list: PeerList,
    ) -> Result<Verdict, CallError> {
        let reject = |cause: &str| Err(CallError::Rejected(cause.to_owned()));
        if !self.router.is_leading() {
            return reject("the replica is not the leader");
        }
        // A learner could otherwise keep itself in the membership.
        let membership = self.peers.get_membership();
        if (membership.find_node_id(&requester_key)).is_none_or(|id| membership.is_learner(id)) {
            let cause = "this gateway does not vote; publish at another one".to_owned();
            return Ok(Err(PrepareError::Unavailable(cause)));
        }
        // The requester may have failed to load the committed list.
        if self.has_committed_peers(&list) {
            return Ok(Ok(()));
        }
        let verdict = self.start_preparation(requester_key, list);
        let mut verdicts = verdict.subscribe();
        let _ = timeout(self.request_timeout, verdicts.wait_for(Result::is_ok)).await;
        let result = verdicts.borrow().clone();
        let mut current = self.current.lock();
        if !(current.as_ref()).is_some_and(|current| current.verdict.same_channel(&verdict)) {
            let cause =
                "another edition or another leader has superseded the preparation".to_owned();
            return Ok(Err(PrepareError::Unavailable(cause)));
        }
        if let Err(PrepareError::NotReady(_)) = result {
            *current = None;
        }
        Ok(result)
    }

    /// Replaces the preparation of another list. Calls for one list share the verdict.
    fn start_preparation(
        &self,
        requester_key: PublicKey,
        list: PeerList,
    ) -> watch::Sender<Verdict> {
        let cause = "the leader has not checked the listed gateways yet".to_owned();
        let mut current = self.current.lock();
        let verdict = (current.take().filter(|current| current.list == list))
            .map_or_else(|| watch::Sender::new(Ok(())), |current| current.verdict);
        verdict.send_modify(|verdict| *verdict = Err(PrepareError::Unavailable(cause)));
        *current = Some(Preparation {
            list,
            requester_key,
            expires_at: Instant::now() + self.request_timeout + LEARNER_RETENTION,
            verdict: verdict.clone(),
        });
        verdict
    }

    /// Ends a preparation that is outdated, and returns the one that remains.
    pub(super) fn update_preparation(
        &self,
        now: Instant,
        committed_serial: u64,
    ) -> Option<Preparation> {
        let mut current = self.current.lock();
        current.take_if(|current| {
            !self.router.is_leading()
                || now >= current.expires_at
                || committed_serial >= current.list.serial
                || self.peers.dialer.is_revoked(&current.requester_key)
        });
        current.clone()
    }
}
