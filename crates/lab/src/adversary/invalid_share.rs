//! A signer that signs an envelope around a wrong share: the one excludable offence (B1).

use frostproof_protocol::{PublicKey, ScalarBytes};
use serde::{Deserialize, Serialize};

use super::tampering::draw_scalar;
use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidShare {
    /// Sends bytes above the group order.
    #[serde(default)]
    undecodable: bool,
}

impl Interceptor<SignerRole> for InvalidShare {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if step.draw_round(&packet).is_some() {
            let share = match self.undecodable {
                true => ScalarBytes([0xff; 32]),
                false => draw_scalar(&mut step.node.rng),
            };
            step.replace_share(&mut packet, share);
        }
        step.send(peer, packet);
    }
}
