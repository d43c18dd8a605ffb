//! The notices through which a replica learns of a later list.

use frostproof_replication::GateState;

use crate::cluster::{Cluster, wait_until};

#[tokio::test]
async fn notice_of_a_revoked_key_hides_no_list_of_a_removed_voter() {
    let mut cluster = Cluster::new(5);
    let peers = cluster.configs[0].peers.clone();
    for config in &mut cluster.configs[..3] {
        config.peers.truncate(3);
    }
    cluster.initialize_node(0).unwrap();
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    for index in 0..3 {
        cluster.wait_for_gate(index, GateState::is_open).await;
    }
    let [kept, removed, stolen] = [0, 1, 2].map(|index| cluster.get_replica(index));
    let notices = kept.watch_notices();
    let has_notice =
        |serial| (notices.borrow().iter()).any(|notice| notice.configured_serial == serial);
    for replica in [kept, removed] {
        replica.set_revoked_keys(vec![peers[2].public_key]);
    }
    stolen.set_peers(1000, peers[..3].to_vec());
    wait_until("the revoked key's notice", || has_notice(1000)).await;

    kept.set_peers(2, [0, 3, 4].map(|index| peers[index].clone()).into());
    removed.set_peers(3, peers[..2].to_vec());
    wait_until("the removed voter's notice", || has_notice(3)).await;
    let responses = kept.query_notices().await;
    assert!(responses.iter().all(|(key, _)| *key != peers[2].public_key));
}
