//! Cases and bundles with a large message enter the log at the pace of large requests (P9).

use std::{ops::Range, time::Duration};

use frostproof_evidence::fixture::{FixtureRound, derive_node_key};
use frostproof_protocol::{wire::*, *};
use frostproof_store::{Command, Store, derive_request_id};

use crate::{
    blame::{get_exclusion_count, report_header, send_accusations, submit_transcript},
    harness::{Harness, NO_DEADLINE},
};

const COMMIT_MS: u64 = 10;
/// A commit and the pause after it.
const PROPOSAL_INTERVAL_MS: u64 = 4 * COMMIT_MS;
const LARGE_MESSAGE_BYTES: usize = 1 << 20;
pub const REQUEST_LABEL: &str = "a";

fn create_harness() -> Harness {
    let mut harness = Harness::with_group_count(Store::create_in_memory(), 4);
    harness.commit_delay = Duration::from_millis(COMMIT_MS);
    harness
}

fn create_large_round(
    harness: &Harness,
    group: &str,
    coordinator: &str,
    counter: u64,
) -> FixtureRound {
    create_request_round(harness, group, coordinator, counter, LARGE_MESSAGE_BYTES)
}

/// Returns a round of the request that has `REQUEST_LABEL`.
pub fn create_request_round(
    harness: &Harness,
    group: &str,
    coordinator: &str,
    counter: u64,
    message_bytes: usize,
) -> FixtureRound {
    let message = vec![0; message_bytes];
    let mut round = harness
        .fixture
        .create_round(group, 0..10, &message, counter);
    let coordinator_key = derive_node_key(coordinator);
    round.package.request_id = derive_request_id(round.group.get_id(), REQUEST_LABEL);
    round.package.round_id.coordinator_key = get_public_key(&coordinator_key);
    let header = RoundHeader {
        round_id: round.package.round_id,
        package_hash: round.package.compute_hash(),
    };
    round.header = Signed::sign(header, &coordinator_key);
    round
}

fn report_cheaters(harness: &mut Harness, round: &FixtureRound, members: Range<usize>) {
    for member in members {
        submit_transcript(harness, round, &round.create_invalid_proof(member));
    }
}

fn report_equivocation(harness: &mut Harness, round: &FixtureRound) {
    let counter = round.package.round_id.counter;
    let other = harness
        .fixture
        .create_round("group-0", 0..10, b"m", counter);
    report_header(harness, "signer-3", other.header);
}

#[test]
fn large_cases_are_paced_in_turns_among_groups_and_delay_no_small_case() {
    let mut harness = create_harness();
    let round = create_large_round(&harness, "group-0", "coordinator-0", 0);
    report_cheaters(&mut harness, &round, 0..8);
    harness.advance_clock(PROPOSAL_INTERVAL_MS + COMMIT_MS - 1);
    assert_eq!(harness.reader.get_open_case_count(), 1);
    harness.advance_clock(1);
    assert_eq!(harness.reader.get_open_case_count(), 2);

    let small_round = harness.fixture.create_round("group-0", 0..10, b"m", 1);
    report_cheaters(&mut harness, &small_round, 9..10);
    harness.advance_clock(COMMIT_MS);
    assert_eq!(harness.reader.get_open_case_count(), 3);

    let other_round = create_large_round(&harness, "group-3", "coordinator-0", 2);
    report_cheaters(&mut harness, &other_round, 0..1);
    harness.advance_clock(2 * PROPOSAL_INTERVAL_MS);
    send_accusations(
        &mut harness,
        &other_round,
        &other_round.create_invalid_proof(0),
        0..15,
    );
    harness.advance_clock(2 * PROPOSAL_INTERVAL_MS);
    assert_eq!(get_exclusion_count(&harness), 1);

    harness.advance_clock(6 * PROPOSAL_INTERVAL_MS);
    assert_eq!(harness.reader.get_open_case_count(), 9);
}

#[test]
fn exclusions_and_first_cases_precede_a_further_case_and_make_it_needless() {
    let mut harness = create_harness();
    let [round, other_round] = ["coordinator-0", "coordinator-1"]
        .map(|coordinator| create_large_round(&harness, "group-0", coordinator, 0));
    report_cheaters(&mut harness, &round, 0..1);
    report_cheaters(&mut harness, &other_round, 0..3);
    let mut proposals = Vec::new();
    for turn in 0..6 {
        proposals.extend(
            harness
                .uncommitted_commands
                .iter()
                .map(|(_, command)| match command {
                    Command::OpenCase(record) => ("case", record.key.accused.member),
                    Command::Exclude { key, .. } => ("exclusion", key.accused.member),
                    _ => panic!("a command is neither a case nor an exclusion"),
                }),
        );
        if turn == 1 {
            send_accusations(&mut harness, &round, &round.create_invalid_proof(0), 0..15);
        }
        harness.advance_clock(PROPOSAL_INTERVAL_MS);
    }
    assert_eq!(
        proposals,
        [("case", 0), ("case", 1), ("exclusion", 0), ("case", 2)]
    );
}

#[test]
fn equivocation_dismisses_a_queued_exclusion_and_leaves_another_coordinators_case() {
    let mut harness = create_harness();
    let [round, other_round] = ["coordinator-0", "coordinator-1"]
        .map(|coordinator| create_large_round(&harness, "group-0", coordinator, 0));
    report_cheaters(&mut harness, &round, 0..1);
    report_cheaters(&mut harness, &other_round, 0..1);
    harness.advance_clock(PROPOSAL_INTERVAL_MS - 1);
    send_accusations(&mut harness, &round, &round.create_invalid_proof(0), 0..15);
    // The exclusion's turn comes before the ban is committed.
    report_equivocation(&mut harness, &round);
    harness.advance_clock(PROPOSAL_INTERVAL_MS);
    assert_eq!(get_exclusion_count(&harness), 0);
    assert_eq!(harness.reader.list_bans().len(), 1);

    send_accusations(
        &mut harness,
        &other_round,
        &other_round.create_invalid_proof(0),
        0..15,
    );
    harness.advance_clock(PROPOSAL_INTERVAL_MS);
    assert_eq!(get_exclusion_count(&harness), 1);
}

#[test]
fn request_is_held_while_its_case_is_queued_and_released_when_a_ban_voids_it() {
    let mut harness = create_harness();
    let request_id = harness.submit_request("group-0", REQUEST_LABEL, NO_DEADLINE);
    let (coordinator, _) = harness.dispatches.pop_front().unwrap();
    assert_eq!(coordinator, harness.coordinators[0]);
    let rounds = [("group-3", 0), ("group-0", 1)]
        .map(|(group, counter)| create_large_round(&harness, group, "coordinator-0", counter));
    for round in &rounds {
        report_cheaters(&mut harness, round, 0..1);
    }
    harness.send_as_coordinator(coordinator, CoordinatorToGateway::Unable { request_id });
    harness.advance_clock(COMMIT_MS);
    assert!(harness.dispatches.is_empty());

    report_equivocation(&mut harness, &rounds[1]);
    harness.advance_clock(COMMIT_MS);
    assert_eq!(harness.dispatches.len(), 1);
}
