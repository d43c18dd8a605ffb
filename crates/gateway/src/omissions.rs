//! Tells each coordinator, ahead of a dispatch, which members it must not select: those whose
//! exclusion no checker could prove, for lack of an enrollment (P3, P4).

use std::collections::HashMap;

use frostproof_protocol::{
    Group, Hash, MemberMask, PublicKey,
    wire::{DispatchBatch, GatewayToCoordinator},
};
use frostproof_store::MemberKey;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Omissions {
    /// By descriptor hash, the members whose returned exclusions wait for an enrollment. The signers
    /// that hold such a bundle decline every package that lists its accused.
    unrecorded_masks: HashMap<Hash, MemberMask>,
    /// By coordinator and descriptor hash. A missing entry is 0.
    announced_masks: HashMap<PublicKey, HashMap<Hash, MemberMask>>,
}

impl Omissions {
    pub(crate) fn add_unrecorded_exclusion(&mut self, accused: MemberKey) {
        (self.unrecorded_masks.entry(accused.descriptor_hash))
            .or_default()
            .insert(accused.member);
    }

    /// Call this with each `Leader` message.
    pub(crate) fn reset_coordinator(&mut self, key: &PublicKey) {
        self.announced_masks.remove(key);
    }
}

impl Context {
    /// Counts nobody as enrolled while the store is unreadable.
    pub(crate) fn get_unenrolled_mask(&self, group: &Group) -> MemberMask {
        (self.reader.get_unenrolled_mask(&self.manifest, group)).unwrap_or_else(|error| {
            tracing::warn!(group = %group.get_id(), %error, "cannot read the enrollments");
            group.descriptor.get_member_mask()
        })
    }

    pub(crate) fn get_omitted_mask(&self, group: &Group) -> MemberMask {
        let unrecorded_mask = self.omissions.unrecorded_masks.get(&group.descriptor_hash);
        self.get_unenrolled_mask(group) | unrecorded_mask.copied().unwrap_or_default()
    }

    pub(crate) fn send_dispatch(&mut self, key: PublicKey, batch: DispatchBatch) {
        let descriptor_hash = batch.descriptor_hash;
        let member_mask = (self.manifest.get_group_by_hash(&descriptor_hash))
            .map_or(MemberMask::EMPTY, |group| self.get_omitted_mask(group));
        let masks = self.omissions.announced_masks.entry(key).or_default();
        if masks.get(&descriptor_hash).copied().unwrap_or_default() != member_mask {
            masks.insert(descriptor_hash, member_mask);
            let message = GatewayToCoordinator::OmitMembers {
                descriptor_hash,
                member_mask,
            };
            self.send_to_coordinator(key, message);
        }
        self.send_to_coordinator(key, GatewayToCoordinator::DispatchBatch(batch));
    }
}
