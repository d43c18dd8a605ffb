//! Lost and slow coordinators, and changes of the leader.

use std::collections::VecDeque;

use frostproof_gateway::{Output, REACHABILITY_INTERVAL};
use frostproof_protocol::{wire::*, *};

use crate::{
    coordinator_model::{CoordinatorModel, ROUND_TRIP_MS, Reply, SIGN},
    harness::{Harness, NO_DEADLINE},
};

pub fn send_status(harness: &mut Harness, index: usize, request_count: u32) {
    let status = CoordinatorToGateway::Status {
        ready_signer_count: 15,
        credit: Credit {
            request_count,
            size_bytes: u64::MAX,
        },
    };
    harness.send_as_coordinator(harness.coordinators[index], status);
}

#[test]
fn requests_of_a_silent_coordinator_move_after_three_heartbeat_intervals() {
    let mut harness = Harness::new();
    harness.submit_request("group-1", "a", NO_DEADLINE);
    harness.paused_coordinator = Some(harness.dispatches.pop_front().unwrap().0);
    harness.advance_clock(59);
    assert_eq!(harness.dispatches.len(), 0);
    harness.advance_clock(1);
    assert_eq!(harness.dispatches.len(), 1);
}

#[test]
fn pause_of_the_leader_moves_no_request() {
    let mut harness = Harness::new();
    for label in ["a", "b"] {
        harness.submit_request("group-1", label, NO_DEADLINE);
    }
    harness.elapsed += 10 * REACHABILITY_INTERVAL;
    harness.advance_clock(1);
    assert_eq!(harness.metrics.redispatches.get(), 0);
}

#[test]
fn irregular_heartbeats_lengthen_the_silence_timeout() {
    let mut harness = Harness::new();
    harness.paused_coordinator = Some(harness.coordinators[0]);
    for gap_ms in [20, 50, 30, 70, 40].repeat(10) {
        harness.advance_clock(gap_ms);
        send_status(&mut harness, 0, 1024);
    }
    for label in ["a", "b"] {
        harness.submit_request("group-1", label, NO_DEADLINE);
    }
    harness.advance_clock(100);
    assert_eq!(harness.metrics.redispatches.get(), 0);
    harness.advance_clock(100);
    assert_eq!(harness.metrics.redispatches.get(), 1);
}

#[test]
fn new_leader_adopts_retained_work_and_skips_a_coordinator_that_fell_silent_earlier() {
    let mut harness = Harness::new();
    let [signed_id, running_id, lost_id] =
        ["a", "b", "c"].map(|label| harness.submit_request("group-1", label, NO_DEADLINE));
    let [live, silent] = harness.coordinators;
    let (_, signed_dispatch) = harness.dispatches.drain(..).next().unwrap();
    harness.start_standby();
    (0..2).for_each(|index| send_status(&mut harness, index, 1024));
    harness.paused_coordinator = Some(silent);
    harness.advance_clock(60);
    harness.start_term();

    harness.return_signature(&(live, signed_dispatch));
    let request_id = RequestId([7; 16]);
    let request_ids = vec![running_id, request_id];
    harness.send_as_coordinator(live, CoordinatorToGateway::Retained { request_ids });
    assert!(harness.get_result(signed_id).is_some());
    let dispatches = harness
        .dispatches
        .iter()
        .map(|(key, dispatch)| (*key, dispatch.request_id));
    assert_eq!(Vec::from_iter(dispatches), [(live, lost_id)]);
    let cancellation = Output::SendToCoordinator(live, GatewayToCoordinator::Cancel { request_id });
    assert!(harness.outputs.contains(&cancellation));
}

#[test]
fn dispatches_stay_within_the_granted_credit() {
    let mut harness = Harness::new();
    (0..2).for_each(|index| send_status(&mut harness, index, 200));
    for index in 0..1000 {
        harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
    }
    // One request of each credit is left for a trial.
    assert_eq!(harness.dispatches.len(), 2 * (199 / 3));
}

/// T16, for a delay of every result and for the delays of packet loss, also where latencies vary.
#[test]
fn slow_coordinator_delays_under_one_request_in_a_hundred_after_one_second() {
    for (interval_ms, delayed_period, jitter_ms) in
        [(1, 1, 1), (1, 4, 1), (10, 1, 1), (10, 2, 1), (2, 1, 60)]
    {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        let slow = harness.coordinators[0];
        let (mut request_count, mut slow_count) = (0, 0);
        let mut deadlines = VecDeque::new();
        let mut count_delayed_requests = |duration_ms: u64, is_slow: bool| {
            let mut delayed_count = 0;
            for _ in 0..duration_ms / interval_ms {
                request_count += 1;
                let group = ["group-1", "group-2"][request_count / 2 % 2];
                let id = harness.submit_request(group, &request_count.to_string(), NO_DEADLINE);
                deadlines.push_back((harness.get_now().unix_ms + ROUND_TRIP_MS + jitter_ms, id));
                while let Some((_, id)) =
                    deadlines.pop_front_if(|(deadline, _)| *deadline <= harness.get_now().unix_ms)
                {
                    delayed_count += usize::from(harness.get_result(id).is_none());
                }
                model.run(&mut harness, interval_ms, |key, dispatch| {
                    slow_count += usize::from(key == slow);
                    let latency_ms =
                        ROUND_TRIP_MS + u64::from(dispatch.request_id.0[0]) % jitter_ms;
                    if !is_slow || key != slow || slow_count % delayed_period != 0 {
                        return Reply::Sign { latency_ms };
                    }
                    Reply::Sign {
                        latency_ms: latency_ms + 100,
                    }
                });
            }
            delayed_count
        };
        count_delayed_requests(1000, false);
        assert!(count_delayed_requests(1000, true) > 0);
        let delayed_count = count_delayed_requests(2000 * interval_ms, true);
        assert!(
            delayed_count < 20,
            "{delayed_count} of 2000, with one in {delayed_period} delayed"
        );
    }
}

#[test]
fn no_request_waits_for_a_returning_coordinator_until_it_has_proven_fast() {
    for is_restarted in [true, false] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        let returning = harness.coordinators[0];
        let mut sign_requests = |harness: &mut Harness, latency_ms| {
            let initial_count = model.dispatch_count;
            for _ in 0..30 {
                let id = harness.submit_request(
                    "group-1",
                    &harness.elapsed.as_millis().to_string(),
                    NO_DEADLINE,
                );
                model.run(harness, ROUND_TRIP_MS, |key, _| {
                    if key == returning {
                        Reply::Sign { latency_ms }
                    } else {
                        SIGN
                    }
                });
                assert!(harness.get_result(id).is_some());
            }
            model.dispatch_count - initial_count - 30
        };
        sign_requests(&mut harness, ROUND_TRIP_MS);
        harness.paused_coordinator = Some(returning);
        harness.advance_clock(2000);
        harness.paused_coordinator = None;
        if is_restarted {
            harness
                .gateway
                .handle_disconnect(harness.get_now(), returning);
            harness.gateway.handle_connect(harness.get_now(), returning);
        }
        let trial_counts = [800, ROUND_TRIP_MS, ROUND_TRIP_MS, ROUND_TRIP_MS]
            .map(|latency_ms| sign_requests(&mut harness, latency_ms));
        assert!(
            matches!(trial_counts, [1..=30, 1..=30, _, 0]),
            "{trial_counts:?}"
        );
    }
}

#[test]
fn total_window_grows_with_the_rate_of_results_and_not_with_the_credit() {
    for (latency_ms, expected_counts) in [(1000, 682..683), (20, 900..usize::MAX)] {
        let (mut harness, mut model) = (Harness::new(), CoordinatorModel::default());
        (0..2).for_each(|index| send_status(&mut harness, index, 100_000));
        for index in 0..12_000 {
            harness.submit_request("group-1", &index.to_string(), NO_DEADLINE);
        }
        let counts = (0..5).map(|_| {
            model.run(&mut harness, latency_ms, |_, _| Reply::Sign { latency_ms });
            harness.dispatches.len()
        });
        let max_count = counts.max().unwrap();
        assert!(
            expected_counts.contains(&max_count),
            "{max_count} in flight"
        );
    }
}

#[test]
fn unanswered_adopted_request_is_dispatched_again_without_a_new_route() {
    let mut harness = Harness::new();
    let request_ids = vec![harness.submit_request("group-1", "a", NO_DEADLINE)];
    let (coordinator, _) = harness.dispatches.pop_front().unwrap();
    harness.start_standby();
    (0..2).for_each(|index| send_status(&mut harness, index, 1024));
    harness.start_term();
    harness.send_as_coordinator(coordinator, CoordinatorToGateway::Retained { request_ids });
    let expected = harness
        .gateway
        .update_reachability(harness.get_now())
        .clone();
    harness.advance_clock(5200);
    assert_eq!(
        *harness.gateway.update_reachability(harness.get_now()),
        expected
    );
    harness.advance_clock(1000);
    assert!(
        harness
            .dispatches
            .iter()
            .any(|(key, _)| *key == coordinator)
    );
}

#[test]
fn one_late_batch_of_several_groups_demotes_no_coordinator() {
    let mut harness = Harness::new();
    for group in ["group-0", "group-1", "group-2"] {
        harness.commit_request(group, "a", NO_DEADLINE);
    }
    harness.advance_clock(400);
    assert_eq!(harness.metrics.redispatches.get(), 3);
    assert_eq!(harness.metrics.coordinator_demotions.get(), 0);
}

/// Returns the milliseconds after which a request leaves the first coordinator, which falls silent.
fn measure_silence_timeout_ms(harness: &mut Harness) -> u64 {
    for label in ["a", "b"] {
        harness.submit_request("group-1", label, NO_DEADLINE);
    }
    let dispatches = std::mem::take(&mut harness.dispatches);
    let silent = harness.coordinators[0];
    assert!(dispatches.iter().any(|dispatch| dispatch.0 == silent));
    harness.paused_coordinator = Some(silent);
    let mut timeout_ms = 0;
    while harness.dispatches.is_empty() {
        harness.advance_clock(1);
        timeout_ms += 1;
    }
    timeout_ms
}

#[test]
fn only_its_own_recent_stalls_lengthen_the_silence_timeout_of_a_coordinator() {
    for (stalled_index, age_ms, expected_range) in
        [(0, 1, 119..122), (1, 1, 60..61), (0, 16_000, 60..61)]
    {
        let mut harness = Harness::new();
        harness.paused_coordinator = Some(harness.coordinators[stalled_index]);
        harness.advance_clock(80);
        harness.paused_coordinator = None;
        harness.advance_clock(age_ms);
        let timeout_ms = measure_silence_timeout_ms(&mut harness);
        assert!(
            expected_range.contains(&timeout_ms),
            "{timeout_ms} ms, {age_ms} ms after a stall of coordinator {stalled_index}"
        );
    }
}

/// The signers finish one request each 20 ms, so the last one takes longer than its first lease.
#[test]
fn backlog_that_outlasts_its_leases_is_not_cancelled() {
    const REQUEST_COUNT: usize = 400;
    let mut harness = Harness::new();
    for index in 0..REQUEST_COUNT {
        let group = ["group-1", "group-2"][index / 2 % 2];
        harness.submit_request(group, &index.to_string(), NO_DEADLINE);
    }
    let dispatches = std::mem::take(&mut harness.dispatches);
    assert_eq!(dispatches.len(), REQUEST_COUNT);
    for dispatch in &dispatches {
        harness.advance_clock(20);
        let cancel = Output::SendToCoordinator(
            dispatch.0,
            GatewayToCoordinator::Cancel {
                request_id: dispatch.1.request_id,
            },
        );
        assert!(
            !harness.outputs.contains(&cancel),
            "at {:?}",
            harness.elapsed
        );
        harness.return_signature(dispatch);
    }
}

#[test]
fn results_after_their_hedge_timeouts_raise_the_latency_of_all_groups() {
    let mut harness = Harness::new();
    for label in ["c", "d"] {
        harness.submit_request("group-2", label, NO_DEADLINE);
    }
    let dispatches = std::mem::take(&mut harness.dispatches);
    harness.advance_clock(400);
    assert_eq!(std::mem::take(&mut harness.dispatches).len(), 2);
    for dispatch in &dispatches {
        harness.return_signature(dispatch);
    }
    // The timeout is half of the median latency.
    assert_eq!(measure_silence_timeout_ms(&mut harness), 200);
}

#[test]
fn coordinators_that_restart_together_divide_the_backlog_without_copying_it() {
    const REQUEST_COUNT: usize = 3000;
    let mut harness = Harness::new();
    let groups = harness.add_groups(100);
    let coordinators = harness.coordinators;
    for key in coordinators {
        harness.gateway.handle_disconnect(harness.get_now(), key);
    }
    for index in 0..REQUEST_COUNT {
        harness.submit_request(
            &groups[index % groups.len()],
            &index.to_string(),
            NO_DEADLINE,
        );
    }
    let send_heartbeats = |harness: &mut Harness, ready_signer_counts: [u32; 2]| {
        for _ in 0..5 {
            harness.elapsed += REACHABILITY_INTERVAL;
            for (key, count) in coordinators.into_iter().zip(ready_signer_counts) {
                harness.send_heartbeat(key, count);
            }
        }
        coordinators.map(|key| {
            (harness.dispatches.iter())
                .filter(|item| item.0 == key)
                .count()
        })
    };
    for key in coordinators {
        harness.gateway.handle_connect(harness.get_now(), key);
        harness.process_outputs();
        let status = CoordinatorToGateway::Status {
            ready_signer_count: 0,
            credit: Credit {
                request_count: 100_000,
                size_bytes: u64::MAX,
            },
        };
        harness.send_as_coordinator(key, status);
    }
    let counts = send_heartbeats(&mut harness, [0, 0]);
    assert!(matches!(counts, [1..=64, 1..=64]), "{counts:?}");

    // The first that has signers leaves half of the total window, and proves to be fast.
    let counts = send_heartbeats(&mut harness, [15, 0]);
    assert!(matches!(counts, [900..=1024, 1..=64]), "{counts:?}");
    let first_key = coordinators[0];
    let dispatches = harness.dispatches.iter().filter(|item| item.0 == first_key);
    for dispatch in Vec::from_iter(dispatches.take(200).cloned()) {
        harness.return_signature(&dispatch);
        assert!(harness.get_result(dispatch.1.request_id).is_some());
    }

    let counts = send_heartbeats(&mut harness, [15, 15]);
    assert!(matches!(counts, [_, 900..=1024]), "{counts:?}");
    let redispatch_count = harness.metrics.redispatches.get();
    assert!(redispatch_count <= 64, "{redispatch_count}");
}
