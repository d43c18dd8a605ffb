//! All gateways go back to a state from before an exclusion and a ban.

use frostproof::cluster::NodeRole;
use frostproof_lab::harness::wait_until;
use frostproof_protocol::Hash;
use serde_json::json;

use super::create_cheaters;
use crate::support::{TestCluster, accept_rollback};

async fn find_exclusion_id(cluster: &TestCluster) -> Option<Hash> {
    Some(
        cluster
            .client
            .list_exclusions()
            .await
            .ok()?
            .pop()?
            .evidence_id,
    )
}

async fn find_ban_id(cluster: &TestCluster) -> Option<Hash> {
    Some(
        cluster
            .client
            .list_equivocations()
            .await
            .ok()?
            .pop()?
            .evidence_id,
    )
}

async fn assert_signers_return_evidence(is_restarted: fn(&str) -> bool) {
    let mut behaviors = create_cheaters("group-1", 1);
    behaviors.push(json!({"node": "coordinator-0", "behavior": "equivocate", "group": "group-2"}));
    let mut cluster = TestCluster::start(behaviors.into()).await;
    let gateways = cluster.list_node_names(NodeRole::Gateway);
    for name in &gateways {
        cluster.back_up_disk(name).await.unwrap();
        cluster.restart_node(name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    cluster.arm().unwrap();
    let get_exclusion_id = async || find_exclusion_id(&cluster).await;
    let get_ban_id = async || find_ban_id(&cluster).await;
    let exclusion_id = cluster
        .sign_until("group-1", "the cheater is excluded", get_exclusion_id)
        .await;
    cluster
        .sign_until("group-2", "the coordinator is banned", get_ban_id)
        .await;
    let directory = cluster
        .cluster
        .get_node("signer-0")
        .unwrap()
        .data_dir
        .join("bundles");
    for evidence_id in [exclusion_id, get_ban_id().await.unwrap()] {
        let path = directory.join(format!("{evidence_id}.json"));
        wait_until("a signer has saved the bundle", async || {
            Ok(path.exists().then_some(()))
        })
        .await
        .unwrap();
    }

    for name in &gateways {
        cluster.restore_disk(name).unwrap();
    }
    for node in cluster
        .cluster
        .nodes
        .iter()
        .filter(|node| is_restarted(&node.name))
    {
        cluster.restart_node(&node.name).unwrap();
    }
    accept_rollback(&mut cluster).await.unwrap();
    let get_ids = async || Ok((find_exclusion_id(&cluster).await).zip(find_ban_id(&cluster).await));
    let ids = wait_until("the evidence is stored again", get_ids).await;
    // The headers that running signers report again may prove the ban with another pair.
    assert_eq!(ids.unwrap().0, exclusion_id);
    cluster.sign_release("group-1", 20).await.unwrap();
    assert_eq!(cluster.client.list_exclusions().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_signers_return_lost_evidence() {
    assert_signers_return_evidence(|name| name == "signer-14" || name.starts_with("coordinator"))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_signers_return_lost_evidence_from_their_disks() {
    assert_signers_return_evidence(|name| !name.starts_with("gateway")).await;
}
