//! Submitting requests, singly and in batches.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use frostproof_protocol::MAX_PAYLOAD_BYTES;
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::{
    task::coop::consume_budget,
    time::{Instant, sleep_until},
};
use utoipa::ToSchema;

use crate::{
    authentication::Caller,
    context::Api,
    extract::{Path, Query, WaitQuery},
    openapi,
    problem::Problem,
    request_body::{NewRequest, split_batch},
    request_view::RequestView,
    submission::{Acknowledged, Prepared},
};

/// Base64 adds a third, and some JSON encoders escape each `/` in it.
const MAX_REQUEST_BODY_BYTES: usize = 3 * MAX_PAYLOAD_BYTES;
const MAX_BATCH_BODY_BYTES: usize = 64 << 20;
/// Larger bodies are parsed and hashed off the runtime's worker threads.
const MAX_INLINE_BODY_BYTES: usize = 64 << 10;
/// A batch is prepared in chunks, so that its first requests are signed while the rest is parsed.
const CHUNK_REQUEST_COUNT: usize = 64;
const MAX_CONCURRENT_CHUNK_COUNT: usize = 4;
/// Bounds the log entries that one batch puts ahead of other callers' requests.
const MAX_CONCURRENT_PROPOSAL_COUNT: usize = 128;
/// Pacing may delay a batch by half of its `wait`, or by this much if that is more.
const MIN_PACING_ALLOWANCE: Duration = Duration::from_secs(1);

/// Submit a request
///
/// Any response with an `id` is an acknowledgement: the request is durable and will be signed or refused.
#[utoipa::path(
    post, path = "/v1/groups/{group}/requests", tag = "requests",
    params(
        ("group" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 512,
            description = "Scoped to the group. A retry with the same key returns the same request."),
        WaitQuery,
    ),
    request_body = openapi::NewRequest,
    responses(
        (status = 200, description = "Signed", body = RequestView),
        (status = 202, description = "Pending", body = RequestView),
        (status = 409, description = "Refused", body = RequestView, content_type = "application/problem+json"),
        (status = 403), (status = 404), (status = 413), (status = 422), (status = 429),
    ),
)]
pub(super) async fn submit_request(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Path(group): Path<String>,
    Query(query): Query<WaitQuery>,
    headers: HeaderMap,
    body: Body,
) -> Result<RequestView, Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let acknowledge = async {
        let idempotency_key = parse_idempotency_key(&headers)?;
        let (bytes, body_permit) = api.read_body(&caller, body, MAX_REQUEST_BODY_BYTES).await?;
        let is_inline = bytes.len() <= MAX_INLINE_BODY_BYTES;
        let owned_caller = caller.clone();
        let prepare = move |api: &Api| {
            api.prepare_request(
                &owned_caller,
                NewRequest::parse_single(&bytes, group, idempotency_key)?,
            )
        };
        let prepared = if is_inline {
            prepare(&api)
        } else {
            api.run_blocking(prepare).await
        };
        let request = api.commit_request(&caller, prepared?).await?;
        // Admission bounds the payloads of new requests, but not the copies that retries hold.
        let retained_permit = request.is_replayed.then_some(body_permit);
        Ok((request, retained_permit))
    };
    let (mut request, _retained_permit) = acknowledge
        .await
        .inspect_err(|problem| api.context.metrics.record_rejection(problem))?;
    api.wait_for_outcome(&mut request, deadline).await;
    Ok(request.into())
}

fn parse_idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Problem> {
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

#[derive(Serialize, ToSchema)]
struct BatchResults {
    /// One result for each item, in order: the body that the single call would return.
    results: Vec<BatchResult>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum BatchResult {
    Acknowledged(Box<RequestView>),
    Rejected(Problem),
}

/// Submit up to 10,000 requests
///
/// Items succeed or fail independently. `wait` applies to the whole batch.
#[utoipa::path(
    post, path = "/v1/batches", tag = "requests", params(WaitQuery), request_body = openapi::Batch,
    responses((status = 200, description = "One result for each item", body = BatchResults), (status = 413)),
)]
pub(super) async fn submit_batch(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Query(query): Query<WaitQuery>,
    body: Body,
) -> Result<Response, Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let (bytes, _body_permit) = api.read_body(&caller, body, MAX_BATCH_BODY_BYTES).await?;
    let items = api.run_blocking(move |_| split_batch(&bytes)).await?;
    let pacing_allowance = ((deadline - caller.received_at) / 2).max(MIN_PACING_ALLOWANCE);
    let mut results = commit_batch(&api, &caller, items, pacing_allowance).await;
    let mut is_waiting = true;
    for result in &mut results {
        // A finished item is looked up without a wait, and this thread serves other calls too.
        consume_budget().await;
        match result {
            Ok(request) => is_waiting = is_waiting && api.wait_for_outcome(request, deadline).await,
            Err(problem) => api.context.metrics.record_rejection(problem),
        }
    }
    api.run_blocking(move |api| {
        let view_result = |result: Result<Acknowledged, Problem>| match result {
            Ok(mut request) => {
                // The wait can end at one pending item while later items have finished.
                if request.outcome.is_none()
                    && let Ok(Some(stored)) = api.context.reader.get_request(&request.header.id)
                {
                    request.outcome = stored.outcome;
                }
                BatchResult::Acknowledged(Box::new(request.into()))
            }
            Err(problem) => BatchResult::Rejected(problem),
        };
        let retry_after = results
            .iter()
            .find_map(|result| result.as_ref().err()?.get_retry_after_header());
        let results = results.into_iter().map(view_result).collect();
        Ok((retry_after, Json(BatchResults { results })).into_response())
    })
    .await
}

async fn commit_batch(
    api: &Arc<Api>,
    caller: &Caller,
    items: Vec<Box<RawValue>>,
    pacing_allowance: Duration,
) -> Vec<Result<Acknowledged, Problem>> {
    // Once the log is unavailable, the remaining items fail without a timeout each.
    let log_failure = &OnceLock::<Problem>::new();
    let (started_at, item_count) = (Instant::now(), items.len() as u32);
    let lead_time = api.batch_pacer.get_lead_time(item_count);
    stream::iter(items)
        .chunks(CHUNK_REQUEST_COUNT)
        .map(|chunk| prepare_chunk(api, caller.clone(), chunk))
        .buffered(MAX_CONCURRENT_CHUNK_COUNT)
        .flat_map(stream::iter)
        .zip(stream::iter(1..))
        .map(|(prepared, item_number)| async move {
            let prepared = prepared?;
            let latest_start = started_at + pacing_allowance * item_number / item_count;
            pace_item(api, &prepared, latest_start, lead_time).await;
            if let Some(problem) = log_failure.get() {
                return Err(problem.clone());
            }
            api.commit_request(caller, prepared)
                .await
                .inspect_err(|problem| {
                    if problem.is_unavailable() {
                        log_failure.get_or_init(|| problem.clone());
                    }
                })
        })
        .buffered(MAX_CONCURRENT_PROPOSAL_COUNT)
        .collect()
        .await
}

async fn pace_item(api: &Api, prepared: &Prepared, latest_start: Instant, lead_time: Duration) {
    let now = Instant::now();
    if let Some(group) = prepared.get_proposed_group()
        && let start = api
            .batch_pacer
            .schedule_item(group, now, latest_start + lead_time)
        && start > now + lead_time
    {
        api.shutdown
            .run_until_cancelled(sleep_until(start - lead_time))
            .await;
    }
}

async fn prepare_chunk(
    api: &Arc<Api>,
    caller: Caller,
    chunk: Vec<Box<RawValue>>,
) -> Vec<Result<Prepared, Problem>> {
    let item_count = chunk.len();
    let prepare = move |api: &Api| {
        Ok(chunk
            .iter()
            .map(|item| {
                api.prepare_request(
                    &caller,
                    NewRequest::parse_batch_item(item.get().as_bytes())?,
                )
            })
            .collect())
    };
    api.run_blocking(prepare)
        .await
        .unwrap_or_else(|problem| (0..item_count).map(|_| Err(problem.clone())).collect())
}
