//! The threads of jobs: one pool for each traffic class, since no thread can raise its priority again.
//!
//! They start on demand and end when idle. Those of releases and backfill yield their core to single
//! requests, also to those of other nodes on the machine. See `journal/decisions/signer-batches.md`.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use frostproof_protocol::wire::TrafficClass;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
};

use super::heap;
use crate::{Job, JobResult, machine::MAX_BACKFILL_JOB_COUNT};

/// Each thread has a heap, so a pool that outlasted its release would add the next one's peak to them.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct WorkerPools {
    max_thread_count: usize,
    /// By class. Only their blocking pools are used.
    runtimes: [Option<Runtime>; TrafficClass::ALL.len()],
}

impl WorkerPools {
    /// `max_thread_count` applies to each pool.
    pub fn new(max_thread_count: usize) -> Self {
        Self {
            // The hashing of a large statement must not delay that of a large case.
            max_thread_count: max_thread_count.max(2),
            runtimes: Default::default(),
        }
    }

    pub fn spawn_job(&mut self, job: Job) -> JoinHandle<JobResult> {
        let class = job.get_class();
        let runtime = self.runtimes[class as usize].get_or_insert_with(|| {
            // A thread that has just finished a job is not idle yet, so the pool would outgrow the jobs.
            let max_thread_count = match class {
                TrafficClass::Backfill => self.max_thread_count.min(MAX_BACKFILL_JOB_COUNT),
                _ => self.max_thread_count,
            };
            create_pool(class, max_thread_count).expect("a runtime without I/O needs no resources")
        });
        heap::retain_free_pages();
        runtime.spawn_blocking(|| job.run())
    }
}

impl Drop for WorkerPools {
    /// A task must not wait for the jobs.
    fn drop(&mut self) {
        (self.runtimes.iter_mut().filter_map(Option::take)).for_each(Runtime::shutdown_background);
    }
}

fn create_pool(class: TrafficClass, max_thread_count: usize) -> io::Result<Runtime> {
    // On a busy core, a thread gets 10% of another's time at 10, and 3.5% at 15. So no class starves.
    let (name, nice_increment) = match class {
        TrafficClass::Single => ("single-jobs", 0),
        TrafficClass::Release => ("release-jobs", 10),
        TrafficClass::Backfill => ("backfill-jobs", 15),
    };
    let thread_count = Arc::new(AtomicUsize::new(0));
    let started_count = thread_count.clone();
    Builder::new_current_thread()
        .thread_name(name)
        .max_blocking_threads(max_thread_count)
        .thread_keep_alive(IDLE_TIMEOUT)
        .on_thread_start(move || {
            started_count.fetch_add(1, Ordering::Relaxed);
            if nice_increment > 0 {
                super::priority::yield_to_other_threads(nice_increment);
            }
        })
        .on_thread_stop(move || {
            heap::trim_thread_arena();
            if thread_count.fetch_sub(1, Ordering::Relaxed) == 1 {
                heap::release_free_pages();
            }
        })
        .build()
}
