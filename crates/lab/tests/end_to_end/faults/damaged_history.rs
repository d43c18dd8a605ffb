//! Damage to what a gateway needs before it can apply a command.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::NodeRole;
use frostproof_gateway::{Config, repair_segments, write_backup};
use frostproof_lab::{
    directory::Topology,
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use frostproof_protocol::RequestId;
use frostproof_replication::{SnapshotSource, StateMachine};
use frostproof_store::{Command, Request, RequestHeader, Store};
use rustix::process::Signal;
use serde_json::Value;

use super::{
    cluster::{FaultCluster, FaultOptions},
    disks::find_first_payload,
};
use crate::support::create_request;

const RESTART_MESSAGE: &str = "restarting to replace this gateway's state";

/// Stops the gateway with all finished requests in its store, so that no replay of the log writes
/// them again. Returns the store's directory.
async fn stop_gateway(cluster: &FaultCluster, name: &str, finished_count: u64) -> Result<PathBuf> {
    let directory = cluster.cluster.get_node(name)?.data_dir.join("state");
    let client = cluster.connect_to_gateway(name)?;
    loop {
        let list_requests = async || Ok(client.list_requests(&Default::default(), None).await.ok());
        wait_until(&format!("{name} has caught up"), list_requests).await?;
        cluster.supervise(|supervisor| supervisor.send_signal(name, Signal::TERM))?;
        cluster.wait_for_exit(name).await?;
        let totals = Store::open(&directory)?.get_reader().get_totals();
        if totals.signed_count + totals.refused_count >= finished_count {
            return Ok(directory);
        }
        cluster.restart_node(name)?;
    }
}

async fn damage_recent_request(cluster: &FaultCluster, name: &str) -> Result<()> {
    let data_dir = &cluster.cluster.get_node(name)?.data_dir;
    cluster.sign_release("group-0", 1).await?;
    stop_gateway(cluster, name, 1).await?;
    let (path, offset) = find_first_payload(data_dir)?.context("the value is gone")?;
    Ok((fs::File::options().write(true).open(path)?).write_all_at(b"?", offset)?)
}

/// Segment 0 is recorded at `name`, and has requests 0 and 2. Request 1 is pending, so retention stops there.
async fn fill_segments(cluster: &FaultCluster, name: &str) -> Result<Vec<RequestId>> {
    for coordinator in cluster.list_node_names(NodeRole::Coordinator) {
        cluster.kill_node(coordinator)?;
    }
    let mut ids = Vec::new();
    for index in 0..6 {
        let payload = index
            .to_string()
            .repeat(if index < 2 { 1 } else { 5 << 20 });
        let mut request = create_request("group-0", &payload);
        request.idempotency_key = index.to_string();
        ids.push(cluster.client.submit(&request, WAIT_TIMEOUT).await?);
        if index != 1 {
            cluster.client.cancel_request(&ids[index]).await?;
        }
    }
    wait_for_statement(cluster, name, &ids[5]).await?;
    Ok(ids)
}

/// Returns null once retention has deleted it.
async fn wait_for_statement(cluster: &FaultCluster, name: &str, id: &RequestId) -> Result<Value> {
    let client = cluster.connect_to_gateway(name)?;
    let read_submission = async || Ok(client.get_submission(id).await.ok().flatten());
    Ok(wait_until(&format!("{name} reads {id}"), read_submission).await?["statement"].take())
}

async fn wait_for_deletion(cluster: &FaultCluster, name: &str, id: &RequestId) -> Result<()> {
    let is_deleted =
        async || Ok((wait_for_statement(cluster, name, id).await?.is_null()).then_some(()));
    wait_until(&format!("{name} has deleted {id}"), is_deleted).await
}

/// Stops the gateway, and returns the directory of its store.
async fn damage_first_segment(cluster: &FaultCluster, name: &str) -> Result<PathBuf> {
    let directory = stop_gateway(cluster, name, 5).await?;
    overwrite_first_segment(&directory)?;
    Ok(directory)
}

fn overwrite_first_segment(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory.join("segments"))? {
        let path = entry?.path();
        if path.to_string_lossy().contains("-0000000000-") {
            fs::write(path, "damaged")?;
        }
    }
    Ok(())
}

/// Restarts the gateway, and fails if it exits before it lists requests.
async fn restart_until_serving(cluster: &FaultCluster, index: usize) -> Result<()> {
    let (name, client) = (format!("gateway-{index}"), create_client_builder().build()?);
    cluster.restart_node(&name)?;
    let url = format!("{}/v1/requests", cluster.cluster.gateway_urls[index]);
    let is_serving = async || {
        ensure!(
            cluster.poll_exit()?.is_none(),
            "{}",
            cluster.read_log(&name)?
        );
        let response = client
            .get(&url)
            .bearer_auth(&cluster.cluster.token)
            .send()
            .await;
        Ok((response.is_ok_and(|response| response.status() == 200)).then_some(()))
    };
    wait_until("the gateway serves", is_serving).await
}

async fn start_single_gateway() -> FaultCluster {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    FaultCluster::start_with(FaultOptions {
        topology,
        ..FaultOptions::default()
    })
    .await
}

async fn wait_for_log(cluster: &FaultCluster, name: &str, expected: &str) -> Result<()> {
    let is_logged = async || Ok(cluster.read_log(name)?.contains(expected).then_some(()));
    wait_until(&format!("{name} logs {expected:?}"), is_logged).await
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_with_damage_in_both_files_of_a_segment_gets_them_from_a_peer() -> Result<()> {
    let (cluster, name) = (FaultCluster::start().await, "gateway-2");
    let ids = fill_segments(&cluster, name).await?;
    let expected = wait_for_statement(&cluster, name, &ids[2]).await?;

    // The command that deletes the first request needs the index file.
    damage_first_segment(&cluster, name).await?;
    cluster.client.set_retention(Some(1)).await?;
    wait_for_deletion(&cluster, "gateway-0", &ids[0]).await?;
    cluster.restart_node(name)?;
    ensure!(wait_for_statement(&cluster, name, &ids[2]).await? == expected);

    // So does a start without the term index.
    fs::remove_dir_all(damage_first_segment(&cluster, name).await?.join("terms"))?;
    cluster.restart_node(name)?;
    ensure!(wait_for_statement(&cluster, name, &ids[2]).await? == expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_replaces_its_state_if_its_peers_have_deleted_a_damaged_segment() -> Result<()> {
    let cluster = FaultCluster::start().await;
    let ids = fill_segments(&cluster, "gateway-2").await?;
    damage_first_segment(&cluster, "gateway-2").await?;
    cluster.client.cancel_request(&ids[1]).await?;
    cluster.client.set_retention(Some(1)).await?;
    for name in ["gateway-0", "gateway-1"] {
        wait_for_deletion(&cluster, name, &ids[2]).await?;
    }
    restart_until_serving(&cluster, 2).await?;
    ensure!(cluster.read_log("gateway-2")?.contains(RESTART_MESSAGE));
    // The tombstone comes from the segment.
    wait_for_deletion(&cluster, "gateway-2", &ids[2]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn running_gateway_stays_a_voter_and_restarts_once_it_can_store_a_snapshot() -> Result<()> {
    let (cluster, name) = (FaultCluster::start().await, "gateway-2");
    let ids = fill_segments(&cluster, name).await?;
    let directory = cluster.cluster.get_node(name)?.data_dir.join("state");
    cluster.supervise(|supervisor| supervisor.send_signal(name, Signal::STOP))?;
    overwrite_first_segment(&directory)?;
    // Each download needs the next of these names for its directory.
    let paths =
        Vec::from_iter((1..50).map(|number| directory.join(format!("generation-{number}"))));
    paths.iter().try_for_each(|path| fs::write(path, ""))?;
    let client = cluster.connect_to_gateway("gateway-0")?;
    client.cancel_request(&ids[1]).await?;
    client.set_retention(Some(1)).await?;
    for peer in ["gateway-0", "gateway-1"] {
        wait_for_deletion(&cluster, peer, &ids[2]).await?;
    }
    cluster.supervise(|supervisor| supervisor.send_signal(name, Signal::CONT))?;

    let http_client = create_client_builder().build()?;
    let url = format!("{}/readyz", cluster.cluster.gateway_urls[2]);
    let is_cause_named = async || {
        let text = http_client.get(&url).send().await?.text().await?;
        Ok((text.contains("cannot replace its state yet: copying from")).then_some(()))
    };
    wait_until("the gateway names the cause", is_cause_named).await?;
    cluster.kill_node("gateway-1")?;
    (client.submit(&create_request("group-0", "later"), WAIT_TIMEOUT)).await?;
    ensure!(!cluster.read_log(name)?.contains(RESTART_MESSAGE));

    cluster.restart_node("gateway-1")?;
    paths.iter().try_for_each(fs::remove_file)?;
    wait_for_deletion(&cluster, name, &ids[2]).await?;
    assert_eq!(cluster.read_log(name)?.matches(RESTART_MESSAGE).count(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_segment_of_the_only_gateway_stops_no_command_and_is_repaired_without_apply()
-> Result<()> {
    let (cluster, name) = (start_single_gateway().await, "gateway-0");
    let config = Config::load(&cluster.cluster.get_node(name)?.config)?;
    let ids = fill_segments(&cluster, name).await?;
    let backup_path = cluster.cluster.directory.join("backup");
    write_backup(&config, &backup_path).await?;
    let directory = damage_first_segment(&cluster, name).await?;
    cluster.restart_node(name)?;
    wait_for_statement(&cluster, name, &ids[5]).await?;
    let stop_gateway = async || {
        cluster.supervise(|supervisor| supervisor.send_signal(name, Signal::TERM))?;
        ensure!(cluster.wait_for_exit(name).await?.success());
        Ok(())
    };

    let url = &cluster.cluster.gateway_urls[0];
    let response = (create_client_builder().build()?)
        .post(format!("{url}/v1/groups/group-0/requests"))
        .bearer_auth(&cluster.cluster.token)
        .header("Idempotency-Key", "0")
        .header("Content-Type", "application/json")
        .body(serde_json::to_vec(
            &create_request("group-0", "0").statement,
        )?)
        .send()
        .await?;
    let (status, body) = (response.status(), response.text().await?);
    ensure!(
        status == 503 && body.contains("segment 0"),
        "{status}: {body}"
    );
    cluster.client.set_retention(Some(1)).await?;
    // The verification runs two ticks ahead of the deletion, and repeats after a growing delay.
    let is_deletion_overdue = async || {
        let log = cluster.read_log(name)?;
        ensure!(!log.contains("applying no command"), "{log}");
        Ok((log.matches("retention cannot pass this damage").count() >= 5).then_some(()))
    };
    wait_until("the deletion is overdue", is_deletion_overdue).await?;
    let request = create_request("group-0", "later");
    cluster.client.submit(&request, WAIT_TIMEOUT).await?;

    // Without the term index, every command needs the segment.
    stop_gateway().await?;
    fs::remove_dir_all(directory.join("terms"))?;
    cluster.restart_node(name)?;
    wait_for_log(&cluster, name, "applying no command").await?;
    stop_gateway().await?;
    cluster.restart_node(name)?;
    let repair = async || Ok(repair_segments(&config, &backup_path, &[]).await.ok());
    assert_eq!(
        wait_until("the repair succeeds", repair)
            .await?
            .repaired_count,
        1
    );
    wait_for_deletion(&cluster, name, &ids[0]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_with_an_extra_request_exits_and_its_peers_go_on() -> Result<()> {
    let (cluster, name) = (FaultCluster::start().await, "gateway-2");
    cluster.sign_release("group-0", 1).await?;
    let mut store = Store::open(&stop_gateway(&cluster, name, 1).await?)?;
    let reader = store.get_reader();
    let request = Request {
        header: RequestHeader {
            id: RequestId([7; 16]),
            ..reader
                .get_request_by_sequence(0)?
                .context("no request")?
                .header
        },
        statement: reader.get_statement(0)?.context("no statement")?,
    };
    let position = store
        .get_applied_position()?
        .context("nothing is applied")?;
    store.apply_commands(vec![Command::Submit(request.into())], position)?;
    store.create_snapshot()?.persist()?;
    drop((store, reader));

    cluster.sign_release("group-0", 1).await?;
    cluster.restart_node(name)?;
    let (status, log) = (cluster.wait_for_exit(name).await?, cluster.read_log(name)?);
    ensure!(
        status.code() == Some(1) && log.contains("its state has diverged"),
        "{log}"
    );
    cluster.sign_release("group-0", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_waits_for_a_copy_names_the_damage() -> Result<()> {
    let cluster = FaultCluster::start().await;
    damage_recent_request(&cluster, "gateway-0").await?;
    for name in ["gateway-1", "gateway-2"] {
        cluster.kill_node(name)?;
    }
    cluster.restart_node("gateway-0")?;
    let (client, url) = (
        create_client_builder().build()?,
        &cluster.cluster.gateway_urls[0],
    );
    let read_readiness = async || match client.get(format!("{url}/readyz")).send().await {
        Ok(response) => Ok(response.text().await.ok()),
        Err(_) => Ok(None),
    };
    let text = wait_until("the gateway answers", read_readiness).await?;
    assert!(
        text.contains("1 values of recent requests fail their checksum"),
        "{text}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_without_peers_repairs_a_damaged_request_from_its_log() -> Result<()> {
    let cluster = start_single_gateway().await;
    damage_recent_request(&cluster, "gateway-0").await?;
    restart_until_serving(&cluster, 0).await?;
    let data_dir = &cluster.cluster.get_node("gateway-0")?.data_dir;
    ensure!(find_first_payload(data_dir)?.is_some());
    Ok(())
}
