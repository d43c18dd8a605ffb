//! Published editions and uploaded enrollments.

use std::{fs, sync::Arc};

use frostproof_check::Checker;
use frostproof_client::{Client, ClientOptions, Error, ManifestStatus};
use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_evidence::parse_bundle_json;
use frostproof_gateway::{Edition, write_backup};
use frostproof_lab::{
    directory::Topology,
    harness::{WAIT_TIMEOUT, wait_until},
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    Manifest, ManifestDocument, Signed, SigningKey, TokenBinding, get_public_key,
};
use frostproof_provision::{
    create_signer_token, load_signing_key, publication::Signatures, read_manifest, save_manifest,
};
use frostproof_replication::{OperatorClient, SnapshotSink, StateMachine};
use frostproof_store::Store;
use serde_json::json;

use super::{create_request, dead_gateway::load_config, registry::*};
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

fn connect_to_gateway(cluster: &TestCluster, index: usize) -> Client {
    let url = &cluster.cluster.gateway_urls[index];
    Client::new(ClientOptions::new([url], Some(&cluster.cluster.token))).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_concurrent_editions_of_a_serial_is_committed() {
    let cluster = TestCluster::start(json!([])).await;
    let editions = [false, true].map(|is_retired| {
        sign_edition(&cluster, |document| document.groups[0].retired = is_retired).unwrap()
    });
    let clients = [0, 1, 2].map(|index| connect_to_gateway(&cluster, index));
    let (first, second) = tokio::join!(
        clients[0].publish_manifest(&editions[0]),
        clients[1].publish_manifest(&editions[1])
    );
    let is_retired = second.is_ok();
    let error = if is_retired { first } else { second }.unwrap_err();
    assert!(
        error.to_string().contains("needs a serial above 2"),
        "{error}"
    );
    wait_for_serial(&cluster, 2).await.unwrap();
    for client in clients {
        assert_eq!(
            client.list_groups().await.unwrap()[0].other_fields["retired"],
            is_retired
        );
        let status = client.get_manifest_status().await.unwrap();
        assert_eq!(
            [status.conflicting_gateways, status.conflicting_signers].concat(),
            []
        );
    }
}

/// The node key of a gateway suffices to commit any command.
#[tokio::test(flavor = "multi_thread")]
async fn unsigned_edition_in_the_log_runs_nowhere_and_is_replaced_by_hand() -> anyhow::Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    publish_edition(&cluster, |_| ()).await?;
    let config = load_config(&cluster, "gateway-0");
    let backup_path = cluster.cluster.directory.join("backup");
    write_backup(&config, &backup_path).await?;
    let mut store = Store::open(&cluster.cluster.directory.join("copy"))?;
    let mut sink = store.create_snapshot_sink()?;
    sink.read_from(&mut fs::File::open(backup_path)?)?;
    store.install_snapshot(sink)?;

    let forged = sign_edition(&cluster, |document| {
        (document.serial, document.groups[0].retired) = (u64::MAX, true)
    })?;
    let commands = Edition::from(Arc::new(Manifest::new(forged.manifest)?))
        .create_commands(&store.get_reader(), None)?;
    let node_key = load_signing_key(&config.key_file)?;
    let operator = OperatorClient::connect(&node_key, config.replication_listen).await?;
    for command in commands.unwrap().into_sequence() {
        operator.propose(command.encode()).await?;
    }
    for index in 0..3 {
        let client = connect_to_gateway(&cluster, index);
        assert_eq!(client.get_manifest_status().await?.serial, 2);
        let status = client.get_status().await?;
        assert_eq!(status.other_fields["ready"], false);
    }

    save_manifest(
        &cluster.cluster.manifest,
        &sign_edition(&cluster, |_| ())?.manifest,
    )?;
    cluster.wait_until_ready().await?;
    assert_eq!(cluster.client.get_manifest_status().await?.serial, 3);
    cluster.sign_release("group-0", 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_gateway_whose_file_redefines_a_group_serves_only_the_committed_key()
-> anyhow::Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    cluster.sign_release("group-0", 1).await?;
    let other = Deployment::generate(&DealerOptions {
        seed: 1234,
        ..DealerOptions::default()
    })?;
    let redefined = sign_edition(&cluster, |document| {
        let (group, other) = (&mut document.groups[0], &other.document.groups[0]);
        (group.group_key, group.members) = (other.group_key, other.members.clone());
    })?;
    replace_with_own_file(&cluster, "gateway-2", &redefined.manifest);

    let http = frostproof_lab::http::create_client_builder().build()?;
    let fetch_key = async |index: usize| {
        let url = format!(
            "{}/v1/groups/group-0/public-key",
            cluster.cluster.gateway_urls[index]
        );
        let response = http.get(url).send().await?;
        anyhow::Ok((response.status().as_u16(), response.text().await?))
    };
    let expected = fetch_key(0).await?;
    let wait_for_answer = async |text: &str| {
        let has_answer = async || {
            let Ok(answer) = fetch_key(2).await else {
                return Ok(None);
            };
            assert!(answer.0 == 503 || answer == expected, "{answer:?}");
            Ok(answer.1.contains(text).then_some(()))
        };
        wait_until(text, has_answer).await
    };
    wait_for_answer("manifest_mismatch").await?;
    let list_result = http.get(format!("{}/v1/groups", cluster.cluster.gateway_urls[2]));
    assert_eq!(
        list_result
            .bearer_auth(&cluster.cluster.token)
            .send()
            .await?
            .status(),
        503
    );
    // The first edition is unsigned until then.
    publish_edition(&cluster, |document| document.serial = 1).await?;
    wait_for_answer(&expected.1).await
}

/// Restarts the node `name` with an empty disk and `document` as its `manifest` file.
fn replace_with_own_file(cluster: &TestCluster, name: &str, document: &ManifestDocument) {
    let node = cluster.cluster.get_node(name).unwrap();
    cluster.kill_node(name).unwrap();
    cluster.wipe_node(name).unwrap();
    save_manifest(node.config.with_file_name("manifest.json"), document).unwrap();
    let config = fs::read_to_string(&node.config).unwrap();
    fs::write(
        &node.config,
        config.replace("../../manifest.json", "manifest.json"),
    )
    .unwrap();
    cluster.restart_node(name).unwrap();
}

/// Gives the node `name` serial 2 as a file, publishes other content under that serial, and returns
/// the status once every node has reported it. The gateways hold no trace of the first edition.
async fn publish_beside_installed_edition(name: &str) -> ManifestStatus {
    let cluster = TestCluster::start(json!([])).await;
    let first = sign_edition(&cluster, |document| document.groups[0].formats.truncate(1)).unwrap();
    replace_with_own_file(&cluster, name, &first.manifest);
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
async fn status_names_a_signer_with_another_edition_of_the_same_serial() {
    let status = publish_beside_installed_edition("signer-0").await;
    assert_eq!(status.conflicting_signers, ["signer-0".parse().unwrap()]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the gateways refuse the retired signer")]
async fn known_issue_k20_retired_signer_does_not_receive_the_edition() {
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
async fn gateway_that_cannot_verify_the_edition_gives_no_final_rejection_until_it_has_the_file() {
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
    let key = SigningKey::from_bytes(&[1; 32]);
    let token = create_signer_token(&key, get_unix_ms());
    let binding = Signed::sign(
        TokenBinding::new(&edition.manifest.deployment_id, &token),
        &key,
    );
    for (url, expected_status) in [(&urls[2], 503), (&urls[0], 403)] {
        let call = http
            .get(format!("{url}/v1/signer/manifest"))
            .header(TokenBinding::SIGNATURE_FIELD, binding.signature.to_string())
            .bearer_auth(&token);
        assert_eq!(call.send().await.unwrap().status(), expected_status);
    }
    let readiness = http
        .get(format!("{}/readyz", urls[2]))
        .send()
        .await
        .unwrap();
    let text = readiness.text().await.unwrap();
    assert!(text.contains("no registry key is pinned"), "{text}");
    save_manifest(&cluster.cluster.manifest, &edition.manifest).unwrap();
    cluster.wait_until_ready().await.unwrap();
    wait_for_serial(&cluster, 2).await.unwrap();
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

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_cannot_verify_the_edition_exports_that_it_is_not_ready() {
    let cluster = TestCluster::start(json!([])).await;
    let config = &cluster.cluster.get_node("gateway-2").unwrap().config;
    fs::remove_file(config.with_file_name("registry.pub")).unwrap();
    let (urls, token) = (&cluster.cluster.gateway_urls, &cluster.cluster.token);
    let client = Client::new(ClientOptions::new([&urls[0]], Some(token))).unwrap();
    let edition = sign_edition(&cluster, |_| ()).unwrap();
    // The call would also wait for that gateway.
    tokio::spawn(async move { while client.publish_manifest(&edition).await.is_err() {} });
    let http = frostproof_lab::http::create_client_builder()
        .build()
        .unwrap();
    let fetch_text = async |path| {
        let call = http.get(format!("{}{path}", urls[2])).bearer_auth(token);
        call.send().await?.text().await
    };
    // The gauge is also 0 during an election, which `/readyz` would name instead.
    let mut observation_count = 0;
    let observe_gauge = async || {
        let is_unready = fetch_text("/readyz")
            .await?
            .contains("no registry key is pinned");
        let metrics = fetch_text("/metrics").await?;
        let value =
            (metrics.lines()).find_map(|line| line.strip_prefix("frostproof_gateway_ready "));
        let is_gauge_set = value
            .map(|value| value.starts_with('1'))
            .filter(|_| is_unready);
        observation_count += usize::from(is_gauge_set.is_some());
        Ok(is_gauge_set.filter(|is_set| *is_set || observation_count >= 10))
    };
    let is_gauge_set = wait_until("the gateway is not ready", observe_gauge)
        .await
        .unwrap();
    assert!(!is_gauge_set, "the gauge of an unready gateway is 1");
}
