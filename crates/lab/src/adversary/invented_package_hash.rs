//! A signer that signs its share for a package that nobody issued, as if the coordinator had
//! equivocated. The envelope must count as silence (B4).

use frostproof_protocol::{Hash, PublicKey, Signed};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InventedPackageHash {}

impl Interceptor<SignerRole> for InventedPackageHash {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if step.draw_round(&packet).is_some()
            && let Some((envelope, round)) = packet.get_share_mut()
        {
            envelope.body.package_hash = Hash(step.node.rng.random());
            *envelope = Signed::sign(envelope.body, &step.node.key);
            round.injected_invalid = false;
            step.record_round_injection(round);
        }
        step.send(peer, packet);
    }
}
