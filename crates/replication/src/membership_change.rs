//! Moves the membership towards the leader's configured peers, one entry at a time.
//!
//! A new key becomes a learner under a new node id once it has answered, and a voter once it has caught
//! up. Voters change only by joint consensus, and a leader never removes itself. `tests/gate_model`
//! checks these rules together with the boot gate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, LogIdOptionExt, Precondition};
use tokio::sync::watch;

use crate::Error;
use crate::applier::Raft;
use crate::failover::{FailoverHandle, HandoverCause, HandoverPriority};
use crate::fork::{check_unadded_peers, record_removed_learners};
use crate::membership::{Membership, NODE_ID_LIMIT, PublicKey, RaftMembership};
use crate::peer_table::{PeerList, PeerTable};
use crate::probe::Prober;
use crate::rpc::PeerConnection;
use crate::status::StatusPublisher;
use crate::unadded_peers::list_addable_keys;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A replica has caught up if it holds what was committed this many checks ago. That exceeds the
/// longest supported round trip, by which a distant replica always lags.
const MAX_LAG_CHECK_COUNT: usize = 6;

#[derive(Debug, PartialEq, Eq)]
enum Step {
    /// Updates members and adds learners.
    SetMembers(Membership),
    /// Changes the voters, or removes members.
    Append(Membership),
    HandOver(u64),
}

/// Returns only on failure.
pub(crate) async fn change_membership(
    prober: &Prober,
    failover: &FailoverHandle,
    status: &StatusPublisher,
    raft: &Raft,
) -> Result<(), Error> {
    let peers = &prober.peers;
    let mut committed_end_indexes = VecDeque::new();
    let mut address_checks = AddressChecks::new();
    loop {
        let is_leading = status.borrow().leading_term.is_some();
        let checked_keys = match prober.is_sole_voter() {
            true => check_unadded_peers(prober).await?,
            false => list_addable_keys(prober, is_leading).await?,
        };
        let metrics = raft.metrics().borrow_watched().clone();
        let current = Membership::from(metrics.membership_config.membership());
        let target = build_target(peers, &current, &mut address_checks);
        let committed_end_index = *committed_end_indexes.front().unwrap_or(&u64::MAX);
        // A replica whose disk is full, or that has just stopped, lacks the last membership entry.
        let min_end_index =
            committed_end_index.max(metrics.membership_config.log_id().next_index());
        let is_reachable = |node_id: u64| failover.is_reachable(node_id as usize);
        let has_caught_up = |node_id: u64| {
            let matched = (metrics.replication.as_ref()).and_then(|matched| matched.get(&node_id));
            is_reachable(node_id)
                && matched.is_some_and(|log_id| log_id.next_index() >= min_end_index)
        };
        // An entry that a majority of full disks refuses would block the next term's read barriers.
        let has_writable_majority = current.voter_sets.iter().all(|voters| {
            let is_writable = |node_id: &&u64| match **node_id == metrics.id {
                true => !status.borrow().is_disk_blocked,
                false => failover.can_peer_lead(**node_id as usize),
            };
            voters.iter().filter(is_writable).count() * 2 > voters.len()
        });
        // Each sweep needs a learner, so a mistaken key would block a restart even under a corrected list.
        let can_add = |key: &PublicKey| checked_keys.contains(key);
        let mut step = match (is_leading, current.has_keys()) {
            (false, _) => None,
            (true, false) => Some(Step::SetMembers(Membership::clone(
                &peers.initial_membership,
            ))),
            (true, true) => plan_step(
                current.clone(),
                &target,
                metrics.id,
                can_add,
                is_reachable,
                has_caught_up,
            )
            .filter(|step| has_writable_majority || !matches!(step, Step::SetMembers(_))),
        };
        if let Some(Step::SetMembers(next) | Step::Append(next)) = &step
            && let Err(error) = record_removed_learners(prober, &current, next).await
        {
            tracing::warn!(%error, "cannot record the removed learners, so the membership stays unchanged");
            step = None;
        }
        let precondition = Precondition::LastMembershipLogId {
            last_membership_log_id: *metrics.membership_config.log_id(),
        };
        let result = match &step {
            Some(Step::SetMembers(next)) => {
                let nodes = (RaftMembership::from(next).nodes())
                    .map(|(node_id, node)| (*node_id, node.clone()))
                    .collect();
                Some((
                    next,
                    raft.change_membership(ChangeMembers::SetNodes(nodes), true)
                        .await
                        .map(drop),
                ))
            }
            Some(Step::Append(next)) => Some((
                next,
                raft.append_membership(next.into(), EntryPayload::Blank, [precondition])
                    .await
                    .map(drop),
            )),
            Some(Step::HandOver(successor)) => {
                failover.request_handover(HandoverCause::Requested(
                    *successor as usize,
                    HandoverPriority::Urgent,
                ));
                None
            }
            None => None,
        };
        match result {
            Some((next, Ok(()))) => {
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
                continue;
            }
            Some((_, Err(error))) => tracing::warn!(%error, "cannot change the membership"),
            None => {}
        }
        if committed_end_indexes.len() == MAX_LAG_CHECK_COUNT {
            committed_end_indexes.pop_front();
        }
        committed_end_indexes.push_back(metrics.cluster_committed.next_index());
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

type AddressChecks = BTreeMap<(PublicKey, String), PeerConnection>;

/// Returns the configured peers. A member keeps its address until the new one has answered, since a
/// restarted replica falls back to the address in the log.
fn build_target(
    peers: &PeerTable,
    membership: &Membership,
    checks: &mut AddressChecks,
) -> PeerList {
    let mut target = peers.configured.borrow().clone();
    let mut previous_checks = std::mem::take(checks);
    for peer in &mut target.peers {
        let Some(member) = (membership.members.values())
            .find(|member| member.public_key == peer.public_key && member.address != peer.address)
        else {
            continue;
        };
        let check_key = (peer.public_key, peer.address.clone());
        let connection = previous_checks.remove(&check_key).unwrap_or_else(|| {
            let (_, addresses) = watch::channel(vec![peer.address.clone()]);
            peers.dialer.connect(&peer.name, peer.public_key, addresses)
        });
        if !connection.is_connected() {
            peer.address.clone_from(&member.address);
        }
        checks.insert(check_key, connection);
    }
    target
}

fn plan_step(
    mut membership: Membership,
    target: &PeerList,
    leader_id: u64,
    can_add: impl Fn(&PublicKey) -> bool,
    is_reachable: impl Fn(u64) -> bool,
    has_caught_up: impl Fn(u64) -> bool,
) -> Option<Step> {
    if membership.voter_sets.len() > 1 {
        let old_voters = membership.voter_sets.remove(0);
        for node_id in old_voters.difference(&membership.voter_sets[0]) {
            membership.members.remove(node_id);
        }
        return Some(Step::Append(membership));
    }
    if target.serial < membership.serial {
        return None;
    }
    let changed_peers = Vec::from_iter(target.peers.iter().filter(|peer| {
        match membership.find_node_id(&peer.public_key) {
            Some(node_id) => membership.members[&node_id] != **peer,
            None => can_add(&peer.public_key),
        }
    }));
    if target.serial > membership.serial || !changed_peers.is_empty() {
        membership.serial = target.serial;
        for peer in changed_peers {
            let node_id = membership
                .find_node_id(&peer.public_key)
                .unwrap_or(membership.next_node_id);
            membership.next_node_id = membership.next_node_id.max(node_id + 1);
            membership.members.insert(node_id, peer.clone());
        }
        return (membership.next_node_id <= NODE_ID_LIMIT).then_some(Step::SetMembers(membership));
    }

    let target_ids: BTreeSet<_> = (target.peers.iter())
        .filter_map(|peer| membership.find_node_id(&peer.public_key))
        .collect();
    let current_ids: BTreeSet<_> = (target_ids.iter().copied())
        .filter(|node_id| *node_id == leader_id || has_caught_up(*node_id))
        .collect();
    // With fewer, a mistaken list would stop the cluster, or leave its commands on too few disks.
    if current_ids.len() * 2 <= target.peers.len() {
        return None;
    }
    let mut voters = &(&membership.voter_sets[0] & &target_ids) | &current_ids;
    voters.insert(leader_id);
    // A minority of the list may be lost, so it must not become a quorum. Running voters stay first.
    let mut leaving_ids = Vec::from_iter(&membership.voter_sets[0] - &voters);
    leaving_ids.sort_by_key(|node_id| (!is_reachable(*node_id), !has_caught_up(*node_id)));
    let missing_count = (2 * target.get_minority_count()).saturating_sub(voters.len());
    voters.extend(leaving_ids.into_iter().take(missing_count));
    if voters != membership.voter_sets[0] {
        membership.voter_sets.push(voters);
        return Some(Step::Append(membership));
    }
    if !target_ids.contains(&leader_id) {
        return current_ids.first().copied().map(Step::HandOver);
    }
    let member_ids = &target_ids | &voters;
    (membership.members.len() > member_ids.len()).then(|| {
        (membership.members).retain(|node_id, _| member_ids.contains(node_id));
        Step::Append(membership)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Peer;

    fn build_list(serial: u64, keys: &[u8]) -> PeerList {
        let build_peer = |key: &u8| Peer {
            name: key.to_string(),
            address: String::new(),
            public_key: [*key; 32],
        };
        PeerList {
            serial,
            peers: keys.iter().map(build_peer).collect(),
        }
    }

    /// Takes the steps of leader 0, and describes each by its voters.
    fn take_steps(
        membership: &mut Membership,
        target: &PeerList,
        current_ids: &[u64],
    ) -> Vec<String> {
        let mut steps = Vec::new();
        loop {
            match plan_step(
                membership.clone(),
                target,
                0,
                |_| true,
                |node_id| current_ids.contains(&node_id),
                |node_id| current_ids.contains(&node_id),
            ) {
                Some(Step::SetMembers(next) | Step::Append(next)) => *membership = next,
                step => {
                    steps.extend(step.map(|step| format!("{step:?}")));
                    return steps;
                }
            }
            steps.push(format!("{:?}", membership.voter_sets));
        }
    }

    fn build_three_voters() -> Membership {
        Membership::new(&build_list(1, &[0, 1, 2]).peers, 1)
    }

    #[test]
    fn replaced_key_leaves_before_its_successor_has_started() {
        let (mut membership, target) = (build_three_voters(), build_list(2, &[0, 1, 9]));
        assert_eq!(
            take_steps(&mut membership, &target, &[1, 2]),
            ["[{0, 1, 2}]", "[{0, 1, 2}, {0, 1}]", "[{0, 1}]"]
        );
        assert_eq!(membership.find_node_id(&[2; 32]), None);
        assert_eq!(
            take_steps(&mut membership, &target, &[1, 3]),
            ["[{0, 1}, {0, 1, 3}]", "[{0, 1, 3}]"]
        );
        assert!(take_steps(&mut membership, &build_list(1, &[0, 1, 2]), &[1, 2, 3]).is_empty());
    }

    #[test]
    fn list_without_a_running_majority_changes_no_voter_and_can_be_withdrawn() {
        let mut membership = build_three_voters();
        assert_eq!(
            take_steps(&mut membership, &build_list(2, &[0, 8, 9]), &[1, 2]),
            ["[{0, 1, 2}]"]
        );
        take_steps(&mut membership, &build_list(3, &[0, 1, 2]), &[1, 2]);
        assert_eq!(membership.members, build_three_voters().members);
        take_steps(&mut membership, &build_list(4, &[0, 1, 2, 9]), &[1, 2]);
        assert_eq!(membership.find_node_id(&[9; 32]), Some(5));
    }

    #[test]
    fn lagging_voter_stays_in_preference_to_an_unreachable_one() {
        let target = build_list(2, &[0, 1, 2, 8, 9]);
        let mut membership = Membership::new(&build_list(2, &[0, 1, 2, 3, 4]).peers, 2);
        let step = plan_step(
            membership.clone(),
            &target,
            0,
            |_| false,
            |node_id| node_id != 3,
            |node_id| node_id < 3,
        );
        membership.voter_sets.push([0, 1, 2, 4].into());
        assert_eq!(step, Some(Step::Append(membership)));
    }

    #[test]
    fn leader_hands_over_instead_of_removing_itself() {
        let steps = take_steps(&mut build_three_voters(), &build_list(2, &[1, 2]), &[1, 2]);
        assert_eq!(steps, ["[{0, 1, 2}]", "HandOver(1)"]);
    }
}
