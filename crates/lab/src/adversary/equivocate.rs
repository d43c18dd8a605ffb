//! A coordinator that signs two packages for one round, each for half of the members. The second
//! has another commitment for one member, so each half's shares are invalid against the other
//! half's package. The coordinator must be banned, and no member blamed (P6).

use std::sync::Arc;

use frostproof_coordinator::{Output, RoundInput};
use frostproof_frost::MessageSigner;
use frostproof_protocol::{
    Group, Priority, PublicKey, SigningKey,
    wire::{CoordinatorToSigner, Dispatch, SignRequest},
};
use serde::{Deserialize, Serialize};

use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Equivocate {}

impl Interceptor<CoordinatorRole> for Equivocate {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        mut output: Output,
    ) {
        if let Output::Signers(recipients, CoordinatorToSigner::Sign(request)) = &mut output
            && let Some(group) = step
                .node
                .manifest
                .get_group_by_hash(&request.descriptor_hash)
                .cloned()
            && step.draw_trigger(Some(group.get_id()))
        {
            let second_half = recipients.split_off(recipients.len() / 2);
            let mut second = request.clone();
            let is_in_first_half = |member_index: u8| {
                let member = &group.descriptor.members[usize::from(member_index)];
                recipients.contains(&member.operator_key)
            };
            // Exchanging the hiding and the binding point gives another valid commitment.
            let mut entries = second.commitments.iter_mut();
            if let Some((_, commitment)) = entries.find(|entry| is_in_first_half(entry.0)) {
                commitment.reverse();
                step.record_injection(&group, request.request_id, &request.round_id);
            }
            let second = sign_request_again(&second, group, &step.node.key);
            let message = CoordinatorToSigner::Sign(Box::new(second));
            step.send(peer, Output::Signers(second_half, message));
        }
        step.send(peer, output);
    }
}

/// Recomputes the challenge and the header signature of an altered request.
pub(super) fn sign_request_again(
    request: &SignRequest,
    group: Arc<Group>,
    key: &SigningKey,
) -> SignRequest {
    let input = RoundInput {
        group,
        dispatch: Arc::new(Dispatch {
            request_id: request.request_id,
            descriptor_hash: request.descriptor_hash,
            statement: request.statement.clone(),
            authorization: request.authorization,
            priority: Priority::Normal,
        }),
        round_id: request.round_id,
        commitments: request.commitments.clone(),
    };
    let prepared = input.prepare(&MessageSigner::new(key.as_bytes()));
    prepared
        .expect("the commitments are valid points")
        .build_sign_request()
}
