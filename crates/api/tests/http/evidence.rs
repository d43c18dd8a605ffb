use std::sync::Arc;

use frostproof_evidence::{
    fixture::derive_node_key, parse_bundle_json, verify_equivocation, verify_exclusion,
};
use frostproof_protocol::{
    Canonical, Case, EquivocationProof, Evidence, Hash, Manifest, RoundHeader, Signed,
};
use frostproof_store::{CaseKey, CaseRecord, Command, MemberKey};
use serde_json::{Value, json};

use crate::cluster::*;

pub fn exclude_member(cluster: &Cluster, group: &str, member: u8) {
    let round = cluster
        .fixture
        .create_round(group, 0..10, b"unpublished", member.into());
    let proof = round.create_invalid_proof(member.into());
    let accused = MemberKey {
        descriptor_hash: round.group.descriptor_hash,
        member,
    };
    let key = CaseKey {
        accused,
        coordinator_key: round.header.body.round_id.coordinator_key,
    };
    let case = Case {
        header: round.header,
        proof: proof.clone(),
    };
    cluster.commit_command(Command::OpenCase(Arc::new(CaseRecord {
        key,
        case_id: proof.compute_hash(),
        case,
    })));
    cluster.commit_command(Command::Exclude {
        key,
        group: group.parse().unwrap(),
        member: round.group.member_names[usize::from(member)].clone(),
        bundle: Box::new(round.create_bundle(proof)),
        unix_ms: 5,
    });
}

pub fn ban_coordinator(cluster: &Cluster) {
    let first = cluster
        .fixture
        .create_round("group-0", 0..10, b"first", 99)
        .header;
    let header = RoundHeader {
        package_hash: Hash([1; 32]),
        ..first.body
    };
    let second = Signed::sign(header, &derive_node_key("coordinator-0"));
    let proof = Box::new(EquivocationProof { first, second });
    cluster.commit_command(Command::Ban {
        coordinator: "coordinator-0".parse().unwrap(),
        proof,
        unix_ms: 6,
    });
}

fn get_evidence_path(item: &Value) -> String {
    format!("/v1/evidence/{}", item["evidence_id"].as_str().unwrap())
}

async fn export_evidence(client: &Client, item: &Value) -> (Evidence, Manifest) {
    let path = get_evidence_path(item);
    let bundle = client.get(&path).await.text;
    let manifest = client.get(&format!("{path}/manifest")).await.text;
    (
        parse_bundle_json(bundle.as_bytes()).unwrap(),
        Manifest::from_json(manifest.as_bytes()).unwrap(),
    )
}

#[tokio::test]
async fn exported_evidence_verifies_against_exported_manifest() {
    let (cluster, _, follower) = Cluster::start(Default::default()).await;
    let client = &follower.client;
    for member in 0..6 {
        exclude_member(&cluster, "group-0", member);
    }
    ban_coordinator(&cluster);

    let first_page = client
        .get("/v1/exclusions?cursor=&limit=4")
        .await
        .expect_status(200);
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let last_page = client
        .get(&format!("/v1/exclusions?cursor={cursor}"))
        .await
        .expect_status(200);
    let group = client.get("/v1/groups/group-0").await.expect_status(200);
    let exclusions = group["exclusions"].as_array().unwrap();
    assert_eq!(first_page["items"], json!(exclusions[..4]));
    assert_eq!(
        last_page,
        json!({"items": exclusions[4..], "next_cursor": null})
    );
    assert_eq!(group["spare_member_count"], -1);
    assert_eq!(
        (
            &group["members"][5]["excluded"],
            &group["members"][6]["excluded"]
        ),
        (&json!(true), &json!(false))
    );

    let (Evidence::Exclusion(bundle), manifest) = export_evidence(client, &exclusions[0]).await
    else {
        panic!("expected an exclusion bundle");
    };
    assert_eq!(
        json!(
            verify_exclusion(&manifest, &bundle)
                .unwrap()
                .get_accused_name()
        ),
        exclusions[0]["member"]
    );
    let ban = client.get("/v1/equivocations").await.json["items"][0].take();
    let (Evidence::Equivocation(proof), manifest) = export_evidence(client, &ban).await else {
        panic!("expected an equivocation proof");
    };
    assert_eq!(
        json!(
            verify_equivocation(&manifest, &proof)
                .unwrap()
                .get_coordinator_name()
        ),
        ban["coordinator"]
    );
}

#[tokio::test]
async fn bundle_is_hidden_from_tokens_of_other_groups() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    exclude_member(&cluster, "group-0", 0);
    let path = get_evidence_path(&leader.client.get("/v1/exclusions").await.json["items"][0]);
    let issued = leader.client.issue_token(json!(["group-1"])).await;
    let scoped = leader.client.with_token(issued["token"].as_str().unwrap());
    assert_eq!(scoped.get("/v1/exclusions").await.json["items"], json!([]));
    scoped
        .get(&path)
        .await
        .expect_problem(404, "evidence_not_found");
    scoped
        .get(&format!("{path}/manifest"))
        .await
        .expect_problem(404, "evidence_not_found");
    scoped
        .get(&format!("/v1/evidence/{}", Hash([0; 32])))
        .await
        .expect_problem(404, "evidence_not_found");
}
