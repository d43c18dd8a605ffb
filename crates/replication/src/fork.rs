//! Keeps a sole voter that has led after a rollback apart from the cluster that it had grown into.
//!
//! Such a fork reuses log ids, so Raft cannot tell the two logs apart. Their memberships can, also
//! after a purge: the cluster has assigned node ids that the fork has not, or has promoted ones that
//! the fork has given only to learners.

use std::collections::BTreeSet;
use std::io;

use futures::future::try_join_all;

use crate::blocking::run_blocking;
use crate::error::DIFFERENT_HISTORIES_CAUSE;
use crate::gate_record::ForkRecord;
use crate::membership::{Membership, PublicKey};
use crate::probe::Prober;
use crate::rpc::{PeerClient, Request, Response};
use crate::{Error, GateState};

const FORK_CAUSE: &str = "its cluster has added replicas that this replica's data directory lacks. This replica has led alone, or with other rolled-back replicas, since a rollback, and the cluster lacks what it has acknowledged since then; move this replica's data directory aside, and start it with the latest manifest. If no such cluster exists, restore from that directory instead";

/// Makes each later start stay in the boot gate, and returns the error that stops this one.
pub(crate) async fn record_fork(prober: &Prober, peer_name: String) -> Error {
    let error = Error::from_fatal(format!("refusing peer {peer_name}: {FORK_CAUSE}"));
    if let Some(incarnation) = prober.peers.dialer.get_incarnation() {
        let gate = prober.storage.gate.clone();
        let record = ForkRecord {
            incarnation,
            peer_name,
        };
        if let Err(error) = run_blocking(move || gate.write_fork_record(&record)).await {
            tracing::error!(%error, "cannot record the fork in the data directory");
        }
    }
    error
}

/// Returns the state in which the gate stays if an earlier run of this incarnation was a fork.
pub(crate) fn find_recorded_fork(prober: &Prober) -> Option<GateState> {
    let record = prober.storage.gate.get_fork_record()?;
    (Some(record.incarnation) == prober.peers.dialer.get_incarnation()).then(|| {
        GateState::PeerMismatch {
            peer: record.peer_name.clone(),
            cause: FORK_CAUSE.to_owned(),
        }
    })
}

/// Call it before `next` is appended. Only a sole voter records anything, since no other leader can
/// promote its learners: if `next` is lost, the next change that keeps them deletes their record.
pub(crate) async fn record_removed_learners(
    prober: &Prober,
    previous: &Membership,
    next: &Membership,
) -> io::Result<()> {
    let recorded_ids = get_removed_learner_ids(prober);
    let mut node_ids = recorded_ids.clone();
    if previous.has_one_voter() {
        node_ids.extend((previous.members.keys()).filter(|id| previous.is_learner(**id)));
    }
    node_ids.retain(|id| !next.members.contains_key(id));
    match prober.peers.dialer.get_incarnation() {
        Some(incarnation) if node_ids != recorded_ids => {
            let gate = prober.storage.gate.clone();
            run_blocking(move || gate.set_removed_learners(incarnation, node_ids)).await
        }
        _ => Ok(()),
    }
}

pub(crate) fn get_removed_learner_ids(prober: &Prober) -> BTreeSet<u64> {
    (prober.storage.gate).get_removed_learner_ids(prober.peers.dialer.get_incarnation())
}

/// Returns `None` if the peer does not answer.
pub(crate) async fn fetch_removed_learner_ids(client: &PeerClient) -> Option<BTreeSet<u64>> {
    match client.call(Request::GetRemovedLearners).await {
        Ok(Response::RemovedLearners(node_ids)) => Some(node_ids),
        _ => None,
    }
}

/// Returns the keys that a sole voter may add. Fails if one of its peers shows that it is a fork.
pub(crate) async fn check_unadded_peers(prober: &Prober) -> Result<Vec<PublicKey>, Error> {
    let mut clients = prober.peers.list_clients();
    clients.retain(|client| {
        client.data.is_connected() && prober.peers.find_node_id(&client.public_key).is_none()
    });
    let probes = try_join_all(clients.iter().map(|client| prober.probe_peer(client))).await?;
    // Read after the probes, so that it includes every entry that this replica had sent by then.
    let own = prober.storage.get_membership().unwrap_or_default();
    let mut keys = Vec::new();
    for (client, probe) in clients.iter().zip(probes) {
        let Some(probe) = probe else { continue };
        if let Some(other) = &probe.membership
            && probe.summary.incarnation == prober.peers.dialer.get_incarnation()
        {
            if own.is_sole_voter_without_promotion(&get_removed_learner_ids(prober), other) {
                return Err(record_fork(prober, client.name.clone()).await);
            }
            if own.is_sole_voter_behind(other) {
                // Only a voter proves that its addition was committed. Otherwise the boot gate refuses
                // the peer for as long as it holds that log.
                let mut voter_ids = other.voter_sets.iter().flatten();
                return Err(match voter_ids.any(|id| *id >= own.next_node_id) {
                    true => record_fork(prober, client.name.clone()).await,
                    false => Error::from_fatal(GateState::PeerMismatch {
                        peer: client.name.clone(),
                        cause: DIFFERENT_HISTORIES_CAUSE.to_owned(),
                    }),
                });
            }
        }
        keys.push(client.public_key);
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use crate::Peer;
    use crate::membership::Membership;

    fn build_membership(voter_ids: &[u64], learner_ids: &[u64], next_node_id: u64) -> Membership {
        let build_member = |node_id: &u64| {
            let peer = Peer {
                name: node_id.to_string(),
                address: String::new(),
                public_key: [*node_id as u8; 32],
            };
            (*node_id, peer)
        };
        Membership {
            members: (voter_ids.iter().chain(learner_ids).map(build_member)).collect(),
            next_node_id,
            ..Membership::from_voter_ids(voter_ids)
        }
    }

    #[test]
    fn uncommitted_addition_by_a_removed_voter_shows_no_fork() {
        let shrunk = build_membership(&[0], &[], 3);
        assert!(!shrunk.is_sole_voter_behind(&build_membership(&[0, 1, 2], &[3], 4)));
        assert!(!shrunk.is_sole_voter_behind(&build_membership(&[1, 2], &[0, 3], 4)));
    }

    #[test]
    fn committed_promotion_of_a_learner_shows_a_fork() {
        let shows_fork = |other: &Membership| {
            build_membership(&[0], &[3], 4).is_sole_voter_without_promotion(&[2].into(), other)
        };
        assert!(shows_fork(&build_membership(&[0, 2], &[4], 5)));
        assert!(shows_fork(&build_membership(&[0, 3], &[], 4)));
        // Replica 1 was removed as a voter, and may hold an uncommitted promotion.
        let mut former_voter = build_membership(&[0, 1], &[2], 3);
        assert!(!shows_fork(&former_voter));
        former_voter.voter_sets.push([0, 1, 2].into());
        assert!(!shows_fork(&former_voter));
    }

    #[test]
    fn addition_after_the_sole_voters_membership_shows_a_fork() {
        let shrunk = build_membership(&[0], &[], 3);
        assert!(shrunk.is_sole_voter_behind(&build_membership(&[0], &[3], 4)));
        assert!(shrunk.is_sole_voter_behind(&build_membership(&[0, 3, 4], &[], 5)));
        assert!(shrunk.is_sole_voter_behind(&build_membership(&[0, 1, 3], &[], 4)));
        let growing = build_membership(&[0], &[1], 2);
        assert!(growing.is_sole_voter_behind(&build_membership(&[0, 1], &[2], 3)));
    }
}
