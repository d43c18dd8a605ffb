//! Restarts while another replica is dead (G5 and G6).

use frostproof_replication::{Error, GateState, OperatorClient, has_complete_log};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::foreign_peers::launch_with_spare_machine;
use crate::support::{LOSS_COMMAND_ID, get_node_directory, get_node_name};
use crate::witness::TestWitness;

async fn declare_lost(
    cluster: &Cluster,
    index: usize,
    lost_indexes: &[usize],
    accepts_data_loss: bool,
) -> Result<(), String> {
    let config = &cluster.configs[index];
    let names = lost_indexes.iter().copied().map(get_node_name).collect();
    let client = OperatorClient::connect(&config.signing_key, config.listen)
        .await
        .unwrap();
    (client.declare_lost(names, accepts_data_loss).await).map_err(|error| error.to_string())
}

/// Repeats the declaration until its result has the `expected` text, since links may still be opening.
pub async fn expect_declaration(
    cluster: &Cluster,
    index: usize,
    lost_indexes: &[usize],
    accepts_data_loss: bool,
    expected: Result<(), &str>,
) {
    limit_duration("declaration", async {
        loop {
            match (
                declare_lost(cluster, index, lost_indexes, accepts_data_loss).await,
                expected,
            ) {
                (Ok(()), Ok(())) => return,
                (Err(cause), Err(text)) if cause.contains(text) => return,
                (Err(cause), _) if cause.contains("waiting for peer") => {}
                (result, _) => panic!("the result is {result:?}, expected {expected:?}"),
            }
        }
    })
    .await;
}

async fn wait_for_blocked_gate(cluster: &Cluster, index: usize, dead_index: usize) {
    let expected = GateState::WaitingForPeer {
        peer: get_node_name(dead_index),
    };
    cluster.wait_for_gate(index, |gate| *gate == expected).await;
}

#[tokio::test]
async fn intact_old_and_empty_disks_rejoin_while_one_of_five_is_dead() {
    let mut cluster = Cluster::launch(5).await;
    cluster.crash_all().await;
    (0..4).for_each(|index| cluster.back_up_disk(index));
    cluster.start_all().await;
    cluster.crash_node(4).await;
    let changes: [fn(&Cluster, usize); 3] = [|_, _| {}, Cluster::restore_disk, Cluster::erase_disk];
    for change_disk in changes {
        for index in 0..4 {
            let load = cluster.start_load((index + 1) % 4, 500);
            cluster.wait_for_commits(100).await;
            cluster.crash_node(index).await;
            change_disk(&cluster, index);
            cluster.start_node(index).await;
            cluster.wait_for_gate(index, GateState::is_open).await;
            load.stop().await;
        }
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test]
async fn replica_that_cannot_replace_its_fences_during_its_own_declaration_keeps_running() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_all().await;
    for index in [0, 1] {
        cluster.start_node(index).await;
    }
    for index in [0, 1] {
        wait_for_blocked_gate(&cluster, index, 2).await;
    }
    // No file can replace a directory.
    let gate_path = cluster.configs[0].data_dir.join("gate");
    let _ = std::fs::remove_file(&gate_path);
    std::fs::create_dir(&gate_path).unwrap();
    expect_declaration(&cluster, 0, &[2], false, Err("Is a directory")).await;
    std::fs::remove_dir(&gate_path).unwrap();
    expect_declaration(&cluster, 0, &[2], false, Ok(())).await;
    cluster.wait_for_gate(0, GateState::is_open).await;
    cluster.commit_commands(0, 5, 100).await;
}

/// Release 0.1.0 discards a log without updating `gate`.
#[tokio::test]
async fn discarded_log_without_a_gate_record_blocks_restore_and_declaration() {
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(0, 40, 50_000).await;
    // The new log gets its identity from the persisted state.
    let state_path = get_node_directory(&cluster.configs[0]).join("state");
    wait_until("a persisted state", || state_path.exists()).await;
    cluster.crash_all().await;
    let data_dir = cluster.configs[0].data_dir.clone();
    std::fs::remove_dir_all(data_dir.join("log")).unwrap();
    cluster.start_node(0).await;
    cluster
        .wait_for_gate(0, |gate| matches!(gate, GateState::WaitingForPeer { .. }))
        .await;
    cluster.crash_node(0).await;
    std::fs::remove_file(data_dir.join("gate")).unwrap();
    assert!(data_dir.join("key").exists());
    assert!(!has_complete_log(&cluster.configs[0]).unwrap());

    for index in [0, 1] {
        cluster.start_node(index).await;
    }
    for index in [0, 1] {
        wait_for_blocked_gate(&cluster, index, 2).await;
    }
    expect_declaration(&cluster, 1, &[2], false, Err("--accept-data-loss")).await;
}

#[tokio::test]
async fn declaration_holds_for_one_start_and_the_lost_replica_returns_only_empty() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_node(1).await;
    cluster.commit_commands(0, 10, 100).await;
    for _ in 0..2 {
        cluster.crash_all().await;
        for index in [0, 1] {
            cluster.start_node(index).await;
        }
        for index in [0, 1] {
            wait_for_blocked_gate(&cluster, index, 2).await;
        }
        expect_declaration(&cluster, 1, &[2], false, Ok(())).await;
        cluster.commit_commands(1, 10, 100).await;
        cluster.assert_nothing_lost().await;
    }

    cluster.start_node(2).await;
    let failure = limit_duration("failure", cluster.get_replica(2).wait_for_failure()).await;
    assert_eq!(failure, Error::DeclaredLost);
    cluster.crash_node(2).await;
    cluster.erase_disk(2);
    cluster.start_all().await;
    cluster.crash_all().await;
    cluster.start_all().await;
    cluster.crash_node(0).await;
    cluster.commit_commands(2, 10, 100).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn declaration_needs_a_dead_peer_a_majority_and_complete_disks() {
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(0, 10, 100).await;
    cluster.assert_nothing_lost().await;
    expect_declaration(&cluster, 0, &[2], true, Err("gateway-2 is running")).await;
    expect_declaration(&cluster, 0, &[0], true, Err("is not a peer")).await;
    cluster.crash_node(2).await;
    cluster.crash_node(1).await;
    expect_declaration(&cluster, 0, &[2], true, Err("waiting for peer gateway-1")).await;
    expect_declaration(&cluster, 0, &[1, 2], true, Err("no majority")).await;

    cluster.erase_disk(1);
    cluster.start_node(1).await;
    wait_for_blocked_gate(&cluster, 1, 2).await;
    expect_declaration(&cluster, 0, &[2], false, Err("--accept-data-loss")).await;
    expect_declaration(&cluster, 0, &[2], true, Ok(())).await;
    cluster.commit_commands(1, 10, 100).await;
    cluster.assert_nothing_lost().await;
}

fn has_applied_loss(cluster: &Cluster, index: usize) -> bool {
    let state = cluster.get_machine(index).state.lock();
    state.get_sequence_numbers().contains_key(&LOSS_COMMAND_ID)
}

#[tokio::test]
async fn loss_is_applied_although_the_remaining_replicas_have_a_leader() {
    for is_declared_at_leader in [false, true] {
        let mut cluster = Cluster::launch(3).await;
        let (leader, followers) = cluster.wait_for_leader().await;
        cluster.crash_node(followers[1]).await;
        cluster.commit_commands(leader, 10, 100).await;
        let index = [followers[0], leader][usize::from(is_declared_at_leader)];
        expect_declaration(&cluster, index, &followers[1..], true, Ok(())).await;
        for index in [leader, followers[0]] {
            cluster.commit_commands(index, 1, 100).await;
        }
        cluster.assert_nothing_lost().await;
        assert!(has_applied_loss(&cluster, leader) && has_applied_loss(&cluster, followers[0]));
    }
}

#[tokio::test]
async fn loss_is_applied_although_the_replicas_restart_before_they_pass_the_gate() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_all().await;
    for index in 0..2 {
        cluster.configs[index].witnesses = Some(std::sync::Arc::<TestWitness>::default());
        cluster.start_node(index).await;
    }
    expect_declaration(&cluster, 0, &[2], true, Ok(())).await;
    for index in 0..2 {
        cluster.crash_node(index).await;
        cluster.configs[index].witnesses = None;
    }
    cluster.erase_disk(2);
    cluster.start_all().await;
    cluster.commit_commands(0, 1, 100).await;
    cluster.assert_nothing_lost().await;
    assert!((0..3).all(|index| has_applied_loss(&cluster, index)));
}

#[tokio::test]
async fn disk_that_lost_its_log_stays_incomplete_across_restarts() {
    let mut cluster = Cluster::launch(3).await;
    let first_segment = cluster.list_segments(1).remove(0);
    cluster.commit_commands(1, 60, 50_000).await;
    wait_until("compaction", || !first_segment.exists()).await;
    cluster.crash_node(2).await;
    cluster.crash_node(1).await;
    std::fs::remove_dir_all(cluster.configs[1].data_dir.join("log")).unwrap();
    cluster.start_node(1).await;
    cluster.crash_node(1).await;
    cluster.start_node(1).await;
    expect_declaration(&cluster, 1, &[2], false, Err("--accept-data-loss")).await;
}

/// Stops replicas 0 to 2, and restarts those at `indexes` with a list that adds replica 3,
/// as if an operator had installed it by hand.
async fn restart_beside_unstarted_replica(indexes: &[usize]) -> Cluster {
    let mut cluster = launch_with_spare_machine().await;
    cluster.crash_all().await;
    for &index in indexes {
        cluster.configs[index].peers = cluster.configs[3].peers.clone();
        cluster.configs[index].peers_serial = 2;
        cluster.start_node(index).await;
    }
    cluster
}

#[tokio::test]
async fn restart_without_a_leader_waits_for_every_configured_replica() {
    let mut cluster = restart_beside_unstarted_replica(&[0, 1, 2]).await;
    let blocked = GateState::WaitingForPeer {
        peer: get_node_name(3),
    };
    (cluster.wait_for_gate(0, |gate| gate.is_open() || *gate == blocked)).await;
    assert!(!cluster.get_status(0).gate.is_open());
    cluster.start_all().await;
}

#[tokio::test]
async fn declaration_needs_every_other_configured_replica() {
    let cluster = restart_beside_unstarted_replica(&[0, 1]).await;
    let cause = format!("waiting for peer {}", get_node_name(3));
    expect_declaration(&cluster, 0, &[2], false, Err(&cause)).await;
    expect_declaration(&cluster, 0, &[2, 3], false, Ok(())).await;
}

#[tokio::test]
async fn loss_is_refused_unless_a_remaining_state_can_apply_it() {
    let mut cluster = Cluster::new(3);
    cluster.has_term_ids.fill(false);
    cluster.initialize_node(0).unwrap();
    cluster.start_all().await;
    cluster.crash_node(2).await;
    expect_declaration(&cluster, 0, &[2], true, Err("gateway restore")).await;
    expect_declaration(&cluster, 0, &[2], false, Ok(())).await;
}
