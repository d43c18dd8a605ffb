//! A coordinator that reports every share as invalid. Listed before `equivocate`, it reports the
//! shares of the second package against the first, where they do fail the share equation (P6).

use frostproof_coordinator::{Input, Output};
use frostproof_protocol::{
    PublicKey, Transcript,
    wire::{CoordinatorToGateway, GatewayToCoordinator, RoundOutcome, SignerToCoordinator},
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::tampering::{RecentRounds, prepare_round};
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseFailureReport {
    #[serde(skip)]
    leader: Option<PublicKey>,
    #[serde(skip)]
    rounds: RecentRounds,
}

impl Interceptor<CoordinatorRole> for FalseFailureReport {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        if let Input::Gateway(_, GatewayToCoordinator::Leader { .. }) = input {
            self.leader = Some(peer);
        }
        if let Input::Signer(
            _,
            SignerToCoordinator::Reply {
                round_counter,
                outcome,
                ..
            },
        ) = &input
            && let RoundOutcome::Share(mut envelope) = *outcome
            && let Some(leader) = self.leader
            && let Some(request) = self.rounds.find_round(*round_counter)
            && let Some(group) = step.draw_group(&request.descriptor_hash)
            && let Some(prepared) = prepare_round(request, &group, &step.node.key)
        {
            // Either the package hash matches or the operator signature verifies.
            if step.node.rng.random() {
                envelope.body.package_hash = prepared.header.body.package_hash;
            }
            let transcript = CoordinatorToGateway::Transcript(Box::new(Transcript {
                header: prepared.header,
                package: prepared.package,
                envelopes: vec![envelope],
            }));
            step.send(leader, Output::Gateway(leader, transcript));
            step.record_package_injection(&group, request);
        }
        step.deliver(peer, input);
    }

    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        output: Output,
    ) {
        self.rounds.record_output(&output);
        step.send(peer, output);
    }
}
