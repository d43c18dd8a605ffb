//! Adding, removing and replacing replicas.

use std::sync::Arc;
use std::time::Duration;

use frostproof_replication::{Error, GateState, StateMachine};
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, PartitionConnector, limit_duration, wait_until};
use crate::dead_peer::expect_declaration;
use crate::deployment::{Deployment, has_mismatch};
use crate::support::get_node_name;
use crate::witness::TestWitness;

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
async fn status_lists_only_committed_voters() {
    let mut deployment = Deployment::launch(2, &[0]).await;
    let witness = Arc::<TestWitness>::default();
    let store_checkpoint = |cluster: &Cluster| {
        let (history, _) = cluster.get_replica(0).get_history().unwrap();
        *witness.checkpoint.lock() = history.get_last_position();
        witness.checkpoint.lock().is_some()
    };
    wait_until("a term id", || store_checkpoint(&deployment.cluster)).await;
    let connector = PartitionConnector {
        addresses: vec![deployment.machines[1].address.clone()],
        partition: witness.promotion.clone(),
    };
    let cluster = &mut deployment.cluster;
    cluster.crash_node(0).await;
    cluster.configs[0].witnesses = Some(witness.clone());
    // The learner must count as reachable at that check, however late its heartbeats are.
    cluster.configs[0].settings.min_failure_timeout = Duration::from_secs(120);
    cluster.configs[0].settings.max_failure_timeout = Duration::from_secs(120);
    cluster.start_node_with_connector(0, connector).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    deployment.start_with_next_list(1, &[0, 1]).await;
    deployment.prepare_peers(0, &[0, 1]).await.unwrap();
    deployment.commit_serial(&[0, 1], &[0, 1]).await;
    let cluster = &deployment.cluster;
    // The learner has then acknowledged the last membership.
    cluster.commit_commands(1, 5, 100).await;

    wait_until("a term id", || store_checkpoint(cluster)).await;
    wait_until("the promotion's entry", || {
        cluster.get_status(0).voter_keys.len() == 2
    })
    .await;
    assert!(cluster.get_status(0).voter_names.keys().eq(&[0]));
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
                .request_leadership_transfer(successor);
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
async fn follower_accepts_added_replicas_on_a_signed_header() {
    assert_partitioned_follower_votes(false).await;
}

#[tokio::test]
async fn follower_dials_corrected_addresses_on_a_signed_header() {
    assert_partitioned_follower_votes(true).await;
}

/// Replica 2 is cut off while the replicas 3 and 4 are added, and then needed for their majority.
async fn assert_partitioned_follower_votes(has_mistaken_list: bool) {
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

    // Nothing listens at the addresses of the mistaken list.
    let indexes = [0, 1, 2, 3, 4];
    for index in [3, 4] {
        deployment.machines[index].address = machines[5].address.clone();
    }
    if has_mistaken_list {
        deployment.publish_peers(&indexes, &[2]);
    }
    deployment.machines = machines;
    let header = deployment.sign_header(&indexes, &[]);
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

    for index in [3, 4] {
        (cluster.get_replica(index).offer_header(header.clone())).unwrap();
    }
    cluster.commit_commands(2, 1, 100).await;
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
async fn full_disk_blocks_a_removal_that_would_need_it_but_no_rekey() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    restart_with_full_disks(&mut deployment, &[1]).await;
    let cause = deployment.prepare_peers(0, &[0, 1]).await.unwrap_err();
    assert!(cause.contains("without disk space: gateway-1"), "{cause}");

    let indexes = [0, 1, 3];
    deployment.start_with_next_list(3, &indexes).await;
    deployment.prepare_peers(0, &indexes).await.unwrap();
    deployment.publish_peers(&indexes, &[0, 1, 2, 3]);
    let cluster = &mut deployment.cluster;
    wait_until("the voters", || {
        cluster.get_status(3).voter_names.keys().eq(&[0, 1, 3])
    })
    .await;
    cluster.crash_node(2).await;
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
async fn list_with_a_replica_that_never_ran_is_refused_and_delays_no_restart() {
    let mut deployment = Deployment::launch(5, &[0, 1, 2]).await;
    let indexes = [0, 1, 2, 3, 4];
    deployment.start_with_next_list(3, &indexes).await;
    let (_, followers) = deployment.cluster.wait_for_leader().await;
    let cause = deployment.prepare_peers(followers[0], &indexes).await;
    assert!(cause.unwrap_err().contains("gateway-4 does not answer"));
    deployment.cluster.crash_all().await;
    deployment.start_voters(&[0, 1, 2]).await;
}

#[tokio::test]
async fn prepared_learner_holds_the_log_and_leaves_when_it_stops() {
    let mut deployment = Deployment::launch(2, &[0]).await;
    deployment.cluster.commit_commands(0, 20, 50_000).await;
    deployment.start_with_next_list(1, &[0, 1]).await;
    deployment.prepare_peers(0, &[0, 1]).await.unwrap();
    let cluster = &mut deployment.cluster;
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.get_status(0).voter_names.len(), 1);

    cluster.crash_node(1).await;
    let machine = cluster.get_machine(0);
    wait_until("the learner's removal", || {
        let position = machine.get_applied_position().unwrap().unwrap();
        memchr::memmem::find(&position.metadata, &deployment.machines[1].public_key).is_none()
    })
    .await;
    cluster.crash_node(0).await;
    deployment.start_voters(&[0]).await;
}

#[tokio::test]
async fn voters_follow_the_committed_list_and_not_a_later_configuration() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    deployment.cluster.crash_all().await;
    deployment.serial += 5;
    for index in 0..3 {
        deployment.start_with_next_list(index, &[0, 1, 2]).await;
    }
    deployment.serial -= 5;
    deployment.start_voters(&[0, 1, 2]).await;
    // The first list is prepared although no replica has a committed one.
    deployment.prepare_peers(0, &[1, 2]).await.unwrap();
    // A leader that had acted on its configuration would ignore this lower serial.
    deployment.publish_peers(&[1, 2], &[0, 1, 2]);
    deployment.start_voters(&[1, 2]).await;
}

#[tokio::test]
async fn replica_that_lacks_the_committed_list_can_prepare_it_again() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    let (leader, followers) = deployment.cluster.wait_for_leader().await;
    let indexes = [leader, followers[0]];
    deployment.publish_peers(&indexes, &[leader]);
    deployment.start_voters(&indexes).await;
    deployment.serial -= 1;
    (deployment.prepare_peers(followers[0], &indexes).await).unwrap();
}

#[tokio::test]
async fn leader_that_the_list_replaces_lets_a_listed_replica_prepare_it() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    let (leader, followers) = deployment.cluster.wait_for_leader().await;
    let indexes = [followers[0], followers[1], 3];
    deployment.start_with_next_list(3, &indexes).await;
    deployment.prepare_peers(leader, &indexes).await.unwrap();
    deployment.publish_peers(&indexes, &[0, 1, 2, 3]);
    deployment.start_voters(&indexes).await;
}

#[tokio::test]
async fn follower_restarts_at_each_stage_of_a_rekey() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    let indexes = [0, 1, 3];
    deployment.start_with_next_list(3, &indexes).await;
    for stage in 0..3 {
        match stage {
            0 => {}
            1 => deployment.prepare_peers(0, &indexes).await.unwrap(),
            _ => deployment.publish_peers(&indexes, &[0, 1, 2, 3]),
        }
        let cluster = &mut deployment.cluster;
        cluster.crash_node(1).await;
        cluster.start_node(1).await;
        cluster.commit_commands(1, 5, 100).await;
    }
    // A leader change before the commit makes the learner join again.
    let cluster = &mut deployment.cluster;
    cluster.crash_node(3).await;
    deployment.start_voters(&indexes).await;
    deployment.cluster.crash_node(2).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn address_override_ends_an_outage_and_the_new_address_can_then_be_committed() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    deployment.cluster.commit_commands(0, 5, 100).await;
    let cluster = &mut deployment.cluster;
    cluster.crash_all().await;
    cluster.erase_disk(2);
    cluster.configs[2].listen = cluster.configs[3].listen;
    let address = deployment.machines[3].address.clone();
    for config in &mut cluster.configs {
        (config.peer_addresses).insert(get_node_name(2), address.clone());
    }
    deployment.start_voters(&[0, 1, 2]).await;

    deployment.machines[2].address = address;
    deployment.prepare_peers(0, &[0, 1, 2]).await.unwrap();
    deployment.commit_serial(&[0, 1, 2], &[0, 1, 2]).await;
    deployment.cluster.crash_all().await;
    (deployment.cluster.configs.iter_mut()).for_each(|config| config.peer_addresses.clear());
    deployment.start_voters(&[0, 1, 2]).await;
    deployment.cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn two_of_five_replicas_that_are_rolled_back_into_a_rekey_wait_for_the_new_key() {
    let mut deployment = Deployment::launch(6, &[0, 1, 2]).await;
    deployment.publish_peers(&[0, 1], &[0, 1, 2]);
    deployment.start_voters(&[0, 1]).await;
    deployment.commit_serial(&[0, 1, 3], &[0, 1, 2, 3]).await;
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

#[tokio::test]
async fn two_replaced_voters_of_five_stay_until_both_successors_run() {
    let mut deployment = Deployment::launch(7, &[0, 1, 2, 3, 4]).await;
    deployment.publish_peers(&[0, 1, 2, 5, 6], &Vec::from_iter(0..7));
    let cluster = &mut deployment.cluster;
    cluster.start_node(5).await;
    cluster.commit_commands(5, 5, 100).await;
    assert!(cluster.get_status(5).voter_names.keys().copied().eq(0..5));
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
        (cluster.get_replica(followers[1])).request_leadership_transfer(staying);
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
async fn replica_that_dies_during_a_rekey_can_be_declared_lost() {
    let mut deployment = Deployment::launch(4, &[0, 1, 2]).await;
    deployment.commit_serial(&[0, 1, 3], &[0, 1, 2, 3]).await;
    let cluster = &mut deployment.cluster;
    cluster.crash_all().await;
    for index in [0, 2, 3] {
        cluster.start_node(index).await;
    }
    deployment.publish_peers_again(&[0, 1, 3], &[2]);
    let cluster = &deployment.cluster;
    for index in [0, 2, 3] {
        assert!(is_waiting_for_peer(cluster, index, 1).await);
    }
    expect_declaration(cluster, 0, &[1], false, Ok(())).await;
    wait_until("the voters", || {
        cluster.get_status(3).voter_names.keys().eq(&[0, 1, 3])
    })
    .await;
    cluster.commit_commands(3, 5, 100).await;
}
