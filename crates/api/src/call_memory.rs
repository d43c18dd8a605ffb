//! The memory budgets of calls in progress, and of responses that clients have not read.

use std::{sync::Arc, time::Duration};

use axum::{body::HttpBody, http::header, response::Response};
use frostproof_protocol::Hash;

use crate::{
    config::HttpOptions,
    limits::SMALL_BODY_BYTES,
    memory_budget::{MemoryBudget, MemoryPermit},
    problem::{ErrorCode, Problem},
};

/// A proxy's buffers take a response in steps of hundreds of kilobytes, so a slow reader behind one
/// seems to stall for minutes. This equals `timeout client` in `deploy/haproxy/haproxy.cfg`.
const PROXY_STALL_TIMEOUT: Duration = Duration::from_secs(310);

/// The extension of a large response that the response budget covers.
#[derive(Clone)]
pub(crate) struct ResponseCharge {
    _permit: Arc<MemoryPermit>,
}

/// The extension of a request whose body the connection buffers until a handler reads it.
#[derive(Clone)]
pub(crate) struct UnreadBody {
    pub memory: Arc<CallMemory>,
    pub owner: Hash,
    pub max_buffered_bytes: usize,
}

impl UnreadBody {
    /// A call holds the permit while it waits before it reads its body.
    pub fn charge(&self) -> Result<MemoryPermit, Problem> {
        self.memory.charge_call(self.owner, self.max_buffered_bytes)
    }
}

pub(crate) struct CallMemory {
    call_budget: Arc<MemoryBudget>,
    response_budget: Arc<MemoryBudget>,
    /// Backfill is charged here too, so that it fills at most half of each other budget.
    backfill_budget: Arc<MemoryBudget>,
}

impl CallMemory {
    pub fn new(options: &HttpOptions) -> Arc<Self> {
        Arc::new(Self {
            call_budget: MemoryBudget::new(options.max_call_memory_bytes),
            response_budget: MemoryBudget::new(options.max_buffered_body_bytes),
            backfill_budget: MemoryBudget::new(
                (options.max_call_memory_bytes / 2).min(options.max_buffered_body_bytes),
            ),
        })
    }

    /// Returns a permit for no bytes.
    pub fn create_backfill_permit(&self, owner: Hash) -> MemoryPermit {
        self.backfill_budget.create_permit(owner)
    }

    /// Makes `permit` cover a call with `body_bytes`, its response, and `call_bytes` of the call budget.
    pub fn charge_backfill(
        &self,
        permit: &mut MemoryPermit,
        body_bytes: usize,
        call_bytes: usize,
    ) -> Result<(), Problem> {
        // A response with envelopes has up to twice the size of the body.
        let size_bytes = call_bytes.max(4 * body_bytes);
        // A call that exceeds the whole budget runs alone.
        if permit.try_grow(size_bytes.min(self.backfill_budget.compute_token_limit(0))) {
            return Ok(());
        }
        let detail =
            "other backfill calls fill this token's part of the memory that backfill may use";
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    /// Returns the most that the calls of one token can hold.
    pub fn compute_max_call_bytes(&self) -> usize {
        self.call_budget.compute_token_limit(0)
    }

    pub fn charge_call(&self, owner: Hash, size_bytes: usize) -> Result<MemoryPermit, Problem> {
        let mut permit = self.call_budget.create_permit(owner);
        match permit.try_grow(size_bytes) {
            true => Ok(permit),
            false => Err(create_call_memory_problem()),
        }
    }

    /// Returns whether a response to a call with a `Via` header and a valid token is kept after
    /// `stall_duration` without progress. It is not while its memory may be needed.
    pub fn can_extend_stall(&self, stall_duration: Duration) -> bool {
        stall_duration < PROXY_STALL_TIMEOUT
            && !self.response_budget.is_under_pressure()
            && !self.call_budget.is_under_pressure()
    }

    /// Does nothing for a response that is small or already charged.
    pub fn charge_response(
        &self,
        owner: Hash,
        mut response: Response,
    ) -> Result<Response, Problem> {
        let size_bytes = get_body_bytes(&response).saturating_sub(SMALL_BODY_BYTES);
        if size_bytes == 0 || response.extensions().get::<ResponseCharge>().is_some() {
            return Ok(response);
        }
        let mut permit = self.response_budget.create_permit(owner);
        // A response that exceeds the whole budget is sent alone.
        if !permit.try_grow(size_bytes.min(self.response_budget.compute_token_limit(0))) {
            let detail = "unread responses fill this token's part of http.max_buffered_body_bytes";
            return Err(Problem::new(ErrorCode::Unavailable, detail));
        }
        response.extensions_mut().insert(ResponseCharge {
            _permit: Arc::new(permit),
        });
        Ok(response)
    }
}

/// Not 429: the request may be a retry of a stored one.
pub(crate) fn create_call_memory_problem() -> Problem {
    let detail = "other calls fill this token's part of http.max_call_memory_bytes";
    Problem::new(ErrorCode::Unavailable, detail)
}

pub(crate) fn get_body_bytes(response: &Response) -> usize {
    (response.headers().get(header::CONTENT_LENGTH))
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(response.body().size_hint().lower() as usize)
}
