//! Several packages in one message, and the standing pool.

use std::collections::BTreeSet;

use frostproof_protocol::wire::{CoordinatorToSigner, RoundBatch, SignRequest, TrafficClass};
use frostproof_signer::fixture::create_statement;

use super::*;

fn merge_requests(requests: &[SignRequest]) -> Option<(CoordinatorToSigner, usize)> {
    let rounds = RoundBatch::new(TrafficClass::Single, requests.to_vec());
    let batch = rounds.split_by_request().remove(0);
    let CoordinatorToSigner::SignBatch(packages) = batch.clone() else {
        return None;
    };
    let packages = packages.into_requests();
    let message_count = packages.len();
    assert_eq!(packages, requests[..message_count]);
    Some((batch, message_count))
}

#[test]
fn merges_at_most_three_packages_of_one_statement() {
    let mut harness = start_signer();
    let requests = ["a", "a", "a", "a", "b"].map(|name| harness.create_request(0, name));
    let counts = [0, 2, 3].map(|index| merge_requests(&requests[index..]).map(|(_, count)| count));
    assert_eq!(counts, [Some(3), Some(2), None]);
}

#[test]
fn batch_has_one_authorization_check_verdict_token_and_sync() {
    let mut harness =
        start_with_policy("hook.program = 'unused'\nrate_limit.statements_per_minute = 1");
    harness.unsynced_batches = Some(Vec::new());
    let requests = ["a"; 3].map(|name| harness.create_request(0, name));
    harness.queue_from_coordinator(0, merge_requests(&requests).unwrap().0);
    harness.run_until_idle();
    let [(query_id, _)] = harness.hook_queries[..] else {
        panic!("expected one query");
    };
    (harness.signer).handle_policy_verdict(
        harness.now,
        query_id,
        frostproof_signer::PolicyVerdict::Allow,
    );
    harness.run_until_idle();
    assert_eq!(harness.unsynced_batches, Some(vec![1]));
    harness.signer.handle_audit_log_synced(harness.now, 1);
    harness.run_until_idle();
    assert_eq!(harness.metrics.authorization_checks.get(), 1);
    let package_hashes = harness
        .replies
        .iter()
        .map(|reply| expect_share(reply).body.package_hash);
    assert!(package_hashes.eq(requests.map(|request| {
        harness
            .peers
            .build_header(&request)
            .unwrap()
            .body
            .package_hash
    })));
}

#[test]
fn batch_declines_a_repeated_commitment_and_a_forged_header_by_themselves() {
    let mut harness = start_signer();
    let mut requests = ["a"; 3].map(|name| harness.create_request(0, name));
    requests[0].header_signature.0[0] ^= 1;
    requests[2].commitments = requests[1].commitments.clone();
    harness.peers.complete_request(&mut requests[2]);
    harness.queue_from_coordinator(0, merge_requests(&requests).unwrap().0);
    harness.run_until_idle();
    assert_declined(&harness.replies[0], DeclineReason::InvalidHeader);
    assert_declined(&harness.replies[1], DeclineReason::UnknownCommitment);
    expect_share(&harness.replies[2]);
}

#[test]
fn burst_uses_the_standing_pool_and_its_replacements_follow_the_replies() {
    let mut harness = start_with_policy("");
    for index in 0..128 {
        let request = harness.create_request(0, &index.to_string());
        harness.queue_request(0, &request);
    }
    harness.run_until_idle();
    assert_eq!(harness.metrics.shares.get(), 128);
    // The reserve of 8, and the last reply.
    assert_eq!(
        harness
            .replies
            .iter()
            .filter_map(|reply| reply.replacement)
            .count(),
        9
    );
    assert_eq!(BTreeSet::from_iter(harness.get_pool(0)).len(), 128);
}

/// Returns the sizes that the first coordinator's pool has during the next minute.
fn list_pool_sizes(harness: &mut Harness) -> Vec<usize> {
    let mut pool_sizes = vec![harness.get_pool(0).len()];
    for _ in 0..120 {
        harness.advance_time(std::time::Duration::from_millis(500));
        pool_sizes.push(harness.get_pool(0).len());
    }
    pool_sizes.dedup();
    pool_sizes
}

#[test]
fn new_link_gets_a_small_offer_at_once_and_the_standing_pool_in_steps() {
    let mut harness = start_with_policy("");
    harness.reconnect_coordinator(0);
    harness.advance_time(std::time::Duration::from_millis(999));
    // It also gets the steps of the other link, whose pool is full.
    assert_eq!(list_pool_sizes(&mut harness), [16, 32, 64, 96, 128]);
    (0..2).for_each(|index| harness.reconnect_coordinator(index));
    assert_eq!(list_pool_sizes(&mut harness)[..6], [16, 32, 48, 64, 80, 96]);
}

#[test]
fn pool_takes_over_the_nonces_of_a_coordinator_that_is_away() {
    let mut harness = start_with_policy("");
    assert_eq!(list_pool_sizes(&mut harness), [128]);
    let peer = harness.peers.get_coordinator(1);
    harness.signer.handle_disconnect(harness.now, peer);
    let expected_sizes = Vec::from_iter((128..=256).step_by(16));
    assert_eq!(list_pool_sizes(&mut harness), expected_sizes);
}

#[test]
fn burst_defers_no_replacement_of_another_group() {
    let mut harness = start_with_policy("");
    let mut round_counters = Vec::new();
    for index in 0..128 {
        let commitment = harness.get_pool(0).pop_front().unwrap();
        let (group_index, statement) = (index / 116, create_statement(&index.to_string()));
        let request = (harness.peers).create_request(0, group_index, commitment, statement);
        round_counters.push(request.round_id.counter);
        harness.queue_request(0, &request);
    }
    harness.run_until_idle();
    let has_replacements = (harness.replies.iter())
        .filter(|reply| round_counters[116..].contains(&reply.round_counter))
        .inspect(|reply| assert!(matches!(reply.outcome, RoundOutcome::Share(_))))
        .map(|reply| reply.replacement.is_some());
    assert_eq!(Vec::from_iter(has_replacements), [true; 12]);
}
