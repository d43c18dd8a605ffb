//! A coordinator that gives a member outside a round's package a second package under the same id,
//! with another set or of another group. No exclusion waits for that member, so it must decline (P6).

use std::collections::BTreeMap;

use frostproof_coordinator::{Input, Output};
use frostproof_protocol::{
    Group, PublicKey,
    wire::{CoordinatorToSigner, SignRequest, SignerToCoordinator, WireCommitment},
};
use serde::{Deserialize, Serialize};

use super::tampering::{RecentRounds, sign_request_again};
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReuseRoundId {
    /// The second package is of the last other group that this coordinator served.
    #[serde(default)]
    other_group: bool,
    #[serde(skip)]
    rounds: RecentRounds,
    /// By operator key, the newest commitment that no package has used.
    #[serde(skip)]
    commitments: BTreeMap<PublicKey, WireCommitment>,
}

impl Interceptor<CoordinatorRole> for ReuseRoundId {
    fn intercept_incoming(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        input: Input,
    ) {
        let commitment = match &input {
            Input::Signer(_, SignerToCoordinator::Commitments { commitments, .. }) => {
                commitments.last().copied()
            }
            Input::Signer(_, SignerToCoordinator::Reply { replacement, .. }) => *replacement,
            _ => None,
        };
        (self.commitments).extend(commitment.map(|commitment| (peer, commitment)));
        step.deliver(peer, input);
    }

    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        output: Output,
    ) {
        self.rounds.record_output(&output);
        if let Output::Signers(recipients, CoordinatorToSigner::Sign(request)) = &output {
            let is_listed = |commitment: &WireCommitment| {
                (request.commitments.iter()).any(|entry| entry.1 == *commitment)
            };
            (self.commitments).retain(|_, commitment| !is_listed(commitment));
            let template = self.rounds.find_newest(|other| {
                (other.descriptor_hash != request.descriptor_hash) == self.other_group
            });
            if let Some(mut second) = template.cloned().map(Box::new)
                && let Some(group) = step.draw_group(&second.descriptor_hash)
                && let Some(bystander) = self.add_bystander(&mut second, &group, recipients)
            {
                second.round_id = request.round_id;
                sign_request_again(&mut second, &group, &step.node.key);
                step.record_package_injection(&group, &second);
                let message = CoordinatorToSigner::Sign(second);
                step.send(peer, Output::Signers(vec![bystander], message));
            }
        }
        step.send(peer, output);
    }
}

impl ReuseRoundId {
    /// Lists a member that is not among `recipients` in `request`, and returns its key.
    fn add_bystander(
        &mut self,
        request: &mut SignRequest,
        group: &Group,
        recipients: &[PublicKey],
    ) -> Option<PublicKey> {
        let (index, key, commitment) = (group.descriptor.iter_members())
            .map(|(index, member)| (index, member.operator_key))
            .filter(|(_, key)| !recipients.contains(key))
            .find_map(|(index, key)| Some((index, key, self.commitments.remove(&key)?)))?;
        let list = &mut request.commitments;
        let list_index = list.iter().position(|entry| entry.0 == index).unwrap_or(0);
        list[list_index] = (index, commitment);
        list.sort_unstable();
        Some(key)
    }
}
