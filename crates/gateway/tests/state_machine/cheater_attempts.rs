//! P4 counts the attempts of a request over all coordinators, which learn of a cheater from the leader.

use std::time::Duration;

use frostproof_protocol::Priority;

use crate::harness::{Harness, NO_DEADLINE};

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
