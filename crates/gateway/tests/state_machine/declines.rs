//! A coordinator's report of policy declines counts only as far as the members confirm it (S3).

use std::ops::Range;

use frostproof_evidence::fixture::derive_node_key;
use frostproof_gateway::Output;
use frostproof_protocol::{wire::*, *};
use frostproof_store::RequestResult;

use crate::{
    coordinator_model::{CoordinatorModel, Reply, SIGN, replay_policy_declines},
    harness::{Harness, NO_DEADLINE},
};

/// Returns the query that follows a report of the declines of members 0 to 5. Nobody answers it.
fn start_confirmation(harness: &mut Harness, delay_ms: u64) -> DeclineQuery {
    harness.is_answering_queries = false;
    harness.submit_request("group-1", "a", NO_DEADLINE);
    let dispatch = harness.dispatches.pop_front().unwrap();
    harness.advance_clock(delay_ms);
    replay_policy_declines(harness, &dispatch, 0..6);
    find_query(harness).unwrap()
}

fn find_query(harness: &Harness) -> Option<DeclineQuery> {
    harness.outputs.iter().find_map(|output| match output {
        Output::SendToSigner(_, GatewayToSigner::QueryDecline { query, .. }) => Some(*query),
        _ => None,
    })
}

fn list_member_keys(harness: &Harness, members: Range<usize>) -> Vec<PublicKey> {
    let group = harness.manifest.get_group("group-1").unwrap();
    let members = group.descriptor.members[members].iter();
    members.map(|member| member.operator_key).collect()
}

/// Answers a query that was sent `query_age_ms` ago.
fn send_status(
    harness: &mut Harness,
    key: PublicKey,
    query: DeclineQuery,
    decline: Option<CurrentDecline>,
    query_age_ms: u64,
) {
    let sent_at_us = harness.get_now().monotonic.as_micros() as u64 - 1000 * query_age_ms;
    harness.send_as_signer(
        key,
        SignerToGateway::DeclineStatus {
            query,
            sent_at_us,
            decline,
        },
    );
}

fn confirm_declines(
    harness: &mut Harness,
    query: DeclineQuery,
    members: Range<usize>,
    reason: PolicyReason,
    age_ms: u64,
) {
    let decline = Some(CurrentDecline {
        reason,
        age_ms,
        hook_duration_ms: 0,
    });
    for key in list_member_keys(harness, members) {
        send_status(harness, key, query, decline, 0);
    }
}

#[test]
fn declines_replayed_after_a_policy_change_refuse_nothing() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    let malicious = harness.dispatches[0].0;
    model.run(&mut harness, 1000, |key, _| match key == malicious {
        true => Reply::ReplayPolicyDeclines,
        false => Reply::Sign { latency_ms: 500 },
    });
    let result = harness.get_result(id).unwrap();
    assert!(matches!(result, RequestResult::Signed { .. }), "{result:?}");
}

#[test]
fn single_coordinator_gets_no_refusal_by_replays() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    (harness.gateway).handle_disconnect(harness.get_now(), harness.coordinators[1]);
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    model.run(&mut harness, 10_000, |_, _| Reply::ReplayPolicyDeclines);
    assert_eq!(harness.get_result(id), None);
    model.run(&mut harness, 2000, |_, _| SIGN);
    assert_eq!(harness.reader.get_totals().signed_count, 1);
}

#[test]
fn unreported_member_replaces_one_that_confirms_nothing() {
    let mut harness = Harness::new();
    let query = start_confirmation(&mut harness, 0);
    let other_query = DeclineQuery {
        statement_hash: Hash([0; 32]),
        ..query
    };
    for (query, members) in [(query, 1..6), (query, 5..6), (other_query, 6..7)] {
        confirm_declines(&mut harness, query, members, PolicyReason::DeniedByHook, 0);
    }
    assert_eq!(harness.reader.get_totals().refused_count, 0);
    confirm_declines(&mut harness, query, 6..7, PolicyReason::DeniedByHook, 0);
    assert_eq!(harness.reader.get_totals().refused_count, 1);
}

#[test]
fn hook_verdict_expires_and_a_rule_does_not() {
    for (reason, delay_ms, age_ms, expected_count) in [
        (PolicyReason::DeniedByHook, 50, 50, 1),
        (PolicyReason::DeniedByHook, 50, 51, 0),
        (PolicyReason::DeniedByHook, 70_000, 69_000, 0),
        (PolicyReason::NameNotAllowed, 50, u64::MAX, 1),
    ] {
        let mut harness = Harness::new();
        harness.advance_clock(100);
        let query = start_confirmation(&mut harness, delay_ms);
        confirm_declines(&mut harness, query, 0..6, reason, age_ms);
        assert_eq!(harness.reader.get_totals().refused_count, expected_count);
    }
}

/// Sends a member's `SlowDenial`, and returns the query that follows.
fn send_slow_denial(harness: &mut Harness, member: usize, id: RequestId) -> Option<DeclineQuery> {
    harness.is_answering_queries = false;
    harness.outputs.clear();
    let key = list_member_keys(harness, member..member + 1)[0];
    harness.send_as_signer(key, SignerToGateway::SlowDenial(id));
    find_query(harness)
}

#[test]
fn slow_denials_refuse_a_request_without_a_report_while_they_are_valid() {
    for (age_ms, hook_duration_ms, expected_count) in [
        (15_000, 10_000, 1),
        (15_001, 10_000, 0),
        (30_001, u64::MAX, 0),
    ] {
        let mut harness = Harness::new();
        let id = harness.submit_request("group-1", "a", NO_DEADLINE);
        harness.advance_clock(30_000);
        let query = send_slow_denial(&mut harness, 5, id).unwrap();
        let reason = PolicyReason::DeniedByHook;
        confirm_declines(&mut harness, query, 1..6, reason, 0);
        let decline = Some(CurrentDecline {
            reason,
            age_ms,
            hook_duration_ms,
        });
        let key = list_member_keys(&harness, 0..1)[0];
        send_status(&mut harness, key, query, decline, 0);
        assert_eq!(harness.reader.get_totals().refused_count, expected_count);
    }
}

/// A round joins the running query of its statement, which may be for an earlier request.
#[test]
fn denial_counts_only_if_its_hook_started_after_the_acceptance() {
    for (hook_duration_ms, expected_count) in [(40, 1), (41, 0), (u64::MAX, 0)] {
        let mut harness = Harness::new();
        harness.advance_clock(100);
        let query = start_confirmation(&mut harness, 50);
        let decline = Some(CurrentDecline {
            reason: PolicyReason::DeniedByHook,
            age_ms: 10,
            hook_duration_ms,
        });
        for key in list_member_keys(&harness, 0..6) {
            send_status(&mut harness, key, query, decline, 0);
        }
        assert_eq!(harness.reader.get_totals().refused_count, expected_count);
    }
}

#[test]
fn transit_time_of_an_answer_validates_no_earlier_hook_run() {
    for (hook_duration_ms, expected_count) in [(40, 1), (41, 0)] {
        let mut harness = Harness::new();
        harness.advance_clock(100);
        let query = start_confirmation(&mut harness, 50);
        harness.advance_clock(1000);
        let decline = Some(CurrentDecline {
            reason: PolicyReason::DeniedByHook,
            age_ms: 10,
            hook_duration_ms,
        });
        for key in list_member_keys(&harness, 0..6) {
            send_status(&mut harness, key, query, decline, 1000);
        }
        assert_eq!(harness.reader.get_totals().refused_count, expected_count);
    }
}

#[test]
fn denials_of_earlier_hook_runs_repeat_a_dispatch_without_a_failure_for_a_limited_time() {
    let mut harness = Harness::new();
    (harness.gateway).handle_disconnect(harness.get_now(), harness.coordinators[1]);
    harness.is_answering_queries = false;
    harness.submit_request("group-1", "a", NO_DEADLINE);
    // The dispatches are sent 0, 2.5 and 5 s after the acceptance. A failure suspends the request.
    for expected_count in [1, 1, 0] {
        let dispatch = harness.dispatches.pop_front().unwrap();
        replay_policy_declines(&mut harness, &dispatch, 0..6);
        let query = find_query(&harness).unwrap();
        harness.advance_clock(2500);
        harness.dispatches.clear();
        confirm_declines(
            &mut harness,
            query,
            0..15,
            PolicyReason::DeniedByHook,
            10_000,
        );
        assert_eq!(harness.dispatches.len(), expected_count);
    }
    assert_eq!(harness.reader.get_totals().refused_count, 0);
}

#[test]
fn member_causes_queries_only_after_a_failed_dispatch_and_at_a_limited_rate() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    for (delay_ms, member, is_queried) in [
        (0, 0, false),
        (30_000, 0, true),
        (4999, 0, false),
        (0, 1, true),
        (1, 0, true),
    ] {
        harness.advance_clock(delay_ms);
        assert_eq!(
            send_slow_denial(&mut harness, member, id).is_some(),
            is_queried
        );
    }
}

#[test]
fn delayed_answer_completes_no_old_confirmation() {
    let mut harness = Harness::new();
    let query = start_confirmation(&mut harness, 0);
    confirm_declines(&mut harness, query, 0..5, PolicyReason::NameNotAllowed, 0);
    harness.advance_clock(5001);
    confirm_declines(&mut harness, query, 5..6, PolicyReason::NameNotAllowed, 0);
    assert_eq!(harness.get_result(query.request_id), None);
}

#[test]
fn confirmation_outlasts_the_lease_and_the_next_probe() {
    for (delay_ms, expected_probe_count) in [(2800, 0), (5050, 1)] {
        let mut harness = Harness::new();
        (harness.gateway).handle_disconnect(harness.get_now(), harness.coordinators[1]);
        let query = start_confirmation(&mut harness, delay_ms);
        harness.advance_clock(2800);
        assert_eq!(harness.dispatches.len(), expected_probe_count);
        confirm_declines(&mut harness, query, 0..6, PolicyReason::NameNotAllowed, 0);
        assert_eq!(harness.reader.get_totals().refused_count, 1);
    }
}

#[test]
fn member_that_answers_neither_query_nor_ping_counts_as_offline() {
    let mut harness = Harness::new();
    let query = start_confirmation(&mut harness, 0);
    confirm_declines(&mut harness, query, 0..1, PolicyReason::NameNotAllowed, 0);
    harness.advance_clock(9000);
    let keys = list_member_keys(&harness, 0..2);
    let is_reachable = |index: usize| harness.gateway.is_signer_reachable(&keys[index]);
    assert_eq!([0, 1].map(is_reachable), [true, false]);
}

/// Returns the coordinator that relays the query 500 ms after its report, and a declining member's answer.
fn wait_for_relayed_query(harness: &mut Harness) -> (PublicKey, DeclineStatus) {
    harness.outputs.clear();
    harness.advance_clock(500);
    let decline = Some(CurrentDecline {
        reason: PolicyReason::NameNotAllowed,
        age_ms: 0,
        hook_duration_ms: 0,
    });
    let status = harness
        .outputs
        .iter()
        .rev()
        .find_map(|output| match output {
            Output::SendToCoordinator(key, GatewayToCoordinator::QueryDecline { query, nonce }) => {
                Some((
                    *key,
                    DeclineStatus {
                        query: **query,
                        nonce: *nonce,
                        decline,
                    },
                ))
            }
            _ => None,
        });
    status.expect("the leader has sent a query to a coordinator")
}

/// Relays `body` as the answer of `member`, with the signature of `signing_member`.
fn relay_status(
    harness: &mut Harness,
    (coordinator, body): (PublicKey, DeclineStatus),
    member: usize,
    signing_member: usize,
) {
    let group = harness.manifest.get_group("group-1").unwrap();
    let key = derive_node_key(&group.member_names[signing_member]);
    let message = CoordinatorToGateway::DeclineStatus {
        operator_key: group.descriptor.members[member].operator_key,
        status: Box::new(Signed::sign(body, &key)),
    };
    harness.send_as_coordinator(coordinator, message);
}

fn relay_statuses(
    harness: &mut Harness,
    status: (PublicKey, DeclineStatus),
    members: Range<usize>,
) {
    members.for_each(|member| relay_status(harness, status, member, member));
}

#[test]
fn relayed_answers_refuse_a_request_while_the_leader_reaches_no_member() {
    // The leader's links are dead but open, or closed.
    for closed_link_count in [0, 15] {
        let mut harness = Harness::new();
        for key in list_member_keys(&harness, 0..closed_link_count) {
            harness.gateway.handle_disconnect(harness.get_now(), key);
        }
        harness.is_answering_queries = false;
        harness.submit_request("group-1", "a", NO_DEADLINE);
        let dispatch = harness.dispatches.pop_front().unwrap();
        replay_policy_declines(&mut harness, &dispatch, 0..6);
        let status = wait_for_relayed_query(&mut harness);
        relay_statuses(&mut harness, status, 0..5);
        relay_statuses(&mut harness, status, 0..5);
        assert_eq!(harness.reader.get_totals().refused_count, 0);
        relay_statuses(&mut harness, status, 5..6);
        assert_eq!(harness.reader.get_totals().refused_count, 1);
    }
}

#[test]
fn withheld_relayed_answers_refuse_nothing() {
    for (delay_ms, expected_count) in [(1000, 1), (1001, 0)] {
        let mut harness = Harness::new();
        start_confirmation(&mut harness, 0);
        let status = wait_for_relayed_query(&mut harness);
        harness.advance_clock(delay_ms);
        relay_statuses(&mut harness, status, 0..15);
        assert_eq!(harness.reader.get_totals().refused_count, expected_count);
    }
}

#[test]
fn relayed_answers_to_an_earlier_query_refuse_nothing() {
    let mut harness = Harness::new();
    start_confirmation(&mut harness, 0);
    let earlier = wait_for_relayed_query(&mut harness);
    harness.change_leader();
    harness.advance_clock(500);
    let dispatch = harness.dispatches.pop_back().unwrap();
    replay_policy_declines(&mut harness, &dispatch, 0..6);
    let status = wait_for_relayed_query(&mut harness);
    relay_statuses(&mut harness, (status.0, earlier.1), 0..15);
    assert_eq!(harness.reader.get_totals().refused_count, 0);
    relay_statuses(&mut harness, status, 0..6);
    assert_eq!(harness.reader.get_totals().refused_count, 1);
}

#[test]
fn relayed_answer_counts_only_if_its_member_signed_a_decline_of_the_request() {
    let mut harness = Harness::new();
    let query = start_confirmation(&mut harness, 0);
    let (coordinator, status) = wait_for_relayed_query(&mut harness);
    relay_statuses(&mut harness, (coordinator, status), 0..5);
    // A forgery uses up the one verification for its member.
    relay_status(&mut harness, (coordinator, status), 5, 0);
    relay_status(&mut harness, (coordinator, status), 5, 5);
    let [mut not_declined, mut other_statement] = [status; 2];
    not_declined.decline = None;
    other_statement.query.statement_hash = Hash([0; 32]);
    relay_status(&mut harness, (coordinator, not_declined), 6, 6);
    relay_status(&mut harness, (coordinator, other_statement), 7, 7);
    assert_eq!(harness.reader.get_totals().refused_count, 0);
    confirm_declines(&mut harness, query, 5..6, PolicyReason::NameNotAllowed, 0);
    assert_eq!(harness.reader.get_totals().refused_count, 1);
}

#[test]
fn relayed_denial_counts_only_if_its_hook_started_after_the_acceptance() {
    for (hook_duration_ms, expected_count) in [(40, 1), (41, 0)] {
        let mut harness = Harness::new();
        harness.advance_clock(100);
        start_confirmation(&mut harness, 50);
        let mut status = wait_for_relayed_query(&mut harness);
        status.1.decline = Some(CurrentDecline {
            reason: PolicyReason::DeniedByHook,
            age_ms: 510,
            hook_duration_ms,
        });
        harness.advance_clock(500);
        relay_statuses(&mut harness, status, 0..6);
        assert_eq!(harness.reader.get_totals().refused_count, expected_count);
    }
}

/// The model's coordinators relay no query.
#[test]
#[should_panic(expected = "known issue: a refusal waits for the leader's links to the members")]
fn known_issue_k5_policy_refusal_waits_without_direct_or_relayed_answers() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    harness.is_answering_queries = false;
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    model.run(&mut harness, 6000, |_, _| Reply::SixMembersDeclineByPolicy);
    assert!(
        harness.get_result(id).is_some(),
        "known issue: a refusal waits for the leader's links to the members"
    );
}
