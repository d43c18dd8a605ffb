//! Runs the jobs of large calls in order of arrival, on a bounded number of blocking threads.
//!
//! A worker takes the next job itself. A semaphore would assign the free permit to a waiting call,
//! and nothing would run until that call's busy thread polled it (`journal/overload.md`).

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Mutex, MutexGuard},
};

use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct JobQueue(Mutex<QueueState>);

struct QueueState {
    /// By sequence number. Each belongs to a waiting call.
    jobs: BTreeMap<u64, Job>,
    next_sequence: u64,
    /// How many more workers may start.
    spare_worker_count: usize,
}

/// Removes the job from the queue when its call ends, since the call's memory permits end too.
struct QueuedJob<'a> {
    queue: &'a JobQueue,
    sequence: u64,
}

impl JobQueue {
    pub fn new(max_worker_count: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(QueueState {
            jobs: BTreeMap::new(),
            next_sequence: 0,
            spare_worker_count: max_worker_count,
        })))
    }

    /// Dropping the future drops `work`, unless it has started.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let _queued_job = self.push_job(Box::new(|| {
            let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
        }));
        let result = receiver.await.expect("a job stays queued until it runs");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn push_job(self: &Arc<Self>, job: Job) -> QueuedJob<'_> {
        let mut state = self.lock_state();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.jobs.insert(sequence, job);
        if state.spare_worker_count > 0 {
            state.spare_worker_count -= 1;
            drop(state);
            let queue = self.clone();
            tokio::task::spawn_blocking(move || {
                while let Some(job) = queue.pop_job() {
                    job();
                }
            });
        }
        QueuedJob {
            queue: self,
            sequence,
        }
    }

    /// After `None`, the calling worker must end.
    fn pop_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        let job = state.jobs.pop_first().map(|(_, job)| job);
        state.spare_worker_count += usize::from(job.is_none());
        job
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().expect("job queue lock is poisoned")
    }
}

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        // The job's body is freed after the lock is released.
        let _job = self.queue.lock_state().jobs.remove(&self.sequence);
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
        let queued_job = queue.push_job(Box::new(move || {
            start_sender.send(()).unwrap();
            end_receiver.recv().unwrap_err();
        }));
        start_receiver.await.unwrap();
        drop(queued_job);
        (queue, end_sender)
    }

    #[tokio::test]
    async fn call_that_is_not_polled_delays_no_later_job() {
        let (queue, end_sender) = create_blocked_queue().await;
        let mut stalled_call = pin!(queue.run_job(|| 1));
        assert_eq!(stalled_call.as_mut().now_or_never(), None);
        drop(end_sender);
        let later_call = tokio::time::timeout(Duration::from_secs(60), queue.run_job(|| 2));
        assert_eq!(later_call.await, Ok(2));
        assert_eq!(stalled_call.now_or_never(), Some(1));
    }

    #[tokio::test]
    async fn dropped_call_frees_its_queued_job() {
        let (queue, _end_sender) = create_blocked_queue().await;
        let body = Arc::new(());
        let weak_body = Arc::downgrade(&body);
        let mut call = Box::pin(queue.run_job(move || drop(body)));
        assert_eq!(call.as_mut().now_or_never(), None);
        assert_eq!(weak_body.strong_count(), 1);
        drop(call);
        assert_eq!(weak_body.strong_count(), 0);
    }
}
