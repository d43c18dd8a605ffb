use anyhow::{Result, ensure};
use frostproof::cluster::{NodeRole, Signal};
use frostproof_client::{Client, ClientOptions, Error, RequestId, TokenScope};
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    stats::{Scraper, sum_metric},
};
use serde_json::json;

use super::{create_cheaters, create_request, exhaust_group, run_command};
use crate::support::accept_rollback;
use crate::{faults::processes::assert_history_is_stored, support::TestCluster};

/// Sends SIGTERM, and requires exit status 0.
pub async fn terminate_node(cluster: &TestCluster, name: &str) -> Result<()> {
    cluster.supervise(|supervisor| supervisor.send_signal(name, Signal::TERM))?;
    let get_exit =
        async || Ok(cluster.supervise(|supervisor| supervisor.reap_exited_nodes().pop()));
    let (exited_name, status) = wait_until("the node exits", get_exit).await?;
    ensure!(
        exited_name == name && status.success(),
        "{exited_name} ended with {status}"
    );
    Ok(())
}

pub async fn restart_gracefully(cluster: &TestCluster, name: &str) -> Result<()> {
    terminate_node(cluster, name).await?;
    cluster.restart_node(name)?;
    cluster.wait_until_ready().await
}

async fn wait_for_gauge(
    cluster: &TestCluster,
    name: &str,
    metric: &str,
    expected: u64,
) -> Result<()> {
    let (scraper, nodes) = (Scraper::new()?, [cluster.cluster.get_node(name)?.clone()]);
    let has_value = async || {
        let text = scraper.scrape_nodes(&nodes).await.pop().flatten();
        Ok(text.filter(|text| text.contains(metric) && sum_metric(text, metric) == expected))
    };
    wait_until(&format!("{metric} is {expected} on {name}"), has_value)
        .await
        .map(drop)
}

pub async fn is_request_stored(client: &Client, id: &RequestId) -> bool {
    match client.get_request(id).await {
        Ok(_) => true,
        Err(Error::Rejected(problem)) if problem.status == 404 => false,
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restart_of_every_role_fails_no_request() {
    let cluster = TestCluster::start(json!([])).await;
    let restart_nodes = async {
        let leader = cluster.wait_for_leader().await?;
        let names = cluster.cluster.nodes.iter().map(|node| &node.name);
        for name in std::iter::once(&leader).chain(names) {
            restart_gracefully(&cluster, name).await?;
            cluster.sign_release("group-0", 5).await?;
        }
        Ok(())
    };
    cluster.run_under_load(restart_nodes).await;
    assert_history_is_stored(&cluster).await;
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn each_gateway_is_replaced_by_an_empty_one() {
    let cluster = TestCluster::start(json!([])).await;
    cluster.sign_release("group-0", 20).await.unwrap();
    // At the end, no disk that acknowledged the first release remains.
    let replace_gateways = async {
        for name in cluster.list_node_names(NodeRole::Gateway) {
            cluster.wipe_node(name)?;
            cluster.sign_release("group-0", 20).await?;
            cluster.restart_node(name)?;
            cluster.wait_until_ready().await?;
        }
        Ok(())
    };
    cluster.run_under_load(replace_gateways).await;
    assert_history_is_stored(&cluster).await;
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_a_follower_restores_the_cluster() {
    let mut cluster = TestCluster::start(create_cheaters("group-1", 6).into()).await;
    let (client, gateways) = (&cluster.client, cluster.list_node_names(NodeRole::Gateway));
    let token = client
        .issue_token("pipeline", &TokenScope::AllGroups)
        .await
        .unwrap();
    let request = create_request("group-0", "before the backup");
    let signed = client.sign(&request, WAIT_TIMEOUT).await.unwrap();
    let archive = cluster.cluster.directory.join("backup.tar");
    let get_data_dir = |name| &cluster.cluster.get_node(name).unwrap().data_dir;
    let leader = cluster.wait_for_leader().await.unwrap();
    let follower = *gateways.iter().find(|name| **name != leader).unwrap();
    let back_up_follower = async || {
        // A follower can lag; this read barrier puts every earlier commit on its disk.
        let index = gateways.iter().position(|name| *name == follower).unwrap();
        let urls = [&cluster.cluster.gateway_urls[index]];
        let options = ClientOptions::new(urls, Some(&cluster.cluster.token));
        Client::new(options)?.list_exclusions().await?;
        terminate_node(&cluster, follower).await?;
        run_command(
            "tar",
            &[&"-C", get_data_dir(follower), &"-cf", &archive, &"."],
        )?;
        cluster.restart_node(follower)?;
        cluster.wait_until_ready().await
    };
    cluster.run_under_load(back_up_follower()).await;
    // The load uses every group, so it cannot run once one is exhausted.
    cluster.arm().unwrap();
    exhaust_group(&cluster, "group-1").await;
    let exclusions = client.list_exclusions().await.unwrap();
    back_up_follower().await.unwrap();

    // The signers and coordinators keep running, and have seen later terms than the backup has.
    for _ in 0..2 {
        let leader = cluster.wait_for_leader().await.unwrap();
        restart_gracefully(&cluster, &leader).await.unwrap();
    }
    let later_request = create_request("group-0", "after the backup");
    let lost = client.sign(&later_request, WAIT_TIMEOUT).await.unwrap();
    for name in &gateways {
        cluster.wipe_node(name).unwrap();
    }
    run_command("tar", &[&"-C", get_data_dir(follower), &"-xf", &archive]).unwrap();
    accept_rollback(&mut cluster).await.unwrap();

    assert_history_is_stored(&cluster).await;
    let client = &cluster.client;
    let revoked_tokens = client.list_revoked_tokens().await.unwrap();
    assert!(revoked_tokens.iter().any(|revoked| revoked.id == token.id));
    for url in &cluster.cluster.gateway_urls {
        let client = Client::new(ClientOptions::new([url], Some(&cluster.cluster.token))).unwrap();
        let replayed = client.sign(&request, WAIT_TIMEOUT).await.unwrap();
        assert_eq!(replayed.signature, signed.signature);
        assert_eq!(client.list_exclusions().await.unwrap(), exclusions);
        client
            .get_evidence(&exclusions[0].evidence_id)
            .await
            .unwrap();
        assert!(!is_request_stored(&client, &lost.id).await);
    }
    client.sign(&later_request, WAIT_TIMEOUT).await.unwrap();
    cluster.sign_release("group-0", 20).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateway_waits_until_the_dead_one_is_replaced() {
    let cluster = TestCluster::start(json!([])).await;
    cluster.sign_release("group-0", 20).await.unwrap();
    // It stops first, since its restart marker would excuse a gateway that it had seen dead.
    terminate_node(&cluster, "gateway-1").await.unwrap();
    cluster.wipe_node("gateway-0").unwrap();
    cluster.restart_node("gateway-1").unwrap();
    wait_for_gauge(&cluster, "gateway-2", "frostproof_gateway_has_leader", 0)
        .await
        .unwrap();
    wait_for_gauge(
        &cluster,
        "gateway-1",
        "frostproof_gateway_boot_gate_open",
        0,
    )
    .await
    .unwrap();

    cluster.restart_node("gateway-0").unwrap();
    for name in cluster.list_node_names(NodeRole::Gateway) {
        wait_for_gauge(&cluster, name, "frostproof_gateway_boot_gate_open", 1)
            .await
            .unwrap();
        wait_for_gauge(&cluster, name, "frostproof_gateway_stored_requests", 20)
            .await
            .unwrap();
        // The followers have it from the leader's report.
        wait_for_gauge(&cluster, name, "frostproof_gateway_connected_signers", 15)
            .await
            .unwrap();
    }
    assert_history_is_stored(&cluster).await;
}
