//! P4: the leader's count of the attempts that each member of a request may have spoiled.

use std::sync::Arc;

use frostproof_gateway::Output;
use frostproof_protocol::{
    Manifest, MemberMask, PublicKey, RequestId,
    wire::{AttemptCounts, AttemptReport, CoordinatorToGateway, GatewayToCoordinator},
};

use crate::{
    blame::{create_round, submit_transcript},
    harness::{Harness, NO_DEADLINE, get_node_key},
};

const ALL_MEMBERS: MemberMask = MemberMask::from_bits(0x7fff);
const FIRST_SET: MemberMask = MemberMask::from_bits(0x3ff);
const FIRST_MEMBER: MemberMask = MemberMask::from_bits(1);

/// One request, with the coordinators in the order of its dispatches.
struct Scenario {
    harness: Harness,
    request_id: RequestId,
    coordinators: Vec<PublicKey>,
}

impl Scenario {
    fn new() -> Self {
        Self::with_deadline(NO_DEADLINE)
    }

    fn with_deadline(deadline_unix_ms: u64) -> Self {
        let mut harness = Harness::new();
        for key in harness.coordinators {
            finish_handover(&mut harness, key);
        }
        harness.advance_clock(100);
        let request_id = harness.submit_request("group-0", "a", deadline_unix_ms);
        let mut coordinators = harness.coordinators.to_vec();
        coordinators.sort_by_key(|key| *key != harness.dispatches[0].0);
        Self {
            harness,
            request_id,
            coordinators,
        }
    }

    fn wait_for_second_dispatch(&mut self) {
        while self.harness.dispatches.len() < 2 {
            self.harness.advance_clock(1);
        }
    }

    /// Connects a further coordinator, which sends no heartbeats by itself.
    fn add_coordinator(&mut self) {
        let (harness, name) = (
            &mut self.harness,
            format!("coordinator-{}", self.coordinators.len()),
        );
        let mut document = harness.manifest.get_document().clone();
        let mut entry = document.coordinators[0].clone();
        (entry.key, entry.name) = (get_node_key(&name), name.parse().unwrap());
        entry.address = format!("127.0.0.1:{}", 7100 + self.coordinators.len());
        self.coordinators.push(entry.key);
        document.coordinators.push(entry);
        harness.manifest = Arc::new(Manifest::new(document).unwrap());
        harness.gateway.handle_manifest(harness.manifest.clone());
        self.connect_coordinator(self.coordinators.len() - 1);
    }

    fn connect_coordinator(&mut self, index: usize) {
        let (harness, key) = (&mut self.harness, self.coordinators[index]);
        harness.gateway.handle_connect(harness.get_now(), key);
        harness.send_heartbeat(key, 15);
        finish_handover(harness, key);
    }

    fn disconnect_coordinator(&mut self, index: usize) {
        let (harness, key) = (&mut self.harness, self.coordinators[index]);
        harness.gateway.handle_disconnect(harness.get_now(), key);
        harness.process_outputs();
    }

    fn announce_third_attempt(&mut self, member_mask: MemberMask) {
        let message = CoordinatorToGateway::ThirdAttempt {
            request_id: self.request_id,
            member_mask,
        };
        (self.harness).send_as_coordinator(self.coordinators[0], message);
    }

    fn send_report(&mut self, index: usize, masks: &[MemberMask], candidate_mask: MemberMask) {
        self.send_report_with_links(index, masks, candidate_mask, [MemberMask::EMPTY; 2]);
    }

    fn send_report_with_links(
        &mut self,
        index: usize,
        masks: &[MemberMask],
        candidate_mask: MemberMask,
        [silent_mask, responsive_mask]: [MemberMask; 2],
    ) {
        let report = AttemptReport {
            request_id: self.request_id,
            serial: u64::MAX,
            counts: AttemptCounts::from_iter(masks.iter().copied()),
            candidate_mask,
            silent_mask,
            responsive_mask,
        };
        let message = CoordinatorToGateway::AttemptReport(report);
        (self.harness).send_as_coordinator(self.coordinators[index], message);
    }

    /// Returns the members of all permits that the coordinator got since the last call.
    fn take_permitted_mask(&mut self, index: usize) -> MemberMask {
        let mut mask = MemberMask::EMPTY;
        for output in self.harness.outputs.drain(..) {
            if let Output::SendToCoordinator(key, message) = output
                && let GatewayToCoordinator::PermitAttempt { member_mask, .. } = message
                && key == self.coordinators[index]
            {
                mask |= member_mask;
            }
        }
        mask
    }

    /// Returns the whole seconds until the second coordinator, which needs the first set, gets it.
    fn measure_wait_for_first_set(&mut self, claimed_masks: &[MemberMask]) -> Option<usize> {
        (0..30).position(|_| {
            self.harness.outputs.clear();
            self.send_report(0, claimed_masks, MemberMask::EMPTY);
            self.send_report(1, &[], FIRST_SET);
            let is_permitted = self.take_permitted_mask(1) == FIRST_SET;
            self.harness.advance_clock(1000);
            is_permitted
        })
    }
}

fn finish_handover(harness: &mut Harness, key: PublicKey) {
    harness.send_as_coordinator(key, CoordinatorToGateway::CountsAttempts);
    let request_ids = Vec::new();
    harness.send_as_coordinator(key, CoordinatorToGateway::Retained { request_ids });
}

#[test]
fn hedge_gets_the_third_attempt_at_once_and_a_fourth_only_after_a_valid_share() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.take_permitted_mask(0), MemberMask::EMPTY);
    scenario.wait_for_second_dispatch();
    let request_id = scenario.request_id;
    let recall = GatewayToCoordinator::RecallPermits { request_id };
    let recall = Output::SendToCoordinator(scenario.coordinators[0], recall);
    assert!(scenario.harness.outputs.contains(&recall));
    assert_eq!(scenario.take_permitted_mask(1), ALL_MEMBERS);

    scenario.send_report(0, &[FIRST_MEMBER; 2], MemberMask::EMPTY);
    scenario.send_report(1, &[FIRST_MEMBER], FIRST_SET);
    assert_eq!(scenario.take_permitted_mask(1), MemberMask::EMPTY);
    scenario.send_report(0, &[FIRST_MEMBER], MemberMask::EMPTY);
    assert_eq!(scenario.take_permitted_mask(1), FIRST_SET);
}

#[test]
fn hedge_omits_the_members_of_three_covering_sets() {
    let mut scenario = Scenario::new();
    scenario.announce_third_attempt(FIRST_MEMBER);
    scenario.wait_for_second_dispatch();
    assert_eq!(scenario.take_permitted_mask(1), ALL_MEMBERS & !FIRST_MEMBER);
}

#[test]
fn failover_waits_for_no_claim_of_the_failed_coordinator() {
    for is_link_closed in [false, true] {
        let mut scenario = Scenario::new();
        scenario.announce_third_attempt(ALL_MEMBERS);
        let (harness, key) = (&mut scenario.harness, scenario.coordinators[0]);
        harness.paused_coordinator = Some(key);
        if is_link_closed {
            harness.gateway.handle_disconnect(harness.get_now(), key);
        }
        scenario.wait_for_second_dispatch();
        assert_eq!(scenario.take_permitted_mask(1), ALL_MEMBERS);
    }
}

#[test]
fn any_number_of_lost_coordinators_leave_one_attempt() {
    let mut scenario = Scenario::new();
    scenario.disconnect_coordinator(0);
    for index in 2..6 {
        scenario.disconnect_coordinator(index - 1);
        scenario.add_coordinator();
        assert_eq!(scenario.harness.dispatches.len(), index + 1);
        assert_eq!(scenario.take_permitted_mask(index), ALL_MEMBERS);
    }
    scenario.send_report(5, &[FIRST_MEMBER], FIRST_SET);
    assert_eq!(scenario.take_permitted_mask(5), MemberMask::EMPTY);
}

#[test]
fn lost_claim_ends_with_the_handover_of_its_restarted_coordinator() {
    let mut scenario = Scenario::new();
    (0..2).for_each(|index| scenario.disconnect_coordinator(index));
    scenario.add_coordinator();
    assert_eq!(scenario.take_permitted_mask(2), ALL_MEMBERS);
    scenario.connect_coordinator(0);
    scenario.send_report(2, &[FIRST_MEMBER], FIRST_SET);
    assert_eq!(scenario.take_permitted_mask(2), FIRST_SET);
}

#[test]
fn waiting_coordinator_gets_its_permit_when_the_claimant_fails() {
    for is_link_closed in [false, true] {
        let mut scenario = Scenario::new();
        scenario.announce_third_attempt(ALL_MEMBERS);
        scenario.wait_for_second_dispatch();
        scenario.send_report(1, &[], FIRST_SET);
        assert_eq!(scenario.take_permitted_mask(1), MemberMask::EMPTY);
        scenario.harness.paused_coordinator = Some(scenario.coordinators[0]);
        match is_link_closed {
            true => scenario.disconnect_coordinator(0),
            false => scenario.harness.advance_clock(400),
        }
        assert_eq!(scenario.take_permitted_mask(1), FIRST_SET);
    }
}

#[test]
fn false_claim_delays_another_coordinator_by_one_timeout() {
    let mut scenario = Scenario::new();
    scenario.announce_third_attempt(ALL_MEMBERS);
    scenario.wait_for_second_dispatch();
    assert_eq!(
        scenario.measure_wait_for_first_set(&[ALL_MEMBERS; 3]),
        Some(5)
    );
    assert_eq!(scenario.harness.reader.get_open_case_count(), 0);
}

#[test]
fn claim_counts_as_one_if_its_member_is_silent_there_and_responsive_elsewhere() {
    let empty = MemberMask::EMPTY;
    for (silent_mask, responsive_mask, is_accused, expected) in [
        (FIRST_MEMBER, ALL_MEMBERS, false, FIRST_SET),
        (FIRST_MEMBER, ALL_MEMBERS, true, empty),
        (FIRST_MEMBER, ALL_MEMBERS & !FIRST_MEMBER, false, empty),
        (empty, ALL_MEMBERS, false, empty),
    ] {
        let mut scenario = Scenario::new();
        scenario.wait_for_second_dispatch();
        if is_accused {
            let round = create_round(&scenario.harness, b"m", 0);
            submit_transcript(
                &mut scenario.harness,
                &round,
                &round.create_invalid_proof(0),
            );
            scenario.harness.advance_clock(6000);
        }
        scenario.send_report(0, &[FIRST_MEMBER; 3], empty);
        scenario.harness.outputs.clear();
        scenario.send_report_with_links(1, &[], FIRST_SET, [empty, responsive_mask]);
        let request_id = scenario.request_id;
        let query = GatewayToCoordinator::RecallPermits { request_id };
        let query = Output::SendToCoordinator(scenario.coordinators[0], query);
        assert_eq!(
            scenario.harness.outputs.contains(&query),
            responsive_mask == ALL_MEMBERS && !is_accused
        );
        scenario.send_report_with_links(0, &[FIRST_MEMBER; 3], empty, [silent_mask, empty]);
        assert_eq!(scenario.take_permitted_mask(1), expected);
    }
}

#[test]
fn deadline_waits_for_a_coordinator_that_only_claims_have_stopped() {
    for (responsive_mask, is_postponed) in [(ALL_MEMBERS, true), (MemberMask::EMPTY, false)] {
        let mut scenario = Scenario::with_deadline(100);
        scenario.wait_for_second_dispatch();
        scenario.send_report(0, &[ALL_MEMBERS; 3], MemberMask::EMPTY);
        scenario.send_report_with_links(1, &[], FIRST_SET, [MemberMask::EMPTY, responsive_mask]);
        let (harness, id) = (&mut scenario.harness, scenario.request_id);
        while harness.get_result(id).is_none() && harness.elapsed.as_secs() < 30 {
            harness.advance_clock(10);
            while let Some((key, _)) = harness.dispatches.pop_front() {
                harness.send_as_coordinator(key, CoordinatorToGateway::Unable { request_id: id });
            }
        }
        assert!(harness.get_result(id).is_some());
        assert_eq!(
            harness.elapsed.as_secs() >= 15,
            is_postponed,
            "{:?}",
            harness.elapsed
        );
    }
}

#[test]
fn permit_beyond_the_count_restarts_no_backoff_of_another_coordinator() {
    let mut scenario = Scenario::new();
    scenario.wait_for_second_dispatch();
    assert_eq!(
        scenario.measure_wait_for_first_set(&[ALL_MEMBERS; 3]),
        Some(5)
    );
    scenario.send_report(1, &[], FIRST_SET);
    scenario.coordinators.reverse();
    assert_eq!(
        scenario.measure_wait_for_first_set(&[ALL_MEMBERS; 3]),
        Some(5)
    );
    scenario.coordinators.reverse();
    // Six seconds of its backoff of ten have passed.
    assert_eq!(
        scenario.measure_wait_for_first_set(&[ALL_MEMBERS; 3]),
        Some(4)
    );
}

#[test]
fn accused_gets_no_second_attempt_while_its_case_is_new_and_never_a_fourth() {
    for (spoiled_count, expected) in [(1, Some(5)), (3, None)] {
        let mut scenario = Scenario::new();
        scenario.wait_for_second_dispatch();
        let round = create_round(&scenario.harness, b"m", 0);
        submit_transcript(
            &mut scenario.harness,
            &round,
            &round.create_invalid_proof(0),
        );
        let claimed_masks = vec![FIRST_MEMBER; spoiled_count];
        assert_eq!(
            scenario.measure_wait_for_first_set(&claimed_masks),
            expected
        );
    }
}

#[test]
fn request_that_needs_a_cheater_waits_for_its_queued_proof_without_a_dispatch() {
    for (offline_count, is_held) in [(5, true), (4, false)] {
        let mut scenario = Scenario::new();
        let round = create_round(&scenario.harness, b"m", 0);
        let harness = &mut scenario.harness;
        for member in &round.group.descriptor.members[10..10 + offline_count] {
            (harness.gateway).handle_disconnect(harness.get_now(), member.operator_key);
        }
        submit_transcript(harness, &round, &round.create_invalid_proof(0));
        scenario.send_report(0, &[FIRST_MEMBER], MemberMask::EMPTY);
        scenario.harness.advance_clock(4000);
        assert_eq!(scenario.harness.dispatches.len() == 1, is_held);
        scenario.harness.advance_clock(3000);
        assert!(scenario.harness.dispatches.len() > 1);
    }
}

#[test]
fn new_leader_waits_for_reports_only_if_the_request_may_have_three_attempts() {
    for (is_shared, expected) in [(false, ALL_MEMBERS), (true, MemberMask::EMPTY)] {
        let mut scenario = Scenario::new();
        scenario.harness.start_standby();
        if is_shared {
            let message = CoordinatorToGateway::SharedRequest(scenario.request_id);
            (scenario.harness).send_as_coordinator(scenario.coordinators[1], message);
        }
        scenario.harness.start_term();
        scenario.wait_for_second_dispatch();
        let index = usize::from(scenario.harness.dispatches[1].0 == scenario.coordinators[1]);
        assert_eq!(scenario.take_permitted_mask(index), expected);
    }
}

#[test]
fn new_leader_counts_the_reports_of_all_coordinators_before_it_permits_an_attempt() {
    for (spoiled_count, expected) in [(2, FIRST_SET), (3, MemberMask::EMPTY)] {
        let mut scenario = Scenario::new();
        scenario.harness.change_leader();
        scenario.send_report(1, &[], FIRST_SET);
        finish_handover(&mut scenario.harness, scenario.coordinators[1]);
        assert_eq!(scenario.take_permitted_mask(1), MemberMask::EMPTY);
        scenario.send_report(0, &vec![FIRST_MEMBER; spoiled_count], MemberMask::EMPTY);
        finish_handover(&mut scenario.harness, scenario.coordinators[0]);
        assert_eq!(
            scenario.take_permitted_mask(1) & FIRST_MEMBER,
            expected & FIRST_MEMBER
        );
    }
}
