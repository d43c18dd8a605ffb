use std::{ops::Range, time::Duration};

use frostproof_evidence::{
    fixture::{Fixture, FixtureRound, derive_node_key},
    verify_exclusion,
};
use frostproof_gateway::{Document, Output};
use frostproof_protocol::{wire::*, *};
use frostproof_store::{COMMAND_VERSION, RefusalCode, RequestResult, Store};

use crate::harness::{Harness, get_node_key};

pub const OBJECTION_TIMEOUT_MS: u64 = 4000;

pub fn create_round(harness: &Harness, message: &[u8], counter: u64) -> FixtureRound {
    harness
        .fixture
        .create_round("group-0", 0..10, message, counter)
}

pub fn submit_transcript(harness: &mut Harness, round: &FixtureRound, proof: &InvalidShareProof) {
    let transcript = Transcript {
        header: round.header,
        package: round.package.clone(),
        envelopes: vec![proof.envelope],
    };
    harness.send_as_coordinator(
        harness.coordinators[0],
        CoordinatorToGateway::Transcript(Box::new(transcript)),
    );
}

fn send_accusation(
    harness: &mut Harness,
    round: &FixtureRound,
    proof: &InvalidShareProof,
    sender: usize,
    accuser: usize,
) {
    let members = &round.group.descriptor.members;
    let answer = CaseAnswer::Accuse(Box::new(
        round.sign_accusation(proof, members[accuser].identifier),
    ));
    harness.send_as_signer(
        members[sender].operator_key,
        SignerToGateway::CaseAnswer {
            case_id: proof.compute_hash(),
            answer,
        },
    );
}

pub fn send_accusations(
    harness: &mut Harness,
    round: &FixtureRound,
    proof: &InvalidShareProof,
    members: Range<usize>,
) {
    members.for_each(|member| send_accusation(harness, round, proof, member, member));
}

pub fn report_header(harness: &mut Harness, reporter: &str, header: Signed<RoundHeader>) {
    harness.send_as_signer(
        get_node_key(reporter),
        SignerToGateway::Headers(vec![header]),
    );
}

pub fn get_exclusion_count(harness: &Harness) -> usize {
    harness.reader.read_exclusions(<[_]>::len)
}

#[test]
fn message_beyond_the_payload_limit_of_its_group_opens_no_case() {
    let mut harness = Harness::new();
    for (message_bytes, expected_case_count) in [(5 << 20, 0), (1 << 20, 1)] {
        let round = create_round(&harness, &vec![0; message_bytes], message_bytes as u64);
        submit_transcript(&mut harness, &round, &round.create_invalid_proof(0));
        assert_eq!(harness.reader.get_open_case_count(), expected_case_count);
    }
}

#[test]
fn exclusion_needs_six_distinct_accusers_and_survives_a_leader_change() {
    let mut harness = Harness::new();
    let round = create_round(&harness, b"m", 0);
    let proof = round.create_invalid_proof(0);
    submit_transcript(&mut harness, &round, &proof);
    send_accusations(&mut harness, &round, &proof, 1..4);
    harness.outputs.clear();
    harness.change_leader();
    assert!(harness.outputs.iter().any(
        |output| matches!(output, Output::SendDocument(keys, Document::Case(_)) if keys.len() == 15)
    ));

    send_accusations(&mut harness, &round, &proof, 0..6);
    send_accusations(&mut harness, &round, &proof, 1..6);
    send_accusation(&mut harness, &round, &proof, 6, 1);
    send_accusation(&mut harness, &round, &proof, 7, 8);
    harness.advance_clock(2 * OBJECTION_TIMEOUT_MS);
    assert_eq!(get_exclusion_count(&harness), 0);

    send_accusations(&mut harness, &round, &proof, 9..10);
    harness.advance_clock(OBJECTION_TIMEOUT_MS - 1);
    assert_eq!(get_exclusion_count(&harness), 0);
    harness.advance_clock(1);
    let evidence_id = harness
        .reader
        .read_exclusions(|records| records[0].evidence_id);
    let Some(Evidence::Exclusion(bundle)) = harness.reader.get_evidence(&evidence_id).unwrap()
    else {
        panic!("the bundle is missing");
    };
    assert_eq!(bundle.accusations.len(), 6);
    assert_eq!(
        verify_exclusion(&harness.manifest, &bundle)
            .unwrap()
            .get_accused_index(),
        0
    );
}

#[test]
fn valid_shares_open_no_case_and_exhaust_the_submitters_budget() {
    let mut harness = Harness::new();
    let round = create_round(&harness, b"m", 0);
    let proof = round.create_proof(0, round.shares[0]);
    for _ in 0..100 {
        submit_transcript(&mut harness, &round, &proof);
    }
    send_accusations(&mut harness, &round, &proof, 1..15);
    harness.advance_clock(2 * OBJECTION_TIMEOUT_MS);
    assert_eq!(harness.reader.get_totals().evidence_bytes, 0);
    assert_eq!(harness.metrics.share_verifications.get(), 8);
}

#[test]
fn equivocation_that_is_known_before_or_during_a_case_blames_no_member() {
    for is_reported_first in [true, false] {
        let mut harness = Harness::new();
        let (round, other) = (
            create_round(&harness, b"m", 0),
            create_round(&harness, b"n", 0),
        );
        let proof = round.create_invalid_proof(0);
        if is_reported_first {
            report_header(&mut harness, "signer-3", other.header);
        }
        submit_transcript(&mut harness, &round, &proof);
        send_accusations(&mut harness, &round, &proof, 1..10);
        if !is_reported_first {
            report_header(&mut harness, "signer-3", other.header);
        }
        harness.advance_clock(2 * OBJECTION_TIMEOUT_MS);
        assert_eq!(
            (
                get_exclusion_count(&harness),
                harness.reader.list_bans().len()
            ),
            (0, 1)
        );
        assert_eq!(harness.reader.get_open_case_count(), 0);
    }
}

#[test]
fn equivocation_of_an_already_banned_coordinator_still_dismisses_its_case() {
    for version in 1..=COMMAND_VERSION {
        let mut harness = Harness::with_store(Store::create_in_memory_at_version(version));
        let round = create_round(&harness, b"m", 0);
        submit_transcript(&mut harness, &round, &round.create_invalid_proof(0));
        for (message, counter, open_case_count) in [(b"a", 1, 1), (b"b", 1, 1), (b"n", 0, 0)] {
            let header = create_round(&harness, message, counter).header;
            report_header(&mut harness, "signer-3", header);
            assert_eq!(harness.reader.get_open_case_count(), open_case_count);
        }
        assert_eq!(harness.reader.get_totals().evidence_count, 1);
    }
}

#[test]
fn forged_or_flooded_reports_neither_ban_nor_hide_equivocation() {
    let mut harness = Harness::new();
    let (round, other) = (
        create_round(&harness, b"m", 0),
        create_round(&harness, b"n", 0),
    );
    let forged = Signed::sign(other.header.body, &derive_node_key("signer-1"));
    for (reporter, header) in [
        ("signer-1", forged),
        ("signer-2", round.header),
        ("signer-1", forged),
    ] {
        report_header(&mut harness, reporter, header);
    }
    for counter in 1..210_000 {
        let mut filler = forged;
        filler.body.round_id.counter = counter;
        report_header(&mut harness, "signer-1", filler);
    }
    assert_eq!(
        (
            harness.reader.list_bans().len(),
            harness.metrics.rejected_submissions.get()
        ),
        (0, 2)
    );
    report_header(&mut harness, "signer-3", other.header);
    assert_eq!(harness.reader.list_bans().len(), 1);
}

#[test]
fn header_that_is_resent_three_minutes_late_still_bans_its_coordinator() {
    let mut harness = Harness::new();
    let [header, other] = [b"m", b"n"].map(|message| create_round(&harness, message, 0).header);
    for counter in 0..1800 {
        let mut header = header;
        header.body.round_id.counter = counter;
        report_header(&mut harness, "signer-1", header);
        harness.elapsed += Duration::from_millis(100);
    }
    report_header(&mut harness, "signer-2", other);
    assert_eq!(harness.reader.list_bans().len(), 1);
}

/// A rejection shows that a signature was verified.
#[test]
fn other_signatures_of_one_header_are_verified_only_at_a_conflict_and_hide_nothing() {
    let mut harness = Harness::new();
    let [header, other] = [b"m", b"n"].map(|message| create_round(&harness, message, 0).header);
    for forger in ["signer-1", "signer-2"] {
        let forged = Signed::sign(header.body, &derive_node_key(forger));
        report_header(&mut harness, forger, forged);
    }
    report_header(&mut harness, "signer-3", header);
    assert_eq!(harness.metrics.rejected_submissions.get(), 0);

    report_header(&mut harness, "signer-4", other);
    assert_eq!(harness.reader.list_bans().len(), 1);
    assert!(harness.metrics.rejected_submissions.get() > 0);
}

#[test]
fn sixth_exclusion_refuses_pending_requests_and_bundles_reach_members_only() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-0", "a", u64::MAX);
    let round = create_round(&harness, b"m", 0);
    for cheater in 0..6 {
        assert_eq!(harness.get_result(id), None);
        let proof = round.create_invalid_proof(cheater);
        submit_transcript(&mut harness, &round, &proof);
        send_accusations(&mut harness, &round, &proof, 0..15);
    }
    assert!(matches!(
        harness.get_result(id),
        Some(RequestResult::Refused {
            code: RefusalCode::GroupBelowThreshold,
            ..
        })
    ));

    harness.change_leader();
    // A fetch is answered only after the term's announcement, and those are paced.
    harness.advance_clock(10);
    let evidence_ids = harness
        .reader
        .read_exclusions(|records| vec![records[0].evidence_id]);
    for (signer, is_member) in [("signer-14", true), ("signer-15", false)] {
        harness.outputs.clear();
        harness.send_as_signer(
            get_node_key(signer),
            SignerToGateway::FetchEvidence {
                evidence_ids: evidence_ids.clone(),
            },
        );
        assert_eq!(
            matches!(
                harness.outputs[..],
                [Output::SendDocument(_, Document::Evidence { .. })]
            ),
            is_member
        );
    }
}

#[test]
fn false_transcript_costs_one_judgement_however_many_envelopes_it_has() {
    let mut harness = Harness::new();
    let round = create_round(&harness, b"m", 0);
    let envelopes = (0..10).map(|index| round.create_proof(index, round.shares[index]).envelope);
    let transcript = Transcript {
        header: round.header,
        package: round.package.clone(),
        envelopes: envelopes.collect(),
    };
    for member in &round.group.descriptor.members {
        let message = SignerToGateway::Transcript(Box::new(transcript.clone()));
        harness.send_as_signer(member.operator_key, message);
    }
    harness.advance_clock(2000);
    assert_eq!(harness.metrics.rejected_submissions.get(), 15);
    assert_eq!(harness.metrics.share_verifications.get(), 15);
}

#[test]
fn cases_beyond_a_burst_of_64_are_sent_at_250_per_second() {
    let mut harness = Harness::with_group_count(Store::create_in_memory(), 13);
    for index in 3..13 {
        let round = (harness.fixture).create_round(&format!("group-{index}"), 0..10, b"m", index);
        for member in 0..10 {
            submit_transcript(&mut harness, &round, &round.create_invalid_proof(member));
        }
    }
    assert_eq!(harness.reader.get_open_case_count(), 100);
    for (duration_ms, expected_count) in [(0, 64), (42, 74), (100, 99)] {
        harness.advance_clock(duration_ms);
        let is_case =
            |output: &&Output| matches!(output, Output::SendDocument(_, Document::Case(_)));
        assert_eq!(
            harness.outputs.iter().filter(is_case).count(),
            expected_count
        );
    }
}

#[test]
fn cases_of_groups_of_64_cost_their_members_under_5000_verifications_in_a_second() {
    let mut harness = Harness::with_fixture(Store::create_in_memory(), Fixture::new(6, 64, 33, 64));
    for index in 3..6 {
        let round = (harness.fixture).create_round(&format!("group-{index}"), 0..33, b"m", index);
        for member in 0..33 {
            submit_transcript(&mut harness, &round, &round.create_invalid_proof(member));
        }
    }
    assert_eq!(harness.reader.get_open_case_count(), 99);
    harness.advance_clock(999);
    let counts = harness.outputs.iter().map(|output| match output {
        Output::SendDocument(keys, Document::Case(_)) => keys.len(),
        _ => 0,
    });
    let verification_count = counts.sum::<usize>();
    assert!(
        (4000..5000).contains(&verification_count),
        "{verification_count}"
    );
}

#[test]
fn signer_that_connects_gets_the_open_cases_at_250_per_second() {
    let mut harness = Harness::with_group_count(Store::create_in_memory(), 23);
    let key = get_node_key("signer-0");
    harness.gateway.handle_disconnect(harness.get_now(), key);
    let mut case_count = 0;
    for index in 3..23 {
        let round = (harness.fixture).create_round(&format!("group-{index}"), 0..10, b"m", index);
        let own_index = round
            .group
            .descriptor
            .find_operator(&key)
            .map(|entry| entry.0);
        for member in (0..10).filter(|member| own_index.is_some_and(|index| index != *member)) {
            submit_transcript(
                &mut harness,
                &round,
                &round.create_invalid_proof(member.into()),
            );
            case_count += 1;
        }
    }
    // No case is sent again between 8 s and 15 s.
    harness.advance_clock(10_000);
    harness.outputs.clear();
    harness.gateway.handle_connect(harness.get_now(), key);
    for (duration_ms, expected_count) in [(42, 74), (1000, case_count)] {
        harness.advance_clock(duration_ms);
        let is_case = |output: &&Output| matches!(output, Output::SendDocument(keys, Document::Case(_)) if keys.contains(&key));
        assert_eq!(
            harness.outputs.iter().filter(is_case).count(),
            expected_count
        );
    }
}

/// Each forgery that a true report exposes costs two verifications, and counts as a rejection.
#[test]
fn exposed_forger_stores_no_further_headers_until_it_has_paid_for_each() {
    let mut harness = Harness::new();
    let body = create_round(&harness, b"m", 0).header.body;
    for counters in [0..100, 100..200] {
        for (reporter, author, byte) in [
            ("signer-1", "signer-1", 1),
            ("signer-2", "coordinator-0", 2),
        ] {
            for counter in counters.clone() {
                let mut body = body;
                (body.round_id.counter, body.package_hash) = (counter, Hash([byte; 32]));
                report_header(
                    &mut harness,
                    reporter,
                    Signed::sign(body, &derive_node_key(author)),
                );
            }
        }
        assert_eq!(harness.metrics.rejected_submissions.get(), 100);
        harness.elapsed += Duration::from_secs(60);
    }
}
