//! Pauses, partitions, half-open connections and long round trips.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use frostproof::cluster::NodeRole;
use frostproof_lab::harness::{WAIT_TIMEOUT, wait_until};
use serde_json::json;

use super::{
    cluster::{FaultCluster, FaultOptions},
    network::End,
};
use crate::support::create_request;

/// Which traffic of the isolated nodes is held: what they send, and what they receive.
const DIRECTIONS: [(bool, bool); 3] = [(true, true), (true, false), (false, true)];

fn is_gateway(name: &str) -> bool {
    name.starts_with("gateway-")
}

/// Isolates `names` from the other nodes that `is_peer` accepts, and expects progress meanwhile.
async fn isolate_nodes(
    cluster: &FaultCluster,
    names: Vec<String>,
    is_peer: fn(&str) -> bool,
    (is_send_blocked, is_receive_blocked): (bool, bool),
) -> Result<()> {
    cluster.network.block_traffic(move |sender, receiver| {
        let is_isolated = |name: &str| names.iter().any(|isolated| isolated == name);
        (is_send_blocked && is_isolated(sender) && is_peer(receiver))
            || (is_receive_blocked && is_isolated(receiver) && is_peer(sender))
    });
    // Each release starts at another gateway, unless one has failed.
    for _ in 0..3 {
        cluster.expect_progress().await?;
    }
    cluster.network.heal_partition();
    cluster.wait_until_ready().await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_gateway_and_coordinator_is_paused() {
    let cluster = FaultCluster::start().await;
    let pause_nodes = async {
        let coordinators = ["coordinator-0", "coordinator-1"].map(str::to_owned);
        for name in cluster
            .list_gateways()
            .await?
            .into_iter()
            .chain(coordinators)
        {
            cluster.pause_node(&name)?;
            cluster.expect_progress().await?;
            cluster.resume_node(&name)?;
            cluster.wait_until_ready().await?;
        }
        Ok(())
    };
    cluster.run_and_check(pause_nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_is_cut_off_from_the_other_gateways() {
    let cluster = FaultCluster::start().await;
    let partition_leader = async {
        for direction in DIRECTIONS {
            let leader = cluster.wait_for_leader().await?;
            isolate_nodes(&cluster, vec![leader], is_gateway, direction).await?;
        }
        Ok(())
    };
    cluster.run_and_check(partition_leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_is_cut_off() {
    let cluster = FaultCluster::start().await;
    let partition_follower = async {
        for direction in DIRECTIONS {
            let follower = cluster.list_gateways().await?.split_off(2);
            isolate_nodes(&cluster, follower, |_| true, direction).await?;
        }
        Ok(())
    };
    cluster.run_and_check(partition_follower).await;
}

/// Raft sees nothing wrong, and the other gateways reach every node.
#[tokio::test(flavor = "multi_thread")]
async fn leader_is_cut_off_from_the_coordinators() {
    let cluster = FaultCluster::start().await;
    let partition_leader = async {
        for direction in DIRECTIONS {
            let leader = cluster.wait_for_leader().await?;
            isolate_nodes(&cluster, vec![leader], |peer| !is_gateway(peer), direction).await?;
        }
        Ok(())
    };
    cluster.run_and_check(partition_leader).await;
}

/// The leader still hears one coordinator, which cannot sign.
#[tokio::test(flavor = "multi_thread")]
async fn leader_and_one_coordinator_are_cut_off_from_the_signers() {
    let cluster = FaultCluster::start().await;
    let partition_pair = async {
        let leader = cluster.wait_for_leader().await?;
        cluster.network.block_traffic(move |sender, receiver| {
            let is_inside = |name: &str| name == leader || name == "coordinator-0";
            let is_outside = |name: &str| !is_inside(name) && !is_gateway(name);
            is_inside(sender) && is_outside(receiver) || is_outside(sender) && is_inside(receiver)
        });
        cluster.expect_progress().await?;
        cluster.network.heal_partition();
        Ok(())
    };
    cluster.run_and_check(partition_pair).await;
}

/// The leader reaches every coordinator, but a restarted signer signs only once it has heard a leader.
#[tokio::test(flavor = "multi_thread")]
async fn signers_restart_while_the_leader_is_cut_off_from_them() {
    let cluster = FaultCluster::start().await;
    let partition_leader = async {
        let leader = cluster.wait_for_leader().await?;
        let is_cut =
            move |dialer: &str, listener: &str| dialer.starts_with("signer-") && listener == leader;
        cluster.network.block_traffic(is_cut.clone());
        // The proxy acknowledges the leader's packets, so TCP's timeout would not close its links.
        cluster.network.lose_connections(End::Dialer, is_cut);
        for name in &cluster.list_node_names(NodeRole::Signer)[..6] {
            cluster.restart_node(name)?;
        }
        cluster.expect_progress().await?;
        cluster.wait_until_ready().await?;
        cluster.network.heal_partition();
        Ok(())
    };
    cluster.run_and_check(partition_leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cheater_is_excluded_while_the_leader_is_cut_off_from_the_signers() {
    let cluster = FaultCluster::start_with(FaultOptions {
        behaviors: vec![json!({"node": "signer-1", "behavior": "invalid_share"})],
        ..FaultOptions::default()
    })
    .await;
    let partition_leader = async {
        let leader = cluster.wait_for_leader().await?;
        cluster.network.block_traffic(move |sender, receiver| {
            [(sender, receiver), (receiver, sender)]
                .iter()
                .any(|(name, peer)| *name == leader && peer.starts_with("signer-"))
        });
        cluster.arm()?;
        wait_until("the cheater is excluded", async || {
            Ok(cluster.client.list_exclusions().await?.pop())
        })
        .await?;
        cluster.network.heal_partition();
        Ok(())
    };
    cluster.run_and_check(partition_leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn member_that_is_still_receiving_a_large_case_is_not_offline() -> Result<()> {
    let cluster = FaultCluster::start_with(FaultOptions {
        behaviors: vec![json!({"node": "signer-1", "behavior": "invalid_share"})],
        ..FaultOptions::default()
    })
    .await;
    cluster.expect_progress().await?;
    let get_status = async || anyhow::Ok(cluster.client.get_status().await?.other_fields);
    // As on a slow link, the case and every later frame wait in the network's buffers.
    (cluster.network)
        .block_traffic(|sender, receiver| is_gateway(sender) && receiver.starts_with("signer-"));
    cluster.arm()?;
    // Every set then needs the cheater.
    (10..15).try_for_each(|index| cluster.pause_node(&format!("signer-{index}")))?;
    let request = create_request("group-0", &"a".repeat(50_000));
    cluster.client.submit(&request, WAIT_TIMEOUT).await?;
    wait_until("a case is open", async || {
        Ok((get_status().await?["open_case_count"] != 0).then_some(()))
    })
    .await?;
    let opened_at = Instant::now();
    wait_until("the case is open for 8 s", async || {
        let offline_signers = &get_status().await?["cluster"]["offline_signers"];
        ensure!(*offline_signers == json!({}), "offline: {offline_signers}");
        Ok((opened_at.elapsed() > Duration::from_secs(8)).then_some(()))
    })
    .await?;
    cluster.network.heal_partition();
    (10..15).try_for_each(|index| cluster.resume_node(&format!("signer-{index}")))?;
    wait_until("the cheater is excluded", async || {
        Ok(cluster.client.list_exclusions().await?.pop())
    })
    .await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_is_cut_off_from_gateways_or_signers() {
    let cluster = FaultCluster::start().await;
    let partition_coordinator = async {
        for is_peer in [is_gateway, |peer: &str| !is_gateway(peer)] {
            for direction in DIRECTIONS {
                isolate_nodes(
                    &cluster,
                    vec!["coordinator-0".to_owned()],
                    is_peer,
                    direction,
                )
                .await?;
            }
        }
        cluster.expect_progress_without_spare_nodes().await
    };
    cluster.run_and_check(partition_coordinator).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_signers_are_cut_off() {
    let cluster = FaultCluster::start().await;
    let partition_signers = async {
        for (names, direction) in cluster
            .list_node_names(NodeRole::Signer)
            .chunks(5)
            .zip(DIRECTIONS)
        {
            let names = names.iter().map(ToString::to_string).collect();
            isolate_nodes(&cluster, names, |_| true, direction).await?;
        }
        cluster.expect_progress_without_spare_nodes().await
    };
    cluster.run_and_check(partition_signers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_connection_is_half_open_at_its_listener() {
    let cluster = FaultCluster::start().await;
    let lose_connections = async {
        for _ in 0..3 {
            cluster.network.lose_connections(End::Listener, |_, _| true);
            cluster.expect_progress().await?;
        }
        cluster.expect_progress_without_spare_nodes().await
    };
    cluster.run_and_check(lose_connections).await;
}

/// The proxy acknowledges TCP keepalives, so only the links' own timeouts can end these.
#[tokio::test(flavor = "multi_thread")]
async fn every_connection_is_half_open_at_its_dialer() {
    let cluster = FaultCluster::start().await;
    let lose_connections = async {
        cluster.network.lose_connections(End::Dialer, |_, _| true);
        cluster.expect_progress().await
    };
    cluster.run_and_check(lose_connections).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_ten_honest_members_with_round_trips_up_to_three_seconds() {
    let create_entry =
        |index| json!({"node": format!("signer-{index}"), "behavior": "silent", "phase": "share"});
    let cluster = FaultCluster::start_with(FaultOptions {
        behaviors: (10..15).map(create_entry).collect(),
        round_trips_ms: vec![1, 3, 10, 30, 100, 300, 600, 1000, 2000, 3000],
        ..FaultOptions::default()
    })
    .await;
    cluster.arm().unwrap();
    let wait_for_slowest_member = async {
        let count = cluster.count_envelopes(&["signer-9"])?;
        ensure!(
            count >= 20,
            "signer-9 sent {count} envelopes for 20 signatures"
        );
        let has_signed_more =
            async || Ok((cluster.count_envelopes(&["signer-9"])? > count).then_some(()));
        wait_until("signer-9 signs again", has_signed_more).await
    };
    cluster.run_and_check(wait_for_slowest_member).await;
}

/// A coordinator starts with 16 commitments of each signer, and a pool holds at most 1,024.
#[tokio::test(flavor = "multi_thread")]
async fn burst_far_deeper_than_the_nonce_pools() {
    let cluster = FaultCluster::start().await;
    cluster
        .run_and_check(cluster.sign_release("group-1", 4000))
        .await;
}
