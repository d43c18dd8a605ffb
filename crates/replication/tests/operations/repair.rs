//! Values of the applied state that a replica copies from its peers, or compares with theirs.

use std::fs;

use bytes::Bytes;
use frostproof_replication::{RepairError, ValueComparison};

use crate::cluster::{Cluster, PartitionConnector, limit_duration};
use crate::support::{FILE_KEY, get_node_directory};

fn write_file(cluster: &Cluster, node_index: usize, name: &str, content: &str) {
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
async fn value_of_one_peer_is_no_majority_without_the_replica_that_asks() {
    let cluster = Cluster::launch(3).await;
    let has_majority = || {
        cluster
            .get_replica(2)
            .has_majority_value(Bytes::from(FILE_KEY))
    };
    for node_index in 0..3 {
        write_file(&cluster, node_index, FILE_KEY, "deleted");
    }
    let wait_for_links = async {
        while !has_majority().await {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    limit_duration("both peers answer", wait_for_links).await;
    fs::remove_file(get_node_directory(&cluster.configs[1]).join(FILE_KEY)).unwrap();
    assert!(!has_majority().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_that_lacks_acknowledged_entries_is_no_part_of_a_majority() {
    let mut cluster = Cluster::launch(3).await;
    cluster.crash_node(1).await;
    cluster.commit_commands(2, 1, 100).await;
    // It cannot dial, so it copies no entry, and answers the others' calls.
    let connector = PartitionConnector {
        addresses: (cluster.configs[1].peers.iter())
            .map(|peer| peer.address.clone())
            .collect(),
        partition: Default::default(),
    };
    connector.partition.cancel();
    cluster.start_node_with_connector(1, connector).await;
    let (replica, key) = (cluster.get_replica(2), Bytes::from(FILE_KEY));
    for node_index in [1, 2] {
        write_file(&cluster, node_index, FILE_KEY, "deleted");
    }
    let wait_for_link = async {
        while replica.compare_value(key.clone()).await != ValueComparison::Equal {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    limit_duration("the lagging peer answers", wait_for_link).await;
    write_file(&cluster, 0, FILE_KEY, "deleted");
    assert!(!replica.has_majority_value(key).await);
}
