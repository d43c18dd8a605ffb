use std::{collections::HashSet, path::Path};

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_check::{Checker, Outcome};
use frostproof_lab::{
    harness::wait_until,
    records::{CaseRecord, EnvelopeRecord, InjectionRecord, InvalidShareRecord, RecordedAnswer},
    stats::{Scraper, sum_metric},
};
use frostproof_protocol::Hash;
use frostproof_provision::read_manifest;
use serde_json::{Value, json};

use crate::support::TestCluster;

async fn fetch_bundle(cluster: &TestCluster, evidence_id: &Hash) -> Value {
    serde_json::from_slice(&cluster.client.get_evidence(evidence_id).await.unwrap()).unwrap()
}

fn check_bundle(cluster: &TestCluster, bundle: &Value) -> Outcome {
    let path = cluster.cluster.directory.join("bundle.json");
    std::fs::write(&path, bundle.to_string()).unwrap();
    let manifest = read_manifest(Path::new(&cluster.cluster.manifest)).unwrap();
    Checker::new(&manifest).check_file(&path).verdict
}

/// Returns the JSON pointer of every number and string under `pointer`.
fn list_fields(value: &Value, pointer: String) -> Vec<String> {
    match value {
        Value::Object(fields) => (fields.iter())
            .flat_map(|(name, field)| list_fields(field, format!("{pointer}/{name}")))
            .collect(),
        Value::Array(items) => (items.iter().enumerate())
            .flat_map(|(index, item)| list_fields(item, format!("{pointer}/{index}")))
            .collect(),
        _ => vec![pointer],
    }
}

/// Each altered bundle still parses, so it is the verification that must reject it.
fn assert_every_field_is_protected(
    cluster: &TestCluster,
    bundle: &Value,
    expected_field_count: usize,
) {
    let pointers = list_fields(&bundle["evidence"], "/evidence".to_owned());
    assert_eq!(pointers.len(), expected_field_count);
    for pointer in pointers {
        let mut altered = bundle.clone();
        let field = altered.pointer_mut(&pointer).unwrap();
        let flip_bit = |mut bytes: Vec<u8>| {
            bytes[0] ^= 1;
            bytes
        };
        *field = match field.as_str() {
            None => (field.as_u64().unwrap() + 1).into(),
            Some(text) => match hex::decode(text) {
                Ok(bytes) => hex::encode(flip_bit(bytes)).into(),
                Err(_) => STANDARD
                    .encode(flip_bit(STANDARD.decode(text).unwrap()))
                    .into(),
            },
        };
        assert_eq!(
            check_bundle(cluster, &altered),
            Outcome::NotProven,
            "{pointer}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cheater_is_excluded_on_a_bundle_that_no_change_survives() {
    let behaviors = json!([{"node": "signer-7", "behavior": "invalid_share", "group": "group-1"}]);
    let cluster = TestCluster::start(behaviors).await;
    cluster.arm().unwrap();
    let get_exclusion = async || cluster.client.list_exclusions().await.unwrap().pop();
    let exclusion = cluster
        .sign_until("group-1", "the cheater is excluded", get_exclusion)
        .await;
    assert_eq!(
        (&*exclusion.group, &*exclusion.member),
        ("group-1", "signer-7")
    );

    let bundle = fetch_bundle(&cluster, &exclusion.evidence_id).await;
    assert_eq!(check_bundle(&cluster, &bundle), Outcome::Proven);
    // A package of 37 fields, an envelope of 4, and 6 accusations of 5.
    assert_every_field_is_protected(&cluster, &bundle, 71);
    for index in 0..6 {
        let mut altered = bundle.clone();
        let accusations = altered["evidence"]["exclusion"]["accusations"]
            .as_array_mut()
            .unwrap();
        assert_eq!(accusations.len(), 6);
        accusations.remove(index);
        assert_eq!(check_bundle(&cluster, &altered), Outcome::NotProven);
    }

    for group in ["group-0", "group-1"] {
        cluster.sign_release(group, 20).await.unwrap();
    }
    assert_eq!(cluster.client.list_exclusions().await.unwrap(), [exclusion]);
    let envelopes = cluster.list_records::<EnvelopeRecord>().into_iter();
    let cheaters: HashSet<_> = envelopes
        .filter(|(_, record)| record.injected_invalid)
        .map(|(node, record)| format!("{node} in {}", record.group))
        .collect();
    assert_eq!(cheaters, HashSet::from(["signer-7 in group-1".to_owned()]));
    let observations = cluster.list_records::<InvalidShareRecord>();
    assert!(
        observations
            .iter()
            .any(|(_, record)| &*record.member == "signer-7")
    );
    let accusers: HashSet<_> = (cluster.list_records::<CaseRecord>().into_iter())
        .filter(|(_, record)| record.answer == RecordedAnswer::Accuse)
        .map(|(node, _)| node)
        .collect();
    assert!(accusers.len() >= 6, "{accusers:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn equivocating_coordinator_is_banned_and_no_member_is_blamed() {
    let cluster =
        TestCluster::start(json!([{"node": "coordinator-1", "behavior": "equivocate"}])).await;
    cluster.arm().unwrap();
    // The requests can only go to the equivocator until it is banned.
    cluster.kill_node("coordinator-0").unwrap();
    let replace_coordinator = async {
        let get_ban = async || Ok(cluster.client.list_equivocations().await?.pop());
        let ban = wait_until("the coordinator is banned", get_ban).await?;
        cluster.restart_node("coordinator-0")?;
        Ok(ban)
    };
    let (ban, ()) =
        tokio::try_join!(replace_coordinator, cluster.sign_release("group-0", 5)).unwrap();
    assert_eq!(&*ban.coordinator, "coordinator-1");

    let bundle = fetch_bundle(&cluster, &ban.evidence_id).await;
    assert_eq!(check_bundle(&cluster, &bundle), Outcome::Proven);
    assert_every_field_is_protected(&cluster, &bundle, 10);
    assert_eq!(cluster.client.list_equivocations().await.unwrap(), [ban]);
    assert_eq!(cluster.client.list_exclusions().await.unwrap(), []);
    assert_eq!(cluster.list_records::<CaseRecord>(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn six_false_accusers_cannot_exclude_a_member() {
    let create_accuser = |index| json!({"node": format!("signer-{index}"), "behavior": "false_accuser", "victim": "signer-14"});
    let cluster = TestCluster::start((0..6).map(create_accuser).collect()).await;
    cluster.arm().unwrap();
    // Leaves exactly 10 members, so that all six accuse the victim in every round.
    for index in 9..14 {
        cluster.kill_node(&format!("signer-{index}")).unwrap();
    }
    for _ in 0..3 {
        cluster.sign_release("group-0", 10).await.unwrap();
    }
    let injections = cluster.list_records::<InjectionRecord>().into_iter();
    assert_eq!(
        injections
            .map(|(node, _)| node)
            .collect::<HashSet<_>>()
            .len(),
        6
    );
    assert_eq!(cluster.list_records::<CaseRecord>(), []);
    cluster.assert_nobody_is_blamed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_and_slow_members_are_not_blamed() {
    let cluster = TestCluster::start(json!([
        {"node": "signer-0", "behavior": "silent", "phase": "share"},
        {"node": "signer-1", "behavior": "silent", "phase": "share"},
        {"node": "signer-2", "behavior": "silent", "phase": "share"},
        {"node": "signer-3", "behavior": "silent", "phase": "all"},
        {"node": "signer-4", "behavior": "silent", "phase": "all"},
        {"node": "signer-5", "behavior": "slow", "delay_ms": 300, "jitter_ms": 100},
    ]))
    .await;
    cluster.arm().unwrap();
    let has_withheld = async || cluster.list_records::<InjectionRecord>().pop();
    cluster
        .sign_until("group-0", "a share is withheld", has_withheld)
        .await;

    // With five members silent, no signature is possible without the slow one.
    let started_at = std::time::Instant::now();
    cluster.sign_release("group-0", 1).await.unwrap();
    assert!(started_at.elapsed().as_millis() >= 300);
    let envelopes = cluster.list_records::<EnvelopeRecord>().into_iter();
    let senders: HashSet<_> = envelopes.map(|(node, _)| node).collect();
    assert_eq!(
        senders,
        (5..15).map(|index| format!("signer-{index}")).collect()
    );
    cluster.assert_nobody_is_blamed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn excluded_signer_reports_it_and_keeps_the_bundle() {
    let cluster =
        TestCluster::start(json!([{"node": "signer-7", "behavior": "invalid_share"}])).await;
    cluster.arm().unwrap();
    let get_exclusion = async || cluster.client.list_exclusions().await.unwrap().pop();
    let exclusion = cluster
        .sign_until("group-1", "the cheater is excluded", get_exclusion)
        .await;

    let nodes = [cluster.cluster.get_node("signer-7").unwrap().clone()];
    let path = nodes[0]
        .data_dir
        .join(format!("evidence/exclusion-{}.json", exclusion.evidence_id));
    let read_bundle = async || Ok(std::fs::read(&path).ok());
    let bytes = wait_until("the signer has the bundle", read_bundle)
        .await
        .unwrap();
    assert_eq!(
        check_bundle(&cluster, &serde_json::from_slice(&bytes).unwrap()),
        Outcome::Proven
    );
    let log = std::fs::read_to_string(&nodes[0].log).unwrap();
    assert!(log.contains("this signer is excluded"), "{log}");
    let scraper = Scraper::new().unwrap();
    let scrape = async || Ok(scraper.scrape_nodes(&nodes).await.pop().flatten());
    let metrics = wait_until("the signer serves metrics", scrape)
        .await
        .unwrap();
    assert_eq!(sum_metric(&metrics, "frostproof_signer_excluded_groups"), 1);
}
