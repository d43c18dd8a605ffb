//! Published editions and uploaded enrollments.

use std::fs;

use frostproof_check::Checker;
use frostproof_client::{Client, ClientOptions, Error, ManifestStatus};
use frostproof_evidence::parse_bundle_json;
use frostproof_lab::{
    directory::Topology,
    harness::{WAIT_TIMEOUT, wait_until},
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Manifest, Signed, get_public_key};
use frostproof_provision::{
    load_signing_key,
    publication::{RegistryKeys, Signatures},
    read_manifest, save_manifest,
};
use serde_json::json;

use super::{create_request, registry::*};
use crate::support::TestCluster;

#[track_caller]
fn assert_rejected<T: std::fmt::Debug>(
    result: Result<T, Error>,
    status: u16,
    expected_detail: &str,
) {
    assert!(
        matches!(&result, Err(Error::Rejected(problem)) if problem.status == status && problem.detail.contains(expected_detail)),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn banned_coordinator_is_replaced_with_no_member_acting() {
    let cluster =
        TestCluster::start(json!([{"node": "coordinator-1", "behavior": "equivocate"}])).await;
    cluster.arm().unwrap();
    cluster.kill_node("coordinator-0").unwrap();
    let replace_after_ban = async {
        let get_ban = async || Ok(cluster.client.list_equivocations().await?.pop());
        wait_until("the coordinator is banned", get_ban).await?;
        replace_coordinator(&cluster, "coordinator-1", "coordinator-2").await?;
        cluster.sign_release("group-0", 5).await
    };
    cluster.run_under_load(replace_after_ban).await;
    cluster.check_promises().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_keep_an_edition_and_fetch_it_again_after_losing_their_disks() {
    let cluster = TestCluster::start(json!([])).await;
    // No node's own file has this edition, and its content differs for each of them.
    let edition = sign_edition(&cluster, |document| document.groups[0].formats.truncate(1));
    cluster
        .client
        .publish_manifest(&edition.unwrap())
        .await
        .unwrap();
    wait_for_serial(&cluster, 2).await.unwrap();
    for node in &cluster.cluster.nodes {
        cluster.kill_node(&node.name).unwrap();
    }
    for name in ["gateway-0", "coordinator-0", "signer-0"] {
        cluster.wipe_node(name).unwrap();
    }
    for node in &cluster.cluster.nodes {
        cluster.restart_node(&node.name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    wait_for_serial(&cluster, 2).await.unwrap();
    cluster.sign_release("group-0", 5).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_gateway_with_another_edition_of_the_same_serial() {
    let cluster = TestCluster::start(json!([])).await;
    let options = ClientOptions::new(
        &cluster.cluster.gateway_urls[..1],
        Some(&cluster.cluster.token),
    );
    let client = Client::new(options).unwrap();
    let wait_for_conflicts = async |serial, expected_names: &[&str]| {
        let has_status = async || {
            let status = client.get_manifest_status().await?;
            let names = status.conflicting_gateways.iter().map(ToString::to_string);
            let is_loaded = (status.nodes.iter()).all(|node| node.serial == Some(serial));
            Ok((is_loaded && names.eq(expected_names.iter().copied())).then_some(()))
        };
        wait_until("the status has the expected conflicts", has_status)
            .await
            .unwrap();
    };
    // The first publication reaches only gateway-0, since the others pin no registry key.
    let other_names = ["gateway-1", "gateway-2"];
    let key_paths = other_names
        .map(|name| RegistryKeys::get_path(&cluster.cluster.get_node(name).unwrap().key_file));
    for path in &key_paths {
        fs::rename(path, path.with_extension("old")).unwrap();
    }
    let first = sign_edition(&cluster, |document| document.groups[0].retired = true).unwrap();
    let is_published = async || {
        let status = client.get_manifest_status().await?;
        Ok(status.published_serial.filter(|serial| *serial == 2))
    };
    tokio::select! {
        result = client.publish_manifest(&first) => panic!("{result:?}"),
        result = wait_until("gateway-0 offers the edition", is_published) => result.unwrap(),
    };
    cluster.kill_node("gateway-0").unwrap();
    for path in &key_paths {
        fs::rename(path.with_extension("old"), path).unwrap();
    }
    let second = sign_edition(&cluster, |_| ()).unwrap();
    cluster.client.publish_manifest(&second).await.unwrap();
    cluster.restart_node("gateway-0").unwrap();
    wait_for_conflicts(2, &other_names).await;

    let correction = publish_edition(&cluster, |document| document.serial = 3);
    correction.await.unwrap();
    wait_for_conflicts(3, &[]).await;
}

/// Gives the node `name` serial 2 as a file, publishes other content under that serial, and returns
/// the status once every node has reported it. The gateways hold no trace of the first edition.
async fn publish_beside_installed_edition(name: &str) -> ManifestStatus {
    let cluster = TestCluster::start(json!([])).await;
    let first = sign_edition(&cluster, |document| document.groups[0].formats.truncate(1)).unwrap();
    let node = cluster.cluster.get_node(name).unwrap();
    cluster.kill_node(name).unwrap();
    cluster.wipe_node(name).unwrap();
    save_manifest(node.config.with_file_name("manifest.json"), &first.manifest).unwrap();
    let config = fs::read_to_string(&node.config).unwrap();
    fs::write(
        &node.config,
        config.replace("../../manifest.json", "manifest.json"),
    )
    .unwrap();
    cluster.restart_node(name).unwrap();
    publish_edition(&cluster, |_| ()).await.unwrap();
    let get_status = async || {
        let status = cluster.client.get_manifest_status().await?;
        Ok((status.nodes.iter().all(|node| node.serial == Some(2))).then_some(status))
    };
    (wait_until("every node has loaded serial 2", get_status).await).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_coordinator_with_another_edition_of_the_same_serial() {
    let status = publish_beside_installed_edition("coordinator-0").await;
    assert_eq!(status.conflicting_gateways, []);
    assert_eq!(
        status.conflicting_coordinators,
        ["coordinator-0".parse().unwrap()]
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the status shows a signer's serial and no conflict")]
async fn known_issue_status_misses_a_signer_with_another_edition_of_the_same_serial() {
    let status = publish_beside_installed_edition("signer-0").await;
    assert!(
        serde_json::to_string(&status)
            .unwrap()
            .matches("\"signer-0\"")
            .count()
            > 1,
        "known issue: the status shows a signer's serial and no conflict"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the gateways refuse the retired signer")]
async fn known_issue_retired_signer_does_not_receive_the_edition() {
    let cluster = TestCluster::start(json!([])).await;
    cluster.kill_node("signer-0").unwrap();
    let retirement = publish_edition(&cluster, |document| document.signers[0].retired = true);
    retirement.await.unwrap();
    wait_for_serial(&cluster, 2).await.unwrap();
    let log_path = &cluster.cluster.get_node("signer-0").unwrap().log;
    let offset = fs::read(log_path).unwrap().len();
    cluster.restart_node("signer-0").unwrap();
    let manifest = read_manifest(&cluster.cluster.manifest).unwrap();
    let get_result = async || {
        let log = String::from_utf8_lossy(&fs::read(log_path)?[offset..]).into_owned();
        let is_refused = manifest.get_document().gateways.iter().all(|gateway| {
            (log.lines())
                .any(|line| line.contains(&gateway.address) && line.contains("CertificateUnknown"))
        });
        let is_loaded = log.contains("the manifest retires this signer");
        Ok((is_loaded || is_refused).then_some(is_loaded))
    };
    let is_loaded = wait_until("the signer has the edition or is refused", get_result);
    assert!(
        is_loaded.await.unwrap(),
        "known issue: the gateways refuse the retired signer"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_refuse_an_edition_that_is_forged_altered_or_not_permitted() {
    let cluster = TestCluster::start(json!([])).await;
    let valid = sign_edition(&cluster, |_| ()).unwrap();
    let [mut forged, mut altered, mut misordered] = [(); 3].map(|()| valid.clone());
    let other_key = load_signing_key(&cluster.cluster.client_key_file).unwrap();
    forged.signatures =
        Signatures::sign(&Manifest::new(valid.manifest.clone()).unwrap(), &other_key);
    altered.manifest.groups[0].retired = true;
    misordered.signatures.extracts.swap(0, 1);
    let truncated = sign_edition(&cluster, |document| document.groups.truncate(1)).unwrap();
    for (edition, expected_detail) in [
        (forged, "has signed it"),
        (altered, "changed after it was signed"),
        (misordered, "has signed it"),
        (truncated, "the entry was deleted"),
    ] {
        assert_rejected(
            cluster.client.publish_manifest(&edition).await,
            400,
            expected_detail,
        );
    }
    wait_for_serial(&cluster, 1).await.unwrap();
    for _ in 0..2 {
        cluster.client.publish_manifest(&valid).await.unwrap();
    }
    wait_for_serial(&cluster, 2).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn uploaded_enrollments_make_evidence_checkable_and_cannot_be_retracted() {
    let cluster =
        TestCluster::start(json!([{"node": "signer-7", "behavior": "invalid_share"}])).await;
    let (client, group) = (&cluster.client, add_group(&cluster).await.unwrap());
    wait_for_serial(&cluster, 2).await.unwrap();
    // The behavior reads the manifest at the start.
    cluster.restart_node("signer-7").unwrap();
    cluster.arm().unwrap();
    let sign_until_exclusion = async || {
        client
            .sign(&create_request(&group, "release"), WAIT_TIMEOUT)
            .await?;
        Ok(client.list_exclusions().await?.pop())
    };
    let exclusion = wait_until("the cheater is excluded", sign_until_exclusion)
        .await
        .unwrap();

    let load_key =
        |name| load_signing_key(&cluster.cluster.get_node(name).unwrap().key_file).unwrap();
    let (key, now_ms) = (load_key("signer-7"), get_unix_ms());
    let manifest = read_manifest(&cluster.cluster.manifest).unwrap();
    let earlier = manifest
        .get_signer(&get_public_key(&key))
        .unwrap()
        .enrollment
        .clone()
        .unwrap();
    let forged = Signed::sign(earlier.body.clone(), &load_key("signer-8"));
    for (caller, unix_ms, enrollment, status, expected_detail) in [
        ("signer-7", now_ms, &earlier, 400, "omits a group"),
        ("signer-7", now_ms, &forged, 400, "does not verify"),
        ("signer-8", now_ms, &earlier, 400, "the enrollment is for"),
        (
            "signer-7",
            now_ms - 3_600_000,
            &earlier,
            401,
            "check the clock",
        ),
        ("coordinator-0", now_ms, &earlier, 403, "no active signer"),
    ] {
        let client = create_operator_client(&cluster, &load_key(caller), unix_ms).unwrap();
        assert_rejected(
            client.upload_enrollment(enrollment).await,
            status,
            expected_detail,
        );
    }

    let bundle = client.get_evidence(&exclusion.evidence_id).await.unwrap();
    let extract = client
        .get_evidence_manifest(&exclusion.evidence_id)
        .await
        .unwrap();
    let extract = Manifest::from_json(&extract).unwrap();
    Checker::new(&extract)
        .check_evidence(&parse_bundle_json(&bundle).unwrap())
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn signer_with_the_whole_manifest_accepts_a_delivered_extract() {
    let topology = Topology {
        signers: 16,
        groups: 1,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, Default::default(), json!([])).await;
    for node in list_signers(&cluster) {
        cluster.wipe_node(&node.name).unwrap();
        std::fs::copy(
            &cluster.cluster.manifest,
            node.config.with_file_name("manifest.json"),
        )
        .unwrap();
        cluster.restart_node(&node.name).unwrap();
    }
    publish_edition(&cluster, |_| ()).await.unwrap();
    wait_for_serial(&cluster, 2).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_with_an_older_edition_gives_no_final_rejection() {
    let cluster = TestCluster::start(json!([])).await;
    let config = &cluster.cluster.get_node("gateway-2").unwrap().config;
    std::fs::remove_file(config.with_file_name("registry.pub")).unwrap();
    let (urls, token) = (&cluster.cluster.gateway_urls, &cluster.cluster.token);
    let client = Client::new(ClientOptions::new([&urls[0]], Some(token))).unwrap();
    let edition = sign_edition(&cluster, |_| ()).unwrap();
    let publish = async || Ok(client.publish_manifest(&edition).await.ok());
    wait_until("a majority has the edition", publish)
        .await
        .unwrap();
    let http = frostproof_lab::http::create_client_builder()
        .build()
        .unwrap();
    for (url, expected_code) in [
        (&urls[2], "manifest_mismatch"),
        (&urls[0], "group_not_found"),
    ] {
        let submission = http.post(format!("{url}/v1/groups/added/requests"));
        for call in [
            http.get(format!("{url}/v1/groups/added/public-key")),
            submission
                .bearer_auth(token)
                .body(r#"{"format": "raw", "payload": ""}"#),
        ] {
            let has_code = async || {
                let text = call.try_clone().unwrap().send().await?.text().await?;
                Ok(text.contains(expected_code).then_some(()))
            };
            wait_until(expected_code, has_code).await.unwrap();
        }
    }
}

/// A starting coordinator's links connect together, so its driver handles their events in one batch.
#[tokio::test(flavor = "multi_thread")]
async fn restarted_coordinator_reports_its_serial_to_every_gateway() {
    let cluster = TestCluster::start(json!([])).await;
    let wait_for_reports = async |expected| {
        for url in &cluster.cluster.gateway_urls {
            let client =
                Client::new(ClientOptions::new([url], Some(&cluster.cluster.token))).unwrap();
            let has_report = async || {
                let mut nodes = client.get_manifest_status().await?.nodes.into_iter();
                Ok(nodes.find(|node| &*node.name == "coordinator-0" && node.serial == expected))
            };
            wait_until("the gateway has the report", has_report)
                .await
                .unwrap();
        }
    };
    for _ in 0..40 {
        cluster.kill_node("coordinator-0").unwrap();
        wait_for_reports(None).await;
        cluster.restart_node("coordinator-0").unwrap();
        wait_for_reports(Some(1)).await;
    }
}
