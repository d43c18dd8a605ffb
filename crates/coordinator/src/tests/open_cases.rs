//! A member whose case stays open, in a group that has no set without it.

use frostproof_protocol::{Hash, RequestId, wire::GatewayToCoordinator};

use super::{
    blame::acknowledge_transcripts,
    network::{Network, ms},
    scripted_signer::Behavior,
    unreported_shares::start_network,
};

const COORDINATOR_COUNT: usize = 6;

fn start_network_with_open_case(coordinator_count: usize) -> Network {
    let (mut network, _) = start_network(coordinator_count);
    network.set_behavior(10..15, Behavior::Decline);
    announce_case(&mut network);
    network
}

fn announce_case(network: &mut Network) {
    network.broadcast_from_gateway(GatewayToCoordinator::CaseOpened {
        case_id: Hash([1; 32]),
        descriptor_hash: network.get_group(0).descriptor_hash,
        accused: 0,
        request_id: RequestId([9; 16]),
    });
}

/// As the leader does for a stalled group, for longer than a suspension.
fn repeat_dispatches(network: &mut Network, request_index: usize) {
    for _ in 0..10 {
        for coordinator_index in 0..network.coordinators.len() {
            network.dispatch_request(coordinator_index, request_index);
        }
        network.run_for(ms(1000));
        acknowledge_transcripts(network);
    }
}

#[test]
fn accused_joins_two_attempts_of_a_request_at_all_coordinators_and_in_all_terms() {
    for coordinator_count in [1, COORDINATOR_COUNT] {
        // A member that withholds its shares may send them all later.
        for (behavior, expected_counts) in [
            (Behavior::InvalidShare, 2..=2),
            (Behavior::WithholdShares, 1..=2),
        ] {
            let mut network = start_network_with_open_case(coordinator_count);
            network.set_behavior(0..1, behavior);
            for term in 10..12 {
                repeat_dispatches(&mut network, 0);
                let count = network.signers[0].package_count;
                assert!(expected_counts.contains(&count), "{behavior:?}: {count}");
                network.broadcast_from_gateway(GatewayToCoordinator::Leader { term });
                announce_case(&mut network);
            }
        }
    }
}

#[test]
fn accused_that_has_spoiled_one_request_still_signs_another() {
    let mut network = start_network_with_open_case(COORDINATOR_COUNT);
    repeat_dispatches(&mut network, 0);
    network.set_behavior(0..1, Behavior::Honest);
    let request_index = network.create_request(0, Default::default());
    repeat_dispatches(&mut network, request_index);
    assert!(network.requests[request_index].latency.is_some());
}

#[test]
fn decline_or_valid_share_of_the_accused_uses_up_no_attempt() {
    for declining_index in [0, 1] {
        let mut network = start_network_with_open_case(1);
        network.set_behavior(0..1, Behavior::Honest);
        network.set_behavior(declining_index..declining_index + 1, Behavior::Decline);
        repeat_dispatches(&mut network, 0);
        assert!(network.signers[0].package_count > 2);
        network.set_behavior(0..2, Behavior::Honest);
        repeat_dispatches(&mut network, 0);
        assert!(network.requests[0].latency.is_some());
    }
}

#[test]
fn limit_ends_with_the_case_even_if_the_coordinator_misses_its_end() {
    for message in [
        GatewayToCoordinator::CaseClosed {
            case_id: Hash([1; 32]),
        },
        GatewayToCoordinator::Leader { term: 10 },
    ] {
        let mut network = start_network_with_open_case(1);
        repeat_dispatches(&mut network, 0);
        network.set_behavior(0..1, Behavior::Honest);
        network.broadcast_from_gateway(message);
        repeat_dispatches(&mut network, 0);
        assert!(network.requests[0].latency.is_some());
    }
}
