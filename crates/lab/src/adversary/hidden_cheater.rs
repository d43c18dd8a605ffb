//! A cheater behind a silent accomplice. In each package that lists both, one sends an invalid
//! share and the other none, so no joint signature fails. Both nodes need the same entry.

use frostproof_protocol::{Name, PublicKey};
use serde::{Deserialize, Serialize};

use super::tampering::draw_scalar;
use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HiddenCheater {
    pub(super) cheater: Name,
    pub(super) accomplice: Name,
}

impl Interceptor<SignerRole> for HiddenCheater {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if let Some(round) = step.draw_round(&packet)
            && round.find_participant(&self.cheater).is_some()
            && let Some(accomplice) = round.find_participant(&self.accomplice)
        {
            if accomplice == round.commitment.identifier {
                return step.record_round_injection(round);
            }
            let share = draw_scalar(&mut step.node.rng);
            step.replace_share(&mut packet, share);
        }
        step.send(peer, packet);
    }
}
