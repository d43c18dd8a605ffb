//! The clients. A client repeats its call, at any gateway and with the same idempotency key, until
//! it has a result.

use std::time::Duration;

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_api::{
    NewRequest,
    acceptance::{Answer, CallSize},
};
use frostproof_protocol::{
    Authorization, Canonical, Group, JobAuthorization, Priority, RequestId, RequesterSignature,
    Signed, Statement, get_public_key,
};
use frostproof_store::{
    Command, Outcome, RefusalCode, RequestHeader, RequestResult, derive_request_id,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    plan::{choose_item, draw_delay, draw_duration},
    revocations::{RevocableToken, TokenState},
    simulation::{Event, Simulation, to_unix_ms},
};
use crate::{
    check::StoredRequest,
    history::{HistoryEvent, Reply, RequestState},
    load::{PAYLOAD_TYPE, build_payload},
};

/// Every signer's policy. A payload's subject name is its idempotency key.
pub(super) const ALLOWED_NAME_PATTERN: &str = "allowed-*";
const PAYLOAD_BYTES: usize = 200;
/// No run reaches it.
const LONG_DEADLINE_SECONDS: u64 = 86_400;
const SHORT_DEADLINE_SECONDS: u64 = 1;

#[derive(Default)]
pub(super) struct Clients {
    pub requests: Vec<ClientRequest>,
    /// One for each request, or none in a run without revocations.
    pub tokens: Vec<RevocableToken>,
    pub history: Vec<HistoryEvent>,
    /// Describes an answer that contradicts an earlier one.
    pub wrong_answer: Option<String>,
}

pub(super) struct ClientRequest {
    pub id: RequestId,
    pub request: NewRequest,
    pub key: String,
    pub is_allowed: bool,
    is_cancelled: bool,
    is_acknowledged: bool,
    /// The answers to submissions that lacked `replayed`.
    original_answer_count: usize,
    pub is_finished: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub request_index: usize,
    /// The state of the request's revocable token before this call, if the call carries it.
    pub token_state: Option<TokenState>,
    /// Whether the client knew the result when it started this call.
    follows_result: bool,
    /// Then `request_index` counts the calls of the phase that publishes editions.
    is_edition_call: bool,
}

impl Call {
    pub fn from_edition_call(request_index: usize) -> Self {
        Self {
            request_index,
            token_state: None,
            follows_result: false,
            is_edition_call: true,
        }
    }
}

impl ClientRequest {
    /// With at most f faulty members and one honest coordinator, no other result is correct.
    pub fn is_result_expected(&self, stored: &StoredRequest) -> bool {
        match stored.code.as_deref() {
            None => self.is_allowed,
            Some("policy_declined") => !self.is_allowed,
            Some("deadline_exceeded") => self.request.deadline_seconds == SHORT_DEADLINE_SECONDS,
            Some("cancelled") => self.is_cancelled,
            Some(_) => false,
        }
    }
}

pub(super) fn convert_status(header: RequestHeader, outcome: Option<Outcome>) -> StoredRequest {
    let (state, signature, code) = match outcome.map(|outcome| outcome.result) {
        None => (RequestState::Pending, None, None),
        Some(RequestResult::Signed { signature, .. }) => (
            RequestState::Signed,
            Some(STANDARD.encode(signature.0)),
            None,
        ),
        Some(RequestResult::Refused { code, .. }) => {
            (RequestState::Refused, None, Some(code.as_str().to_owned()))
        }
    };
    StoredRequest {
        id: header.id,
        group: header.group,
        idempotency_key: header.idempotency_key,
        state,
        signature,
        code,
    }
}

impl Simulation {
    pub fn schedule_requests(&mut self) {
        let mut delay = Duration::ZERO;
        for request_index in 0..self.plan.request_count {
            // The others arrive in a burst with the previous request.
            if request_index == 0 || self.rng.random_bool(0.6) {
                delay = draw_delay(&mut self.rng, self.plan.heal_time);
            }
            let request = self.create_request(request_index);
            self.clients.history.push(HistoryEvent::Sent {
                unix_ms: to_unix_ms(delay),
                group: request.request.group.clone(),
                key: request.key.clone(),
                payload_bytes: PAYLOAD_BYTES,
            });
            self.clients.requests.push(request);
            self.schedule_event(delay, Event::CallGateway { request_index });
        }
    }

    pub fn call_gateway(&mut self, request_index: usize) {
        let gateway_index = self.rng.random_range(0..self.plan.dealer.gateway_count);
        let client = &self.clients.requests[request_index];
        let (id, call) = (
            client.id,
            Call {
                request_index,
                token_state: None,
                follows_result: client.is_finished,
                is_edition_call: false,
            },
        );
        if !client.is_acknowledged || self.rng.random_bool(0.3) {
            let call_size = choose_item(&mut self.rng, &[CallSize::Small, CallSize::Large]);
            let request = client.request.clone();
            let token_state = self.select_token(request_index);
            let call = Some(Call {
                token_state,
                ..call
            });
            self.submit_request(gateway_index, call, call_size, request);
        } else if let Some(reader) = self.read_replica(gateway_index) {
            let status = reader.get_request(&id).expect("memory does not fail");
            let stored = status.map(|status| convert_status(status.header, status.outcome));
            self.record_reply(gateway_index, call, stored);
            if self.now < self.plan.heal_time && self.rng.random_bool(0.01) {
                self.cancel_request(gateway_index, request_index);
            }
        }
        if !call.follows_result || self.rng.random_bool(0.3) {
            let retry_delay = draw_duration(&mut self.rng, 20..1000);
            self.schedule_event(retry_delay, Event::CallGateway { request_index });
        }
    }

    pub fn receive_answer(&mut self, gateway_index: usize, call: Option<Call>, answer: Answer) {
        let Some(call) = call else { return };
        if call.is_edition_call {
            return self.check_edition_answer(gateway_index, call.request_index, answer);
        }
        match self.check_token_answer(call, &answer) {
            Ok(false) => {}
            Ok(true) => return,
            Err(description) => return self.clients.wrong_answer = Some(description),
        }
        let client = &mut self.clients.requests[call.request_index];
        match answer {
            Ok(request) => {
                client.original_answer_count += usize::from(!request.is_replayed);
                if client.original_answer_count > 1 {
                    self.clients.wrong_answer = Some(format!(
                        "two answers for key {} lack `replayed`",
                        client.key
                    ));
                }
                self.record_reply(
                    gateway_index,
                    call,
                    Some(convert_status(request.header, request.outcome)),
                );
            }
            Err(problem) => {
                let status = problem.get_status();
                if status != 503 && (status != 429 || call.follows_result) {
                    self.clients.wrong_answer = Some(format!("key {} got {problem:?}", client.key));
                }
                self.record_occurrence(&format!("submission: {status}"), gateway_index);
            }
        }
    }

    /// `None` is a 404.
    fn record_reply(&mut self, gateway_index: usize, call: Call, stored: Option<StoredRequest>) {
        let client = &mut self.clients.requests[call.request_index];
        let reply = stored.map_or(
            Reply {
                status: 404,
                ..Reply::default()
            },
            |stored| Reply {
                status: 200,
                id: Some(stored.id.to_string()),
                state: Some(stored.state),
                signature: stored.signature,
                attempt_count: None,
                code: stored.code,
            },
        );
        let is_pending = reply.state == Some(RequestState::Pending);
        if is_pending && call.follows_result {
            self.clients.wrong_answer =
                Some(format!("key {} is pending after its result", client.key));
        }
        client.is_acknowledged = true;
        client.is_finished |= !is_pending;
        self.clients.history.push(HistoryEvent::Received {
            unix_ms: to_unix_ms(self.now),
            key: client.key.clone(),
            gateway_index,
            reply,
        });
    }

    fn cancel_request(&mut self, gateway_index: usize, request_index: usize) {
        let client = &mut self.clients.requests[request_index];
        client.is_cancelled = true;
        let result = RequestResult::Refused {
            code: RefusalCode::Cancelled,
            detail: String::new(),
        };
        let outcome = Outcome {
            finished_at_unix_ms: to_unix_ms(self.now),
            result,
        };
        let command = Command::Finish {
            request_id: client.id,
            outcome,
        };
        self.propose_command(gateway_index, None, command);
    }

    pub fn build_statement(
        &self,
        group: &Group,
        key: &str,
        payload_bytes: usize,
    ) -> (Statement, RequesterSignature) {
        let statement = Statement::Dsse {
            payload_type: PAYLOAD_TYPE.to_owned(),
            payload: build_payload(key, payload_bytes).into(),
        };
        let authorization = Authorization {
            descriptor_hash: group.descriptor_hash,
            statement_hash: statement.compute_hash(),
        };
        let requester_key = &self.deployment.client_key;
        let signature = RequesterSignature {
            requester_key: get_public_key(requester_key),
            signature: match self.job {
                Some(_) => {
                    let body =
                        JobAuthorization::new(&group.descriptor, authorization.statement_hash);
                    Signed::sign(body, requester_key).signature
                }
                None => Signed::sign(authorization, requester_key).signature,
            },
        };
        (statement, signature)
    }

    pub fn create_request(&mut self, request_index: usize) -> ClientRequest {
        let groups = self.manifest.get_groups().values();
        let group = groups.choose(&mut self.rng).expect("the plan has a group");
        let is_allowed = self.rng.random_bool(0.95);
        let key = format!(
            "{}-{request_index}",
            if is_allowed { "allowed" } else { "denied" }
        );
        let (statement, authorization) = self.build_statement(group, &key, PAYLOAD_BYTES);
        let request = NewRequest {
            group: group.get_id().to_string(),
            idempotency_key: Some(key.clone()),
            statement,
            release: None,
            priority: choose_item(
                &mut self.rng,
                &[Priority::Normal, Priority::Normal, Priority::Backfill],
            ),
            authorization: self.rng.random_bool(0.5).then_some(authorization),
            deadline_seconds: match self.rng.random_bool(0.2) {
                true => SHORT_DEADLINE_SECONDS,
                false => LONG_DEADLINE_SECONDS,
            },
        };
        ClientRequest {
            id: derive_request_id(group.get_id(), &key),
            request,
            key,
            is_allowed,
            is_cancelled: false,
            is_acknowledged: false,
            original_answer_count: 0,
            is_finished: false,
        }
    }
}
