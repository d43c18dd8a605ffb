//! Leader changes and heartbeats.

use frostproof_protocol::{
    Signature, Statement,
    wire::{CoordinatorToGateway, GatewayToCoordinator},
};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::Input;

fn start_network() -> Network {
    let mut network = Network::new(create_single_set_config());
    network.start();
    network
}

fn announce_second_leader(network: &mut Network) {
    let message = GatewayToCoordinator::Leader { term: 2 };
    network.leader_index = 1;
    network.broadcast_from_gateway(message);
}

#[test]
fn new_leader_gets_recent_results_and_running_requests_without_new_attempts() {
    for is_link_closed in [false, true] {
        let mut network = start_network();
        network.submit_requests(0, 1);
        network.run_for(ms(50));
        network.submit_requests(0, 1);
        // The first gateway receives nothing from here on.
        network.leader_index = 1;
        if is_link_closed {
            network.deliver_input(0, Input::Disconnected(network.get_gateway_key(0)));
        }
        network.run_for(ms(50));
        assert_eq!(network.signed_count, 0);
        announce_second_leader(&mut network);
        assert_eq!(network.signed_count, 1);
        assert_eq!(
            network.retained_ids,
            [network.requests[1].dispatch.request_id]
        );
        network.wait_until_signed();
        assert_eq!(network.list_attempts().len(), 2);
    }
}

#[test]
fn requests_are_dropped_after_a_long_time_without_a_leader() {
    let mut network = start_network();
    network.set_behavior(0..6, Behavior::Decline);
    network.submit_requests(0, 1);
    network.deliver_input(0, Input::Disconnected(network.get_gateway_key(0)));
    network.run_for(ms(5000));
    let attempt_count = network.list_attempts().len();
    announce_second_leader(&mut network);
    network.run_for(ms(5000));
    assert_eq!(network.retained_ids, []);
    assert_eq!(network.list_attempts().len(), attempt_count);
}

/// The network verifies each signature against the request's current statement.
#[test]
fn reused_request_id_gets_a_signature_of_its_own_statement() {
    for delay in [ms(10), ms(200)] {
        let mut network = start_network();
        network.submit_requests(0, 1);
        network.run_for(delay);
        let request = &mut network.requests[0];
        request.dispatch.statement = Statement::Raw {
            payload: "other".into(),
        };
        request.dispatch.authorization.signature = Signature([1; 64]);
        (request.latency, network.signed_count) = (None, 0);
        network.dispatch_request(0, 0);
        network.wait_until_signed();

        (network.requests[0].latency, network.signed_count) = (None, 0);
        network.dispatch_request(0, 0);
        assert_eq!(
            (network.signed_count, network.list_attempts().len()),
            (1, 2)
        );
    }
}

#[test]
fn heartbeats_tell_every_gateway_whether_any_signer_answers() {
    let mut network =
        Network::with_groups(create_single_set_config(), 1, 15, Cryptography::Modelled);
    network.start();
    let assert_ready_count = |network: &mut Network, expected: u32| {
        network.statuses.clear();
        network.run_for(ms(20));
        assert_eq!(
            network.statuses.len(),
            network.manifest.get_document().gateways.len()
        );
        for status in network.statuses.values() {
            assert!(
                matches!(status, CoordinatorToGateway::Status { ready_signer_count, .. } if *ready_signer_count == expected),
                "{status:?}"
            );
        }
    };
    network.set_behavior(0..2, Behavior::Silent);
    for _ in 0..500 {
        assert_ready_count(&mut network, 15);
    }
    network.set_behavior(0..15, Behavior::Silent);
    network.run_for(ms(300));
    assert_ready_count(&mut network, 0);
    network.set_behavior(0..15, Behavior::Honest);
    network.run_for(ms(100));
    assert_ready_count(&mut network, 15);
}

#[test]
fn reconnects_to_a_gateway_of_a_lower_term_once_the_leader_is_lost() {
    let mut network = Network::new(create_single_set_config());
    network.start();
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 9 });
    network.leader_index = 1;
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 2 });
    assert_eq!(network.closed_links, []);
    network.deliver_input(0, Input::Disconnected(network.get_gateway_key(0)));
    assert_eq!(network.closed_links, [network.get_gateway_key(1)]);
}
