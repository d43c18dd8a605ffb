//! A CI job's own credential: its ID token, which is renewed, and the ephemeral key that it is bound to.

use std::{
    borrow::Cow,
    env,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use frostproof_protocol::{
    Canonical, JobAuthorization, Name, RequesterSignature, SigningKey, format_audience,
    format_bound_bearer, get_public_key, sign_message,
};
use reqwest::{Url, header::HeaderValue, redirect};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Client, Error, SignRequest,
    http::{create_header_value, describe_error, is_retryable_status},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const URL_VARIABLE: &str = "ACTIONS_ID_TOKEN_REQUEST_URL";
const TOKEN_VARIABLE: &str = "ACTIONS_ID_TOKEN_REQUEST_TOKEN";

/// A GitHub Actions job. Clones share its key and its token. Not `Debug`, because it holds both.
#[derive(Clone)]
pub struct JobIdentity(Arc<Job>);

struct Job {
    deployment_id: Name,
    key: SigningKey,
    /// With the audience.
    request_url: Url,
    request_credential: HeaderValue,
    current: Mutex<Option<CurrentToken>>,
    /// Held by the call that requests a token.
    renewal: tokio::sync::Mutex<()>,
}

/// Its times count from the request for it, so the runner's clock does not matter.
#[derive(Clone)]
struct CurrentToken {
    header: HeaderValue,
    renew_at: Instant,
    usable_until: Instant,
}

enum RequestError {
    Transient(String),
    Permanent(String),
}

fn read_variable(name: &str) -> Option<String> {
    Some(env::var(name).ok()?.trim().to_owned()).filter(|value| !value.is_empty())
}

impl crate::ClientOptions {
    /// Takes the credential from the environment of a CI job: `FROSTPROOF_ID_TOKEN`, which GitLab CI
    /// sets from `id_tokens`, or else the token endpoint of GitHub Actions. Returns false if there is neither.
    ///
    /// The caller supplies `deployment_id`, since a gateway could name another deployment and replay the token there.
    pub fn find_job_credential(&mut self, deployment_id: Option<&Name>) -> Result<bool, Error> {
        if let Some(token) = read_variable("FROSTPROOF_ID_TOKEN") {
            self.token = Some(token);
            return Ok(true);
        }
        let Some((url, token)) = read_variable(URL_VARIABLE).zip(read_variable(TOKEN_VARIABLE))
        else {
            return Ok(false);
        };
        let deployment_id = deployment_id.ok_or_else(|| {
            Error::Configuration("set FROSTPROOF_DEPLOYMENT to the registry's deployment id, to use this job's identity".to_owned())
        })?;
        self.job_identity = Some(JobIdentity::new(deployment_id, &url, &token)?);
        Ok(true)
    }
}

impl JobIdentity {
    /// Takes the values of `ACTIONS_ID_TOKEN_REQUEST_URL` and `ACTIONS_ID_TOKEN_REQUEST_TOKEN`.
    pub fn new(
        deployment_id: &Name,
        request_url: &str,
        request_token: &str,
    ) -> Result<Self, Error> {
        let key = SigningKey::from_bytes(&rand::random());
        let mut request_url = Url::parse(request_url).map_err(|error| {
            Error::Configuration(format!("{URL_VARIABLE} is not a URL: {error}"))
        })?;
        let audience = format_audience(deployment_id, Some(&get_public_key(&key)));
        request_url
            .query_pairs_mut()
            .append_pair("audience", &audience);
        Ok(Self(Arc::new(Job {
            deployment_id: deployment_id.clone(),
            key,
            request_url,
            request_credential: create_bearer_header(TOKEN_VARIABLE, request_token)?,
            current: Mutex::new(None),
            renewal: tokio::sync::Mutex::new(()),
        })))
    }

    pub(crate) fn discard_token(&self) {
        *self.0.lock_current() = None;
    }

    /// Returns the `Authorization` header. Only a call without a usable token waits for another call's request.
    pub(crate) async fn fetch_header(&self, deadline: Instant) -> Result<HeaderValue, Error> {
        let job = &self.0;
        if let Some(token) = job.get_usable_token() {
            if Instant::now() >= token.renew_at {
                // The attempt is postponed first, so that concurrent calls start no further ones.
                if let Some(current) = &mut *job.lock_current() {
                    current.renew_at = Instant::now() + RETRY_INTERVAL;
                }
                let job = job.clone();
                tokio::spawn(async move {
                    if let Ok(_guard) = job.renewal.try_lock() {
                        let _ = job.renew_token().await;
                    }
                });
            }
            return Ok(token.header);
        }
        let mut cause = "no answer".to_owned();
        let fetch = async {
            let _guard = job.renewal.lock().await;
            if let Some(token) = job.get_usable_token() {
                return Ok(token.header);
            }
            loop {
                match job.renew_token().await {
                    Ok(header) => return Ok(header),
                    Err(RequestError::Permanent(cause)) => {
                        return Err(Error::Configuration(describe_failure(&cause)));
                    }
                    Err(RequestError::Transient(last_cause)) => cause = last_cause,
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let result = timeout_at(deadline, fetch).await;
        result.unwrap_or_else(|_| {
            Err(Error::Timeout {
                id: None,
                cause: describe_failure(&cause),
            })
        })
    }
}

impl Client {
    /// Adds the job's authorization, unless the caller has signed one.
    pub(crate) fn authorize_request<'a>(&self, request: &'a SignRequest) -> Cow<'a, SignRequest> {
        let (Some(JobIdentity(job)), None) = (&self.gateways.job_identity, request.authorization)
        else {
            return Cow::Borrowed(request);
        };
        let body = JobAuthorization {
            deployment_id: job.deployment_id.clone(),
            group_id: request.group.clone(),
            statement_hash: request.statement.compute_hash(),
        };
        let authorization = Some(RequesterSignature {
            requester_key: get_public_key(&job.key),
            signature: sign_message(&job.key, &body.to_canonical_bytes()),
        });
        Cow::Owned(SignRequest {
            authorization,
            ..request.clone()
        })
    }
}

fn describe_failure(cause: &str) -> String {
    format!("cannot get an ID token from {URL_VARIABLE}: {cause}")
}

impl Job {
    fn lock_current(&self) -> MutexGuard<'_, Option<CurrentToken>> {
        self.current.lock().expect("no holder of the lock panics")
    }

    fn get_usable_token(&self) -> Option<CurrentToken> {
        (self.lock_current().clone()).filter(|token| Instant::now() < token.usable_until)
    }

    async fn renew_token(&self) -> Result<HeaderValue, RequestError> {
        #[derive(Deserialize)]
        struct Body {
            value: String,
        }
        let requested_at = Instant::now();
        let describe =
            |error: reqwest::Error| RequestError::Transient(describe_error(&error.without_url()));
        let mut builder = reqwest::Client::builder()
            .redirect(redirect::Policy::none())
            .timeout(REQUEST_TIMEOUT);
        if self.request_url.scheme() == "http" {
            builder = builder.no_proxy().tls_certs_only([]);
        }
        let request = (builder
            .build()
            .map_err(describe)?
            .get(self.request_url.clone()))
        .header(
            reqwest::header::AUTHORIZATION,
            self.request_credential.clone(),
        );
        let response = request.send().await.map_err(describe)?;
        match response.status() {
            status if status.is_success() => {}
            status if is_retryable_status(status.as_u16()) => {
                return Err(RequestError::Transient(format!("status {status}")));
            }
            status => return Err(RequestError::Permanent(format!("status {status}"))),
        }
        let body = response.bytes().await.map_err(describe)?;
        let parse_token = || {
            let token = serde_json::from_slice::<Body>(&body).ok()?.value;
            let lifetime = parse_lifetime(&token)?;
            Some(CurrentToken {
                header: create_bearer_header("token", &format_bound_bearer(&token, &self.key))
                    .ok()?,
                renew_at: requested_at + lifetime / 2,
                usable_until: requested_at + lifetime * 3 / 4,
            })
        };
        let token = parse_token().ok_or_else(|| {
            RequestError::Permanent("the response holds no JWT with iat and exp".to_owned())
        })?;
        Ok(self.lock_current().insert(token).header.clone())
    }
}

fn parse_lifetime(token: &str) -> Option<Duration> {
    #[derive(Deserialize)]
    struct Period {
        iat: u32,
        exp: u32,
    }
    let payload = URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    let Period { iat, exp } = serde_json::from_slice(&payload).ok()?;
    Some(Duration::from_secs(exp.saturating_sub(iat).into()))
}

pub(crate) fn create_bearer_header(name: &str, token: &str) -> Result<HeaderValue, Error> {
    let mut value = create_header_value(name, &format!("Bearer {}", token.trim()))?;
    value.set_sensitive(true);
    Ok(value)
}
