//! The cost of a round in one signer process. Linux only; `docs/signer.md` has the command.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use frostproof_protocol::wire::{CoordinatorToSigner, MAX_POOL_SIZE, RoundOutcome, encode_message};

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

async fn measure_rounds(
    cluster: &mut Cluster,
    burst_size: usize,
    burst_count: usize,
    gap: Duration,
) {
    let start_totals = read_thread_totals(cluster);
    let mut service_time = Duration::ZERO;
    for burst_index in 0..burst_count {
        let requests: Vec<_> = (0..burst_size)
            .map(|index| {
                cluster.create_request(
                    index % 24,
                    &format!("{gap:?}-{burst_size}-{burst_index}-{index}"),
                )
            })
            .collect();
        tokio::time::sleep(gap).await;
        let started_at = Instant::now();
        requests
            .into_iter()
            .for_each(|request| cluster.send_request(request));
        for _ in 0..burst_size {
            assert!(matches!(
                cluster.receive_message().await,
                Some(RoundOutcome::Share(_))
            ));
        }
        service_time += started_at.elapsed();
    }
    let (cpu_times, run_counts): (Vec<_>, Vec<_>) = (read_thread_totals(cluster).iter())
        .map(|(path, end)| (end.0 - start_totals[path].0, end.1 - start_totals[path].1))
        .unzip();
    let round_count = (burst_size * burst_count) as u32;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.get_pid())).unwrap();
    let memory_lines = status
        .lines()
        .filter(|line| line.starts_with("VmRSS") || line.starts_with("RssAnon"));
    println!(
        "  bursts of {burst_size}, gap {gap:?}; per round: CPU {:?}, in the busiest thread {:?}, elapsed {:?}, {:.2} wake-ups; {}",
        cpu_times.iter().sum::<Duration>() / round_count,
        *cpu_times.iter().max().unwrap() / round_count,
        service_time / round_count,
        run_counts.iter().sum::<u64>() as f64 / f64::from(round_count),
        memory_lines
            .flat_map(str::split_whitespace)
            .collect::<Vec<_>>()
            .join(" "),
    );
}

#[tokio::test]
#[ignore = "a benchmark"]
async fn measure_cost_per_round() {
    for thread_count in [1, 8] {
        println!("worker_threads = {thread_count}");
        let settings =
            format!("worker_threads = {thread_count}\nlimits.rounds_per_second = 1000000");
        let mut cluster = Cluster::start(&settings).await;
        measure_rounds(&mut cluster, 1, 24, Duration::from_millis(250)).await;
        measure_rounds(&mut cluster, 1, 2000, Duration::from_millis(1)).await;
        let count = (MAX_POOL_SIZE - cluster.pool.len()) as u16;
        let message = CoordinatorToSigner::RequestCommitments { count };
        cluster.coordinator.send_frame(encode_message(&message));
        while cluster.pool.len() < MAX_POOL_SIZE {
            cluster.receive_message().await;
        }
        measure_rounds(&mut cluster, MAX_POOL_SIZE, 20, Duration::ZERO).await;
    }
}
