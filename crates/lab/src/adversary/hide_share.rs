//! A coordinator that reports no invalid share. It protects a cheater in its own rounds only.

use frostproof_coordinator::Output;
use frostproof_protocol::{PublicKey, wire::CoordinatorToGateway};
use serde::{Deserialize, Serialize};

use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HideShare {}

impl Interceptor<CoordinatorRole> for HideShare {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        output: Output,
    ) {
        if let Output::Gateway(_, CoordinatorToGateway::Transcript(transcript)) = &output
            && let package = &transcript.package
            && let Some(group) = step.draw_group(&package.descriptor_hash)
        {
            return step.record_injection(&group, package.request_id, &package.round_id);
        }
        step.send(peer, output);
    }
}
