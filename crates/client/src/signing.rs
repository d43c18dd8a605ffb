//! Signing one statement.

use std::{collections::BTreeMap, time::Duration};

use frostproof_formats::{build_message, validate_statement};
use frostproof_frost::{SignatureVerifier, SignedMessage, verify_signatures};
use frostproof_protocol::{PublicKey, RequestId, Signature};
use reqwest::Method;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    Client, Error, Name, RequestState, RequestStatus, SignRequest,
    call_limits::SHARED_OWNER,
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
        let call = create_submission(&self.authorize_request(request))?;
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
        let call = create_submission(&self.authorize_request(request))?;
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
        let status = self.poll_until_finished(&id, Some(request.group.clone()), deadline);
        SignedRequest::verify(request, group_key, Box::pin(status).await?)
    }

    /// Waits until the acknowledged request `id` is signed or refused. Its signature is unverified.
    pub async fn wait_for_request(
        &self,
        id: &RequestId,
        timeout: Duration,
    ) -> Result<RequestStatus, Error> {
        (self.poll_until_finished(id, None, compute_deadline(timeout))).await
    }

    /// The requests of `group` poll in turns. The first response names a group that is not known.
    async fn poll_until_finished(
        &self,
        id: &RequestId,
        mut group: Option<Name>,
        deadline: Instant,
    ) -> Result<RequestStatus, Error> {
        loop {
            let owner = group.as_deref().unwrap_or(SHARED_OWNER);
            let permit = timeout_at(deadline, self.gateways.limits.polls.acquire_permit(owner));
            let permit = (permit.await.ok().filter(|_| Instant::now() < deadline))
                .ok_or_else(|| Error::create_pending_timeout(*id))?;
            let next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
            // Requests of other groups may wait for this permit.
            let wait_deadline = match group.is_none() && permit.is_contended() {
                true => Instant::now(),
                false => deadline,
            };
            let status = self.poll_request(id, wait_deadline, deadline).await?;
            if status.state != RequestState::Pending {
                return Ok(status);
            }
            drop(permit);
            group = Some(status.group);
            sleep_until(next_poll_at.min(deadline)).await;
        }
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
        return Ok(Call::create_single_item_batch(request).set_group(&request.group));
    }
    Call::new(Method::POST, &["groups", &request.group, "requests"])
        .set_body(&request.encode_single_body())
        .mark_submission()
        .set_group(&request.group)
        .add_header("idempotency-key", &request.idempotency_key)
}

/// A gateway's account of a request.
pub(crate) struct UnverifiedResult<'a> {
    pub request: &'a SignRequest,
    pub group_key: PublicKey,
    pub status: RequestStatus,
    /// From an earlier response.
    pub acknowledged_id: Option<RequestId>,
}

/// Returns `None` while the request is pending.
pub(crate) fn verify_result(
    request: &SignRequest,
    group_key: PublicKey,
    status: RequestStatus,
    acknowledged_id: Option<RequestId>,
) -> Option<Result<SignedRequest, Error>> {
    let result = UnverifiedResult {
        request,
        group_key,
        status,
        acknowledged_id,
    };
    verify_results(vec![result]).pop().flatten()
}

/// As [`verify_result`] for each of `results`, but faster.
pub(crate) fn verify_results(
    results: Vec<UnverifiedResult>,
) -> Vec<Option<Result<SignedRequest, Error>>> {
    let (mut verifiers, mut signatures) = (BTreeMap::new(), Vec::new());
    for (index, result) in results.iter().enumerate() {
        let key = result.group_key;
        if let RequestState::Signed { signature, .. } = result.status.state
            && (verifiers
                .entry(key)
                .or_insert_with(|| SignatureVerifier::new(&key.0)))
            .is_ok()
        {
            signatures.push((index, build_message(&result.request.statement), signature));
        }
    }
    let messages =
        Vec::from_iter(
            signatures
                .iter()
                .map(|(index, message, signature)| SignedMessage {
                    verifier: (verifiers[&results[*index].group_key].as_ref())
                        .expect("the key is valid"),
                    message,
                    signature: &signature.0,
                }),
        );
    let mut is_valid = vec![false; results.len()];
    for ((index, ..), verdict) in signatures.iter().zip(verify_signatures(&messages)) {
        is_valid[*index] = verdict;
    }
    (results.into_iter().zip(is_valid))
        .map(|(result, is_valid)| result.convert_state(is_valid))
        .collect()
}

impl UnverifiedResult<'_> {
    fn convert_state(self, is_valid: bool) -> Option<Result<SignedRequest, Error>> {
        let (id, group_key) = (self.status.id, self.group_key);
        let is_replayed = self.status.is_replayed() && self.acknowledged_id.is_none();
        Some(match self.status.state {
            RequestState::Pending => return None,
            RequestState::Refused { code, detail } => Err(Error::Refused {
                id,
                code,
                detail,
                is_replayed,
            }),
            RequestState::Signed {
                signature,
                attempt_count,
            } if is_valid => Ok(SignedRequest {
                id,
                group_key,
                signature,
                attempt_count,
            }),
            RequestState::Signed { .. } => Err(Error::InvalidSignature { id, group_key }),
        })
    }
}
