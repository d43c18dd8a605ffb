//! The JSON of an acknowledged request.

use axum::{
    body::Body,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use frostproof_formats::{HashAlgorithm, compute_key_id, encode_signature_file};
use frostproof_protocol::{Group, MinisignStatement, Name, Priority, RequestId, Statement};
use frostproof_store::RequestResult;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    acceptance::Acknowledged,
    json_writer::{Base64, write_json},
    local_state::LocalState,
    problem::PROBLEM_CONTENT_TYPE,
};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RequestState {
    Pending,
    Signed,
    Refused,
}

/// An acknowledged request. A refused one is also an RFC 9457 problem document.
#[derive(Serialize, ToSchema)]
#[schema(as = Request)]
pub(crate) struct RequestView {
    #[schema(value_type = String)]
    id: RequestId,
    #[schema(value_type = String)]
    group: Name,
    state: RequestState,
    /// The HTTP status for this state: 200 signed, 202 pending, 409 refused.
    status: u16,
    /// Present and true if a submission found the request stored under its idempotency key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    replayed: bool,
    #[serde(flatten)]
    statement: StatementFields,
    #[serde(flatten)]
    pending: PendingFields,
    #[serde(flatten)]
    signed: SignedFields,
    #[serde(flatten)]
    refusal: RefusalFields,
    idempotency_key: Option<String>,
    release: Option<String>,
    /// The id of the token that submitted the request. Absent if release 0.1.0 accepted it.
    #[serde(skip_serializing_if = "Option::is_none")]
    token_id: Option<String>,
    #[schema(value_type = String)]
    priority: Priority,
    accepted_at_unix_ms: u64,
    deadline_unix_ms: u64,
    finished_at_unix_ms: Option<u64>,
}

/// Omitted in lists.
#[derive(Default, Serialize, ToSchema)]
struct StatementFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    namespace: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hash_algorithm: Option<&'static str>,
    /// The file's digest as `sha512sum` prints it, for `sshsig` and a minisign `file` signature.
    #[serde(skip_serializing_if = "Option::is_none")]
    digest_hex: Option<String>,
}

impl From<&Statement> for StatementFields {
    fn from(statement: &Statement) -> Self {
        let (hash_algorithm, digest_hex) = get_file_digest(statement).unzip();
        Self {
            namespace: match statement {
                Statement::Sshsig { namespace, .. } => Some(namespace.clone()),
                _ => None,
            },
            hash_algorithm,
            digest_hex,
        }
    }
}

/// Returns the algorithm's name and the digest in hex, if `statement` has one in place of a payload.
pub(crate) fn get_file_digest(statement: &Statement) -> Option<(&'static str, String)> {
    let (algorithm, digest) = match statement {
        Statement::Sshsig {
            hash_algorithm,
            digest,
            ..
        } => ((*hash_algorithm).into(), digest),
        Statement::Minisign(MinisignStatement::File { digest }) => (HashAlgorithm::BLAKE2B, digest),
        _ => return None,
    };
    Some((algorithm.name, hex::encode(digest)))
}

/// Present if `state` is `pending`.
#[derive(Default, Serialize, ToSchema)]
struct PendingFields {
    /// `in_progress`, `members_unavailable`, `no_coordinator` or `no_leader`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pending_cause: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pending_detail: Option<String>,
}

impl PendingFields {
    fn new(local_state: &LocalState, group: &Group) -> Self {
        let view = local_state.get_cluster_view();
        let unenrolled_mask =
            (local_state.reader).get_unenrolled_mask_if_ready(&local_state.get_manifest(), group);
        let (cause, detail) = match view
            .get_availability(group, &local_state.reader, unenrolled_mask)
            .find_obstacle()
        {
            Some(obstacle) => obstacle,
            None if view.is_reported() => ("in_progress", "it is queued or being signed".into()),
            None => (
                "no_leader",
                "this gateway has no report from a leader".into(),
            ),
        };
        Self {
            pending_cause: Some(cause),
            pending_detail: Some(detail),
        }
    }
}

/// Present if `state` is `signed`.
#[derive(Default, Serialize, ToSchema)]
struct SignedFields {
    /// The 64 bytes of the Ed25519 signature, in base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    signature: Option<String>,
    /// The OpenSSH SHA-256 fingerprint of the group key.
    #[serde(skip_serializing_if = "Option::is_none")]
    key_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    attempt_count: Option<u32>,
    /// The DSSE envelope, for format `dsse`. Omitted in lists and with `envelope=false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    envelope: Option<EnvelopeView>,
    /// The text file of an `sshsig`, `openpgp` or minisign `comment` signature. Omitted like `envelope`.
    #[serde(skip_serializing_if = "Option::is_none")]
    signature_file: Option<String>,
}

/// The JSON of a [`frostproof_formats::DsseEnvelope`].
#[derive(Serialize)]
struct EnvelopeView {
    #[serde(rename = "payloadType")]
    payload_type: String,
    payload: Base64<Bytes>,
    signatures: [SignatureView; 1],
}

#[derive(Serialize)]
struct SignatureView {
    keyid: String,
    sig: Base64<[u8; 64]>,
}

/// Present if `state` is `refused`.
#[derive(Default, Serialize, ToSchema)]
struct RefusalFields {
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    problem_type: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    title: Option<&'static str>,
    /// `group_below_threshold`, `policy_declined`, `deadline_exceeded`, `cancelled`, `group_retired`, `authorization_revoked` or `restored`.
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<String>,
    /// Always false: the same idempotency key returns the same refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    retryable: Option<bool>,
}

impl RequestState {
    fn get_status(self) -> StatusCode {
        match self {
            Self::Pending => StatusCode::ACCEPTED,
            Self::Signed => StatusCode::OK,
            Self::Refused => StatusCode::CONFLICT,
        }
    }
}

impl RequestView {
    /// Without `statement`, the view omits the fields that are built from it.
    pub fn new(
        local_state: &LocalState,
        request: Acknowledged,
        statement: Option<Statement>,
        has_envelope: bool,
    ) -> Self {
        let Acknowledged {
            header,
            origin,
            outcome,
            group,
            is_replayed,
        } = request;
        let finished_at_unix_ms = outcome.as_ref().map(|outcome| outcome.finished_at_unix_ms);
        let (mut signed, mut refusal) = (SignedFields::default(), RefusalFields::default());
        let state = match outcome.map(|outcome| outcome.result) {
            None => RequestState::Pending,
            Some(RequestResult::Signed {
                signature,
                attempt_count,
                ..
            }) => {
                let key = &group.descriptor.group_key;
                signed.signature = Some(STANDARD.encode(signature.0));
                let key_id = signed.key_id.insert(compute_key_id(key));
                signed.attempt_count = Some(attempt_count);
                match statement.as_ref().filter(|_| has_envelope) {
                    Some(Statement::Dsse {
                        payload_type,
                        payload,
                    }) => {
                        signed.envelope = Some(EnvelopeView {
                            payload_type: payload_type.clone(),
                            payload: Base64(payload.clone()),
                            signatures: [SignatureView {
                                keyid: key_id.clone(),
                                sig: Base64(signature.0),
                            }],
                        });
                    }
                    Some(
                        Statement::Raw { .. } | Statement::Minisign(MinisignStatement::File { .. }),
                    )
                    | None => {}
                    Some(statement) => {
                        signed.signature_file =
                            String::from_utf8(encode_signature_file(statement, key, &signature))
                                .ok();
                    }
                }
                RequestState::Signed
            }
            Some(RequestResult::Refused { code, detail }) => {
                refusal = RefusalFields {
                    problem_type: Some("about:blank"),
                    title: StatusCode::CONFLICT.canonical_reason(),
                    code: Some(code.as_str()),
                    detail: Some(detail),
                    retryable: Some(false),
                };
                RequestState::Refused
            }
        };
        Self {
            id: header.id,
            group: header.group,
            state,
            status: state.get_status().as_u16(),
            replayed: is_replayed,
            statement: statement.as_ref().map(Into::into).unwrap_or_default(),
            pending: match state {
                RequestState::Pending => PendingFields::new(local_state, &group),
                _ => PendingFields::default(),
            },
            signed,
            refusal,
            idempotency_key: header.idempotency_key,
            release: header.release,
            token_id: origin.map(|origin| origin.token_id),
            priority: header.priority,
            accepted_at_unix_ms: header.accepted_at_unix_ms,
            deadline_unix_ms: header.deadline_unix_ms,
            finished_at_unix_ms,
        }
    }

    /// Returns about the length of the JSON, so that its buffer need not grow.
    pub fn estimate_size_bytes(&self) -> usize {
        let envelope = self.signed.envelope.as_ref();
        640 + envelope.map_or(0, |envelope| 256 + envelope.payload.0.len() * 4 / 3)
    }
}

impl IntoResponse for RequestView {
    fn into_response(self) -> Response {
        let content_type = match self.state {
            RequestState::Refused => PROBLEM_CONTENT_TYPE,
            _ => "application/json",
        };
        let mut json = Vec::with_capacity(self.estimate_size_bytes());
        write_json(&mut json, &self);
        let headers = [(header::CONTENT_TYPE, HeaderValue::from_static(content_type))];
        (self.state.get_status(), headers, Body::from(json)).into_response()
    }
}
