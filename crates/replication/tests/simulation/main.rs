//! Partitions and crashes on a simulated network. Throughout each test, a client on every replica
//! checks that reads are linearizable, that no acknowledged command is lost or reordered, and that
//! no command reported as not accepted is applied.

mod bandwidth;
mod cluster;
mod delayed_commands;
mod failover;
mod partitions;
mod regions;
#[path = "../support/mod.rs"]
mod support;

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::Cluster;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Applies `partition` to the leader and each follower, and expects the followers to take over.
fn assert_followers_replace_leader(partition: impl Fn(&Cluster, usize, usize)) {
    let mut cluster = Cluster::launch(3, 1);
    let (leader, followers) = cluster.wait_for_leader();
    followers
        .iter()
        .for_each(|follower| partition(&cluster, leader, *follower));
    cluster.run_until("loss of leadership", |cluster| {
        cluster.get_status(leader).leading_term.is_none()
    });
    let round_count = cluster.get_round_count(leader);
    followers
        .iter()
        .for_each(|follower| cluster.run_rounds(*follower, 10));
    cluster.run_for(Duration::from_secs(12));
    assert_eq!(cluster.get_round_count(leader), round_count);
    assert_eq!(cluster.get_status(leader).leader_index, None);
    cluster.heal_network();
    cluster.assert_all_replicas_serve();
}

#[test]
fn leader_is_cut_off() {
    assert_followers_replace_leader(|cluster, leader, _| cluster.isolate_node(leader));
}

#[test]
fn leader_can_send_but_not_receive() {
    assert_followers_replace_leader(|cluster, leader, follower| {
        cluster.block_traffic(follower, leader)
    });
}

#[test]
fn leader_can_receive_but_not_send() {
    assert_followers_replace_leader(|cluster, leader, follower| {
        cluster.block_traffic(leader, follower)
    });
}

#[test]
fn follower_that_cannot_hear_the_leader_causes_no_election() {
    let mut cluster = Cluster::launch(3, 2);
    let (leader, followers) = cluster.wait_for_leader();
    let term = cluster.get_status(leader).leading_term;
    cluster.block_traffic(leader, followers[0]);
    cluster.run_for(Duration::from_secs(5));
    cluster.heal_network();
    cluster.assert_all_replicas_serve();
    assert_eq!(cluster.get_status(leader).leading_term, term);
}

/// Returns the fewest commits and reads that any replica completes in 30 s.
fn count_rounds_with_latency(latency: Duration) -> usize {
    let mut cluster = Cluster::launch(3, 6);
    (0..3).for_each(|index| cluster.set_latency(index, latency));
    cluster.run_for(Duration::from_secs(10));
    let initial_counts = [0, 1, 2].map(|index| cluster.get_round_count(index));
    cluster.run_for(Duration::from_secs(30));
    let counts = (0..3).map(|index| cluster.get_round_count(index) - initial_counts[index]);
    counts.min().unwrap()
}

#[test]
fn replicas_serve_with_a_round_trip_of_400_ms() {
    assert!(count_rounds_with_latency(Duration::from_millis(200)) > 5);
}

#[test]
fn replicas_serve_with_a_round_trip_of_800_ms() {
    assert!(count_rounds_with_latency(Duration::from_millis(400)) > 2);
}

#[test]
fn replicas_are_ready_only_with_a_round_trip_at_which_commands_commit() {
    let mut cluster = Cluster::launch(3, 6);
    cluster.wait_for_leader();
    for (latency_ms, is_ready) in [(450, true), (600, false)] {
        (0..3).for_each(|index| cluster.set_latency(index, Duration::from_millis(latency_ms)));
        cluster.run_for(Duration::from_secs(20));
        for _ in 0..50 {
            cluster.run_for(Duration::from_millis(70));
            let readiness = [0, 1, 2].map(|index| cluster.get_status(index).is_ready());
            assert_eq!(readiness, [is_ready; 3], "latency of {latency_ms} ms");
        }
    }
    (0..3).for_each(|index| cluster.set_latency(index, Duration::from_millis(1)));
    cluster.assert_all_replicas_serve();
}

#[test]
fn leader_commits_nothing_with_a_round_trip_above_its_lease() {
    let round_count = count_rounds_with_latency(Duration::from_millis(600));
    assert_eq!(round_count, 0);
}

#[test]
fn cut_off_follower_catches_up_from_a_snapshot_under_load() {
    let mut cluster = Cluster::launch(3, 3);
    let (leader, followers) = cluster.wait_for_leader();
    cluster.isolate_node(followers[0]);
    cluster.run_rounds(leader, 200);
    cluster.heal_network();
    cluster.assert_all_replicas_serve();
    assert!(cluster.get_installed_snapshot_count(followers[0]) > 0);
    // From here on, every commit needs the follower that caught up.
    cluster.crash_node(followers[1]);
    cluster.run_rounds(followers[0], 10);
}

#[test]
fn old_disk_and_lagging_follower_elect_nobody_while_the_leader_is_cut_off() {
    let mut cluster = Cluster::launch(3, 4);
    let (leader, followers) = cluster.wait_for_leader();
    cluster.back_up_disk(followers[0]);
    cluster.isolate_node(followers[1]);
    cluster.run_rounds(leader, 10);

    cluster.crash_node(followers[0]);
    cluster.restore_disk(followers[0]);
    cluster.heal_network();
    cluster.isolate_node(leader);
    cluster.start_node(followers[0]);
    cluster.run_for(Duration::from_secs(10));
    assert!(
        followers
            .iter()
            .all(|index| cluster.get_status(*index).leader_index.is_none())
    );
    cluster.heal_network();
    cluster.assert_all_replicas_serve();
}

#[test]
fn old_leader_with_uncommitted_entries_restarts_with_everyone() {
    let mut cluster = Cluster::launch(3, 5);
    let (leader, followers) = cluster.wait_for_leader();
    cluster.isolate_node(leader);
    cluster.run_rounds(followers[0], 5);
    (0..3).for_each(|index| cluster.crash_node(index));
    cluster.heal_network();
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.assert_all_replicas_serve();
}

/// Crashes, partitions and disk rollbacks in random order, with at most a minority of stale disks.
fn run_random_faults(replica_count: usize, seed: u64) {
    println!("{replica_count} replicas, seed {seed}");
    let mut cluster = Cluster::launch(replica_count, seed);
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut stopped, mut stale) = (BTreeSet::new(), BTreeSet::new());
    (0..replica_count).for_each(|index| cluster.back_up_disk(index));
    for _ in 0..50 {
        let index = rng.random_range(0..replica_count);
        let other = (index + rng.random_range(1..replica_count)) % replica_count;
        match rng.random_range(0..12) {
            0 => cluster.isolate_node(index),
            1 => cluster.block_traffic(index, other),
            2 => cluster.back_up_disk(index),
            3..7 => {
                cluster.crash_node(index);
                if stale.len() < replica_count / 2 && rng.random_bool(0.7) {
                    stale.insert(index);
                    if rng.random_bool(0.7) {
                        cluster.restore_disk(index)
                    } else {
                        cluster.erase_disk(index)
                    }
                }
                stopped.insert(index);
                if rng.random_bool(0.5) {
                    stopped.remove(&index);
                    cluster.start_node(index);
                }
            }
            _ => {
                cluster.heal_network();
                std::mem::take(&mut stopped)
                    .into_iter()
                    .for_each(|index| cluster.start_node(index));
            }
        }
        let max_delay_ms = if rng.random_bool(0.5) { 100 } else { 2000 };
        cluster.run_for(Duration::from_millis(rng.random_range(0..max_delay_ms)));
        stale.retain(|index| !cluster.get_status(*index).gate.is_open());
    }
    cluster.heal_network();
    stopped
        .into_iter()
        .for_each(|index| cluster.start_node(index));
    cluster.assert_all_replicas_serve();
}

#[test]
fn three_replicas_survive_random_faults() {
    run_random_faults(3, 0);
}

#[test]
fn five_replicas_survive_random_faults() {
    run_random_faults(5, 1);
}

#[test]
#[ignore = "needs several minutes"]
fn replicas_survive_random_faults_with_many_seeds() {
    use rayon::prelude::*;
    (2..102u64)
        .into_par_iter()
        .for_each(|seed| run_random_faults(if seed.is_multiple_of(2) { 3 } else { 5 }, seed));
}

#[test]
fn removal_counts_on_a_distant_replica_under_load() {
    let mut cluster = Cluster::launch(3, 7);
    cluster.set_latency(2, Duration::from_millis(300));
    cluster.run_for(Duration::from_secs(10));
    let (leader, _) = cluster.wait_for_leader();
    assert_ne!(leader, 2);
    let config = &cluster.configs[leader];
    let peers = [leader, 2].map(|index| config.peers[index].clone());
    (cluster.get_replica(leader)).set_peers(config.peers_serial + 1, peers.to_vec());
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(cluster.get_status(leader).voter_names.len(), 2);
}
