use std::{cell::Cell, fs, time::Duration};

use frostproof::cluster::NodeRole;
use frostproof_check::{Checker, Outcome};
use frostproof_client::TokenScope;
use frostproof_formats::encode_signature_file;
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::{WAIT_TIMEOUT, wait_until},
};
use frostproof_protocol::Priority;
use frostproof_provision::read_manifest;
use serde_json::json;

use super::{
    create_cheaters, create_request, exhaust_group, get_repository_path, proxy::Proxy, run_command,
};
use crate::support::TestCluster;

const GROUP_COUNT: usize = 4000;

/// FROSTPROOF_SCREENSHOT_DIR names a directory for a screenshot of each view.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium, node and `npm ci` in crates/console"]
async fn stock_tool_chromium_uses_the_console_on_a_follower() {
    let mut behaviors = [create_cheaters("group-1", 4), create_cheaters("group-2", 6)].concat();
    behaviors.extend([
        json!({"node": "signer-3", "behavior": "silent", "phase": "share", "group": "group-0"}),
        json!({"node": "coordinator-1", "behavior": "equivocate", "group": "group-0"}),
    ]);
    let topology = Topology {
        groups: GROUP_COUNT,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), behaviors.into()).await;
    cluster.arm().unwrap();
    // First, while no cheater is known, so that it is likely to need several attempts.
    let mut request = create_request("group-1", "markup");
    request.idempotency_key = r#""><img src=x onerror=alert(1)>&amp;#?/../%00"#.to_owned();
    request.release = Some(format!(
        "</td><script>alert(2)</script>\u{202e}gpj.{}",
        "W".repeat(400)
    ));
    let signed = cluster.client.sign(&request, WAIT_TIMEOUT).await.unwrap();
    exhaust_group(&cluster, "group-2").await;
    let get_ban = async || cluster.client.list_equivocations().await.unwrap().pop();
    cluster
        .sign_until("group-0", "the coordinator is banned", get_ban)
        .await;

    let leader = cluster.wait_for_leader().await.unwrap();
    let download_directory = cluster.cluster.directory.join("downloads");
    let input = json!({
        "url": cluster.cluster.gateway_urls[usize::from(leader == "gateway-0")],
        "token": cluster.cluster.token,
        "groupCount": GROUP_COUNT,
        "request": {"id": signed.id, "key": request.idempotency_key, "release": request.release},
        "downloadDirectory": download_directory,
    });
    let script = get_repository_path("crates/console/tests/browser.js");
    let is_finished = Cell::new(false);
    let run_browser = async {
        let run_script = move || run_command("node", &[&script, &input.to_string()]);
        let result = tokio::task::spawn_blocking(run_script).await;
        is_finished.set(true);
        result.unwrap()
    };
    let send_load = async {
        while !is_finished.get() {
            cluster.sign_release("group-0", 10).await.unwrap();
        }
    };
    println!("{}", tokio::join!(run_browser, send_load).0.unwrap());

    for name in ["exclusion", "ban"] {
        let directory = download_directory.join(name);
        let manifest = read_manifest(&directory.join("Manifest")).unwrap();
        let report = Checker::new(&manifest).check_file(&directory.join("Bundle"));
        assert_eq!(report.verdict, Outcome::Proven, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium, haproxy, openssl, node and `npm ci` in crates/console"]
async fn stock_tool_chromium_follows_an_incident_behind_a_proxy() {
    let topology = Topology {
        groups: 30,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let client = &cluster.client;
    let paused_names = Vec::from_iter((0..6).map(|index| format!("signer-{index}")));
    let pause_members = || {
        paused_names
            .iter()
            .try_for_each(|name| cluster.pause_node(name))
    };
    let mut request = create_request("group-1", "stalled");
    request.release = Some("1.3.0 ".to_owned());
    pause_members().unwrap();
    let pipeline = client
        .issue_token("pipeline", &TokenScope::AllGroups)
        .await
        .unwrap();
    let pipeline_client = super::backups::connect(&cluster, &pipeline.token);
    pipeline_client
        .submit(&request, WAIT_TIMEOUT)
        .await
        .unwrap();
    client.revoke_token(&pipeline.id).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    paused_names
        .iter()
        .try_for_each(|name| cluster.resume_node(name))
        .unwrap();
    let signed = client.sign(&request, WAIT_TIMEOUT).await.unwrap();
    let stored = json!(client.get_request(&signed.id).await.unwrap());
    let get_unix_ms = |field: &str| stored[field].as_u64().unwrap();

    // More newer requests than a gateway scans for one page. They stay pending.
    pause_members().unwrap();
    let item =
        json!({"group": "group-0", "format": "dsse", "payload_type": "text/plain", "payload": ""});
    let http = frostproof_lab::http::create_client_builder()
        .build()
        .unwrap();
    let submit_batch = async || {
        http.post(format!("{}/v1/batches", cluster.cluster.gateway_urls[0]))
            .bearer_auth(&cluster.cluster.token)
            .body(json!({"requests": vec![&item; 1001]}).to_string())
            .send()
            .await?;
        let status = client.get_status().await?;
        Ok((status.other_fields["pending_request_count"].as_u64() > Some(10_000)).then_some(()))
    };
    wait_until("10,000 requests are pending", submit_batch)
        .await
        .unwrap();

    let proxy = Proxy::start(&cluster.cluster);
    let scope = TokenScope::Groups(vec![request.group.clone()]);
    let download_directory = cluster.cluster.directory.join("downloads");
    let input = json!({
        "url": proxy.url,
        "token": client.issue_token("viewer", &scope).await.unwrap().token,
        "adminToken": cluster.cluster.token,
        "request": stored,
        "waitMs": get_unix_ms("finished_at_unix_ms") - get_unix_ms("accepted_at_unix_ms"),
        "downloadDirectory": download_directory,
    });
    let script = get_repository_path("crates/console/tests/incident.js");
    run_command("node", &[&script, &input.to_string()]).unwrap();
    assert_eq!(
        fs::read(download_directory.join(format!("{}.dsse.json", signed.id))).unwrap(),
        encode_signature_file(&request.statement, &signed.group_key, &signed.signature)
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium, node and `npm ci` in crates/console"]
async fn stock_tool_chromium_finds_the_cause_of_a_stall() {
    let cluster = TestCluster::start(json!([])).await;
    (0..6)
        .try_for_each(|index| cluster.kill_node(&format!("signer-{index}")))
        .unwrap();
    cluster.kill_node("gateway-2").unwrap();
    let mut backfill = create_request("group-1", "backfill");
    backfill.priority = Priority::Backfill;
    for request in [backfill, create_request("group-0", "stalled")] {
        cluster.client.submit(&request, WAIT_TIMEOUT).await.unwrap();
    }
    let get_pid = |name: &str| {
        cluster
            .cluster
            .nodes
            .iter()
            .find(|node| *node.name == *name)
            .unwrap()
            .pid
    };
    let input = json!({
        "url": cluster.cluster.gateway_urls[0],
        "token": cluster.cluster.token,
        "peerPid": get_pid("gateway-1"),
        "coordinatorPids": Vec::from_iter(cluster.list_node_names(NodeRole::Coordinator).into_iter().map(get_pid)),
    });
    let script = get_repository_path("crates/console/tests/stall.js");
    run_command("node", &[&script, &input.to_string()]).unwrap();
}
