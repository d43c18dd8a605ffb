//! Replicas that return with an old, empty or damaged disk.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use frostproof_replication::{Error, GateState, OperatorClient, has_complete_log};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::support::{get_node_directory, get_node_name};

/// Commits on the leader and one follower only, lets `damage_disk` alter that follower's disk, and
/// restarts all replicas with the leader last. Without the gate, the followers elect each other.
async fn restart_with_old_leader_last(
    command_length: usize,
    damage_disk: impl Fn(&Cluster, usize),
) -> Cluster {
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(0, 5, 100).await;
    cluster.crash_all().await;
    (0..3).for_each(|index| cluster.back_up_disk(index));
    cluster.start_all().await;

    let (leader, followers) = cluster.wait_for_leader().await;
    cluster.crash_node(followers[1]).await;
    cluster.commit_commands(leader, 40, command_length).await;
    cluster.crash_all().await;
    damage_disk(&cluster, followers[0]);
    // The old leader must not save the commands by winning the next election.
    cluster.configs[leader].settings.leader_lease = Duration::from_secs(600);

    for &index in &followers {
        cluster.start_node(index).await;
    }
    for &index in &followers {
        cluster
            .wait_for_gate(index, |gate| {
                *gate
                    == GateState::WaitingForPeer {
                        peer: get_node_name(leader),
                    }
            })
            .await;
    }
    cluster.start_all().await;
    cluster.commit_commands(followers[0], 5, 100).await;
    cluster.assert_nothing_lost().await;
    cluster
}

fn flip_byte_in_first_frame(cluster: &Cluster, index: usize) {
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .open(&cluster.list_segments(index)[0])
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, 4130).unwrap();
    file.write_all_at(&[!byte[0]], 4130).unwrap();
}

fn truncate_first_segment(cluster: &Cluster, index: usize) {
    OpenOptions::new()
        .write(true)
        .open(&cluster.list_segments(index)[0])
        .unwrap()
        .set_len(5000)
        .unwrap();
}

fn remove_log(cluster: &Cluster, index: usize) {
    fs::remove_dir_all(cluster.configs[index].data_dir.join("log")).unwrap();
}

fn remove_applied_state(cluster: &Cluster, index: usize) {
    fs::remove_file(get_node_directory(&cluster.configs[index]).join("state")).unwrap();
}

fn has_damaged_log(cluster: &Cluster) -> bool {
    cluster
        .configs
        .iter()
        .any(|config| config.data_dir.join("log.damaged").exists())
}

#[tokio::test]
async fn old_disk_then_all_restart_with_old_leader_last() {
    restart_with_old_leader_last(100, Cluster::restore_disk).await;
}

#[tokio::test]
async fn old_disk_then_all_restart_after_a_long_history() {
    restart_with_old_leader_last(50_000, Cluster::restore_disk).await;
}

#[tokio::test]
async fn empty_disk_then_all_restart_with_old_leader_last() {
    restart_with_old_leader_last(100, Cluster::erase_disk).await;
}

#[tokio::test]
async fn corrupted_log_then_all_restart_with_old_leader_last() {
    assert!(has_damaged_log(
        &restart_with_old_leader_last(100, flip_byte_in_first_frame).await
    ));
}

#[tokio::test]
async fn truncated_log_then_all_restart_with_old_leader_last() {
    assert!(has_damaged_log(
        &restart_with_old_leader_last(100, truncate_first_segment).await
    ));
}

/// Returns a cluster in which every replica has purged the start of its log.
async fn start_compacted_cluster(replica_count: usize) -> Cluster {
    let cluster = Cluster::launch(replica_count).await;
    let first_segments: Vec<_> = (0..replica_count)
        .map(|index| cluster.list_segments(index)[0].clone())
        .collect();
    cluster.commit_commands(0, 60, 50_000).await;
    wait_until("compaction", || {
        first_segments.iter().all(|path| !path.exists())
    })
    .await;
    cluster
}

#[tokio::test]
async fn empty_replica_installs_a_snapshot_under_load() {
    let mut cluster = start_compacted_cluster(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    let load = cluster.start_load(leader, 200);
    cluster.crash_node(followers[0]).await;
    cluster.erase_disk(followers[0]);
    cluster.start_all().await;
    assert!(
        cluster
            .get_machine(followers[0])
            .state
            .lock()
            .installed_snapshot_count
            > 0
    );
    // From here on, every commit needs the new replica.
    cluster.crash_node(followers[1]).await;
    cluster.wait_for_commits(100).await;
    load.stop().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn replica_without_room_for_a_part_of_its_snapshot_waits_for_disk_space() {
    let mut cluster = start_compacted_cluster(3).await;
    let index = cluster.wait_for_leader().await.1[0];
    cluster.crash_node(index).await;
    cluster.erase_disk(index);
    let directory = get_node_directory(&cluster.configs[index]).to_owned();
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("full-sink"), "").unwrap();
    cluster.start_node(index).await;
    cluster
        .wait_for_gate(index, |gate| *gate == GateState::WaitingForDiskSpace)
        .await;
}

#[tokio::test]
async fn leader_knows_for_how_long_a_follower_streams_a_snapshot() {
    let cluster = Cluster::launch(3).await;
    // More than the transfer buffers.
    cluster.commit_commands(0, 32, 1 << 20).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    let is_open = || cluster.get_replica(leader).is_any_snapshot_open();
    wait_until("the end of any transfer between the replicas", || {
        !is_open()
    })
    .await;
    let config = &cluster.configs[followers[0]];
    let operator = OperatorClient::connect(&config.signing_key, config.listen).await;
    let (operator, (mut reader, writer)) = (operator.unwrap(), std::io::pipe().unwrap());
    let read_later = async {
        wait_until("the announcement", is_open).await;
        // Longer than a lease.
        tokio::time::sleep(Duration::from_secs(4)).await;
        wait_until("a renewal", is_open).await;
        std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    };
    tokio::join!(operator.write_snapshot(writer), read_later)
        .0
        .unwrap();
    wait_until("the end of the lease", || !is_open()).await;
}

#[tokio::test]
async fn link_of_an_operator_outlasts_a_blocking_read_of_a_slow_disk() {
    let cluster = Cluster::launch(1).await;
    let config = &cluster.configs[0];
    let operator = OperatorClient::connect(&config.signing_key, config.listen).await;
    let (operator, key) = (operator.unwrap(), bytes::Bytes::from_static(b"key"));
    // The replica closes a link that is silent for 3 s.
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(operator.read_value(key.clone()).await.unwrap(), Some(key));
}

#[tokio::test]
async fn transfer_that_outlasts_the_log_limit_needs_no_second_snapshot() {
    let mut cluster = start_compacted_cluster(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    cluster.crash_node(followers[0]).await;
    assert_slow_transfer_needs_one_snapshot(cluster, leader, followers[0]).await;
}

/// The leader has purged the last entry that the receiver acknowledged, so it requests a snapshot. The
/// position that it names is that of its last fsync, which follows the snapshot that the gate has installed.
#[tokio::test]
async fn leader_that_persists_its_state_during_a_transfer_causes_no_second_snapshot() {
    let mut cluster = start_compacted_cluster(3).await;
    let (leader, followers) = cluster.wait_for_leader().await;
    cluster.crash_node(followers[0]).await;
    let command_count = cluster.configs[leader].settings.max_log_bytes as usize / 10_000;
    cluster
        .commit_commands(leader, 2 * command_count, 10_000)
        .await;

    // The snapshot lies midway between two fsyncs, so the purge up to the pin needs the second one.
    let persisted_index = cluster.get_machine(leader).persisted_index.clone();
    let previous_index = *persisted_index.lock();
    while *persisted_index.lock() == previous_index {
        cluster.commit_commands(leader, 1, 10_000).await;
    }
    cluster
        .commit_commands(leader, command_count / 2, 10_000)
        .await;
    assert_slow_transfer_needs_one_snapshot(cluster, leader, followers[0]).await;
}

/// Starts `receiver` with an empty disk, and blocks its transfer for eight times `max_log_bytes` of commands.
async fn assert_slow_transfer_needs_one_snapshot(
    mut cluster: Cluster,
    leader: usize,
    receiver: usize,
) {
    cluster.erase_disk(receiver);
    let directory = get_node_directory(&cluster.configs[receiver]).to_owned();
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("blocked-sink"), "").unwrap();
    cluster.start_node(receiver).await;
    wait_until("the transfer", || directory.join("waiting-sink").exists()).await;

    let settings = &cluster.configs[leader].settings;
    let command_count = 8 * settings.max_log_bytes as usize / 10_000;
    cluster.commit_commands(leader, command_count, 10_000).await;
    fs::remove_file(directory.join("blocked-sink")).unwrap();
    cluster.assert_nothing_lost().await;
    let machine = cluster.get_machine(receiver);
    assert_eq!(machine.state.lock().installed_snapshot_count, 1);

    let max_segment_count = (settings.max_log_bytes / settings.segment_bytes) as usize + 10;
    wait_until("the end of the pin", || {
        cluster.list_segments(leader).len() <= max_segment_count
    })
    .await;
}

#[tokio::test]
async fn replica_that_cannot_store_a_snapshot_stops() {
    let mut cluster = start_compacted_cluster(3).await;
    cluster.crash_node(1).await;
    cluster.erase_disk(1);
    let directory = get_node_directory(&cluster.configs[1]);
    fs::create_dir_all(directory).unwrap();
    fs::write(directory.join("failing-sink"), "").unwrap();
    cluster.start_node(1).await;
    let error = limit_duration(
        "the replica stops",
        cluster.get_replica(1).wait_for_failure(),
    )
    .await;
    assert!(
        error.to_string().contains("the sink's disk fails"),
        "{error}"
    );
}

#[tokio::test]
async fn replica_recovers_a_lost_log_or_lost_applied_state_without_a_leader() {
    let mut cluster = start_compacted_cluster(3).await;
    for damage_disk in [remove_log, remove_applied_state] {
        cluster.crash_all().await;
        damage_disk(&cluster, 1);
        cluster.start_all().await;
        cluster.commit_commands(1, 5, 100).await;
        cluster.assert_nothing_lost().await;
    }
    assert!(cluster.get_machine(1).state.lock().installed_snapshot_count > 0);
}

#[tokio::test]
async fn single_replica_refuses_to_start_on_a_damaged_disk() {
    let mut cluster = start_compacted_cluster(1).await;
    cluster.commit_commands(0, 5, 100).await;
    cluster.crash_node(0).await;
    cluster.back_up_disk(0);
    for damage_disk in [
        flip_byte_in_first_frame,
        truncate_first_segment,
        remove_log,
        remove_applied_state,
    ] {
        damage_disk(&cluster, 0);
        let result = cluster.try_start_node(0).await;
        assert!(matches!(result, Err(Error::Damaged(_))), "{result:?}");
        cluster.restore_disk(0);
    }
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn cluster_is_restored_from_the_backup_of_one_replica() {
    let mut cluster = start_compacted_cluster(3).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_all().await;
    cluster.back_up_disk(2);
    (0..3).for_each(|index| cluster.erase_disk(index));
    cluster.restore_disk(2);
    cluster.start_all().await;
    cluster.commit_commands(0, 5, 100).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn replica_at_its_disk_reserve_stores_no_command_while_its_peers_go_on() {
    let mut cluster = Cluster::launch(3).await;
    let index = cluster.wait_for_leader().await.1[0];
    cluster.assert_nothing_lost().await;
    cluster.crash_all().await;
    cluster.configs[index].settings.reserved_disk_bytes = u64::MAX;
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    wait_until("the replica withdraws", || {
        let status = cluster.get_status(index);
        status.is_disk_blocked || status.gate == GateState::WaitingForDiskSpace
    })
    .await;
    // More than the leader's log keeps, so it offers a snapshot too.
    cluster.commit_commands((index + 1) % 3, 60, 50_000).await;
    assert!(!cluster.get_status(index).is_ready());
    assert!(cluster.list_segments(index).len() <= 2);
    assert!(
        cluster
            .get_machine(index)
            .state
            .lock()
            .get_sequence_numbers()
            .len()
            <= 1
    );

    cluster.crash_node(index).await;
    cluster.start_node(index).await;
    cluster
        .wait_for_gate(index, |gate| *gate == GateState::WaitingForDiskSpace)
        .await;
    cluster.crash_node(index).await;
    cluster.configs[index].settings.reserved_disk_bytes = 1;
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test]
async fn replica_at_its_disk_reserve_copies_the_empty_entry_of_its_gate() {
    let mut cluster = Cluster::launch(5).await;
    cluster.commit_commands(0, 5, 100).await;
    cluster.assert_nothing_lost().await;
    let (_, followers) = cluster.wait_for_leader().await;
    // A dead peer blocks the sweep, so the gate needs a new entry.
    let (index, dead_index) = (followers[0], followers[1]);
    cluster.crash_node(dead_index).await;
    cluster.crash_node(index).await;
    cluster.configs[index].settings.reserved_disk_bytes = u64::MAX;
    cluster.start_node(index).await;
    wait_until("the gate of the full disk", || {
        cluster.get_status(index).gate.is_open()
    })
    .await;
    cluster.assert_nothing_lost().await;
}

/// Release 0.1.0 wrote neither `gate` nor `key`.
#[tokio::test]
async fn log_without_gate_records_is_complete_only_after_its_recovery() {
    let is_complete = |cluster: &Cluster, index: usize| {
        let config = &cluster.configs[index];
        for name in ["gate", "key"].map(|name| config.data_dir.join(name)) {
            if name.exists() {
                fs::remove_file(name).unwrap();
            }
        }
        has_complete_log(config).unwrap()
    };
    let mut cluster = Cluster::launch(3).await;
    cluster.commit_commands(0, 40, 50_000).await;
    // The new log gets its identity from the persisted state.
    let state_path = get_node_directory(&cluster.configs[1]).join("state");
    wait_until("a persisted state", || state_path.exists()).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_all().await;
    assert!((0..3).all(|index| is_complete(&cluster, index)));

    for path in cluster.list_segments(1) {
        let file = OpenOptions::new().write(true).open(path).unwrap();
        file.set_len(5000).unwrap();
    }
    cluster.start_node(1).await;
    cluster
        .wait_for_gate(1, |gate| matches!(gate, GateState::WaitingForPeer { .. }))
        .await;
    cluster.crash_node(1).await;
    assert!(!is_complete(&cluster, 1));

    cluster.start_all().await;
    cluster.commit_commands(1, 5, 100).await;
    cluster.assert_nothing_lost().await;
    cluster.crash_all().await;
    assert!(has_damaged_log(&cluster) && is_complete(&cluster, 1));
}

/// Without those digests, a gateway cannot tell a witness's checkpoint from one of entries that were rolled back.
#[tokio::test]
async fn digest_of_each_entry_outlasts_compaction_and_a_restart() {
    let mut cluster = Cluster::launch(1).await;
    let mut expected = Vec::new();
    // The retained log is longer than a digest's entries, and is purged several times.
    for _ in 0..3 {
        let first_segment = cluster.list_segments(0)[0].clone();
        for _ in 0..60 {
            cluster.commit_commands(0, 1, 5000).await;
            let (history, index) = cluster.get_replica(0).get_history().unwrap();
            let digests = cluster.get_replica(0).get_entry_digests();
            // The first commands may precede the term's id.
            if history.get_last_position().is_some() {
                expected.push((index, digests.find_digest(&history, index).unwrap()));
            }
        }
        wait_until("compaction", || !first_segment.exists()).await;
    }
    cluster.crash_all().await;
    cluster.start_all().await;
    let (history, _) = cluster.get_replica(0).get_history().unwrap();
    let digests = cluster.get_replica(0).get_entry_digests();
    assert!(!expected.is_empty());
    for (index, digest) in expected {
        assert_eq!(
            digests.find_digest(&history, index),
            Some(digest),
            "{index}"
        );
    }
}

/// The log has no class for the small commands that would free space.
#[tokio::test]
#[should_panic(expected = "known issue: no command commits below the disk reserve")]
async fn known_issue_k35_majority_at_its_disk_reserve_commits_no_small_command() {
    let mut cluster = Cluster::launch(1).await;
    cluster.commit_commands(0, 1, 20).await;
    cluster.crash_all().await;
    cluster.configs[0].settings.reserved_disk_bytes = u64::MAX;
    cluster.start_node(0).await;
    let wait_until_blocked = wait_until("the replica withdraws", || {
        let status = cluster.get_status(0);
        status.is_disk_blocked || status.gate == GateState::WaitingForDiskSpace
    });
    tokio::select! {
        () = cluster.history.commit_command(cluster.get_replica(0), 20) => {}
        () = wait_until_blocked => panic!("known issue: no command commits below the disk reserve"),
    }
}
