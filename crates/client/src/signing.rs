//! Signing one statement.

use std::time::Duration;

use frostproof_formats::{build_message, validate_statement};
use frostproof_protocol::{PublicKey, RequestId, Signature, verify_signature};
use reqwest::Method;
use tokio::time::{Instant, sleep_until};

use crate::{
    Client, Error, RequestState, RequestStatus, SignRequest,
    http::{Call, MIN_POLL_INTERVAL, compute_deadline},
};

/// A signature that verifies over the request's statement under `group_key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedRequest {
    pub id: RequestId,
    pub group_key: PublicKey,
    pub signature: Signature,
    pub attempt_count: u32,
}

impl Client {
    /// Submits `request` and returns once it is acknowledged. [`Client::sign`] with the same
    /// request collects the signature.
    pub async fn submit(
        &self,
        request: &SignRequest,
        timeout: Duration,
    ) -> Result<RequestId, Error> {
        let call = create_submission(request)?;
        let response = self
            .gateways
            .execute(&call, compute_deadline(timeout))
            .await?;
        let status: RequestStatus = response.parse_body()?;
        Ok(status.require_request(request)?.id)
    }

    /// Submits `request` and waits for its verified signature.
    pub async fn sign(
        &self,
        request: &SignRequest,
        timeout: Duration,
    ) -> Result<SignedRequest, Error> {
        let deadline = compute_deadline(timeout);
        let mut call = create_submission(request)?;
        let group_key = self.fetch_group_key(&request.group, deadline).await?;
        let mut acknowledged_id = None;
        loop {
            let next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
            let response = (self
                .gateways
                .execute(&call.set_wait_until(deadline), deadline)
                .await)
                .map_err(|error| error.attach_request_id(acknowledged_id))?;
            let status: RequestStatus = response.parse_body()?;
            let status = status.require_request(request)?;
            let id = status.id;
            if let Some(result) = verify_result(request, group_key, status, acknowledged_id) {
                return result;
            }
            if next_poll_at.max(Instant::now()) >= deadline {
                return Err(Error::create_pending_timeout(id));
            }
            sleep_until(next_poll_at).await;
            acknowledged_id = Some(id);
            call = Call::new(Method::GET, &["requests", &id.to_string()]).set_repeated_poll(true);
        }
    }
}

fn create_submission(request: &SignRequest) -> Result<Call, Error> {
    validate_statement(&request.statement)?;
    // HTTP strips the white space around a header's value, which would yield another key.
    if request.idempotency_key.trim_ascii() != request.idempotency_key {
        return Ok(Call::create_single_item_batch(request));
    }
    Call::new(Method::POST, &["groups", &request.group, "requests"])
        .set_body(&request.encode_single_body())
        .mark_idempotent()
        .add_header("idempotency-key", &request.idempotency_key)
}

/// Returns `None` while the request is pending. `acknowledged_id` is from an earlier response.
pub(crate) fn verify_result(
    request: &SignRequest,
    group_key: PublicKey,
    status: RequestStatus,
    acknowledged_id: Option<RequestId>,
) -> Option<Result<SignedRequest, Error>> {
    let id = status.id;
    let is_replayed = status.is_replayed() && acknowledged_id.is_none();
    match status.state {
        RequestState::Pending => None,
        RequestState::Refused { code, detail } => Some(Err(Error::Refused {
            id,
            code,
            detail,
            is_replayed,
        })),
        RequestState::Signed {
            signature,
            attempt_count,
        } => Some(
            verify_signature(&group_key, &build_message(&request.statement), &signature)
                .map(|()| SignedRequest {
                    id,
                    group_key,
                    signature,
                    attempt_count,
                })
                .map_err(|_| Error::InvalidSignature { id, group_key }),
        ),
    }
}
