//! The links to the gateways: heartbeats to all of them, and results to the leader.
//!
//! Work outlasts a term, so a leader change costs no second signing round.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use frostproof_flow::COORDINATOR_HEARTBEAT_INTERVAL;
use frostproof_protocol::{
    PublicKey, RequestId, RequesterSignature,
    wire::{CoordinatorToGateway, Credit, Dispatch, SlowSigner},
};

use crate::Output;

/// How long results and requests wait for a new leader. After a longer outage, one more signing
/// round makes no difference to a client.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// For what is not urgent.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Gateways {
    credit: Credit,
    connected_keys: BTreeSet<PublicKey>,
    /// The key and the term.
    leader: Option<(PublicKey, u64)>,
    /// The gateways whose announcement was ignored for its term, with all that followed it.
    ignored_keys: BTreeSet<PublicKey>,
    leader_lost_at: Duration,
    next_status_at: Duration,
    next_report_at: Duration,
    has_listed_slow_signers: bool,
    /// Results that the leader may not have committed. A restored registry may reuse a request id,
    /// so each has the authorization that identifies its statement.
    results: HashMap<RequestId, (RequesterSignature, CoordinatorToGateway)>,
    /// The keys of `results`, oldest first, with their times.
    result_order: VecDeque<(Duration, RequestId)>,
    outputs: VecDeque<Output>,
}

impl Gateways {
    pub fn new(credit: Credit) -> Self {
        Self {
            credit,
            connected_keys: BTreeSet::new(),
            leader: None,
            ignored_keys: BTreeSet::new(),
            leader_lost_at: Duration::ZERO,
            next_status_at: Duration::ZERO,
            next_report_at: Duration::ZERO,
            has_listed_slow_signers: false,
            results: HashMap::new(),
            result_order: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn get_leader(&self) -> Option<PublicKey> {
        self.leader.map(|(key, _)| key)
    }

    /// Returns whether no leader is expected to adopt the running requests any more.
    pub fn is_handover_expired(&self, now: Duration) -> bool {
        self.leader.is_none() && now >= self.leader_lost_at + HANDOVER_TIMEOUT
    }

    pub fn connect_gateway(&mut self, now: Duration, key: PublicKey) {
        self.connected_keys.insert(key);
        self.next_status_at = self.next_status_at.min(now);
    }

    pub fn disconnect_gateway(&mut self, now: Duration, key: PublicKey) {
        self.connected_keys.remove(&key);
        self.ignored_keys.remove(&key);
        if self.leader.take_if(|leader| leader.0 == key).is_some() {
            self.leader_lost_at = now;
            // A restore lowers the term, so one of these may lead. It announces itself on each new link.
            let ignored_keys = std::mem::take(&mut self.ignored_keys);
            (self.outputs).extend(ignored_keys.into_iter().map(Output::CloseLink));
        }
    }

    /// Returns false for a term below the connected leader's.
    pub fn accept_leader(&mut self, key: PublicKey, term: u64) -> bool {
        let is_accepted = self.leader.is_none_or(|leader| term >= leader.1);
        if is_accepted {
            // The leader and a follower that forwards for it announce one term, and may be heard in any order.
            let previous = self.leader.replace((key, term));
            (self.ignored_keys).extend(
                previous
                    .filter(|leader| leader.1 == term)
                    .map(|leader| leader.0),
            );
            self.ignored_keys.remove(&key);
        } else {
            self.ignored_keys.insert(key);
        }
        is_accepted
    }

    /// Gives a new leader the recent results, and the ids of the requests that are still running.
    pub fn send_handover(&mut self, now: Duration, request_ids: Vec<RequestId>) {
        self.expire_results(now);
        // The newest are the least likely to be committed.
        for index in (0..self.result_order.len()).rev() {
            self.send_to_leader(self.results[&self.result_order[index].1].1.clone());
        }
        self.send_to_leader(CoordinatorToGateway::Retained { request_ids });
    }

    pub fn send_to_leader(&mut self, message: CoordinatorToGateway) {
        if let Some(key) = self.get_leader() {
            self.outputs.push_back(Output::Gateway(key, message));
        }
    }

    pub fn send_to_followers(&mut self, message: CoordinatorToGateway) {
        let leader_key = self.get_leader();
        let keys = (self.connected_keys.iter()).filter(|key| Some(**key) != leader_key);
        (self.outputs).extend(keys.map(|key| Output::Gateway(*key, message.clone())));
    }

    pub fn send_result(
        &mut self,
        now: Duration,
        dispatch: &Dispatch,
        result: CoordinatorToGateway,
    ) {
        self.send_to_leader(result.clone());
        let entry = (dispatch.authorization, result);
        if self.results.insert(dispatch.request_id, entry).is_none() {
            self.result_order.push_back((now, dispatch.request_id));
        }
        self.expire_results(now);
    }

    /// Returns whether `dispatch` has a recent result.
    pub fn resend_result(&mut self, dispatch: &Dispatch) -> bool {
        (self.results.get(&dispatch.request_id))
            .filter(|(authorization, _)| *authorization == dispatch.authorization)
            .map(|(_, result)| result.clone())
            .map(|result| self.send_to_leader(result))
            .is_some()
    }

    pub fn get_next_status_time(&self) -> Duration {
        self.next_status_at
    }

    pub fn send_status(&mut self, now: Duration, ready_signer_count: u32) {
        self.next_status_at = now + COORDINATOR_HEARTBEAT_INTERVAL;
        let status = CoordinatorToGateway::Status {
            ready_signer_count,
            credit: self.credit,
        };
        let keys = self.connected_keys.iter();
        self.outputs
            .extend(keys.map(|key| Output::Gateway(*key, status.clone())));
    }

    pub fn is_report_due(&self, now: Duration) -> bool {
        self.next_report_at <= now
    }

    /// Sends an empty list only to clear the last one.
    pub fn send_slow_signers(&mut self, now: Duration, signers: Vec<SlowSigner>) {
        self.next_report_at = now + REPORT_INTERVAL;
        if self.has_listed_slow_signers || !signers.is_empty() {
            self.has_listed_slow_signers = !signers.is_empty();
            self.send_to_leader(CoordinatorToGateway::SlowSigners(signers));
        }
    }

    fn expire_results(&mut self, now: Duration) {
        while let Some(&(signed_at, request_id)) = self.result_order.front()
            && (now >= signed_at + HANDOVER_TIMEOUT
                || self.results.len() > self.credit.request_count as usize)
        {
            self.result_order.pop_front();
            self.results.remove(&request_id);
        }
        assert_eq!(self.results.len(), self.result_order.len());
    }
}
