//! Covering sets, and how they are shed.

use std::time::Duration;

use super::{
    lossy_stream::LinkConditions,
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{AttemptKind, Input, SchedulingConfig};

/// Returns the extra sets per request. All members are distant, so a covered request has two.
fn measure_extra_sets(network: &mut Network, requests_per_second: u32) -> f64 {
    const REQUEST_COUNT: usize = 1500;
    let mut extra_counts = [0; 2];
    for extra_count in &mut extra_counts {
        for index in 0..REQUEST_COUNT {
            network.submit_requests(index % 200, 1);
            network.run_for(Duration::from_secs(1) / requests_per_second);
        }
        *extra_count = network.get_metrics().attempts[AttemptKind::Extra as usize].get();
    }
    (extra_counts[1] - extra_counts[0]) as f64 / REQUEST_COUNT as f64
}

fn start_model() -> Network {
    let mut network = Network::with_groups(
        SchedulingConfig::default(),
        200,
        500,
        Cryptography::Modelled,
    );
    network.start();
    network
}

#[test]
fn extra_sets_start_only_while_members_stall() {
    let mut network = start_model();
    let [before, during, _, after] = [0.0, 0.005, 0.0, 0.0].map(|probability| {
        network.stall_probability = probability;
        measure_extra_sets(&mut network, 200)
    });
    assert!(
        before < 0.05 && during > 1.8 && after < 0.05,
        "{before}, {during}, {after}"
    );
}

#[test]
fn queueing_sheds_the_cover_of_rare_stalls_first() {
    let mut network = start_model();
    let conditions = [(0.002, 0), (0.002, 9), (0.02, 5), (0.02, 40), (0.002, 0)];
    let counts = conditions.map(|(probability, delay_ms)| {
        (network.stall_probability, network.mean_wakeup_delay) = (probability, ms(delay_ms));
        measure_extra_sets(&mut network, 200)
    });
    let [idle, busy, busy_with_frequent_stalls, saturated, recovered] = counts;
    assert!(idle > 1.8 && recovered > 1.8, "{counts:?}");
    assert!(busy < 1.2 && busy_with_frequent_stalls > 1.6, "{counts:?}");
    assert!(saturated < 0.05, "{counts:?}");
}

#[test]
fn outages_give_extra_sets_only_to_groups_with_silent_members() {
    let mut network = start_model();
    for index in 0..3000 {
        if index % 30 == 0 {
            network.signers[index / 30].busy_until = network.now + ms(2000);
        }
        network.submit_requests(index % 200, 1);
        network.submit_requests(199, 1);
        network.run_for(ms(10));
    }
    network.run_for(ms(2500));
    let attempt_counts = [(); 3].map(|()| network.sign_request().attempt_count);
    assert!(
        attempt_counts[0] > 1 && attempt_counts[2] == 1,
        "{attempt_counts:?}"
    );
}

#[test]
fn extra_sets_get_only_the_rate_that_requests_leave() {
    let mut network = start_model();
    network.stall_probability = 0.002;
    for (rate, expected) in [(500, 2.0), (1250, 1.0), (3000, 0.0)] {
        let actual = measure_extra_sets(&mut network, rate);
        assert!((actual - expected).abs() < 0.1, "{actual} at {rate}/s");
    }
}

#[test]
fn late_near_member_gets_an_extra_set_before_its_timeout() {
    for (silent_count, latency_range) in [
        (0, ms(80)..ms(82)),
        (1, ms(83)..ms(87)),
        (2, ms(90)..ms(95)),
    ] {
        let mut network = Network::new(SchedulingConfig::default());
        network.set_round_trip(0..5, ms(1));
        network.start();
        network.set_behavior(0..silent_count, Behavior::Silent);
        let request = network.sign_request();
        let latency = request.latency.unwrap();
        assert!(
            latency_range.contains(&latency),
            "{silent_count}: {latency:?}"
        );
        assert_eq!(request.attempt_count, 2 + u32::from(silent_count > 0));
    }
}

#[test]
fn late_distant_members_get_a_fourth_set_before_their_timeouts() {
    let mut repeated_count = 0;
    for signer_index in 1..15 {
        let mut network = Network::new(SchedulingConfig::default());
        network.start();
        network.set_behavior(0..1, Behavior::Silent);
        network.set_behavior(signer_index..signer_index + 1, Behavior::Silent);
        let request = network.sign_request();
        let latency = request.latency.unwrap();
        // A retry would take two round trips and the margin of 10 ms.
        assert!(latency < ms(167), "{signer_index}: {latency:?}");
        repeated_count += usize::from(request.attempt_count == 4);
    }
    assert_eq!(
        repeated_count, 10,
        "only the five members that one set omits may stall together"
    );
}

#[test]
fn jitter_does_not_shed_the_cover_of_lost_segments() {
    let mut network = start_model();
    let conditions = LinkConditions {
        loss_probability: 0.01,
        jitter: ms(20),
    };
    (network.link_conditions).extend((0..network.signers.len()).map(|index| (index, conditions)));
    let extra_count = measure_extra_sets(&mut network, 200);
    assert!(extra_count > 1.2, "{extra_count}");
}

/// With fewer than 15 usable members, some are in all of the first three sets.
#[test]
fn fourth_set_omits_members_with_three_unchecked_shares() {
    for signer_index in 1..14 {
        let mut network = Network::new(SchedulingConfig::default());
        network.start();
        network.deliver_input(0, Input::Disconnected(network.get_signer_key(14)));
        network.set_behavior(0..14, Behavior::InvalidShare);
        network.set_behavior(0..1, Behavior::Silent);
        network.set_behavior(signer_index..signer_index + 1, Behavior::Silent);
        network.submit_requests(0, 1);
        network.run_for(ms(88));
        let masks = Vec::from_iter(network.list_attempts().iter().map(|attempt| attempt.1));
        let counts =
            (0..14_u8).map(|member| masks.iter().filter(|mask| mask.contains(member)).count());
        assert_eq!(counts.max(), Some(3), "{signer_index}: {masks:?}");
    }
}

#[test]
fn release_gets_few_extra_sets() {
    let mut network = start_model();
    network.submit_requests(0, 500);
    network.wait_until_signed();
    assert!(network.list_attempts().len() < 550);
}

/// Near accomplices fail one attempt after another, all before any distant share has arrived.
#[test]
fn hidden_cheater_is_in_at_most_three_attempts_of_a_request() {
    let spoiled_counts = [SchedulingConfig::default(), create_single_set_config()].map(|config| {
        let mut network = Network::new(config);
        // The cheater ranks first, so only the limit keeps it out of a set.
        network.set_round_trip(0..1, ms(100));
        network.set_round_trip(1..9, ms(200));
        network.set_round_trip(9..15, ms(600));
        network.set_round_trip(10..14, ms(400));
        network.start();
        network.set_round_trip(10..14, ms(1));
        network.set_behavior(10..14, Behavior::Decline);
        network.set_behavior(0..1, Behavior::InvalidShare);
        assert!(network.sign_request().attempt_count > 3);
        let attempts = network.list_attempts().into_iter();
        attempts.filter(|attempt| attempt.1.contains(0_u8)).count()
    });
    // The third is left to the next coordinator.
    assert_eq!(spoiled_counts, [2, 2]);
}
