//! What a requester asks a group to sign, and a member's signed refusal to do so.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Canonical, Hash, PublicKey, RequestId, Signature, json::base64_bytes};

pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;

/// The largest payload of a group, or of a member's release, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PayloadLimit(pub usize);

/// The limit of release 0.1.0, whose files have no such field and which rejects a file with one.
impl Default for PayloadLimit {
    fn default() -> Self {
        Self(1 << 20)
    }
}

impl PayloadLimit {
    pub const MAX: Self = Self(MAX_PAYLOAD_BYTES);

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Holds one payload with a package, a header and the signatures of the largest group.
    pub const fn get_frame_bytes(self) -> usize {
        self.0 + (64 << 10)
    }
}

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
#[serde(rename_all = "snake_case")]
pub enum Format {
    Dsse,
    Sshsig,
    Raw,
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Dsse => "dsse",
            Self::Sshsig => "sshsig",
            Self::Raw => "raw",
        })
    }
}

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
#[serde(rename_all = "snake_case")]
pub enum DigestAlgorithm {
    Sha256,
    Sha512,
}

/// A typed statement. Each member builds the signed message from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[serde(tag = "format", rename_all = "snake_case")]
pub enum Statement {
    Dsse {
        payload_type: String,
        #[serde(with = "base64_bytes")]
        payload: Bytes,
    },
    Sshsig {
        namespace: String,
        hash_algorithm: DigestAlgorithm,
        #[serde(with = "base64_bytes")]
        digest: Bytes,
    },
    Raw {
        #[serde(with = "base64_bytes")]
        payload: Bytes,
    },
}

impl Canonical for Statement {
    const DOMAIN_TAG: &'static str = "frostproof/v1/statement";
}

impl Statement {
    pub fn get_format(&self) -> Format {
        match self {
            Self::Dsse { .. } => Format::Dsse,
            Self::Sshsig { .. } => Format::Sshsig,
            Self::Raw { .. } => Format::Raw,
        }
    }

    /// Returns the length that a [`PayloadLimit`] applies to.
    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Dsse { payload, .. } => payload.len(),
            _ => self.get_size_bytes(),
        }
    }

    /// Returns the total length of the variable-length fields.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Dsse {
                payload_type,
                payload,
            } => payload_type.len() + payload.len(),
            Self::Sshsig {
                namespace, digest, ..
            } => namespace.len() + digest.len(),
            Self::Raw { payload } => payload.len(),
        }
    }
}

/// What a requester signs to let one group sign one statement.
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
pub struct Authorization {
    pub descriptor_hash: Hash,
    pub statement_hash: Hash,
}

impl Canonical for Authorization {
    const DOMAIN_TAG: &'static str = "frostproof/v1/authorization";
}

/// A signature over an [`Authorization`], which the verifier rebuilds from the request.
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
pub struct RequesterSignature {
    pub requester_key: PublicKey,
    pub signature: Signature,
}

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
#[serde(rename_all = "snake_case")]
#[derive(Default)]
pub enum Priority {
    #[default]
    Normal,
    Backfill,
}

/// Why a member will never sign a statement under its current policy.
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
#[serde(rename_all = "snake_case")]
pub enum PolicyReason {
    RequesterNotAllowed,
    FormatNotAllowed,
    NameNotAllowed,
    DeniedByHook,
}

/// Signed by the member's operator key. It is never misconduct.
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
pub struct PolicyDecline {
    pub descriptor_hash: Hash,
    pub statement_hash: Hash,
    /// With `request_id`, keeps the decline from counting against another request for the statement.
    pub requester_key: PublicKey,
    pub request_id: RequestId,
    pub reason: PolicyReason,
}

impl Canonical for PolicyDecline {
    const DOMAIN_TAG: &'static str = "frostproof/v1/policy-decline";
}
