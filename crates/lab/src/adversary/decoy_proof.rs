//! A cheater that reports itself first, with a proof that cannot lead to an exclusion, so that the
//! real proof might be dropped as a duplicate. The decoy has a package that no coordinator signed,
//! or is a round of an accomplice that equivocates.

use frostproof_protocol::{Canonical, Name, PublicKey, RequestId, Signed, Transcript};
use frostproof_signer::Incoming;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{leader::Leader, tampering::draw_scalar};
use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DecoyProof {
    /// A coordinator whose rounds are reported unaltered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) accomplice: Option<Name>,
    #[serde(skip)]
    leader: Leader,
}

impl Interceptor<SignerRole> for DecoyProof {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        message: Incoming,
    ) {
        self.leader.observe_message(peer, &message);
        step.deliver(peer, message);
    }

    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if step.draw_round(&packet).is_none() {
            return step.send(peer, packet);
        }
        let share = draw_scalar(&mut step.node.rng);
        step.replace_share(&mut packet, share);
        if let Some((envelope, round)) = packet.get_share_mut()
            && let Some(leader) = self.leader.get_key()
        {
            let (mut header, mut package) = (round.header, round.package.clone());
            let mut body = envelope.body;
            let coordinator = step.node.manifest.get_peer(&peer).map(|peer| &peer.name);
            if coordinator != self.accomplice.as_ref() {
                package.request_id = RequestId(step.node.rng.random());
                body.package_hash = package.compute_hash();
                header.body.package_hash = body.package_hash;
            }
            let envelopes = vec![Signed::sign(body, &step.node.key)];
            step.send_transcript(
                leader,
                Transcript {
                    header,
                    package,
                    envelopes,
                },
            );
        }
        step.send(peer, packet);
    }
}
