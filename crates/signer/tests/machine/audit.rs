//! P10: a share leaves only after its audit record is durable.

use std::time::Duration;

use frostproof_signer::Output;

use super::*;

fn start_with_manual_syncs() -> Harness {
    let mut harness = start_signer();
    harness.unsynced_batches = Some(Vec::new());
    harness
}

fn queue_statements(harness: &mut Harness, coordinator_index: usize, file_names: &[&str]) {
    for file_name in file_names {
        let request = harness.create_request(coordinator_index, file_name);
        harness.queue_request(coordinator_index, &request);
    }
    harness.run_until_idle();
}

fn sync_next_batch(harness: &mut Harness) {
    let batch_number = harness.unsynced_batches.as_mut().unwrap().remove(0);
    harness
        .signer
        .handle_audit_log_synced(harness.now, batch_number);
    harness.run_until_idle();
}

#[test]
fn holds_each_share_until_its_own_batch_is_synced() {
    let mut harness = start_with_manual_syncs();
    queue_statements(&mut harness, 0, &["a", "b", "c"]);
    queue_statements(&mut harness, 0, &["d"]);
    assert_eq!(harness.replies, []);
    sync_next_batch(&mut harness);
    assert_eq!(
        Vec::from_iter(harness.replies.iter().map(expect_share)).len(),
        3
    );
    sync_next_batch(&mut harness);
    expect_share(&harness.replies[3]);
}

#[test]
fn computes_the_share_while_the_record_is_synced() {
    let mut harness = start_with_manual_syncs();
    let request = harness.create_request(0, "a");
    harness.queue_request(0, &request);
    harness.signer.handle_timeout(harness.now);
    assert!(matches!(
        harness.signer.poll_output(),
        Some(Output::AppendAuditLog { .. })
    ));
    assert_eq!(harness.metrics.self_checks.get(), 0);
    harness.run_until_idle();
    assert_eq!(harness.metrics.self_checks.get(), 1);
    assert_eq!(harness.replies, []);
}

#[test]
fn repeated_statement_waits_for_the_first_record_and_for_its_own_header() {
    let mut harness = start_with_manual_syncs();
    queue_statements(&mut harness, 0, &["a"]);
    queue_statements(&mut harness, 1, &["a"]);
    queue_statements(&mut harness, 0, &["b"]);
    for share_count in 0..3 {
        assert_eq!(harness.metrics.shares.get(), share_count);
        sync_next_batch(&mut harness);
    }
    assert_eq!(harness.audit_events.len(), 2);
}

#[test]
fn declines_a_held_share_when_the_log_fails() {
    let mut harness = start_with_manual_syncs();
    queue_statements(&mut harness, 0, &["a"]);
    harness.signer.set_audit_log_available(false);
    harness.signer.set_audit_log_available(true);
    sync_next_batch(&mut harness);
    assert_eq!(harness.replies.len(), 1);
    assert_declined(&harness.replies[0], DeclineReason::AuditLogUnavailable);
    assert!(harness.replies[0].replacement.is_some());
}

#[test]
#[should_panic(expected = "known issue: each replay adds a record")]
fn known_issue_cycle_of_replayed_authorizations_grows_the_audit_log() {
    let (mut harness, statement_count) = (start_signer(), 4097);
    for index in (0..statement_count).chain(0..10) {
        expect_share(&request_share(&mut harness, 0, &index.to_string()));
        harness.advance_time(Duration::from_millis(1));
    }
    assert!(
        harness.audit_events.len() <= statement_count,
        "known issue: each replay adds a record"
    );
}
