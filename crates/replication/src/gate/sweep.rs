//! Rules G1 and G2, which need no leader but every replica that G6 or G8 does not excuse.

use std::sync::Arc;

use super::cold_start::ColdStart;
use super::declaration::Declarations;
use super::history::compare_histories;
use super::plan::RecoveryPlan;
use crate::error::DIFFERENT_HISTORIES_CAUSE;
use crate::membership::{Membership, PublicKey};
use crate::probe::Prober;
use crate::revocation::fetch_report;
use crate::rpc::{DetailedProbe, PeerClient};
use crate::types::{Ballot, ClusterIdentity, get_next_index};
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

pub(super) async fn sweep_twice(
    prober: &Prober,
    declarations: &Declarations,
    cold_start: &ColdStart,
) -> Result<RecoveryPlan, SweepError> {
    let mut omitted_keys = declarations.list_lost_keys();
    let vouchers = prober.marker.get_confirming_vouchers();
    // A peer that is up is still asked, since its history may object.
    let mut dead_peers = prober.peers.list_clients();
    dead_peers.retain(|client| {
        vouchers.is_some_and(|vouchers| !vouchers.contains(&client.public_key))
            && !client.data.is_connected()
            && !omitted_keys.contains(&client.public_key)
    });
    omitted_keys.extend(dead_peers.iter().map(|client| client.public_key));
    let first_sweep = Sweep::run(prober, &omitted_keys).await?;
    let sweep = Sweep::run(prober, &omitted_keys).await?;
    if let (Some(vouchers), Some(dead_peer)) = (vouchers, dead_peers.first()) {
        // Otherwise the voters have changed, and a later start may have needed none of the vouchers.
        let is_in_group = |key: &PublicKey| *key == prober.peers.own_key || vouchers.contains(key);
        if !(sweep.find_membership()).is_some_and(|membership| membership.has_majority(is_in_group))
        {
            return Err(SweepError::Blocked(GateState::WaitingForPeer {
                peer: dead_peer.name.clone(),
            }));
        }
    }
    let get_boot_id = |probe: &DetailedProbe| probe.summary.boot_id;
    if (first_sweep.iter_probes().map(get_boot_id)).ne(sweep.iter_probes().map(get_boot_id)) {
        return Err(SweepError::Blocked(GateState::Probing));
    }
    let identity = sweep.find_identity(prober)?;
    let ballot = sweep
        .find_highest_ballot()
        .max(declarations.get_min_ballot());
    (sweep.check_histories(prober, cold_start, ballot).await).map_err(SweepError::Blocked)?;
    let source = (sweep.peers.iter()).max_by_key(|(_, probe)| probe.summary.last_log_id);
    Ok(RecoveryPlan {
        identity,
        ballot,
        is_target_new: false,
        target: source
            .and_then(|(client, probe)| Some((probe.summary.last_log_id?, client.clone()))),
    })
}

impl Sweep {
    /// Probes the configured peers, and then the members of the highest log, except `omitted_keys`.
    pub async fn run(prober: &Prober, omitted_keys: &[PublicKey]) -> Result<Self, SweepError> {
        let mut sweep = Self {
            own: prober.probe_self(),
            peers: Vec::new(),
        };
        let mut visited_keys = [omitted_keys, &[prober.peers.own_key]].concat();
        let configured = prober.peers.configured.borrow().peers.clone();
        loop {
            let membership = sweep.find_membership().unwrap_or_default();
            let mut peers = configured.iter().chain(membership.members.values());
            let Some(peer) = peers.find(|peer| !visited_keys.contains(&peer.public_key)) else {
                return Ok(sweep);
            };
            // It may hold the only copy of a commit, so G1 cannot omit it without a declaration.
            if prober.peers.dialer.is_revoked(&peer.public_key) {
                return Err(SweepError::Blocked(GateState::PeerMismatch {
                    peer: peer.name.clone(),
                    cause: "its key is listed as stolen; unless a leader lets this replica in, declare it lost".to_owned(),
                }));
            }
            let client = prober.peers.connect(peer);
            match prober
                .probe_peer(&client)
                .await
                .map_err(SweepError::Fatal)?
            {
                Some(probe)
                    if !prober
                        .storage
                        .gate
                        .is_fenced(&peer.public_key, probe.summary.incarnation)
                        && (prober
                            .marker
                            .inform_peer(&client, probe.summary.boot_id)
                            .await)
                            .map_err(|error| SweepError::Fatal(error.into()))?
                        && prober.headers.fetch_headers(&client).await
                        && fetch_report(
                            &prober.peers,
                            &client,
                            &prober.answer_probe(),
                            &probe.summary,
                        )
                        .await =>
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

    pub fn find_highest_ballot(&self) -> Option<Ballot> {
        let ballots = self
            .iter_probes()
            .flat_map(|DetailedProbe { summary, .. }| {
                [
                    summary.vote.map(|vote| vote.ballot),
                    summary.last_log_id.map(|log_id| log_id.ballot),
                ]
            });
        ballots.flatten().max()
    }

    /// Compares each peer's history with this replica's, and that of the highest log with the witnesses'.
    async fn check_histories(
        &self,
        prober: &Prober,
        cold_start: &ColdStart,
        ballot: Option<Ballot>,
    ) -> Result<(), GateState> {
        let mut highest = (self.own.summary.last_log_id, prober.get_histories().logged);
        let mut has_running_peer = false;
        let mut committed_end_indexes = Vec::new();
        for (client, probe) in &self.peers {
            let histories = compare_histories(prober, client, probe).await?;
            // Such a peer has itself waited for the witnesses, or has followed one that has.
            has_running_peer |= histories.has_passed_gate;
            // The peer may have committed more since its probe.
            let end_index = get_next_index(probe.summary.last_log_id);
            committed_end_indexes
                .push((end_index.min(histories.get_committed_end_index()), client));
            if probe.summary.last_log_id >= highest.0 {
                highest = (probe.summary.last_log_id, histories.logged);
            }
        }
        let (highest_log_id, mut history) = highest;
        // A fork can have the highest log by its term, and yet end before its cluster's committed entries.
        if let Some((_, client)) = (committed_end_indexes.iter())
            .find(|(end_index, _)| *end_index > get_next_index(highest_log_id))
        {
            return Err(GateState::PeerMismatch {
                peer: client.name.clone(),
                cause: DIFFERENT_HISTORIES_CAUSE.to_owned(),
            });
        }
        ballot.inspect(|ballot| history.raise_incarnation(*ballot));
        let membership = self.find_membership();
        let serial = membership
            .as_ref()
            .map_or(0, |membership| membership.serial);
        // Only a leader can let a non-member in, and the witnesses may not know its address yet.
        let is_non_member = membership
            .is_some_and(|membership| membership.find_node_id(&prober.peers.own_key).is_none());
        cold_start.check_history(&history, serial, has_running_peer || is_non_member)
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
    pub fn find_identity(&self, prober: &Prober) -> Result<ClusterIdentity, SweepError> {
        let (own_name, cluster_id) = (&prober.peers.own_name, self.own.summary.cluster_id);
        let configured = &prober.peers.initial_membership.members;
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
            if summary.cluster_id != cluster_id {
                let [actual, expected] = [summary.cluster_id, cluster_id].map(hex::encode);
                return refuse(format!("its cluster_id is {actual}, expected {expected}"));
            }
            let indexed_peer = configured.get(&summary.node_index.into());
            let has_same_order = summary.replica_count as usize == configured.len()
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
