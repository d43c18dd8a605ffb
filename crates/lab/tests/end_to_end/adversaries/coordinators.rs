use frostproof_lab::records::CaseRecord;

use super::*;

fn expect_declines(series: &'static str) -> Expected {
    Expected {
        is_declined: true,
        ..Expected::with_counter(series)
    }
}

fn expect_ban() -> Expected {
    Expected {
        is_banned: true,
        ..Expected::default()
    }
}

fn alter_commitments(defect: &str) -> Vec<Value> {
    assign_coordinator(json!({"behavior": "altered_commitments", "defect": defect}))
}

fn forge_authorization(source: &str) -> Vec<Value> {
    assign_coordinator(json!({"behavior": "unauthorized_message", "authorization": source}))
}

define_cases! {
    one_equivocated_round_is_enough_for_a_ban:
        assign_coordinator(json!({"behavior": "equivocate", "round_count": 1})) => expect_ban();
    false_failure_reports_store_nothing:
        assign_coordinator(json!({"behavior": "false_failure_report"}))
        => Expected::with_counter(REJECTED_SUBMISSIONS);
    missing_commitment_is_declined: alter_commitments("missing") => expect_declines(MALFORMED_PACKAGE);
    repeated_commitment_is_declined: alter_commitments("repeated") => expect_declines(MALFORMED_PACKAGE);
    unsorted_commitments_are_declined: alter_commitments("unsorted") => expect_declines(MALFORMED_PACKAGE);
    surplus_commitment_is_declined: alter_commitments("surplus") => expect_declines(MALFORMED_PACKAGE);
    replaced_commitment_is_declined_by_its_member:
        alter_commitments("replaced") => Expected::with_counter(UNKNOWN_COMMITMENT);
    replayed_commitment_reuses_no_nonce:
        alter_commitments("replayed") => Expected::with_counter(UNKNOWN_COMMITMENT);
    round_id_that_is_reused_for_another_set_is_declined:
        assign_coordinator(json!({"behavior": "reuse_round_id"})) => Expected::with_counter(INVALID_HEADER);
    round_id_that_is_reused_for_another_group_is_declined:
        assign_coordinator(json!({"behavior": "reuse_round_id", "other_group": true}))
        => Expected::with_counter(INVALID_HEADER);
    wrong_challenge_is_declined:
        assign_coordinator(json!({"behavior": "wrong_challenge"})) => expect_declines(MALFORMED_PACKAGE);
    authorization_of_another_statement_is_declined:
        forge_authorization("other_statement") => expect_declines(UNAUTHORIZED);
    authorization_by_the_coordinator_is_declined:
        forge_authorization("own_key") => expect_declines(UNAUTHORIZED);
    authorization_for_another_group_is_declined:
        forge_authorization("other_group") => expect_declines(UNAUTHORIZED);
    invalid_signature_never_reaches_a_client:
        assign_coordinator(json!({"behavior": "invalid_signature"}))
        => Expected::with_counter("frostproof_invalid_results_total");
    dropped_requests_are_dispatched_again:
        assign_coordinator(json!({"behavior": "drop_request"}))
        => Expected::with_counter("frostproof_redispatches_total");
    slightly_late_results_blame_nobody:
        assign_coordinator(json!({"behavior": "slow_result", "delay_ms": 150})) => Expected::default();
    results_held_for_an_hour_are_dispatched_again:
        assign_coordinator(json!({"behavior": "slow_result", "delay_ms": 3_600_000}))
        => Expected::with_counter("frostproof_redispatches_total");
}

/// Asserts that one proof is stored and that no member was ever asked to accuse.
async fn equivocate_in_every_group(behaviors: Vec<Value>) {
    let cluster = start_cluster(&behaviors).await;
    cluster.kill_node("coordinator-0").unwrap();
    // Fills the pools of every signer, which is then paused so that no report can precede a round.
    cluster.sign_release("group-0", 30).await.unwrap();
    let signers = Vec::from_iter((0..15).map(get_signer_name));
    signers
        .iter()
        .for_each(|name| cluster.pause_node(name).unwrap());
    cluster.arm().unwrap();
    let equivocator = behaviors.last().unwrap();
    let replace_coordinator = async {
        let has_covered_groups = async || {
            let injections = list_injections(&cluster, equivocator).into_iter();
            BTreeSet::from_iter(injections.map(|record| record.group)).len() == 4
        };
        wait_for_condition("every group has an equivocated round", has_covered_groups).await?;
        signers
            .iter()
            .try_for_each(|name| cluster.resume_node(name))?;
        wait_for_injections(&cluster, &behaviors).await?;
        wait_for_ban(&cluster).await?;
        cluster.restart_node("coordinator-0")
    };
    let releases = (cluster.cluster.groups.iter()).map(|group| cluster.sign_release(&group.id, 1));
    tokio::try_join!(replace_coordinator, futures::future::try_join_all(releases)).unwrap();
    assert_outcome(&cluster, &expect_ban()).await;
    assert_eq!(cluster.list_records::<CaseRecord>(), []);
    // The variant, and two headers of a round id, a hash and a signature.
    assert_eq!(
        get_evidence_bytes(&cluster).await,
        f64::from(1 + 2 * (56 + 32 + 64))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn equivocation_in_every_group_leaves_one_proof() {
    equivocate_in_every_group(assign_coordinator(json!({"behavior": "equivocate"}))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn equivocation_with_false_failure_reports_blames_no_member() {
    let behaviors = ["false_failure_report", "equivocate"]
        .map(|behavior| assign_coordinator(json!({"behavior": behavior})));
    equivocate_in_every_group(behaviors.concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_authorization_signs_nothing_new_and_starves_nobody() {
    let behaviors = assign_coordinator(json!({"behavior": "replay_authorization"}));
    let cluster = start_cluster(&behaviors).await;
    cluster.arm().unwrap();
    let list_replayed_messages = || {
        let injections = list_injections(&cluster, &behaviors[0]).into_iter();
        let request_ids: BTreeSet<_> = injections.map(|record| record.request_id).collect();
        (cluster.list_records::<EnvelopeRecord>().into_iter())
            .filter(|(_, record)| request_ids.contains(&record.request_id))
            .map(|(_, record)| record.message_hash)
            .collect::<Vec<_>>()
    };
    let has_replayed = async || list_replayed_messages().len() >= 1000;
    (cluster.run_under_load(wait_for_condition("100 replays are signed", has_replayed))).await;
    assert_outcome(&cluster, &Expected::default()).await;
    assert_eq!(BTreeSet::from_iter(list_replayed_messages()).len(), 1);
}
