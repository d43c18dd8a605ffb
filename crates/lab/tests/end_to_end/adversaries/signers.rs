use frostproof_lab::records::{CaseRecord, RecordedAnswer};

use super::*;

fn expect_exclusions(excluded: Range<usize>) -> Expected {
    Expected {
        excluded,
        ..Expected::default()
    }
}

define_cases! {
    five_constant_cheaters_are_excluded:
        create_cheaters(0..5) => expect_exclusions(0..5);
    rare_cheater_is_excluded:
        assign_signers(0..1, json!({"behavior": "invalid_share", "group": "group-0", "probability": 0.05}))
        => expect_exclusions(0..1);
    late_invalid_share_is_still_checked:
        [
            create_cheaters(0..1),
            assign_signers(0..1, json!({"behavior": "slow", "group": "group-0", "delay_ms": 1500})),
        ].concat() => expect_exclusions(0..1);
    undecodable_share_is_excluded:
        assign_signers(0..1, json!({"behavior": "invalid_share", "group": "group-0", "undecodable": true}))
        => expect_exclusions(0..1);
    colluders_that_appear_one_at_a_time_are_all_excluded:
        assign_signers(0..5, json!({
            "behavior": "sequential_colluder",
            "group": "group-0",
            "colluders": Vec::from_iter((0..5).map(get_signer_name)),
        })) => expect_exclusions(0..5);
    cheater_is_excluded_and_its_silent_accomplice_is_not:
        assign_signers(0..2, json!({
            "behavior": "hidden_cheater", "group": "group-0", "cheater": "signer-0", "accomplice": "signer-1",
        })) => expect_exclusions(0..1);
    invented_package_hash_blames_nobody:
        assign_signers(0..5, json!({"behavior": "invented_package_hash"}))
        => Expected::with_counter(MALFORMED_MESSAGES);
    forged_envelopes_are_routed_around:
        assign_signers(0..5, json!({"behavior": "forged_envelope"}))
        => Expected::with_counter(MALFORMED_MESSAGES);
    invalid_commitments_are_routed_around:
        assign_signers(0..5, json!({"behavior": "invalid_commitment"}))
        => Expected::with_counter(MALFORMED_MESSAGES);
    endless_declines_are_routed_around:
        assign_signers(0..5, json!({"behavior": "decline"}))
        => Expected::with_counter("frostproof_coordinator_declines_total");
    false_accusations_by_all_other_members_store_nothing:
        assign_signers(0..14, json!({"behavior": "false_accuser", "victim": "signer-14"}))
        => Expected::with_counter(REJECTED_SUBMISSIONS);
    forged_headers_ban_nobody:
        assign_signers(0..5, json!({"behavior": "forged_header"}))
        => Expected::with_counter(REJECTED_SUBMISSIONS);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelling_shares_give_a_valid_signature() {
    let pair = [
        assign_signers(
            0..1,
            json!({"behavior": "cancelling_share", "partner": "signer-1"}),
        ),
        assign_signers(
            1..2,
            json!({"behavior": "cancelling_share", "partner": "signer-0"}),
        ),
    ]
    .concat();
    // A round that stalls on a busy machine exposes the pair. With five accusers at most, the group
    // keeps its 10 members even then.
    let protectors = assign_signers(2..6, json!({"behavior": "ignore_case"}));
    let cluster = start_cluster(&[pair.clone(), protectors].concat()).await;
    kill_signers(&cluster, 10..15).unwrap();
    cluster.arm().unwrap();
    assert_outcome(&cluster, &Expected::default()).await;
    for entry in &pair {
        let injections = list_injections(&cluster, entry).into_iter();
        let request_ids: BTreeSet<_> = injections.map(|record| record.request_id).collect();
        assert_eq!(request_ids.len(), 10);
    }
}

/// Returns each (accused, accuser) of `group-0`.
fn list_accusations(cluster: &TestCluster) -> BTreeSet<(String, String)> {
    (cluster.list_records::<CaseRecord>().into_iter())
        .filter(|(_, record)| {
            record.answer == RecordedAnswer::Accuse && &*record.group == "group-0"
        })
        .map(|(node, record)| (record.accused.to_string(), node))
        .collect()
}

/// Waits until the gateway has sent some case three times, which it does only for an undecided one.
async fn wait_for_resent_case(cluster: &TestCluster, protector: &Value) -> Result<()> {
    let is_resent = async || {
        let cases = cluster.list_records::<CaseRecord>().into_iter();
        let case_ids: BTreeSet<_> = (cases.filter(|(_, record)| &*record.group == "group-0"))
            .map(|(_, record)| record.case_id)
            .collect();
        !case_ids.is_empty() && list_injections(cluster, protector).len() > 2 * case_ids.len()
    };
    wait_for_condition("a case is sent again", is_resent).await
}

#[tokio::test(flavor = "multi_thread")]
async fn five_cheaters_in_one_set_are_excluded_by_the_members_outside_it() {
    let protectors = assign_signers(0..5, json!({"behavior": "ignore_case"}));
    let cluster = start_cluster(&[create_cheaters(0..5), protectors.clone()].concat()).await;
    kill_signers(&cluster, 10..15).unwrap();
    cluster.arm().unwrap();
    let expected = expect_exclusions(0..5);
    let restore_members = async {
        let has_accused = async || list_accusations(&cluster).len() == 25;
        wait_for_condition("five members accuse five cheaters", has_accused).await?;
        wait_for_resent_case(&cluster, &protectors[0]).await?;
        cluster.assert_nobody_is_blamed().await;
        restart_signers(&cluster, 10..15)?;
        wait_for_outcome(&cluster, &expected).await
    };
    tokio::try_join!(restore_members, cluster.sign_release("group-0", 1)).unwrap();
    assert_outcome(&cluster, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_member_cannot_supply_a_second_accusation() {
    let protectors = assign_signers(
        7..15,
        json!({"behavior": "ignore_case", "group": "group-0"}),
    );
    let flooder = assign_signers(
        1..2,
        json!({"behavior": "accusation_flood", "group": "group-0"}),
    );
    // Its exclusion from another group gives the flooder genuine accusations to copy.
    let first_cheater = assign_signers(
        14..15,
        json!({"behavior": "invalid_share", "group": "group-1"}),
    );
    let behaviors = [
        create_cheaters(0..1),
        protectors.clone(),
        flooder.clone(),
        first_cheater,
    ];
    let cluster = start_cluster(&behaviors.concat()).await;
    kill_signers(&cluster, 6..7).unwrap();
    cluster.arm().unwrap();
    let get_exclusion = async || list_exclusions(&cluster).await.pop_first();
    let first_exclusion = cluster
        .sign_until("group-1", "a bundle exists", get_exclusion)
        .await;

    // Signers 1 to 5 accuse, which is one too few.
    let has_accused = async || (list_accusations(&cluster).len() == 5).then_some(());
    cluster
        .sign_until("group-0", "five members accuse", has_accused)
        .await;
    wait_for_injections(&cluster, &flooder).await.unwrap();
    wait_for_counter(&cluster, REJECTED_SUBMISSIONS, 6.0)
        .await
        .unwrap();
    wait_for_resent_case(&cluster, &protectors[0])
        .await
        .unwrap();
    assert_eq!(list_exclusions(&cluster).await, [first_exclusion].into());

    restart_signers(&cluster, 6..7).unwrap();
    wait_for_outcome(&cluster, &expect_exclusions(0..1))
        .await
        .unwrap();
    cluster.check_promises().await.unwrap();
    assert_eq!(list_exclusions(&cluster).await.len(), 2);
}
