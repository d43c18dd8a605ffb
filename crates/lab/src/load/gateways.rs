//! HTTP connections to the gateways, and the choice of a gateway for each call.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use reqwest::{Client, Method, header::CONTENT_TYPE};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::Workload;
use crate::http::create_client_builder;

/// The `wait` of a single request. It is then looked up at the next gateway, in case this one is
/// cut off from the leader.
pub const SINGLE_WAIT_S: u64 = 5;
pub const BATCH_WAIT_S: u64 = 30;
const CALL_TIMEOUT: Duration = Duration::from_secs(BATCH_WAIT_S + 10);
const HTTP2_CALLS_PER_CONNECTION: usize = 512;
const HTTP2_MAX_CONNECTION_COUNT: usize = 256;
/// Shared by all gateways. The pool can open two connections for one call, and the usual limit is
/// 20,000 open files.
const HTTP1_MAX_CALL_COUNT: usize = 9000;
/// A paused or unreachable gateway closes no connection, so only a ping detects it.
const PING_INTERVAL: Duration = Duration::from_millis(200);
const HEALTH_PROBE_INTERVAL: Duration = Duration::from_millis(200);

pub struct Call {
    pub method: Method,
    pub path: String,
    pub idempotency_key: Option<String>,
    pub body: Bytes,
}

pub struct GatewayPool {
    gateways: Vec<Arc<Gateway>>,
    token: String,
    is_http1: bool,
    ping_timeout: Duration,
    next_index: AtomicUsize,
    _health_probes: Vec<AbortOnDropHandle<()>>,
}

struct Gateway {
    url: String,
    is_healthy: AtomicBool,
    clients: Vec<PooledClient>,
}

/// One HTTP/2 connection, or one pool of HTTP/1.1 connections.
struct PooledClient {
    client: OnceLock<Client>,
    call_permits: Semaphore,
}

impl GatewayPool {
    pub fn new(urls: &[String], token: &str, workload: &Workload) -> Result<Self> {
        let (is_http1, ping_timeout) = (
            workload.http1,
            Duration::from_secs_f64(workload.gateway_timeout_s),
        );
        ensure!(!urls.is_empty(), "gateway_urls is empty");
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
            is_healthy: AtomicBool::new(true),
            clients: (0..client_count).map(create_client).collect(),
        };
        let gateways: Vec<_> = urls.iter().map(create_gateway).map(Arc::new).collect();
        let probe_client = create_client_builder().timeout(ping_timeout).build()?;
        let spawn_probe = |gateway: &Arc<Gateway>| {
            let probe = probe_health(gateway.clone(), probe_client.clone());
            AbortOnDropHandle::new(tokio::spawn(probe))
        };
        Ok(Self {
            _health_probes: gateways.iter().map(spawn_probe).collect(),
            gateways,
            token: token.to_owned(),
            is_http1,
            ping_timeout,
            next_index: AtomicUsize::new(0),
        })
    }

    /// Rotates over the healthy gateways, or over all of them if none is healthy.
    pub fn select_gateway(&self) -> usize {
        let mut index = 0;
        for _ in 0..=self.gateways.len() {
            index = self.next_index.fetch_add(1, Relaxed) % self.gateways.len();
            if self.gateways[index].is_healthy.load(Relaxed) {
                break;
            }
        }
        index
    }

    /// Returns the status and the body. A failure takes the gateway out of the rotation until it
    /// reports that it is ready.
    pub async fn send_call(&self, gateway_index: usize, call: Call) -> Result<(u16, Bytes)> {
        let gateway = &self.gateways[gateway_index];
        let result = self.exchange_messages(gateway, call).await;
        if matches!(result, Err(_) | Ok((500.., _))) {
            gateway.is_healthy.store(false, Relaxed);
        }
        result
    }

    async fn exchange_messages(&self, gateway: &Gateway, call: Call) -> Result<(u16, Bytes)> {
        let mut clients = gateway.clients.iter();
        let free = clients.find_map(|entry| Some((entry, entry.call_permits.try_acquire().ok()?)));
        let (entry, _permit) = match free {
            Some(free) => free,
            None => {
                let entry = &gateway.clients[rand::random_range(0..gateway.clients.len())];
                (entry, entry.call_permits.acquire().await?)
            }
        };
        let mut request = entry
            .client
            .get_or_init(|| build_client(self.is_http1, self.ping_timeout))
            .request(call.method, format!("{}{}", gateway.url, call.path))
            .bearer_auth(&self.token);
        if let Some(key) = call.idempotency_key {
            request = request.header("idempotency-key", key);
        }
        if !call.body.is_empty() {
            request = request
                .header(CONTENT_TYPE, "application/json")
                .body(call.body);
        }
        let response = request.send().await?;
        let status = response.status().as_u16();
        let body = response.bytes().await.context("incomplete response body")?;
        Ok((status, body))
    }
}

fn build_client(is_http1: bool, ping_timeout: Duration) -> Client {
    let builder = create_client_builder()
        .connect_timeout(ping_timeout)
        .timeout(CALL_TIMEOUT);
    match is_http1 {
        true => builder.http1_only(),
        false => builder
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(ping_timeout),
    }
    .build()
    .expect("the probe client was built from the same settings")
}

async fn probe_health(gateway: Arc<Gateway>, client: Client) {
    loop {
        tokio::time::sleep(HEALTH_PROBE_INTERVAL).await;
        if !gateway.is_healthy.load(Relaxed) {
            let response = client.get(format!("{}/readyz", gateway.url)).send().await;
            let is_ready = response.is_ok_and(|response| response.status().is_success());
            gateway.is_healthy.store(is_ready, Relaxed);
        }
    }
}
