//! Signing and blame with payloads up to the limit.

use frostproof_check::{Checker, Outcome};
use frostproof_client::{SignRequest, Statement};
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    harness::{WAIT_TIMEOUT, wait_until},
};
use frostproof_protocol::{Hash, MAX_PAYLOAD_BYTES};
use frostproof_provision::read_manifest;
use serde_json::json;

use crate::support::{TestCluster, create_request};

fn create_sbom_request() -> SignRequest {
    let components = (0..8000_u32).map(|index| {
        json!({
            "type": "library",
            "name": format!("package-{index}"),
            "version": "1.0.0",
            "purl": format!("pkg:npm/package-{index}@1.0.0"),
            "hashes": [{"alg": "SHA-256", "content": Hash::digest(&index.to_le_bytes())}],
        })
    });
    let payload = json!({
        "_type": "https://in-toto.io/Statement/v1",
        "subject": [{"name": "widget-1.0.tgz", "digest": {"sha256": Hash::digest(b"widget")}}],
        "predicateType": "https://cyclonedx.org/bom",
        "predicate": {"bomFormat": "CycloneDX", "specVersion": "1.6", "components": Vec::from_iter(components)},
    })
    .to_string();
    assert!(payload.len() > 1_500_000);
    let statement = Statement::Dsse {
        payload_type: "application/vnd.in-toto+json".to_owned(),
        payload: payload.into(),
    };
    SignRequest::new("group-0".parse().unwrap(), statement)
}

#[tokio::test(flavor = "multi_thread")]
async fn signs_a_cyclonedx_statement_of_8000_components() {
    let cluster = TestCluster::start(json!([])).await;
    // The client verifies the signature under its pinned key.
    cluster
        .client
        .sign(&create_sbom_request(), WAIT_TIMEOUT)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn group_without_the_setting_rejects_more_than_1_mib() {
    let topology = Topology {
        payload_limit: 1 << 20,
        ..Topology::default()
    };
    let cluster = TestCluster::start_with(&topology, NodeSettings::new(), json!([])).await;
    let manifest = std::fs::read_to_string(&cluster.cluster.manifest).unwrap();
    assert!(!manifest.contains("max_payload_bytes"));
    let error = cluster
        .client
        .sign(&create_sbom_request(), WAIT_TIMEOUT)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("max_payload_bytes of group group-0 is 1048576"),
        "{error}"
    );
    let request = create_request("group-0", &"a".repeat(1 << 20));
    cluster.client.sign(&request, WAIT_TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn cheater_on_the_largest_payload_is_excluded_and_an_empty_signer_fetches_the_bundle() {
    let cluster =
        TestCluster::start(json!([{"node": "signer-7", "behavior": "invalid_share"}])).await;
    cluster.arm().unwrap();
    // Every set needs the cheater until the restart below.
    for index in 10..15 {
        cluster.wipe_node(&format!("signer-{index}")).unwrap();
    }
    let request = create_request("group-0", &"a".repeat(MAX_PAYLOAD_BYTES));
    let exclude_cheater = async {
        let get_exclusion = async || Ok(cluster.client.list_exclusions().await?.pop());
        let exclusion = wait_until("the cheater is excluded", get_exclusion)
            .await
            .unwrap();
        cluster.restart_node("signer-10").unwrap();
        exclusion
    };
    let (result, exclusion) =
        tokio::join!(cluster.client.sign(&request, WAIT_TIMEOUT), exclude_cheater);
    result.unwrap();
    assert_eq!(&*exclusion.member, "signer-7");

    let bundle = cluster
        .client
        .get_evidence(&exclusion.evidence_id)
        .await
        .unwrap();
    assert!(bundle.len() > MAX_PAYLOAD_BYTES);
    let path = cluster.cluster.directory.join("bundle.json");
    std::fs::write(&path, bundle).unwrap();
    let manifest = read_manifest(&cluster.cluster.manifest).unwrap();
    assert_eq!(
        Checker::new(&manifest).check_file(&path).verdict,
        Outcome::Proven
    );
}
