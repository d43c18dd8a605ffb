//! Takes one submission from its first call to its verified results, across gateway failures.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use rayon::prelude::*;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Outcome, Priority, Sample, Submission, SubmissionKind, TargetGroup,
    gateways::{BATCH_WAIT_S, Call, GatewayPool, Response, SINGLE_WAIT_S},
    payload::{PAYLOAD_TYPE, is_signature_valid, with_message, with_payload},
};
use crate::{
    clock::get_unix_ms,
    history::{HistoryEvent, HistoryWriter, Reply, RequestState},
};

const RETRY_BACKOFF_STEP: Duration = Duration::from_millis(10);
const MAX_RETRY_BACKOFF: Duration = Duration::from_millis(100);
/// As in the Rust client, a release is verified on several threads.
const MIN_REPLIES_PER_THREAD: usize = 32;

pub struct Submitter {
    /// Each region that has clients, and their shared connections.
    pub shared_pools: Vec<(usize, GatewayPool)>,
    pub submission_count: AtomicUsize,
    pub priority: Priority,
    pub groups: Vec<TargetGroup>,
    pub history: Option<HistoryWriter>,
    /// Random, so that keys and payloads are new even when a seed is repeated on one cluster.
    pub key_prefix: String,
    pub deadline_s: Option<u64>,
    pub timeout: Duration,
}

struct Request<'a> {
    group: &'a TargetGroup,
    key: String,
    payload_bytes: usize,
    deadline_s: Option<u64>,
    priority: Priority,
    /// The newest reply, except that a reply without an `id` never replaces an acknowledgement.
    reply: Reply,
    outcome: Option<Outcome>,
}

impl Submitter {
    /// `first_sequence` numbers the first request of the submission.
    pub async fn run_submission(
        self: Arc<Self>,
        submission: Submission,
        first_sequence: u64,
        scheduled_at: Instant,
    ) -> Sample {
        let send_delay = scheduled_at.elapsed();
        let submission_index = self.submission_count.fetch_add(1, Ordering::Relaxed);
        let (client_region, shared_pool) =
            &self.shared_pools[submission_index % self.shared_pools.len()];
        let fresh_pool = (submission.has_fresh_client).then(|| shared_pool.create_fresh_copy());
        let gateways = fresh_pool.as_ref().unwrap_or(shared_pool);
        let submit = async || {
            let requests =
                self.submit_requests(gateways, &submission, first_sequence, scheduled_at);
            (requests.await, scheduled_at.elapsed())
        };
        let ((requests, latency), duplicate) = match submission.kind {
            SubmissionKind::Single | SubmissionKind::Release | SubmissionKind::Bulk => {
                (submit().await, None)
            }
            SubmissionKind::Repeated => (submit().await, Some(submit().await.0)),
            SubmissionKind::Concurrent => {
                // Boxed, so that this rare case does not double the size of every task.
                let (original, duplicate) =
                    Box::pin(futures::future::join(submit(), submit())).await;
                (original, Some(duplicate.0))
            }
        };
        let mut outcomes: Vec<_> = requests.iter().map(Request::get_outcome).collect();
        if let Some(duplicate) = duplicate {
            if duplicate[0].get_outcome().is_violation() {
                outcomes[0] = duplicate[0].get_outcome();
            } else if are_replies_inconsistent(&requests[0].reply, &duplicate[0].reply) {
                outcomes[0] = Outcome::Inconsistent;
            }
        }
        let attempt_counts = requests.iter().filter_map(|item| item.reply.attempt_count);
        Sample {
            offset: submission.offset,
            group_index: submission.items[0].group_index,
            client_region: *client_region,
            is_release: submission.kind.is_batch(),
            has_fresh_client: submission.has_fresh_client,
            send_delay,
            elapsed: latency,
            attempt_count: attempt_counts.map(u64::from).sum(),
            outcomes,
        }
    }

    async fn submit_requests(
        &self,
        gateways: &GatewayPool,
        submission: &Submission,
        first_sequence: u64,
        scheduled_at: Instant,
    ) -> Vec<Request<'_>> {
        let mut requests: Vec<_> = (first_sequence..)
            .zip(&submission.items)
            .map(|(sequence, item)| Request {
                group: &self.groups[item.group_index],
                key: format!("{}-{sequence}", self.key_prefix),
                payload_bytes: item.payload_bytes,
                deadline_s: self.deadline_s,
                priority: self.priority,
                reply: Reply::default(),
                outcome: None,
            })
            .collect();
        for request in &requests {
            self.record_event(|unix_ms| HistoryEvent::Sent {
                unix_ms,
                group: request.group.id.clone(),
                key: request.key.clone(),
                payload_bytes: request.payload_bytes,
            });
        }
        let calls = self.call_until_finished(gateways, &mut requests, submission.kind);
        // A request that has no outcome at the deadline is missing.
        let _ = timeout_at(scheduled_at + self.timeout, calls).await;
        requests
    }

    async fn call_until_finished(
        &self,
        gateways: &GatewayPool,
        requests: &mut [Request<'_>],
        kind: SubmissionKind,
    ) {
        let (is_batch, mut backoff) = (kind.is_batch(), Duration::ZERO);
        let release = (kind == SubmissionKind::Release).then(|| requests[0].key.clone());
        loop {
            let is_unfinished = |request: &&mut Request| request.outcome.is_none();
            let mut unfinished: Vec<_> = requests.iter_mut().filter(is_unfinished).collect();
            if unfinished.is_empty() {
                return;
            }
            if !backoff.is_zero() {
                sleep(backoff).await;
            }
            backoff = (backoff + RETRY_BACKOFF_STEP).min(MAX_RETRY_BACKOFF);

            let call = match is_batch {
                true => run_computation(true, || build_batch_call(release.as_deref(), &unfinished)),
                false => build_single_call(unfinished[0]),
            };
            let request_count = unfinished.len();
            let parse = |response: Response| {
                parse_replies(response.status, &response.body, is_batch, request_count)
            };
            let record_failure = |gateway_index, response: Result<Response>| {
                self.record_replies(&unfinished, gateway_index, &response.and_then(parse));
            };
            let response = gateways.execute_call(&call, &record_failure).await;
            let retry_after = response.retry_after;
            run_computation(is_batch, || {
                let (gateway_index, replies) = (response.gateway_index, parse(response));
                self.record_replies(&unfinished, gateway_index, &replies);
                let replies = replies.unwrap_or_default();
                (unfinished.par_iter_mut().zip(&replies))
                    .with_min_len(MIN_REPLIES_PER_THREAD)
                    .for_each(|(request, reply)| request.apply_reply(reply));
                for _ in replies.iter().filter(|reply| reply.status >= 500) {
                    gateways.failover.report_failure(gateway_index);
                }
            });
            if kind == SubmissionKind::Bulk {
                for request in unfinished {
                    if request
                        .outcome
                        .take_if(|outcome| *outcome == Outcome::Throttled)
                        .is_some()
                    {
                        backoff = backoff.max(retry_after);
                    }
                }
            }
        }
    }

    fn record_replies(
        &self,
        requests: &[&mut Request],
        gateway_index: usize,
        replies: &Result<Vec<Reply>>,
    ) {
        for (index, request) in requests.iter().enumerate() {
            let key = || request.key.clone();
            self.record_event(|unix_ms| match replies {
                Ok(replies) => HistoryEvent::Received {
                    unix_ms,
                    key: key(),
                    gateway_index,
                    reply: replies[index].clone(),
                },
                Err(error) => HistoryEvent::Failed {
                    unix_ms,
                    key: key(),
                    gateway_index,
                    error: error.root_cause().to_string(),
                },
            });
        }
    }

    fn record_event(&self, create_event: impl FnOnce(u64) -> HistoryEvent) {
        if let Some(history) = &self.history {
            history.append_event(create_event(get_unix_ms()));
        }
    }
}

impl Request<'_> {
    fn get_outcome(&self) -> Outcome {
        self.outcome.unwrap_or(Outcome::Missing)
    }

    /// Appends the last fields of the request's JSON object, and its closing brace.
    fn append_statement(&self, body: &mut String) {
        if let Some(deadline_s) = self.deadline_s {
            *body += &format!(r#""deadline_seconds":{deadline_s},"#);
        }
        if self.priority == Priority::Backfill {
            *body += r#""priority":"backfill","#;
        }
        body.extend([
            r#""format":"dsse","payload_type":""#,
            PAYLOAD_TYPE,
            r#"","payload":""#,
        ]);
        with_payload(&self.key, self.payload_bytes, |payload| {
            STANDARD.encode_string(payload, body)
        });
        body.push_str(r#""}"#);
    }

    fn apply_reply(&mut self, reply: &Reply) {
        let is_acknowledged = self.reply.id.is_some();
        self.outcome = match (reply.state, reply.status) {
            _ if are_replies_inconsistent(&self.reply, reply) => Some(Outcome::Inconsistent),
            (Some(RequestState::Signed), _) => {
                let signature = reply.signature.as_deref().unwrap_or_default();
                let verify =
                    |message: &[u8]| is_signature_valid(&self.group.key, message, signature);
                Some(match with_message(&self.key, self.payload_bytes, verify) {
                    true => Outcome::Signed,
                    false => Outcome::InvalidSignature,
                })
            }
            (Some(RequestState::Refused), _) => Some(Outcome::Refused),
            (Some(RequestState::Pending), _) | (None, 408 | 500..) => None,
            (None, 404) if is_acknowledged => Some(Outcome::Lost),
            (None, 429) if is_acknowledged => None,
            (None, 429) => Some(Outcome::Throttled),
            (None, _) => Some(Outcome::Rejected),
        };
        if reply.id.is_some() || !is_acknowledged {
            self.reply = reply.clone();
        }
    }
}

/// Keeps the milliseconds of work on a batch from delaying the single requests of this worker.
fn run_computation<T>(is_long: bool, compute: impl FnOnce() -> T) -> T {
    match is_long {
        true => tokio::task::block_in_place(compute),
        false => compute(),
    }
}

fn are_replies_inconsistent(first: &Reply, second: &Reply) -> bool {
    let are_different = |first: &Option<String>, second: &Option<String>| {
        first.is_some() && second.is_some() && first != second
    };
    let is_final = |reply: &Reply| {
        reply
            .state
            .is_some_and(|state| state != RequestState::Pending)
    };
    are_different(&first.id, &second.id)
        || are_different(&first.signature, &second.signature)
        || (is_final(first) && is_final(second) && first.state != second.state)
}

/// An acknowledged request is looked up and not sent again, which would hide its loss.
fn build_single_call(request: &Request) -> Call {
    match &request.reply.id {
        Some(id) => Call {
            method: Method::GET,
            path: format!("/v1/requests/{id}"),
            wait_s: SINGLE_WAIT_S,
            idempotency_key: None,
            body: Default::default(),
        },
        None => Call {
            method: Method::POST,
            path: format!("/v1/groups/{}/requests", request.group.id),
            wait_s: SINGLE_WAIT_S,
            idempotency_key: Some(request.key.clone()),
            body: {
                // A few distinct sizes keep the allocator's free lists short.
                let mut body = String::with_capacity(
                    (request.payload_bytes * 4 / 3 + 128).next_power_of_two(),
                );
                body.push('{');
                request.append_statement(&mut body);
                body.into()
            },
        },
    }
}

fn build_batch_call(release: Option<&str>, requests: &[&mut Request]) -> Call {
    let mut body = r#"{"requests":["#.to_owned();
    for request in requests {
        let (group, key) = (json!(request.group.id), json!(request.key));
        body += &format!(r#"{{"group":{group},"idempotency_key":{key},"#);
        if let Some(release) = release {
            body += &format!(r#""release":{},"#, json!(release));
        }
        request.append_statement(&mut body);
        body.push(',');
    }
    body.pop();
    Call {
        method: Method::POST,
        path: "/v1/batches".to_owned(),
        wait_s: BATCH_WAIT_S,
        idempotency_key: None,
        body: (body + "]}").into(),
    }
}

/// Returns one reply for each request.
fn parse_replies(
    status: u16,
    body: &[u8],
    is_batch: bool,
    request_count: usize,
) -> Result<Vec<Reply>> {
    #[derive(Deserialize)]
    struct BatchResponse {
        results: Vec<Reply>,
    }
    if is_batch && status < 300 {
        let BatchResponse { results } = serde_json::from_slice(body)?;
        let result_count = results.len();
        ensure!(
            result_count == request_count,
            "{result_count} results for a batch of {request_count} requests"
        );
        return Ok(results);
    }
    let reply = Reply {
        status,
        ..serde_json::from_slice(body)?
    };
    Ok(vec![reply; request_count])
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;
    use crate::load::build_message;

    /// Returns the outcome of a request that is acknowledged as `a` and then gets `reply`.
    fn judge_second_reply(reply: serde_json::Value) -> Option<Outcome> {
        let group = TargetGroup {
            id: "group-0".to_owned(),
            key: SigningKey::from_bytes(&[1; 32]).verifying_key(),
        };
        let mut request = Request {
            group: &group,
            priority: Priority::Normal,
            key: "key".to_owned(),
            payload_bytes: 200,
            deadline_s: None,
            reply: Reply::default(),
            outcome: None,
        };
        for reply in [json!({"status": 202, "id": "a", "state": "pending"}), reply] {
            request.apply_reply(&serde_json::from_value(reply).unwrap());
        }
        request.outcome
    }

    #[test]
    fn broken_promises_are_detected() {
        let sign_with = |id: &str, secret: u8| {
            let signature = SigningKey::from_bytes(&[secret; 32]).sign(&build_message("key", 200));
            let signature = STANDARD.encode(signature.to_bytes());
            json!({"status": 200, "id": id, "state": "signed", "signature": signature})
        };
        for (reply, expected) in [
            (sign_with("a", 1), Some(Outcome::Signed)),
            (sign_with("a", 2), Some(Outcome::InvalidSignature)),
            (sign_with("b", 1), Some(Outcome::Inconsistent)),
            (json!({"status": 404}), Some(Outcome::Lost)),
            (json!({"status": 503}), None),
        ] {
            assert_eq!(judge_second_reply(reply), expected);
        }
    }
}
