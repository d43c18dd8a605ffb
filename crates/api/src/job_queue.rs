//! Runs jobs in equal turns for each token, on a bounded number of blocking threads.
//!
//! A worker takes the next job itself. A semaphore would assign the free permit to a waiting call,
//! and nothing would run until that call's busy thread polled it (`journal/decisions/overload.md`).

use std::{
    collections::{BTreeMap, HashMap},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Mutex, MutexGuard},
};

use frostproof_protocol::Hash;
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;
/// A token's hash. All jobs without one share their turns.
pub(crate) type JobOwner = Option<Hash>;
/// A round and a sequence number.
type JobKey = (u64, u64);

pub(crate) struct JobQueue(Mutex<QueueState>);

struct QueueState {
    /// Each belongs to a waiting call.
    jobs: BTreeMap<JobKey, (JobOwner, Job)>,
    /// No value is zero.
    job_counts: HashMap<JobOwner, u64>,
    /// Of the job that started last.
    round: u64,
    next_sequence: u64,
    worker_count: usize,
    max_worker_count: usize,
}

/// Removes the job from the queue when its call ends, since the call's memory permits end too.
struct QueuedJob<'a> {
    queue: &'a JobQueue,
    key: JobKey,
}

impl JobQueue {
    pub fn new(max_worker_count: usize) -> Arc<Self> {
        assert!(max_worker_count > 0, "max_worker_count is 0");
        Arc::new(Self(Mutex::new(QueueState {
            jobs: BTreeMap::new(),
            job_counts: HashMap::new(),
            round: 0,
            next_sequence: 0,
            worker_count: 0,
            max_worker_count,
        })))
    }

    /// Dropping the future drops `work`, unless it has started.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        owner: JobOwner,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let _queued_job = self.push_job(
            owner,
            Box::new(|| {
                let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
            }),
        );
        let result = receiver.await.expect("a job stays queued until it runs");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn push_job(self: &Arc<Self>, owner: JobOwner, job: Job) -> QueuedJob<'_> {
        let mut state = self.lock_state();
        let key = state.insert_job(owner, job);
        if state.worker_count < state.max_worker_count {
            state.worker_count += 1;
            drop(state);
            let queue = self.clone();
            tokio::task::spawn_blocking(move || {
                while let Some(job) = queue.pop_job() {
                    job();
                }
            });
        }
        QueuedJob { queue: self, key }
    }

    /// After `None`, the calling worker must end.
    fn pop_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        let job = (state.jobs.keys().next().copied()).and_then(|key| {
            state.round = key.0;
            state.remove_job(key)
        });
        if job.is_none() {
            assert!(
                state.job_counts.is_empty(),
                "job_counts counts a job that is not queued"
            );
            state.worker_count -= 1;
        }
        job
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().expect("job queue lock is poisoned")
    }
}

impl QueueState {
    fn insert_job(&mut self, owner: JobOwner, job: Job) -> JobKey {
        let job_count = self.job_counts.entry(owner).or_default();
        *job_count += 1;
        let key = (self.round + *job_count, self.next_sequence);
        self.next_sequence += 1;
        self.jobs.insert(key, (owner, job));
        key
    }

    fn remove_job(&mut self, key: JobKey) -> Option<Job> {
        let (owner, job) = self.jobs.remove(&key)?;
        match self.job_counts[&owner] - 1 {
            0 => self.job_counts.remove(&owner),
            job_count => self.job_counts.insert(owner, job_count),
        };
        Some(job)
    }
}

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        // The job's body is freed after the lock is released.
        let _job = self.queue.lock_state().remove_job(self.key);
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::mpsc, time::Duration};

    use futures::FutureExt;

    use super::*;

    /// Returns a queue with one worker, which is busy until the sender is dropped.
    async fn create_blocked_queue() -> (Arc<JobQueue>, mpsc::Sender<()>) {
        let queue = JobQueue::new(1);
        let (start_sender, start_receiver) = oneshot::channel();
        let (end_sender, end_receiver) = mpsc::channel();
        let queued_job = queue.push_job(
            None,
            Box::new(move || {
                start_sender.send(()).unwrap();
                end_receiver.recv().unwrap_err();
            }),
        );
        start_receiver.await.unwrap();
        drop(queued_job);
        (queue, end_sender)
    }

    #[tokio::test]
    async fn backlog_of_one_token_puts_one_job_ahead_of_another_token() {
        let (queue, end_sender) = create_blocked_queue().await;
        let (order_sender, order_receiver) = mpsc::channel();
        let _queued_jobs = [1, 1, 1, 2].map(|owner| {
            let sender = order_sender.clone();
            queue.push_job(
                Some(Hash([owner; 32])),
                Box::new(move || sender.send(owner).unwrap()),
            )
        });
        drop((order_sender, end_sender));
        assert_eq!(Vec::from_iter(order_receiver), [1, 2, 1, 1]);
    }

    #[tokio::test]
    async fn call_that_is_not_polled_delays_no_later_job() {
        let (queue, end_sender) = create_blocked_queue().await;
        let mut stalled_call = pin!(queue.run_job(None, || 1));
        assert_eq!(stalled_call.as_mut().now_or_never(), None);
        drop(end_sender);
        let later_call = tokio::time::timeout(Duration::from_secs(60), queue.run_job(None, || 2));
        assert_eq!(later_call.await, Ok(2));
        assert_eq!(stalled_call.now_or_never(), Some(1));
    }

    #[tokio::test]
    async fn dropped_call_frees_its_queued_job() {
        let (queue, _end_sender) = create_blocked_queue().await;
        let body = Arc::new(());
        let weak_body = Arc::downgrade(&body);
        let mut call = Box::pin(queue.run_job(None, move || drop(body)));
        assert_eq!(call.as_mut().now_or_never(), None);
        assert_eq!(weak_body.strong_count(), 1);
        drop(call);
        assert_eq!(weak_body.strong_count(), 0);
    }
}
