use std::collections::BTreeSet;

use super::planner::{Observation, Step};
use crate::config::Peer;
use crate::error::PrepareError;
use crate::membership::{Membership, PeerList};

fn build_peers(keys: &[u8]) -> Vec<Peer> {
    let build_peer = |key: &u8| Peer {
        name: format!("gateway-{key}"),
        address: format!("host-{key}"),
        public_key: [*key; 32],
    };
    keys.iter().map(build_peer).collect()
}

/// Replica 0 leads the voters 0 to 2. The replicas in `running_keys` answer and catch up at once.
struct Leader {
    observation: Observation,
    running_keys: BTreeSet<u8>,
    lagging_keys: BTreeSet<u8>,
}

impl Leader {
    fn new(running_keys: &[u8]) -> Self {
        let peers = build_peers(&[0, 1, 2]);
        Self {
            observation: Observation {
                membership: Membership::new(&peers, 1),
                committed: PeerList { serial: 1, peers },
                ..Observation::default()
            },
            running_keys: running_keys.iter().copied().collect(),
            lagging_keys: BTreeSet::new(),
        }
    }

    fn commit_list(&mut self, keys: &[u8]) {
        self.observation.committed.serial += 1;
        self.observation.committed.peers = build_peers(keys);
        self.observation.prepared.clear();
    }

    fn prepare_list(&mut self, keys: &[u8]) -> Result<(), PrepareError> {
        self.observation.prepared = build_peers(keys);
        self.take_steps();
        self.observation.check_preparation()
    }

    fn observe_members(&mut self) {
        let observation = &mut self.observation;
        let membership = &observation.membership;
        let select_ids = |keys: &BTreeSet<u8>| {
            BTreeSet::from_iter(
                keys.iter()
                    .filter_map(|key| membership.find_node_id(&[*key; 32])),
            )
        };
        observation.addable_keys = self.running_keys.iter().map(|key| [*key; 32]).collect();
        observation.answered_peers = build_peers(&Vec::from_iter(self.running_keys.clone()));
        observation.connected_ids = select_ids(&self.running_keys);
        observation.caught_up_ids = select_ids(&(&self.running_keys - &self.lagging_keys));
        observation.writable_ids = select_ids(&self.running_keys);
        (observation.writable_ids).retain(|id| !membership.is_learner(*id));
    }

    /// Describes each step by its voters.
    fn take_steps(&mut self) -> Vec<String> {
        let mut steps = Vec::new();
        loop {
            self.observe_members();
            match self.observation.plan_step() {
                Some(Step::SetMembers(next) | Step::Append(next)) => {
                    steps.push(format!("{:?}", next.voter_sets));
                    self.observation.membership = next;
                }
                step => {
                    steps.extend(step.map(|step| format!("{step:?}")));
                    return steps;
                }
            }
        }
    }

    fn list_member_keys(&self) -> Vec<u8> {
        Vec::from_iter(
            (self.observation.membership.members.values()).map(|peer| peer.public_key[0]),
        )
    }
}

fn assert_not_ready(result: Result<(), PrepareError>, expected_cause: &str) {
    assert!(
        matches!(&result, Err(PrepareError::NotReady(cause)) if cause.contains(expected_cause)),
        "{result:?}"
    );
}

#[test]
fn prepared_key_is_a_learner_until_its_list_is_committed() {
    let mut leader = Leader::new(&[0, 1, 2, 9]);
    leader.lagging_keys.insert(9);
    assert!(matches!(
        leader.prepare_list(&[0, 1, 9]),
        Err(PrepareError::Unavailable(_))
    ));
    leader.lagging_keys.clear();
    assert_eq!(leader.prepare_list(&[0, 1, 9]), Ok(()));
    assert!(leader.observation.membership.is_learner(3));
    assert_eq!(leader.observation.membership.serial, 1);

    leader.commit_list(&[0, 1, 9]);
    assert_eq!(
        leader.take_steps(),
        ["[{0, 1, 2}]", "[{0, 1, 2}, {0, 1, 3}]", "[{0, 1, 3}]"]
    );
    assert_eq!(leader.list_member_keys(), [0, 1, 9]);
}

#[test]
fn promotion_waits_for_the_witnesses_and_a_removal_does_not() {
    let mut leader = Leader::new(&[0, 1, 2, 9]);
    leader.observation.awaits_witnesses = true;
    leader.commit_list(&[0, 1]);
    assert_eq!(leader.take_steps().last().unwrap(), "[{0, 1}]");
    leader.commit_list(&[0, 1, 9]);
    assert_eq!(leader.take_steps(), ["[{0, 1}]"]);
    leader.observation.awaits_witnesses = false;
    assert_eq!(leader.take_steps(), ["[{0, 1}, {0, 1, 3}]", "[{0, 1, 3}]"]);
}

#[test]
fn list_of_learners_is_refused_until_they_vote() {
    let mut leader = Leader::new(&[0, 1, 2, 8, 9]);
    leader.observation.awaits_witnesses = true;
    leader.commit_list(&[0, 1, 2, 8, 9]);
    assert_not_ready(leader.prepare_list(&[8, 9]), "keeps no running gateway");
    assert_eq!(leader.prepare_list(&[1, 8, 9]), Ok(()));
    leader.observation.awaits_witnesses = false;
    assert_eq!(leader.prepare_list(&[8, 9]), Ok(()));
}

#[test]
fn refused_list_adds_no_learner() {
    let mut leader = Leader::new(&[0, 1, 8]);
    assert_not_ready(
        leader.prepare_list(&[0, 1, 2, 8, 9]),
        "gateway-9 does not answer",
    );
    assert_not_ready(leader.prepare_list(&[0, 2]), "no majority");
    assert_not_ready(leader.prepare_list(&[2, 8]), "keeps no running gateway");
    assert_eq!(leader.observation.membership.next_node_id, 3);
}

#[test]
fn leader_that_a_new_replica_would_refuse_transfers_its_leadership() {
    let mut leader = Leader::new(&[0, 2, 9]);
    assert!(matches!(
        leader.prepare_list(&[1, 2, 9]),
        Err(PrepareError::Unavailable(_))
    ));
    assert_eq!(leader.take_steps(), ["TransferLeadership(2)"]);
}

#[test]
fn changed_address_must_answer_and_an_unchanged_one_need_not() {
    let mut leader = Leader::new(&[0, 1, 9]);
    assert_eq!(leader.prepare_list(&[0, 1, 2, 9]), Ok(()));
    leader.observation.prepared[1].address = "mistaken".to_owned();
    assert_not_ready(leader.observation.check_preparation(), "at mistaken");
}

#[test]
fn log_keeps_an_address_until_the_committed_one_answers() {
    let mut leader = Leader::new(&[0, 1, 2]);
    leader.commit_list(&[0, 1, 2]);
    leader.observation.committed.peers[1].address = "moved".to_owned();
    leader.take_steps();
    let observation = &mut leader.observation;
    assert_eq!(observation.membership.members[&1].address, "host-1");
    observation.answered_peers = observation.committed.peers.clone();
    assert!(
        matches!(observation.plan_step(), Some(Step::SetMembers(next)) if next.members[&1].address == "moved")
    );
}

#[test]
fn uncommitted_learner_leaves_when_it_stops_or_its_preparation_ends() {
    let mut leader = Leader::new(&[0, 1, 2, 8, 9]);
    assert_eq!(leader.prepare_list(&[0, 1, 2, 8, 9]), Ok(()));
    leader.running_keys.remove(&8);
    leader.take_steps();
    assert_eq!(leader.list_member_keys(), [0, 1, 2, 9]);
    leader.observation.prepared.clear();
    leader.take_steps();
    assert_eq!(leader.list_member_keys(), [0, 1, 2]);
    assert_eq!(leader.prepare_list(&[0, 1, 2, 9]), Ok(()));
    assert_eq!(
        leader.observation.membership.find_node_id(&[9; 32]),
        Some(5)
    );
}

#[test]
fn leader_with_an_earlier_list_changes_nothing() {
    let mut leader = Leader::new(&[0, 1, 2]);
    leader.commit_list(&[0, 1]);
    leader.take_steps();
    leader.observation.committed = Leader::new(&[]).observation.committed;
    assert!(leader.take_steps().is_empty());
}

#[test]
fn unlisted_leader_transfers_its_leadership_instead_of_removing_itself() {
    let mut leader = Leader::new(&[0, 1, 2, 9]);
    leader.commit_list(&[1, 2]);
    assert_eq!(
        leader.take_steps(),
        ["[{0, 1, 2}]", "TransferLeadership(1)"]
    );
    leader.commit_list(&[9]);
    assert_eq!(
        leader.take_steps(),
        [
            "[{0, 1, 2}]",
            "[{0, 1, 2}, {0, 3}]",
            "[{0, 3}]",
            "TransferLeadership(3)"
        ]
    );
}

/// Tries each list of five keys with the leader, beside each set of running and of lagging replicas.
#[test]
fn voters_stay_unchanged_or_become_exactly_the_committed_list() {
    let list_keys = |mask: u8| Vec::from_iter((0..5).filter(|key| (mask * 2 + 1) >> key & 1 == 1));
    for masks in 0..1u16 << 12 {
        let [listed, running, current] =
            [0, 4, 8].map(|shift| list_keys((masks >> shift) as u8 & 15));
        let mut leader = Leader::new(&running);
        leader.lagging_keys = (0..5).filter(|key| !current.contains(key)).collect();
        leader.commit_list(&listed);
        leader.take_steps();

        let is_ready = |key: &&u8| running.contains(key) && current.contains(key);
        let is_change_expected = (running.contains(&1) || running.contains(&2))
            && listed.iter().all(|key| *key < 3 || is_ready(&key))
            && listed.iter().filter(is_ready).count() * 2 > listed.len();
        let membership = &leader.observation.membership;
        let voter_keys = Vec::from_iter(
            (membership.voter_sets.iter().flatten()).map(|id| membership.members[id].public_key[0]),
        );
        let expected = if is_change_expected {
            &listed[..]
        } else {
            &[0, 1, 2]
        };
        assert_eq!(
            voter_keys, expected,
            "{listed:?}, running {running:?}, current {current:?}"
        );
    }
}
