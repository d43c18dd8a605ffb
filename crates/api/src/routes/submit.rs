//! Submitting one request.

use std::sync::Arc;

use axum::{
    body::Body,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use frostproof_protocol::{MAX_PAYLOAD_BYTES, Priority};

use crate::{
    acceptance::CallSize,
    acceptance_driver::{AcceptanceDriver, SubmittingCall},
    authentication::{Caller, Submitter},
    body::BodyReader,
    call_memory::CallMemory,
    call_source::CallSource,
    extract::{Path, Query, WaitQuery},
    jobs::{JobClass, Jobs},
    local_state::LocalState,
    openapi,
    outcomes::OutcomeWaiter,
    problem::Problem,
    request_body::NewRequest,
    request_view::RequestView,
    response_meter::CALL_BYTES,
    routing::RecordedCall,
};

/// Base64 adds a third, and some JSON encoders escape each `/` in it.
const MAX_REQUEST_BODY_BYTES: usize = 3 * MAX_PAYLOAD_BYTES;

/// The parts that a submission passes through.
pub(crate) struct SubmissionParts {
    pub bodies: Arc<BodyReader>,
    pub jobs: Arc<Jobs>,
    pub memory: Arc<CallMemory>,
    pub acceptance: Arc<AcceptanceDriver>,
    pub outcomes: Arc<OutcomeWaiter>,
    pub state: Arc<LocalState>,
}

/// Submit a request
///
/// Any response with an `id` is an acknowledgement: the request is durable and will be signed or refused.
#[utoipa::path(
    post, path = "/v1/groups/{group}/requests", tag = "requests",
    params(
        ("group" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 512,
            description = "Scoped to the group. A retry with the same key returns the same request."),
        WaitQuery, RecordedCall,
    ),
    request_body = openapi::NewRequest,
    responses(
        (status = 200, description = "Signed", body = RequestView),
        (status = 202, description = "Pending", body = RequestView),
        (status = 409, description = "Refused", body = RequestView, content_type = "application/problem+json"),
        (status = 403), (status = 404), (status = 413), (status = 422), (status = 429),
    ),
)]
#[expect(clippy::too_many_arguments, reason = "each is an extractor")]
pub(super) async fn submit_request(
    State(parts): State<Arc<SubmissionParts>>,
    submitter: Submitter,
    source: CallSource,
    _: RecordedCall,
    group: Result<Path<String>, Problem>,
    query: Result<Query<WaitQuery>, Problem>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let submit = async |caller: &Caller| {
        process_request(&parts, caller, source, group?.0, query?.0, &headers, body).await
    };
    submitter.run(submit).await
}

async fn process_request(
    parts: &SubmissionParts,
    caller: &Caller,
    source: CallSource,
    group: String,
    query: WaitQuery,
    headers: &HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let idempotency_key = parse_idempotency_key(headers)?;
    let (bytes, body_permit) = parts
        .bodies
        .read_body(caller, body, MAX_REQUEST_BODY_BYTES)
        .await?;
    let call_size = CallSize::from_body_bytes(bytes.len());
    let (token_hash, job_class) = (
        caller.token.token_hash,
        JobClass::new(call_size, Priority::Normal),
    );
    let mut call = SubmittingCall {
        caller: caller.clone(),
        identity: source.identify_caller(caller),
        call_size,
        deadline,
        backfill_permit: None,
    };
    let (acceptance, memory) = (parts.acceptance.clone(), parts.memory.clone());
    let (statement, answers, _call) = parts
        .jobs
        .run_computation(Some(token_hash), job_class, move || {
            let request = NewRequest::parse_single(&bytes, group, idempotency_key)?;
            if request.priority == Priority::Backfill {
                let mut permit = memory.create_backfill_permit(token_hash);
                memory.charge_backfill(&mut permit, bytes.len(), CALL_BYTES + bytes.len())?;
                call.backfill_permit = Some(Arc::new(permit));
            }
            let statement = query.retain_statement(&request.statement);
            let answers = acceptance.submit_requests(&call, vec![Ok(request)]);
            Ok::<_, Problem>((statement, answers, call))
        })
        .await?;
    let mut answers = answers.await;
    let is_replayed = answers.iter().flatten().any(|request| request.is_replayed);
    // Admission bounds the payloads of new requests, but not the copies that retries hold.
    let _retained_permit = is_replayed.then_some(body_permit);
    parts
        .outcomes
        .wait_for_outcomes(caller, &mut answers, deadline)
        .await;
    let request = answers.remove(0)?;
    let state = parts.state.clone();
    Ok(parts
        .jobs
        .run_computation(Some(token_hash), job_class, move || {
            RequestView::new(&state, *request, statement, query.has_envelope()).into_response()
        })
        .await)
}

pub(super) fn parse_idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Problem> {
    let mut values = headers.get_all("idempotency-key").iter();
    match (values.next(), values.next()) {
        (None, _) => Ok(None),
        (Some(value), None) => String::from_utf8(value.as_bytes().to_vec())
            .map(Some)
            .map_err(|_| Problem::from_malformed("the Idempotency-Key header is not UTF-8")),
        (Some(_), Some(_)) => Err(Problem::from_malformed(
            "the Idempotency-Key header is repeated",
        )),
    }
}
