//! A signer that protects cheaters by never looking at a case.

use frostproof_protocol::{PublicKey, wire::GatewayToSigner};
use frostproof_signer::Incoming;
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IgnoreCase {}

impl Interceptor<SignerRole> for IgnoreCase {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        message: Incoming,
    ) {
        if let Incoming::Gateway(GatewayToSigner::Case(case)) = &message
            && let package = &case.proof.package
            && let Some(group) = step.draw_group(&package.descriptor_hash)
        {
            return step.record_injection(&group, package.request_id, &package.round_id);
        }
        step.deliver(peer, message);
    }
}
