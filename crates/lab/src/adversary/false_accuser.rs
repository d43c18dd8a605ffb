//! A signer that tries to frame a member. With each share of its own it submits a transcript with
//! a forged envelope of the victim and accuses the victim of it. It also accuses the victim in
//! every real case. Its own shares are valid.

use frostproof_protocol::{
    Accusation, Canonical, Group, Hash, Identifier, InvalidShareProof, Name, PublicKey,
    ShareEnvelope, Signed, Transcript, get_public_key,
    wire::{CaseAnswer, GatewayToSigner, SignerToGateway},
};
use frostproof_signer::Incoming;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::{leader::Leader, tampering::draw_scalar};
use crate::hooks::{EnvelopeRound, Interceptor, SignerPacket, SignerRole, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseAccuser {
    /// The default is another member of the group, drawn anew each time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub victim: Option<Name>,
    #[serde(skip)]
    leader: Leader,
}

impl Interceptor<SignerRole> for FalseAccuser {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        message: Incoming,
    ) {
        self.leader.observe_message(peer, &message);
        let manifest = step.node.manifest.clone();
        if let Incoming::Gateway(GatewayToSigner::Case(case)) = &message
            && let Some(group) = manifest.get_group_by_hash(&case.proof.package.descriptor_hash)
            && let Some(victim) = self.draw_victim(step, group)
            && victim != case.proof.envelope.body.identifier
        {
            send_accusation(step, peer, group, victim, case.proof.compute_hash());
        }
        step.deliver(peer, message);
    }

    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        packet: SignerPacket,
    ) {
        if let (Some(round), Some(leader)) = (&packet.round, self.leader.get_key())
            && let Some(victim) = self.draw_victim(step, &round.group)
        {
            frame_victim(step, leader, round, victim);
        }
        step.send(peer, packet);
    }
}

impl FalseAccuser {
    /// Returns `None` if the behavior is not triggered or the victim is not in `group`.
    fn draw_victim(&self, step: &mut Step<SignerRole>, group: &Group) -> Option<Identifier> {
        if !step.draw_trigger(Some(group.get_id())) {
            return None;
        }
        let own_key = get_public_key(&step.node.key);
        let members = group.descriptor.members.iter().zip(&group.member_names);
        let candidates = members.filter(|(member, name)| match &self.victim {
            Some(victim) => victim == *name,
            None => member.operator_key != own_key,
        });
        Some(candidates.choose(&mut step.node.rng)?.0.identifier)
    }
}

fn frame_victim(
    step: &mut Step<SignerRole>,
    leader: PublicKey,
    round: &EnvelopeRound,
    victim: Identifier,
) {
    let body = ShareEnvelope {
        package_hash: round.header.body.package_hash,
        identifier: victim,
        share: draw_scalar(&mut step.node.rng),
    };
    let proof = InvalidShareProof {
        package: round.package.clone(),
        envelope: Signed::sign(body, &step.node.key),
    };
    let proof_hash = proof.compute_hash();
    let transcript = Transcript {
        header: round.header,
        package: proof.package,
        envelopes: vec![proof.envelope],
    };
    step.record_round_injection(round);
    step.send_transcript(leader, transcript);
    send_accusation(step, leader, &round.group, victim, proof_hash);
}

fn send_accusation(
    step: &mut Step<SignerRole>,
    gateway: PublicKey,
    group: &Group,
    victim: Identifier,
    proof_hash: Hash,
) {
    let Some(accuser) = step.find_own_identifier(group) else {
        return;
    };
    let accusation = Accusation {
        descriptor_hash: group.descriptor_hash,
        accused: victim,
        accuser,
        proof_hash,
    };
    let message = SignerToGateway::CaseAnswer {
        case_id: proof_hash,
        answer: CaseAnswer::Accuse(Box::new(Signed::sign(accusation, &step.node.key))),
    };
    step.send_to_gateway(gateway, message);
}
