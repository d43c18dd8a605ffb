//! Adding, removing and replacing replicas.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::Ordering;
use std::time::Duration;

use frostproof_replication::{
    Error, GateState, HandoverPriority, Peer, ReplicaConfig, SnapshotSource, StateMachine, restore,
};
use futures::FutureExt;
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, PartitionConnector, limit_duration, wait_until};
use crate::dead_peer::expect_declaration;
use crate::support::{TestMachine, build_command, get_node_directory, get_node_name};

/// More machines than the cluster has members.
struct Deployment {
    cluster: Cluster,
    machines: Vec<Peer>,
    serial: u64,
}

impl Deployment {
    async fn launch(machine_count: usize, indexes: &[usize]) -> Self {
        let cluster = Cluster::new(machine_count);
        let machines = cluster.configs[0].peers.clone();
        let mut deployment = Self {
            cluster,
            machines,
            serial: 1,
        };
        deployment.publish_peers(indexes, indexes);
        deployment.cluster.initialize_node(indexes[0]).unwrap();
        deployment.start_voters(indexes).await;
        deployment
    }

    /// Gives the list `indexes` to the machines at `receiver_indexes`.
    fn publish_peers(&mut self, indexes: &[usize], receiver_indexes: &[usize]) {
        self.serial += 1;
        self.publish_peers_again(indexes, receiver_indexes);
    }

    /// Like `publish_peers`, and waits until replica 0 has applied a membership with the new serial.
    async fn commit_serial(&mut self, indexes: &[usize], receiver_indexes: &[usize]) {
        // No index, term or key in the applied position has the encoding of this serial.
        self.serial = u64::from_le_bytes(*b"a serial");
        self.publish_peers_again(indexes, receiver_indexes);
        let (machine, serial) = (self.cluster.get_machine(0), self.serial.to_le_bytes());
        wait_until("the entry with the new serial", || {
            let position = machine.get_applied_position().unwrap().unwrap();
            memchr::memmem::find(&position.metadata, &serial).is_some()
        })
        .await;
    }

    /// Like `publish_peers`, under the last serial.
    fn publish_peers_again(&mut self, indexes: &[usize], receiver_indexes: &[usize]) {
        let peers = Vec::from_iter(indexes.iter().map(|index| self.machines[*index].clone()));
        for &receiver in receiver_indexes {
            if let Some(node_index) = indexes.iter().position(|index| *index == receiver) {
                let config = &mut self.cluster.configs[receiver];
                (config.node_index, config.peers, config.peers_serial) =
                    (node_index, peers.clone(), self.serial);
            }
            if self.cluster.is_running(receiver) {
                self.cluster
                    .get_replica(receiver)
                    .set_peers(self.serial, peers.clone());
            }
        }
    }

    async fn start_voters(&mut self, indexes: &[usize]) {
        for &index in indexes {
            if !self.cluster.is_running(index) {
                self.cluster.start_node(index).await;
            }
        }
        let expected: BTreeSet<_> = indexes.iter().copied().map(get_node_name).collect();
        let has_voters = |index: &usize| {
            let status = self.cluster.get_status(*index);
            status.gate.is_open()
                && BTreeSet::from_iter(status.voter_names.values().cloned()) == expected
        };
        wait_until("voters", || indexes.iter().all(has_voters)).await;
    }
}

#[tokio::test]
async fn cluster_grows_shrinks_and_replaces_every_member_under_load() {
    let mut deployment = Deployment::launch(7, &[0]).await;
    let machine_indexes = Vec::from_iter(0..7);
    // The first index of each list is a member before and after the change.
    for indexes in [
        &[0, 1, 2][..],
        &[2, 0, 1, 3, 4],
        &[4, 5, 6],
        &[6],
        &[6, 0, 1],
    ] {
        let load = deployment.cluster.start_load(indexes[0], 200);
        deployment.publish_peers(indexes, &machine_indexes);
        deployment.start_voters(indexes).await;
        let cluster = &mut deployment.cluster;
        for &index in &machine_indexes {
            if cluster.is_running(index) && !indexes.contains(&index) {
                wait_until("removal", || !cluster.get_status(index).is_ready()).await;
                cluster.crash_node(index).await;
            }
        }
        cluster.wait_for_commits(100).await;
        load.stop().await;
        cluster.commit_commands(indexes[0], 20, 50_000).await;
        cluster.crash_all().await;
        deployment.start_voters(indexes).await;
        deployment.cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn status_does_not_list_a_learner_as_a_voter() {
    let mut deployment = Deployment::launch(5, &[0]).await;
    // Two of five are no majority, so nobody is promoted.
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    cluster.wait_for_gate(1, GateState::is_open).await;
    let voter_keys = cluster.get_status(0).voter_keys;
    assert_eq!(*voter_keys, [deployment.machines[0].public_key]);
}

#[tokio::test]
async fn removed_key_is_refused_and_an_older_list_does_not_bring_it_back() {
    let mut deployment = Deployment::launch(5, &[0, 1, 2, 3, 4]).await;
    // Replica 3 keeps the older list, and replica 4 ignores the newer one.
    deployment.publish_peers(&[0, 1, 2, 3], &[0, 1, 2]);
    transfer_leadership(&deployment.cluster, 0, |cluster| {
        cluster.get_status(3).voter_names.len() == 4
    })
    .await;
    let cluster = &mut deployment.cluster;
    transfer_leadership(cluster, 3, |cluster| {
        cluster.get_status(3).leading_term.is_some()
    })
    .await;
    assert!(cluster.get_replica(4).read_barrier().await.is_err());
    assert_eq!(cluster.get_status(3).voter_names.len(), 4);
    cluster.crash_node(4).await;
    cluster.erase_disk(4);
    cluster.start_node(4).await;
    let expected = GateState::WaitingForPeer {
        peer: get_node_name(0),
    };
    cluster.wait_for_gate(4, |gate| *gate == expected).await;
}

/// Keeps passing the leadership to `successor` until `is_done`.
async fn transfer_leadership(
    cluster: &Cluster,
    successor: usize,
    is_done: impl Fn(&Cluster) -> bool,
) {
    wait_until("handover", || {
        for index in 0..cluster.configs.len() {
            cluster
                .get_replica(index)
                .request_leadership_transfer(successor, HandoverPriority::Normal);
        }
        is_done(cluster)
    })
    .await;
}

#[tokio::test]
async fn disk_from_before_the_growth_waits_for_the_new_members() {
    let mut deployment = Deployment::launch(3, &[0]).await;
    deployment.cluster.crash_all().await;
    deployment.cluster.back_up_disk(0);
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    let cluster = &mut deployment.cluster;
    cluster.commit_commands(0, 10, 100).await;
    cluster.crash_all().await;
    cluster.restore_disk(0);
    cluster.start_node(0).await;
    cluster
        .wait_for_gate(0, |gate| matches!(gate, GateState::WaitingForPeer { .. }))
        .await;
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn leader_with_a_revoked_key_is_removed_without_its_help() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    let (leader, followers) = deployment.cluster.wait_for_leader().await;
    for &index in &followers {
        let keys = vec![deployment.machines[leader].public_key];
        deployment.cluster.get_replica(index).set_revoked_keys(keys);
    }
    deployment.publish_peers(&followers, &followers);
    deployment.start_voters(&followers).await;
    deployment
        .cluster
        .commit_commands(followers[0], 5, 100)
        .await;
}

#[tokio::test]
async fn mistaken_addresses_stop_neither_running_nor_restarted_replicas() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    for index in 0..3 {
        deployment.machines[index].address = deployment.machines[3].address.clone();
    }
    // The removal shows that the leader has acted on the list.
    deployment.publish_peers(&[0, 1], &[0, 1, 2]);
    deployment.start_voters(&[0, 1]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    deployment.cluster.crash_all().await;
    deployment.start_voters(&[0, 1]).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
#[should_panic(
    expected = "known issue: a follower with stale addresses refuses the added replicas"
)]
async fn known_issue_follower_with_stale_addresses_refuses_the_added_replicas() {
    let mut deployment = Deployment::launch(6, &[0, 1, 2]).await;
    let machines = deployment.machines.clone();
    let partition = CancellationToken::new();
    deployment.cluster.crash_all().await;
    for (index, peer_indexes) in [(0, &[2][..]), (1, &[2]), (2, &[0, 1])] {
        let connector = PartitionConnector {
            addresses: Vec::from_iter(
                peer_indexes
                    .iter()
                    .map(|peer| machines[*peer].address.clone()),
            ),
            partition: partition.clone(),
        };
        deployment
            .cluster
            .start_node_with_connector(index, connector)
            .await;
    }
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.assert_nothing_lost().await;
    partition.cancel();

    // Replica 2 gets only a list with addresses at which nothing listens.
    let indexes = [0, 1, 2, 3, 4];
    for index in [3, 4] {
        deployment.machines[index].address = machines[5].address.clone();
    }
    deployment.publish_peers(&indexes, &[2]);
    deployment.machines = machines;
    deployment.publish_peers(&indexes, &[0, 1, 3, 4]);
    let cluster = &mut deployment.cluster;
    for index in [3, 4] {
        cluster.start_node(index).await;
    }
    wait_until("voters", || {
        [3, 4]
            .map(|index| cluster.get_status(index))
            .iter()
            .all(|status| status.gate.is_open() && status.voter_names.len() == 5)
    })
    .await;
    cluster.commit_commands(3, 5, 100).await;
    for index in [0, 1] {
        cluster.crash_node(index).await;
    }

    let commit = cluster.commit_commands(3, 1, 100);
    let result = tokio::time::timeout(Duration::from_secs(3), commit).await;
    assert!(
        result.is_ok(),
        "known issue: a follower with stale addresses refuses the added replicas"
    );
    cluster.assert_nothing_lost().await;
}

/// Restarts replicas 0 to 2, with those at `full_indexes` below their disk reserve.
async fn restart_with_full_disks(deployment: &mut Deployment, full_indexes: &[usize]) {
    let mut start_order = [0, 1, 2];
    start_order.sort_by_key(|index| full_indexes.contains(index));
    // Below its reserve, a replica passes the gate only if it lacks nothing but empty entries.
    loop {
        deployment.cluster.assert_nothing_lost().await;
        let cluster = &mut deployment.cluster;
        cluster.crash_all().await;
        for &index in full_indexes {
            cluster.configs[index].settings.reserved_disk_bytes = u64::MAX;
        }
        for index in start_order {
            cluster.start_node(index).await;
        }
        let mut is_open = false;
        wait_until("the gates of the full disks", || {
            let statuses =
                Vec::from_iter(full_indexes.iter().map(|index| cluster.get_status(*index)));
            is_open =
                (statuses.iter()).all(|status| status.gate.is_open() && status.is_disk_blocked);
            is_open || (statuses.iter()).any(|status| status.gate == GateState::WaitingForDiskSpace)
        })
        .await;
        if is_open {
            return cluster.assert_nothing_lost().await;
        }
        for &index in full_indexes {
            cluster.crash_node(index).await;
            cluster.configs[index].settings.reserved_disk_bytes = 0;
        }
        deployment.start_voters(&[0, 1, 2]).await;
    }
}

#[tokio::test]
async fn full_disks_serve_reads_after_a_new_serial_and_a_restart_of_the_leader() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    restart_with_full_disks(&mut deployment, &[1, 2]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    // Time for the entry that the leader must not append.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let cluster = &mut deployment.cluster;
    cluster.crash_node(0).await;
    cluster.start_node(0).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn voter_stays_while_a_full_disk_would_be_needed_without_it() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    restart_with_full_disks(&mut deployment, &[1]).await;
    deployment.publish_peers(&[0, 1, 3], &[0, 1, 2, 3]);
    // Time for the step that the leader must not take.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    deployment.cluster.start_node(3).await;
    let cluster = &deployment.cluster;
    wait_until("voters", || {
        cluster.get_status(3).voter_names.keys().eq(&[0, 1, 3])
    })
    .await;
    cluster.commit_commands(3, 5, 100).await;
}

#[tokio::test]
async fn replica_that_is_added_again_asks_for_a_restart_and_then_votes() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    deployment.publish_peers(&[0, 1], &[0, 1, 2]);
    deployment.start_voters(&[0, 1]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    let failure = deployment.cluster.get_replica(2).wait_for_failure();
    assert_eq!(limit_duration("failure", failure).await, Error::AddedAgain);
    deployment.cluster.crash_node(2).await;
    deployment.start_voters(&[0, 1, 2]).await;
}

/// Returns once the gate of replica `index` is open or waits for replica `peer_index`.
async fn is_waiting_for_peer(cluster: &Cluster, index: usize, peer_index: usize) -> bool {
    let blocked = GateState::WaitingForPeer {
        peer: get_node_name(peer_index),
    };
    let mut gate = GateState::Probing;
    wait_until("the sweep", || {
        gate = cluster.get_status(index).gate;
        gate.is_open() || gate == blocked
    })
    .await;
    gate == blocked
}

#[tokio::test]
#[should_panic(expected = "known issue: a restart waits for a listed replica that never ran")]
async fn known_issue_restart_during_a_rekey_waits_for_the_new_key() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    deployment.publish_peers(&[0, 1, 3], &[0, 1, 2]);
    deployment.start_voters(&[0, 1]).await;
    let cluster = &mut deployment.cluster;
    cluster.crash_node(1).await;
    cluster.start_node(1).await;
    assert!(
        !is_waiting_for_peer(cluster, 1, 3).await,
        "known issue: a restart waits for a listed replica that never ran"
    );
}

#[tokio::test]
async fn two_of_five_replicas_that_are_rolled_back_into_a_rekey_wait_for_the_new_key() {
    let mut deployment = Deployment::launch(6, &[0, 1, 2]).await;
    deployment.publish_peers(&[0, 1, 3], &[0, 1, 2, 3]);
    deployment.start_voters(&[0, 1]).await;
    deployment.cluster.crash_all().await;
    let old_configs = [0, 1].map(|index| {
        deployment.cluster.back_up_disk(index);
        deployment.cluster.configs[index].clone()
    });
    deployment.start_voters(&[0, 1, 3]).await;
    let indexes = [0, 1, 3, 4, 5];
    deployment.publish_peers(&indexes, &indexes);
    deployment.start_voters(&indexes).await;

    let cluster = &mut deployment.cluster;
    cluster.commit_commands(0, 5, 100).await;
    cluster.crash_all().await;
    for (index, config) in old_configs.into_iter().enumerate() {
        cluster.restore_disk(index);
        cluster.configs[index] = config;
        cluster.start_node(index).await;
    }
    assert!(is_waiting_for_peer(cluster, 0, 3).await);
    deployment.start_voters(&indexes).await;
    deployment.cluster.assert_nothing_lost().await;
}

/// Replica 0 has the same disk after a rollback, when only replica 3 holds the later commands.
#[tokio::test]
async fn declaration_of_a_replaced_key_needs_its_successor() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    deployment.cluster.crash_node(1).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    deployment.commit_serial(&[0, 1, 3], &[0, 1, 2, 3]).await;
    let cluster = &mut deployment.cluster;
    cluster.crash_all().await;
    for index in [0, 1] {
        cluster.start_node(index).await;
    }
    let cause = format!("waiting for peer {}", get_node_name(3));
    expect_declaration(cluster, 0, &[2], false, Err(&cause)).await;
}

#[tokio::test]
async fn disk_of_a_sole_voter_waits_for_the_replicas_that_it_has_not_added() {
    let mut deployment = Deployment::launch(3, &[0]).await;
    deployment.commit_serial(&[0, 1, 2], &[0, 1, 2]).await;
    deployment.cluster.crash_all().await;
    deployment.cluster.start_node(0).await;
    let is_waiting = |gate: &GateState| matches!(gate, GateState::WaitingForPeer { .. });
    deployment.cluster.wait_for_gate(0, is_waiting).await;
}

/// Grows a cluster from replica 0 to three, and then stops that replica and restores the disk and
/// the configuration that it had alone. Also returns its latest configuration.
async fn roll_back_to_a_single_replica() -> (Cluster, ReplicaConfig) {
    let mut deployment = Deployment::launch(3, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    let mut cluster = deployment.cluster;
    cluster.commit_commands(0, 5, 100).await;

    cluster.crash_node(0).await;
    cluster.restore_disk(0);
    let latest_config = std::mem::replace(&mut cluster.configs[0], old_config);
    (cluster, latest_config)
}

fn has_mismatch(gate: &GateState, text: &str) -> bool {
    matches!(gate, GateState::PeerMismatch { cause, .. } if cause.contains(text))
}

#[tokio::test]
async fn replica_that_is_rolled_back_to_a_single_one_waits_for_the_later_list() {
    let (mut cluster, latest_config) = roll_back_to_a_single_replica().await;
    // The notice must arrive in time on any machine.
    cluster.configs[0].settings.notice_timeout = Duration::from_secs(600);
    cluster.start_node(0).await;
    cluster
        .wait_for_gate(0, |gate| *gate != GateState::Probing)
        .await;
    let gate = cluster.get_status(0).gate;
    assert!(has_mismatch(&gate, "out of date"), "{gate}");

    (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers);
    cluster.wait_for_gate(0, GateState::is_open).await;
    cluster.assert_nothing_lost().await;
}

/// Returns once the rolled-back replica leads alone while its peers are down.
async fn fork_single_replica() -> (Cluster, ReplicaConfig) {
    let (mut cluster, latest_config) = roll_back_to_a_single_replica().await;
    cluster.crash_all().await;
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    (cluster, latest_config)
}

#[tokio::test]
async fn forked_single_replica_stops_at_a_notice_and_does_not_rejoin() {
    let (mut cluster, latest_config) = fork_single_replica().await;
    // This entry has the log id of another command in the peers' logs.
    cluster.commit_commands(0, 1, 100).await;
    cluster.start_node(1).await;
    let error = limit_duration("failure", cluster.get_replica(0).wait_for_failure()).await;
    assert!(error.to_string().contains("has led alone"), "{error}");

    cluster.crash_node(0).await;
    cluster.configs[0] = latest_config;
    cluster.start_node(2).await;
    cluster.start_node(0).await;
    assert_refused(&cluster, 0, "has led alone").await;
}

async fn assert_refused(cluster: &Cluster, index: usize, expected_cause: &str) {
    let is_refused = |gate: &GateState| has_mismatch(gate, expected_cause);
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    cluster
        .wait_for_gate(index, |gate| has_passed(gate) || is_refused(gate))
        .await;
    let gate = cluster.get_status(index).gate;
    assert!(is_refused(&gate), "replica {index}: {gate}");
}

/// Commits `count` commands that the cluster is not expected to keep.
async fn commit_forked_commands(cluster: &Cluster, count: usize, length: usize) {
    for id in (1 << 40..).take(count) {
        let command = build_command(id, length);
        while cluster
            .get_replica(0)
            .propose(command.clone())
            .await
            .is_err()
        {}
    }
}

async fn discard_fork(mut cluster: Cluster, latest_config: ReplicaConfig) {
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    cluster.configs[0] = latest_config;
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn fork_that_stopped_at_a_notice_does_not_lead_again_until_a_restore() {
    let (mut cluster, _) = fork_single_replica().await;
    cluster.start_node(1).await;
    limit_duration("failure", cluster.get_replica(0).wait_for_failure()).await;
    cluster.crash_all().await;
    cluster.start_node(0).await;
    assert_refused(&cluster, 0, "has led alone").await;

    cluster.crash_node(0).await;
    let config = &cluster.configs[0];
    let machine = TestMachine::open(get_node_directory(config));
    restore(config, machine, Vec::new).await.unwrap();
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
}

#[tokio::test]
async fn fork_without_a_notice_is_not_copied_whether_or_not_it_has_purged_its_log() {
    for is_purged in [false, true] {
        let (mut cluster, latest_config) = fork_single_replica().await;
        let first_segment = cluster.list_segments(0).remove(0);
        commit_forked_commands(&cluster, 40, 100).await;
        while is_purged && first_segment.exists() {
            commit_forked_commands(&cluster, 1, 16 << 10).await;
        }
        cluster.crash_node(0).await;

        cluster.configs[0] = latest_config.clone();
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        assert_refused(&cluster, 0, "different histories").await;
        // They pass only if they had an election that makes their log the higher one.
        for index in [1, 2] {
            cluster
                .wait_for_gate(index, |gate| {
                    gate.is_open() || has_mismatch(gate, "different histories")
                })
                .await;
        }
        discard_fork(cluster, latest_config).await;
    }
}

#[tokio::test]
async fn fork_whose_last_commands_equal_those_of_its_cluster_does_not_rejoin() {
    let (mut cluster, latest_config) = fork_single_replica().await;
    // The peers' logs are higher, and hold the commands 1 to 5 at these five log ids.
    commit_forked_commands(&cluster, 1, 100).await;
    for id in 2..=5 {
        let replica = cluster.get_replica(0);
        while replica.propose(build_command(id, 100)).await.is_err() {}
    }
    cluster.crash_node(0).await;

    cluster.configs[0] = latest_config.clone();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    assert_refused(&cluster, 0, "different histories").await;
    discard_fork(cluster, latest_config).await;
}

#[tokio::test]
async fn fork_that_receives_the_later_list_stops_instead_of_adding_its_former_peers() {
    let (mut cluster, latest_config) = fork_single_replica().await;
    commit_forked_commands(&cluster, 40, 100).await;
    (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers.clone());
    for index in [1, 2] {
        cluster.start_node(index).await;
    }
    let error = limit_duration("failure", cluster.get_replica(0).wait_for_failure()).await;
    assert!(error.to_string().contains("has led alone"), "{error}");
    discard_fork(cluster, latest_config).await;
}

#[tokio::test]
async fn fork_that_meets_its_running_cluster_neither_follows_nor_overwrites_it() {
    let (mut cluster, latest_config) = roll_back_to_a_single_replica().await;
    // With the cluster's serial in its list, the fork ignores the notices.
    cluster.configs[0].peers_serial = latest_config.peers_serial;
    cluster.commit_commands(1, 5, 100).await;
    cluster.start_node(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    commit_forked_commands(&cluster, 40, 100).await;
    (cluster.get_replica(0)).set_peers(latest_config.peers_serial, latest_config.peers.clone());
    let error = limit_duration("failure", cluster.get_replica(0).wait_for_failure()).await;
    assert!(error.to_string().contains("has led alone"), "{error}");
    cluster.commit_commands(1, 5, 100).await;
    discard_fork(cluster, latest_config).await;
}

/// Returns a term that the replicas 0 to 2 do not exceed if they are stopped now.
fn get_later_term(cluster: &Cluster) -> u64 {
    let cluster_term = (0..3).map(|index| cluster.get_status(index).term).max();
    // The replicas that stop last may hold a further election.
    cluster_term.unwrap() + (2 << 16)
}

/// Stops all replicas, rolls replica 0 back, and restarts it until it leads above `min_term`.
async fn start_fork(cluster: &mut Cluster, old_config: ReplicaConfig, min_term: Option<u64>) {
    cluster.crash_all().await;
    cluster.restore_disk(0);
    cluster.configs[0] = old_config;
    cluster.configs[0].settings.notice_timeout = Duration::ZERO;
    loop {
        cluster.start_node(0).await;
        cluster.wait_for_gate(0, GateState::is_open).await;
        if Some(cluster.get_status(0).term) > min_term {
            break;
        }
        cluster.crash_node(0).await;
    }
}

/// The cluster gives the node ids 1 and 2 to voters. Replica 0 is then rolled back, and gives them to
/// the learners 3 and 4. Returns while it runs beside those, with a higher log than its cluster's.
async fn fork_with_other_learners() -> Deployment {
    let mut deployment = Deployment::launch(7, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    let min_fork_term = get_later_term(&deployment.cluster);
    start_fork(&mut deployment.cluster, old_config, Some(min_fork_term)).await;
    // Three of seven are no majority, so nobody is promoted.
    deployment.publish_peers(&Vec::from_iter(0..7), &[0, 3, 4]);
    let cluster = &mut deployment.cluster;
    for index in [3, 4] {
        cluster.start_node(index).await;
    }
    for index in [3, 4] {
        // Without a leader that has added it, it would wait for the rest of its list.
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
    deployment
}

/// Lists replica 0 alone, and returns once it has purged the entries that its cluster holds.
async fn remove_learners_and_purge(deployment: &mut Deployment) {
    deployment.publish_peers(&[0], &[0]);
    let cluster = &mut deployment.cluster;
    for index in [3, 4] {
        while cluster.get_replica(index).read_barrier().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        cluster.crash_node(index).await;
    }
    purge_forked_logs(cluster, &[0]).await;
}

#[tokio::test]
async fn fork_whose_learners_have_the_node_ids_of_voters_is_not_copied() {
    for are_learners_removed in [true, false] {
        let mut deployment = fork_with_other_learners().await;
        if are_learners_removed {
            remove_learners_and_purge(&mut deployment).await;
        }
        deployment.cluster.crash_node(0).await;
        deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
        for index in [3, 4] {
            deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[index]);
        }
        let cluster = &mut deployment.cluster;
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        for index in 0..3 {
            assert_refused(cluster, index, "has led alone without").await;
        }
    }
}

#[tokio::test]
async fn fork_that_has_removed_its_learners_stops_instead_of_adding_its_former_peers() {
    let mut deployment = fork_with_other_learners().await;
    remove_learners_and_purge(&mut deployment).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    let cluster = &mut deployment.cluster;
    for index in [1, 2] {
        cluster.start_node(index).await;
    }
    let has_added_voter = || cluster.get_status(0).voter_names.len() > 1;
    tokio::select! {
        error = cluster.get_replica(0).wait_for_failure() => {
            assert!(error.to_string().contains("has led alone"), "{error}");
        }
        () = wait_until("failure", has_added_voter) => panic!("the fork has overwritten its peers"),
    }
    cluster.crash_node(0).await;
    cluster.erase_disk(0);
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn sole_voter_removes_no_learner_until_it_has_recorded_the_removal() {
    let mut deployment = Deployment::launch(5, &[0]).await;
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1]);
    deployment.cluster.start_node(1).await;
    deployment
        .cluster
        .wait_for_gate(1, GateState::is_open)
        .await;
    // A directory at the path of the record makes each write fail.
    let record_path = deployment.cluster.configs[0]
        .data_dir
        .join("removed-learners");
    fs::create_dir(&record_path).unwrap();
    deployment.publish_peers(&[0], &[0]);
    // Time for the step that the leader must not take.
    tokio::time::sleep(Duration::from_secs(2)).await;
    deployment.cluster.commit_commands(0, 1, 100).await;
    let learner = deployment.cluster.get_replica(1);
    assert!(
        learner.read_barrier().await.is_ok(),
        "the learner was removed"
    );

    fs::remove_dir(&record_path).unwrap();
    wait_until("the record", || record_path.is_file()).await;
}

/// Replica 0 promotes the replicas 1 and 2, is rolled back, and promotes 3 and 4. Returns while those
/// three run, with the configuration that replica 0 had before the rollback.
async fn start_grown_fork(has_higher_term: bool) -> (Deployment, ReplicaConfig) {
    let mut deployment = Deployment::launch(6, &[0]).await;
    deployment.cluster.shut_down_node(0).await;
    deployment.cluster.back_up_disk(0);
    let old_config = deployment.cluster.configs[0].clone();
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2], &[0, 1, 2]);
    deployment.start_voters(&[0, 1, 2]).await;
    let cluster_config = deployment.cluster.configs[0].clone();
    let min_fork_term = has_higher_term.then(|| get_later_term(&deployment.cluster));
    start_fork(&mut deployment.cluster, old_config, min_fork_term).await;
    deployment.publish_peers(&[0, 3, 4], &[0, 3, 4]);
    deployment.start_voters(&[0, 3, 4]).await;
    (deployment, cluster_config)
}

/// Returns once the replicas at `indexes` have purged all entries that they hold now.
async fn purge_forked_logs(cluster: &Cluster, indexes: &[usize]) {
    for &index in indexes {
        let last_segment = cluster.list_segments(index).pop().unwrap();
        while last_segment.exists() {
            commit_forked_commands(cluster, 1, 16 << 10).await;
        }
    }
}

/// The fork of `start_grown_fork` goes on with `fork_indexes`, and lists replica 1. Returns whether
/// that refuses the log.
async fn is_grown_fork_refused(fork_indexes: &[usize], is_purged: bool) -> bool {
    // Without a purge, a higher term would already show in the log ids.
    let (mut deployment, _) = start_grown_fork(is_purged).await;
    deployment.publish_peers(fork_indexes, &[0, 3, 4]);
    deployment.start_voters(fork_indexes).await;
    commit_forked_commands(&deployment.cluster, 40, 100).await;
    if is_purged {
        purge_forked_logs(&deployment.cluster, fork_indexes).await;
    }
    is_former_peer_refusing(&mut deployment, fork_indexes).await
}

async fn is_former_peer_refusing(deployment: &mut Deployment, fork_indexes: &[usize]) -> bool {
    let indexes = [fork_indexes, &[1]].concat();
    deployment.publish_peers(&indexes, &indexes);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    let is_refused = |gate: &GateState| has_mismatch(gate, "different histories");
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    cluster
        .wait_for_gate(1, |gate| has_passed(gate) || is_refused(gate))
        .await;
    is_refused(&cluster.get_status(1).gate)
}

#[tokio::test]
async fn fork_that_has_promoted_other_replicas_is_not_copied_after_a_purge() {
    assert!(is_grown_fork_refused(&[0, 3, 4], true).await);
}

#[tokio::test]
async fn fork_that_has_promoted_and_removed_other_replicas_is_not_copied() {
    assert!(is_grown_fork_refused(&[0], false).await);
}

#[tokio::test]
async fn fork_that_has_promoted_and_removed_other_replicas_is_not_copied_after_a_purge() {
    assert!(is_grown_fork_refused(&[0], true).await);
}

#[tokio::test]
#[should_panic(expected = "known issue: a fork that release 0.2.0 has purged is copied")]
async fn known_issue_fork_that_has_recorded_no_memberships_is_copied_after_a_purge() {
    let (mut deployment, _) = start_grown_fork(true).await;
    commit_forked_commands(&deployment.cluster, 200, 100).await;
    deployment.publish_peers(&[0], &[0, 3, 4]);
    deployment.start_voters(&[0]).await;
    purge_forked_logs(&deployment.cluster, &[0]).await;
    deployment.cluster.crash_all().await;
    // Release 0.2.0 does not write this file.
    fs::remove_file(deployment.cluster.configs[0].data_dir.join("memberships")).unwrap();
    deployment.start_voters(&[0]).await;
    assert!(
        is_former_peer_refusing(&mut deployment, &[0]).await,
        "known issue: a fork that release 0.2.0 has purged is copied"
    );
}

#[tokio::test]
async fn fork_is_not_copied_from_a_replica_that_has_its_state_from_a_snapshot() {
    // Replica 5 gets a node id that the cluster has not assigned, and ends as the only voter.
    let (mut deployment, _) = start_grown_fork(true).await;
    purge_forked_logs(&deployment.cluster, &[0, 3, 4]).await;
    for indexes in [&[0, 5][..], &[5]] {
        deployment.publish_peers(indexes, &[0, 3, 4, 5]);
        deployment.start_voters(indexes).await;
    }
    deployment.cluster.crash_all().await;
    deployment.start_voters(&[5]).await;
    deployment.publish_peers(&[5, 1], &[5, 1]);
    deployment.cluster.start_node(1).await;
    assert_refused(&deployment.cluster, 1, "different histories").await;
}

#[tokio::test]
async fn fork_with_several_voters_and_its_running_cluster_do_not_overwrite_each_other() {
    for has_higher_term in [true, false] {
        let (mut deployment, cluster_config) = start_grown_fork(has_higher_term).await;
        // The replicas 1 and 2 pass their gates beside an emptied replica 0, and then serve without it.
        let cluster = &mut deployment.cluster;
        cluster.crash_node(0).await;
        cluster.back_up_disk(0);
        cluster.erase_disk(0);
        let fork_config = std::mem::replace(&mut cluster.configs[0], cluster_config);
        deployment.start_voters(&[0, 1, 2]).await;
        // A new serial follows the end of the joint membership, which needs replica 0.
        deployment.commit_serial(&[0, 1, 2], &[0, 1, 2]).await;
        let cluster = &mut deployment.cluster;
        cluster.crash_node(0).await;
        cluster.commit_commands(1, 5, 100).await;
        cluster.restore_disk(0);
        cluster.configs[0] = fork_config;
        deployment.start_voters(&[0, 3, 4]).await;
        commit_forked_commands(&deployment.cluster, 40, 100).await;

        let indexes = [0, 1, 2, 3, 4];
        deployment.publish_peers(&indexes, &indexes);
        // Time for the entries that neither side must take.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let cluster = &mut deployment.cluster;
        for index in indexes {
            let applied = (cluster.get_machine(index).state.lock()).get_sequence_numbers();
            let is_forked = ![1, 2].contains(&index);
            assert_eq!(applied.contains_key(&(1 << 40)), is_forked, "{index}");
            assert_eq!(applied.contains_key(&5), !is_forked, "{index}");
        }
        for index in indexes {
            let failure = cluster.get_replica(index).wait_for_failure().now_or_never();
            assert_eq!(failure, None, "replica {index}");
        }
        for index in [0, 3, 4] {
            cluster.crash_node(index).await;
        }
        cluster.commit_commands(1, 5, 100).await;
        cluster.assert_nothing_lost().await;
    }
}

/// Grows a cluster from the replicas 0 and 1 to five, and rolls those two back. Returns while they
/// have committed `forked_count` commands of their own, beside the other three.
async fn start_two_voter_fork(forked_count: usize) -> Deployment {
    let indexes = [0, 1, 2, 3, 4];
    let mut deployment = Deployment::launch(5, &[0, 1]).await;
    deployment.cluster.crash_all().await;
    let old_configs = deployment.cluster.configs[..2].to_vec();
    for index in [0, 1] {
        deployment.cluster.back_up_disk(index);
    }
    deployment.start_voters(&[0, 1]).await;
    deployment.cluster.commit_commands(0, 20, 100).await;
    deployment.publish_peers(&indexes, &indexes);
    deployment.start_voters(&indexes).await;
    deployment.commit_serial(&indexes, &indexes).await;
    let cluster = &mut deployment.cluster;
    cluster.assert_nothing_lost().await;
    for (index, config) in old_configs.into_iter().enumerate() {
        cluster.crash_node(index).await;
        cluster.restore_disk(index);
        cluster.configs[index] = config;
    }
    cluster.commit_commands(2, 5, 100).await;
    deployment.start_voters(&[0, 1]).await;
    commit_forked_commands(&deployment.cluster, forked_count, 100).await;
    deployment
}

#[tokio::test]
async fn fork_with_two_voters_stops_instead_of_adding_or_following_its_former_peers() {
    // The fork's log ends before or after the index of the growth.
    for forked_count in [2, 60] {
        let mut deployment = start_two_voter_fork(forked_count).await;
        deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0, 1]);
        let cluster = &mut deployment.cluster;
        let failures = [0, 1].map(|index| Box::pin(cluster.get_replica(index).wait_for_failure()));
        let error = (limit_duration("failure", futures::future::select_all(failures)).await).0;
        assert!(error.to_string().contains("since a rollback"), "{error}");
        cluster.commit_commands(2, 5, 100).await;
        for index in [0, 1] {
            let applied = (cluster.get_machine(index).state.lock()).get_sequence_numbers();
            assert!(!applied.contains_key(&15), "replica {index}");
            cluster.crash_node(index).await;
        }
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn fork_with_two_voters_and_a_short_log_follows_no_former_peer() {
    let mut deployment = start_two_voter_fork(2).await;
    // Without a majority, replica 0 commits no membership that would show the fork.
    deployment.cluster.crash_node(1).await;
    deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0]);
    // Time for the entries that it must not take.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let cluster = &mut deployment.cluster;
    let applied = cluster.get_machine(0).state.lock().get_sequence_numbers();
    assert!(!applied.contains_key(&15));

    let snapshot = cluster.get_machine(0).clone().create_snapshot().unwrap();
    snapshot.persist().unwrap();
    cluster.crash_node(0).await;
    cluster.start_node(0).await;
    assert_refused(cluster, 0, "different histories").await;
}

#[tokio::test]
async fn fork_with_two_voters_keeps_no_unapplied_entry_under_a_reused_log_id() {
    let mut deployment = start_two_voter_fork(2).await;
    for index in [0, 1] {
        deployment.cluster.crash_node(index).await;
    }
    deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[0]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(0).await;
    // Under other log ids than the cluster's, the entries count as uncommitted and are replaced.
    let is_refused = |gate: &GateState| has_mismatch(gate, "different histories");
    cluster
        .wait_for_gate(0, |gate| gate.is_open() || is_refused(gate))
        .await;
    if !cluster.get_status(0).gate.is_open() {
        cluster.crash_node(0).await;
    }
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
#[should_panic(expected = "known issue: two rolled-back replicas form a cluster")]
async fn known_issue_all_voters_of_an_earlier_list_form_a_cluster_after_a_rollback() {
    let cluster = start_two_voter_fork(1).await.cluster;
    let applied = cluster.get_machine(0).state.lock().get_sequence_numbers();
    assert!(
        applied.len() >= cluster.history.get_acknowledged_count(),
        "known issue: two rolled-back replicas form a cluster, without acknowledged commands"
    );
}

#[tokio::test]
async fn first_replica_restarts_beside_a_learner_and_completes_the_growth() {
    let mut deployment = Deployment::launch(5, &[0]).await;
    // Two of five are no majority, so replica 1 stays a learner.
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    cluster.wait_for_gate(1, GateState::is_open).await;
    cluster.commit_commands(1, 5, 100).await;
    cluster.crash_node(1).await;
    cluster.commit_commands(0, 5, 100).await;
    cluster.crash_node(0).await;
    deployment.start_voters(&[0, 1, 2, 3, 4]).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn first_replica_restarts_without_fetching_the_log_of_its_learner() {
    const COMMAND_BYTES: usize = 1 << 20;
    let mut deployment = Deployment::launch(5, &[0]).await;
    deployment.cluster.crash_all().await;
    for config in &mut deployment.cluster.configs {
        config.settings.retained_log_bytes = 64 << 20;
        config.settings.max_log_bytes = 64 << 20;
    }
    deployment.start_voters(&[0]).await;
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1]);
    let cluster = &mut deployment.cluster;
    cluster.start_node(1).await;
    cluster.wait_for_gate(1, GateState::is_open).await;
    cluster.commit_commands(0, 4, COMMAND_BYTES).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_node(0).await;

    deployment.publish_peers(&[0, 1], &[0, 1]);
    let cluster = &mut deployment.cluster;
    let byte_count = cluster.start_node_with_byte_count(0).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    let received_bytes = byte_count.load(Ordering::Relaxed) as usize;
    assert!(received_bytes < COMMAND_BYTES, "{received_bytes} bytes");
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a rolled-back first replica leads alone")]
async fn known_issue_replica_that_is_rolled_back_to_a_single_one_leads_while_no_peer_reaches_it() {
    let (cluster, _) = fork_single_replica().await;
    let applied = cluster.get_machine(0).state.lock().get_sequence_numbers();
    assert!(
        applied.len() >= cluster.history.get_acknowledged_count(),
        "known issue: a rolled-back first replica leads alone, without acknowledged commands"
    );
}

#[tokio::test]
async fn voter_that_missed_an_addition_is_told_of_it_and_elects_an_added_voter() {
    let mut deployment = Deployment::launch(5, &[0, 1, 2]).await;
    // Revoking its peers' keys partitions replica 2 without a restart.
    let peer_keys = [0, 1].map(|index| deployment.machines[index].public_key);
    let lagging = deployment.cluster.get_replica(2).clone();
    lagging.set_revoked_keys(peer_keys.to_vec());
    let has_leader = || lagging.watch_status().borrow().leader_index.is_some();
    wait_until("the partition", || !has_leader()).await;
    deployment.publish_peers(&[0, 1, 2, 3, 4], &[0, 1, 3, 4]);
    let cluster = &mut deployment.cluster;
    for index in [3, 4] {
        cluster.start_node(index).await;
    }
    for index in [3, 4] {
        wait_until("five voters", || {
            let status = cluster.get_status(index);
            status.gate.is_open() && status.voter_names.len() == 5
        })
        .await;
        cluster.commit_commands(index, 5, 100).await;
    }

    for index in [0, 1] {
        cluster.crash_node(index).await;
    }
    lagging.set_revoked_keys(Vec::new());
    let mut notices = lagging.watch_notices();
    let notice = notices.wait_for(|notices| {
        notices
            .iter()
            .any(|notice| notice.serial == deployment.serial)
    });
    drop(limit_duration("notice", notice).await.unwrap());
    // A gateway does this once it has fetched and verified the edition.
    deployment.publish_peers_again(&[0, 1, 2, 3, 4], &[2]);
    deployment.cluster.commit_commands(2, 1, 100).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn two_replaced_keys_of_five_leave_one_after_the_other() {
    let mut deployment = Deployment::launch(7, &[0, 1, 2, 3, 4]).await;
    deployment.publish_peers(&[0, 1, 2, 5, 6], &Vec::from_iter(0..7));
    let count_voters = |cluster: &Cluster| cluster.get_status(0).voter_names.len();
    wait_until("a removal", || count_voters(&deployment.cluster) < 5).await;
    // Time for the step that the leader must not take.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(count_voters(&deployment.cluster), 4);
    deployment.cluster.start_node(5).await;
    deployment.start_voters(&[0, 1, 2, 5]).await;
    deployment.start_voters(&[0, 1, 2, 5, 6]).await;
}

#[tokio::test]
async fn replaced_voter_learns_of_a_revoked_leader_from_one_that_stays() {
    let mut deployment = Deployment::launch(5, &[0, 1, 2]).await;
    let (leader, followers) = deployment.cluster.wait_for_leader().await;
    let staying = followers[0];
    let keys = vec![deployment.machines[leader].public_key];
    deployment
        .cluster
        .get_replica(staying)
        .set_revoked_keys(keys);
    deployment.publish_peers(&[staying, 3, 4], &[staying, 3, 4]);
    // A gateway hands over to a follower with a later edition.
    let cluster = &deployment.cluster;
    wait_until("a leader with the later list", || {
        (cluster.get_replica(followers[1]))
            .request_leadership_transfer(staying, HandoverPriority::Normal);
        cluster.get_status(staying).leading_term.is_some()
    })
    .await;
    deployment.start_voters(&[staying, 3, 4]).await;
    deployment.cluster.commit_commands(3, 5, 100).await;
}

#[tokio::test]
async fn restarted_voter_learns_of_a_revocation_in_its_sweep() {
    let mut deployment = Deployment::launch(5, &[0, 1, 2]).await;
    let keys = vec![deployment.machines[0].public_key];
    deployment.cluster.get_replica(1).set_revoked_keys(keys);
    deployment.cluster.crash_node(2).await;
    deployment.publish_peers(&[1, 3, 4], &[1, 3, 4]);
    let cluster = &mut deployment.cluster;
    // No peer can dial it, so it receives no notification.
    cluster.configs[2].listen.set_port(0);
    cluster.start_node(2).await;
    let is_refused = |gate: &GateState| has_mismatch(gate, "listed as stolen");
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    cluster
        .wait_for_gate(2, |gate| has_passed(gate) || is_refused(gate))
        .await;
    assert!(is_refused(&cluster.get_status(2).gate));
}

#[tokio::test]
async fn declaration_ignores_the_empty_disk_of_a_replica_that_does_not_vote() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    deployment.cluster.crash_all().await;
    deployment.publish_peers(&[0, 1, 2, 3], &[0, 1, 2, 3]);
    let cluster = &mut deployment.cluster;
    for index in [0, 1, 3] {
        cluster.start_node(index).await;
    }
    let blocked = GateState::WaitingForPeer {
        peer: get_node_name(2),
    };
    cluster.wait_for_gate(0, |gate| *gate == blocked).await;
    expect_declaration(cluster, 0, &[2], false, Ok(())).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: one of two voters cannot be declared lost")]
async fn known_issue_death_during_a_rekey_needs_a_replacement_with_the_same_key() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    deployment.publish_peers(&[0, 1, 3], &[0, 1, 2, 3]);
    deployment.start_voters(&[0, 1]).await;
    let cluster = &mut deployment.cluster;
    cluster.crash_node(1).await;
    cluster.start_node(3).await;
    expect_declaration(cluster, 0, &[1], true, Err("1 of 2 voters")).await;
    panic!("known issue: one of two voters cannot be declared lost");
}
