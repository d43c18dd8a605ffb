//! Honest signers with damaged or outdated files. They stop or decline, and are never blamed.

use frostproof::cluster::Signal;
use frostproof_provision::{load_key_shares, read_manifest, save_key_shares, save_manifest};
use frostproof_signer::Config;

use super::*;

const SIGNER: &str = "signer-0";

fn load_config(cluster: &TestCluster) -> Config {
    Config::load(&cluster.cluster.get_node(SIGNER).unwrap().config).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_key_share_is_refused_on_reload_and_at_start() {
    let cluster = start_cluster(&[]).await;
    let path = load_config(&cluster).shares_file;
    let mut shares = load_key_shares(&path).unwrap();
    shares.iter_mut().for_each(|share| share.secret[0] ^= 1);
    save_key_shares(&path, &shares).unwrap();

    (cluster.supervise(|supervisor| supervisor.send_signal(SIGNER, Signal::HUP))).unwrap();
    wait_for_counter(&cluster, "frostproof_signer_reload_errors_total", 1.0)
        .await
        .unwrap();
    // With exactly 10 members, each signature needs the share that is still in memory.
    kill_signers(&cluster, 10..15).unwrap();
    cluster.sign_release("group-0", 5).await.unwrap();
    restart_signers(&cluster, 10..15).unwrap();

    cluster.restart_node(SIGNER).unwrap();
    let get_exit = async || Ok(cluster.reap_exited_nodes().pop());
    let exit = wait_until("the signer stops", get_exit).await.unwrap();
    assert!(
        exit.starts_with("signer-0 ended with exit status"),
        "{exit}"
    );
    let log = std::fs::read_to_string(&cluster.cluster.get_node(SIGNER).unwrap().log).unwrap();
    let last_line = log.lines().last().unwrap();
    assert!(
        last_line.contains("the key share of group group-0 is invalid"),
        "{log}"
    );
    assert_outcome(&cluster, &Expected::default()).await;
    assert_eq!(get_evidence_bytes(&cluster).await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn stale_manifest_causes_declines_and_no_blame() {
    let cluster = start_cluster(&[]).await;
    let path = load_config(&cluster).manifest;
    assert_ne!(path, cluster.cluster.manifest);
    // An edition from before group-0 existed and before the gateway became a requester of group-1.
    let mut document = read_manifest(&path).unwrap().get_document().clone();
    document.groups.retain(|group| &*group.id != "group-0");
    for group in document
        .groups
        .iter_mut()
        .filter(|group| &*group.id == "group-1")
    {
        group.requesters.retain(|name| &**name == "client-0");
    }
    cluster.wipe_node(SIGNER).unwrap();
    save_manifest(&path, &document).unwrap();
    cluster.restart_node(SIGNER).unwrap();

    let wait_for_declines = async {
        let unknown_group = r#"frostproof_signer_declines_total{reason="UnknownGroup"}"#;
        wait_for_counter(&cluster, unknown_group, 1.0).await?;
        wait_for_counter(&cluster, UNAUTHORIZED, 1.0).await
    };
    cluster.run_under_load(wait_for_declines).await;
    assert_outcome(&cluster, &Expected::default()).await;
    assert_eq!(get_evidence_bytes(&cluster).await, 0.0);
    for (_, record) in
        (cluster.list_records::<EnvelopeRecord>().iter()).filter(|(node, _)| node == SIGNER)
    {
        assert!(
            ["group-2", "group-3"].contains(&&*record.group),
            "{record:?}"
        );
    }
}
