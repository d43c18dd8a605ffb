//! An exclusion waits only for the members that can hold another package of its round (P6).

use std::sync::Arc;

use frostproof_evidence::fixture::{Fixture, FixtureRound, derive_node_key};
use frostproof_protocol::*;
use frostproof_transport::LinkVersion;

use crate::{
    blame::{
        OBJECTION_TIMEOUT_MS, create_round, get_exclusion_count, report_header, send_accusations,
        submit_transcript,
    },
    harness::Harness,
};

const BOUND_COUNTER: u64 = RoundId::MIN_BOUND_COUNTER;
const FIRST_TEN_MASK: u64 = (1 << 10) - 1;

fn get_member_key(harness: &Harness, index: usize) -> PublicKey {
    let group = harness.manifest.get_group("group-0").unwrap();
    group.descriptor.members[index].operator_key
}

fn upgrade_signers(harness: &mut Harness) {
    let now = harness.get_now();
    for signer in &harness.manifest.get_document().signers {
        (harness.gateway).record_link_version(now, signer.key, LinkVersion::V4);
    }
}

fn reconnect_member(harness: &mut Harness, index: usize, version: LinkVersion) {
    let (key, now) = (get_member_key(harness, index), harness.get_now());
    harness.gateway.handle_disconnect(now, key);
    harness.gateway.record_link_version(now, key, version);
    harness.gateway.handle_connect(now, key);
    harness.process_outputs();
}

fn create_upgraded_harness() -> Harness {
    let mut harness = Harness::new();
    upgrade_signers(&mut harness);
    harness
}

/// Binds the id of `round` to a set of `group_id`. Its shares do not depend on the id.
fn bind_round(harness: &Harness, round: &mut FixtureRound, group_id: &str, member_mask: u64) {
    let group = harness.manifest.get_group(group_id).unwrap();
    round.package.round_id = round
        .package
        .round_id
        .bind_members(group, MemberMask::from_bits(member_mask));
    let header = RoundHeader {
        round_id: round.package.round_id,
        package_hash: round.package.compute_hash(),
    };
    round.header = Signed::sign(header, &derive_node_key("coordinator-0"));
}

fn create_bound_round(harness: &Harness) -> FixtureRound {
    let mut round = create_round(harness, b"m", BOUND_COUNTER);
    bind_round(harness, &mut round, "group-0", FIRST_TEN_MASK);
    round
}

/// The package's first member cheats, and the members from index 1 to `last_accuser` accuse it.
fn open_case(
    harness: &mut Harness,
    round: &FixtureRound,
    last_accuser: usize,
) -> InvalidShareProof {
    let proof = round.create_invalid_proof(0);
    submit_transcript(harness, round, &proof);
    send_accusations(harness, round, &proof, 1..last_accuser + 1);
    proof
}

#[track_caller]
fn assert_exclusion_at_timeout(harness: &mut Harness) {
    harness.advance_clock(OBJECTION_TIMEOUT_MS - 1);
    assert_eq!(get_exclusion_count(harness), 0);
    harness.advance_clock(1);
    assert_eq!(get_exclusion_count(harness), 1);
}

#[test]
fn last_answer_of_a_selected_member_decides_a_bound_round_also_after_a_ban() {
    for is_banned in [false, true] {
        let mut harness = create_upgraded_harness();
        let key = get_member_key(&harness, 14);
        harness.gateway.handle_disconnect(harness.get_now(), key);
        let round = create_bound_round(&harness);
        let proof = open_case(&mut harness, &round, 8);
        for message in [b"m", b"n"].into_iter().filter(|_| is_banned) {
            let header = create_round(&harness, message, BOUND_COUNTER + 1).header;
            report_header(&mut harness, "signer-3", header);
        }
        assert_eq!(harness.reader.list_bans().len(), usize::from(is_banned));
        // After a ban, the timeout does not apply.
        harness.advance_clock(3 * OBJECTION_TIMEOUT_MS * u64::from(is_banned));
        assert_eq!(get_exclusion_count(&harness), 0);
        send_accusations(&mut harness, &round, &proof, 9..10);
        assert_eq!(get_exclusion_count(&harness), 1);
    }
}

#[test]
fn selected_member_that_objects_after_the_timeout_causes_a_ban_and_undoes_no_exclusion() {
    for (delay_ms, expected_count) in [(OBJECTION_TIMEOUT_MS - 1, 0), (OBJECTION_TIMEOUT_MS, 1)] {
        let mut harness = create_upgraded_harness();
        let round = create_bound_round(&harness);
        open_case(&mut harness, &round, 8);
        harness.advance_clock(delay_ms);
        let mut other = create_round(&harness, b"n", BOUND_COUNTER);
        bind_round(&harness, &mut other, "group-0", FIRST_TEN_MASK);
        report_header(&mut harness, &round.group.member_names[9], other.header);
        harness.advance_clock(OBJECTION_TIMEOUT_MS);
        assert_eq!(harness.reader.list_bans().len(), 1);
        assert_eq!(get_exclusion_count(&harness), expected_count);
    }
}

#[test]
fn unbound_round_waits_for_all_members() {
    let mut harness = create_upgraded_harness();
    let round = create_round(&harness, b"m", BOUND_COUNTER - 1);
    open_case(&mut harness, &round, 13);
    assert_exclusion_at_timeout(&mut harness);
}

#[test]
fn package_that_differs_from_its_binding_waits_for_all_members() {
    for (group_id, member_mask) in [
        ("group-0", FIRST_TEN_MASK << 5),
        ("group-1", FIRST_TEN_MASK),
    ] {
        let mut harness = create_upgraded_harness();
        let mut round = create_round(&harness, b"m", BOUND_COUNTER);
        bind_round(&harness, &mut round, group_id, member_mask);
        open_case(&mut harness, &round, 13);
        assert_exclusion_at_timeout(&mut harness);
    }
}

#[test]
fn member_that_returns_with_release_0_3_is_awaited() {
    let mut harness = create_upgraded_harness();
    reconnect_member(&mut harness, 14, LinkVersion::V3);
    let round = create_bound_round(&harness);
    open_case(&mut harness, &round, 13);
    assert_exclusion_at_timeout(&mut harness);
}

#[test]
fn member_that_is_upgraded_during_a_case_can_still_object() {
    let mut harness = create_upgraded_harness();
    reconnect_member(&mut harness, 14, LinkVersion::V3);
    let round = create_bound_round(&harness);
    open_case(&mut harness, &round, 13);
    reconnect_member(&mut harness, 14, LinkVersion::V4);
    harness.advance_clock(OBJECTION_TIMEOUT_MS - 1);
    let mut other = create_round(&harness, b"n", BOUND_COUNTER);
    bind_round(&harness, &mut other, "group-0", FIRST_TEN_MASK);
    report_header(&mut harness, &round.group.member_names[14], other.header);
    harness.advance_clock(OBJECTION_TIMEOUT_MS);
    assert_eq!(harness.reader.list_bans().len(), 1);
    assert_eq!(get_exclusion_count(&harness), 0);
}

#[test]
fn upgraded_member_is_awaited_for_one_timeout_even_if_it_was_upgraded_before_the_term() {
    for (delay_ms, expected_count) in [(OBJECTION_TIMEOUT_MS - 1, 0), (OBJECTION_TIMEOUT_MS, 1)] {
        let mut harness = Harness::new();
        harness.start_standby();
        upgrade_signers(&mut harness);
        reconnect_member(&mut harness, 14, LinkVersion::V3);
        reconnect_member(&mut harness, 14, LinkVersion::V4);
        harness.start_term();
        harness.advance_clock(delay_ms);
        let round = create_bound_round(&harness);
        open_case(&mut harness, &round, 13);
        assert_eq!(get_exclusion_count(&harness), expected_count);
    }
}

#[test]
fn member_whose_link_ended_before_the_term_is_awaited() {
    let mut harness = Harness::new();
    harness.start_standby();
    upgrade_signers(&mut harness);
    let (key, now) = (get_member_key(&harness, 14), harness.get_now());
    harness.gateway.handle_disconnect(now, key);
    harness.start_term();
    let round = create_bound_round(&harness);
    open_case(&mut harness, &round, 13);
    assert_exclusion_at_timeout(&mut harness);
}

#[test]
fn round_id_that_fits_two_large_groups_waits_for_all_members() {
    let mut harness = Harness::new();
    harness.fixture = Fixture::new(4, 64, 33, 64);
    harness.manifest =
        Arc::new(Manifest::new(harness.fixture.manifest.get_document().clone()).unwrap());
    harness.change_leader();
    upgrade_signers(&mut harness);
    let groups = Vec::from_iter(harness.manifest.get_groups().values());
    let round_id = create_round(&harness, b"m", BOUND_COUNTER).package.round_id;
    // Members 0 and 1 are selected, and member 63 is not.
    let member_mask = (0_u8..=255)
        .flat_map(|first| (0..=255).map(move |second| Hash::digest(&[first, second])))
        .map(|hash| u64::from_le_bytes(*hash.0.first_chunk().unwrap()) >> 1 | 0b11)
        .filter(|mask| mask.count_ones() == 33)
        .find(|mask| {
            let round_id = round_id.bind_members(groups[0], MemberMask::from_bits(*mask));
            (groups[1..].iter()).any(|other| round_id.get_bound_mask(other).is_some())
        })
        .expect("two groups have a common round id");
    let member_indexes = (0..64).filter(|index| member_mask >> index & 1 == 1);
    let mut round = (harness.fixture).create_round("group-0", member_indexes, b"m", BOUND_COUNTER);
    bind_round(&harness, &mut round, "group-0", member_mask);
    open_case(&mut harness, &round, 62);
    assert_exclusion_at_timeout(&mut harness);
}

#[test]
fn case_that_awaits_a_silent_member_lets_another_coordinators_case_exclude() {
    let mut harness = Harness::new();
    let [round, mut other_round] = [0, 1].map(|counter| create_round(&harness, b"m", counter));
    let key = derive_node_key("coordinator-1");
    other_round.package.round_id.coordinator_key = get_public_key(&key);
    let header = RoundHeader {
        round_id: other_round.package.round_id,
        package_hash: other_round.package.compute_hash(),
    };
    other_round.header = Signed::sign(header, &key);
    open_case(&mut harness, &round, 8);
    let proof = other_round.create_invalid_proof(0);
    submit_transcript(&mut harness, &other_round, &proof);
    harness.advance_clock(100);
    send_accusations(&mut harness, &other_round, &proof, 1..15);
    assert_eq!(get_exclusion_count(&harness), 1);
}
