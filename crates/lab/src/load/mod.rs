//! The load generator. Requests are sent at their scheduled times whatever the cluster does, and
//! latency runs from that time to the verified signature. Only a bulk load waits for results.

mod bulk;
mod gateways;
mod payload;
mod report;
mod submitter;
mod workload;

use std::{
    collections::{BTreeMap, HashSet},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use ed25519_dalek::VerifyingKey;
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::sync::CancellationToken;

pub use payload::{PAYLOAD_TYPE, build_message, build_payload, is_signature_valid};
pub use report::{LoadReport, Outcome, Percentiles, Sample};
use submitter::Submitter;
pub use workload::Workload;
use workload::{Priority, Submission, SubmissionKind};

use crate::{clock::get_unix_time, history::HistoryWriter};

const LOAD_NICE_VALUE: i32 = -10;

/// All that the load generator knows about a cluster.
#[derive(Clone, Debug)]
pub struct LoadTarget {
    /// The gateways' URLs for the clients of each region. A cluster without regions has region 0.
    pub urls_by_region: BTreeMap<usize, Vec<String>>,
    pub token: String,
    pub groups: Vec<TargetGroup>,
}

#[derive(Clone, Debug)]
pub struct TargetGroup {
    pub id: String,
    pub key: VerifyingKey,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LoadOptions<'a> {
    pub seed: u64,
    /// Time zero of the schedule. The default is now.
    pub start_unix_ms: Option<u64>,
    /// The client history is appended to this file.
    pub history_path: Option<&'a Path>,
}

/// Returns when every request has a result or has timed out. Needs a multi-threaded runtime.
pub async fn run_load(
    target: &LoadTarget,
    workload: &Workload,
    options: LoadOptions<'_>,
) -> Result<LoadReport> {
    let submitter = Arc::new(create_submitter(target, workload, options.history_path)?);
    let now = get_unix_time();
    let start_time = options.start_unix_ms.map_or(now, Duration::from_millis);
    // A late start counts toward the latency, like any other delay of the generator.
    let lateness = now.saturating_sub(start_time);
    ensure!(
        lateness < submitter.timeout,
        "the start time passed {lateness:.0?} ago"
    );
    let time_zero = Instant::now() + start_time.saturating_sub(now) - lateness;
    let duration = Duration::from_secs_f64(workload.duration_s);

    let (samples, group_count, duration) = match workload.bulk_window {
        Some(window) => {
            let (samples, group_count) =
                bulk::send_catalogue(&submitter, workload, window, options.seed, time_zero.into())
                    .await?;
            // The rate covers the last batches too, whose requests were partly signed in time.
            let ends = samples.iter().map(|sample| sample.offset + sample.elapsed);
            let duration = ends.fold(duration, Duration::max);
            (samples, group_count, duration)
        }
        None => {
            let samples = send_schedule(&submitter, workload, options.seed, time_zero).await?;
            let groups = HashSet::<_>::from_iter(samples.iter().map(|sample| sample.group_index));
            (samples, groups.len(), duration)
        }
    };
    let submitter = Arc::into_inner(submitter).context("a submission is still running")?;
    if let Some(history) = submitter.history {
        history.close().context("cannot write the client history")?;
    }
    let start_unix_ms = start_time.as_millis() as u64;
    Ok(LoadReport {
        hedge_count: (submitter.shared_pools.iter())
            .map(|(_, pool)| pool.failover.get_hedge_count())
            .sum(),
        group_count,
        group_ids: submitter.groups.into_iter().map(|group| group.id).collect(),
        ..LoadReport::new(start_unix_ms, duration, samples)
    })
}

async fn send_schedule(
    submitter: &Arc<Submitter>,
    workload: &Workload,
    seed: u64,
    time_zero: Instant,
) -> Result<Vec<Sample>> {
    // The schedule bounds this channel.
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let cancellation = CancellationToken::new();
    let _cancel_on_drop = cancellation.clone().drop_guard();
    let (schedule, shared_submitter) = (workload.clone(), submitter.clone());
    let runtime = Handle::current();
    // A thread sleeps with microsecond precision, and a tokio timer with millisecond precision.
    let scheduler = std::thread::spawn(move || {
        raise_thread_priority();
        let mut sequence = 0;
        let group_count = shared_submitter.groups.len();
        for submission in schedule.generate_submissions(group_count, seed) {
            let scheduled_at = time_zero + submission.offset;
            std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
            if cancellation.is_cancelled() {
                return;
            }
            let first_sequence = sequence;
            sequence += submission.items.len() as u64;
            let (submitter, sender) = (shared_submitter.clone(), sender.clone());
            runtime.spawn(async move {
                let sample =
                    submitter.run_submission(submission, first_sequence, scheduled_at.into());
                // The receiver is gone only if the run was cancelled.
                let _ = sender.send(sample.await);
            });
        }
    });
    let duration = Duration::from_secs_f64(workload.duration_s);
    tokio::time::sleep_until((time_zero + duration).into()).await;
    let mut samples = Vec::new();
    while receiver.recv_many(&mut samples, usize::MAX).await > 0 {}
    ensure!(scheduler.join().is_ok(), "the load scheduler panicked");
    Ok(samples)
}

/// Keeps the calling thread on schedule when the nodes saturate the same machine, as a client on
/// another machine would be. Without the privilege it has no effect, and `send_delay` shows that.
pub fn raise_thread_priority() {
    // On Linux this applies to the calling thread, and to threads and processes that it starts.
    let _ = rustix::process::setpriority_process(None, LOAD_NICE_VALUE);
}

fn create_submitter(
    target: &LoadTarget,
    workload: &Workload,
    history_path: Option<&Path>,
) -> Result<Submitter> {
    workload.validate()?;
    let mut groups = target.groups.clone();
    if let Some(id) = &workload.group {
        groups.retain(|group| group.id == *id);
        ensure!(!groups.is_empty(), "group is {id:?}: no such group");
    }
    ensure!(!groups.is_empty(), "the cluster has no groups");
    let shared_pools = (target.urls_by_region.iter()).map(|(region, urls)| {
        Ok((
            *region,
            gateways::GatewayPool::new(urls, &target.token, workload)?,
        ))
    });
    Ok(Submitter {
        shared_pools: shared_pools.collect::<Result<_>>()?,
        submission_count: Default::default(),
        priority: workload.priority,
        groups,
        history: history_path.map(HistoryWriter::open).transpose()?,
        key_prefix: hex::encode(rand::random::<[u8; 5]>()),
        deadline_s: workload.deadline_s,
        timeout: Duration::from_secs_f64(workload.timeout_s),
    })
}
