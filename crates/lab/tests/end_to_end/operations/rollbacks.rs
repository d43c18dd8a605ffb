//! Rollbacks that the gateways' own disks cannot show: of a majority, or to before a change of the gateways.

use std::{fs, future::pending};

use anyhow::Result;
use borsh::BorshDeserialize;
use frostproof::cluster::{NodeRole, Supervisor};
use frostproof_client::{Client, ClientOptions};
use frostproof_gateway::{declare_lost, restore_backup, skip_witnesses, write_backup};
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::{WAIT_TIMEOUT, wait_until},
};
use frostproof_protocol::{
    Hash, Signed,
    wire::{CheckpointIndex, CheckpointSet, WitnessMessage, decode_message, encode_message},
};
use frostproof_provision::load_signing_key;
use serde_json::json;

use super::{
    dead_gateway::{load_config, wait_for_log_line},
    gateway_changes::{change_gateways, copy_manifest, rekey_gateway, wait_for_voters},
    is_request_stored,
    registry::NewNode,
};
use crate::support::{TestCluster, create_request, recover_harness_token};

const GATEWAYS: [&str; 3] = ["gateway-0", "gateway-1", "gateway-2"];
const VETO_TEXT: &str = "which this cluster lacks";

fn kill_nodes(cluster: &TestCluster, names: &[&str]) {
    names
        .iter()
        .for_each(|name| cluster.kill_node(name).unwrap());
}

fn restart_nodes(cluster: &TestCluster, names: &[&str]) {
    names
        .iter()
        .for_each(|name| cluster.restart_node(name).unwrap());
}

fn list_witnesses(cluster: &TestCluster) -> Vec<&str> {
    [NodeRole::Coordinator, NodeRole::Signer]
        .map(|role| cluster.list_node_names(role))
        .concat()
}

/// Signs until each witness has written three checkpoints. They are a second apart at a signer, so the
/// leader has recorded by then that members are witnesses.
pub async fn wait_for_checkpoints(cluster: &TestCluster, client: &Client) {
    let read_checkpoints = |name: &&str| {
        let data_dir = &cluster.cluster.get_node(name).unwrap().data_dir;
        ["checkpoints.0", "checkpoints.1"].map(|name| fs::read(data_dir.join(name)).ok())
    };
    let names = list_witnesses(cluster);
    for _ in 0..3 {
        let previous = Vec::from_iter(names.iter().map(read_checkpoints));
        let sign_and_compare = async || {
            let request = create_request("group-0", &rand::random::<u64>().to_string());
            client.sign(&request, WAIT_TIMEOUT).await?;
            let mut pairs = names.iter().map(read_checkpoints).zip(&previous);
            Ok(pairs
                .all(|(current, previous)| current != *previous)
                .then_some(()))
        };
        wait_until("each witness stores a checkpoint", sign_and_compare)
            .await
            .unwrap();
    }
}

/// Returns with the gateways stopped, and with their disks from before a witnessed request.
async fn roll_back_gateways() -> TestCluster {
    let cluster = TestCluster::start(json!([])).await;
    wait_for_checkpoints(&cluster, &cluster.client).await;
    kill_nodes(&cluster, &GATEWAYS);
    for name in GATEWAYS {
        cluster.back_up_disk(name).await.unwrap();
    }
    restart_nodes(&cluster, &GATEWAYS);
    cluster.wait_until_ready().await.unwrap();
    wait_for_checkpoints(&cluster, &cluster.client).await;
    kill_nodes(&cluster, &GATEWAYS);
    GATEWAYS
        .iter()
        .for_each(|name| cluster.restore_disk(name).unwrap());
    cluster
}

/// Restarts the gateways, and waits until each one's boot gate logs `text`.
async fn start_blocked_gateways(cluster: &TestCluster, names: &[&str], text: &str) {
    for name in names {
        fs::write(&cluster.cluster.get_node(name).unwrap().log, "").unwrap();
    }
    restart_nodes(cluster, names);
    for name in names {
        wait_for_log_line(cluster, name, text).await.unwrap();
        assert!(
            !cluster
                .is_node_ready(cluster.cluster.get_node(name).unwrap())
                .await
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_cluster_stays_closed_until_a_restore_and_each_restore_has_a_later_term() {
    let cluster = roll_back_gateways().await;
    // Their checkpoints have to come from their disks.
    restart_nodes(&cluster, &list_witnesses(&cluster));
    start_blocked_gateways(&cluster, &GATEWAYS, VETO_TEXT).await;

    kill_nodes(&cluster, &GATEWAYS);
    let (config, source) = (
        load_config(&cluster, GATEWAYS[0]),
        cluster.cluster.directory.join("source"),
    );
    fs::rename(&config.data_dir, &source).unwrap();
    fs::create_dir(&config.data_dir).unwrap();
    let mut terms = Vec::new();
    for _ in 0..2 {
        GATEWAYS
            .iter()
            .for_each(|name| cluster.wipe_node(name).unwrap());
        let (token, _) = restore_backup(&config, &source).await.unwrap();
        restart_nodes(&cluster, &GATEWAYS);
        cluster.wait_until_ready().await.unwrap();
        let client = Client::new(ClientOptions::new(
            &cluster.cluster.gateway_urls,
            Some(&token),
        ))
        .unwrap();
        wait_for_checkpoints(&cluster, &client).await;
        terms.push(
            client.get_status().await.unwrap().other_fields["term"]
                .as_u64()
                .unwrap(),
        );
    }
    assert!(terms[1] > terms[0] + (1 << 32), "{terms:?}");
}

/// Returns the gateways that have exited since the last call, and asserts that `signer-0` stopped them.
fn reap_rolled_back_gateways(cluster: &TestCluster) -> Vec<&str> {
    let exits = cluster.supervise(Supervisor::reap_exited_nodes);
    Vec::from_iter(exits.iter().map(|(name, _)| {
        let node = cluster.cluster.get_node(name).unwrap();
        let log = fs::read_to_string(&node.log).unwrap();
        assert!(
            log.contains("rolled back: signer-0 holds a checkpoint"),
            "{name} exited with another cause: {log}"
        );
        node.name.as_str()
    }))
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_that_skipped_the_witnesses_stops_when_one_signer_reports() {
    let cluster = roll_back_gateways().await;
    kill_nodes(&cluster, &list_witnesses(&cluster));
    start_blocked_gateways(&cluster, &GATEWAYS, "group-0 lacks 10").await;
    skip_witnesses(&load_config(&cluster, GATEWAYS[0]))
        .await
        .unwrap();
    cluster.wait_until_ready().await.unwrap();
    // The fork's log becomes longer than the lost one.
    for index in 0..500 {
        let request = create_request("group-0", &format!("fork {index}"));
        cluster.client.submit(&request, WAIT_TIMEOUT).await.unwrap();
    }

    cluster.restart_node("signer-0").unwrap();
    let mut exited_names = Vec::new();
    let has_lost_majority = async || {
        exited_names.extend(reap_rolled_back_gateways(&cluster));
        Ok((exited_names.len() >= 2).then_some(()))
    };
    wait_until("two gateways exit", has_lost_majority)
        .await
        .unwrap();
    // The third exits too if it passed its read barrier in time, and the others then wait for it.
    let restart_third_gateway = async {
        let get_exit = async || Ok(reap_rolled_back_gateways(&cluster).pop());
        let name = wait_until("the third gateway exits", get_exit).await;
        let name = name.unwrap();
        assert!(!exited_names.contains(&name), "{name} exited again");
        cluster.restart_node(name).unwrap();
        pending().await
    };
    tokio::select! {
        biased;
        () = start_blocked_gateways(&cluster, &exited_names, VETO_TEXT) => {}
        () = restart_third_gateway => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn declaration_overrides_the_witnesses_only_if_it_accepts_the_loss() {
    let mut cluster = roll_back_gateways().await;
    start_blocked_gateways(&cluster, &GATEWAYS[..2], "waiting for peer gateway-2").await;
    let config = load_config(&cluster, GATEWAYS[0]);
    let declare = async |accepts_data_loss| {
        let declare = async || {
            Ok(
                declare_lost(&config, vec![GATEWAYS[2].to_owned()], accepts_data_loss)
                    .await
                    .ok(),
            )
        };
        wait_until("the gateway accepts the declaration", declare)
            .await
            .unwrap();
    };
    declare(false).await;
    for name in &GATEWAYS[..2] {
        wait_for_log_line(&cluster, name, VETO_TEXT).await.unwrap();
    }
    declare(true).await;
    recover_harness_token(&mut cluster).await.unwrap();
    wait_for_checkpoints(&cluster, &cluster.client).await;
    assert_eq!(cluster.reap_exited_nodes(), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn first_gateway_that_is_rolled_back_to_before_the_growth_stays_closed() -> Result<()> {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let first = cluster.cluster.get_node(GATEWAYS[0])?;
    let nodes = [GATEWAYS[1], GATEWAYS[2]]
        .map(|name| NewNode::create(&cluster, name, &first.name).unwrap());
    copy_manifest(&cluster, first)?;
    let manifest_path = first.config.with_file_name("manifest.json");
    let first_manifest = fs::read(&manifest_path)?;
    cluster.back_up_disk(&first.name).await?;
    cluster.restart_node(&first.name)?;
    cluster.wait_until_ready().await?;
    change_gateways(&cluster, &nodes, &[]).await?;
    wait_for_voters(&cluster).await?;
    let signed = cluster
        .client
        .sign(&create_request("group-0", "after the growth"), WAIT_TIMEOUT)
        .await?;

    kill_nodes(&cluster, &GATEWAYS);
    cluster.restore_disk(&first.name)?;
    fs::write(&manifest_path, first_manifest)?;
    start_blocked_gateways(&cluster, &GATEWAYS[..1], VETO_TEXT).await;

    fs::copy(&cluster.cluster.manifest, &manifest_path)?;
    restart_nodes(&cluster, &GATEWAYS);
    cluster.wait_until_ready().await?;
    assert!(is_request_stored(&cluster.client, &signed.id).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn single_gateway_refuses_peers_that_a_rollback_would_remove() -> Result<()> {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let first = cluster.cluster.get_node(GATEWAYS[0])?;
    let nodes = [NewNode::create(&cluster, GATEWAYS[1], &first.name)?];
    let manifest_path = first.data_dir.join("manifest.json");
    fs::copy(&cluster.cluster.manifest, &manifest_path)?;
    let mut config: toml::Table = fs::read_to_string(&first.config)?.parse()?;
    config["manifest"] = manifest_path.display().to_string().into();
    fs::write(&first.config, config.to_string())?;
    cluster.restart_node(&first.name)?;
    cluster.wait_until_ready().await?;

    let previous = cluster.client.get_status().await?;
    let error = change_gateways(&cluster, &nodes, &[]).await.unwrap_err();
    for text in ["install it by hand", "is inside data_dir"] {
        assert!(error.to_string().contains(text), "{error}");
    }
    let status = cluster.client.get_status().await?;
    assert_eq!(
        status.other_fields["manifest_serial"],
        previous.other_fields["manifest_serial"]
    );
    assert_eq!(status.voters, previous.voters);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_gateway_rejoins_after_both_of_its_first_peers_were_rekeyed() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    copy_manifest(&cluster, cluster.cluster.get_node(GATEWAYS[0])?)?;
    cluster.restart_node(GATEWAYS[0])?;
    cluster.wait_until_ready().await?;
    for name in &GATEWAYS[1..] {
        rekey_gateway(&cluster, name).await?;
    }
    cluster.wipe_node(GATEWAYS[0])?;
    cluster.restart_node(GATEWAYS[0])?;
    cluster.wait_until_ready().await
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_gateway_admits_no_former_peer_until_a_witness_has_reported() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let (config, source) = (
        load_config(&cluster, GATEWAYS[0]),
        cluster.cluster.directory.join("backup"),
    );
    write_backup(&config, &source).await?;
    kill_nodes(&cluster, &list_witnesses(&cluster));
    for name in GATEWAYS {
        cluster.kill_node(name)?;
        cluster.wipe_node(name)?;
    }
    restore_backup(&config, &source).await?;
    // The wait outlasts a restart.
    for _ in 0..2 {
        start_blocked_gateways(&cluster, &GATEWAYS[..1], "since the restore").await;
    }
    // The holder of a stolen key would not wait for the witnesses either.
    start_blocked_gateways(&cluster, &GATEWAYS[1..], "CertificateUnknown").await;
    wait_for_log_line(&cluster, GATEWAYS[1], "waiting for peer gateway-0").await?;

    restart_nodes(&cluster, &list_witnesses(&cluster));
    cluster.wait_until_ready().await
}

/// Processes cannot be rolled back, so the test makes the checkpoint that their first run would have
/// signed: the same term id and index, with the digest of other entries.
#[tokio::test(flavor = "multi_thread")]
async fn gateway_stops_at_a_checkpoint_of_other_entries_in_its_own_term() -> Result<()> {
    let topology = Topology {
        gateways: 1,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    wait_for_checkpoints(&cluster, &cluster.client).await;
    let coordinator = cluster.cluster.get_node("coordinator-0")?;
    cluster.kill_node(&coordinator.name)?;
    let paths = ["checkpoints.0", "checkpoints.1"].map(|name| coordinator.data_dir.join(name));
    let (_, content) = <(Hash, Vec<u8>)>::deserialize(&mut &fs::read(&paths[0])?[..])?;
    let (version, sequence, mut checkpoints): (u8, u64, CheckpointSet) = decode_message(&content)?;
    let WitnessMessage::Report(mut records) = checkpoints.build_report() else {
        panic!("expected a report")
    };
    let mut record = records.remove(0);
    let mut checkpoint = record.checkpoint.body;
    let position = CheckpointIndex::decode(checkpoint.index);
    let other_digest = (0..2).find(|digest| position.contradicts_digest(*digest));
    assert!(other_digest.is_some(), "the checkpoint has no digest");
    checkpoint.index = CheckpointIndex::new(position.index, other_digest).encode();
    let gateway_key = load_signing_key(&load_config(&cluster, GATEWAYS[0]).key_file)?;
    record.checkpoint = Signed::sign(checkpoint, &gateway_key);
    checkpoints.insert_record(record);
    let content = encode_message(&(version, sequence, checkpoints));
    fs::write(
        &paths[0],
        encode_message(&(Hash::digest(&content), &content[..])),
    )?;
    fs::remove_file(&paths[1])?;

    cluster.restart_node(&coordinator.name)?;
    wait_for_log_line(&cluster, GATEWAYS[0], "rolled back: coordinator-0 holds").await?;
    start_blocked_gateways(&cluster, &GATEWAYS[..1], VETO_TEXT).await;
    Ok(())
}
