//! Colluders that spoil as many attempts as they can, by revealing one of them in each. Only the
//! first of `colluders` that the package lists sends an invalid share.

use frostproof_protocol::{Name, PublicKey};
use serde::{Deserialize, Serialize};

use super::tampering::draw_scalar;
use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SequentialColluder {
    /// The same list for each colluder, itself included.
    pub(super) colluders: Vec<Name>,
}

impl Interceptor<SignerRole> for SequentialColluder {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if let Some(round) = step.draw_round(&packet)
            && (self.colluders.iter()).find_map(|name| round.find_participant(name))
                == Some(round.commitment.identifier)
        {
            let share = draw_scalar(&mut step.node.rng);
            step.replace_share(&mut packet, share);
        }
        step.send(peer, packet);
    }
}
