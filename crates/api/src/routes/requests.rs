//! Looking up and cancelling a request.

use std::sync::Arc;

use axum::{
    Json,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{MemberMask, RequestId};
use frostproof_store::{Outcome, RefusalCode, RequestResult, RequestStatus};
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::{
    acceptance::Acknowledged,
    arrival::RequestArrival,
    authentication::{Authenticator, Caller},
    extract::{Path, Query, WaitQuery, parse_header},
    group_binding::resolve_request_group,
    jobs::Jobs,
    local_state::LocalState,
    outcomes::OutcomeWaiter,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
    request_view::RequestView,
};

/// Identifies one use of an id, since retention frees an id that is derived from an idempotency key.
const ACCEPTANCE_TIME_FIELD: &str = "If-Accepted-At";

fn create_not_found(id: &str) -> Problem {
    Problem::new(
        ErrorCode::RequestNotFound,
        format!("no request has the id {id:?}"),
    )
}

pub(super) async fn load_request(
    state: &LocalState,
    caller: &Caller,
    id: &str,
) -> Result<RequestStatus, Problem> {
    let request_id: RequestId = id.parse().map_err(|_| create_not_found(id))?;
    // An id is derived from the idempotency key, so a 403 would confirm another group's key.
    let stored = state.load_request(request_id, caller.received_at, |group| {
        caller.can_access(group)
    });
    stored.await?.ok_or_else(|| create_not_found(id))
}

/// Get a request
#[utoipa::path(
    get, path = "/v1/requests/{id}", tag = "requests", params(("id" = String, Path), WaitQuery),
    responses(
        (status = 200, description = "Signed", body = RequestView),
        (status = 202, description = "Pending", body = RequestView),
        (status = 409, description = "Refused", body = RequestView, content_type = "application/problem+json"),
        (status = 404),
    ),
)]
pub(super) async fn get_request(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    State(outcomes): State<Arc<OutcomeWaiter>>,
    State(authenticator): State<Arc<Authenticator>>,
    caller: Caller,
    Path(id): Path<String>,
    Query(query): Query<WaitQuery>,
) -> Result<Response, Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let stored = load_request(&state, &caller, &id).await?;
    // `Authenticator::guard_read` passes a 202.
    authenticator.check_token(&caller.token.token_hash)?;
    let sequence = stored.sequence;
    let mut answers = [Acknowledged::from_stored(stored, &state.get_manifest()).map(Box::new)];
    outcomes
        .wait_for_outcomes(&caller, &mut answers, deadline)
        .await;
    let [answer] = answers;
    build_response(
        &state,
        &jobs,
        &caller,
        *answer?,
        sequence,
        query.has_envelope(),
    )
    .await
}

/// Reads the statement at `sequence`. That comes last, so that waiting calls hold no payloads.
async fn build_response(
    state: &Arc<LocalState>,
    jobs: &Jobs,
    caller: &Caller,
    request: Acknowledged,
    sequence: u64,
    has_envelope: bool,
) -> Result<Response, Problem> {
    if request.outcome.is_none()
        && let Some(pending) = state.reader.get_pending_request(&request.header.id)
        && pending.header == request.header
    {
        let statement = Some(pending.statement.clone());
        return Ok(RequestView::new(state, request, statement, has_envelope).into_response());
    }
    let (reader, state) = (&state.reader, state.clone());
    jobs.build_large_response(caller.token.token_hash, reader, move |reader| {
        let statement = reader.get_statement(sequence)?;
        // Retention deletes the statement of a refused request, and keeps its tombstone.
        let result = request.outcome.as_ref().map(|outcome| &outcome.result);
        if statement.is_none() && !matches!(result, Some(RequestResult::Refused { .. })) {
            return Err(create_not_found(&request.header.id.to_string()));
        }
        Ok(RequestView::new(
            &state,
            request.clone(),
            statement,
            has_envelope,
        ))
    })
    .await
}

/// Cancel a request
///
/// A pending request is refused with the code `cancelled`, and a finished one is returned unchanged.
#[utoipa::path(
    post, path = "/v1/requests/{id}/cancel", tag = "requests",
    params(
        ("id" = String, Path),
        ("If-Accepted-At" = Option<u64>, Header, nullable = false, maximum = 18446744073709551615u64,
            description = "The request's `accepted_at_unix_ms`. Without it, a delayed call can cancel a later request with the same idempotency key."),
    ),
    responses(
        (status = 200, description = "Signed before the cancellation", body = RequestView),
        (status = 409, description = "Refused", body = RequestView, content_type = "application/problem+json"),
        (status = 403), (status = 404),
    ),
)]
pub(super) async fn cancel_request(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    State(proposer): State<Arc<Proposer>>,
    arrival: RequestArrival,
    mut caller: Caller,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let expected_unix_ms: Option<u64> = parse_header(&headers, ACCEPTANCE_TIME_FIELD)?;
    let mut stored = load_request(&state, &caller, &id).await?;
    if let Some(unix_ms) = expected_unix_ms
        && unix_ms != stored.header.accepted_at_unix_ms
    {
        let detail = format!("no request has the id {id:?} and the accepted_at_unix_ms {unix_ms}");
        return Err(Problem::new(ErrorCode::RequestNotFound, detail));
    }
    if expected_unix_ms.is_none() {
        arrival.check_request(&state.reader, &stored)?;
    }
    let sequence = stored.sequence;
    if stored.outcome.is_none() {
        let result = RequestResult::Refused {
            code: RefusalCode::Cancelled,
            detail: format!("token {} cancelled the request", caller.token.id),
        };
        let outcome = Outcome {
            finished_at_unix_ms: get_unix_ms(),
            result,
        };
        let command = (state.reader).create_finish_command(sequence, stored.header.id, outcome);
        proposer.propose_authorized(&caller.token, command).await?;
        // The first committed outcome wins, and this gateway may not have applied it.
        caller.received_at = Instant::now();
        stored = load_request(&state, &caller, &id).await?;
        // Retention has deleted the request during the call, and its key was reused.
        if stored.sequence != sequence {
            return Err(create_not_found(&id));
        }
    }
    build_response(
        &state,
        &jobs,
        &caller,
        Acknowledged::from_stored(stored, &state.get_manifest())?,
        sequence,
        true,
    )
    .await
}

/// The coordinator's account of how a request was signed. It is not evidence.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct Attempts {
    /// Null unless the request is signed.
    coordinator: Option<String>,
    /// The first 16 rounds. They include the probe rounds, which test slow members and which `attempt_count` omits.
    items: Vec<Attempt>,
}

/// Members are listed by signer name.
#[derive(Serialize, ToSchema)]
struct Attempt {
    /// Milliseconds from the coordinator's receipt of the request.
    start_offset_ms: u32,
    selected: Vec<String>,
    /// Members that had not answered when the request was signed.
    silent: Vec<String>,
    declined: Vec<String>,
    invalid: Vec<String>,
}

/// List the attempts of a signed request
#[utoipa::path(
    get, path = "/v1/requests/{id}/attempts", tag = "requests", params(("id" = String, Path)),
    responses((status = 200, description = "The attempts", body = Attempts), (status = 404)),
)]
pub(super) async fn list_attempts(
    State(state): State<Arc<LocalState>>,
    caller: Caller,
    Path(id): Path<String>,
) -> Result<Json<Attempts>, Problem> {
    let stored = load_request(&state, &caller, &id).await?;
    let group = resolve_request_group(&state.get_manifest(), &stored)?;
    let Some(RequestResult::Signed {
        coordinator,
        attempts,
        ..
    }) = stored.outcome.map(|outcome| outcome.result)
    else {
        return Ok(Json::default());
    };
    let list_names = |mask: MemberMask| {
        let members = group.member_names.iter().enumerate();
        members
            .filter(|(index, _)| mask.contains(*index))
            .map(|(_, name)| name.to_string())
            .collect()
    };
    let items = attempts.iter().map(|attempt| Attempt {
        start_offset_ms: attempt.start_offset_ms,
        selected: list_names(attempt.selected_mask),
        silent: list_names(attempt.silent_mask),
        declined: list_names(attempt.declined_mask),
        invalid: list_names(attempt.invalid_mask),
    });
    Ok(Json(Attempts {
        coordinator: Some(coordinator.to_string()),
        items: items.collect(),
    }))
}
