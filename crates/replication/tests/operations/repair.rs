//! Values of the applied state that a replica copies from its peers, or compares with theirs.

use std::fs;

use bytes::Bytes;
use frostproof_replication::{RepairError, SnapshotSource, StateMachine, ValueComparison};

use crate::cluster::{Cluster, limit_duration, wait_until};
use crate::marker::{launch_with_markers, restart_nodes, wait_for_vouchers};
use crate::support::{FILE_KEY, get_node_directory};

pub fn write_file(cluster: &Cluster, node_index: usize, name: &str, content: &str) {
    fs::write(
        get_node_directory(&cluster.configs[node_index]).join(name),
        content,
    )
    .unwrap();
}

/// Repeats the repair at replica 2 while a link is not connected yet.
async fn repair_value(cluster: &Cluster) -> Result<(), RepairError> {
    let repeat_repair = async {
        loop {
            match cluster
                .get_replica(2)
                .repair_value(Bytes::from(FILE_KEY))
                .await
            {
                Err(RepairError::Unavailable(_)) => {
                    tokio::time::sleep(std::time::Duration::from_millis(10)).await
                }
                result => break result,
            }
        }
    };
    limit_duration("repair", repeat_repair).await
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_passes_a_blocked_peer_and_tells_a_lost_value_from_an_unreachable_one() {
    let mut cluster = Cluster::launch(3).await;
    assert!(matches!(
        repair_value(&cluster).await,
        Err(RepairError::NoCopy)
    ));

    write_file(&cluster, 0, "blocked-values", "");
    write_file(&cluster, 1, FILE_KEY, "intact");
    let result = repair_value(&cluster).await;
    fs::remove_file(get_node_directory(&cluster.configs[0]).join("blocked-values")).unwrap();
    result.unwrap();
    let path = get_node_directory(&cluster.configs[2]).join(FILE_KEY);
    assert_eq!(fs::read(path).unwrap(), b"intact");

    cluster.crash_node(1).await;
    let result = cluster
        .get_replica(2)
        .repair_value(Bytes::from(FILE_KEY))
        .await;
    assert!(matches!(result, Err(RepairError::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_replica_that_a_majority_contradicts_has_a_different_value() {
    let cluster = Cluster::launch(3).await;
    let compare_value = async |node_index| {
        let repeat_comparison = async {
            loop {
                match cluster
                    .get_replica(node_index)
                    .compare_value(Bytes::from(FILE_KEY))
                    .await
                {
                    ValueComparison::Undecided => {
                        tokio::time::sleep(std::time::Duration::from_millis(10)).await
                    }
                    comparison => break comparison,
                }
            }
        };
        limit_duration("comparison", repeat_comparison).await
    };
    write_file(&cluster, 0, FILE_KEY, "first");
    write_file(&cluster, 2, FILE_KEY, "second");
    assert_eq!(compare_value(0).await, ValueComparison::Absent);
    write_file(&cluster, 1, FILE_KEY, "first");
    assert_eq!(compare_value(0).await, ValueComparison::Equal);
    assert_eq!(compare_value(2).await, ValueComparison::Different);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_peer_proves_a_value() {
    let cluster = Cluster::launch(3).await;
    let has_peer_value = || cluster.get_replica(2).has_peer_value(Bytes::from(FILE_KEY));
    write_file(&cluster, 2, FILE_KEY, "deleted");
    write_file(&cluster, 0, FILE_KEY, "deleted");
    let wait_for_link = async {
        while !has_peer_value().await {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    limit_duration("the peer answers", wait_for_link).await;
    fs::remove_file(get_node_directory(&cluster.configs[0]).join(FILE_KEY)).unwrap();
    assert!(!has_peer_value().await);
}

/// Replica 2 gets a purged log, and a stored state that is older than its peers' and no longer advances.
async fn launch_with_purged_log() -> Cluster {
    let mut cluster = launch_with_markers(3).await;
    let first_segment = cluster.list_segments(2)[0].clone();
    cluster.commit_commands(2, 30, 50_000).await;
    wait_until("compaction", || !first_segment.exists()).await;
    cluster.crash_node(2).await;
    let settings = &mut cluster.configs[2].settings;
    (settings.retained_log_bytes, settings.max_log_bytes) = (1 << 30, 1 << 30);
    cluster.start_all().await;
    cluster.commit_commands(2, 3, 100).await;
    cluster.assert_nothing_lost().await;
    cluster.configs[2].outdated_state_key = Some(Bytes::from(FILE_KEY));
    cluster
}

pub fn count_installed_snapshots(cluster: &Cluster) -> u64 {
    cluster.get_machine(2).state.lock().installed_snapshot_count
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_state_keeps_the_entries_that_no_other_disk_has() {
    let mut cluster = launch_with_purged_log().await;
    let mut source = cluster.get_machine(1).clone();
    source.create_snapshot().unwrap().persist().unwrap();
    write_file(&cluster, 1, FILE_KEY, "deleted");
    cluster.crash_node(1).await;
    cluster.commit_commands(2, 5, 100).await;
    let snapshot_count = count_installed_snapshots(&cluster);
    cluster.crash_all().await;
    cluster.erase_disk(0);

    cluster.start_all().await;
    assert_eq!(count_installed_snapshots(&cluster), snapshot_count + 1);
    cluster.assert_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn state_is_replaced_while_the_third_replica_is_down() {
    let mut cluster = launch_with_purged_log().await;
    cluster.crash_node(1).await;
    wait_for_vouchers(&cluster, &[0, 2]).await;
    let snapshot_count = count_installed_snapshots(&cluster);
    // Without a peer that has the value, the replica keeps its state and takes part.
    restart_nodes(&mut cluster, &[2]).await;
    assert_eq!(count_installed_snapshots(&cluster), snapshot_count);

    wait_for_vouchers(&cluster, &[0, 2]).await;
    write_file(&cluster, 0, FILE_KEY, "deleted");
    restart_nodes(&mut cluster, &[2]).await;
    assert_eq!(count_installed_snapshots(&cluster), snapshot_count + 1);
    cluster.commit_commands(2, 3, 100).await;
    cluster.assert_nothing_lost().await;
}
