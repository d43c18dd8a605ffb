//! HTTP connections to the gateways. The shipped client's failover chooses among them.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use frostproof_client::{
    failover::{AttemptOutcome, CallProfile, Failover, send_probe},
    parse_retry_after,
};
use futures::FutureExt;
use reqwest::{Client, Method, header::CONTENT_TYPE};
use tokio::sync::Semaphore;

use super::Workload;
use crate::http::create_client_builder;

/// The `wait` of a single request. It is then looked up at the next gateway, in case this one is
/// cut off from the leader.
pub const SINGLE_WAIT_S: u64 = 5;
pub const BATCH_WAIT_S: u64 = 30;
const HTTP2_CALLS_PER_CONNECTION: usize = 512;
const HTTP2_MAX_CONNECTION_COUNT: usize = 256;
/// Shared by all gateways. The pool can open two connections for one call, and the usual limit is
/// 20,000 open files.
const HTTP1_MAX_CALL_COUNT: usize = 9000;

pub struct Call {
    pub method: Method,
    pub path: String,
    pub idempotency_key: Option<String>,
    pub body: Bytes,
    pub wait_s: u64,
}

pub struct Response {
    pub gateway_index: usize,
    pub status: u16,
    pub retry_after: Duration,
    pub body: Bytes,
}

pub struct GatewayPool {
    gateways: Arc<[Gateway]>,
    token: String,
    pub failover: Failover,
}

struct Gateway {
    url: String,
    clients: Vec<PooledClient>,
    is_http1: bool,
    response_timeout: Duration,
}

/// One HTTP/2 connection, or one pool of HTTP/1.1 connections.
struct PooledClient {
    client: OnceLock<Client>,
    call_permits: Semaphore,
}

impl GatewayPool {
    pub fn new(urls: &[String], token: &str, workload: &Workload) -> Result<Self> {
        ensure!(!urls.is_empty(), "gateway_urls is empty");
        let response_timeout = Duration::from_secs_f64(workload.gateway_timeout_s);
        Ok(Self::create(urls, token, workload.http1, response_timeout))
    }

    /// Returns a pool for the same gateways, as a client that has just started has it.
    pub fn create_fresh_copy(&self) -> Self {
        let urls = Vec::from_iter(self.gateways.iter().map(|gateway| gateway.url.clone()));
        let first = &self.gateways[0];
        Self::create(&urls, &self.token, first.is_http1, first.response_timeout)
    }

    fn create(urls: &[String], token: &str, is_http1: bool, response_timeout: Duration) -> Self {
        let (client_count, calls_per_client) = match is_http1 {
            true => (1, HTTP1_MAX_CALL_COUNT / urls.len()),
            false => (HTTP2_MAX_CONNECTION_COUNT, HTTP2_CALLS_PER_CONNECTION),
        };
        let create_client = |_| PooledClient {
            client: OnceLock::new(),
            call_permits: Semaphore::new(calls_per_client),
        };
        let create_gateway = |url: &String| Gateway {
            url: url.clone(),
            is_http1,
            response_timeout,
            clients: (0..client_count).map(create_client).collect(),
        };
        let gateways: Arc<[_]> = urls.iter().map(create_gateway).collect();
        let probed_gateways = gateways.clone();
        let failover = Failover::new(urls.len(), response_timeout, move |index| {
            let gateway = &probed_gateways[index];
            let request = (gateway.get_client(0)).get(format!("{}/readyz", gateway.url));
            send_probe(request, response_timeout).boxed()
        });
        Self {
            gateways,
            token: token.to_owned(),
            failover,
        }
    }

    /// Returns the first response that is not a 5xx, which may be a 429.
    /// `observe_failure` gets the gateway's index and the result of each attempt that ends otherwise.
    pub async fn execute_call(
        &self,
        call: &Call,
        observe_failure: &(impl Fn(usize, Result<Response>) + Sync),
    ) -> Response {
        let profile = CallProfile {
            is_idempotent: true,
            body_bytes: call.body.len(),
            is_repeated_poll: call.method == Method::GET,
            is_retry: false,
        };
        let send = |index, response_timeout| async move {
            let result = self.exchange_messages(index, call, response_timeout).await;
            let outcome = match result {
                Ok(response) if response.status < 500 => return AttemptOutcome::Final(response),
                Ok(ref response) => AttemptOutcome::Unavailable(response.retry_after),
                Err(ref error) if error.is_timeout() => AttemptOutcome::TimedOut,
                Err(_) => AttemptOutcome::Unavailable(Duration::ZERO),
            };
            observe_failure(index, result.map_err(Into::into));
            outcome
        };
        let response = self.failover.execute(profile, send).await;
        if response.status == 429 {
            self.failover.report_throttling(response.retry_after);
        }
        response
    }

    async fn exchange_messages(
        &self,
        gateway_index: usize,
        call: &Call,
        response_timeout: Duration,
    ) -> reqwest::Result<Response> {
        let gateway = &self.gateways[gateway_index];
        let mut clients = gateway.clients.iter().enumerate();
        let free = clients
            .find_map(|(index, entry)| Some((index, entry.call_permits.try_acquire().ok()?)));
        let (client_index, _permit) = match free {
            Some(free) => free,
            None => {
                let index = rand::random_range(0..gateway.clients.len());
                let permit = gateway.clients[index].call_permits.acquire().await;
                (index, permit.expect("the semaphore is never closed"))
            }
        };
        let url = format!("{}{}?wait={}", gateway.url, call.path, call.wait_s);
        let mut request = (gateway.get_client(client_index))
            .request(call.method.clone(), url)
            .timeout(Duration::from_secs(call.wait_s) + response_timeout)
            .bearer_auth(&self.token);
        if let Some(key) = &call.idempotency_key {
            request = request.header("idempotency-key", key);
        }
        if !call.body.is_empty() {
            request = (self.failover.attach_round_trips(request))
                .header(CONTENT_TYPE, "application/json")
                .body(call.body.clone());
        }
        let response = request.send().await?;
        Ok(Response {
            gateway_index,
            status: response.status().as_u16(),
            retry_after: parse_retry_after(response.headers()).unwrap_or_default(),
            body: response.bytes().await?,
        })
    }
}

impl Gateway {
    fn get_client(&self, client_index: usize) -> &Client {
        self.clients[client_index].client.get_or_init(|| {
            let builder = create_client_builder().connect_timeout(self.response_timeout);
            match self.is_http1 {
                true => builder.http1_only(),
                false => builder
                    .http2_prior_knowledge()
                    .http2_keep_alive_interval(self.response_timeout),
            }
            .build()
            .expect("a client without TLS roots or proxies can always be built")
        })
    }
}
