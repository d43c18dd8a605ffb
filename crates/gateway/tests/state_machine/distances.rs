//! Live requests go to the coordinators with the shortest time to a result (T18).

use std::time::Duration;

use frostproof_gateway::Output;
use frostproof_protocol::wire::*;

use crate::{
    coordinator_model::{CoordinatorModel, Reply},
    harness::{Harness, NO_DEADLINE},
};

/// The first coordinator's link has a round trip of 60 ms, and the second's of 1 ms.
fn create_standby(signing_times_ms: [u32; 2]) -> Harness {
    let mut harness = Harness::new();
    harness.start_standby();
    harness.gateway.ping_coordinators(harness.get_now());
    let pings = Vec::from_iter(std::iter::from_fn(|| harness.gateway.poll_output()));
    for (index, delay_ms) in [(1, 1), (0, 59)] {
        harness.advance_clock(delay_ms);
        let Output::SendToCoordinator(key, GatewayToCoordinator::Ping { sent_at_us }) =
            pings[index]
        else {
            panic!("{pings:?} are not pings");
        };
        let pong = CoordinatorToGateway::Pong {
            sent_at_us,
            signing_time_us: 1000 * signing_times_ms[index],
        };
        harness.send_as_coordinator(key, pong);
    }
    harness
}

fn create_leader(signing_times_ms: [u32; 2]) -> Harness {
    let mut harness = create_standby(signing_times_ms);
    harness.start_term();
    harness
}

/// Submits a request every 10 ms, and returns how many of each quarter took longer than `max_latency_ms`.
fn count_slow_requests(
    harness: &mut Harness,
    count: usize,
    latencies_ms: [u64; 2],
    max_latency_ms: u64,
) -> [usize; 4] {
    let (mut model, mut ids, mut slow_counts) = (CoordinatorModel::default(), Vec::new(), [0; 4]);
    let (age, second) = (max_latency_ms as usize / 10, harness.coordinators[1]);
    for index in 0..count {
        let group = ["group-1", "group-2"][index % 2];
        ids.push(harness.submit_request(group, &format!("{:?}", harness.elapsed), NO_DEADLINE));
        model.run(harness, 10, |key, _| Reply::Sign {
            latency_ms: latencies_ms[usize::from(key == second)],
        });
        slow_counts[4 * index / count] +=
            usize::from(index >= age && harness.get_result(ids[index - age]).is_none());
    }
    slow_counts
}

#[test]
fn every_request_of_a_new_leader_goes_to_the_coordinator_with_the_shortest_path_to_the_members() {
    for (signing_times_ms, expected_index) in [([80, 80], 1), ([20, 150], 0)] {
        let mut harness = create_leader(signing_times_ms);
        for index in 0..20 {
            harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
        }
        let expected = harness.coordinators[expected_index];
        assert!(harness.dispatches.iter().all(|(key, _)| *key == expected));
        let delay_ms = [80, 81][expected_index];
        assert_eq!(
            harness.gateway.get_signing_delay(&[]),
            Some(Duration::from_millis(delay_ms))
        );
    }
}

#[test]
fn requests_move_to_a_distant_coordinator_when_the_near_one_falls_silent() {
    let mut harness = create_leader([80, 80]);
    harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.paused_coordinator = Some(harness.dispatches.pop_front().unwrap().0);
    harness.advance_clock(61);
    assert_eq!(harness.dispatches[0].0, harness.coordinators[0]);
}

#[test]
fn coordinator_that_understates_its_signing_time_soon_gets_no_requests() {
    for latency_ms in [250, 60_000] {
        let mut harness = create_leader([80, 1]);
        let slow_counts = count_slow_requests(&mut harness, 1000, [140, latency_ms], 150);
        assert!(matches!(slow_counts, [1..=250, 0, 0, 0]), "{slow_counts:?}");
    }
}

#[test]
fn distant_coordinator_that_returns_is_rated_by_its_stated_delay() {
    let mut harness = create_leader([80, 80]);
    count_slow_requests(&mut harness, 100, [140, 81], 150);
    let distant_key = harness.coordinators[0];
    harness.paused_coordinator = Some(distant_key);
    harness.advance_clock(2000);
    harness.paused_coordinator = None;
    count_slow_requests(&mut harness, 500, [140, 81], 150);
    harness.priority = frostproof_protocol::Priority::Backfill;
    harness.batch_sizes.clear();
    for group in ["group-1", "group-2"] {
        harness.submit_request(group, "backfill", NO_DEADLINE);
    }
    assert!((harness.batch_sizes).contains(&(distant_key, TrafficClass::Backfill, 1)));
}

#[test]
fn results_that_are_late_by_less_than_the_detour_demote_no_coordinator() {
    let mut harness = create_leader([80, 80]);
    count_slow_requests(&mut harness, 100, [140, 81], 150);
    let slow_counts = count_slow_requests(&mut harness, 100, [140, 125], 130);
    assert_eq!(slow_counts, [0; 4]);
    assert_eq!(harness.metrics.coordinator_demotions.get(), 0);
}

#[test]
fn new_leader_awaits_no_retained_requests_that_would_arrive_after_its_timeout() {
    let mut harness = create_standby([80, 80]);
    for coordinator in harness.coordinators {
        let status = CoordinatorToGateway::Status {
            ready_signer_count: 15,
            credit: Credit {
                request_count: 1024,
                size_bytes: 64 << 20,
            },
        };
        harness.send_as_coordinator(coordinator, status);
    }
    harness.commit_request("group-1", "a", NO_DEADLINE);
    harness.start_term();
    assert!(harness.dispatches.is_empty());
    let request_ids = Vec::new();
    let near = harness.coordinators[1];
    harness.send_as_coordinator(near, CoordinatorToGateway::Retained { request_ids });
    assert_eq!(harness.dispatches.len(), 1);
}
