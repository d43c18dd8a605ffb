//! Single requests beside releases and backfill, and the batches of those.

use frostproof_protocol::wire::TrafficClass;

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{AttemptKind, SchedulingConfig, requests::MAX_BATCH_SIZE};

/// All groups have the same members, whose pools have the size of a real signer's.
fn start_model(group_count: usize) -> Network {
    let config = SchedulingConfig {
        pool_size: 128,
        ..create_single_set_config()
    };
    let mut network = Network::with_groups(config, group_count, 15, Cryptography::Modelled);
    network.set_round_trip(0..5, ms(1));
    network.start();
    network
}

#[test]
fn batches_of_a_release_share_their_members_and_spread_over_the_group() {
    let mut network = start_model(1);
    network.submit_batch(0, TrafficClass::Release, 4 * MAX_BATCH_SIZE);
    network.wait_until_signed();
    let mut masks = Vec::from_iter(network.list_attempts().iter().map(|attempt| attempt.1));
    masks.dedup();
    assert!(masks.len() <= 5, "{} selections", masks.len());
    assert!(
        network
            .signers
            .iter()
            .all(|signer| signer.package_count > 0)
    );
}

#[test]
fn silent_member_costs_a_release_little_more_than_a_round_trip() {
    for behavior in [Behavior::Silent, Behavior::WithholdShares] {
        for signer_index in [0, 14] {
            let mut network = start_model(1);
            network.set_behavior(signer_index..signer_index + 1, behavior);
            let release = network.submit_batch(0, TrafficClass::Release, 125);
            network.wait_until_signed();
            let latency = network.get_max_latency(release);
            assert!(
                latency < ms(230),
                "{behavior:?}, {signer_index}: {latency:?}"
            );
        }
    }
}

#[test]
fn backfill_of_many_groups_leaves_commitments_to_single_requests_and_releases() {
    let mut network = start_model(41);
    for group_index in 1..=40 {
        network.submit_batch(group_index, TrafficClass::Backfill, 100);
    }
    network.run_for(ms(300));
    let single_index = network.submit_requests(0, 1).start;
    let submitted_at = network.now;
    let release = network.submit_batch(0, TrafficClass::Release, 200);
    network.wait_until_signed();
    let request_id = network.requests[single_index].dispatch.request_id;
    assert!(network.events.iter().any(|(time, event)| {
        matches!(event, crate::Event::AttemptStarted { request_id: id, .. } if *id == request_id)
            && *time == submitted_at
    }));
    let latency = network.get_max_latency(release);
    assert!(latency < ms(300), "{latency:?}");
    assert_eq!(
        network.get_metrics().attempts[AttemptKind::Retry as usize].get(),
        0
    );
}

#[test]
fn member_that_pauses_during_a_release_gets_no_time_for_its_queue() {
    let mut network = start_model(1);
    network.set_round_trip(0..15, ms(1));
    let release = network.submit_batch(0, TrafficClass::Release, 500);
    network.run_for(ms(10));
    network.signers[0].behavior = Behavior::Silent;
    network.wait_until_signed();
    let latency = network.get_max_latency(release);
    assert!(latency < ms(250), "{latency:?}");
}

#[test]
fn member_that_pauses_during_a_backfill_gets_no_time_for_its_queue() {
    let mut network = start_model(1);
    network.set_round_trip(0..15, ms(80));
    let backfill = network.submit_batch(0, TrafficClass::Backfill, 1000);
    network.run_for(ms(150));
    network.signers[0].behavior = Behavior::Silent;
    network.wait_until_signed();
    let latency = network.get_max_latency(backfill);
    assert!(latency < ms(600), "{latency:?}");
}

#[test]
fn timeouts_follow_a_longer_path_without_single_requests() {
    for class in [TrafficClass::Release, TrafficClass::Backfill] {
        for signer_indices in [0..7, 0..15] {
            let mut network = start_model(1);
            network.set_round_trip(signer_indices, ms(300));
            network.run_for(ms(120_000));
            network.submit_batch(0, class, 100);
            network.wait_until_signed();
            assert_eq!(network.list_attempts().len(), 100, "{class:?}");
        }
    }
}

/// Returns whether a single request is signed within a second, while the members' hooks hold each
/// round of another group's single requests and release.
fn is_signed_beside_held_rounds(single_count: usize, release_size: usize) -> bool {
    let mut network = start_model(2);
    let set_reply_delay = |network: &mut Network, delay| {
        (network.signers.iter_mut()).for_each(|signer| signer.reply_delay = delay)
    };
    set_reply_delay(&mut network, ms(5000));
    network.submit_requests(1, single_count);
    network.submit_batch(1, TrafficClass::Release, release_size);
    network.run_for(ms(3000));
    set_reply_delay(&mut network, ms(0));
    let index = network.submit_requests(0, 1).start;
    network.run_for(ms(1000));
    network.requests[index].latency.is_some()
}

#[test]
fn release_that_waits_for_slow_hooks_delays_no_other_group() {
    for release_size in [17, 100, 300, 1000, 5000] {
        assert!(
            is_signed_beside_held_rounds(0, release_size),
            "{release_size}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: held rounds keep all commitments")]
fn known_issue_k43_release_and_single_requests_that_wait_for_slow_hooks_delay_another_group() {
    assert!(is_signed_beside_held_rounds(16, 1));
    assert!(
        is_signed_beside_held_rounds(32, 1000),
        "known issue: held rounds keep all commitments"
    );
}
