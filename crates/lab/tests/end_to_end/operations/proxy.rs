//! `deploy/haproxy/haproxy.cfg` in front of a cluster.

use std::{
    fs,
    net::TcpListener,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use serde_json::json;
use tokio::task::JoinSet;

use crate::support::{
    TestCluster, TestDirectory, create_request, get_repository_path, run_command,
};

const CONFIG_PATH: &str = "deploy/haproxy/haproxy.cfg";
const PATH_PREFIX: &str = "/signing";

/// Dropping it kills the process.
pub struct Proxy {
    process: Child,
    /// With the path prefix.
    pub url: String,
}

impl Proxy {
    pub fn start(cluster: &Cluster) -> Self {
        Self::start_in(&cluster.directory, &cluster.gateway_urls)
    }

    pub fn start_in(directory: &Path, gateway_urls: &[String]) -> Self {
        Self::start_with_config(directory, gateway_urls, &get_repository_path(CONFIG_PATH))
    }

    fn start_with_config(directory: &Path, gateway_urls: &[String], config_file: &Path) -> Self {
        // A machine with only HAProxy's program has no user `haproxy`.
        let [user, group] = ["-un", "-gn"].map(|option| {
            let other_user = rustix::process::geteuid().is_root().then_some("nobody");
            let output = Command::new("id").arg(option).args(other_user).output();
            String::from_utf8(output.unwrap().stdout).unwrap()
        });
        let get_path = |name: &str| -> PathBuf { directory.join(name) };
        let (certificate_file, key_file) = (get_path("proxy.pem"), get_path("proxy.pem.key"));
        #[rustfmt::skip]
        run_command("openssl", &[
            &"req", &"-x509", &"-newkey", &"rsa:2048", &"-nodes", &"-subj", &"/CN=proxy",
            &"-addext", &"subjectAltName=IP:127.0.0.1", &"-keyout", &key_file, &"-out", &certificate_file,
        ])
        .unwrap();
        // HAProxy inherits the bound socket, so calls queue until it has started.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}{PATH_PREFIX}", listener.local_addr().unwrap());
        let addresses = gateway_urls.iter().enumerate().map(|(index, url)| {
            (
                format!("FROSTPROOF_GATEWAY_{index}"),
                url.trim_start_matches("http://"),
            )
        });
        let process = Command::new("haproxy")
            .args(["-db", "-f"])
            .arg(config_file)
            .env("FROSTPROOF_USER", user.trim())
            .env("FROSTPROOF_GROUP", group.trim())
            .env("FROSTPROOF_LISTEN", "fd@0")
            .env("FROSTPROOF_CERTIFICATE", &certificate_file)
            .env("FROSTPROOF_PATH_PREFIX", PATH_PREFIX)
            .env("FROSTPROOF_SOCKET", get_path("proxy.sock"))
            .envs(addresses)
            .stdin(OwnedFd::from(listener))
            .stderr(fs::File::create(get_path("proxy.log")).unwrap())
            .spawn()
            .unwrap();
        Self { process, url }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Sends one request until it is signed. A hang, a broken connection or a 502 is an error.
async fn sign_through_proxy(url: String, token: String, key: String) -> Result<()> {
    let http = create_client_builder()
        .tls_danger_accept_invalid_certs(true)
        .timeout(WAIT_TIMEOUT)
        .build()?;
    loop {
        let response = (http.post(format!("{url}/v1/groups/group-0/requests?wait=120")))
            .bearer_auth(&token)
            .header("Idempotency-Key", &key)
            .body(json!({"format": "dsse", "payload_type": &key, "payload": ""}).to_string())
            .send()
            .await?;
        let status = response.status().as_u16();
        ensure!([200, 202, 503].contains(&status), "the status is {status}");
        if status == 200 {
            return Ok(());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_repeats_the_calls_that_a_paused_gateway_holds() -> Result<()> {
    const CALL_COUNT: u64 = 12;
    let cluster = TestCluster::start(json!([])).await;
    let proxy = Proxy::start(&cluster.cluster);
    let coordinators = cluster.list_node_names(NodeRole::Coordinator);
    for gateway in cluster.list_node_names(NodeRole::Gateway) {
        coordinators
            .iter()
            .try_for_each(|name| cluster.pause_node(name))?;
        let calls = JoinSet::from_iter((0..CALL_COUNT).map(|index| {
            let call = sign_through_proxy(
                proxy.url.clone(),
                cluster.cluster.token.clone(),
                format!("{gateway}-{index}"),
            );
            tokio::time::timeout(WAIT_TIMEOUT, call)
        }));
        let are_all_pending = async || {
            let status = cluster.client.get_status().await?;
            Ok((status.other_fields["pending_request_count"] == CALL_COUNT).then_some(()))
        };
        wait_until("every call waits on a gateway", are_all_pending).await?;
        cluster.pause_node(gateway)?;
        coordinators
            .iter()
            .try_for_each(|name| cluster.resume_node(name))?;
        for result in calls.join_all().await {
            result??;
        }
        cluster.resume_node(gateway)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_completes_a_download_for_a_very_slow_reader() {
    const BYTES_PER_SECOND: f64 = 2000.0;
    const SLOW_DURATION: Duration = Duration::from_secs(50);
    let cluster = TestCluster::start(json!([])).await;
    let proxy = Proxy::start(&cluster.cluster);
    let request = create_request("group-0", &"a".repeat(4 << 20));
    let signed = cluster.client.sign(&request, WAIT_TIMEOUT).await.unwrap();
    let http = create_client_builder().http1_only();
    let http = http.tls_danger_accept_invalid_certs(true).build().unwrap();
    let start_download = async || {
        let call = http.get(format!("{}/v1/requests/{}", proxy.url, signed.id));
        let response = call.bearer_auth(&cluster.cluster.token).send().await?;
        Ok(response.error_for_status().ok())
    };
    let mut response = (wait_until("the download starts", start_download).await).unwrap();
    let started_at = Instant::now();
    let mut missing_bytes = response.content_length().unwrap();
    while let Ok(Some(chunk)) = response.chunk().await {
        missing_bytes -= chunk.len() as u64;
        let delay = Duration::from_secs_f64(chunk.len() as f64 / BYTES_PER_SECOND);
        tokio::time::sleep(delay.min(SLOW_DURATION.saturating_sub(started_at.elapsed()))).await;
    }
    assert_eq!(missing_bytes, 0, "the download was truncated");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy and openssl"]
async fn stock_tool_haproxy_drops_root_and_verifies_the_gateways_name() -> Result<()> {
    let test_directory = TestDirectory::create();
    let directory = test_directory.get_path();
    let (certificate_file, key_file) =
        (directory.join("gateway.pem"), directory.join("gateway.key"));
    #[rustfmt::skip]
    run_command("openssl", &[
        &"req", &"-x509", &"-newkey", &"ec", &"-pkeyopt", &"ec_paramgen_curve:P-256", &"-nodes", &"-subj", &"/CN=gateway",
        &"-addext", &"subjectAltName=DNS:gateway.example", &"-keyout", &key_file, &"-out", &certificate_file,
    ])?;
    let address = format!("127.0.0.1:{}", frostproof::cluster::reserve_ports(1)?[0]);
    let _gateway = (tokio::process::Command::new("openssl"))
        .args(["s_server", "-quiet", "-www", "-accept", &address])
        .args(["-cert", "gateway.pem", "-key", "gateway.key"])
        .current_dir(&directory)
        .kill_on_drop(true)
        .spawn()?;
    let config = fs::read_to_string(get_repository_path(CONFIG_PATH))?;
    let (head, tail) = config
        .split_once("add to each default-server line below: ")
        .unwrap();
    let (options, tail) = tail.split_once('\n').unwrap();
    let http = create_client_builder()
        .tls_danger_accept_invalid_certs(true)
        .build()?;
    for (name, is_accepted) in [("gateway.example", true), ("other.example", false)] {
        let options = options
            .replace("NAME", name)
            .replace("FILE", certificate_file.to_str().unwrap());
        let tail = tail.replace(
            "    default-server ",
            &format!("    default-server {options} "),
        );
        let config_file = directory.join("haproxy.cfg");
        fs::write(&config_file, format!("{head}\n{tail}"))?;
        let proxy = Proxy::start_with_config(&directory, &vec![address.clone(); 3], &config_file);
        let has_expected_result = async || {
            let response = http.get(format!("{}/v1/tokens", proxy.url)).send().await?;
            let log = fs::read_to_string(directory.join("proxy.log"))?;
            let is_success = response.status().is_success();
            assert!(is_accepted || !is_success, "the proxy accepted {name}");
            Ok(
                (is_success || !is_accepted && log.contains("'all_gateways' has no server"))
                    .then_some(()),
            )
        };
        wait_until("the proxy has checked the certificate", has_expected_result).await?;
        let status = fs::read_to_string(format!("/proc/{}/status", proxy.process.id()))?;
        assert!(!status.contains("\nUid:\t0\t"), "{status}");
    }
    Ok(())
}
