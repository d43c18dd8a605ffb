//! Submitting a batch. Its chunks are parsed, committed, awaited and encoded independently, so the
//! first requests are signed while the last are parsed, and the response is ready with the last result.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes},
    extract::State,
    http::{HeaderName, header},
    response::{IntoResponse, Response},
};
use frostproof_protocol::Priority;
use futures::{future::join_all, stream};
use serde::Serialize;
use tokio::{sync::Semaphore, time::sleep};
use utoipa::ToSchema;

use super::submit::SubmissionParts;
use crate::{
    acceptance::CallSize,
    acceptance_driver::SubmittingCall,
    authentication::{Caller, Submitter},
    call_source::CallSource,
    extract::{Query, WaitQuery},
    jobs::JobClass,
    json_writer::write_json,
    limits::SMALL_BODY_BYTES,
    memory_budget::MemoryPermit,
    metrics::ApiMetrics,
    openapi,
    problem::{ErrorCode, Problem},
    request_body::{NewRequest, find_first_priority, split_batch},
    request_view::RequestView,
    response_meter::CALL_BYTES,
    routing::RecordedCall,
};

const MAX_BATCH_BODY_BYTES: usize = 64 << 20;
/// What a waiting item holds beside its statement: its header or problem, and its futures.
const ITEM_BYTES: usize = 2 << 10;
/// A small body holds more items than this only if they are nearly empty.
const MAX_SMALL_CALL_ITEM_COUNT: usize = 1000;
/// Before the 503 for backfill that exceeds its memory, since a client may send again at once.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

#[derive(ToSchema)]
#[expect(
    dead_code,
    reason = "it describes the response, which is encoded in chunks"
)]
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

struct BatchCall {
    parts: Arc<SubmissionParts>,
    metrics: ApiMetrics,
    call: SubmittingCall,
    query: WaitQuery,
    job_class: JobClass,
    /// Keeps this call from queueing all of its jobs ahead of other calls' jobs.
    job_permits: Semaphore,
}

struct BatchBody {
    bytes: Bytes,
    _permit: MemoryPermit,
    /// `Some` if the first item is backfill.
    backfill_permit: Option<MemoryPermit>,
}

struct EncodedChunk {
    /// The results, separated by commas.
    json: Bytes,
    retry_after: Option<[(HeaderName, u32); 1]>,
    /// Whether that is the result of every item.
    is_unauthenticated: bool,
}

/// Submit up to 10,000 requests
///
/// Items succeed or fail independently. `wait` applies to the whole batch. If the first item is
/// backfill, items beyond the limits wait for admission for `wait`, but for 2 to 30 s, before they get 429.
#[utoipa::path(
    post, path = "/v1/batches", tag = "requests", params(WaitQuery, RecordedCall), request_body = openapi::Batch,
    responses((status = 200, description = "One result for each item", body = BatchResults), (status = 413)),
)]
pub(super) async fn submit_batch(
    State(parts): State<Arc<SubmissionParts>>,
    State(metrics): State<ApiMetrics>,
    submitter: Submitter,
    source: CallSource,
    _: RecordedCall,
    query: Result<Query<WaitQuery>, Problem>,
    body: Body,
) -> Result<Response, Problem> {
    let submit = async |caller: &Caller| {
        process_batch(parts, metrics, caller.clone(), source, query?.0, body).await
    };
    let (chunks, backfill_permit) = submitter.run(submit).await?;
    if chunks.is_empty() {
        submitter.confirm_token().await?;
    } else if chunks.iter().all(|chunk| chunk.is_unauthenticated) {
        return Err(Problem::from_revoked_token());
    }
    Ok(build_response(chunks, backfill_permit))
}

async fn read_batch(
    parts: &SubmissionParts,
    caller: &Caller,
    body: Body,
) -> Result<BatchBody, Problem> {
    let (mut priority, mut inspected_bytes, mut backfill_permit) = (None, 0, None);
    let mut is_refused = false;
    let inspect = |bytes: &Vec<u8>| {
        // A first item that is larger counts as live. The doubling keeps the work linear.
        if priority.is_none()
            && inspected_bytes < SMALL_BODY_BYTES
            && (bytes.len() >= 2 * inspected_bytes || bytes.len() == bytes.capacity())
        {
            inspected_bytes = bytes.len();
            priority = find_first_priority(&bytes[..bytes.len().min(SMALL_BODY_BYTES)]);
        }
        if priority != Some(Priority::Backfill) {
            return Ok(());
        }
        let permit = backfill_permit
            .get_or_insert_with(|| parts.memory.create_backfill_permit(caller.token.token_hash));
        (parts
            .memory
            .charge_backfill(permit, bytes.capacity(), CALL_BYTES))
        .inspect_err(|_| is_refused = true)
    };
    let result = (parts.bodies)
        .read_inspected_body(caller, body, MAX_BATCH_BODY_BYTES, inspect)
        .await;
    if is_refused {
        backfill_permit = None;
        sleep(REFUSAL_DELAY).await;
    }
    let (bytes, _permit) = result?;
    Ok(BatchBody {
        bytes,
        _permit,
        backfill_permit,
    })
}

async fn process_batch(
    parts: Arc<SubmissionParts>,
    metrics: ApiMetrics,
    caller: Caller,
    source: CallSource,
    query: WaitQuery,
    body: Body,
) -> Result<(Vec<EncodedChunk>, Option<Arc<MemoryPermit>>), Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let BatchBody {
        bytes,
        _permit,
        mut backfill_permit,
    } = read_batch(&parts, &caller, body).await?;
    let (mut call_size, priority) = match backfill_permit {
        Some(_) => (CallSize::Large, Priority::Backfill),
        None => (CallSize::from_body_bytes(bytes.len()), Priority::Normal),
    };
    let (token_hash, memory) = (caller.token.token_hash, parts.memory.clone());
    let (item_count, chunks, _item_permit, backfill_permit) = parts
        .jobs
        .run_computation(
            Some(token_hash),
            JobClass::new(call_size, priority),
            move || {
                let items = split_batch(&bytes)?;
                // The largest batch fits into any budget.
                let item_bytes =
                    (items.len() * ITEM_BYTES).min(memory.compute_max_call_bytes() / 2);
                if let Some(permit) = &mut backfill_permit {
                    memory.charge_backfill(permit, bytes.len(), item_bytes)?;
                }
                let permit = memory.charge_call(token_hash, item_bytes)?;
                Ok::<_, Problem>((
                    items.len(),
                    group_into_chunks(items),
                    permit,
                    backfill_permit,
                ))
            },
        )
        .await?;
    if item_count > MAX_SMALL_CALL_ITEM_COUNT {
        call_size = CallSize::Large;
    }
    let call = BatchCall {
        job_permits: Semaphore::new(parts.jobs.get_max_job_count()),
        parts,
        metrics,
        call: SubmittingCall {
            identity: source.identify_caller(&caller),
            caller,
            call_size,
            deadline,
            backfill_permit: backfill_permit.map(Arc::new),
        },
        query,
        job_class: JobClass::new(call_size, priority),
    };
    let chunks = join_all(chunks.into_iter().map(|items| call.process_chunk(items))).await;
    Ok((chunks, call.call.backfill_permit))
}

/// No chunk is empty.
fn group_into_chunks(items: Vec<Bytes>) -> Vec<Vec<Bytes>> {
    let mut chunk_bytes = 0;
    let is_same_chunk = |item: &Bytes, _next: &Bytes| {
        chunk_bytes += item.len();
        let has_capacity = chunk_bytes < SMALL_BODY_BYTES;
        if !has_capacity {
            chunk_bytes = 0;
        }
        has_capacity
    };
    items.chunk_by(is_same_chunk).map(<[_]>::to_vec).collect()
}

impl BatchCall {
    async fn process_chunk(&self, items: Vec<Bytes>) -> EncodedChunk {
        let (call, query) = (self.call.clone(), self.query);
        let (statements, answers) = self
            .run_job(move |parts| {
                let requests =
                    Vec::from_iter(items.iter().map(|item| NewRequest::parse_batch_item(item)));
                let statements = Vec::from_iter(
                    requests
                        .iter()
                        .map(|request| query.retain_statement(&request.as_ref().ok()?.statement)),
                );
                (
                    statements,
                    parts.acceptance.submit_requests(&call, requests),
                )
            })
            .await;
        let mut answers = answers.await;
        self.parts
            .outcomes
            .wait_for_outcomes(&self.call.caller, &mut answers, self.call.deadline)
            .await;

        let metrics = self.metrics.clone();
        self.run_job(move |parts| {
            let is_unauthenticated = answers.iter().all(|answer| {
                matches!(answer, Err(problem) if problem.get_code() == ErrorCode::Unauthenticated)
            });
            let mut retry_after = None;
            let results =
                answers.into_iter().zip(statements).map(|item| match item {
                    (Ok(request), statement) => BatchResult::Acknowledged(Box::new(
                        RequestView::new(&parts.state, *request, statement, query.has_envelope()),
                    )),
                    (Err(problem), _) => {
                        metrics.record_rejection(problem.get_status());
                        retry_after = problem.get_retry_after_header().or(retry_after.take());
                        BatchResult::Rejected(problem)
                    }
                });
            let results = Vec::from_iter(results);
            let sizes_bytes = results.iter().map(|result| match result {
                BatchResult::Acknowledged(view) => view.estimate_size_bytes(),
                BatchResult::Rejected(_) => 0,
            });
            let mut array = Vec::with_capacity(sizes_bytes.sum());
            write_json(&mut array, &results);
            let array = Bytes::from(array.into_boxed_slice());
            EncodedChunk {
                json: array.slice(1..array.len() - 1),
                retry_after,
                is_unauthenticated,
            }
        })
        .await
    }

    async fn run_job<T: Send + 'static>(
        &self,
        work: impl FnOnce(&SubmissionParts) -> T + Send + 'static,
    ) -> T {
        let _permit = self.job_permits.acquire().await;
        let parts = self.parts.clone();
        self.parts
            .jobs
            .run_computation(
                Some(self.call.caller.token.token_hash),
                self.job_class,
                move || work(&parts),
            )
            .await
    }
}

fn build_response(
    chunks: Vec<EncodedChunk>,
    backfill_permit: Option<Arc<MemoryPermit>>,
) -> Response {
    let retry_after = chunks.iter().find_map(|chunk| chunk.retry_after.clone());
    let results = chunks
        .into_iter()
        .flat_map(|chunk| [",".into(), chunk.json])
        .skip(1);
    let parts: Vec<Bytes> = [r#"{"results":["#.into()]
        .into_iter()
        .chain(results)
        .chain(["]}".into()])
        .collect();
    let content_length = [(
        header::CONTENT_LENGTH,
        parts.iter().map(Bytes::len).sum::<usize>(),
    )];
    let body = Body::from_stream(stream::iter(parts.into_iter().map(move |part| {
        // The permit lasts until the client has read the response.
        let _permit = &backfill_permit;
        Ok::<_, Infallible>(part)
    })));
    (
        retry_after,
        content_length,
        [(header::CONTENT_TYPE, "application/json")],
        body,
    )
        .into_response()
}
