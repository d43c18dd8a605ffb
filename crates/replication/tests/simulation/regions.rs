//! Five replicas in three regions, with Raft. All times are simulated, and writes take none.

use std::time::Duration;
use std::{array, thread};

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const REPLICA_COUNT: usize = 5;
/// Between the regions 0 and 1, 0 and 2, and 1 and 2. Replica I is in region I modulo 3.
const ROUND_TRIPS_MS: [u32; 3] = [90, 140, 60];
/// Heartbeats leave each 10 ms, and the simulator delivers each 2 ms.
const ROUNDING: Duration = Duration::from_millis(60);

/// Returns once region 1 leads, where the clients are.
fn launch_regions(seed: u64) -> (Cluster, usize) {
    launch_with_round_trips(seed, ROUND_TRIPS_MS)
}

fn launch_with_round_trips(seed: u64, round_trips_ms: [u32; 3]) -> (Cluster, usize) {
    let mut cluster = Cluster::new(REPLICA_COUNT, seed);
    for first in 0..REPLICA_COUNT {
        for second in 0..first {
            let round_trip_ms = match (first % 3, second % 3) {
                (first, second) if first == second => 2,
                (first, second) => round_trips_ms[first + second - 1],
            };
            cluster.set_link_latency(first, second, MILLISECOND * round_trip_ms / 2);
        }
    }
    cluster.assert_all_replicas_serve();
    submit_calls(&mut cluster, 1, SECOND * 10);
    let (leader, _) = cluster.wait_for_leader();
    assert_eq!(leader % 3, 1);
    (cluster, leader)
}

fn submit_calls(cluster: &mut Cluster, index: usize, duration: Duration) {
    for _ in 0..duration.as_millis() / 10 {
        (0..9).for_each(|_| cluster.get_replica(index).record_call(&[]));
        cluster.run_for(MILLISECOND * 10);
    }
}

/// Returns what `measure_wait` returns for eight delays that are `step` apart, starting with zero.
/// The longest call depends on where in its cycle the one client is, so the delays should span a cycle.
fn measure_waits(step: Duration, measure_wait: fn(Duration) -> Duration) -> [Duration; 8] {
    let threads = array::from_fn(|index| thread::spawn(move || measure_wait(step * index as u32)));
    threads.map(|thread| thread.join().unwrap())
}

#[test]
fn best_survivor_leads_after_two_and_a_half_round_trips_although_the_others_lack_entries() {
    let (mut cluster, leader) = launch_regions(20);
    let raft_term = cluster.get_status(2).term >> 16;
    (([0, 3]).iter()).for_each(|index| cluster.block_traffic(leader, *index));
    cluster.run_rounds(leader, 2);
    [1, 4].iter().for_each(|index| cluster.isolate_node(*index));
    // The failure timeout, the votes and the first commit. The pre-votes have arrived already.
    cluster.run_for(MILLISECOND * (50 + 60 + 120));
    let is_electing = [0, 1, 2, 3, 4].map(|index| cluster.get_status(index).is_electing);
    assert_eq!(is_electing, [true, false, true, true, false]);
    cluster.run_for(MILLISECOND * 160 + ROUNDING);
    let leading_term = cluster.get_status(2).leading_term;
    assert_eq!(leading_term.map(|term| term >> 16), Some(raft_term + 1));
}

/// A request takes two commits, of which one waits for the election. This simulation has neither a
/// signing round nor a client's failover, so its survivors are further apart than the issue needs.
#[test]
#[should_panic(expected = "known issue: a lost region adds over a second")]
fn known_issue_k12_lost_region_adds_over_a_second_with_distant_survivors() {
    let (mut cluster, _) = launch_with_round_trips(23, [320, 300, 40]);
    let measure_wait = |cluster: &mut Cluster| {
        cluster.run_rounds(0, 3);
        cluster.take_longest_wait(&[0])
    };
    // This one includes the calls of the cluster's start.
    measure_wait(&mut cluster);
    let normal_wait = measure_wait(&mut cluster) * 2;
    [1, 4].iter().for_each(|index| cluster.isolate_node(*index));
    let wait = measure_wait(&mut cluster) + measure_wait(&mut cluster);
    assert!(
        wait <= normal_wait + SECOND,
        "known issue: a lost region adds over a second: wait is {wait:?}, normal_wait is {normal_wait:?}"
    );
}

#[test]
fn leader_follows_the_calls_in_one_transfer_of_two_and_a_half_round_trips() {
    let waits = measure_waits(MILLISECOND * 60, |delay| {
        let (mut cluster, _) = launch_regions(21);
        cluster.run_for(delay);
        let raft_term = cluster.get_status(2).term >> 16;
        cluster.take_longest_wait(&[0]);
        submit_calls(&mut cluster, 2, SECOND * 4);
        let leading_term = cluster.get_status(2).leading_term;
        assert_eq!(leading_term.map(|term| term >> 16), Some(raft_term + 1));
        cluster.take_longest_wait(&[2])
    });
    // At best, a call starts with the transfer, and takes a commit at the new leader.
    let best_limit = MILLISECOND * (120 + 60) + ROUNDING / 2;
    assert!(waits.iter().any(|wait| *wait < best_limit), "{waits:?}");
    // At worst, it has been waiting at the old leader, and misses that one's last entry.
    let limit = MILLISECOND * (120 + 30 + 150 + 60) + ROUNDING;
    assert!(waits.iter().all(|wait| *wait < limit), "{waits:?}");
}

#[test]
fn stopping_leader_transfers_within_its_region() {
    let waits = measure_waits(MILLISECOND * 20, |delay| {
        let (mut cluster, leader) = launch_regions(22);
        // The client resumes `delay` before the stop, whenever the replicas have started.
        cluster.run_without_clients(SECOND);
        cluster.take_longest_wait(&[0]);
        cluster.run_for(delay);
        cluster.stop_node(leader);
        let successor = 5 - leader;
        for _ in 0..100 {
            cluster.run_for(MILLISECOND * 10);
            for status in [0, 2, 3, successor].map(|index| cluster.get_status(index)) {
                let index = status.leader_index.or(status.successor_index);
                assert!(
                    index == Some(leader) || index == Some(successor),
                    "{status:?}"
                );
            }
        }
        assert!(cluster.get_status(successor).leading_term.is_some());
        cluster.take_longest_wait(&[successor])
    });
    // The first call starts with the transfer.
    let limit = MILLISECOND * (120 + 60) + ROUNDING / 2;
    assert!(waits[0] < limit, "{waits:?}");
    // A call that is in flight may first wait for two round trips.
    let limit = limit + MILLISECOND * 120;
    assert!(waits.iter().all(|wait| *wait < limit), "{waits:?}");
}
