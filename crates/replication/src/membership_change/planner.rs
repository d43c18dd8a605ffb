//! Decides each change of the membership, from one observation of the leader. No clock and no socket.
//!
//! A new key becomes a learner under a new node id once it has answered. The voters follow only the
//! committed list, and become exactly that list by joint consensus. A leader never removes itself.
//! `tests/gate_model` checks such changes together with the boot gate.

use std::collections::BTreeSet;

use crate::config::Peer;
use crate::error::PrepareError;
use crate::membership::{Membership, NODE_ID_LIMIT, PeerList, PublicKey};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Records the serial, updates members and adds learners.
    SetMembers(Membership),
    /// Changes the voters, or removes learners.
    Append(Membership),
    TransferLeadership(u64),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Observation {
    /// The last one in the leader's log.
    pub membership: Membership,
    pub leader_id: u64,
    pub committed: PeerList,
    /// A list that is about to be committed. Empty if there is none.
    pub prepared: Vec<Peer>,
    /// The keys that have answered, and have committed nothing that the leader's history lacks.
    pub addable_keys: BTreeSet<PublicKey>,
    /// The entries of both lists that have answered at exactly their address. Only new ones are tried.
    pub answered_peers: Vec<Peer>,
    /// The members to which the leader has a link.
    pub connected_ids: BTreeSet<u64>,
    /// The members that hold the recent commits and the last membership entry, with the leader.
    pub caught_up_ids: BTreeSet<u64>,
    /// The voters that run and can store an entry.
    pub writable_ids: BTreeSet<u64>,
    /// Too few witnesses have stored a checkpoint that covers the last membership entry.
    pub awaits_witnesses: bool,
}

impl Observation {
    pub fn plan_step(&self) -> Option<Step> {
        let step = self.select_step()?;
        if let Step::SetMembers(next) | Step::Append(next) = &step {
            self.assert_transition(next);
        }
        Some(step)
    }

    fn select_step(&self) -> Option<Step> {
        if let [old_voters, new_voters] = &self.membership.voter_sets[..] {
            let mut next = self.membership.clone();
            (next.members).retain(|id, _| new_voters.contains(id) || !old_voters.contains(id));
            next.voter_sets.remove(0);
            return Some(Step::Append(next));
        }
        // This leader has not loaded the list that an earlier one acted on.
        if self.committed.serial < self.membership.serial {
            return None;
        }
        // An entry that a majority of full disks refuses would block the next term's read barriers.
        let voters = &self.membership.voter_sets[0];
        let is_writable = (voters & &self.writable_ids).len() * 2 > voters.len();
        match self.update_members() {
            Some(next) => is_writable.then_some(Step::SetMembers(next)),
            None => (self.change_voters())
                .or_else(|| self.remove_learners().filter(|_| is_writable))
                .or_else(|| {
                    self.find_preparing_leader()
                        .filter(|id| *id != self.leader_id)
                        .map(Step::TransferLeadership)
                }),
        }
    }

    fn update_members(&self) -> Option<Membership> {
        let mut next = self.membership.clone();
        next.serial = self.committed.serial;
        // Each sweep needs a learner, so a list that will be refused adds none.
        let is_prepared_list_viable = self.check_prepared_peers().is_ok();
        let prepared = (self.prepared.iter()).filter(|_| is_prepared_list_viable);
        for peer in &self.committed.peers {
            // A restarted replica falls back to the address in the log, so that must have answered.
            if let Some(node_id) = next.find_node_id(&peer.public_key)
                && (next.members[&node_id].address == peer.address
                    || self.answered_peers.contains(peer))
            {
                next.members.insert(node_id, peer.clone());
            }
        }
        for peer in self.committed.peers.iter().chain(prepared) {
            if self.addable_keys.contains(&peer.public_key)
                && next.find_node_id(&peer.public_key).is_none()
                && next.next_node_id < NODE_ID_LIMIT
            {
                next.members.insert(next.next_node_id, peer.clone());
                next.next_node_id += 1;
            }
        }
        (next != self.membership).then_some(next)
    }

    fn change_voters(&self) -> Option<Step> {
        let voters = &self.membership.voter_sets[0];
        let listed_ids = self.find_node_ids(&self.committed.peers);
        if !listed_ids.contains(&self.leader_id)
            && let Some(successor) = self.find_successor(&listed_ids)
        {
            return Some(Step::TransferLeadership(successor));
        }
        // With fewer replicas, the change would stop the cluster or leave its commands on too few disks.
        let is_ready = listed_ids.len() == self.committed.peers.len()
            && (&listed_ids - voters).is_subset(&self.caught_up_ids)
            && (&listed_ids & &self.caught_up_ids).len() * 2 > listed_ids.len();
        // If the old voters are rolled back to before the addition, only the witnesses know of it.
        let is_ready = is_ready && (listed_ids.is_subset(voters) || !self.awaits_witnesses);
        // A leader that is not listed stays until it has a successor.
        let next_voters = &listed_ids | &[self.leader_id].into();
        (is_ready && next_voters != *voters).then(|| {
            let mut next = self.membership.clone();
            next.voter_sets.push(next_voters);
            Step::Append(next)
        })
    }

    /// A learner stays while the committed list has it, or while it runs and the prepared list has it.
    fn remove_learners(&self) -> Option<Step> {
        let prepared_ids = &self.find_node_ids(&self.prepared) & &self.connected_ids;
        let kept_ids = &self.find_node_ids(&self.committed.peers) | &prepared_ids;
        let mut next = self.membership.clone();
        (next.members).retain(|id, _| kept_ids.contains(id) || !self.membership.is_learner(*id));
        (next != self.membership).then_some(Step::Append(next))
    }

    /// A new replica accepts only the keys of its list, so one of those must lead to add it. The same
    /// holds for the witnesses of a promotion, so a list must keep a voter that can lead.
    fn find_preparing_leader(&self) -> Option<u64> {
        let prepared_ids = self.find_node_ids(&self.prepared);
        let has_all_members = prepared_ids.len() == self.prepared.len();
        if self.prepared.is_empty()
            || prepared_ids.contains(&self.leader_id)
            || has_all_members && !prepared_ids.is_disjoint(&self.writable_ids)
        {
            return Some(self.leader_id);
        }
        self.find_successor(&(&prepared_ids & &self.find_node_ids(&self.committed.peers)))
    }

    fn find_successor(&self, node_ids: &BTreeSet<u64>) -> Option<u64> {
        (node_ids.iter().copied())
            .find(|id| self.writable_ids.contains(id) && self.caught_up_ids.contains(id))
    }

    /// Succeeds if the prepared list may be committed.
    pub fn check_preparation(&self) -> Result<(), PrepareError> {
        self.check_prepared_peers()?;
        let has_caught_up = |peer: &&Peer| {
            (self.membership.find_node_id(&peer.public_key)).is_some_and(|id| {
                !self.membership.is_learner(id) || self.caught_up_ids.contains(&id)
            })
        };
        let is_added = |peer: &&Peer| self.committed.find_peer(&peer.public_key).is_none();
        match (self.prepared.iter().filter(is_added)).find(|peer| !has_caught_up(peer)) {
            Some(peer) => Err(PrepareError::Unavailable(format!(
                "gateway {} has not caught up yet; its /readyz shows the state of its boot gate",
                peer.name
            ))),
            None => Ok(()),
        }
    }

    /// Checks everything that needs no learner.
    fn check_prepared_peers(&self) -> Result<(), PrepareError> {
        match self.find_preparing_leader() {
            Some(node_id) if node_id == self.leader_id => {}
            Some(_) => {
                let cause = "the leadership has not moved to a listed gateway yet";
                return Err(PrepareError::Unavailable(cause.to_owned()));
            }
            None => {
                let cause = "the edition keeps no running gateway that votes; add the new gateways first, and remove the others with a further edition once the new ones vote";
                return Err(PrepareError::NotReady(cause.to_owned()));
            }
        }
        if let Some(Peer { name, address, .. }) = (self.prepared.iter())
            .find(|peer| !self.committed.has_address(peer) && !self.answered_peers.contains(peer))
        {
            return Err(PrepareError::NotReady(format!(
                "gateway {name} does not answer with its key at {address}; start it there with this edition first"
            )));
        }
        let is_up = |peer: &Peer| match self.membership.find_node_id(&peer.public_key) {
            None => self.answered_peers.contains(peer),
            Some(id) if self.membership.is_learner(id) => self.connected_ids.contains(&id),
            Some(id) => self.writable_ids.contains(&id),
        };
        let down_names = Vec::from_iter(
            (self.prepared.iter())
                .filter(|peer| !is_up(peer))
                .map(|peer| peer.name.as_str()),
        );
        if down_names.len() * 2 >= self.prepared.len() {
            return Err(PrepareError::NotReady(format!(
                "no majority of the {} listed gateways can store requests; down or without disk space: {}",
                self.prepared.len(),
                down_names.join(", ")
            )));
        }
        Ok(())
    }

    fn find_node_ids(&self, peers: &[Peer]) -> BTreeSet<u64> {
        (peers.iter())
            .filter_map(|peer| self.membership.find_node_id(&peer.public_key))
            .collect()
    }

    fn assert_transition(&self, next: &Membership) {
        let previous = &self.membership;
        assert!(next.serial >= previous.serial && next.next_node_id >= previous.next_node_id);
        assert_eq!(
            next.voter_sets.first(),
            previous.voter_sets.last(),
            "voters change only by joint consensus"
        );
        assert!(
            (next.voter_sets.iter().flatten())
                .all(|id| previous.members.contains_key(id) && next.members.contains_key(id)),
            "each voter is a member before and after"
        );
        let keeps_key = |(id, peer): (&u64, &Peer)| match previous.members.get(id) {
            Some(member) => member.public_key == peer.public_key,
            None => *id >= previous.next_node_id,
        };
        assert!(
            next.members.iter().all(keeps_key),
            "a node id belongs to one key"
        );
    }
}
