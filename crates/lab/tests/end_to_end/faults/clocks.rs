//! Jumps of the wall clock.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use frostproof::cluster::NodeRole;
use frostproof_client::{Client, ClientOptions, Error, TokenLimits, TokenScope};
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    stats::Scraper,
};
use serde_json::json;

use super::cluster::{FaultCluster, FaultOptions};
use crate::{operations::is_request_stored, support::create_request};

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;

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
        ensure!(pools_were_dropped, "signer-0 did not notice the jump");
        Ok(())
    };
    cluster.run_and_check(move_clocks).await;
}

async fn read_gauge(cluster: &FaultCluster, name: &str, metric: &str) -> Result<Option<f64>> {
    let nodes = [cluster.cluster.get_node(name)?.clone()];
    let text = Scraper::new()?.scrape_nodes(&nodes).await.pop().flatten();
    let parse_line = |line: &str| line.strip_prefix(metric)?.trim().parse().ok();
    Ok(text.and_then(|text| text.lines().find_map(parse_line)))
}

async fn wait_for_running_time(cluster: &FaultCluster, duration_s: f64) -> Result<()> {
    let read_time = async || {
        read_gauge(
            cluster,
            "gateway-0",
            "frostproof_gateway_running_time_seconds",
        )
        .await
    };
    let end_s = wait_until("the running time is known", read_time).await? + duration_s;
    let has_passed = async || {
        Ok(read_time()
            .await?
            .filter(|time_s| *time_s >= end_s)
            .map(drop))
    };
    wait_until("the running time has advanced", has_passed).await
}

fn set_gateway_clocks(cluster: &FaultCluster, offset_s: i64) -> Result<()> {
    (cluster.list_node_names(NodeRole::Gateway).iter())
        .try_for_each(|name| cluster.set_clock_offset(name, offset_s))
}

fn assert_refusal<T: std::fmt::Debug>(result: Result<T, Error>, expected_code: &str) {
    assert!(
        matches!(&result, Err(Error::Refused { code, .. }) if code == expected_code),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn deadline_ignores_every_wall_clock() -> Result<()> {
    let cluster = FaultCluster::start().await;
    (cluster.network).block_traffic(|sender, _| sender.starts_with("signer"));
    let retained = create_request("group-0", "a deadline of one day");
    cluster.client.submit(&retained, WAIT_TIMEOUT).await?;
    set_gateway_clocks(&cluster, 800 * DAY_S)?;
    let mut expired = create_request("group-0", "a deadline of one second");
    expired.deadline_seconds = Some(1);
    cluster.client.submit(&expired, WAIT_TIMEOUT).await?;
    // This is after the first request's `deadline_unix_ms`, and before the second's.
    set_gateway_clocks(&cluster, 400 * DAY_S)?;
    let result = cluster.client.sign(&expired, WAIT_TIMEOUT).await;
    assert_refusal(result, "deadline_exceeded");
    cluster.network.heal_partition();
    cluster.client.sign(&retained, WAIT_TIMEOUT).await?;
    Ok(())
}

/// Signs requests until retention has deleted one of them. Fails if any is deleted less than
/// `period` after its submission.
async fn sign_until_first_deletion(client: &Client, period: Duration) -> Result<()> {
    let mut submissions = Vec::new();
    let sign_and_check = async || {
        let submitted_at = Instant::now();
        let request = create_request("group-0", "load");
        submissions.push((client.sign(&request, WAIT_TIMEOUT).await?.id, submitted_at));
        Ok((!is_request_stored(client, &submissions[0].0).await).then_some(()))
    };
    wait_until("the first request is deleted", sign_and_check).await?;
    // The latest requests come first, since they would otherwise expire during the look-ups.
    for (id, submitted_at) in submissions.iter().rev() {
        ensure!(
            is_request_stored(client, id).await || submitted_at.elapsed() >= period,
            "request {id} is deleted at the age of {:?}, with a period of {period:?}",
            submitted_at.elapsed()
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_follows_the_replicated_period_and_keeps_refusals() -> Result<()> {
    let cluster = FaultCluster::start_with(FaultOptions {
        behaviors: vec![
            json!({"node": "signer-1", "group": "group-1", "behavior": "invalid_share"}),
        ],
        ..FaultOptions::default()
    })
    .await;
    let client = &cluster.client;
    cluster.arm()?;
    let find_exclusion = async || {
        cluster.sign_release("group-1", 10).await?;
        Ok(client.list_exclusions().await?.pop())
    };
    let exclusion = wait_until("the cheater is excluded", find_exclusion).await?;
    let evidence = client.get_evidence(&exclusion.evidence_id).await?;

    (cluster.network).block_traffic(|sender, _| sender.starts_with("signer"));
    let cancelled = create_request("group-0", "cancelled");
    let cancelled_id = client.submit(&cancelled, WAIT_TIMEOUT).await?;
    client.cancel_request(&cancelled_id).await?;
    cluster.network.heal_partition();
    let mut signed = create_request("group-0", "signed");
    let signed_id = client.sign(&signed, WAIT_TIMEOUT).await?.id;

    let gateways = cluster.list_gateways().await?;
    for (name, day_count) in gateways.iter().zip([1, 30, 2]) {
        let path = &cluster.cluster.get_node(name)?.config;
        let config = fs::read_to_string(path)?;
        fs::write(path, format!("retention_days = {day_count}\n{config}"))?;
    }
    set_gateway_clocks(&cluster, 400 * DAY_S)?;
    cluster.restart_nodes(&gateways).await?;
    let get_period = async || Ok(client.get_retention().await?.period_seconds);
    let period_seconds = wait_until("each gateway's setting is committed", get_period).await?;
    assert_eq!(period_seconds, 30 * DAY_S as u64);
    wait_for_running_time(&cluster, 2.0).await?;
    assert!(is_request_stored(client, &signed_id).await);
    let postdated = create_request("group-0", "finished in the future");
    let last_id = client.sign(&postdated, WAIT_TIMEOUT).await?.id;

    set_gateway_clocks(&cluster, -400 * DAY_S)?;
    let period = Duration::from_secs(4);
    let retention = client.set_retention(Some(period.as_secs())).await?;
    assert!(retention.set_by_admin);
    let send_load = || sign_until_first_deletion(client, period);
    tokio::try_join!(send_load(), send_load(), send_load(), send_load())?;
    for id in [&signed_id, &last_id] {
        assert!(!is_request_stored(client, id).await);
    }
    client.set_retention(None).await?;
    cluster.restart_nodes(&gateways).await?;
    assert_eq!(client.get_retention().await?.period_seconds, None);
    assert_eq!(client.get_evidence(&exclusion.evidence_id).await?, evidence);
    assert_eq!(client.list_exclusions().await?, [exclusion]);
    assert!(is_request_stored(client, &cancelled_id).await);
    assert_refusal(client.sign(&cancelled, WAIT_TIMEOUT).await, "cancelled");
    signed.statement = create_request("group-0", "other content").statement;
    client.sign(&signed, WAIT_TIMEOUT).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_clock_ends_a_token_at_one_gateway_and_prolongs_none() -> Result<()> {
    let cluster = FaultCluster::start().await;
    let issue_token = async |lifetime_seconds| {
        let limits = TokenLimits {
            is_read_only: false,
            expires_in_seconds: Some(lifetime_seconds),
        };
        let issued = (cluster.client).issue_limited_token("ci", &TokenScope::AllGroups, limits);
        anyhow::Ok(issued.await?.token)
    };
    let is_accepted = async |token: &str, index: usize| {
        let options = ClientOptions::new([&cluster.cluster.gateway_urls[index]], Some(token));
        match Client::new(options)?.list_exclusions().await {
            Err(Error::Rejected(problem)) if problem.status == 401 => Ok(false),
            result => result.map(|_| true),
        }
    };
    let token = issue_token(3600).await?;
    cluster.set_clock_offset("gateway-1", DAY_S)?;
    assert!(!is_accepted(&token, 1).await?);
    assert!(is_accepted(&token, 0).await?);
    let has_offset = async || {
        for name in ["gateway-0", "gateway-1"] {
            let offset_s = read_gauge(&cluster, name, "frostproof_gateway_clock_offset_seconds");
            if (offset_s.await?).is_some_and(|offset_s| offset_s.abs() > 86_000.0) {
                return Ok(Some(()));
            }
        }
        Ok(None)
    };
    wait_until("a follower reports the offset", has_offset).await?;

    set_gateway_clocks(&cluster, DAY_S)?;
    let token = issue_token(1).await?;
    set_gateway_clocks(&cluster, -DAY_S)?;
    for index in 0..3 {
        let is_rejected = async || Ok((!is_accepted(&token, index).await?).then_some(()));
        wait_until("the token has expired", is_rejected).await?;
    }
    Ok(())
}
