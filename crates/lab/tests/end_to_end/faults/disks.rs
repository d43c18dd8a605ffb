//! Full, blocked and failing disks.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::NodeRole;
use frostproof_gateway::{Config, write_backup};
use frostproof_lab::{
    directory::Topology, faults::preload::set_sync_delay, harness::wait_until,
    http::create_client_builder,
};
use frostproof_provision::{read_loaded_serial, read_manifest};
use rustix::process::Signal;

use super::cluster::{DiskState, FaultCluster, FaultOptions};

/// D1: a replica stops on a failed write or sync, and says why.
#[tokio::test(flavor = "multi_thread")]
async fn gateway_with_a_full_or_failing_disk_stops() {
    let cluster = FaultCluster::start().await;
    let fail_disks = async {
        for (state, cause) in [
            (DiskState::Full, "No space left"),
            (DiskState::SyncFails, "Input/output error"),
        ] {
            for gateway_index in [0, 1] {
                let name = cluster.list_gateways().await?.swap_remove(gateway_index);
                cluster.set_disk_state(&name, state)?;
                let status = cluster.wait_for_exit(&name).await?;
                ensure!(status.code() == Some(1), "{name} ended with {status}");
                ensure!(
                    cluster.read_log(&name)?.contains(cause),
                    "the log of {name} lacks {cause:?}"
                );
                cluster.expect_progress().await?;
                cluster.set_disk_state(&name, DiskState::Healthy)?;
                cluster.restart_nodes(&[name]).await?;
            }
        }
        Ok(())
    };
    cluster.run_and_check(fail_disks).await;
}

/// A node fsyncs the files that it finds at its start, since they may be an unsynced copy of a
/// backup. A restarted coordinator has no other reason to fsync, so a failing fsync shows it.
#[tokio::test(flavor = "multi_thread")]
async fn existing_files_are_synced_at_start() {
    let cluster = FaultCluster::start().await;
    let name = "coordinator-0";
    let restart_on_failing_disk = async {
        cluster.set_disk_state(name, DiskState::SyncFails)?;
        cluster.restart_node(name)?;
        cluster.wait_for_exit(name).await?;
        let log = cluster.read_log(name)?;
        ensure!(log.contains("cannot fsync"), "the log of {name} is {log}");
        cluster.set_disk_state(name, DiskState::Healthy)?;
        cluster.restart_nodes(&[name]).await
    };
    cluster.run_and_check(restart_on_failing_disk).await;
}

/// The two writes of an election then take longer than Raft's own election timeout.
#[tokio::test(flavor = "multi_thread")]
async fn leader_is_elected_while_every_disk_is_slow() {
    let cluster = FaultCluster::start().await;
    let elect_with_slow_disks = async {
        let names = cluster.list_gateways().await?;
        let set_sync_delays = |delay| {
            (names.iter())
                .try_for_each(|name| set_sync_delay(cluster.cluster.get_node(name)?, delay))
        };
        set_sync_delays(Duration::from_millis(500))?;
        cluster.kill_node(&names[0])?;
        cluster.sign_release("group-1", 1).await?;
        set_sync_delays(Duration::ZERO)?;
        cluster.restart_nodes(&names[..1]).await
    };
    cluster.run_and_check(elect_with_slow_disks).await;
}

async fn block_gateway_disk(cluster: &FaultCluster, gateway_index: usize) -> Result<()> {
    let name = cluster.list_gateways().await?.swap_remove(gateway_index);
    cluster.set_disk_state(&name, DiskState::Blocked)?;
    // More than any write buffer holds.
    cluster.sign_release("group-1", 200).await?;
    let node = cluster.cluster.get_node(&name)?;
    let is_withdrawn = async || Ok((!cluster.is_node_ready(node).await).then_some(()));
    wait_until(
        &format!("{name} reports that it is not ready"),
        is_withdrawn,
    )
    .await?;
    cluster.expect_progress().await?;
    cluster.set_disk_state(&name, DiskState::Healthy)
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_with_a_blocked_disk_is_replaced() {
    let cluster = FaultCluster::start().await;
    cluster.run_and_check(block_gateway_disk(&cluster, 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_with_a_blocked_disk_stalls_nobody() {
    let cluster = FaultCluster::start().await;
    cluster.run_and_check(block_gateway_disk(&cluster, 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn signers_with_full_or_blocked_disks_are_routed_around() {
    let cluster = FaultCluster::start().await;
    let names = &cluster.list_node_names(NodeRole::Signer)[..5];
    let fail_disks = async {
        let states = [DiskState::Full, DiskState::Blocked, DiskState::SyncFails];
        for (name, state) in names.iter().zip(states.iter().cycle()) {
            cluster.set_disk_state(name, *state)?;
        }
        // A coordinator has no disk to wait for.
        cluster.set_disk_state("coordinator-0", DiskState::Blocked)?;
        let have_stopped_signing = async || {
            let count = cluster.count_envelopes(names)?;
            cluster.expect_progress().await?;
            Ok((cluster.count_envelopes(names)? == count).then_some(()))
        };
        wait_until("the five signers decline", have_stopped_signing).await?;
        for name in names {
            cluster.set_disk_state(name, DiskState::Healthy)?;
        }
        cluster.expect_progress_without_spare_nodes().await
    };
    cluster.run_and_check(fail_disks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn signer_whose_sync_hangs_sends_no_share_and_keeps_serving() {
    assert_share_waits_for_sync(DiskState::Blocked).await;
}

/// Writes still succeed, so only the sync can hold the share back.
#[tokio::test(flavor = "multi_thread")]
async fn signer_whose_sync_fails_sends_no_share_and_keeps_serving() {
    assert_share_waits_for_sync(DiskState::SyncFails).await;
}

async fn assert_share_waits_for_sync(disk_state: DiskState) {
    let cluster = FaultCluster::start().await;
    let names = cluster.list_node_names(NodeRole::Signer);
    for name in &names[10..] {
        cluster.kill_node(name).unwrap();
    }
    cluster.sign_release("group-0", 1).await.unwrap();
    cluster.set_disk_state(names[0], disk_state).unwrap();
    let url = cluster
        .cluster
        .get_node(names[0])
        .unwrap()
        .metrics_url
        .replace("/metrics", "/readyz");
    let is_unready = async || {
        let response = create_client_builder().build()?.get(&url).send().await?;
        Ok((response.status() == 503).then_some(()))
    };
    let mut signing = std::pin::pin!(cluster.sign_release("group-0", 1));
    tokio::select! {
        result = &mut signing => panic!("signing ended with {result:?} before the sync"),
        result = wait_until("the signer reports its blocked log", is_unready) => result.unwrap(),
    }
    cluster
        .set_disk_state(names[0], DiskState::Healthy)
        .unwrap();
    signing.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_with_a_full_disk_restarts_and_serves() {
    let cluster = FaultCluster::start().await;
    let fill_disk = async {
        cluster.set_disk_state("coordinator-0", DiskState::Full)?;
        cluster.restart_nodes(&["coordinator-0"]).await?;
        cluster.kill_node("coordinator-1")?;
        cluster.expect_progress().await?;
        cluster.restart_nodes(&["coordinator-1"]).await
    };
    cluster.run_and_check(fill_disk).await;
}

/// The delivered edition has taken the last free space, so its records were not written.
#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_full_disk_restarts_with_an_unrecorded_edition() {
    let cluster = FaultCluster::start().await;
    let restart_nodes = async {
        let mut document = read_manifest(&cluster.cluster.manifest)?
            .get_document()
            .clone();
        document.serial += 1;
        for name in ["coordinator-0", "signer-0"] {
            let data_dir = &cluster.cluster.get_node(name)?.data_dir;
            let count_starts = || anyhow::Ok(cluster.read_log(name)?.matches(" started").count());
            let start_count = count_starts()?;
            cluster.set_disk_state(name, DiskState::Full)?;
            fs::write(
                data_dir.join("delivered-manifest.json"),
                serde_json::to_vec(&document)?,
            )?;
            cluster.restart_node(name)?;
            wait_until("the node has started", async || {
                Ok((count_starts()? > start_count).then_some(()))
            })
            .await?;
            cluster.set_disk_state(name, DiskState::Healthy)?;
            wait_until("the edition is recorded", async || {
                Ok((read_loaded_serial(data_dir) == Some(document.serial)).then_some(()))
            })
            .await?;
        }
        cluster.expect_progress().await
    };
    cluster.run_and_check(restart_nodes).await;
}

/// Returns the value file of a gateway, and the offset of a `_` in its first payload.
pub(super) fn find_first_payload(data_dir: &Path) -> Result<Option<(PathBuf, u64)>> {
    const PAYLOAD_KEY: &str = "_type";
    for generation in fs::read_dir(data_dir.join("state"))? {
        let path = generation?.path().join("values/0000000000");
        let content = fs::read(&path).unwrap_or_default();
        let mut windows = content.windows(PAYLOAD_KEY.len());
        if let Some(offset) = windows.position(|bytes| bytes == PAYLOAD_KEY.as_bytes()) {
            return Ok(Some((path, offset as u64)));
        }
    }
    Ok(None)
}

/// The only gateway has no peer to supply a copy. Calls find a recent request in memory, so a backup reads it.
#[tokio::test(flavor = "multi_thread")]
async fn running_gateway_exits_when_it_reads_a_damaged_value() -> Result<()> {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    let cluster = FaultCluster::start_with(FaultOptions {
        topology,
        ..FaultOptions::default()
    })
    .await;
    let name = cluster.list_node_names(NodeRole::Gateway)[0];
    let node = cluster.cluster.get_node(name)?;
    let (config, backup_path) = (
        Config::load(&node.config)?,
        cluster.cluster.directory.join("backup"),
    );
    cluster.sign_release("group-0", 1).await?;
    let find_payload = async || find_first_payload(&node.data_dir);
    let (path, offset) = wait_until("the value is stored", find_payload).await?;
    // Until its flush has ended, a backup reads the value's intact copy in the write buffer.
    // Flushes run in order, so a later value in the file shows that end.
    cluster.sign_release("group-0", 1).await?;
    let has_later_payload = async || {
        let content = fs::read(&path)?;
        let payload_count = String::from_utf8_lossy(&content)
            .matches(r#"{"_type""#)
            .count();
        Ok((payload_count >= 2).then_some(()))
    };
    wait_until("a later value is stored", has_later_payload).await?;
    let file = fs::File::options().write(true).open(&path)?;
    file.write_all_at(b"?", offset)?;
    ensure!(
        write_backup(&config, &backup_path).await.is_err(),
        "a backup has copied the damaged value"
    );
    let status = cluster.wait_for_exit(name).await?;
    let log = cluster.read_log(name)?;
    let advice = format!("cannot use the data in {}", node.data_dir.display());
    let cause = format!("{} fails its checksum", path.display());
    let (_, error) = log.split_once(&advice).unwrap_or_default();
    ensure!(
        status.code() == Some(1) && error.contains(&cause),
        "{name} ended with {status}:\n{log}"
    );

    // The gateway has deleted nothing.
    file.write_all_at(b"_", offset)?;
    cluster.restart_nodes(&[name]).await?;
    assert_eq!(write_backup(&config, &backup_path).await?.request_count, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_value_is_replaced_with_the_copy_of_a_peer() {
    let cluster = FaultCluster::start().await;
    let damage_value = async {
        let name = cluster.list_gateways().await?.swap_remove(1);
        let data_dir = &cluster.cluster.get_node(&name)?.data_dir;
        let find_payload = async || find_first_payload(data_dir);
        wait_until("the value is stored", find_payload).await?;
        // A gateway that is killed may write its last values again from the log.
        cluster.supervise(|supervisor| supervisor.send_signal(&name, Signal::TERM))?;
        cluster.wait_for_exit(&name).await?;
        let (path, offset) = find_payload().await?.context("the value is gone")?;
        (fs::File::options().write(true).open(path)?).write_all_at(b"?", offset)?;
        cluster.restart_nodes(&[&name]).await?;
        let is_repaired = async || {
            let is_logged = cluster
                .read_log(&name)?
                .contains("replaced a damaged value");
            Ok(find_payload().await?.filter(|_| is_logged))
        };
        ensure!(wait_until("the value is repaired", is_repaired).await?.1 == offset);
        Ok(())
    };
    cluster.run_and_check(damage_value).await;
}
