//! Bursts, fairness, saturation and memory bounds.

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{
    Priority, Statement,
    wire::{GatewayToCoordinator, SignerToCoordinator},
};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{Input, SchedulingConfig};

fn start_model(group_count: usize, signer_count: usize) -> Network {
    let config = create_single_set_config();
    let mut network =
        Network::with_groups(config, group_count, signer_count, Cryptography::Modelled);
    network.start();
    network
}

#[test]
fn burst_far_deeper_than_the_pool_takes_few_round_trips() {
    let mut network = Network::new(SchedulingConfig::default());
    network.start();
    let burst = network.submit_requests(0, 500);
    network.wait_until_signed();
    assert!(network.get_max_latency(burst) < ms(320));
    // A commitment that is used twice would be declined.
    assert_eq!(network.get_metrics().declines.get(), 0);
    assert_eq!(network.get_metrics().member_timeouts.get(), 0);
}

#[test]
fn huge_release_does_not_delay_other_groups() {
    // In the first case both groups have the same signers.
    for (signer_count, max_latency) in [(15, ms(180)), (100, ms(85))] {
        let mut network = start_model(2, signer_count);
        let burst = network.submit_requests(0, 6000);
        for _ in 0..20 {
            network.run_for(ms(50));
            network.submit_requests(1, 1);
        }
        network.wait_until_signed();
        assert!(network.get_max_latency(6000..6020) < max_latency);
        assert!(network.get_max_latency(burst) < ms(1500));
        assert_eq!(network.get_metrics().member_timeouts.get(), 0);
    }
}

/// No coordinator sees the packages that the others have sent to the near members.
#[test]
fn release_through_four_coordinators_is_balanced_over_near_and_distant_members() {
    let options = DealerOptions {
        coordinator_count: 4,
        ..DealerOptions::default()
    };
    let config = SchedulingConfig {
        pool_size: 256,
        ..create_single_set_config()
    };
    let mut network = Network::with_deployment(
        config,
        &Deployment::generate(&options).unwrap(),
        Cryptography::Modelled,
        1,
    );
    network.set_round_trip(0..5, ms(1));
    network.start();
    let started_at = network.now;
    for index in 0..10_000 {
        while index >= network.signed_count + 1024 {
            network.run_for(ms(1));
        }
        network.create_request(0, Priority::Normal);
        network.dispatch_request(index % 4, index);
    }
    network.wait_until_signed();
    let duration = network.now - started_at;
    assert!(duration < ms(2000), "{duration:?}");
}

fn submit_large_requests(network: &mut Network, group_count: usize) {
    let statement = Statement::Raw {
        payload: vec![0; 8 << 20].into(),
    };
    for group_index in 0..group_count {
        let index = network.create_request(group_index, Priority::Normal);
        network.requests[index].dispatch.statement = statement.clone();
        network.dispatch_request(0, index);
    }
}

#[test]
fn overdue_large_packages_are_not_repeated_on_a_slow_uplink() {
    let mut network = start_model(4, 150);
    network.uplink_time_per_mib = ms(100);
    network.sign_request();
    submit_large_requests(&mut network, 4);
    network.wait_until_signed();
    // A retry for the last members may start once most shares have arrived.
    let attempts = network.list_attempts();
    assert!(attempts.len() <= network.requests.len() + 1, "{attempts:?}");
}

#[test]
fn large_request_is_sent_once_over_slow_links_although_the_leader_cancels_and_repeats_it() {
    let mut network = start_model(1, 15);
    network.uplink_time_per_mib = ms(400);
    submit_large_requests(&mut network, 1);
    let request_id = network.requests[0].dispatch.request_id;
    for _ in 0..4 {
        network.dispatch_request(0, 0);
        network.run_for(ms(6000));
        network.broadcast_from_gateway(GatewayToCoordinator::Cancel { request_id });
        network.run_for(ms(1500));
    }
    network.wait_until_signed();
    assert_eq!(network.list_attempts().len(), 1);
}

/// No `Input::Drained` arrives, as from links whose send queues never empty. That looks like a busy
/// uplink, so each group holds it for the timeout of its first attempt.
#[test]
fn large_packages_that_never_leave_their_send_queues_hold_the_uplink_only_until_their_first_timeouts()
 {
    let mut network = start_model(4, 5000);
    for group_index in 0..3 {
        for member in &network.get_group(group_index).clone().descriptor.members {
            let peer = network.manifest.get_peer(&member.operator_key).unwrap();
            network.signers[peer.index].behavior = Behavior::WithholdShares;
        }
    }
    submit_large_requests(&mut network, 3);
    // The first request queues behind three timeouts of about 5 s.
    for timeout in [ms(18_000), ms(3000), ms(3000), ms(3000), ms(3000)] {
        let index = network.create_request(3, Priority::Normal);
        network.requests[index].dispatch.statement = network.requests[0].dispatch.statement.clone();
        network.dispatch_request(0, index);
        network.run_for(timeout);
        assert!(network.requests[index].latency.is_some(), "request {index}");
        network.run_for(ms(10_000));
    }
}

#[test]
fn unanswered_large_packages_hold_neither_the_uplink_nor_their_links_once_transferred() {
    let mut network = start_model(6, 15);
    network.uplink_time_per_mib = ms(1);
    for group_index in 0..6 {
        let behavior = match group_index {
            5 => Behavior::Honest,
            _ => Behavior::WithholdShares,
        };
        network.set_behavior(0..15, behavior);
        let index = network.create_request(group_index, Priority::Normal);
        network.requests[index].dispatch.statement = Statement::Raw {
            payload: vec![0; 8 << 20].into(),
        };
        network.dispatch_request(0, index);
        network.run_for(ms(200));
        for signer_index in 0..15 {
            network.deliver_input(0, Input::Drained(network.get_signer_key(signer_index)));
        }
    }
    assert!(network.requests[5].latency.is_some());
}

#[test]
fn overdue_copies_of_several_groups_do_not_hold_the_uplink() {
    let mut network = start_model(3, 5000);
    network.set_behavior(0..5000, Behavior::WithholdShares);
    submit_large_requests(&mut network, 3);
    network.run_for(ms(11_000));
    assert_eq!(network.list_attempts().len(), 3);
}

#[test]
fn oldest_large_request_of_a_group_may_use_the_whole_window() {
    let config = SchedulingConfig {
        pool_size: 64,
        ..create_single_set_config()
    };
    let mut network = Network::with_groups(config, 22, 15, Cryptography::Modelled);
    network.start();
    for signer_index in 0..5 {
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(signer_index)));
    }
    for group_index in 0..22 {
        let size_bytes = if group_index < 21 { 500_000 } else { 600_000 };
        let index = network.create_request(group_index, Priority::Normal);
        network.requests[index].dispatch.statement = Statement::Raw {
            payload: vec![0; size_bytes].into(),
        };
        network.dispatch_request(0, index);
        network.run_for(ms(1));
    }
    assert_eq!(network.list_attempts().len(), 22);
}

#[test]
fn members_that_keep_emptying_their_pools_do_not_stop_a_group_with_a_demoted_member() {
    let mut network = start_model(1, 15);
    network.set_behavior(0..5, Behavior::WithholdCommitments);
    network.set_behavior(5..6, Behavior::Decline);
    for step in 0..250 {
        for signer_index in 0..5 {
            let offer = SignerToCoordinator::Commitments {
                commitments: Vec::new(),
                replaces_pool: true,
            };
            network.deliver_input(
                0,
                Input::Signer(network.get_signer_key(signer_index), offer),
            );
        }
        match step {
            0 => drop(network.submit_requests(0, 1)),
            10 => network.set_behavior(5..6, Behavior::Honest),
            _ => {}
        }
        network.run_for(ms(20));
    }
    assert_eq!((network.signed_count, network.closed_links.len()), (1, 0));
}

#[test]
fn large_packages_for_silent_members_do_not_hold_the_uplink() {
    let mut network = start_model(2, 1000);
    network.sign_request();
    for member in &network.get_group(0).clone().descriptor.members {
        let signer_index = network
            .manifest
            .get_peer(&member.operator_key)
            .unwrap()
            .index;
        network.signers[signer_index].behavior = Behavior::Silent;
    }
    submit_large_requests(&mut network, 2);
    network.run_for(ms(12_000));
    assert!(network.requests[2].latency.is_some());
}

#[test]
fn large_payloads_share_the_uplink_without_retries_and_delay_no_small_one() {
    let mut network = start_model(8, 150);
    network.sign_request();
    submit_large_requests(&mut network, 7);
    network.run_for(ms(100));
    assert_eq!(network.list_attempts().len(), 2);
    let small_request = network.submit_requests(6, 1);
    network.wait_until_signed();
    assert!(network.get_max_latency(small_request) < ms(85));
    assert_eq!(network.list_attempts().len(), 9);
}

#[test]
fn burst_finishes_despite_five_failing_members() {
    for behavior in [
        Behavior::Silent,
        Behavior::WithholdShares,
        Behavior::WithholdCommitments,
        Behavior::Decline,
        Behavior::InvalidEnvelope,
    ] {
        let mut network = start_model(1, 15);
        network.set_behavior(0..5, behavior);
        let burst = network.submit_requests(0, 500);
        network.wait_until_signed();
        let latency = network.get_max_latency(burst);
        assert!(latency < ms(1000), "{behavior:?}: {latency:?}");
    }
}

#[test]
fn backfill_yields_to_normal_requests_and_still_progresses() {
    let mut network = start_model(1, 15);
    for _ in 0..3000 {
        let request_index = network.create_request(0, Priority::Backfill);
        network.dispatch_request(0, request_index);
    }
    let normal_requests = network.submit_requests(0, 3000);
    network.wait_until_signed();
    let normal_latency = network.get_max_latency(normal_requests);
    let early_backfill_count = (network.requests[..3000].iter())
        .filter(|request| request.latency.unwrap() < normal_latency)
        .count();
    assert!(
        (20..600).contains(&early_backfill_count),
        "{early_backfill_count}"
    );
}

#[test]
fn saturated_signers_cause_no_retry_storm() {
    let mut network = start_model(200, 500);
    network.mean_wakeup_delay = ms(100);
    for index in 0..10_000 {
        network.submit_requests(index % 200, 1);
        network.run_for(ms(1));
    }
    network.wait_until_signed();
    let attempt_count = network.list_attempts().len();
    assert!(attempt_count < 11_000, "{attempt_count} attempts");
    network.mean_wakeup_delay = ms(0);
    network.run_for(ms(3000));
    assert_eq!(
        network.get_metrics().timeout_margin_microseconds.get(),
        10_000
    );
}

#[test]
fn late_shares_cause_no_retries_beyond_the_budget() {
    let mut network = start_model(200, 500);
    network.stall_probability = 0.05;
    for index in 0..10_000 {
        network.submit_requests(index % 200, 1);
        network.run_for(ms(1));
    }
    network.wait_until_signed();
    let retry_count = network.get_metrics().attempts[crate::AttemptKind::Retry as usize].get();
    assert!((1000..1600).contains(&retry_count), "{retry_count} retries");
}

#[test]
fn stuck_group_holds_bounded_memory_and_leaves_retries_to_others() {
    let mut network = start_model(2, 1000);
    let descriptor = network.get_group(0).descriptor.clone();
    for member in &descriptor.members[..6] {
        let signer_index = network
            .manifest
            .get_peer(&member.operator_key)
            .unwrap()
            .index;
        network.signers[signer_index].behavior = Behavior::WithholdShares;
    }
    network.submit_requests(0, 6000);
    for _ in 0..60 {
        network.run_for(ms(500));
        assert!(network.get_metrics().retained_attempts.get() < 6 * 400);
    }
    let descriptor = network.get_group(1).descriptor.clone();
    for member in &descriptor.members[..3] {
        let signer_index = network
            .manifest
            .get_peer(&member.operator_key)
            .unwrap()
            .index;
        network.signers[signer_index].behavior = Behavior::Silent;
    }
    let request_indices = network.submit_requests(1, 1);
    network.run_for(ms(400));
    assert!(network.get_max_latency(request_indices.clone()) < ms(400));
    assert!(network.requests[request_indices.start].attempt_count > 1);
}

#[test]
fn forgets_attempts_that_silent_members_never_answer() {
    let mut network = start_model(1, 15);
    network.set_behavior(0..5, Behavior::Silent);
    network.submit_requests(0, 50);
    network.wait_until_signed();
    network.run_for(ms(1000));
    assert!(network.get_metrics().retained_attempts.get() > 0);
    network.run_for(ms(11_000));
    assert_eq!(network.get_metrics().retained_attempts.get(), 0);
    assert_eq!(network.get_metrics().live_attempts.get(), 0);
}

#[test]
fn closes_the_link_of_a_flooding_signer() {
    let mut network = start_model(1, 15);
    let key = network.get_signer_key(0);
    for _ in 0..100 {
        let message = SignerToCoordinator::Commitments {
            commitments: vec![[[0; 32]; 2]; 1000],
            replaces_pool: false,
        };
        network.deliver_input(0, Input::Signer(key, message));
    }
    assert_eq!(network.closed_links, [key]);
    assert_eq!(network.sign_request().attempt_count, 1);
}

#[test]
fn same_seed_replays_the_same_attempts() {
    let run_scenario = || {
        let mut network = start_model(20, 50);
        network.mean_wakeup_delay = ms(5);
        network.set_behavior(0..3, Behavior::WithholdShares);
        for index in 0..400 {
            network.submit_requests(index % 20, 2);
            network.run_for(ms(1));
        }
        network.wait_until_signed();
        network.events
    };
    assert_eq!(run_scenario(), run_scenario());
}
