//! The retry and verification rules, against gateways that follow a script.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    http::{HeaderMap, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_client::*;
use frostproof_protocol::{get_public_key, sign_message, wire::HistoryQuery};
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{Notify, watch},
    time::sleep,
};

const TIMEOUT: Duration = Duration::from_secs(120);
const REQUEST_ID: RequestId = RequestId([7; 16]);

#[derive(Clone)]
struct ReceivedCall {
    received_at: Instant,
    uri: Uri,
    headers: HeaderMap,
    body: Value,
}

type CallLog = Arc<Mutex<Vec<ReceivedCall>>>;

/// Makes time advance by one tick for each round of the test's runtime, and never faster than real
/// time. A test with several gateways needs this: the client counts a gateway whose probe is late as
/// lost, so a delay of the process would change the order of calls.
fn start_virtual_clock() {
    const TICK: Duration = Duration::from_millis(1);
    tokio::time::pause();
    tokio::spawn(async {
        loop {
            // The kernel delivers loopback packets in real time.
            std::thread::sleep(TICK);
            tokio::time::advance(TICK).await;
        }
    });
}

/// Starts a gateway whose `script` receives each call and the number of earlier calls. It is never
/// ready, so it gets a hedge only from a gateway that is lost.
async fn start_gateway(
    script: impl Fn(&ReceivedCall, usize) -> Response + Clone + Send + Sync + 'static,
) -> (String, CallLog) {
    start_gateway_with_readiness(StatusCode::SERVICE_UNAVAILABLE, script).await
}

async fn start_gateway_with_readiness(
    readiness: StatusCode,
    script: impl Fn(&ReceivedCall, usize) -> Response + Clone + Send + Sync + 'static,
) -> (String, CallLog) {
    let log = CallLog::default();
    let handler_log = log.clone();
    let router = Router::new().fallback(async move |uri: Uri, headers: HeaderMap, body: Bytes| {
        let call = ReceivedCall {
            received_at: Instant::now(),
            uri,
            headers,
            body: serde_json::from_slice(&body).unwrap_or_default(),
        };
        let mut log = handler_log.lock().unwrap();
        log.push(call.clone());
        script(&call, log.len() - 1)
    });
    let router = router.route("/readyz", axum::routing::get(async move || readiness));
    (serve_router(router).await, log)
}

async fn serve_router(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, router).await });
    url
}

fn create_options(urls: &[&str]) -> ClientOptions {
    let mut options = ClientOptions::new(urls.iter().copied(), Some("secret\r\n"));
    let group_key = get_public_key(&SigningKey::from_bytes(&[1; 32]));
    options
        .pinned_keys
        .insert("group-0".parse().unwrap(), group_key);
    options
}

fn create_client(urls: &[&str]) -> Client {
    Client::new(create_options(urls)).unwrap()
}

fn create_request(payload: &str) -> SignRequest {
    let payload = payload.to_owned().into();
    SignRequest::new("group-0".parse().unwrap(), Statement::Raw { payload })
}

fn create_signed_body(payload: &[u8]) -> Value {
    let signature = sign_message(&SigningKey::from_bytes(&[1; 32]), payload);
    json!({"status": 200, "id": REQUEST_ID, "group": "group-0", "state": "signed",
           "signature": STANDARD.encode(signature.0), "attempt_count": 1})
}

fn create_pending_body() -> Value {
    json!({"status": 202, "id": REQUEST_ID, "group": "group-0", "state": "pending"})
}

fn create_problem_body(status: u16) -> Value {
    json!({"status": status, "code": "scripted", "detail": "scripted problem"})
}

fn create_response(body: Value) -> Response {
    let status = StatusCode::from_u16(body["status"].as_u64().unwrap() as u16).unwrap();
    (status, [("retry-after", "1")], Json(body)).into_response()
}

#[tokio::test]
async fn fails_over_from_silent_and_unavailable_gateways_with_one_key() {
    start_virtual_clock();
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_url = format!("http://{}", silent.local_addr().unwrap());
    let (unavailable_url, unavailable_log) =
        start_gateway(|_, _| create_response(create_problem_body(503))).await;
    let (url, log) = start_gateway(|_, _| create_response(create_signed_body(b"a"))).await;
    let client = create_client(&[&silent_url, &unavailable_url, &url]);
    let request = create_request("a");
    assert_eq!(client.sign(&request, TIMEOUT).await.unwrap().id, REQUEST_ID);
    for log in [&unavailable_log, &log] {
        let call = &log.lock().unwrap()[0];
        assert_eq!(call.headers["idempotency-key"], request.idempotency_key);
        assert_eq!(call.headers["authorization"], "Bearer secret");
    }

    let unavailable_call_count = unavailable_log.lock().unwrap().len();
    client.sign(&request, TIMEOUT).await.unwrap();
    assert_eq!(
        unavailable_log.lock().unwrap().len(),
        unavailable_call_count
    );
}

/// Without a hedge, the silent gateway would hold the call beyond `TIMEOUT`.
#[tokio::test]
async fn hedges_a_submission_and_a_batch_past_a_silent_gateway() {
    start_virtual_clock();
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_url = format!("http://{}", silent.local_addr().unwrap());
    let (url, _) = start_gateway_with_readiness(StatusCode::OK, |call, _| {
        create_response(match call.uri.path() {
            "/v1/batches" => json!({"status": 200, "results": [create_signed_body(b"a")]}),
            _ => create_signed_body(b"a"),
        })
    })
    .await;
    let mut options = create_options(&[&silent_url, &url]);
    options.response_timeout = 2 * TIMEOUT;
    let client = Client::new(options.clone()).unwrap();
    client.sign(&create_request("a"), TIMEOUT).await.unwrap();
    let mut results = Vec::new();
    (Client::new(options).unwrap())
        .sign_batch(&[create_request("a")], TIMEOUT, |_, result| {
            results.push(result)
        })
        .await;
    assert!(matches!(results[..], [Ok(_)]), "{results:?}");
}

#[tokio::test]
async fn honors_retry_after_and_then_polls_by_id() {
    let (url, log) = start_gateway(|_, call_index| {
        create_response(match call_index {
            0 => create_problem_body(429),
            1 => create_pending_body(),
            _ => create_signed_body(b"a"),
        })
    })
    .await;
    create_client(&[&url])
        .sign(&create_request("a"), TIMEOUT)
        .await
        .unwrap();
    let log = log.lock().unwrap();
    assert!(log[1].received_at - log[0].received_at >= Duration::from_secs(1));
    assert_eq!(log[2].uri, *format!("/v1/requests/{REQUEST_ID}?wait=2"));
}

#[tokio::test]
async fn rejects_a_signature_of_another_message() {
    let (url, _) = start_gateway(|_, _| create_response(create_signed_body(b"other"))).await;
    let result = create_client(&[&url])
        .sign(&create_request("a"), TIMEOUT)
        .await;
    assert!(
        matches!(result, Err(Error::InvalidSignature { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn does_not_retry_a_final_error_and_encodes_path_segments() {
    start_virtual_clock();
    let (url, log) = start_gateway(|_, call_index| {
        create_response(match call_index {
            0 => create_token_list(),
            _ => create_problem_body(404),
        })
    })
    .await;
    let result = create_client(&[&url, &url]).revoke_token("a/../b?c").await;
    assert!(matches!(
        result,
        Err(Error::Rejected(Problem { status: 404, .. }))
    ));
    let log = log.lock().unwrap();
    assert_eq!(log.len(), 2);
    assert_eq!(log[1].uri, "/v1/tokens/a%2F..%2Fb%3Fc");
}

#[tokio::test]
async fn timeout_names_the_acknowledged_request() {
    start_virtual_clock();
    let (url, _) = start_gateway(|_, _| create_response(create_pending_body())).await;
    let result = create_client(&[&url])
        .sign(&create_request("a"), Duration::from_secs(3))
        .await;
    assert!(
        matches!(
            result,
            Err(Error::Timeout {
                id: Some(REQUEST_ID),
                ..
            })
        ),
        "{result:?}"
    );
}

#[tokio::test]
async fn batch_resubmits_throttled_and_pending_items_and_reports_each_once() {
    let seen_keys = Arc::new(Mutex::new(std::collections::HashSet::new()));
    let (url, _) = start_gateway(move |call, _| {
        let create_result = |item: &Value| {
            let payload = STANDARD.decode(item["payload"].as_str().unwrap()).unwrap();
            let is_first = seen_keys
                .lock()
                .unwrap()
                .insert(item["idempotency_key"].to_string());
            match (payload.last().unwrap(), is_first) {
                (b'1', true) => create_problem_body(429),
                (b'2', true) => create_pending_body(),
                (b'3', _) => create_problem_body(422),
                (b'4', _) => create_signed_body(b"other"),
                (b'5', _) => json!({"status": 409, "id": REQUEST_ID, "group": "group-0",
                    "state": "refused", "code": "policy_declined", "detail": "", "replayed": true}),
                _ => create_signed_body(&payload),
            }
        };
        let results: Vec<_> = call.body["requests"]
            .as_array()
            .unwrap()
            .iter()
            .map(create_result)
            .collect();
        create_response(json!({"status": 200, "results": results}))
    })
    .await;
    let requests: Vec<_> = (0..2600)
        .map(|index| create_request(&index.to_string()))
        .collect();
    let mut results = vec![None; requests.len()];
    let store_result = |index: usize, result| assert!(results[index].replace(result).is_none());
    create_client(&[&url])
        .sign_batch(&requests, TIMEOUT, store_result)
        .await;
    for (index, result) in results.into_iter().enumerate() {
        match (index % 10, result.unwrap()) {
            (3, Err(Error::Rejected(_)))
            | (4, Err(Error::InvalidSignature { .. }))
            | (
                5,
                Err(Error::Refused {
                    is_replayed: true, ..
                }),
            )
            | (0..=2 | 6.., Ok(_)) => {}
            unexpected => panic!("request {index}: {unexpected:?}"),
        }
    }
}

#[tokio::test]
async fn batch_fails_over_when_its_items_are_unavailable() {
    start_virtual_clock();
    let create_batch_response =
        |result| create_response(json!({"status": 200, "results": [result]}));
    let (isolated_url, _) =
        start_gateway(move |_, _| create_batch_response(create_problem_body(503))).await;
    let (url, _) = start_gateway(move |_, _| create_batch_response(create_signed_body(b"a"))).await;
    let mut results = Vec::new();
    create_client(&[&isolated_url, &url])
        .sign_batch(&[create_request("a")], TIMEOUT, |_, result| {
            results.push(result)
        })
        .await;
    assert!(matches!(results[..], [Ok(_)]), "{results:?}");
}

#[tokio::test]
async fn batch_skips_retry_after_once_for_each_unavailable_gateway() {
    start_virtual_clock();
    let respond = |result| {
        (
            [("retry-after", "3600")],
            Json(json!({"results": [result]})),
        )
            .into_response()
    };
    let (isolated_url, log) = start_gateway(move |_, _| respond(create_problem_body(503))).await;
    let (url, _) = start_gateway(move |_, _| respond(create_signed_body(b"a"))).await;
    let requests = [create_request("a")];
    create_client(&[&isolated_url, &url])
        .sign_batch(&requests, TIMEOUT, |_, result| {
            assert!(result.is_ok(), "{result:?}")
        })
        .await;

    log.lock().unwrap().clear();
    let alias_url = format!("{isolated_url}/alias");
    create_client(&[&isolated_url, &alias_url])
        .sign_batch(&requests, Duration::from_secs(1), |_, result| {
            assert!(result.is_err())
        })
        .await;
    let log = log.lock().unwrap();
    assert!(log.iter().filter(|call| !call.body.is_null()).count() <= 3);
}

/// One gateway answers each item with 503. The other is silent until 500 ms after the second answer.
async fn sign_batch_during_outage(
    retry_after_seconds: u64,
    timeout: Duration,
) -> Result<SignedRequest, Error> {
    let second_call = Arc::new(Notify::new());
    let notifier = second_call.clone();
    let (isolated_url, _) = start_gateway(move |_, call_index| {
        if call_index == 1 {
            notifier.notify_one();
        }
        let body = json!({"results": [create_problem_body(503)]});
        ([("retry-after", retry_after_seconds)], Json(body)).into_response()
    })
    .await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let lost_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        second_call.notified().await;
        sleep(Duration::from_millis(500)).await;
        let body = json!({"results": [create_signed_body(b"a")]});
        axum::serve(listener, Router::new().fallback(Json(body))).await
    });
    let (requests, mut results) = ([create_request("a")], Vec::new());
    create_client(&[&isolated_url, &lost_url])
        .sign_batch(&requests, timeout, |_, result| results.push(result))
        .await;
    results.remove(0)
}

#[tokio::test]
async fn batch_stops_waiting_for_retry_after_when_a_lost_gateway_returns() {
    start_virtual_clock();
    sign_batch_during_outage(1, TIMEOUT).await.unwrap();
    (sign_batch_during_outage(3600, Duration::from_secs(3)).await).unwrap();
}

#[test]
fn invalid_options_name_the_setting() {
    let get_message = |options| Client::new(options).err().unwrap().to_string();
    assert!(get_message(create_options(&["localhost:7000"])).contains("invalid gateway URL"));
    assert!(get_message(create_options(&[])).contains("gateway_urls is empty"));
    let mut options = create_options(&["https://127.0.0.1:1"]);
    options.ca_file = Some(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml").into());
    assert!(get_message(options).contains("holds no PEM certificate"));
}

#[tokio::test]
async fn response_about_another_request_is_an_error() {
    let is_invalid = |error| matches!(error, Some(Error::InvalidResponse(_)));
    for field in ["group", "idempotency_key"] {
        let (url, _) = start_gateway(move |call, _| {
            let mut body = create_signed_body(b"a");
            body[field] = "other".into();
            body["accepted_at_unix_ms"] = 1.into();
            create_response(match call.uri.path() {
                "/v1/batches" => json!({"status": 200, "results": [body]}),
                _ => body,
            })
        })
        .await;
        let (client, request) = (create_client(&[&url]), create_request("a"));
        assert!(is_invalid(client.submit(&request, TIMEOUT).await.err()));
        assert!(is_invalid(client.sign(&request, TIMEOUT).await.err()));
        let check_result = |_, result: Result<_, _>| assert!(is_invalid(result.err()));
        client.sign_batch(&[request], TIMEOUT, check_result).await;
        let other_id = RequestId([8; 16]);
        assert!(is_invalid(client.get_request(&other_id).await.err()));
        assert!(is_invalid(client.cancel_request(&other_id).await.err()));
    }
}

fn create_token_list() -> Value {
    json!({"status": 200, "items": [{"id": "listed", "name": "ci", "groups": null, "admin": false}]})
}

#[tokio::test]
async fn revocation_whose_response_was_lost_succeeds_only_for_a_token_that_existed() {
    for token_id in ["listed", "mistyped"] {
        let delete_count = Arc::new(AtomicUsize::new(0));
        let (url, _) = start_gateway(move |call, _| {
            create_response(match call.uri.path() {
                "/v1/tokens" => create_token_list(),
                _ if delete_count.fetch_add(1, SeqCst) == 0 => create_problem_body(502),
                _ => json!({"status": 404, "code": "token_not_found"}),
            })
        })
        .await;
        let result = create_client(&[&url]).revoke_token(token_id).await;
        assert_eq!(result.is_ok(), token_id == "listed", "{result:?}");
    }
}

/// Starts a ready gateway that handles each call and probe after `delay`. Returns its URL, and for
/// each call the number of calls that were unanswered when it arrived.
async fn start_slow_gateway(delay: Duration, result: Value) -> (String, Arc<Mutex<Vec<usize>>>) {
    let (log, unanswered_count) = (
        Arc::new(Mutex::new(Vec::new())),
        Arc::new(AtomicUsize::new(0)),
    );
    let handler_log = log.clone();
    let router = Router::new().fallback(async move |body: Body| {
        handler_log
            .lock()
            .unwrap()
            .push(unanswered_count.fetch_add(1, SeqCst));
        sleep(delay).await;
        to_bytes(body, usize::MAX).await.unwrap();
        unanswered_count.fetch_sub(1, SeqCst);
        ([("retry-after", "3600")], Json(result))
    });
    let router = router.route("/readyz", axum::routing::get(move || sleep(delay)));
    (serve_router(router).await, log)
}

#[tokio::test]
async fn upload_may_outlast_the_response_timeout() {
    let (url, log) = start_slow_gateway(Duration::from_secs(4), create_pending_body()).await;
    let request = create_request(&"a".repeat(2 << 20));
    create_client(&[&url])
        .submit(&request, TIMEOUT)
        .await
        .unwrap();
    assert_eq!(log.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn large_uploads_do_not_share_the_uplink() {
    let result = json!({"results": [create_problem_body(403)]});
    let (url, log) = start_slow_gateway(Duration::from_secs(2), result).await;
    let requests = [(); 2].map(|()| create_request(&"a".repeat(5 << 20)));
    create_client(&[&url])
        .sign_batch(&requests, TIMEOUT, |_, _| {})
        .await;
    assert_eq!(*log.lock().unwrap(), [0, 0]);
}

#[tokio::test]
async fn download_may_outlast_the_response_timeout() {
    let (url, log) = start_gateway(|_, _| {
        let chunks = stream::iter(0..110).then(async |_| {
            sleep(Duration::from_millis(100)).await;
            std::io::Result::Ok("a")
        });
        Body::from_stream(chunks).into_response()
    })
    .await;
    let mut options = create_options(&[&url]);
    (options.response_timeout, options.lookup_timeout) = (Duration::from_secs(10), TIMEOUT);
    let client = Client::new(options).unwrap();
    client.get_evidence(&Hash([0; 32])).await.unwrap();
    assert_eq!(log.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn query_for_a_history_page_is_not_repeated_while_the_member_reads() {
    let call_count = Arc::new(AtomicUsize::new(0));
    let handler_count = call_count.clone();
    let url = serve_router(Router::new().fallback(async move || {
        handler_count.fetch_add(1, SeqCst);
        sleep(Duration::from_secs(6)).await;
        Json(json!({"page": null, "detail": "scripted"}))
    }))
    .await;
    let mut options = create_options(&[&url]);
    (options.response_timeout, options.lookup_timeout) = (Duration::from_secs(5), TIMEOUT);
    let query = HistoryQuery {
        group: "group-0".parse().unwrap(),
        descriptor_hash: Hash([0; 32]),
        nonce: Hash([0; 32]),
        cursor: 0,
    };
    let (client, member) = (Client::new(options).unwrap(), "signer-0".parse().unwrap());
    let answer = client.get_history_page(&member, &query).await.unwrap();
    assert_eq!(
        (answer, call_count.load(SeqCst)),
        (Err("scripted".to_owned()), 1)
    );
}

#[tokio::test]
async fn batch_polls_a_large_request_by_id() {
    let payload = "a".repeat(1 << 20);
    let requests = [create_request(&payload)];
    let signed_body = create_signed_body(payload.as_bytes());
    let (url, _) = start_gateway(move |call, call_index| {
        create_response(match (call.uri.path(), call_index) {
            ("/v1/batches", 0) => json!({"status": 200, "results": [create_pending_body()]}),
            ("/v1/batches", _) => create_problem_body(400),
            (_, 1) => create_pending_body(),
            _ => signed_body.clone(),
        })
    })
    .await;
    (create_client(&[&url]).sign_batch(&requests, TIMEOUT, |_, result| {
        assert!(result.is_ok(), "{result:?}")
    }))
    .await;
}

#[tokio::test]
async fn batch_reaches_the_third_gateway_past_two_that_are_ready_and_fail() {
    start_virtual_clock();
    let mut urls = Vec::new();
    for result in [
        create_problem_body(503),
        create_problem_body(503),
        create_signed_body(b"a"),
    ] {
        urls.push(
            start_slow_gateway(Duration::from_millis(300), json!({"results": [result]}))
                .await
                .0,
        );
    }
    let client = create_client(&[&urls[0], &urls[1], &urls[2]]);
    (client.sign_batch(&[create_request("a")], TIMEOUT, |_, result| {
        assert!(result.is_ok(), "{result:?}")
    }))
    .await;
}

/// Answers a batch call with `body` as its one result, and any other call with `body`.
fn create_item_response(call: &ReceivedCall, body: Value) -> Response {
    create_response(match call.uri.path() {
        "/v1/batches" => json!({"status": 200, "results": [body]}),
        _ => body,
    })
}

async fn sign_request(client: &Client, is_batch: bool) -> Result<SignedRequest, Error> {
    if !is_batch {
        return client.sign(&create_request("a"), TIMEOUT).await;
    }
    let mut results = Vec::new();
    (client.sign_batch(&[create_request("a")], TIMEOUT, |_, result| {
        results.push(result)
    }))
    .await;
    results.remove(0)
}

#[tokio::test]
async fn rejected_poll_leaves_the_outcome_unknown_and_names_the_request() {
    for is_batch in [false, true] {
        let (url, _) = start_gateway(|call, call_index| match call_index {
            0 => create_item_response(call, create_pending_body()),
            _ => create_response(create_problem_body(401)),
        })
        .await;
        let result = sign_request(&create_client(&[&url]), is_batch).await;
        assert!(
            matches!(&result, Err(Error::Timeout { id: Some(REQUEST_ID), cause }) if cause.contains("HTTP 401")),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn gateway_that_lacks_a_path_is_left_for_one_of_a_later_release() {
    start_virtual_clock();
    let (old_url, _) =
        start_gateway(|_, _| create_response(json!({"status": 404, "code": "path_not_found"})))
            .await;
    let (url, _) = start_gateway(|_, _| {
        let status = json!({"serial": 3, "nodes": [], "conflicting_gateways": [], "conflicting_coordinators": []});
        Json(status).into_response()
    })
    .await;
    let client = create_client(&[&old_url, &old_url, &url]);
    assert_eq!(client.get_manifest_status().await.unwrap().serial, 3);
    let result = create_client(&[&old_url, &old_url])
        .get_manifest_status()
        .await;
    assert!(matches!(result, Err(Error::Rejected(_))), "{result:?}");
}

#[tokio::test]
async fn gateway_that_cannot_authorize_is_left_for_one_that_can() {
    start_virtual_clock();
    for is_batch in [false, true] {
        let (unlisted_url, _) = start_gateway(|call, _| {
            create_item_response(
                call,
                json!({"status": 403, "code": "authorization_required"}),
            )
        })
        .await;
        let (url, _) =
            start_gateway(|call, _| create_item_response(call, create_signed_body(b"a"))).await;
        sign_request(&create_client(&[&unlisted_url, &url]), is_batch)
            .await
            .unwrap();
        let result = sign_request(&create_client(&[&unlisted_url, &unlisted_url]), is_batch).await;
        assert!(matches!(result, Err(Error::Rejected(_))), "{result:?}");
    }
}

#[tokio::test]
async fn authorization_required_is_not_final_before_every_gateway_has_returned_it() {
    start_virtual_clock();
    for is_batch in [false, true] {
        let (unlisted_url, _) = start_gateway(|call, _| {
            create_item_response(
                call,
                json!({"status": 403, "code": "authorization_required"}),
            )
        })
        .await;
        let (url, _) = start_gateway(|call, call_index| match call_index {
            ..3 => create_item_response(call, create_problem_body(503)),
            _ => create_item_response(call, create_signed_body(b"a")),
        })
        .await;
        sign_request(&create_client(&[&unlisted_url, &url]), is_batch)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn rejection_is_not_final_if_an_earlier_attempt_may_have_stored_the_request() {
    for is_batch in [false, true] {
        for (first_status, second_status, is_unknown) in [
            (502, 401, true),
            (503, 401, true),
            (429, 401, false),
            (502, 422, false),
        ] {
            let (url, _) =
                start_gateway(move |call, call_index| match (call_index, first_status) {
                    (0, 502) => StatusCode::BAD_GATEWAY.into_response(),
                    (0, _) => create_item_response(call, create_problem_body(first_status)),
                    _ => create_response(create_problem_body(second_status)),
                })
                .await;
            match (
                sign_request(&create_client(&[&url]), is_batch).await,
                is_unknown,
            ) {
                (Err(Error::Timeout { .. }), true) | (Err(Error::Rejected(_)), false) => {}
                (result, _) => panic!("{first_status}, {second_status}: {result:?}"),
            }
        }
    }
}

#[tokio::test]
async fn refusal_is_not_final_if_an_earlier_attempt_may_have_published_the_edition() {
    for first_status in [503, 429, 400] {
        let (url, _) = start_gateway(move |_, call_index| match call_index {
            0 => create_response(create_problem_body(first_status)),
            _ => create_response(create_problem_body(400)),
        })
        .await;
        let result = create_client(&[&url]).publish_manifest(&json!({})).await;
        match (result, first_status) {
            (Err(Error::Timeout { cause, .. }), 503)
                if cause.contains("HTTP 503") && cause.contains("HTTP 400") => {}
            (Err(Error::Rejected(Problem { status: 400, .. })), 429 | 400) => {}
            (result, _) => panic!("{first_status}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn rejected_hedge_leaves_the_outcome_at_a_silent_gateway_unknown() {
    start_virtual_clock();
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_url = format!("http://{}", silent.local_addr().unwrap());
    let (url, _) = start_gateway_with_readiness(StatusCode::OK, |_, _| {
        create_response(create_problem_body(401))
    })
    .await;
    let result = create_client(&[&silent_url, &url])
        .submit(&create_request("a"), TIMEOUT)
        .await;
    assert!(
        matches!(&result, Err(Error::Timeout { cause, .. }) if cause.contains("HTTP 401")),
        "{result:?}"
    );
}

#[tokio::test]
async fn failing_key_lookup_delays_no_other_group_of_a_batch() {
    let (url, _) = start_gateway(|call, _| match call.uri.path() {
        "/v1/batches" => create_item_response(call, create_signed_body(b"a")),
        _ => create_response(create_problem_body(503)),
    })
    .await;
    let mut requests = [create_request("a"), create_request("a")];
    requests[0].group = "unpinned".parse().unwrap();
    let client = create_client(&[&url]);
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let send_result = |index, result| sender.send((index, result)).unwrap();
    let (index, result) = tokio::select! {
        biased;
        () = client.sign_batch(&requests, TIMEOUT, send_result) => panic!("the batch timed out"),
        first_result = receiver.recv() => first_result.unwrap(),
    };
    assert_eq!(index, 1);
    result.unwrap();
}

#[tokio::test]
async fn batch_runs_on_a_spawned_task() {
    let (url, _) =
        start_gateway(|call, _| create_item_response(call, create_signed_body(b"a"))).await;
    let task = tokio::spawn(async move { sign_request(&create_client(&[&url]), true).await });
    task.await.unwrap().unwrap();
}

#[tokio::test]
async fn acknowledged_request_is_polled_before_the_remaining_uploads() {
    let payload = "a".repeat(5 << 20);
    let requests = [(); 3].map(|()| create_request(&payload));
    let signed_body = create_signed_body(payload.as_bytes());
    let upload_count = Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let router = Router::new().fallback(async move |uri: Uri, body: Body| {
        axum::body::to_bytes(body, usize::MAX).await.unwrap();
        if uri.path() != "/v1/batches" {
            return create_response(signed_body);
        }
        if upload_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) > 0 {
            std::future::pending().await
        }
        create_response(json!({"status": 200, "results": [create_pending_body()]}))
    });
    let client = create_client(&[&serve_router(router).await]);
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let send_result = |_, result| sender.send(result).unwrap();
    tokio::select! {
        biased;
        () = client.sign_batch(&requests, TIMEOUT, send_result) => panic!("the batch timed out"),
        first_result = receiver.recv() => first_result.unwrap().unwrap(),
    };
}

#[tokio::test]
async fn pending_request_does_not_keep_the_only_permit() {
    const SIGNED_ID: RequestId = RequestId([8; 16]);
    let (url, _) = start_gateway(|call, _| {
        let mut body = create_pending_body();
        if call.uri.path().ends_with(&SIGNED_ID.to_string()) {
            body = create_signed_body(b"a");
            body["id"] = json!(SIGNED_ID);
        }
        create_response(body)
    })
    .await;
    let (client, permits) = (create_client(&[&url]), tokio::sync::Semaphore::new(1));
    tokio::select! {
        biased;
        _ = client.wait_for_request_in_turns(&REQUEST_ID, TIMEOUT, &permits) => panic!("timeout"),
        result = client.wait_for_request_in_turns(&SIGNED_ID, TIMEOUT, &permits) => result.unwrap(),
    };
}

#[tokio::test]
async fn stalled_group_yields_to_the_later_groups_of_a_batch() {
    let (url, log) = start_gateway(|call, _| {
        let create_result = |item: &Value| match item["group"].as_str() {
            Some("group-0") => create_pending_body(),
            _ => create_problem_body(422),
        };
        let items = call.body["requests"].as_array().unwrap();
        let results = Vec::from_iter(items.iter().map(create_result));
        create_response(json!({"status": 200, "results": results}))
    })
    .await;
    let mut requests = Vec::from_iter((0..=5000).map(|_| create_request("a")));
    requests[5000].group = "group-1".parse().unwrap();
    let mut options = create_options(&[&url]);
    let group_key = options.pinned_keys[&requests[0].group];
    (options.pinned_keys).insert(requests[5000].group.clone(), group_key);
    let client = Client::new(options).unwrap();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let send_index = |index, _| sender.send(index).unwrap();
    tokio::select! {
        biased;
        () = client.sign_batch(&requests, TIMEOUT, send_index) => panic!("the batch timed out"),
        index = receiver.recv() => assert_eq!(index, Some(5000)),
    };
    // Its chunk directly follows the 8 concurrent chunks of 250 requests.
    let log = log.lock().unwrap();
    let items = (log.iter().map(|call| &call.body["requests"]))
        .find(|items| items[0]["group"] == "group-1")
        .unwrap();
    assert_eq!(items[1]["idempotency_key"], requests[2000].idempotency_key);
}

/// Its group `stalled` cannot sign.
async fn create_client_with_stalled_group(has_coordinator: bool) -> (Arc<Client>, CallLog) {
    let (url, log) = start_gateway(move |call, _| {
        if call.uri.path() == "/v1/status" {
            return Json(json!({"has_coordinator_report": has_coordinator})).into_response();
        }
        // The client looks up each group that has an unanswered request, so `group-0` too.
        if let Some(group) = call.uri.path().strip_prefix("/v1/groups/") {
            let can_sign = group != "stalled";
            let key = get_public_key(&SigningKey::from_bytes(&[1; 32]));
            return create_response(json!({"status": 200, "id": group, "threshold": 1,
                "public_key": key, "key_id": "", "descriptor_hash": Hash([0; 32]), "formats": [],
                "members": [], "spare_member_count": if can_sign { 0 } else { -1 },
                "can_sign": can_sign}));
        }
        let create_result = |item: &Value| match item["group"].as_str() {
            Some("stalled") => create_problem_body(429),
            _ => create_signed_body(b"a"),
        };
        let items = call.body["requests"].as_array().unwrap();
        let results = Vec::from_iter(items.iter().map(create_result));
        create_response(json!({"status": 200, "results": results}))
    })
    .await;
    let mut options = create_options(&[&url]);
    let group_key = options.pinned_keys["group-0"];
    (options.pinned_keys).insert("stalled".parse().unwrap(), group_key);
    (Arc::new(Client::new(options).unwrap()), log)
}

#[tokio::test]
async fn lines_of_a_group_that_is_known_to_be_stalled_share_no_call_with_others() {
    let (client, log) = create_client_with_stalled_group(true).await;
    // Each block of 1,000 has one request of each group. 32 blocks run before the stall is known.
    let requests = stream::iter(0..).map(|index: usize| {
        let mut request = create_request("a");
        request.idempotency_key = (index / 1000).to_string();
        match index % 1000 {
            0 => {}
            1 => request.group = "stalled".parse().unwrap(),
            _ => return Err(()),
        }
        Ok(request)
    });
    let results = client.sign_in_order(requests, TIMEOUT).take(40_000);
    let signed_count = (results
        .filter(|entry| std::future::ready(matches!(entry, Ok((_, Ok(_)))))))
    .count()
    .await;
    assert_eq!(signed_count, 40);
    for call in log.lock().unwrap().iter() {
        if let Some([first, _]) = call.body["requests"].as_array().map(Vec::as_slice) {
            let block_index: usize = first["idempotency_key"].as_str().unwrap().parse().unwrap();
            assert!(block_index < 32, "{block_index}");
        }
    }
}

/// The input is never ready twice in a row, so no block is full.
#[tokio::test]
async fn slow_sequence_is_submitted_in_an_outage_in_few_blocks_and_loses_no_request() {
    const REQUEST_COUNT: usize = 300;
    let (client, log) = create_client_with_stalled_group(true).await;
    let requests = stream::iter(0..REQUEST_COUNT).then(async |index| {
        sleep(Duration::from_millis(1)).await;
        let mut request = create_request("a");
        (request.group, request.idempotency_key) = ("stalled".parse().unwrap(), index.to_string());
        Ok::<_, ()>(request)
    });
    let mut results = std::pin::pin!(client.sign_in_order(requests, TIMEOUT));
    let wait_for_submissions = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            let block_sizes: HashMap<_, _> = (log.lock().unwrap().iter())
                .filter_map(|call| call.body["requests"].as_array())
                .map(|items| (items[0]["idempotency_key"].to_string(), items.len()))
                .collect();
            if block_sizes.values().sum::<usize>() >= REQUEST_COUNT {
                return block_sizes.len();
            }
        }
    };
    tokio::select! {
        result = results.next() => panic!("{:?}", result.unwrap().unwrap().1),
        block_count = wait_for_submissions => assert!(block_count < 150, "{block_count}"),
    }
}

#[tokio::test]
async fn endless_sequence_is_read_within_a_window_and_passes_a_group_that_cannot_sign() {
    let (client, _) = create_client_with_stalled_group(true).await;
    let read_count = AtomicUsize::new(0);
    let requests = stream::repeat_with(|| {
        let mut request = create_request("a");
        match read_count.fetch_add(1, SeqCst) {
            0 | 3 => {}
            1 => return Err("invalid"),
            _ => request.group = "stalled".parse().unwrap(),
        }
        Ok(request)
    });
    let results: Vec<_> = (client.sign_in_order(requests, TIMEOUT).take(4).collect()).await;
    assert!(
        matches!(
            &results[..],
            [Ok((_, Ok(_))), Err("invalid"), Ok((_, Err(Error::Timeout { cause, .. }))), Ok((_, Ok(_)))]
                if cause.contains("cannot sign")
        ),
        "{results:?}"
    );
    assert!(read_count.into_inner() <= 129_000);
}

/// Returns the value of a header in each call that has it.
fn list_header_values(log: &CallLog, name: &str) -> Vec<String> {
    let log = log.lock().unwrap();
    let values = log.iter().filter_map(|call| call.headers.get(name));
    Vec::from_iter(values.map(|value| value.to_str().unwrap().to_owned()))
}

/// Starts a gateway that answers its calls with `bodies`, in order.
async fn start_gateway_with_bodies(bodies: Vec<Value>) -> (Client, CallLog) {
    let (url, log) = start_gateway(move |_, index| create_response(bodies[index].clone())).await;
    (create_client(&[&url]), log)
}

#[tokio::test]
async fn retention_call_names_its_revision_and_replaces_no_concurrent_period() {
    let create_body = |revision: Option<u64>, period: u64, configured: u64| {
        json!({"status": 200, "revision": revision, "period_seconds": period, "set_by_admin": true,
               "configured_seconds": {"gateway-0": configured}})
    };
    let initial = create_body(Some(7), 60, 1);
    let changed = json!({"status": 412, "code": "revision_changed"});
    let stored = create_body(Some(9), 90, 2);
    for (later_bodies, expected_revisions, is_set) in [
        (vec![create_body(Some(8), 90, 1)], vec!["7"], true),
        (vec![create_body(Some(8), 30, 2)], vec!["7"], false),
        (
            vec![create_body(Some(8), 60, 2), stored],
            vec!["7", "8"],
            true,
        ),
    ] {
        let bodies = [vec![initial.clone(), changed.clone()], later_bodies].concat();
        let (client, log) = start_gateway_with_bodies(bodies).await;
        assert_eq!(client.set_retention(Some(90)).await.is_ok(), is_set);
        assert_eq!(list_header_values(&log, "if-revision"), expected_revisions);
    }
    let (client, log) = start_gateway_with_bodies(vec![create_body(None, 90, 1); 2]).await;
    client.set_retention(Some(90)).await.unwrap();
    assert_eq!(list_header_values(&log, "if-revision"), [""; 0]);
}

#[tokio::test]
async fn upload_names_the_revision_if_the_gateway_has_one() {
    let create_revision = |revision| json!({"status": 200, "revision": revision});
    let create_problem = |status, code| json!({"status": status, "code": code});
    let (changed, unknown_path) = (
        create_problem(412, "revision_changed"),
        create_problem(404, "path_not_found"),
    );
    for (mut bodies, expected_revisions) in [
        (
            vec![create_revision(1), changed, create_revision(2)],
            vec!["1", "2"],
        ),
        (vec![unknown_path], vec![]),
    ] {
        bodies.push(json!({"status": 200}));
        let (client, log) = start_gateway_with_bodies(bodies).await;
        client.upload_public_shares(&json!({})).await.unwrap();
        assert_eq!(list_header_values(&log, "if-revision"), expected_revisions);
    }
}

#[tokio::test]
async fn cancellation_names_the_time_of_acceptance() {
    let mut body = create_signed_body(b"a");
    body["accepted_at_unix_ms"] = 1234.into();
    let (client, log) = start_gateway_with_bodies(vec![body; 2]).await;
    client.cancel_request(&REQUEST_ID).await.unwrap();
    assert_eq!(list_header_values(&log, "if-accepted-at"), ["1234"]);
}

#[tokio::test]
async fn attempts_to_issue_a_token_share_its_hash_unless_the_gateway_generates_it() {
    let (client, log) = start_gateway_with_bodies(vec![
        create_problem_body(502),
        json!({"status": 201, "id": "a"}),
        json!({"status": 201, "id": "b", "token": "generated"}),
    ])
    .await;
    let issue_token = async || client.issue_token("ci", &TokenScope::Admin).await.unwrap();
    let hash = frostproof_protocol::Hash::digest(issue_token().await.token.as_bytes()).to_string();
    assert_eq!(list_header_values(&log, "token-hash"), [&*hash; 2]);
    assert_eq!(issue_token().await.token, "generated");
}

#[tokio::test]
async fn attempts_to_add_a_publisher_share_a_key_that_no_other_call_has() {
    let bodies = [502, 403, 403].map(create_problem_body);
    let (client, log) = start_gateway_with_bodies(bodies.into()).await;
    let rule = frostproof_protocol::PublisherRule {
        issuer: "https://issuer.invalid".to_owned(),
        claims: Default::default(),
        authorization_seconds: 1,
    };
    for _ in 0..2 {
        (client
            .add_publisher(&"ci".parse().unwrap(), None, &rule)
            .await)
            .unwrap_err();
    }
    let keys = list_header_values(&log, "idempotency-key");
    assert!(keys[0] == keys[1] && keys[1] != keys[2], "{keys:?}");
}

#[tokio::test]
async fn end_of_the_event_feed_is_resolved_without_a_wait() {
    let page = json!({"items": [], "next_cursor": "7", "has_more": false});
    let (url, log) = start_gateway(move |_, _| Json(page.clone()).into_response()).await;
    let client = create_client(&[&url]);
    for (cursor, expects_wait) in [("end", false), ("7", true)] {
        client.list_events(Some(cursor), true).await.unwrap();
        let uri = log.lock().unwrap().last().unwrap().uri.to_string();
        assert_eq!(uri.contains("wait="), expects_wait, "{uri}");
    }
}

#[tokio::test]
async fn endless_sequence_discards_no_request_while_no_coordinator_runs() {
    let (client, log) = create_client_with_stalled_group(false).await;
    // One request in each block of 1,000.
    let requests = stream::iter(0..).map(|index: usize| {
        let mut request = create_request("a");
        request.group = "stalled".parse().unwrap();
        index.is_multiple_of(1000).then_some(request).ok_or(())
    });
    let mut results = std::pin::pin!(client.sign_in_order(requests, TIMEOUT));
    let count_checks = || {
        let log = log.lock().unwrap();
        (log.iter())
            .filter(|call| call.uri.path() == "/v1/groups/stalled")
            .count()
    };
    // Each of the 32 running blocks checks the group once a second.
    let wait_for_checks = async {
        while count_checks() < 100 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        result = results.next() => panic!("{:?}", result.unwrap().unwrap().1),
        () = wait_for_checks => {}
    }
}

/// Each of two gateways gives no list, four times for `cause` and then for the cause `final`. Returns how
/// many calls the client makes to each before it reports `expected_cause`.
async fn count_history_calls(cause: &'static str, expected_cause: &str) -> [usize; 2] {
    let script = move |_: &ReceivedCall, index| {
        let detail = if index < 4 { cause } else { "final" };
        Json(json!({"page": null, "detail": detail})).into_response()
    };
    let gateways = [start_gateway(script).await, start_gateway(script).await];
    let query = HistoryQuery {
        group: "group-0".parse().unwrap(),
        descriptor_hash: Hash([0; 32]),
        nonce: Hash([0; 32]),
        cursor: 0,
    };
    let client = create_client(&[&gateways[0].0, &gateways[1].0]);
    let member = "signer-0".parse().unwrap();
    let answer = client.get_history_page(&member, &query).await.unwrap();
    assert_eq!(answer, Err(expected_cause.to_owned()));
    gateways.map(|(_, log)| log.lock().unwrap().len())
}

#[tokio::test]
async fn history_query_is_repeated_at_a_busy_member() {
    start_virtual_clock();
    let call_counts = count_history_calls("16 other queries are waiting", "final").await;
    assert!(call_counts.iter().sum::<usize>() > 3, "{call_counts:?}");
}

#[tokio::test]
async fn history_query_is_repeated_at_each_gateway_that_may_have_a_link() {
    start_virtual_clock();
    for cause in [
        "it is not connected to this gateway",
        "its link to this gateway has closed",
    ] {
        let call_counts = count_history_calls(cause, cause).await;
        assert!(!call_counts.contains(&0), "{call_counts:?}");
    }
}

/// The calls that a gateway has received, apart from probes, and the connections that it has accepted.
#[derive(Default)]
struct Arrivals {
    paths: Vec<String>,
    connection_count: usize,
}

/// Returns a client of an HTTPS gateway that allows 100 streams on each connection. It answers the first
/// call, which the client has already made, and no other. It reads no body.
async fn connect_to_silent_http2_gateway() -> (Arc<Client>, watch::Receiver<Arrivals>) {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    #[expect(deprecated, reason = "ring is the provider of this workspace")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let key = certified.signing_key.serialize_der().try_into().unwrap();
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.der().clone()], key)
        .unwrap();
    config.alpn_protocols = vec![b"h2".to_vec()];
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let (sender, arrivals) = watch::channel(Arrivals::default());
    let serve_connection = async move |stream| {
        sender.send_modify(|arrivals| arrivals.connection_count += 1);
        let mut connection = (h2::server::Builder::new().max_concurrent_streams(100))
            .handshake::<_, Bytes>(acceptor.accept(stream).await.ok()?)
            .await
            .ok()?;
        let mut calls = Vec::new();
        while let Some(Ok((request, mut responder))) = connection.accept().await {
            if request.uri().path() == "/v1/status" {
                responder.send_response(Response::new(()), true).unwrap();
                continue;
            }
            sender.send_modify(|arrivals| arrivals.paths.push(request.uri().path().to_owned()));
            calls.push((request, responder));
        }
        Some(())
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let serve_connection = serve_connection.clone();
            tokio::spawn(async move { serve_connection(stream).await });
        }
    });
    let ca_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ca_file, certified.cert.pem()).unwrap();
    let mut options = create_options(&[&url]);
    (options.ca_file, options.response_timeout) = (Some(ca_file.path().into()), TIMEOUT);
    options.lookup_timeout = TIMEOUT;
    let client = Client::new(options).unwrap();
    let result = client.get_status().await;
    assert!(matches!(result, Err(Error::InvalidResponse(_))));
    (client.into(), arrivals)
}

/// Submits a request to `group-1` after the gateway has received `call_count` other calls. Returns how
/// many it has received before that request.
async fn count_calls_before_another_group(
    client: Arc<Client>,
    arrivals: &mut watch::Receiver<Arrivals>,
    call_count: usize,
    payload: &str,
) -> usize {
    let mut request = create_request(payload);
    request.group = "group-1".parse().unwrap();
    let count_calls = async {
        (arrivals.wait_for(|arrivals| arrivals.paths.len() >= call_count))
            .await
            .unwrap();
        tokio::spawn(async move { client.submit(&request, TIMEOUT).await });
        let has_request =
            |arrivals: &Arrivals| (arrivals.paths.iter()).any(|path| path.contains("group-1"));
        arrivals.wait_for(has_request).await.unwrap().paths.len() - 1
    };
    (tokio::time::timeout(TIMEOUT / 4, count_calls).await).expect("a call waits for a stream")
}

#[tokio::test]
async fn blocks_wait_for_the_uplink_and_delay_no_upload_of_another_group() {
    let (client, mut arrivals) = connect_to_silent_http2_gateway().await;
    let requests = (0..32).map(|_| Ok::<_, ()>(create_request(&"a".repeat(512 << 10))));
    let results = client
        .clone()
        .sign_in_order(stream::iter(requests), TIMEOUT);
    let payload = "a".repeat(20 << 10);
    tokio::select! {
        _ = results.count() => panic!("the gateway answers no call"),
        count = count_calls_before_another_group(client, &mut arrivals, 4, &payload) => {
            assert_eq!(count, 4);
        }
    }
}

#[tokio::test]
async fn pending_calls_of_one_group_are_bounded_and_leave_streams_to_another() {
    const MAX_GROUP_CALL_COUNT: usize = 2048;
    let (client, mut arrivals) = connect_to_silent_http2_gateway().await;
    for _ in 0..2 * MAX_GROUP_CALL_COUNT {
        let client = client.clone();
        tokio::spawn(async move { client.sign(&create_request("a"), TIMEOUT).await });
    }
    let count = count_calls_before_another_group(client, &mut arrivals, MAX_GROUP_CALL_COUNT, "a");
    assert_eq!(count.await, MAX_GROUP_CALL_COUNT);
    assert_eq!(
        arrivals.borrow().connection_count,
        MAX_GROUP_CALL_COUNT.div_ceil(99)
    );
}

/// The gateway rejects each first attempt at once, and holds each repetition.
#[tokio::test]
async fn throttled_calls_are_repeated_in_bounded_numbers_and_delay_no_other_group() {
    const MAX_GROUP_RETRY_COUNT: usize = 512;
    frostproof_node::raise_open_file_limit().unwrap();
    let (sender, mut attempt_counts) = watch::channel(HashMap::<_, usize>::new());
    let url = serve_router(
        Router::new().fallback(async move |headers: HeaderMap, _: Bytes| {
            let key = headers["idempotency-key"].to_str().unwrap().to_owned();
            sender.send_modify(|counts| *counts.entry(key.clone()).or_default() += 1);
            if sender.borrow()[&key] > 1 {
                std::future::pending::<()>().await;
            }
            create_response(create_problem_body(429))
        }),
    )
    .await;
    let mut options = create_options(&[&url]);
    options.response_timeout = TIMEOUT;
    let client = Arc::new(Client::new(options).unwrap());
    let groups = std::iter::repeat_n("group-0", MAX_GROUP_RETRY_COUNT + 50).chain(["group-1"]);
    for (index, group) in groups.enumerate() {
        let (client, mut request) = (client.clone(), create_request("a"));
        (request.group, request.idempotency_key) = (group.parse().unwrap(), index.to_string());
        tokio::spawn(async move { client.submit(&request, TIMEOUT).await });
        (attempt_counts.wait_for(|counts| counts.len() > index).await).unwrap();
    }
    let last_key = (MAX_GROUP_RETRY_COUNT + 50).to_string();
    let count_retries = |counts: &HashMap<_, usize>| counts.values().sum::<usize>() - counts.len();
    let counts = attempt_counts
        .wait_for(|counts| counts[&last_key] > 1 && count_retries(counts) > MAX_GROUP_RETRY_COUNT);
    assert_eq!(
        count_retries(&counts.await.unwrap()),
        MAX_GROUP_RETRY_COUNT + 1
    );
}

#[tokio::test]
async fn signature_counts_while_its_result_waits_for_an_earlier_request() {
    start_virtual_clock();
    let (url, _) = start_gateway(|call, _| {
        let body = match call.body["requests"][0]["payload"] == STANDARD.encode("a") {
            true => create_signed_body(b"a"),
            false => create_pending_body(),
        };
        create_response(json!({"status": 200, "results": [body]}))
    })
    .await;
    let (client, timeout) = (Arc::new(create_client(&[&url])), Duration::from_secs(1));
    let later_request = stream::once(async {
        sleep(timeout / 2).await;
        create_request("a")
    });
    let requests = stream::iter([create_request("stalled")]).chain(later_request);
    let results = (client.clone()).sign_in_order(requests.map(Ok::<_, ()>), timeout);
    let (_, result) = std::pin::pin!(results).next().await.unwrap().unwrap();
    assert!(matches!(result, Err(Error::Timeout { .. })));
    assert!(client.get_time_without_signature() < timeout);
}
