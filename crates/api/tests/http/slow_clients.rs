//! Clients that stop sending or reading, also across a shutdown.

use std::{num::NonZeroU32, time::Duration};

use frostproof_api::{HttpOptions, create_admin_token_command};
use frostproof_store::Command;
use futures::{StreamExt, stream::FuturesUnordered};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::cluster::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the path of a signed request.
async fn sign_payload(cluster: &Cluster, client: &Client, payload_bytes: usize) -> String {
    let body = create_dsse_body(vec![0; payload_bytes]);
    let request = client
        .post("/v1/groups/group-0/requests", body)
        .await
        .expect_status(202);
    cluster.sign_request(get_id(&request));
    format!("/v1/requests/{}", get_id(&request))
}

/// Returns a response of which the gateway can send only the first bytes until it is read.
async fn get_without_reading(client: &Client, path: &str) -> reqwest::Response {
    send_without_reading(client.build_call(Method::GET, path)).await
}

async fn send_without_reading(call: reqwest::RequestBuilder) -> reqwest::Response {
    let builder = create_client_builder()
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(16 << 10);
    let call = call.build().unwrap();
    builder.build().unwrap().execute(call).await.unwrap()
}

#[tokio::test]
async fn stalled_response_behind_a_proxy_is_discarded_while_its_memory_is_needed() {
    let options = HttpOptions {
        max_buffered_body_bytes: 1_000_000,
        ..Default::default()
    };
    let (cluster, leader, _) = Cluster::start(options).await;
    let client = &leader.client;
    let path = sign_payload(&cluster, client, 500_000).await;
    let call = (client.build_call(Method::GET, &path)).header("Via", "1.1 proxy");
    let stalled_response = send_without_reading(call).await;
    wait_for_status(client, &path, 200).await;
    assert!(stalled_response.bytes().await.is_err());
}

#[tokio::test]
async fn stalled_response_behind_a_proxy_is_discarded_after_another_token_is_refused() {
    let options = HttpOptions {
        max_buffered_body_bytes: 1_000_000,
        ..Default::default()
    };
    let (cluster, leader, _) = Cluster::start(options).await;
    let client = &leader.client;
    // The first response takes under half of the budget, and the second more than the rest.
    let stalled_path = sign_payload(&cluster, client, 300_000).await;
    let large_path = sign_payload(&cluster, client, 600_000).await;
    let token = client.issue_token(Value::Null).await;
    let other_client = client.with_token(token["token"].as_str().unwrap());
    let call = (client.build_call(Method::GET, &stalled_path)).header("Via", "1.1 proxy");
    let stalled_response = send_without_reading(call).await;
    wait_for_status(&other_client, &large_path, 200).await;
    assert!(stalled_response.bytes().await.is_err());
}

/// Returns whether a response to a call with a `Via` header is complete if its reader pauses for
/// longer than the timeout of a direct call.
async fn is_proxied_response_kept(options: HttpOptions) -> bool {
    let (cluster, leader, _) = Cluster::start(options).await;
    let path = sign_payload(&cluster, &leader.client, 500_000).await;
    let call = (leader.client.build_call(Method::GET, &path)).header("Via", "1.1 proxy");
    let response = send_without_reading(call).await;
    assert_eq!(response.status(), 200);
    sleep(Duration::from_secs(30)).await;
    response.bytes().await.is_ok()
}

#[tokio::test]
#[should_panic(expected = "known issue: an unread response is kept for over 20 s")]
async fn known_issue_k25_unread_response_behind_a_proxy_outlasts_the_stall_timeout() {
    assert!(
        !is_proxied_response_kept(HttpOptions::default()).await,
        "known issue: an unread response is kept for over 20 s"
    );
}

/// For a caller that reads 8 kB/s, the proxy's buffers accept data every 30 s.
#[tokio::test]
#[should_panic(expected = "known issue: a slow reader's response is truncated")]
async fn known_issue_k29_slow_reader_behind_a_proxy_loses_its_response_while_memory_is_short() {
    let options = HttpOptions {
        max_buffered_body_bytes: 1_000_000,
        ..Default::default()
    };
    assert!(
        is_proxied_response_kept(options).await,
        "known issue: a slow reader's response is truncated"
    );
}

#[tokio::test]
async fn clients_that_stop_reading_block_no_other_token_and_lose_their_connections() {
    let options = HttpOptions {
        max_buffered_body_bytes: 8 << 20,
        ..Default::default()
    };
    let (cluster, leader, _) = Cluster::start(options).await;
    let client = &leader.client;
    let path = sign_payload(&cluster, client, 200_000).await;
    let mut unread_responses = Vec::new();
    for _ in 0..260 {
        unread_responses.push(get_without_reading(client, &path).await);
    }
    assert!(
        unread_responses
            .iter()
            .any(|response| response.status() == 503)
    );
    let token = client.issue_token(Value::Null).await;
    let other_client = client.with_token(token["token"].as_str().unwrap());
    other_client.get(&path).await.expect_status(200);

    let wait_for_release = async {
        while client.get(&path).await.status != 200 {
            sleep(Duration::from_millis(200)).await;
        }
    };
    (timeout(TEST_TIMEOUT, wait_for_release).await).expect("the budget is released");
    assert!(unread_responses.remove(0).bytes().await.is_err());
}

#[tokio::test]
async fn waiting_calls_of_one_token_are_bounded_and_block_no_other_token() {
    let options = HttpOptions {
        max_call_memory_bytes: 1 << 20,
        ..Default::default()
    };
    let (cluster, leader, _) = Cluster::start(options).await;
    let client = &leader.client;
    let token = client.issue_token(Value::Null).await;
    let other_client = client.with_token(token["token"].as_str().unwrap());
    let body = create_dsse_body(vec![0; 100]);
    let request = (client.post("/v1/groups/group-0/requests", body).await).expect_status(202);
    let path = format!("/v1/requests/{}?wait=300", get_id(&request));

    // Seven eighths of the memory hold 112 calls of 8 KiB.
    let mut calls = FuturesUnordered::from_iter((0..120).map(|_| client.get(&path)));
    for _ in 112..120 {
        calls.next().await.unwrap().expect_status(503);
    }
    other_client.get("/v1/groups").await.expect_status(200);
    for path in ["/v1/groups/group-0/requests", "/v1/batches"] {
        client.post(path, Value::Null).await.expect_status(503);
    }
    let metrics = other_client.get("/metrics").await.text;
    let expected_line = "frostproof_http_rejected_requests_total{status=\"503\"} 2\n";
    assert!(metrics.contains(expected_line), "{metrics}");
    cluster.sign_request(get_id(&request));
    while let Some(response) = calls.next().await {
        response.expect_status(200);
    }
    client.get(&path).await.expect_status(200);
}

#[tokio::test]
async fn shutdown_waits_for_a_response_that_is_read_slowly() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let path = sign_payload(&cluster, &leader.client, 500_000).await;
    let response = get_without_reading(&leader.client, &path).await;
    let stop = tokio::spawn(leader.server.stop());
    // Longer than the wait for connections that have no call in progress.
    sleep(Duration::from_secs(3)).await;
    assert!(!stop.is_finished());
    let body: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    assert_eq!(body["state"], "signed");
    stop.await.unwrap();
}

#[tokio::test]
async fn idle_connections_without_a_token_are_replaced_and_one_with_a_token_is_not() {
    let options = HttpOptions {
        max_connections: NonZeroU32::new(3).unwrap(),
        ..Default::default()
    };
    let (_cluster, leader, _) = Cluster::start(options).await;
    let call_health = async |stream: &mut TcpStream, token: &str| {
        let head = format!("GET /healthz HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"ok\n") {
            assert_ne!(stream.read_buf(&mut response).await.unwrap(), 0);
        }
    };
    let mut streams = Vec::new();
    for token in [ADMIN_TOKEN, "unknown", "unknown"] {
        let mut stream = TcpStream::connect(leader.server.get_local_address())
            .await
            .unwrap();
        call_health(&mut stream, token).await;
        streams.push(stream);
    }
    leader.client.get("/v1/groups").await.expect_status(200);
    assert_eq!(streams[1].read(&mut [0]).await.unwrap(), 0);
    call_health(&mut streams[0], ADMIN_TOKEN).await;
}

async fn start_with_call_memory(max_call_memory_bytes: u32) -> (Cluster, Gateway, Gateway) {
    Cluster::start(HttpOptions {
        max_call_memory_bytes,
        ..Default::default()
    })
    .await
}

async fn wait_for_status(client: &Client, path: &str, status: u16) {
    let wait = async {
        while client.get(path).await.status != status {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(TEST_TIMEOUT, wait).await.unwrap();
}

#[tokio::test]
async fn items_of_waiting_batches_count_against_the_call_memory() {
    let (cluster, leader, _) = start_with_call_memory(4 << 20).await;
    let mut items = vec![json!(0); 10_000];
    items[0] = merge_fields(create_dsse_body("release"), json!({"group": "group-0"}));
    let batch = json!({"requests": items});
    let submit_batch = |path| leader.client.post(path, &batch);
    tokio::select! {
        reply = submit_batch("/v1/batches?wait=300") => panic!("the first batch ended: {}", reply.status),
        reply = async {
            cluster.wait_until_pending(1).await;
            submit_batch("/v1/batches").await
        } => assert_eq!(reply.status, 503),
    }
    assert_eq!(cluster.reader.get_totals().accepted_count, 1);
}

#[tokio::test]
async fn unread_small_responses_count_against_the_call_memory_until_a_timeout() {
    let (cluster, leader, _) = start_with_call_memory(1 << 20).await;
    let path = sign_payload(&cluster, &leader.client, 45_000).await;
    let mut responses = vec![get_without_reading(&leader.client, &path).await];
    while responses.last().unwrap().status() == 200 {
        assert!(responses.len() < 100);
        responses.push(get_without_reading(&leader.client, &path).await);
    }
    wait_for_status(&leader.client, &path, 200).await;
}

#[tokio::test]
async fn unread_response_without_a_token_loses_its_connection() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let stream = TcpStream::connect(leader.server.get_local_address())
        .await
        .unwrap();
    let handshake = h2::client::Builder::new()
        .initial_window_size(0)
        .handshake::<_, &[u8]>(stream);
    let (mut sender, connection) = handshake.await.unwrap();
    let request = hyper::Request::get(format!("{}/unknown", leader.client.url));
    let _call = sender
        .send_request(request.body(()).unwrap(), true)
        .unwrap();
    assert!(timeout(TEST_TIMEOUT, connection).await.is_ok());
}

#[tokio::test]
async fn stalled_stream_frees_its_memory_and_ends_no_other_call_of_its_connection() {
    let options = HttpOptions {
        max_buffered_body_bytes: 1_000_000,
        ..Default::default()
    };
    let (cluster, leader, _) = Cluster::start(options).await;
    let client = &leader.client;
    let path = sign_payload(&cluster, client, 500_000).await;
    let pending = (client
        .post("/v1/groups/group-0/requests", create_dsse_body(""))
        .await)
        .expect_status(202);
    let builder = create_client_builder()
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(16 << 10);
    let connection = builder.build().unwrap();
    let fetch_path =
        |path: &str| connection.execute(client.build_call(Method::GET, path).build().unwrap());
    let stalled_response = fetch_path(&path).await.unwrap();
    let wait_path = format!("/v1/requests/{}?wait=300", get_id(&pending));
    let (response, ()) = tokio::join!(fetch_path(&wait_path), async {
        wait_for_status(client, &path, 200).await;
        cluster.sign_request(get_id(&pending));
    });
    assert_eq!(response.unwrap().status(), 200);
    assert!(stalled_response.bytes().await.is_err());
}

#[tokio::test]
async fn connection_whose_token_has_expired_is_replaced() {
    let options = HttpOptions {
        max_connections: NonZeroU32::MIN,
        ..Default::default()
    };
    let (cluster, leader, _) = Cluster::start(options).await;
    let token = "expiring";
    let Command::AddToken(mut record) = create_admin_token_command(token) else {
        unreachable!()
    };
    record.limits.expires_at_unix_ms = Some(frostproof_node::get_unix_ms() + 2000);
    cluster.commit_command(Command::AddToken(record));
    let head = format!("GET /healthz HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    // The first connection shows the token before its expiry, and the second afterwards.
    let mut streams = Vec::new();
    for _ in 0..3 {
        let connect = async {
            loop {
                match open_connection(&leader, &head).await {
                    Ok(stream) => return stream,
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        };
        // Shorter than the timeout of an idle connection.
        streams.push(timeout(Duration::from_secs(100), connect).await.unwrap());
    }
}

/// Returns the new connection once a response has begun.
async fn open_connection(gateway: &Gateway, head: &str) -> std::io::Result<TcpStream> {
    let mut stream = TcpStream::connect(gateway.server.get_local_address()).await?;
    stream.write_all(head.as_bytes()).await?;
    stream.read_u8().await?;
    Ok(stream)
}

#[tokio::test]
async fn connection_beyond_the_limit_is_refused_while_all_others_have_a_token() {
    let options = HttpOptions {
        max_connections: NonZeroU32::MIN,
        ..Default::default()
    };
    let (_cluster, leader, _) = Cluster::start(options).await;
    let head = format!("GET /healthz HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\r\n");
    let stream = open_connection(&leader, &head).await.unwrap();
    for _ in 0..3 {
        assert!(open_connection(&leader, &head).await.is_err());
    }
    drop(stream);
    while open_connection(&leader, &head).await.is_err() {}
}

#[tokio::test]
async fn partly_received_body_is_charged_for_its_whole_buffer() {
    let options = HttpOptions {
        max_buffered_body_bytes: 1_000_000,
        ..Default::default()
    };
    let (_cluster, leader, _) = Cluster::start(options).await;
    let call = leader.client.build_call(Method::GET, "/").build().unwrap();
    let head = format!(
        "POST /v1/groups/group-0/requests HTTP/1.1\r\nHost: gateway\r\nAuthorization: {}\r\nContent-Length: 1800000\r\n\r\n",
        call.headers()["authorization"].to_str().unwrap()
    );
    let address = leader.server.get_local_address();
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.write_all(&vec![b' '; 800_000]).await.unwrap();
    let mut response = String::new();
    while !response.contains('}') {
        let mut buffer = [0; 4096];
        let read_bytes = stream.read(&mut buffer).await.unwrap();
        assert_ne!(read_bytes, 0, "{response}");
        response += &String::from_utf8_lossy(&buffer[..read_bytes]);
    }
    assert!(response.contains("max_buffered_body_bytes"), "{response}");
}
