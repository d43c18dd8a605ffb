//! Damage to what a gateway needs before it can apply a command.

use std::{fs, os::unix::fs::FileExt, path::PathBuf};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::NodeRole;
use frostproof_lab::{
    directory::Topology,
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use frostproof_protocol::RequestId;
use frostproof_store::Store;
use rustix::process::Signal;
use serde_json::Value;

use super::{
    cluster::{FaultCluster, FaultOptions},
    disks::find_first_payload,
};
use crate::support::create_request;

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
        let request = create_request("group-0", &payload);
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
    for entry in fs::read_dir(directory.join("segments"))? {
        let path = entry?.path();
        if path.to_string_lossy().contains("-0000000000-") {
            fs::write(path, "damaged")?;
        }
    }
    Ok(directory)
}

/// Restarts the gateway. Returns true once it lists requests, and false if it exits and logs `expected_cause`.
async fn try_restart(cluster: &FaultCluster, index: usize, expected_cause: &str) -> Result<bool> {
    let (name, client) = (format!("gateway-{index}"), create_client_builder().build()?);
    cluster.restart_node(&name)?;
    let url = format!("{}/v1/requests", cluster.cluster.gateway_urls[index]);
    let get_result = async || {
        if cluster.poll_exit()?.is_some() {
            return Ok(Some(false));
        }
        let response = client
            .get(&url)
            .bearer_auth(&cluster.cluster.token)
            .send()
            .await;
        Ok((response.is_ok_and(|response| response.status() == 200)).then_some(true))
    };
    let is_serving = wait_until("the gateway serves or has exited", get_result).await?;
    let log = cluster.read_log(&name)?;
    ensure!(is_serving || log.contains(expected_cause), "{log}");
    Ok(is_serving)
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
#[should_panic(expected = "known issue: the gateway has exited")]
async fn known_issue_k28_gateway_exits_on_a_damaged_segment_that_its_peers_have_deleted() {
    let run_cluster = async {
        let cluster = FaultCluster::start().await;
        let ids = fill_segments(&cluster, "gateway-2").await?;
        damage_first_segment(&cluster, "gateway-2").await?;
        cluster.client.cancel_request(&ids[1]).await?;
        cluster.client.set_retention(Some(1)).await?;
        for name in ["gateway-0", "gateway-1"] {
            wait_for_deletion(&cluster, name, &ids[2]).await?;
        }
        try_restart(&cluster, 2, "a command needs a damaged index file").await
    };
    assert!(
        run_cluster.await.unwrap(),
        "known issue: the gateway has exited"
    );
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
#[should_panic(expected = "known issue: the gateway has exited")]
async fn known_issue_k18_gateway_without_peers_exits_on_a_damaged_request_that_its_log_still_has() {
    let run_cluster = async {
        let topology = Topology {
            gateways: 1,
            ..Topology::default()
        };
        let cluster = FaultCluster::start_with(FaultOptions {
            topology,
            ..FaultOptions::default()
        })
        .await;
        damage_recent_request(&cluster, "gateway-0").await?;
        try_restart(&cluster, 0, "and no peer has supplied them").await
    };
    assert!(
        run_cluster.await.unwrap(),
        "known issue: the gateway has exited"
    );
}
