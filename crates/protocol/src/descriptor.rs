//! Who belongs to a group, and each organization's acceptance of that.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Canonical, Hash, Identifier, MemberMask, Name, Point, PublicKey};

pub const MAX_MEMBER_COUNT: usize = 64;

/// An index into [`GroupDescriptor::members`].
pub type MemberIndex = u8;

/// The immutable public description of a group, referenced by hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupDescriptor {
    pub deployment_id: Name,
    pub group_id: Name,
    pub threshold: u8,
    pub group_key: PublicKey,
    /// Sorted by [`Identifier::get_sort_key`].
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub identifier: Identifier,
    pub organization: Arc<str>,
    pub operator_key: PublicKey,
    pub verifying_share: Point,
}

impl Canonical for GroupDescriptor {
    const DOMAIN_TAG: &'static str = "frostproof/v1/group-descriptor";
}

impl GroupDescriptor {
    /// Returns f = n - t.
    pub fn get_fault_tolerance(&self) -> usize {
        self.members
            .len()
            .saturating_sub(usize::from(self.threshold))
    }

    /// Returns f + 1, the number of accusations that an exclusion needs.
    pub fn get_required_accuser_count(&self) -> usize {
        self.get_fault_tolerance() + 1
    }

    /// Returns max(t, 2f + 1). So many enrolled members can sign, and f + 1 of them are honest accusers.
    pub fn get_required_enrollment_count(&self) -> usize {
        usize::from(self.threshold).max(2 * self.get_fault_tolerance() + 1)
    }

    /// Returns the mask of all members.
    pub fn get_member_mask(&self) -> MemberMask {
        MemberMask::from_bits(!u64::MAX.unbounded_shl(self.members.len() as u32))
    }

    pub fn find_member(&self, identifier: &Identifier) -> Option<(MemberIndex, &Member)> {
        self.iter_members()
            .find(|(_, member)| member.identifier == *identifier)
    }

    pub fn find_operator(&self, operator_key: &PublicKey) -> Option<(MemberIndex, &Member)> {
        self.iter_members()
            .find(|(_, member)| member.operator_key == *operator_key)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (MemberIndex, &Member)> {
        (0..=MemberIndex::MAX).zip(&self.members)
    }
}

/// An organization's statement, under its operator key, that it accepts these descriptors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrollment {
    pub organization: String,
    pub operator_key: PublicKey,
    pub descriptor_hashes: Vec<Hash>,
}

impl Canonical for Enrollment {
    const DOMAIN_TAG: &'static str = "frostproof/v1/enrollment";
}
