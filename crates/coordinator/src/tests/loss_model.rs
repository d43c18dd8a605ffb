//! Steady load while the distant signers' links lose segments. The figures are in
//! `journal/decisions/lossy-links.md`.

use std::{collections::HashMap, ops::Range, time::Duration};

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::Priority;
use rand::RngExt;

use super::{
    lossy_stream::LinkConditions,
    network::{Cryptography, Network, ms},
};
use crate::{AttemptKind, Event, SchedulingConfig};

const GROUP_COUNT: usize = 4000;

/// Two thirds of the signers are distant.
fn start_model(deployment: &Deployment, mean_wakeup_delay: Duration, seed: u64) -> Network {
    let config = SchedulingConfig::default();
    let mut network = Network::with_deployment(config, deployment, Cryptography::Modelled, seed);
    network.mean_wakeup_delay = mean_wakeup_delay;
    for (index, signer) in network.signers.iter_mut().enumerate() {
        signer.round_trip = ms(if index % 3 == 0 { 3 } else { 83 });
    }
    network.start();
    network
}

/// Sends 900 requests a second, whose groups follow about Zipf's law, and returns their indices.
fn send_load(network: &mut Network, duration_s: usize) -> Range<usize> {
    let first_index = network.requests.len();
    for _ in 0..900 * duration_s {
        let rank = (GROUP_COUNT as f64).powf(network.rng.random());
        let index = network.create_request(rank as usize - 1, Priority::Normal);
        network.dispatch_request(index % network.coordinators.len(), index);
        let interval_s = -(1.0 - network.rng.random::<f64>()).ln() / 900.0;
        network.run_for(Duration::from_secs_f64(interval_s));
    }
    first_index..network.requests.len()
}

/// Returns one row of the table.
fn profile_load(mut network: Network, conditions: LinkConditions) -> String {
    send_load(&mut network, 15);
    let distant_indices = (0..network.signers.len()).filter(|index| index % 3 != 0);
    (network.link_conditions).extend(distant_indices.map(|index| (index, conditions)));
    let first_index = send_load(&mut network, 1).end;
    let (mut delay_ms, mut margin_ms) = (0.0, 0.0);
    for _ in 0..20 {
        send_load(&mut network, 1);
        delay_ms += network.get_metrics().queueing_delay_microseconds.get() as f64 / 20e3;
        margin_ms += network.get_metrics().timeout_margin_microseconds.get() as f64 / 20e3;
    }
    network.wait_until_signed();
    let mut attempts = HashMap::<_, Vec<_>>::new();
    for (time, event) in &network.events {
        if let Event::AttemptStarted {
            request_id, kind, ..
        } = event
        {
            attempts
                .entry(*request_id)
                .or_default()
                .push((*time, *kind));
        }
    }
    let requests = &network.requests[first_index..];
    // By the number of sets in the first 20 ms: all requests, and those over 140 ms.
    let (mut counts, mut slow_counts) = ([0; 3], [0; 3]);
    let (mut attempt_count, mut unrepeated_count, mut repeat_count) = (0, 0, 0);
    let mut repeat_delays = Vec::new();
    for request in requests {
        let attempts = &attempts[&request.dispatch.request_id];
        attempt_count += attempts.len();
        let (first_sets, repeats): (Vec<_>, Vec<_>) = (attempts.iter())
            .filter(|(_, kind)| *kind != AttemptKind::Probe)
            .map(|(time, _)| *time - attempts[0].0)
            .partition(|delay| *delay < ms(20));
        let index = first_sets.len().min(3) - 1;
        counts[index] += 1;
        repeat_count += repeats.len();
        if request.latency > Some(ms(140)) {
            slow_counts[index] += 1;
            repeat_delays.extend(repeats.iter().copied().find(|delay| *delay > ms(83)));
            unrepeated_count += usize::from(repeats.is_empty());
        }
    }
    let compute_percentiles = |mut times: Vec<Duration>| {
        times.sort_unstable();
        [500, 990, 999].map(|permille| {
            (times.get(times.len() * permille / 1000)).map_or(0, Duration::as_millis)
        })
    };
    format!(
        "{:?} | {:.2} | {:.2} | {:.3} | {counts:?} | {slow_counts:?} | {} | {unrepeated_count} | {delay_ms:.1} | {margin_ms:.0}",
        compute_percentiles(requests.iter().filter_map(|item| item.latency).collect()),
        100.0 * f64::from(slow_counts.iter().sum::<u32>()) / requests.len() as f64,
        attempt_count as f64 / requests.len() as f64,
        repeat_count as f64 / requests.len() as f64,
        compute_percentiles(repeat_delays)[0],
    )
}

#[test]
#[ignore = "prints a table for the journal; run with --release and --nocapture"]
fn every_request_is_signed_over_lossy_links() {
    let deployment = &Deployment::generate(&DealerOptions {
        group_count: GROUP_COUNT,
        signer_count: 2500,
        coordinator_count: 6,
        ..DealerOptions::default()
    })
    .unwrap();
    println!(
        "loss | jitter | wake-up | seed | p50, p99, p99.9 | % over 140 ms | attempts | later attempts | \
         requests by sets | slow by sets | median retry start | slow without retry | queueing delay | margin"
    );
    for (loss_probability, jitter_ms, wakeup_ms) in [
        (0.0, 10, 2),
        (0.01, 0, 2),
        (0.01, 10, 2),
        (0.01, 10, 5),
        (0.01, 20, 2),
        (0.01, 20, 5),
        (0.03, 10, 2),
    ] {
        let conditions = LinkConditions {
            loss_probability,
            jitter: ms(jitter_ms),
        };
        std::thread::scope(|scope| {
            let threads = [1, 2, 3].map(|seed| {
                scope.spawn(move || {
                    profile_load(start_model(deployment, ms(wakeup_ms), seed), conditions)
                })
            });
            for (thread, seed) in threads.into_iter().zip(1..) {
                let row = thread.join().unwrap();
                println!("{loss_probability} | {jitter_ms} | {wakeup_ms} | {seed} | {row}");
            }
        });
    }
}
