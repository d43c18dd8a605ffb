//! SIGKILL at each protocol step, and a start without clean-up.

use std::{fs, os::unix::process::ExitStatusExt};

use anyhow::{Result, ensure};
use frostproof::cluster::{NodeRole, Signal};
use frostproof_lab::{check::Promise, directory::Topology, harness::wait_until};
use serde_json::json;

use super::cluster::{DiskState, FaultCluster, FaultOptions};

/// `signer-I` cheats in `group-I`, for I from 1 to `cheater_count`.
async fn start_with_cheaters(cheater_count: usize) -> FaultCluster {
    let create_entry = |index| json!({"node": format!("signer-{index}"), "group": format!("group-{index}"), "behavior": "invalid_share"});
    let cluster = FaultCluster::start_with(FaultOptions {
        topology: Topology {
            groups: cheater_count + 1,
            ..Topology::default()
        },
        behaviors: (1..=cheater_count).map(create_entry).collect(),
        ..FaultOptions::default()
    })
    .await;
    cluster.arm().unwrap();
    cluster
}

fn arm_step(cluster: &FaultCluster, step: &str) -> Result<()> {
    Ok(fs::write(cluster.cluster.directory.join(step), "")?)
}

/// Signs in `group` until a node has crashed, expects progress without it, and restarts it.
async fn recover_from_crash(cluster: &FaultCluster, step: &str, group: &str) -> Result<()> {
    let sign_and_poll = async || {
        cluster.sign_release(group, 5).await?;
        cluster.poll_exit()
    };
    let (name, status) = wait_until(&format!("a node reaches {step}"), sign_and_poll).await?;
    ensure!(
        status.signal() == Some(Signal::KILL.as_raw()),
        "{name} ended with {status}"
    );
    cluster.sign_release(group, 5).await?;
    cluster.restart_nodes(&[name]).await
}

async fn crash_at_steps(
    role: NodeRole,
    connection_step: &str,
    signing_steps: &[&str],
    blame_steps: &[&str],
) {
    let cluster = start_with_cheaters(blame_steps.len()).await;
    let qualify_step = |step: &str| format!("{}.{step}", role.as_str());
    let crash_nodes = async {
        let step = qualify_step(connection_step);
        let dialer = match role {
            NodeRole::Gateway => "coordinator-0",
            _ => "signer-14",
        };
        // Otherwise its old process could take the step, and the restart would hide that exit.
        cluster.kill_node(dialer)?;
        arm_step(&cluster, &step)?;
        cluster.restart_node(dialer)?;
        recover_from_crash(&cluster, &step, "group-0").await?;
        for step in signing_steps.iter().copied().map(qualify_step) {
            arm_step(&cluster, &step)?;
            recover_from_crash(&cluster, &step, "group-0").await?;
        }
        for (index, step) in (1..).zip(blame_steps.iter().copied().map(qualify_step)) {
            let group = format!("group-{index}");
            arm_step(&cluster, &step)?;
            recover_from_crash(&cluster, &step, &group).await?;
            // A coordinator may have taken the only proof with it, and then the member cheats again.
            let is_excluded = async || {
                if step == "coordinator.send_transcript" {
                    cluster.sign_release(&group, 5).await?;
                }
                Ok((cluster.client.list_exclusions().await?.len() == index).then_some(()))
            };
            wait_until(
                &format!("the cheater is excluded after {step}"),
                is_excluded,
            )
            .await?;
        }
        Ok(())
    };
    let report = cluster.run_and_check(crash_nodes).await;
    assert_eq!(
        report.get_checked_count(Promise::P3),
        blame_steps.len() as u64
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn signer_crashes_at_each_step() {
    let signing_steps = ["receive_package", "send_share", "send_headers"];
    let blame_steps = ["receive_case", "send_accusation", "receive_evidence"];
    crash_at_steps(
        NodeRole::Signer,
        "send_commitments",
        &signing_steps,
        &blame_steps,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_crashes_at_each_step() {
    let signing_steps = [
        "receive_dispatch",
        "send_package",
        "receive_share",
        "send_signature",
    ];
    let blame_steps = ["send_transcript", "receive_case"];
    crash_at_steps(
        NodeRole::Coordinator,
        "receive_commitments",
        &signing_steps,
        &blame_steps,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_crashes_at_each_step() {
    let signing_steps = ["send_dispatch", "propose_result"];
    let blame_steps = [
        "propose_case",
        "send_case",
        "propose_exclusion",
        "send_evidence",
    ];
    crash_at_steps(
        NodeRole::Gateway,
        "announce_term",
        &signing_steps,
        &blame_steps,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_crashes_before_it_proposes_a_ban() {
    let cluster = FaultCluster::start_with(FaultOptions {
        behaviors: vec![json!({"node": "coordinator-1", "behavior": "equivocate"})],
        ..FaultOptions::default()
    })
    .await;
    let crash_leader = async {
        arm_step(&cluster, "gateway.propose_ban")?;
        cluster.arm()?;
        recover_from_crash(&cluster, "gateway.propose_ban", "group-1").await
    };
    cluster.run_and_check(crash_leader).await;
    assert_eq!(cluster.client.list_equivocations().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_role_crashes_between_write_and_sync() {
    let cluster = FaultCluster::start().await;
    let crash_nodes = async {
        for name in cluster
            .list_gateways()
            .await?
            .into_iter()
            .chain(["signer-0".to_owned()])
        {
            cluster.set_disk_state(&name, DiskState::CrashAtSync)?;
            cluster.wait_for_exit(&name).await?;
            cluster.set_disk_state(&name, DiskState::Healthy)?;
            cluster.expect_progress().await?;
            cluster.restart_nodes(&[name]).await?;
        }
        Ok(())
    };
    cluster.run_and_check(crash_nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_nodes_of_each_role_are_killed_at_once() {
    let cluster = FaultCluster::start().await;
    let kill_roles = async {
        for role in [
            NodeRole::Gateway,
            NodeRole::Coordinator,
            NodeRole::Signer,
            NodeRole::Gateway,
        ] {
            let names = cluster.list_node_names(role);
            let kill_nodes = async {
                // Stopping is quicker than killing and reaping, so no node outlives the others.
                names.iter().try_for_each(|name| cluster.pause_node(name))?;
                names.iter().try_for_each(|name| cluster.kill_node(name))?;
                cluster.restart_nodes(&names).await
            };
            // The first signature of a release shows that the rest is in flight.
            let count = cluster.count_envelopes(&["signer-0", "signer-1"])?;
            let has_started = async || {
                Ok((cluster.count_envelopes(&["signer-0", "signer-1"])? > count + 5).then_some(()))
            };
            let kill_during_release = async {
                wait_until("the release is being signed", has_started).await?;
                kill_nodes.await
            };
            tokio::try_join!(cluster.sign_release("group-1", 300), kill_during_release)?;
        }
        Ok(())
    };
    cluster.run_and_check(kill_roles).await;
}
