//! Leader changes, refusals, bans, manifest updates and messages from the wrong role.

use std::sync::Arc;

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{
    Hash, Manifest, MemberMask, Priority, PublicKey, RequestId, Signature, Signed, Statement,
    get_public_key,
    wire::{
        CoordinatorToGateway, DeclineQuery, DeclineReason, DeclineStatus, GatewayToCoordinator,
        RoundOutcome, SignerToCoordinator,
    },
};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{Input, SchedulingConfig};

fn count_unable_messages(network: &Network) -> usize {
    (network.gateway_messages.iter())
        .filter(|message| matches!(message, CoordinatorToGateway::Unable { .. }))
        .count()
}

#[test]
fn repeated_dispatch_starts_no_second_attempt() {
    let mut network = Network::new(create_single_set_config());
    network.start();
    network.submit_requests(0, 1);
    network.dispatch_request(0, 0);
    network.wait_until_signed();
    assert_eq!(network.list_attempts().len(), 1);
}

#[test]
fn only_the_gateway_with_the_highest_term_dispatches() {
    let mut network = Network::new(create_single_set_config());
    network.start();
    let announce = |key, term| Input::Gateway(key, GatewayToCoordinator::Leader { term });
    network.deliver_input(0, announce(network.get_signer_key(0), 9));
    network.deliver_input(0, announce(network.get_gateway_key(1), 0));
    network.sign_request();

    network.submit_requests(0, 1);
    network.deliver_input(0, announce(network.get_gateway_key(1), 2));
    network.submit_requests(0, 1);
    network.run_for(ms(1000));
    assert_eq!(
        (network.signed_count, network.list_attempts().len()),
        (1, 2)
    );
}

#[test]
fn relays_one_answer_of_each_member_for_each_decline_query() {
    // More than a signer may send unsolicited.
    const QUERY_COUNT: usize = 3000;
    let mut network = Network::new(create_single_set_config());
    network.start();
    let query = DeclineQuery {
        descriptor_hash: network.get_group(0).descriptor_hash,
        statement_hash: Hash([1; 32]),
        requester_key: PublicKey([2; 32]),
        request_id: RequestId([3; 16]),
    };
    let (nonce, initial_count) = (Hash([4; 32]), network.control_message_count);
    for _ in 0..QUERY_COUNT {
        let query = Box::new(query);
        network.broadcast_from_gateway(GatewayToCoordinator::QueryDecline { query, nonce });
    }
    assert_eq!(network.control_message_count - initial_count, QUERY_COUNT);
    let operator_key = network.get_signer_key(0);
    let status = Box::new(Signed {
        body: DeclineStatus {
            query,
            nonce,
            decline: None,
        },
        signature: Signature([0; 64]),
    });
    for _ in 0..=QUERY_COUNT {
        let message = SignerToCoordinator::DeclineStatus(status.clone());
        network.deliver_input(0, Input::Signer(operator_key, message));
    }
    let expected = CoordinatorToGateway::DeclineStatus {
        operator_key,
        status,
    };
    assert!(network.gateway_messages == vec![expected; QUERY_COUNT]);
    assert_eq!(network.closed_links, []);
}

#[test]
fn reports_blocked_once_and_signs_when_a_tenth_member_connects() {
    let mut network = Network::new(create_single_set_config());
    network.start();
    for signer_index in 0..6 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(signer_index)));
    }
    network.submit_requests(0, 1);
    network.run_for(ms(10_000));
    assert!(matches!(
        network.gateway_messages[..],
        [CoordinatorToGateway::Blocked {
            offline_mask, .. }] if offline_mask.to_bits() == 0b11_1111
    ));
    assert_eq!(network.signed_count, 0);
    network.connect_signer(0);
    network.wait_until_signed();
}

#[test]
fn blocked_report_names_each_member_and_its_reason() {
    let mut network = Network::new(create_single_set_config());
    network.start();
    network.deliver_input(0, Input::Disconnected(network.get_signer_key(0)));
    network.set_behavior(1..2, Behavior::Decline);
    network.set_behavior(2..3, Behavior::PolicyDecline);
    network.set_behavior(3..6, Behavior::WithholdShares);
    network.submit_requests(0, 1);
    network.run_for(ms(10_000));
    network
        .gateway_messages
        .retain(|message| !matches!(message, CoordinatorToGateway::SlowSigners(_)));
    let [
        CoordinatorToGateway::Blocked {
            offline_mask,
            declined_mask,
            silent_mask,
            declines,
            decline_reasons,
            ..
        },
    ] = &network.gateway_messages[..]
    else {
        panic!("unexpected messages {:?}", network.gateway_messages);
    };
    let masks = [offline_mask, declined_mask, silent_mask].map(|mask| mask.to_bits());
    assert_eq!(masks, [0b1, 0b110, 0b11_1000]);
    assert!(matches!(declines[..], [(2, _)]));
    assert_eq!(decline_reasons, &[(1, DeclineReason::HookUnavailable)]);
}

#[test]
fn reports_six_policy_declines() {
    let mut network = Network::new(create_single_set_config());
    network.set_behavior(0..6, Behavior::PolicyDecline);
    network.start();
    network.submit_requests(0, 1);
    network.run_for(ms(1000));
    let declines = network
        .gateway_messages
        .iter()
        .find_map(|message| match message {
            CoordinatorToGateway::PolicyDeclined { declines, .. } => Some(declines),
            _ => None,
        });
    assert_eq!(declines.unwrap().len(), 6);
    for (member, decline) in declines.unwrap() {
        decline
            .verify(&network.get_signer_key(usize::from(*member)))
            .unwrap();
    }
}

#[test]
fn reports_unable_for_a_full_queue_an_unknown_group_and_its_own_ban() {
    let mut network = Network::new(SchedulingConfig {
        max_pending_requests: 2,
        ..create_single_set_config()
    });
    network.start();
    // The leader assumes a credit of at least 32 requests.
    network.submit_requests(0, 33);
    network.run_for(ms(1000));
    assert_eq!(
        (count_unable_messages(&network), network.signed_count),
        (1, 32)
    );

    network.requests[32].dispatch.descriptor_hash = Hash([0; 32]);
    network.dispatch_request(0, 32);
    assert_eq!(count_unable_messages(&network), 2);

    let coordinator_key = get_public_key(network.coordinators[0].get_signing_key());
    network.broadcast_from_gateway(GatewayToCoordinator::Banned { coordinator_key });
    network.submit_requests(0, 1);
    assert_eq!(count_unable_messages(&network), 3);
}

#[test]
fn manifest_update_adds_a_group_with_its_earlier_exclusion_and_retires_a_signer() {
    let generate_deployment = |group_count| {
        let options = DealerOptions {
            group_count,
            ..DealerOptions::default()
        };
        Deployment::generate(&options).unwrap()
    };
    let (old_deployment, mut deployment) = (generate_deployment(1), generate_deployment(2));
    deployment.document.signers[1].retired = true;
    let config = create_single_set_config();
    let mut network = Network::with_deployment(config.clone(), &deployment, Cryptography::Real, 1);
    network.coordinators =
        Network::with_deployment(config, &old_deployment, Cryptography::Real, 1).coordinators;
    network.set_round_trip(0..2, ms(1));
    network.start();
    network.broadcast_from_gateway(GatewayToCoordinator::Excluded {
        descriptor_hash: network.get_group(1).descriptor_hash,
        member: 0,
    });
    let manifest = Arc::new(Manifest::new(deployment.document).unwrap());
    network.coordinators[0].handle_manifest(network.now, manifest);
    network.submit_requests(1, 1);
    network.wait_until_signed();
    assert_eq!(network.list_attempts()[0].1.to_bits() & 0b11, 0);
}

#[test]
fn repeated_dispatch_asks_a_member_that_declined_by_policy_again() {
    let mut network = Network::new(create_single_set_config());
    network.set_behavior(0..5, Behavior::Decline);
    network.set_behavior(5..6, Behavior::PolicyDecline);
    network.start();
    network.submit_requests(0, 1);
    network.run_for(ms(1000));
    let package_count = network.signers[5].package_count;
    network.run_for(ms(5000));
    assert_eq!(network.signers[5].package_count, package_count);
    network.set_behavior(5..6, Behavior::Honest);
    network.dispatch_request(0, 0);
    network.wait_until_signed();
}

fn has_reported_policy_declines(network: &Network) -> bool {
    (network.gateway_messages.iter())
        .any(|message| matches!(message, CoordinatorToGateway::PolicyDeclined { .. }))
}

#[test]
fn old_policy_decline_counts_only_if_its_member_repeats_it() {
    for (behavior, is_refused) in [(Behavior::Honest, false), (Behavior::PolicyDecline, true)] {
        let mut network = Network::new(create_single_set_config());
        network.set_behavior(0..5, Behavior::PolicyDecline);
        network.set_behavior(5..6, Behavior::Decline);
        network.start();
        network.submit_requests(0, 1);
        network.run_for(ms(3000));
        network.set_behavior(0..1, behavior);
        network.set_behavior(5..6, Behavior::PolicyDecline);
        network.run_for(ms(3000));
        assert_eq!(has_reported_policy_declines(&network), is_refused);
        assert_eq!(network.signed_count, usize::from(!is_refused));
    }
}

#[test]
fn one_dispatch_collects_six_policy_declines_while_other_members_are_offline() {
    let mut network = Network::new(create_single_set_config());
    network.set_behavior(0..6, Behavior::PolicyDecline);
    network.set_round_trip(0..6, ms(150));
    network.start();
    for signer_index in 12..15 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(signer_index)));
    }
    network.submit_requests(0, 1);
    network.run_for(ms(10));
    // These arrive together and leave nine usable members, of which two have not been asked.
    for signer_index in 6..9 {
        let reply = SignerToCoordinator::Reply {
            round_counter: 0,
            outcome: RoundOutcome::Decline(DeclineReason::RateLimited),
            replacement: None,
        };
        network.deliver_input(
            0,
            Input::Signer(network.get_signer_key(signer_index), reply),
        );
    }
    network.run_for(ms(1000));
    assert!(matches!(
        network.gateway_messages[..],
        [CoordinatorToGateway::PolicyDeclined { .. }]
    ));
}

#[test]
fn link_that_precedes_its_edition_is_closed_so_that_its_peer_dials_again() {
    let mut network = Network::new(create_single_set_config());
    let key = PublicKey([1; 32]);
    network.deliver_input(0, Input::Connected(key));
    assert_eq!(network.closed_links, [key]);
}

#[test]
fn policy_declines_of_distant_members_are_collected_and_confirmed_within_a_lease() {
    let mut network = Network::new(create_single_set_config());
    network.set_behavior(0..6, Behavior::PolicyDecline);
    network.set_round_trip(0..15, ms(700));
    network.start();
    // The first request demotes the members that decline.
    for _ in 0..2 {
        network.gateway_messages.clear();
        network.submit_requests(0, 1);
        network.run_for(ms(4000));
        assert!(has_reported_policy_declines(&network));
    }
}

#[test]
fn policy_declines_count_after_a_transfer_that_outlasts_its_round() {
    let mut network = Network::new(create_single_set_config());
    network.set_behavior(0..15, Behavior::PolicyDecline);
    network.uplink_time_per_mib = ms(3000);
    network.start();
    let index = network.create_request(0, Priority::Normal);
    network.requests[index].dispatch.statement = Statement::Raw {
        payload: vec![0; 1 << 20].into(),
    };
    network.dispatch_request(0, index);
    network.run_for(ms(31_000));
    assert!(has_reported_policy_declines(&network));
}

#[test]
fn omitted_members_join_no_attempt_until_a_dispatch_of_a_leader_that_omits_none() {
    let mut network = Network::new(create_single_set_config());
    network.start();
    network.broadcast_from_gateway(GatewayToCoordinator::OmitMembers {
        descriptor_hash: network.get_group(0).descriptor_hash,
        member_mask: MemberMask::from_bits(0b1111),
    });
    network.sign_request();
    network.set_behavior(4..6, Behavior::WithholdShares);
    network.submit_requests(0, 1);
    network.run_for(ms(1000));
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 100 });
    network.run_for(ms(1000));
    let attempts = network.list_attempts();
    assert!(
        attempts
            .iter()
            .all(|(_, mask, _)| mask.to_bits() & 0b1111 == 0),
        "{attempts:?}"
    );
    assert_eq!(network.signed_count, 1);

    network.dispatch_request(0, 1);
    network.wait_until_signed();
}

fn get_ready_signer_count(network: &Network) -> u32 {
    match network.statuses[&network.get_gateway_key(0)] {
        CoordinatorToGateway::Status {
            ready_signer_count, ..
        } => ready_signer_count,
        _ => unreachable!("statuses holds only heartbeats"),
    }
}

#[test]
fn new_coordinator_reports_no_signers_until_its_groups_can_sign_or_none_connects() {
    for (signer_count, expected_counts) in [(10, [10, 10]), (9, [0, 9])] {
        let mut network = Network::new(create_single_set_config());
        network.deliver_input(0, Input::Connected(network.get_gateway_key(0)));
        for signer_index in 0..signer_count {
            network.run_for(ms(500));
            assert_eq!(get_ready_signer_count(&network), 0);
            network.connect_signer(signer_index);
        }
        let counts = [40, 2000].map(|delay_ms| {
            network.run_for(ms(delay_ms));
            get_ready_signer_count(&network)
        });
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn idle_coordinator_learns_of_the_signers_that_are_lost_with_a_gateway() {
    let mut network =
        Network::with_groups(create_single_set_config(), 20, 100, Cryptography::Modelled);
    network.start();
    network.run_for(ms(60_000));
    for step in 0..20 {
        if step == 10 {
            network.set_behavior(0..10, Behavior::Silent);
        }
        for gateway_index in usize::from(step >= 10)..3 {
            let ping = GatewayToCoordinator::Ping { sent_at_us: step };
            network.deliver_input(
                0,
                Input::Gateway(network.get_gateway_key(gateway_index), ping),
            );
        }
        network.run_for(ms(50));
    }
    for group_index in 0..20 {
        network.submit_requests(group_index, 1);
    }
    network.wait_until_signed();
    assert_eq!(network.list_attempts().len(), 20);
}

#[test]
fn idle_coordinator_avoids_the_signers_of_a_degraded_region_until_they_recover() {
    let mut network =
        Network::with_groups(SchedulingConfig::default(), 1, 600, Cryptography::Modelled);
    let members = &network.get_group(0).clone().descriptor.members;
    // The region has the group's first three members, and the signers outside the group.
    let set_region_round_trip = |network: &mut Network, round_trip| {
        for index in 0..network.signers.len() {
            let key = network.get_signer_key(index);
            if members[3..].iter().all(|member| member.operator_key != key) {
                network.set_round_trip(index..index + 1, round_trip);
            }
        }
    };
    set_region_round_trip(&mut network, ms(60));
    network.start();
    network.run_for(ms(60_000));
    // The first gateway is in that region.
    for time_ms in (0..2000).step_by(10) {
        if time_ms == 1000 {
            set_region_round_trip(&mut network, ms(260));
        }
        let is_first_due = match time_ms {
            ..1000 => time_ms % 60 == 0,
            _ => time_ms % 260 == 70,
        };
        for (gateway_index, is_due) in [is_first_due, time_ms % 50 == 0].into_iter().enumerate() {
            if is_due {
                let ping = GatewayToCoordinator::Ping {
                    sent_at_us: time_ms,
                };
                let input = Input::Gateway(network.get_gateway_key(gateway_index), ping);
                network.deliver_input(0, input);
            }
        }
        network.run_for(ms(10));
    }
    network.sign_request();
    let attempts = network.list_attempts();
    assert_eq!(attempts.len(), 3, "the spare members form extra sets");
    assert!(
        attempts
            .iter()
            .all(|(_, mask, _)| mask.to_bits() & 0b111 == 0)
    );

    set_region_round_trip(&mut network, ms(60));
    network.run_for(ms(2000));
    network.sign_request();
    assert_eq!(network.list_attempts()[3].1.to_bits() & 0b111, 0b111);
}

#[test]
fn new_process_reports_no_request_as_blocked_while_its_signers_connect() {
    let mut network = Network::new(create_single_set_config());
    network.deliver_input(0, Input::Connected(network.get_gateway_key(0)));
    network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 1 });
    network.submit_requests(0, 1);
    for signer_index in 0..10 {
        network.run_for(ms(150));
        network.connect_signer(signer_index);
    }
    network.run_for(ms(110));
    assert_eq!(network.signed_count, 1);
    assert_eq!(network.get_metrics().unable_requests.get(), 0);
}

#[test]
fn stopping_process_reports_no_signers_and_finishes_its_requests_within_a_second() {
    for (behavior, expected_count, expected_ms) in
        [(Behavior::Honest, 1, 120), (Behavior::Silent, 0, 1000)]
    {
        let mut network = Network::new(create_single_set_config());
        network.start();
        network.set_behavior(0..15, behavior);
        network.submit_requests(0, 1);
        let stopped_at = network.now;
        network.coordinators[0].handle_shutdown(stopped_at);
        network.run_for(ms(1));
        assert_eq!(get_ready_signer_count(&network), 0);
        while network.coordinators[0].get_stop_deadline() > Some(network.now) {
            network.run_for(ms(1));
        }
        assert_eq!(network.signed_count, expected_count);
        assert_eq!(network.now - stopped_at, ms(expected_ms));
    }
}
