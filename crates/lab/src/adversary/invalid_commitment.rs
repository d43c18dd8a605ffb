//! A signer whose commitments are not points of the prime-order subgroup. Commitments are
//! unsigned, so this proves nothing and must be routed around.

use frostproof_protocol::{
    PublicKey,
    wire::{SignerToCoordinator, WireCommitment},
};
use frostproof_signer::Outgoing;
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

/// The y coordinates of a point of order 4, of the identity, and of no point.
const INVALID_Y_COORDINATES: [u8; 3] = [0, 1, 2];

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidCommitment {}

impl Interceptor<SignerRole> for InvalidCommitment {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        let group = packet.round.as_ref().map(|round| round.group.get_id());
        let commitments = match &mut packet.message {
            Outgoing::Coordinator(SignerToCoordinator::Commitments { commitments, .. }) => {
                commitments.as_mut_slice()
            }
            Outgoing::Coordinator(SignerToCoordinator::Reply { replacement, .. }) => {
                replacement.as_mut_slice()
            }
            _ => &mut [],
        };
        if !commitments.is_empty() && step.draw_trigger(group) {
            for commitment in commitments {
                corrupt_commitment(commitment, &mut step.node.rng);
            }
            if let Some(round) = &packet.round {
                step.record_round_injection(round);
            }
        }
        step.send(peer, packet);
    }
}

fn corrupt_commitment(commitment: &mut WireCommitment, rng: &mut impl Rng) {
    let point = &mut commitment[rng.random_range(0..2)];
    *point = [0; 32];
    point[0] = *INVALID_Y_COORDINATES
        .choose(rng)
        .expect("the array is not empty");
}
