//! A group's failures and bytes cost only that group (P9).

use std::collections::HashMap;

use frostproof_gateway::Output;
use frostproof_protocol::{wire::*, *};
use frostproof_store::{RefusalCode, RequestResult};

use crate::{
    coordinator_model::{CoordinatorModel, ROUND_TRIP_MS, Reply, SIGN},
    harness::{Harness, NO_DEADLINE},
};

fn submit_backlog(
    harness: &mut Harness,
    group: &str,
    count: usize,
    deadline_unix_ms: u64,
) -> Vec<RequestId> {
    let ids =
        (0..count).map(|index| harness.commit_request(group, &index.to_string(), deadline_unix_ms));
    let ids = ids.collect();
    harness.process_outputs();
    ids
}

/// Submits `count` requests to `group-1`, whose labels start with `prefix`.
fn submit_labeled_requests(harness: &mut Harness, prefix: &str, count: usize) -> Vec<RequestId> {
    let submit_request =
        |index| harness.submit_request("group-1", &format!("{prefix}-{index}"), NO_DEADLINE);
    (0..count).map(submit_request).collect()
}

/// Fails the requests of `group-1` with `reply`, and signs the others.
fn fail_first_group(
    harness: &Harness,
    reply: Reply,
) -> impl Fn(PublicKey, &Dispatch) -> Reply + Copy + use<> {
    let descriptor_hash = harness
        .manifest
        .get_group("group-1")
        .unwrap()
        .descriptor_hash;
    move |_, dispatch| {
        if dispatch.descriptor_hash == descriptor_hash {
            reply
        } else {
            SIGN
        }
    }
}

#[test]
fn group_that_cannot_sign_gets_one_probe_a_second_and_resumes_oldest_first() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let ids = submit_backlog(&mut harness, "group-1", 8000, NO_DEADLINE);
    model.run(&mut harness, 3000, |_, _| Reply::SixMembersDecline);
    assert!(
        model.dispatch_count < 1000,
        "{} dispatches",
        model.dispatch_count
    );
    let stalled = Vec::from_iter(harness.gateway.list_stalled_groups());
    assert_eq!(
        (&*stalled[0].group, stalled[0].is_circuit_open),
        ("group-1", true)
    );

    let mut probes = Vec::new();
    model.run(&mut harness, 10_000, |_, dispatch| {
        probes.push(dispatch.request_id);
        Reply::SixMembersDecline
    });
    assert_eq!(probes.len(), 10);
    assert_eq!(probes.iter().filter(|id| **id == ids[0]).count(), 5);

    model.run(&mut harness, 1000 + ROUND_TRIP_MS, |_, _| SIGN);
    assert!(harness.reader.get_totals().signed_count > 0);
    model.run(&mut harness, 30 * ROUND_TRIP_MS, |_, _| SIGN);
    assert_eq!(harness.reader.get_totals().signed_count, 8000);
    assert_eq!(harness.gateway.list_stalled_groups().count(), 0);
}

#[test]
fn slow_signature_keeps_the_circuit_closed_for_as_long_again() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    submit_labeled_requests(&mut harness, "slow", 1);
    model.run(&mut harness, 8100, |_, _| Reply::Sign { latency_ms: 8000 });
    assert_eq!(harness.reader.get_totals().signed_count, 1);
    for (prefix, is_open) in [("a", false), ("b", true)] {
        submit_labeled_requests(&mut harness, prefix, 10);
        model.run(&mut harness, 7000, |_, _| Reply::SixMembersAreSilent);
        let mut groups = harness.gateway.list_stalled_groups();
        assert_eq!(groups.any(|group| group.is_circuit_open), is_open);
    }
}

#[test]
fn expired_requests_are_all_refused_within_ten_seconds() {
    for reply in [Reply::SixMembersDecline, Reply::SixMembersAreSilent] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        submit_backlog(&mut harness, "group-1", 12_000, 2000);
        model.run(&mut harness, 2000 + 4999, |_, _| reply);
        assert_eq!(harness.reader.get_totals().refused_count, 0);
        model.run(&mut harness, 5000, |_, _| reply);
        assert_eq!(harness.reader.get_totals().refused_count, 12_000);
    }
}

#[test]
fn stuck_group_delays_neither_backfill_nor_large_requests_of_another() {
    for (priority, padding_bytes, count) in [
        (Priority::Backfill, 0, 3000),
        (Priority::Normal, 1 << 20, 40),
    ] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        (harness.priority, harness.padding_bytes) = (priority, padding_bytes);
        submit_backlog(&mut harness, "group-1", count, NO_DEADLINE);
        let choose_reply = fail_first_group(&harness, Reply::SixMembersAreSilent);
        for index in 0..20 {
            let id = harness.submit_request("group-2", &index.to_string(), NO_DEADLINE);
            assert_eq!(harness.dispatches.back().unwrap().1.request_id, id);
            model.run(&mut harness, 700, choose_reply);
        }
        assert_eq!(harness.reader.get_totals().signed_count, 20);
    }
}

#[test]
fn group_has_few_large_requests_in_flight_but_a_whole_release_of_small_ones() {
    for (padding_bytes, count, expected_count) in [(1 << 20, 45, 4), (4096, 500, 500)] {
        let mut harness = Harness::new();
        harness.padding_bytes = padding_bytes;
        submit_backlog(&mut harness, "group-1", count, NO_DEADLINE);
        assert_eq!(harness.dispatches.len(), expected_count);
        let first_count = (harness.dispatches.iter())
            .filter(|(key, _)| *key == harness.coordinators[0])
            .count();
        assert!(first_count.abs_diff(expected_count / 2) <= expected_count / 50);
    }
}

#[test]
fn requests_that_always_fail_hold_up_no_later_request_of_their_group() {
    for (failing_count, max_wait_ms) in [(1, ROUND_TRIP_MS), (100, 2000 + ROUND_TRIP_MS)] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        let failing_ids = submit_backlog(&mut harness, "group-1", failing_count, NO_DEADLINE);
        let choose_reply = |_, dispatch: &Dispatch| match failing_ids.contains(&dispatch.request_id)
        {
            true => Reply::SixMembersDecline,
            false => SIGN,
        };
        for index in 0..5 {
            model.run(&mut harness, 4300, choose_reply);
            let id = harness.submit_request("group-1", &format!("later-{index}"), NO_DEADLINE);
            model.run(&mut harness, max_wait_ms, choose_reply);
            assert!(
                harness.get_result(id).is_some(),
                "{failing_count} failing requests"
            );
        }
    }
}

/// Submits `preceding_count` more failing requests just before the signable one.
fn measure_wait_ms_behind_transient_declines(failing_count: usize, preceding_count: usize) -> u64 {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    submit_backlog(&mut harness, "group-1", failing_count, NO_DEADLINE);
    model.run(&mut harness, 4300, |_, _| Reply::SixMembersDecline);
    submit_labeled_requests(&mut harness, "failing", preceding_count);
    let id = harness.submit_request("group-1", "signable", NO_DEADLINE);
    let wait_ms = (1..60_000).find(|_| {
        model.run(&mut harness, 1, |_, dispatch| {
            match dispatch.request_id == id {
                true => SIGN,
                false => Reply::SixMembersDecline,
            }
        });
        matches!(harness.get_result(id), Some(RequestResult::Signed { .. }))
    });
    wait_ms.expect("the request is signed within 60 s")
}

#[test]
fn few_transient_declines_delay_no_request_of_the_same_requester_and_format() {
    for (failing_count, preceding_count) in [(0, 0), (3, 0), (3, 12)] {
        let wait_ms = measure_wait_ms_behind_transient_declines(failing_count, preceding_count);
        assert_eq!(wait_ms, ROUND_TRIP_MS, "{failing_count} failing requests");
    }
}

#[test]
fn new_requests_of_a_group_that_cannot_sign_add_few_probes() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    submit_backlog(&mut harness, "group-1", 3, NO_DEADLINE);
    model.run(&mut harness, 4300, |_, _| Reply::SixMembersDecline);
    model.dispatch_count = 0;
    for index in 0..1000 {
        harness.submit_request("group-1", &format!("new-{index}"), NO_DEADLINE);
        model.run(&mut harness, 10, |_, _| Reply::SixMembersDecline);
    }
    assert_eq!(model.dispatch_count, 10 + 13);
}

#[test]
#[should_panic(expected = "known issue: declined requests delay a signable one")]
fn known_issue_k4_transient_declines_of_16_requests_delay_another() {
    let wait_ms = measure_wait_ms_behind_transient_declines(16, 0);
    assert!(
        wait_ms <= 2 * ROUND_TRIP_MS,
        "known issue: declined requests delay a signable one: wait_ms is {wait_ms}"
    );
}

#[test]
fn unapproved_requester_or_format_delays_no_approved_request_of_its_group() {
    let [approved_key, unapproved_key] = [1, 2].map(|byte| PublicKey([byte; 32]));
    let choose_reply = |_, dispatch: &Dispatch| {
        let terms = (
            dispatch.authorization.requester_key,
            dispatch.statement.get_format(),
        );
        match terms == (approved_key, Format::Raw) {
            true => SIGN,
            false => Reply::SixMembersDecline,
        }
    };
    for unapproved_terms in [(unapproved_key, false), (approved_key, true)] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        for (index, (unapproved_count, approved_count, round_trip_count)) in [
            (3, 1, 1),
            (3, 1, 1),
            (3, 20, 2),
            (1000, 1, 1),
            (1000, 20, 2),
        ]
        .into_iter()
        .enumerate()
        {
            (harness.requester_key, harness.is_dsse) = unapproved_terms;
            submit_labeled_requests(
                &mut harness,
                &format!("unapproved-{index}"),
                unapproved_count,
            );
            model.run(&mut harness, 4300, choose_reply);
            assert!(
                harness
                    .gateway
                    .list_stalled_groups()
                    .any(|group| group.is_circuit_open)
            );

            (harness.requester_key, harness.is_dsse) = (approved_key, false);
            let ids =
                submit_labeled_requests(&mut harness, &format!("approved-{index}"), approved_count);
            let mut wait_ms = 0;
            while wait_ms < 60_000 && ids.iter().any(|id| harness.get_result(*id).is_none()) {
                model.run(&mut harness, 1, choose_reply);
                wait_ms += 1;
            }
            assert_eq!(wait_ms, round_trip_count * ROUND_TRIP_MS, "index {index}");
        }
    }
}

#[test]
fn backlog_of_a_further_requester_adds_one_probe_to_a_group_that_declines_everything() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    submit_backlog(&mut harness, "group-1", 1000, NO_DEADLINE);
    model.run(&mut harness, 3000, |_, _| Reply::SixMembersDecline);
    let initial_count = model.dispatch_count;
    for second in 0..20 {
        harness.requester_key = PublicKey([1 + second % 5; 32]);
        submit_labeled_requests(&mut harness, &format!("second-{second}"), 100);
        model.run(&mut harness, 1000, |_, _| Reply::SixMembersDecline);
    }
    assert_eq!(model.dispatch_count - initial_count, 20 + 5);
}

#[test]
fn one_coordinator_cannot_open_a_circuit() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let faulty = harness.coordinators[0];
    submit_backlog(&mut harness, "group-1", 2000, NO_DEADLINE);
    for _ in 0..10 * ROUND_TRIP_MS {
        model.run(&mut harness, 1, |key, _| {
            if key == faulty {
                Reply::SixMembersDecline
            } else {
                SIGN
            }
        });
        assert_eq!(harness.gateway.list_stalled_groups().count(), 0);
    }
    assert_eq!(harness.reader.get_totals().signed_count, 2000);
}

#[test]
fn retirement_refuses_the_pending_requests_of_that_group() {
    let mut harness = Harness::new();
    harness.list_requester();
    let ids = submit_backlog(&mut harness, "group-1", 1000, NO_DEADLINE);
    harness.submit_request("group-2", "a", NO_DEADLINE);
    let mut document = harness.manifest.get_document().clone();
    document.groups[2].requesters = document.groups[1].requesters.clone();
    document.groups[1].retired = true;
    harness.publish_edition(document);
    harness.process_outputs();
    assert_eq!(harness.reader.get_totals().refused_count, 1000);
    assert!(matches!(
        harness.get_result(ids[0]),
        Some(RequestResult::Refused {
            code: RefusalCode::GroupRetired,
            ..
        })
    ));
}

#[test]
fn late_requests_of_one_group_get_few_hedges_and_leave_some_to_another_group() {
    let mut harness = Harness::new();
    submit_backlog(&mut harness, "group-1", 200, NO_DEADLINE);
    harness.advance_clock(100);
    let id = harness.submit_request("group-2", "a", NO_DEADLINE);
    harness.advance_clock(400);
    assert!(harness.metrics.redispatches.get() < 25);
    assert_eq!(
        harness
            .dispatches
            .iter()
            .filter(|(_, dispatch)| dispatch.request_id == id)
            .count(),
        2
    );
}

fn submit_to_many_groups(
    group_count: usize,
    request_count: usize,
    padding_bytes: usize,
) -> Harness {
    let mut harness = Harness::new();
    let names = harness.add_groups(group_count);
    harness.padding_bytes = padding_bytes;
    for name in &names {
        submit_backlog(&mut harness, name, request_count, NO_DEADLINE);
    }
    harness
}

#[test]
fn unanswered_largest_requests_delay_no_request_of_20_kb() {
    let mut harness = submit_to_many_groups(14, 1, 8 << 20);
    harness.padding_bytes = 20_000;
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    assert_eq!(harness.dispatches.back().unwrap().1.request_id, id);
}

#[test]
#[should_panic(expected = "known issue: a large request waits")]
fn known_issue_k15_large_request_waits_for_first_dispatches_of_groups_that_stall_together() {
    let mut harness = submit_to_many_groups(40, 1, 8 << 20);
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.advance_clock(10_000);
    assert!(
        (harness.dispatches.iter()).any(|(_, dispatch)| dispatch.request_id == id),
        "known issue: a large request waits for the stalled groups before it"
    );
}

#[test]
fn many_stalled_groups_stay_within_the_credit_and_leave_some_to_another() {
    for (group_count, request_count, padding_bytes) in [(1200, 6, 0), (40, 1, 7 << 20)] {
        let mut harness = submit_to_many_groups(group_count, request_count, padding_bytes);
        let healthy_hash = harness
            .manifest
            .get_group("group-1")
            .unwrap()
            .descriptor_hash;
        let mut model = CoordinatorModel::default();
        let mut held_sizes = HashMap::<PublicKey, HashMap<RequestId, usize>>::new();
        for time_ms in 0..30_000 {
            if time_ms >= 15_000 && time_ms % 3000 == 0 {
                let id = harness.submit_request("group-1", &time_ms.to_string(), NO_DEADLINE);
                assert!(
                    harness
                        .dispatches
                        .iter()
                        .any(|(_, dispatch)| dispatch.request_id == id)
                );
            }
            for output in harness.outputs.drain(..) {
                if let Output::SendToCoordinator(key, GatewayToCoordinator::Cancel { request_id }) =
                    output
                {
                    held_sizes.entry(key).or_default().remove(&request_id);
                }
            }
            model.run(&mut harness, 1, |key, dispatch| {
                if dispatch.descriptor_hash == healthy_hash {
                    return SIGN;
                }
                let sizes = held_sizes.entry(key).or_default();
                sizes.insert(dispatch.request_id, dispatch.statement.get_size_bytes());
                assert!(sizes.len() < 1024 && sizes.values().sum::<usize>() < 64 << 20);
                Reply::SixMembersAreSilent
            });
        }
        assert_eq!(harness.reader.get_totals().signed_count, 5);
    }
}

#[test]
fn request_that_failed_in_an_outage_resumes_beside_a_backlog_of_an_unapproved_format() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    submit_backlog(&mut harness, "group-1", 1000, NO_DEADLINE);
    model.run(&mut harness, 3000, |_, _| Reply::SixMembersDecline);
    harness.is_dsse = true;
    harness.submit_request("group-1", "approved", 8000);
    model.run(&mut harness, 5000, |_, _| Reply::SixMembersDecline);
    model.run(&mut harness, 4000, |_, dispatch| {
        match dispatch.statement.get_format() {
            Format::Dsse => SIGN,
            _ => Reply::SixMembersDecline,
        }
    });
    assert_eq!(harness.reader.get_totals().signed_count, 1);
}

#[test]
fn backfill_and_large_requests_do_not_wait_for_the_whole_backlog_of_their_group() {
    for (priority, padding_bytes) in [(Priority::Backfill, 0), (Priority::Normal, 1 << 20)] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        harness.padding_bytes = 12_000;
        submit_backlog(&mut harness, "group-1", 5000, NO_DEADLINE);
        (harness.priority, harness.padding_bytes) = (priority, padding_bytes);
        let id = harness.submit_request("group-1", "later", NO_DEADLINE);
        model.run(&mut harness, 3 * ROUND_TRIP_MS, |_, _| SIGN);
        assert!(harness.get_result(id).is_some(), "{priority:?}");
    }
}

#[test]
fn new_leader_refuses_by_its_current_edition() {
    for is_corrected in [false, true] {
        let mut harness = Harness::new();
        harness.list_requester();
        let id = harness.submit_request("group-1", "a", NO_DEADLINE);
        harness.start_standby();
        let original = harness.manifest.get_document().clone();
        let mut document = original.clone();
        document.groups[1].retired = true;
        harness.publish_edition(document);
        if is_corrected {
            harness.publish_edition(original);
        }
        harness.start_term();
        assert_eq!(harness.get_result(id).is_none(), is_corrected);
    }
}

#[test]
fn requests_below_1_mib_do_not_keep_passing_a_larger_one() {
    let mut harness = submit_to_many_groups(300, 2, 600_000);
    harness.padding_bytes = 1 << 20;
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.padding_bytes = 600_000;
    let is_dispatched = (0..1200).any(|index| {
        let dispatch = harness.dispatches.pop_front().unwrap();
        let group = harness
            .manifest
            .get_group_by_hash(&dispatch.1.descriptor_hash)
            .unwrap()
            .clone();
        harness.submit_request(group.get_id(), &format!("later-{index}"), NO_DEADLINE);
        harness.return_signature(&dispatch);
        dispatch.1.request_id == id
    });
    assert!(is_dispatched);
}

/// Commits `count` requests to `group`, each in a call of its own.
fn submit_single_requests(harness: &mut Harness, group: &str, count: usize) -> Vec<RequestId> {
    let submit_request = |_| {
        let label = harness.reader.get_totals().accepted_count.to_string();
        harness.submit_request(group, &label, NO_DEADLINE)
    };
    (0..count).map(submit_request).collect()
}

/// Keeps 300 groups backlogged, behind a backlog of `group-1`. Returns how many requests of other groups
/// are signed before that has drained, and before a later request of `group-2`.
fn count_results_ahead_under_overload(backlog_count: usize) -> [usize; 2] {
    const LATENCY_MS: u64 = 600;
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let names = harness.add_groups(300);
    let count_signed = |harness: &Harness| harness.reader.get_totals().signed_count as usize;
    let mut run_step = |harness: &mut Harness| {
        while harness.reader.get_totals().accepted_count as usize - count_signed(harness) < 9000 {
            (names.iter()).for_each(|name| drop(submit_single_requests(harness, name, 1)));
        }
        let mut jitter_ms = (0..LATENCY_MS / 2).cycle().step_by(7);
        model.run(harness, 50, |_, _| Reply::Sign {
            latency_ms: LATENCY_MS - jitter_ms.next().unwrap(),
        });
    };
    (0..30).for_each(|_| run_step(&mut harness));
    [("group-1", backlog_count), ("group-2", 1)].map(|(group, count)| {
        let ids = submit_single_requests(&mut harness, group, count);
        let initial_count = count_signed(&harness);
        while harness.get_result(ids[count - 1]).is_none() {
            run_step(&mut harness);
        }
        count_signed(&harness) - initial_count - count
    })
}

#[test]
fn backlog_under_overload_waits_at_most_twice_the_queue() {
    let counts = count_results_ahead_under_overload(1000);
    assert!(counts.iter().all(|count| *count < 2 * 9000), "{counts:?}");
}

#[test]
fn old_backlogs_of_other_groups_leave_a_light_group_half_of_the_dispatches() {
    let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
    let names = harness.add_groups(400);
    let (busy_names, light_names) = names.split_at(200);
    for name in busy_names {
        submit_single_requests(&mut harness, name, 60);
    }
    let submit_request = |name: &String| submit_single_requests(&mut harness, name, 1)[0];
    let mut ids = Vec::from_iter(light_names.iter().map(submit_request));
    let initial_count = harness.dispatches.len();
    let mut dispatch_count = 0;
    while !ids.is_empty() {
        model.run(&mut harness, 1, |_, dispatch| {
            dispatch_count += usize::from(!ids.is_empty());
            ids.retain(|id| *id != dispatch.request_id);
            SIGN
        });
    }
    // One rotation has a turn of 16 for each busy group, and the light groups' requests.
    let count = dispatch_count - initial_count;
    assert!(count <= 2 * (200 * 16 + 200), "{count}");
}
