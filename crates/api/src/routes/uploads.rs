//! The calls of a signer's operator, who authenticates with the operator key.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    body::{Body, Bytes},
    extract::{FromRef, FromRequestParts, State},
    http::{HeaderMap, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use frostproof_distribution::Publisher;
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Hash, Manifest, Record, SignerEntry};
use frostproof_provision::verify_signer_token;
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::{
    authentication::{Authenticator, Caller, parse_bearer_token},
    body::{BodyReader, parse_body},
    call_memory::UnreadBody,
    expected_revision::ExpectedRevision,
    extract::parse_header,
    jobs::{JobClass, Jobs},
    local_state::LocalState,
    memory_budget::MemoryPermit,
    problem::{ErrorCode, Problem},
    uploader::{
        MAX_ENROLLMENT_BYTES, MAX_UPLOAD_BYTES, Uploader, create_enrollment_command,
        create_public_shares_command,
    },
};

/// A header, since release 0.3.0 rejects an unknown query parameter.
const BASE_HASH_FIELD: &str = "Base-Content-Hash";
const CHANGE_CHUNK_BYTES: usize = 256 << 10;

/// Proves that the caller holds the operator key of this signer, which is not retired.
pub(super) struct Operator {
    signer: Record<SignerEntry>,
    received_at: Instant,
}

impl<S: Sync> FromRequestParts<S> for Operator
where
    Arc<Authenticator>: FromRef<S>,
    Arc<LocalState>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, router: &S) -> Result<Self, Problem> {
        let state = Arc::<LocalState>::from_ref(router);
        let received_at = Instant::now();
        let token = parts
            .headers
            .get(header::AUTHORIZATION)
            .and_then(parse_bearer_token);
        let token = token.unwrap_or_default();
        if state
            .reader
            .get_token(&Hash::digest(token.as_bytes()))
            .is_some()
        {
            Caller::from_request_parts(parts, router).await?;
            let detail = "this call needs a token that a signer's operator key made";
            return Err(Problem::new(ErrorCode::Forbidden, detail));
        }
        let key = verify_signer_token(token, get_unix_ms())
            .map_err(|error| Problem::new(ErrorCode::Unauthenticated, error))?;
        let find_signer = |manifest: Arc<Manifest>| {
            manifest
                .get_signer(&key)
                .filter(|signer| !signer.retired)
                .cloned()
        };
        let mut signer = find_signer(state.get_manifest());
        if signer.is_none() {
            // The committed edition may list it.
            let _body_permit = parts.extensions.get().map(UnreadBody::charge).transpose()?;
            signer = find_signer(state.load_manifest(received_at).await?);
        }
        match signer {
            Some(signer) => Ok(Self {
                signer,
                received_at,
            }),
            None => {
                let detail = format!(
                    "the manifest lists no active signer with the key {key}; the registry must publish it first"
                );
                Err(Problem::new(ErrorCode::Forbidden, detail))
            }
        }
    }
}

impl Operator {
    async fn read_body(
        &self,
        bodies: &BodyReader,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, MemoryPermit), Problem> {
        let owner = Hash(self.signer.key.0);
        bodies
            .read_body_of(owner, self.received_at, body, max_bytes)
            .await
    }
}

/// Get the calling signer's extract of the published manifest
///
/// `frostproof manifest enroll --online` makes this call, with a token that the operator key signs.
#[utoipa::path(
    get, path = "/v1/signer/manifest", tag = "manifest",
    params(
        ("Base-Content-Hash" = Option<String>, Header, nullable = false,
            description = "Identifies the caller's extract. An incremental edition is then sent as the change from it."),
    ),
    responses(
        (status = 200, description = "The extract or its change, and the registry's signature",
            content((Object = "application/json"), ("application/octet-stream"))),
        (status = 403),
    ),
)]
pub(super) async fn get_signer_manifest(
    State(publisher): State<Arc<Publisher>>,
    operator: Operator,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    if let Some(base_hash) = parse_header(&headers, BASE_HASH_FIELD)?
        && let Some(change) = publisher
            .create_change(operator.signer.key, base_hash)
            .await
    {
        let chunks = change
            .into_chunks(CHANGE_CHUNK_BYTES)
            .map(Ok::<_, Infallible>);
        let body = Body::from_stream(futures::stream::iter(chunks));
        return Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response());
    }
    let json = publisher.encode_part(operator.signer.key).await;
    let detail = "this gateway has no published edition that lists the signer, and that was signed without --upgraded-nodes-only";
    let json = json.ok_or_else(|| Problem::new(ErrorCode::ManifestMismatch, detail))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response())
}

#[derive(Serialize, ToSchema)]
pub(super) struct PublicSharesRevision {
    /// Increases with each change, for the header `If-Revision`. It is 0 before the first upload.
    revision: u64,
}

/// Get the revision of the calling signer's public shares
#[utoipa::path(
    get, path = "/v1/signer/public-shares/revision", tag = "manifest",
    responses((status = 200, description = "The revision", body = PublicSharesRevision), (status = 403)),
)]
pub(super) async fn get_public_shares_revision(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    operator: Operator,
) -> Result<Json<PublicSharesRevision>, Problem> {
    state.barrier.synchronize(operator.received_at).await?;
    let key = operator.signer.key;
    let read_record = move || state.reader.get_public_shares(&key);
    let record = jobs.run_computation(Some(Hash(key.0)), JobClass::LargeCall, read_record);
    let revision = record.await?.map_or(0, |record| record.revision);
    Ok(Json(PublicSharesRevision { revision }))
}

/// Add to the calling signer's public shares
///
/// `frostproof keys import --online` makes this call, with a token that the operator key signs.
#[utoipa::path(
    post, path = "/v1/signer/public-shares", tag = "manifest",
    params(
        ("If-Revision" = Option<u64>, Header, nullable = false,
            description = "The revision that this call extends. Without it, a delayed call can replace a later share of a group."),
    ),
    request_body(content = Object, content_type = "application/json"),
    responses((status = 204, description = "Stored"), (status = 403), (status = 412), (status = 413), (status = 429)),
)]
pub(super) async fn upload_public_shares(
    State(uploader): State<Arc<Uploader>>,
    State(bodies): State<Arc<BodyReader>>,
    operator: Operator,
    expected_revision: ExpectedRevision,
    body: Body,
) -> Result<StatusCode, Problem> {
    let (json, _body_permit) = operator.read_body(&bodies, body, MAX_UPLOAD_BYTES).await?;
    uploader
        .commit_upload(operator.signer.key, move |state| {
            create_public_shares_command(state, &operator.signer, &json, expected_revision)
        })
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Replace the calling signer's enrollment by one that accepts more groups
///
/// `frostproof manifest enroll --online` makes this call, with a token that the operator key signs.
#[utoipa::path(
    put, path = "/v1/signer/enrollment", tag = "manifest",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 204, description = "Stored"), (status = 403), (status = 413)),
)]
pub(super) async fn upload_enrollment(
    State(uploader): State<Arc<Uploader>>,
    State(bodies): State<Arc<BodyReader>>,
    operator: Operator,
    body: Body,
) -> Result<StatusCode, Problem> {
    let (json, _body_permit) = operator
        .read_body(&bodies, body, MAX_ENROLLMENT_BYTES)
        .await?;
    uploader
        .commit_upload(operator.signer.key, move |state| {
            create_enrollment_command(state, &operator.signer, parse_body(&json)?)
        })
        .await?;
    Ok(StatusCode::NO_CONTENT)
}
