//! Progress under partial and one-way partitions.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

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
    cluster.assert_replicas_serve_within(&followers[1..], Duration::from_secs(10));
}

/// Keeps a random majority connected and blocks other directions at random. The leader may be
/// outside that majority, so only a member that reaches the leader must serve.
fn run_random_partitions(replica_count: usize, seed: u64) {
    println!("{replica_count} replicas, seed {seed}");
    let mut cluster = Cluster::new(replica_count, seed);
    cluster.assert_all_replicas_serve();
    let mut rng = StdRng::seed_from_u64(seed);
    let mut indexes: Vec<_> = (0..replica_count).collect();
    for _ in 0..5 {
        indexes.shuffle(&mut rng);
        let majority = &indexes[..=replica_count / 2];
        let block_probability = rng.random_range(0.2..0.8);
        cluster.heal_network();
        for source in 0..replica_count {
            for destination in (0..replica_count).filter(|index| *index != source) {
                let is_required = majority.contains(&source) && majority.contains(&destination);
                if !is_required && rng.random_bool(block_probability) {
                    cluster.block_traffic(source, destination);
                }
            }
        }
        let count_rounds = |cluster: &Cluster| -> usize {
            majority
                .iter()
                .map(|index| cluster.get_round_count(*index))
                .sum()
        };
        // turmoil retransmits nothing, so a healed link works only after its idle timeout.
        cluster.run_for(Duration::from_secs(5));
        let round_count = count_rounds(&cluster);
        cluster.run_for(Duration::from_secs(1));
        assert!(
            count_rounds(&cluster) >= round_count + 5,
            "{majority:?} makes no progress"
        );
    }
    cluster.heal_network();
    cluster.assert_all_replicas_serve();
}

#[test]
fn three_replicas_make_progress_under_random_partitions() {
    run_random_partitions(3, 0);
}

#[test]
fn five_replicas_make_progress_under_random_partitions() {
    run_random_partitions(5, 1);
}

#[test]
#[ignore = "needs several minutes"]
fn replicas_make_progress_under_random_partitions_with_many_seeds() {
    use rayon::prelude::*;
    (2..102u64)
        .into_par_iter()
        .for_each(|seed| run_random_partitions(if seed.is_multiple_of(4) { 3 } else { 5 }, seed));
}

#[test]
fn leader_is_elected_when_only_a_leaving_voter_has_the_joint_membership() {
    let mut cluster = Cluster::launch_with_latency(4, 1, Duration::from_millis(10));
    let (leader, followers) = cluster.wait_for_leader();
    cluster.start_removal(leader, followers[0]);
    for follower in &followers[1..] {
        cluster.block_traffic(leader, *follower);
    }
    cluster.run_for(Duration::from_millis(30));
    cluster.crash_node(leader);
    cluster.assert_replicas_serve_within(&followers[1..], Duration::from_secs(10));
}
