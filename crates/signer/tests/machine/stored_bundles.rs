//! The exclusions that a signer keeps, and returns to a leader that has lost them.

use std::time::Duration;

use frostproof_protocol::{
    Canonical, Evidence, ExclusionBundle, Statement,
    wire::{GatewayToSigner, SignerToGateway},
};
use frostproof_signer::fixture::Harness;

use crate::start_signer;

fn announce_exclusion(harness: &mut Harness, accused: usize) -> Evidence {
    let request = harness.create_request(0, "a");
    let case = harness.peers.create_case(&request, accused).unwrap();
    let evidence = harness.peers.create_exclusion(case.proof);
    harness.send_from_gateway(0, GatewayToSigner::Evidence(evidence.clone()));
    evidence
}

fn take_returned_bundles(harness: &mut Harness) -> Vec<Evidence> {
    (harness.gateway_messages.drain(..))
        .filter_map(|(_, message)| match message {
            SignerToGateway::Exclusion(bundle) => Some(Evidence::Exclusion(bundle)),
            _ => None,
        })
        .collect()
}

#[test]
fn returns_unlisted_bundles_in_turn_until_the_leader_announces_them() {
    let mut harness = start_signer();
    let [listed, ..] = [1, 2, 3].map(|accused| announce_exclusion(&mut harness, accused));
    let evidence_ids = vec![listed.compute_hash()];
    harness.send_from_gateway(
        0,
        GatewayToSigner::Leader {
            term: 2,
            evidence_ids,
        },
    );
    harness.advance_time(Duration::from_secs(1));
    let [first, second] = take_returned_bundles(&mut harness).try_into().unwrap();
    assert!(first != second && first != listed && second != listed);

    harness.send_from_gateway(0, GatewayToSigner::Evidence(second));
    assert_eq!(
        take_returned_bundles(&mut harness),
        std::slice::from_ref(&first)
    );
    harness.send_from_gateway(0, GatewayToSigner::Evidence(first));
    harness.advance_time(Duration::from_secs(100));
    assert_eq!(take_returned_bundles(&mut harness), []);
}

#[test]
fn unanswered_bundles_delay_no_other_and_are_repeated_with_a_backoff() {
    let mut harness = start_signer();
    let bundles = [1, 2, 3, 4, 5].map(|accused| announce_exclusion(&mut harness, accused));
    harness.announce_leader(0, 2);
    let mut advance_and_take_bundles = |step_count| {
        for _ in 0..step_count {
            harness.advance_time(Duration::from_millis(100));
        }
        take_returned_bundles(&mut harness)
    };
    let returned = advance_and_take_bundles(9);
    assert_eq!(returned.len(), bundles.len());
    assert!(bundles.iter().all(|bundle| returned.contains(bundle)));

    advance_and_take_bundles(1000);
    let returned = advance_and_take_bundles(610);
    assert!(returned.len() <= 2 * bundles.len(), "{}", returned.len());
    assert!(bundles.iter().all(|bundle| returned.contains(bundle)));
}

#[test]
#[should_panic(expected = "known issue: a large unanswered bundle delays a small one")]
fn known_issue_large_unanswered_bundle_delays_a_small_one() {
    let mut harness = start_signer();
    let create_bundle = |accused, size_bytes| {
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: vec![1; size_bytes].into(),
        };
        let peers = &harness.peers;
        let request = peers.create_request(0, 0, peers.member_commitments[14], statement);
        peers.create_exclusion(peers.create_case(&request, accused).unwrap().proof)
    };
    // A pass follows the order of evidence ids, starting at the operator key.
    let operator_key = harness.signer.get_operator_key();
    let bundles = std::iter::repeat_with(|| [create_bundle(1, 1 << 20), create_bundle(2, 1)])
        .find(|bundles| {
            let ids = bundles.iter().map(|bundle| bundle.compute_hash().0);
            ids.is_sorted_by_key(|id| (id < operator_key.0, id))
        })
        .unwrap();
    for bundle in bundles.clone() {
        harness.send_from_gateway(0, GatewayToSigner::Evidence(bundle));
    }
    assert_eq!(harness.bundles.len(), 2);

    harness.announce_leader(0, 2);
    for _ in 0..30 {
        harness.advance_time(Duration::from_millis(100));
    }
    let returned = take_returned_bundles(&mut harness);
    let [large, small] = bundles;
    assert!(returned.contains(&large));
    assert!(
        returned.contains(&small),
        "known issue: a large unanswered bundle delays a small one by over 3 s"
    );
}

#[test]
fn keeps_one_bundle_for_each_exclusion() {
    let mut harness = start_signer();
    let [_, newer] = [1, 1].map(|accused| announce_exclusion(&mut harness, accused));
    assert_eq!(Vec::from_iter(harness.bundles.into_values()), [newer]);
}

#[test]
fn bundle_of_a_judged_case_needs_its_accusations_but_no_second_share_verification() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    let case = harness.peers.create_case(&request, 1).unwrap();
    let evidence = harness.peers.create_exclusion(case.proof.clone());
    let unaccused = ExclusionBundle {
        proof: case.proof.clone(),
        accusations: Vec::new(),
    };
    harness.send_from_gateway(0, GatewayToSigner::Case(Box::new(case)));
    harness.send_from_gateway(
        0,
        GatewayToSigner::Evidence(Evidence::Exclusion(unaccused.into())),
    );
    assert!(harness.bundles.is_empty());
    harness.send_from_gateway(0, GatewayToSigner::Evidence(evidence));
    assert_eq!(harness.bundles.len(), 1);
    assert_eq!(harness.metrics.share_verifications.get(), 1);
}

#[test]
fn returns_a_bundle_to_a_restored_leader_once_the_link_of_a_higher_term_ends() {
    let mut harness = start_signer();
    let evidence = announce_exclusion(&mut harness, 1);
    let evidence_ids = vec![evidence.compute_hash()];
    harness.send_from_gateway(
        0,
        GatewayToSigner::Leader {
            term: 9,
            evidence_ids,
        },
    );
    harness.announce_leader(1, 2);
    assert_eq!(take_returned_bundles(&mut harness), []);
    (harness.signer).handle_disconnect(harness.now, harness.peers.get_gateway(0));
    harness.run_until_idle();
    assert_eq!(take_returned_bundles(&mut harness), [evidence]);
}
