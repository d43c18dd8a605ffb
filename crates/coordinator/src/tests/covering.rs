//! Covering sets, and how they are shed.

use std::time::Duration;

use rand::RngExt;

use super::{
    network::{Cryptography, Network, ms},
    scripted_signer::Behavior,
};
use crate::{AttemptKind, SchedulingConfig, member_mask::has_member};

/// Returns the extra sets per request. All members are distant, so a covered request has two.
fn measure_extra_sets(network: &mut Network, requests_per_second: u32, has_stalls: bool) -> f64 {
    const REQUEST_COUNT: usize = 1500;
    let mut extra_counts = [0; 2];
    for extra_count in &mut extra_counts {
        for index in 0..REQUEST_COUNT {
            if has_stalls && index % 30 == 0 {
                let signer_index = network.rng.random_range(0..network.signers.len());
                network.signers[signer_index].busy_until = network.now + ms(400);
            }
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
fn extra_sets_are_shed_gradually_as_queueing_grows_and_return_afterwards() {
    let mut network = start_model();
    let [idle, busy, saturated, recovered] = [0, 300, 5000, 0].map(|delay_us| {
        network.mean_wakeup_delay = Duration::from_micros(delay_us);
        measure_extra_sets(&mut network, 200, false)
    });
    assert!(idle > 1.9 && recovered > 1.8, "{idle}, {recovered}");
    assert!((0.2..1.8).contains(&busy), "{busy}");
    assert!(saturated < 0.05, "{saturated}");
}

#[test]
fn frequent_stalls_justify_some_queueing_but_no_overload() {
    let mut network = start_model();
    let [busy, saturated] = [5, 40].map(|delay_ms| {
        network.mean_wakeup_delay = ms(delay_ms);
        measure_extra_sets(&mut network, 200, true)
    });
    assert!(busy > 1.6 && saturated < 0.05, "{busy}, {saturated}");
}

#[test]
fn extra_sets_get_only_the_rate_that_requests_leave() {
    let mut network = start_model();
    for (rate, expected) in [(500, 2.0), (1250, 1.0), (3000, 0.0)] {
        let actual = measure_extra_sets(&mut network, rate, false);
        assert!((actual - expected).abs() < 0.1, "{actual} at {rate}/s");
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
    let mut network = Network::new(SchedulingConfig::default());
    network.set_round_trip(0..9, ms(200));
    network.set_round_trip(9..15, ms(400));
    network.start();
    network.set_round_trip(9..15, ms(1));
    network.set_behavior(10..14, Behavior::Decline);
    network.set_behavior(0..1, Behavior::InvalidShare);
    for signer_index in [9, 14] {
        network.signers[signer_index].round_trip = ms(800);
        network.connect_signer(signer_index);
    }
    assert!(network.sign_request().attempt_count > 3);
    let attempts = network.list_attempts().into_iter();
    assert_eq!(
        attempts.filter(|attempt| has_member(attempt.1, 0)).count(),
        3
    );
}
