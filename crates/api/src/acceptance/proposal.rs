//! Admitted requests wait here in fair order, because the log behind it is first in, first out.

use std::{sync::Arc, time::Duration};

use frostproof_flow::{FairQueue, PAUSE_FACTOR, SizeClass, WINDOW_BYTES, compute_cost};
use frostproof_protocol::{Group, Hash, Name, Priority};
use frostproof_store::{Command, Request, RequestHeader, RequestOrigin, StoreReader};

use super::{Authorizer, submission::ValidRequest};
use crate::limits::{CallSize, SMALL_BODY_BYTES};

/// About what a command holds beside its statement.
const HEADER_BYTES: usize = 512;

/// Each has its own queue and window, so that no request waits for a much larger one to make room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TrafficClass {
    SmallCall,
    LargeCall,
    /// In a large call, and its bytes cost more than its round.
    LargePayload,
}

impl TrafficClass {
    pub const ALL: [Self; 3] = [Self::SmallCall, Self::LargeCall, Self::LargePayload];

    pub fn from_request(request: &ValidRequest, call_size: CallSize) -> Self {
        match call_size {
            CallSize::Small => Self::SmallCall,
            _ if SizeClass::from_size_bytes(request.fields.statement.get_size_bytes())
                == SizeClass::Large =>
            {
                Self::LargePayload
            }
            _ => Self::LargeCall,
        }
    }
}

/// The part of a window that one proposal holds.
pub struct WindowPermit {
    pub(super) class: TrafficClass,
    size_bytes: usize,
}

pub(super) struct ProposalQueue {
    class: TrafficClass,
    requests: FairQueue<(Name, Priority), ValidRequest>,
    /// Exceeds the window by less than one proposal.
    proposed_bytes: usize,
}

/// Requests for one log entry.
pub struct Proposal {
    permit: WindowPermit,
    pub(super) requests: Vec<ValidRequest>,
}

pub struct AuthorizedProposal {
    pub(super) permit: WindowPermit,
    /// The store's count before the commit.
    accepted_count: u64,
    pub(super) requests: Vec<ProposedRequest>,
}

pub(super) struct ProposedRequest {
    pub request: Arc<Request>,
    pub origin: RequestOrigin,
    pub group: Arc<Group>,
    /// Another gateway committed it while it was queued here, so it needs no command.
    pub is_stored: bool,
    token_hash: Hash,
}

impl ProposalQueue {
    pub fn new(class: TrafficClass) -> Self {
        Self {
            class,
            requests: FairQueue::default(),
            proposed_bytes: 0,
        }
    }

    pub fn push_request(&mut self, request: ValidRequest) {
        let owner = (request.group.get_id().clone(), request.fields.priority);
        let cost = compute_cost(request.fields.statement.get_size_bytes());
        self.requests.push_back(owner, request, cost);
    }

    pub fn pop_request(&mut self) -> Option<ValidRequest> {
        self.requests.pop().map(|(_, request)| request)
    }

    pub fn poll_proposal(&mut self) -> Option<Proposal> {
        if self.requests.is_empty() || self.proposed_bytes >= WINDOW_BYTES {
            return None;
        }
        let (mut requests, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < SMALL_BODY_BYTES
            && let Some(request) = self.pop_request()
        {
            size_bytes += HEADER_BYTES + request.fields.statement.get_size_bytes();
            requests.push(request);
        }
        self.proposed_bytes += size_bytes;
        let permit = WindowPermit {
            class: self.class,
            size_bytes,
        };
        Some(Proposal { permit, requests })
    }

    pub fn release_permit(&mut self, permit: WindowPermit) {
        self.proposed_bytes = (self.proposed_bytes.checked_sub(permit.size_bytes))
            .expect("the permit is from this queue");
    }
}

impl Proposal {
    /// Only for `CallSize::Large` does `authorize_requests` read the disk.
    pub fn get_call_size(&self) -> CallSize {
        match self.permit.class {
            TrafficClass::SmallCall => CallSize::Small,
            TrafficClass::LargeCall | TrafficClass::LargePayload => CallSize::Large,
        }
    }

    /// Signs the missing authorizations. It comes last, so that rejections and repeated calls are cheap.
    pub fn authorize_requests(
        self,
        authorizer: &Authorizer,
        reader: &StoreReader,
    ) -> AuthorizedProposal {
        let is_large_payload = self.permit.class == TrafficClass::LargePayload;
        let authorize_request = |request: ValidRequest| {
            let ValidRequest {
                id,
                group,
                fields,
                statement_hash,
                token,
                call_id,
                accepted_at_unix_ms,
                ..
            } = request;
            let header = RequestHeader {
                id,
                group: group.get_id().clone(),
                idempotency_key: fields.idempotency_key,
                release: fields.release,
                priority: fields.priority,
                statement_hash,
                authorization: (fields.authorization)
                    .unwrap_or_else(|| authorizer.sign_authorization(&group, statement_hash)),
                accepted_at_unix_ms,
                deadline_unix_ms: accepted_at_unix_ms + 1000 * fields.deadline_seconds,
            };
            ProposedRequest {
                request: Arc::new(Request {
                    header,
                    statement: fields.statement,
                }),
                origin: RequestOrigin {
                    descriptor_hash: group.descriptor_hash,
                    call_id,
                    token_id: token.id.clone(),
                },
                group,
                is_stored: is_large_payload && matches!(reader.get_request(&id), Ok(Some(_))),
                token_hash: token.token_hash,
            }
        };
        AuthorizedProposal {
            permit: self.permit,
            accepted_count: reader.get_totals().accepted_count,
            requests: self.requests.into_iter().map(authorize_request).collect(),
        }
    }
}

impl AuthorizedProposal {
    /// Returns how long the proposal keeps its permit after its commit.
    pub(super) fn compute_pause(
        &self,
        commit_duration: Duration,
        reader: &StoreReader,
    ) -> Option<Duration> {
        let is_log_shared = || {
            reader.get_totals().accepted_count > self.accepted_count + self.requests.len() as u64
        };
        (self.permit.class == TrafficClass::LargePayload && is_log_shared())
            .then(|| commit_duration * PAUSE_FACTOR)
    }

    /// May yield none.
    pub fn create_commands(&self) -> impl Iterator<Item = Command> {
        let requests = self.requests.iter().filter(|proposed| !proposed.is_stored);
        requests.map(|proposed| {
            let (request, origin) = (proposed.request.clone(), proposed.origin.clone());
            Command::Accept { request, origin }.require_token(proposed.token_hash)
        })
    }
}
