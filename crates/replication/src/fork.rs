//! Keeps a fork apart from its cluster, and stops it.
//!
//! Voters that were all rolled back to before their cluster grew form a *fork*. Its membership lacks the
//! added replicas, or its boot gate would have asked them. So entries can pass between the two histories
//! only if the fork adds such a peer, or follows one, and both need a comparison of the histories first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::blocking::run_blocking;
use crate::error::{CallError, DIFFERENT_HISTORIES_CAUSE, Error};
use crate::gate::{Comparison, compare_with_peer};
use crate::gate_record::ForkRecord;
use crate::history::History;
use crate::membership::{Membership, PublicKey};
use crate::probe::Prober;
use crate::read_barrier::ReadBarriers;
use crate::rpc::PeerClient;
use crate::rpc::messages::Histories;
use crate::status::{GateState, StatusPublisher};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Only an operator ends a mismatch, and a comparison may read the whole log.
const MISMATCH_RETRY_DELAY: Duration = Duration::from_secs(1);

const FORK_CAUSE: &str = "this replica has led beside its cluster since a rollback, so the two have different histories; move its data directory aside and start it with the latest manifest or, if no such cluster exists, restore from that directory";

/// Returns the state in which the gate stays if an earlier run of this incarnation was a fork.
pub(crate) fn find_recorded_fork(prober: &Prober) -> Option<GateState> {
    let record = prober.storage.gate.get_fork_record()?;
    (Some(record.incarnation) == prober.peers.dialer.get_incarnation())
        .then(|| describe_fork(&record.peer_name))
}

fn describe_fork(peer_name: &str) -> GateState {
    GateState::PeerMismatch {
        peer: peer_name.to_owned(),
        cause: FORK_CAUSE.to_owned(),
    }
}

/// The result of the last comparison with one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Verdict {
    /// The peer has not answered, or was declared lost.
    #[default]
    Unknown,
    /// The peer has committed nothing that this history lacks.
    Addable {
        can_lead: bool,
    },
    /// It may have. If it holds all that this replica has committed, it can lead.
    NotAddable {
        can_lead: bool,
    },
    DifferentHistory,
    /// Like `DifferentHistory`, and this replica's side is the one that went back.
    OwnFork,
}

/// The peers that this replica has compared its history with.
#[derive(Default)]
pub(crate) struct PeerVerdicts(Mutex<BTreeMap<PublicKey, Verdict>>);

impl PeerVerdicts {
    /// Returns the keys that a leader may add, since they lose no committed entry by following it.
    pub fn list_addable_keys(&self) -> BTreeSet<PublicKey> {
        (self.0.lock().iter())
            .filter(|(_, verdict)| matches!(verdict, Verdict::Addable { .. }))
            .map(|(key, _)| *key)
            .collect()
    }

    /// Fails unless Raft may get the requests of `key`, whose link has announced `sender_history`.
    /// A peer that lacks a committed entry cannot be elected, so this refuses no valid request for long.
    pub fn check_sender(
        &self,
        prober: &Prober,
        key: &PublicKey,
        sender_history: &History,
    ) -> Result<(), CallError> {
        let reject = |cause: &str| Err(CallError::Rejected(cause.to_owned()));
        let needs_verdict = if prober.peers.find_node_id(key).is_some() {
            // A fork that runs release 0.4.0 adds its former peers, and gets term ids before they do.
            sender_history.has_term_ids() && !prober.storage.has_term_ids()
        } else if prober.is_sole_voter() {
            // A follower may have missed the sender's addition, but a sole voter cannot have.
            return reject("this sole voter has not added the sender");
        } else {
            // Otherwise the link has compared the term ids.
            !(sender_history.has_term_ids()
                && prober.storage.applier.read_history(History::has_term_ids))
        };
        match self.0.lock().get(key) {
            _ if !needs_verdict => Ok(()),
            Some(Verdict::Addable { can_lead: true } | Verdict::NotAddable { can_lead: true }) => {
                Ok(())
            }
            _ => reject("the sender's log is not known to hold this replica's committed entries"),
        }
    }
}

/// Maintains the verdicts of a replica that takes part in Raft.
pub(crate) struct ForkDetector<'a> {
    pub prober: &'a Prober,
    pub barriers: &'a ReadBarriers,
    pub status: &'a StatusPublisher,
    pub verdicts: &'a PeerVerdicts,
}

impl ForkDetector<'_> {
    /// Returns when this replica has to stop. Each peer has its own pace, so a silent one delays no other.
    pub async fn run(self) -> Error {
        let mut tasks = FuturesUnordered::new();
        let mut task_keys = BTreeSet::new();
        let mut ticks = interval(CHECK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(result) = tasks.next() => match result {
                    Ok(key) => {
                        task_keys.remove::<PublicKey>(&key);
                        self.verdicts.0.lock().remove(&key);
                    }
                    Err(error) => return error,
                },
                _ = ticks.tick() => {
                    for client in self.prober.peers.list_clients() {
                        if self.needs_comparison(&client) && task_keys.insert(client.public_key) {
                            tasks.push(self.watch_peer(client));
                        }
                    }
                }
            }
        }
    }

    fn needs_comparison(&self, client: &PeerClient) -> bool {
        let (peers, key) = (&self.prober.peers, &client.public_key);
        client.data.is_connected()
            && peers.find_client(key).is_some()
            && (peers.find_node_id(key).is_none() || !self.prober.storage.has_term_ids())
    }

    /// Returns the key of `client` once that needs no verdict.
    async fn watch_peer(&self, client: Arc<PeerClient>) -> Result<PublicKey, Error> {
        // The peer's boot id, and the index below which its payloads have been compared.
        let mut progress = (0, 0);
        while self.needs_comparison(&client) {
            let verdict = self.judge_peer(&client, &mut progress).await?;
            let previous = self.verdicts.0.lock().insert(client.public_key, verdict);
            let is_repeated = previous == Some(verdict);
            match verdict {
                // A comparison takes several calls, between which the peer may have changed its disk.
                Verdict::OwnFork if is_repeated => return Err(self.record_fork(&client).await),
                Verdict::OwnFork => continue,
                Verdict::DifferentHistory if is_repeated => sleep(MISMATCH_RETRY_DELAY).await,
                Verdict::DifferentHistory => {
                    tracing::error!("refusing peer {}: {DIFFERENT_HISTORIES_CAUSE}", client.name);
                }
                _ => {}
            }
            sleep(CHECK_INTERVAL).await;
        }
        Ok(client.public_key)
    }

    async fn judge_peer(
        &self,
        client: &PeerClient,
        (boot_id, hashed_end_index): &mut (u128, u64),
    ) -> Result<Verdict, Error> {
        let (prober, key) = (self.prober, &client.public_key);
        let Some(probe) = prober.probe_peer(client).await? else {
            return Ok(Verdict::Unknown);
        };
        // An empty peer has nothing to overwrite, and one of another incarnation accepts no entry.
        let Some(membership) = (probe.membership.as_deref())
            .filter(|_| probe.summary.incarnation == prober.peers.dialer.get_incarnation())
        else {
            return Ok(Verdict::Addable { can_lead: false });
        };
        if prober.is_fenced(key) {
            return Ok(Verdict::Unknown);
        }
        if std::mem::replace(boot_id, probe.summary.boot_id) != *boot_id {
            *hashed_end_index = 0;
        }
        let Ok((comparison, other)) =
            compare_with_peer(prober, client, &probe, hashed_end_index).await
        else {
            return Ok(Verdict::Unknown);
        };
        let get_own_membership = || prober.storage.get_membership().unwrap_or_default();
        let is_ahead = || {
            other.get_committed_end_index() > prober.get_histories().get_committed_end_index()
                || get_own_membership().lacks_voter_of(membership)
        };
        // After a read barrier, this replica holds all that its own side has committed.
        let is_different = comparison == Comparison::Different
            || prober.peers.find_node_id(key).is_none()
                && is_ahead()
                && self.status.borrow().leader_index.is_some()
                && self.barriers.wait_for_barrier().await.is_ok()
                && is_ahead();
        let can_lead = comparison == Comparison::Consistent;
        Ok(if is_different {
            match get_own_membership().is_fork_of(&prober.peers.own_key, membership, key) {
                true => Verdict::OwnFork,
                false => Verdict::DifferentHistory,
            }
        } else if is_ahead() {
            Verdict::NotAddable { can_lead }
        } else if membership.has_voter(key) && !prober.get_histories().has_common_origin(&other) {
            self.warn_of_former_voter(client);
            Verdict::NotAddable { can_lead }
        } else {
            Verdict::Addable { can_lead }
        })
    }

    fn warn_of_former_voter(&self, client: &PeerClient) {
        let previous = self.verdicts.0.lock().get(&client.public_key).copied();
        if self.prober.peers.find_node_id(&client.public_key).is_none()
            && !matches!(previous, Some(Verdict::NotAddable { .. }))
        {
            tracing::error!(
                "cannot add peer {}: it is a voter in its own log, and nothing shows that this history contains that log; if it was removed, move its data directory aside",
                client.name
            );
        }
    }

    /// Makes each later start stay in the boot gate, and returns the error that stops this one.
    async fn record_fork(&self, client: &PeerClient) -> Error {
        let state = describe_fork(&client.name);
        self.status.set_gate_state(state.clone());
        if let Some(incarnation) = self.prober.peers.dialer.get_incarnation() {
            let gate = self.prober.storage.gate.clone();
            let record = ForkRecord {
                incarnation,
                peer_name: client.name.clone(),
            };
            if let Err(error) = run_blocking(move || gate.write_fork_record(&record)).await {
                tracing::error!(%error, "cannot record the fork in the data directory");
            }
        }
        Error::from_fatal(state)
    }
}

impl Membership {
    /// Returns whether `other` has a voter whose node id this membership has not assigned yet. The
    /// addition of a voter is committed, even if its promotion is not.
    fn lacks_voter_of(&self, other: &Self) -> bool {
        self.has_keys()
            && (other.voter_sets.iter().flatten()).any(|node_id| *node_id >= self.next_node_id)
    }

    /// Decides which of two different histories is the fork. This one is if `other` has grown by the voter
    /// `peer_key`, and has or has had each of these voters, which therefore all went back.
    fn is_fork_of(&self, own_key: &PublicKey, other: &Self, peer_key: &PublicKey) -> bool {
        let is_known_to_other = |node_id: &u64| match other.members.get(node_id) {
            Some(peer) => self.find_node_id(&peer.public_key) == Some(*node_id),
            None => *node_id < other.next_node_id,
        };
        other.has_voter(peer_key)
            && !self.has_voter(peer_key)
            && other.find_node_id(own_key).is_some()
            && self.voter_sets.iter().flatten().all(is_known_to_other)
    }
}

impl Histories {
    /// Returns whether this history is known to contain the last committed membership of `other`,
    /// provided that the two do not conflict.
    fn has_common_origin(&self, other: &Self) -> bool {
        self.are_comparable_by_term_ids(other)
            || self.logged.shares_term_id(&other.logged)
            || self.memberships.contains_last_entry(&other.memberships)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Peer;

    /// A voter is a node id, and the byte of its key.
    fn build_membership(voters: &[(u64, u8)], next_node_id: u64) -> Membership {
        let build_member = |&(node_id, byte): &(u64, u8)| {
            let peer = Peer {
                name: byte.to_string(),
                address: String::new(),
                public_key: [byte; 32],
            };
            (node_id, peer)
        };
        Membership {
            members: voters.iter().map(build_member).collect(),
            next_node_id,
            ..Membership::from_voter_ids(&Vec::from_iter(voters.iter().map(|voter| voter.0)))
        }
    }

    #[test]
    fn only_the_side_whose_voters_all_went_back_is_the_fork() {
        let cluster = build_membership(&[(0, 0), (1, 1), (2, 2)], 3);
        let fork = build_membership(&[(0, 0)], 1);
        assert!(fork.is_fork_of(&[0; 32], &cluster, &[1; 32]));
        assert!(!cluster.is_fork_of(&[1; 32], &fork, &[0; 32]));

        // Each side has voters that did not go back.
        let grown_fork = build_membership(&[(0, 0), (1, 3), (2, 4)], 3);
        assert!(!grown_fork.is_fork_of(&[0; 32], &cluster, &[1; 32]));
        assert!(!cluster.is_fork_of(&[0; 32], &grown_fork, &[3; 32]));

        // A removed replica that went back and led alone stops no cluster.
        let later_cluster = build_membership(&[(1, 1), (2, 2)], 3);
        assert!(!later_cluster.is_fork_of(&[1; 32], &fork, &[0; 32]));
    }
}
