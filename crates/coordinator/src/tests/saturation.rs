//! Signers that share too few CPUs. The figures are in `journal/decisions/retry-feedback.md`.

use std::time::Duration;

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::Priority;
use rand::RngExt;

use super::network::{Cryptography, Network, SharedCpu, ms};
use crate::{AttemptKind, SchedulingConfig};

const GROUP_COUNT: usize = 200;
const COORDINATOR_COUNT: usize = 4;

/// 150 signers share two CPUs, and a third of them are near.
fn start_model(message_time: Duration) -> Network {
    let options = DealerOptions {
        group_count: GROUP_COUNT,
        signer_count: 150,
        coordinator_count: COORDINATOR_COUNT,
        ..DealerOptions::default()
    };
    let mut network = Network::with_deployment(
        SchedulingConfig::default(),
        &Deployment::generate(&options).unwrap(),
        Cryptography::Modelled,
        1,
    );
    for signer in network.signers.iter_mut().step_by(3) {
        signer.round_trip = ms(1);
    }
    network.start();
    network.shared_cpus = vec![SharedCpu::default(); 2];
    network.shared_message_time = message_time;
    network
}

/// The group's index follows about Zipf's law.
fn submit_request(network: &mut Network, priority: Priority) {
    let rank = (GROUP_COUNT as f64).powf(network.rng.random());
    let request_index = network.create_request(rank as usize - 1, priority);
    network.dispatch_request(request_index % COORDINATOR_COUNT, request_index);
}

/// Returns the retries and fallback attempts per request.
fn compute_repeat_ratio(network: &Network) -> f64 {
    let attempts = network.list_attempts().into_iter();
    let repeats =
        attempts.filter(|entry| matches!(entry.2, AttemptKind::Retry | AttemptKind::Fallback));
    repeats.count() as f64 / network.requests.len() as f64
}

#[test]
fn load_near_the_capacity_of_shared_cpus_causes_few_retries() {
    let mut network = start_model(Duration::from_micros(200));
    for _ in 0..6000 {
        submit_request(&mut network, Priority::Normal);
        network.run_for(Duration::from_secs(1) / 800);
    }
    network.wait_until_signed();
    let (repeat_ratio, latency) = (
        compute_repeat_ratio(&network),
        network.get_max_latency(0..6000),
    );
    assert!(
        repeat_ratio < 0.02 && latency < ms(1200),
        "{repeat_ratio}, {latency:?}"
    );
}

/// The CPUs need more than 9 s for the first attempts alone.
#[test]
fn backlog_of_many_seconds_on_shared_cpus_is_not_repeated() {
    let mut network = start_model(Duration::from_micros(800));
    for _ in 0..2000 {
        submit_request(&mut network, Priority::Backfill);
    }
    network.wait_until_signed();
    let (repeat_ratio, latency) = (
        compute_repeat_ratio(&network),
        network.get_max_latency(0..2000),
    );
    assert!(
        repeat_ratio < 0.25 && latency < ms(15_000),
        "{repeat_ratio}, {latency:?}"
    );
}

#[test]
#[ignore = "prints a table for the journal; run with --release and --nocapture"]
fn shared_cpus_sign_every_request_at_each_rate() {
    println!(
        "stall probability | requests/s | p50 | p99 | attempts | retries and fallback attempts"
    );
    for stall_probability in [0.0, 0.005] {
        for rate in [200, 300, 500, 700, 850, 1000] {
            let mut network = start_model(Duration::from_micros(200));
            network.stall_probability = stall_probability;
            for _ in 0..20 * rate {
                submit_request(&mut network, Priority::Normal);
                let interval_s = -(1.0 - network.rng.random::<f64>()).ln() / f64::from(rate);
                network.run_for(Duration::from_secs_f64(interval_s));
            }
            network.wait_until_signed();
            let mut latencies =
                Vec::from_iter(network.requests.iter().filter_map(|item| item.latency));
            latencies.sort_unstable();
            let [p50, p99] =
                [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_millis());
            println!(
                "{stall_probability} | {rate} | {p50} | {p99} | {:.2} | {:.3}",
                network.list_attempts().len() as f64 / latencies.len() as f64,
                compute_repeat_ratio(&network)
            );
        }
    }
}
