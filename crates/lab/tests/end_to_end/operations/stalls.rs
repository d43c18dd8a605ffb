//! Every gateway says why a request is not signed.

use std::time::{Duration, Instant};

use anyhow::Result;
use frostproof::cluster::NodeRole;
use frostproof_client::{Client, ClientOptions};
use frostproof_gateway::skip_witnesses;
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use frostproof_node::get_unix_ms;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{dead_gateway::load_config, registry::sign_edition, rollbacks::wait_for_checkpoints};
use crate::support::{TestCluster, create_request};

/// Waits until the answer of each running gateway satisfies `is_expected`, and returns the last.
async fn wait_for_answers(
    cluster: &TestCluster,
    path: &str,
    is_expected: impl Fn(&Value) -> bool,
) -> Result<Value> {
    let http = create_client_builder().build()?;
    let mut answer = Value::Null;
    for (name, url) in cluster
        .list_node_names(NodeRole::Gateway)
        .into_iter()
        .zip(&cluster.cluster.gateway_urls)
    {
        let get_answer = async || {
            let call = http
                .get(format!("{url}{path}"))
                .bearer_auth(&cluster.cluster.token);
            let text = call.send().await?.text().await?;
            Ok(Some(serde_json::from_str(&text).unwrap_or(text.into())).filter(&is_expected))
        };
        if cluster.supervise(|supervisor| supervisor.is_running(name)) {
            answer = wait_until(&format!("{name} answers {path} as expected"), get_answer).await?;
        }
    }
    Ok(answer)
}

fn find_member<'a>(group: &'a Value, name: &str) -> &'a Value {
    let mut members = group["members"].as_array().into_iter().flatten();
    members
        .find(|member| member["name"] == name)
        .unwrap_or(&Value::Null)
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_nodes_are_named_with_times_that_outlast_the_leader() -> Result<()> {
    const PATH: &str = "/v1/groups/group-0";
    let cluster = TestCluster::start(json!([])).await;
    let is_healthy = |group: &Value| group["can_sign"] == true && group["spare_member_count"] == 5;
    wait_for_answers(&cluster, PATH, is_healthy).await?;
    let names = Vec::from_iter((0..6).map(|index| format!("signer-{index}")));
    let killed_at_unix_ms = get_unix_ms();
    names.iter().try_for_each(|name| cluster.kill_node(name))?;
    let group = wait_for_answers(&cluster, PATH, |group| group["online_member_count"] == 9).await?;
    assert_eq!(
        (&group["can_sign"], &group["spare_member_count"]),
        (&json!(false), &json!(-1))
    );
    for member in names.iter().map(|name| find_member(&group, name)) {
        assert_eq!(member["state"], "offline");
        assert!(
            (killed_at_unix_ms..=get_unix_ms())
                .contains(&member["since_unix_ms"].as_u64().unwrap())
        );
    }
    let has_line = |text: &Value| {
        text.as_str()
            .is_some_and(|text| text.contains("{spare_members=\"negative\"} 4\n"))
    };
    wait_for_answers(&cluster, "/metrics", has_line).await?;

    let leader = cluster.wait_for_leader().await?;
    cluster.kill_node(&leader)?;
    let is_reported = |status: &Value| {
        status["cluster"]["offline_gateways"]
            .as_object()
            .is_some_and(|outages| outages.keys().eq([&leader]))
    };
    let status = wait_for_answers(&cluster, "/v1/status", is_reported).await?;
    let get_start = |kind: &str, name: &str| {
        status["cluster"][kind][name]["since_unix_ms"]
            .as_u64()
            .unwrap()
    };
    assert!(get_start("offline_signers", "signer-0") < get_start("offline_gateways", &leader));

    let request = create_request("group-0", "stalled");
    let request_path = format!(
        "/v1/requests/{}",
        cluster.client.submit(&request, WAIT_TIMEOUT).await?
    );
    let names_all = |request: &Value| {
        request["pending_cause"] == "members_unavailable"
            && names
                .iter()
                .all(|name| request["pending_detail"].to_string().contains(name))
    };
    wait_for_answers(&cluster, &request_path, names_all).await?;
    let coordinators = cluster.list_node_names(NodeRole::Coordinator);
    coordinators
        .iter()
        .try_for_each(|name| cluster.kill_node(name))?;
    names
        .iter()
        .try_for_each(|name| cluster.restart_node(name))?;
    wait_for_answers(&cluster, &request_path, |request| {
        request["pending_cause"] == "no_coordinator"
    })
    .await?;
    cluster.restart_node(coordinators[0])?;
    cluster.client.sign(&request, WAIT_TIMEOUT).await?;
    wait_for_answers(&cluster, PATH, is_healthy).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn declining_and_silent_members_are_named_in_their_group_only() -> Result<()> {
    let behaviors = (0..6).map(|index| {
        let mut behavior =
            json!({"node": format!("signer-{index}"), "behavior": "decline", "group": "group-0"});
        if index >= 3 {
            (behavior["behavior"], behavior["phase"]) = ("silent".into(), "share".into());
        }
        behavior
    });
    let cluster = TestCluster::start(behaviors.collect()).await;
    cluster.arm()?;
    let is_stalled = async || {
        cluster
            .client
            .submit(&create_request("group-0", "stalled"), WAIT_TIMEOUT)
            .await?;
        let group = cluster.client.get_group(&"group-0".parse()?).await?;
        Ok((group.spare_member_count < 0).then_some(()))
    };
    wait_until("the behaviors are active", is_stalled).await?;
    let is_explained = |group: &Value| {
        let states = (0..7).map(|index| &find_member(group, &format!("signer-{index}"))["state"]);
        states.eq([["declining"; 3], ["silent"; 3]]
            .as_flattened()
            .iter()
            .chain(&["active"]))
            && group["online_member_count"] == 15
    };
    let group = wait_for_answers(&cluster, "/v1/groups/group-0", is_explained).await?;
    assert_eq!(group["can_sign"], false);
    assert_eq!(find_member(&group, "signer-0")["reason"], "rate_limited");
    wait_for_answers(&cluster, "/v1/groups/group-1", |group| {
        group["spare_member_count"] == 5
    })
    .await
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_member_is_listed_while_every_signature_needs_it() -> Result<()> {
    let cluster =
        TestCluster::start(json!([{"node": "signer-14", "behavior": "slow", "delay_ms": 1500}]))
            .await;
    (0..5).try_for_each(|index| cluster.kill_node(&format!("signer-{index}")))?;
    cluster.arm()?;
    let find_entry = async || {
        let status = json!(cluster.client.get_status().await.unwrap());
        let mut entries = status["cluster"]["slow_signers"].as_array()?.iter();
        entries
            .any(|entry| {
                entry["name"] == "signer-14" && entry["round_trip_ms"].as_u64() >= Some(1500)
            })
            .then_some(())
    };
    cluster
        .sign_until("group-0", "signer-14 is listed with its delay", find_entry)
        .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateways_report_no_outage_until_signers_could_reconnect() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    wait_for_checkpoints(&cluster, &cluster.client).await;
    let gateways = cluster.list_node_names(NodeRole::Gateway);
    gateways
        .iter()
        .try_for_each(|name| cluster.kill_node(name))?;
    (0..6).try_for_each(|index| cluster.pause_node(&format!("signer-{index}")))?;
    let restarted_at = Instant::now();
    gateways
        .iter()
        .try_for_each(|name| cluster.restart_node(name))?;
    // The cold start would wait for ten members, and only nine run.
    for name in gateways {
        let config = load_config(&cluster, name);
        let skip_wait = async || Ok(skip_witnesses(&config).await.ok());
        wait_until(&format!("{name} skips the witnesses"), skip_wait).await?;
    }
    let find_outage = async || {
        let status = cluster.client.get_status().await.ok();
        Ok(status.filter(|status| status.other_fields["unavailable_group_count"] == 4))
    };
    wait_until("the groups are unavailable", find_outage).await?;
    assert!(restarted_at.elapsed() >= Duration::from_secs(5));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateway_states_the_period_of_its_longest_wait() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let options = ClientOptions::new(
        &cluster.cluster.gateway_urls[..1],
        Some(&cluster.cluster.token),
    );
    let client = Client::new(options)?;
    let get_period_ms = async || {
        let status = client.get_status().await?;
        anyhow::Ok(status.other_fields["max_wait_period_ms"].as_u64().unwrap())
    };
    client
        .sign(&create_request("group-0", "release"), WAIT_TIMEOUT)
        .await?;
    assert_eq!(get_period_ms().await?, 300_000);
    cluster.supervise(|supervisor| supervisor.send_signal("gateway-0", Signal::TERM))?;
    wait_until("the gateway has stopped", async || {
        Ok(cluster.reap_exited_nodes().pop())
    })
    .await?;
    let restarted_at = Instant::now();
    cluster.restart_node("gateway-0")?;
    assert!(u128::from(get_period_ms().await?) <= restarted_at.elapsed().as_millis());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_that_cannot_verify_the_edition_transfers_the_leadership() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let leader = cluster.wait_for_leader().await?;
    let config_path = &cluster.cluster.get_node(&leader)?.config;
    std::fs::remove_file(config_path.with_file_name("registry.pub"))?;
    let follower_url = &cluster.cluster.gateway_urls[usize::from(leader == "gateway-0")];
    let options = ClientOptions::new([follower_url], Some(&cluster.cluster.token));
    let client = Client::new(options)?;

    // Unlike `publish_edition`, this leaves the leader's `manifest` file at serial 1.
    let edition = sign_edition(&cluster, |_| ())?;
    client.publish_manifest(&edition).await?;
    let get_successor =
        async || Ok((client.get_status().await?.leader).filter(|name| **name != *leader));
    wait_until("another gateway leads", get_successor).await?;
    let request = create_request("group-0", "serial 2");
    client.sign(&request, WAIT_TIMEOUT).await?;
    Ok(())
}
