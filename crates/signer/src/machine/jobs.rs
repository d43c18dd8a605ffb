//! Arithmetic that runs on another thread, and the choice of the thread for each quantum of rounds.

use std::fmt;

use frostproof_protocol::wire::TrafficClass;

use super::Signer;

/// The rounds in one quantum of single requests. The cost per round falls steeply up to this many.
pub(super) const SINGLE_QUANTUM_ROUND_COUNT: usize = 16;
/// Enough for one check of all their group commitments, and short enough to spread over many cores.
const RELEASE_QUANTUM_ROUND_COUNT: usize = 32;
/// With a backlog, a round then costs a sixth less. Twice as many would take 2 MB more
/// (`journal/decisions/member-time-in-a-release.md`).
pub(super) const MAX_RELEASE_QUANTUM_ROUND_COUNT: usize = 64;
/// Bounds the memory of the quanta that have grown, all together.
const MAX_RELEASE_JOB_ROUND_COUNT: usize = 256;
/// No live round waits for a worker's quantum of backfill, so it can be longer. Twice as many would save 8%
/// of the CPU time, and take 6 MB more (`journal/decisions/signer-memory.md`).
const BACKFILL_QUANTUM_ROUND_COUNT: usize = 64;
/// The heap of each job's thread takes 1.4 MB, and this many sign 15,000 to 35,000 shares a second.
pub const MAX_BACKFILL_JOB_COUNT: usize = 3;
/// Without workers, a round waits for a quantum of other rounds before each of its stages.
const NO_WORKER_QUANTUM_ROUND_COUNT: usize = 8;

/// A computation that needs none of the signer's state.
pub struct Job {
    compute: Box<dyn FnOnce() -> JobResult + Send>,
    class: TrafficClass,
}

pub struct JobResult(pub(super) Box<dyn FnOnce(&mut Signer) + Send>);

impl Job {
    /// `compute` runs on any thread, and `apply` in [`Signer::handle_job_result`].
    pub(super) fn new<T: Send + 'static>(
        class: TrafficClass,
        compute: impl FnOnce() -> T + Send + 'static,
        apply: impl FnOnce(&mut Signer, T) + Send + 'static,
    ) -> Self {
        let compute = Box::new(|| {
            let value = compute();
            JobResult(Box::new(|signer| apply(signer, value)))
        });
        Self { compute, class }
    }

    /// Returns the priority of the job's thread. Work that serves no one class counts as `Release`.
    pub fn get_class(&self) -> TrafficClass {
        self.class
    }

    pub fn run(self) -> JobResult {
        (self.compute)()
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Job")
    }
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Verification,
    Signing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Placement {
    /// On the state machine's thread.
    Inline,
    Worker,
}

/// Counts the running jobs of rounds. Each class has its own limit, so that none waits for another's
/// jobs, and a coordinator that lies about the class takes no job from another class (P9).
pub(super) struct Workers {
    /// 0 runs all rounds inline.
    max_job_count: usize,
    /// By class and stage.
    job_counts: [[usize; 2]; TrafficClass::ALL.len()],
}

impl Workers {
    pub fn new(max_job_count: usize) -> Self {
        Self {
            max_job_count,
            job_counts: Default::default(),
        }
    }

    pub fn get_max_job_count(&self) -> usize {
        self.max_job_count
    }

    pub fn is_idle(&self) -> bool {
        self.job_counts
            .as_flattened()
            .iter()
            .all(|count| *count == 0)
    }

    pub fn count_jobs(&self, class: TrafficClass) -> usize {
        self.job_counts[class as usize].iter().sum()
    }

    fn get_quantum_round_count(&self, class: TrafficClass) -> usize {
        match class {
            _ if self.max_job_count == 0 => NO_WORKER_QUANTUM_ROUND_COUNT,
            TrafficClass::Backfill => BACKFILL_QUANTUM_ROUND_COUNT,
            TrafficClass::Release => RELEASE_QUANTUM_ROUND_COUNT,
            TrafficClass::Single => SINGLE_QUANTUM_ROUND_COUNT,
        }
    }

    /// Returns the size of the next quantum. A release's verification grows once every worker can have as
    /// much, since fewer signatures of one key, and fewer terms of one sum, cost more each.
    pub fn select_round_count(
        &self,
        class: TrafficClass,
        stage: Stage,
        waiting_count: usize,
    ) -> usize {
        let round_count = self.get_quantum_round_count(class);
        if class != TrafficClass::Release || self.max_job_count == 0 {
            return round_count;
        }
        let divided_count = match stage {
            Stage::Verification => waiting_count.min(MAX_RELEASE_JOB_ROUND_COUNT),
            // What was verified together shares one reply.
            Stage::Signing => MAX_RELEASE_JOB_ROUND_COUNT,
        };
        (divided_count / self.max_job_count).clamp(round_count, MAX_RELEASE_QUANTUM_ROUND_COUNT)
    }

    /// Returns where the next quantum of `round_count` waiting rounds runs, or `None` if it waits for
    /// the end of a job.
    pub fn select_placement(
        &self,
        class: TrafficClass,
        stage: Stage,
        round_count: usize,
    ) -> Option<Placement> {
        let job_count = self.count_jobs(class);
        let quantum_round_count = self.get_quantum_round_count(class);
        // A few single requests take less time here than the wake-ups of another thread.
        let is_short =
            class == TrafficClass::Single && job_count == 0 && round_count <= quantum_round_count;
        // Backfill accumulates while a job of its stage runs, as bytes do in Nagle's algorithm.
        let is_accumulating = class == TrafficClass::Backfill
            && self.job_counts[class as usize][stage as usize] > 0
            && round_count < quantum_round_count;
        if round_count == 0 {
            None
        } else if is_short || self.max_job_count == 0 {
            Some(Placement::Inline)
        } else {
            let max_job_count = match class {
                TrafficClass::Backfill => self.max_job_count.min(MAX_BACKFILL_JOB_COUNT),
                _ => self.max_job_count,
            };
            (job_count < max_job_count && !is_accumulating).then_some(Placement::Worker)
        }
    }

    pub fn start_job(&mut self, class: TrafficClass, stage: Stage) {
        self.job_counts[class as usize][stage as usize] += 1;
    }

    pub fn finish_job(&mut self, class: TrafficClass, stage: Stage) {
        let count = &mut self.job_counts[class as usize][stage as usize];
        *count = count.checked_sub(1).expect("the job was started");
    }
}
