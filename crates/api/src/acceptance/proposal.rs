//! Admitted requests wait here in fair order, because the log behind it is first in, first out.

use std::sync::Arc;

use frostproof_flow::{FairQueue, compute_cost};
use frostproof_protocol::{Group, Hash, Name, Priority};
use frostproof_store::{Command, Request, RequestHeader, RequestOrigin};

use super::{Authorizer, submission::ValidRequest};
use crate::body::SMALL_BODY_BYTES;

/// What one queue may have in the log ahead of a new request: 8 ms of a gigabit link.
pub(super) const WINDOW_BYTES: usize = 1 << 20;
/// About what a command holds beside its statement.
const HEADER_BYTES: usize = 512;

/// The size of the call that carries a request. Each has its own window, so that a small call
/// never waits for the commit of a large payload to make room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallSize {
    Small,
    Large,
}

impl CallSize {
    pub(crate) fn from_body_bytes(body_bytes: usize) -> Self {
        if body_bytes <= SMALL_BODY_BYTES {
            Self::Small
        } else {
            Self::Large
        }
    }
}

pub(super) struct ProposalQueue {
    call_size: CallSize,
    requests: FairQueue<(Name, Priority), ValidRequest>,
    /// Exceeds the window by less than one proposal.
    proposed_bytes: usize,
}

/// Requests for one log entry.
pub struct Proposal {
    pub call_size: CallSize,
    size_bytes: usize,
    requests: Vec<ValidRequest>,
}

pub struct AuthorizedProposal {
    pub(super) call_size: CallSize,
    size_bytes: usize,
    pub(super) requests: Vec<ProposedRequest>,
}

pub(super) struct ProposedRequest {
    pub request: Arc<Request>,
    /// `None` at command version 1.
    pub origin: Option<RequestOrigin>,
    pub group: Arc<Group>,
    token_hash: Hash,
}

impl ProposalQueue {
    pub fn new(call_size: CallSize) -> Self {
        Self {
            call_size,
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
        Some(Proposal {
            call_size: self.call_size,
            size_bytes,
            requests,
        })
    }

    pub fn release_window(&mut self, proposal: &AuthorizedProposal) {
        self.proposed_bytes = (self.proposed_bytes.checked_sub(proposal.size_bytes))
            .expect("the proposal is from this queue");
    }
}

impl Proposal {
    /// Signs the missing authorizations. It comes last, so that rejections and repeated calls are cheap.
    pub fn authorize_requests(
        self,
        authorizer: &Authorizer,
        command_version: u32,
    ) -> AuthorizedProposal {
        let authorize_request = |request: ValidRequest| {
            let ValidRequest {
                id,
                group,
                fields,
                statement_hash,
                token,
                call_id,
                accepted_at_unix_ms,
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
                origin: (command_version >= 2).then(|| RequestOrigin {
                    descriptor_hash: group.descriptor_hash,
                    call_id,
                    token_id: token.id.clone(),
                }),
                group,
                token_hash: token.token_hash,
            }
        };
        AuthorizedProposal {
            call_size: self.call_size,
            size_bytes: self.size_bytes,
            requests: self.requests.into_iter().map(authorize_request).collect(),
        }
    }
}

impl AuthorizedProposal {
    pub fn create_commands(&self) -> impl Iterator<Item = Command> {
        self.requests.iter().map(|proposed| {
            let request = proposed.request.clone();
            match proposed.origin.clone() {
                Some(origin) => {
                    Command::Accept { request, origin }.require_token(proposed.token_hash)
                }
                None => Command::Submit(request),
            }
        })
    }
}
