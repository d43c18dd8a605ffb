//! Which restores make the replica wait for a witness before it admits a peer.

use std::ops::Range;

use frostproof_replication::restore;

use crate::cluster::Cluster;
use crate::support::{TestMachine, get_node_directory};

/// Restores a cluster that has only key 0, under a later list of the keys `key_indexes`.
async fn has_unconfirmed_peers_after_restore(key_indexes: Range<usize>) -> bool {
    let mut source = Cluster::new(3);
    let mut config = source.configs[key_indexes.start].clone();
    config.data_dir = source.configs[0].data_dir.clone();
    source.configs[0].peers.truncate(1);
    source.initialize_node(0).unwrap();
    source.start_node(0).await;
    source.commit_commands(0, 1, 8).await;
    source.crash_node(0).await;
    config.peers = config.peers[key_indexes].to_vec();
    config.peers_serial += 1;
    config.node_index = 0;
    let machine = TestMachine::open(get_node_directory(&config));
    restore(&config, machine, 1, 0, Vec::new).await.unwrap();
    config.data_dir.join("unconfirmed-peers").exists()
}

#[tokio::test]
async fn restore_awaits_a_witness_for_peers_that_were_added_after_the_backup() {
    assert!(has_unconfirmed_peers_after_restore(0..3).await);
}

#[tokio::test]
async fn restore_without_peers_awaits_no_witness() {
    assert!(!has_unconfirmed_peers_after_restore(0..1).await);
    assert!(!has_unconfirmed_peers_after_restore(1..2).await);
}

#[tokio::test]
async fn restore_awaits_a_witness_if_all_keys_were_replaced_after_the_backup() {
    assert!(has_unconfirmed_peers_after_restore(1..3).await);
}
