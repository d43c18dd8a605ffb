//! The state machine, driven in memory.

mod audit;
mod hooks;
mod leader_changes;
mod nonces;
mod observer;
mod policy;
mod rounds;
mod scheduling;
mod stored_bundles;

use std::sync::Arc;

use frostproof_protocol::{
    ShareEnvelope, Signed,
    wire::{DeclineReason, RoundOutcome},
};
use frostproof_provision::dealer::DealerOptions;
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

fn start_signer() -> Harness {
    Harness::start(create_peers(2), SignerOptions::default())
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
