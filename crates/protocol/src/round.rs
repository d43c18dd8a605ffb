//! The objects of one FROST round.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BootId, Canonical, Group, Hash, Identifier, MemberMask, Point, PublicKey, RequestId,
    ScalarBytes, json::base64_bytes,
};

/// Unique for each attempt. `boot_id` keeps a restarted coordinator from convicting itself.
///
/// From [`Self::MIN_BOUND_COUNTER`] on, a round is *bound*: the second half of `boot_id` encodes its
/// group and its members, and a signer declines a package that has others. So only these members
/// can hold a second package of the round (P6).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RoundId {
    pub coordinator_key: PublicKey,
    pub boot_id: BootId,
    pub counter: u64,
}

impl RoundId {
    /// JSON tools that use floats would change a larger counter in a bundle.
    pub const MAX_COUNTER: u64 = (1 << 53) - 1;
    /// A coordinator counts from here, and one of release 0.3.0 from 0.
    pub const MIN_BOUND_COUNTER: u64 = 1 << 52;

    /// Keeps the first half of `boot_id`, and replaces the second.
    pub fn bind_members(mut self, group: &Group, member_mask: MemberMask) -> Self {
        assert!(self.is_bound(), "counter {} is not bound", self.counter);
        let binding = member_mask.to_bits() ^ get_group_tag(group);
        self.boot_id.0[8..].copy_from_slice(&binding.to_le_bytes());
        self
    }

    /// Returns the mask of the only t members of `group` for which a signer accepts this id. Returns
    /// `None` if the round is not bound, or not to this group.
    pub fn get_bound_mask(&self, group: &Group) -> Option<MemberMask> {
        let binding = u64::from_le_bytes(*self.boot_id.0.last_chunk()?);
        let mask = MemberMask::from_bits(binding ^ get_group_tag(group));
        (self.is_bound()
            && (mask & !group.descriptor.get_member_mask()).is_empty()
            && mask.len() == usize::from(group.entry.threshold))
        .then_some(mask)
    }

    /// Returns whether a package of this round may list the members of `member_mask`.
    pub fn allows_members(&self, group: &Group, member_mask: MemberMask) -> bool {
        !self.is_bound() || self.get_bound_mask(group) == Some(member_mask)
    }

    fn is_bound(&self) -> bool {
        self.counter >= Self::MIN_BOUND_COUNTER
    }
}

/// The encoding is no hash, so two sets of one group never share it, however large the group is.
fn get_group_tag(group: &Group) -> u64 {
    u64::from_le_bytes(*(group.descriptor_hash.0.first_chunk()).expect("a hash has 32 bytes"))
}

/// One entry of an RFC 9591 commitment list.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct PackageCommitment {
    pub identifier: Identifier,
    pub hiding: Point,
    pub binding: Point,
}

/// Everything that determines the valid shares of a round, referenced by hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitmentPackage {
    pub descriptor_hash: Hash,
    pub round_id: RoundId,
    pub request_id: RequestId,
    #[serde(with = "base64_bytes")]
    pub message: Bytes,
    pub commitments: Vec<PackageCommitment>,
    pub challenge: ScalarBytes,
}

impl Canonical for CommitmentPackage {
    const DOMAIN_TAG: &'static str = "frostproof/v1/commitment-package";
}

/// Signed by the coordinator that `round_id` names.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RoundHeader {
    pub round_id: RoundId,
    pub package_hash: Hash,
}

impl Canonical for RoundHeader {
    const DOMAIN_TAG: &'static str = "frostproof/v1/round-header";
}

/// Signed by the member's operator key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ShareEnvelope {
    pub package_hash: Hash,
    pub identifier: Identifier,
    pub share: ScalarBytes,
}

impl Canonical for ShareEnvelope {
    const DOMAIN_TAG: &'static str = "frostproof/v1/share-envelope";
}
