//! A signer that tries to get an honest coordinator banned (B4). With each share it reports a second
//! header for that round, a header for the next round before the real one exists, and a proof.

use frostproof_protocol::{EquivocationProof, Hash, PublicKey, Signed, wire::SignerToGateway};
use frostproof_signer::Incoming;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::leader::Leader;
use crate::hooks::{Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForgedHeader {
    #[serde(skip)]
    leader: Leader,
}

impl Interceptor<SignerRole> for ForgedHeader {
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
        packet: SignerPacket,
    ) {
        if let Some(leader) = self.leader.get_key()
            && let Some(round) = step.draw_round(&packet)
        {
            let first = round.header;
            let mut second = first;
            second.body.package_hash = Hash(step.node.rng.random());
            let mut next = second.body;
            next.round_id.counter = next.round_id.counter.wrapping_add(1);
            let headers = vec![Signed::sign(next, &step.node.key), second, first];
            step.send_to_gateway(leader, SignerToGateway::Headers(headers));
            let proof = Box::new(EquivocationProof { first, second });
            step.send_to_gateway(leader, SignerToGateway::Equivocation(proof));
            step.record_round_injection(round);
        }
        step.send(peer, packet);
    }
}
