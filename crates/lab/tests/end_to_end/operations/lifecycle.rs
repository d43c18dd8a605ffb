//! Editions that list gateways which have never run.

use std::mem;

use anyhow::{Result, ensure};
use frostproof_client::{Client, ClientOptions, TokenLimits, TokenScope};
use frostproof_lab::harness::wait_until;
use frostproof_protocol::ManifestDocument;
use serde_json::json;

use super::{gateway_changes::*, procedures::restart_gracefully, registry::*};
use crate::support::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn replaced_gateways_restart_while_they_are_voters() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    let leaving_names = ["gateway-1", "gateway-2"];
    // No voter changes while the added gateways are down. All gateways share the manifest file.
    publish_edition(&cluster, |document| {
        (leaving_names.iter()).for_each(|name| drop(remove_gateway(document, name)));
        (nodes.iter()).for_each(|node| add_gateway(document, describe_gateway(node)))
    })
    .await?;
    for name in leaving_names {
        cluster.kill_node(name)?;
    }
    for name in leaving_names {
        cluster.restart_node(name)?;
    }
    nodes.iter().try_for_each(|node| node.start(&cluster))?;
    let client = connect(&nodes[0], &cluster.cluster.token)?;
    let has_new_voters = async || {
        let voters = client.get_status().await?.voters;
        Ok(
            (voters.len() == 3 && voters.iter().all(|name| !leaving_names.contains(&&**name)))
                .then_some(()),
        )
    };
    wait_until(
        "the added gateways have replaced the voters",
        has_new_voters,
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn expiring_token_works_at_a_restarted_gateway_whose_peers_are_all_replaced() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let limits = TokenLimits {
        expires_in_seconds: Some(3600),
        ..TokenLimits::default()
    };
    let issued = (cluster.client).issue_limited_token("ci", &TokenScope::AllGroups, limits);
    let token = issued.await?.token;
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    publish_edition(&cluster, |document| {
        (["gateway-1", "gateway-2"].iter()).for_each(|name| drop(remove_gateway(document, name)));
        (nodes.iter()).for_each(|node| add_gateway(document, describe_gateway(node)))
    })
    .await?;
    cluster.kill_node("gateway-0")?;
    cluster.restart_node("gateway-0")?;
    let url = &cluster.cluster.gateway_urls[0];
    let client = Client::new(ClientOptions::new([url], Some(&token)))?;
    let is_accepted = async || Ok(client.list_groups().await.ok().map(drop));
    wait_until("the restarted gateway accepts the token", is_accepted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn correction_that_is_published_at_a_replaced_voter_reaches_the_kept_gateway() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let urls = &cluster.cluster.gateway_urls;
    let connect_to = |url| Client::new(ClientOptions::new([url], Some(&cluster.cluster.token)));
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    let mut entries = Vec::new();
    publish_edition(&cluster, |document| {
        entries.extend(["gateway-1", "gateway-2"].map(|name| remove_gateway(document, name)));
        (nodes.iter()).for_each(|node| add_gateway(document, describe_gateway(node)))
    })
    .await?;
    let kept = connect_to(&urls[0])?;
    let get_serial =
        async || anyhow::Ok(kept.get_status().await?.other_fields["manifest_serial"].clone());
    wait_until("the mistaken edition", async || {
        Ok((get_serial().await? == 2).then_some(()))
    })
    .await?;
    // The restart ends its subscriptions to the replaced gateways.
    restart_gracefully(&cluster, "gateway-0").await?;
    let correction = sign_edition(&cluster, |document| {
        for name in ["gateway-3", "gateway-4"] {
            remove_gateway(document, name);
        }
        for requester in &mut document.requesters {
            if entries.iter().any(|entry| entry.key == requester.key) {
                (requester.retired, requester.former_gateway) = (false, None);
            }
        }
        document.gateways.extend(entries);
    })?;
    connect_to(&urls[1])?.publish_manifest(&correction).await?;
    wait_until("the correction", async || {
        Ok((get_serial().await? == 3).then_some(()))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_voter_refuses_an_edition_that_no_other_node_can_fetch() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let urls = &cluster.cluster.gateway_urls;
    let connect_to = |url| Client::new(ClientOptions::new([url], Some(&cluster.cluster.token)));
    let added = ["gateway-3", "gateway-4"]
        .map(|name| describe_gateway(&NewNode::create(&cluster, name, "gateway-0").unwrap()));
    let mistaken = sign_edition(&cluster, |document| {
        for (name, entry) in ["gateway-1", "gateway-2"].into_iter().zip(added.clone()) {
            remove_gateway(document, name);
            add_gateway(document, entry);
        }
    })?;
    let [unreachable, correction] =
        [&["gateway-0", "gateway-4"], &["gateway-3", "gateway-4"]].map(|removed_names| {
            sign_edition(&cluster, |document| {
                document.serial += 1;
                (added.iter()).for_each(|entry| add_gateway(document, entry.clone()));
                (removed_names.iter()).for_each(|name| drop(remove_gateway(document, name)));
            })
        });
    let (kept, replaced) = (connect_to(&urls[0])?, connect_to(&urls[1])?);
    kept.publish_manifest(&mistaken).await?;
    let result = replaced.publish_manifest(&unreachable?).await;
    ensure!(
        (result.as_ref())
            .is_err_and(|error| error.to_string().contains("no other node could fetch")),
        "{result:?}"
    );
    replaced.publish_manifest(&correction?).await?;
    wait_for_serial(&cluster, 3).await
}

#[tokio::test(flavor = "multi_thread")]
async fn edition_is_refused_until_a_gateway_that_it_keeps_has_joined() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let added = NewNode::create(&cluster, "gateway-3", "gateway-0")?;
    publish_edition(&cluster, |document| {
        add_gateway(document, describe_gateway(&added))
    })
    .await?;
    let edition = sign_edition(&cluster, |document| {
        for name in ["gateway-0", "gateway-1", "gateway-2"] {
            remove_gateway(document, name);
        }
    })?;
    let is_loaded = async || {
        let nodes = cluster.client.get_manifest_status().await?.nodes;
        let has_edition = |name: &str| {
            (nodes.iter())
                .any(|node| *node.name == *name && node.serial == Some(edition.manifest.serial - 1))
        };
        Ok(["gateway-0", "gateway-1", "gateway-2"]
            .into_iter()
            .all(has_edition)
            .then_some(()))
    };
    wait_until("the running gateways have loaded the addition", is_loaded).await?;
    let error = cluster.client.publish_manifest(&edition).await.unwrap_err();
    ensure!(
        error
            .to_string()
            .contains("keeps no gateway that has joined"),
        "{error}"
    );

    added.start(&cluster)?;
    wait_for_voters(&cluster).await?;
    cluster.client.publish_manifest(&edition).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_restarts_under_mistaken_addresses_receives_the_correction() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let swap_addresses = |document: &mut ManifestDocument| {
        for entry in &mut document.gateways {
            mem::swap(&mut entry.address, &mut entry.replication_address);
        }
    };
    publish_edition(&cluster, swap_addresses).await?;
    wait_for_serial(&cluster, 2).await?;
    restart_gracefully(&cluster, "gateway-2").await?;
    let urls = &cluster.cluster.gateway_urls;
    let connect_to = |url| Client::new(ClientOptions::new([url], Some(&cluster.cluster.token)));
    let correction = sign_edition(&cluster, swap_addresses)?;
    connect_to(&urls[0])?.publish_manifest(&correction).await?;
    let restarted = connect_to(&urls[2])?;
    let is_corrected = async || {
        Ok((restarted.get_status().await?.other_fields["manifest_serial"] == 3).then_some(()))
    };
    wait_until(
        "the restarted gateway has loaded the correction",
        is_corrected,
    )
    .await
}
