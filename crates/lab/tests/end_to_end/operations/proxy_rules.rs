//! `deploy/haproxy/haproxy.cfg` in front of scripted gateways, which fail at an exact point of a call.

use std::{
    collections::HashMap,
    convert::Infallible,
    future::{pending, ready},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use axum::{
    Router,
    body::{Body, Bytes},
    extract::{Path, Query, Request},
    http::{StatusCode, header::CONTENT_LENGTH},
    middleware::{Next, from_fn},
    response::IntoResponse,
    routing::{any, get},
};
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use reqwest::{Client, Method, RequestBuilder, Response};
use tokio::{net::TcpSocket, sync::RwLock, task::JoinSet, time::sleep};

use super::proxy::Proxy;
use crate::support::TestDirectory;

const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_COUNT: usize = 256;
const DOWNLOAD_BYTES: usize = CHUNK_COUNT * CHUNK_BYTES;

struct Deployment {
    proxy: Proxy,
    http: Client,
    _directory: TestDirectory,
}

impl Deployment {
    fn start(gateways: [&Router; 3]) -> Result<Self> {
        let directory = TestDirectory::create();
        let mut urls = Vec::new();
        for router in gateways {
            let socket = TcpSocket::new_v4()?;
            // Like a gateway, it keeps little unsent data in the kernel.
            socket.set_send_buffer_size(CHUNK_BYTES as u32)?;
            socket.bind(([127, 0, 0, 1], 0).into())?;
            urls.push(format!("http://{}", socket.local_addr()?));
            tokio::spawn(axum::serve(socket.listen(4096)?, router.clone()).into_future());
        }
        Ok(Self {
            proxy: Proxy::start_in(&directory.get_path(), &urls),
            http: (create_client_builder().http1_only())
                .tls_danger_accept_invalid_certs(true)
                .timeout(WAIT_TIMEOUT)
                .build()?,
            _directory: directory,
        })
    }

    fn build_call(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", self.proxy.url);
        (self.http.request(method, url)).header("Idempotency-Key", "key")
    }

    /// Repeats a GET after a 5xx, because any health check can fail on a loaded machine.
    async fn get_response(&self, path: &str) -> Result<Response> {
        let send_call = async || {
            let response = self.build_call(Method::GET, path).send().await?;
            Ok(response.error_for_status().ok())
        };
        wait_until("the call succeeds", send_call).await
    }
}

/// Returns a gateway that passes every health check.
fn create_gateway() -> Router {
    Router::new().fallback(async || "ok")
}

fn create_chunk() -> Result<Bytes, Infallible> {
    Ok(Bytes::from_static(&[0; CHUNK_BYTES]))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_serves_more_waiting_callers_than_it_has_connections() -> Result<()> {
    const CALLER_COUNT: usize = 4400;
    const CALLERS_PER_STEP: usize = 200;
    static ARRIVALS: std::sync::Mutex<[bool; CALLER_COUNT]> =
        std::sync::Mutex::new([false; CALLER_COUNT]);
    frostproof_node::raise_open_file_limit()?;
    let wait_for_stalled_group = async |Query(query): Query<HashMap<String, usize>>| {
        ARRIVALS.lock().unwrap()[query["index"]] = true;
        sleep(Duration::from_secs(query["wait"] as u64)).await;
        StatusCode::ACCEPTED
    };
    let path = "/v1/groups/stalled/requests";
    let gateway = create_gateway().route(path, any(wait_for_stalled_group));
    let deployment = Deployment::start([&gateway; 3])?;
    let mut callers = JoinSet::new();
    let add_callers = async || {
        let started_count = callers.len();
        if ARRIVALS.lock().unwrap()[..started_count].contains(&false) {
            return Ok(None);
        }
        for index in (started_count..CALLER_COUNT).take(CALLERS_PER_STEP) {
            let path = format!("{path}?index={index}&wait=300");
            let call = (deployment.build_call(Method::POST, &path)).timeout(2 * WAIT_TIMEOUT);
            callers.spawn(async move {
                let is_accepted = |response: Response| response.status() == 202;
                while !(call.try_clone().unwrap().send().await).is_ok_and(is_accepted) {
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
        Ok((started_count == CALLER_COUNT).then_some(()))
    };
    wait_until("every call has reached a gateway", add_callers).await?;
    deployment.get_response("/v1/groups/healthy").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_avoids_a_hung_gateway_while_none_is_ready() -> Result<()> {
    static CHECK_COUNT: AtomicUsize = AtomicUsize::new(0);
    let hung = Router::new().fallback(pending::<()>);
    let fail_check = async || {
        CHECK_COUNT.fetch_add(1, SeqCst);
        StatusCode::SERVICE_UNAVAILABLE
    };
    let unready = create_gateway().route("/readyz", get(fail_check));
    let deployment = Deployment::start([&hung, &unready, &unready])?;
    // At one check in 30 ms, these outlast the three slow checks that the hung gateway must fail.
    while CHECK_COUNT.load(SeqCst) < 600 {
        deployment.get_response("/v1/status").await?;
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_repeats_no_call_that_ignores_its_key() -> Result<()> {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let fail_call = async || {
        CALL_COUNT.fetch_add(1, SeqCst);
        StatusCode::SERVICE_UNAVAILABLE
    };
    let gateway = create_gateway().route("/v1/{*path}", any(fail_call));
    let deployment = Deployment::start([&gateway; 3])?;
    let mut sent_count = 0;
    for (method, path) in [
        (Method::POST, "/v1/tokens"),
        (Method::DELETE, "/v1/tokens/0123"),
        (Method::PUT, "/v1/manifest"),
        (Method::GET, "/v1/events?wait=3&cursor=end"),
    ] {
        let initial_count = CALL_COUNT.load(SeqCst);
        let send_call = async || {
            sent_count += 1;
            deployment.build_call(method.clone(), path).send().await?;
            Ok((CALL_COUNT.load(SeqCst) > initial_count).then_some(()))
        };
        wait_until("the call reaches a gateway", send_call).await?;
        assert!(CALL_COUNT.load(SeqCst) <= sent_count, "{path} was repeated");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_passes_on_no_rejection_of_a_repeated_submission() -> Result<()> {
    static FAILS_NEXT_CALL: AtomicBool = AtomicBool::new(false);
    let answer_call = async |Path(status): Path<u16>| match FAILS_NEXT_CALL.swap(false, SeqCst) {
        true => StatusCode::BAD_GATEWAY,
        false => StatusCode::from_u16(status).unwrap(),
    };
    let gateway = create_gateway().route("/v1/groups/{status}/requests", any(answer_call));
    let deployment = Deployment::start([&gateway; 3])?;
    for (method, is_repeated, status, expected_status) in [
        (Method::POST, true, 401, 500),
        (Method::POST, true, 429, 500),
        (Method::POST, true, 409, 409),
        (Method::POST, true, 202, 202),
        (Method::POST, false, 401, 401),
        (Method::GET, true, 401, 401),
    ] {
        // Any health check can fail on a loaded machine, which yields a 5xx.
        let send_call = async || {
            FAILS_NEXT_CALL.store(is_repeated, SeqCst);
            let path = format!("/v1/groups/{status}/requests");
            let response = deployment.build_call(method.clone(), &path).send().await?;
            let actual_status = response.status().as_u16();
            assert!(
                actual_status == expected_status || actual_status >= 500,
                "{method} got {actual_status}"
            );
            Ok((actual_status == expected_status && !FAILS_NEXT_CALL.load(SeqCst)).then_some(()))
        };
        wait_until("the call gets the expected status", send_call).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_completes_a_download_across_a_pause() -> Result<()> {
    /// The gateways are paused while the write lock is held.
    static PAUSE: RwLock<()> = RwLock::const_new(());
    static CHECK_COUNT: AtomicUsize = AtomicUsize::new(0);
    let answer_check = async || {
        CHECK_COUNT.fetch_add(1, SeqCst);
        drop(PAUSE.read().await);
    };
    let send_bundle = async || {
        let chunks = stream::iter(0..CHUNK_COUNT).then(async |_| {
            drop(PAUSE.read().await);
            create_chunk()
        });
        (
            [(CONTENT_LENGTH, DOWNLOAD_BYTES)],
            Body::from_stream(chunks),
        )
    };
    let gateway = (Router::new().fallback(answer_check)).route("/v1/evidence/0", get(send_bundle));
    let deployment = Deployment::start([&gateway; 3])?;
    let response = deployment.get_response("/v1/evidence/0").await?;

    let pause = PAUSE.write().await;
    CHECK_COUNT.store(0, SeqCst);
    let have_failed = async || Ok((CHECK_COUNT.load(SeqCst) >= 30).then_some(()));
    wait_until("each gateway has failed the fast checks", have_failed).await?;
    drop(pause);
    assert_eq!(response.bytes().await?.len(), DOWNLOAD_BYTES);
    Ok(())
}

/// Sends a download whose response, if it is fetch number `index` from 0, begins after `get_delay(index)`.
/// Returns how long the call took.
async fn download_with_delays(get_delay: fn(usize) -> Duration) -> Result<Duration> {
    const BODY_BYTES: usize = 300_000;
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let send_bundle = async move || {
        sleep(get_delay(fetch_count.fetch_add(1, SeqCst))).await;
        vec![0; BODY_BYTES]
    };
    let gateway = create_gateway().route("/v1/evidence/0", get(send_bundle));
    let deployment = Deployment::start([&gateway; 3])?;
    deployment.get_response("/v1/status").await?;
    let started_at = Instant::now();
    let response = deployment.get_response("/v1/evidence/0").await?;
    assert_eq!(response.bytes().await?.len(), BODY_BYTES);
    Ok(started_at.elapsed())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_repeats_a_hung_second_fetch_before_the_download_timeout() -> Result<()>
{
    const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
    let duration = download_with_delays(|index| WAIT_TIMEOUT * u32::from(index == 1)).await?;
    assert!(duration < DOWNLOAD_TIMEOUT, "the call took {duration:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_completes_a_download_that_always_begins_late() -> Result<()> {
    download_with_delays(|_| Duration::from_millis(500)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
#[should_panic(expected = "known issue: the download was truncated")]
async fn known_issue_k24_stock_tool_haproxy_truncates_a_download_whose_gateway_hangs() {
    /// Fetches hang after half of their chunks, until the caller has a response.
    static HAS_RESPONSE: AtomicBool = AtomicBool::new(false);
    let send_bundle = async || {
        let is_hanging = !HAS_RESPONSE.load(SeqCst);
        let chunks = stream::iter(0..CHUNK_COUNT).then(move |index| async move {
            if is_hanging && index == CHUNK_COUNT / 2 {
                pending::<()>().await;
            }
            create_chunk()
        });
        (
            [(CONTENT_LENGTH, DOWNLOAD_BYTES)],
            Body::from_stream(chunks),
        )
    };
    let gateway = create_gateway().route("/v1/evidence/0", get(send_bundle));
    let deployment = Deployment::start([&gateway; 3]).unwrap();
    let response = deployment.get_response("/v1/evidence/0").await.unwrap();
    HAS_RESPONSE.store(true, SeqCst);
    let body = response.bytes().await;
    // A panic would keep the test's directory.
    drop(deployment);
    assert!(body.is_ok(), "known issue: the download was truncated");
}

/// Returns a gateway that hangs, health checks included, once it has received the first call of
/// `/v1/requests/0` among those that share `has_any_hung`. It answers that call with `hung_response`.
fn create_hanging_gateway(
    gateway: Router,
    has_any_hung: &'static AtomicBool,
    hung_response: fn() -> BoxFuture<'static, axum::response::Response>,
) -> Router {
    let has_hung = Arc::new(AtomicBool::new(false));
    gateway.layer(from_fn(move |request: Request, next: Next| {
        let has_hung = has_hung.clone();
        async move {
            if request.uri().path() == "/v1/requests/0" && !has_any_hung.swap(true, SeqCst) {
                has_hung.store(true, SeqCst);
                return hung_response().await;
            }
            if has_hung.load(SeqCst) {
                pending::<()>().await;
            }
            next.run(request).await
        }
    }))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_repeats_a_small_response_whose_gateway_hangs() -> Result<()> {
    const BODY_BYTES: usize = 230_000;
    static HAS_ANY_HUNG: AtomicBool = AtomicBool::new(false);
    let send_part = || {
        let chunks = stream::iter([(); 3].map(|()| create_chunk())).chain(stream::pending());
        let response = ([(CONTENT_LENGTH, BODY_BYTES)], Body::from_stream(chunks));
        ready(response.into_response()).boxed()
    };
    let gateway = create_gateway().route("/v1/requests/0", get(async || vec![0; BODY_BYTES]));
    let gateways =
        [(); 3].map(|()| create_hanging_gateway(gateway.clone(), &HAS_ANY_HUNG, send_part));
    let deployment = Deployment::start(gateways.each_ref())?;
    let response = deployment.get_response("/v1/requests/0").await?;
    assert_eq!(response.bytes().await?.len(), BODY_BYTES);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
#[should_panic(expected = "known issue: the call waited for the slow checks")]
async fn known_issue_k30_stock_tool_haproxy_waits_for_a_gateway_that_hangs_during_an_election() {
    static HAS_ANY_HUNG: AtomicBool = AtomicBool::new(false);
    static SLOW_CHECK_COUNT: AtomicUsize = AtomicUsize::new(0);
    let count_check = async || {
        SLOW_CHECK_COUNT.fetch_add(1, SeqCst);
    };
    let gateway = create_gateway()
        .route("/readyz", get(async || StatusCode::SERVICE_UNAVAILABLE))
        .route("/healthz", get(count_check));
    let gateways = [(); 3]
        .map(|()| create_hanging_gateway(gateway.clone(), &HAS_ANY_HUNG, || pending().boxed()));
    let deployment = Deployment::start(gateways.each_ref()).unwrap();
    let is_checked = async || Ok((SLOW_CHECK_COUNT.load(SeqCst) >= 12).then_some(()));
    wait_until("no gateway counts as ready", is_checked)
        .await
        .unwrap();
    let started_at = Instant::now();
    deployment.get_response("/v1/requests/0").await.unwrap();
    let duration = started_at.elapsed();
    // A panic would keep the test's directory.
    drop(deployment);
    assert!(
        duration < Duration::from_secs(1),
        "known issue: the call waited for the slow checks: {duration:?}"
    );
}

/// A gateway sees a reader's progress only when the proxy's buffers accept data, which large socket
/// buffers do too seldom for its stall timeout.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_buffers_little_of_a_download() -> Result<()> {
    const MAX_BUFFERED_BYTES: usize = 3_400_000;
    static SENT_BYTES: AtomicUsize = AtomicUsize::new(0);
    let send_bundle = async || {
        let chunks = stream::iter(1..=CHUNK_COUNT).map(|count| {
            SENT_BYTES.fetch_max(count * CHUNK_BYTES, SeqCst);
            create_chunk()
        });
        (
            [(CONTENT_LENGTH, DOWNLOAD_BYTES)],
            Body::from_stream(chunks),
        )
    };
    let gateway = create_gateway().route("/v1/evidence/0", get(send_bundle));
    let deployment = Deployment::start([&gateway; 3])?;
    let response = deployment.get_response("/v1/evidence/0").await?;
    let get_settled_count = async || {
        let sent_bytes = SENT_BYTES.load(SeqCst);
        sleep(Duration::from_secs(1)).await;
        Ok((SENT_BYTES.load(SeqCst) == sent_bytes).then_some(sent_bytes))
    };
    let buffered_bytes = wait_until("the buffers are full", get_settled_count).await?;
    println!("{buffered_bytes} bytes are buffered");
    assert!(buffered_bytes <= MAX_BUFFERED_BYTES);
    assert_eq!(response.bytes().await?.len(), DOWNLOAD_BYTES);
    Ok(())
}

/// `Connection: close`, with which a busy proxy frees its slots, has no effect in HTTP/2.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_offers_only_http1() -> Result<()> {
    let mut deployment = Deployment::start([&create_gateway(); 3])?;
    deployment.http = (create_client_builder().tls_danger_accept_invalid_certs(true)).build()?;
    let response = deployment.get_response("/v1/status").await?;
    assert_eq!(response.version(), reqwest::Version::HTTP_11);
    Ok(())
}
