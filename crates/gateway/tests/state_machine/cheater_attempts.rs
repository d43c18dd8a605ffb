//! P4 counts the attempts of a request over all coordinators, which learn of a cheater from the leader.

use std::time::Duration;

use frostproof_gateway::Output;
use frostproof_protocol::{
    Priority,
    wire::{CoordinatorToGateway, GatewayToCoordinator},
};

use crate::{
    blame::{create_round, send_accusations, submit_transcript},
    harness::{Harness, NO_DEADLINE},
};

#[test]
fn leader_that_hears_no_coordinator_dispatches_a_request_once() {
    let mut harness = Harness::new();
    harness.submit_request("group-1", "a", NO_DEADLINE);
    for _ in 0..900 {
        harness.elapsed += Duration::from_millis(10);
        harness.process_outputs();
    }
    assert_eq!(harness.dispatches.len(), 1);
    harness.advance_clock(1000);
    assert!(harness.dispatches.len() > 1);
}

#[test]
fn only_the_first_dispatch_may_have_covering_sets() {
    let mut harness = Harness::new();
    harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.advance_clock(4000);
    let priorities = harness
        .dispatches
        .iter()
        .map(|(_, dispatch)| dispatch.priority);
    assert_eq!(
        Vec::from_iter(priorities),
        [Priority::Normal, Priority::Backfill]
    );
}

#[test]
fn request_waits_for_its_coordinators_link_to_recover_as_long_as_the_outage_lasted() {
    let mut harness = Harness::new();
    harness.advance_clock(100);
    harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.elapsed += Duration::from_secs(2);
    harness.process_outputs();
    harness.paused_coordinator = Some(harness.dispatches[0].0);
    for (duration_ms, expected_count) in [(1900, 1), (200, 2)] {
        harness.advance_clock(duration_ms);
        assert_eq!(harness.dispatches.len(), expected_count);
    }
}

#[test]
fn new_leader_waits_for_all_links_after_an_outage_and_allows_no_covering_sets() {
    let mut harness = Harness::new();
    harness.start_standby();
    harness.advance_clock(100);
    harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.elapsed += Duration::from_secs(2);
    harness.paused_coordinator = Some(harness.coordinators[0]);
    harness.advance_clock(100);
    harness.start_term();
    harness.advance_clock(1800);
    assert_eq!(harness.dispatches.len(), 0);
    harness.advance_clock(200);
    assert_eq!(harness.dispatches[0].1.priority, Priority::Backfill);
}

#[test]
fn heartbeats_that_arrive_in_batches_stop_no_dispatch() {
    for interval_ms in [70, 150, 3000] {
        let mut harness = Harness::new();
        harness.start_standby();
        harness.advance_clock(100);
        harness.submit_request("group-1", "a", NO_DEADLINE);
        harness.elapsed += Duration::from_millis(interval_ms);
        harness.start_term();
        for _ in 0..3 {
            harness.advance_clock(1);
            harness.elapsed += Duration::from_millis(interval_ms);
        }
        assert!(
            !harness.dispatches.is_empty(),
            "interval_ms is {interval_ms}"
        );
    }
}

/// A coordinator of 0.2.0 omits the accused only for 5 s after its last proof or announcement of the case.
/// Five members are offline here, so every set has the accused, and the sixth accuser reaches no leader.
#[test]
#[should_panic(expected = "known issue: a coordinator of 0.2.0 keeps selecting the accused")]
fn known_issue_coordinator_of_release_0_2_selects_the_accused_while_its_case_is_open() {
    const SUSPENSION: Duration = Duration::from_secs(5);
    let mut harness = Harness::new();
    (harness.gateway).handle_disconnect(harness.get_now(), harness.coordinators[1]);
    let round = create_round(&harness, b"m", 0);
    let proof = round.create_invalid_proof(0);
    submit_transcript(&mut harness, &round, &proof);
    send_accusations(&mut harness, &round, &proof, 1..6);
    harness.submit_request("group-0", "a", NO_DEADLINE);
    let (mut suspended_until, mut spoiled_count) = (Duration::ZERO, 0);
    for _ in 0..600 {
        for output in harness.outputs.drain(..) {
            if let Output::SendToCoordinator(_, GatewayToCoordinator::CaseOpened { .. }) = output {
                suspended_until = harness.elapsed + SUSPENSION;
            }
        }
        while let Some((coordinator, dispatch)) = harness.dispatches.pop_front() {
            if harness.elapsed >= suspended_until {
                suspended_until = harness.elapsed + SUSPENSION;
                spoiled_count += 1;
            }
            let message = CoordinatorToGateway::Blocked {
                request_id: dispatch.request_id,
                offline_mask: 0b1_1111 << 10,
                declined_mask: 0,
                silent_mask: 1,
                declines: Vec::new(),
                decline_reasons: Vec::new(),
            };
            harness.send_as_coordinator(coordinator, message);
        }
        harness.advance_clock(100);
    }
    assert_eq!(harness.reader.get_open_case_count(), 1);
    assert!(
        spoiled_count <= 3,
        "known issue: a coordinator of 0.2.0 keeps selecting the accused: spoiled_count is {spoiled_count}"
    );
}
