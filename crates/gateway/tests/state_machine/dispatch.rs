use std::{collections::BTreeMap, time::Duration};

use frostproof_evidence::fixture::derive_member_key;
use frostproof_protocol::{wire::*, *};
use frostproof_store::{RefusalCode, RequestResult};

use crate::{
    coordinator_model::{CoordinatorModel, Reply, SIGN, report_policy_declines},
    harness::{Harness, NO_DEADLINE, get_node_key},
};

fn get_refusal_code(harness: &Harness, id: RequestId) -> Option<RefusalCode> {
    match harness.get_result(id)? {
        RequestResult::Refused { code, .. } => Some(code),
        result => panic!("expected a refusal, got {result:?}"),
    }
}

#[test]
fn invalid_signature_is_not_stored_and_the_next_coordinator_signs() {
    let mut harness = Harness::new();
    let request_id = harness.submit_request("group-1", "a", NO_DEADLINE);
    let (first, _) = harness.dispatches.pop_front().unwrap();
    harness.send_as_coordinator(
        first,
        CoordinatorToGateway::Signed {
            request_id,
            signature: Signature([1; 64]),
            attempt_count: 1,
            attempts: vec![],
        },
    );
    assert_eq!(harness.get_result(request_id), None);
    let second = harness.dispatches.pop_front().unwrap();
    assert_ne!(second.0, first);
    harness.return_signature(&second);
    assert!(matches!(
        harness.get_result(request_id),
        Some(RequestResult::Signed { .. })
    ));
}

#[test]
fn unanswered_request_cycles_through_all_coordinators_and_survives_a_leader_change() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.advance_clock(20_000);
    let targets: Vec<_> = harness.dispatches.drain(..).map(|(key, _)| key).collect();
    assert!(
        (5..12).contains(&targets.len()),
        "{} dispatches",
        targets.len()
    );
    assert!(targets.windows(2).all(|pair| pair[0] != pair[1]));
    harness.change_leader();
    assert_eq!(harness.dispatches.pop_front().unwrap().1.request_id, id);
}

#[test]
fn disconnect_moves_requests_without_a_timeout() {
    let mut harness = Harness::new();
    harness.submit_request("group-1", "a", NO_DEADLINE);
    let (first, _) = harness.dispatches.pop_front().unwrap();
    harness.gateway.handle_disconnect(harness.get_now(), first);
    harness.process_outputs();
    assert_ne!(harness.dispatches.pop_front().unwrap().0, first);
}

/// Far more than a group's share of the credit.
const BACKLOG_SIZE: usize = 2000;

/// Submits a backlog, and lets it time out at both coordinators.
fn create_overdue_backlog() -> Harness {
    let mut harness = Harness::new();
    for index in 0..BACKLOG_SIZE {
        harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
    }
    harness.advance_clock(3000);
    for coordinator in harness.coordinators {
        assert!(
            harness
                .dispatches
                .iter()
                .any(|(key, _)| *key == coordinator)
        );
    }
    harness
}

/// Signs what is dispatched to `coordinator`, while no time passes.
fn sign_dispatches(harness: &mut Harness, coordinator: PublicKey) -> usize {
    while let Some(dispatch) = harness.dispatches.pop_front() {
        if dispatch.0 == coordinator {
            harness.return_signature(&dispatch);
        }
    }
    harness.reader.get_totals().signed_count as usize
}

#[test]
fn overdue_requests_of_restarted_coordinators_move_without_delay() {
    let mut harness = create_overdue_backlog();
    harness.dispatches.clear();
    let (now, coordinators) = (harness.get_now(), harness.coordinators);
    for coordinator in coordinators {
        harness.gateway.handle_disconnect(now, coordinator);
    }
    harness.gateway.handle_connect(now, coordinators[0]);
    harness.process_outputs();
    assert_eq!(sign_dispatches(&mut harness, coordinators[0]), BACKLOG_SIZE);
}

#[test]
fn overdue_requests_of_a_stalled_coordinator_move_without_delay() {
    let mut harness = create_overdue_backlog();
    let [stalled, responsive] = harness.coordinators;
    harness.paused_coordinator = Some(stalled);
    harness.advance_clock(400);
    assert_eq!(sign_dispatches(&mut harness, responsive), BACKLOG_SIZE);
}

#[test]
fn paused_coordinator_gets_no_requests() {
    let mut harness = Harness::new();
    harness.paused_coordinator = Some(harness.coordinators[0]);
    harness.advance_clock(400);
    for index in 0..10 {
        harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
    }
    assert_eq!(
        harness
            .dispatches
            .iter()
            .filter(|(key, _)| *key == harness.coordinators[1])
            .count(),
        10
    );
}

#[test]
fn coordinator_that_drops_requests_is_demoted_and_regains_its_share() {
    let mut harness = Harness::new();
    let faulty = harness.coordinators[0];
    let mut request_count = 0;
    let mut count_dispatches = |harness: &mut Harness, count: usize, is_dropping: bool| {
        let mut faulty_count = 0;
        for _ in 0..count {
            request_count += 1;
            harness.submit_request("group-1", &request_count.to_string(), NO_DEADLINE);
            harness.advance_clock(5);
            while let Some(dispatch) = harness.dispatches.pop_front() {
                faulty_count += usize::from(dispatch.0 == faulty);
                if !(is_dropping && dispatch.0 == faulty) {
                    harness.return_signature(&dispatch);
                }
            }
        }
        faulty_count
    };
    assert_eq!(count_dispatches(&mut harness, 100, false), 50);
    assert!(count_dispatches(&mut harness, 1000, true) < 20);
    assert_eq!(harness.metrics.coordinator_demotions.get(), 1);
    count_dispatches(&mut harness, 1500, false);
    assert_eq!(count_dispatches(&mut harness, 100, false), 50);
}

#[test]
fn slower_coordinator_gets_only_probes_until_it_recovers() {
    let mut harness = Harness::new();
    let slower = harness.coordinators[0];
    let mut results = BTreeMap::new();
    let mut request_count = 0;
    // Submits a request every 2 ms. The other coordinator answers after 90 ms.
    let mut count_dispatches = |count: usize, latency_ms: u64| {
        let mut slower_count = 0;
        for _ in 0..count {
            request_count += 1;
            harness.submit_request("group-1", &request_count.to_string(), NO_DEADLINE);
            for dispatch in std::mem::take(&mut harness.dispatches) {
                slower_count += usize::from(dispatch.0 == slower);
                let latency_ms = if dispatch.0 == slower { latency_ms } else { 90 };
                let due_at = harness.elapsed + Duration::from_millis(latency_ms);
                results.insert((due_at, dispatch.1.request_id, dispatch.0), dispatch);
            }
            harness.advance_clock(2);
            while let Some(entry) = results
                .first_entry()
                .filter(|entry| entry.key().0 <= harness.elapsed)
            {
                harness.return_signature(&entry.remove());
            }
        }
        slower_count
    };
    count_dispatches(500, 90);
    count_dispatches(500, 135);
    let slower_count = count_dispatches(1000, 135);
    assert!((1..50).contains(&slower_count), "{slower_count} dispatches");
    count_dispatches(4000, 90);
    let slower_count = count_dispatches(1000, 90);
    assert!(
        (450..550).contains(&slower_count),
        "{slower_count} dispatches"
    );
    assert_eq!(harness.metrics.coordinator_demotions.get(), 1);
}

#[test]
fn large_release_does_not_delay_another_group() {
    let mut harness = Harness::new();
    for index in 0..6000 {
        harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
    }
    let small = harness.submit_request("group-2", "small", NO_DEADLINE);
    assert!(harness.dispatches.len() < 1000);
    assert_eq!(harness.dispatches.back().unwrap().1.request_id, small);
    while let Some(dispatch) = harness.dispatches.pop_front() {
        harness.return_signature(&dispatch);
    }
    assert_eq!(harness.reader.get_totals().signed_count, 6001);
}

#[test]
fn requests_of_one_commit_share_coordinators_in_batches() {
    let mut harness = Harness::new();
    // New coordinators get single requests until they have signed some.
    for index in 0..10 {
        harness.submit_request("group-1", &format!("probe-{index}"), NO_DEADLINE);
        let dispatch = harness.dispatches.pop_front().unwrap();
        harness.return_signature(&dispatch);
    }
    harness.batch_sizes.clear();
    for index in 0..416 {
        harness.commit_request("group-1", &index.to_string(), NO_DEADLINE);
    }
    harness.process_outputs();
    let [first, second] = harness.coordinators;
    assert_eq!(
        harness.batch_sizes,
        [
            (first, TrafficClass::Release, 208),
            (second, TrafficClass::Release, 208)
        ]
    );
}

#[test]
fn release_that_is_committed_in_chunks_has_one_class_and_equal_parts() {
    let mut harness = Harness::new();
    for (chunk_index, size) in [100, 11, 30, 60, 11, 88].into_iter().enumerate() {
        harness.accepted_at_unix_ms += 1;
        for index in 0..size {
            harness.commit_request("group-1", &format!("{chunk_index}-{index}"), NO_DEADLINE);
        }
        harness.process_outputs();
    }
    for coordinator in harness.coordinators {
        let batches = (harness.batch_sizes.iter())
            .filter(|(key, class, _)| (*key, *class) == (coordinator, TrafficClass::Release));
        assert_eq!(batches.map(|batch| batch.2).sum::<usize>(), 150);
    }
    harness.accepted_at_unix_ms += 20;
    harness.submit_request("group-1", "later", NO_DEADLINE);
    assert_eq!(harness.batch_sizes.last().unwrap().1, TrafficClass::Single);
}

#[test]
fn release_starts_with_three_quarters_of_its_class_and_leaves_credit_to_others() {
    let mut harness = Harness::new();
    for coordinator_index in 0..2 {
        crate::failover::send_status(&mut harness, coordinator_index, 512);
    }
    harness.submit_request("group-1", "first", NO_DEADLINE);
    let dispatch = harness.dispatches.pop_front().unwrap();
    harness.return_signature(&dispatch);
    harness.accepted_at_unix_ms += 100;
    let mut count_dispatches = |group, request_count: usize| {
        for index in 0..request_count {
            harness.commit_request(group, &index.to_string(), NO_DEADLINE);
        }
        harness.process_outputs();
        std::mem::take(&mut harness.dispatches).len()
    };
    // Each coordinator has credit for 448 requests of releases.
    assert_eq!(count_dispatches("group-1", 2000), 2 * 336);
    assert_eq!(count_dispatches("group-2", 60), 60);
}

#[test]
fn deadline_refuses_only_after_every_coordinator_had_a_full_timeout() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-1", "a", 1000);
    harness.advance_clock(1000);
    harness.dispatches.clear();
    while harness
        .coordinators
        .iter()
        .any(|key| harness.dispatches.iter().all(|(target, _)| target != key))
    {
        assert_eq!(get_refusal_code(&harness, id), None);
        harness.advance_clock(1);
    }
    harness.advance_clock(4990);
    assert_eq!(get_refusal_code(&harness, id), None);
    harness.advance_clock(20);
    assert_eq!(
        get_refusal_code(&harness, id),
        Some(RefusalCode::DeadlineExceeded)
    );
}

#[test]
fn policy_refusal_needs_six_verified_declines() {
    let mut harness = Harness::new();
    let request_id = harness.submit_request("group-1", "a", NO_DEADLINE);
    let (first, dispatch) = harness.dispatches.pop_front().unwrap();
    let group = harness.manifest.get_group("group-1").unwrap().clone();
    let body = PolicyDecline {
        descriptor_hash: group.descriptor_hash,
        statement_hash: dispatch.statement.compute_hash(),
        requester_key: dispatch.authorization.requester_key,
        request_id,
        reason: PolicyReason::NameNotAllowed,
    };
    let sign_decline = |index: u8, body| {
        Signed::sign(
            body,
            &derive_member_key(
                &group,
                &group.descriptor.members[usize::from(index)].identifier,
            ),
        )
    };
    harness.set_current_declines(&body, 0..6);
    let mut declines: Vec<_> = [0, 1, 2, 3, 4, 4]
        .map(|index| (index, sign_decline(index, body)))
        .into();
    declines.push((5, sign_decline(4, body)));
    harness.send_as_coordinator(
        first,
        CoordinatorToGateway::PolicyDeclined {
            request_id,
            declines,
        },
    );
    let complete_declines = |last_body| {
        let declines = (0..5).map(|index| (index, sign_decline(index, body)));
        Vec::from_iter(declines.chain([(5, sign_decline(5, last_body))]))
    };
    let other_bodies = [
        PolicyDecline {
            statement_hash: Hash([0; 32]),
            ..body
        },
        PolicyDecline {
            requester_key: PublicKey([0xff; 32]),
            ..body
        },
        PolicyDecline {
            request_id: RequestId([0; 16]),
            ..body
        },
    ];
    for other_body in other_bodies {
        let (sender, _) = harness.dispatches.pop_back().unwrap();
        let declines = complete_declines(other_body);
        harness.send_as_coordinator(
            sender,
            CoordinatorToGateway::PolicyDeclined {
                request_id,
                declines,
            },
        );
        assert_eq!(get_refusal_code(&harness, request_id), None);
        harness.advance_clock(5000);
    }

    let (last, _) = harness.dispatches.pop_back().unwrap();
    let declines = complete_declines(body);
    harness.send_as_coordinator(
        last,
        CoordinatorToGateway::PolicyDeclined {
            request_id,
            declines,
        },
    );
    assert_eq!(
        get_refusal_code(&harness, request_id),
        Some(RefusalCode::PolicyDeclined)
    );
}

#[test]
fn late_verdict_finishes_a_request_that_has_moved_and_the_first_verdict_wins() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    let first = harness.dispatches.pop_front().unwrap();
    let first_verdict = harness.verify_returned_signature(&first).unwrap();
    // One dispatch pays for one verification.
    assert!(harness.verify_returned_signature(&first).is_none());
    harness
        .gateway
        .handle_disconnect(harness.get_now(), first.0);
    harness.process_outputs();
    let second = harness.dispatches.pop_front().unwrap();
    let second_verdict = harness.verify_returned_signature(&second).unwrap();
    assert_eq!(harness.get_result(id), None);

    harness.deliver_verdict(first_verdict);
    let Some(RequestResult::Signed { coordinator, .. }) = harness.get_result(id) else {
        panic!("the request is not signed");
    };
    assert_eq!(get_node_key(&coordinator), first.0);
    harness
        .gateway
        .handle_verdict(harness.get_now(), second_verdict);
    assert_eq!(harness.gateway.poll_output(), None);
}

#[test]
fn declines_of_an_earlier_dispatch_refuse_nothing() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    for members in [0..5, 5..10] {
        let dispatch = harness.dispatches.pop_front().unwrap();
        report_policy_declines(&mut harness, &dispatch, members);
    }
    assert_eq!(harness.get_result(id), None);
}

#[test]
fn policy_refusals_delay_no_other_request_of_their_group() {
    for outage_ms in [0, 3000] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        let ids = (0..2000)
            .map(|index| harness.submit_request("group-1", &index.to_string(), NO_DEADLINE));
        let allowed_ids = Vec::from_iter(Vec::from_iter(ids).into_iter().skip(9).step_by(10));
        model.run(&mut harness, outage_ms, |_, _| Reply::SixMembersDecline);
        model.run(&mut harness, 5000, |_, dispatch| {
            match allowed_ids.contains(&dispatch.request_id) {
                true => SIGN,
                false => Reply::SixMembersDeclineByPolicy,
            }
        });
        let totals = harness.reader.get_totals();
        assert_eq!((totals.signed_count, totals.refused_count), (200, 1800));
    }
}

#[test]
fn clock_that_returns_from_a_jump_refuses_nothing_before_its_deadline() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let id = harness.submit_request("group-1", "a", 20_000);
    for (offset_ms, duration_ms) in [(3_600_000, 3000), (0, 16_000)] {
        harness.wall_clock_offset_ms = offset_ms;
        model.run(&mut harness, duration_ms, |_, _| Reply::SixMembersDecline);
    }
    assert_eq!(get_refusal_code(&harness, id), None);
    model.run(&mut harness, 7000, |_, _| Reply::SixMembersDecline);
    assert_eq!(
        get_refusal_code(&harness, id),
        Some(RefusalCode::DeadlineExceeded)
    );
}

#[test]
fn probes_reach_every_coordinator_while_their_group_has_other_traffic() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let distant = harness.coordinators[1];
    let mut submit_traffic = |harness: &mut Harness, prefix: &str, id, distant_reply| {
        for index in 0..200 {
            harness.submit_request("group-1", &format!("{prefix}-{index}"), NO_DEADLINE);
            model.run(harness, 50, |key, dispatch| {
                match (Some(dispatch.request_id) == id, key == distant) {
                    (true, true) => distant_reply,
                    (true, false) => Reply::SixMembersDecline,
                    (false, true) => Reply::Sign { latency_ms: 200 },
                    (false, false) => SIGN,
                }
            });
        }
    };
    submit_traffic(&mut harness, "before", None, SIGN);
    assert_eq!(harness.metrics.coordinator_demotions.get(), 1);
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    submit_traffic(&mut harness, "during", Some(id), Reply::SixMembersDecline);
    submit_traffic(&mut harness, "after", Some(id), SIGN);
    assert!(harness.get_result(id).is_some());
}

#[test]
fn signature_of_a_kept_probe_releases_a_turn_of_the_oldest_requests() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let mut document = harness.manifest.get_document().clone();
    document.serial += 1;
    frostproof_evidence::fixture::enroll_signers(&mut document);
    harness.manifest = Manifest::new(document).unwrap().into();
    harness.gateway.handle_manifest(harness.manifest.clone());
    let ids = Vec::from_iter(
        (0..100).map(|index| harness.submit_request("group-1", &index.to_string(), NO_DEADLINE)),
    );
    let mut open_dispatches = Vec::new();
    // This ends between two probes.
    model.run(&mut harness, 1800, |key, dispatch| {
        open_dispatches.push((key, dispatch.clone()));
        Reply::SixMembersAreOffline
    });
    for output in &harness.outputs {
        if let frostproof_gateway::Output::SendToCoordinator(key, message) = output
            && let GatewayToCoordinator::Cancel { request_id } = message
        {
            let index = (open_dispatches.iter())
                .position(|item| (item.0, item.1.request_id) == (*key, *request_id));
            open_dispatches.remove(index.unwrap());
        }
    }
    let probe = &open_dispatches[0];
    harness.return_signature(probe);
    let is_kept = |id: &RequestId| open_dispatches.iter().any(|item| item.1.request_id == *id);
    for id in ids[..16].iter().filter(|id| !is_kept(id)) {
        assert!(
            harness
                .dispatches
                .iter()
                .any(|item| item.1.request_id == *id)
        );
    }
    assert!(harness.dispatches.len() <= 18);
}

#[test]
fn one_coordinator_keeps_the_probe_of_a_group_whose_members_are_offline() {
    for (reply, expected_count) in [
        (Reply::SixMembersAreOffline, 1),
        (Reply::SixMembersDecline, 0),
    ] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        harness.submit_request("group-0", "a", NO_DEADLINE);
        // This ends between two probes.
        model.run(&mut harness, 1800, |_, _| reply);
        let cancellations = harness.outputs.iter().filter(|output| {
            matches!(
                output,
                frostproof_gateway::Output::SendToCoordinator(
                    _,
                    GatewayToCoordinator::Cancel { .. }
                )
            )
        });
        assert!(model.dispatch_count > 4, "{}", model.dispatch_count);
        assert_eq!(model.dispatch_count - cancellations.count(), expected_count);
    }
}
