//! A signer that answers at once and never with a share. A decline is no misconduct (S1).

use frostproof_protocol::{
    PublicKey,
    wire::{DeclineReason, RoundOutcome, SignerToCoordinator},
};
use frostproof_signer::Outgoing;
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decline {}

impl Interceptor<SignerRole> for Decline {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if let Some(round) = step.draw_round(&packet) {
            step.record_round_injection(round);
            packet.round = None;
            if let Outgoing::Coordinator(SignerToCoordinator::Reply { outcome, .. }) =
                &mut packet.message
            {
                *outcome = RoundOutcome::Decline(DeclineReason::RateLimited);
            }
        }
        step.send(peer, packet);
    }
}
