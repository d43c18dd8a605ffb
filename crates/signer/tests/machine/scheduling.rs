//! Fair service, limits per coordinator, timers and worker threads.

use std::time::Duration;

use frostproof_protocol::{
    Statement,
    wire::{CoordinatorToSigner, DeclineReason::*, MAX_POOL_SIZE},
};
use frostproof_signer::Limits;

use super::*;

fn start_with_limits(limits: Limits) -> Harness {
    let options = SignerOptions {
        limits,
        ..SignerOptions::default()
    };
    Harness::start(create_peers(1), options)
}

fn queue_backlog(harness: &mut Harness) {
    harness.queue_from_coordinator(0, CoordinatorToSigner::RequestCommitments { count: 100 });
    harness.run_until_idle();
    for index in 0..100 {
        let request = harness.create_request(0, &index.to_string());
        harness.queue_request(0, &request);
    }
}

#[test]
fn serves_one_round_beside_another_coordinators_backlog() {
    let mut harness = start_signer();
    queue_backlog(&mut harness);
    let request = harness.create_request(1, "small");
    harness.queue_request(1, &request);
    harness.run_until_idle();
    let coordinator = harness.peers.get_coordinator(1);
    let mut first_replies = harness.replies[..2].iter();
    expect_share(
        first_replies
            .find(|reply| reply.coordinator == coordinator)
            .unwrap(),
    );
}

#[test]
fn limits_rounds_per_coordinator() {
    let mut harness = start_with_limits(Limits {
        rounds_per_second: 2.try_into().unwrap(),
        ..Limits::default()
    });
    expect_share(&request_share(&mut harness, 0, "a"));
    expect_share(&request_share(&mut harness, 0, "b"));
    let reply = request_share(&mut harness, 0, "c");
    assert_declined(&reply, RateLimited);
    assert!(reply.replacement.is_some());
    expect_share(&request_share(&mut harness, 1, "c"));
    harness.advance_time(Duration::from_millis(500));
    expect_share(&request_share(&mut harness, 0, "c"));
}

#[test]
fn limits_bytes_per_coordinator() {
    let mut harness = start_with_limits(Limits {
        bytes_per_second: 3 << 19,
        ..Limits::default()
    });
    for byte in 0..3 {
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: vec![byte; 1 << 20].into(),
        };
        let commitment = harness.get_pool(0).pop_front().unwrap();
        let request = harness.peers.create_request(0, 0, commitment, statement);
        harness.queue_request(0, &request);
    }
    // The second leaves a deficit of a third of a second.
    harness.advance_time(Duration::from_millis(330));
    assert_eq!(harness.replies.len(), 2);
    harness.replies.clear();
    expect_share(&request_share(&mut harness, 0, "small"));
    harness.advance_time(Duration::from_millis(10));
    expect_share(&harness.replies[0]);
}

#[test]
fn declines_small_rounds_above_the_byte_limit() {
    let mut harness = start_with_limits(Limits {
        bytes_per_second: 1 << 20,
        ..Limits::default()
    });
    let share_count = (0..100).position(|byte| {
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: vec![byte; 15 << 10].into(),
        };
        let commitment = harness.get_pool(0).pop_front().unwrap();
        let request = harness.peers.create_request(0, 0, commitment, statement);
        harness.submit_request(0, &request).outcome == RoundOutcome::Decline(RateLimited)
    });
    assert!(matches!(share_count, Some(64..=68)), "{share_count:?}");
}

#[test]
fn bounds_the_queue_and_answers_every_request() {
    let mut harness = start_signer();
    let mut request = harness.create_request(0, "a");
    request.commitments.clear();
    for _ in 0..2 * MAX_POOL_SIZE + 952 {
        harness.queue_request(0, &request);
    }
    harness.queue_from_coordinator(0, CoordinatorToSigner::Ping { token: 5 });
    harness.run_until_idle();
    assert_eq!(harness.replies.len(), 2 * MAX_POOL_SIZE + 952);
    assert_eq!(harness.pong_tokens, [5]);
    let is_limited = |reply: &&Reply| reply.outcome == RoundOutcome::Decline(RateLimited);
    assert_eq!(harness.replies.iter().filter(is_limited).count(), 952);
}

#[test]
fn sets_no_timer_but_nonce_expiry_when_idle() {
    let mut harness = start_signer();
    request_share(&mut harness, 0, "a");
    harness.advance_time(Duration::from_secs(1));
    let idle_duration = harness.signer.get_next_timeout().unwrap() - harness.now.monotonic;
    assert!(idle_duration > Duration::from_secs(440));
}
