//! No timer discards a share or a proof. Bytes and backpressure bound the memory.

use std::collections::BTreeSet;

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{
    MAX_PAYLOAD_BYTES, Priority, Statement,
    wire::{CoordinatorToGateway, GatewayToCoordinator},
};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{Event, Input};

pub fn count_proven_shares(network: &Network) -> usize {
    (network.events.iter())
        .filter(|(_, event)| matches!(event, Event::InvalidShareObserved { .. }))
        .count()
}

fn cancel_request(network: &mut Network, request_index: usize) {
    let request_id = network.requests[request_index].dispatch.request_id;
    network.broadcast_from_gateway(GatewayToCoordinator::Cancel { request_id });
}

fn create_largest_statement() -> Statement {
    Statement::Raw {
        payload: vec![0; MAX_PAYLOAD_BYTES].into(),
    }
}

fn submit_statement(network: &mut Network, group_index: usize, statement: &Statement) -> usize {
    let request_index = network.create_request(group_index, Priority::Normal);
    network.requests[request_index].dispatch.statement = statement.clone();
    network.dispatch_request(0, request_index);
    request_index
}

/// Every group is 2-of-3 with the same signers, of which only the first two are connected.
fn start_small_groups(group_count: usize, cryptography: Cryptography) -> Network {
    let options = DealerOptions {
        group_count,
        signer_count: 3,
        coordinator_count: 1,
        threshold: 2,
        member_count: 3,
        ..DealerOptions::default()
    };
    let deployment = Deployment::generate(&options).unwrap();
    let mut network =
        Network::with_deployment(create_single_set_config(), &deployment, cryptography, 1);
    network.set_round_trip(0..3, ms(2));
    network.start();
    network.deliver_input(0, Input::Disconnected(network.get_signer_key(2)));
    network
}

#[test]
fn proves_an_invalid_share_that_is_ten_minutes_late() {
    let mut network = start_small_groups(1, Cryptography::Real);
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.signers[0].busy_until = network.now + ms(600_000);
    network.submit_requests(0, 1);
    network.run_for(ms(1));
    cancel_request(&mut network, 0);
    network.run_for(ms(601_000));
    assert_eq!(count_proven_shares(&network), 1);
}

#[test]
fn proves_each_invalid_share_however_long_its_check_waits_for_the_budget() {
    const GROUP_COUNT: usize = 2400;
    let mut network = start_small_groups(GROUP_COUNT, Cryptography::Real);
    network.set_behavior(0..2, Behavior::InvalidShare);
    for index in 0..GROUP_COUNT {
        network.submit_requests(index, 1);
        network.run_for(ms(1));
        cancel_request(&mut network, index);
    }
    network.run_for(ms(30_000));
    assert_eq!(network.list_attempts().len(), GROUP_COUNT);
    assert_eq!(count_proven_shares(&network), 2 * GROUP_COUNT);
}

#[test]
fn reports_each_proof_although_the_leader_acknowledges_none_of_320_mib() {
    const GROUP_COUNT: usize = 40;
    let mut network = start_small_groups(GROUP_COUNT, Cryptography::Real);
    network.set_behavior(0..1, Behavior::InvalidShare);
    let statement = create_largest_statement();
    for group_index in 0..GROUP_COUNT {
        let request_index = submit_statement(&mut network, group_index, &statement);
        network.run_for(ms(1));
        cancel_request(&mut network, request_index);
        network.run_for(ms(500));
        network.gateway_messages.clear();
    }
    assert_eq!(count_proven_shares(&network), GROUP_COUNT);
    let mut descriptor_hashes = BTreeSet::new();
    for _ in 0..2 * GROUP_COUNT {
        network.run_for(ms(1000));
        for message in network.gateway_messages.drain(..) {
            if let CoordinatorToGateway::Transcript(transcript) = message {
                descriptor_hashes.insert(transcript.package.descriptor_hash);
            }
        }
    }
    assert_eq!(descriptor_hashes.len(), GROUP_COUNT);
}

#[test]
fn small_proof_does_not_wait_for_unacknowledged_large_ones() {
    let mut network = start_small_groups(9, Cryptography::Real);
    network.set_behavior(0..1, Behavior::InvalidShare);
    let statement = create_largest_statement();
    for group_index in 1..9 {
        let request_index = submit_statement(&mut network, group_index, &statement);
        network.run_for(ms(1));
        cancel_request(&mut network, request_index);
        network.run_for(ms(500));
    }
    network.gateway_messages.clear();
    network.submit_requests(0, 1);
    network.run_for(ms(20));
    let descriptor_hash = network.get_group(0).descriptor_hash;
    assert!(network.gateway_messages.iter().any(|message| {
        matches!(message, CoordinatorToGateway::Transcript(transcript) if transcript.package.descriptor_hash == descriptor_hash)
    }));
}

#[test]
fn closes_the_link_of_the_signer_that_leaves_256_mib_of_packages_unanswered() {
    let mut network = start_small_groups(1, Cryptography::Modelled);
    network.sign_request();
    network.set_behavior(0..1, Behavior::WithholdShares);
    let statement = create_largest_statement();
    for _ in 0..32 {
        assert_eq!(network.closed_links, []);
        let request_index = submit_statement(&mut network, 0, &statement);
        network.run_for(ms(100));
        cancel_request(&mut network, request_index);
        network.run_for(ms(60_000));
    }
    assert_eq!(network.closed_links, [network.get_signer_key(0)]);
}

/// Each attempt of the first group fails, and is repeated faster than the budget checks it.
#[test]
fn backlog_of_checks_is_bounded_and_stops_only_its_own_group() {
    let config = create_single_set_config();
    let mut network = Network::with_groups(config, 2, 1000, Cryptography::Modelled);
    network.start();
    let [forgers, other_members] = [0, 1].map(|group_index| {
        let members = network.get_group(group_index).descriptor.members.iter();
        let peers = members.map(|member| network.manifest.get_peer(&member.operator_key));
        Vec::from_iter(peers.map(|peer| peer.unwrap().index))
    });
    for &index in forgers
        .iter()
        .filter(|index| !other_members.contains(index))
    {
        network.signers[index].behavior = Behavior::InvalidEnvelope;
    }
    network.submit_requests(0, 12_000);
    for _ in 0..30 {
        network.run_for(ms(1000));
        let attempt_count = network.get_metrics().retained_attempts.get();
        assert!(attempt_count < 18_000, "{attempt_count} attempts");
    }
    assert!(network.get_metrics().retained_attempts.get() > 16_000);

    for &index in &other_members[..5] {
        network.signers[index].behavior = Behavior::WithholdShares;
    }
    let request_indices = network.submit_requests(1, 1);
    network.run_for(ms(1000));
    assert!(network.get_max_latency(request_indices) < ms(1000));
}
