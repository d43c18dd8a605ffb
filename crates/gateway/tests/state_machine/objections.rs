//! A member is spared for a round that was equivocated (P6), and for no other (P4).

use std::time::Duration;

use frostproof_evidence::{fixture::FixtureRound, verify_equivocation, verify_exclusion};
use frostproof_gateway::Output;
use frostproof_protocol::*;

use crate::{
    blame::{
        OBJECTION_TIMEOUT_MS, create_round, get_exclusion_count, report_header, send_accusations,
        submit_transcript,
    },
    harness::Harness,
};

/// All members but the last accuse member 0 for round 0.
fn open_case(harness: &mut Harness) -> (FixtureRound, InvalidShareProof) {
    let round = create_round(harness, b"m", 0);
    let proof = round.create_invalid_proof(0);
    submit_transcript(harness, &round, &proof);
    send_accusations(harness, &round, &proof, 1..14);
    (round, proof)
}

fn report_equivocation(harness: &mut Harness, counter: u64) {
    for message in [b"m", b"n"] {
        let header = create_round(harness, message, counter).header;
        report_header(harness, "signer-3", header);
    }
}

#[test]
fn exclusion_waits_three_seconds_for_a_distant_or_disconnected_holder_of_another_header() {
    for is_connected in [true, false] {
        let mut harness = Harness::new();
        let other = create_round(&harness, b"n", 0);
        let key = other.group.descriptor.members[14].operator_key;
        if !is_connected {
            harness.gateway.handle_disconnect(harness.get_now(), key);
        }
        open_case(&mut harness);
        harness.advance_clock(3000);
        harness.gateway.handle_connect(harness.get_now(), key);
        report_header(&mut harness, &other.group.member_names[14], other.header);
        harness.advance_clock(OBJECTION_TIMEOUT_MS);
        assert_eq!(get_exclusion_count(&harness), 0);
        assert_eq!(harness.reader.get_open_case_count(), 0);
    }
}

#[test]
fn leader_that_was_paused_reads_the_objections_before_it_excludes() {
    let mut harness = Harness::new();
    open_case(&mut harness);
    harness.elapsed += Duration::from_millis(2 * OBJECTION_TIMEOUT_MS);
    harness.advance_clock(100);
    report_equivocation(&mut harness, 0);
    harness.advance_clock(OBJECTION_TIMEOUT_MS);
    assert_eq!(get_exclusion_count(&harness), 0);
}

#[test]
fn case_outlasts_a_ban_for_another_round_and_is_decided_by_the_last_member() {
    for (is_equivocated, has_new_leader) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut harness = Harness::new();
        let (round, proof) = open_case(&mut harness);
        report_equivocation(&mut harness, 1);
        if has_new_leader {
            harness.change_leader();
            send_accusations(&mut harness, &round, &proof, 1..14);
        }
        harness.advance_clock(3 * OBJECTION_TIMEOUT_MS);
        assert_eq!(harness.reader.list_bans().len(), 1);
        assert_eq!(harness.reader.get_open_case_count(), 1);

        match is_equivocated {
            true => report_equivocation(&mut harness, 0),
            false => send_accusations(&mut harness, &round, &proof, 14..15),
        }
        assert_eq!(get_exclusion_count(&harness), usize::from(!is_equivocated));
        assert_eq!(harness.reader.get_open_case_count(), 0);
    }
}

#[test]
fn case_that_commits_after_the_ban_for_its_round_is_dismissed() {
    let mut harness = Harness::new();
    harness.commit_delay = Duration::from_millis(10);
    let (round, proof) = open_case(&mut harness);
    report_equivocation(&mut harness, 0);
    harness.uncommitted_commands.swap(0, 1);
    harness.advance_clock(10);
    send_accusations(&mut harness, &round, &proof, 1..15);
    harness.advance_clock(100);
    assert_eq!(get_exclusion_count(&harness), 0);
    assert_eq!(harness.reader.get_open_case_count(), 0);
}

#[test]
fn header_of_a_member_that_was_paused_for_an_hour_still_bans_its_coordinator() {
    let mut harness = Harness::new();
    let [header, other] = [b"m", b"n"].map(|message| create_round(&harness, message, 0).header);
    for counter in 0..3600 {
        let mut header = header;
        header.body.round_id.counter = counter;
        report_header(&mut harness, "signer-1", header);
        harness.elapsed += Duration::from_secs(1);
    }
    report_header(&mut harness, "signer-2", other);
    assert_eq!(harness.reader.list_bans().len(), 1);
}

#[test]
fn accusations_of_different_terms_add_up() {
    let mut harness = Harness::new();
    let round = create_round(&harness, b"m", 0);
    let proof = round.create_invalid_proof(0);
    submit_transcript(&mut harness, &round, &proof);
    for accusers in [1..3, 2..5, 5..7] {
        harness.change_leader();
        send_accusations(&mut harness, &round, &proof, accusers);
        harness.advance_clock(1000);
    }
    // Fewer than f + 1 members have answered this leader, so the others may still be reconnecting.
    harness.advance_clock(22_000);
    assert_eq!(get_exclusion_count(&harness), 0);
    harness.advance_clock(1000);
    let evidence_ids = (harness.reader)
        .read_exclusions(|records| Vec::from_iter(records.iter().map(|item| item.evidence_id)));
    assert_eq!(evidence_ids.len(), 1);
    for evidence_id in evidence_ids {
        let evidence = harness.reader.get_evidence(&evidence_id).unwrap();
        let Some(Evidence::Exclusion(bundle)) = evidence else {
            panic!("the exclusion's evidence is {evidence:?}");
        };
        verify_exclusion(&harness.manifest, &bundle).unwrap();
    }
}

#[test]
fn accusations_from_before_an_accepted_loss_form_no_bundle() {
    let mut harness = Harness::new();
    let round = create_round(&harness, b"m", 0);
    let proof = round.create_invalid_proof(0);
    submit_transcript(&mut harness, &round, &proof);
    send_accusations(&mut harness, &round, &proof, 1..6);
    harness.advance_clock(1000);
    harness.commit_command(frostproof_store::Command::AcceptLoss { unix_ms: None });
    harness.change_leader();
    // The earlier accusers would abstain if they held a bundle, and this member has missed that.
    send_accusations(&mut harness, &round, &proof, 14..15);
    harness.advance_clock(60_000);
    assert_eq!(get_exclusion_count(&harness), 0);

    send_accusations(&mut harness, &round, &proof, 1..14);
    assert_eq!(get_exclusion_count(&harness), 1);
}

#[test]
fn answers_that_commit_in_the_next_term_count_in_it() {
    let mut harness = Harness::new();
    let (round, proof) = open_case(&mut harness);
    harness.commit_delay = Duration::from_secs(1);
    harness.advance_clock(200);
    harness.commit_delay = Duration::ZERO;
    harness.change_leader();
    send_accusations(&mut harness, &round, &proof, 14..15);
    // The answers commit after 900 ms, and the other members then have 24 s to reconnect and object.
    harness.advance_clock(24_899);
    assert_eq!(get_exclusion_count(&harness), 0);
    harness.advance_clock(1);
    assert_eq!(get_exclusion_count(&harness), 1);
}

#[test]
fn holder_that_reconnects_late_stops_an_exclusion_on_stored_accusations() {
    let mut harness = Harness::new();
    open_case(&mut harness);
    harness.advance_clock(1000);
    harness.change_leader();
    harness.advance_clock(20_000);
    report_equivocation(&mut harness, 0);
    harness.advance_clock(20_000);
    assert_eq!(get_exclusion_count(&harness), 0);
    assert_eq!(harness.reader.get_open_case_count(), 0);
}

/// An unanswered ping routes the member through a follower, so that it can still object (P6).
#[test]
fn leader_with_stored_accusations_pings_the_silent_member_unless_six_members_have_answered_it() {
    for (answer_count, expected_members) in [(1, &[14][..]), (5, &[14]), (6, &[])] {
        let mut harness = Harness::new();
        let (round, proof) = open_case(&mut harness);
        harness.advance_clock(1000);
        harness.change_leader();
        send_accusations(&mut harness, &round, &proof, 1..1 + answer_count);
        harness.outputs.clear();
        harness.advance_clock(OBJECTION_TIMEOUT_MS - 1);
        let pinged_members = Vec::from_iter(harness.outputs.iter().filter_map(|output| {
            let Output::SendToSigner(key, wire::GatewayToSigner::Ping) = output else {
                return None;
            };
            Some(round.group.descriptor.find_operator(key)?.0)
        }));
        assert_eq!(pinged_members, expected_members, "{answer_count} answers");
    }
}

#[test]
fn leader_that_hears_no_member_excludes_nobody_on_stored_accusations() {
    let mut harness = Harness::new();
    let (round, proof) = open_case(&mut harness);
    harness.advance_clock(1000);
    harness.change_leader();
    harness.advance_clock(80_000);
    // The partition ends, and the holder is the last to reconnect.
    send_accusations(&mut harness, &round, &proof, 1..2);
    harness.advance_clock(17_000);
    report_equivocation(&mut harness, 0);
    assert_eq!(get_exclusion_count(&harness), 0);
    assert_eq!(harness.reader.get_open_case_count(), 0);
}

#[test]
fn member_that_answered_an_earlier_leader_can_still_object() {
    for is_banned in [false, true] {
        let mut harness = Harness::new();
        let (round, proof) = open_case(&mut harness);
        if is_banned {
            report_equivocation(&mut harness, 1);
        }
        harness.advance_clock(1000);
        // Member 3 receives another header of round 0 while there is no leader.
        harness.change_leader();
        send_accusations(&mut harness, &round, &proof, 4..15);
        harness.advance_clock(3000);
        report_equivocation(&mut harness, 0);
        assert_eq!(get_exclusion_count(&harness), 0);
        assert_eq!(harness.reader.get_open_case_count(), 0);
    }
}

#[test]
fn banned_coordinators_case_needs_each_answer_in_only_one_term() {
    let mut harness = Harness::new();
    let (round, proof) = open_case(&mut harness);
    report_equivocation(&mut harness, 1);
    harness.advance_clock(1000);
    harness.change_leader();
    send_accusations(&mut harness, &round, &proof, 1..2);
    harness.advance_clock(30_000);
    assert_eq!(get_exclusion_count(&harness), 0);
    send_accusations(&mut harness, &round, &proof, 14..15);
    assert_eq!(get_exclusion_count(&harness), 1);
}

#[test]
fn banned_coordinators_case_is_decided_if_only_its_last_member_answers_the_new_leader() {
    let mut harness = Harness::new();
    let (round, proof) = open_case(&mut harness);
    report_equivocation(&mut harness, 1);
    harness.advance_clock(1000);
    harness.change_leader();
    harness.advance_clock(30_000);
    send_accusations(&mut harness, &round, &proof, 14..15);
    harness.advance_clock(23_999);
    assert_eq!(get_exclusion_count(&harness), 0);
    harness.advance_clock(1);
    assert_eq!(get_exclusion_count(&harness), 1);
}

#[test]
fn late_header_bans_its_coordinator_only_within_8192_rounds() {
    let [ban_count_within, ban_count_beyond] = [8191, 8192].map(|later_round_count| {
        let mut harness = Harness::new();
        let [header, other] = [b"m", b"n"].map(|message| create_round(&harness, message, 0).header);
        for counter in 0..=later_round_count {
            let mut header = header;
            header.body.round_id.counter = counter;
            report_header(&mut harness, "signer-1", header);
            harness.elapsed += Duration::from_millis(100);
        }
        report_header(&mut harness, "signer-2", other);
        harness.reader.list_bans().len()
    });
    assert_eq!([ban_count_within, ban_count_beyond], [1, 0]);
}

/// The member is in every group, at 20,000 signatures a second.
#[test]
fn header_that_is_twelve_seconds_late_bans_its_coordinator_at_the_highest_rate() {
    let mut harness = Harness::new();
    let [header, other] = [b"m", b"n"].map(|message| create_round(&harness, message, 0).header);
    for counter in 0..12 * 13_000 {
        let mut header = header;
        header.body.round_id.counter = counter;
        report_header(&mut harness, "signer-1", header);
        harness.elapsed += Duration::from_secs(1) / 13_000;
    }
    report_header(&mut harness, "signer-2", other);
    assert_eq!(harness.reader.list_bans().len(), 1);
}

#[test]
fn ban_bundle_survives_a_tool_that_parses_numbers_as_floats() {
    let mut harness = Harness::new();
    report_equivocation(&mut harness, RoundId::MAX_COUNTER + 2);
    assert!(harness.reader.list_bans().is_empty());
    report_equivocation(&mut harness, RoundId::MAX_COUNTER);
    let evidence_id = harness.reader.list_bans()[0].evidence_id;
    let evidence = harness.reader.get_evidence(&evidence_id).unwrap();
    let Some(Evidence::Equivocation(proof)) = evidence else {
        panic!("the ban's evidence is {evidence:?}");
    };
    let mut json = serde_json::to_value(proof).unwrap();
    for field in ["first", "second"] {
        let pointer = format!("/{field}/body/round_id/counter");
        let value = json.pointer_mut(&pointer).unwrap();
        *value = (value.as_f64().unwrap() as u64).into();
    }
    verify_equivocation(&harness.manifest, &serde_json::from_value(json).unwrap()).unwrap();
}
