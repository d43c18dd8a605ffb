//! What a requester asks a group to sign, and a member's signed refusal to do so.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de};

use crate::{
    Canonical, Hash, Name, PublicKey, RequestId, Signature, SigningKey, get_public_key,
    json::base64_bytes, sign_message,
};

pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;

/// Derives the id from the idempotency key, so that the key needs no index of its own (P7).
pub fn derive_request_id(group: &Name, idempotency_key: &str) -> RequestId {
    let input = borsh::to_vec(&("frostproof/v1/request-id", group, idempotency_key))
        .expect("no field reaches 4 GiB");
    let mut id = [0; 16];
    id.copy_from_slice(&Hash::digest(&input).0[..16]);
    RequestId(id)
}

/// The causes that the gateway can verify itself (S3). It is stored, so variants are only added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RefusalCode {
    GroupBelowThreshold,
    PolicyDeclined,
    DeadlineExceeded,
    /// This and the later variants need command version 2.
    Cancelled,
    GroupRetired,
    /// Its gateway's key was stolen.
    AuthorizationRevoked,
    /// It was pending in the source of a restore. Needs command version 4.
    Restored,
    /// The ID token of the job that authorized it expired too long ago. Needs command version 4.
    AuthorizationExpired,
}

impl RefusalCode {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::GroupBelowThreshold => "group_below_threshold",
            Self::PolicyDeclined => "policy_declined",
            Self::DeadlineExceeded => "deadline_exceeded",
            Self::Cancelled => "cancelled",
            Self::GroupRetired => "group_retired",
            Self::AuthorizationRevoked => "authorization_revoked",
            Self::Restored => "restored",
            Self::AuthorizationExpired => "authorization_expired",
        }
    }
}

/// The largest payload of a group, or of a member's release, in bytes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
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

    /// Holds the message of one payload, and leaves room in a frame for the rest of the largest bundle.
    pub const fn get_message_bytes(self) -> usize {
        self.0 + (32 << 10)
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
    Openpgp,
    Minisign,
}

impl Format {
    /// Whether the requester chooses the signed bytes, so that they can pass as any other format's.
    pub fn is_exclusive(self) -> bool {
        matches!(self, Self::Raw | Self::Minisign)
    }
}

impl FromStr for Format {
    type Err = de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Deserialize::deserialize(de::value::StrDeserializer::new(text))
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Dsse => "dsse",
            Self::Sshsig => "sshsig",
            Self::Raw => "raw",
            Self::Openpgp => "openpgp",
            Self::Minisign => "minisign",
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
        #[borsh(deserialize_with = "crate::deserialize_large_bytes")]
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
        #[borsh(deserialize_with = "crate::deserialize_large_bytes")]
        #[serde(with = "base64_bytes")]
        payload: Bytes,
    },
    Openpgp(OpenpgpStatement),
    Minisign(MinisignStatement),
}

/// OpenPGP signs a hash. Members compute it themselves, so it is never that of a subkey binding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, tag = "signature_type", rename_all = "snake_case")]
pub enum OpenpgpStatement {
    Detached(OpenpgpDocument),
    Cleartext(OpenpgpDocument),
    /// A group allows only its own key and id.
    Certification {
        public_key: PublicKey,
        user_id: Name,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenpgpDocument {
    pub created_unix_seconds: u32,
    #[borsh(deserialize_with = "crate::deserialize_large_bytes")]
    #[serde(with = "base64_bytes")]
    pub payload: Bytes,
}

/// A minisign file has two signatures, of which the second covers the first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, tag = "signature_type", rename_all = "snake_case")]
pub enum MinisignStatement {
    File {
        /// BLAKE2b-512.
        #[serde(with = "base64_bytes")]
        digest: Bytes,
    },
    Comment {
        #[serde(with = "base64_bytes")]
        file_signature: Bytes,
        trusted_comment: String,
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
            Self::Openpgp(_) => Format::Openpgp,
            Self::Minisign(_) => Format::Minisign,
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
            Self::Openpgp(
                OpenpgpStatement::Detached(document) | OpenpgpStatement::Cleartext(document),
            ) => document.payload.len(),
            Self::Openpgp(OpenpgpStatement::Certification { user_id, .. }) => user_id.len(),
            Self::Minisign(MinisignStatement::File { digest }) => digest.len(),
            Self::Minisign(MinisignStatement::Comment {
                file_signature,
                trusted_comment,
            }) => file_signature.len() + trusted_comment.len(),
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

impl RequesterSignature {
    pub fn sign(authorization: &Authorization, requester_key: &SigningKey) -> Self {
        Self {
            requester_key: get_public_key(requester_key),
            signature: sign_message(requester_key, &authorization.to_canonical_bytes()),
        }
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
