//! Progress under partial and one-way partitions.

use crate::cluster::Cluster;

#[test]
fn majority_replaces_a_leader_that_reaches_one_of_its_members() {
    let mut cluster = Cluster::launch(5, 6);
    let (leader, followers) = cluster.wait_for_leader();
    cluster.crash_node(followers[0]);
    for follower in &followers[1..3] {
        cluster.block_traffic(leader, *follower);
        cluster.block_traffic(*follower, leader);
    }
    cluster.assert_replicas_serve_within(&followers[1..], std::time::Duration::from_secs(10));
}
