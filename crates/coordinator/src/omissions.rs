//! The members that the leader has told this coordinator not to select.

use std::collections::HashMap;

use frostproof_protocol::{Hash, MemberMask};

#[derive(Default)]
pub struct Omissions {
    /// By descriptor hash.
    masks: HashMap<Hash, MemberMask>,
    /// Those of earlier leaders and links. Each still applies to the retained requests of its group,
    /// until this leader dispatches there.
    previous_masks: HashMap<Hash, MemberMask>,
}

impl Omissions {
    pub fn get_mask(&self, descriptor_hash: &Hash) -> MemberMask {
        let mask = self.masks.get(descriptor_hash);
        *(mask.or(self.previous_masks.get(descriptor_hash))).unwrap_or(&MemberMask::EMPTY)
    }

    pub fn set_mask(&mut self, descriptor_hash: Hash, member_mask: MemberMask) {
        self.masks.insert(descriptor_hash, member_mask);
    }

    pub fn handle_new_leader(&mut self) {
        self.previous_masks.extend(self.masks.drain());
    }

    pub fn handle_dispatch(&mut self, descriptor_hash: &Hash) {
        self.previous_masks.remove(descriptor_hash);
    }
}
