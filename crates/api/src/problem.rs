//! Errors as RFC 9457 problem documents.

use std::{fmt::Display, io};

use axum::{
    Json,
    http::{HeaderName, StatusCode, header},
    response::{IntoResponse, Response},
};
use frostproof_protocol::json::abbreviate_message;
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
const RETRY_AFTER_SECONDS: u32 = 1;

/// The stable identifier of an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    MalformedRequest,
    FormatNotAllowed,
    Unauthenticated,
    Forbidden,
    AuthorizationRequired,
    InvalidAuthorization,
    GroupRetired,
    GroupNotFound,
    RequestNotFound,
    EvidenceNotFound,
    CursorNotFound,
    TokenNotFound,
    PathNotFound,
    MethodNotAllowed,
    PayloadTooLarge,
    IdempotencyKeyReused,
    PayloadNotText,
    Overloaded,
    GroupOverloaded,
    Unavailable,
    DiskFull,
    ManifestMismatch,
    ManifestRefused,
    GroupNotReady,
    InvalidIdToken,
    IdTokenExpired,
    WrongAudience,
    UntrustedIssuer,
    ClaimMismatch,
    IssuerUnavailable,
    PublisherNotFound,
    RevisionChanged,
}

impl ErrorCode {
    pub fn depends_on_manifest(self) -> bool {
        matches!(
            self,
            Self::GroupNotFound
                | Self::GroupRetired
                | Self::FormatNotAllowed
                | Self::AuthorizationRequired
                | Self::InvalidAuthorization
                | Self::PayloadTooLarge
        )
    }

    fn get_status(self) -> StatusCode {
        match self {
            Self::MalformedRequest | Self::ManifestRefused => StatusCode::BAD_REQUEST,
            Self::Unauthenticated
            | Self::InvalidIdToken
            | Self::IdTokenExpired
            | Self::WrongAudience
            | Self::UntrustedIssuer
            | Self::ClaimMismatch => StatusCode::UNAUTHORIZED,
            Self::Forbidden
            | Self::FormatNotAllowed
            | Self::AuthorizationRequired
            | Self::InvalidAuthorization
            | Self::GroupRetired => StatusCode::FORBIDDEN,
            Self::GroupNotFound
            | Self::RequestNotFound
            | Self::EvidenceNotFound
            | Self::CursorNotFound
            | Self::TokenNotFound
            | Self::PublisherNotFound
            | Self::PathNotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RevisionChanged => StatusCode::PRECONDITION_FAILED,
            Self::PayloadTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::IdempotencyKeyReused | Self::PayloadNotText => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Overloaded | Self::GroupOverloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable
            | Self::DiskFull
            | Self::ManifestMismatch
            | Self::GroupNotReady
            | Self::IssuerUnavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// An RFC 9457 problem document. It has no `id`, so it acknowledges nothing.
#[derive(Clone, Debug, Serialize, ToSchema, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    /// Always `about:blank`; `code` identifies the problem.
    #[serde(rename = "type")]
    problem_type: &'static str,
    title: &'static str,
    status: u16,
    code: ErrorCode,
    detail: String,
    /// Whether the same call can succeed later or on another gateway.
    retryable: bool,
    /// The value of `Retry-After`, which an item of a batch cannot carry as a header.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    retry_after_seconds: Option<u32>,
    /// The read can succeed with a reader that waits for the object store.
    #[serde(skip)]
    pub(crate) needs_archive: bool,
}

impl Problem {
    pub(crate) fn new(code: ErrorCode, detail: impl Display) -> Self {
        let status = code.get_status();
        let retryable = matches!(
            status,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
        );
        Self {
            problem_type: "about:blank",
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            code,
            detail: abbreviate_message(detail),
            retryable,
            retry_after_seconds: retryable.then_some(RETRY_AFTER_SECONDS),
            needs_archive: false,
        }
    }

    pub fn into_detail(self) -> String {
        self.detail
    }

    pub(crate) fn get_code(&self) -> ErrorCode {
        self.code
    }

    pub fn get_status(&self) -> u16 {
        self.status
    }

    pub fn get_retry_after_header(&self) -> Option<[(HeaderName, u32); 1]> {
        self.retry_after_seconds
            .map(|seconds| [(header::RETRY_AFTER, seconds)])
    }

    pub fn from_unavailable(detail: impl Display) -> Self {
        Self::new(ErrorCode::Unavailable, detail)
    }

    pub(crate) fn from_revoked_token() -> Self {
        Self::new(
            ErrorCode::Unauthenticated,
            "the token is unknown or revoked, or has expired",
        )
    }

    pub fn from_malformed(detail: impl Display) -> Self {
        Self::new(ErrorCode::MalformedRequest, detail)
    }
}

impl From<io::Error> for Problem {
    fn from(error: io::Error) -> Self {
        let segment_error = (error.get_ref())
            .and_then(|cause| cause.downcast_ref::<frostproof_store::SegmentError>());
        let needs_archive = segment_error.is_some() && error.kind() == io::ErrorKind::WouldBlock;
        if !needs_archive {
            tracing::error!(%error, "cannot read the store");
        }
        let detail = match segment_error {
            Some(error) => format!("the request is stored, but {}", error.describe_for_client()),
            None => "this gateway cannot read its store".to_owned(),
        };
        Self {
            needs_archive,
            ..Self::from_unavailable(detail)
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let content_type = [(header::CONTENT_TYPE, PROBLEM_CONTENT_TYPE)];
        let challenge = (self.status == StatusCode::UNAUTHORIZED)
            .then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (
            self.code.get_status(),
            content_type,
            challenge,
            self.get_retry_after_header(),
            Json(self),
        )
            .into_response()
    }
}
