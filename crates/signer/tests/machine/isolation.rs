//! P9: no coordinator or group takes the signer's time, hook or rate limit from another.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    time::Duration,
};

use frostproof_protocol::{
    Statement,
    wire::{GatewayToSigner, MAX_POOL_SIZE, SignRequest},
};
use frostproof_signer::{Incoming, PolicyVerdict, fixture::create_statement};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::*;

/// A coordinator index and a group index.
type Owner = (usize, usize);

fn queue_statement(harness: &mut Harness, owner: Owner, statement: Statement) -> SignRequest {
    let commitment = harness.get_pool(owner.0).pop_front().unwrap();
    let request = harness
        .peers
        .create_request(owner.0, owner.1, commitment, statement);
    harness.queue_request(owner.0, &request);
    request
}

/// Queues one statement for each file number, and returns the round counters.
fn queue_files(harness: &mut Harness, owner: Owner, numbers: Range<usize>) -> Vec<u64> {
    let statements = numbers.map(|number| create_statement(&number.to_string()));
    statements
        .map(|statement| queue_statement(harness, owner, statement).round_id.counter)
        .collect()
}

fn find_share_index(harness: &Harness, round_counter: u64) -> Option<usize> {
    harness.replies.iter().position(|reply| {
        reply.round_counter == round_counter && matches!(reply.outcome, RoundOutcome::Share(_))
    })
}

#[test]
fn groups_of_one_coordinator_take_turns() {
    let mut harness = start_with_policy("");
    queue_files(&mut harness, (0, 0), 0..100);
    let counters = queue_files(&mut harness, (0, 1), 0..1);
    harness.run_until_idle();
    assert_eq!(find_share_index(&harness, counters[0]), Some(1));
}

fn queue_large_statement(harness: &mut Harness) -> SignRequest {
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: vec![1; 1 << 20].into(),
    };
    let request = queue_statement(harness, (0, 0), statement);
    harness.run_until_idle();
    request
}

pub fn finish_only_job(harness: &mut Harness) {
    let [job] = mem::take(harness.held_jobs.as_mut().unwrap())
        .try_into()
        .unwrap();
    harness.signer.handle_job_result(harness.now, job.run());
    harness.run_until_idle();
}

#[test]
fn small_statement_does_not_wait_for_the_hashing_of_large_ones() {
    let mut harness = start_signer();
    harness.held_jobs = Some(Vec::new());
    let requests = [(); 2].map(|()| queue_large_statement(&mut harness));
    let counters = queue_files(&mut harness, (0, 1), 0..1);
    harness.run_until_idle();
    assert_eq!(find_share_index(&harness, counters[0]), Some(0));
    for request in requests {
        finish_only_job(&mut harness);
        assert!(find_share_index(&harness, request.round_id.counter).is_some());
    }
}

#[test]
fn verification_ends_with_its_link_and_is_repeated_after_a_reload() {
    let mut harness = start_signer();
    harness.held_jobs = Some(Vec::new());
    queue_large_statement(&mut harness);
    harness.reconnect_coordinator(0);
    queue_large_statement(&mut harness);
    finish_only_job(&mut harness);
    (harness.signer).handle_reload(
        harness.now,
        harness.peers.create_keyring(0),
        Default::default(),
    );
    finish_only_job(&mut harness);
    assert_eq!(harness.replies, []);
    finish_only_job(&mut harness);
    expect_share(&harness.replies[0]);
}

#[test]
fn replaying_coordinator_leaves_another_its_part_of_the_rate_limit() {
    let mut harness = start_with_policy("rate_limit = { statements_per_minute = 600, burst = 10 }");
    for step in 1..=50 {
        queue_files(&mut harness, (0, step % 2), 100 * step..100 * step + 40);
        harness.run_until_idle();
        let counters = queue_files(&mut harness, (1, 0), step..step + 1);
        harness.run_until_idle();
        harness.advance_time(Duration::from_millis(250));
        assert!(
            find_share_index(&harness, counters[0]).is_some(),
            "step {step}"
        );
    }
    // The burst, and 12.5 s at 10 statements a second.
    assert!(harness.metrics.shares.get() <= 135);
}

/// Members whose retries arrive in different orders still agree, so the group signs at the limit.
#[test]
fn tokens_go_to_the_oldest_statements_in_any_order_of_retries() {
    // Three tokens of the burst are the other coordinator's reserve.
    let mut harness = start_with_policy("rate_limit = { statements_per_minute = 600, burst = 13 }");
    let mut pending_numbers = Vec::from_iter(0..100);
    let mut rng = StdRng::seed_from_u64(1);
    let mut numbers_by_counter = BTreeMap::new();
    for step in 0..16 {
        for &number in &pending_numbers {
            numbers_by_counter.insert(
                queue_files(&mut harness, (0, 0), number..number + 1)[0],
                number,
            );
        }
        harness.run_until_idle();
        for (counter, number) in &numbers_by_counter {
            if find_share_index(&harness, *counter).is_some() {
                pending_numbers.retain(|other| other != number);
            }
        }
        pending_numbers.sort_unstable();
        assert_eq!(pending_numbers, Vec::from_iter(10 + 5 * step..100));
        pending_numbers.shuffle(&mut rng);
        harness.advance_time(Duration::from_millis(500));
    }
}

#[test]
fn statement_that_returns_after_its_reservation_expired_precedes_newer_ones() {
    let mut harness = start_with_policy("rate_limit = { statements_per_minute = 600, burst = 1 }");
    queue_files(&mut harness, (0, 0), 0..20);
    harness.run_until_idle();
    for _ in 0..20 {
        harness.advance_time(Duration::from_secs(1));
    }
    queue_files(&mut harness, (1, 0), 20..100);
    let counters = queue_files(&mut harness, (1, 0), 19..20);
    harness.run_until_idle();
    assert_eq!(find_share_index(&harness, counters[0]), None);
    harness.advance_time(Duration::from_millis(101));
    assert!(find_share_index(&harness, counters[0]).is_some());
}

#[test]
fn statement_that_is_not_requested_again_uses_no_token() {
    let mut harness = start_with_policy("rate_limit.statements_per_minute = 1");
    queue_files(&mut harness, (0, 0), 0..5);
    harness.run_until_idle();
    harness.advance_time(Duration::from_secs(61));
    expect_share(&request_share(&mut harness, 0, "a"));
}

#[test]
fn hung_hook_queries_leave_slots_for_other_groups_and_coordinators() {
    let mut harness = start_with_policy("hook.program = 'unused'");
    for (owner, numbers, expected_query_count) in [
        ((0, 0), 0..50, 11),
        ((0, 1), 0..50, 13),
        ((1, 0), 49..50, 14),
    ] {
        queue_files(&mut harness, owner, numbers);
        harness.run_until_idle();
        assert_eq!(harness.hook_queries.len(), expected_query_count);
    }
    harness.advance_time(Duration::from_secs(5));
    for (query_id, _) in mem::take(&mut harness.hook_queries) {
        (harness.signer).handle_policy_verdict(harness.now, query_id, PolicyVerdict::Unavailable);
    }
    harness.run_until_idle();
    assert_eq!(
        (harness.replies.len(), harness.hook_queries.len()),
        (101, 0)
    );
}

#[test]
fn groups_whose_hook_hangs_leave_a_slot_through_any_number_of_coordinators() {
    let peers = Arc::new(Peers::new(&DealerOptions {
        group_count: 7,
        coordinator_count: 4,
        ..DealerOptions::default()
    }));
    let options = SignerOptions {
        policy: toml::from_str("hook.program = 'unused'").unwrap(),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(peers, options);
    // Many groups are known to hang only after their first timeout.
    for (hung_groups, has_failed) in [(0..2, false), (0..6, true)] {
        let fail_queries = |harness: &mut Harness| {
            harness.advance_time(Duration::from_secs(5));
            for (query_id, _) in mem::take(&mut harness.hook_queries) {
                (harness.signer).handle_policy_verdict(
                    harness.now,
                    query_id,
                    PolicyVerdict::Unavailable,
                );
            }
            harness.run_until_idle();
        };
        for group in hung_groups.clone().filter(|_| has_failed) {
            queue_files(&mut harness, (0, group), 0..1);
            harness.run_until_idle();
            fail_queries(&mut harness);
        }
        let file_count = 12 / hung_groups.len();
        for group in hung_groups {
            for index in 0..4 {
                queue_files(
                    &mut harness,
                    (index, group),
                    index * file_count..(index + 1) * file_count,
                );
            }
            harness.run_until_idle();
        }
        queue_files(&mut harness, (3, 6), file_count..file_count + 1);
        harness.run_until_idle();
        let (query_id, query) = harness.hook_queries.pop().unwrap();
        assert_eq!(&*query.group, "group-6");
        (harness.signer).handle_policy_verdict(harness.now, query_id, PolicyVerdict::Allow);
        fail_queries(&mut harness);
    }
}

#[test]
fn hooks_that_begin_to_hang_together_yield_a_process_to_another_group() {
    let peers = Arc::new(Peers::new(&DealerOptions {
        group_count: 7,
        coordinator_count: 4,
        ..DealerOptions::default()
    }));
    let options = SignerOptions {
        policy: toml::from_str("hook.program = 'unused'").unwrap(),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(peers, options);
    for group in 0..6 {
        for index in 0..4 {
            queue_files(&mut harness, (index, group), index * 2..(index + 1) * 2);
        }
        harness.run_until_idle();
    }
    queue_files(&mut harness, (3, 6), 0..1);
    harness.run_until_idle();
    harness.advance_time(Duration::from_millis(500));
    assert_eq!((harness.replies.len(), harness.hook_queries.len()), (0, 16));
    let groups = BTreeSet::from_iter(harness.hook_queries.iter().map(|(_, query)| &query.group));
    assert_eq!(groups.len(), 7);
    // The hooks were only slow, and the preempted rounds get their verdicts too.
    while let Some((query_id, _)) = harness.hook_queries.pop() {
        (harness.signer).handle_policy_verdict(harness.now, query_id, PolicyVerdict::Allow);
        harness.run_until_idle();
    }
    assert_eq!(harness.replies.len(), 49);
    for reply in &harness.replies {
        expect_share(reply);
    }
}

/// Returns the ids of the queries that run with `max_processes` = 4, one second after a round of each owner.
fn list_running_query_ids(owners: &[Owner]) -> Vec<u64> {
    let peers = Arc::new(Peers::new(&DealerOptions {
        group_count: 5,
        coordinator_count: 2,
        ..DealerOptions::default()
    }));
    let options = SignerOptions {
        policy: toml::from_str("hook = { program = 'unused', max_processes = 4 }").unwrap(),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(peers, options);
    for (number, owner) in owners.iter().enumerate() {
        queue_files(&mut harness, *owner, number..number + 1);
        harness.run_until_idle();
    }
    assert_eq!(harness.hook_queries.len(), 4);
    harness.advance_time(Duration::from_secs(1));
    harness.hook_queries.iter().map(|(id, _)| *id).collect()
}

#[test]
fn coordinator_preempts_no_hook_query_within_the_share_of_another() {
    let query_ids = list_running_query_ids(&[(0, 0), (0, 0), (1, 1), (1, 2), (1, 3)]);
    assert_eq!(query_ids, [1, 2, 3, 4]);
    let query_ids = list_running_query_ids(&[(0, 0), (0, 0), (0, 1), (1, 2), (1, 3)]);
    assert_eq!(query_ids, [1, 3, 4, 5]);
}

/// Returns the ids of the preempted queries. Coordinator 0 starts 13, coordinator 1 joins the
/// first `joined_count`, and coordinator 0 then sends a round of another group.
fn list_preempted_query_ids(joined_count: usize) -> Vec<u64> {
    let options = SignerOptions {
        policy: toml::from_str("hook.program = 'unused'").unwrap(),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(create_peers(14), options);
    // Only group 0 has several queries, so no other can be preempted.
    let groups = Vec::from_iter([0, 0].into_iter().chain(1..12));
    for (coordinator, count) in [(0, 13), (1, joined_count)] {
        for (number, group) in groups[..count].iter().enumerate() {
            queue_files(&mut harness, (coordinator, *group), number..number + 1);
            harness.run_until_idle();
        }
    }
    queue_files(&mut harness, (0, 13), 0..1);
    harness.run_until_idle();
    assert_eq!(harness.hook_queries.len(), 13);
    harness.advance_time(Duration::from_secs(1));
    let running_ids = Vec::from_iter(harness.hook_queries.iter().map(|(id, _)| *id));
    while let Some((query_id, _)) = harness.hook_queries.pop() {
        (harness.signer).handle_policy_verdict(harness.now, query_id, PolicyVerdict::Allow);
        harness.run_until_idle();
    }
    assert_eq!(harness.metrics.shares.get(), 14 + joined_count as u64);
    (1..=13).filter(|id| !running_ids.contains(id)).collect()
}

#[test]
fn shared_hook_query_is_preempted_unless_it_is_within_the_share_of_a_joined_coordinator() {
    for (joined_count, expected_ids) in [(13, &[2][..]), (7, &[2]), (6, &[]), (1, &[2])] {
        assert_eq!(list_preempted_query_ids(joined_count), expected_ids);
    }
}

#[test]
#[should_panic(expected = "known issue: hung hooks hold every process")]
fn known_issue_k6_hooks_that_hang_for_max_processes_groups_delay_another_group() {
    let query_ids = list_running_query_ids(&[(0, 0), (0, 1), (1, 2), (1, 3), (1, 4)]);
    assert!(
        query_ids.contains(&5),
        "known issue: hung hooks hold every process"
    );
}

#[test]
fn repeated_rounds_share_one_hook_query_while_no_process_is_free() {
    let mut harness = start_with_policy("hook.program = 'unused'");
    for coordinator in [0, 1, 0] {
        queue_files(&mut harness, (coordinator, 0), 0..20);
        harness.run_until_idle();
    }
    let mut query_count = 0;
    while let Some((query_id, _)) = harness.hook_queries.pop() {
        query_count += 1;
        (harness.signer).handle_policy_verdict(harness.now, query_id, PolicyVerdict::Deny);
        harness.run_until_idle();
    }
    assert_eq!((query_count, harness.replies.len()), (20, 60));
}

/// The signer cannot tell which query will be slow, and a preempted one may be a review that allows.
#[test]
#[should_panic(expected = "known issue: slow queries hold every process of their group")]
fn known_issue_k7_slow_hook_queries_delay_another_statement_of_their_group() {
    let mut harness = start_with_policy("hook = { program = 'unused', timeout_ms = 60000 }");
    queue_files(&mut harness, (0, 0), 0..12);
    harness.run_until_idle();
    harness.advance_time(Duration::from_secs(20));
    let mut queries = harness.hook_queries.iter();
    assert!(
        queries.any(|(_, query)| query.names == ["11"]),
        "known issue: slow queries hold every process of their group"
    );
}

#[test]
fn full_group_leaves_room_for_another_on_the_same_link() {
    let mut harness = start_signer();
    let mut request = harness.create_request(0, "a");
    request.commitments.clear();
    for _ in 0..5 * MAX_POOL_SIZE {
        harness.queue_request(0, &request);
    }
    let counters = queue_files(&mut harness, (0, 1), 0..1);
    harness.run_until_idle();
    assert!(find_share_index(&harness, counters[0]).is_some());
}

#[test]
fn replaying_coordinator_leaves_another_its_part_of_the_burst() {
    let mut harness = start_with_policy("rate_limit = { statements_per_minute = 600, burst = 40 }");
    let reserved_count = 20 / harness.peers.manifest.get_document().coordinators.len();
    // The second pass shows that the reserve refills during the replays.
    for first_number in [0, 10_000] {
        for step in 1..=50 {
            let number = first_number + 100 * step;
            queue_files(&mut harness, (0, 0), number..number + 3);
            harness.run_until_idle();
            harness.advance_time(Duration::from_millis(100));
        }
        let counters = queue_files(
            &mut harness,
            (1, 0),
            first_number..first_number + reserved_count,
        );
        harness.run_until_idle();
        for counter in counters {
            assert!(
                find_share_index(&harness, counter).is_some(),
                "{first_number}: {counter}"
            );
        }
    }
    // The burst, and 10 s at 10 statements a second.
    assert!((135..=140).contains(&harness.metrics.shares.get()));
}

#[test]
fn round_does_not_wait_for_a_backlog_of_small_cases_and_each_share_is_verified_once() {
    const CASE_COUNT: usize = 300;
    let mut harness = start_with_policy("");
    let commitment = harness.get_pool(0).pop_front().unwrap();
    let cases = Vec::from_iter((0..CASE_COUNT).map(|number| {
        let statement = create_statement(&number.to_string());
        let request = harness.peers.create_request(0, 0, commitment, statement);
        harness.peers.create_case(&request, 1).unwrap()
    }));
    let bundle = harness.peers.create_exclusion(cases[0].proof.clone());
    let messages = (cases.into_iter())
        .map(|case| GatewayToSigner::Case(Box::new(case)))
        .chain([GatewayToSigner::Evidence(bundle)]);
    let gateway_key = harness.peers.get_gateway(0);
    for message in messages {
        let message = Incoming::Gateway(message);
        (harness.signer).handle_message(harness.now, gateway_key, message);
    }
    let counters = queue_files(&mut harness, (0, 1), 0..1);
    assert!(harness.signer.has_backlog());
    while harness.signer.has_backlog() {
        harness.signer.handle_timeout(harness.now);
        let verification_count = harness.metrics.share_verifications.get();
        assert!(verification_count < 10, "{verification_count}");
    }

    harness.run_until_idle();
    assert!(find_share_index(&harness, counters[0]).is_some());
    // All members may end their backlogs together, so each keeps the pace of the leader's cases.
    let member_count = harness.peers.manifest.get_document().signers.len() as u64;
    assert!(harness.metrics.share_verifications.get() * member_count < 1000);
    (0..2000).for_each(|_| harness.advance_time(Duration::from_millis(1)));
    assert_eq!(harness.metrics.accusations.get(), CASE_COUNT as u64);
    assert_eq!(harness.bundles.len(), 1);
    assert_eq!(harness.metrics.share_verifications.get(), CASE_COUNT as u64);
}

/// Counts work and not time: the checks run on the signing thread, so each one delays the rounds.
#[test]
fn backlog_of_cases_yields_to_the_rounds_of_another_group() {
    const ROUND_COUNT: usize = 100;
    let mut harness = start_with_policy("");
    let commitment = harness.get_pool(0).pop_front().unwrap();
    let gateway_key = harness.peers.get_gateway(0);
    for number in 0..50 {
        let statement = create_statement(&number.to_string());
        let request = harness.peers.create_request(0, 0, commitment, statement);
        let case = Box::new(harness.peers.create_case(&request, 1).unwrap());
        let message = Incoming::Gateway(GatewayToSigner::Case(case));
        (harness.signer).handle_message(harness.now, gateway_key, message);
    }
    let counters = queue_files(&mut harness, (0, 1), 0..ROUND_COUNT);
    let is_signed = (0..ROUND_COUNT).any(|_| {
        harness.run_slice();
        find_share_index(&harness, counters[ROUND_COUNT - 1]).is_some()
    });
    assert!(is_signed);
    // The bound that holds for a single round.
    let verification_count = harness.metrics.share_verifications.get();
    assert!(
        verification_count < 10,
        "{verification_count} share verifications preceded the last share"
    );
}
