//! A group that lacks some enrollments.

use frostproof_check::Checker;
use frostproof_evidence::parse_bundle_json;
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    records::AttemptRecord,
};
use frostproof_protocol::Manifest;
use serde_json::json;

use super::{create_request, registry::*};
use crate::support::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn group_signs_and_excludes_with_11_of_15_enrollments() {
    let cluster =
        TestCluster::start(json!([{"node": "signer-7", "behavior": "invalid_share"}])).await;
    let (client, group) = (&cluster.client, publish_group(&cluster).await.unwrap());
    wait_for_serial(&cluster, 2).await.unwrap();
    let signers = Vec::from_iter(list_signers(&cluster));
    for node in &signers[5..] {
        enroll_signer(&cluster, node).await.unwrap();
    }
    let group_id = group.parse().unwrap();
    let detail = client.get_group(&group_id).await.unwrap().other_fields["detail"].to_string();
    assert!(
        detail.contains("waits for the enrollment of 1 of"),
        "{detail}"
    );

    enroll_signer(&cluster, signers[4]).await.unwrap();
    let members = client.get_group(&group_id).await.unwrap().members;
    let unenrolled_names = Vec::from_iter(
        (members.iter())
            .filter(|member| member.other_fields["reason"] == "not_enrolled")
            .map(|member| member.name.to_string()),
    );
    assert_eq!(unenrolled_names.len(), 4);
    assert!((signers[..4].iter()).all(|node| unenrolled_names.contains(&node.name)));

    // The behavior reads the manifest at the start.
    cluster.restart_node("signer-7").unwrap();
    cluster.arm().unwrap();
    let sign_until_exclusion = async || {
        (client.sign(&create_request(&group, "release"), WAIT_TIMEOUT)).await?;
        Ok(client.list_exclusions().await?.pop())
    };
    let exclusion = wait_until("the cheater is excluded", sign_until_exclusion).await;
    let evidence_id = exclusion.unwrap().evidence_id;
    let bundle = client.get_evidence(&evidence_id).await.unwrap();
    let extract = client.get_evidence_manifest(&evidence_id).await.unwrap();
    Checker::new(&Manifest::from_json(&extract).unwrap())
        .check_evidence(&parse_bundle_json(&bundle).unwrap())
        .unwrap();
    let attempts = cluster.list_records::<AttemptRecord>();
    assert!(!attempts.is_empty());
    for (_, attempt) in attempts {
        let mut names = attempt.members.iter();
        assert!(
            !names.any(|name| unenrolled_names.contains(&name.to_string())),
            "{attempt:?}"
        );
    }
}
