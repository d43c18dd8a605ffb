//! Restarts while a gateway is dead.

use anyhow::{Result, ensure};
use frostproof::cluster::NodeRole;
use frostproof_gateway::{Config, declare_lost};
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::wait_until,
};
use serde_json::json;

use super::procedures::restart_gracefully;
use crate::support::TestCluster;

pub fn load_config(cluster: &TestCluster, name: &str) -> Config {
    Config::load(&cluster.cluster.get_node(name).unwrap().config).unwrap()
}

pub async fn wait_for_log_line(cluster: &TestCluster, name: &str, text: &str) -> Result<()> {
    let path = &cluster.cluster.get_node(name)?.log;
    let has_text = async || Ok(std::fs::read_to_string(path)?.contains(text).then_some(()));
    wait_until(&format!("{name} logs {text:?}"), has_text).await
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restart_with_one_of_five_gateways_dead_fails_no_call() {
    let topology = Topology {
        gateways: 5,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let restart_gateways = async {
        let dead_name = cluster.wait_for_leader().await?;
        cluster.kill_node(&dead_name)?;
        let mut names = cluster.list_node_names(NodeRole::Gateway);
        names.retain(|name| *name != dead_name);
        for name in names {
            restart_gracefully(&cluster, name).await?;
            cluster.sign_release("group-0", 5).await?;
        }
        Ok(())
    };
    cluster.run_under_load(restart_gateways).await;
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_crash_and_restart_while_two_of_five_gateways_are_away() {
    let topology = Topology {
        gateways: 5,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let restart_survivors = async {
        let leader = cluster.wait_for_leader().await?;
        let mut names = cluster.list_node_names(NodeRole::Gateway);
        names.retain(|name| *name != leader);
        cluster.pause_node(&leader)?;
        let dead_name = names.remove(0);
        cluster.kill_node(dead_name)?;
        for name in &names {
            let peers = Vec::from_iter(names.iter().filter(|peer| *peer != name).cloned());
            wait_for_log_line(&cluster, name, &format!("\"{}\"", peers.join(","))).await?;
        }
        for restarted_names in [&names[..1], &names[1..], &names[..]] {
            (restarted_names.iter()).try_for_each(|name| cluster.kill_node(name))?;
            (restarted_names.iter()).try_for_each(|name| cluster.restart_node(name))?;
            cluster.sign_release("group-0", 5).await?;
        }
        cluster.resume_node(&leader)?;
        cluster.restart_node(dead_name)?;
        cluster.wait_until_ready().await
    };
    cluster.run_under_load(restart_survivors).await;
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_leader_that_was_declared_lost_stops_and_rejoins_empty() {
    let cluster = TestCluster::start(json!([])).await;
    let lose_leader = async {
        cluster.sign_release("group-0", 5).await?;
        let lost_name = cluster.wait_for_leader().await?;
        let names = cluster.list_node_names(NodeRole::Gateway);
        let name = names.iter().find(|name| **name != lost_name).unwrap();
        cluster.pause_node(&lost_name)?;
        cluster.restart_node(name)?;
        let config = load_config(&cluster, name);
        let declare = async || {
            Ok(declare_lost(&config, vec![lost_name.clone()], false)
                .await
                .ok())
        };
        wait_until("the restarted gateway accepts the declaration", declare).await?;
        cluster.sign_release("group-0", 5).await?;

        cluster.resume_node(&lost_name)?;
        let get_exit = async || Ok(cluster.reap_exited_nodes().pop());
        ensure!(
            wait_until("it exits", get_exit)
                .await?
                .starts_with(&lost_name)
        );
        wait_for_log_line(&cluster, &lost_name, "declared this replica lost").await?;
        cluster.wipe_node(&lost_name)?;
        cluster.restart_node(&lost_name)?;
        cluster.wait_until_ready().await?;
        cluster.kill_node(name)?;
        cluster.sign_release("group-0", 5).await
    };
    cluster.run_under_load(lose_leader).await;
    cluster.check_promises().await.unwrap();
}
