use std::{collections::BTreeSet, fs, os::unix::process::CommandExt, process::Command, slice};

use anyhow::Result;
use frostproof::cluster::{NodeRole, ProcessGroup, reserve_ports};
use frostproof_client::Statement;
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
    stats::{Scraper, sum_metric},
};
use frostproof_signer::audit::AUDIT_DIRECTORY;
use serde_json::{Value, json};

use super::{create_cheaters, create_request, exhaust_group, get_repository_path, run_command};
use crate::support::{TestCluster, TestDirectory};

const ALERTS_PATH: &str = "deploy/prometheus/alerts.yml";
const DASHBOARD_PATH: &str = "deploy/grafana/frostproof.json";

fn read_repository_file(path: &str) -> String {
    fs::read_to_string(get_repository_path(path)).unwrap()
}

/// Signs, refuses and rejects a request. A labelled series exists only after its first event.
async fn create_events(cluster: &TestCluster) {
    cluster.arm().unwrap();
    cluster.sign_release("group-0", 5).await.unwrap();
    exhaust_group(cluster, "group-1").await;
    let mut request = create_request("group-0", "");
    request.statement = Statement::Raw {
        payload: "disallowed format".into(),
    };
    cluster
        .client
        .sign(&request, WAIT_TIMEOUT)
        .await
        .unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_exports_every_metric_of_the_alerts_dashboard_and_manual() {
    let cluster = TestCluster::start(create_cheaters("group-1", 6).into()).await;
    create_events(&cluster).await;
    let scraper = Scraper::new().unwrap();
    let scrape_cluster = async || {
        let texts = scraper.scrape_nodes(&cluster.cluster.nodes).await;
        let text = texts.into_iter().collect::<Option<String>>();
        let named_member = "frostproof_gateway_weakest_group_spare_members{group=\"group-1\"";
        Ok(text.filter(|text| {
            sum_metric(text, "frostproof_gateway_exclusions") == 3 * 6
                && text.matches(named_member).count() >= 6
        }))
    };
    let text = wait_until(
        "each gateway has six exclusions, and the leader names them",
        scrape_cluster,
    )
    .await
    .unwrap();

    let exported: BTreeSet<_> = text
        .lines()
        .filter_map(|line| line.split(['{', ' ']).next())
        .collect();
    for path in [ALERTS_PATH, DASHBOARD_PATH, "docs/operations.md"] {
        let content = read_repository_file(path);
        let words =
            content.split(|character: char| !character.is_alphanumeric() && character != '_');
        let names: BTreeSet<_> = words
            .filter(|word| word.starts_with("frostproof_"))
            .collect();
        assert!(names.len() > 10, "{path} names only {names:?}");
        let missing = Vec::from_iter(names.difference(&exported));
        assert!(missing.is_empty(), "{path} names {missing:?}");
    }
    for (label, expected) in [("negative", 1), ("0", 0), ("4", 0), ("5+", 3)] {
        let line = format!("frostproof_gateway_groups{{spare_members=\"{label}\"}} {expected}\n");
        assert_eq!(text.matches(&line).count(), 3, "{line}");
    }
    // A request that a leader change interrupts is counted by both leaders.
    assert!(sum_metric(&text, "frostproof_gateway_signing_duration_seconds_count") >= 5);
    assert!(sum_metric(&text, "frostproof_gateway_refused_requests_total") >= 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_counts_as_a_refusal() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    for name in cluster.list_node_names(NodeRole::Coordinator) {
        cluster.kill_node(name)?;
    }
    let scraper = Scraper::new()?;
    // Nobody counts a cancellation that commits during a change of leader.
    let cancel_request = async || {
        let request = create_request("group-0", "cancelled");
        let id = cluster.client.submit(&request, WAIT_TIMEOUT).await?;
        cluster.client.cancel_request(&id).await?;
        let texts = scraper.scrape_nodes(&cluster.cluster.nodes).await;
        let text = String::from_iter(texts.into_iter().flatten());
        Ok((sum_metric(&text, "frostproof_gateway_refused_requests_total") > 0).then_some(()))
    };
    wait_until("a refusal is counted", cancel_request).await
}

#[tokio::test(flavor = "multi_thread")]
async fn signer_with_a_hung_audit_log_reports_it() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let signer = cluster.cluster.get_node("signer-0")?;
    cluster.kill_node(&signer.name)?;
    // Reading a FIFO that nobody writes to blocks forever.
    for entry in signer.data_dir.join(AUDIT_DIRECTORY).read_dir()? {
        let path = entry?.path();
        if path
            .extension()
            .is_some_and(|extension| extension == "jsonl")
        {
            fs::remove_file(&path)?;
            run_command("mkfifo", &[&path])?;
        }
    }
    cluster.restart_node(&signer.name)?;
    let scraper = Scraper::new()?;
    let scrape_connected_signer = async || {
        let text = scraper
            .scrape_nodes(slice::from_ref(signer))
            .await
            .remove(0);
        Ok(text.filter(|text| sum_metric(text, "frostproof_signer_connected_coordinators") > 0))
    };
    wait_until("the signer is connected", &scrape_connected_signer).await?;
    cluster.sign_release("group-0", 5).await?;
    let text = wait_until("the signer is connected", &scrape_connected_signer).await?;
    for name in ["ready", "audit_log_available"] {
        let line = format!("\nfrostproof_signer_{name} 0\n");
        assert!(text.contains(&line), "{name} is not 0:\n{text}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus"]
async fn stock_tool_prometheus_raises_alerts_and_answers_the_dashboard() -> Result<()> {
    let cluster = TestCluster::start(create_cheaters("group-1", 6).into()).await;
    let directory = &cluster.cluster.directory;
    let targets = cluster.cluster.nodes.iter().map(|node| {
        let job = format!("frostproof-{}", node.role.as_str());
        json!({"targets": [node.get_metrics_address()], "labels": {"job": job}})
    });
    let config = json!({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [get_repository_path(ALERTS_PATH)],
        "scrape_configs": [{"job_name": "frostproof", "static_configs": Vec::from_iter(targets)}],
    });
    fs::write(directory.join("prometheus.yml"), config.to_string())?;
    let address = format!("127.0.0.1:{}", reserve_ports(1)?[0]);
    let process_group = ProcessGroup::new()?;
    let mut prometheus = Command::new("prometheus")
        .args([
            "--config.file=prometheus.yml",
            "--log.level=warn",
            "--web.listen-address",
            &address,
            "--storage.tsdb.path=prometheus",
        ])
        .current_dir(directory)
        .process_group(process_group.get_id())
        .spawn()?;
    let client = create_client_builder().build()?;
    let wait_for_series = async |expression: &str| {
        let url = format!("http://{address}/api/v1/query");
        let url = reqwest::Url::parse_with_params(&url, [("query", expression)])?;
        let get_series = async || {
            let response = client.get(url.clone()).send().await.ok();
            let Some(response) = response.filter(|response| response.status() != 503) else {
                return Ok(None);
            };
            let body: Value = serde_json::from_slice(&response.error_for_status()?.bytes().await?)?;
            Ok(body["data"]["result"].get(0).map(drop))
        };
        wait_until(&format!("{expression} has a series"), get_series).await
    };
    let wait_for_alert =
        async |name| wait_for_series(&format!("ALERTS{{alertname=\"{name}\"}}")).await;

    // The trend of the free disk space depends on the machine's other work.
    wait_for_series(r#"count(up == 1) == 20 unless on () ALERTS{alertname!="FrostproofDiskLow"}"#)
        .await?;
    wait_for_series("frostproof:gateway_exclusions:max == 0").await?;
    create_events(&cluster).await;
    let dashboard: Value = serde_json::from_str(&read_repository_file(DASHBOARD_PATH))?;
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let expression = target["expr"].as_str().unwrap();
            wait_for_series(&expression.replace("$__rate_interval", "1m")).await?;
        }
    }
    for name in [
        "FrostproofGroupCannotSign",
        "FrostproofMemberExcluded",
        "FrostproofSignerAccused",
    ] {
        wait_for_alert(name).await?;
    }
    cluster.kill_node("gateway-0")?;
    // With its disk and its restart marker, it would not wait for the dead gateway.
    cluster.wipe_node("gateway-1")?;
    cluster.restart_node("gateway-1")?;
    for name in [
        "FrostproofNodeDown",
        "FrostproofNoLeader",
        "FrostproofBootGateWaiting",
    ] {
        wait_for_alert(name).await?;
    }
    prometheus.kill()?;
    prometheus.wait()?;
    Ok(())
}

#[test]
#[ignore = "needs promtool"]
fn stock_tool_promtool_accepts_the_configuration_and_tests_the_alerts() -> Result<()> {
    let directory = get_repository_path("deploy/prometheus");
    run_command(
        "promtool",
        &[&"check", &"config", &directory.join("prometheus.yml")],
    )?;
    run_command(
        "promtool",
        &[&"test", &"rules", &directory.join("alerts-test.yml")],
    )?;
    Ok(())
}

#[test]
#[ignore = "needs systemd-analyze"]
fn stock_tool_systemd_accepts_the_unit_and_rates_it_hardened() -> Result<()> {
    let directory = TestDirectory::create();
    // `verify` requires the executable to exist.
    let unit = read_repository_file("deploy/systemd/frostproof@.service")
        .replace("/usr/local/bin/frostproof", crate::support::PROGRAM);
    let path = directory.get_path().join("frostproof@signer.service");
    fs::write(&path, unit)?;
    let drop_in = read_repository_file("deploy/systemd/frostproof@signer.service.d/program.conf")
        .replace("/usr/local/bin/frostproof-signer", crate::support::PROGRAM);
    let drop_in_directory = path.with_extension("service.d");
    fs::create_dir(&drop_in_directory)?;
    fs::write(drop_in_directory.join("program.conf"), drop_in)?;
    run_command(
        "systemd-analyze",
        &[&"verify", &"--recursive-errors=no", &path],
    )?;
    // An exposure of 2.0 on systemd's scale of 0 to 10.
    run_command(
        "systemd-analyze",
        &[&"security", &"--offline=true", &"--threshold=20", &path],
    )?;
    Ok(())
}
