//! Traffic classes, and rounds whose arithmetic runs in jobs.

use std::{collections::BTreeSet, mem, ops::Range};

use frostproof_protocol::wire::{
    CoordinatorToSigner, DeclineReason::*, RoundBatch, SignRequest, TrafficClass,
};

use super::*;

/// Each pool has 400 commitments, and jobs are held.
fn start_with_workers(worker_count: usize) -> Harness {
    let options = SignerOptions {
        worker_count,
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(create_peers(2), options);
    for index in 0..2 {
        let message = CoordinatorToSigner::RequestCommitments { count: 384 };
        harness.queue_from_coordinator(index, message);
    }
    harness.run_until_idle();
    harness.held_jobs = Some(Vec::new());
    harness
}

fn queue_rounds(harness: &mut Harness, index: usize, class: TrafficClass, rounds: &[SignRequest]) {
    let batch = RoundBatch::new(class, rounds.iter().cloned());
    harness.queue_from_coordinator(index, CoordinatorToSigner::SignRounds(batch));
}

fn queue_files(
    harness: &mut Harness,
    coordinator_index: usize,
    class: TrafficClass,
    numbers: Range<usize>,
) -> Vec<SignRequest> {
    let requests = Vec::from_iter(
        numbers.map(|number| harness.create_request(coordinator_index, &number.to_string())),
    );
    queue_rounds(harness, coordinator_index, class, &requests);
    requests
}

fn take_jobs(harness: &mut Harness) -> Vec<frostproof_signer::Job> {
    harness.run_until_idle();
    mem::take(harness.held_jobs.as_mut().unwrap())
}

/// Finishes the held jobs, the newest first. Returns their number.
fn finish_jobs(harness: &mut Harness) -> usize {
    let jobs = take_jobs(harness);
    let job_count = jobs.len();
    for job in jobs.into_iter().rev() {
        harness.signer.handle_job_result(harness.now, job.run());
    }
    harness.run_until_idle();
    job_count
}

fn finish_all_jobs(harness: &mut Harness) {
    while finish_jobs(harness) > 0 {}
}

fn find_share_index(harness: &Harness, request: &SignRequest) -> Option<usize> {
    harness.replies.iter().position(|reply| {
        reply.round_counter == request.round_id.counter
            && matches!(reply.outcome, RoundOutcome::Share(_))
    })
}

#[test]
fn jobs_produce_the_same_envelopes_as_the_inline_path_and_restore_the_pool() {
    let sign_files = |worker_count, class| {
        let mut harness = start_with_workers(worker_count);
        queue_files(&mut harness, 0, class, 0..200);
        finish_all_jobs(&mut harness);
        assert_eq!(BTreeSet::from_iter(harness.get_pool(0)).len(), 400);
        harness.replies.sort_by_key(|reply| reply.round_counter);
        Vec::from_iter(harness.replies.iter().map(expect_share))
    };
    let expected = sign_files(0, TrafficClass::Single);
    assert_eq!(expected.len(), 200);
    for class in TrafficClass::ALL {
        assert_eq!(sign_files(3, class), expected);
    }
}

#[test]
fn quantum_of_a_release_grows_only_if_every_worker_gets_as_much() {
    for (round_count, expected) in [(64, [32, 32]), (100, [50, 32]), (390, [64, 64])] {
        let mut harness = start_with_workers(2);
        for numbers in [0..round_count / 2, round_count / 2..round_count] {
            queue_files(&mut harness, 0, TrafficClass::Release, numbers);
        }
        let mut previous_count = 0;
        let sizes = take_jobs(&mut harness).into_iter().map(|job| {
            harness.signer.handle_job_result(harness.now, job.run());
            let count = harness.metrics.authorization_checks.get();
            count - mem::replace(&mut previous_count, count)
        });
        assert_eq!(Vec::from_iter(sizes), expected);
    }
}

#[test]
fn release_within_the_standing_pool_derives_no_nonce_between_its_jobs() {
    let mut harness = start_with_workers(1);
    queue_files(&mut harness, 0, TrafficClass::Release, 0..128);
    finish_all_jobs(&mut harness);
    let replacements = harness.replies.iter().filter_map(|reply| reply.replacement);
    // The reserve that was filled before the release.
    assert_eq!((harness.replies.len(), replacements.count()), (128, 8));
    assert_eq!(BTreeSet::from_iter(harness.get_pool(0)).len(), 400);
}

#[test]
fn single_requests_get_their_replacements_during_a_release() {
    let mut harness = start_with_workers(1);
    queue_files(&mut harness, 0, TrafficClass::Release, 0..128);
    for number in 1000..1020 {
        let reply = request_share(&mut harness, 1, &number.to_string());
        assert!(reply.replacement.is_some(), "request {number}");
    }
}

#[test]
fn quantum_of_a_release_replies_on_few_links_and_coordinators_alternate() {
    let mut harness = start_with_workers(1);
    let requests = [0, 1].map(|index| {
        let numbers = 200 * index..200 * (index + 1);
        queue_files(&mut harness, index, TrafficClass::Release, numbers)
    });
    for quantum_index in 0..4 {
        harness.replies.clear();
        assert_eq!(
            [finish_jobs(&mut harness), finish_jobs(&mut harness)],
            [1, 1]
        );
        let own_requests = requests[quantum_index % 2].iter();
        let share_count = own_requests
            .filter_map(|request| find_share_index(&harness, request))
            .count();
        assert!(
            share_count >= 48,
            "{share_count} of {}",
            harness.replies.len()
        );
    }
}

#[test]
fn single_request_waits_for_no_job_of_backfill_or_of_a_release_in_its_group() {
    let mut harness = start_with_workers(2);
    queue_files(&mut harness, 0, TrafficClass::Backfill, 0..256);
    queue_files(&mut harness, 0, TrafficClass::Release, 256..356);
    let jobs = take_jobs(&mut harness);
    let priorities = Vec::from_iter(jobs.iter().map(|job| job.get_class()));
    assert_eq!(
        priorities,
        [[TrafficClass::Release; 2], [TrafficClass::Backfill; 2]].concat()
    );
    expect_share(&request_share(&mut harness, 0, "single"));
}

#[test]
fn without_workers_a_class_precedes_the_lower_ones_and_starves_none() {
    let mut harness = start_with_workers(0);
    let backfill = queue_files(&mut harness, 1, TrafficClass::Backfill, 0..100);
    queue_files(&mut harness, 0, TrafficClass::Release, 100..300);
    let single = queue_files(&mut harness, 0, TrafficClass::Single, 300..301);
    harness.run_until_idle();
    assert_eq!(find_share_index(&harness, &single[0]), Some(0));
    assert!(find_share_index(&harness, &backfill[5]).unwrap() < 100);
    assert!(find_share_index(&harness, &backfill[30]).unwrap() > 200);
}

#[test]
fn coordinator_that_sends_backfill_as_single_requests_blocks_no_other_coordinator() {
    let mut harness = start_with_workers(2);
    queue_files(&mut harness, 0, TrafficClass::Single, 0..256);
    harness.run_until_idle();
    let requests = TrafficClass::ALL.map(|class| {
        let number = 1000 + class as usize;
        queue_files(&mut harness, 1, class, number..number + 1).remove(0)
    });
    // The running jobs, their signing, and the two stages of the next quantum.
    for _ in 0..4 {
        finish_jobs(&mut harness);
    }
    for request in &requests {
        assert!(find_share_index(&harness, request).is_some());
    }
    assert!(harness.replies.len() < 100);
}

#[test]
fn concurrent_jobs_sign_a_repeated_commitment_once() {
    let mut harness = start_with_workers(2);
    let commitment = harness.get_pool(0)[0];
    for class in [TrafficClass::Release, TrafficClass::Backfill] {
        let statement = frostproof_signer::fixture::create_statement(&format!("{class:?}"));
        let request = harness.peers.create_request(0, 0, commitment, statement);
        queue_rounds(&mut harness, 0, class, &[request]);
    }
    finish_all_jobs(&mut harness);
    assert_declined(&harness.replies[0], UnknownCommitment);
    expect_share(&harness.replies[1]);
}

#[test]
fn job_of_an_ended_link_yields_no_reply_and_no_commitment() {
    for finished_stage_count in 0..2 {
        let mut harness = start_with_workers(2);
        queue_files(&mut harness, 0, TrafficClass::Backfill, 0..20);
        for _ in 0..finished_stage_count {
            finish_jobs(&mut harness);
        }
        harness.queue_from_coordinator(0, CoordinatorToSigner::RequestCommitments { count: 64 });
        harness.run_until_idle();
        harness.reconnect_coordinator(0);
        assert_eq!(finish_jobs(&mut harness), 2);
        assert_eq!((harness.replies.len(), harness.get_pool(0).len()), (0, 16));
    }
}

#[test]
fn nonces_that_a_job_derives_across_a_clock_jump_are_dropped() {
    let mut harness = start_with_workers(2);
    harness.queue_from_coordinator(0, CoordinatorToSigner::RequestCommitments { count: 64 });
    let [job] = take_jobs(&mut harness).try_into().unwrap();
    harness.now.unix_ms += 3000;
    harness.run_slice();
    finish_all_jobs(&mut harness);
    let offered_count = harness.offered_commitments.len();
    harness.signer.handle_job_result(harness.now, job.run());
    harness.run_until_idle();
    assert_eq!(harness.offered_commitments.len(), offered_count);
    assert_eq!(harness.get_pool(0).len(), 128);
}

#[test]
fn share_of_a_job_waits_for_its_audit_record() {
    let mut harness = start_with_workers(2);
    harness.unsynced_batches = Some(Vec::new());
    queue_files(&mut harness, 0, TrafficClass::Backfill, 0..50);
    finish_all_jobs(&mut harness);
    assert_eq!(harness.metrics.self_checks.get(), 50);
    assert_eq!(
        (harness.replies.len(), &harness.unsynced_batches),
        (0, &Some(vec![1]))
    );
    harness.signer.handle_audit_log_synced(harness.now, 1);
    harness.run_until_idle();
    assert_eq!(harness.metrics.shares.get(), 50);
}

#[test]
fn round_does_not_share_the_authorization_of_another_statement_in_its_message() {
    let mut harness = start_with_workers(0);
    let [first, mut second] = ["a", "b"].map(|name| harness.create_request(0, name));
    (second.request_id, second.authorization) = (first.request_id, first.authorization);
    harness.peers.complete_request(&mut second);
    queue_rounds(&mut harness, 0, TrafficClass::Release, &[first, second]);
    harness.run_until_idle();
    assert_declined(&harness.replies[0], Unauthorized);
    expect_share(&harness.replies[1]);
}
