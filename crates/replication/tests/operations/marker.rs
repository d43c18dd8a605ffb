//! Restarts beside dead peers, from a marker (G8).

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use frostproof_replication::{Error, GateState};
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, PartitionConnector, limit_duration, wait_until};
use crate::dead_peer::expect_declaration;
use crate::support::{get_node_directory, get_node_name};

pub async fn launch_with_markers(replica_count: usize) -> Cluster {
    let mut cluster = Cluster::new(replica_count);
    for config in &mut cluster.configs {
        config.marker_file = Some(get_node_directory(config).with_extension("marker"));
    }
    cluster.initialize_node(0).unwrap();
    cluster.start_all().await;
    cluster
}

fn get_marker_file(cluster: &Cluster, index: usize) -> &Path {
    cluster.configs[index].marker_file.as_ref().unwrap()
}

/// Waits until each of the replicas at `indexes` has exactly the others as its vouchers.
pub async fn wait_for_vouchers(cluster: &Cluster, indexes: &[usize]) {
    cluster.commit_commands(indexes[0], 3, 100).await;
    for &index in indexes {
        let peers = indexes.iter().filter(|peer| **peer != index);
        let keys =
            BTreeSet::from_iter(peers.map(|peer| cluster.configs[index].peers[*peer].public_key));
        // The vouchers are the marker's last field.
        let expected = borsh::to_vec(&keys).unwrap();
        wait_until("vouchers", || {
            let bytes = fs::read(get_marker_file(cluster, index)).unwrap();
            <Vec<u8> as borsh::BorshDeserialize>::deserialize(&mut &bytes[..])
                .is_ok_and(|content| content.ends_with(&expected))
        })
        .await;
    }
}

async fn launch_beside_two_dead_peers() -> Cluster {
    let mut cluster = launch_with_markers(5).await;
    for index in [3, 4] {
        cluster.crash_node(index).await;
    }
    wait_for_vouchers(&cluster, &[0, 1, 2]).await;
    cluster
}

pub async fn restart_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        cluster.crash_node(index).await;
    }
    for &index in indexes {
        cluster.start_node(index).await;
    }
    for &index in indexes {
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
}

/// The sweep takes longer to give up on a dead peer than the vouchers take to confirm a marker.
async fn expect_wait_for_peer(cluster: &Cluster, index: usize, dead_index: usize) {
    let expected = GateState::WaitingForPeer {
        peer: get_node_name(dead_index),
    };
    let has_decided = |gate: &GateState| {
        *gate == expected || gate.is_open() || *gate == GateState::WaitingForLeader
    };
    cluster.wait_for_gate(index, has_decided).await;
    assert_eq!(cluster.get_status(index).gate, expected);
}

#[tokio::test]
async fn survivors_restart_singly_and_together_while_two_of_five_are_dead() {
    let mut cluster = launch_beside_two_dead_peers().await;
    for indexes in [&[0][..], &[1], &[2], &[1, 2], &[0, 1, 2]] {
        let load = (indexes.len() < 3)
            .then(|| cluster.start_load(if indexes == [0] { 1 } else { 0 }, 500));
        if load.is_some() {
            cluster.wait_for_commits(50).await;
        }
        restart_nodes(&mut cluster, indexes).await;
        if let Some(load) = load {
            load.stop().await;
        }
        cluster.assert_nothing_lost().await;
    }
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn old_disk_or_missing_marker_waits_for_the_dead_peers() {
    let changes: [fn(&Cluster, usize); 3] = [
        Cluster::restore_disk,
        Cluster::erase_disk,
        |cluster, index| fs::remove_file(get_marker_file(cluster, index)).unwrap(),
    ];
    for change in changes {
        let mut cluster = launch_beside_two_dead_peers().await;
        cluster.crash_node(0).await;
        cluster.back_up_disk(0);
        cluster.start_node(0).await;
        wait_for_vouchers(&cluster, &[0, 1, 2]).await;
        cluster.crash_node(0).await;
        change(&cluster, 0);
        cluster.start_node(0).await;
        expect_wait_for_peer(&cluster, 0, 3).await;
        cluster.start_all().await;
        cluster.assert_nothing_lost().await;
    }
}

/// The later run could have committed with 3 and 4 alone.
#[tokio::test]
async fn marker_that_goes_back_with_its_disk_is_refused() {
    for is_moved in [false, true] {
        let mut cluster = launch_beside_two_dead_peers().await;
        cluster.crash_node(0).await;
        cluster.back_up_disk(0);
        let old_marker = fs::read(get_marker_file(&cluster, 0)).unwrap();
        if is_moved {
            fs::remove_file(get_marker_file(&cluster, 0)).unwrap();
            cluster.erase_disk(0);
        }
        cluster.start_all().await;
        for index in [3, 4] {
            cluster.crash_node(index).await;
        }
        wait_for_vouchers(&cluster, &[0, 1, 2]).await;
        cluster.crash_node(0).await;

        cluster.restore_disk(0);
        fs::write(get_marker_file(&cluster, 0), old_marker).unwrap();
        cluster.start_node(0).await;
        expect_wait_for_peer(&cluster, 0, 3).await;
        cluster.start_all().await;
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn declaration_outlasts_the_processes_and_stops_a_replica_with_a_marker() {
    let mut cluster = launch_with_markers(3).await;
    wait_for_vouchers(&cluster, &[0, 1, 2]).await;
    cluster.crash_node(1).await;
    wait_for_vouchers(&cluster, &[0, 2]).await;
    cluster.crash_all().await;
    for index in [0, 1] {
        cluster.start_node(index).await;
    }
    expect_wait_for_peer(&cluster, 0, 2).await;
    expect_declaration(&cluster, 0, &[2], false, Ok(())).await;
    wait_for_vouchers(&cluster, &[0, 1]).await;
    restart_nodes(&mut cluster, &[0, 1]).await;
    cluster.assert_nothing_lost().await;

    cluster.start_node(2).await;
    let failure = limit_duration("failure", cluster.get_replica(2).wait_for_failure()).await;
    assert_eq!(failure, Error::DeclaredLost);
}

#[tokio::test]
#[should_panic(expected = "known issue: the gate waits for another follower")]
async fn known_issue_k50_rebooted_follower_that_reaches_only_the_leader_stays_out() {
    let mut cluster = launch_with_markers(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    let partition = CancellationToken::new();
    let connectors = [followers[1], followers[0]].map(|peer| PartitionConnector {
        addresses: vec![cluster.configs[leader].peers[peer].address.clone()],
        partition: partition.clone(),
    });
    let [rebooted_connector, other_connector] = connectors;
    cluster.crash_node(followers[1]).await;
    (cluster.start_node_with_connector(followers[1], other_connector)).await;
    cluster
        .wait_for_gate(followers[1], GateState::is_open)
        .await;

    cluster.crash_node(followers[0]).await;
    partition.cancel();
    fs::remove_file(get_marker_file(&cluster, followers[0])).unwrap();
    cluster.commit_commands(leader, 3, 100).await;
    (cluster.start_node_with_connector(followers[0], rebooted_connector)).await;
    let is_waiting = |gate: &GateState| matches!(gate, GateState::WaitingForPeer { .. });
    (cluster.wait_for_gate(followers[0], |gate| gate.is_open() || is_waiting(gate))).await;
    // The gate asks the leader again meanwhile.
    let wait_until_open = cluster.wait_for_gate(followers[0], GateState::is_open);
    let result = tokio::time::timeout(std::time::Duration::from_secs(2), wait_until_open).await;
    assert!(
        result.is_ok(),
        "known issue: the gate waits for another follower"
    );
}
