//! The replicas of the cluster, as its log records them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::config::Peer;

/// A node id is the low part of the public term.
pub(crate) const NODE_ID_LIMIT: u64 = 1 << 16;

pub(crate) type PublicKey = [u8; 32];
pub(crate) type RaftMembership = openraft::Membership<u64, Option<RaftNode>>;

/// The replicas that the cluster should have. `serial` increases with each change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerList {
    pub serial: u64,
    pub peers: Vec<Peer>,
}

impl PeerList {
    pub fn find_peer(&self, key: &PublicKey) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.public_key == *key)
    }

    /// Returns whether the list has the key of `peer` at the same address.
    pub fn has_address(&self, peer: &Peer) -> bool {
        (self.find_peer(&peer.public_key)).is_some_and(|own| own.address == peer.address)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Membership {
    /// The old and the new voters during a change, and otherwise one set.
    pub voter_sets: Vec<BTreeSet<u64>>,
    /// Voters and learners, by node id. Empty under feature version 1, where a node id is an index
    /// into the configured peers.
    pub members: BTreeMap<u64, Peer>,
    /// The highest `peers_serial` that a leader has acted on. A leader with a lower one changes nothing.
    pub serial: u64,
    /// No node id is used twice.
    pub next_node_id: u64,
}

/// openraft stores data only per node, so each node repeats the fields of the whole membership.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RaftNode {
    pub peer: Peer,
    serial: u64,
    next_node_id: u64,
}

impl Membership {
    /// Makes all `peers` voters.
    pub fn new(peers: &[Peer], serial: u64) -> Self {
        let next_node_id = peers.len() as u64;
        Self {
            voter_sets: vec![(0..next_node_id).collect()],
            members: (0..).zip(peers.iter().cloned()).collect(),
            serial,
            next_node_id,
        }
    }

    pub fn from_voter_ids(voter_ids: &[u64]) -> Self {
        Self {
            voter_sets: vec![voter_ids.iter().copied().collect()],
            ..Self::default()
        }
    }

    pub fn has_keys(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn find_node_id(&self, key: &PublicKey) -> Option<u64> {
        (self.members.iter())
            .find_map(|(node_id, peer)| (peer.public_key == *key).then_some(*node_id))
    }

    pub fn has_voter(&self, key: &PublicKey) -> bool {
        (self.find_node_id(key)).is_some_and(|node_id| !self.is_learner(node_id))
    }

    /// Returns whether the matching keys are a majority of each voter set.
    pub fn has_majority(&self, is_match: impl Fn(&PublicKey) -> bool) -> bool {
        self.voter_sets.iter().all(|voters| {
            let peers = voters
                .iter()
                .filter_map(|node_id| self.members.get(node_id));
            2 * peers.filter(|peer| is_match(&peer.public_key)).count() > voters.len()
        })
    }

    pub fn has_one_voter(&self) -> bool {
        matches!(&self.voter_sets[..], [voters] if voters.len() == 1)
    }

    pub fn list_voters(&self) -> PeerList {
        let voters = (self.members.iter()).filter(|(node_id, _)| !self.is_learner(**node_id));
        PeerList {
            serial: self.serial,
            peers: voters.map(|(_, peer)| peer.clone()).collect(),
        }
    }

    pub fn is_learner(&self, node_id: u64) -> bool {
        self.members.contains_key(&node_id)
            && !(self.voter_sets.iter()).any(|voters| voters.contains(&node_id))
    }

    /// A leaving voter may not campaign: a later sweep omits it, and would miss a vote that it holds.
    pub fn can_campaign(&self, node_id: u64) -> bool {
        self.voter_sets
            .last()
            .is_some_and(|voters| voters.contains(&node_id))
    }
}

impl From<&Membership> for RaftMembership {
    fn from(membership: &Membership) -> Self {
        let node_ids = membership
            .voter_sets
            .iter()
            .flatten()
            .chain(membership.members.keys());
        let build_node = |peer: &Peer| RaftNode {
            peer: peer.clone(),
            serial: membership.serial,
            next_node_id: membership.next_node_id,
        };
        let nodes: BTreeMap<_, _> = node_ids
            .map(|node_id| (*node_id, membership.members.get(node_id).map(build_node)))
            .collect();
        Self::new(membership.voter_sets.clone(), nodes).expect("each voter has a node")
    }
}

impl From<&RaftMembership> for Membership {
    fn from(source: &RaftMembership) -> Self {
        let mut membership = Self {
            voter_sets: source.get_joint_config().clone(),
            ..Self::default()
        };
        for (node_id, node) in source.nodes() {
            if let Some(node) = node {
                membership.members.insert(*node_id, node.peer.clone());
                (membership.serial, membership.next_node_id) = (node.serial, node.next_node_id);
            }
        }
        membership
    }
}
