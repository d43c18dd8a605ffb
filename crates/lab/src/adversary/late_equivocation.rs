//! A coordinator that reports a cheater and, once it is excluded, issues a second package for that
//! round. The coordinator must be banned, and the exclusion must stand (B5).

use frostproof_coordinator::{Input, Output};
use frostproof_protocol::{
    PublicKey, RequestId,
    wire::{CoordinatorToGateway, CoordinatorToSigner, GatewayToCoordinator},
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::tampering::{RecentRounds, sign_request_again};
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LateEquivocation {
    #[serde(skip)]
    rounds: RecentRounds,
    #[serde(skip)]
    reported_rounds: RecentRounds,
    /// Only the gateway knows which report became the case.
    #[serde(skip)]
    case_rounds: RecentRounds,
}

impl Interceptor<CoordinatorRole> for LateEquivocation {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        match input {
            Input::Gateway(_, GatewayToCoordinator::CaseOpened { request_id, .. }) => {
                if let Some(request) = self.reported_rounds.find_request(request_id) {
                    self.case_rounds.add_round(request.clone());
                }
            }
            Input::Gateway(
                _,
                GatewayToCoordinator::Excluded {
                    descriptor_hash, ..
                },
            ) => {
                let rounds = &self.case_rounds;
                if let Some(request) = rounds.find_newest(|r| r.descriptor_hash == descriptor_hash)
                    && let Some(group) = step.draw_group(&descriptor_hash)
                {
                    step.record_package_injection(&group, request);
                    let mut second = Box::new(request.clone());
                    second.request_id = RequestId(step.node.rng.random());
                    sign_request_again(&mut second, &group, &step.node.key);
                    let members = &group.descriptor.members;
                    let recipients = (second.commitments.iter())
                        .map(|(index, _)| members[usize::from(*index)].operator_key)
                        .collect();
                    let message = CoordinatorToSigner::Sign(second);
                    step.send(peer, Output::Signers(recipients, message));
                }
            }
            _ => {}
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
        if let Output::Gateway(_, CoordinatorToGateway::Transcript(transcript)) = &output
            && let Some(request) = self.rounds.find_round(transcript.package.round_id.counter)
        {
            self.reported_rounds.add_round(request.clone());
        }
        step.send(peer, output);
    }
}
