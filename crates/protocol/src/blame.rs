//! The objects that prove misconduct. Only the evidence crate decides whether they hold.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Canonical, CommitmentPackage, Hash, Identifier, RoundHeader, ShareEnvelope, Signed};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidShareProof {
    pub package: CommitmentPackage,
    pub envelope: Signed<ShareEnvelope>,
}

impl Canonical for InvalidShareProof {
    const DOMAIN_TAG: &'static str = "frostproof/v1/invalid-share-proof";
}

/// Signed by the accuser's operator key.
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
pub struct Accusation {
    pub descriptor_hash: Hash,
    pub accused: Identifier,
    pub accuser: Identifier,
    pub proof_hash: Hash,
}

impl Canonical for Accusation {
    const DOMAIN_TAG: &'static str = "frostproof/v1/accusation";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExclusionBundle {
    pub proof: InvalidShareProof,
    pub accusations: Vec<Signed<Accusation>>,
}

/// Two headers with one round id and different package hashes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquivocationProof {
    pub first: Signed<RoundHeader>,
    pub second: Signed<RoundHeader>,
}

/// A bundle of either kind. Its hash is the evidence id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Exclusion(Box<ExclusionBundle>),
    Equivocation(Box<EquivocationProof>),
}

impl Canonical for Evidence {
    const DOMAIN_TAG: &'static str = "frostproof/v1/evidence";
}

/// A round with the envelopes that the submitter believes to be invalid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transcript {
    pub header: Signed<RoundHeader>,
    pub package: CommitmentPackage,
    pub envelopes: Vec<Signed<ShareEnvelope>>,
}

/// One proof with the header of its round. Its id is the hash of `proof`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Case {
    pub header: Signed<RoundHeader>,
    pub proof: InvalidShareProof,
}
