//! A coordinator that signs two packages for one round, each for half of the members. The second
//! has another commitment for one member, so each half's shares are invalid against the other
//! half's package. The coordinator must be banned, and no member blamed (P6).

use std::collections::BTreeSet;

use frostproof_coordinator::Output;
use frostproof_protocol::{Hash, PublicKey, wire::CoordinatorToSigner};
use serde::{Deserialize, Serialize};

use super::tampering::sign_request_again;
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Equivocate {
    /// Later rounds of this process are honest. The default is no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    round_count: Option<u32>,
    /// Lets each request's retry succeed, so that retries do not keep new groups waiting.
    #[serde(default)]
    once_per_group: bool,
    #[serde(skip)]
    equivocated_groups: BTreeSet<Hash>,
}

impl Interceptor<CoordinatorRole> for Equivocate {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        mut output: Output,
    ) {
        if let Output::Signers(recipients, CoordinatorToSigner::Sign(request)) = &mut output
            && self.round_count != Some(0)
            && let Some(group) = step.draw_group(&request.descriptor_hash)
            && (!self.once_per_group || self.equivocated_groups.insert(group.descriptor_hash))
        {
            self.round_count = self.round_count.map(|count| count - 1);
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
                step.record_package_injection(&group, request);
            }
            sign_request_again(&mut second, &group, &step.node.key);
            let message = CoordinatorToSigner::Sign(second);
            step.send(peer, Output::Signers(second_half, message));
        }
        step.send(peer, output);
    }
}
