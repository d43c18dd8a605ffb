//! Bounds on bodies: the size, time and total memory of requests, and the total memory of responses.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::State,
    response::Response,
};
use frostproof_protocol::json::parse_json;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::problem::{ErrorCode, Problem};

/// Smaller bodies are exempt from the budget, so that large batches cannot starve single calls.
const UNMETERED_BODY_BYTES: usize = 64 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct BodyBudget(Arc<Semaphore>);

/// Returns its bytes to the [`BodyBudget`] when dropped.
#[derive(Default)]
pub(crate) struct BodyPermit(Option<OwnedSemaphorePermit>);

impl BodyBudget {
    pub fn new(max_buffered_body_bytes: u32) -> Self {
        Self(Arc::new(Semaphore::new(max_buffered_body_bytes as usize)))
    }

    pub async fn read_body(
        &self,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Vec<u8>, BodyPermit), Problem> {
        tokio::time::timeout(BODY_TIMEOUT, self.collect_chunks(body, max_bytes))
            .await
            .unwrap_or_else(|_| {
                let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
                Err(Problem::new(ErrorCode::Unavailable, detail))
            })
    }

    async fn collect_chunks(
        &self,
        mut body: Body,
        max_bytes: usize,
    ) -> Result<(Vec<u8>, BodyPermit), Problem> {
        let mut bytes = Vec::new();
        let mut permit = BodyPermit::default();
        loop {
            // The lower bound is the rest of Content-Length, so the refusal precedes the upload.
            if body.size_hint().lower().saturating_add(bytes.len() as u64) > max_bytes as u64 {
                let detail = format!("the body is over the limit of {max_bytes} bytes");
                return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
            }
            let Some(frame) = body.frame().await else {
                return Ok((bytes, permit));
            };
            let frame = frame.map_err(|error| {
                Problem::from_malformed(format!("cannot read the body: {error}"))
            })?;
            if let Some(chunk) = frame.data_ref() {
                if bytes.len() + chunk.len() > UNMETERED_BODY_BYTES {
                    self.extend_permit(&mut permit, chunk.len())?;
                }
                bytes.extend_from_slice(chunk);
            }
        }
    }

    fn extend_permit(&self, permit: &mut BodyPermit, byte_count: usize) -> Result<(), Problem> {
        let byte_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        // Not 429: the request has not been read, so it may be a retry of a stored one.
        let addition = self
            .0
            .clone()
            .try_acquire_many_owned(byte_count)
            .map_err(|_| {
                Problem::new(
                    ErrorCode::Unavailable,
                    "other request bodies fill http.max_buffered_body_bytes",
                )
            })?;
        match &mut permit.0 {
            Some(held) => held.merge(addition),
            None => permit.0 = Some(addition),
        }
        Ok(())
    }
}

/// Separate from the [`BodyBudget`], so that a client that reads slowly blocks no submission.
#[derive(Clone)]
pub(crate) struct ResponseBudget {
    semaphore: Arc<Semaphore>,
    capacity_bytes: u32,
}

/// Holds its permit until the connection has written the last byte, or has ended.
struct MeteredBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for MeteredBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ResponseBudget {
    pub fn new(capacity_bytes: u32) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(capacity_bytes as usize)),
            capacity_bytes,
        }
    }
}

/// A short call can yield a payload of 1 MiB, on each of thousands of streams that nobody reads.
pub(crate) async fn meter_response(
    State(budget): State<ResponseBudget>,
    response: Response,
) -> Result<Response, Problem> {
    let size_bytes = response.body().size_hint().lower();
    let metered_bytes = size_bytes.saturating_sub(UNMETERED_BODY_BYTES as u64);
    if metered_bytes == 0 {
        return Ok(response);
    }
    // A response that exceeds the whole budget is sent alone.
    let permit_count = metered_bytes.min(budget.capacity_bytes.into()) as u32;
    let Ok(_permit) = budget.semaphore.try_acquire_many_owned(permit_count) else {
        let detail = "unread responses fill http.max_buffered_body_bytes";
        return Err(Problem::new(ErrorCode::Unavailable, detail));
    };
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX)
        .await
        .map_err(|error| Problem::new(ErrorCode::Unavailable, error.to_string()))?;
    let body = Bytes::from_owner(MeteredBytes { bytes, _permit });
    Ok(Response::from_parts(parts, body.into()))
}

/// Parses `bytes` as JSON whatever the `Content-Type`: `curl -d` sends another one by default.
pub(crate) fn parse_body<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    parse_json(bytes).map_err(|error| Problem::from_malformed(error.to_string()))
}
