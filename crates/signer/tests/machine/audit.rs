//! P10: a share leaves only after its audit record is durable.

use std::{ops::Range, time::Duration};

use frostproof_signer::{Output, StatementLookup};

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
    let kinds = Vec::from_iter(harness.audit_events.iter().map(|event| event.get_kind()));
    assert_eq!(kinds, ["signed", "repeated", "signed"]);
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

/// A 64th of this holds about 14 records.
const LOW_FREE_BYTES: u64 = 64 * 17_000;

/// The index of its log has every statement, so each one is a replay.
fn start_with_coordinators(coordinator_count: usize, free_bytes: u64) -> Harness {
    start_with_lookup(
        coordinator_count,
        free_bytes,
        Arc::new(|hashes| Ok(vec![true; hashes.len()])),
    )
}

fn start_with_empty_index(coordinator_count: usize) -> Harness {
    start_with_lookup(
        coordinator_count,
        LOW_FREE_BYTES,
        Arc::new(|hashes| Ok(vec![false; hashes.len()])),
    )
}

fn start_with_lookup(
    coordinator_count: usize,
    free_bytes: u64,
    lookup: Arc<StatementLookup>,
) -> Harness {
    let peers = Peers::new(&DealerOptions {
        coordinator_count,
        ..DealerOptions::default()
    });
    let options = SignerOptions {
        statement_lookup: Some(lookup),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(Arc::new(peers), options);
    harness.signer.set_free_disk_bytes(free_bytes);
    harness
}

/// Each of the coordinators in turn requests a statement of its own. Returns their numbers of shares.
fn count_shares<const N: usize>(
    harness: &mut Harness,
    coordinator_indexes: [usize; N],
    statement_indexes: Range<usize>,
) -> [usize; N] {
    let mut share_counts = [0; N];
    for statement_index in statement_indexes {
        for (count, index) in share_counts.iter_mut().zip(coordinator_indexes) {
            let reply = request_share(harness, index, &format!("{index}-{statement_index}"));
            match reply.outcome {
                RoundOutcome::Share(_) => *count += 1,
                _ => assert_declined(&reply, DeclineReason::AuditLogUnavailable),
            }
        }
        harness.advance_time(Duration::from_millis(1));
    }
    share_counts
}

#[test]
fn cycle_of_replayed_authorizations_is_declined_only_while_the_disk_is_low() {
    let mut harness = start_with_coordinators(2, u64::MAX);
    assert_eq!(count_shares(&mut harness, [0], 0..4097), [4097]);
    assert_eq!(count_shares(&mut harness, [0], 0..10), [10]);
    harness.advance_time(Duration::from_secs(60));
    harness.signer.set_free_disk_bytes(LOW_FREE_BYTES);
    assert_eq!(count_shares(&mut harness, [0], 10..20), [8]);
    assert_eq!(count_shares(&mut harness, [0, 1], 20..30), [0, 10]);
    assert_eq!(harness.audit_events.len(), 4097 + 10 + 8 + 10);
    assert_eq!(harness.metrics.disk_low.get(), 1);
    harness.signer.set_free_disk_bytes(u64::MAX);
    assert_eq!(count_shares(&mut harness, [0], 10..20), [10]);
}

#[test]
fn two_coordinators_cannot_fill_a_low_disk_by_alternating() {
    let mut harness = start_with_coordinators(3, LOW_FREE_BYTES);
    assert_eq!(count_shares(&mut harness, [0, 1], 0..100), [16, 16]);
    assert_eq!(count_shares(&mut harness, [2], 0..50), [40]);
    harness.advance_time(Duration::from_secs(59 * 60));
    assert_eq!(count_shares(&mut harness, [2], 50..51), [0]);
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(count_shares(&mut harness, [0, 1], 100..200), [16, 16]);
}

#[test]
fn counted_repeats_use_up_the_quota_too() {
    let mut harness = start_with_coordinators(2, LOW_FREE_BYTES);
    let mut share_counts = Vec::new();
    for _ in 0..5 {
        share_counts.extend(count_shares(&mut harness, [0], 0..10));
        harness.advance_time(Duration::from_secs(60));
    }
    assert_eq!(share_counts, [10, 10, 10, 5, 0]);
}

#[test]
fn balanced_load_and_a_sole_coordinator_are_served_on_a_low_disk() {
    let mut harness = start_with_coordinators(2, LOW_FREE_BYTES);
    assert_eq!(count_shares(&mut harness, [0, 1], 0..100), [100, 100]);
    let key = harness.peers.get_coordinator(1);
    harness.signer.handle_disconnect(harness.now, key);
    assert_eq!(count_shares(&mut harness, [0], 100..400), [300]);
}

/// Coordinator 1 is connected, and starts no round. The second pass makes further attempts.
#[test]
fn idle_coordinator_stops_no_new_statement_on_a_low_disk() {
    let mut harness = start_with_empty_index(2);
    assert_eq!(count_shares(&mut harness, [0], 0..100), [100]);
    assert_eq!(count_shares(&mut harness, [0], 0..100), [100]);
}

#[test]
fn coordinator_whose_replays_are_declined_still_signs_new_statements() {
    let mut harness = start_with_empty_index(2);
    assert_eq!(count_shares(&mut harness, [0], 0..4200), [4200]);
    assert_eq!(count_shares(&mut harness, [0], 0..100), [8]);
    assert_eq!(count_shares(&mut harness, [0], 4200..4210), [10]);
    assert_eq!(count_shares(&mut harness, [0], 4200..4210), [10]);
    let share_count: usize = (0..100)
        .map(|_| count_shares(&mut harness, [0], 4300..4301)[0])
        .sum();
    assert_eq!(share_count, 17);
}

#[test]
fn failed_lookup_counts_as_a_replay() {
    let lookup = Arc::new(|_: &[_]| Err(std::io::Error::other("the index is damaged")));
    let mut harness = start_with_lookup(2, LOW_FREE_BYTES, lookup);
    assert_eq!(count_shares(&mut harness, [0], 0..100), [16]);
}

#[test]
fn rounds_that_wait_for_a_lookup_end_with_their_link() {
    let mut harness = start_with_empty_index(2);
    assert_eq!(count_shares(&mut harness, [0], 0..20), [20]);
    harness.held_jobs = Some(Vec::new());
    queue_statements(&mut harness, 0, &["a", "b"]);
    harness.reconnect_coordinator(0);
    queue_statements(&mut harness, 0, &["b", "c", "d"]);
    let [job] = harness.held_jobs.take().unwrap().try_into().unwrap();
    assert_eq!(harness.replies, []);
    harness.signer.handle_job_result(harness.now, job.run());
    harness.run_until_idle();
    assert_eq!(
        Vec::from_iter(harness.replies.iter().map(expect_share)).len(),
        3
    );
}
