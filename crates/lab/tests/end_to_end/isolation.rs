//! One group's trouble must not stop another group (P9).

use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::{WAIT_TIMEOUT, wait_until},
    load::Workload,
    stats::{Scraper, sum_metric},
};
use frostproof_provision::read_manifest;
use futures::future::try_join_all;
use rustix::io::Errno;
use serde_json::json;

use crate::support::{TestCluster, create_request};

const LARGE_PAYLOAD_BYTES: usize = 1_000_000;

/// Returns once one large request is acknowledged for each item of `groups`.
async fn submit_large_requests(cluster: &TestCluster, groups: impl Iterator<Item = String>) {
    let submissions = groups.map(async |group| {
        let mut payload = rand::random::<u64>().to_string();
        payload.push_str(&"x".repeat(LARGE_PAYLOAD_BYTES));
        let request = create_request(&group, &payload);
        cluster.client.submit(&request, WAIT_TIMEOUT).await
    });
    try_join_all(submissions).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn large_requests_of_a_group_that_cannot_sign_stop_no_other_group() {
    let behaviors = (0..6).map(
        |index| json!({"node": format!("signer-{index}"), "behavior": "decline", "group": "group-0"}),
    );
    let cluster = TestCluster::start(behaviors.collect()).await;
    cluster.arm().unwrap();
    submit_large_requests(&cluster, (0..40).map(|_| "group-0".to_owned())).await;

    // The load outlasts several rounds of retries of the large requests.
    let workload = Workload {
        group: Some("group-1".to_owned()),
        rate: 20.0,
        duration_s: 10.0,
        timeout_s: WAIT_TIMEOUT.as_secs_f64(),
        ..Workload::default()
    };
    let report = cluster.run_load(&workload).await.unwrap();
    assert!(report.is_everything_signed(), "{report}");
    let status = cluster.client.get_status().await.unwrap();
    assert!(status.other_fields["pending_request_count"].as_u64() >= Some(40));
}

/// Without the five paused members, every set has the cheater. They read none of the 80 MB of cases
/// and bundles until all are decided. If that outlasts `TCP_USER_TIMEOUT`, the kernel ends their
/// connections. No other link may end, and none for another reason.
#[tokio::test(flavor = "multi_thread")]
async fn many_large_cases_wait_for_slow_signers_and_close_no_link() {
    const GROUP_COUNT: usize = 40;
    let topology = Topology {
        groups: GROUP_COUNT,
        gateways: 1,
        ..Topology::default()
    };
    let behaviors = json!([{"node": "signer-0", "behavior": "invalid_share"}]);
    let settings = NodeSettings::from([("gateway".into(), toml::toml! { log.level = "debug" })]);
    let cluster = TestCluster::start_with(&topology, settings, behaviors).await;
    let gateway = [cluster.cluster.get_node("gateway-0").unwrap().clone()];
    let count_links = async || {
        let scrape = async || Ok(Scraper::new()?.scrape_nodes(&gateway).await.pop().flatten());
        let metrics = wait_until("the gateway serves metrics", scrape)
            .await
            .unwrap();
        sum_metric(&metrics, "frostproof_gateway_accepted_links_total")
    };
    let link_count = count_links().await;
    assert!(link_count >= 17, "{link_count} links");
    cluster.arm().unwrap();
    let paused_names = Vec::from_iter((1..=5).map(|index| format!("signer-{index}")));
    paused_names
        .iter()
        .for_each(|name| cluster.pause_node(name).unwrap());

    let groups = (0..GROUP_COUNT).map(|index| format!("group-{index}"));
    submit_large_requests(&cluster, groups).await;
    wait_for_count(&cluster, "exclusion_count", GROUP_COUNT).await;
    paused_names
        .iter()
        .for_each(|name| cluster.resume_node(name).unwrap());
    wait_for_count(&cluster, "signed_request_count", GROUP_COUNT).await;
    let new_link_count = count_links().await - link_count;
    let log = std::fs::read_to_string(&gateway[0].log).unwrap();
    let link_ends = Vec::from_iter(log.lines().filter(|line| line.contains("link ended")));
    let timeout_message = std::io::Error::from(Errno::TIMEDOUT).to_string();
    let manifest = read_manifest(&cluster.cluster.manifest).unwrap();
    let is_paused_link = |line: &str| {
        (manifest.get_document().signers.iter()).any(|signer| {
            paused_names.contains(&signer.name.to_string())
                && line.contains(&signer.key.to_string())
        })
    };
    assert!(
        link_ends
            .iter()
            .all(|line| line.ends_with(&timeout_message) && is_paused_link(line))
            && new_link_count <= link_ends.len() as u64,
        "new_link_count is {new_link_count} after {link_ends:#?}"
    );
}

async fn wait_for_count(cluster: &TestCluster, field: &str, expected_count: usize) {
    let has_count = async || {
        let status = cluster.client.get_status().await?;
        Ok((status.other_fields[field] == expected_count).then_some(()))
    };
    (wait_until(&format!("{field} is {expected_count}"), has_count).await).unwrap();
}
