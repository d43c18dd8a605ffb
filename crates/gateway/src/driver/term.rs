//! One term of leadership: the tasks that verify results and propose commands.

use std::{future::pending, mem, time::Duration};

use bytes::Bytes;
use frostproof_flow::{Cost, ROUND_COST};
use frostproof_replication::{MAX_COMMAND_BYTES, Replica};
use frostproof_store::Command;
use tokio::task::JoinSet;

use crate::{Gateway, Now, Verdict, Verification};

const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Checks of up to this cost run on the driver's own thread, which saves two wake-ups. More arrive
/// together when the driver is busy, and they go to other threads in jobs of this cost.
const VERIFICATION_JOB_COST: Cost = 8 * ROUND_COST;

pub(super) struct Term {
    pub(super) number: u64,
    pub(super) requested_successor: Option<usize>,
    replica: Replica,
    queued_commands: Vec<Bytes>,
    queued_bytes: usize,
    /// Dropped with the term; the next leader proposes whatever is still needed.
    proposals: JoinSet<()>,
    verifications: JoinSet<Vec<Verdict>>,
}

impl Term {
    pub(super) fn new(number: u64, replica: Replica) -> Self {
        Self {
            number,
            requested_successor: None,
            replica,
            queued_commands: Vec::new(),
            queued_bytes: 0,
            proposals: JoinSet::new(),
            verifications: JoinSet::new(),
        }
    }

    pub(super) fn run_verifications(&mut self, gateway: &mut Gateway, now: Now) {
        let (mut job, mut job_cost) = (Vec::new(), 0);
        let mut is_busy = false;
        while let Some(verification) = gateway.poll_verification() {
            let cost = verification.get_cost();
            if cost > VERIFICATION_JOB_COST {
                self.spawn_job(vec![verification]);
                continue;
            }
            if job_cost + cost > VERIFICATION_JOB_COST {
                self.spawn_job(mem::take(&mut job));
                (job_cost, is_busy) = (0, true);
            }
            job.push(verification);
            job_cost += cost;
        }
        if is_busy {
            self.spawn_job(mem::take(&mut job));
        }
        let finished_jobs = std::iter::from_fn(|| self.verifications.try_join_next()?.ok());
        for verdict in finished_jobs
            .flatten()
            .chain(job.into_iter().map(Verification::run))
        {
            gateway.handle_verdict(now, verdict);
        }
    }

    fn spawn_job(&mut self, job: Vec<Verification>) {
        (self.verifications).spawn_blocking(|| job.into_iter().map(Verification::run).collect());
    }

    /// Adds `command` to the next proposal, which holds up to `MAX_COMMAND_BYTES`.
    pub(super) fn queue_command(&mut self, command: &Command) {
        let command = command.encode();
        if self.queued_bytes + command.len() > MAX_COMMAND_BYTES {
            self.propose_queued_commands();
        }
        self.queued_bytes += command.len();
        self.queued_commands.push(command);
    }

    /// Retries the proposal until it is committed or the term ends.
    pub(super) fn propose_queued_commands(&mut self) {
        if self.queued_commands.is_empty() {
            return;
        }
        let commands = mem::take(&mut self.queued_commands);
        self.queued_bytes = 0;
        while self.proposals.try_join_next().is_some() {}
        let replica = self.replica.clone();
        self.proposals.spawn(async move {
            while replica.propose_all(commands.clone()).await.is_err() {
                tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
            }
        });
    }
}

/// Waits for a job of the term to finish. Cancel-safe.
pub(super) async fn receive_verdicts(term: &mut Option<Term>) -> Vec<Verdict> {
    if let Some(term) = term
        && let Some(result) = term.verifications.join_next().await
    {
        // A job is cancelled only when the runtime shuts down.
        return result.unwrap_or_default();
    }
    pending().await
}
