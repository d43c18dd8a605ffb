//! Ticks, deadlines and retention.

use std::{num::NonZeroU64, time::Duration};

use frostproof_protocol::{GatewayEntry, Manifest, RequestId};
use frostproof_store::{Command, Outcome, RefusalCode, RequestResult, Store};

use crate::harness::{Harness, NO_DEADLINE, get_node_key};

fn commit_cancelled_request(harness: &mut Harness, label: &str) -> RequestId {
    let request_id = harness.commit_request("group-1", label, NO_DEADLINE);
    let result = RequestResult::Refused {
        code: RefusalCode::Cancelled,
        detail: String::new(),
    };
    let outcome = Outcome {
        finished_at_unix_ms: 0,
        result,
    };
    harness.commit_command(Command::Finish {
        request_id,
        outcome,
    });
    request_id
}

fn set_admin_period(harness: &mut Harness, period_seconds: u64) {
    let policy = harness.reader.get_retention_policy();
    harness.commit_command(Command::SetRetention(
        policy.with_admin_period(NonZeroU64::new(period_seconds)),
    ));
}

fn get_pruned_count(harness: &Harness) -> u64 {
    harness.reader.get_totals().pruned_count
}

#[test]
fn leader_proposes_nothing_new_before_command_version_4() {
    let mut harness = Harness::with_store(Store::create_in_memory_at_version(3));
    harness.commit_delay = Duration::from_secs(60);
    harness.advance_clock(3000);
    assert!(harness.uncommitted_commands.is_empty());
    harness.submit_request("group-1", "a", NO_DEADLINE);
    let dispatch = harness.dispatches.pop_front().unwrap();
    harness.return_signature(&dispatch);
    let (_, command) = harness.uncommitted_commands.pop_front().unwrap();
    assert!(matches!(command, Command::FinishWithUnconfirmedTime { .. }));

    harness.commit_delay = Duration::ZERO;
    harness.commit_command(Command::RaiseCommandVersion(4));
    harness.advance_clock(3000);
    assert_eq!(harness.reader.get_running_ms(), 2001);
}

/// Commits a request's result again after retention has deleted it and its key was reused. Returns
/// whether the later request stays pending.
fn is_pending_after_delayed_result(command_version: u32) -> bool {
    let mut harness = Harness::with_store(Store::create_in_memory_at_version(command_version));
    let id = harness.submit_request("group-1", "a", NO_DEADLINE);
    let dispatch = harness.dispatches.pop_front().unwrap();
    harness.commit_delay = Duration::from_secs(60);
    harness.return_signature(&dispatch);
    let (_, result_command) = harness.uncommitted_commands.pop_front().unwrap();
    harness.commit_delay = Duration::ZERO;
    harness.commit_command(result_command.clone());
    set_admin_period(&mut harness, 1);
    match command_version {
        4.. => harness.advance_clock(3000),
        // As a leader of release 0.3.0 does.
        _ => harness.commit_command(Command::PruneExpired {
            end_sequence: u64::MAX,
            policy_revision: harness.reader.get_retention_policy().revision,
        }),
    }
    assert_eq!(get_pruned_count(&harness), 1);

    assert_eq!(harness.submit_request("group-1", "a", NO_DEADLINE), id);
    assert!(harness.reader.is_pending(&id));
    harness.commit_command(result_command);
    harness.reader.is_pending(&id)
}

#[test]
fn delayed_result_does_not_finish_a_later_request_with_the_same_id() {
    assert!((4..=frostproof_store::COMMAND_VERSION).all(is_pending_after_delayed_result));
}

/// Only a gateway of release 0.3.0 passes such a command on to a later leader.
#[test]
#[should_panic(expected = "known issue: a delayed result finishes a later request")]
fn known_issue_k26_delayed_result_finishes_a_later_request_at_command_version_3() {
    assert!(
        is_pending_after_delayed_result(3),
        "known issue: a delayed result finishes a later request"
    );
}

#[test]
fn wall_clock_moves_only_the_offset_metric() {
    let mut harness = Harness::new();
    commit_cancelled_request(&mut harness, "a");
    set_admin_period(&mut harness, 5);
    harness.wall_clock_offset_ms = 400 * 86_400_000;
    harness.advance_clock(5999);
    assert_eq!(get_pruned_count(&harness), 0);
    harness.advance_clock(1);
    assert_eq!(get_pruned_count(&harness), 1);

    harness.start_standby();
    harness.commit_command(Command::Tick {
        expected_running_ms: 6001,
        elapsed_ms: 1,
        unix_ms: 6000,
    });
    assert_eq!(harness.metrics.clock_offset_seconds.get(), 400.0 * 86_400.0);
}

#[test]
fn period_is_the_longest_setting_and_none_until_each_gateway_has_one() {
    let mut harness = Harness::new();
    let mut document = harness.manifest.get_document().clone();
    document
        .gateways
        .extend(["a", "b", "c"].map(|name| GatewayEntry {
            name: name.parse().unwrap(),
            key: get_node_key(name),
            address: format!("{name}:1"),
            replication_address: format!("{name}:2"),
        }));
    let keys = Vec::from_iter(document.gateways.iter().map(|gateway| gateway.key));
    let manifest = Manifest::new(document).unwrap();
    harness.gateway.handle_manifest(manifest.into());
    let commit_setting = |harness: &mut Harness, key, period_seconds| {
        let policy = harness.reader.get_retention_policy();
        let command = policy.create_setting_command(key, NonZeroU64::new(period_seconds));
        harness.commit_command(command.unwrap());
    };
    commit_cancelled_request(&mut harness, "a");
    for key in &keys[1..] {
        commit_setting(&mut harness, *key, 1);
    }
    harness.advance_clock(4000);
    commit_setting(&mut harness, keys[0], 6);
    harness.advance_clock(2999);
    assert_eq!(get_pruned_count(&harness), 0);
    harness.advance_clock(1);
    assert_eq!(get_pruned_count(&harness), 1);
}

#[test]
fn deletion_is_paced_at_over_40_000_requests_each_second_with_slow_commits() {
    let mut harness = Harness::new();
    for index in 0..12_000 {
        commit_cancelled_request(&mut harness, &index.to_string());
    }
    set_admin_period(&mut harness, 1);
    harness.commit_delay = Duration::from_millis(30);
    while get_pruned_count(&harness) == 0 {
        harness.advance_clock(1);
    }
    for _ in 0..300 {
        harness.advance_clock(1);
        assert!(harness.uncommitted_commands.len() <= 12);
    }
    assert_eq!(get_pruned_count(&harness), 12_000);
}

#[test]
fn new_leader_continues_a_deadline() {
    let mut harness = Harness::new();
    let id = harness.submit_request("group-1", "a", 20_000);
    harness.advance_clock(19_000);
    harness.change_leader();
    harness.advance_clock(6999);
    assert_eq!(harness.get_result(id), None);
    harness.advance_clock(10_000);
    assert!(matches!(
        harness.get_result(id),
        Some(RequestResult::Refused {
            code: RefusalCode::DeadlineExceeded,
            ..
        })
    ));
}
