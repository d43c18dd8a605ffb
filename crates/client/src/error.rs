//! Why a call failed.

use frostproof_formats::StatementError;
use frostproof_protocol::{PublicKey, RequestId};
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Configuration(String),
    #[error(transparent)]
    Statement(#[from] StatementError),
    /// A gateway rejected the call, and a retry would not change that.
    #[error(transparent)]
    Rejected(Problem),
    /// The request is acknowledged and will never be signed under its idempotency key.
    #[error("request {id} was refused ({code}): {detail}")]
    Refused {
        id: RequestId,
        code: String,
        detail: String,
        /// The first answer was to a repeated submission: of an earlier call, or a hedge or retry of this one.
        is_replayed: bool,
    },
    /// The outcome is unknown. A retry with the same idempotency key is safe.
    #[error("timed out: {cause}")]
    Timeout {
        /// Set if a gateway acknowledged the request.
        id: Option<RequestId>,
        cause: String,
    },
    #[error("the signature of request {id} does not verify under the group key {group_key}")]
    InvalidSignature { id: RequestId, group_key: PublicKey },
    #[error("no gateway has a trusted certificate: {0}")]
    Certificate(String),
    #[error("invalid response from the gateway: {0}")]
    InvalidResponse(String),
}

impl Error {
    pub(crate) fn create_pending_timeout(id: RequestId) -> Self {
        Self::Timeout {
            id: Some(id),
            cause: format!("request {id} is still pending"),
        }
    }

    pub(crate) fn is_revision_changed(&self) -> bool {
        matches!(self, Self::Rejected(problem) if problem.code == "revision_changed")
    }

    /// Records that an earlier attempt may have stored the request. A gateway would replay it, unless
    /// the token has expired or was revoked meanwhile.
    pub(crate) fn mark_possibly_stored(self) -> Self {
        match self {
            Self::Rejected(Problem { status: 401, .. }) => Self::Timeout {
                id: None,
                cause: format!("an earlier attempt may have stored the request ({self})"),
            },
            _ => self,
        }
    }

    /// Records that the request was acknowledged under `id`. It can then be signed although a later
    /// call is rejected, as when the token expires, so the outcome is unknown.
    pub(crate) fn attach_request_id(self, id: Option<RequestId>) -> Self {
        let Some(id) = id else {
            return self;
        };
        let cause = match self {
            Self::Timeout { cause, .. } => cause,
            Self::Rejected(_) | Self::Certificate(_) | Self::Configuration(_) => self.to_string(),
            _ => return self,
        };
        Self::Timeout {
            id: Some(id),
            cause: format!("request {id} was acknowledged, but has no result yet ({cause})"),
        }
    }
}

/// An RFC 9457 problem document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, thiserror::Error)]
#[serde(default)]
#[error("HTTP {status} ({code}): {detail}")]
pub struct Problem {
    pub status: u16,
    pub code: String,
    pub detail: String,
}

impl Problem {
    /// Reads `body`, which is not a problem document if a proxy wrote it.
    pub(crate) fn parse(status: u16, body: &[u8]) -> Self {
        let problem = serde_json::from_slice(body).unwrap_or_else(|_| Self {
            status,
            code: "unknown".to_owned(),
            detail: "the response is not a problem document".to_owned(),
        });
        Self { status, ..problem }
    }
}
