//! The `frostproof-lab` command line, as scripts use it.

use std::{fs, path::Path, process::Stdio};

use frostproof::cluster::Cluster;
use frostproof_lab::{
    directory::create_client,
    harness::{WAIT_TIMEOUT, wait_until},
    usage::Usage,
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::timeout,
};

use crate::support::{PROGRAM, TestDirectory};

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command
        .args(arguments.split(' '))
        .current_dir(directory)
        .kill_on_drop(true);
    command
}

/// Returns the standard output of a command that must succeed.
async fn run_command(directory: &Path, arguments: &str) -> String {
    let output = create_command(directory, arguments).output().await.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{arguments}: {stdout}{stderr}");
    stdout.into_owned()
}

async fn run_json_command(directory: &Path, arguments: &str) -> Value {
    serde_json::from_str(&run_command(directory, arguments).await).unwrap()
}

async fn start_up(directory: &Path, arguments: &str) -> Child {
    let mut child = create_command(directory, arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    let line = timeout(2 * WAIT_TIMEOUT, lines.next_line())
        .await
        .unwrap()
        .unwrap();
    assert_eq!(line.as_deref(), Some("ready"));
    child
}

fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn demo_verifies_both_bundles() {
    let directory = TestDirectory::create();
    let output = run_command(&directory.get_path(), "demo --dir .").await;
    assert_eq!(
        output.matches("1 of 1 bundles proven").count(),
        2,
        "{output}"
    );
}

#[tokio::test]
async fn behavior_waits_for_arm_and_survives_a_restart_by_the_recorded_command() {
    let directory = TestDirectory::create();
    let path = &directory.get_path();
    let behaviors = json!([{"node": "signer-0", "behavior": "invalid_share"}]);
    fs::write(path.join("b.json"), format!("\u{feff}{behaviors}\r\n")).unwrap();
    run_command(
        path,
        "init --dir c --groups 1 --signers 15 --coordinators 1 --gateways 1 --seed 5",
    )
    .await;
    let mut up = start_up(
        path,
        "up --dir c --behaviors b.json --round-trip-ms 40 --record",
    )
    .await;
    let cluster = Cluster::load(path.join("c")).unwrap();
    let client = create_client(&cluster).unwrap();

    let load = "load --dir c --rate 50 --duration-s 1 --timeout-s 180 --json -";
    let report = run_json_command(path, &format!("{load} --http1")).await;
    assert!(
        report["latency"]["p50_ms"].as_f64().unwrap() >= 40.0,
        "{report}"
    );
    let stats = run_json_command(path, "stats --dir c").await;
    assert_eq!(
        (&stats["node_count"], &stats["evidence_bytes"]),
        (&json!(17), &json!(0))
    );
    assert!(
        stats["self_checks"].as_u64().unwrap() >= 10 * report["request_count"].as_u64().unwrap()
    );

    let cheater = cluster.get_node("signer-0").unwrap();
    send_signal(cheater.pid.unwrap(), Signal::KILL);
    // The main thread can be a zombie while another thread still holds the port and the data lock.
    let process_directory = Path::new("/proc").join(cheater.pid.unwrap().to_string());
    let is_reaped = async || Ok((!process_directory.exists()).then_some(()));
    wait_until("the signer is reaped", is_reaped).await.unwrap();
    let mut command = Command::new(&cheater.command[0]);
    command
        .args(&cheater.command[1..])
        .stderr(Stdio::null())
        .kill_on_drop(true);
    let _restarted = command.spawn().unwrap();
    run_command(path, "arm --dir c").await;
    let get_exclusion = async || {
        run_command(path, load).await;
        Ok(client.list_exclusions().await?.pop())
    };
    let exclusion = wait_until("the cheater is excluded", get_exclusion)
        .await
        .unwrap();
    assert_eq!(&*exclusion.member, "signer-0");
    let stats = run_json_command(path, "stats --dir c").await;
    assert!(
        stats["share_verifications"].as_u64().unwrap() >= 6,
        "{stats}"
    );
    assert!(stats["evidence_bytes"].as_u64().unwrap() > 0, "{stats}");

    send_signal(up.id().unwrap(), Signal::TERM);
    assert!(up.wait().await.unwrap().success());
    // The cheater was reaped above, and another process may have its id by now.
    for node in cluster.nodes.iter().filter(|node| *node != cheater) {
        assert!(
            Usage::read_process(node.pid.unwrap()).is_none(),
            "{}",
            node.name
        );
    }
}

#[tokio::test]
async fn behavior_for_an_unknown_node_is_refused() {
    let directory = TestDirectory::create();
    let path = &directory.get_path();
    fs::write(
        path.join("b.json"),
        r#"[{"node": "signer-15", "behavior": "slow"}]"#,
    )
    .unwrap();
    run_command(path, "init --dir c").await;
    let output = create_command(path, "up --dir c --behaviors b.json")
        .output()
        .await
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    let expected = "error: behaviors[0]: the cluster has no node signer-15\n";
    assert_eq!(String::from_utf8_lossy(&output.stderr), expected);
}

#[tokio::test]
async fn small_wave_reports_each_target() {
    let directory = TestDirectory::create();
    let arguments = "run wave --dir . --groups 8 --signers 30 --rate 40 --duration-s 6 --json - \
        --set warm_up_s=0 --set load.release_size=10 --set load.timeout_s=180";
    let report = run_json_command(&directory.get_path(), arguments).await;
    let figures = &report["figures"];
    assert_eq!(
        figures["signed_count"].as_f64(),
        report["load"]["request_count"].as_f64()
    );
    assert_eq!(figures["release_latency.count"], 6.0);
    assert!(figures["signer.cpu_ms_per_signature"].as_f64().unwrap() > 0.0);
    assert!(
        report["targets"][0]["is_met"].is_boolean(),
        "{}",
        report["targets"]
    );
    let faults = report["faults"].as_array().unwrap();
    assert!(
        faults
            .iter()
            .any(|record| record["fault"]["node"] == "coordinator-0")
    );
    let repeated = run_json_command(&directory.get_path(), "report --dir . --json -").await;
    assert_eq!(repeated["targets"], report["targets"]);
}

/// Runs a named scenario on 15 signers, asserts that the promises hold, and returns its figures.
async fn run_small_scenario(arguments: &str) -> Value {
    let directory = TestDirectory::create();
    let arguments = format!(
        "run {arguments} --dir . --signers 15 --coordinators 2 --gateways 1 --rate 40 --json - \
        --set warm_up_s=0 --set load.timeout_s=180"
    );
    let mut report = run_json_command(&directory.get_path(), &arguments).await;
    assert_eq!(
        report["figures"]["signed_count"].as_f64(),
        report["load"]["request_count"].as_f64()
    );
    report["figures"].take()
}

#[tokio::test]
async fn equivocation_flood_scenario_leaves_one_proof_and_no_case() {
    let figures = run_small_scenario("equivocation-flood --groups 100").await;
    assert!(figures["replay_all_groups.count"].as_f64() > Some(0.0));
    for (name, expected) in [
        ("ban_count", 1.0),
        ("case_count", 0.0),
        ("exclusion_count", 0.0),
        ("evidence.bytes", 305.0),
    ] {
        assert_eq!(figures[name], expected, "{name}");
    }
}

#[tokio::test]
async fn nodes_of_one_fault_are_killed_at_one_time_and_all_return() {
    let directory = TestDirectory::create();
    let scenario = r#"
        topology = { groups = 2, signers = 15, coordinators = 2, gateways = 1 }
        warm_up_s = 0
        load = { rate = 20, duration_s = 3, timeout_s = 180 }
        faults = [
          { at_s = 0.5, node = "coordinators", action = "kill", duration_s = 0.5 },
          { at_s = 1.5, node = "signers", action = "kill", duration_s = 0.5 },
        ]
    "#;
    fs::write(directory.get_path().join("s.toml"), scenario).unwrap();
    let report = run_json_command(&directory.get_path(), "run s.toml --dir . --json -").await;
    assert_eq!(
        report["figures"]["signed_count"].as_f64(),
        report["load"]["request_count"].as_f64()
    );
    for (at_s, expected_count) in [(0.5, 2), (1.5, 15)] {
        let records = report["faults"].as_array().unwrap().iter();
        let records = records.filter(|record| record["fault"]["at_s"] == at_s);
        let times_ms = Vec::from_iter(records.map(|record| record["unix_ms"].as_u64().unwrap()));
        assert_eq!(times_ms, vec![times_ms[0]; expected_count]);
    }
}

#[tokio::test]
async fn no_wait_in_the_regions_is_below_its_floor() {
    let arguments = "region-wave --groups 2 --duration-s 3 --set behaviors=[] --set faults=[] \
        --set regions.clients=[2] --set load.release_size=0 --set load.fresh_client_fraction=0.5";
    let figures = run_small_scenario(arguments).await;
    let get_figure = |name: &str| figures[name].as_f64().unwrap();
    // The one gateway and the nearest coordinator are in region 0.
    assert_eq!(get_figure("floor.p50_ms"), 140.0 + 80.0);
    assert!(get_figure("above_floor.p50_ms") >= 0.0, "{figures}");
    // A fresh client first connects.
    assert!(get_figure("fresh_latency.p50_ms") >= 2.0 * 140.0 + 80.0);
}

#[tokio::test]
async fn backfill_beside_the_wave_is_signed_and_counted() {
    let arguments = "bulk-wave --groups 8 --duration-s 3 --set behaviors=[] --set faults=[] \
        --set load.release_size=0 --set backfill.load.bulk_window=200 \
        --set backfill.load.bulk_batch_size=100 --set backfill.load.bulk_max_group_size=30";
    let figures = run_small_scenario(arguments).await;
    assert_eq!(figures["backfill.group_count"], 8.0);
    assert_eq!(figures["backfill.unsigned_count"], 0.0);
    let get_figure = |name: &str| figures[name].as_f64().unwrap();
    assert!(get_figure("dispatch_count") >= get_figure("signed_count") + 200.0);
}

#[tokio::test]
async fn bulk_load_repeats_the_requests_that_get_429() {
    let directory = TestDirectory::create();
    // Backfill would wait for admission instead.
    let arguments = "run bulk --dir . --groups 1 --signers 15 --gateways 1 --duration-s 0.5 --json - \
        --set warm_up_s=0 --set load.bulk_window=100 --set load.priority=normal \
        --set settings.gateway.http.admission.max_pending_requests_per_group=80";
    let report = run_json_command(&directory.get_path(), arguments).await;
    assert_eq!(
        report["figures"]["signed_count"].as_f64(),
        report["load"]["request_count"].as_f64()
    );
    let history = fs::read_to_string(directory.get_path().join("history.jsonl")).unwrap();
    assert!(history.contains(r#""status":429"#));
}

#[tokio::test]
async fn hub_forger_scenario_stores_nothing() {
    let arguments = "hub-forger --groups 100 --set topology.hub_groups=100 --duration-s 15";
    let figures = run_small_scenario(arguments).await;
    assert!(figures["forged_envelope.count"].as_f64() > Some(0.0));
    assert_eq!(figures["case_count"], 0.0);
    assert_eq!(figures["evidence.bytes"], 0.0);
}

/// The run fails unless every gateway, the emptied one too, returns the prefilled requests.
#[tokio::test]
async fn emptied_gateway_recovers_the_prefilled_history() {
    let directory = TestDirectory::create();
    let arguments = "run long-history --dir . --groups 8 --signers 15 --rate 20 --duration-s 10 \
        --json - --set warm_up_s=0 --set prefill.request_count=4500 --set load.timeout_s=180";
    let report = run_json_command(&directory.get_path(), arguments).await;
    // Each fault waits for a leader first, so they may take effect in either order.
    let mut actions = [0, 1].map(|index| report["faults"][index]["fault"]["action"].as_str());
    actions.sort();
    assert_eq!(actions, [Some("kill"), Some("wipe")]);
    assert_eq!(report["figures"]["lookup.count"], 900.0);
}

/// Two loopback addresses stand for two machines, each with its own directory.
#[tokio::test]
async fn scenario_runs_on_separate_hosts() {
    let directory = TestDirectory::create();
    let path = &directory.get_path();
    fs::write(
        path.join("hosts"),
        "127.0.0.2\n127.0.0.3 signer coordinator\n",
    )
    .unwrap();
    let scenario = r#"
        topology = { groups = 2, signers = 15, coordinators = 2, gateways = 1 }
        warm_up_s = 0
        load = { rate = 30, duration_s = 2, timeout_s = 180 }
        faults = [{ name = "crash", at_s = 1, node = "coordinator-1", action = "kill" }]
    "#;
    fs::write(path.join("s.toml"), scenario).unwrap();
    // No other test binds these addresses, but another run of this test may.
    let base_port = frostproof::cluster::reserve_ports(23).unwrap()[0];
    for (name, host) in [("a", "127.0.0.2"), ("b", "127.0.0.3")] {
        let placement = format!("--hosts hosts --host {host} --base-port {base_port}");
        run_command(
            path,
            &format!("run s.toml --prepare --dir {name} {placement} --failing-host 127.0.0.3"),
        )
        .await;
    }
    let (_first, mut second) = tokio::join!(
        start_up(
            path,
            "up --dir a --host 127.0.0.2 --faults a/faults.json --record"
        ),
        start_up(
            path,
            "up --dir b --host 127.0.0.3 --faults b/faults.json --record"
        ),
    );
    let start_unix_ms = frostproof_lab::clock::get_unix_ms() + 2000;
    let attach = format!("run s.toml --dir a --attach-at {start_unix_ms} --json -");
    let arm = format!("arm --dir b --at {start_unix_ms}");
    let (report, _) = tokio::join!(run_json_command(path, &attach), run_command(path, &arm));
    assert_eq!(
        report["figures"]["signed_count"].as_f64(),
        report["load"]["request_count"].as_f64()
    );
    let mut lines = BufReader::new(second.stdout.as_mut().unwrap()).lines();
    let line = timeout(WAIT_TIMEOUT, lines.next_line())
        .await
        .unwrap()
        .unwrap()
        .unwrap();
    assert!(line.contains(r#""node":"coordinator-1""#), "{line}");

    let conditions: Value =
        serde_json::from_slice(&fs::read(path.join("a/conditions.json")).unwrap()).unwrap();
    let crashed_nodes = conditions["content"]["crashed_nodes"].as_array().unwrap();
    assert!(crashed_nodes.contains(&json!("signer-1")), "{conditions}");
    assert!(!crashed_nodes.contains(&json!("signer-0")), "{conditions}");
    run_command(path, "check --dir b --write-digest b.digest").await;
    // The copy of a record file must not count as a second set of that node's records.
    fs::create_dir_all(path.join("a/records/injections")).unwrap();
    fs::write(path.join("a/records/injections/signer-1.jsonl"), "").unwrap();
    let report = run_json_command(path, "report --dir a b.digest --json -").await;
    assert!(report["check"].is_object(), "{report}");
}

#[tokio::test]
async fn restarted_machine_does_not_repeat_past_faults() {
    let directory = TestDirectory::create();
    let path = &directory.get_path();
    let faults = json!([{"at_s": 1, "node": "coordinator-0", "action": "kill"}]);
    fs::write(path.join("f.json"), faults.to_string()).unwrap();
    run_command(path, "init --dir c --coordinators 1 --gateways 1 --seed 6").await;
    run_command(path, "arm --dir c --at 0").await;
    let _up = start_up(path, "up --dir c --faults f.json").await;
    run_command(
        path,
        "load --dir c --rate 50 --duration-s 1 --timeout-s 180",
    )
    .await;
}
