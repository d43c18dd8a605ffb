use std::{fs, os::unix::fs::PermissionsExt, sync::atomic::Ordering};

use bytes::Bytes;
use frostproof_api::{HttpConfig, HttpOptions, ServeError, TlsFiles};
use reqwest::{Certificate, Version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{cluster::*, evidence};

fn write_certificate(files: &TlsFiles) -> reqwest::Client {
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let pem = format!("\u{feff}{}", generated.cert.pem().replace('\n', "\r\n"));
    fs::write(&files.certificate_file, &pem).unwrap();
    // The concatenation of two files with byte order marks.
    let key_pem = format!("{pem}\u{feff}{}", generated.signing_key.serialize_pem());
    fs::write(&files.key_file, key_pem).unwrap();
    fs::set_permissions(&files.key_file, fs::Permissions::from_mode(0o600)).unwrap();
    let root = Certificate::from_der(generated.cert.der()).unwrap();
    create_client_builder()
        .tls_certs_only([root])
        .pool_max_idle_per_host(0)
        .build()
        .unwrap()
}

#[tokio::test]
async fn serves_https_and_reloads_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let files = TlsFiles {
        certificate_file: directory.path().join("chain.pem"),
        key_file: directory.path().join("key.pem"),
    };
    let first_client = write_certificate(&files);
    let options = HttpOptions {
        tls: Some(files.clone()),
        ..Default::default()
    };
    let config = HttpConfig {
        listen: ([127, 0, 0, 1], 0).into(),
        options,
    };
    let server = Cluster::new()
        .start_gateway(0, config)
        .await
        .unwrap()
        .server;
    let url = format!("https://{}/healthz", server.get_local_address());
    assert_eq!(
        first_client.get(&url).send().await.unwrap().version(),
        Version::HTTP_2
    );

    let second_client = write_certificate(&files);
    assert!(second_client.get(&url).send().await.is_err());
    server.reload_certificate().unwrap();
    fs::set_permissions(&files.key_file, fs::Permissions::from_mode(0o644)).unwrap();
    let message = server.reload_certificate().unwrap_err().to_string();
    assert!(
        message.starts_with("http.tls.key_file: ") && message.contains("key.pem"),
        "{message}"
    );
    Reply::fetch(second_client.get(&url))
        .await
        .expect_status(200);
}

#[tokio::test]
async fn names_the_file_and_the_property_of_an_unsupported_certificate() {
    const VERSION_1_CERTIFICATE: &str = "-----BEGIN CERTIFICATE-----
MIIBIzCByQIULhE4g7CF3t2JDqwiY+FjQ7FZ2+gwCgYIKoZIzj0EAwIwFDESMBAG
A1UEAwwJbG9jYWxob3N0MB4XDTI3MDExMDEwMzczMVoXDTI3MDExMTEwMzczMVow
FDESMBAGA1UEAwwJbG9jYWxob3N0MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE
7A2hXjr3xwTa5NHtt459on9mJo8cYkaHXqrln5tTZqlbYNQTIw07mfDYAddOas7C
lAXdgWums4U2ruapzYfKLjAKBggqhkjOPQQDAgNJADBGAiEAvoq8Fl/SwiF+08Em
CrXcZ0XuQ2ITk/5cX9kO5G5LnU4CIQC2zl36miY4NIm3v4aPbyWaBWxUUOeFiXKo
Yb0MEC+BiQ==
-----END CERTIFICATE-----
";
    const UNKNOWN_KEY: &str = "-----BEGIN PRIVATE KEY-----\nMAA=\n-----END PRIVATE KEY-----\n";
    let directory = tempfile::tempdir().unwrap();
    let files = TlsFiles {
        certificate_file: directory.path().join("chain.pem"),
        key_file: directory.path().join("key.pem"),
    };
    for (path, content, setting, cause) in [
        (
            &files.certificate_file,
            VERSION_1_CERTIFICATE,
            "certificate_file",
            "version 1",
        ),
        (&files.key_file, UNKNOWN_KEY, "key_file", "P-521"),
    ] {
        write_certificate(&files);
        fs::write(path, content).unwrap();
        let config = HttpConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            options: HttpOptions {
                tls: Some(files.clone()),
                ..Default::default()
            },
        };
        let result = Cluster::new().start_gateway(0, config).await;
        let message = result.err().unwrap().to_string();
        assert!(
            message.contains(setting) && message.contains(cause),
            "{message}"
        );
    }
}

#[tokio::test]
async fn refuses_plain_http_beyond_loopback() {
    // The check precedes the bind, so no socket is opened.
    let config = HttpConfig {
        listen: ([0, 0, 0, 0], 0).into(),
        options: Default::default(),
    };
    let result = Cluster::new().start_gateway(0, config).await;
    assert!(matches!(
        result,
        Err(ServeError::PlaintextOnPublicAddress(_))
    ));
}

#[tokio::test]
async fn serves_http2_without_tls() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let client = create_client_builder()
        .http2_prior_knowledge()
        .build()
        .unwrap();
    let call = client
        .get(format!("{}/v1/status", leader.client.url))
        .bearer_auth(ADMIN_TOKEN);
    assert_eq!(
        Reply::fetch(call).await.expect_status(200)["leader"],
        "gateway-0"
    );
}

#[tokio::test]
async fn one_http2_connection_serves_hundreds_of_waiting_calls() {
    const CALL_COUNT: usize = 300;
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let client = create_client_builder()
        .http2_prior_knowledge()
        .build()
        .unwrap();
    let calls = (0..CALL_COUNT).map(|index| {
        let url = format!("{}/v1/groups/group-0/requests?wait=300", leader.client.url);
        let call = client.post(url).bearer_auth(ADMIN_TOKEN);
        Reply::fetch(call.body(create_dsse_body(index.to_string()).to_string()))
    });
    let (replies, ()) = tokio::join!(futures::future::join_all(calls), async {
        cluster.wait_until_pending(CALL_COUNT).await;
        let page = leader
            .client
            .get("/v1/requests?limit=1000")
            .await
            .expect_status(200);
        for request in page["items"].as_array().unwrap() {
            cluster.sign_request(get_id(request));
        }
    });
    assert!(replies.iter().all(|reply| reply.status == 200));
}

#[tokio::test]
async fn client_that_writes_whole_body_first_receives_413() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let body = vec![b' '; 40 << 20];
    for framing in [
        format!("Content-Length: {}\r\n", body.len()),
        format!("Transfer-Encoding: chunked\r\n\r\n{:x}", body.len()),
    ] {
        let mut stream = tokio::net::TcpStream::connect(leader.server.get_local_address())
            .await
            .unwrap();
        let head = format!(
            "POST /v1/groups/group-0/requests HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n{framing}\r\n"
        );
        stream
            .write_all(&[head.as_bytes(), &body].concat())
            .await
            .unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 413"), "{response}");
        assert!(response.contains("connection: close"), "{response}");
    }
}

#[tokio::test]
async fn status_names_awaited_peer_without_a_leader() {
    let (_cluster, _, follower) = Cluster::start(Default::default()).await;
    follower
        .replica
        .is_partitioned
        .store(true, Ordering::Relaxed);
    let detail = follower
        .client
        .get("/readyz")
        .await
        .expect_problem(503, "unavailable");
    assert!(detail.contains("gateway-0"), "{detail}");
    let (_, cause) = detail.split_once(": ").unwrap();
    for path in ["/v1/status", "/metrics"] {
        let detail = (follower.client.get(path).await).expect_problem(503, "unavailable");
        assert!(detail.contains(cause), "{detail}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs schemathesis"]
async fn stock_tool_schemathesis_passes_against_openapi_document() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    evidence::exclude_member(&cluster, "group-0", 0);
    evidence::ban_coordinator(&cluster);
    let signed = leader
        .client
        .submit_request("group-0", "key", &create_dsse_body("release"), 0)
        .await
        .json;
    cluster.sign_request(get_id(&signed));

    let directory = tempfile::tempdir().unwrap();
    let output = tokio::process::Command::new("schemathesis")
        .current_dir(directory.path())
        .args([
            "--config-file",
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/schemathesis.toml"),
            "run",
        ])
        .arg(format!("{}/openapi.json", leader.client.url))
        .args(["--header", &format!("Authorization: Bearer {ADMIN_TOKEN}")])
        .output()
        .await
        .expect("cannot run schemathesis");
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    assert!(cluster.reader.get_totals().accepted_count > 1);
}

/// The caller's runtime, which in a gateway runs the leader's task, shares no thread with the API.
#[tokio::test(flavor = "current_thread")]
async fn answers_a_probe_while_the_callers_runtime_is_blocked() {
    use std::io::{Read, Write};

    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let mut stream = std::net::TcpStream::connect(leader.server.get_local_address()).unwrap();
    stream
        .set_read_timeout(Some(std::time::Duration::from_secs(120)))
        .unwrap();
    stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.ends_with("ready\n"), "{response}");
}

#[tokio::test]
async fn rejects_large_headers() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let call = leader
        .client
        .build_anonymous(reqwest::Method::GET, "/healthz");
    // The connection may close before the client has sent everything.
    if let Ok(response) = call.header("Cookie", "a".repeat(200_000)).send().await {
        assert_eq!(response.status(), 431);
    }
}

#[tokio::test]
async fn early_rejection_over_http2_does_not_reset_the_upload() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    let mut sender = connect_http2(&leader).await;
    let request = hyper::Request::post(format!("{}/v1/batches", leader.client.url));
    let (response, mut upload) = sender
        .send_request(request.body(()).unwrap(), false)
        .unwrap();
    let response = response.await.unwrap();
    assert_eq!(response.status(), 401);
    // More than the stream's window.
    upload_spaces(&mut upload, 200 * (16 << 10)).await;
}

async fn connect_http2(gateway: &Gateway) -> h2::client::SendRequest<Bytes> {
    let stream = tokio::net::TcpStream::connect(gateway.server.get_local_address());
    let (sender, connection) = h2::client::handshake(stream.await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    sender
}

/// Keeps to flow control, and leaves the stream open.
async fn upload_spaces(upload: &mut h2::SendStream<Bytes>, mut remaining_bytes: usize) {
    while remaining_bytes > 0 {
        upload.reserve_capacity(remaining_bytes.min(16 << 10));
        let capacity = std::future::poll_fn(|context| upload.poll_capacity(context)).await;
        let size_bytes = capacity.expect("the stream is open").unwrap();
        upload
            .send_data(vec![b' '; size_bytes].into(), false)
            .unwrap();
        remaining_bytes -= size_bytes;
    }
}

fn build_http2_call(method: &str, gateway: &Gateway, path: &str) -> hyper::Request<()> {
    hyper::Request::builder()
        .method(method)
        .uri(format!("{}{path}", gateway.client.url))
        .header("authorization", format!("Bearer {ADMIN_TOKEN}"))
        .body(())
        .unwrap()
}

#[tokio::test]
async fn waiting_call_over_http2_buffers_no_unread_body() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let submission = leader
        .client
        .post("/v1/groups/group-0/requests", create_dsse_body("a"));
    let request = submission.await.expect_status(202);
    let path = format!("/v1/requests/{}?wait=60", get_id(&request));
    let (response, mut upload) = (connect_http2(&leader).await)
        .send_request(build_http2_call("GET", &leader, &path), false)
        .unwrap();
    // More than the stream's window, so a buffered body would block this until the wait has ended.
    upload_spaces(&mut upload, 2 << 20).await;
    cluster.sign_request(get_id(&request));
    assert_eq!(response.await.unwrap().status(), 200);
}

#[tokio::test]
async fn http2_bodies_are_charged_while_authentication_waits() {
    let options = HttpOptions {
        max_call_memory_bytes: 3 << 20,
        ..Default::default()
    };
    let (_cluster, leader, _) = Cluster::start(options).await;
    let barrier_guard = leader.replica.barrier_lock.lock().await;
    let mut calls = Vec::new();
    for _ in 0..3 {
        let mut request = build_http2_call("POST", &leader, "/v1/batches");
        (request.headers_mut()).insert("authorization", "Bearer unknown".parse().unwrap());
        calls.push((connect_http2(&leader).await.send_request(request, false)).unwrap());
    }
    let (responses, _uploads): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    // The unknown tokens' part of the budget holds the receive windows of two connections.
    let (response, _, waiting) = futures::future::select_all(responses).await;
    let problem = response.unwrap().into_body().data().await.unwrap().unwrap();
    assert!(
        String::from_utf8_lossy(&problem).contains("max_call_memory_bytes"),
        "{problem:?}"
    );
    drop(barrier_guard);
    for response in waiting {
        assert_eq!(response.await.unwrap().status(), 401);
    }
}

/// Sends `cancelled_count` calls with their resets, and one further call, in one write. Returns whether
/// that call is answered. An HTTP/2 library would not send a call that is cancelled so soon.
async fn is_answered_after_cancellations(gateway: &Gateway, cancelled_count: u8) -> bool {
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const GOAWAY: u8 = 7;
    const END_STREAM_AND_HEADERS: u8 = 5;
    let encode_frame = |kind, flags, stream_id, payload: &[u8]| {
        [
            &[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream_id],
            payload,
        ]
        .concat()
    };
    // `GET`, `http` and `/` in the static table of HPACK.
    let encode_call = |id| encode_frame(HEADERS, END_STREAM_AND_HEADERS, id, &[0x82, 0x86, 0x84]);
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(encode_frame(SETTINGS, 0, 0, &[]));
    let last_stream_id = 2 * cancelled_count + 1;
    for stream_id in (1..last_stream_id).step_by(2) {
        bytes.extend(encode_call(stream_id));
        let reason = u32::from(h2::Reason::CANCEL).to_be_bytes();
        bytes.extend(encode_frame(RST_STREAM, 0, stream_id, &reason));
    }
    bytes.extend(encode_call(last_stream_id));
    let stream = tokio::net::TcpStream::connect(gateway.server.get_local_address());
    let mut stream = stream.await.unwrap();
    stream.write_all(&bytes).await.unwrap();
    let mut header = [0; 9];
    while stream.read_exact(&mut header).await.is_ok() && header[3] != GOAWAY {
        if (header[3], header[8]) == (HEADERS, last_stream_id) {
            return true;
        }
        let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
        stream.read_exact(&mut payload).await.unwrap();
    }
    false
}

#[tokio::test]
async fn cancelled_calls_do_not_close_their_http2_connection() {
    let (_cluster, leader, _) = Cluster::start(Default::default()).await;
    for cancelled_count in [15, 30, 120] {
        assert!(is_answered_after_cancellations(&leader, cancelled_count).await);
    }
}
