//! A coordinator that returns a signature with one bit changed (P1).

use frostproof_coordinator::Output;
use frostproof_protocol::{PublicKey, wire::CoordinatorToGateway};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::tampering::RecentRounds;
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidSignature {
    #[serde(skip)]
    rounds: RecentRounds,
}

impl Interceptor<CoordinatorRole> for InvalidSignature {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        mut output: Output,
    ) {
        self.rounds.record_output(&output);
        if let Output::Gateway(
            _,
            CoordinatorToGateway::Signed {
                request_id,
                signature,
                ..
            },
        ) = &mut output
            && let Some(request) = self.rounds.find_request(*request_id)
            && let Some(group) = step.draw_group(&request.descriptor_hash)
        {
            let bit_index = step.node.rng.random_range(0..512);
            signature.0[bit_index / 8] ^= 1 << (bit_index % 8);
            step.record_package_injection(&group, request);
        }
        step.send(peer, output);
    }
}
