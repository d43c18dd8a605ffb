//! Changes the membership on the leader, one entry at a time. This module observes and acts, and
//! [`planner`] decides.

mod planner;
mod preparation;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, LogIdOptionExt, Precondition, RaftMetrics};
use tokio::sync::watch;
use tokio::time::Instant;

use self::planner::{Observation, Step};
pub(crate) use self::preparation::{MAX_QUEUED_PREPARATIONS, PreparationCall, Preparations};
use crate::applier::Raft;
use crate::config::Peer;
use crate::failover::{FailoverHandle, HandoverCause};
use crate::fork::PeerVerdicts;
use crate::history::History;
use crate::membership::{Membership, PeerList, RaftMembership};
use crate::probe::Prober;
use crate::rpc::PeerConnection;
use crate::status::StatusPublisher;
use crate::types::TypeConfig;
use crate::witnesses::Witnesses;

/// The feature version of a membership with keys.
const MEMBER_KEYS_VERSION: u32 = 2;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A replica has caught up if it holds what was committed this many checks ago. That exceeds the
/// longest supported round trip, by which a distant replica always lags.
const MAX_LAG_CHECK_COUNT: usize = 6;

pub(crate) struct MembershipDriver<'a> {
    prober: &'a Prober,
    failover: &'a FailoverHandle,
    status: &'a StatusPublisher,
    preparations: &'a Preparations,
    verdicts: &'a PeerVerdicts,
    raft: &'a Raft,
    witnesses: Option<&'a dyn Witnesses>,
    /// Of the last checks, oldest first.
    committed_end_indexes: VecDeque<u64>,
    /// Each dials only its entry's address.
    address_checks: Vec<(Peer, PeerConnection)>,
    /// At the last check.
    awaits_witnesses: bool,
}

impl<'a> MembershipDriver<'a> {
    pub fn new(
        prober: &'a Prober,
        failover: &'a FailoverHandle,
        status: &'a StatusPublisher,
        preparations: &'a Preparations,
        verdicts: &'a PeerVerdicts,
        raft: &'a Raft,
        witnesses: Option<&'a dyn Witnesses>,
    ) -> Self {
        Self {
            prober,
            failover,
            status,
            preparations,
            verdicts,
            raft,
            witnesses,
            committed_end_indexes: VecDeque::new(),
            address_checks: Vec::new(),
            awaits_witnesses: false,
        }
    }

    /// Returns only if the applied state cannot be synced.
    pub async fn run(mut self) -> io::Error {
        loop {
            match self.take_step().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => return error,
            }
            if self.committed_end_indexes.len() == MAX_LAG_CHECK_COUNT {
                self.committed_end_indexes.pop_front();
            }
            let committed = self.raft.metrics().borrow_watched().cluster_committed;
            self.committed_end_indexes.push_back(committed.next_index());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns whether it has committed a membership entry.
    async fn take_step(&mut self) -> io::Result<bool> {
        let peers = &self.prober.peers;
        let is_leading = self.status.borrow().leading_term.is_some();
        let committed = peers.committed.borrow().clone();
        let committed_serial = committed.as_ref().map_or(0, |list| list.serial);
        let preparation = (self.preparations).update_preparation(Instant::now(), committed_serial);
        let prepared = (preparation.as_ref())
            .map_or_else(Vec::new, |preparation| preparation.list.peers.clone());
        peers.set_prepared_peers(prepared.clone());
        if !is_leading {
            self.address_checks.clear();
            return Ok(false);
        }
        let metrics = self.raft.metrics().borrow_watched().clone();
        let membership = Membership::from(metrics.membership_config.membership());
        if !membership.has_keys() {
            let step = Step::SetMembers(Membership::clone(&peers.initial_membership));
            // Release 0.1.0 discards a log with keys as damaged. It serves only if all replicas start,
            // so one durable state that it refuses keeps it from serving without that log.
            let applier = &self.prober.storage.applier;
            return Ok(applier
                .persist_if_version_required(MEMBER_KEYS_VERSION)
                .await?
                && self.perform_step(&metrics, step).await);
        }
        // Without a list, a leader only completes the change of an earlier one, and prepares the first list.
        let committed = match committed {
            Some(list) => list,
            None if membership.voter_sets.len() > 1 || preparation.is_some() => {
                membership.list_voters()
            }
            None => return Ok(false),
        };
        self.update_address_checks(&membership, &committed, &prepared);
        let observation = self.observe_members(&metrics, membership, committed, prepared);
        if !std::mem::replace(&mut self.awaits_witnesses, observation.awaits_witnesses)
            && self.awaits_witnesses
        {
            tracing::info!(
                "an added gateway votes only once a coordinator and the threshold of a group's members have stored a checkpoint"
            );
        }
        if let Some(preparation) = preparation {
            (preparation.verdict).send_modify(|verdict| *verdict = observation.check_preparation());
        }
        Ok(match observation.plan_step() {
            Some(step) => self.perform_step(&metrics, step).await,
            None => false,
        })
    }

    /// Dials the prepared addresses that the committed list lacks, and the committed ones that the log lacks.
    fn update_address_checks(
        &mut self,
        membership: &Membership,
        committed: &PeerList,
        prepared: &[Peer],
    ) {
        let has_moved = |peer: &&Peer| {
            (membership.members.values()).any(|member| {
                member.public_key == peer.public_key && member.address != peer.address
            })
        };
        let new_peers = Vec::from_iter(
            (prepared.iter().filter(|peer| !committed.has_address(peer)))
                .chain(committed.peers.iter().filter(has_moved)),
        );
        (self.address_checks).retain(|(peer, _)| new_peers.contains(&peer));
        for peer in new_peers {
            if self.address_checks.iter().all(|(other, _)| other != peer) {
                let (_, addresses) = watch::channel(vec![peer.address.clone()]);
                let connection =
                    (self.prober.peers.dialer).connect(&peer.name, peer.public_key, addresses);
                self.address_checks.push((peer.clone(), connection));
            }
        }
    }

    fn observe_members(
        &self,
        metrics: &RaftMetrics<TypeConfig>,
        membership: Membership,
        committed: PeerList,
        prepared: Vec<Peer>,
    ) -> Observation {
        // A replica whose disk is full, or that has just stopped, lacks the last membership entry.
        let min_end_index = (*self.committed_end_indexes.front().unwrap_or(&u64::MAX))
            .max(metrics.membership_config.log_id().next_index());
        let has_caught_up = |node_id: u64| {
            let matched = (metrics.replication.as_ref()).and_then(|matched| matched.get(&node_id));
            self.failover.is_reachable(node_id as usize)
                && matched.is_some_and(|log_id| log_id.next_index() >= min_end_index)
        };
        let select_ids =
            |includes_leader: bool, is_included: &dyn Fn(u64) -> bool| -> BTreeSet<u64> {
                (membership.members.keys().copied())
                    .filter(|id| {
                        if *id == metrics.id {
                            includes_leader
                        } else {
                            is_included(*id)
                        }
                    })
                    .collect()
            };
        let is_connected = |node_id: u64| {
            (self
                .prober
                .peers
                .find_client(&membership.members[&node_id].public_key))
            .is_some_and(|client| client.data.is_connected())
        };
        let is_disk_blocked = self.status.borrow().is_disk_blocked;
        let (applier, entry_log_id) = (
            &self.prober.storage.applier,
            metrics.membership_config.log_id(),
        );
        let has_learner = membership
            .members
            .keys()
            .any(|id| membership.is_learner(*id));
        let awaits_witnesses = (self
            .witnesses
            .filter(|_| has_learner && applier.can_store_history()))
        .is_some_and(|witnesses| {
            let index = entry_log_id.index().unwrap_or_default();
            !witnesses.is_witnessed(&applier.read_history(History::clone), index)
        });
        Observation {
            awaits_witnesses,
            leader_id: metrics.id,
            committed,
            prepared,
            addable_keys: self.verdicts.list_addable_keys(),
            answered_peers: (self.address_checks.iter())
                .filter(|(_, connection)| connection.is_connected())
                .map(|(peer, _)| peer.clone())
                .collect(),
            connected_ids: select_ids(true, &is_connected),
            caught_up_ids: select_ids(true, &has_caught_up),
            writable_ids: select_ids(!is_disk_blocked, &|id| {
                self.failover.can_peer_lead(id as usize)
            }),
            membership,
        }
    }

    /// Changes nothing if another membership has followed that of `metrics`.
    async fn perform_step(&self, metrics: &RaftMetrics<TypeConfig>, step: Step) -> bool {
        let next = match &step {
            Step::SetMembers(next) | Step::Append(next) => next,
            Step::TransferLeadership(successor) => {
                let cause = HandoverCause::Requested(*successor as usize);
                self.failover.request_handover(cause);
                return false;
            }
        };
        let preconditions = [Precondition::LastMembershipLogId {
            last_membership_log_id: *metrics.membership_config.log_id(),
        }];
        let next_for_raft = RaftMembership::from(next);
        let result = match step {
            // `append_membership` refuses to change a member's data.
            Step::SetMembers(_) => {
                let nodes = (next_for_raft.nodes()).map(|(node_id, node)| (*node_id, node.clone()));
                let change = ChangeMembers::SetNodes(nodes.collect());
                (self
                    .raft
                    .change_membership_if(change, true, preconditions)
                    .await)
                    .map(drop)
            }
            _ => (self
                .raft
                .append_membership(next_for_raft, EntryPayload::Blank, preconditions)
                .await)
                .map(drop),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot change the membership");
            return false;
        }
        let list_names = |voters: &BTreeSet<u64>| {
            Vec::from_iter(voters.iter().map(|node_id| &next.members[node_id].name))
        };
        let voters: Vec<_> = next.voter_sets.iter().map(list_names).collect();
        tracing::info!(
            ?voters,
            member_count = next.members.len(),
            serial = next.serial,
            "membership changed"
        );
        true
    }
}
