//! Finds the members that cannot have signed another package of a case's round (P6). An exclusion
//! does not wait for their answers.

use std::{collections::HashMap, time::Duration};

use frostproof_protocol::{
    CommitmentPackage, Group, MemberMask, PublicKey, wire::OBJECTION_TIMEOUT,
};
use frostproof_transport::LinkVersion;

use crate::context::Context;

const NEVER: Duration = Duration::MAX;

#[derive(Default)]
pub(crate) struct Bystanders {
    /// For each peer, the time from which its links show that it checks a round's binding. A signer
    /// that restarts with release 0.3.0 signs nothing until it has reached a leader.
    binding_times: HashMap<PublicKey, Duration>,
}

impl Bystanders {
    pub(crate) fn record_link(&mut self, now: Duration, peer: PublicKey, version: LinkVersion) {
        let binding_time = self.binding_times.entry(peer).or_insert(Duration::ZERO);
        *binding_time = match version {
            LinkVersion::V3 => NEVER,
            // A signer that has just been upgraded may still hold a package that it did not check.
            LinkVersion::V4 | LinkVersion::V5 => (*binding_time).min(now + OBJECTION_TIMEOUT),
        };
    }

    /// For a link that ends before the term: the peer may come back with another release, and
    /// reach only another leader.
    pub(crate) fn remove_peer(&mut self, peer: &PublicKey) {
        if self.binding_times.get(peer) != Some(&NEVER) {
            self.binding_times.remove(peer);
        }
    }

    /// Returns whether each member of `member_mask` declines all packages of the round of `package`.
    pub(super) fn contains_members(
        &self,
        context: &Context,
        group: &Group,
        package: &CommitmentPackage,
        member_mask: MemberMask,
    ) -> bool {
        let (round_id, descriptor) = (&package.round_id, &group.descriptor);
        let package_mask: MemberMask = (package.commitments.iter())
            .filter_map(|entry| descriptor.find_member(&entry.identifier))
            .map(|(index, _)| index)
            .collect();
        (member_mask & package_mask).is_empty()
            && round_id.get_bound_mask(group) == Some(package_mask)
            && descriptor.iter_members().all(|(index, member)| {
                !member_mask.contains(index) || (self.binding_times.get(&member.operator_key)).is_some_and(|time| *time <= context.now.monotonic)
            })
            // The more members the groups have, the likelier it is that one id fits two of them.
            && (context.manifest.get_groups().values()).all(|other| {
                other.descriptor_hash == group.descriptor_hash
                    || round_id.get_bound_mask(other).is_none()
            })
    }
}
