//! Rules G1, G2 and G7, which need no leader but every replica.

use std::sync::Arc;

use tokio::time::Instant;

use super::probe::{probe_peer, probe_self};
use super::{RETRY_DELAY, RecoveryPlan};
use crate::fork::{fetch_removed_learner_ids, get_removed_learner_ids};
use crate::membership::{Membership, PublicKey};
use crate::node::Node;
use crate::notice::find_later_notice;
use crate::revocation::fetch_report;
use crate::rpc::{DetailedProbe, PeerClient};
use crate::types::ClusterIdentity;
use crate::{Error, GateState};

pub(super) struct Sweep {
    pub own: DetailedProbe,
    pub peers: Vec<(Arc<PeerClient>, DetailedProbe)>,
}

pub(super) enum SweepError {
    /// A later sweep may succeed.
    Blocked(GateState),
    Fatal(Error),
}

/// Waits for as long as a peer does not answer.
pub(super) async fn plan_recovery(node: &Node) -> Result<RecoveryPlan, Error> {
    let notice_deadline = Instant::now() + node.config.settings.notice_timeout;
    loop {
        match sweep_twice(node, notice_deadline).await {
            Ok(plan) => return Ok(plan),
            Err(SweepError::Blocked(state)) => node.set_gate_state(state),
            Err(SweepError::Fatal(error)) => return Err(error),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn sweep_twice(node: &Node, notice_deadline: Instant) -> Result<RecoveryPlan, SweepError> {
    let mut lost_keys = node.lost_keys.lock().clone();
    lost_keys.retain(|key| node.is_fenced(key));
    let first_sweep = Sweep::run(node, &lost_keys).await?;
    let sweep = Sweep::run(node, &lost_keys).await?;
    let get_boot_id = |probe: &DetailedProbe| probe.summary.boot_id;
    if (first_sweep.iter_probes().map(get_boot_id)).ne(sweep.iter_probes().map(get_boot_id)) {
        return Err(SweepError::Blocked(GateState::Probing));
    }
    if sweep.peers.is_empty() {
        if let Some(notice) = find_later_notice(node) {
            return Err(SweepError::Blocked(GateState::PeerMismatch {
                cause: notice.describe_rollback(),
                peer: notice.sender_name,
            }));
        }
        if Instant::now() < notice_deadline {
            return Err(SweepError::Blocked(GateState::Probing));
        }
    }
    let ballots = sweep
        .iter_probes()
        .flat_map(|DetailedProbe { summary, .. }| {
            [
                summary.vote.map(|vote| vote.ballot),
                summary.last_log_id.map(|log_id| log_id.ballot),
            ]
        });
    let identity = sweep.find_identity(node)?;
    sweep.check_highest_logs(node).await?;
    let source = (sweep.peers.iter()).max_by_key(|(_, probe)| probe.summary.last_log_id);
    Ok(RecoveryPlan {
        identity,
        ballot: ballots.flatten().max(),
        is_target_new: false,
        target: source
            .and_then(|(client, probe)| Some((probe.summary.last_log_id?, client.clone()))),
        source_membership: source.and_then(|(_, probe)| probe.membership.clone()),
    })
}

impl Sweep {
    /// Probes the configured peers, and then the members of the highest log, except `lost_keys`.
    pub async fn run(node: &Node, lost_keys: &[PublicKey]) -> Result<Self, SweepError> {
        let mut sweep = Self {
            own: probe_self(node),
            peers: Vec::new(),
        };
        let mut visited_keys = [lost_keys, &[node.peers.own_key]].concat();
        let configured = node.peers.configured.borrow().peers.clone();
        loop {
            let membership = sweep.find_membership().unwrap_or_default();
            let mut peers = configured.iter().chain(membership.members.values());
            let Some(peer) = peers.find(|peer| !visited_keys.contains(&peer.public_key)) else {
                return Ok(sweep);
            };
            // It may hold the only copy of a commit, so G1 cannot omit it without a declaration.
            if node.peers.dialer.is_revoked(&peer.public_key) {
                return Err(SweepError::Blocked(GateState::PeerMismatch {
                    peer: peer.name.clone(),
                    cause: "its key is listed as stolen; unless a leader lets this replica in, declare it lost".to_owned(),
                }));
            }
            let client = node.peers.connect(peer);
            match probe_peer(node, &client).await.map_err(SweepError::Fatal)? {
                Some(probe)
                    if !node
                        .storage
                        .gate
                        .is_fenced(&peer.public_key, probe.summary.incarnation)
                        && fetch_report(node, &client, &probe.summary).await =>
                {
                    sweep.peers.push((client, probe))
                }
                _ => {
                    return Err(SweepError::Blocked(GateState::WaitingForPeer {
                        peer: peer.name.clone(),
                    }));
                }
            }
            visited_keys.push(peer.public_key);
        }
    }

    fn iter_probes(&self) -> impl Iterator<Item = &DetailedProbe> {
        self.peers.iter().map(|(_, probe)| probe).chain([&self.own])
    }

    /// Fails if a highest log is that of a [fork](crate::fork), which G4 would copy or keep.
    async fn check_highest_logs(&self, node: &Node) -> Result<(), SweepError> {
        let own_name = &node.config.peers[node.config.node_index].name;
        let probes = (self.peers.iter())
            .map(|(client, probe)| (&client.name, Some(client), probe))
            .chain([(own_name, None, &self.own)]);
        let mut logs = Vec::new();
        for (name, client, probe) in probes {
            if let Some(membership) = &probe.membership {
                logs.push((name, client, probe.summary.last_log_id, membership));
            }
        }
        let highest = (self.iter_probes().map(|probe| probe.summary.last_log_id)).max();
        for &(name, client, last_log_id, membership) in &logs {
            if Some(last_log_id) != highest || !membership.has_one_voter() {
                continue;
            }
            let removed_ids = match client {
                Some(client) => fetch_removed_learner_ids(client).await.ok_or_else(|| {
                    SweepError::Blocked(GateState::WaitingForPeer { peer: name.clone() })
                })?,
                None => get_removed_learner_ids(node),
            };
            if let Some(&(other_name, ..)) = logs.iter().find(|(.., other)| {
                membership.is_sole_voter_behind(other)
                    || membership.is_sole_voter_without_promotion(&removed_ids, other)
            }) {
                return Err(SweepError::Blocked(GateState::PeerMismatch {
                    peer: String::clone(if name == own_name { other_name } else { name }),
                    cause: format!(
                        "{name} and {other_name} have committed different histories: {name} has led alone without the replicas that the log of {other_name} adds, as after a rollback; to continue that log, move aside the data directory of {name}"
                    ),
                }));
            }
        }
        Ok(())
    }

    /// Returns the membership of the highest log, if it has keys.
    pub fn find_membership(&self) -> Option<Arc<Membership>> {
        let highest = self
            .iter_probes()
            .max_by_key(|probe| probe.summary.last_log_id)?;
        highest
            .membership
            .clone()
            .filter(|membership| membership.has_keys())
    }

    /// Returns the identity on which all replicas that have one agree.
    pub fn find_identity(&self, node: &Node) -> Result<ClusterIdentity, SweepError> {
        let config = &node.config;
        let own_name = &config.peers[config.node_index].name;
        let mut found = self
            .own
            .summary
            .get_identity()
            .map(|identity| (identity, own_name));
        let needs_same_order = self.find_membership().is_none()
            && self
                .iter_probes()
                .any(|probe| probe.summary.last_log_id.is_some());
        for (client, DetailedProbe { summary, .. }) in &self.peers {
            let refuse = |cause| {
                Err(SweepError::Blocked(GateState::PeerMismatch {
                    peer: client.name.clone(),
                    cause,
                }))
            };
            if summary.cluster_id != config.cluster_id {
                let [actual, expected] = [summary.cluster_id, config.cluster_id].map(hex::encode);
                return refuse(format!("its cluster_id is {actual}, expected {expected}"));
            }
            let indexed_peer = config.peers.get(summary.node_index as usize);
            let has_same_order = summary.replica_count as usize == config.peers.len()
                && indexed_peer.is_some_and(|peer| peer.public_key == client.public_key);
            if needs_same_order && !has_same_order {
                return refuse(format!(
                    "it is configured as index {} of {} replicas, unlike here; the list cannot change until all replicas are upgraded",
                    summary.node_index, summary.replica_count
                ));
            }
            match (found, summary.get_identity()) {
                (Some((expected, holder)), Some(actual)) if actual != expected => {
                    return refuse(format!(
                        "it and {holder} were restored or initialized separately; move aside the data directory of the one whose history is to be discarded"
                    ));
                }
                (None, Some(actual)) => found = Some((actual, &client.name)),
                _ => {}
            }
        }
        (found.map(|(identity, _)| identity))
            .ok_or(SweepError::Blocked(GateState::WaitingForInitialization))
    }
}
