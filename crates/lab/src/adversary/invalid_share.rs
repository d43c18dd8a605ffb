//! A signer that signs an envelope around a wrong share: the one excludable offence (B1).

use frostproof_protocol::{PublicKey, ScalarBytes, Signed};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidShare {}

impl Interceptor<SignerRole> for InvalidShare {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if let Some((envelope, round)) = packet.get_share_mut()
            && step.draw_trigger(Some(round.group.get_id()))
        {
            envelope.body.share = draw_scalar(&mut step.node.rng);
            *envelope = Signed::sign(envelope.body, &step.node.key);
            round.injected_invalid = true;
            step.record_injection(
                &round.group,
                round.package.request_id,
                &round.package.round_id,
            );
        }
        step.send(peer, packet);
    }
}

/// Returns a scalar below 2^252, which always decodes.
pub(super) fn draw_scalar(rng: &mut impl Rng) -> ScalarBytes {
    let mut bytes: [u8; 32] = rng.random();
    bytes[31] &= 0x0f;
    ScalarBytes(bytes)
}
