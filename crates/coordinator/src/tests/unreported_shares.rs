//! Invalid shares whose coordinator has lost its link to the leader.

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{
    MemberMask, Priority,
    wire::{AttemptCounts, CoordinatorToGateway, GatewayToCoordinator},
};

use super::{
    blame::acknowledge_transcripts,
    network::{Cryptography, Network, create_single_set_config, ms},
    retention::count_proven_shares,
    scripted_signer::Behavior,
};
use crate::{Coordinator, Input};

/// Creates request 0. Member 0 cheats, and members 0 to 9 are each coordinator's first choice.
pub fn start_network(coordinator_count: usize) -> (Network, Deployment) {
    let options = DealerOptions {
        group_count: 1,
        signer_count: 15,
        coordinator_count,
        ..DealerOptions::default()
    };
    let deployment = Deployment::generate(&options).unwrap();
    let config = create_single_set_config();
    let mut network = Network::with_deployment(config, &deployment, Cryptography::Real, 1);
    network.set_round_trip(0..10, ms(10));
    network.start();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.create_request(0, Priority::Normal);
    (network, deployment)
}

fn dispatch_and_disconnect_leader(network: &mut Network, coordinator_index: usize) {
    network.dispatch_request(coordinator_index, 0);
    network.run_for(ms(1));
    let leader_key = network.get_gateway_key(network.leader_index);
    network.deliver_input(coordinator_index, Input::Disconnected(leader_key));
    network.run_for(ms(5000));
}

fn has_transcript(network: &Network) -> bool {
    (network.gateway_messages.iter())
        .any(|message| matches!(message, CoordinatorToGateway::Transcript(_)))
}

#[test]
fn request_is_signed_although_a_crash_loses_its_unreported_invalid_share() {
    let [is_reported_without_crash, is_reported_after_crash] = [false, true].map(|has_crashed| {
        let (mut network, deployment) = start_network(1);
        dispatch_and_disconnect_leader(&mut network, 0);
        assert_eq!(count_proven_shares(&network), 1);
        assert!(!has_transcript(&network));
        if has_crashed {
            network.coordinators[0] = Coordinator::new(
                create_single_set_config(),
                deployment.coordinator_keys[0].clone(),
                network.manifest.clone(),
                &mut network.rng,
            );
        }
        network.set_behavior(0..1, Behavior::Honest);
        network.start();
        network.dispatch_request(0, 0);
        network.wait_until_signed();
        network.run_for(ms(30_000));
        has_transcript(&network)
    });
    assert!(is_reported_without_crash);
    assert!(!is_reported_after_crash);
}

/// The leader still hears the fifth coordinator, so each lost link requires another dispatch and permit (P2).
#[test]
#[should_panic(expected = "known issue: a cheater spoils more than three attempts")]
fn known_issue_k69_cheater_spoils_an_attempt_at_each_coordinator_that_cannot_report() {
    let (mut network, _) = start_network(5);
    for coordinator_index in 0..4 {
        assert_eq!(network.signed_count, 0);
        dispatch_and_disconnect_leader(&mut network, coordinator_index);
    }
    assert!(!has_transcript(&network));
    let spoiled_count = count_proven_shares(&network);
    assert!(
        spoiled_count <= 3,
        "known issue: a cheater spoils more than three attempts: spoiled_count is {spoiled_count}"
    );
}

/// Every set has the cheater, which another group has excluded. The leader dispatches the blocked
/// request to each coordinator while the transcripts wait behind those of other groups, and
/// permits the cheater until three coordinators have reported it.
#[test]
fn needed_cheater_joins_no_attempt_without_a_permit() {
    let options = DealerOptions {
        group_count: 2,
        signer_count: 15,
        coordinator_count: 4,
        ..DealerOptions::default()
    };
    let deployment = Deployment::generate(&options).unwrap();
    let config = create_single_set_config();
    let mut network = Network::with_deployment(config, &deployment, Cryptography::Real, 1);
    network.start();
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.broadcast_from_gateway(GatewayToCoordinator::Excluded {
        descriptor_hash: network.get_group(1).descriptor_hash,
        member: 0,
    });
    network.broadcast_from_gateway(GatewayToCoordinator::CountsAttempts);
    network.create_request(0, Priority::Normal);
    let request_id = network.requests[0].dispatch.request_id;
    for coordinator_index in 0..4 {
        network.broadcast_from_gateway(GatewayToCoordinator::RecallPermits { request_id });
        let reports = network
            .gateway_messages
            .iter()
            .rev()
            .filter_map(|message| match message {
                CoordinatorToGateway::AttemptReport(report) => Some(report),
                _ => None,
            });
        let counts =
            AttemptCounts::from_iter(reports.take(4).map(|report| report.counts.get_mask(1)));
        let permit = GatewayToCoordinator::PermitAttempt {
            request_id,
            serial: 1,
            member_mask: !counts.get_mask(3),
        };
        network.deliver_input(
            coordinator_index,
            Input::Gateway(network.get_gateway_key(0), permit),
        );
        for signer_index in 10..15 {
            let input = Input::Disconnected(network.get_signer_key(signer_index));
            network.deliver_input(coordinator_index, input);
        }
        network.dispatch_request(coordinator_index, 0);
        network.run_for(ms(500));
    }
    assert!(has_transcript(&network));
    let spoiled_count = network.signers[0].package_count;
    assert_eq!(spoiled_count, 3);
}

/// The leader repeats the dispatch, because five members decline and every set has the cheater.
#[test]
fn cheater_that_delays_its_shares_spoils_at_most_three_attempts() {
    let (mut network, _) = start_network(1);
    network.set_behavior(10..15, Behavior::Decline);
    network.signers[0].reply_delay = ms(30_000);
    for _ in 0..6 {
        network.dispatch_request(0, 0);
        network.run_for(ms(5000));
    }
    network.run_for(ms(30_000));
    assert!(has_transcript(&network));
    let spoiled_count = network.signers[0].package_count;
    assert!(
        spoiled_count <= 3,
        "delayed invalid shares spoil more than three attempts: spoiled_count is {spoiled_count}"
    );
}

/// Members 0 to 2 are excluded from another group. Each set needs two of them, and only member 0 cheats.
#[test]
fn suspect_with_a_valid_share_joins_the_retry() {
    let mut network = Network::with_groups(create_single_set_config(), 2, 15, Cryptography::Real);
    network.set_round_trip(0..2, ms(10));
    network.start();
    let exclude_member = |network: &mut Network, group_index, member| {
        network.broadcast_from_gateway(GatewayToCoordinator::Excluded {
            descriptor_hash: network.get_group(group_index).descriptor_hash,
            member,
        })
    };
    (0..3).for_each(|member| exclude_member(&mut network, 1, member));
    for index in 11..15 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(index)));
    }
    network.set_behavior(0..1, Behavior::InvalidShare);
    network.submit_requests(0, 1);
    network.run_for(ms(500));
    assert_eq!(count_proven_shares(&network), 1);
    acknowledge_transcripts(&mut network);
    exclude_member(&mut network, 0, 0);
    network.run_for(ms(3000));
    let signed_count = network.signed_count;
    network.dispatch_request(0, 0);
    network.wait_until_signed();
    assert_eq!(
        signed_count, 1,
        "a suspect's valid share does not readmit it"
    );
}

#[test]
fn retry_of_a_shared_request_waits_for_its_permit_also_across_a_leader_change() {
    let (mut network, _) = start_network(1);
    network.set_behavior(0..1, Behavior::Decline);
    let request_id = network.requests[0].dispatch.request_id;
    let send_permit = |network: &mut Network| {
        network.broadcast_from_gateway(GatewayToCoordinator::CountsAttempts);
        network.broadcast_from_gateway(GatewayToCoordinator::PermitAttempt {
            request_id,
            serial: 1,
            member_mask: !MemberMask::EMPTY,
        })
    };
    send_permit(&mut network);
    network.dispatch_request(0, 0);
    for term in 2..4 {
        network.run_for(ms(300));
        assert_eq!(network.list_attempts().len(), 1);
        assert!(network.gateway_messages.drain(..).any(|message| matches!(
            message,
            CoordinatorToGateway::AttemptReport(report) if report.candidate_mask.len() >= 10
        )));
        network.broadcast_from_gateway(GatewayToCoordinator::Leader { term });
    }
    send_permit(&mut network);
    network.wait_until_signed();
}

#[test]
fn shared_request_continues_under_a_leader_that_sends_no_permits_and_no_dispatch() {
    let mut network = start_denied_request();
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 2 });
    network.run_for(ms(1000));
    assert_eq!(network.signed_count, 1);
}

#[test]
fn report_after_a_denial_tells_silent_from_responsive_members() {
    let mut network = start_denied_request();
    network.pause_signer(14);
    deny_permit(&mut network);
    network.run_for(ms(2000));
    let report = (network.gateway_messages.iter().rev())
        .find_map(|message| match message {
            CoordinatorToGateway::AttemptReport(report) => Some(report),
            _ => None,
        })
        .unwrap();
    assert_eq!(report.silent_mask, MemberMask::from_member(14_u8));
    assert_eq!(report.responsive_mask, MemberMask::from_bits(0x3fff));
}

fn deny_permit(network: &mut Network) {
    network.broadcast_from_gateway(GatewayToCoordinator::PermitAttempt {
        request_id: network.requests[0].dispatch.request_id,
        serial: 1,
        member_mask: MemberMask::EMPTY,
    });
}

/// Returns a network of honest members, in which request 0 has asked for a permit.
fn start_denied_request() -> Network {
    let (mut network, _) = start_network(1);
    network.set_behavior(0..1, Behavior::Honest);
    network.broadcast_from_gateway(GatewayToCoordinator::CountsAttempts);
    deny_permit(&mut network);
    network.dispatch_request(0, 0);
    network.run_for(ms(300));
    assert!(network.list_attempts().is_empty());
    network
}
