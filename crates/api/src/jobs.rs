//! Work that must not run on the threads that serve connections.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use frostproof_protocol::{Hash, Priority};
use frostproof_store::StoreReader;

use crate::{
    call_memory::CallMemory,
    job_queue::{JobOwner, JobQueue},
    limits::CallSize,
    problem::Problem,
};

/// These threads mostly wait for the network.
const ARCHIVE_THREAD_COUNT: usize = 8;

/// Where a computation runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobClass {
    /// On the caller's thread.
    SmallCall,
    LargeCall,
    /// On threads of its own, so that no live job waits for one of these.
    Backfill,
}

impl JobClass {
    pub fn new(call_size: CallSize, priority: Priority) -> Self {
        match (call_size, priority) {
            (CallSize::Small, _) => Self::SmallCall,
            (CallSize::Large, Priority::Normal) => Self::LargeCall,
            (CallSize::Large, Priority::Backfill) => Self::Backfill,
        }
    }
}

/// The queues bound the blocking threads, each of which holds about a megabyte of heap.
pub(crate) struct Jobs {
    max_job_count: usize,
    computation_queue: Arc<JobQueue>,
    backfill_queue: Arc<JobQueue>,
    read_queue: Arc<JobQueue>,
    list_queue: Arc<JobQueue>,
    /// So that a slow object store delays no other read.
    archive_queue: Arc<JobQueue>,
    memory: Arc<CallMemory>,
}

impl Jobs {
    pub fn new(thread_count: usize, memory: Arc<CallMemory>) -> Arc<Self> {
        // The other half of the threads' cores stays free for small calls, replication and dispatch.
        let max_job_count = thread_count.div_ceil(2);
        Arc::new(Self {
            max_job_count,
            computation_queue: JobQueue::new(max_job_count),
            // One of these threads accepts about 50,000 requests per second.
            backfill_queue: JobQueue::new(thread_count.div_ceil(4)),
            read_queue: JobQueue::new(2 * thread_count),
            list_queue: JobQueue::new(max_job_count),
            archive_queue: JobQueue::new(ARCHIVE_THREAD_COUNT),
            memory,
        })
    }

    /// Returns how many computations of large calls run at once.
    pub fn get_max_job_count(&self) -> usize {
        self.max_job_count
    }

    /// Runs `work`, which reads a few records from the disk.
    pub async fn run_read<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.read_queue.run_job(None, work).await
    }

    /// Runs `work`, which may wait for the object store.
    pub async fn run_archive_read<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.archive_queue.run_job(None, work).await
    }

    /// Runs `work` on this thread for a small call, and in a fair queue for a large one.
    pub async fn run_computation<T: Send + 'static>(
        &self,
        owner: JobOwner,
        class: JobClass,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let queue = match class {
            JobClass::SmallCall => return work(),
            JobClass::LargeCall => &self.computation_queue,
            JobClass::Backfill => &self.backfill_queue,
        };
        queue.run_job(owner, work).await
    }

    /// Builds a response from many records.
    pub async fn build_list_response<T: IntoResponse>(
        &self,
        token_hash: Hash,
        work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
    ) -> Result<Response, Problem> {
        self.build_response(&self.list_queue, token_hash, work)
            .await
    }

    /// Builds a response from many requests, which may be archived.
    pub async fn build_request_list<T: IntoResponse>(
        &self,
        token_hash: Hash,
        reader: &StoreReader,
        work: impl Fn(&StoreReader) -> Result<T, Problem> + Send + Sync + 'static,
    ) -> Result<Response, Problem> {
        (self.build_from_requests(&self.list_queue, token_hash, reader, work)).await
    }

    /// Builds a response from one request, which may be large or archived.
    pub async fn build_large_response<T: IntoResponse>(
        &self,
        token_hash: Hash,
        reader: &StoreReader,
        work: impl Fn(&StoreReader) -> Result<T, Problem> + Send + Sync + 'static,
    ) -> Result<Response, Problem> {
        (self.build_from_requests(&self.computation_queue, token_hash, reader, work)).await
    }

    /// Repeats `work` in the archive's queue if it needs the object store.
    async fn build_from_requests<T: IntoResponse>(
        &self,
        queue: &Arc<JobQueue>,
        token_hash: Hash,
        reader: &StoreReader,
        work: impl Fn(&StoreReader) -> Result<T, Problem> + Send + Sync + 'static,
    ) -> Result<Response, Problem> {
        let work = Arc::new(work);
        let build_with = |queue, reader: StoreReader| {
            let work = work.clone();
            self.build_response(queue, token_hash, move || work(&reader))
        };
        match build_with(queue, reader.clone()).await {
            Err(problem) if problem.needs_archive => {
                build_with(&self.archive_queue, reader.with_archive_access()).await
            }
            result => result,
        }
    }

    /// The response is encoded and charged before the next job of `queue` starts.
    async fn build_response<T: IntoResponse>(
        &self,
        queue: &Arc<JobQueue>,
        token_hash: Hash,
        work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
    ) -> Result<Response, Problem> {
        let memory = self.memory.clone();
        let job = move || memory.charge_response(token_hash, work()?.into_response());
        queue.run_job(Some(token_hash), job).await
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, sync::RwLock, thread};

    use futures::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn queued_jobs_share_a_bounded_number_of_threads() {
        const JOB_COUNT: usize = 100;
        let jobs = Jobs::new(2, CallMemory::new(&Default::default()));
        // No job ends before all are queued, so without a bound each would get a thread.
        let gate = Arc::new(RwLock::new(()));
        let create_job = || {
            let gate = gate.clone();
            move || gate.read().map(|_| thread::current().id()).unwrap()
        };
        let (id_sender, list_thread_ids) = std::sync::mpsc::channel();
        let run_jobs = async |_| {
            let (list_job, id_sender) = (create_job(), id_sender.clone());
            let build_list = move || {
                id_sender
                    .send(list_job())
                    .map_err(Problem::from_unavailable)
            };
            let (read_id, archive_id, computation_id, backfill_id, response) = tokio::join!(
                jobs.run_read(create_job()),
                jobs.run_archive_read(create_job()),
                jobs.run_computation(None, JobClass::LargeCall, create_job()),
                jobs.run_computation(None, JobClass::Backfill, create_job()),
                jobs.build_list_response(Hash([0; 32]), build_list),
            );
            response.unwrap();
            [read_id, archive_id, computation_id, backfill_id]
        };
        let mut calls = Vec::from_iter((0..JOB_COUNT).map(|index| Box::pin(run_jobs(index))));
        {
            let _guard = gate.write().unwrap();
            assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
        }
        let mut thread_ids = HashSet::<_>::from_iter(join_all(calls).await.concat());
        thread_ids.extend(list_thread_ids.try_iter());
        // Four read, two compute and one lists.
        let max_thread_count = 7 + ARCHIVE_THREAD_COUNT;
        assert!(
            thread_ids.len() <= max_thread_count,
            "{} threads",
            thread_ids.len()
        );
    }
}
