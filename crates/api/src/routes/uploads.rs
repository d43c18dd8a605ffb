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
use frostproof_protocol::{
    Canonical, Enrollment, Hash, Name, PublicKey, PublicSharesUpload, Record, Signed, SignerEntry,
    TokenBinding, verify_signature,
};
use frostproof_provision::verify_signer_token;
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::{
    arrival::{ArrivalRevision, ArrivalTime},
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

/// The key that has made the call's token. Any registry that the key serves may have the same token.
pub(super) struct TokenKey(PublicKey);

fn get_token(headers: &HeaderMap) -> &str {
    let token = headers.get(header::AUTHORIZATION);
    token.and_then(parse_bearer_token).unwrap_or_default()
}

impl<S: Sync> FromRequestParts<S> for TokenKey
where
    Arc<Authenticator>: FromRef<S>,
    Arc<LocalState>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, router: &S) -> Result<Self, Problem> {
        let (state, token) = (
            Arc::<LocalState>::from_ref(router),
            get_token(&parts.headers),
        );
        if (state.reader.get_token(&Hash::digest(token.as_bytes()))).is_some() {
            Caller::from_request_parts(parts, router).await?;
            let detail = "this call needs a token that a signer's operator key made";
            return Err(Problem::new(ErrorCode::Forbidden, detail));
        }
        verify_signer_token(token, get_unix_ms())
            .map(Self)
            .map_err(|error| Problem::new(ErrorCode::Unauthenticated, error))
    }
}

impl TokenKey {
    /// Verifies the signature of `object` in the header `field`. `object` names `deployment_id`.
    fn verify_field(
        &self,
        headers: &HeaderMap,
        field: &str,
        deployment_id: &Name,
        object: &impl Canonical,
    ) -> Result<(), Problem> {
        let detail = match parse_header(headers, field)? {
            None => format!(
                "the call lacks the header {field}: use `frostproof` 0.5.0 or later, with --deployment {deployment_id}"
            ),
            Some(signature) => {
                match verify_signature(&self.0, &object.to_canonical_bytes(), &signature) {
                    Ok(()) => return Ok(()),
                    Err(_) => format!(
                        "the header {field} was not signed for this call to deployment {deployment_id}: check --url and --deployment"
                    ),
                }
            }
        };
        Err(Problem::new(ErrorCode::Unauthenticated, detail))
    }

    /// Returns the key's entry in the edition that was committed at some time after `instant`.
    async fn load_signer(
        &self,
        state: &LocalState,
        instant: Instant,
    ) -> Result<Record<SignerEntry>, Problem> {
        let (Self(key), manifest) = (self, state.load_manifest(instant).await?);
        let signer = manifest.get_signer(key).filter(|signer| !signer.retired);
        signer.cloned().ok_or_else(|| {
            let detail = format!(
                "the manifest lists no active signer with the key {key}; the registry must publish it first"
            );
            Problem::new(ErrorCode::Forbidden, detail)
        })
    }
}

/// Proves that this signer's operator key has made the call's token for this deployment, that the
/// signer is not retired, and that this gateway has loaded each edition that was committed before the call.
pub(super) struct Operator {
    key: TokenKey,
    signer: Record<SignerEntry>,
    deployment_id: Name,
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
        let key = TokenKey::from_request_parts(parts, router).await?;
        let deployment_id = state.get_manifest().get_document().deployment_id.clone();
        let binding = TokenBinding::new(&deployment_id, get_token(&parts.headers));
        key.verify_field(
            &parts.headers,
            TokenBinding::SIGNATURE_FIELD,
            &deployment_id,
            &binding,
        )?;
        let _body_permit = parts.extensions.get().map(UnreadBody::charge).transpose()?;
        Ok(Self {
            signer: key.load_signer(&state, received_at).await?,
            key,
            deployment_id,
            received_at,
        })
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

#[derive(Serialize, ToSchema)]
pub(super) struct Deployment {
    deployment_id: String,
}

/// Get the deployment id, for a signer's first call
///
/// Each other `/v1/signer` call needs the header `Deployment-Signature`, which binds its token to this id.
#[utoipa::path(
    get, path = "/v1/signer/deployment", tag = "manifest",
    responses((status = 200, description = "The id", body = Deployment), (status = 403)),
)]
pub(super) async fn get_deployment(
    State(state): State<Arc<LocalState>>,
    key: TokenKey,
) -> Result<Json<Deployment>, Problem> {
    key.load_signer(&state, Instant::now()).await?;
    let deployment_id = state
        .get_manifest()
        .get_document()
        .deployment_id
        .to_string();
    Ok(Json(Deployment { deployment_id }))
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
    let revision = read_revision(state, &jobs, operator.signer.key).await?;
    Ok(Json(PublicSharesRevision { revision }))
}

async fn read_revision(
    state: Arc<LocalState>,
    jobs: &Jobs,
    key: PublicKey,
) -> Result<u64, Problem> {
    let read_record = move || state.reader.get_public_shares(&key);
    let record = jobs.run_computation(Some(Hash(key.0)), JobClass::LargeCall, read_record);
    Ok(record.await?.map_or(0, |record| record.revision))
}

/// The revision of the signer's public shares [when the call arrived](crate::arrival).
pub(super) struct UploadArrival(ArrivalRevision);

impl<S: Sync> FromRequestParts<S> for UploadArrival
where
    Arc<Authenticator>: FromRef<S>,
    Arc<LocalState>: FromRef<S>,
    Arc<Jobs>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, router: &S) -> Result<Self, Problem> {
        let TokenKey(key) = TokenKey::from_request_parts(parts, router).await?;
        let state = Arc::<LocalState>::from_ref(router);
        let time = ArrivalTime::now(&state.reader);
        let _body_permit = parts.extensions.get().map(UnreadBody::charge).transpose()?;
        // Anyone can make a token, and only a listed signer may queue a job.
        let revision = match state.get_manifest().get_signer(&key).is_some() {
            true => read_revision(state, &Arc::<Jobs>::from_ref(router), key).await?,
            false => 0,
        };
        Ok(Self(ArrivalRevision { time, revision }))
    }
}

/// Add to the calling signer's public shares
///
/// `frostproof keys import --online` makes this call, with a token that the operator key signs.
#[utoipa::path(
    post, path = "/v1/signer/public-shares", tag = "manifest",
    params(
        ("If-Revision" = Option<u64>, Header, nullable = false, maximum = 18446744073709551615u64,
            description = "The revision that this call extends. Without it, a delayed call can replace a later share of a group."),
        ("Upload-Signature" = String, Header,
            description = "The operator key's signature of the deployment id, `If-Revision` and the body's hash."),
    ),
    request_body(content = Object, content_type = "application/json"),
    responses((status = 204, description = "Stored"), (status = 403), (status = 412), (status = 413), (status = 429)),
)]
pub(super) async fn upload_public_shares(
    State(uploader): State<Arc<Uploader>>,
    State(bodies): State<Arc<BodyReader>>,
    UploadArrival(arrival): UploadArrival,
    operator: Operator,
    expected_revision: ExpectedRevision,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Problem> {
    let (json, _body_permit) = operator.read_body(&bodies, body, MAX_UPLOAD_BYTES).await?;
    uploader
        .commit_upload(operator.signer.key, move |state| {
            let Operator {
                key, deployment_id, ..
            } = &operator;
            let upload = PublicSharesUpload::new(deployment_id, expected_revision.0, &json);
            key.verify_field(
                &headers,
                PublicSharesUpload::SIGNATURE_FIELD,
                deployment_id,
                &upload,
            )?;
            create_public_shares_command(state, &operator.signer, &json, expected_revision, arrival)
        })
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Serialize, ToSchema)]
pub(super) struct Enrollments {
    /// That of the manifest and the uploaded one, if they exist.
    #[schema(value_type = Vec<Object>)]
    enrollments: Vec<Signed<Enrollment>>,
}

/// List the calling signer's enrollments, whose groups its next one must keep
#[utoipa::path(
    get, path = "/v1/signer/enrollments", tag = "manifest",
    responses((status = 200, description = "The enrollments", body = Enrollments), (status = 403)),
)]
pub(super) async fn list_enrollments(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    Operator { signer, .. }: Operator,
) -> Result<Response, Problem> {
    jobs.build_list_response(Hash(signer.key.0), move || {
        let uploaded = state.reader.get_uploaded_enrollment(&signer.key)?;
        let enrollments = Vec::from_iter(signer.enrollment.iter().cloned().chain(uploaded));
        Ok(Json(Enrollments { enrollments }))
    })
    .await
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
