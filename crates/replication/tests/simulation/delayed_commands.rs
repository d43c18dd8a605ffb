//! Commands that a leader still holds when its term ends.

use std::time::Duration;

use frostproof_replication::{LeaderScope, ProposalClass};

use crate::cluster::Cluster;
use crate::support::build_command;

/// Above the ids of the cluster's clients.
const FIRST_ID: u64 = 1 << 40;

fn start_proposal(cluster: &mut Cluster, index: usize, id: u64, scope: LeaderScope) {
    let replica = cluster.get_replica(index);
    cluster.spawn_task(&format!("proposer-{id}"), async move {
        let commands = vec![build_command(id, 8)];
        let _ = (replica.propose_in_scope(ProposalClass::Live, commands, scope)).await;
    });
}

#[test]
fn former_leader_passes_on_only_its_own_commands_for_any_leader() {
    let mut cluster = Cluster::launch(5, 1);
    let (leader, followers) = cluster.wait_for_leader();
    let [own_id, term_id, forwarded_id] = [0, 1, 2].map(|offset| FIRST_ID + offset);
    // The leader receives the three commands, and no follower receives their entries.
    for follower in &followers {
        cluster.block_traffic(leader, *follower);
    }
    start_proposal(&mut cluster, leader, own_id, LeaderScope::AnyLeader);
    start_proposal(&mut cluster, leader, term_id, LeaderScope::OwnTerm);
    start_proposal(
        &mut cluster,
        followers[0],
        forwarded_id,
        LeaderScope::AnyLeader,
    );
    cluster.run_for(Duration::from_millis(40));
    cluster.crash_node(followers[0]);
    cluster.run_until("a new leader", |cluster| {
        (followers[1..].iter()).any(|index| cluster.get_status(*index).leading_term.is_some())
    });
    cluster.heal_network();
    cluster.assert_replicas_serve_within(&[leader], Duration::from_secs(30));
    let applied = [own_id, term_id, forwarded_id].map(|id| cluster.has_applied_command(leader, id));
    assert_eq!(applied, [true, false, false]);
}
