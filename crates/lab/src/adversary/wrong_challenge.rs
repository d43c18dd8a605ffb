//! A coordinator that signs a header for a package whose challenge is not that of RFC 9591. A share
//! for a chosen challenge would sign any message, and would convict its honest sender (P3, P8).

use frostproof_coordinator::Output;
use frostproof_protocol::{Canonical, PublicKey, Signed};
use serde::{Deserialize, Serialize};

use super::tampering::{draw_scalar, get_sign_request, prepare_round};
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WrongChallenge {}

impl Interceptor<CoordinatorRole> for WrongChallenge {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        mut output: Output,
    ) {
        if let Some(request) = get_sign_request(&mut output)
            && let Some(group) = step.draw_group(&request.descriptor_hash)
            && let Some(mut prepared) = prepare_round(request, &group, &step.node.key)
        {
            prepared.package.challenge = draw_scalar(&mut step.node.rng);
            prepared.header.body.package_hash = prepared.package.compute_hash();
            prepared.header = Signed::sign(prepared.header.body, &step.node.key);
            *request = prepared.build_sign_request();
            step.record_package_injection(&group, request);
        }
        step.send(peer, output);
    }
}
