//! Connections that are slow to open or silently lost, and proxies.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use frostproof_client::{Client, Error, SignRequest, Statement};
use frostproof_provision::files::{Access, replace_file};
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};

use crate::{harness::*, lookups::start_with_https};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Relay {
    /// A message makes the open connections silent.
    silence_sender: watch::Sender<()>,
    /// What the client has sent on silent connections.
    discarded_byte_count: AtomicUsize,
}

/// Returns a client of one HTTPS gateway behind a relay that delays each new connection.
async fn start_with_relay(
    connect_delay: Duration,
    lookup_timeout: Duration,
) -> (Harness, Client, Arc<Relay>) {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [certificate_file, key_file] = ["certificate.pem", "key.pem"]
        .map(|name| directory.path().join(name).display().to_string());
    fs::write(&certificate_file, certified.cert.pem()).unwrap();
    let key_pem = certified.signing_key.serialize_pem();
    replace_file(key_file.as_ref(), Access::Secret, key_pem.as_bytes()).unwrap();
    let harness = start_with_https(certificate_file.clone(), key_file);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = harness.create_client_options();
    let address = options.gateway_urls[0].replace("https://", "");
    options.gateway_urls = vec![format!("https://{}", listener.local_addr().unwrap())];
    options.ca_file = Some(certificate_file.into());
    (options.response_timeout, options.lookup_timeout) = (RESPONSE_TIMEOUT, lookup_timeout);
    let relay = Arc::new(Relay::default());
    let shared_relay = relay.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (address, relay) = (address.clone(), shared_relay.clone());
            let mut silence = relay.silence_sender.subscribe();
            tokio::spawn(async move {
                sleep(connect_delay).await;
                let mut gateway = TcpStream::connect(address).await.unwrap();
                tokio::select! {
                    biased;
                    _ = silence.changed() => {}
                    _ = copy_bidirectional(&mut client, &mut gateway) => return,
                }
                while let Ok(byte_count @ 1..) = client.read(&mut [0; 4096]).await {
                    relay
                        .discarded_byte_count
                        .fetch_add(byte_count, Ordering::Relaxed);
                }
                std::future::pending().await
            });
        }
    });
    (harness, Client::new(options).unwrap(), relay)
}

#[tokio::test]
async fn connection_may_take_longer_than_the_response_timeout() {
    let (_harness, client, _relay) = start_with_relay(2 * RESPONSE_TIMEOUT, TIMEOUT).await;
    client.get_status().await.unwrap();
}

#[tokio::test]
async fn silently_lost_connection_is_replaced_before_the_default_keep_alive_timeout() {
    let (_harness, client, relay) = start_with_relay(Duration::ZERO, Duration::from_secs(20)).await;
    client.get_status().await.unwrap();
    relay.silence_sender.send_replace(());
    client.get_status().await.unwrap();
}

fn create_request(payload_bytes: usize) -> SignRequest {
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: vec![0; payload_bytes].into(),
    };
    SignRequest::new("group-0".parse().unwrap(), statement)
}

#[tokio::test]
async fn large_body_leaves_a_lost_connection_before_its_ping_timeout() {
    const PAYLOAD_BYTES: usize = 9 << 10;
    let (_harness, client, relay) = start_with_relay(Duration::ZERO, TIMEOUT).await;
    let request = create_request(PAYLOAD_BYTES);
    client.submit(&request, TIMEOUT).await.unwrap();
    relay.silence_sender.send_replace(());
    client.submit(&request, TIMEOUT).await.unwrap();
    // Only the first attempt used the lost connection.
    let byte_count = relay.discarded_byte_count.load(Ordering::Relaxed);
    assert!(
        (PAYLOAD_BYTES..2 * PAYLOAD_BYTES).contains(&byte_count),
        "{byte_count}"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a large body stays on a lost connection")]
async fn known_issue_k23_body_of_over_320_kb_waits_for_the_ping_timeout_of_a_lost_connection() {
    let (_harness, client, relay) = start_with_relay(Duration::ZERO, TIMEOUT).await;
    let request = create_request(320_000);
    client.submit(&request, TIMEOUT).await.unwrap();
    relay.silence_sender.send_replace(());
    match client.submit(&request, 15 * RESPONSE_TIMEOUT).await {
        Err(Error::Timeout { .. }) => {
            panic!("known issue: a large body stays on a lost connection")
        }
        result => drop(result.unwrap()),
    }
}

#[test]
fn http_url_beside_an_https_url_uses_no_proxy() {
    let harness = Harness::start_default();
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let url = &harness.cluster.gateway_urls[0];
    let mut command = harness.create_command(&format!(
        "status --url {url},{}",
        url.replace("http:", "https:")
    ));
    command.env_clear().env("FROSTPROOF_TOKEN", &harness.token);
    command.env(
        "http_proxy",
        format!("http://{}", proxy.local_addr().unwrap()),
    );
    let mut process = command.stdout(std::process::Stdio::null()).spawn().unwrap();
    wait_until(|| proxy.accept().is_ok() || process.try_wait().unwrap().is_some());
    process.kill().unwrap();
    assert!(process.wait().unwrap().success());
}

#[test]
fn proxy_variable_applies_despite_white_space() {
    let [proxy, gateway] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [proxy_address, gateway_address] = [&proxy, &gateway].map(|listener| {
        listener.set_nonblocking(true).unwrap();
        listener.local_addr().unwrap()
    });
    let mut process = std::process::Command::new(env!("CARGO_BIN_EXE_frostproof"))
        .args(["status", "--token", "token", "--timeout-seconds", "600"])
        .env_clear()
        .env("FROSTPROOF_URL", format!("https://{gateway_address}"))
        .env("HTTPS_PROXY", format!("http://{proxy_address} \r"))
        .spawn()
        .unwrap();
    let mut is_direct = false;
    wait_until(|| {
        is_direct = gateway.accept().is_ok();
        is_direct || proxy.accept().is_ok()
    });
    process.kill().unwrap();
    process.wait().unwrap();
    assert!(!is_direct);
}

/// The look-up of the key would otherwise end after the 15 s of other look-ups.
#[test]
fn key_lookup_of_a_signing_command_outlasts_an_outage() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut first_call_at = None;
        for mut stream in listener.incoming().flatten() {
            let outage = (first_call_at.get_or_insert_with(std::time::Instant::now)).elapsed();
            let status = if outage.as_secs() < 17 { 503 } else { 404 };
            let _ = std::io::Read::read(&mut stream, &mut [0; 4096]);
            let body = format!(r#"{{"status":{status},"code":"code_{status}","detail":""}}"#);
            let response = format!("HTTP/1.1 {status} X\r\nConnection: close\r\n\r\n{body}");
            let _ = std::io::Write::write_all(&mut stream, response.as_bytes());
        }
    });
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("file"), "content").unwrap();
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_frostproof"))
        .args(["sign", "--group", "group-0", "file"])
        .envs([("FROSTPROOF_URL", &*url), ("FROSTPROOF_TOKEN", "token")])
        .current_dir(&directory)
        .output()
        .unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), "code_404");
}
