//! What the audit log records.

use frostproof_protocol::{
    DigestAlgorithm, Format, Hash, Name, PolicyReason, PublicKey, RequestId, RequesterSignature,
    Statement,
};
use serde::{Deserialize, Serialize};

pub const AUDIT_LOG_VERSION: u32 = 1;
const MAX_NAME_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub unix_ms: u64,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The first record of each segment file.
    Segment {
        version: u32,
        operator_key: PublicKey,
        previous_hash: Hash,
    },
    /// The signer approved a share. A crash may have kept it from leaving, or the round may have failed.
    Signed {
        #[serde(flatten)]
        statement: StatementSummary,
    },
    Declined {
        reason: PolicyReason,
        #[serde(flatten)]
        statement: StatementSummary,
    },
    /// An earlier `Signed` or `Declined` record applied to `count` further rounds.
    Repeated {
        group: Name,
        statement_hash: Hash,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        decline_reason: Option<PolicyReason>,
        count: u64,
    },
    AccusedMember {
        group: Name,
        member: Name,
        case_id: Hash,
    },
    /// A case proves that this signer's operator key signed an invalid share.
    Accused {
        group: Name,
        case_id: Hash,
    },
    Excluded {
        group: Name,
        evidence_id: Hash,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementSummary {
    pub group: Name,
    pub format: Format,
    pub statement_hash: Hash,
    /// The first subject names, each truncated. `name_count` counts all of them.
    pub names: Vec<String>,
    pub name_count: usize,
    /// The file digest of an `sshsig` statement, as `ALGORITHM:HEX`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<String>,
    pub requester: Name,
    /// Proves to a third party that the requester authorized `statement_hash`.
    pub authorization: RequesterSignature,
    pub request_id: RequestId,
    pub coordinator: Name,
    pub package_hash: Hash,
}

impl StatementSummary {
    pub(crate) fn format_digest(statement: &Statement) -> Option<String> {
        let Statement::Sshsig {
            hash_algorithm,
            digest,
            ..
        } = statement
        else {
            return None;
        };
        let algorithm = match hash_algorithm {
            DigestAlgorithm::Sha256 => "sha256",
            DigestAlgorithm::Sha512 => "sha512",
        };
        Some(format!("{algorithm}:{}", hex::encode(digest)))
    }

    /// Returns whether `names` may lack a subject, or the end of a name.
    pub fn has_incomplete_names(&self) -> bool {
        let may_be_truncated = |name: &String| name.len() + char::MAX.len_utf8() > MAX_NAME_BYTES;
        self.name_count > self.names.len() || self.names.iter().any(may_be_truncated)
    }

    pub(crate) fn truncate_names(names: &[String]) -> Vec<String> {
        (names.iter().take(MAX_NAME_COUNT))
            .map(|name| name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned())
            .collect()
    }
}

impl Event {
    pub fn get_group(&self) -> Option<&Name> {
        match self {
            Self::Segment { .. } => None,
            Self::Signed { statement } | Self::Declined { statement, .. } => Some(&statement.group),
            Self::Repeated { group, .. }
            | Self::AccusedMember { group, .. }
            | Self::Accused { group, .. }
            | Self::Excluded { group, .. } => Some(group),
        }
    }

    pub fn get_statement(&self) -> Option<&StatementSummary> {
        match self {
            Self::Signed { statement } | Self::Declined { statement, .. } => Some(statement),
            _ => None,
        }
    }

    pub fn get_statement_hash(&self) -> Option<Hash> {
        match self {
            Self::Repeated { statement_hash, .. } => Some(*statement_hash),
            _ => Some(self.get_statement()?.statement_hash),
        }
    }
}
