//! What the audit log records.

use std::sync::Arc;

use frostproof_formats::TextList;
use frostproof_protocol::{
    Claims, Format, Hash, Name, PolicyReason, PublicKey, RequestId, RequesterSignature,
    RoundHeader, Signed,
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
        /// Set if the log had lost the records up to `previous_hash`: the hash at which it then ended.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        surviving_hash: Option<Hash>,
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
        /// Of those rounds, if their shares waited for this record.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        headers: Vec<Signed<RoundHeader>>,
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
    /// The first subject digests, as `ALGORITHM:HEX`. Releases up to 0.3.0 wrote neither these nor their count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub digests: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest_count: Option<usize>,
    pub requester: Name,
    /// Proves to a third party that the requester authorized `statement_hash`.
    pub authorization: RequesterSignature,
    /// Set if `requester` is a trusted publisher. `authorization` is then its job's, over a `JobAuthorization`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<Arc<JobSummary>>,
    pub request_id: RequestId,
    pub coordinator: Name,
    pub package_hash: Hash,
    /// Of the rounds that brought the statement, so that one sync serves P6 and P10.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub headers: Vec<Signed<RoundHeader>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSummary {
    pub publisher_key: PublicKey,
    /// The SHA-256 of the ID token. A file `data_dir/jobs/TOKEN_HASH*.json` has its [`frostproof_oidc::JobProof`].
    pub token_hash: Hash,
    pub claims: Claims,
}

impl StatementSummary {
    /// Returns whether `names` may lack a subject, or the end of a name.
    pub fn has_incomplete_names(&self) -> bool {
        is_incomplete(&self.names, self.name_count)
    }

    /// Like [`Self::has_incomplete_names`], for `digests`. False for a record that predates them.
    pub fn has_incomplete_digests(&self) -> bool {
        is_incomplete(&self.digests, self.digest_count.unwrap_or(0))
    }

    /// Returns whether the record predates `digests`, and has no `digest` in their place.
    pub fn lacks_digests(&self) -> bool {
        self.digest_count.is_none() && self.digest.is_none()
    }

    pub(crate) fn truncate_list(texts: &TextList) -> Vec<String> {
        (texts.iter().take(MAX_NAME_COUNT))
            .map(|text| text[..text.floor_char_boundary(MAX_NAME_BYTES)].to_owned())
            .collect()
    }
}

pub(super) fn is_incomplete(texts: &[impl AsRef<str>], full_count: usize) -> bool {
    let may_be_truncated = |text: &str| text.len() + char::MAX.len_utf8() > MAX_NAME_BYTES;
    full_count > texts.len() || texts.iter().any(|text| may_be_truncated(text.as_ref()))
}

impl Event {
    /// Returns the record's `event` field.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Segment { .. } => "segment",
            Self::Signed { .. } => "signed",
            Self::Declined { .. } => "declined",
            Self::Repeated { .. } => "repeated",
            Self::AccusedMember { .. } => "accused_member",
            Self::Accused { .. } => "accused",
            Self::Excluded { .. } => "excluded",
        }
    }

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

    pub fn get_headers(&self) -> &[Signed<RoundHeader>] {
        match self {
            Self::Repeated { headers, .. } => headers,
            _ => (self.get_statement()).map_or(&[], |statement| &statement.headers),
        }
    }

    pub fn get_statement_hash(&self) -> Option<Hash> {
        match self {
            Self::Repeated { statement_hash, .. } => Some(*statement_hash),
            _ => Some(self.get_statement()?.statement_hash),
        }
    }
}
