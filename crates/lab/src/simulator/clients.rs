//! The clients, and the stand-in for the HTTP API. A client repeats its call, at any gateway and
//! with the same idempotency key, until it has a result.

use std::{sync::Arc, time::Duration};

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_protocol::{
    Authorization, Canonical, Priority, RequesterSignature, Signed, Statement, get_public_key,
};
use frostproof_store::{
    Command, Request, RequestHeader, RequestResult, RequestStatus, derive_request_id,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    plan::{choose_item, draw_delay, draw_duration},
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
/// No run reaches it, whatever the clocks do.
const LONG_DEADLINE_MS: u64 = 86_400_000;
const SHORT_DEADLINE_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Clients {
    pub requests: Vec<ClientRequest>,
    pub history: Vec<HistoryEvent>,
}

pub(super) struct ClientRequest {
    /// The gateway that is called sets the two times.
    pub request: Request,
    pub key: String,
    pub is_allowed: bool,
    deadline_ms: u64,
    is_acknowledged: bool,
    pub is_finished: bool,
}

impl ClientRequest {
    /// With at most f faulty members and one honest coordinator, no other result is correct.
    pub fn is_result_expected(&self, stored: &StoredRequest) -> bool {
        match stored.code.as_deref() {
            None => self.is_allowed,
            Some("policy_declined") => !self.is_allowed,
            Some("deadline_exceeded") => self.deadline_ms == SHORT_DEADLINE_MS,
            Some(_) => false,
        }
    }
}

pub(super) fn convert_status(status: RequestStatus) -> StoredRequest {
    let (state, signature, code) = match status.outcome.map(|outcome| outcome.result) {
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
        id: status.header.id,
        group: status.header.group,
        idempotency_key: status.header.idempotency_key,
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
                group: request.request.header.group.to_string(),
                key: request.key.clone(),
                payload_bytes: PAYLOAD_BYTES,
            });
            self.clients.requests.push(request);
            self.schedule_event(delay, Event::CallGateway { request_index });
        }
    }

    pub fn call_gateway(&mut self, request_index: usize) {
        let gateway_index = self.rng.random_range(0..self.plan.dealer.gateway_count);
        let retry_delay = draw_duration(&mut self.rng, 50..1000);
        let Some(reader) = self.read_replica(gateway_index) else {
            return self.schedule_event(retry_delay, Event::CallGateway { request_index });
        };
        let client = &mut self.clients.requests[request_index];
        let status = reader.get_request(&client.request.header.id);
        let stored = status.expect("memory does not fail").map(convert_status);
        let is_submitted = !client.is_acknowledged && stored.is_none() || self.rng.random_bool(0.1);
        if stored.is_some() || client.is_acknowledged {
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
            client.is_acknowledged = true;
            client.is_finished = reply.state != Some(RequestState::Pending);
            self.clients.history.push(HistoryEvent::Received {
                unix_ms: to_unix_ms(self.now),
                key: client.key.clone(),
                gateway_index,
                reply,
            });
        }
        let is_repeated = !client.is_finished || is_submitted || self.rng.random_bool(0.3);
        if is_submitted {
            let (time, _) = self.nodes[gateway_index].read_clocks(self.now);
            let mut request = client.request.clone();
            request.header.accepted_at_unix_ms = time.unix_ms;
            request.header.deadline_unix_ms = time.unix_ms + client.deadline_ms;
            self.propose_command(gateway_index, None, Command::Submit(Arc::new(request)));
        }
        if is_repeated {
            self.schedule_event(retry_delay, Event::CallGateway { request_index });
        }
    }

    fn create_request(&mut self, request_index: usize) -> ClientRequest {
        let groups = self.manifest.get_groups().values();
        let group = groups.choose(&mut self.rng).expect("the plan has a group");
        let is_allowed = self.rng.random_bool(0.95);
        let key = format!(
            "{}-{request_index}",
            if is_allowed { "allowed" } else { "denied" }
        );
        let statement = Statement::Dsse {
            payload_type: PAYLOAD_TYPE.to_owned(),
            payload: build_payload(&key, PAYLOAD_BYTES).into(),
        };
        let authorization = Authorization {
            descriptor_hash: group.descriptor_hash,
            statement_hash: statement.compute_hash(),
        };
        let requester_key = &self.deployment.client_key;
        let header = RequestHeader {
            id: derive_request_id(group.get_id(), &key),
            group: group.get_id().clone(),
            idempotency_key: Some(key.clone()),
            release: None,
            priority: choose_item(
                &mut self.rng,
                &[Priority::Normal, Priority::Normal, Priority::Backfill],
            ),
            statement_hash: authorization.statement_hash,
            authorization: RequesterSignature {
                requester_key: get_public_key(requester_key),
                signature: Signed::sign(authorization, requester_key).signature,
            },
            accepted_at_unix_ms: 0,
            deadline_unix_ms: 0,
        };
        ClientRequest {
            request: Request { header, statement },
            key,
            is_allowed,
            deadline_ms: match self.rng.random_bool(0.2) {
                true => SHORT_DEADLINE_MS,
                false => LONG_DEADLINE_MS,
            },
            is_acknowledged: false,
            is_finished: false,
        }
    }
}
