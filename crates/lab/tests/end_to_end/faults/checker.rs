//! The history checker on real runs that break a promise, and on records split over machines.

use std::{fs, process::Command};

use frostproof::cluster::NodeRole;
use frostproof_client::{SignRequest, Statement};
use frostproof_lab::{
    check::{CheckReport, Promise, check_directory, write_final_state},
    directory::RECORDS_DIRECTORY_NAME,
    harness::WAIT_TIMEOUT,
};

use super::cluster::FaultCluster;
use crate::support::{PROGRAM, accept_rollback};

/// Returns the exit code and the standard output.
fn run_check(cluster: &FaultCluster, arguments: &[&str]) -> (Option<i32>, Vec<u8>) {
    let mut command = Command::new(PROGRAM);
    command.args(["check", "--dir", "."]).args(arguments);
    let output =
        tokio::task::block_in_place(|| command.current_dir(&cluster.cluster.directory).output())
            .unwrap();
    (output.status.code(), output.stdout)
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_rollback_of_every_gateway_breaks_p2() {
    let mut cluster = FaultCluster::start().await;
    let names = cluster.list_node_names(NodeRole::Gateway);
    for name in &names {
        cluster.back_up_disk(name).await.unwrap();
    }
    cluster.restart_nodes(&names).await.unwrap();
    cluster.sign_release("group-0", 7).await.unwrap();
    for name in &names {
        cluster.restore_disk(name).unwrap();
    }
    accept_rollback(&mut cluster).await.unwrap();

    let (code, output) = run_check(&cluster, &["--json", "-"]);
    let report: CheckReport = serde_json::from_slice(&output).unwrap();
    assert_eq!(
        (code, report.list_broken_promises()),
        (Some(1), vec![Promise::P2])
    );
    assert_eq!(report.promises[&Promise::P2].violation_count, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn digests_find_a_message_that_the_clients_did_not_submit() {
    let cluster = FaultCluster::start().await;
    let directory = &cluster.cluster.directory;
    cluster.expect_progress().await.unwrap();
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: "not in the client history".into(),
    };
    let request = SignRequest::new("group-0".parse().unwrap(), statement);
    cluster.client.sign(&request, WAIT_TIMEOUT).await.unwrap();
    write_final_state(&cluster.client, directory).await.unwrap();
    for node in &cluster.cluster.nodes {
        cluster.kill_node(&node.name).unwrap();
    }
    let expected = check_directory(&cluster.cluster, &[]).unwrap();
    assert_eq!(expected.list_broken_promises(), [Promise::P8]);

    // One machine has the client history, and another the records.
    let (records, moved) = (
        directory.join(RECORDS_DIRECTORY_NAME),
        directory.join("moved"),
    );
    fs::rename(&records, &moved).unwrap();
    assert_eq!(
        run_check(&cluster, &["--write-digest", "a.digest"]).0,
        Some(0)
    );
    fs::rename(&moved, &records).unwrap();
    for name in ["history.jsonl", "final-state.json"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
    assert_eq!(
        run_check(&cluster, &["--write-digest", "b.digest"]).0,
        Some(0)
    );
    // Records that are given twice are an error, with no report.
    assert_eq!(
        run_check(&cluster, &["a.digest", "b.digest"]),
        (Some(1), Vec::new())
    );
    fs::remove_dir_all(records).unwrap();

    let (code, output) = run_check(&cluster, &["--json", "-", "a.digest", "b.digest"]);
    let report: CheckReport = serde_json::from_slice(&output).unwrap();
    assert_eq!(
        (code, report.list_broken_promises()),
        (Some(1), vec![Promise::P8])
    );
    for promise in [Promise::P1, Promise::P5, Promise::P8] {
        assert_eq!(
            report.get_checked_count(promise),
            expected.get_checked_count(promise)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_records_survive_sigkill_and_their_removal_breaks_p10() {
    let cluster = FaultCluster::start().await;
    cluster.sign_release("group-0", 1).await.unwrap();
    let names = cluster.list_node_names(NodeRole::Signer);
    for name in &names {
        cluster.kill_node(name).unwrap();
    }
    write_final_state(&cluster.client, &cluster.cluster.directory)
        .await
        .unwrap();
    let report = check_directory(&cluster.cluster, &[]).unwrap();
    let envelope_count = report.get_checked_count(Promise::P10);
    assert!(report.is_passed() && envelope_count >= 10, "{report}");

    for name in &names {
        fs::remove_dir_all(
            cluster
                .cluster
                .get_node(name)
                .unwrap()
                .data_dir
                .join("audit"),
        )
        .unwrap();
    }
    let report = check_directory(&cluster.cluster, &[]).unwrap();
    assert_eq!(report.list_broken_promises(), [Promise::P10]);
    assert_eq!(
        report.promises[&Promise::P10].violation_count,
        envelope_count
    );
}
