//! The fixed deployment that every input refers to. Small groups keep an execution short.

use std::sync::{Arc, LazyLock};

use frostproof_dealer::DealerOptions;
use frostproof_protocol::{EquivocationProof, Evidence, wire::SignRequest};
use frostproof_signer::{
    Limits, Policy, SignerOptions,
    fixture::{Harness, Peers, create_statement},
};

pub(crate) const GROUP_COUNT: usize = 2;
pub(crate) const MEMBER_COUNT: usize = 4;
pub(crate) const COORDINATOR_COUNT: usize = 2;

pub(crate) static PEERS: LazyLock<Arc<Peers>> = LazyLock::new(|| {
    Arc::new(Peers::new(&DealerOptions {
        group_count: GROUP_COUNT,
        signer_count: MEMBER_COUNT,
        member_count: MEMBER_COUNT,
        threshold: 3,
        coordinator_count: COORDINATOR_COUNT,
        ..DealerOptions::default()
    }))
});

/// Its generator is seeded, so every call yields the same commitments.
pub(crate) fn start_signer(policy: Policy) -> Harness {
    let limits = Limits {
        initial_pool_size: Some(3.try_into().unwrap()),
        ..Limits::default()
    };
    let options = SignerOptions {
        limits,
        policy,
        ..SignerOptions::default()
    };
    Harness::start(PEERS.clone(), options)
}

/// Returns a request that a signer from [`start_signer`] signs.
pub(crate) fn create_valid_request() -> SignRequest {
    let commitment = start_signer(Policy::default()).get_pool(0)[0];
    let mut request = PEERS.create_request(0, 0, commitment, create_statement("a"));
    request.round_id.counter = 0;
    PEERS.complete_request(&mut request);
    request
}

/// Returns an exclusion and a ban that verify.
pub(crate) fn create_valid_evidence() -> [Evidence; 2] {
    let request = create_valid_request();
    let mut conflicting = request.clone();
    conflicting.request_id.0[0] ^= 1;
    PEERS.complete_request(&mut conflicting);
    let proof = EquivocationProof {
        first: PEERS.build_header(&request).unwrap(),
        second: PEERS.build_header(&conflicting).unwrap(),
    };
    [
        PEERS.create_exclusion(PEERS.create_case(&request, 1).unwrap().proof),
        Evidence::Equivocation(Box::new(proof)),
    ]
}
