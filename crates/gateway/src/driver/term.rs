//! One term of leadership: the tasks that verify results and propose commands.

use std::{future::pending, mem, time::Duration};

use bytes::Bytes;
use frostproof_flow::{Cost, ROUND_COST};
use frostproof_protocol::wire::TrafficClass;
use frostproof_replication::{
    LARGE_COMMAND_BYTES, LeaderScope, MAX_COMMAND_BYTES, ProposalClass, Replica,
};
use frostproof_store::{Command, FINISH_AT_COMMAND_VERSION, pack_commands};
use tokio::task::JoinSet;

use crate::{Gateway, Time, Verdict, Verification};

const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Checks of up to this cost in all run on the driver's own thread, which saves two wake-ups.
const MAX_INLINE_COST: Cost = 8 * ROUND_COST;
/// No live command is committed behind a larger proposal of backfill results.
const MAX_BACKFILL_PROPOSAL_BYTES: usize = 64 << 10;

pub(super) struct Term {
    pub(super) number: u64,
    pub(super) requested_successor: Option<usize>,
    replica: Replica,
    live_commands: Vec<Bytes>,
    backfill_commands: Vec<Bytes>,
    /// Dropped with the term; the next leader proposes whatever is still needed.
    proposals: JoinSet<()>,
    verifications: JoinSet<Verdict>,
}

impl Term {
    pub(super) fn new(number: u64, replica: Replica) -> Self {
        Self {
            number,
            requested_successor: None,
            replica,
            live_commands: Vec::new(),
            backfill_commands: Vec::new(),
            proposals: JoinSet::new(),
            verifications: JoinSet::new(),
        }
    }

    pub(super) fn run_verifications(&mut self, gateway: &mut Gateway, now: Time) {
        let (mut inline_jobs, mut free_cost) = (Vec::new(), MAX_INLINE_COST);
        while let Some(verification) = gateway.poll_verification() {
            match free_cost.checked_sub(verification.get_cost()) {
                Some(cost) => {
                    inline_jobs.push(verification);
                    free_cost = cost;
                }
                None => drop(self.verifications.spawn_blocking(|| verification.run())),
            }
        }
        let finished_jobs = std::iter::from_fn(|| self.verifications.try_join_next()?.ok());
        for verdict in inline_jobs
            .into_iter()
            .map(Verification::run)
            .chain(finished_jobs)
        {
            gateway.handle_verdict(now, verdict);
        }
    }

    pub(super) fn queue_commands(&mut self, class: TrafficClass, commands: &[Command]) {
        let queue = match class {
            TrafficClass::Backfill => &mut self.backfill_commands,
            TrafficClass::Single | TrafficClass::Release => &mut self.live_commands,
        };
        queue.extend(commands.iter().map(Command::encode));
    }

    /// Retries each proposal until it is committed or the term ends.
    pub(super) fn propose_queued_commands(&mut self, command_version: u32) {
        let scope = select_scope(command_version);
        for (class, queue, max_bytes) in [
            (
                ProposalClass::Live,
                &mut self.live_commands,
                MAX_COMMAND_BYTES,
            ),
            (
                ProposalClass::Backfill,
                &mut self.backfill_commands,
                MAX_BACKFILL_PROPOSAL_BYTES,
            ),
        ] {
            for mut commands in group_commands(mem::take(queue), max_bytes) {
                if class == ProposalClass::Backfill {
                    commands = pack_commands(commands, command_version);
                }
                while self.proposals.try_join_next().is_some() {}
                let replica = self.replica.clone();
                (self.proposals)
                    .spawn(async move { commit_commands(&replica, class, commands, scope).await });
            }
        }
    }
}

/// A result that names no sequence would finish any later request with the same id. A successor can
/// have deleted the first request, whereas this leader deletes none at such a command version.
fn select_scope(command_version: u32) -> LeaderScope {
    match command_version < FINISH_AT_COMMAND_VERSION {
        true => LeaderScope::OwnTerm,
        false => LeaderScope::AnyLeader,
    }
}

async fn commit_commands(
    replica: &Replica,
    class: ProposalClass,
    commands: Vec<Bytes>,
    scope: LeaderScope,
) {
    while replica
        .propose_in_scope(class, commands.clone(), scope)
        .await
        .is_err()
    {
        tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
    }
}

/// Returns proposals of up to `max_bytes`. A large case or bundle waits for all earlier
/// large commands, so it shares its proposal with no other group's result (P9).
fn group_commands(commands: Vec<Bytes>, max_bytes: usize) -> Vec<Vec<Bytes>> {
    let mut proposals: Vec<Vec<Bytes>> = Vec::new();
    let mut free_bytes = 0;
    for command in commands {
        let charged_bytes = match command.len() > LARGE_COMMAND_BYTES {
            true => max_bytes,
            false => command.len(),
        };
        match proposals.last_mut() {
            Some(proposal) if charged_bytes <= free_bytes => proposal.push(command),
            _ => {
                proposals.push(vec![command]);
                free_bytes = max_bytes;
            }
        }
        free_bytes -= charged_bytes;
    }
    proposals
}

/// Waits for a job of the term to finish. Cancel-safe.
pub(super) async fn receive_verdict(term: &mut Option<Term>) -> Option<Verdict> {
    if let Some(term) = term
        && let Some(result) = term.verifications.join_next().await
    {
        // A job is cancelled only when the runtime shuts down.
        return result.ok();
    }
    pending().await
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::RequestId;
    use frostproof_store::{COMMAND_VERSION, Outcome, RefusalCode, RequestResult, Store};

    use super::*;

    fn count_grouped_commands(sizes_bytes: &[usize]) -> Vec<usize> {
        let commands = sizes_bytes.iter().map(|size| vec![0; *size].into());
        Vec::from_iter(
            group_commands(commands.collect(), MAX_COMMAND_BYTES)
                .iter()
                .map(Vec::len),
        )
    }

    #[test]
    fn result_reaches_a_later_leader_only_if_it_names_its_sequence() {
        for command_version in 1..=COMMAND_VERSION {
            let reader = Store::create_in_memory_at_version(command_version).get_reader();
            let outcome = Outcome {
                finished_at_unix_ms: 0,
                result: RequestResult::Refused {
                    code: RefusalCode::Cancelled,
                    detail: String::new(),
                },
            };
            let command = reader.create_finish_command(0, RequestId([0; 16]), outcome);
            assert_eq!(
                select_scope(command_version) == LeaderScope::AnyLeader,
                matches!(command, Command::FinishAt { .. })
            );
        }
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
