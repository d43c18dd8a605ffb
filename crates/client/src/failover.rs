//! One HTTP call, retried over the gateways until its deadline.

use std::{
    error::Error as _,
    io, iter,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use bytes::Bytes;
use frostproof_protocol::json::parse_json;
use reqwest::{
    Certificate, Method, Url,
    header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue, RETRY_AFTER},
    redirect,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{ClientOptions, Error, Problem};

/// Short, because a paused gateway is indistinguishable from a long poll until the poll ends.
pub(crate) const LONG_POLL_SECONDS: u64 = 2;
/// The least time between two polls of one request, should a gateway answer early.
pub(crate) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const DEFAULT_RETRY_AFTER: Duration = Duration::from_secs(1);

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
const MAX_RESPONSE_BYTES: usize = 128 << 20;

pub(crate) struct Gateways {
    http: reqwest::Client,
    urls: Vec<Url>,
    preferred_index: AtomicUsize,
    response_timeout: Duration,
}

pub(crate) struct Call {
    method: Method,
    /// The segments after `/v1`. Each is percent-encoded.
    path: Vec<String>,
    query: Vec<(&'static str, String)>,
    headers: HeaderMap,
    body: Bytes,
    wait: Duration,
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
            method,
            path: path.iter().map(|segment| segment.to_string()).collect(),
            query: Vec::new(),
            headers: HeaderMap::new(),
            body: Bytes::new(),
            wait: Duration::ZERO,
        }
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

    pub fn set_body(mut self, body: &impl Serialize) -> Self {
        let media_type = HeaderValue::from_static("application/json");
        self.headers.insert(CONTENT_TYPE, media_type);
        let body = serde_json::to_vec(body).expect("a request body has only string keys");
        self.body = body.into();
        self
    }

    pub fn set_wait(mut self, wait_seconds: u64) -> Self {
        self.wait = Duration::from_secs(wait_seconds).min(MAX_TIMEOUT);
        self.add_query("wait", Some(wait_seconds))
    }

    /// Sets the longest long poll that ends before `deadline`.
    pub fn set_wait_until(self, deadline: Instant) -> Self {
        let remaining = deadline.saturating_duration_since(Instant::now());
        self.set_wait(remaining.as_secs().min(LONG_POLL_SECONDS))
    }
}

impl Response {
    pub fn parse_body<T: DeserializeOwned>(&self) -> Result<T, Error> {
        parse_json(&self.body).map_err(|error| Error::InvalidResponse(error.to_string()))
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
        let mut headers = HeaderMap::new();
        if let Some(token) = &options.token {
            let mut value = create_header_value("token", &format!("Bearer {}", token.trim()))?;
            value.set_sensitive(true);
            headers.insert(AUTHORIZATION, value);
        }
        // An error means that the application has installed a provider, which then applies.
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but needs no cmake"
        )]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = reqwest::Client::builder()
            .default_headers(headers)
            .redirect(redirect::Policy::none())
            .connect_timeout(options.response_timeout);
        if urls.iter().all(|url| url.scheme() == "http") {
            // A proxy would read the token, and no trust root is needed.
            builder = builder.no_proxy().tls_certs_only([]);
        } else if let Some(path) = &options.ca_file {
            let certificates = read_certificates(path).map_err(|error| {
                Error::Configuration(format!("ca_file {}: {error}", path.display()))
            })?;
            builder = builder.tls_certs_only(certificates);
        }
        Ok(Self {
            http: (builder.build())
                .map_err(|error| Error::Configuration(describe_error(&error)))?,
            urls,
            preferred_index: AtomicUsize::new(0),
            response_timeout: options.response_timeout.min(MAX_TIMEOUT),
        })
    }

    /// Repeats `call` until a gateway returns a result or a final error, or until `deadline`.
    pub async fn execute(&self, call: &Call, deadline: Instant) -> Result<Response, Error> {
        let mut cause = "no gateway answered in time".to_owned();
        let result = timeout_at(deadline, self.execute_with_retries(call, &mut cause)).await;
        result.unwrap_or(Err(Error::Timeout { id: None, cause }))
    }

    /// Makes later calls start with the gateway after the one that sent `response`.
    pub fn skip_gateway(&self, response: &Response) {
        let next_index = (response.gateway_index + 1) % self.urls.len();
        self.preferred_index.store(next_index, Ordering::Relaxed);
    }

    async fn execute_with_retries(
        &self,
        call: &Call,
        last_failure: &mut String,
    ) -> Result<Response, Error> {
        let gateway_count = self.urls.len();
        let mut backoff = MIN_BACKOFF;
        let mut response_timeout = self.response_timeout;
        loop {
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            let mut retry_at = Instant::now();
            let mut has_timed_out = false;
            let mut untrusted_count = 0;
            for index in (first_index..gateway_count).chain(0..first_index) {
                let url = &self.urls[index];
                let response = match self.send(index, call, response_timeout).await {
                    Ok(response) => response,
                    Err(SendError::TooLarge) => {
                        return Err(Error::InvalidResponse(format!(
                            "{url}: the body is larger than {MAX_RESPONSE_BYTES} bytes"
                        )));
                    }
                    Err(SendError::Http(error)) => {
                        has_timed_out |= error.is_timeout();
                        untrusted_count += usize::from(is_certificate_error(&error));
                        *last_failure = format!("{url}: {}", describe_error(&error.without_url()));
                        continue;
                    }
                };
                if is_result_status(response.status) {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return Ok(response);
                }
                let problem = Problem::parse(response.status, &response.body);
                if !is_retryable_status(response.status) {
                    return Err(Error::Rejected(problem));
                }
                *last_failure = format!("{url}: {problem}");
                retry_at = retry_at.max(compute_deadline(response.retry_after.unwrap_or_default()));
                // Admission limits are those of the cluster, so another gateway would also refuse.
                if response.status == 429 {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    break;
                }
            }
            if untrusted_count == gateway_count {
                return Err(Error::Certificate(last_failure.clone()));
            }
            if has_timed_out {
                response_timeout = (response_timeout * 2).min(MAX_TIMEOUT);
            }
            // The jitter spreads the retries of clients that one event interrupted together.
            let jittered_backoff = backoff.mul_f64(rand::random_range(0.5..1.0));
            sleep_until(retry_at.max(Instant::now()) + jittered_backoff).await;
            backoff = (backoff * 2).min(MAX_BACKOFF);
        }
    }

    async fn send(
        &self,
        gateway_index: usize,
        call: &Call,
        response_timeout: Duration,
    ) -> Result<Response, SendError> {
        let mut url = self.urls[gateway_index].clone();
        (url.path_segments_mut().expect("an HTTP URL has a path"))
            .pop_if_empty()
            .push("v1")
            .extend(&call.path);
        if !call.query.is_empty() {
            url.query_pairs_mut().extend_pairs(&call.query);
        }
        let mut response = (self.http.request(call.method.clone(), url))
            .headers(call.headers.clone())
            .body(call.body.clone())
            .timeout(call.wait + response_timeout)
            .send()
            .await
            .map_err(SendError::Http)?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(SendError::Http)? {
            if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
                return Err(SendError::TooLarge);
            }
            body.extend_from_slice(&chunk);
        }
        let retry_after = (response.headers().get(RETRY_AFTER))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .map(Duration::from_secs);
        Ok(Response {
            gateway_index,
            status: response.status().as_u16(),
            retry_after,
            body: body.into(),
        })
    }
}

enum SendError {
    Http(reqwest::Error),
    TooLarge,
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

fn create_header_value(name: &str, value: &str) -> Result<HeaderValue, Error> {
    HeaderValue::from_str(value)
        .map_err(|_| Error::Configuration(format!("{name} contains a control character")))
}

fn read_certificates(path: &std::path::Path) -> io::Result<Vec<Certificate>> {
    let text = std::fs::read_to_string(path)?;
    let certificates = Certificate::from_pem_bundle(text.trim_start_matches('\u{feff}').as_bytes())
        .map_err(io::Error::other)?;
    if certificates.is_empty() {
        return Err(io::Error::other("the file holds no PEM certificate"));
    }
    Ok(certificates)
}

fn describe_error(error: &reqwest::Error) -> String {
    let causes = iter::successors(error.source(), |&cause| cause.source());
    match causes.last() {
        Some(root_cause) => format!("{error}: {root_cause}"),
        None => error.to_string(),
    }
}

fn is_certificate_error(error: &reqwest::Error) -> bool {
    // `io::Error::source` skips the error that it wraps, so that one is unwrapped explicitly.
    let mut causes = iter::successors(error.source(), |&cause| {
        match cause.downcast_ref::<io::Error>() {
            Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
            None => cause.source(),
        }
    });
    causes.any(|cause| {
        matches!(
            cause.downcast_ref(),
            Some(rustls::Error::InvalidCertificate(_))
        )
    })
}
