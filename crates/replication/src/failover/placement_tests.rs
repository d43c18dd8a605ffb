//! Whole clusters of monitors on drawn networks. A transfer takes effect at the next tick.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::client_delays::CallRecorder;
use super::monitor::{Action, ClusterMonitor, LocalState};
use super::storage_monitor::StorageSample;
use crate::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat};
use crate::types::{Ballot, Vote};

const REGION_COUNT: usize = 3;
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

struct Replica {
    monitor: ClusterMonitor,
    recorder: CallRecorder,
    vote: Vote,
    write_duration: Duration,
    /// It neither sends nor receives placement reports.
    is_legacy: bool,
    /// By sender, with the time of arrival.
    inboxes: Vec<VecDeque<(Duration, Heartbeat)>>,
}

/// Replica I is in region I modulo 3.
struct Cluster {
    rng: StdRng,
    now: Duration,
    replicas: Vec<Replica>,
    /// Between the regions 0 and 1, 0 and 2, and 1 and 2.
    round_trips_ms: [u32; REGION_COUNT],
    signing_delays_ms: [u32; REGION_COUNT],
    /// Each call comes from one of these regions, at random.
    client_regions: Vec<usize>,
    calls_per_tick: f64,
    /// A region whose links to the others are cut, or else longer by this many milliseconds.
    fault: Option<(usize, Option<u32>)>,
    /// The leader's links queue for this long.
    load_delay_ms: u32,
    /// The same for its link to region 2 alone.
    congestion_delay_ms: u32,
    leader_index: usize,
    transfer_count: usize,
    /// The replicas that have started an election.
    candidates: Vec<usize>,
}

fn create_vote(term: u64, leader_index: usize) -> Vote {
    Vote {
        ballot: Ballot {
            term,
            node_id: leader_index as u64,
        },
        is_committed: true,
    }
}

impl Cluster {
    fn new(replica_count: usize, round_trips_ms: [u32; 3], leader_index: usize) -> Self {
        let replicas = (0..replica_count).map(|index| Replica {
            monitor: ClusterMonitor::new(index, SECOND / 20..=SECOND / 2),
            recorder: CallRecorder::default(),
            vote: create_vote(1, leader_index),
            write_duration: Duration::ZERO,
            is_legacy: false,
            inboxes: vec![VecDeque::new(); replica_count],
        });
        Self {
            rng: StdRng::seed_from_u64(0),
            now: Duration::ZERO,
            replicas: replicas.collect(),
            round_trips_ms,
            signing_delays_ms: [80; REGION_COUNT],
            client_regions: vec![1],
            calls_per_tick: 2.0,
            fault: None,
            load_delay_ms: 0,
            congestion_delay_ms: 0,
            leader_index,
            transfer_count: 0,
            candidates: Vec::new(),
        }
    }

    /// Region 1 leads, where the clients are.
    fn start_reference() -> Self {
        let mut cluster = Self::new(5, [90, 140, 60], 1);
        cluster.run_for(SECOND * 12);
        assert_eq!(cluster.transfer_count, 0);
        cluster
    }

    fn draw(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let [first, second]: [u32; 2] = [(); 2].map(|()| rng.random_range(20..=200));
        let third = rng.random_range(first.abs_diff(second).max(20)..=(first + second).min(200));
        let replica_count = [3, 5][rng.random_range(0..2)];
        let leader_index = rng.random_range(0..replica_count);
        let client_count = rng.random_range(1..=5);
        Self {
            signing_delays_ms: [(); REGION_COUNT].map(|()| rng.random_range(60..=120)),
            client_regions: Vec::from_iter((0..client_count).map(|_| rng.random_range(0..3))),
            calls_per_tick: rng.random_range(1.0..9.0),
            rng,
            ..Self::new(replica_count, [first, second, third], leader_index)
        }
    }

    /// Clients have it whatever the fault.
    fn get_round_trip_ms(&self, first: usize, second: usize) -> u32 {
        match (first % REGION_COUNT, second % REGION_COUNT) {
            (first, second) if first == second => 0,
            (first, second) => self.round_trips_ms[first + second - 1],
        }
    }

    fn get_link_ms(&self, first: usize, second: usize) -> Option<u32> {
        let added_ms = match self.fault {
            Some((region, added_ms)) if (first % 3 == region) != (second % 3 == region) => added_ms,
            _ => Some(0),
        };
        Some(self.get_round_trip_ms(first, second) + added_ms?)
    }

    fn compute_wait_ms(&self, leader_index: usize) -> Option<u32> {
        let indexes = 0..self.replicas.len();
        let mut links_ms =
            Vec::from_iter(indexes.filter_map(|peer| self.get_link_ms(leader_index, peer)));
        links_ms.sort_unstable();
        let regions = self.client_regions.iter();
        let sum_ms: u32 =
            (regions.map(|region| self.get_round_trip_ms(*region, leader_index))).sum();
        Some(
            sum_ms / self.client_regions.len() as u32
                + 2 * links_ms.get(self.replicas.len() / 2)?
                + self.signing_delays_ms[leader_index % REGION_COUNT],
        )
    }

    /// Returns what the leader adds to the least possible wait.
    fn compute_excess_ms(&self) -> u32 {
        let waits_ms = (0..self.replicas.len()).filter_map(|index| self.compute_wait_ms(index));
        self.compute_wait_ms(self.leader_index).unwrap_or(u32::MAX) - waits_ms.min().unwrap()
    }

    /// Each client calls the leader, as one does that is in no replica's region.
    fn submit_calls(&mut self) {
        for _ in 0..(self.calls_per_tick + self.rng.random::<f64>()) as usize {
            let region = self.client_regions[self.rng.random_range(0..self.client_regions.len())];
            let round_trips = Vec::from_iter(
                (0..self.replicas.len())
                    .map(|index| (index, MILLISECOND * self.get_round_trip_ms(region, index))),
            );
            (self.replicas[self.leader_index].recorder).record_call(&round_trips);
        }
    }

    fn run_replica(&mut self, index: usize) -> Option<Action> {
        let indexes = 0..self.replicas.len();
        let peers = Vec::from_iter(indexes.clone().filter(|peer| *peer != index));
        let replica = &mut self.replicas[index];
        for (sender, inbox) in replica.inboxes.iter_mut().enumerate() {
            while let Some((at, heartbeat)) = inbox.pop_front_if(|(at, _)| *at <= self.now) {
                if heartbeat.state.vote > replica.vote {
                    replica.vote = heartbeat.state.vote;
                }
                replica.monitor.handle_heartbeat(at, sender, heartbeat);
            }
        }
        let local = LocalState {
            vote: replica.vote,
            is_leader: replica.vote.ballot.node_id == index as u64,
            last_log_id: None,
            committed_end_index: 0,
            voter_sets: &[BTreeSet::from_iter(indexes.map(|index| index as u64))],
            storage: StorageSample {
                write_age: replica.write_duration,
                ..StorageSample::default()
            },
        };
        let monitor = &mut replica.monitor;
        monitor.placement_report.signing_delay_us = Some(self.signing_delays_ms[index % 3] * 1000);
        monitor.handle_tick(
            self.now,
            &local,
            &Vec::from_iter(peers.iter().map(|peer| (*peer, true))),
        );
        monitor.collect_calls(Some(&mut replica.recorder));
        let action = monitor.poll_action(self.now, &local);
        for peer in peers {
            let Some(link_ms) = self.get_link_ms(index, peer) else {
                continue;
            };
            let mut heartbeat = self.replicas[index]
                .monitor
                .build_heartbeat(self.now, peer)?;
            if self.replicas[index].is_legacy || self.replicas[peer].is_legacy {
                heartbeat.placement = None;
            }
            let mut delay = MILLISECOND * link_ms / 2 + MILLISECOND.mul_f64(self.rng.random());
            if index == self.leader_index {
                delay += MILLISECOND * self.load_delay_ms;
                delay += MILLISECOND * self.congestion_delay_ms * u32::from(peer == 2);
            }
            let inbox = &mut self.replicas[peer].inboxes[index];
            let previous_at = inbox
                .back()
                .map_or(Duration::ZERO, |(at, _)| *at + MILLISECOND);
            inbox.push_back((previous_at.max(self.now + delay), heartbeat));
        }
        action
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += HEARTBEAT_INTERVAL;
            self.submit_calls();
            for index in 0..self.replicas.len() {
                match self.run_replica(index) {
                    None => {}
                    // The first leader has no majority until the first heartbeats have returned.
                    Some(Action::Campaign) if self.now < SECOND => {}
                    Some(Action::Campaign) => {
                        self.candidates.push(index);
                        self.elect_leader(index, index);
                    }
                    Some(Action::HandOver { successor, .. }) => {
                        self.transfer_count += 1;
                        for peer in (0..self.replicas.len()).filter(|peer| *peer != index) {
                            self.replicas[peer]
                                .monitor
                                .handle_succession(self.now, successor);
                        }
                        self.elect_leader(index, successor);
                    }
                }
            }
        }
    }

    fn run_until_transfer(&mut self) {
        let (initial_count, deadline) = (self.transfer_count, self.now + SECOND * 10);
        while self.transfer_count == initial_count {
            assert!(self.now < deadline, "no transfer within 10 s");
            self.run_for(HEARTBEAT_INTERVAL);
        }
    }

    /// The winner's peers learn the vote from its heartbeats, so a rival has time to campaign too.
    fn elect_leader(&mut self, source_index: usize, index: usize) {
        let term = self.replicas[source_index].vote.ballot.term + 1;
        self.replicas[index].vote = create_vote(term, index);
        self.leader_index = index;
    }

    fn get_leader_region(&self) -> usize {
        self.leader_index % REGION_COUNT
    }
}

/// The least gain, or the uncertainty of the clients' distances at 100 calls/s.
const MAX_EXCESS_MS: u32 = 20;

#[test]
fn leader_moves_to_the_least_wait_within_six_seconds_and_stays() {
    let mut moved_count = 0;
    for seed in 0..24 {
        let mut cluster = Cluster::draw(seed);
        cluster.run_for(SECOND * 6);
        assert!(cluster.compute_excess_ms() <= MAX_EXCESS_MS, "seed {seed}");
        cluster.run_for(SECOND * 10);
        assert!(cluster.transfer_count <= 1, "seed {seed}");
        moved_count += cluster.transfer_count;
    }
    assert!(moved_count >= 8, "{moved_count}");
}

#[test]
fn leader_moves_to_the_nearer_of_two_regions_that_are_both_far_from_the_clients() {
    let mut cluster = Cluster::new(5, [200, 180, 40], 1);
    cluster.client_regions = vec![0];
    cluster.run_for(SECOND * 8);
    assert_eq!(cluster.get_leader_region(), 2);
}

#[test]
fn lost_region_is_replaced_by_the_best_survivor_in_one_election() {
    for seed in 100..116 {
        let mut cluster = Cluster::draw(seed);
        cluster.run_for(SECOND * 12);
        cluster.candidates.clear();
        cluster.fault = Some((cluster.get_leader_region(), None));
        cluster.run_for(SECOND * 6 / 10);
        assert_eq!(cluster.candidates.len(), 1, "seed {seed}");
        assert!(cluster.compute_excess_ms() <= MAX_EXCESS_MS, "seed {seed}");
    }
}

#[test]
fn leader_leaves_a_degraded_region_and_returns_once_it_is_stable() {
    for added_ms in [Some(150), Some(200), None] {
        let mut cluster = Cluster::start_reference();
        cluster.fault = Some((1, added_ms));
        cluster.run_for(SECOND * 45 / 100);
        assert_eq!(cluster.get_leader_region(), 2, "{added_ms:?}");
        cluster.run_for(SECOND * 5);
        cluster.fault = None;
        cluster.run_for(SECOND * 3);
        assert_eq!(cluster.get_leader_region(), 2, "{added_ms:?}");
        cluster.run_for(SECOND * 3);
        assert_eq!(cluster.get_leader_region(), 1, "{added_ms:?}");
    }
}

#[test]
fn successor_of_a_slow_leader_leaves_a_degraded_region() {
    for (replica_count, delay_ms) in [(3, 1200), (3, 2400), (5, 1200), (5, 2400)] {
        let mut cluster = Cluster::new(replica_count, [90, 140, 60], 1);
        cluster.run_for(SECOND * 12);
        cluster.replicas[1].write_duration = MILLISECOND * 150;
        cluster.run_until_transfer();
        cluster.replicas[1].write_duration = Duration::ZERO;
        cluster.run_for(MILLISECOND * delay_ms);
        assert_eq!(cluster.transfer_count, 1);
        let region = cluster.get_leader_region();
        cluster.fault = Some((region, Some(200)));
        for duration in [SECOND / 2, SECOND * 20] {
            cluster.run_for(duration);
            assert_ne!(
                cluster.get_leader_region(),
                region,
                "{replica_count} replicas, {delay_ms} ms"
            );
        }
        assert_eq!(cluster.compute_excess_ms(), 0);
        assert!(cluster.transfer_count <= 3, "{}", cluster.transfer_count);
    }
}

/// Returns whether the leader is replaced within a minute of `start_fault`, which follows a slow
/// leader's transfer by `delay`.
fn is_faulty_successor_replaced(delay: Duration, start_fault: fn(&mut Cluster)) -> bool {
    let mut cluster = Cluster::new(3, [1, 2, 2], 1);
    cluster.run_for(SECOND * 12);
    cluster.replicas[1].write_duration = MILLISECOND * 150;
    cluster.run_until_transfer();
    cluster.replicas[1].write_duration = Duration::ZERO;
    cluster.run_for(delay);
    assert_eq!(cluster.transfer_count, 1);
    let successor_index = cluster.leader_index;
    start_fault(&mut cluster);
    cluster.run_for(SECOND * 60);
    cluster.leader_index != successor_index
}

fn assert_faulty_successor_is_replaced(start_fault: fn(&mut Cluster)) {
    assert!(is_faulty_successor_replaced(SECOND * 10, start_fault));
    assert!(
        is_faulty_successor_replaced(SECOND * 2, start_fault),
        "known issue: the successor's fault counts as load"
    );
}

#[test]
#[should_panic(expected = "known issue: the successor's fault counts as load")]
fn known_issue_k27_successor_of_a_slow_leader_stays_with_a_slow_disk() {
    assert_faulty_successor_is_replaced(|cluster| {
        cluster.replicas[cluster.leader_index].write_duration = MILLISECOND * 150;
    });
}

#[test]
#[should_panic(expected = "known issue: the successor's fault counts as load")]
fn known_issue_k27_successor_of_a_slow_leader_stays_with_links_that_are_60_ms_longer() {
    assert_faulty_successor_is_replaced(|cluster| {
        cluster.fault = Some((cluster.get_leader_region(), Some(60)));
    });
}

/// The load explains any excess that is shorter than an election while the leader has no past.
#[test]
fn leader_leaves_a_region_that_degrades_soon_after_its_arrival() {
    let mut cluster = Cluster::new(5, [90, 140, 60], 0);
    cluster.run_until_transfer();
    cluster.run_for(SECOND * 3 / 2);
    assert_eq!(cluster.get_leader_region(), 1);
    cluster.fault = Some((1, Some(200)));
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.get_leader_region(), 2);
}

#[test]
fn long_standing_queue_is_no_degraded_region() {
    for round_trips_ms in [[0; 3], [90, 140, 60]] {
        for (delays_ms, max_count) in [([200; 4], 2), ([60, 150, 400, 150], 3)] {
            let mut cluster = Cluster::new(5, round_trips_ms, 1);
            cluster.run_for(SECOND * 12);
            for delay_ms in delays_ms.repeat(3) {
                // A sudden gap in the heartbeats would start an election.
                for _ in 0..300 {
                    cluster.load_delay_ms = delay_ms.min(cluster.load_delay_ms + 10);
                    cluster.run_for(HEARTBEAT_INTERVAL);
                }
            }
            let count = cluster.transfer_count + cluster.candidates.len();
            assert!(
                count <= max_count,
                "{round_trips_ms:?}, {delays_ms:?}: {count}"
            );
        }
    }
}

#[test]
fn flapping_region_stops_attracting_the_leader() {
    let mut cluster = Cluster::new(3, [90, 140, 60], 1);
    for _ in 0..20 {
        cluster.fault = None;
        cluster.run_for(SECOND * 7);
        cluster.fault = Some((1, None));
        cluster.run_for(SECOND);
    }
    assert!(
        (2..=4).contains(&cluster.transfer_count),
        "{}",
        cluster.transfer_count
    );
}

#[test]
fn leader_stays_in_one_site_wherever_the_calls_arrive() {
    for leader_index in 0..5 {
        let mut cluster = Cluster::new(5, [1, 2, 2], leader_index);
        cluster.run_for(SECOND * 10);
        assert_eq!(
            (cluster.transfer_count, cluster.leader_index),
            (0, leader_index)
        );
    }
}

#[test]
fn standing_queue_that_follows_the_leader_is_no_distance() {
    for round_trips_ms in [[0; 3], [90, 140, 60]] {
        let mut cluster = Cluster::new(5, round_trips_ms, 1);
        cluster.run_for(SECOND * 12);
        for delay_ms in [10, 20, 30, 40] {
            cluster.load_delay_ms = delay_ms;
            cluster.run_for(SECOND * 4);
        }
        cluster.run_for(SECOND * 40);
        // One transfer tells the load from a fault.
        assert!(cluster.transfer_count <= 1, "{round_trips_ms:?}");
        assert_eq!(cluster.compute_excess_ms(), 0);
    }
}

#[test]
fn recurring_congestion_of_the_nearest_link_moves_the_leader_once() {
    let mut cluster = Cluster::start_reference();
    for _ in 0..6 {
        for (delay_ms, duration) in [(45, SECOND * 8), (0, SECOND * 7)] {
            cluster.congestion_delay_ms = delay_ms;
            cluster.run_for(duration);
        }
    }
    assert_eq!(
        (cluster.transfer_count, cluster.get_leader_region()),
        (1, 1)
    );
}

#[test]
fn slow_disk_moves_the_leader_only_if_it_costs_more_than_the_distance() {
    for (replica_count, write_ms, expected_index) in [(5, 50, 4), (3, 25, 1), (3, 100, 2)] {
        let mut cluster = Cluster::new(replica_count, [90, 140, 60], 1);
        cluster.run_for(SECOND * 12);
        cluster.replicas[1].write_duration = MILLISECOND * write_ms;
        for duration in [SECOND, SECOND * 10] {
            cluster.run_for(duration);
            assert_eq!(cluster.leader_index, expected_index, "{write_ms} ms");
        }
    }
}

#[test]
fn preference_counts_as_much_as_a_distance() {
    for (preference_ms, expected_region) in [(40, 1), (80, 2)] {
        let mut cluster = Cluster::start_reference();
        cluster.replicas[2].monitor.placement_report.preference_us = preference_ms * 1000;
        cluster.run_for(SECOND * 10);
        assert_eq!(cluster.get_leader_region(), expected_region);
    }
}

#[test]
fn few_calls_from_alternating_regions_move_nothing() {
    let mut cluster = Cluster::new(3, [100; 3], 0);
    cluster.calls_per_tick = 0.01;
    for region in [1, 2, 0].repeat(10) {
        cluster.client_regions = vec![region];
        cluster.run_for(SECOND * 3);
    }
    assert_eq!(cluster.transfer_count, 0);
}

#[test]
fn mixed_releases_settle_and_placement_starts_with_the_last_upgrade() {
    for seed in 200..210 {
        let mut cluster = Cluster::draw(seed);
        for replica in &mut cluster.replicas {
            replica.is_legacy = cluster.rng.random();
        }
        cluster.replicas[0].is_legacy = true;
        cluster.run_for(SECOND * 15);
        assert!(cluster.transfer_count <= 1, "seed {seed}");
        (cluster.replicas.iter_mut()).for_each(|replica| replica.is_legacy = false);
        cluster.run_for(SECOND * 6);
        assert!(cluster.compute_excess_ms() <= MAX_EXCESS_MS, "seed {seed}");
    }
}
