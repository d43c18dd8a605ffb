//! Empty, old, truncated and corrupted data directories.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitStatus,
};

use anyhow::{Result, bail, ensure};
use frostproof::cluster::NodeRole;
use frostproof_lab::{directory::Topology, harness::wait_until, load::Workload};

use super::cluster::{FaultCluster, FaultOptions};

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// Cuts the content in half.
    Truncate,
    /// Inverts one byte in every 64 KiB of content, and at least one.
    Corrupt,
    /// Inverts every 64th byte of the first 8 MiB. No stored header or signed outcome is shorter.
    /// Later records stay intact: a gateway reads its pending requests when it starts.
    CorruptOldRecords,
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() {
            list_files(&path)?
        } else {
            vec![path]
        });
    }
    Ok(files)
}

/// Damages the files under `directory` whose path contains `pattern`. Their content is what
/// precedes the trailing run of one byte value, which is preallocated space.
fn damage_files(directory: &Path, pattern: &str, damage: Damage) -> Result<()> {
    let mut damaged_count = 0;
    for path in list_files(directory)? {
        if !path
            .strip_prefix(directory)?
            .to_string_lossy()
            .contains(pattern)
        {
            continue;
        }
        let mut bytes = fs::read(&path)?;
        let Some(end) = bytes.iter().rposition(|byte| Some(byte) != bytes.last()) else {
            continue;
        };
        match damage {
            Damage::Truncate => bytes.truncate(end / 2),
            Damage::CorruptOldRecords => {
                (bytes.iter_mut().take(8 << 20).step_by(64)).for_each(|byte| *byte ^= 0xff)
            }
            Damage::Corrupt => {
                let first = (end / 2).min(32 << 10);
                (first..=end)
                    .step_by(64 << 10)
                    .for_each(|index| bytes[index] ^= 0xff);
            }
        }
        fs::write(&path, bytes)?;
        damaged_count += 1;
    }
    ensure!(
        damaged_count > 0,
        "no file under {} matches {pattern:?}",
        directory.display()
    );
    Ok(())
}

/// Restarts the node. It may refuse to start if it names the data directory, which is then emptied.
async fn restart_or_replace(cluster: &FaultCluster, name: &str) -> Result<()> {
    let node = cluster.cluster.get_node(name)?;
    let log_offset = cluster.read_log(name)?.len();
    cluster.restart_node(name)?;
    let get_outcome = async || match cluster.poll_exit()? {
        None => Ok(cluster.is_node_ready(node).await.then_some(None)),
        exit => Ok(Some(exit)),
    };
    match wait_until(&format!("{name} is ready or exits"), get_outcome).await? {
        Some((exited, status)) if exited != name => bail!("{exited} ended with {status}"),
        Some((_, status)) => replace_disk(cluster, name, status, log_offset).await,
        None => Ok(()),
    }
}

async fn replace_disk(
    cluster: &FaultCluster,
    name: &str,
    status: ExitStatus,
    log_offset: usize,
) -> Result<()> {
    let data_dir = cluster.cluster.get_node(name)?.data_dir.to_string_lossy();
    let log = cluster.read_log(name)?.split_off(log_offset);
    ensure!(
        status.code() == Some(1) && log.contains(&*data_dir),
        "{name} ended with {status}:\n{log}"
    );
    cluster.wipe_node(name)?;
    cluster.restart_nodes(&[name]).await
}

/// Rotates through the gateways, so that each repaired one is later needed for the majority.
async fn damage_gateways(patterns: &[&str]) {
    let cluster = FaultCluster::start().await;
    let damage_disks = async {
        let mut names = cluster.list_gateways().await?.into_iter().cycle();
        for pattern in patterns {
            for damage in [Damage::Truncate, Damage::Corrupt] {
                let name = names.next().unwrap();
                cluster.sign_release("group-1", 50).await?;
                cluster.kill_node(&name)?;
                damage_files(&cluster.cluster.get_node(&name)?.data_dir, pattern, damage)?;
                restart_or_replace(&cluster, &name).await?;
            }
        }
        Ok(())
    };
    cluster.run_and_check(damage_disks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_log_is_truncated_or_corrupted() {
    damage_gateways(&["log/log/", "log/log/"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_store_is_truncated_or_corrupted() {
    damage_gateways(&[".jnl", "state/", ""]).await;
}

/// Recent requests are read at the start, and a peer supplies the damaged ones.
#[tokio::test(flavor = "multi_thread")]
async fn gateway_with_a_corrupted_value_segment_repairs_it_before_it_answers() {
    let cluster = FaultCluster::start().await;
    let name = cluster.list_gateways().await.unwrap().swap_remove(1);
    let data_dir = &cluster.cluster.get_node(&name).unwrap().data_dir;
    let workload = Workload {
        rate: 0.0,
        duration_s: 0.001,
        release_size: 40,
        release_interval_s: 0.001,
        min_payload_bytes: 256 << 10,
        max_payload_bytes: 256 << 10,
        timeout_s: frostproof_lab::harness::WAIT_TIMEOUT.as_secs_f64(),
        ..Workload::default()
    };
    let has_segment = async || {
        cluster.run_load(&workload).await?;
        let is_segment = |path: &PathBuf| {
            path.parent()
                .is_some_and(|parent| parent.ends_with("values"))
                && fs::metadata(path).is_ok_and(|file| file.len() > 16 << 20)
        };
        Ok(list_files(data_dir)?.iter().any(is_segment).then_some(()))
    };
    wait_until("the store has a large value segment", has_segment)
        .await
        .unwrap();
    let corrupt_segment = async {
        cluster.expect_progress().await?;
        cluster.kill_node(&name)?;
        damage_files(data_dir, "/values/", Damage::CorruptOldRecords)?;
        let log_offset = cluster.read_log(&name)?.len();
        cluster.restart_node(&name)?;
        let client = cluster.connect_to_gateway(&name)?;
        let list_requests = async || Ok(client.list_requests(&Default::default(), None).await.ok());
        wait_until("the gateway lists its requests", list_requests).await?;
        let log = cluster.read_log(&name)?.split_off(log_offset);
        ensure!(
            log.contains("stored requests are damaged") && log.contains("replaced a damaged value"),
            "{name} has listed requests without a repair"
        );
        Ok(())
    };
    cluster.run_and_check(corrupt_segment).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_gateway_restarts_with_an_empty_disk() {
    let cluster = FaultCluster::start().await;
    let wipe_gateways = async {
        for name in cluster.list_gateways().await? {
            cluster.wipe_node(&name)?;
            cluster.expect_progress().await?;
            cluster.restart_nodes(&[name]).await?;
        }
        Ok(())
    };
    cluster.run_and_check(wipe_gateways).await;
}

/// D2. The last requests are on the leader and on a minority that is then rolled back. The other
/// gateways, a majority without those requests, restart first.
async fn roll_back_minority(gateway_count: usize) {
    let topology = Topology {
        gateways: gateway_count,
        ..Topology::default()
    };
    let cluster = FaultCluster::start_with(FaultOptions {
        topology,
        ..FaultOptions::default()
    })
    .await;
    let roll_back_disks = async {
        let mut names = cluster.list_gateways().await?;
        let rolled_back = names.split_off(gateway_count.div_ceil(2));
        let lagging = names.split_off(1);
        let current = names.remove(0);
        for name in &rolled_back {
            cluster.back_up_disk(name).await?;
            cluster.restart_nodes(&[name]).await?;
        }
        lagging
            .iter()
            .try_for_each(|name| cluster.kill_node(name))?;
        cluster.expect_progress().await?;
        cluster.kill_node(&current)?;
        rolled_back
            .iter()
            .try_for_each(|name| cluster.restore_disk(name))?;

        let stale = [rolled_back, lagging].concat();
        let mut log_offsets = Vec::new();
        for name in &stale {
            log_offsets.push(cluster.read_log(name)?.len());
            cluster.restart_node(name)?;
        }
        for (name, log_offset) in stale.iter().zip(log_offsets) {
            let is_waiting = async || {
                Ok(cluster.read_log(name)?[log_offset..]
                    .contains(&current)
                    .then_some(()))
            };
            wait_until(&format!("{name} names {current} as awaited"), is_waiting).await?;
        }
        // Several election timeouts, in which the stale majority would elect a leader.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        for name in &stale {
            let is_ready = cluster.is_node_ready(cluster.cluster.get_node(name)?).await;
            ensure!(!is_ready, "{name} serves without {current}");
        }
        cluster.restart_nodes(&[current]).await
    };
    cluster.run_and_check(roll_back_disks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_three_disks_is_rolled_back_and_the_old_leader_restarts_last() {
    roll_back_minority(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_five_disks_are_rolled_back_and_the_old_leader_restarts_last() {
    roll_back_minority(5).await;
}

/// N3: no state of a signer's disk brings a nonce back.
#[tokio::test(flavor = "multi_thread")]
async fn signers_and_coordinators_restart_with_old_empty_or_damaged_disks() {
    let cluster = FaultCluster::start().await;
    let damage_disks = async {
        let signers = cluster.list_node_names(NodeRole::Signer);
        for name in [signers[0], "coordinator-0"] {
            cluster.back_up_disk(name).await?;
            cluster.restart_nodes(&[name]).await?;
            cluster.expect_progress().await?;
            cluster.restore_disk(name)?;
            cluster.restart_nodes(&[name]).await?;
            cluster.wipe_node(name)?;
            cluster.restart_nodes(&[name]).await?;
        }
        for (name, pattern, damage) in [
            (signers[1], "audit/", Damage::Truncate),
            (signers[2], "audit/", Damage::Corrupt),
            (signers[3], "", Damage::Truncate),
            ("coordinator-0", "", Damage::Corrupt),
        ] {
            cluster.kill_node(name)?;
            let node = cluster.cluster.get_node(name)?;
            frostproof_lab::check::preserve_audit_records(&cluster.cluster, node)?;
            damage_files(&node.data_dir, pattern, damage)?;
            restart_or_replace(&cluster, name).await?;
        }
        cluster.expect_progress_without_spare_nodes().await
    };
    cluster.run_and_check(damage_disks).await;
}
