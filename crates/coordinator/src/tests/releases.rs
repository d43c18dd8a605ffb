//! How a release is divided among near, distant and slow members.

use std::time::Duration;

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{MemberMask, wire::TrafficClass};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{AttemptKind, SchedulingConfig, requests::MAX_BATCH_SIZE};

fn create_config() -> SchedulingConfig {
    SchedulingConfig {
        pool_size: 128,
        ..create_single_set_config()
    }
}

fn start_model() -> Network {
    start_model_with_coordinators(1)
}

/// Members 0 to 4 are near.
fn start_model_with_coordinators(coordinator_count: usize) -> Network {
    let options = DealerOptions {
        group_count: 1,
        signer_count: 15,
        coordinator_count,
        ..DealerOptions::default()
    };
    let deployment = Deployment::generate(&options).unwrap();
    let mut network =
        Network::with_deployment(create_config(), &deployment, Cryptography::Modelled, 1);
    network.has_worker_threads = true;
    network.set_round_trip(0..5, ms(1));
    network.start();
    network
}

#[test]
fn release_beyond_the_near_pools_starts_before_any_distant_share_arrives() {
    let mut network = start_model();
    let submitted_at = network.now;
    network.submit_batch(0, TrafficClass::Release, 200);
    network.wait_until_signed();
    let attempts = network.list_attempts();
    assert_eq!(attempts.len(), 200);
    let start_delay = attempts[199].0 - submitted_at;
    assert!(start_delay < ms(80), "{start_delay:?}");
}

#[test]
fn release_waits_less_than_a_round_trip_for_a_near_member_that_withholds_commitments() {
    let mut network = start_model();
    network.set_behavior(0..1, Behavior::WithholdCommitments);
    let submitted_at = network.now;
    network.submit_batch(0, TrafficClass::Release, 160);
    network.wait_until_signed();
    let start_delay = network.list_attempts()[159].0 - submitted_at;
    assert!(start_delay < ms(80), "{start_delay:?}");
}

/// One coordinator's part of a release arrives in four batches, at members of three speeds.
#[test]
fn member_that_fails_at_any_time_costs_a_release_no_backoff() {
    for seed in 0..400 {
        let mut network = start_model_with_coordinators(if seed < 300 { 1 } else { 6 });
        network.rng = StdRng::seed_from_u64(seed);
        for signer in &mut network.signers {
            let factor = [1, 1, 1, 2, 2, 3][network.rng.random_range(0..6)];
            signer.round_time = Duration::from_micros(600) * factor;
        }
        let (signer_index, failure_step) = (
            network.rng.random_range(0..15),
            network.rng.random_range(0..16),
        );
        for step in 0..16 {
            if step == failure_step {
                match seed % 2 {
                    0 => network.pause_signer(signer_index),
                    _ => network.signers[signer_index].behavior = Behavior::WithholdShares,
                }
            }
            if step < 4 {
                network.submit_batch(0, TrafficClass::Release, 32);
            }
            network.run_for(ms(10));
        }
        network.wait_until_signed();
        let latency = network.get_max_latency(0..128);
        assert!(latency < ms(500), "seed {seed}: {latency:?}");
    }
}

/// Returns the start times, from the submission, and the masks of a release's retries. Member 0 is
/// slow, and pauses after 60 ms.
fn list_retries_after_pause() -> Vec<(Duration, MemberMask)> {
    let mut network = start_model();
    let submitted_at = network.now;
    network.signers[0].round_time *= 4;
    network.submit_batch(0, TrafficClass::Release, 96);
    network.run_for(ms(60));
    network.pause_signer(0);
    network.wait_until_signed();
    let retries = (network.list_attempts().into_iter()).filter(|item| item.2 == AttemptKind::Retry);
    Vec::from_iter(retries.map(|(time, mask, _)| (time - submitted_at, mask)))
}

#[test]
fn near_member_that_pauses_is_replaced_after_one_unanswered_ping() {
    let retries = list_retries_after_pause();
    assert!(retries.last().unwrap().0 < ms(120), "{retries:?}");
}

#[test]
fn retries_of_a_release_share_their_members() {
    let mut retries = list_retries_after_pause();
    assert!(retries.len() > MAX_BATCH_SIZE);
    retries.dedup();
    assert_eq!(retries.len(), 2, "{retries:?}");
}

#[test]
fn slow_member_signs_less_of_a_release_through_several_coordinators() {
    let options = DealerOptions {
        coordinator_count: 4,
        ..DealerOptions::default()
    };
    let deployment = Deployment::generate(&options).unwrap();
    let mut network =
        Network::with_deployment(create_config(), &deployment, Cryptography::Modelled, 1);
    network.has_worker_threads = true;
    network.set_round_trip(0..5, ms(1));
    for (signer_index, signer) in network.signers.iter_mut().enumerate() {
        signer.round_time = Duration::from_micros(if signer_index % 4 == 0 { 300 } else { 100 });
    }
    network.start();
    let started_at = network.now;
    for batch_index in 0..200 {
        while batch_index * MAX_BATCH_SIZE >= network.signed_count + 1024 {
            network.run_for(ms(1));
        }
        network.submit_batch_to(batch_index % 4, 0, TrafficClass::Release, MAX_BATCH_SIZE);
    }
    network.wait_until_signed();
    // The members together need 0.52 s, and the distant ones a round trip more.
    let duration = network.now - started_at;
    assert!(duration < ms(800), "{duration:?}");
}

#[test]
fn members_that_serve_other_coordinators_first_are_not_replaced() {
    for signer_index in [0, 5] {
        let mut network = start_model_with_coordinators(6);
        network.signers[signer_index].busy_until = network.now + ms(140);
        network.submit_batch(0, TrafficClass::Release, 96);
        network.wait_until_signed();
        assert!(network.signers[signer_index].package_count > 0);
        assert_eq!(network.list_attempts().len(), 96, "signer {signer_index}");
    }
}

#[test]
fn long_release_keeps_distant_members_as_busy_as_near_ones() {
    let mut network = start_model();
    for index in (0..6400).step_by(64) {
        while index >= network.signed_count + 1024 {
            network.run_for(ms(1));
        }
        network.submit_batch(0, TrafficClass::Release, 64);
    }
    network.wait_until_signed();
    let counts = Vec::from_iter(network.signers.iter().map(|signer| signer.package_count));
    // An equal part is 4,267, and a near member has a round trip more for it.
    assert!(counts.iter().all(|count| *count < 4700), "{counts:?}");
}
