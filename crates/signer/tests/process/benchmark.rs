//! The cost of a round in one signer process. Linux only; `docs/signer.md` has the command.

use std::{
    fs,
    time::{Duration, Instant},
};

use frostproof_protocol::wire::{CoordinatorToSigner, MAX_POOL_SIZE, RoundOutcome, encode_message};

use crate::cluster::Cluster;

/// Returns the CPU time and the number of times on a CPU, summed over the signer's threads.
fn read_schedule_totals(cluster: &Cluster) -> (Duration, u64) {
    let (mut nanoseconds, mut run_count) = (0, 0);
    for task in fs::read_dir(format!("/proc/{}/task", cluster.get_pid())).unwrap() {
        let text = fs::read_to_string(task.unwrap().path().join("schedstat")).unwrap();
        let fields: Vec<u64> = text
            .split_whitespace()
            .map(|field| field.parse().unwrap())
            .collect();
        nanoseconds += fields[0];
        run_count += fields[2];
    }
    (Duration::from_nanos(nanoseconds), run_count)
}

async fn measure_rounds(
    cluster: &mut Cluster,
    burst_size: usize,
    burst_count: usize,
    gap: Duration,
) {
    let (start_cpu_time, start_run_count) = read_schedule_totals(cluster);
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
    let (cpu_time, run_count) = read_schedule_totals(cluster);
    let round_count = (burst_size * burst_count) as u32;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.get_pid())).unwrap();
    let memory_lines = status
        .lines()
        .filter(|line| line.starts_with("VmRSS") || line.starts_with("RssAnon"));
    println!(
        "  bursts of {burst_size}, gap {gap:?}; per round: CPU {:?}, elapsed {:?}, {:.2} wake-ups; {}",
        (cpu_time - start_cpu_time) / round_count,
        service_time / round_count,
        (run_count - start_run_count) as f64 / f64::from(round_count),
        memory_lines
            .flat_map(str::split_whitespace)
            .collect::<Vec<_>>()
            .join(" "),
    );
}

#[tokio::test]
#[ignore = "a benchmark"]
async fn measure_cost_per_round() {
    for thread_count in [1, 4] {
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
