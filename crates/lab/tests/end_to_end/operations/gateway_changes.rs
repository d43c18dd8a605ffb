//! Adding, removing, moving and re-keying gateways.

use std::{collections::BTreeSet, fs, time::Duration};

use anyhow::{Result, ensure};
use frostproof::cluster::{Node, NodeRole, reserve_ports};
use frostproof_client::{Client, ClientOptions, RequestState};
use frostproof_gateway::{Config, restore_backup, write_backup};
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::{WAIT_TIMEOUT, wait_until},
};
use frostproof_protocol::{FormerGateway, GatewayEntry, ManifestDocument, RequesterEntry};
use frostproof_provision::{read_manifest, save_manifest};
use serde_json::json;
use tokio::net::TcpStream;

use super::{dead_gateway::load_config, registry::*};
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
    document.requesters.push(
        RequesterEntry {
            name: entry.name.clone(),
            key: entry.key,
            retired: false,
            former_gateway: None,
        }
        .into(),
    );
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
pub async fn wait_for_voters(cluster: &TestCluster) -> Result<()> {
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
pub fn copy_manifest(cluster: &TestCluster, node: &Node) -> Result<()> {
    let path = node.config.with_file_name("manifest.json");
    fs::copy(&cluster.cluster.manifest, path)?;
    let config = fs::read_to_string(&node.config)?;
    ensure!(config.contains("../../manifest.json"));
    let config = config.replace("../../manifest.json", "manifest.json");
    Ok(fs::write(&node.config, config)?)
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

/// Starts `nodes` with the edition that `edit` makes.
async fn start_gateways(
    cluster: &TestCluster,
    nodes: &[NewNode],
    edit: impl FnOnce(&mut ManifestDocument),
) -> Result<()> {
    let edition = sign_edition(cluster, edit)?;
    for node in nodes {
        copy_manifest(cluster, &node.node)?;
        save_manifest(
            node.node.config.with_file_name("manifest.json"),
            &edition.manifest,
        )?;
        node.start(cluster)?;
        // It answers the leader from then on, although it is not ready.
        let address = node.get_address("replication_listen");
        let is_listening = async || Ok(TcpStream::connect(&address).await.ok().map(drop));
        wait_until("the added gateway listens", is_listening).await?;
    }
    Ok(())
}

fn replace_gateways(document: &mut ManifestDocument, nodes: &[NewNode], removed_names: &[&str]) {
    (removed_names.iter()).for_each(|name| drop(remove_gateway(document, name)));
    (nodes.iter()).for_each(|node| add_gateway(document, describe_gateway(node)));
}

/// Starts `nodes` with an edition that adds them and removes `removed_names`, and then publishes it.
pub async fn change_gateways(
    cluster: &TestCluster,
    nodes: &[NewNode],
    removed_names: &[&str],
) -> Result<()> {
    let edit = |document: &mut ManifestDocument| replace_gateways(document, nodes, removed_names);
    start_gateways(cluster, nodes, edit).await?;
    publish_edition(cluster, edit).await
}

async fn assert_refused(
    cluster: &TestCluster,
    edit: impl FnOnce(&mut ManifestDocument),
    expected_cause: &str,
) {
    let error = publish_edition(cluster, edit).await.unwrap_err();
    assert!(error.to_string().contains(expected_cause), "{error}");
}

/// Returns the leader's name, and the followers'.
async fn wait_for_roles(cluster: &TestCluster) -> Result<(String, Vec<&str>)> {
    let leader = cluster.wait_for_leader().await?;
    let mut followers = cluster.list_node_names(NodeRole::Gateway);
    followers.retain(|name| *name != leader);
    Ok((leader, followers))
}

fn edit_config(node: &Node, edit: impl FnOnce(&mut toml::Table)) -> Result<()> {
    let mut config: toml::Table = fs::read_to_string(&node.config)?.parse()?;
    edit(&mut config);
    Ok(fs::write(&node.config, config.to_string())?)
}

/// The new key then runs as the node `name` again, whose HTTP address the clients know.
pub async fn rekey_gateway(cluster: &TestCluster, name: &str) -> Result<()> {
    let successors = [NewNode::create(cluster, &format!("{name}b"), name)?];
    change_gateways(cluster, &successors, &[name]).await?;
    wait_for_removal(cluster, name).await?;
    cluster.kill_node(name)?;
    wait_for_voters(cluster).await?;

    let (node, [successor]) = (cluster.cluster.get_node(name)?, successors);
    cluster.kill_node(&successor.node.name)?;
    fs::remove_dir_all(&node.data_dir)?;
    fs::rename(&successor.node.key_file, &node.key_file)?;
    edit_config(node, |config| {
        for setting in ["listen", "replication_listen"] {
            config[setting] = successor.get_address(setting).into();
        }
    })?;
    cluster.restart_node(name)?;
    cluster.wait_until_ready().await
}

#[tokio::test(flavor = "multi_thread")]
async fn single_gateway_adds_two_others_only_once_they_run() -> Result<()> {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let nodes = ["gateway-1", "gateway-2"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    let edit = |document: &mut ManifestDocument| replace_gateways(document, &nodes, &[]);
    start_gateways(&cluster, &nodes[..1], edit).await?;
    assert_refused(&cluster, edit, "gateway-2 does not answer").await;

    cluster.kill_node("gateway-1")?;
    cluster.restart_node("gateway-0")?;
    cluster.sign_release("group-0", 1).await?;

    cluster.restart_node("gateway-1")?;
    start_gateways(&cluster, &nodes[1..], edit).await?;
    publish_edition(&cluster, edit).await?;
    wait_for_voters(&cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn rekey_in_place_and_mistaken_addresses_are_refused_and_can_be_corrected() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let successor = describe_gateway(&NewNode::create(&cluster, "gateway-3", "gateway-0")?);
    let mistaken_addresses = [successor.address, successor.replication_address];
    let rekey_in_place = |document: &mut ManifestDocument| {
        let entry = GatewayEntry {
            name: successor.name,
            key: successor.key,
            ..remove_gateway(document, "gateway-2")
        };
        add_gateway(document, entry);
    };
    assert_refused(
        &cluster,
        rekey_in_place,
        "gateway-3 does not answer with its key",
    )
    .await;
    let (leader, followers) = wait_for_roles(&cluster).await?;
    for names in [&[&*leader][..], &followers] {
        let move_gateways = |document: &mut ManifestDocument| {
            (document.gateways.iter_mut())
                .filter(|entry| names.contains(&&*entry.name))
                .zip(&mistaken_addresses)
                .for_each(|(entry, address)| entry.replication_address.clone_from(address))
        };
        let expected_cause = format!("{} does not answer", names[0]);
        assert_refused(&cluster, move_gateways, &expected_cause).await;
    }
    publish_edition(&cluster, |_| ()).await?;
    wait_for_serial(&cluster, 2).await?;
    cluster.sign_release("group-0", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_that_hangs_during_a_rekey_restarts_without_a_declaration() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let (_, followers) = wait_for_roles(&cluster).await?;
    let nodes = [NewNode::create(&cluster, "gateway-3", "gateway-0")?];
    change_gateways(&cluster, &nodes, &[followers[0]]).await?;
    cluster.pause_node(followers[1])?;
    cluster.sign_release("group-0", 1).await?;
    cluster.restart_node(followers[1])?;
    wait_for_removal(&cluster, followers[0]).await?;
    cluster.kill_node(followers[0])?;
    wait_for_voters(&cluster).await?;
    cluster.wait_until_ready().await?;
    let client = connect(&nodes[0], &cluster.cluster.token)?;
    let is_ready =
        async || Ok((client.get_status().await?.other_fields["ready"] == true).then_some(()));
    wait_until("the added gateway is ready", is_ready).await
}

#[tokio::test(flavor = "multi_thread")]
async fn last_voters_are_removed_only_once_their_successor_votes() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let coordinators = cluster.list_node_names(NodeRole::Coordinator);
    (coordinators.iter()).try_for_each(|name| cluster.kill_node(name))?;
    let nodes = [NewNode::create(&cluster, "gateway-3", "gateway-0")?];
    change_gateways(&cluster, &nodes, &[]).await?;
    let old_names = ["gateway-0", "gateway-1", "gateway-2"];
    let edit = |document: &mut ManifestDocument| replace_gateways(document, &[], &old_names);
    assert_refused(&cluster, edit, "keeps no running gateway that votes").await;

    (coordinators.iter()).try_for_each(|name| cluster.restart_node(name))?;
    wait_for_voters(&cluster).await?;
    wait_for_serial(&cluster, 2).await?;
    let (client, edition) = (
        connect(&nodes[0], &cluster.cluster.token)?,
        sign_edition(&cluster, edit)?,
    );
    client.publish_manifest(&edition).await?;
    let is_sole_voter = async || Ok((client.get_status().await?.voters.len() == 1).then_some(()));
    wait_until("the added gateway is the sole voter", is_sole_voter).await
}

#[tokio::test(flavor = "multi_thread")]
async fn added_gateway_replaces_its_file_with_the_corrected_edition() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let nodes = [NewNode::create(&cluster, "gateway-3", "gateway-0")?];
    let edit = |document: &mut ManifestDocument| replace_gateways(document, &nodes, &[]);
    start_gateways(&cluster, &nodes, |document| {
        edit(document);
        document.gateways[3].address = "127.0.0.1:1".to_owned();
    })
    .await?;
    publish_edition(&cluster, edit).await?;
    let expected = read_manifest(&cluster.cluster.manifest)?;
    let path = nodes[0].node.config.with_file_name("manifest.json");
    let is_replaced = async || {
        Ok((read_manifest(&path)?.get_document() == expected.get_document()).then_some(()))
    };
    wait_until("the file holds the committed edition", is_replaced).await
}

#[tokio::test(flavor = "multi_thread")]
async fn pending_request_of_a_replaced_key_is_signed_through_its_successor() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let (_, followers) = wait_for_roles(&cluster).await?;
    let replaced = followers[0];
    let nodes = [NewNode::create(&cluster, "gateway-3", "gateway-0")?];
    let edit = |document: &mut ManifestDocument| {
        replace_gateways(document, &nodes, &[replaced]);
        document.groups[0].requesters = vec![describe_gateway(&nodes[0]).name];
    };
    publish_edition(&cluster, |_| ()).await?;
    for node in list_signers(&cluster) {
        enroll_signer(&cluster, node).await?;
    }
    let coordinators = cluster.list_node_names(NodeRole::Coordinator);
    (coordinators.iter()).try_for_each(|name| cluster.kill_node(name))?;
    let config = load_config(&cluster, replaced);
    let options = ClientOptions::new(
        [format!("http://{}", config.http_listen)],
        Some(&cluster.cluster.token),
    );
    let request = create_request("group-0", "pending");
    let id = Client::new(options)?.submit(&request, WAIT_TIMEOUT).await?;

    start_gateways(&cluster, &nodes, edit).await?;
    publish_edition(&cluster, edit).await?;
    cluster.kill_node(replaced)?;
    (coordinators.iter()).try_for_each(|name| cluster.restart_node(name))?;
    let status = cluster.client.wait_for_request(&id, WAIT_TIMEOUT).await?;
    ensure!(
        matches!(status.state, RequestState::Signed { .. }),
        "{status:?}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn stolen_key_of_the_leader_stays_refused_although_its_publication_fails() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let (stolen, followers) = wait_for_roles(&cluster).await?;
    let remove_stolen_key = |document: &mut ManifestDocument| {
        remove_gateway(document, &stolen);
        let mut requesters = document.requesters.iter_mut();
        requesters
            .find(|entry| *entry.name == *stolen)
            .unwrap()
            .former_gateway = Some(FormerGateway::Stolen);
    };
    let nodes = [NewNode::create(&cluster, "gateway-3", "gateway-0")?];
    let add_unstarted_gateway = |document: &mut ManifestDocument| {
        remove_stolen_key(document);
        replace_gateways(document, &nodes, &[]);
    };
    assert_refused(&cluster, add_unstarted_gateway, "gateway-3 does not answer").await;
    for name in &followers {
        let path = cluster
            .cluster
            .get_node(name)?
            .data_dir
            .join("log/stolen-keys");
        wait_until("the stored proof", async || Ok(path.exists().then_some(()))).await?;
    }
    assert_refused(&cluster, |_| (), &format!("{stolen} as stolen")).await;

    publish_edition(&cluster, remove_stolen_key).await?;
    wait_for_removal(&cluster, &stolen).await
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_gateway_is_replaced_under_a_new_key_while_another_is_added() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    cluster.kill_node("gateway-2")?;
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    change_gateways(&cluster, &nodes, &["gateway-2"]).await?;
    wait_for_voters(&cluster).await?;
    cluster.sign_release("group-0", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_addresses_end_an_outage_in_which_no_edition_can_be_published() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let names = ["gateway-0", "gateway-1", "gateway-2"];
    let moved = cluster.cluster.get_node("gateway-2")?;
    cluster.kill_node(&moved.name)?;
    let address = format!("{}:{}", moved.host, reserve_ports(1)?[0]);
    fs::remove_dir_all(&moved.data_dir)?;
    edit_config(moved, |config| {
        config["replication_listen"] = address.clone().into()
    })?;
    let restart_with_overrides = |addresses: toml::Table| {
        for name in &names[..2] {
            edit_config(cluster.cluster.get_node(name)?, |config| {
                config.insert("peer_addresses".to_owned(), addresses.clone().into());
            })?;
        }
        names.iter().try_for_each(|name| cluster.kill_node(name))?;
        names.iter().try_for_each(|name| cluster.restart_node(name))
    };
    restart_with_overrides(toml::Table::from_iter([(
        moved.name.clone(),
        address.clone().into(),
    )]))?;
    cluster.wait_until_ready().await?;
    publish_edition(&cluster, |document| {
        document.gateways[2].replication_address = address
    })
    .await?;
    wait_for_serial(&cluster, 2).await?;
    restart_with_overrides(toml::Table::new())?;
    cluster.wait_until_ready().await?;
    cluster.sign_release("group-0", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_missed_an_addition_fetches_the_edition_from_an_added_one() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let nodes = ["gateway-3", "gateway-4"]
        .map(|name| NewNode::create(&cluster, name, "gateway-0").unwrap());
    cluster.pause_node("gateway-2")?;
    // Its replication links time out, so that its sockets do not buffer the new membership.
    tokio::time::sleep(Duration::from_secs(4)).await;
    change_gateways(&cluster, &nodes, &[]).await?;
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
    let edition = sign_edition(&cluster, |document| {
        *document = ManifestDocument {
            serial: document.serial,
            ..original
        }
    })?;
    publish_with_reinstatements(&cluster, &edition, vec!["gateway-2".parse()?]).await?;
    save_manifest(&cluster.cluster.manifest, &edition.manifest)?;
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

        change_gateways(&cluster, &nodes, &[]).await?;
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
