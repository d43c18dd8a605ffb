//! Slow, silent, declining and disconnecting members.

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{
    Priority,
    wire::{CoordinatorToGateway, GatewayToCoordinator, SignerToCoordinator},
};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{AttemptKind, ExtraSets, Input, SchedulingConfig};

fn start_network(config: SchedulingConfig) -> Network {
    let mut network = Network::new(config);
    network.start();
    network
}

#[test]
fn signs_in_one_round_trip_and_rotates_members() {
    let mut network = start_network(create_single_set_config());
    for _ in 0..30 {
        let request = network.sign_request();
        assert_eq!(request.attempt_count, 1);
        assert!(request.latency.unwrap() < ms(82));
    }
    assert!(
        network
            .signers
            .iter()
            .all(|signer| signer.package_count >= 5)
    );
    assert_eq!(network.get_metrics().share_verifications.get(), 0);
}

#[test]
fn signs_with_exactly_ten_honest_members_from_1_ms_to_3_s_away() {
    for behavior in [
        Behavior::Silent,
        Behavior::WithholdShares,
        Behavior::InvalidShare,
        Behavior::InvalidEnvelope,
        Behavior::WrongPackageHash,
        Behavior::InvalidCommitments,
        Behavior::Decline,
        Behavior::PolicyDecline,
    ] {
        let mut network = Network::new(SchedulingConfig::default());
        let round_trips = [1, 1, 1, 1, 1, 1, 3, 10, 30, 80, 200, 500, 1000, 2000, 3000];
        for (signer, round_trip) in network.signers.iter_mut().zip(round_trips) {
            signer.round_trip = ms(round_trip);
        }
        network.set_behavior(0..5, behavior);
        network.start();
        let first_latency = network.sign_request().latency.unwrap();
        assert!(
            first_latency < ms(12_000),
            "{behavior:?}: {first_latency:?}"
        );
        let second_latency = network.sign_request().latency.unwrap();
        assert!(
            second_latency < ms(3100),
            "{behavior:?}: {second_latency:?}"
        );
    }
}

#[test]
fn five_silent_members_cost_at_most_six_attempts() {
    let mut network = Network::new(create_single_set_config());
    // The ranking reveals one silent member per attempt.
    network.set_round_trip(0..9, ms(1));
    for (index, round_trip) in (9..15).zip([10, 20, 40, 80, 160, 320]) {
        network.signers[index].round_trip = ms(round_trip);
    }
    network.set_behavior(9..14, Behavior::WithholdShares);
    network.start();
    assert_eq!(network.sign_request().attempt_count, 6);
    assert_eq!(network.sign_request().attempt_count, 1);
    let is_transcript = |message| matches!(message, &CoordinatorToGateway::Transcript(_));
    assert!(!network.gateway_messages.iter().any(is_transcript));
}

#[test]
fn replaces_a_near_member_without_waiting_for_the_distant_ones() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..5, ms(1));
    network.start();
    network.set_behavior(0..1, Behavior::Silent);
    let request = network.sign_request();
    assert_eq!(request.attempt_count, 2);
    assert!(request.latency.unwrap() < ms(100));
}

#[test]
fn late_share_completes_its_attempt() {
    let mut network = start_network(create_single_set_config());
    for signer in &mut network.signers[..10] {
        signer.busy_until = network.now + ms(70);
    }
    assert!(network.sign_request().latency.unwrap() < ms(112));
    assert!(network.get_metrics().member_timeouts.get() > 0);
}

#[test]
fn paused_members_regain_their_rank() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..5, ms(1));
    network.start();
    for signer in &mut network.signers[..5] {
        signer.busy_until = network.now + ms(3000);
    }
    assert_eq!(network.sign_request().attempt_count, 2);
    assert_eq!(network.sign_request().attempt_count, 1);
    network.run_for(ms(5000));
    network.sign_request();
    let (_, mask, kind) = network.list_attempts().pop().unwrap();
    assert_eq!(
        (mask.to_bits() & 0b11111, kind),
        (0b11111, AttemptKind::First)
    );
    let slow_signer_counts: Vec<_> = (network.gateway_messages.iter())
        .map(|message| match message {
            CoordinatorToGateway::SlowSigners(signers) => signers.len(),
            other => panic!("unexpected message {other:?}"),
        })
        .collect();
    assert_eq!(slow_signer_counts.first(), Some(&5));
    assert_eq!(slow_signer_counts.last(), Some(&0));
}

#[test]
fn withholding_member_is_only_probed_until_it_delivers_a_share() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..1, ms(1));
    network.set_behavior(0..1, Behavior::WithholdShares);
    network.start();
    network.sign_request();
    for _ in 0..100 {
        assert!(network.sign_request().latency.unwrap() < ms(82));
    }
    let probe_count = network.get_metrics().attempts[AttemptKind::Probe as usize].get();
    assert!((3..=6).contains(&probe_count), "{probe_count} probes");

    network.set_behavior(0..1, Behavior::Honest);
    network.run_for(ms(30_000));
    network.sign_request();
    network.run_for(ms(10));
    network.sign_request();
    let (_, mask, kind) = network.list_attempts().pop().unwrap();
    assert!(kind == AttemptKind::First && mask.contains(0_u8));
}

#[test]
fn retries_with_backoff_until_a_tenth_member_recovers() {
    for behavior in [
        Behavior::Decline,
        Behavior::WithholdShares,
        Behavior::Silent,
    ] {
        let mut network = start_network(create_single_set_config());
        network.set_behavior(0..6, behavior);
        network.submit_requests(0, 1);
        network.run_for(ms(30_000));
        let attempt_count = network.list_attempts().len();
        assert!(
            (6..45).contains(&attempt_count),
            "{behavior:?}: {attempt_count} attempts"
        );
        assert_eq!(network.signed_count, 0);
        network.set_behavior(0..1, Behavior::Honest);
        network.wait_until_signed();
    }
}

#[test]
fn isolated_coordinator_starts_no_attempts_until_a_signer_answers() {
    let mut network = start_network(create_single_set_config());
    network.set_behavior(0..15, Behavior::Silent);
    network.submit_requests(0, 1);
    network.run_for(ms(400));
    let attempt_count = network.list_attempts().len();
    network.submit_requests(0, 2);
    network.run_for(ms(30_000));
    assert_eq!(network.list_attempts().len(), attempt_count);
    network.set_behavior(0..15, Behavior::Honest);
    network.run_for(ms(1200));
    assert_eq!(network.signed_count, 3);
}

#[test]
fn retries_at_once_when_a_member_disconnects() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(10..15, ms(200));
    network.start();
    network.submit_requests(0, 1);
    network.run_for(ms(10));
    network.deliver_input(0, Input::Disconnected(network.get_signer_key(0)));
    network.wait_until_signed();
    assert!(network.requests[0].latency.unwrap() < ms(212));
}

#[test]
fn uses_the_new_commitments_of_restarted_signers() {
    let mut network = start_network(create_single_set_config());
    for signer_index in 0..15 {
        network.connect_signer(signer_index);
    }
    assert_eq!(network.sign_request().attempt_count, 1);
    for signer_index in 0..15 {
        let signer = &mut network.signers[signer_index];
        signer.nonces.clear();
        let message = SignerToCoordinator::Commitments {
            commitments: signer.create_commitments(4, &mut network.rng),
            replaces_pool: true,
        };
        network.deliver_input(
            0,
            Input::Signer(network.get_signer_key(signer_index), message),
        );
    }
    assert_eq!(network.sign_request().attempt_count, 1);
}

#[test]
fn pause_of_the_coordinator_demotes_no_member() {
    let mut network = start_network(create_single_set_config());
    network.submit_requests(0, 1);
    network.run_for(ms(60));
    network.now += ms(2000);
    network.coordinators[0].handle_timeout(network.now);
    network.wait_until_signed();
    assert_eq!(network.get_metrics().member_timeouts.get(), 0);
}

#[test]
fn extra_sets_hide_any_one_distant_straggler() {
    for (extra_sets, expected_count) in [(ExtraSets::Always, 3), (ExtraSets::Adaptive, 2)] {
        for straggler_index in 5..15 {
            let mut network = Network::new(SchedulingConfig {
                extra_sets,
                ..SchedulingConfig::default()
            });
            network.set_round_trip(0..5, ms(1));
            network.start();
            network.run_for(ms(20_000));
            network.signers[straggler_index].behavior = Behavior::Silent;
            let request = network.sign_request();
            assert!(request.latency.unwrap() < ms(83));
            assert_eq!(request.attempt_count, expected_count, "{extra_sets:?}");
        }
    }
}

#[test]
fn fast_network_gets_no_extra_set() {
    let mut network = Network::new(SchedulingConfig {
        extra_sets: ExtraSets::Adaptive,
        ..SchedulingConfig::default()
    });
    network.set_round_trip(0..15, ms(2));
    network.start();
    assert_eq!(network.sign_request().attempt_count, 1);
}

#[test]
fn late_pongs_do_not_lengthen_a_running_timeout() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(10..15, ms(160));
    network.start();
    network.set_behavior(0..1, Behavior::Silent);
    network.run_for(ms(60_000));
    let key = network.get_signer_key(0);
    let offer = SignerToCoordinator::Commitments {
        commitments: Vec::new(),
        replaces_pool: false,
    };
    network.deliver_input(0, Input::Signer(key, offer));
    network.submit_requests(0, 1);
    network.run_for(ms(1));
    assert!(network.list_attempts()[0].1.contains(0_u8));
    assert!(network.signers[0].ignored_ping_tokens.len() > 8);
    for token in network.signers[0].ignored_ping_tokens.clone() {
        network.deliver_input(0, Input::Signer(key, SignerToCoordinator::Pong { token }));
    }
    network.wait_until_signed();
    assert!(network.get_max_latency(0..1) < ms(255));
}

#[test]
fn members_that_pose_as_distant_delay_a_request_by_one_second_at_most() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..1, ms(30_000));
    network.start();
    network.run_for(ms(60_000));
    for signer_index in 1..5 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(signer_index)));
    }
    // An honest member is demoted, and then ranks after the distant one.
    network.set_behavior(5..6, Behavior::Decline);
    network.submit_requests(0, 1);
    network.run_for(ms(100));
    network.set_behavior(5..6, Behavior::Honest);
    network.submit_requests(0, 1);
    network.run_for(ms(0));
    assert!(network.list_attempts().pop().unwrap().1.contains(0_u8));
    network.run_for(ms(1100));
    assert!(network.requests[1].latency.is_some());
}

#[test]
fn stall_costs_only_the_first_coordinator_an_attempt() {
    let deployment = Deployment::generate(&DealerOptions::default()).unwrap();
    let mut network = Network::with_deployment(
        create_single_set_config(),
        &deployment,
        Cryptography::Modelled,
        1,
    );
    network.set_round_trip(0..10, ms(10));
    network.start();
    network.signers[0].busy_until = network.now + ms(1000);
    let mut sign_request = |coordinator_index| {
        let request_index = network.create_request(0, Priority::Normal);
        network.dispatch_request(coordinator_index, request_index);
        network.wait_until_signed();
        network.requests[request_index].attempt_count
    };
    assert_eq!([0, 1].map(&mut sign_request), [2, 1]);
}

#[test]
fn false_stall_hints_cost_a_signer_its_rank_for_one_round_trip() {
    let mut network = Network::new(create_single_set_config());
    network.set_round_trip(0..10, ms(10));
    network.start();
    let hint = GatewayToCoordinator::SignerStalled(network.get_signer_key(0));
    for expected_count in 0..3 {
        network.broadcast_from_gateway(hint.clone());
        network.sign_request();
        assert_eq!(network.signers[0].package_count, expected_count);
    }
}
