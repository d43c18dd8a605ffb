//! The CI jobs whose ID tokens this signer has verified against an approved publisher's rule (P8).
//!
//! The gateway leader delivers the tokens, and is trusted for nothing. The rounds of an unknown key
//! wait here briefly, apart from all others. Without an approved publisher, this part does nothing.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use frostproof_frost::SignatureVerifier;
use frostproof_oidc::{IdToken, JobProof, KeyCache, KeySet, TokenError};
use frostproof_protocol::{
    Hash, PublicKey, format_audience,
    wire::{DeclineReason, JobToken, SignRequest, SignerToGateway, TrafficClass},
};

use super::{Output, Signer, Time};
use crate::{Keyring, audit::JobSummary};

/// Covers a question to the leader or a fetch. A later answer still serves the request's next attempt.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The leader resends the token of an evicted job.
const MAX_JOB_COUNT: usize = 256;
/// For each peer, so that one that invents keys takes no other's slots, and cannot flood the leader.
const MAX_WAITING_COUNT: usize = 128;
/// A file takes whole blocks of the disk.
const FILE_BLOCK_BYTES: usize = 4096;

/// A job whose token an approved publisher's issuer has signed, and bound to the job's key.
pub(super) struct VerifiedJob {
    pub verifier: SignatureVerifier,
    pub summary: Arc<JobSummary>,
    proof: JobProof,
    end_unix_ms: u64,
    received_at: Duration,
    is_proof_saved: AtomicBool,
}

/// By the job's key. Verifications on other threads read a snapshot of it.
pub(super) type JobTable = BTreeMap<PublicKey, Arc<VerifiedJob>>;

/// A key whose token, or whose issuer's key, has not arrived.
struct WaitingJob {
    /// Whose message started the wait.
    peer: PublicKey,
    deadline: Duration,
    /// With the time of its arrival.
    token: Option<(Arc<JobToken>, Duration)>,
    /// Each with its coordinator.
    rounds: Vec<(PublicKey, TrafficClass, SignRequest)>,
}

#[derive(Default)]
pub(super) struct JobTokens {
    keys: KeyCache,
    verified: Arc<JobTable>,
    /// No job of `verified` ends earlier.
    next_end_unix_ms: u64,
    waiting: BTreeMap<PublicKey, WaitingJob>,
    unsaved_proofs: Vec<Output>,
    /// Limits the log of rejected tokens.
    next_warning_at: Duration,
    /// Requesters that were approved as plain keys, and for which a gateway has sent a job's token.
    keys_without_rule: BTreeSet<PublicKey>,
}

impl JobTokens {
    pub fn set_keyring(&mut self, keyring: &Keyring) {
        (self.keys).set_issuers(
            keyring
                .publishers
                .values()
                .map(|rule| rule.issuer.clone())
                .collect(),
        );
        self.retain_jobs(|job| keyring.publishers.contains_key(&job.summary.publisher_key));
        self.keys_without_rule.retain(|key| keyring.lacks_rule(key));
    }

    pub fn get_keys_without_rule(&self) -> &BTreeSet<PublicKey> {
        &self.keys_without_rule
    }

    /// Returns the jobs whose authorizations are valid at `unix_ms`.
    pub fn get_snapshot(&mut self, unix_ms: u64) -> Arc<JobTable> {
        if unix_ms >= self.next_end_unix_ms {
            self.retain_jobs(|job| unix_ms < job.end_unix_ms);
            let end_times = self.verified.values().map(|job| job.end_unix_ms);
            self.next_end_unix_ms = end_times.min().unwrap_or(u64::MAX);
        }
        self.verified.clone()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (self.waiting.values().map(|job| job.deadline))
            .chain(self.keys.get_next_fetch_time())
            .min()
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        for job in self.waiting.values_mut() {
            job.rounds.retain(|(peer, ..)| peer != coordinator);
        }
    }

    /// The audit log names `job`, so its proof is kept. Returns the bytes that this adds to the disk.
    pub fn record_use(&mut self, job: &VerifiedJob) -> u64 {
        if job.is_proof_saved.swap(true, Ordering::Relaxed) {
            return 0;
        }
        let json = serde_json::to_string(&job.proof).expect("it has only string keys");
        let (token_hash, byte_count) = (job.summary.token_hash, json.len());
        (self.unsaved_proofs).push(Output::SaveJobProof { token_hash, json });
        byte_count.next_multiple_of(FILE_BLOCK_BYTES) as u64
    }

    pub fn take_proofs(&mut self) -> impl Iterator<Item = Output> {
        self.unsaved_proofs.drain(..)
    }

    fn retain_jobs(&mut self, is_retained: impl Fn(&VerifiedJob) -> bool) {
        if !self.verified.values().all(|job| is_retained(job)) {
            Arc::make_mut(&mut self.verified).retain(|_, job| is_retained(job));
        }
    }

    /// Returns `None` if `peer` has started too many waits.
    fn start_wait(
        &mut self,
        now: Duration,
        peer: PublicKey,
        job_key: PublicKey,
    ) -> Option<&mut WaitingJob> {
        let has_capacity =
            self.waiting.values().filter(|job| job.peer == peer).count() < MAX_WAITING_COUNT;
        match self.waiting.entry(job_key) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(entry) => has_capacity.then(|| {
                entry.insert(WaitingJob {
                    peer,
                    deadline: now + WAIT_TIMEOUT,
                    token: None,
                    rounds: Vec::new(),
                })
            }),
        }
    }

    /// Returns false while the token waits for its issuer's key.
    fn verify_token(
        &mut self,
        now: Time,
        keyring: &Keyring,
        message: &JobToken,
        received_at: Duration,
    ) -> Result<bool, TokenError> {
        let (job_key, publisher_key) = (message.job_key, message.publisher_key);
        let token_hash = Hash::digest(message.token.as_bytes());
        let current = self
            .verified
            .get(&job_key)
            .filter(|job| job.summary.publisher_key == publisher_key);
        if current.is_some_and(|job| {
            job.summary.token_hash == token_hash && now.unix_ms < job.end_unix_ms
        }) {
            return Ok(true);
        }
        let rule = keyring.publishers.get(&publisher_key).ok_or_else(|| {
            TokenError::Invalid(
                "its publisher is not approved; see `frostproof manifest approve --publishers`"
                    .to_owned(),
            )
        })?;
        let deployment_id = &keyring.manifest.get_document().deployment_id;
        let token = IdToken::parse(
            &message.token,
            &format_audience(deployment_id, Some(&job_key)),
        )?;
        let claims = token.select_claims(rule);
        if let Some(name) = rule.find_mismatch(&claims) {
            return Err(TokenError::Invalid(format!(
                "its claim {name} does not match its publisher's rule"
            )));
        }
        let Some(keys) = (self.keys).request_key(
            now.monotonic,
            received_at,
            &rule.issuer,
            token.get_key_id(),
        )?
        else {
            // The next fetch probably fails too, and waiting rounds make this signer look slow.
            return self.keys.find_failure(&rule.issuer).map_or(Ok(false), Err);
        };
        let verified = token.verify(&keys, now.unix_ms)?;
        verified.check_expiry(now.unix_ms, rule.authorization_seconds)?;
        let end_unix_ms = verified.compute_end_unix_ms(rule.authorization_seconds);
        if current.is_some_and(|job| job.end_unix_ms >= end_unix_ms) {
            return Ok(true);
        }
        let job = VerifiedJob {
            verifier: SignatureVerifier::new(&job_key.0)
                .map_err(|error| TokenError::Invalid(format!("its key is invalid: {error}")))?,
            proof: JobProof {
                version: JobProof::VERSION,
                rule: rule.clone(),
                token: message.token.clone(),
                issuer_key: verified.key.jwk.clone(),
            },
            summary: Arc::new(JobSummary {
                publisher_key,
                token_hash,
                claims: claims.into_owned(),
            }),
            end_unix_ms,
            received_at,
            is_proof_saved: AtomicBool::new(false),
        };
        self.next_end_unix_ms = self.next_end_unix_ms.min(end_unix_ms);
        let jobs = Arc::make_mut(&mut self.verified);
        if jobs.len() >= MAX_JOB_COUNT && !jobs.contains_key(&job_key) {
            let oldest = jobs
                .iter()
                .min_by_key(|(_, job)| job.received_at)
                .map(|(key, _)| *key);
            jobs.remove(&oldest.expect("the table is full"));
        }
        jobs.insert(job_key, Arc::new(job));
        Ok(true)
    }
}

impl Signer {
    /// Answers an [`Output::FetchIssuerKeys`].
    pub fn handle_issuer_keys(&mut self, now: Time, issuer: &str, result: Result<KeySet, String>) {
        self.advance_time(now);
        if let Ok(keys) = &result {
            // An issuer withdraws a stolen key, with which a thief can have made tokens of any lifetime.
            self.job_tokens.retain_jobs(|job| {
                job.proof.rule.issuer != issuer || keys.contains(&job.proof.issuer_key)
            });
        }
        self.job_tokens.keys.finish_fetch(issuer, result);
        let tokens = (self.job_tokens.waiting.values())
            .filter_map(|job| Some((job.peer, job.token.clone()?)));
        for (peer, (token, received_at)) in Vec::from_iter(tokens) {
            self.check_job_token(peer, token, received_at);
        }
    }

    pub(super) fn check_job_token(
        &mut self,
        peer: PublicKey,
        token: Arc<JobToken>,
        received_at: Duration,
    ) {
        let (job_key, now) = (token.job_key, self.now.monotonic);
        match self
            .job_tokens
            .verify_token(self.now, &self.keyring, &token, received_at)
        {
            Ok(true) => {
                let rounds = self
                    .job_tokens
                    .waiting
                    .remove(&job_key)
                    .into_iter()
                    .flat_map(|job| job.rounds);
                for (coordinator, class, request) in rounds {
                    self.queue_requests(coordinator, class, vec![request]);
                }
            }
            Ok(false) => {
                if let Some(job) = self.job_tokens.start_wait(now, peer, job_key) {
                    job.token = Some((token, received_at));
                }
            }
            Err(error) => {
                if self.keyring.lacks_rule(&token.publisher_key)
                    && self
                        .job_tokens
                        .keys_without_rule
                        .insert(token.publisher_key)
                {
                    self.update_gauges();
                }
                if now >= self.job_tokens.next_warning_at {
                    self.job_tokens.next_warning_at = now + WAIT_TIMEOUT;
                    let (publisher_key, cause) = (token.publisher_key, error.to_string());
                    tracing::warn!(%publisher_key, %job_key, cause, "declining a job's requests");
                }
                self.end_wait(
                    &job_key,
                    matches!(error, TokenError::IssuerUnavailable { .. }),
                );
            }
        }
    }

    /// Takes those of `rejections` that a job's token may yet authorize. They were verified against `snapshot`.
    pub(super) fn hold_job_rounds(
        &mut self,
        (coordinator, class): (PublicKey, TrafficClass),
        snapshot: &Arc<JobTable>,
        rejections: &mut Vec<(SignRequest, DeclineReason)>,
    ) {
        if self.keyring.publishers.is_empty() {
            return;
        }
        for (request, reason) in std::mem::take(rejections) {
            let (descriptor_hash, job_key) =
                (request.descriptor_hash, request.authorization.requester_key);
            let may_be_job = reason == DeclineReason::Unauthorized
                && !snapshot.contains_key(&job_key)
                && self.keyring.may_be_job_key(&descriptor_hash, &job_key);
            let is_new = !self.job_tokens.waiting.contains_key(&job_key);
            if may_be_job
                && self
                    .job_tokens
                    .get_snapshot(self.now.unix_ms)
                    .contains_key(&job_key)
            {
                self.queue_requests(coordinator, class, vec![request]);
            } else if may_be_job
                && let Some(job) =
                    self.job_tokens
                        .start_wait(self.now.monotonic, coordinator, job_key)
            {
                job.rounds.push((coordinator, class, request));
                if is_new {
                    self.send_to_leader(SignerToGateway::FetchJobToken {
                        descriptor_hash,
                        job_key,
                    });
                }
            } else {
                rejections.push((request, reason));
            }
        }
    }

    pub(super) fn handle_job_timeouts(&mut self) {
        let now = self.now.monotonic;
        while let Some(issuer) = self.job_tokens.keys.poll_fetch(now) {
            self.actions
                .outputs
                .push_back(Output::FetchIssuerKeys(issuer));
        }
        let expired = (self.job_tokens.waiting.iter()).filter(|(_, job)| job.deadline <= now);
        for (job_key, has_token) in
            Vec::from_iter(expired.map(|(key, job)| (*key, job.token.is_some())))
        {
            self.end_wait(&job_key, has_token);
        }
    }

    /// Both declines are transient.
    fn end_wait(&mut self, job_key: &PublicKey, is_issuer_unavailable: bool) {
        let reason = match is_issuer_unavailable {
            true => DeclineReason::IssuerUnavailable,
            false => DeclineReason::Unauthorized,
        };
        for (coordinator, _, request) in self
            .job_tokens
            .waiting
            .remove(job_key)
            .into_iter()
            .flat_map(|job| job.rounds)
        {
            self.decline_round(coordinator, &request, reason);
        }
    }
}
