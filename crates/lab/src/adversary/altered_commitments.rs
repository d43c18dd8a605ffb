//! A coordinator that sends a defective commitment list, under a matching header wherever one can
//! be computed. Members must decline without a panic, and never use a nonce twice (P5).

use std::collections::BTreeMap;

use frostproof_coordinator::Output;
use frostproof_protocol::{
    Group, MemberIndex, PublicKey,
    wire::{SignRequest, WireCommitment},
};
use serde::{Deserialize, Serialize};

use super::tampering::{get_sign_request, sign_request_again};
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AlteredCommitments {
    #[serde(default)]
    defect: Defect,
    /// By operator key, from the last unaltered round that listed the signer.
    #[serde(skip)]
    used_commitments: BTreeMap<PublicKey, WireCommitment>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Defect {
    /// One recipient has no entry.
    Missing,
    /// One recipient's entry is a commitment that it never made.
    #[default]
    Replaced,
    /// Entries are commitments that their signers have already used.
    Replayed,
    Repeated,
    Unsorted,
    /// There are t + 1 entries.
    Surplus,
}

impl Interceptor<CoordinatorRole> for AlteredCommitments {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        mut output: Output,
    ) {
        if let Some(request) = get_sign_request(&mut output)
            && let Some(group) = step
                .node
                .manifest
                .get_group_by_hash(&request.descriptor_hash)
                .cloned()
        {
            let original = request.commitments.clone();
            if step.draw_trigger(Some(group.get_id())) {
                self.alter_list(request, &group);
            }
            if request.commitments != original {
                sign_request_again(request, &group, &step.node.key);
                step.record_package_injection(&group, request);
            } else {
                let entries = original.into_iter();
                (self.used_commitments).extend(
                    entries
                        .map(|(index, commitment)| (get_operator_key(&group, index), commitment)),
                );
            }
        }
        step.send(peer, output);
    }
}

impl AlteredCommitments {
    fn alter_list(&self, request: &mut SignRequest, group: &Group) {
        let list = &mut request.commitments;
        let mut first = list[0];
        match self.defect {
            Defect::Missing => list.truncate(list.len().max(2) - 1),
            // Exchanging the hiding and the binding point gives another valid commitment.
            Defect::Replaced => list[0].1.reverse(),
            Defect::Replayed => {
                for (index, commitment) in list {
                    let used = self.used_commitments.get(&get_operator_key(group, *index));
                    *commitment = *used.unwrap_or(commitment);
                }
            }
            Defect::Repeated => list.iter_mut().take(2).for_each(|entry| *entry = first),
            Defect::Unsorted => list.reverse(),
            Defect::Surplus => {
                first.1.reverse();
                let mut indices = group.descriptor.iter_members().map(|(index, _)| index);
                let absent = indices.find(|index| list.iter().all(|entry| entry.0 != *index));
                list.extend(absent.map(|index| (index, first.1)));
                list.sort_unstable();
            }
        }
    }
}

fn get_operator_key(group: &Group, index: MemberIndex) -> PublicKey {
    group.descriptor.members[usize::from(index)].operator_key
}
