//! Bounds on request bodies: their size, their time and their total memory.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use frostproof_protocol::{Hash, json::parse_json};
use http_body_util::BodyExt;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use crate::{
    authentication::{Authenticator, Caller},
    limits::{IDLE_TIMEOUT, SMALL_BODY_BYTES, STALL_TIMEOUT},
    memory_budget::{MemoryBudget, MemoryPermit},
    problem::{ErrorCode, Problem},
};

/// A buffer grows to `Content-Length` once the rest is at most this multiple of the received bytes.
/// Each doubling would leave a copy that stays resident.
const MAX_RESERVATION_FACTOR: usize = 8;

pub(crate) struct BodyReader {
    budget: Arc<MemoryBudget>,
    authenticator: Arc<Authenticator>,
}

impl BodyReader {
    pub fn new(capacity_bytes: u32, authenticator: Arc<Authenticator>) -> Arc<Self> {
        Arc::new(Self {
            budget: MemoryBudget::new(capacity_bytes),
            authenticator,
        })
    }

    pub async fn read_body(
        &self,
        caller: &Caller,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, MemoryPermit), Problem> {
        (self.read_inspected_body(caller, body, max_bytes, |_| Ok(()))).await
    }

    /// Passes the buffer to `inspect` whenever it has grown.
    pub async fn read_inspected_body(
        &self,
        caller: &Caller,
        body: Body,
        max_bytes: usize,
        inspect: impl FnMut(&Vec<u8>) -> Result<(), Problem>,
    ) -> Result<(Bytes, MemoryPermit), Problem> {
        let (token_hash, received_at) = (caller.token.token_hash, caller.received_at);
        let body = self
            .read_frames(token_hash, received_at, body, max_bytes, inspect)
            .await?;
        // The token may have been revoked, or have expired, during the upload.
        self.authenticator.check_token(&token_hash)?;
        if let Some(job) = &caller.job {
            job.check_expiry()?;
        }
        Ok(body)
    }

    /// Charges the memory to the part of the budget that `owner` has.
    pub async fn read_body_of(
        &self,
        owner: Hash,
        received_at: Instant,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, MemoryPermit), Problem> {
        (self.read_frames(owner, received_at, body, max_bytes, |_| Ok(()))).await
    }

    async fn read_frames(
        &self,
        owner: Hash,
        received_at: Instant,
        mut body: Body,
        max_bytes: usize,
        mut inspect: impl FnMut(&Vec<u8>) -> Result<(), Problem>,
    ) -> Result<(Bytes, MemoryPermit), Problem> {
        let mut bytes = Vec::new();
        let mut permit = self.budget.create_permit(owner);
        loop {
            // The lower bound is the rest of Content-Length, so the refusal precedes the upload.
            if body.size_hint().lower().saturating_add(bytes.len() as u64) > max_bytes as u64 {
                let detail = format!("the body is over the limit of {max_bytes} bytes");
                return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
            }
            let deadline = (Instant::now() + STALL_TIMEOUT).min(received_at + IDLE_TIMEOUT);
            let Ok(frame) = timeout_at(deadline, body.frame()).await else {
                let detail = format!(
                    "the body stalled for {STALL_TIMEOUT:?}, or took over {IDLE_TIMEOUT:?}"
                );
                return Err(Problem::new(ErrorCode::Unavailable, detail));
            };
            let Some(frame) = frame else {
                return Ok((bytes.into(), permit));
            };
            let frame = frame.map_err(|error| {
                Problem::from_malformed(format!("cannot read the body: {error}"))
            })?;
            let chunk = frame.into_data().unwrap_or_default();
            let remaining_bytes = body.size_hint().exact();
            if !try_reserve(
                &mut bytes,
                &mut permit,
                chunk.len(),
                remaining_bytes,
                max_bytes,
            ) {
                // Not 429: the request has not been read, so it may be a retry of a stored one.
                let detail =
                    "other request bodies fill this token's part of http.max_buffered_body_bytes";
                return Err(Problem::new(ErrorCode::Unavailable, detail));
            }
            bytes.extend_from_slice(&chunk);
            inspect(&bytes)?;
        }
    }
}

/// Makes room for `chunk_bytes`, which precede `remaining_bytes`, unless `permit` cannot cover it.
/// The whole capacity is charged, since the allocator may reuse resident pages for untouched memory too.
fn try_reserve(
    bytes: &mut Vec<u8>,
    permit: &mut MemoryPermit,
    chunk_bytes: usize,
    remaining_bytes: Option<u64>,
    max_bytes: usize,
) -> bool {
    let required_bytes = bytes.len() + chunk_bytes;
    if required_bytes <= bytes.capacity() {
        return true;
    }
    let capacities = match remaining_bytes {
        Some(remaining) if remaining <= (required_bytes * MAX_RESERVATION_FACTOR) as u64 => {
            [required_bytes + remaining as usize; 2]
        }
        // The smaller step lets a body without `Content-Length` use nearly all of the budget.
        _ => [2 * bytes.capacity(), required_bytes + required_bytes / 16],
    };
    let capacity = (capacities.into_iter())
        .map(|capacity| capacity.min(max_bytes).max(required_bytes))
        .find(|capacity| permit.try_grow(capacity.saturating_sub(SMALL_BODY_BYTES)));
    (capacity.inspect(|capacity| bytes.reserve_exact(capacity - bytes.len()))).is_some()
}

/// Parses `bytes` as JSON whatever the `Content-Type`: `curl -d` sends another one by default.
pub(crate) fn parse_body<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<T, Problem> {
    parse_json(bytes).map_err(Problem::from_malformed)
}
