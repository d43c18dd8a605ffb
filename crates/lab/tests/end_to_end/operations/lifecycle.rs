//! The changes that a registry makes over the years, all under load.

use std::{collections::BTreeSet, fs, mem, time::Duration};

use anyhow::{Result, ensure};
use frostproof::cluster::Node;
use frostproof_client::{Client, ClientOptions, TokenLimits, TokenScope};
use frostproof_gateway::{Config, restore_backup, write_backup};
use frostproof_lab::harness::{WAIT_TIMEOUT, wait_until};
use frostproof_protocol::{
    FormerGateway, GatewayEntry, ManifestDocument, RequesterEntry, SigningKey, get_public_key,
};
use frostproof_provision::{read_manifest, save_manifest, save_signing_key};
use serde_json::json;

use super::{dead_gateway::load_config, procedures::restart_gracefully, registry::*};
use crate::support::{TestCluster, create_request};

fn describe_gateway(node: &NewNode) -> GatewayEntry {
    GatewayEntry {
        name: node.node.name.parse().unwrap(),
        key: node.key,
        address: node.get_address("listen"),
        replication_address: node.get_address("replication_listen"),
    }
}

fn connect(node: &NewNode, token: &str) -> Result<Client> {
    let url = format!("http://{}", node.get_address("http_listen"));
    Ok(Client::new(ClientOptions::new([url], Some(token)))?)
}

fn add_gateway(document: &mut ManifestDocument, entry: GatewayEntry) {
    for group in &mut document.groups {
        group.requesters.push(entry.name.clone());
    }
    document.requesters.push(RequesterEntry {
        name: entry.name.clone(),
        key: entry.key,
        retired: false,
        former_gateway: None,
    });
    document.gateways.push(entry);
}

fn remove_gateway(document: &mut ManifestDocument, name: &str) -> GatewayEntry {
    let requester = document
        .requesters
        .iter_mut()
        .find(|entry| *entry.name == *name)
        .unwrap();
    (requester.retired, requester.former_gateway) = (true, Some(FormerGateway::Replaced));
    let index = document
        .gateways
        .iter()
        .position(|entry| *entry.name == *name);
    document.gateways.remove(index.unwrap())
}

/// Waits until the voters are the gateways of the cluster's manifest.
async fn wait_for_voters(cluster: &TestCluster) -> Result<()> {
    let manifest = read_manifest(&cluster.cluster.manifest)?;
    let expected: BTreeSet<_> = (manifest.get_document().gateways.iter())
        .map(|entry| entry.name.clone())
        .collect();
    let has_voters = async || {
        let voters = cluster.client.get_status().await?.voters;
        Ok((BTreeSet::from_iter(voters) == expected).then_some(()))
    };
    wait_until("the listed gateways vote", has_voters).await
}

/// Gives `node` a copy of the cluster's manifest file, as on a separate machine, so that it gets
/// later editions only by delivery.
fn copy_manifest(cluster: &TestCluster, node: &Node) -> Result<()> {
    let path = node.config.with_file_name("manifest.json");
    fs::copy(&cluster.cluster.manifest, path)?;
    let config = fs::read_to_string(&node.config)?;
    ensure!(config.contains("../../manifest.json"));
    let config = config.replace("../../manifest.json", "manifest.json");
    Ok(fs::write(&node.config, config)?)
}

/// Publishes an edition with a new key for the gateway `name`, and replaces its key file.
async fn replace_key(cluster: &TestCluster, name: &str) -> Result<()> {
    let node = cluster.cluster.get_node(name)?;
    copy_manifest(cluster, node)?;
    let key = SigningKey::from_bytes(&rand::random());
    publish_edition(cluster, |document| {
        let entry = GatewayEntry {
            name: format!("{name}b").parse().unwrap(),
            key: get_public_key(&key),
            ..remove_gateway(document, name)
        };
        add_gateway(document, entry);
    })
    .await?;
    fs::remove_file(&node.key_file)?;
    Ok(save_signing_key(&node.key_file, &key)?)
}

/// Asks each gateway, since the removed one may not learn of its removal.
async fn wait_for_removal(cluster: &TestCluster, name: &str) -> Result<()> {
    let is_removed = async || {
        for url in &cluster.cluster.gateway_urls {
            let client = Client::new(ClientOptions::new([url], Some(&cluster.cluster.token)))?;
            if let Ok(status) = client.get_status().await
                && !status.voters.is_empty()
                && status.voters.iter().all(|voter| **voter != *name)
            {
                return Ok(Some(()));
            }
        }
        Ok(None)
    };
    wait_until("the old name has left the voters", is_removed).await
}

async fn rekey_gateway(cluster: &TestCluster, name: &str) -> Result<()> {
    replace_key(cluster, name).await?;
    cluster.sign_release("group-0", 5).await?;
    wait_for_removal(cluster, name).await?;
    restart_gracefully(cluster, name).await?;
    wait_for_voters(cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn added_and_rekeyed_gateways_fetch_the_edition_that_lists_them() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let added = NewNode::create(&cluster, "gateway-3", "gateway-0")?;
    copy_manifest(&cluster, &added.node)?;

    cluster.kill_node("gateway-2")?;
    replace_key(&cluster, "gateway-2").await?;
    cluster.restart_node("gateway-2")?;
    cluster.wait_until_ready().await?;
    wait_for_voters(&cluster).await?;

    publish_edition(&cluster, |document| {
        add_gateway(document, describe_gateway(&added))
    })
    .await?;
    added.start(&cluster)?;
    wait_for_voters(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_missed_an_addition_fetches_the_edition_from_an_added_one() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    cluster.pause_node("gateway-2")?;
    // Its replication links time out, so that its sockets do not buffer the new membership.
    tokio::time::sleep(Duration::from_secs(4)).await;
    publish_edition(&cluster, |document| {
        (nodes.iter()).for_each(|node| add_gateway(document, describe_gateway(node)))
    })
    .await?;
    for node in &nodes {
        node.start(&cluster)?;
    }
    for node in &nodes {
        let client = connect(node, &cluster.cluster.token)?;
        let has_joined = async || {
            let is_published = client
                .get_manifest_status()
                .await?
                .published_serial
                .is_some();
            Ok((is_published && client.get_status().await?.voters.len() == 5).then_some(()))
        };
        wait_until("the added gateway votes", has_joined).await?;
    }
    // A commit without the paused gateway shows that the change has ended.
    cluster.sign_release("group-0", 1).await?;

    cluster.kill_node("gateway-0")?;
    cluster.kill_node("gateway-1")?;
    cluster.resume_node("gateway-2")?;
    cluster.sign_release("group-0", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn running_gateway_votes_again_after_its_removal_is_undone() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let original = read_manifest(&cluster.cluster.manifest)?
        .get_document()
        .clone();
    publish_edition(&cluster, |document| {
        drop(remove_gateway(document, "gateway-2"))
    })
    .await?;
    wait_for_removal(&cluster, "gateway-2").await?;
    publish_edition(&cluster, |document| {
        *document = ManifestDocument {
            serial: document.serial,
            ..original
        }
    })
    .await?;
    let urls = &cluster.cluster.gateway_urls;
    let client = Client::new(ClientOptions::new([&urls[0]], Some(&cluster.cluster.token)))?;
    let is_voter = async || {
        if let Some(name) = cluster.reap_exited_nodes().pop() {
            panic!("{name} has exited");
        }
        Ok((client.get_status().await?.voters.len() == 3).then_some(()))
    };
    wait_until("the gateway votes again", is_voter).await?;
    cluster.wait_until_ready().await
}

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

#[tokio::test(flavor = "multi_thread")]
async fn registry_adds_a_group_replaces_a_coordinator_grows_rekeys_and_backs_up_under_load()
-> Result<()> {
    let cluster =
        TestCluster::start(json!([{"node": "coordinator-1", "behavior": "equivocate"}])).await;
    let backup_path = cluster.cluster.directory.join("backup");
    let (mut group, mut signed_requests) = (String::new(), Vec::new());
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    let make_changes = async {
        group = publish_group(&cluster).await?;
        for node in list_signers(&cluster) {
            enroll_signer(&cluster, node).await?;
        }

        cluster.arm()?;
        let get_ban = async || Ok(cluster.client.list_equivocations().await?.pop());
        wait_until("the coordinator is banned", get_ban).await?;
        replace_coordinator(&cluster, "coordinator-1", "coordinator-2").await?;
        cluster.kill_node("coordinator-0")?;
        cluster.kill_node("coordinator-1")?;

        publish_edition(&cluster, |document| {
            nodes
                .iter()
                .for_each(|node| add_gateway(document, describe_gateway(node)))
        })
        .await?;
        nodes.iter().try_for_each(|node| node.start(&cluster))?;
        wait_for_voters(&cluster).await?;

        rekey_gateway(&cluster, "gateway-2").await
    };
    cluster.run_under_load(make_changes).await;
    cluster.check_promises().await?;

    let sign_and_back_up = async {
        for node in &nodes {
            let request = create_request(&group, &node.node.name);
            let signed = connect(node, &cluster.cluster.token)?
                .sign(&request, WAIT_TIMEOUT)
                .await?;
            signed_requests.push((request, signed.signature));
        }
        write_backup(&load_config(&cluster, "gateway-1"), &backup_path)
            .await
            .map(drop)
    };
    cluster.run_under_load(sign_and_back_up).await;

    let node = NewNode::create(&cluster, "separate", "gateway-0")?;
    let edition = sign_edition(&cluster, |document| {
        for entry in document.gateways.clone() {
            remove_gateway(document, &entry.name);
        }
        add_gateway(document, describe_gateway(&node));
    })?;
    copy_manifest(&cluster, &node.node)?;
    let config = Config::load(&node.node.config)?;
    save_manifest(&config.manifest, &edition.manifest)?;
    let (admin_token, _) = restore_backup(&config, &backup_path).await?;
    node.start(&cluster)?;
    cluster.wait_until_ready().await?;
    let client = connect(&node, &admin_token)?;
    for (request, signature) in &signed_requests {
        ensure!(client.sign(request, WAIT_TIMEOUT).await?.signature == *signature);
    }
    ensure!(client.list_equivocations().await? == cluster.client.list_equivocations().await?);
    cluster.sign_release("group-0", 5).await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_gateway_is_rekeyed_under_load_starting_with_the_leader() {
    let cluster = TestCluster::start(json!([])).await;
    let rekey_gateways = async {
        publish_edition(&cluster, |_| ()).await?;
        for node in list_signers(&cluster) {
            enroll_signer(&cluster, node).await?;
        }
        let leader = cluster.wait_for_leader().await?;
        let mut names = ["gateway-0", "gateway-1", "gateway-2"];
        names.sort_by_key(|name| *name != leader);
        for (name, serial) in names.into_iter().zip(3..) {
            rekey_gateway(&cluster, name).await?;
            wait_for_serial(&cluster, serial).await?;
        }
        Ok(())
    };
    cluster.run_under_load(rekey_gateways).await;
    cluster.check_promises().await.unwrap();
}
