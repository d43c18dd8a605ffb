//! `frostproof exclusions` and `evidence`, after real misconduct.

use std::{fs, sync::Arc};

use frostproof_check::{Checker, Outcome};
use frostproof_evidence::fixture::{Fixture, compute_package_challenge};
use frostproof_protocol::{
    wire::{SignerToGateway, encode_message},
    *,
};
use frostproof_provision::{load_signing_key, read_manifest};
use frostproof_transport::{Identity, LinkEvent, LinkOptions, TcpConnector, spawn_dialer};
use serde_json::Value;

use crate::harness::*;

fn load_node_key(harness: &Harness, name: &str) -> SigningKey {
    load_signing_key(&harness.cluster.get_node(name).unwrap().key_file).unwrap()
}

/// Returns the reports of an invalid share of `signer-0` in `group-0`, and of an equivocation of
/// `coordinator-1`.
fn create_reports(harness: &Harness, group: &Group) -> [SignerToGateway; 2] {
    let [honest_key, equivocating_key] =
        ["coordinator-0", "coordinator-1"].map(|name| load_node_key(harness, name));
    let mut package = Fixture::new(1, 5, 3, 5)
        .create_round("group-0", 0..3, b"release", 1)
        .package;
    package.descriptor_hash = group.descriptor_hash;
    package.round_id.coordinator_key = get_public_key(&honest_key);
    for (commitment, member) in package
        .commitments
        .iter_mut()
        .zip(&group.descriptor.members)
    {
        commitment.identifier = member.identifier;
    }
    package.challenge = compute_package_challenge(group, &package);
    let (round_id, package_hash) = (package.round_id, package.compute_hash());
    let envelope = ShareEnvelope {
        package_hash,
        identifier: package.commitments[0].identifier,
        share: ScalarBytes([0; 32]),
    };
    let transcript = Transcript {
        header: Signed::sign(
            RoundHeader {
                round_id,
                package_hash,
            },
            &honest_key,
        ),
        package,
        envelopes: vec![Signed::sign(envelope, &load_node_key(harness, "signer-0"))],
    };

    let round_id = RoundId {
        coordinator_key: get_public_key(&equivocating_key),
        ..round_id
    };
    let [first, second] = [1, 2].map(|byte| {
        Signed::sign(
            RoundHeader {
                round_id,
                package_hash: Hash([byte; 32]),
            },
            &equivocating_key,
        )
    });
    [
        SignerToGateway::Transcript(transcript.into()),
        SignerToGateway::Equivocation(EquivocationProof { first, second }.into()),
    ]
}

/// Takes the role of `signer-0`, and answers each leader's first message with `reports`.
async fn send_reports(
    identity: Identity,
    gateways: Vec<GatewayEntry>,
    reports: [SignerToGateway; 2],
) {
    let (sender, mut events) = tokio::sync::mpsc::channel(64);
    let dial_gateway = |gateway: GatewayEntry| {
        let (options, connector) = (LinkOptions::default(), Arc::new(TcpConnector));
        spawn_dialer(
            identity.clone(),
            gateway.address,
            gateway.key.0,
            options,
            connector,
            sender.clone(),
        )
    };
    let _dialers: Vec<_> = gateways.into_iter().map(dial_gateway).collect();
    let mut links = std::collections::HashMap::new();
    while let Some(event) = events.recv().await {
        match event {
            LinkEvent::Connected(link) => drop(links.insert(link.get_id(), link)),
            LinkEvent::Frame(link_id, frame) => {
                if let Ok(wire::GatewayToSigner::Leader { .. }) = wire::decode_message(&frame) {
                    for report in &reports {
                        // A closed link is dialed again, and its leader then announces itself again.
                        let _ = links[&link_id].send(encode_message(report));
                    }
                }
            }
            LinkEvent::Disconnected(_) => {}
        }
    }
}

/// Expects the exclusion of `signer-0` from `group-0`, and the ban of `coordinator-1`.
fn check_publication(harness: &Harness) {
    let manifest_text = fs::read_to_string(&harness.cluster.manifest).unwrap();
    let publish = "evidence publish --manifest public.json --output-directory site";
    let site = harness.get_path("site");
    let manifest = read_manifest(&harness.cluster.manifest).unwrap();
    let document = manifest.get_document();
    let organization = format!(r#""{}""#, document.signers[0].organization);
    let deployment_id = format!(r#""{}""#, document.deployment_id);
    for (old_text, new_text, subject) in [
        (
            "coordinator-1",
            "coordinator-9",
            "coordinator coordinator-1",
        ),
        (r#""signer-0""#, r#""signer-9""#, "signer signer-0"),
        (&organization, r#""other.example""#, "signer signer-0"),
        (&deployment_id, r#""other""#, "group group-0"),
    ] {
        fs::write(
            harness.get_path("public.json"),
            manifest_text.replace(old_text, new_text),
        )
        .unwrap();
        let output = harness.run_command(publish, 1);
        assert_contains(
            &output.stderr,
            &format!("the {subject} is missing or differs"),
        );
        assert!(!site.exists());
    }

    fs::write(harness.get_path("public.json"), &manifest_text).unwrap();
    for (option, nodes) in [
        (" --group group-1", &["coordinator-1"][..]),
        ("", &["signer-0", "coordinator-1"]),
    ] {
        harness.run_command(&format!("{publish}{option}"), 0);
        let index: Value =
            serde_json::from_slice(&fs::read(site.join("index.json")).unwrap()).unwrap();
        let get_path = |field: &Value| site.join(field.as_str().unwrap());
        assert_eq!(
            fs::read_to_string(get_path(&index["manifest"])).unwrap(),
            manifest_text
        );
        let items = index["items"].as_array().unwrap();
        assert_eq!(items.len(), nodes.len());
        for (item, node) in items.iter().zip(nodes) {
            let extract = read_manifest(&get_path(&item["manifest_extract"])).unwrap();
            let report = Checker::new(&extract).check_file(&get_path(&item["bundle"]));
            assert_eq!(report.verdict, Outcome::Proven);
            assert!(report.summary.starts_with(node), "{}", report.summary);
        }
    }
}

#[test]
fn lists_and_exports_an_exclusion_and_a_ban_that_the_checker_accepts() {
    let mut harness = Harness::start_default();
    harness.supervisor.kill_node("signer-0").unwrap();
    let manifest = read_manifest(&harness.cluster.manifest).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(send_reports(
        Identity::new(&load_node_key(&harness, "signer-0")),
        manifest.get_document().gateways.clone(),
        create_reports(&harness, &manifest.get_groups()["group-0"]),
    ));
    wait_until(|| harness.run_command("exclusions", 0).stdout.lines().count() == 3);

    let listing = harness.run_json_command("exclusions --group group-0", 0);
    for (field, node) in [("items", "signer-0"), ("equivocations", "coordinator-1")] {
        let id = listing[field][0]["evidence_id"].as_str().unwrap();
        assert_contains(
            &harness
                .run_command(&format!("evidence export {id}"), 0)
                .stdout,
            node,
        );
        let directory = harness.get_path(&format!("evidence-{id}"));
        let extract = read_manifest(&directory.join("manifest-extract.json")).unwrap();
        let report = Checker::new(&extract).check_file(&directory.join("bundle.json"));
        assert_eq!(report.verdict, Outcome::Proven);
        assert!(report.summary.starts_with(node), "{}", report.summary);
    }
    assert_eq!(
        harness.run_json_command("exclusions --group group-1", 0)["items"],
        serde_json::json!([])
    );
    harness.run_command("exclusions --group group-9", 1);
    check_publication(&harness);
    // The leader's last report can be from before a member connected.
    wait_until(|| harness.run_json_command("groups group-0", 0)["spare_member_count"] == 1);
    let output = harness.run_command(&format!("evidence export {}", Hash([0; 32])), 1);
    assert_contains(&output.stderr, "HTTP 404");
}
