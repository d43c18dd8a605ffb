//! The members whose invalid shares this gateway has seen proven, for the count of attempts (P4).

use std::{collections::HashMap, time::Duration};

use frostproof_protocol::{Group, Hash, Manifest, MemberMask, PublicKey, wire::OBJECTION_TIMEOUT};
use frostproof_store::MemberKey;

/// Covers the wait for objections to a case and the commit of its exclusion.
const RECENT_TIME: Duration = OBJECTION_TIMEOUT.saturating_add(Duration::from_secs(1));

#[derive(Default)]
pub(crate) struct Suspects {
    /// By descriptor hash, the members that have a case. No mask is empty.
    accused_masks: HashMap<Hash, MemberMask>,
    /// By operator key, the last time that a case about that signer was opened or first sent.
    case_times: HashMap<PublicKey, Duration>,
}

impl Suspects {
    pub(crate) fn record_case(&mut self, now: Duration, manifest: &Manifest, accused: MemberKey) {
        let mask = self.accused_masks.entry(accused.descriptor_hash);
        mask.or_default().insert(accused.member);
        if let Some(group) = manifest.get_group_by_hash(&accused.descriptor_hash)
            && let Some(member) = group.descriptor.members.get(usize::from(accused.member))
        {
            self.case_times.insert(member.operator_key, now);
        }
    }

    /// Call it when the last case about `accused` is removed.
    pub(crate) fn remove_accused(&mut self, accused: MemberKey) {
        if let Some(mask) = self.accused_masks.get_mut(&accused.descriptor_hash) {
            mask.remove(accused.member);
            if mask.is_empty() {
                self.accused_masks.remove(&accused.descriptor_hash);
            }
        }
    }

    pub(crate) fn get_accused_mask(&self, group: &Group) -> MemberMask {
        (self.accused_masks.get(&group.descriptor_hash).copied()).unwrap_or_default()
    }

    /// Returns the members that have just had a case in any group.
    pub(crate) fn compute_recent_mask(&self, now: Duration, group: &Group) -> MemberMask {
        let members = group.descriptor.members.iter().enumerate();
        MemberMask::from_iter(members.filter_map(|(index, member)| {
            (now < *self.case_times.get(&member.operator_key)? + RECENT_TIME).then_some(index)
        }))
    }
}
