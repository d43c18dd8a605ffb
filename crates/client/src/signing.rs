//! Signing one statement.

use std::time::Duration;

use frostproof_formats::{build_message, validate_statement};
use frostproof_protocol::{PublicKey, RequestId, Signature, verify_signature};
use reqwest::Method;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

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

impl SignedRequest {
    /// Verifies the result that [`Client::wait_for_request`] returned for `request`.
    pub fn verify(
        request: &SignRequest,
        group_key: PublicKey,
        status: RequestStatus,
    ) -> Result<Self, Error> {
        let id = status.id;
        verify_result(request, group_key, status, Some(id))
            .unwrap_or_else(|| Err(Error::create_pending_timeout(id)))
    }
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
        let call = create_submission(request)?;
        let group_key = self.fetch_group_key(&request.group, deadline).await?;
        let response = self
            .gateways
            .execute(&call.set_wait_until(deadline), deadline)
            .await?;
        let status = response
            .parse_body::<RequestStatus>()?
            .require_request(request)?;
        let id = status.id;
        if let Some(result) = verify_result(request, group_key, status, None) {
            return result;
        }
        let timeout = deadline.saturating_duration_since(Instant::now());
        SignedRequest::verify(
            request,
            group_key,
            self.wait_for_request(&id, timeout).await?,
        )
    }

    /// Waits until the acknowledged request `id` is signed or refused. Its signature is unverified.
    pub async fn wait_for_request(
        &self,
        id: &RequestId,
        timeout: Duration,
    ) -> Result<RequestStatus, Error> {
        let permits = Semaphore::new(Semaphore::MAX_PERMITS);
        self.wait_for_request_in_turns(id, timeout, &permits).await
    }

    /// As [`Client::wait_for_request`], for many requests. Each poll holds one of `permits`, and
    /// does not wait if it has the last, so that pending requests do not block the others.
    pub async fn wait_for_request_in_turns(
        &self,
        id: &RequestId,
        timeout: Duration,
        permits: &Semaphore,
    ) -> Result<RequestStatus, Error> {
        let deadline = compute_deadline(timeout);
        while let Ok(_permit) = permits.acquire().await
            && Instant::now() < deadline
        {
            let next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
            let wait_deadline = match permits.available_permits() {
                0 => Instant::now(),
                _ => deadline,
            };
            let status = self.poll_request(id, wait_deadline, deadline).await?;
            if status.state != RequestState::Pending {
                return Ok(status);
            }
            sleep_until(next_poll_at.min(deadline)).await;
        }
        Err(Error::create_pending_timeout(*id))
    }

    /// Makes one long poll that ends before `wait_deadline`.
    pub(crate) async fn poll_request(
        &self,
        id: &RequestId,
        wait_deadline: Instant,
        deadline: Instant,
    ) -> Result<RequestStatus, Error> {
        let call = Call::new(Method::GET, &["requests", &id.to_string()])
            .set_repeated_poll(true)
            .set_wait_until(wait_deadline);
        let response = (self.gateways.execute(&call, deadline).await)
            .map_err(|error| error.attach_request_id(Some(*id)))?;
        response.parse_body::<RequestStatus>()?.require_id(id)
    }
}

fn create_submission(request: &SignRequest) -> Result<Call, Error> {
    validate_statement(&request.statement)?;
    // HTTP strips the white space around a header's value, which would yield another key.
    let key = &request.idempotency_key;
    if !key.is_ascii() || key.trim_ascii() != key {
        return Ok(Call::create_single_item_batch(request));
    }
    Call::new(Method::POST, &["groups", &request.group, "requests"])
        .set_body(&request.encode_single_body())
        .mark_submission()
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
