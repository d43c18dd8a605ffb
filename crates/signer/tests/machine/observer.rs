//! Cases, header reports, exclusions and bans.

use std::{mem, time::Duration};

use frostproof_evidence::{
    Verdict, judge_share, parse_bundle_json, verify_accusation, verify_equivocation,
};
use frostproof_protocol::{
    Canonical, Case, EquivocationProof, Evidence, Hash,
    wire::{
        CaseAnswer, DeclineReason::*, GatewayToSigner, LeaderPart, MAX_LEADER_ID_COUNT,
        SignRequest, SignerToGateway,
    },
};
use frostproof_signer::{Incoming, NoHooks, Policy, audit::Event, fixture::create_statement};

use super::*;

const FLUSH_DELAY: Duration = Duration::from_secs(1);

/// Returns a request whose commitments are not in the signer's pool.
fn create_foreign_request(peers: &Peers, group_index: usize) -> SignRequest {
    peers.create_request(
        0,
        group_index,
        peers.member_commitments[14],
        create_statement("case"),
    )
}

fn create_case(peers: &Peers, group_index: usize, accused: usize) -> Case {
    let request = create_foreign_request(peers, group_index);
    peers.create_case(&request, accused).unwrap()
}

pub fn create_conflicting_request(peers: &Peers, request: &SignRequest) -> SignRequest {
    let mut conflicting = request.clone();
    conflicting.request_id.0[0] ^= 1;
    peers.complete_request(&mut conflicting);
    conflicting
}

fn create_ban(peers: &Peers) -> Evidence {
    let request = create_foreign_request(peers, 0);
    let conflicting = create_conflicting_request(peers, &request);
    Evidence::Equivocation(Box::new(EquivocationProof {
        first: peers.build_header(&request).unwrap(),
        second: peers.build_header(&conflicting).unwrap(),
    }))
}

pub fn submit_case(harness: &mut Harness, case: &Case) -> CaseAnswer {
    harness.send_from_gateway(0, GatewayToSigner::Case(Box::new(case.clone())));
    match harness.gateway_messages.pop() {
        Some((_, SignerToGateway::CaseAnswer { case_id, answer })) => {
            assert_eq!(case_id, case.proof.compute_hash());
            answer
        }
        other => panic!("expected an answer, got {other:?}"),
    }
}

fn take_messages(harness: &mut Harness) -> Vec<SignerToGateway> {
    let messages = mem::take(&mut harness.gateway_messages);
    messages.into_iter().map(|(_, message)| message).collect()
}

fn take_fetched_ids(harness: &mut Harness) -> Vec<Hash> {
    (take_messages(harness).into_iter())
        .flat_map(|message| match message {
            SignerToGateway::FetchEvidence { evidence_ids } => evidence_ids,
            _ => Vec::new(),
        })
        .collect()
}

#[test]
fn accuses_invalid_share_and_judges_a_resent_case_once() {
    let mut harness = start_signer();
    let case = create_case(&harness.peers, 0, 3);
    let answer = submit_case(&mut harness, &case);
    assert_eq!(submit_case(&mut harness, &case), answer);
    assert_eq!(harness.metrics.share_verifications.get(), 1);
    let group = harness.peers.get_group(0);
    let (CaseAnswer::Accuse(accusation), Verdict::Invalid(conviction)) =
        (answer, judge_share(group, &case.proof))
    else {
        panic!("expected an accusation of an invalid share");
    };
    assert_eq!(
        verify_accusation(group, &conviction, &accusation).unwrap(),
        0
    );
}

#[test]
fn abstains_from_forged_cases() {
    let changes: [fn(&mut Case); 4] = [
        |case| case.proof.envelope.body.share.0[0] ^= 1,
        |case| case.proof.package.request_id.0[0] ^= 1,
        |case| case.header.signature.0[0] ^= 1,
        |case| case.proof.envelope.body.identifier = case.proof.package.commitments[0].identifier,
    ];
    let mut harness = start_signer();
    for change in changes {
        let mut case = create_case(&harness.peers, 0, 3);
        change(&mut case);
        assert_eq!(submit_case(&mut harness, &case), CaseAnswer::Abstain);
    }
    assert_eq!(harness.metrics.accused_groups.get(), 0);
}

#[test]
fn abstains_from_case_with_a_valid_share() {
    let mut signer = start_signer();
    let request = signer.create_request(0, "a");
    let mut case = signer.peers.create_case(&request, 0).unwrap();
    case.proof.envelope = expect_share(&signer.submit_request(0, &request));
    let mut observer = Harness::connect(signer.peers, 12, SignerOptions::default(), NoHooks);
    observer.announce_leader(0, 1);
    assert_eq!(submit_case(&mut observer, &case), CaseAnswer::Abstain);
    assert_eq!(observer.metrics.share_verifications.get(), 1);
}

#[test]
fn answers_case_of_conflicting_round_with_equivocation_proof() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    expect_share(&harness.submit_request(0, &request));
    let conflicting = create_conflicting_request(&harness.peers, &request);
    for request in [conflicting, request] {
        let case = harness.peers.create_case(&request, 3).unwrap();
        let CaseAnswer::Equivocation(proof) = submit_case(&mut harness, &case) else {
            panic!("expected an equivocation proof");
        };
        verify_equivocation(&harness.peers.manifest, &proof).unwrap();
    }
    let other_round = create_case(&harness.peers, 0, 3);
    assert!(matches!(
        submit_case(&mut harness, &other_round),
        CaseAnswer::Accuse(_)
    ));
}

#[test]
fn bans_coordinator_that_sends_two_packages_and_resends_the_proof_until_committed() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    expect_share(&harness.submit_request(0, &request));
    let conflicting = create_conflicting_request(&harness.peers, &request);
    assert_declined(&harness.submit_request(0, &conflicting), BannedCoordinator);
    let [SignerToGateway::Equivocation(proof)] = &take_messages(&mut harness)[..] else {
        panic!("expected one equivocation proof");
    };
    assert_declined(&request_share(&mut harness, 0, "b"), BannedCoordinator);
    expect_share(&request_share(&mut harness, 1, "b"));

    let report = SignerToGateway::Equivocation(proof.clone());
    harness.announce_leader(1, 2);
    assert!(take_messages(&mut harness).contains(&report));
    harness.send_from_gateway(
        1,
        GatewayToSigner::Evidence(Evidence::Equivocation(proof.clone())),
    );
    let evidence_ids = vec![Evidence::Equivocation(proof.clone()).compute_hash()];
    harness.send_from_gateway(
        2,
        GatewayToSigner::Leader {
            term: 3,
            evidence_ids,
        },
    );
    assert!(!take_messages(&mut harness).contains(&report));
    // A leader that does not list the ban has lost it.
    harness.announce_leader(0, 4);
    assert!(take_messages(&mut harness).contains(&report));
    harness.reconnect_coordinator(0);
    assert!(harness.get_pool(0).is_empty());
}

#[test]
fn reports_headers_within_a_second_to_the_highest_term() {
    let mut harness = start_signer();
    let request = harness.create_request(0, "a");
    let report = SignerToGateway::Headers(vec![harness.peers.build_header(&request).unwrap()]);
    harness.submit_request(0, &request);
    harness.advance_time(FLUSH_DELAY);
    harness.advance_time(FLUSH_DELAY);
    harness.announce_leader(2, 5);
    harness.announce_leader(1, 4);
    harness.advance_time(FLUSH_DELAY);
    let expected = [0, 2].map(|index| (harness.peers.get_gateway(index), report.clone()));
    assert_eq!(harness.gateway_messages, expected);
}

#[test]
fn resends_old_headers_to_a_new_leader() {
    let mut harness = start_signer();
    for file_name in ["a", "b"] {
        expect_share(&request_share(&mut harness, 0, file_name));
        harness.advance_time(Duration::from_secs(100));
    }
    assert_eq!(take_messages(&mut harness).len(), 2);
    harness.announce_leader(1, 2);
    harness.advance_time(FLUSH_DELAY);
    assert!(
        matches!(take_messages(&mut harness).last(), Some(SignerToGateway::Headers(batch)) if batch.len() == 2)
    );
}

#[test]
fn signs_without_a_leader_and_reports_to_the_next() {
    let mut harness = start_signer();
    (harness.signer).handle_disconnect(harness.now, harness.peers.get_gateway(0));
    for file_name in ["a", "b"] {
        expect_share(&request_share(&mut harness, 0, file_name));
        harness.advance_time(Duration::from_secs(20));
    }
    assert_eq!(harness.gateway_messages, []);
    harness.announce_leader(1, 2);
    harness.advance_time(FLUSH_DELAY);
    assert!(
        matches!(&take_messages(&mut harness)[..], [SignerToGateway::Headers(batch)] if batch.len() == 2)
    );
}

/// The leader closes the link at the fifth fetch of each bundle.
#[test]
fn slow_bundles_are_not_fetched_until_the_leader_closes_the_link() {
    let peers = create_peers(1);
    let evidence = Vec::from_iter(
        (1..6).map(|accused| peers.create_exclusion(create_case(&peers, 0, accused).proof)),
    );
    let evidence_ids = Vec::from_iter(evidence.iter().map(Canonical::compute_hash));
    let mut harness = Harness::connect(peers, 0, SignerOptions::default(), NoHooks);
    harness.send_from_gateway(
        0,
        GatewayToSigner::Leader {
            term: 1,
            evidence_ids,
        },
    );
    let max_fetch_count = 4 * evidence.len();
    for item in evidence {
        for _ in 0..60 {
            harness.advance_time(Duration::from_secs(5));
        }
        harness.send_from_gateway(0, GatewayToSigner::Evidence(item));
    }
    assert!(take_fetched_ids(&mut harness).len() <= max_fetch_count);
    assert!(harness.signer.is_ready());
}

#[test]
fn list_in_parts_takes_effect_only_when_it_is_complete() {
    let peers = create_peers(1);
    let evidence =
        [1, 2, 3].map(|accused| peers.create_exclusion(create_case(&peers, 0, accused).proof));
    let mut evidence_ids = evidence.each_ref().map(Canonical::compute_hash);
    evidence_ids.sort();
    let mut harness = Harness::connect(peers, 0, SignerOptions::default(), NoHooks);
    let mut send_parts = |parts: &[(u64, usize)]| {
        for &(term, index) in parts {
            let part = LeaderPart {
                term,
                start_index: index as u64,
                total_count: 3,
                evidence_ids: vec![evidence_ids[index]],
            };
            harness.send_from_gateway(0, GatewayToSigner::LeaderPart(part));
        }
        assert!(!harness.signer.is_ready());
        take_fetched_ids(&mut harness)
    };
    // A gap, a missing start, and parts of two terms.
    assert_eq!(send_parts(&[(1, 0), (1, 2), (1, 1), (1, 2)]), []);
    assert_eq!(send_parts(&[(1, 0), (1, 1), (2, 2)]), []);
    assert_eq!(send_parts(&[(2, 0), (2, 0), (2, 1)]), []);
    assert_eq!(send_parts(&[(2, 2)]), evidence_ids);
    for item in evidence {
        assert!(!harness.signer.is_ready());
        harness.send_from_gateway(0, GatewayToSigner::Evidence(item));
    }
    assert!(harness.signer.is_ready());
}

#[test]
fn list_beyond_a_frame_is_fetched_unless_it_exceeds_what_the_manifest_allows() {
    for (id_count, is_fetched) in [
        (MAX_LEADER_ID_COUNT + 1, true),
        (2 * MAX_LEADER_ID_COUNT, false),
    ] {
        let mut harness = Harness::connect(create_peers(1), 0, SignerOptions::default(), NoHooks);
        let evidence_ids = (0..id_count).map(|index| Hash::digest(&index.to_le_bytes()));
        for message in GatewayToSigner::create_announcement(1, evidence_ids.collect()) {
            harness.send_from_gateway(0, message);
        }
        assert_eq!(!take_fetched_ids(&mut harness).is_empty(), is_fetched);
        assert!(!harness.signer.is_ready());
    }
}

#[test]
fn fetches_exclusions_and_bans_before_offering_commitments() {
    let peers = create_peers(1);
    let evidence = [
        peers.create_exclusion(create_case(&peers, 0, 3).proof),
        create_ban(&peers),
    ];
    let mut evidence_ids: Vec<_> = evidence.iter().map(Canonical::compute_hash).collect();
    evidence_ids.sort();
    let mut harness = Harness::connect(peers.clone(), 0, SignerOptions::default(), NoHooks);
    let leader = GatewayToSigner::Leader {
        term: 1,
        evidence_ids: evidence_ids.clone(),
    };
    harness.send_from_gateway(0, leader);
    assert_eq!(take_fetched_ids(&mut harness), evidence_ids);
    harness.advance_time(Duration::from_secs(5));
    assert_eq!(take_fetched_ids(&mut harness), evidence_ids);
    assert_declined(
        &harness.submit_request(0, &create_foreign_request(&peers, 0)),
        NotReady,
    );
    for item in evidence {
        assert!(!harness.signer.is_ready() && harness.offered_commitments.is_empty());
        harness.send_from_gateway(0, GatewayToSigner::Evidence(item));
    }
    assert!(harness.signer.is_ready() && harness.get_pool(0).is_empty());

    assert_declined(&request_share(&mut harness, 1, "a"), ExcludedMember);
    let mut request = harness.create_request(1, "a");
    request.commitments.remove(3);
    request.commitments.push((10, peers.member_commitments[10]));
    peers.complete_request(&mut request);
    expect_share(&harness.submit_request(1, &request));
}

#[test]
fn ignores_forged_evidence_and_gateway_messages_from_a_coordinator() {
    let mut harness = start_signer();
    let peers = harness.peers.clone();
    let exclusion = peers.create_exclusion(create_case(&peers, 0, 3).proof);
    let (Evidence::Exclusion(mut bundle), Evidence::Equivocation(mut proof)) =
        (exclusion.clone(), create_ban(&peers))
    else {
        unreachable!();
    };
    bundle.accusations.pop();
    proof.second.signature.0[0] ^= 1;
    for forged in [Evidence::Exclusion(bundle), Evidence::Equivocation(proof)] {
        harness.send_from_gateway(0, GatewayToSigner::Evidence(forged));
    }
    let message = Incoming::Gateway(GatewayToSigner::Evidence(exclusion));
    (harness.signer).handle_message(harness.now, peers.get_coordinator(0), message);
    expect_share(&request_share(&mut harness, 0, "a"));
}

#[test]
fn fetches_exclusion_of_a_new_group_after_reload() {
    let peers = create_peers(2);
    let exclusion = peers.create_exclusion(create_case(&peers, 1, 3).proof);
    let mut harness = Harness::start(create_peers(1), SignerOptions::default());
    let request_new_group = |harness: &mut Harness| {
        let commitment = harness.get_pool(1).pop_front().unwrap();
        harness.submit_request(
            1,
            &peers.create_request(1, 1, commitment, create_statement("a")),
        )
    };
    harness.send_from_gateway(0, GatewayToSigner::Evidence(exclusion.clone()));
    assert_declined(&request_new_group(&mut harness), UnknownGroup);

    (harness.signer).handle_reload(harness.now, peers.create_keyring(0), Policy::default());
    assert_declined(&request_new_group(&mut harness), NotReady);
    expect_share(&request_share(&mut harness, 0, "a"));
    assert_eq!(take_fetched_ids(&mut harness), [exclusion.compute_hash()]);
    harness.send_from_gateway(0, GatewayToSigner::Evidence(exclusion));
    assert_declined(&request_new_group(&mut harness), ExcludedMember);
}

#[test]
fn reports_own_accusation_and_exclusion_and_keeps_the_bundle() {
    let mut harness = start_signer();
    let case = create_case(&harness.peers, 0, 0);
    assert_eq!(submit_case(&mut harness, &case), CaseAnswer::Abstain);
    let exclusion = harness.peers.create_exclusion(case.proof);
    for _ in 0..2 {
        harness.send_from_gateway(0, GatewayToSigner::Evidence(exclusion.clone()));
    }
    harness.advance_time(FLUSH_DELAY);
    assert_eq!(harness.metrics.accused_groups.get(), 1);
    assert_eq!(harness.metrics.excluded_groups.get(), 1);
    assert!(matches!(
        harness.audit_events[..],
        [Event::Accused { .. }, Event::Excluded { .. }]
    ));
    assert_eq!(harness.evidence_files.len(), 2);
    assert_eq!(
        parse_bundle_json(harness.evidence_files[1].1.as_bytes()).unwrap(),
        exclusion
    );
    assert_declined(&request_share(&mut harness, 0, "a"), ExcludedMember);
}

#[test]
fn round_does_not_wait_for_a_large_case_or_bundle() {
    let mut harness = start_signer();
    harness.held_jobs = Some(Vec::new());
    let peers = harness.peers.clone();
    let statement = frostproof_protocol::Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: vec![1; 1 << 20].into(),
    };
    let request = peers.create_request(0, 1, peers.member_commitments[14], statement);
    let case = peers.create_case(&request, 3).unwrap();
    let evidence = peers.create_exclusion(case.proof.clone());
    harness.send_from_gateway(0, GatewayToSigner::Case(Box::new(case)));
    harness.send_from_gateway(0, GatewayToSigner::Evidence(evidence));
    expect_share(&request_share(&mut harness, 0, "a"));
    assert_eq!(harness.metrics.share_verifications.get(), 0);

    // A reload repeats the job that is running.
    (harness.signer).handle_reload(harness.now, peers.create_keyring(0), Policy::default());
    isolation::finish_only_job(&mut harness);
    assert_eq!(take_messages(&mut harness), []);
    isolation::finish_only_job(&mut harness);
    assert!(matches!(
        take_messages(&mut harness)[..],
        [SignerToGateway::CaseAnswer {
            answer: CaseAnswer::Accuse(_),
            ..
        }]
    ));
    assert_eq!(harness.bundles.len(), 0);
    isolation::finish_only_job(&mut harness);
    assert_eq!(harness.bundles.len(), 1);
    assert_eq!(harness.metrics.share_verifications.get(), 2);
}

#[test]
fn large_cases_of_one_group_delay_neither_rounds_nor_the_case_of_another() {
    let mut harness = start_signer();
    harness.held_jobs = Some(Vec::new());
    let peers = harness.peers.clone();
    let case_ids = Vec::from_iter((0..=20).map(|index| {
        let statement = frostproof_protocol::Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: vec![index; 200_000].into(),
        };
        let (group_index, commitment) = (usize::from(index == 20), peers.member_commitments[14]);
        let request = peers.create_request(0, group_index, commitment, statement);
        let case = peers.create_case(&request, 3).unwrap();
        let case_id = case.proof.compute_hash();
        harness.send_from_gateway(0, GatewayToSigner::Case(Box::new(case)));
        case_id
    }));
    assert_eq!(harness.metrics.share_verifications.get(), 0);

    // The running job, and one turn of each group.
    for _ in 0..3 {
        isolation::finish_only_job(&mut harness);
    }
    assert!(take_messages(&mut harness).iter().any(|message| {
        matches!(message, SignerToGateway::CaseAnswer { case_id, .. } if *case_id == case_ids[20])
    }));
}

/// Delivers the messages as one read of the link does, and runs no queued work.
fn queue_from_leader(harness: &mut Harness, messages: impl IntoIterator<Item = GatewayToSigner>) {
    let leader = harness.peers.get_gateway(0);
    for message in messages {
        (harness.signer).handle_message(harness.now, leader, Incoming::Gateway(message));
    }
}

fn create_cases(peers: &Peers, case_count: usize) -> Vec<Case> {
    Vec::from_iter((0..case_count).map(|_| create_case(peers, 1, 3)))
}

fn wrap_case(case: &Case) -> GatewayToSigner {
    GatewayToSigner::Case(Box::new(case.clone()))
}

#[test]
fn round_does_not_wait_for_a_backlog_of_small_cases_and_bundles() {
    let mut harness = start_signer();
    let peers = harness.peers.clone();
    let cases = create_cases(&peers, 20);
    let bundles = (create_cases(&peers, 20).into_iter())
        .map(|case| GatewayToSigner::Evidence(peers.create_exclusion(case.proof)));
    queue_from_leader(&mut harness, bundles);
    // The leader resends each case that it has no answer to.
    queue_from_leader(&mut harness, cases.iter().chain(&cases).map(wrap_case));
    let request = harness.create_request(0, "a");
    harness.queue_request(0, &request);
    for _ in 0..3 {
        harness.run_slice();
    }
    expect_share(&harness.replies[0]);
    assert!(harness.metrics.share_verifications.get() < 10);
    assert!(harness.metrics.accusations.get() > 0);
    assert!(!harness.bundles.is_empty());

    (0..40).for_each(|_| harness.advance_time(Duration::from_millis(1)));
    assert_eq!(harness.metrics.share_verifications.get(), 40);
    let accused_ids = take_messages(&mut harness).into_iter().map(|message| {
        let SignerToGateway::CaseAnswer {
            case_id,
            answer: CaseAnswer::Accuse(_),
        } = message
        else {
            panic!("expected an accusation, got {message:?}");
        };
        case_id
    });
    assert!(accused_ids.eq(cases.iter().map(|case| case.proof.compute_hash())));
}

#[test]
fn second_header_does_not_wait_for_a_backlog_of_cases() {
    for is_case_first in [false, true] {
        let mut harness = start_signer();
        let peers = harness.peers.clone();
        let request = harness.create_request(0, "a");
        let case = (peers.create_case(&create_conflicting_request(&peers, &request), 3)).unwrap();
        if !is_case_first {
            expect_share(&harness.submit_request(0, &request));
        }
        let backlog = create_cases(&peers, 20);
        queue_from_leader(&mut harness, backlog.iter().chain([&case]).map(wrap_case));
        if is_case_first {
            harness.queue_request(0, &request);
        }
        harness.run_slice();
        assert!(harness.metrics.accusations.get() < 5);
        assert!(
            (take_messages(&mut harness).iter())
                .any(|message| matches!(message, SignerToGateway::Equivocation(_)))
        );
        harness.advance_time(Duration::from_secs(1));
        assert_eq!(harness.metrics.accusations.get(), 20);
    }
}

#[test]
fn second_header_does_not_wait_for_the_check_of_a_large_case() {
    for (backlog_count, is_forged) in [(0, false), (2, false), (0, true)] {
        let mut harness = start_signer();
        let peers = harness.peers.clone();
        let request = harness.create_request(0, "a");
        expect_share(&harness.submit_request(0, &request));
        harness.held_jobs = Some(Vec::new());
        let create_large_case = |counter| {
            let mut large_request = request.clone();
            large_request.round_id.counter = counter;
            large_request.statement = frostproof_protocol::Statement::Dsse {
                payload_type: "text/plain".to_owned(),
                payload: vec![1; 200_000].into(),
            };
            peers.complete_request(&mut large_request);
            peers.create_case(&large_request, 3).unwrap()
        };
        let backlog = Vec::from_iter((1000..1000 + backlog_count).map(create_large_case));
        let mut case = create_large_case(request.round_id.counter);
        case.header.signature.0[0] ^= u8::from(is_forged);
        queue_from_leader(&mut harness, backlog.iter().chain([&case]).map(wrap_case));
        harness.run_until_idle();
        let has_reported = (take_messages(&mut harness).iter())
            .any(|message| matches!(message, SignerToGateway::Equivocation(_)));
        assert_eq!(has_reported, !is_forged);
        assert_eq!(harness.metrics.share_verifications.get(), 0);
    }
}

#[test]
fn bundle_needs_no_second_share_verification_after_300_cases() {
    let mut harness = start_signer();
    let peers = harness.peers.clone();
    let cases = create_cases(&peers, 300);
    queue_from_leader(&mut harness, cases.iter().map(wrap_case));
    (0..2000).for_each(|_| harness.advance_time(Duration::from_millis(1)));
    let evidence = peers.create_exclusion(cases[0].proof.clone());
    harness.send_from_gateway(0, GatewayToSigner::Evidence(evidence));
    assert_eq!(harness.bundles.len(), 1);
    assert_eq!(harness.metrics.share_verifications.get(), 300);
}
