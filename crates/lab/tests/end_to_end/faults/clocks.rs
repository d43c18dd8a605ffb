//! Jumps of the wall clock.

use std::{fs, net::TcpListener, time::Duration};

use frostproof::cluster::NodeRole;
use frostproof_client::Client;
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    load::Workload,
};
use frostproof_protocol::{
    Hash, RequestId,
    wire::{decode_message, encode_message},
};
use frostproof_provision::{read_manifest, save_manifest};

use super::cluster::{FaultCluster, FaultOptions};
use crate::{operations::is_request_stored, support::create_request};

const HOUR_S: i64 = 3600;

/// No two clocks differ by the default deadline of a request, so every request is signed.
#[tokio::test(flavor = "multi_thread")]
async fn clock_of_each_node_jumps_by_hours() {
    let cluster = FaultCluster::start().await;
    let move_clocks = async {
        for role in [NodeRole::Signer, NodeRole::Coordinator, NodeRole::Gateway] {
            for offset_s in [11 * HOUR_S, -11 * HOUR_S] {
                for name in cluster.list_node_names(role) {
                    cluster.set_clock_offset(name, offset_s)?;
                    cluster.sign_release("group-1", 3).await?;
                }
            }
        }
        let pools_were_dropped = cluster.read_log("signer-0")?.contains("clock");
        anyhow::ensure!(pools_were_dropped, "signer-0 did not notice the jump");
        Ok(())
    };
    cluster.run_and_check(move_clocks).await;
}

/// S3: the leader sees every request as expired. It may refuse one only after a full timeout.
#[tokio::test(flavor = "multi_thread")]
async fn clock_of_the_leader_jumps_past_every_deadline() {
    let cluster = FaultCluster::start().await;
    let leader = cluster.wait_for_leader().await.unwrap();
    let workload = Workload {
        rate: 40.0,
        duration_s: 2.0,
        ..Workload::default()
    };
    for offset_s in [400 * 24 * HOUR_S, 0] {
        cluster.set_clock_offset(&leader, offset_s).unwrap();
        cluster.run_load(&workload).await.unwrap();
    }
    cluster.expect_progress().await.unwrap();
    cluster.check_each_gateway().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_follows_the_clocks_of_a_majority() {
    let cluster = FaultCluster::start().await;
    let set_day = |names: &[String], day: i64| {
        for name in names {
            cluster.set_clock_offset(name, day * 24 * HOUR_S).unwrap();
        }
    };
    let sign_request = async || {
        let request = create_request("group-0", "payload");
        cluster
            .client
            .sign(&request, WAIT_TIMEOUT)
            .await
            .unwrap()
            .id
    };
    let wait_for_deletion = async |id| {
        let is_deleted = async || Ok((!is_request_stored(&cluster.client, id).await).then_some(()));
        wait_until("the request is deleted", is_deleted)
            .await
            .unwrap();
    };
    let expired = sign_request().await;
    let gateways = cluster.list_gateways().await.unwrap();
    for name in &gateways {
        let path = &cluster.cluster.get_node(name).unwrap().config;
        let config = fs::read_to_string(path).unwrap();
        fs::write(path, format!("retention_days = 30\n{config}")).unwrap();
    }
    set_day(&gateways, 20);
    cluster.restart_nodes(&gateways).await.unwrap();
    let mut retained = vec![sign_request().await];

    let gateways = cluster.list_gateways().await.unwrap();
    let (leader, followers) = gateways.split_at(1);
    set_day(leader, -400);
    let has_compared_clocks = async || {
        let log = cluster.read_log(&leader[0])?;
        let (_, log) = log.rsplit_once("gateway started").unwrap_or_default();
        let has_warning = |name| log.contains(&format!("the clock of {name} differs"));
        Ok(followers.iter().all(has_warning).then_some(()))
    };
    wait_until("the leader has compared the clocks", has_compared_clocks)
        .await
        .unwrap();
    retained.push(sign_request().await);
    set_day(leader, 400);
    retained.push(sign_request().await);

    set_day(followers, 31);
    wait_for_deletion(&expired).await;
    for id in &retained {
        assert!(is_request_stored(&cluster.client, id).await);
    }
    set_day(followers, 51);
    for id in &retained {
        wait_for_deletion(id).await;
    }
}

/// On day 20 the gateways cannot compare their clocks, and one that is behind dates an outcome.
/// Returns the cluster on day 31, and that request.
async fn assert_unconfirmed_finish_time_expires_nothing(
    is_cancellation: bool,
) -> anyhow::Result<(FaultCluster, RequestId)> {
    let cluster = FaultCluster::start().await;
    let gateways = cluster.list_gateways().await?;
    let request = create_request("group-0", "day 0");
    let expired = cluster.client.sign(&request, WAIT_TIMEOUT).await?.id;

    let mut silent_listeners = Vec::new();
    let mut manifests = Vec::new();
    for name in &gateways {
        let config_path = &cluster.cluster.get_node(name)?.config;
        let path = config_path.with_file_name("proxied.json");
        let original = read_manifest(&path)?.get_document().clone();
        let mut document = original.clone();
        document.serial += 1;
        for entry in (document.gateways.iter_mut()).filter(|entry| &*entry.name != name.as_str()) {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            entry.address = listener.local_addr()?.to_string();
            silent_listeners.push(listener);
        }
        cluster.kill_node(name)?;
        save_manifest(&path, &document)?;
        cluster.set_clock_offset(name, 20 * 24 * HOUR_S)?;
        manifests.push((name, config_path, path, original));
    }
    cluster.restart_nodes(&gateways).await?;
    let request = create_request("group-0", "day 20");
    let names = cluster.list_gateways().await?;
    let slow_name = &names[usize::from(is_cancellation)];
    let retained = if is_cancellation {
        cluster
            .network
            .block_traffic(|sender, _| sender.starts_with("signer"));
        let id = cluster.client.submit(&request, WAIT_TIMEOUT).await?;
        cluster.set_clock_offset(slow_name, -400 * 24 * HOUR_S)?;
        cluster
            .connect_to_gateway(slow_name)?
            .cancel_request(&id)
            .await?;
        cluster.network.heal_partition();
        id
    } else {
        cluster.set_clock_offset(slow_name, -400 * 24 * HOUR_S)?;
        cluster.client.sign(&request, WAIT_TIMEOUT).await?.id
    };

    for (name, config_path, path, mut original) in manifests {
        original.serial += 2;
        cluster.kill_node(name)?;
        save_manifest(path, &original)?;
        cluster.set_clock_offset(name, 31 * 24 * HOUR_S)?;
        let config = fs::read_to_string(config_path)?;
        fs::write(config_path, format!("retention_days = 30\n{config}"))?;
    }
    cluster.restart_nodes(&gateways).await?;
    let is_deleted =
        async || Ok((!is_request_stored(&cluster.client, &expired).await).then_some(()));
    wait_until("the request of day 0 is deleted", is_deleted).await?;
    let has_warning = async || {
        let log = cluster.read_log(&cluster.wait_for_leader().await?)?;
        Ok(log.contains("retention deletes nothing").then_some(()))
    };
    wait_until("the leader logs why it deletes nothing", has_warning).await?;
    assert!(is_request_stored(&cluster.client, &retained).await);
    Ok((cluster, retained))
}

#[tokio::test(flavor = "multi_thread")]
async fn signature_that_one_clock_dated_is_not_deleted_early() -> anyhow::Result<()> {
    assert_unconfirmed_finish_time_expires_nothing(false)
        .await
        .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_that_one_clock_dated_is_not_deleted_early() -> anyhow::Result<()> {
    assert_unconfirmed_finish_time_expires_nothing(true)
        .await
        .map(drop)
}

/// To a gateway whose clocks a suspension has stopped, the links end and the other clocks jump.
/// Here it reads none of them again, since their `listen` addresses change.
#[tokio::test(flavor = "multi_thread")]
async fn cancellation_at_a_resumed_gateway_is_not_deleted_early() -> anyhow::Result<()> {
    let cluster = FaultCluster::start().await;
    let gateways = cluster.list_gateways().await?;
    let request = create_request("group-0", "day 0");
    let expired = cluster.client.sign(&request, WAIT_TIMEOUT).await?.id;
    (cluster.network).block_traffic(|sender, _| sender.starts_with("signer"));
    let request = create_request("group-0", "day 20");
    let retained = cluster.client.submit(&request, WAIT_TIMEOUT).await?;

    let mut configs = Vec::new();
    for name in &gateways {
        let path = &cluster.cluster.get_node(name)?.config;
        configs.push((name, path, fs::read_to_string(path)?));
    }
    for (name, path, config) in &configs[..2] {
        let mut config: toml::Table = config.parse()?;
        config["listen"] = "127.0.0.1:0".into();
        fs::write(path, config.to_string())?;
        cluster.kill_node(name)?;
        cluster.set_clock_offset(name, 20 * 24 * HOUR_S)?;
    }
    cluster.restart_nodes(&gateways[..2]).await?;
    let client = cluster.connect_to_gateway(&gateways[2])?;
    let cancel_request = async || Ok(client.cancel_request(&retained).await.ok());
    wait_until("the request is cancelled", cancel_request).await?;

    for (name, path, config) in configs {
        cluster.kill_node(name)?;
        cluster.set_clock_offset(name, 31 * 24 * HOUR_S)?;
        fs::write(path, format!("retention_days = 30\n{config}"))?;
    }
    cluster.restart_nodes(&gateways).await?;
    let is_deleted =
        async || Ok((!is_request_stored(&cluster.client, &expired).await).then_some(()));
    wait_until("the request of day 0 is deleted", is_deleted).await?;
    assert!(is_request_stored(&cluster.client, &retained).await);
    Ok(())
}

/// The leader receives a signature while its readings seem recent, and no other gateway runs.
#[tokio::test(flavor = "multi_thread")]
async fn signature_at_a_resumed_leader_is_not_deleted_early() -> anyhow::Result<()> {
    let cluster = FaultCluster::start().await;
    let request = create_request("group-0", "day 0");
    let expired = cluster.client.sign(&request, WAIT_TIMEOUT).await?.id;
    (cluster.network).block_traffic(|sender, _| sender.starts_with("signer"));
    let mut request = create_request("group-0", "day 20");
    // The default deadline would pass when the clocks jump.
    request.deadline_seconds = Some(100 * 86_400);
    let retained = cluster.client.submit(&request, WAIT_TIMEOUT).await?;

    let gateways = cluster.list_gateways().await?;
    for name in &gateways[1..] {
        cluster.kill_node(name)?;
        cluster.set_clock_offset(name, 20 * 24 * HOUR_S)?;
    }
    let client = cluster.connect_to_gateway(&gateways[0])?;
    let has_no_leader = async || Ok(client.get_status().await?.leader.is_none().then_some(()));
    wait_until("the leader has lost its majority", has_no_leader).await?;
    cluster.network.heal_partition();
    // Nothing shows the signature's arrival. If it is later, the assertions still hold.
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.restart_nodes(&gateways[1..]).await?;
    let signed = cluster.client.sign(&request, WAIT_TIMEOUT).await?;
    assert_eq!(signed.id, retained);

    for name in &gateways {
        cluster.kill_node(name)?;
        cluster.set_clock_offset(name, 31 * 24 * HOUR_S)?;
        let path = &cluster.cluster.get_node(name)?.config;
        let config = fs::read_to_string(path)?;
        fs::write(path, format!("retention_days = 30\n{config}"))?;
    }
    cluster.restart_nodes(&gateways).await?;
    let is_deleted =
        async || Ok((!is_request_stored(&cluster.client, &expired).await).then_some(()));
    wait_until("the request of day 0 is deleted", is_deleted).await?;
    assert!(is_request_stored(&cluster.client, &retained).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_expires_requests_by_the_period_of_a_leader_with_a_new_disk() -> anyhow::Result<()>
{
    const MAX_ATTEMPT_COUNT: usize = 5;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if let Some(is_retained) = run_expiry_at_follower().await? {
            assert!(is_retained, "the follower applied its shorter period");
            return Ok(());
        }
    }
    anyhow::bail!("an election occurred in each of {MAX_ATTEMPT_COUNT} attempts")
}

/// Waits for the deletion of a 31-day-old request, and returns whether a 2-day-old one remains.
/// Returns `None` after an election, since the follower may have deleted either as a leader.
async fn run_expiry_at_follower() -> anyhow::Result<Option<bool>> {
    const DAY_MS: u64 = 86_400_000;
    let (cluster, expired) = assert_unconfirmed_finish_time_expires_nothing(false).await?;
    let request = create_request("group-0", "day 31");
    let retained = cluster.client.sign(&request, WAIT_TIMEOUT).await?.id;
    let get_term = async |client: &Client| {
        let status = client.get_status().await.unwrap();
        status.other_fields["term"].as_u64().unwrap()
    };
    let term = get_term(&cluster.client).await;
    let name = &cluster.list_gateways().await?[1];
    cluster.kill_node(name)?;
    let node = cluster.cluster.get_node(name)?;
    let config = fs::read_to_string(&node.config)?;
    fs::write(
        &node.config,
        config.replace("retention_days = 30", "retention_days = 1"),
    )?;
    let bytes = encode_running_time(31 * DAY_MS, vec![(0, 2), (29 * DAY_MS, 3)]);
    fs::write(node.data_dir.join("log/running-time"), bytes)?;
    cluster.restart_nodes(&[name]).await?;
    let is_deleted =
        async || Ok((!is_request_stored(&cluster.client, &expired).await).then_some(()));
    wait_until("the request is deleted", is_deleted).await?;
    let is_retained = is_request_stored(&cluster.client, &retained).await;
    let follower_term = get_term(&cluster.connect_to_gateway(name)?).await;
    Ok((follower_term == term).then_some(is_retained))
}

/// Each of `marks` is a running time and the end sequence of the requests that had finished by then.
fn encode_running_time(running_ms: u64, marks: Vec<(u64, u64)>) -> Vec<u8> {
    let content = encode_message(&(1_u8, running_ms, marks));
    [&content[..], &Hash::digest(&content).0].concat()
}

/// The first request finishes `first_offset_s` from the true time, and the second at the true time.
/// Retention starts with the clocks at `last_offset_s`.
async fn assert_retention_follows_the_running_time(
    gateway_count: usize,
    first_offset_s: i64,
    last_offset_s: i64,
) {
    let mut options = FaultOptions::default();
    options.topology.gateways = gateway_count;
    let cluster = FaultCluster::start_with(options).await;
    let gateways = cluster.list_gateways().await.unwrap();
    let sign_request = async |offset_s| {
        for name in &gateways {
            cluster.set_clock_offset(name, offset_s).unwrap();
        }
        cluster.restart_nodes(&gateways).await.unwrap();
        let request = create_request("group-0", "payload");
        let signed = cluster.client.sign(&request, WAIT_TIMEOUT).await;
        signed.unwrap().id
    };
    let expired = sign_request(first_offset_s).await;
    let retained = sign_request(0).await;
    for name in &gateways {
        let node = cluster.cluster.get_node(name).unwrap();
        let has_saved_mark = async || {
            let bytes = fs::read(node.data_dir.join("log/running-time")).unwrap_or_default();
            let content = &bytes[..bytes.len().saturating_sub(32)];
            let record = decode_message::<(u8, u64, Vec<(u64, u64)>)>(content).ok();
            Ok(record.filter(|(_, running_ms, marks)| *running_ms > 0 && !marks.is_empty()))
        };
        wait_until("a mark is saved", has_saved_mark).await.unwrap();
    }
    for name in &gateways {
        cluster.kill_node(name).unwrap();
        cluster.set_clock_offset(name, last_offset_s).unwrap();
        let node = cluster.cluster.get_node(name).unwrap();
        let config = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, format!("retention_days = 1\n{config}")).unwrap();
        // The gateway has run for a day less 2 s since the first request, and not since the second.
        let running_ms = 86_398_000_u64;
        let bytes = encode_running_time(running_ms, vec![(0, 1), (running_ms, 2)]);
        fs::write(node.data_dir.join("log/running-time"), bytes).unwrap();
    }
    cluster.restart_nodes(&gateways).await.unwrap();
    let is_deleted =
        async || Ok((!is_request_stored(&cluster.client, &expired).await).then_some(()));
    wait_until("the request is deleted", is_deleted)
        .await
        .unwrap();
    assert!(is_request_stored(&cluster.client, &retained).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn single_gateway_deletes_by_its_running_time() {
    assert_retention_follows_the_running_time(1, -400 * 24 * HOUR_S, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn single_gateway_whose_clock_is_ahead_deletes_nothing_early() {
    assert_retention_follows_the_running_time(1, 0, 400 * 24 * HOUR_S).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_time_in_the_future_stalls_no_retention() {
    assert_retention_follows_the_running_time(2, 400 * 24 * HOUR_S, 0).await;
}
