//! Two signers whose invalid shares sum to the right value. The signature is valid, so neither is
//! noticed unless the round stalls.

use curve25519_dalek::Scalar;
use frostproof_protocol::{Name, PublicKey, ScalarBytes};
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancellingShare {
    /// Needs an entry that names this node in turn.
    pub(super) partner: Name,
}

impl Interceptor<SignerRole> for CancellingShare {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if let Some(round) = step.draw_round(&packet)
            && let Some(partner) = round.find_participant(&self.partner)
            && let Some((envelope, _)) = packet.get_share_mut()
        {
            let body = envelope.body;
            let offset = Scalar::from_bytes_mod_order(body.package_hash.0);
            let offset = if body.identifier < partner {
                offset
            } else {
                -offset
            };
            let share = Scalar::from_bytes_mod_order(body.share.0) + offset;
            step.replace_share(&mut packet, ScalarBytes(share.to_bytes()));
        }
        step.send(peer, packet);
    }
}
