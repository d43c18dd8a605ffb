//! The calls of a signer's operator, who authenticates with the operator key.

use std::{collections::HashSet, sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{FromRequestParts, State},
    http::{StatusCode, header, request::Parts},
    response::IntoResponse,
};
use frostproof_protocol::{Enrollment, Hash, Manifest, PublicKey, Signed, SignerEntry};
use frostproof_provision::{PublicShares, validate_signer, verify_signer_token};
use frostproof_store::{Command, PublicSharesRecord, Response};
use tokio::time::Instant;

use crate::{
    acceptance::CallSize,
    authentication::{Caller, parse_bearer_token},
    body::parse_body,
    context::Api,
    problem::{ErrorCode, Problem},
};

/// Room for about 10,000 groups.
const MAX_UPLOAD_BYTES: usize = 4 << 20;
/// Bounds what one signer can write to the log through one gateway. An enrollment needs no such bound, since each must add a group.
const PUBLIC_SHARE_BYTES_PER_MS: u64 = 16;

/// Proves that the caller holds the operator key of this signer, which is not retired.
pub(super) struct Operator {
    signer: SignerEntry,
    received_at: Instant,
}

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let received_at = Instant::now();
        let token = parts
            .headers
            .get(header::AUTHORIZATION)
            .and_then(parse_bearer_token);
        let token = token.unwrap_or_default();
        if api
            .context
            .reader
            .get_token(&Hash::digest(token.as_bytes()))
            .is_some()
        {
            Caller::from_request_parts(parts, api).await?;
            let detail = "this call needs a token that a signer's operator key made";
            return Err(Problem::new(ErrorCode::Forbidden, detail));
        }
        let key = verify_signer_token(token, api.context.clock.get_unix_ms())
            .map_err(|error| Problem::new(ErrorCode::Unauthenticated, error))?;
        match api
            .get_manifest()
            .get_signer(&key)
            .filter(|signer| !signer.retired)
        {
            Some(signer) => Ok(Self {
                signer: signer.clone(),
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
    /// Commits the command that `create_command` makes from the body, if it makes one.
    async fn upload(
        self,
        api: &Arc<Api>,
        body: Body,
        create_command: impl FnOnce(&Api, SignerEntry, &[u8]) -> Result<Option<Command>, Problem>
        + Send
        + 'static,
    ) -> Result<StatusCode, Problem> {
        let Self {
            signer,
            received_at,
        } = self;
        let owner = Hash(signer.key.0);
        let (json, _body_permit) = api
            .read_body_of(owner, received_at, body, MAX_UPLOAD_BYTES)
            .await?;
        commit_upload(api, move |api| create_command(api, signer, &json)).await?;
        Ok(StatusCode::NO_CONTENT)
    }
}

/// Commits the command that `create_command` makes from the current state, if it makes one.
pub(crate) async fn commit_upload(
    api: &Arc<Api>,
    create_command: impl FnOnce(&Arc<Api>) -> Result<Option<Command>, Problem> + Send + 'static,
) -> Result<(), Problem> {
    let mut next_upload_times = api.upload_lock.lock().await;
    api.barrier.synchronize(Instant::now()).await?;
    if api.context.reader.get_command_version() < 2 {
        let detail = "uploads need every gateway to run release 0.2";
        return Err(Problem::new(ErrorCode::Unavailable, detail));
    }
    let Some(command) = api.run_job(None, CallSize::Large, create_command).await? else {
        return Ok(());
    };
    if let Command::SavePublicShares(record) = &command {
        // A gateway of release 0.2.0 overwrites a record that was stored during its own upload.
        if api.context.reader.get_command_version() < 3 {
            let detail = "this gateway stores public shares only once all gateways are upgraded; until then, upload through one of release 0.2.0";
            return Err(Problem::new(ErrorCode::Unavailable, detail));
        }
        let now = Instant::now();
        let next_upload_at = next_upload_times.entry(record.operator_key).or_insert(now);
        if now < *next_upload_at {
            let wait_ms = (*next_upload_at - now).as_millis();
            let detail = format!("this signer may upload again in {wait_ms} ms");
            return Err(Problem::new(ErrorCode::Overloaded, detail));
        }
        *next_upload_at =
            now + Duration::from_millis(record.json.len() as u64 / PUBLIC_SHARE_BYTES_PER_MS);
    }
    if api.propose_commands(vec![command.encode()]).await?[0] == Response::Conflict {
        let detail = "another upload of this signer was stored meanwhile";
        return Err(Problem::new(ErrorCode::Unavailable, detail));
    }
    Ok(())
}

/// Get the calling signer's extract of the published manifest
///
/// `frostproof manifest enroll --online` makes this call, with a token that the operator key signs.
#[utoipa::path(
    get, path = "/v1/signer/manifest", tag = "manifest",
    responses(
        (status = 200, description = "The extract and the registry's signature", body = Object, content_type = "application/json"),
        (status = 403),
    ),
)]
pub(super) async fn get_signer_manifest(
    State(api): State<Arc<Api>>,
    operator: Operator,
) -> Result<impl IntoResponse, Problem> {
    let json = api.context.publisher.encode_part(operator.signer.key).await;
    let detail = "this gateway has no published edition that lists the signer";
    let json = json.ok_or_else(|| Problem::new(ErrorCode::ManifestMismatch, detail))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json))
}

/// Add to the calling signer's public shares
///
/// `frostproof keys import --online` makes this call, with a token that the operator key signs.
#[utoipa::path(
    post, path = "/v1/signer/public-shares", tag = "manifest",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 204, description = "Stored"), (status = 403), (status = 413), (status = 429)),
)]
pub(super) async fn upload_public_shares(
    State(api): State<Arc<Api>>,
    operator: Operator,
    body: Body,
) -> Result<StatusCode, Problem> {
    operator
        .upload(&api, body, create_public_shares_command)
        .await
}

/// Returns the stored shares, and their revision.
pub(super) fn load_public_shares(
    api: &Api,
    operator_key: &PublicKey,
) -> Result<Option<(PublicShares, u64)>, Problem> {
    let Some(record) = api.context.reader.get_public_shares(operator_key)? else {
        return Ok(None);
    };
    Ok(Some((parse_body(&record.json)?, record.revision)))
}

fn create_public_shares_command(
    api: &Api,
    signer: SignerEntry,
    json: &[u8],
) -> Result<Option<Command>, Problem> {
    let mut upload: PublicShares = parse_body(json)?;
    upload
        .check_origin(&signer.key)
        .map_err(Problem::from_malformed)?;
    let mut revision = 1;
    if let Some((stored, stored_revision)) = load_public_shares(api, &signer.key)? {
        upload.add_earlier_shares(stored.clone());
        if upload == stored {
            return Ok(None);
        }
        revision += stored_revision;
    }
    let manifest = api.get_manifest();
    upload
        .shares
        .retain(|id, _| manifest.get_group(id).is_none());
    let json = serde_json::to_vec(&upload).expect("every map has string keys");
    if json.len() > MAX_UPLOAD_BYTES {
        let detail = format!(
            "the signer's shares of unpublished groups are over the limit of {MAX_UPLOAD_BYTES} bytes"
        );
        return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
    }
    Ok(Some(Command::SavePublicShares(PublicSharesRecord {
        operator_key: signer.key,
        revision,
        json: json.into(),
    })))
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
    State(api): State<Arc<Api>>,
    operator: Operator,
    body: Body,
) -> Result<StatusCode, Problem> {
    operator
        .upload(&api, body, |api, signer, json| {
            create_enrollment_command(api, signer, parse_body(json)?)
        })
        .await
}

pub(crate) fn create_enrollment_command(
    api: &Api,
    mut signer: SignerEntry,
    upload: Signed<Enrollment>,
) -> Result<Option<Command>, Problem> {
    let listed = signer.enrollment.replace(upload.clone());
    validate_signer(&signer).map_err(Problem::from_malformed)?;
    let manifest = api.get_manifest();
    let uploaded_hashes = list_known_descriptors(&manifest, &upload);
    if uploaded_hashes.len() < upload.body.descriptor_hashes.len() {
        let detail = "the enrollment repeats a descriptor, or has one that this gateway's manifest does not list for the signer";
        return Err(Problem::new(ErrorCode::ManifestMismatch, detail));
    }
    let stored = api.context.reader.get_uploaded_enrollment(&signer.key)?;
    let mut is_new = true;
    for earlier in [listed, stored].iter().flatten() {
        let earlier_hashes = list_known_descriptors(&manifest, earlier);
        if !uploaded_hashes.is_superset(&earlier_hashes) {
            return Err(Problem::from_malformed(
                "the enrollment omits a group that the signer has accepted",
            ));
        }
        is_new &= uploaded_hashes != earlier_hashes;
    }
    Ok(is_new.then(|| Command::SaveEnrollment(Box::new(upload))))
}

/// Returns the accepted descriptors that `manifest` lists with the enrolling signer as a member.
fn list_known_descriptors<'a>(
    manifest: &Manifest,
    enrollment: &'a Signed<Enrollment>,
) -> HashSet<&'a Hash> {
    let Enrollment {
        operator_key,
        descriptor_hashes,
        ..
    } = &enrollment.body;
    let is_known = |hash: &&Hash| {
        (manifest.get_group_by_hash(hash))
            .is_some_and(|group| group.descriptor.find_operator(operator_key).is_some())
    };
    descriptor_hashes.iter().filter(is_known).collect()
}
