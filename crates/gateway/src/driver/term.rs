//! One term of leadership: the tasks that verify results and propose commands.

use std::{future::pending, mem, time::Duration};

use bytes::Bytes;
use frostproof_flow::{Cost, ROUND_COST};
use frostproof_replication::{LARGE_COMMAND_BYTES, MAX_COMMAND_BYTES, Replica};
use frostproof_store::Command;
use tokio::task::JoinSet;

use crate::{Gateway, Now, Verdict, Verification, handover::TransferGracePeriod};

const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Checks of up to this cost run on the driver's own thread, which saves two wake-ups. More arrive
/// together when the driver is busy, and they go to other threads in jobs of this cost.
const VERIFICATION_JOB_COST: Cost = 8 * ROUND_COST;

pub(super) struct Term {
    pub(super) number: u64,
    pub(super) requested_successor: Option<usize>,
    pub(super) transfer_grace_period: TransferGracePeriod,
    replica: Replica,
    queued_commands: Vec<Bytes>,
    /// Dropped with the term; the next leader proposes whatever is still needed.
    proposals: JoinSet<()>,
    verifications: JoinSet<Vec<Verdict>>,
}

impl Term {
    pub(super) fn new(number: u64, replica: Replica, now: Now) -> Self {
        Self {
            number,
            requested_successor: None,
            transfer_grace_period: TransferGracePeriod::new(now.monotonic),
            replica,
            queued_commands: Vec::new(),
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

    pub(super) fn queue_command(&mut self, command: &Command) {
        self.queued_commands.push(command.encode());
    }

    /// Retries each proposal until it is committed or the term ends.
    pub(super) fn propose_queued_commands(&mut self) {
        for commands in group_commands(mem::take(&mut self.queued_commands)) {
            while self.proposals.try_join_next().is_some() {}
            let replica = self.replica.clone();
            (self.proposals).spawn(async move { commit_commands(&replica, commands).await });
        }
    }
}

async fn commit_commands(replica: &Replica, commands: Vec<Bytes>) {
    while replica.propose_all(commands.clone()).await.is_err() {
        tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
    }
}

/// Returns proposals of up to `MAX_COMMAND_BYTES`. A large case or bundle waits for all earlier
/// large commands, so it shares its proposal with no other group's result (P9).
fn group_commands(commands: Vec<Bytes>) -> Vec<Vec<Bytes>> {
    let mut proposals: Vec<Vec<Bytes>> = Vec::new();
    let mut free_bytes = 0;
    for command in commands {
        let charged_bytes = match command.len() > LARGE_COMMAND_BYTES {
            true => MAX_COMMAND_BYTES,
            false => command.len(),
        };
        match proposals.last_mut() {
            Some(proposal) if charged_bytes <= free_bytes => proposal.push(command),
            _ => {
                proposals.push(vec![command]);
                free_bytes = MAX_COMMAND_BYTES;
            }
        }
        free_bytes -= charged_bytes;
    }
    proposals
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

#[cfg(test)]
mod tests {
    use super::*;

    fn count_grouped_commands(sizes_bytes: &[usize]) -> Vec<usize> {
        let commands = sizes_bytes.iter().map(|size| vec![0; *size].into());
        Vec::from_iter(group_commands(commands.collect()).iter().map(Vec::len))
    }

    #[test]
    fn large_command_shares_no_proposal() {
        let large_bytes = LARGE_COMMAND_BYTES + 1;
        assert_eq!(
            count_grouped_commands(&[200, 200, large_bytes, large_bytes, 200, 200]),
            [2, 1, 1, 2]
        );
    }

    #[test]
    fn proposal_stays_within_the_size_limit() {
        let max_count = MAX_COMMAND_BYTES / LARGE_COMMAND_BYTES;
        assert_eq!(
            count_grouped_commands(&vec![LARGE_COMMAND_BYTES; max_count + 1]),
            [max_count, 1]
        );
    }
}
