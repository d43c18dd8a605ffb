//! The exclusions that a signer keeps, and returns to a leader that has lost them.

use std::{collections::BTreeSet, time::Duration};

use frostproof_protocol::{
    Canonical, Case, Evidence, ExclusionBundle, Statement,
    wire::{CaseAnswer, DeclineReason::ExcludedMember, GatewayToSigner, SignerToGateway},
};
use frostproof_signer::{
    Incoming, NoHooks, Policy, SignerOptions,
    fixture::{Harness, create_statement},
};

use crate::{
    assert_declined, create_peers, expect_share, observer::submit_case, request_share, start_signer,
};

fn announce_exclusion(harness: &mut Harness, accused: usize) -> Evidence {
    let request = harness.create_request(0, "a");
    let case = harness.peers.create_case(&request, accused).unwrap();
    let evidence = harness.peers.create_exclusion(case.proof);
    harness.send_from_gateway(0, GatewayToSigner::Evidence(evidence.clone()));
    evidence
}

/// Like the first start after an upgrade from release 0.4.0, which marked no bundle as verified.
fn restart_signer(mut harness: Harness) -> Harness {
    harness.verified_exclusions.clear();
    restart_signer_with_markers(harness)
}

fn restart_signer_with_markers(harness: Harness) -> Harness {
    let options = SignerOptions {
        verified_exclusions: harness.verified_exclusions,
        stored_evidence_ids: harness.bundles.keys().copied().collect(),
        ..SignerOptions::default()
    };
    let restarted = Harness::connect(harness.peers.clone(), 0, options, NoHooks);
    Harness {
        bundles: harness.bundles,
        ..restarted
    }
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
fn large_unanswered_bundles_are_paced_and_delay_no_small_one() {
    for is_restarted in [false, true] {
        check_return_of_large_bundles(is_restarted);
    }
}

/// A restarted signer knows only the ids of its bundles, and not their sizes.
fn check_return_of_large_bundles(is_restarted: bool) {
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
    let mut bundles = [(1, 1 << 20), (2, 1 << 20), (3, 1)]
        .map(|(accused, size_bytes)| create_bundle(accused, size_bytes));
    let get_order_key = |bundle: &Evidence| {
        let id = bundle.compute_hash().0;
        (id < operator_key.0, id)
    };
    bundles[..2].sort_by_key(get_order_key);
    while get_order_key(&bundles[2]) < get_order_key(&bundles[0]) {
        bundles[2] = create_bundle(3, 1);
    }
    for bundle in bundles.clone() {
        harness.send_from_gateway(0, GatewayToSigner::Evidence(bundle));
    }
    assert_eq!(harness.bundles.len(), 3);
    if is_restarted {
        harness = restart_signer(harness);
    }

    harness.announce_leader(0, 2);
    let mut count_copies = |step_count| {
        for _ in 0..step_count {
            harness.advance_time(Duration::from_millis(100));
        }
        let returned = take_returned_bundles(&mut harness);
        (bundles.each_ref()).map(|bundle| returned.iter().filter(|other| *other == bundle).count())
    };
    assert_eq!(count_copies(5), [1, 0, 1]);
    // Each large bundle takes 4 s of the byte rate.
    assert_eq!(count_copies(30)[..2], [0, 0]);
    assert_eq!(count_copies(10)[..2], [0, 1]);
    assert_eq!(count_copies(40)[..2], [1, 0]);
}

#[test]
fn returns_a_bundle_of_an_earlier_leader_that_is_applied_after_the_listing() {
    for (is_queued, is_listed) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut harness = start_signer();
        let request = harness.create_request(0, "a");
        let case = harness.peers.create_case(&request, 1).unwrap();
        let evidence = harness.peers.create_exclusion(case.proof);
        let bundle = GatewayToSigner::Evidence(evidence.clone());
        let listing = GatewayToSigner::Leader {
            term: 2,
            evidence_ids: Vec::from_iter(is_listed.then(|| evidence.compute_hash())),
        };
        let mut messages = [(1, listing), (0, bundle.clone())];
        if is_queued {
            messages.reverse();
        }
        for (gateway_index, message) in messages {
            let peer = harness.peers.get_gateway(gateway_index);
            (harness.signer).handle_message(harness.now, peer, Incoming::Gateway(message));
        }
        harness.run_until_idle();
        let expected = Vec::from_iter((!is_listed).then_some(evidence));
        assert_eq!(take_returned_bundles(&mut harness), expected);

        // Only the present leader's announcement is an acknowledgement.
        harness.send_from_gateway(0, bundle.clone());
        harness.advance_time(Duration::from_secs(100));
        assert_eq!(take_returned_bundles(&mut harness), expected);
        harness.send_from_gateway(1, bundle);
        harness.advance_time(Duration::from_secs(100));
        assert_eq!(take_returned_bundles(&mut harness), []);
    }
}

#[test]
fn bundle_of_an_earlier_leader_replaces_none_of_the_present_one() {
    let mut harness = start_signer();
    harness.announce_leader(1, 2);
    let request = harness.create_request(0, "a");
    let case = harness.peers.create_case(&request, 1).unwrap();
    let listed = harness.peers.create_exclusion(case.proof);
    harness.send_from_gateway(1, GatewayToSigner::Evidence(listed.clone()));
    announce_exclusion(&mut harness, 1);
    harness.advance_time(Duration::from_secs(100));
    assert_eq!(take_returned_bundles(&mut harness), []);
    assert_eq!(Vec::from_iter(harness.bundles.into_values()), [listed]);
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

#[test]
fn rejected_bundle_that_a_restored_leader_lacks_blocks_no_new_group() {
    for is_received_late in [false, true] {
        let peers = create_peers(2);
        let commitment = peers.member_commitments[14];
        let request = peers.create_request(0, 1, commitment, create_statement("case"));
        let evidence = peers.create_exclusion(peers.create_case(&request, 3).unwrap().proof);
        let mut harness = Harness::start(create_peers(1), SignerOptions::default());
        let bundle = GatewayToSigner::Evidence(evidence);
        if is_received_late {
            harness.announce_leader(1, 2);
            harness.send_from_gateway(0, bundle);
        } else {
            harness.send_from_gateway(0, bundle);
            harness.announce_leader(0, 2);
        }
        (harness.signer).handle_reload(harness.now, peers.create_keyring(0), Policy::default());
        let commitment = harness.get_pool(1).pop_front().unwrap();
        let request = peers.create_request(1, 1, commitment, create_statement("a"));
        expect_share(&harness.submit_request(1, &request));
    }
}

/// Sends a case twice, as the leader does, and returns whether the signer has accused.
fn is_member_accused(harness: &mut Harness, case: &Case) -> bool {
    for _ in 0..2 {
        harness.send_from_gateway(0, GatewayToSigner::Case(Box::new(case.clone())));
    }
    (harness.gateway_messages.drain(..)).any(|(_, message)| {
        matches!(
            message,
            SignerToGateway::CaseAnswer {
                answer: CaseAnswer::Accuse(_),
                ..
            }
        )
    })
}

#[test]
fn accuses_no_member_whose_bundle_the_leader_lacks() {
    for is_restarted in [false, true] {
        let mut harness = start_signer();
        let bundles = [1, 2, 3].map(|accused| announce_exclusion(&mut harness, accused));
        let request = harness.create_request(0, "b");
        let cases = [1, 2, 3, 4].map(|index| harness.peers.create_case(&request, index).unwrap());
        if is_restarted {
            harness = restart_signer(harness);
        }
        harness.announce_leader(0, 2);
        let is_accused = cases
            .each_ref()
            .map(|case| is_member_accused(&mut harness, case));
        assert_eq!(is_accused, [false, false, false, true]);
        harness.send_from_gateway(0, GatewayToSigner::Evidence(bundles[0].clone()));
        assert!(is_member_accused(&mut harness, &cases[0]));
    }
}

#[test]
fn unreadable_bundle_delays_a_case_only_briefly() {
    let mut harness = start_signer();
    announce_exclusion(&mut harness, 1);
    let request = harness.create_request(0, "b");
    let case = harness.peers.create_case(&request, 2).unwrap();
    let mut harness = restart_signer(harness);
    harness.bundles.clear();
    harness.announce_leader(0, 2);
    assert!(!is_member_accused(&mut harness, &case));
    harness.advance_time(Duration::from_secs(2));
    assert!(is_member_accused(&mut harness, &case));
}

#[test]
fn bundle_that_no_leader_commits_blocks_no_case_for_good() {
    let mut harness = start_signer();
    announce_exclusion(&mut harness, 1);
    let request = harness.create_request(0, "b");
    let case = harness.peers.create_case(&request, 1).unwrap();
    for term in [2, 3] {
        harness.announce_leader(0, term);
        assert_eq!(submit_case(&mut harness, &case), CaseAnswer::Abstain);
        harness.advance_time(Duration::from_secs(60));
    }
    assert!(is_member_accused(&mut harness, &case));
}

#[test]
fn restarted_signer_applies_the_exclusions_of_other_members_without_their_bundles() {
    let mut harness = start_signer();
    let bundles = [0, 1, 2, 3].map(|accused| announce_exclusion(&mut harness, accused));
    let [own_id, listed_id, deleted_id, _] = bundles.each_ref().map(Canonical::compute_hash);
    harness.bundles.remove(&deleted_id);
    let mut harness = restart_signer_with_markers(harness);
    let mut announce_listing = |term, evidence_ids| {
        harness.send_from_gateway(0, GatewayToSigner::Leader { term, evidence_ids });
        let messages = harness.gateway_messages.iter();
        BTreeSet::from_iter(messages.flat_map(|(_, message)| match message {
            SignerToGateway::FetchEvidence { evidence_ids } => evidence_ids.clone(),
            _ => Vec::new(),
        }))
    };
    let fetched_ids = announce_listing(2, vec![own_id, listed_id, deleted_id]);
    assert_eq!(fetched_ids, [own_id, deleted_id].into());
    assert_eq!(take_returned_bundles(&mut harness), bundles[3..]);
}

#[test]
fn restarted_signer_declines_an_excluded_member_without_verifying_its_bundle() {
    let mut harness = start_signer();
    let evidence_ids = vec![announce_exclusion(&mut harness, 1).compute_hash()];
    let mut harness = restart_signer_with_markers(harness);
    let term = 2;
    harness.send_from_gateway(0, GatewayToSigner::Leader { term, evidence_ids });
    assert!(harness.signer.is_ready());
    assert_declined(&request_share(&mut harness, 0, "b"), ExcludedMember);
    assert_eq!(harness.metrics.share_verifications.get(), 0);
}
