//! A backlog of large requests is not multiplied, and delays no small request (P9).

use frostproof_protocol::{MAX_PAYLOAD_BYTES, RequestId};

use crate::harness::{Harness, NO_DEADLINE};

/// Submits `count` requests of the largest size to each of the three groups.
fn submit_large_requests(harness: &mut Harness, count: usize) {
    submit_padded_requests(harness, count, MAX_PAYLOAD_BYTES - 1);
}

fn submit_padded_requests(harness: &mut Harness, count: usize, padding_bytes: usize) {
    harness.padding_bytes = padding_bytes;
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
    for (is_paused, duration_ms) in [(true, 200), (false, 4000)] {
        let mut harness = Harness::new();
        // Each coordinator holds 9 MiB, and 6 MiB after one result.
        submit_padded_requests(&mut harness, 2, 3 << 20);
        let [first, second] = [0, 1].map(|index| harness.dispatches[index].clone());
        harness.paused_coordinator = is_paused.then_some(first.0);
        harness.advance_clock(duration_ms);
        assert_eq!(harness.dispatches.len(), 6);
        harness.return_signature(&second);
        assert_eq!(harness.dispatches.len(), 7);
        assert_eq!(harness.dispatches[6].0, second.0);
    }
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
