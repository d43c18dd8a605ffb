//! N1 to N3: a nonce signs once, and dies with its link, its lifetime or a clock jump.

use std::{collections::BTreeSet, time::Duration};

use frostproof_protocol::wire::{CoordinatorToSigner, DeclineReason::*, MAX_POOL_SIZE};
use frostproof_signer::fixture::create_statement;

use super::*;

const LIFETIME: Duration = Duration::from_secs(600);

#[test]
fn declines_replayed_request_and_replayed_commitment() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    expect_share(&harness.submit_request(0, &request));
    assert_declined(&harness.submit_request(0, &request), UnknownCommitment);
    for group_index in 0..2 {
        let commitment = request.commitments[0].1;
        let replay =
            (harness.peers).create_request(0, group_index, commitment, create_statement("b"));
        assert_declined(&harness.submit_request(0, &replay), UnknownCommitment);
    }
}

#[test]
fn signs_once_when_one_slice_repeats_a_commitment() {
    let mut harness = start_signer();
    let commitment = harness.get_pool(0)[0];
    for file_name in ["a", "b"] {
        let request = (harness.peers).create_request(0, 0, commitment, create_statement(file_name));
        harness.queue_request(0, &request);
    }
    harness.run_until_idle();
    assert_eq!(harness.replies.len(), 2);
    assert_eq!(harness.metrics.shares.get(), 1);
}

#[test]
fn declines_commitment_of_another_link() {
    let mut harness = start_signer();
    let commitment = harness.get_pool(1)[0];
    let request = (harness.peers).create_request(0, 0, commitment, create_statement("a"));
    assert_declined(&harness.submit_request(0, &request), UnknownCommitment);
    expect_share(&request_share(&mut harness, 1, "a"));
}

#[test]
fn drops_pool_and_queued_rounds_with_the_link() {
    let mut harness = start_signer();
    let [queued, unsent] = ["a", "b"].map(|name| harness.create_request(0, name));
    harness.queue_request(0, &queued);
    harness.reconnect_coordinator(0);
    assert_eq!(harness.replies, []);
    assert_declined(&harness.submit_request(0, &unsent), UnknownCommitment);
    expect_share(&request_share(&mut harness, 0, "c"));
}

#[test]
fn drops_pool_on_clock_jump_in_either_direction() {
    for step_ms in [-3000, 3000] {
        let mut harness = start_signer();
        let request = harness.create_request(0, "a");
        harness.queue_request(0, &request);
        harness.now.unix_ms = harness.now.unix_ms.strict_add_signed(step_ms);
        harness.run_until_idle();
        assert_declined(&harness.replies[0], UnknownCommitment);
        assert_eq!(harness.metrics.clock_jumps.get(), 1);
        expect_share(&request_share(&mut harness, 0, "b"));
        expect_share(&request_share(&mut harness, 1, "c"));
    }
}

#[test]
fn replaces_expired_pool_with_a_grace_period() {
    let mut harness = start_signer();
    let [in_flight, late] = ["a", "b"].map(|name| harness.create_request(0, name));
    let old_commitment = harness.get_pool(0)[0];
    let started_at = harness.now.monotonic;
    while harness.get_pool(0).contains(&old_commitment) {
        assert!(harness.now.monotonic - started_at <= LIFETIME);
        harness.advance_time(Duration::from_secs(1));
    }
    assert_eq!(harness.get_pool(0).len(), 16);
    expect_share(&harness.submit_request(0, &in_flight));
    harness.advance_time(Duration::from_secs(10));
    assert_declined(&harness.submit_request(0, &late), UnknownCommitment);
    expect_share(&request_share(&mut harness, 0, "c"));
}

#[test]
fn grace_period_outlasts_further_replacements() {
    let mut options = SignerOptions::default();
    options.limits.nonce_lifetime_seconds = 1.try_into().unwrap();
    let mut harness = Harness::start(create_peers(1), options);
    let [in_flight, late] = ["a", "b"].map(|name| harness.create_request(0, name));
    for _ in 0..10 {
        harness.advance_time(Duration::from_secs(1));
    }
    expect_share(&harness.submit_request(0, &in_flight));
    assert_declined(&harness.submit_request(0, &in_flight), UnknownCommitment);
    harness.advance_time(Duration::from_secs(1));
    assert_declined(&harness.submit_request(0, &late), UnknownCommitment);
}

#[test]
fn gives_no_grace_period_after_a_long_pause() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    harness.queue_request(0, &request);
    harness.advance_time(2 * LIFETIME);
    assert_declined(&harness.replies[0], UnknownCommitment);
}

#[test]
fn keeps_a_pool_that_is_in_use() {
    let mut harness = start_signer();
    harness.queue_from_coordinator(0, CoordinatorToSigner::RequestCommitments { count: 4 });
    for index in 0..300 {
        harness.advance_time(Duration::from_secs(5));
        expect_share(&request_share(&mut harness, 0, &index.to_string()));
        assert_eq!(harness.get_pool(0).len(), 20);
    }
}

#[test]
fn drops_oldest_nonces_of_a_full_pool_and_serves_a_deeper_burst() {
    let mut harness = start_signer();
    let count = u16::MAX;
    harness.queue_from_coordinator(0, CoordinatorToSigner::RequestCommitments { count });
    harness.run_until_idle();
    let in_flight = harness.create_request(0, "a");
    expect_share(&harness.submit_request(0, &in_flight));
    assert_declined(&harness.submit_request(0, &in_flight), UnknownCommitment);
    harness.advance_time(Duration::from_secs(10));
    for _ in 0..16 {
        assert_declined(&request_share(&mut harness, 0, "a"), UnknownCommitment);
    }
    assert_eq!(harness.get_pool(0).len(), MAX_POOL_SIZE);

    for _ in 0..3 {
        for index in 0..MAX_POOL_SIZE {
            let request = harness.create_request(0, &index.to_string());
            harness.queue_request(0, &request);
        }
        harness.run_until_idle();
    }
    assert_eq!(harness.metrics.shares.get(), 1 + 3 * MAX_POOL_SIZE as u64);
    let distinct: BTreeSet<_> = harness.offered_commitments.iter().collect();
    assert_eq!(distinct.len(), harness.offered_commitments.len());
}
