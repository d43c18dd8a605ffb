//! The state machine, driven in memory.

mod audit;
mod bursts;
mod header_window;
mod hooks;
mod isolation;
mod leader_changes;
mod nonces;
mod observer;
mod policy;
mod publishers;
mod rounds;
mod scheduling;
mod stored_bundles;
mod workers;

use std::sync::Arc;

use frostproof_dealer::DealerOptions;
use frostproof_protocol::{
    ShareEnvelope, Signed,
    wire::{DeclineReason, RoundOutcome},
};
use frostproof_signer::{
    SignerOptions,
    fixture::{Harness, Peers, Reply},
};

fn create_peers(group_count: usize) -> Arc<Peers> {
    Arc::new(Peers::new(&DealerOptions {
        group_count,
        ..DealerOptions::default()
    }))
}

/// Its pools start with 16 nonces.
fn start_signer() -> Harness {
    let mut options = SignerOptions::default();
    options.limits.initial_pool_size = Some(16.try_into().unwrap());
    Harness::start(create_peers(2), options)
}

/// Its standing pools are full.
fn start_with_policy(policy: &str) -> Harness {
    let options = SignerOptions {
        policy: toml::from_str(policy).unwrap(),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(create_peers(2), options);
    for _ in 0..7 {
        harness.advance_time(std::time::Duration::from_secs(5));
    }
    harness
}

/// Sends a valid request for `file_name` from the coordinator with `coordinator_index`.
fn request_share(harness: &mut Harness, coordinator_index: usize, file_name: &str) -> Reply {
    let request = harness.create_request(coordinator_index, file_name);
    harness.submit_request(coordinator_index, &request)
}

#[track_caller]
fn expect_share(reply: &Reply) -> Signed<ShareEnvelope> {
    match reply.outcome {
        RoundOutcome::Share(envelope) => envelope,
        ref other => panic!("expected a share, got {other:?}"),
    }
}

#[track_caller]
fn assert_declined(reply: &Reply, reason: DeclineReason) {
    assert_eq!(reply.outcome, RoundOutcome::Decline(reason));
}
