//! A backlog of large requests is not multiplied, and delays no small request (P9).

use frostproof_protocol::{MAX_PAYLOAD_BYTES, RequestId};

use crate::harness::{Harness, NO_DEADLINE};

/// Submits `count` requests of the largest size to each of the three groups.
fn submit_large_requests(harness: &mut Harness, count: usize) {
    harness.padding_bytes = MAX_PAYLOAD_BYTES - 1;
    for group in ["group-1", "group-2", "group-0"] {
        for index in 0..count {
            harness.submit_request(group, &index.to_string(), NO_DEADLINE);
        }
    }
    harness.padding_bytes = 0;
}

fn get_last_dispatched_id(harness: &Harness) -> RequestId {
    harness.dispatches.back().unwrap().1.request_id
}

#[test]
fn small_request_overtakes_the_running_and_queued_large_requests_of_its_group() {
    let mut harness = Harness::new();
    submit_large_requests(&mut harness, 3);
    assert_eq!(harness.dispatches.len(), 6);
    let id = harness.submit_request("group-1", "small", NO_DEADLINE);
    assert_eq!(get_last_dispatched_id(&harness), id);
}

#[test]
fn large_request_is_copied_only_to_a_coordinator_without_a_backlog() {
    let mut harness = Harness::new();
    // A group's only request leaves its share of the other coordinator free, so only the backlog
    // prevents the copy.
    submit_large_requests(&mut harness, 1);
    let [first, second] = [0, 1].map(|index| harness.dispatches[index].clone());
    harness.paused_coordinator = Some(first.0);
    harness.advance_clock(200);
    assert_eq!(harness.dispatches.len(), 3);
    harness.return_signature(&second);
    assert_eq!(harness.dispatches.len(), 4);
    assert_eq!(harness.dispatches[3].0, second.0);
}

#[test]
fn large_request_is_hedged_only_at_a_coordinator_without_a_backlog() {
    let mut harness = Harness::new();
    // Its hedge timeout is below 4 s, and its lease is longer.
    harness.padding_bytes = 3 << 20;
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.padding_bytes = MAX_PAYLOAD_BYTES - 1;
    harness.submit_request("group-2", "a", NO_DEADLINE);
    let second = harness.dispatches[1].clone();
    harness.advance_clock(4000);
    assert_eq!(harness.dispatches.len(), 2);
    harness.return_signature(&second);
    assert_eq!(harness.dispatches.len(), 3);
    assert_eq!(harness.dispatches[2].0, second.0);
    assert_eq!(get_last_dispatched_id(&harness), id);
}

#[test]
fn lease_of_a_large_request_allows_for_the_preceding_bytes() {
    let mut harness = Harness::new();
    submit_large_requests(&mut harness, 1);
    let id = get_last_dispatched_id(&harness);
    harness.advance_clock(5100);
    assert_eq!(harness.dispatches.len(), 5);
    harness.advance_clock(300);
    assert_eq!(harness.dispatches.len(), 6);
    assert_eq!(get_last_dispatched_id(&harness), id);
}
