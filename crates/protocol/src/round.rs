//! The objects of one FROST round.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BootId, Canonical, Hash, Identifier, Point, PublicKey, RequestId, ScalarBytes,
    json::base64_bytes,
};

/// Unique for each attempt. `boot_id` keeps a restarted coordinator from convicting itself.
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
    /// JSON tools that use floats would change a larger counter in a bundle. An honest coordinator
    /// counts from 0.
    pub const MAX_COUNTER: u64 = (1 << 53) - 1;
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
