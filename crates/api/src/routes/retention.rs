//! Reading and setting the retention period.

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc};

use axum::{Json, body::Body, extract::State};
use frostproof_store::{Command, Response, RetentionPolicy};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    arrival::Arrival,
    authentication::Admin,
    body::{BodyReader, parse_body},
    expected_revision::ExpectedRevision,
    local_state::LocalState,
    problem::Problem,
    proposer::Proposer,
    request_body::validate_integer,
};

const MAX_BODY_BYTES: usize = 1024;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
struct NewRetention {
    /// Null keeps requests forever. The field is required, so that this is explicit.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required, value_type = Option<u64>, minimum = 1, maximum = 4294967295u64)]
    period_seconds: Option<f64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Retention {
    /// The running time after which a finished request is deleted. Null means never.
    period_seconds: Option<u64>,
    /// If false, the period is the longest of `configured_seconds`, or null if one of them is.
    set_by_admin: bool,
    /// The `retention_days` of each gateway, in seconds, by its name.
    configured_seconds: BTreeMap<String, Option<u64>>,
    /// Increases with each change, for the header `If-Revision`.
    revision: u64,
}

impl Retention {
    fn new(policy: &RetentionPolicy, state: &LocalState) -> Self {
        let manifest = state.get_manifest();
        let settings = manifest.get_document().gateways.iter().map(|gateway| {
            let period = policy.configured_periods.get(&gateway.key);
            (gateway.name.to_string(), period.map(|period| period.get()))
        });
        Self {
            period_seconds: policy.get_period(&manifest).map(NonZeroU64::get),
            set_by_admin: policy.admin_period.is_some(),
            configured_seconds: settings.collect(),
            revision: policy.revision,
        }
    }
}

/// During an upgrade, a leader of release 0.3.0 deletes by its own setting, whatever the policy says.
fn read_policy(state: &LocalState) -> Result<Arc<RetentionPolicy>, Problem> {
    if state.reader.get_command_version() < 4 {
        let detail = "the retention period is available once all gateways are upgraded";
        return Err(Problem::from_unavailable(detail));
    }
    Ok(state.reader.get_retention_policy())
}

/// Get the retention period
#[utoipa::path(
    get, path = "/v1/retention", tag = "retention",
    responses((status = 200, description = "The period in force", body = Retention), (status = 403)),
)]
pub(super) async fn get_retention(
    State(state): State<Arc<LocalState>>,
    _: Admin,
) -> Result<Json<Retention>, Problem> {
    let policy = read_policy(&state)?;
    Ok(Json(Retention::new(&policy, &state)))
}

/// Set the retention period
///
/// It replaces the gateways' `retention_days`, and also applies to the requests that have finished.
#[utoipa::path(
    put, path = "/v1/retention", tag = "retention", request_body = NewRetention,
    params(
        ("If-Revision" = Option<u64>, Header, nullable = false, maximum = 18446744073709551615u64,
            description = "The `revision` that this call replaces. Without it, a delayed call can replace a later period."),
    ),
    responses((status = 200, description = "The period in force", body = Retention), (status = 403), (status = 412), (status = 413)),
)]
pub(super) async fn set_retention(
    State(state): State<Arc<LocalState>>,
    State(proposer): State<Arc<Proposer>>,
    State(bodies): State<Arc<BodyReader>>,
    arrival: Arrival,
    Admin(caller): Admin,
    expected_revision: ExpectedRevision,
    body: Body,
) -> Result<Json<Retention>, Problem> {
    // Before the body, which can be delayed too.
    let stored_policy = read_policy(&state)?;
    let (bytes, _body_permit) = bodies.read_body(&caller, body, MAX_BODY_BYTES).await?;
    let request: NewRetention = parse_body(&bytes)?;
    let period = (request.period_seconds)
        .map(|seconds| validate_integer("period_seconds", seconds, u32::MAX.into()))
        .transpose()?
        .map(|seconds| NonZeroU64::new(seconds).expect("the minimum is 1"));
    expected_revision.check_revision(
        arrival.get_retention_revision(),
        &state.reader,
        stored_policy.revision,
    )?;
    let policy = stored_policy.with_admin_period(period);
    let command = Command::SetRetention(policy.clone());
    // The conflict may be that of the command's second copy, so the outcome is unknown. Another
    // proposal could replace the period of a call that began after the client abandoned this one.
    if proposer.propose_authorized(&caller.token, command).await? == Response::Conflict {
        return Err(Problem::from_unavailable(
            "the retention policy was changed concurrently",
        ));
    }
    let admin_token_id = &caller.token.id;
    tracing::info!(period_seconds = ?period, admin_token_id, "set the retention period");
    Ok(Json(Retention::new(&policy, &state)))
}
