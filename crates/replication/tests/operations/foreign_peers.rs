//! Peers that must count for nothing: those of another incarnation or history, and revoked keys.

use frostproof_replication::{Error, GateState};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::dead_peer::expect_declaration;
use crate::support::{build_command, copy_directory, get_node_directory};

/// Runs replicas 0 to 2. Machine 3 is not listed.
pub async fn launch_with_spare_machine() -> Cluster {
    let mut cluster = Cluster::new(4);
    for config in &mut cluster.configs[..3] {
        config.peers.truncate(3);
    }
    cluster.initialize_node(0).unwrap();
    start_nodes(&mut cluster, &[0, 1, 2]).await;
    for index in 0..3 {
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
    cluster
}

async fn start_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        cluster.start_node(index).await;
    }
}

/// Starts replicas 0 and 1 as a new incarnation that expects key 2 on machine 3. Replica 2 keeps running.
async fn start_second_incarnation(cluster: &mut Cluster) {
    for index in [0, 1] {
        cluster.crash_node(index).await;
        cluster.erase_disk(index);
        cluster.configs[index].peers[2].address = cluster.configs[3].listen.to_string();
    }
    cluster.initialize_node(0).unwrap();
    start_nodes(cluster, &[0, 1]).await;
}

/// Replicas 0 and 2 would be a majority if they counted each other.
async fn assert_no_majority(cluster: &Cluster) {
    let propose = |index| cluster.get_replica(index).propose(build_command(999, 8));
    let results = tokio::join!(propose(0), propose(2));
    assert!(matches!(results, (Err(_), Err(_))), "{results:?}");
}

#[tokio::test]
async fn running_replica_of_another_incarnation_does_not_lift_its_fence() {
    let mut cluster = launch_with_spare_machine().await;
    start_second_incarnation(&mut cluster).await;
    expect_declaration(&cluster, 0, &[2], true, Ok(())).await;
    cluster.commit_commands(0, 10, 100).await;
    cluster.crash_node(1).await;
    let peers = cluster.configs[2].peers.clone();
    cluster.get_replica(0).set_peers(2, peers);
    assert_no_majority(&cluster).await;
}

#[tokio::test]
async fn running_replica_stops_once_the_incarnation_that_replaced_it_has_declared_it_lost() {
    let mut cluster = launch_with_spare_machine().await;
    start_second_incarnation(&mut cluster).await;
    expect_declaration(&cluster, 0, &[2], true, Ok(())).await;
    let error = limit_duration("the failure", cluster.get_replica(2).wait_for_failure()).await;
    assert_eq!(error, Error::DeclaredLost);
    cluster.commit_commands(0, 10, 100).await;
}

#[tokio::test]
async fn running_replica_of_another_incarnation_is_refused_beside_a_machine_with_its_key() {
    let mut cluster = launch_with_spare_machine().await;
    // Its log is then the highest.
    for _ in 0..4 {
        cluster.crash_all().await;
        start_nodes(&mut cluster, &[0, 1, 2]).await;
        cluster.wait_for_gate(2, GateState::is_open).await;
    }
    start_second_incarnation(&mut cluster).await;
    cluster.configs[3].peers = cluster.configs[0].peers.clone();
    cluster.configs[3].signing_key = cluster.configs[2].signing_key.clone();
    cluster.configs[3].node_index = 2;
    cluster.start_node(3).await;
    cluster.wait_for_gate(3, GateState::is_open).await;
    let result = cluster.get_replica(2).propose(build_command(999, 8)).await;
    assert!(result.is_err(), "{result:?}");
    cluster.commit_commands(3, 10, 100).await;
    cluster.crash_node(2).await;
    cluster.assert_nothing_lost().await;
}

/// Leaves replica 2 stopped and declared lost, with applied commands that the others have discarded.
async fn discard_commands_of_replica_2(cluster: &mut Cluster) {
    cluster.crash_node(0).await;
    let first_segment = cluster.list_segments(2).remove(0);
    cluster.commit_commands(2, 60, 50_000).await;
    wait_until("compaction", || !first_segment.exists()).await;
    cluster.crash_all().await;
    cluster.erase_disk(1);
    start_nodes(cluster, &[0, 1]).await;
    expect_declaration(cluster, 0, &[2], true, Ok(())).await;
    cluster.history = Default::default();
    cluster.commit_commands(0, 100, 100).await;
}

/// Returns the error that stops the replica, or its first gate state that follows a recovery.
async fn wait_for_recovery(cluster: &Cluster, index: usize) -> Result<GateState, Error> {
    let replica = cluster.get_replica(index);
    let mut status = replica.watch_status();
    let recovery = status.wait_for(|status| {
        matches!(
            status.gate,
            GateState::WaitingForLeader | GateState::Open | GateState::PeerMismatch { .. }
        )
    });
    limit_duration("recovery", async {
        tokio::select! {
            error = replica.wait_for_failure() => Err(error),
            Ok(status) = recovery => Ok(status.gate.clone()),
        }
    })
    .await
}

#[tokio::test]
async fn lost_disk_is_refused_under_a_new_key() {
    // Release 0.2.0 does not record the key.
    for has_key_file in [true, false] {
        let mut cluster = launch_with_spare_machine().await;
        discard_commands_of_replica_2(&mut cluster).await;
        let config = &mut cluster.configs[3];
        config.peers.remove(2);
        (config.node_index, config.peers_serial) = (2, 2);
        for index in [0, 1] {
            let peers = cluster.configs[3].peers.clone();
            cluster.get_replica(index).set_peers(2, peers);
        }
        let [source, destination] = [2, 3].map(|index| get_node_directory(&cluster.configs[index]));
        copy_directory(source, destination);
        if !has_key_file {
            std::fs::remove_file(cluster.configs[3].data_dir.join("key")).unwrap();
        }
        let error = cluster.try_start_node(3).await.unwrap_err();
        assert!(error.to_string().contains("under another key"), "{error}");

        cluster.erase_disk(3);
        cluster.start_node(3).await;
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn declaration_that_accepts_a_loss_reuses_no_term_of_the_lost_replica() {
    let mut cluster = Cluster::launch(3).await;
    // Replica 1 misses these terms.
    cluster.crash_node(1).await;
    for _ in 0..3 {
        let (leader, _) = cluster.wait_for_leader().await;
        let term = cluster.get_status(leader).term;
        wait_until("a later term", || {
            (cluster.get_replica(leader)).request_leadership_transfer(2 - leader);
            cluster.get_status(2).term > term
        })
        .await;
    }
    let lost_term = cluster.get_status(2).term;
    cluster.crash_all().await;
    cluster.erase_disk(0);
    start_nodes(&mut cluster, &[0, 1]).await;
    expect_declaration(&cluster, 1, &[2], true, Ok(())).await;
    cluster.wait_for_gate(1, GateState::is_open).await;
    assert!(cluster.get_status(1).term > lost_term);
}

#[tokio::test]
async fn disk_with_other_applied_entries_is_refused() {
    let mut cluster = launch_with_spare_machine().await;
    discard_commands_of_replica_2(&mut cluster).await;
    // With this record, the disk looks as if it had been emptied since the declaration.
    let [source, destination] = [0, 2].map(|index| cluster.configs[index].data_dir.join("gate"));
    std::fs::copy(source, destination).unwrap();
    cluster.start_node(2).await;
    let gate = wait_for_recovery(&cluster, 2).await.unwrap();
    assert!(gate.to_string().contains("different histories"), "{gate}");
    cluster.crash_node(2).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn revoked_key_completes_no_quorum() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_node(1).await;
    cluster.commit_commands(0, 1, 100).await;
    let (leader, _) = cluster.wait_for_leader().await;
    let revoked_key = cluster.configs[0].peers[2 - leader].public_key;
    let replica = cluster.get_replica(leader);
    replica.set_revoked_keys(vec![revoked_key]);
    let result = replica.propose(build_command(999, 8)).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test]
async fn gate_copies_nothing_from_a_revoked_key() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_all().await;
    (0..2).for_each(|index| cluster.back_up_disk(index));
    cluster.start_all().await;
    cluster.commit_commands(2, 1, 100).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_all().await;
    let revoked_key = cluster.configs[0].peers[2].public_key;
    for index in [0, 1] {
        cluster.restore_disk(index);
        cluster.configs[index].revoked_keys = vec![revoked_key];
        cluster.start_node(index).await;
    }
    cluster.start_node(2).await;
    let gate = wait_for_recovery(&cluster, 0).await.unwrap();
    assert!(gate.to_string().contains("stolen"), "{gate}");
    expect_declaration(&cluster, 0, &[2], false, Ok(())).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    let applied = cluster.get_machine(0).state.lock().get_sequence_numbers();
    assert_eq!(applied.len(), 1);
}

#[tokio::test]
async fn restart_counts_a_stolen_voter_as_dead() {
    let mut cluster = Cluster::new(5);
    for config in &mut cluster.configs[..3] {
        config.peers.truncate(3);
    }
    cluster.initialize_node(0).unwrap();
    start_nodes(&mut cluster, &[0, 1, 2]).await;
    for index in 0..3 {
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
    cluster.crash_node(2).await;
    let peers = cluster.configs[3].peers.clone();
    let staying = cluster.get_replica(1);
    staying.set_revoked_keys(vec![peers[0].public_key]);
    staying.set_peers(2, [1, 3, 4].map(|index| peers[index].clone()).into());
    cluster.crash_node(0).await;
    cluster.start_node(2).await;
    let is_blocked = |gate: &GateState| gate.to_string().contains("listed as stolen");
    (cluster.wait_for_gate(2, |gate| gate.is_open() || is_blocked(gate))).await;
    assert!(is_blocked(&cluster.get_status(2).gate));
}
