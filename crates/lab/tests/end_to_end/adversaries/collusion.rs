//! `coordinator-1` works with signers. Each test starts with the honest coordinator down, so that
//! the colluding one gets every request.

use frostproof_evidence::parse_bundle_json;
use frostproof_protocol::Evidence;

use super::*;

async fn start_without_honest_coordinator(behaviors: &[Value]) -> TestCluster {
    let cluster = start_cluster(behaviors).await;
    cluster.kill_node("coordinator-0").unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn reused_round_id_does_not_save_a_cheater() {
    let coordinator = assign_coordinator(json!({"behavior": "reuse_round_id"}));
    let cluster =
        start_without_honest_coordinator(&[create_cheaters(0..1), coordinator].concat()).await;
    cluster.arm().unwrap();
    let expected = Expected {
        excluded: 0..1,
        ..Expected::with_counter(INVALID_HEADER)
    };
    (cluster.run_under_load(wait_for_outcome(&cluster, &expected))).await;
    assert_outcome(&cluster, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_package_after_an_exclusion_undoes_nothing() {
    let coordinator = assign_coordinator(json!({"behavior": "late_equivocation"}));
    let cluster =
        start_without_honest_coordinator(&[create_cheaters(0..1), coordinator].concat()).await;
    cluster.arm().unwrap();
    let expected = Expected {
        excluded: 0..1,
        is_banned: true,
        ..Expected::default()
    };
    let replace_coordinator = async {
        wait_for_outcome(&cluster, &expected).await?;
        cluster.restart_node("coordinator-0")
    };
    cluster.run_under_load(replace_coordinator).await;
    assert_outcome(&cluster, &expected).await;

    let client = &cluster.client;
    let fetch_evidence =
        async |id| parse_bundle_json(&client.get_evidence(&id).await.unwrap()).unwrap();
    let exclusion = fetch_evidence(client.list_exclusions().await.unwrap()[0].evidence_id).await;
    let ban = fetch_evidence(client.list_equivocations().await.unwrap()[0].evidence_id).await;
    let (Evidence::Exclusion(bundle), Evidence::Equivocation(proof)) = (exclusion, ban) else {
        panic!("a bundle is of the wrong kind");
    };
    assert_eq!(bundle.proof.package.round_id, proof.first.body.round_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn decoy_with_an_invented_package_does_not_save_its_sender() {
    // With the real proof hidden at first, the decoy is certain to be judged before it.
    let behaviors = [
        assign_signers(0..1, json!({"behavior": "decoy_proof", "group": "group-0"})),
        assign_coordinator(json!({"behavior": "hide_share"})),
    ]
    .concat();
    let cluster = start_without_honest_coordinator(&behaviors).await;
    cluster.arm().unwrap();
    let expected = Expected {
        excluded: 0..1,
        ..Expected::default()
    };
    let restore_coordinator = async {
        wait_for_injections(&cluster, &behaviors).await?;
        wait_for_counter(&cluster, REJECTED_SUBMISSIONS, 1.0).await?;
        assert_eq!(get_evidence_bytes(&cluster).await, 0.0);
        cluster.restart_node("coordinator-0")?;
        wait_for_outcome(&cluster, &expected).await
    };
    cluster.run_under_load(restore_coordinator).await;
    assert_outcome(&cluster, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn decoy_from_an_equivocated_round_does_not_save_its_sender() {
    let cheater =
        json!({"behavior": "decoy_proof", "group": "group-0", "accomplice": "coordinator-1"});
    let behaviors = [
        assign_signers(0..1, cheater),
        assign_coordinator(json!({"behavior": "equivocate"})),
    ]
    .concat();
    let cluster = start_without_honest_coordinator(&behaviors).await;
    // Puts the cheater in every set.
    kill_signers(&cluster, 10..15).unwrap();
    cluster.arm().unwrap();
    let expected = Expected {
        excluded: 0..1,
        is_banned: true,
        ..Expected::default()
    };
    let restore_nodes = async {
        wait_for_injections(&cluster, &behaviors).await?;
        wait_for_ban(&cluster).await?;
        cluster.restart_node("coordinator-0")?;
        wait_for_outcome(&cluster, &expected).await?;
        restart_signers(&cluster, 10..15)
    };
    tokio::try_join!(restore_nodes, cluster.sign_release("group-0", 1)).unwrap();
    assert_outcome(&cluster, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_and_five_signers_frame_nobody_and_hide_only_their_own_rounds() {
    let hider = assign_coordinator(json!({"behavior": "hide_share"}));
    let framers = [
        assign_signers(
            0..5,
            json!({"behavior": "false_accuser", "group": "group-1", "victim": "signer-14"}),
        ),
        assign_signers(
            0..5,
            json!({"behavior": "forged_header", "group": "group-1"}),
        ),
        assign_coordinator(json!({"behavior": "false_failure_report", "group": "group-1"})),
        assign_coordinator(
            json!({"behavior": "unauthorized_message", "group": "group-1", "probability": 0.1}),
        ),
    ]
    .concat();
    let protectors = assign_signers(0..5, json!({"behavior": "ignore_case"}));
    let behaviors = [
        hider.clone(),
        framers.clone(),
        create_cheaters(0..5),
        protectors,
    ];
    let cluster = start_without_honest_coordinator(&behaviors.concat()).await;
    cluster.arm().unwrap();
    for (group, entries) in [("group-1", &framers), ("group-0", &hider)] {
        let has_acted = |entry| !list_injections(&cluster, entry).is_empty();
        let have_all_acted = async || entries.iter().all(has_acted).then_some(());
        cluster
            .sign_until(group, "every behavior has acted", have_all_acted)
            .await;
    }
    assert_outcome(&cluster, &Expected::default()).await;
    assert_eq!(get_evidence_bytes(&cluster).await, 0.0);

    cluster.restart_node("coordinator-0").unwrap();
    let expected = Expected {
        excluded: 0..5,
        ..Expected::with_counter(UNAUTHORIZED)
    };
    cluster
        .run_under_load(wait_for_outcome(&cluster, &expected))
        .await;
    assert_outcome(&cluster, &expected).await;
}
