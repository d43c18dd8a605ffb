//! Exclusions, coordinator bans and their evidence bundles.

use std::sync::Arc;

use axum::{Json, extract::State, http::header, response::IntoResponse};
use frostproof_evidence::encode_bundle_json;
use frostproof_protocol::{Evidence, Hash, Manifest, ManifestDocument, Name};
use frostproof_provision::extract_manifest;
use frostproof_store::ExclusionRecord;
use serde::Serialize;
use utoipa::ToSchema;

use super::page::Page;
use crate::{
    authentication::Caller,
    extract::{PageQuery, Path, Query},
    group_binding::resolve_group,
    jobs::Jobs,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
};

#[derive(Serialize, ToSchema)]
#[schema(as = Exclusion)]
pub(super) struct ExclusionView {
    #[schema(value_type = String)]
    group: Name,
    /// The signer's node name.
    #[schema(value_type = String)]
    pub member: Name,
    #[schema(value_type = String)]
    evidence_id: Hash,
    pub excluded_at_unix_ms: u64,
}

impl From<&ExclusionRecord> for ExclusionView {
    fn from(record: &ExclusionRecord) -> Self {
        Self {
            group: record.group.clone(),
            member: record.member.clone(),
            evidence_id: record.evidence_id,
            excluded_at_unix_ms: record.excluded_at_unix_ms,
        }
    }
}

/// List exclusions, oldest first
#[utoipa::path(
    get, path = "/v1/exclusions", tag = "evidence", params(PageQuery),
    responses((status = 200, description = "Exclusions in the token's scope", body = Page<ExclusionView>)),
)]
pub(super) async fn list_exclusions(
    State(state): State<Arc<LocalState>>,
    caller: Caller,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<ExclusionView>>, Problem> {
    state.reader.read_exclusions(|records| {
        Page::from_entries(
            (0..).zip(records),
            query.parse_cursor()?,
            query.limit,
            |record| caller.can_access(&record.group).then(|| record.into()),
        )
        .map(Json)
    })
}

#[derive(Serialize, ToSchema)]
pub(super) struct Equivocation {
    coordinator: String,
    evidence_id: String,
    banned_at_unix_ms: u64,
}

/// List banned coordinators, oldest first
#[utoipa::path(
    get, path = "/v1/equivocations", tag = "evidence", params(PageQuery),
    responses((status = 200, description = "Bans apply to all groups", body = Page<Equivocation>)),
)]
pub(super) async fn list_equivocations(
    State(state): State<Arc<LocalState>>,
    _: Caller,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<Equivocation>>, Problem> {
    let bans = (0..).zip(state.reader.list_bans());
    Page::from_entries(bans, query.parse_cursor()?, query.limit, |ban| {
        Some(Equivocation {
            coordinator: ban.coordinator.to_string(),
            evidence_id: ban.evidence_id.to_string(),
            banned_at_unix_ms: ban.banned_at_unix_ms,
        })
    })
    .map(Json)
}

/// Returns the bundle and, for an exclusion, its group.
fn load_evidence(
    state: &LocalState,
    caller: &Caller,
    id: &str,
) -> Result<(Evidence, Option<Name>), Problem> {
    let create_not_found = || {
        Problem::new(
            ErrorCode::EvidenceNotFound,
            format!("no evidence has the id {id:?}"),
        )
    };
    let evidence_id: Hash = id.parse().map_err(|_| create_not_found())?;
    let evidence = state
        .reader
        .get_evidence(&evidence_id)?
        .ok_or_else(create_not_found)?;
    let group = match &evidence {
        // It holds two hashes and no message.
        Evidence::Equivocation(_) => None,
        Evidence::Exclusion(_) => {
            let group = state.reader.read_exclusions(|records| {
                records
                    .iter()
                    .find(|record| record.evidence_id == evidence_id)
                    .map(|record| record.group.clone())
            });
            Some(
                group
                    .filter(|group| caller.can_access(group))
                    .ok_or_else(create_not_found)?,
            )
        }
    };
    Ok((evidence, group))
}

/// Get an evidence bundle
#[utoipa::path(
    get, path = "/v1/evidence/{evidence_id}", tag = "evidence", params(("evidence_id" = String, Path)),
    responses(
        (status = 200, description = "The file that frostproof-check reads", body = Object, content_type = "application/json"),
        (status = 404),
    ),
)]
pub(super) async fn get_evidence(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Path(evidence_id): Path<String>,
) -> Result<impl IntoResponse, Problem> {
    jobs.build_list_response(caller.token.token_hash, move || {
        let (evidence, _) = load_evidence(&state, &caller, &evidence_id)?;
        Ok((
            [(header::CONTENT_TYPE, "application/json")],
            encode_bundle_json(&evidence),
        ))
    })
    .await
}

/// Get the manifest extract that a bundle is checked against
#[utoipa::path(
    get, path = "/v1/evidence/{evidence_id}/manifest", tag = "evidence", params(("evidence_id" = String, Path)),
    responses(
        (status = 200, description = "The bundle's group, with its members' enrollments", body = Object, content_type = "application/json"),
        (status = 404),
    ),
)]
pub(super) async fn get_evidence_manifest(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Path(evidence_id): Path<String>,
) -> Result<impl IntoResponse, Problem> {
    let manifest = state.load_manifest(caller.received_at).await?;
    jobs.build_list_response(caller.token.token_hash, move || {
        let (_, group_id) = load_evidence(&state, &caller, &evidence_id)?;
        build_extract(&state, &manifest, group_id).map(Json)
    })
    .await
}

/// Returns the extract with the members' enrollments for `group_id`, if there is one.
pub(super) fn build_extract(
    state: &LocalState,
    manifest: &Manifest,
    group_id: Option<Name>,
) -> Result<ManifestDocument, Problem> {
    let reader = &state.reader;
    let mut extract = extract_manifest(manifest, &group_id);
    if let Some(id) = group_id {
        let group = resolve_group(manifest, reader, &id)?;
        for signer in &mut extract.signers {
            signer.enrollment =
                reader.find_enrollment(manifest, &signer.key, &group.descriptor_hash)?;
        }
    }
    Ok(extract)
}
