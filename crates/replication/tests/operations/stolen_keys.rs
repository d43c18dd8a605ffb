//! Keys that a signed header lists as stolen.

use frostproof_replication::GateState;

use crate::cluster::{Cluster, wait_until};
use crate::deployment::{Deployment, has_mismatch};

async fn wait_for_stored_proof(cluster: &Cluster, index: usize) {
    let path = cluster.configs[index].data_dir.join("stolen-keys");
    wait_until("the stored proof", || path.exists()).await;
}

async fn assert_gate_refuses_stolen_key(cluster: &Cluster, index: usize) {
    let is_refused = |gate: &GateState| has_mismatch(gate, "listed as stolen");
    let has_passed = |gate: &GateState| gate.is_open() || *gate == GateState::WaitingForLeader;
    (cluster.wait_for_gate(index, |gate| has_passed(gate) || is_refused(gate))).await;
    assert!(is_refused(&cluster.get_status(index).gate));
}

#[tokio::test]
async fn header_at_one_follower_deposes_a_stolen_leader_that_has_reported_it() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    let (leader, followers) = deployment.cluster.wait_for_leader().await;
    let cluster = &deployment.cluster;
    let stolen = cluster.get_replica(leader);
    stolen.set_peers(1000, deployment.list_peers(&[0, 1, 2]));
    stolen.set_revoked_keys(vec![deployment.machines[followers[0]].public_key]);
    wait_until("the isolation", || {
        cluster.get_status(followers[0]).leader_index.is_none()
    })
    .await;
    // The forged serial may be in the log.
    deployment.serial = 1000;

    let header = deployment.sign_header(&followers, &[leader]);
    (cluster.get_replica(followers[0]).offer_header(header)).unwrap();
    deployment
        .prepare_peers(followers[0], &followers)
        .await
        .unwrap();
    deployment.publish_peers(&followers, &followers);
    deployment.start_voters(&followers).await;
    deployment
        .cluster
        .commit_commands(followers[0], 5, 100)
        .await;
}

#[tokio::test]
async fn closed_replica_stores_a_proof_and_passes_it_on_after_a_restart() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    let header = deployment.sign_header(&[0, 1], &[2]);
    let cluster = &mut deployment.cluster;
    cluster.crash_all().await;
    cluster.start_node(0).await;
    cluster.get_replica(0).offer_header(header).unwrap();
    wait_for_stored_proof(cluster, 0).await;
    cluster.crash_node(0).await;

    // Replica 0 cannot dial replica 1, so only its sweep tells it. The key needs no second verification.
    cluster.configs[0].header_verifier = None;
    cluster.configs[1].listen.set_port(0);
    for index in [0, 2, 1] {
        cluster.start_node(index).await;
    }
    assert_gate_refuses_stolen_key(cluster, 1).await;
    wait_for_stored_proof(cluster, 1).await;
}

#[tokio::test]
async fn only_a_signed_header_revokes_a_key_permanently() {
    let mut deployment = Deployment::launch(3, &[0, 1, 2]).await;
    let header = deployment.sign_header(&[0, 1], &[2]);
    let replica = deployment.cluster.get_replica(0);
    assert!(replica.offer_header(header.slice(1..)).is_err());
    replica.set_peers(1000, deployment.list_peers(&[0, 1, 2]));
    replica.set_revoked_keys(vec![deployment.machines[2].public_key]);
    let cluster = &deployment.cluster;
    wait_until("the report", || {
        cluster.get_status(2).leader_index.is_none()
    })
    .await;
    deployment.cluster.crash_all().await;
    deployment.start_voters(&[0, 1, 2]).await;

    let replica = deployment.cluster.get_replica(0);
    replica.offer_header(header).unwrap();
    replica.set_revoked_keys(Vec::new());
    let cause = deployment.prepare_peers(0, &[0, 1, 2]).await.unwrap_err();
    assert!(cause.contains("gateway-2 as stolen"), "{cause}");
}
