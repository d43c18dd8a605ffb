//! Signing many statements through the batch call.

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
    pin::pin,
    time::Duration,
};

use frostproof_formats::validate_statement;
use frostproof_protocol::{MAX_PAYLOAD_BYTES, Priority, PublicKey, RequestId};
use futures::{
    FutureExt, Stream, StreamExt,
    stream::{self, FuturesUnordered},
};
use rayon::prelude::*;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, sleep_until};

use crate::{
    Client, Error, Problem, RequestStatus, SignRequest, SignedRequest,
    http::{
        AUTHORIZATION_REQUIRED, BACKFILL_POLL_SECONDS, Call, DEFAULT_RETRY_AFTER, Gateways,
        LONG_POLL_SECONDS, MIN_POLL_INTERVAL, compute_deadline, is_result_status,
        is_retryable_status,
    },
    key_lookups::KeyLookups,
    pipeline::lock,
    signing::{UnverifiedResult, verify_result, verify_results},
};

/// Small chunks return results steadily, and concurrent ones keep the cluster busy meanwhile.
const MAX_CHUNK_ITEM_COUNT: usize = 250;
const MAX_CHUNK_BYTES: usize = 2 << 20;
const MAX_CONCURRENT_CHUNK_COUNT: usize = 8;
/// Concurrent uploads share the uplink, and a gateway limits the time of each. With this bound, a
/// batch succeeds over any link that carries one largest payload.
const MAX_CONCURRENT_UPLOAD_BYTES: usize = MAX_PAYLOAD_BYTES;
/// An acknowledged request with a larger statement is polled by its id.
const MAX_RESUBMITTED_STATEMENT_BYTES: usize = 2 << 10;
const MAX_CONCURRENT_POLLS_PER_CHUNK: usize = 8;
/// The caller waits for the verification of the last chunks. Fewer signatures are not worth a thread.
const ITEMS_PER_THREAD: usize = 64;

/// A request without a result.
struct Item<'a> {
    index: usize,
    request: &'a SignRequest,
    group_key: PublicKey,
    acknowledged_id: Option<RequestId>,
    /// Why the last submission was not acknowledged.
    last_problem: Option<Problem>,
    /// The indexes of the gateways that returned `authorization_required`.
    unlisted_gateways: BTreeSet<usize>,
    /// An earlier submission ended with a 5xx for this item.
    may_be_stored: bool,
}

#[derive(Serialize)]
struct BatchBody<'a> {
    requests: Vec<Cow<'a, SignRequest>>,
}

#[derive(Deserialize)]
struct BatchResponse {
    results: Vec<Value>,
}

type ItemResult = Result<SignedRequest, Error>;

/// What one call made of its items.
#[derive(Default)]
struct ChunkOutcome<'a> {
    results: Vec<(Item<'a>, ItemResult)>,
    unfinished: Vec<Item<'a>>,
    retry_at: Option<Instant>,
    /// No gateway worked, so one that returns ends the delay.
    awaits_gateway: bool,
}

struct ChunkResponse {
    /// One for each item.
    bodies: Vec<Value>,
    gateway_index: usize,
    retry_after: Duration,
    awaits_gateway: bool,
}

impl Client {
    /// Signs any number of requests, and calls `on_result` exactly once for each index of
    /// `requests`, in the order of completion. Throttled requests are submitted again.
    pub async fn sign_batch(
        &self,
        requests: &[SignRequest],
        timeout: Duration,
        mut on_result: impl FnMut(usize, Result<SignedRequest, Error>),
    ) {
        let deadline = compute_deadline(timeout);
        let handle_result = |index, _: &SignRequest, result| on_result(index, result);
        self.sign_items(requests, stream::empty(), deadline, handle_result)
            .await;
    }

    /// As [`Client::sign_batch`], but submits each request as soon as `requests` yields it with
    /// its index. The call does not end before `requests` does.
    pub async fn sign_stream<'a>(
        &self,
        requests: impl Stream<Item = (usize, &'a SignRequest)>,
        timeout: Duration,
        on_result: impl FnMut(usize, &SignRequest, Result<SignedRequest, Error>),
    ) {
        let deadline = compute_deadline(timeout);
        self.sign_items(&[], requests, deadline, on_result).await;
    }

    async fn sign_items<'a>(
        &self,
        first_requests: &'a [SignRequest],
        later_requests: impl Stream<Item = (usize, &'a SignRequest)>,
        deadline: Instant,
        mut on_result: impl FnMut(usize, &SignRequest, ItemResult),
    ) {
        let max_count = MAX_CONCURRENT_CHUNK_COUNT * MAX_CHUNK_ITEM_COUNT;
        let mut later_requests = pin!(later_requests.ready_chunks(max_count));
        let mut calls = FuturesUnordered::new();
        let mut delayed_chunks = FuturesUnordered::new();
        let mut upload_bytes = 0;
        let mut queue = VecDeque::with_capacity(first_requests.len());
        let mut key_lookups = KeyLookups::new(self, deadline);
        for (index, request) in first_requests.iter().enumerate() {
            key_lookups.add_request(index, request);
        }
        loop {
            for (index, request, group_key) in key_lookups.take_results() {
                match Item::new(index, request, group_key) {
                    Ok(item) => queue.push_back(item),
                    Err(error) => on_result(index, request, Err(error)),
                }
            }
            if Instant::now() >= deadline {
                for item in queue.drain(..) {
                    on_result(item.index, item.request, Err(item.create_timeout()));
                }
            }
            // A delayed chunk keeps its slot, so that throttling slows the whole batch.
            while !queue.is_empty()
                && calls.len() + delayed_chunks.len() < MAX_CONCURRENT_CHUNK_COUNT
            {
                let (item_count, mut chunk_bytes) = measure_chunk(&queue);
                let items;
                if upload_bytes == 0 || upload_bytes + chunk_bytes <= MAX_CONCURRENT_UPLOAD_BYTES {
                    items = queue.drain(..item_count).collect();
                } else if queue.iter().any(Item::is_polled_by_id) {
                    // A poll uploads nothing, so it need not wait for the uplink.
                    let (polled, others): (Vec<_>, _) =
                        queue.drain(..).partition(Item::is_polled_by_id);
                    (items, queue, chunk_bytes) = (polled, others.into(), 0);
                } else {
                    break;
                }
                upload_bytes += chunk_bytes;
                let call = self.exchange_chunk(items, deadline);
                calls.push(call.map(move |outcome| (outcome, chunk_bytes)));
            }
            tokio::select! {
                Some((outcome, chunk_bytes)) = calls.next() => {
                    upload_bytes -= chunk_bytes;
                    if outcome.results.iter().any(|(_, result)| result.is_ok()) {
                        *lock(&self.batch_signed_at) = Instant::now();
                    }
                    for (item, result) in outcome.results {
                        on_result(item.index, item.request, result);
                    }
                    if let Some(retry_at) = outcome.retry_at {
                        defer_groups(&mut queue, &outcome.unfinished);
                        delayed_chunks.push(async move {
                            let recovery = self.gateways.failover.wait_for_working_gateway();
                            tokio::select! {
                                () = sleep_until(retry_at.min(deadline)) => {}
                                () = recovery, if outcome.awaits_gateway => {}
                            }
                            outcome.unfinished
                        });
                    }
                }
                // They go to the back, so that requests that stay pending do not block the others.
                Some(items) = delayed_chunks.next() => queue.extend(items),
                Some(requests) = later_requests.next() => {
                    for (index, request) in requests {
                        key_lookups.add_request(index, request);
                    }
                }
                Some(()) = key_lookups.wait_for_lookup() => {}
                else => return,
            }
        }
    }

    async fn exchange_chunk<'a>(
        &self,
        items: Vec<Item<'a>>,
        deadline: Instant,
    ) -> ChunkOutcome<'a> {
        let (polled, submitted) = items.into_iter().partition(Item::is_polled_by_id);
        let (mut outcome, poll_outcome) = tokio::join!(
            self.submit_chunk(submitted, deadline),
            self.poll_chunk(polled, deadline)
        );
        outcome.results.extend(poll_outcome.results);
        outcome.unfinished.extend(poll_outcome.unfinished);
        outcome.retry_at = outcome.retry_at.max(poll_outcome.retry_at);
        outcome
    }

    /// The items share the time of one long poll, as they do in a batch call.
    async fn poll_chunk<'a>(&self, items: Vec<Item<'a>>, deadline: Instant) -> ChunkOutcome<'a> {
        let next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
        let wait_deadline = deadline.min(next_poll_at + Duration::from_secs(LONG_POLL_SECONDS));
        let polls = Vec::from_iter(items.into_iter().map(|item| async move {
            let id = item.acknowledged_id.expect("a polled item is acknowledged");
            let result = match self.poll_request(&id, wait_deadline, deadline).await {
                Ok(status) => verify_result(item.request, item.group_key, status, Some(id)),
                Err(error) => Some(Err(error)),
            };
            (item, result)
        }));
        let mut results = stream::iter(polls).buffer_unordered(MAX_CONCURRENT_POLLS_PER_CHUNK);
        let mut outcome = ChunkOutcome::default();
        while let Some((item, result)) = results.next().await {
            match result {
                Some(result) => outcome.results.push((item, result)),
                None => {
                    outcome.retry_at = Some(next_poll_at);
                    outcome.unfinished.push(item);
                }
            }
        }
        outcome
    }

    async fn submit_chunk<'a>(
        &self,
        mut items: Vec<Item<'a>>,
        deadline: Instant,
    ) -> ChunkOutcome<'a> {
        let next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
        let mut outcome = ChunkOutcome::default();
        if items.is_empty() {
            return outcome;
        }
        let ChunkResponse {
            bodies,
            gateway_index,
            retry_after,
            awaits_gateway,
        } = match self.post_chunk(&items, deadline).await {
            Ok(response) => response,
            Err(error) => {
                for item in items {
                    let error = item.convert_call_error(error.clone());
                    outcome.results.push((item, Err(error)));
                }
                return outcome;
            }
        };
        outcome.awaits_gateway = awaits_gateway;
        let results: Vec<_> = (items.par_chunks_mut(ITEMS_PER_THREAD))
            .zip(bodies.par_chunks(ITEMS_PER_THREAD))
            .flat_map_iter(|(items, bodies)| self.handle_responses(items, bodies, gateway_index))
            .collect();
        for (item, result) in items.into_iter().zip(results) {
            match result {
                Some(result) => outcome.results.push((item, result)),
                None => {
                    let retry_at = match item.last_problem {
                        Some(_) => compute_deadline(retry_after),
                        None => next_poll_at,
                    };
                    outcome.retry_at = outcome.retry_at.max(Some(retry_at));
                    outcome.unfinished.push(item);
                }
            }
        }
        outcome
    }

    /// Returns `None` for each item that must be submitted again.
    fn handle_responses(
        &self,
        items: &mut [Item],
        bodies: &[Value],
        gateway_index: usize,
    ) -> Vec<Option<ItemResult>> {
        let mut results = vec![None; items.len()];
        let (mut indexes, mut unverified) = (Vec::new(), Vec::new());
        for (index, (item, body)) in items.iter_mut().zip(bodies).enumerate() {
            match item.handle_response(&self.gateways, gateway_index, body) {
                Ok(Some(result)) => {
                    indexes.push(index);
                    unverified.push(result);
                }
                Ok(None) => {}
                Err(error) => results[index] = Some(Err(error)),
            }
        }
        for (index, result) in indexes.into_iter().zip(verify_results(unverified)) {
            results[index] = result;
        }
        results
    }

    async fn post_chunk(
        &self,
        items: &[Item<'_>],
        deadline: Instant,
    ) -> Result<ChunkResponse, Error> {
        let requests = items
            .iter()
            .map(|item| self.authorize_request(item.request))
            .collect();
        let is_backfill = (items.iter()).all(|item| item.request.priority == Priority::Backfill);
        let wait_seconds = match is_backfill {
            true => BACKFILL_POLL_SECONDS,
            false => LONG_POLL_SECONDS,
        };
        let call = Call::new(Method::POST, &["batches"])
            .add_query("envelope", Some(false))
            .set_body(&BatchBody { requests })
            .mark_submission()
            .avoid_gateways(
                items
                    .iter()
                    .flat_map(|item| &item.unlisted_gateways)
                    .copied()
                    .collect(),
            )
            .set_repeated_poll(items.iter().all(|item| item.acknowledged_id.is_some()))
            .set_retry(
                items
                    .iter()
                    .flat_map(|item| &item.last_problem)
                    .any(|problem| problem.status != 429),
            )
            .set_wait_up_to(wait_seconds, deadline);
        let response = self.gateways.execute(&call, deadline).await?;
        let BatchResponse { results } = response.parse_body()?;
        if results.len() != items.len() {
            return Err(Error::InvalidResponse(format!(
                "results has {} entries for {} requests",
                results.len(),
                items.len()
            )));
        }
        let has_status = |status: u16| results.iter().any(|body| body["status"] == status);
        let failover = &self.gateways.failover;
        let is_newly_unlisted = items.iter().zip(&results).any(|(item, body)| {
            body["code"] == AUTHORIZATION_REQUIRED
                && !item.unlisted_gateways.contains(&response.gateway_index)
        });
        if is_newly_unlisted {
            failover.report_rejection(response.gateway_index);
        }
        // A gateway that has lost the leader answers the batch with 200 and each item with 503.
        let can_fail_over = has_status(503) && failover.report_failure(response.gateway_index);
        let mut retry_after = response.retry_after.unwrap_or(DEFAULT_RETRY_AFTER);
        if has_status(429) {
            failover.report_throttling(retry_after);
        } else if can_fail_over || is_newly_unlisted && !has_status(503) {
            retry_after = Duration::ZERO;
        }
        Ok(ChunkResponse {
            awaits_gateway: has_status(503) && !has_status(429) && !can_fail_over,
            bodies: results,
            gateway_index: response.gateway_index,
            retry_after: retry_after.max(MIN_POLL_INTERVAL),
        })
    }
}

impl<'a> Item<'a> {
    fn new(
        index: usize,
        request: &'a SignRequest,
        group_key: Result<PublicKey, Error>,
    ) -> Result<Self, Error> {
        validate_statement(&request.statement)?;
        Ok(Self {
            index,
            request,
            group_key: group_key?,
            acknowledged_id: None,
            last_problem: None,
            unlisted_gateways: BTreeSet::new(),
            may_be_stored: false,
        })
    }

    fn is_polled_by_id(&self) -> bool {
        self.acknowledged_id.is_some()
            && self.request.statement.get_size_bytes() > MAX_RESUBMITTED_STATEMENT_BYTES
    }

    /// Returns `None` if the request was not acknowledged and must be submitted again.
    fn handle_response(
        &mut self,
        gateways: &Gateways,
        gateway_index: usize,
        body: &Value,
    ) -> Result<Option<UnverifiedResult<'a>>, Error> {
        let reject_body = |error: serde_json::Error| Error::InvalidResponse(error.to_string());
        let problem = Problem::deserialize(body).map_err(reject_body)?;
        self.may_be_stored |= problem.status >= 500;
        let is_retried = if problem.code == AUTHORIZATION_REQUIRED {
            self.unlisted_gateways.insert(gateway_index);
            self.unlisted_gateways.len() < gateways.count_urls()
        } else {
            is_retryable_status(problem.status)
        };
        if is_retried {
            self.last_problem = Some(problem);
            return Ok(None);
        }
        if !is_result_status(problem.status) {
            return Err(self.convert_call_error(Error::Rejected(problem)));
        }
        let status = RequestStatus::deserialize(body).map_err(reject_body)?;
        let status = status.require_request(self.request)?;
        self.last_problem = None;
        Ok(Some(UnverifiedResult {
            request: self.request,
            group_key: self.group_key,
            acknowledged_id: self.acknowledged_id.replace(status.id),
            status,
        }))
    }

    fn create_timeout(&self) -> Error {
        let cause = match (self.acknowledged_id, &self.last_problem) {
            (Some(id), _) => return Error::create_pending_timeout(id),
            (None, Some(problem)) => format!("the request was not admitted: {problem}"),
            (None, None) => "the request was not yet submitted".to_owned(),
        };
        Error::Timeout { id: None, cause }
    }

    fn convert_call_error(&self, error: Error) -> Error {
        match error {
            Error::Timeout { .. } if self.last_problem.is_some() => self.create_timeout(),
            _ if self.may_be_stored && self.acknowledged_id.is_none() => {
                error.mark_possibly_stored()
            }
            _ => error.attach_request_id(self.acknowledged_id),
        }
    }
}

/// Moves the groups of `unfinished` to the back of `queue`. Each further chunk of a stalled group
/// would delay the other groups by a long poll.
fn defer_groups(queue: &mut VecDeque<Item>, unfinished: &[Item]) {
    let groups = BTreeSet::from_iter(unfinished.iter().map(|item| &item.request.group));
    (queue.make_contiguous()).sort_by_key(|item| groups.contains(&item.request.group));
}

/// Returns the number of items in the next chunk, and the statement bytes that it uploads.
fn measure_chunk(queue: &VecDeque<Item>) -> (usize, usize) {
    let (mut item_count, mut chunk_bytes) = (0, 0);
    for item in queue.iter().take(MAX_CHUNK_ITEM_COUNT) {
        if chunk_bytes >= MAX_CHUNK_BYTES {
            break;
        }
        item_count += 1;
        if !item.is_polled_by_id() {
            chunk_bytes += item.request.statement.get_size_bytes();
        }
    }
    (item_count, chunk_bytes)
}
