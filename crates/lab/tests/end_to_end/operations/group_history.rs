//! A group's history from its members' lists, when the gateways' log lacks a signed statement.

use std::{collections::BTreeSet, fs, process::ExitCode};

use frostproof_check::{Checker, HistoryDirectory, HistoryReport, Outcome, RegistryState};
use frostproof_lab::harness::{WAIT_TIMEOUT, wait_until};
use frostproof_protocol::Canonical;
use frostproof_provision::read_manifest;
use serde_json::json;

use crate::support::{TestCluster, accept_rollback, create_request};

const GATEWAYS: [&str; 3] = ["gateway-0", "gateway-1", "gateway-2"];

/// Exports until `list_count` members are connected to the gateway that answers.
async fn check_history(cluster: &TestCluster, list_count: usize) -> HistoryReport {
    let directory = HistoryDirectory(cluster.cluster.directory.join("history"));
    let export_and_check = async || {
        let _ = fs::remove_dir_all(&directory.0);
        let command = format!(
            "frostproof history export --group group-0 --url {} --token {} --output-directory {}",
            cluster.cluster.gateway_urls.join(","),
            cluster.cluster.token,
            directory.0.display()
        );
        let export = move || frostproof::run_from(command.split(' '));
        if tokio::task::spawn_blocking(export).await? != ExitCode::SUCCESS {
            return Ok(None);
        }
        let manifest = read_manifest(&directory.0.join("manifest-extract.json"))?;
        let report = Checker::new(&manifest)
            .check_history(&directory, None)
            .unwrap();
        Ok((report.list_count == list_count).then_some(report))
    };
    wait_until(
        &format!("{list_count} members give a list"),
        export_and_check,
    )
    .await
    .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn eleven_lists_reveal_a_statement_that_the_log_lacks_and_five_of_them_omit() {
    let mut cluster = TestCluster::start(json!([])).await;
    let [logged, hidden] = ["logged", "hidden"].map(|payload| create_request("group-0", payload));
    for request in [&logged, &create_request("group-1", "of another group")] {
        cluster.client.sign(request, WAIT_TIMEOUT).await.unwrap();
    }
    let kill_gateways = || {
        GATEWAYS
            .iter()
            .for_each(|name| cluster.kill_node(name).unwrap())
    };
    kill_gateways();
    for name in GATEWAYS {
        cluster.back_up_disk(name).await.unwrap();
        cluster.restart_node(name).unwrap();
    }
    cluster.client.sign(&hidden, WAIT_TIMEOUT).await.unwrap();

    let report = check_history(&cluster, 15).await;
    assert_eq!(
        (report.verdict, report.statements.len()),
        (Outcome::Proven, 2),
        "{report}"
    );
    let hidden_hash = hidden.statement.compute_hash();
    let statement = (report.statements.iter()).find(|item| item.statement_hash == hidden_hash);
    let signers = BTreeSet::from_iter(
        statement
            .unwrap()
            .descriptions
            .iter()
            .flat_map(|item| &item.members),
    );
    assert!(signers.len() >= 10, "{signers:?}");

    kill_gateways();
    GATEWAYS
        .iter()
        .for_each(|name| cluster.restore_disk(name).unwrap());
    accept_rollback(&mut cluster).await.unwrap();
    for (index, name) in signers.iter().take(9).enumerate() {
        cluster.kill_node(name).unwrap();
        if index < 5 {
            cluster.wipe_node(name).unwrap();
            cluster.restart_node(name).unwrap();
        }
    }
    let report = check_history(&cluster, 11).await;
    assert_eq!(
        (
            report.verdict,
            report.is_complete,
            report.tolerated_omitter_count
        ),
        (Outcome::NotProven, true, Some(5))
    );
    let absent =
        (report.statements.iter()).filter(|item| item.registry_state == RegistryState::Absent);
    let absent =
        Vec::from_iter(absent.map(|item| (item.statement_hash, item.authorized_by.is_some())));
    assert_eq!(absent, [(hidden_hash, true)]);
}
