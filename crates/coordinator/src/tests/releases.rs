//! How a release is divided among near, distant and slow members.

use frostproof_protocol::wire::TrafficClass;

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::SchedulingConfig;

/// Members 0 to 4 are near.
fn start_model() -> Network {
    let config = SchedulingConfig {
        pool_size: 128,
        ..create_single_set_config()
    };
    let mut network = Network::with_groups(config, 1, 15, Cryptography::Modelled);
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
