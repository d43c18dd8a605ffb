//! Resolves a CI job's ID token to the record of its trusted publisher.
//!
//! From there on the call is like one with a bearer token of that record: the same scope, budgets
//! and revocation apply (`journal/decisions/trusted-publishers.md`).

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use frostproof_node::get_unix_ms;
use frostproof_oidc::{IdToken, KeyCache, TokenError, VerifiedToken, split_bearer, start_fetch};
use frostproof_protocol::{
    Claims, Hash, Manifest, Name, PublicKey, PublisherRule, format_audience, iter_immutable_claims,
    wire::JobToken,
};
use frostproof_store::{JobRecord, StoreReader, TokenRecord};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::problem::{ErrorCode, Problem};

/// Below the clients' response timeout, so that they report the issuer and not a silent gateway.
const KEY_TIMEOUT: Duration = Duration::from_millis(2500);
/// A new publisher's issuer is fetched within this time, so that its first job finds the keys.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CACHED_COUNT: usize = 4096;

/// The claims that are stored with a request, beside those that its publisher's rule names.
const STORED_CLAIM_NAMES: [&str; 17] = [
    "iss",
    "sub",
    "ref",
    "sha",
    "environment",
    // GitHub Actions.
    "repository",
    "repository_id",
    "workflow_ref",
    "job_workflow_ref",
    "run_id",
    "run_attempt",
    "actor",
    // GitLab CI.
    "project_path",
    "project_id",
    "ci_config_ref_uri",
    "job_id",
    "user_login",
];

/// A job whose token its issuer has signed for this deployment. Not `Debug`, because it holds the token.
pub(crate) struct Job {
    pub id_token: IdToken,
    pub verified: VerifiedToken,
    /// The key that the token is bound to, and that the caller holds.
    key: Option<PublicKey>,
}

impl Job {
    /// Returns `None` if the token is not bound, and so is a secret.
    ///
    /// Members get the first matching publisher that `manifest` lists. That need not be the caller's:
    /// a changed rule is added before its edition, and the earlier one serves until then.
    pub fn create_record(
        &self,
        manifest: &Manifest,
        reader: &StoreReader,
        unix_ms: u64,
    ) -> Option<Arc<JobRecord>> {
        let (job_key, claims) = (self.key?, &self.verified.claims);
        let publishers = list_ranked_publishers(reader, claims);
        let rules = Vec::from_iter(
            (publishers.iter())
                .filter_map(|record| record.scope.get_rule())
                .filter(|rule| {
                    rule.find_mismatch(&self.id_token.select_claims(rule))
                        .is_none()
                }),
        );
        let is_listed = |rule: &PublisherRule| {
            let key = rule.compute_requester_key();
            (manifest.get_document().requesters.iter())
                .any(|entry| entry.key == key && !entry.retired)
        };
        // `select_job` checks the result against each group, so the last rule needs no scan.
        let (last_rule, other_rules) = rules.split_last()?;
        let rule = (other_rules.iter().find(|rule| is_listed(rule))).unwrap_or(last_rule);
        let end_unix_ms = self
            .verified
            .compute_end_unix_ms(rule.authorization_seconds);
        let token = JobToken {
            job_key,
            publisher_key: rule.compute_requester_key(),
            token: self.id_token.get_text().to_owned(),
        };
        Some(Arc::new(JobRecord {
            token,
            end_unix_ms,
            lifetime_ms: end_unix_ms.saturating_sub(unix_ms),
        }))
    }

    pub fn check_expiry(&self) -> Result<(), TokenError> {
        self.verified.check_expiry(get_unix_ms(), 0)
    }

    pub fn select_stored_claims(&self, publisher: &TokenRecord) -> Claims {
        let rule = publisher.scope.get_rule();
        let is_stored = |name: &String| {
            STORED_CLAIM_NAMES.contains(&name.as_str())
                || rule.is_some_and(|rule| rule.claims.contains_key(name))
        };
        let claims = rule.map_or(Cow::Borrowed(&self.verified.claims), |rule| {
            self.id_token.select_claims(rule)
        });
        (claims.iter().filter(|(name, _)| is_stored(name)))
            .map(|(name, value)| (name.clone(), value.clone()))
            .collect()
    }
}

/// No other kind of bearer token of a client has a period.
pub(crate) fn is_id_token(bearer: &str) -> bool {
    bearer.contains('.')
}

pub(crate) struct IdTokenVerifier {
    reader: StoreReader,
    deployment_id: Name,
    started_at: Instant,
    keys: Mutex<KeyCache>,
    fetch_finished: Notify,
    /// By the hash of the whole bearer value. Only tokens of trusted publishers enter.
    jobs: Mutex<HashMap<Hash, Arc<Job>>>,
}

impl IdTokenVerifier {
    /// Its task ends with the last reference to it.
    pub fn start(reader: StoreReader, deployment_id: Name) -> Arc<Self> {
        let verifier = Arc::new(Self {
            reader,
            deployment_id,
            started_at: Instant::now(),
            keys: Mutex::default(),
            fetch_finished: Notify::new(),
            jobs: Mutex::default(),
        });
        tokio::spawn(refresh_keys(Arc::downgrade(&verifier)));
        verifier
    }

    /// Judges by the local table of publishers, which may lag, and by the cached keys.
    pub fn check_bearer(
        &self,
        bearer: &str,
        bearer_hash: &Hash,
    ) -> Result<(Arc<TokenRecord>, Arc<Job>), Problem> {
        if let Some(job) = self.find_cached_job(bearer_hash) {
            return Ok((self.find_publisher(&job)?, job));
        }
        let (id_token, key) = self.parse_bearer(bearer)?;
        let issuer = id_token.get_issuer();
        let issuer_keys = (self
            .lock_keys()
            .get_keys(self.get_time(), issuer, id_token.get_key_id())
            .map(<[_]>::to_vec))
        .ok_or_else(|| create_unavailable_error(issuer, "the token's key is not cached"))?;
        let unix_ms = get_unix_ms();
        let verified = id_token.verify(&issuer_keys, unix_ms)?;
        verified.check_expiry(unix_ms, 0)?;
        let job = Arc::new(Job {
            id_token,
            verified,
            key,
        });
        let publisher = self.find_publisher(&job)?;
        let mut jobs = self.lock_jobs();
        if jobs.len() >= MAX_CACHED_COUNT {
            jobs.clear();
        }
        jobs.insert(*bearer_hash, job.clone());
        Ok((publisher, job))
    }

    /// Waits until the key that `bearer` names is cached.
    pub async fn wait_for_key(
        self: &Arc<Self>,
        bearer: &str,
        bearer_hash: &Hash,
    ) -> Result<(), Problem> {
        if self.find_cached_job(bearer_hash).is_some() {
            return Ok(());
        }
        let (id_token, _) = self.parse_bearer(bearer)?;
        let (issuer, key_id, received_at) = (
            id_token.get_issuer(),
            id_token.get_key_id(),
            self.get_time(),
        );
        let wait = async {
            loop {
                let fetch_finished = self.fetch_finished.notified();
                let key = {
                    let mut keys = self.lock_keys();
                    keys.add_issuer(issuer);
                    keys.request_key(self.get_time(), received_at, issuer, key_id)?
                };
                if key.is_some() {
                    return Ok(());
                }
                self.start_fetches();
                fetch_finished.await;
            }
        };
        let create_timeout_error =
            |_| create_unavailable_error(issuer, &format!("no answer within {KEY_TIMEOUT:?}"));
        timeout(KEY_TIMEOUT, wait)
            .await
            .map_err(create_timeout_error)?
    }

    pub fn is_cached_bearer_valid(&self, bearer_hash: &Hash) -> bool {
        (self.find_cached_job(bearer_hash)).is_some_and(|job| self.find_publisher(&job).is_ok())
    }

    /// Returns no job whose token has expired, or whose key its issuer has withdrawn.
    fn find_cached_job(&self, bearer_hash: &Hash) -> Option<Arc<Job>> {
        let job = self.lock_jobs().get(bearer_hash)?.clone();
        job.check_expiry().ok()?;
        let (issuer, key_id) = (job.id_token.get_issuer(), job.id_token.get_key_id());
        let is_current = self
            .lock_keys()
            .get_keys(self.get_time(), issuer, key_id)?
            .iter()
            .any(|key| key.jwk == job.verified.key.jwk);
        is_current.then_some(job)
    }

    fn parse_bearer(&self, bearer: &str) -> Result<(IdToken, Option<PublicKey>), TokenError> {
        let (text, key) = split_bearer(bearer)?;
        let audience = format_audience(&self.deployment_id, key.as_ref());
        let id_token = IdToken::parse(text, &audience)?;
        self.check_issuer(id_token.get_issuer())?;
        Ok((id_token, key))
    }

    fn check_issuer(&self, issuer: &str) -> Result<(), TokenError> {
        (self.reader.has_issuer(issuer).then_some(()))
            .ok_or_else(|| TokenError::UntrustedIssuer(issuer.to_owned()))
    }

    fn find_publisher(&self, job: &Job) -> Result<Arc<TokenRecord>, Problem> {
        let claims = &job.verified.claims;
        self.check_issuer(&claims["iss"])?;
        let candidates = list_ranked_publishers(&self.reader, claims);
        let mut mismatches = Vec::new();
        for record in &candidates {
            let rule = record.scope.get_rule().expect("it is a publisher");
            match rule.find_mismatch(&job.id_token.select_claims(rule)) {
                None => return Ok(record.clone()),
                Some(name) => mismatches.push((record, name, &rule.claims[name])),
            }
        }
        let describe_mismatch = |(record, name, expected): (&Arc<TokenRecord>, &str, &String)| {
            let actual = job.id_token.describe_mismatched_claim(name);
            format!(
                "the claim {name} is {actual}, but publisher {} requires {expected:?}",
                record.name
            )
        };
        let detail = match mismatches.is_empty() {
            true => {
                let ids = iter_immutable_claims(claims);
                let ids = Vec::from_iter(ids.map(|(name, value)| format!("{name} {value:?}")));
                format!(
                    "no trusted publisher of this issuer has one of the token's ids: [{}]",
                    ids.join(", ")
                )
            }
            false => Vec::from_iter(mismatches.into_iter().map(describe_mismatch)).join("; "),
        };
        Err(Problem::new(ErrorCode::ClaimMismatch, detail))
    }

    fn start_fetches(self: &Arc<Self>) {
        let poll_fetch = || self.lock_keys().poll_fetch(self.get_time());
        while let Some(issuer) = poll_fetch() {
            let verifier = Arc::downgrade(self);
            let finish = move |issuer: String, result| {
                if let Some(verifier) = verifier.upgrade() {
                    verifier.lock_keys().finish_fetch(&issuer, result);
                    verifier.fetch_finished.notify_waiters();
                }
            };
            start_fetch(issuer, finish);
        }
    }

    fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn lock_keys(&self) -> MutexGuard<'_, KeyCache> {
        self.keys.lock().expect("key lock is poisoned")
    }

    fn lock_jobs(&self) -> MutexGuard<'_, HashMap<Hash, Arc<Job>>> {
        self.jobs.lock().expect("job lock is poisoned")
    }
}

/// Returns the publishers that `claims` may match: those with the most claims first, and of those the newest.
fn list_ranked_publishers(reader: &StoreReader, claims: &Claims) -> Vec<Arc<TokenRecord>> {
    let mut candidates = reader.list_candidate_publishers(claims);
    candidates.sort_by_key(|record| {
        Reverse((
            record.scope.get_rule().map(|rule| rule.claims.len()),
            record.created_at_unix_ms,
            record.token_hash,
        ))
    });
    candidates
}

async fn refresh_keys(verifier: Weak<IdTokenVerifier>) {
    while let Some(verifier) = verifier.upgrade() {
        // Under the lock, so that an older list removes no issuer that a call has just added.
        (verifier.lock_keys()).set_issuers(verifier.reader.list_issuers());
        verifier.start_fetches();
        drop(verifier);
        sleep(POLL_INTERVAL).await;
    }
}

fn create_unavailable_error(issuer: &str, cause: &str) -> TokenError {
    TokenError::IssuerUnavailable {
        issuer: issuer.to_owned(),
        cause: cause.to_owned(),
    }
}

impl From<TokenError> for Problem {
    fn from(error: TokenError) -> Self {
        let code = match error {
            TokenError::Invalid(_) => ErrorCode::InvalidIdToken,
            TokenError::Expired { .. } => ErrorCode::IdTokenExpired,
            TokenError::Early { .. } => ErrorCode::Unavailable,
            TokenError::WrongAudience { .. } => ErrorCode::WrongAudience,
            TokenError::UntrustedIssuer(_) => ErrorCode::UntrustedIssuer,
            TokenError::IssuerUnavailable { .. } => ErrorCode::IssuerUnavailable,
        };
        Self::new(code, error)
    }
}
