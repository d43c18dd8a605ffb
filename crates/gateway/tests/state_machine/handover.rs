//! Handovers to a follower that reaches members or coordinators which the leader lacks.

use std::{ops::Range, sync::Arc, time::Duration};

use frostproof_gateway::{REACHABILITY_INTERVAL, Reachability};
use frostproof_protocol::{Manifest, wire::SignerToGateway};

use crate::{
    coordinator_model::{CoordinatorModel, Reply},
    harness::{Harness, NO_DEADLINE},
};

const INTERVAL_MS: u64 = REACHABILITY_INTERVAL.as_millis() as u64;
const SUBMISSION_TIME_MS: u64 = 5000;

/// The leader lacks six members of a group. The follower's links to them stay open, and they answer
/// pings during `answer_period_ms`.
fn measure_handover_time(answer_period_ms: Range<u64>, accepted_at_unix_ms: u64) -> Duration {
    let (mut leader, mut follower) = (Harness::new(), Harness::new());
    leader.accepted_at_unix_ms = accepted_at_unix_ms;
    for harness in [&mut leader, &mut follower] {
        harness.list_requester();
    }
    follower.start_standby();
    let members = &leader
        .manifest
        .get_group("group-1")
        .unwrap()
        .descriptor
        .members;
    let offline_keys = Vec::from_iter(members[..6].iter().map(|member| member.operator_key));
    for key in &offline_keys {
        leader.gateway.handle_disconnect(leader.get_now(), *key);
    }
    let mut model = CoordinatorModel::default();
    while leader.elapsed < Duration::from_secs(120) {
        model.run(&mut leader, INTERVAL_MS, |_, _| Reply::SixMembersDecline);
        let (now, standby) = (leader.get_now(), &mut follower.gateway);
        if now.unix_ms == SUBMISSION_TIME_MS {
            leader.submit_request("group-1", "a", NO_DEADLINE);
        }
        for key in standby.select_ping_targets(now, |signer| offline_keys.contains(&signer.key)) {
            assert!(offline_keys.contains(&key));
            if answer_period_ms.contains(&now.unix_ms) {
                standby.handle_signer_message(now, key, SignerToGateway::Pong);
            }
        }
        let reports = vec![(1, standby.update_reachability(now).clone())];
        if leader.gateway.select_successor(now, 0, reports).is_some() {
            break;
        }
    }
    leader.elapsed
}

#[test]
fn leader_hands_over_to_a_follower_whose_pings_the_members_answer() {
    let time = measure_handover_time(0..u64::MAX, 0);
    assert!((5..8).contains(&time.as_secs()), "{time:?}");
}

#[test]
fn leader_whose_clock_is_behind_keeps_its_term_for_the_longest_confirmation() {
    let time = measure_handover_time(0..u64::MAX, 3_600_000);
    assert!((15..17).contains(&time.as_secs()), "{time:?}");
}

#[test]
fn unanswered_links_cause_no_handover() {
    assert_eq!(measure_handover_time(0..0, 0), Duration::from_secs(120));
}

#[test]
fn members_that_have_stopped_answering_cause_no_handover() {
    assert_eq!(measure_handover_time(0..3000, 0), Duration::from_secs(120));
}

/// Returns a leader with a pending request and no coordinator.
fn create_isolated_leader() -> Harness {
    let mut leader = Harness::new();
    leader.submit_request("group-1", "a", NO_DEADLINE);
    for key in leader.coordinators {
        leader.gateway.handle_disconnect(leader.get_now(), key);
    }
    leader
}

fn create_report(coordinator_count: usize, has_further_signers: bool) -> Reachability {
    let mut follower = Harness::new();
    follower.start_standby();
    let now = follower.get_now();
    for key in &follower.coordinators[coordinator_count..] {
        follower.gateway.handle_disconnect(now, *key);
    }
    follower
        .gateway
        .select_ping_targets(now, |_| has_further_signers);
    follower.gateway.update_reachability(now).clone()
}

fn compare_reports(leader: &mut Harness, reports: Vec<(usize, Reachability)>) -> Option<usize> {
    leader.elapsed += REACHABILITY_INTERVAL;
    leader
        .gateway
        .select_successor(leader.get_now(), 0, reports)
}

#[test]
fn handover_needs_the_coordinator_in_most_reports_but_not_in_all() {
    for (pattern, expected) in [([true, true, false], Some(1)), ([true, false, false], None)] {
        let (mut leader, report) = (create_isolated_leader(), create_report(2, false));
        let successor = pattern.into_iter().cycle().take(60).find_map(|is_heard| {
            let report = if is_heard {
                report.clone()
            } else {
                Reachability::default()
            };
            compare_reports(&mut leader, vec![(1, report)])
        });
        assert_eq!(successor, expected);
    }
}

#[test]
fn handover_for_a_coordinator_skips_no_follower_with_further_signers() {
    let mut leader = create_isolated_leader();
    let (now, shared) = (leader.get_now(), leader.coordinators[0]);
    leader.gateway.handle_connect(now, shared);
    leader.send_heartbeat(shared, 0);
    let reports = vec![(1, create_report(1, true)), (2, create_report(2, false))];
    assert_eq!(
        (0..10).find_map(|_| compare_reports(&mut leader, reports.clone())),
        Some(1)
    );
}

#[test]
fn leader_that_hears_no_coordinator_hands_over_urgently() {
    let (mut leader, report) = (Harness::new(), create_report(2, false));
    leader.submit_request("group-1", "a", NO_DEADLINE);
    let successors = [(); 6].map(|()| compare_reports(&mut leader, vec![(1, report.clone())]));
    assert_eq!(successors, [None, None, None, None, None, Some(1)]);
    assert!(!leader.gateway.is_signing());
}

#[test]
fn unanswered_dispatches_cause_a_handover_only_if_their_coordinator_has_signers() {
    for (ready_signer_count, expected) in [(0, None), (15, Some(1))] {
        let (mut leader, report) = (Harness::new(), create_report(2, false));
        leader.list_requester();
        for index in 0..50 {
            leader.submit_request("group-1", &index.to_string(), NO_DEADLINE);
        }
        let successor = (0..60_000 / INTERVAL_MS).find_map(|_| {
            for key in leader.coordinators {
                leader.send_heartbeat(key, ready_signer_count);
            }
            compare_reports(&mut leader, vec![(1, report.clone())])
        });
        assert_eq!(successor, expected);
    }
}

#[test]
fn leader_that_reads_late_does_not_hand_over() {
    let (mut leader, report) = (Harness::new(), create_report(2, false));
    leader.submit_request("group-1", "a", NO_DEADLINE);
    for key in leader.coordinators.repeat(5) {
        let ready_signer_count = 15;
        leader.send_heartbeat(key, ready_signer_count);
        leader.elapsed += Duration::from_millis(400);
        assert_eq!(
            compare_reports(&mut leader, vec![(1, report.clone())]),
            None
        );
    }
}

#[test]
fn handover_is_urgent_after_a_second_without_a_signature() {
    let (mut leader, mut model) = (Harness::new(), CoordinatorModel::default());
    for (key, reply, expected) in [
        ("a", Reply::Sign { latency_ms: 500 }, true),
        ("b", Reply::SixMembersDecline, false),
    ] {
        leader.submit_request("group-1", key, NO_DEADLINE);
        model.run(&mut leader, 1200, |_, _| reply);
        compare_reports(&mut leader, Vec::new());
        assert_eq!(leader.gateway.is_signing(), expected);
    }
}

/// Gives `leader` the report of `follower`, as node 2, for up to 10 s.
fn find_successor(leader: &mut Harness, follower: &mut Harness) -> Option<usize> {
    let report = (follower.gateway.update_reachability(leader.get_now())).clone();
    (0..400).find_map(|_| {
        leader.advance_clock(INTERVAL_MS);
        (leader.gateway).select_successor(leader.get_now(), 0, vec![(2, report.clone())])
    })
}

#[test]
fn leader_with_an_earlier_edition_hands_over_once_a_publication_would_have_arrived() {
    let (mut leader, mut follower) = (Harness::new(), Harness::new());
    follower.start_standby();
    let mut document = follower.manifest.get_document().clone();
    document.serial += 1;
    follower.publish_edition(document);
    let successor = find_successor(&mut leader, &mut follower);
    assert_eq!((successor, leader.elapsed.as_secs()), (Some(2), 5));
}

/// The file of an empty gateway can have any serial.
#[test]
fn uncommitted_edition_of_a_higher_serial_loses_the_leadership_and_never_gets_it() {
    for (is_leader_committed, expected) in [(true, None), (false, Some(2))] {
        let (mut leader, mut follower) = (Harness::new(), Harness::new());
        follower.start_standby();
        let mut document = leader.manifest.get_document().clone();
        document.serial += 1;
        leader.publish_edition(document.clone());
        follower.publish_edition(document.clone());
        document.serial += 1;
        let uncommitted = match is_leader_committed {
            true => &mut follower,
            false => &mut leader,
        };
        (uncommitted.gateway).handle_manifest(Arc::new(Manifest::new(document).unwrap()));
        assert_eq!(find_successor(&mut leader, &mut follower), expected);
    }
}
