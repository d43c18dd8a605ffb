//! Which stored request a run of `frostproof sign` attaches to, and which it replaces.
//!
//! A cancelled request is never replaced, and retention keeps each refusal. So no run with the same
//! keys signs a cancelled statement.

use std::{
    cell::RefCell,
    collections::HashSet,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use frostproof_client::{Client, Error, RequestState, RequestStatus, SignRequest};
use frostproof_formats::{ExistingSignature, OPENPGP_KEY_UNIX_SECONDS};
use frostproof_protocol::{
    MinisignStatement, RefusalCode, RequestId, Statement, derive_request_id,
};
use tokio::sync::OnceCell;

use super::key_chain::KeyChain;

/// How often a statement's request can be replaced in one generation, over all runs.
const MAX_RETRY_COUNT: u32 = 100;
/// A creation time may be ahead by this much, so that ordinary clock skew causes no second request.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// A request that a file needs.
pub struct Job {
    pub file_index: usize,
    /// Differs from the statement of `request` only for minisign's comment.
    pub file_statement: Statement,
    pub request: SignRequest,
    /// The first key has an earlier run's refusal, which another run can have replaced.
    pub follows_refusal: bool,
}

/// How a job gets its result.
pub enum Step {
    Submit,
    /// A request that completes the signature file is pending. Its statement may be another run's.
    Wait(RequestId),
    /// Such a request is signed.
    Write(VerifiedFile),
}

pub struct VerifiedFile {
    pub request_id: RequestId,
    pub bytes: Vec<u8>,
}

/// The last stored request of a key chain.
struct ChainEnd {
    retry_count: u32,
    status: RequestStatus,
    /// Retention deletes such a predecessor, and leaves a gap in the chain.
    may_follow_signature: bool,
}

/// One execution of `frostproof sign`.
pub struct Run<'a> {
    pub client: &'a Client,
    pub retry_refused: bool,
    pub generation: u32,
    pub max_concurrent_lookups: usize,
    pub signing_started_at: Instant,
    pub signing_timeout: Duration,
    /// A refusal under one of these is final for this run. Files with equal content can share a key.
    pub assigned_keys: RefCell<HashSet<String>>,
    /// A gateway's Unix time, and when it arrived.
    pub gateway_clock: OnceCell<(Duration, Instant)>,
}

impl Run<'_> {
    pub fn get_remaining_timeout(&self) -> Duration {
        (self.signing_timeout).saturating_sub(self.signing_started_at.elapsed())
    }

    /// Sets the idempotency key of the job's request.
    pub async fn assign_key(&self, job: &mut Job, file_name: &str) -> Result<Step> {
        let (request, generation) = (&mut job.request, self.generation);
        let release = request.release.as_deref().unwrap_or_default();
        let exact_chain = KeyChain::derive_exact(&request.statement, release, generation);
        let stable_chain =
            KeyChain::derive_stable(&job.file_statement, file_name, release, generation);
        if let Some(stable_chain) = stable_chain {
            let completes_file = has_variable_statement(request);
            // Earlier releases gave such a request the exact keys.
            let earlier_chain = (completes_file && generation == 0).then_some(&exact_chain);
            for chain in earlier_chain.into_iter().chain([&stable_chain]) {
                if let Some(status) = self.select_key(&mut job.request, chain).await? {
                    return self.attach_to_request(job, file_name, status).await;
                }
            }
            if completes_file {
                return Ok(Step::Submit);
            }
        }
        job.request.idempotency_key = exact_chain.format_key(0);
        if self.retry_refused || job.follows_refusal {
            self.select_key(&mut job.request, &exact_chain).await?;
        }
        Ok(Step::Submit)
    }

    /// Returns whether `error` is an earlier run's refusal under a key that this run did not look up.
    pub fn may_have_replacement(&self, request: &SignRequest, error: &Error) -> bool {
        matches!(
            error,
            Error::Refused {
                is_replayed: true,
                ..
            }
        ) && !(self.assigned_keys.borrow()).contains(&request.idempotency_key)
    }

    /// Gives `request` the key of the chain's last request and returns its status, or gives it the
    /// next key if there is no such request or this run replaces it.
    async fn select_key(
        &self,
        request: &mut SignRequest,
        chain: &KeyChain,
    ) -> Result<Option<RequestStatus>> {
        let (retry_count, status) = match self.find_chain_end(request, chain).await? {
            None => (0, None),
            Some(end) if self.needs_replacement(chain, &end).await? => (end.retry_count + 1, None),
            Some(end) => (end.retry_count, Some(end.status)),
        };
        request.idempotency_key = chain.format_key(retry_count);
        (self.assigned_keys.borrow_mut()).insert(request.idempotency_key.clone());
        Ok(status)
    }

    /// With `retry_refused`, follows the replacement of a cancellation too, which releases up to
    /// 0.3.0 have made.
    async fn find_chain_end(
        &self,
        request: &SignRequest,
        chain: &KeyChain,
    ) -> Result<Option<ChainEnd>, Error> {
        // Retention deletes a postdated signature. Up to release 0.3.0 it also deleted refusals.
        let max_gap = u32::from(chain.is_dated || self.retry_refused);
        let mut end: Option<ChainEnd> = None;
        for retry_count in 0..=MAX_RETRY_COUNT {
            let gap = retry_count - end.as_ref().map_or(0, |end| end.retry_count + 1);
            if gap > max_gap {
                break;
            }
            let id = derive_request_id(&request.group, &chain.format_key(retry_count));
            let timeout = self.get_remaining_timeout();
            let Some(status) = self.client.find_request(&id, timeout).await? else {
                continue;
            };
            let is_last = match &status.state {
                RequestState::Pending => true,
                RequestState::Signed { .. } => !chain.is_dated,
                RequestState::Refused { code, .. } => {
                    !self.retry_refused && code == RefusalCode::Cancelled.as_str()
                }
            };
            let follows_signature =
                end.is_some_and(|end| matches!(end.status.state, RequestState::Signed { .. }));
            end = Some(ChainEnd {
                retry_count,
                status,
                may_follow_signature: follows_signature || gap > 0,
            });
            if is_last {
                break;
            }
        }
        Ok(end)
    }

    async fn needs_replacement(&self, chain: &KeyChain, end: &ChainEnd) -> Result<bool> {
        let has_next_key = end.retry_count < MAX_RETRY_COUNT;
        match &end.status.state {
            RequestState::Pending => Ok(false),
            RequestState::Refused { code, .. } => Ok(self.retry_refused
                && has_next_key
                && code != RefusalCode::Cancelled.as_str()
                && !(self.assigned_keys.borrow()).contains(&chain.format_key(end.retry_count))),
            RequestState::Signed { .. } => {
                let unix_seconds = parse_signature_file(&end.status)
                    .and_then(|signature| signature.get_created_unix_seconds());
                let is_postdated = chain.is_dated && self.is_future_time(unix_seconds).await?;
                // A gap of two keys would hide the replacement, and so its cancellation.
                ensure!(
                    !is_postdated || has_next_key && !end.may_follow_signature,
                    "request {} replaces another, and its signature is dated in the future: correct the clock of the machine that submitted it, and run with --generation {}",
                    end.status.id,
                    u64::from(self.generation) + 1
                );
                Ok(is_postdated)
            }
        }
    }

    /// Verifies a stored signature file over this run's own statement.
    async fn attach_to_request(
        &self,
        job: &Job,
        file_name: &str,
        status: RequestStatus,
    ) -> Result<Step> {
        let id = status.id;
        match status.state {
            RequestState::Pending => Ok(Step::Wait(id)),
            RequestState::Refused { code, detail } => Err(Error::Refused {
                id,
                code,
                detail,
                is_replayed: true,
            }
            .into()),
            RequestState::Signed { .. } => {
                let group_key = self.client.get_group_key(&job.request.group).await?;
                let statement = job.file_statement.clone();
                // Only `sshsig` reads the content again.
                let verified = parse_signature_file(&status)
                    .and_then(|file| {
                        file.encode_verified(statement, &group_key, file_name, &b""[..])
                    })
                    .ok_or(Error::InvalidSignature { id, group_key })?;
                Ok(Step::Write(VerifiedFile {
                    request_id: id,
                    bytes: verified.bytes,
                }))
            }
        }
    }

    /// Returns whether a signature has a creation time in the future, for which some
    /// verifiers reject it. The gateway must agree, since this machine's clock may be behind.
    pub async fn is_future_time(&self, unix_seconds: Option<u32>) -> Result<bool, Error> {
        let Some(unix_seconds) = unix_seconds.filter(|&time| is_in_future(time)) else {
            return Ok(false);
        };
        let read_clock = async || {
            let unix_time = self.client.read_clock(self.get_remaining_timeout()).await?;
            Ok::<_, Error>((unix_time, Instant::now()))
        };
        let (unix_time, read_at) = self.gateway_clock.get_or_try_init(read_clock).await?;
        Ok(is_ahead_of(unix_seconds, *unix_time + read_at.elapsed()))
    }
}

/// Returns whether another run can have stored another statement under the key of `request`.
pub fn has_variable_statement(request: &SignRequest) -> bool {
    matches!(
        request.statement,
        Statement::Openpgp(_) | Statement::Minisign(MinisignStatement::Comment { .. })
    )
}

fn parse_signature_file(status: &RequestStatus) -> Option<ExistingSignature> {
    ExistingSignature::parse(status.other_fields.get("signature_file")?.as_str()?.into())
}

/// Compares a creation time with this machine's clock. No signature can be older than its key.
pub fn is_in_future(unix_seconds: u32) -> bool {
    let local_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_seconds > OPENPGP_KEY_UNIX_SECONDS && is_ahead_of(unix_seconds, local_time)
}

fn is_ahead_of(unix_seconds: u32, unix_time: Duration) -> bool {
    Duration::from_secs(unix_seconds.into()) > unix_time + MAX_CLOCK_SKEW
}
