//! A signer that sends a wrong share under an invalid operator signature. It spoils attempts and
//! leaves no proof, so it must be routed around at a bounded cost.

use frostproof_protocol::PublicKey;
use serde::{Deserialize, Serialize};

use super::tampering::draw_scalar;
use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForgedEnvelope {}

impl Interceptor<SignerRole> for ForgedEnvelope {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if step.draw_round(&packet).is_some()
            && let Some((envelope, round)) = packet.get_share_mut()
        {
            envelope.body.share = draw_scalar(&mut step.node.rng);
            round.injected_invalid = false;
            step.record_round_injection(round);
        }
        step.send(peer, packet);
    }
}
