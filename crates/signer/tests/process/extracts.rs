//! A signer's `manifest` can change between the whole manifest and its extract.

use std::{collections::BTreeMap, fs, io::ErrorKind, net::TcpListener};

use frostproof_protocol::{
    Hash, Manifest, ManifestDocument, SignerEntry, wire::RoundOutcome::Share,
};
use frostproof_provision::{Extractor, save_manifest};
use rustix::process::Signal;

use crate::cluster::Cluster;

/// Returns a manifest with a signer that is in none of the groups, and the extract.
fn create_documents(cluster: &Cluster, serial: u64) -> [ManifestDocument; 2] {
    let mut document = cluster.peers.deployment.document.clone();
    document.serial = serial;
    document.signers.push(
        SignerEntry {
            name: "other".parse().unwrap(),
            organization: "other.example".to_owned(),
            key: document.groups[0].group_key,
            enrollment: None,
            retired: false,
        }
        .into(),
    );
    let extract = Extractor::new(&Manifest::new(document.clone()).unwrap()).extract_for_signer(0);
    [document, extract]
}

async fn start_and_stop(cluster: &mut Cluster, document: &ManifestDocument, expected_log: &str) {
    save_manifest(cluster.get_path("manifest.json"), document).unwrap();
    cluster.spawn_signer();
    cluster.wait_for_log(expected_log).await;
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;
}

#[tokio::test]
async fn starts_with_either_form_of_an_edition_but_not_without_its_own_group() {
    let mut cluster = Cluster::create("");
    let [whole, extract] = create_documents(&cluster, 1);
    let [next_whole, next_extract] = create_documents(&cluster, 2);
    for document in [&whole, &extract, &whole, &next_extract, &next_whole] {
        start_and_stop(&mut cluster, document, "signer started").await;
    }
    let [_, last_extract] = create_documents(&cluster, 3);
    let mut incomplete = last_extract.clone();
    incomplete.groups.pop();
    start_and_stop(&mut cluster, &incomplete, "the entry was deleted").await;

    // Release 0.2.0 did not write this file.
    fs::remove_file(cluster.get_path("data/loaded-edition-details.json")).unwrap();
    start_and_stop(&mut cluster, &incomplete, "the entry was deleted").await;
    start_and_stop(&mut cluster, &last_extract, "signer started").await;
}

#[tokio::test]
async fn starts_after_an_upgrade_without_the_groups_of_other_signers() {
    let mut cluster = Cluster::create("");
    let [_, extract] = create_documents(&cluster, 2);
    let hashes = BTreeMap::from([(extract.gateways[0].key, Hash([1; 32]))]);
    let record = serde_json::json!({"version": 1, "serial": 1, "descriptor_hashes": hashes});
    fs::create_dir(cluster.get_path("data")).unwrap();
    fs::write(
        cluster.get_path("data/known-groups.json"),
        record.to_string(),
    )
    .unwrap();
    start_and_stop(&mut cluster, &extract, "signer started").await;
}

/// Only the earlier edition lists the address of `listener`.
#[tokio::test]
async fn dials_no_coordinator_under_an_earlier_edition_than_it_has_run() {
    let mut cluster = Cluster::create("");
    let ([mut earlier, _], [later, _]) =
        (create_documents(&cluster, 1), create_documents(&cluster, 2));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    earlier.coordinators[0].address = listener.local_addr().unwrap().to_string();
    save_manifest(cluster.get_path("manifest.json"), &later).unwrap();
    cluster.start_signer().await;
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;

    fs::remove_file(cluster.get_path("data/loaded-edition.json")).unwrap();
    save_manifest(cluster.get_path("manifest.json"), &earlier).unwrap();
    cluster.spawn_signer();
    cluster.announce_leader().await;
    save_manifest(cluster.get_path("manifest.json"), &later).unwrap();
    cluster.send_signal(Signal::HUP);
    cluster.accept_pool().await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
