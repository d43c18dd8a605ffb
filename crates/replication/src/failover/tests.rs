//! The monitors against scripted heartbeats. `tests/simulation` runs them with Raft.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use super::handover::HandoverCause;
use super::monitor::{Action, ClusterMonitor, LocalState};
use super::storage_monitor::{StorageMonitor, StorageSample};
use crate::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat, PlacementReport, ReplicaState};
use crate::types::{Ballot, Vote};

const VOTE: Vote = Vote {
    ballot: Ballot {
        term: 1,
        node_id: 0,
    },
    is_committed: true,
};
const SECOND: Duration = Duration::from_secs(1);
const SLOW_HANDOVER: Option<Action> = Some(Action::HandOver {
    successor: 1,
    cause: HandoverCause::Placement,
});

/// The leader of three replicas, whose followers are fast.
struct Leader {
    monitor: ClusterMonitor,
    now: Duration,
    is_elected: bool,
    storage: StorageSample,
    /// As the peers report it.
    committed_end_index: u64,
    round_trip: Duration,
    peer_indexes: [usize; 2],
    follower_delays_us: [u64; 2],
}

impl Leader {
    fn start() -> Self {
        let mut leader = Self {
            monitor: ClusterMonitor::new(0, SECOND / 20..=SECOND / 2),
            now: Duration::ZERO,
            is_elected: true,
            storage: StorageSample::default(),
            committed_end_index: 0,
            round_trip: Duration::ZERO,
            peer_indexes: [1, 2],
            follower_delays_us: [0; 2],
        };
        assert_eq!(leader.run_for(SECOND * 12), None);
        leader
    }

    /// Its round trip has varied as under load, without being an outlier.
    fn start_loaded() -> Self {
        let mut leader = Self::start();
        for round_trip_ms in [4, 15, 4, 4] {
            assert_eq!(leader.run_with_round_trip(round_trip_ms, SECOND * 2), None);
        }
        leader
    }

    /// Ticks, and then receives `heartbeat_count` heartbeats from each follower.
    fn run_tick(&mut self, heartbeat_count: usize) -> Option<Action> {
        self.now += HEARTBEAT_INTERVAL;
        let local = LocalState {
            vote: VOTE,
            is_leader: self.is_elected,
            last_log_id: None,
            committed_end_index: 0,
            voter_sets: &[BTreeSet::from([0, 1, 2])],
            storage: self.storage,
        };
        let links = self.peer_indexes.map(|index| (index, true));
        self.monitor.handle_tick(self.now, &local, &links);
        let action = self.monitor.poll_action(self.now, &local);
        for position in [0, 1].repeat(heartbeat_count) {
            let heartbeat = Heartbeat {
                sent_at_us: 0,
                echo_us: Some((self.now - self.round_trip).as_micros() as u64),
                loss_count: 0,
                state: ReplicaState {
                    vote: VOTE,
                    last_log_id: None,
                    committed_end_index: self.committed_end_index,
                    has_leader: true,
                    can_lead: true,
                    delay_us: Some(self.follower_delays_us[position]),
                    is_slow: false,
                    has_just_returned: false,
                },
                follower_report: Bytes::new(),
                placement: Some(PlacementReport {
                    signing_delay_us: Some(0),
                    is_stable: true,
                    ..PlacementReport::default()
                }),
            };
            self.monitor
                .handle_heartbeat(self.now, self.peer_indexes[position], heartbeat);
        }
        action
    }

    /// Stops at the first action.
    fn run_for(&mut self, duration: Duration) -> Option<Action> {
        (0..duration.as_millis() / HEARTBEAT_INTERVAL.as_millis()).find_map(|_| self.run_tick(1))
    }

    fn run_with_round_trip(&mut self, round_trip_ms: u64, duration: Duration) -> Option<Action> {
        self.round_trip = Duration::from_millis(round_trip_ms);
        self.run_for(duration)
    }

    fn interrupt_heartbeats(&mut self, tick_count: usize) {
        (1..tick_count).for_each(|_| assert_eq!(self.run_tick(0), None));
        assert_eq!(self.run_for(SECOND / 10), None);
    }

    /// Causes an outage, and returns the time in milliseconds until the leader noticed it.
    fn measure_timeout_ms(&mut self) -> u128 {
        let started_at = self.now;
        while self.monitor.has_leader() {
            self.run_tick(0);
        }
        let timeout = self.now - started_at;
        self.interrupt_heartbeats(60);
        timeout.as_millis()
    }
}

#[test]
fn timeout_follows_recurring_gaps_but_not_outages() {
    let mut leader = Leader::start();
    assert_eq!([(); 2].map(|()| leader.measure_timeout_ms()), [50, 50]);
    leader.interrupt_heartbeats(30);
    assert_eq!(leader.measure_timeout_ms(), 100);
    (0..3).for_each(|_| leader.interrupt_heartbeats(30));
    assert_eq!(leader.measure_timeout_ms(), 500);
    leader.run_for(SECOND * 60);
    assert_eq!(leader.measure_timeout_ms(), 50);
}

#[test]
fn timeout_exceeds_its_maximum_only_with_a_round_trip_that_does_not_fit() {
    for (round_trip_ms, expected_ms) in [(440, 490..=500), (800, 850..=860), (5000, 2200..=2200)] {
        let mut leader = Leader::start();
        leader.follower_delays_us = [round_trip_ms * 1000; 2];
        assert_eq!(leader.run_with_round_trip(round_trip_ms, SECOND * 60), None);
        let timeout_ms = leader.measure_timeout_ms();
        assert!(expected_ms.contains(&timeout_ms), "{timeout_ms} ms");
    }
}

#[test]
fn own_stall_is_not_charged_to_peers() {
    let mut leader = Leader::start();
    for _ in 0..20 {
        leader.now += SECOND;
        assert_eq!(leader.run_tick(2), None);
        assert!(leader.monitor.has_leader());
    }
}

#[test]
fn own_stalls_do_not_lengthen_the_timeout() {
    let mut leader = Leader::start();
    for _ in 0..20 {
        leader.now += SECOND / 5;
        assert_eq!(leader.run_for(SECOND / 10), None);
    }
    assert_eq!(leader.measure_timeout_ms(), 50);
}

#[test]
fn replica_catches_up_after_an_outage_but_not_after_a_short_stall() {
    for (stall, expected) in [(SECOND / 10, false), (SECOND, true)] {
        let mut replica = Leader::start();
        replica.now += stall;
        replica.committed_end_index = 1000;
        replica.run_for(SECOND / 5);
        assert_eq!(replica.monitor.is_catching_up(replica.now), expected);
        (
            replica.storage.applied_end_index,
            replica.committed_end_index,
        ) = (1000, 1001);
        replica.run_for(SECOND / 20);
        assert!(!replica.monitor.is_catching_up(replica.now));
    }
}

#[test]
fn follower_catches_up_after_a_pause_until_a_heartbeat_is_newer_than_that() {
    let mut replica = Leader::start();
    // The leader of `VOTE` is then a peer.
    replica.monitor.node_index = 2;
    (replica.is_elected, replica.peer_indexes) = (false, [0, 1]);
    replica.run_for(SECOND);
    assert!(replica.monitor.has_leader() && !replica.monitor.is_catching_up(replica.now));

    replica.now += SECOND * 10;
    replica.run_with_round_trip(9000, SECOND / 5);
    assert!(replica.monitor.has_leader() && replica.monitor.is_catching_up(replica.now));
    replica.run_with_round_trip(0, HEARTBEAT_INTERVAL);
    assert!(!replica.monitor.is_catching_up(replica.now));
}

#[test]
fn leader_hands_over_within_eight_writes_of_100_ms() {
    let mut leader = Leader::start();
    let action = (0..80).find_map(|tick| {
        leader.storage.write_age = Duration::from_millis(1) + HEARTBEAT_INTERVAL * (tick % 10);
        leader.run_tick(1)
    });
    assert_eq!(action, SLOW_HANDOVER);
}

#[test]
fn leader_hands_over_at_five_percent_loss_but_not_at_one() {
    for (loss_period, expected) in [(100, None), (20, SLOW_HANDOVER)] {
        let mut leader = Leader::start();
        // A lost heartbeat arrives with the next one.
        let action = (0..100)
            .find_map(|tick| leader.run_tick([0, 2].get(tick % loss_period).copied().unwrap_or(1)));
        assert_eq!(action, expected);
    }
}

#[test]
fn leader_hands_over_for_a_slow_disk_but_not_for_one_slow_write() {
    let mut leader = Leader::start();
    leader.storage.write_age = SECOND / 10;
    assert_eq!(leader.run_for(SECOND * 4 / 10), None);
    leader.storage.write_age = Duration::ZERO;
    assert_eq!(leader.run_for(SECOND), None);
    leader.storage.write_age = SECOND / 10;
    assert_eq!(leader.run_for(SECOND), SLOW_HANDOVER);
    // Raft has not performed the handover, so the followers are told to hold an election.
    assert_eq!(leader.run_for(SECOND / 10), None);
    assert!(!leader.monitor.has_leader());
}

#[test]
fn peak_of_40_ms_replaces_a_steady_leader_but_not_a_loaded_one() {
    let mut steady_leader = Leader::start();
    assert_eq!(steady_leader.run_with_round_trip(40, SECOND), SLOW_HANDOVER);

    let mut leader = Leader::start_loaded();
    for _ in 0..3 {
        assert_eq!(leader.run_with_round_trip(40, SECOND * 2), None);
        assert_eq!(leader.run_with_round_trip(4, SECOND * 10), None);
    }
    // The peaks leave the history after the load has ended.
    assert_eq!(leader.run_with_round_trip(0, SECOND * 35), None);
    assert_eq!(leader.run_with_round_trip(40, SECOND), SLOW_HANDOVER);
}

#[test]
fn loaded_leader_hands_over_for_a_large_or_lasting_delay() {
    for (round_trip_ms, timeout) in [(100, SECOND), (40, SECOND * 6)] {
        let mut leader = Leader::start_loaded();
        assert_eq!(leader.run_with_round_trip(40, SECOND * 2), None);
        assert_eq!(leader.run_with_round_trip(4, SECOND * 5), None);
        assert_eq!(
            leader.run_with_round_trip(round_trip_ms, timeout),
            SLOW_HANDOVER
        );
    }
}

#[test]
fn loaded_leader_hands_over_at_five_percent_loss() {
    let mut leader = Leader::start_loaded();
    let action =
        (0..100).find_map(|tick| leader.run_tick([0, 2].get(tick % 20).copied().unwrap_or(1)));
    assert_eq!(action, SLOW_HANDOVER);
}

#[test]
#[should_panic(expected = "known issue: a leader with late ticks notices no loss")]
fn known_issue_k13_leader_with_late_ticks_notices_no_loss() {
    let mut leader = Leader::start();
    let action = (0..500).find_map(|tick| {
        leader.now += HEARTBEAT_INTERVAL;
        leader.run_tick([0, 2].get(tick % 20).copied().unwrap_or(1))
    });
    assert!(
        action.is_some(),
        "known issue: a leader with late ticks notices no loss"
    );
}

#[test]
fn slow_leader_hands_over_to_the_fastest_follower() {
    let mut leader = Leader::start();
    leader.follower_delays_us = [8000, 2000];
    let expected = Action::HandOver {
        successor: 2,
        cause: HandoverCause::Placement,
    };
    assert_eq!(leader.run_with_round_trip(100, SECOND), Some(expected));
}

#[test]
fn winner_of_an_election_hands_over_only_if_the_followers_write_faster() {
    for (follower_delay_us, expected) in [(500_000, None), (0, SLOW_HANDOVER)] {
        let mut leader = Leader::start();
        leader.is_elected = false;
        (leader.storage.write_age, leader.storage.last_write_duration) = (SECOND / 2, SECOND / 2);
        leader.run_for(SECOND);
        leader.is_elected = true;
        // The followers write after the winner has, and their median follows half a window later.
        assert_eq!(leader.run_for(SECOND), None);
        leader.follower_delays_us = [follower_delay_us; 2];
        assert_eq!(leader.run_for(SECOND), expected);
    }
}

/// All disks are equally slow, but the followers begin their first slow write one write later.
#[test]
#[should_panic(expected = "known issue: leadership is transferred to an equally slow follower")]
fn known_issue_k14_leadership_is_transferred_when_all_disks_turn_slow() {
    const WRITE_DURATION: Duration = Duration::from_millis(500);
    let mut leader = Leader::start();
    let mut follower_storage = StorageMonitor::default();
    let slow_since = leader.now + SECOND;
    let action = (0..500).find_map(|_| {
        let get_write_age = |start: Duration| match leader.now.checked_sub(start) {
            Some(age) => {
                Duration::from_nanos((age.as_nanos() % WRITE_DURATION.as_nanos()) as u64 + 1)
            }
            None => Duration::ZERO,
        };
        let follower_sample = StorageSample {
            write_age: get_write_age(slow_since + WRITE_DURATION),
            ..StorageSample::default()
        };
        leader.storage.write_age = get_write_age(slow_since);
        follower_storage.record_sample(leader.now, follower_sample, 0);
        let follower_delay = follower_storage.get_delay().unwrap_or_default();
        leader.follower_delays_us = [follower_delay.as_micros() as u64; 2];
        leader.run_tick(1)
    });
    assert_ne!(
        action, SLOW_HANDOVER,
        "known issue: leadership is transferred to an equally slow follower"
    );
}

#[test]
fn successor_that_is_slow_from_the_start_keeps_the_leadership() {
    let mut leader = Leader::start();
    // The predecessor's.
    leader.follower_delays_us[0] = 100_000;
    leader.run_tick(1);
    leader.monitor.handle_succession(leader.now, 0);
    leader.follower_delays_us[0] = 0;
    leader.storage.write_age = SECOND / 10;
    assert_eq!(leader.run_for(SECOND * 60), None);
    leader.storage.write_age = Duration::ZERO;
    assert_eq!(leader.run_for(SECOND * 7), None);
    leader.storage.write_age = SECOND / 10;
    assert_eq!(leader.run_for(SECOND), SLOW_HANDOVER);
}

#[test]
fn requests_are_ignored_for_longer_after_each_handover_of_a_series() {
    for (handover_count, interval, expected_ms) in [
        (1, SECOND, 40),
        (4, SECOND, 250),
        (9, SECOND, 1000),
        (3, SECOND * 70, 40),
    ] {
        let mut leader = Leader::start();
        for _ in 0..handover_count {
            leader.run_for(interval);
            leader.monitor.handle_succession(leader.now, 0);
        }
        let started_at = leader.now;
        while leader.run_tick(1).is_none() {
            leader.monitor.request_handover(HandoverCause::Requested(1));
        }
        assert_eq!((leader.now - started_at).as_millis(), expected_ms);
    }
}
