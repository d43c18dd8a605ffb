//! One HTTP call, sent to the gateways that [`Failover`] selects until its deadline.

use std::{
    collections::BTreeMap,
    error::Error as _,
    io, iter,
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use frostproof_protocol::json::parse_json;
use futures::FutureExt;
use http_body_util::{BodyExt, Full};
use reqwest::{
    Body, Method, Url,
    header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HeaderMap, HeaderValue, RETRY_AFTER},
};
use rustls::CertificateError;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{
    ClientOptions, Error, JobIdentity, Name, Problem, SignRequest,
    call_limiter::Permit,
    call_limits::{CallLimits, SHARED_OWNER},
    connections::{Connections, is_large_body},
    failover::{AttemptOutcome, Backoff, CallProfile, Failover, MAX_TIMEOUT, send_probe},
    pipeline::lock,
};

/// Short, because probes do not detect the loss of a single connection.
pub(crate) const LONG_POLL_SECONDS: u64 = 2;
/// A backfill waits longer, and each poll uploads its requests again.
pub(crate) const BACKFILL_POLL_SECONDS: u64 = 10;
/// The least time between two polls of one request, should a gateway answer early.
pub(crate) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const DEFAULT_RETRY_AFTER: Duration = Duration::from_secs(1);
pub(crate) const AUTHORIZATION_REQUIRED: &str = "authorization_required";

const UNSENT_CAUSE: &str =
    "the call was not sent, because this client's other calls filled its limits";
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// An extract grows with its signer's groups, and so does each enrollment in it.
const MAX_EXTRACT_BYTES: usize = 1 << 30;
/// Socket buffers and proxies hide an upload's progress from the client, so the gateway decides that
/// it has stalled. The client allows for 128 kbit/s, up to the gateway's limit for a whole body.
const UPLOAD_TIMEOUT_PER_BYTE: Duration = Duration::from_nanos(62_500);
const MAX_UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Gateways {
    /// One for each of `urls`.
    connections: Arc<[Connections]>,
    urls: Vec<Url>,
    pub failover: Failover,
    pub limits: CallLimits,
    pub job_identity: Option<JobIdentity>,
    /// Of the last failed attempt of any call, for the calls that time out behind it.
    last_failure: Mutex<Option<(Instant, String)>>,
}

/// `Err` holds the `Retry-After` of a single submission's 429.
type AttemptsResult = Result<Result<Response, Error>, Duration>;

/// Notifies when the HTTP library drops it, which it does once the socket has taken the last byte.
struct UploadedBody(Bytes, Arc<Notify>);

impl AsRef<[u8]> for UploadedBody {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for UploadedBody {
    fn drop(&mut self) {
        self.1.notify_one();
    }
}

/// Why the attempts of one call have failed.
#[derive(Default)]
struct Failures {
    /// By gateway index, so that a gateway that is down does not hide what another one answers.
    last_causes: BTreeMap<usize, String>,
    /// They are kept apart, since no retry removes them.
    certificate_causes: BTreeMap<usize, String>,
    /// Likewise, for the gateways that the group does not list as requesters.
    authorization_causes: BTreeMap<usize, String>,
    path_retry_count: usize,
    may_be_stored: bool,
    /// Whether the call has waited only within the client.
    is_unsent: bool,
}

impl Failures {
    fn describe_causes(&self) -> String {
        let causes = (self.certificate_causes.values())
            .chain(self.authorization_causes.values())
            .chain(self.last_causes.values());
        match Vec::from_iter(causes.map(String::as_str)) {
            causes if causes.is_empty() => "no gateway answered in time".to_owned(),
            causes => causes.join("; "),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Call {
    method: Method,
    /// The segments after `/v1`. Each is percent-encoded.
    path: Vec<String>,
    query: Vec<(&'static str, String)>,
    headers: HeaderMap,
    body: Bytes,
    wait: Duration,
    profile: CallProfile,
    is_single_item_batch: bool,
    is_submission: bool,
    /// Set for the submission of a single request.
    group: Option<Name>,
    is_publication: bool,
    avoided_gateways: Vec<usize>,
    max_response_bytes: usize,
}

/// A response that is a result: a success, or the 409 of a refused request.
pub(crate) struct Response {
    pub gateway_index: usize,
    pub status: u16,
    pub retry_after: Option<Duration>,
    pub body: Bytes,
}

impl Call {
    pub fn new(method: Method, path: &[&str]) -> Self {
        Self {
            profile: CallProfile {
                is_idempotent: method == Method::GET,
                ..CallProfile::default()
            },
            method,
            path: path.iter().map(|segment| segment.to_string()).collect(),
            query: Vec::new(),
            headers: HeaderMap::new(),
            body: Bytes::new(),
            wait: Duration::ZERO,
            is_single_item_batch: false,
            is_submission: false,
            group: None,
            is_publication: false,
            avoided_gateways: Vec::new(),
            max_response_bytes: MAX_RESPONSE_BYTES,
        }
    }

    /// The call's response is the result of the item.
    pub fn create_single_item_batch(request: &SignRequest) -> Self {
        let mut call = Self::new(Method::POST, &["batches"]).mark_submission();
        call.is_single_item_batch = true;
        call.set_body(&json!({"requests": [request]}))
    }

    pub fn add_query(mut self, name: &'static str, value: Option<impl ToString>) -> Self {
        self.query
            .extend(value.map(|value| (name, value.to_string())));
        self
    }

    pub fn add_header(mut self, name: &'static str, value: &str) -> Result<Self, Error> {
        self.headers.insert(name, create_header_value(name, value)?);
        Ok(self)
    }

    /// A gateway that reports no revision, as one of release 0.4.0, checks none.
    pub fn require_revision(mut self, revision: Option<u64>) -> Self {
        if let Some(revision) = revision {
            self.headers.insert("if-revision", revision.into());
        }
        self
    }

    pub fn set_body(self, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("a request body has only string keys");
        self.set_encoded_body("application/json", body)
    }

    pub fn set_encoded_body(mut self, media_type: &'static str, body: Vec<u8>) -> Self {
        (self.headers).insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
        self.profile.body_bytes = body.len();
        self.body = body.into();
        self
    }

    pub fn mark_extract(mut self) -> Self {
        self.max_response_bytes = MAX_EXTRACT_BYTES;
        self
    }

    pub fn mark_idempotent(mut self) -> Self {
        self.profile.is_idempotent = true;
        self
    }

    pub fn mark_submission(mut self) -> Self {
        self.is_submission = true;
        self.mark_idempotent()
    }

    /// Makes a submission count against the client's limits for `group`.
    pub fn set_group(mut self, group: &Name) -> Self {
        self.group = Some(group.clone());
        self
    }

    fn copy_without_wait(&self) -> Self {
        let mut call = self.clone();
        call.query.retain(|(name, _)| *name != "wait");
        call.set_implicit_wait(Duration::ZERO)
    }

    /// One gateway may refuse an edition that another has put into effect.
    pub fn mark_publication(mut self) -> Self {
        self.is_publication = true;
        self
    }

    pub fn avoid_gateways(mut self, indexes: Vec<usize>) -> Self {
        self.avoided_gateways = indexes;
        self
    }

    /// Returns whether an attempt that ended with `result` may have stored a request unnoticed.
    fn is_outcome_unknown(&self, result: &Result<Response, SendError>) -> bool {
        (self.is_submission || self.is_publication)
            && match result {
                Ok(response) if response.status < 500 => false,
                // A gateway fails a whole batch only before it stores an item. A proxy may do so afterwards.
                Ok(response) if self.path == ["batches"] && !self.is_single_item_batch => {
                    Problem::parse(response.status, &response.body).code == "unknown"
                }
                Ok(_) => true,
                Err(SendError::Http(error)) => !error.is_connect(),
                Err(SendError::Stalled(_) | SendError::TooLarge { .. }) => true,
            }
    }

    pub fn set_repeated_poll(mut self, is_repeated_poll: bool) -> Self {
        self.profile.is_repeated_poll = is_repeated_poll;
        self
    }

    pub fn set_retry(mut self, is_retry: bool) -> Self {
        self.profile.is_retry = is_retry;
        self
    }

    /// Sets how long the gateway may hold a call that has no parameter `wait`.
    pub fn set_implicit_wait(mut self, wait: Duration) -> Self {
        self.wait = wait;
        self
    }

    pub fn set_wait(mut self, wait_seconds: u64) -> Self {
        self.wait = Duration::from_secs(wait_seconds).min(MAX_TIMEOUT);
        self.add_query("wait", Some(wait_seconds))
    }

    /// Sets the longest long poll that ends before `deadline`.
    pub fn set_wait_until(self, deadline: Instant) -> Self {
        self.set_wait_up_to(LONG_POLL_SECONDS, deadline)
    }

    pub fn set_wait_up_to(self, max_seconds: u64, deadline: Instant) -> Self {
        let remaining = deadline.saturating_duration_since(Instant::now());
        self.set_wait(remaining.as_secs().min(max_seconds))
    }
}

impl Response {
    pub fn parse_body<T: DeserializeOwned>(&self) -> Result<T, Error> {
        parse_json(&self.body).map_err(|error| Error::InvalidResponse(error.to_string()))
    }

    /// Returns `None` unless this is the response to a batch.
    fn extract_first_item(&self) -> Option<Self> {
        let body: Value = self.parse_body().ok()?;
        let item = &body["results"][0];
        Some(Self {
            status: item["status"].as_u64()?.try_into().ok()?,
            body: item.to_string().into(),
            ..*self
        })
    }
}

pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(MAX_TIMEOUT)
}

pub(crate) fn is_result_status(status: u16) -> bool {
    matches!(status, 200..=299 | 409)
}

pub(crate) fn is_retryable_status(status: u16) -> bool {
    matches!(status, 408 | 429 | 500..=599)
}

impl Gateways {
    pub fn new(options: &ClientOptions) -> Result<Self, Error> {
        let urls = (options.gateway_urls.iter())
            .map(|text| parse_gateway_url(text))
            .collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(Error::Configuration("gateway_urls is empty".to_owned()));
        }
        let response_timeout = options.response_timeout.min(MAX_TIMEOUT);
        let connections = Connections::create_all(options, &urls)?;
        let (probe_connections, probe_urls) = (connections.clone(), urls.clone());
        let failover = Failover::new(urls.len(), response_timeout, move |index| {
            let http = probe_connections[index].get_probe_client();
            let request = http.get(join_path(&probe_urls[index], ["readyz"]));
            send_probe(request, response_timeout).boxed()
        });
        Ok(Self {
            connections,
            limits: CallLimits::new(urls.len()),
            last_failure: Mutex::default(),
            urls,
            failover,
            job_identity: options.job_identity.clone(),
        })
    }

    /// Repeats `call` until a gateway returns a result or a final error, or until `deadline`.
    pub async fn execute(&self, call: &Call, deadline: Instant) -> Result<Response, Error> {
        // Before the first attempt, so that the wait for a token does not count as a gateway's silence.
        self.fetch_credential(deadline).await?;
        let started_at = Instant::now();
        let failures = Mutex::new(Failures {
            is_unsent: true,
            ..Failures::default()
        });
        let execution = self.execute_within_limits(call, deadline, &failures);
        let result = timeout_at(deadline, execution).await;
        let failures = lock(&failures);
        match result {
            Ok(Err(error)) if failures.may_be_stored && call.is_publication => {
                Err(Error::Timeout {
                    id: None,
                    cause: format!(
                        "an earlier attempt may have put the edition into effect ({}), and a later one failed ({error}); check the manifest status before reusing its serial",
                        failures.describe_causes()
                    ),
                })
            }
            Ok(Err(error)) if failures.may_be_stored => Err(error.mark_possibly_stored()),
            Ok(result) => result,
            Err(_) => Err(Error::Timeout {
                id: None,
                cause: match (failures.is_unsent, &*lock(&self.last_failure)) {
                    (false, _) => failures.describe_causes(),
                    (true, Some((failed_at, cause))) if *failed_at >= started_at => {
                        format!("{UNSENT_CAUSE}; one of them failed with {cause}")
                    }
                    (true, _) => UNSENT_CAUSE.to_owned(),
                },
            }),
        }
    }

    async fn execute_within_limits(
        &self,
        call: &Call,
        deadline: Instant,
        failures: &Mutex<Failures>,
    ) -> Result<Response, Error> {
        let mut permit = match &call.group {
            Some(group) => Some(
                (self.limits.submissions)
                    .acquire_permit_before(group, deadline)
                    .await,
            ),
            None => None,
        };
        let mut backoff = None;
        loop {
            // Others may wait for the permit, and the result can be polled without it.
            let short_call = (permit.as_ref().is_some_and(Permit::is_contended))
                .then(|| Box::new(call.copy_without_wait()));
            let sent_call = short_call.as_deref().unwrap_or(call);
            let retry_after = match self.upload_call(sent_call, deadline, failures).await {
                Ok(result) => return result,
                Err(retry_after) => retry_after,
            };
            self.failover.report_throttling(retry_after);
            let is_first = backoff.is_none();
            let delay = backoff.get_or_insert_with(Backoff::default).take_delay();
            let retry_at = compute_deadline(retry_after) + delay;
            if is_first && let Some(group) = &call.group {
                drop(permit);
                permit = Some(
                    self.limits
                        .throttled_submissions
                        .acquire_permit_before(group, deadline)
                        .await,
                );
            }
            sleep_until(retry_at).await;
        }
    }

    /// A large body holds a permit until a socket has taken it.
    async fn upload_call(
        &self,
        call: &Call,
        deadline: Instant,
        failures: &Mutex<Failures>,
    ) -> AttemptsResult {
        let owner = call.group.as_deref().unwrap_or(SHARED_OWNER);
        let (permit, uploaded) = match is_large_body(call.body.len()) {
            true => Some((
                self.limits.uploads.acquire_permit(owner).await,
                Arc::default(),
            )),
            false => None,
        }
        .unzip();
        lock(failures).is_unsent = false;
        let mut attempts = pin!(self.send_attempts(call, deadline, failures, uploaded.as_ref()));
        if let Some(uploaded) = &uploaded {
            tokio::select! {
                result = &mut attempts => return result,
                () = uploaded.notified() => drop(permit),
            }
        }
        attempts.await
    }

    async fn send_attempts(
        &self,
        call: &Call,
        deadline: Instant,
        failures: &Mutex<Failures>,
        uploaded: Option<&Arc<Notify>>,
    ) -> AttemptsResult {
        let send = |index, response_timeout| async move {
            let credential = match self.fetch_credential(deadline).await {
                Ok(credential) => credential,
                Err(error) => {
                    lock(failures).last_causes.insert(index, error.to_string());
                    return AttemptOutcome::Unavailable(DEFAULT_RETRY_AFTER);
                }
            };
            let result = (self.send(index, call, credential, response_timeout, uploaded)).await;
            let mut failures = lock(failures);
            failures.may_be_stored |= call.is_outcome_unknown(&result);
            let outcome = self.classify_result(index, result, &mut failures);
            if let Some(cause) = failures.last_causes.get(&index) {
                *lock(&self.last_failure) = Some((Instant::now(), cause.clone()));
            }
            match outcome {
                // An attempt in flight may have passed authentication.
                AttemptOutcome::Final(
                    result @ Err(Error::Rejected(Problem { status: 401, .. })),
                ) if call.is_submission => AttemptOutcome::Provisional(Ok(result)),
                AttemptOutcome::Throttled(retry_after) if call.group.is_some() => {
                    AttemptOutcome::Provisional(Err(retry_after))
                }
                outcome => outcome.map_result(Ok),
            }
        };
        (self.failover)
            .execute_avoiding_gateways(call.profile, &call.avoided_gateways, send)
            .await
    }

    async fn fetch_credential(&self, deadline: Instant) -> Result<HeaderMap, Error> {
        Ok(match &self.job_identity {
            Some(job) => HeaderMap::from_iter([(AUTHORIZATION, job.fetch_header(deadline).await?)]),
            None => HeaderMap::new(),
        })
    }

    pub fn count_urls(&self) -> usize {
        self.urls.len()
    }

    fn take_retry(&self, retry_count: &mut usize) -> bool {
        let is_retried = *retry_count < 2 * (self.urls.len() - 1);
        *retry_count += usize::from(is_retried);
        is_retried
    }

    fn classify_result(
        &self,
        index: usize,
        result: Result<Response, SendError>,
        failures: &mut Failures,
    ) -> AttemptOutcome<Result<Response, Error>> {
        let url = &self.urls[index];
        let response = match result {
            Ok(response) if is_result_status(response.status) => {
                return AttemptOutcome::Final(Ok(response));
            }
            Ok(response) => response,
            Err(SendError::TooLarge { max_bytes }) => {
                return AttemptOutcome::Final(Err(Error::InvalidResponse(format!(
                    "{url}: the body is larger than {max_bytes} bytes"
                ))));
            }
            Err(SendError::Stalled(duration)) => {
                failures
                    .last_causes
                    .insert(index, format!("{url}: no response for {duration:.1?}"));
                return AttemptOutcome::TimedOut;
            }
            Err(SendError::Http(error)) => {
                let (is_timeout, is_untrusted) =
                    (error.is_timeout(), find_certificate_error(&error).is_some());
                let cause = format!("{url}: {}", describe_error(&error.without_url()));
                if is_untrusted {
                    failures.certificate_causes.insert(index, cause.clone());
                    return match failures.certificate_causes.len() == self.urls.len() {
                        true => AttemptOutcome::Final(Err(Error::Certificate(cause))),
                        false => AttemptOutcome::Unavailable(Duration::ZERO),
                    };
                }
                failures.last_causes.insert(index, cause);
                return match is_timeout {
                    true => AttemptOutcome::TimedOut,
                    false => AttemptOutcome::Unavailable(Duration::ZERO),
                };
            }
        };
        let problem = Problem::parse(response.status, &response.body);
        let is_retried = match problem.code.as_str() {
            _ if is_retryable_status(response.status) => true,
            // This process or the network has stalled, or the gateway's clock is ahead.
            "id_token_expired" => (self.job_identity.as_ref())
                .inspect(|job| job.discard_token())
                .is_some(),
            // During an upgrade, another gateway may run a release that has the path.
            "path_not_found" => self.take_retry(&mut failures.path_retry_count),
            AUTHORIZATION_REQUIRED => {
                failures
                    .authorization_causes
                    .insert(index, format!("{url}: {problem}"));
                if failures.authorization_causes.len() < self.urls.len() {
                    return AttemptOutcome::Rejected;
                }
                false
            }
            _ => false,
        };
        if !is_retried {
            return AttemptOutcome::Final(Err(Error::Rejected(problem)));
        }
        failures
            .last_causes
            .insert(index, format!("{url}: {problem}"));
        let retry_after = response.retry_after.unwrap_or_default();
        match response.status {
            429 => AttemptOutcome::Throttled(retry_after),
            _ => AttemptOutcome::Unavailable(retry_after),
        }
    }

    async fn send(
        &self,
        gateway_index: usize,
        call: &Call,
        credential: HeaderMap,
        response_timeout: Duration,
        uploaded: Option<&Arc<Notify>>,
    ) -> Result<Response, SendError> {
        let segments = call.path.iter().map(String::as_str);
        let mut url = join_path(&self.urls[gateway_index], iter::once("v1").chain(segments));
        if !call.query.is_empty() {
            url.query_pairs_mut().extend_pairs(&call.query);
        }
        let connections = &self.connections[gateway_index];
        let http = connections.select_client(call.body.len());
        let mut request = (http.request(call.method.clone(), url))
            .headers(call.headers.clone())
            .headers(credential)
            .body(call.body.clone());
        if let Some(uploaded) = uploaded.cloned() {
            // An attempt that fails to connect never reads the body, and so does not notify.
            let body = Full::new(call.body.clone()).map_frame(move |frame| {
                frame.map_data(|bytes| Bytes::from_owner(UploadedBody(bytes, uploaded.clone())))
            });
            request = (request.header(CONTENT_LENGTH, call.body.len())).body(Body::wrap(body));
        }
        if call.is_submission {
            request = self.failover.attach_round_trips(request);
        }
        let (other_bytes, _upload_guard) =
            (uploaded.map(|_| self.limits.count_upload(call.body.len()))).unzip();
        let upload_bytes = call.body.len() + other_bytes.unwrap_or(0);
        let upload_timeout =
            (UPLOAD_TIMEOUT_PER_BYTE.mul_f64(upload_bytes as f64)).min(MAX_UPLOAD_TIMEOUT);
        let response = apply_timeout(
            upload_timeout + call.wait + response_timeout,
            request.send(),
        )
        .await
        .inspect_err(|error| {
            if matches!(error, SendError::Stalled(_)) {
                connections.report_timeout(&http);
            }
        })?;
        connections.record_version(response.version());
        let response = Response {
            gateway_index,
            status: response.status().as_u16(),
            retry_after: parse_retry_after(response.headers()),
            body: read_body(response, response_timeout, call.max_response_bytes).await?,
        };
        Ok(match call.is_single_item_batch {
            true => response.extract_first_item().unwrap_or(response),
            false => response,
        })
    }
}

/// Reads the form of `Retry-After` that gateways send, a number of seconds.
pub fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let seconds = headers.get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds))
}

async fn read_body(
    mut response: reqwest::Response,
    stall_timeout: Duration,
    max_bytes: usize,
) -> Result<Bytes, SendError> {
    let mut body = Vec::new();
    while let Some(chunk) = apply_timeout(stall_timeout, response.chunk()).await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(SendError::TooLarge { max_bytes });
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

async fn apply_timeout<T>(
    duration: Duration,
    operation: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, SendError> {
    let result = timeout(duration, operation).await;
    (result.map_err(|_| SendError::Stalled(duration))?).map_err(SendError::Http)
}

fn join_path<'a>(base: &Url, segments: impl IntoIterator<Item = &'a str>) -> Url {
    let mut url = base.clone();
    (url.path_segments_mut().expect("an HTTP URL has a path"))
        .pop_if_empty()
        .extend(segments);
    url
}

enum SendError {
    Http(reqwest::Error),
    /// Nothing arrived for this long.
    Stalled(Duration),
    TooLarge {
        max_bytes: usize,
    },
}

fn parse_gateway_url(text: &str) -> Result<Url, Error> {
    Url::parse(text.trim())
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| {
            Error::Configuration(format!(
                "invalid gateway URL {text:?}: expected http://HOST:PORT or https://HOST:PORT"
            ))
        })
}

pub(crate) fn create_header_value(name: &str, value: &str) -> Result<HeaderValue, Error> {
    HeaderValue::from_str(value)
        .map_err(|_| Error::Configuration(format!("{name} contains a control character")))
}

pub(crate) fn describe_error(error: &reqwest::Error) -> String {
    if let Some(
        CertificateError::UnsupportedSignatureAlgorithmContext { .. }
        | CertificateError::UnsupportedSignatureAlgorithmForPublicKeyContext { .. },
    ) = find_certificate_error(error)
    {
        return "an authority signed the certificate chain with an unsupported algorithm, such as P-521, ECDSA with SHA-512, or SHA-1; expected RSA with SHA-2, P-256 or P-384 with SHA-256 or SHA-384, or Ed25519".to_owned();
    }
    let causes = iter::successors(error.source(), |&cause| cause.source());
    match causes.last() {
        Some(root_cause) => format!("{error}: {root_cause}"),
        None => error.to_string(),
    }
}

fn find_certificate_error(error: &reqwest::Error) -> Option<&CertificateError> {
    // `io::Error::source` skips the error that it wraps, so that one is unwrapped explicitly.
    let mut causes = iter::successors(error.source(), |&cause| {
        match cause.downcast_ref::<io::Error>() {
            Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
            None => cause.source(),
        }
    });
    causes.find_map(|cause| match cause.downcast_ref() {
        Some(rustls::Error::InvalidCertificate(error)) => Some(error),
        _ => None,
    })
}
