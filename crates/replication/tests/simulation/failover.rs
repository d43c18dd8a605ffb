//! How soon a failed or slow leader is replaced, and that a working one is not. All times are
//! simulated, and writes take none.

use std::time::Duration;

use bytes::Bytes;

use crate::cluster::{API_TIMEOUT, Cluster};

/// One way.
const SITE_LATENCY: Duration = Duration::from_millis(1);
const REGION_LATENCY: Duration = Duration::from_millis(30);
const SLOW_LATENCY: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);

/// Applies `fault` to the leader and `follower_count` followers. Expects one election, and returns
/// the longest call on the other replicas.
fn measure_failover(
    mut cluster: Cluster,
    follower_count: usize,
    fault: fn(&mut Cluster, usize),
) -> Duration {
    let (leader, followers) = cluster.wait_for_leader();
    let (failed, remaining) = followers.split_at(follower_count);
    let replica_count = followers.len() as u64 + 1;
    let raft_term = cluster.get_status(leader).term >> 16;
    cluster.take_longest_wait(remaining);
    (failed.iter().chain([&leader])).for_each(|index| fault(&mut cluster, *index));
    cluster.run_for(SECOND);
    cluster.assert_replicas_serve_within(remaining, SECOND * 5);
    assert_eq!(cluster.get_status(remaining[0]).term >> 16, raft_term + 1);
    let wait = cluster.take_longest_wait(remaining);
    println!("longest wait with {replica_count} replicas: {wait:?}");
    wait
}

fn isolate_node(cluster: &mut Cluster, index: usize) {
    cluster.isolate_node(index);
}

/// Raises the latency in steps that no failure timeout notices.
fn slow_down_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    for step in 1..=5 {
        (indexes.iter()).for_each(|index| cluster.set_latency(*index, SLOW_LATENCY * step / 5));
        cluster.run_for(Duration::from_millis(20));
    }
}

#[test]
fn crashed_leader_is_replaced_without_a_timeout() {
    let cluster = Cluster::launch_with_latency(3, 0, SITE_LATENCY);
    assert!(measure_failover(cluster, 0, Cluster::crash_node) < Duration::from_millis(50));
}

#[test]
fn silent_leader_is_replaced_by_one_election() {
    for replica_count in [3, 5] {
        let cluster = Cluster::launch_with_latency(replica_count, 1, SITE_LATENCY);
        assert!(measure_failover(cluster, 0, isolate_node) < Duration::from_millis(110));
    }
}

#[test]
fn silent_zone_is_replaced_by_one_election() {
    let cluster = Cluster::launch_with_latency(5, 2, SITE_LATENCY);
    assert!(measure_failover(cluster, 1, isolate_node) < Duration::from_millis(110));
}

#[test]
fn distant_replicas_keep_their_leader_until_it_fails() {
    let mut cluster = Cluster::launch_with_latency(5, 3, REGION_LATENCY);
    let term = cluster.get_status(0).term;
    cluster.run_for(SECOND * 10);
    for status in (0..5).map(|index| cluster.get_status(index)) {
        assert_eq!((status.term, status.is_ready()), (term, true));
    }
    assert!(measure_failover(cluster, 1, isolate_node) < REGION_LATENCY * 20);
}

/// Raises the round trip between all replicas in steps that no failure timeout notices.
fn launch_with_round_trip(round_trip: Duration) -> Cluster {
    let mut cluster = Cluster::launch_with_latency(3, 13, SITE_LATENCY);
    for step in 1..=50 {
        (0..3).for_each(|index| cluster.set_latency(index, round_trip * step / 100));
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(SECOND * 5);
    cluster
}

#[test]
fn stalls_of_one_long_round_trip_cause_no_election() {
    for round_trip in [700, 1000].map(Duration::from_millis) {
        let mut cluster = launch_with_round_trip(round_trip);
        let (leader, followers) = cluster.wait_for_leader();
        let term = cluster.get_status(leader).term;
        for _ in 0..3 {
            cluster.stall_node(leader, round_trip);
            cluster.run_for(SECOND * 5);
        }
        cluster.assert_replicas_serve_within(&followers, SECOND * 30);
        assert_eq!(cluster.get_status(leader).leading_term, Some(term));
    }
}

/// Stalls the leader's links for one round trip, at 18 phases of the calls. Expects no election.
fn is_call_timed_out_by_stalls(round_trip: Duration) -> bool {
    let mut cluster = launch_with_round_trip(round_trip);
    cluster.run_for(SECOND * 5);
    let (leader, _) = cluster.wait_for_leader();
    let term = cluster.get_status(leader).term;
    cluster.take_longest_wait(&[leader]);
    for phase in 0..18 {
        cluster.stall_node(leader, round_trip);
        cluster.run_for(SECOND * 5 + SECOND / 20 * phase);
    }
    assert_eq!(cluster.get_status(leader).term, term);
    cluster.take_longest_wait(&[0, 1, 2]) >= API_TIMEOUT
}

#[test]
fn stalls_time_out_no_call_with_a_round_trip_of_800_ms() {
    assert!(!is_call_timed_out_by_stalls(Duration::from_millis(800)));
}

#[test]
fn stalls_time_out_calls_but_keep_the_leader_with_a_round_trip_of_1060_ms() {
    assert!(is_call_timed_out_by_stalls(Duration::from_millis(1060)));
}

#[test]
fn replicas_rejoin_and_elect_a_leader_with_a_round_trip_of_about_one_second() {
    for round_trip in [900, 1080].map(Duration::from_millis) {
        let mut cluster = launch_with_round_trip(round_trip);
        let (leader, followers) = cluster.wait_for_leader();
        cluster.crash_node(followers[0]);
        cluster.start_node(followers[0]);
        cluster.assert_replicas_serve_within(&followers, SECOND * 60);
        cluster.isolate_node(leader);
        cluster.assert_replicas_serve_within(&followers, SECOND * 60);
    }
}

#[test]
fn link_opens_with_a_handshake_of_three_round_trips_of_1100_ms() {
    let mut cluster = Cluster::launch_with_latency(3, 14, SITE_LATENCY);
    let (_, followers) = cluster.wait_for_leader();
    cluster.crash_node(followers[0]);
    // A simulated handshake takes five messages, since turmoil's SYN-ACK has no latency.
    cluster.set_latency(followers[0], Duration::from_millis(3 * 1100 / 5));
    cluster.start_node(followers[0]);
    cluster.assert_replicas_serve_within(&followers, SECOND * 60);
}

#[test]
fn restart_of_a_follower_causes_no_election() {
    let mut cluster = Cluster::launch_with_latency(3, 9, SITE_LATENCY);
    let (leader, followers) = cluster.wait_for_leader();
    let term = cluster.get_status(leader).term;
    for follower in followers {
        cluster.crash_node(follower);
        cluster.start_node(follower);
        cluster.assert_all_replicas_serve();
    }
    assert_eq!(cluster.get_status(leader).leading_term, Some(term));
}

#[test]
fn replica_that_has_just_returned_is_not_elected_in_place_of_an_equal_one() {
    let mut cluster = Cluster::launch_with_latency(3, 12, SITE_LATENCY);
    let (leader, followers) = cluster.wait_for_leader();
    // Among equals, the higher index is elected.
    let (running, returning) = (followers[0], followers[1]);
    cluster.isolate_node(returning);
    cluster.run_for(SECOND * 4);
    cluster.heal_network();
    cluster.assert_all_replicas_serve();
    // The logs become equal, and the returning replica stops counting as slow.
    cluster.run_without_clients(SECOND * 2);
    assert!(cluster.get_status(returning).is_ready());
    cluster.crash_node(leader);
    assert_eq!(cluster.wait_for_leader().0, running);
}

#[test]
fn silent_followers_delay_no_call_and_are_not_ready() {
    let mut cluster = Cluster::launch_with_latency(5, 4, SITE_LATENCY);
    let (leader, followers) = cluster.wait_for_leader();
    let remaining = [leader, followers[2], followers[3]];
    cluster.take_longest_wait(&remaining);
    cluster.run_for(SECOND * 2);
    let usual_wait = cluster.take_longest_wait(&remaining);
    followers[..2]
        .iter()
        .for_each(|index| cluster.isolate_node(*index));
    cluster.run_for(Duration::from_millis(80));
    assert!(!cluster.get_status(followers[0]).is_ready());
    cluster.run_for(SECOND * 5);
    assert!(cluster.take_longest_wait(&remaining) <= usual_wait * 2);
    cluster.assert_replicas_serve_within(&remaining, SECOND);
}

#[test]
fn bare_majority_keeps_its_leader_through_a_short_gap_but_not_a_lasting_one() {
    let mut cluster = Cluster::launch_with_latency(5, 10, SITE_LATENCY);
    let (leader, followers) = cluster.wait_for_leader();
    let term = cluster.get_status(leader).term;
    (followers[2..].iter()).for_each(|index| cluster.isolate_node(*index));
    let remaining = [leader, followers[0], followers[1]];
    cluster.hold_traffic(leader, followers[0], SECOND / 4);
    cluster.assert_replicas_serve_within(&remaining, SECOND);
    assert_eq!(cluster.get_status(leader).leading_term, Some(term));

    cluster.block_traffic(leader, followers[0]);
    cluster.assert_replicas_serve_within(&remaining, SECOND * 2);
    assert!(cluster.get_status(followers[1]).leading_term.is_some());
}

#[test]
fn follower_that_is_cut_off_with_its_leader_is_not_ready() {
    let mut cluster = Cluster::launch_with_latency(5, 11, SITE_LATENCY);
    let (leader, followers) = cluster.wait_for_leader();
    let zone = [leader, followers[0]];
    for source in &followers[1..] {
        (zone.iter()).for_each(|index| cluster.block_traffic(*source, *index));
    }
    cluster.run_for(SECOND / 10);
    assert_eq!(
        zone.map(|index| cluster.get_status(index).is_ready()),
        [false; 2]
    );
}

#[test]
fn slow_leader_hands_over_and_is_ready_again_when_it_recovers() {
    for replica_count in [3, 5] {
        let mut cluster = Cluster::launch_with_latency(replica_count, 5, SITE_LATENCY);
        let (leader, followers) = cluster.wait_for_leader();
        let election_count = cluster.get_status(followers[0]).election_count;
        slow_down_nodes(&mut cluster, &[leader]);
        cluster.run_for(Duration::from_millis(900));
        cluster.take_longest_wait(&followers);
        cluster.run_for(SECOND * 3);
        assert!(cluster.take_longest_wait(&followers) < SLOW_LATENCY);
        let status = cluster.get_status(leader);
        assert!(status.is_slow && !status.is_ready());
        assert!(
            followers
                .iter()
                .all(|index| cluster.get_status(*index).is_ready())
        );

        cluster.set_latency(leader, SITE_LATENCY);
        cluster.run_for(SECOND * 2);
        assert!(cluster.get_status(leader).is_ready());
        assert_eq!(
            cluster.get_status(followers[0]).election_count,
            election_count + 1
        );
    }
}

#[test]
fn leader_stays_when_all_replicas_turn_slow() {
    let mut cluster = Cluster::launch_with_latency(5, 6, SITE_LATENCY);
    let term = cluster.get_status(0).term;
    for is_slow in [true, false] {
        match is_slow {
            true => slow_down_nodes(&mut cluster, &[0, 1, 2, 3, 4]),
            false => (0..5).for_each(|index| cluster.set_latency(index, SITE_LATENCY)),
        }
        for _ in 0..300 {
            cluster.run_for(Duration::from_millis(10));
            for status in (0..5).map(|index| cluster.get_status(index)) {
                assert_eq!((status.term, status.is_ready()), (term, true));
            }
        }
    }
}

#[test]
fn replica_that_was_always_distant_is_ready_but_does_not_lead() {
    let mut cluster = Cluster::new(3, 7);
    cluster.set_latency(0, REGION_LATENCY);
    cluster.run_for(SECOND * 5);
    let status = cluster.get_status(0);
    assert!(status.is_ready());
    assert_ne!(status.leader_index, Some(0));
}

#[test]
fn leader_reads_follower_reports_and_hands_over_on_request() {
    let mut cluster = Cluster::launch_with_latency(5, 8, SITE_LATENCY);
    let (leader, followers) = cluster.wait_for_leader();
    let (successor, report) = (followers[0], Bytes::from_static(b"report"));
    for index in &followers[..2] {
        cluster
            .get_replica(*index)
            .publish_follower_report(report.clone());
    }
    cluster.run_for(SECOND / 10);
    cluster.isolate_node(followers[1]);
    cluster.run_for(SECOND / 10);
    assert_eq!(
        cluster.get_replica(leader).get_follower_reports(),
        [(successor, report)]
    );

    // The first target is unreachable, and the second request comes from a follower.
    for (source, target, expected) in [
        (leader, followers[1], leader),
        (successor, followers[2], leader),
        (leader, successor, successor),
        (successor, leader, leader),
    ] {
        cluster
            .get_replica(source)
            .request_leadership_transfer(target);
        cluster.run_for(Duration::from_millis(600));
        assert_eq!(cluster.wait_for_leader().0, expected);
    }
}
