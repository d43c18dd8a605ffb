//! The cost of a round in one signer process. Linux only; `journal/decisions/signer-cpu.md` has the command.
//!
//! `FROSTPROOF_SIGNER_PROGRAMS` lists executables to compare, as in `PATH`. They take turns after
//! each burst, so that a drifting host affects them alike.

use std::{
    collections::BTreeMap,
    env, fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use frostproof_protocol::wire::RoundOutcome;

use crate::cluster::Cluster;

/// Returns each thread's CPU time and its number of times on a CPU.
fn read_thread_totals(cluster: &Cluster) -> BTreeMap<PathBuf, (Duration, u64)> {
    let tasks = fs::read_dir(format!("/proc/{}/task", cluster.get_pid())).unwrap();
    tasks
        .map(|task| {
            let path = task.unwrap().path().join("schedstat");
            let text = fs::read_to_string(&path).unwrap();
            let fields: Vec<u64> = text
                .split_whitespace()
                .map(|field| field.parse().unwrap())
                .collect();
            (path, (Duration::from_nanos(fields[0]), fields[2]))
        })
        .collect()
}

/// Returns the time from the first request to the last share.
async fn sign_burst(cluster: &mut Cluster, burst_size: usize, label: &str) -> Duration {
    let pool_size = cluster.pool.len();
    let requests: Vec<_> = (0..burst_size)
        .map(|index| cluster.create_request(index % 24, &format!("{label}-{index}")))
        .collect();
    let started_at = Instant::now();
    (requests.into_iter()).for_each(|request| cluster.send_request(request));
    let mut share_count = 0;
    while share_count < burst_size {
        if let Some(outcome) = cluster.receive_message().await {
            assert!(matches!(outcome, RoundOutcome::Share(_)));
            share_count += 1;
        }
    }
    let elapsed = started_at.elapsed();
    while cluster.pool.len() < pool_size {
        cluster.receive_message().await;
    }
    elapsed
}

async fn measure_rounds(
    clusters: &mut [Cluster],
    burst_size: usize,
    burst_count: usize,
    gap: Duration,
) {
    let start_totals: Vec<_> = clusters.iter().map(read_thread_totals).collect();
    let mut durations = vec![Vec::new(); clusters.len()];
    for burst_index in 0..burst_count {
        tokio::time::sleep(gap).await;
        let label = format!("{gap:?}-{burst_size}-{burst_index}");
        for index in
            (burst_index..burst_index + clusters.len()).map(|index| index % start_totals.len())
        {
            durations[index].push(sign_burst(&mut clusters[index], burst_size, &label).await);
        }
    }
    println!("bursts of {burst_size}, gap {gap:?}");
    let round_count = (burst_size * burst_count) as u32;
    for ((cluster, start_totals), mut durations) in clusters.iter().zip(start_totals).zip(durations)
    {
        let (cpu_times, run_counts): (Vec<_>, Vec<_>) = (read_thread_totals(cluster).iter())
            .map(|(path, end)| (end.0 - start_totals[path].0, end.1 - start_totals[path].1))
            .unzip();
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.get_pid())).unwrap();
        let memory_lines = (status.lines())
            .filter(|line| line.starts_with("VmRSS") || line.starts_with("RssAnon"));
        durations.sort_unstable();
        println!(
            "  {}: per round CPU {} µs, {:.2} wake-ups; median burst {:.2?}; {}",
            cluster.program.display(),
            (cpu_times.iter().sum::<Duration>() / round_count).as_micros(),
            run_counts.iter().sum::<u64>() as f64 / f64::from(round_count),
            durations[burst_count / 2],
            Vec::from_iter(memory_lines.flat_map(str::split_whitespace)).join(" "),
        );
    }
}

#[tokio::test]
#[ignore = "a benchmark"]
async fn measure_cost_per_round() {
    let programs = env::var_os("FROSTPROOF_SIGNER_PROGRAMS")
        .unwrap_or(env!("CARGO_BIN_EXE_frostproof-signer").into());
    let mut clusters = Vec::new();
    for program in env::split_paths(&programs) {
        let cluster = clusters.push_mut(Cluster::create("limits.initial_pool_size = 128"));
        cluster.program = program;
        cluster.start_signer().await;
        while cluster.pool.len() < 128 {
            cluster.receive_message().await;
        }
    }
    measure_rounds(&mut clusters, 1, 500, Duration::from_millis(25)).await;
    measure_rounds(&mut clusters, 128, 30, Duration::ZERO).await;
}
