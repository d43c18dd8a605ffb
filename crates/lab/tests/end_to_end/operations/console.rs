use std::cell::Cell;

use frostproof_check::{Checker, Outcome};
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::WAIT_TIMEOUT,
};
use frostproof_provision::read_manifest;
use serde_json::json;

use super::{create_cheaters, create_request, exhaust_group, get_repository_path, run_command};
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
