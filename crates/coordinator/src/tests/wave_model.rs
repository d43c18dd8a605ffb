//! A virtual-time model of the reference wave around the real state machine.
//!
//! It has no gateway commits and no shared CPU, and a ban takes effect at once. The results are in
//! `journal/decisions/coordinator-stragglers.md`.

use std::time::Duration;

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{Priority, wire::GatewayToCoordinator};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    network::{Cryptography, Network, create_single_set_config, ms},
    scripted_signer::Behavior,
};
use crate::{Coordinator, ExtraSets, Input, SchedulingConfig};

const GROUP_COUNT: usize = 4000;
const SIGNER_COUNT: usize = 2500;
const WAVE_SECONDS: f64 = 60.0;
const REQUESTS_PER_SECOND: f64 = 900.0;
const RELEASE_SIZE: usize = 500;
const FAULTY_SIGNER_COUNT: usize = SIGNER_COUNT / 100;
/// Requests in groups of this popularity rank or worse arrive less than once in 10 s.
const COLD_GROUP_RANK: usize = 1000;
/// Fault-free load before time zero, as in the lab's scenario.
const WARM_UP_SECONDS: f64 = 5.0;

/// The differences from the reference wave on one machine.
#[derive(Clone, Copy, Debug, Default)]
struct Conditions {
    /// Each group stays on one coordinator.
    has_affinity: bool,
    is_fault_free: bool,
    /// Round trips are 3 ms longer, and vary by 2 ms on average.
    has_jitter: bool,
    /// 3% of the signers fall silent at 25 s, and 1.5% at 40 s.
    has_machine_faults: bool,
    stall_probability: f64,
}

#[derive(Clone, Copy)]
enum Action {
    Request {
        group_index: usize,
    },
    Release {
        group_index: usize,
    },
    Pause {
        signer_index: usize,
        duration: Duration,
    },
    Misbehave {
        signer_index: usize,
        behavior: Behavior,
    },
    RemoveCoordinator,
}

fn generate_actions(conditions: Conditions, seed: u64) -> Vec<(f64, Action)> {
    let mut rng = StdRng::seed_from_u64(seed);
    let cumulative_weights: Vec<f64> = (1..=GROUP_COUNT)
        .scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        })
        .collect();
    let mut actions = vec![
        (20.0, Action::RemoveCoordinator),
        (40.0, Action::RemoveCoordinator),
    ];
    let mut time = -WARM_UP_SECONDS;
    while time < WAVE_SECONDS {
        let weight = rng.random_range(0.0..cumulative_weights[GROUP_COUNT - 1]);
        let group_index = cumulative_weights.partition_point(|sum| *sum < weight);
        actions.push((time, Action::Request { group_index }));
        time -= (1.0 - rng.random::<f64>()).ln() / REQUESTS_PER_SECOND;
    }
    for release_index in 0..6 {
        let group_index = rng.random_range(0..GROUP_COUNT);
        actions.push((
            5.0 + 10.0 * f64::from(release_index),
            Action::Release { group_index },
        ));
    }
    for _ in 0..FAULTY_SIGNER_COUNT {
        for behavior in [Behavior::InvalidShare, Behavior::WithholdShares] {
            let signer_index = rng.random_range(0..SIGNER_COUNT);
            let action = Action::Misbehave {
                signer_index,
                behavior,
            };
            actions.push((rng.random_range(0.0..WAVE_SECONDS), action));
        }
        let mut time = 0.0;
        while time < WAVE_SECONDS {
            let seconds = rng.random_range(0.5..5.0);
            let signer_index = rng.random_range(0..SIGNER_COUNT);
            let duration = Duration::from_secs_f64(seconds);
            actions.push((
                time,
                Action::Pause {
                    signer_index,
                    duration,
                },
            ));
            time += seconds;
        }
    }
    if conditions.has_machine_faults {
        for (time, count) in [(25.0, 75), (40.0, 38)] {
            actions.extend((0..count).map(|_| {
                let action = Action::Misbehave {
                    signer_index: rng.random_range(0..SIGNER_COUNT),
                    behavior: Behavior::Silent,
                };
                (time, action)
            }));
        }
    }
    if conditions.is_fault_free {
        actions.retain(|(_, action)| {
            matches!(action, Action::Request { .. } | Action::Release { .. })
        });
    }
    actions.sort_by(|left, right| left.0.total_cmp(&right.0));
    actions
}

/// Returns one row of the table.
fn run_wave(
    deployment: &Deployment,
    config: SchedulingConfig,
    conditions: Conditions,
    seed: u64,
) -> String {
    let mut network = Network::with_deployment(config, deployment, Cryptography::Modelled, seed);
    network.mean_wakeup_delay = Duration::from_micros(300);
    for signer in network.signers.iter_mut().step_by(3) {
        signer.round_trip = Duration::from_micros(100);
    }
    if conditions.has_jitter {
        network.mean_wakeup_delay = ms(2);
        for signer in &mut network.signers {
            signer.round_trip += ms(3);
        }
    }
    network.stall_probability = conditions.stall_probability;
    network.start();
    network.run_for(ms(30_000));
    network.control_message_count = 0;
    let started_at = network.now;
    let mut coordinator_count = network.coordinators.len();
    // The group index and the coordinator index of each request.
    let mut placements = Vec::new();
    let (mut wave_requests, mut releases) = (Vec::new(), Vec::new());
    let choose_coordinator = |group_index: usize, request_index: usize, coordinator_count| {
        (if conditions.has_affinity {
            group_index
        } else {
            request_index
        }) % coordinator_count
    };
    for (time, action) in generate_actions(conditions, seed) {
        network.run_until(started_at + Duration::from_secs_f64(WARM_UP_SECONDS + time));
        let first_index = network.requests.len();
        let (group_index, request_count) = match action {
            Action::Request { group_index } => {
                wave_requests.extend((time >= 0.0).then_some(first_index));
                (group_index, 1)
            }
            Action::Release { group_index } => {
                releases.push(first_index..first_index + RELEASE_SIZE);
                (group_index, RELEASE_SIZE)
            }
            Action::Pause {
                signer_index,
                duration,
            } => {
                network.signers[signer_index].busy_until = network.now + duration;
                continue;
            }
            Action::Misbehave {
                signer_index,
                behavior,
            } => {
                network.signers[signer_index].behavior = behavior;
                continue;
            }
            Action::RemoveCoordinator => {
                coordinator_count -= 1;
                let message = GatewayToCoordinator::Leader { term: 2 };
                network.deliver_input(
                    coordinator_count,
                    Input::Gateway(network.get_gateway_key(1), message),
                );
                for (index, &(group_index, coordinator_index)) in placements.iter().enumerate() {
                    if coordinator_index == coordinator_count
                        && network.requests[index].latency.is_none()
                    {
                        network.dispatch_request(
                            choose_coordinator(group_index, index, coordinator_count),
                            index,
                        );
                    }
                }
                continue;
            }
        };
        for _ in 0..request_count {
            let index = network.create_request(group_index, Priority::Normal);
            let coordinator_index = choose_coordinator(group_index, index, coordinator_count);
            placements.push((group_index, coordinator_index));
            network.dispatch_request(coordinator_index, index);
        }
    }
    network.set_behavior(0..SIGNER_COUNT, Behavior::Honest);
    network.wait_until_signed();

    let compute_percentiles = |min_group_index: usize| {
        let mut latencies: Vec<_> = (wave_requests.iter())
            .filter(|index| placements[**index].0 >= min_group_index)
            .filter_map(|index| network.requests[*index].latency)
            .collect();
        latencies.sort_unstable();
        [500, 990, 999].map(|permille| latencies[latencies.len() * permille / 1000].as_millis())
    };
    let [p50, p99, p999] = compute_percentiles(0);
    let [cold_p50, cold_p99, _] = compute_percentiles(COLD_GROUP_RANK);
    let release_time = releases
        .into_iter()
        .map(|release| network.get_max_latency(release))
        .max();
    let slow_count = (wave_requests.iter())
        .filter(|index| network.requests[**index].latency > Some(ms(140)))
        .count();
    let mut check_delays = network.share_check_delays.clone();
    check_delays.sort_unstable();
    let [check_p50, check_p90, check_p99] = [50, 90, 99].map(|percent| {
        (check_delays.get(check_delays.len() * percent / 100)).map_or(0, Duration::as_millis)
    });
    let (mut verification_count, mut dropped_count) = (0, 0);
    for metrics in network.coordinators.iter().map(Coordinator::get_metrics) {
        verification_count += metrics.share_verifications.get();
        dropped_count += metrics.dropped_share_checks.get();
    }
    format!(
        "{p50} | {p99} | {p999} | {:.2} | {cold_p50} | {cold_p99} | {} | {:.2} | {:.1} | \
         {check_p50} | {check_p90} | {check_p99} | {verification_count} | {dropped_count}",
        100.0 * slow_count as f64 / wave_requests.len() as f64,
        release_time.unwrap().as_millis(),
        network.list_attempts().len() as f64 / network.requests.len() as f64,
        network.control_message_count as f64 / network.requests.len() as f64,
    )
}

fn generate_deployment() -> Deployment {
    Deployment::generate(&DealerOptions {
        group_count: GROUP_COUNT,
        signer_count: SIGNER_COUNT,
        coordinator_count: 4,
        ..DealerOptions::default()
    })
    .unwrap()
}

const HEADER: &str = "run | seed | p50 | p99 | p99.9 | % over 140 ms | cold p50 | cold p99 | \
                      slowest release | attempts | control messages | share check p50 | \
                      share check p90 | share check p99 | share verifications | dropped checks";

fn print_runs(
    name: &str,
    deployment: &Deployment,
    config: &SchedulingConfig,
    conditions: Conditions,
) {
    std::thread::scope(|scope| {
        let threads = [1, 2, 3].map(|seed| {
            (
                seed,
                scope.spawn(move || run_wave(deployment, config.clone(), conditions, seed)),
            )
        });
        for (seed, thread) in threads {
            println!("{name} | {seed} | {}", thread.join().unwrap());
        }
    });
}

#[test]
#[ignore = "prints a table for the journal; run with --release and --nocapture"]
fn every_design_signs_the_whole_reference_wave() {
    let deployment = generate_deployment();
    type Change = fn(&mut SchedulingConfig);
    let designs: [(&str, Change); 3] = [
        ("never", |_| {}),
        ("adaptive", |config| config.extra_sets = ExtraSets::Adaptive),
        ("always", |config| config.extra_sets = ExtraSets::Always),
    ];
    println!("{HEADER}");
    for (name, change) in designs {
        let mut config = create_single_set_config();
        change(&mut config);
        print_runs(name, &deployment, &config, Conditions::default());
    }
}

#[test]
#[ignore = "prints a table for the journal; run with --release and --nocapture"]
fn default_settings_sign_the_wave_under_every_condition() {
    let deployment = generate_deployment();
    type Change = fn(&mut Conditions);
    let changes: [(&str, Change); 7] = [
        ("intermittent members", |conditions| {
            (conditions.is_fault_free, conditions.stall_probability) = (true, 0.005);
        }),
        ("no faults", |conditions| conditions.is_fault_free = true),
        ("wave", |_| {}),
        ("affinity", |conditions| conditions.has_affinity = true),
        ("jitter", |conditions| conditions.has_jitter = true),
        ("machine faults", |conditions| {
            conditions.has_machine_faults = true
        }),
        ("jitter and machine faults", |conditions| {
            (conditions.has_jitter, conditions.has_machine_faults) = (true, true);
        }),
    ];
    println!("{HEADER}");
    for (name, change) in changes {
        let mut conditions = Conditions::default();
        change(&mut conditions);
        print_runs(name, &deployment, &SchedulingConfig::default(), conditions);
    }
}
