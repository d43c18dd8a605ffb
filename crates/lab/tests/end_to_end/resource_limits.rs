//! Gateway processes under bad input, a low open-file limit and SIGTERM.

use std::{fs, time::Duration};

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_lab::{
    directory::{NodeSettings, Placement, Topology, create_cluster},
    harness::{Harness, StartOptions, wait_until},
    http::create_client_builder,
};
use futures::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::{net::TcpStream, time::timeout};

use crate::support::{PROGRAM, TestDirectory};

const OPEN_FILE_LIMIT: usize = 512;

/// Starts a cluster whose only gateway has `OPEN_FILE_LIMIT`.
async fn start_cluster(directory: &TestDirectory, topology: Topology) -> Harness {
    let topology = Topology {
        gateways: 1,
        ..topology
    };
    let placement = Placement::default();
    let cluster = create_cluster(
        &directory.get_path(),
        &topology,
        rand::random(),
        &placement,
        NodeSettings::new(),
    );
    let options = StartOptions {
        program: Some(PROGRAM.into()),
        ..StartOptions::default()
    };
    let script = format!(r#"ulimit -n {OPEN_FILE_LIMIT} && exec "$0" "$@""#);
    let prefix = ["sh", "-c", &script].map(str::to_owned);
    let harness = Harness::spawn_with(cluster.unwrap(), &options, |_, command| {
        [&prefix[..], &command].concat()
    })
    .unwrap();
    harness.wait_until_ready().await.unwrap();
    harness
}

async fn post_batch(harness: &Harness, body: impl Into<reqwest::Body>) -> reqwest::Response {
    let url = format!("{}/v1/batches?wait=300", harness.cluster.gateway_urls[0]);
    let call = create_client_builder().build().unwrap().post(url);
    call.bearer_auth(&harness.cluster.token)
        .body(body)
        .send()
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_on_every_listener_leave_the_gateway_serving() {
    frostproof_node::raise_open_file_limit().unwrap();
    let directory = TestDirectory::create();
    let harness = start_cluster(&directory, Topology::default()).await;
    let gateway = harness.cluster.get_node("gateway-0").unwrap();
    let config = frostproof_gateway::Config::load(&gateway.config).unwrap();
    let mut idle_streams = Vec::new();
    for address in [
        config.listen,
        config.replication_listen,
        config.metrics_listen.unwrap(),
        config.http_listen,
    ] {
        // A connection hangs if the kernel's backlog is shorter than this.
        let connect = |_| timeout(Duration::from_secs(2), TcpStream::connect(address));
        idle_streams.extend(join_all((0..OPEN_FILE_LIMIT).map(connect)).await);
    }
    wait_until("the metrics listener answers", async || {
        Ok(harness.is_node_ready(gateway).await.then_some(()))
    })
    .await
    .unwrap();
    harness.sign_release("group-0", 10).await.unwrap();
    let log = fs::read_to_string(&gateway.log).unwrap();
    assert!(!log.contains("Too many open files"), "{log:.4000}");
    assert!(harness.reap_exited_nodes().is_empty());
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn malformed_body_costs_memory_in_proportion_to_its_size() {
    const BODY_BYTES: usize = 60 << 20;
    let directory = TestDirectory::create();
    let harness = start_cluster(&directory, Topology::default()).await;
    // An error message escapes each of these characters in six bytes.
    let string = format!("\"{}\"", "\u{7f}".repeat(BODY_BYTES));
    for (template, expected_status) in [
        ("@", 400),
        ("{@: 1}", 400),
        (r#"{"requests": @}"#, 400),
        (r#"{"requests": [@]}"#, 200),
        (
            r#"{"requests": [{"format": "raw", "payload": "", "group": @}]}"#,
            200,
        ),
    ] {
        let response = post_batch(&harness, template.replace('@', &string)).await;
        assert_eq!(response.status(), expected_status, "{template}");
        assert!(response.bytes().await.unwrap().len() < 4096, "{template}");
    }
    assert_peak_memory_below(&harness, 5 * BODY_BYTES);
}

#[cfg(target_os = "linux")]
fn read_peak_memory_bytes(harness: &Harness) -> usize {
    let pid = harness.cluster.get_node("gateway-0").unwrap().pid.unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    let peak_kib: usize = peak.trim_end_matches("kB").trim().parse().unwrap();
    peak_kib << 10
}

#[cfg(target_os = "linux")]
fn assert_peak_memory_below(harness: &Harness, max_bytes: usize) {
    let peak_bytes = read_peak_memory_bytes(harness);
    assert!(peak_bytes < max_bytes, "the peak is {peak_bytes} bytes");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn partial_uploads_stay_within_twice_the_budgets_and_50_kb_for_each_connection() {
    use crate::support::TestCluster;
    use tokio::io::AsyncWriteExt;

    const BUDGET_BYTES: usize = (64 + 1) << 20;
    frostproof_node::raise_open_file_limit().unwrap();
    let settings = toml::toml! {
        http.max_call_memory_bytes = 67_108_864
        http.max_buffered_body_bytes = 1_048_576
    };
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    let settings = NodeSettings::from([("gateway".into(), settings)]);
    let harness = TestCluster::start_with(&topology, settings, json!([])).await;
    let address = harness.cluster.gateway_urls[0].trim_start_matches("http://");
    let upload = format!(
        "POST /v1/batches HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {}\r\nContent-Length: 8000000\r\n\r\n{}",
        harness.cluster.token,
        " ".repeat(60_000)
    );
    let initial_bytes = read_peak_memory_bytes(&harness);
    let streams = join_all((0..750).map(async |_| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        // The gateway may refuse an upload and close its connection.
        let _ = stream.write_all(upload.as_bytes()).await;
        stream
    }))
    .await;
    // The gateway answers each upload when it has stalled for 10 s.
    join_all(streams.iter().map(TcpStream::readable)).await;
    assert_peak_memory_below(
        &harness,
        initial_bytes + 2 * BUDGET_BYTES + 50_000 * streams.len(),
    );
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn burst_of_list_calls_stays_within_the_memory_budgets() {
    let directory = TestDirectory::create();
    let topology = Topology {
        groups: 500,
        ..Topology::default()
    };
    let harness = start_cluster(&directory, topology).await;
    let client = create_client_builder()
        .http2_prior_knowledge()
        .build()
        .unwrap();
    let url = format!("{}/v1/groups?limit=500", harness.cluster.gateway_urls[0]);
    let list_groups = async |_| {
        let response = client
            .get(&url)
            .bearer_auth(&harness.cluster.token)
            .send()
            .await?;
        let mut response = response.error_for_status()?;
        while response.chunk().await?.is_some() {}
        reqwest::Result::Ok(())
    };
    assert!(
        join_all((0..1000).map(list_groups))
            .await
            .iter()
            .any(Result::is_ok)
    );
    assert_peak_memory_below(&harness, 1 << 30);
}
#[tokio::test(flavor = "multi_thread")]
async fn sigterm_during_the_largest_batch_yields_a_whole_response() {
    const ITEM_COUNT: usize = 10_000;
    let directory = TestDirectory::create();
    let harness = start_cluster(&directory, Topology::default()).await;
    let payload = STANDARD.encode([b'x'; 4000]);
    let item = json!({"group": "group-0", "format": "dsse", "payload_type": "text/plain", "payload": payload});
    let body = format!(
        r#"{{"requests": [{}]}}"#,
        vec![item.to_string(); ITEM_COUNT].join(",")
    );
    let submit = async { post_batch(&harness, body).await.bytes().await.unwrap() };
    let terminate = async {
        wait_until("the first item is accepted", async || {
            let status = harness.client.get_status().await?;
            Ok((status.other_fields["accepted_request_count"] != 0).then_some(()))
        })
        .await
        .unwrap();
        harness
            .supervise(|supervisor| supervisor.send_signal("gateway-0", Signal::TERM))
            .unwrap();
    };
    let (bytes, ()) = tokio::join!(submit, terminate);
    let response: Value = serde_json::from_slice(&bytes).unwrap();
    let results = response["results"].as_array().unwrap();
    assert_eq!(results.len(), ITEM_COUNT);
    for result in results {
        assert!(
            result["id"].is_string() || result["retryable"] == true,
            "{result}"
        );
    }
}
