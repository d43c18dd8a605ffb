//! A signer that tries to supply all the accusations of a real case: its own repeated, one in the
//! name of each other member, one for another group, and copies from the last bundle that it saw.
//! Only the first may count (P4).

use frostproof_protocol::{
    Accusation, Canonical, Case, Evidence, Group, PublicKey, Signed,
    wire::{CaseAnswer, GatewayToSigner, SignerToGateway},
};
use frostproof_signer::Incoming;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::hooks::{Interceptor, SignerRole, Step};

/// Within the gateway's budget for failed submissions, so that the valid accusation still counts.
const VERIFIED_ACCUSATION_COUNT: usize = 6;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccusationFlood {
    /// How often each accusation is sent.
    #[serde(default = "get_default_repeat_count")]
    repeat_count: u8,
    #[serde(skip)]
    copied_accusations: Vec<Signed<Accusation>>,
}

fn get_default_repeat_count() -> u8 {
    8
}

impl Interceptor<SignerRole> for AccusationFlood {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        message: Incoming,
    ) {
        match &message {
            Incoming::Gateway(GatewayToSigner::Evidence(Evidence::Exclusion(bundle))) => {
                self.copied_accusations.clone_from(&bundle.accusations);
            }
            Incoming::Gateway(GatewayToSigner::Case(case)) => {
                if let Some(group) = step.draw_group(&case.proof.package.descriptor_hash) {
                    self.send_accusations(step, peer, &group, case);
                }
            }
            _ => {}
        }
        step.deliver(peer, message);
    }
}

impl AccusationFlood {
    fn send_accusations(
        &self,
        step: &mut Step<SignerRole>,
        gateway: PublicKey,
        group: &Group,
        case: &Case,
    ) {
        let Some(accuser) = step.find_own_identifier(group) else {
            return;
        };
        let case_id = case.proof.compute_hash();
        let own = Accusation {
            descriptor_hash: group.descriptor_hash,
            accused: case.proof.envelope.body.identifier,
            accuser,
            proof_hash: case_id,
        };
        let groups = step.node.manifest.get_groups().values();
        let foreign = (groups.map(|other| other.descriptor_hash))
            .find(|hash| *hash != group.descriptor_hash)
            .map(|descriptor_hash| Accusation {
                descriptor_hash,
                ..own
            });
        let impersonated = (group.descriptor.members.iter())
            .filter(|member| member.identifier != accuser)
            .map(|member| Accusation {
                accuser: member.identifier,
                ..own
            });
        let invalid: Vec<_> = (foreign.into_iter().chain(impersonated))
            .map(|body| Signed::sign(body, &step.node.key))
            .chain(self.copied_accusations.iter().copied())
            .collect();
        // The gateway verifies nothing from a sender after its valid accusation, so some go first.
        let sample = invalid.sample(&mut step.node.rng, VERIFIED_ACCUSATION_COUNT);
        let valid = Signed::sign(own, &step.node.key);
        // The first repetition must arrive before the flood exhausts the sender's budget.
        let accusations: Vec<_> = sample.chain([&valid, &valid]).collect();
        let repeated = (0..self.repeat_count).flat_map(|_| invalid.iter().chain([&valid]));
        for accusation in accusations.into_iter().chain(repeated) {
            let answer = CaseAnswer::Accuse(Box::new(*accusation));
            step.send_to_gateway(gateway, SignerToGateway::CaseAnswer { case_id, answer });
        }
        let package = &case.proof.package;
        step.record_injection(group, package.request_id, &package.round_id);
    }
}
