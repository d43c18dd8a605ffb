//! Advances the replicated running time, and deletes the requests that it has expired.
//!
//! No decision here reads the wall clock. A pause, a suspension or a stale leader only delays them.

use std::time::Duration;

use frostproof_store::{Command, LocalRunningTime};

use crate::context::Context;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Other commits wait while a deletion is applied, so deletions are small, and their rate is below what
/// the store can apply (journal/decisions/time-in-the-log.md). A request in a segment costs a twentieth of this kind.
const INDEXED_PRUNE_BATCH_SIZE: u64 = 128;
const PRUNE_INTERVAL: Duration = Duration::from_millis(3);
/// Deletions that are proposed and not applied. With commits of 140 ms, that is 85,000 requests each second.
const PRUNE_WINDOW_BATCH_COUNT: u64 = 12;

#[derive(Default)]
pub(crate) struct Timekeeper {
    running_ms: u64,
    /// A monotonic time by which `running_ms` was applied. The next tick measures from it.
    applied_at: Option<Duration>,
    /// `None` from a proposal until the next applied tick, whoever proposed that.
    next_tick_at: Option<Duration>,
    local_running_time: LocalRunningTime,
    pruning: Option<Pruning>,
}

/// The deletion of the requests that had expired at the last tick.
struct Pruning {
    proposed_end_sequence: u64,
    end_sequence: u64,
    policy_revision: u64,
    next_proposal_at: Duration,
}

impl Timekeeper {
    pub(crate) fn set_local_running_time(&mut self, local: LocalRunningTime) {
        self.local_running_time = local;
    }

    pub(crate) fn start_term(&mut self, now: Duration) {
        let applied_at = *self.applied_at.get_or_insert(now);
        self.next_tick_at = Some(match self.running_ms {
            0 => now,
            _ => applied_at + TICK_INTERVAL,
        });
    }

    pub(crate) fn handle_tick(
        &mut self,
        context: &Context,
        running_ms: u64,
        leader_unix_ms: Option<u64>,
    ) {
        assert!(
            running_ms > self.running_ms,
            "the running time went from {} to {running_ms} ms",
            self.running_ms
        );
        self.running_ms = running_ms;
        let (now, metrics) = (context.now, &context.metrics);
        metrics.running_time_seconds.set(running_ms as f64 / 1000.0);
        // The time of an initial event was read before the subscription, and may precede this tick.
        let Some(leader_unix_ms) = leader_unix_ms else {
            return;
        };
        (metrics.clock_offset_seconds).set((now.unix_ms as f64 - leader_unix_ms as f64) / 1000.0);
        self.applied_at = Some(now.monotonic);
        self.next_tick_at = Some(now.monotonic + TICK_INTERVAL);
        self.pruning = Pruning::create_if_due(context);
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        let pruning = self.pruning.iter().map(|pruning| pruning.next_proposal_at);
        pruning.chain(self.next_tick_at).min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        if self.next_tick_at.take_if(|time| *time <= now).is_some() {
            self.propose_tick(context);
        }
        if let Some(pruning) = &mut self.pruning
            && pruning.next_proposal_at <= now
        {
            pruning.propose_batch(context);
        }
        (self.pruning).take_if(|pruning| pruning.proposed_end_sequence == pruning.end_sequence);
    }

    fn propose_tick(&mut self, context: &mut Context) {
        let (now, unix_ms) = (context.now.monotonic, context.now.unix_ms);
        if context.reader.get_command_version() < 4 {
            self.next_tick_at = Some(now + TICK_INTERVAL);
        } else if self.running_ms == 0 {
            let local = std::mem::take(&mut self.local_running_time);
            context.propose(Command::StartRunningTime { local, unix_ms });
        } else {
            let applied_at = self.applied_at.expect("the term has started");
            context.propose(Command::Tick {
                expected_running_ms: self.running_ms,
                elapsed_ms: (now - applied_at).as_millis() as u64,
                unix_ms,
            });
        }
    }
}

impl Pruning {
    fn create_if_due(context: &Context) -> Option<Self> {
        let policy = context.reader.get_retention_policy();
        let period_ms = (policy.get_period(&context.manifest)?.get()).saturating_mul(1000);
        let end_sequence = (context.reader.get_finished_end_sequence(period_ms))
            .min(context.reader.get_deletable_end_sequence());
        let pruned_count = context.reader.get_totals().pruned_count;
        (pruned_count < end_sequence).then_some(Self {
            proposed_end_sequence: pruned_count,
            end_sequence,
            policy_revision: policy.revision,
            next_proposal_at: context.now.monotonic,
        })
    }

    /// The next tick repeats whatever a reordered or ignored proposal has left.
    fn propose_batch(&mut self, context: &mut Context) {
        // A timer that fires a little late does not lower the rate.
        let earliest_time = context.now.monotonic + PRUNE_INTERVAL / 3;
        self.next_proposal_at = (self.next_proposal_at + PRUNE_INTERVAL).max(earliest_time);
        let pruned_count = context.reader.get_totals().pruned_count;
        let batch_size = match context.reader.get_indexed_sequences().is_empty() {
            true => frostproof_store::MAX_PRUNE_COUNT,
            false => INDEXED_PRUNE_BATCH_SIZE,
        };
        if self.proposed_end_sequence < pruned_count + PRUNE_WINDOW_BATCH_COUNT * batch_size {
            let start_sequence = self.proposed_end_sequence.max(pruned_count);
            self.proposed_end_sequence = self.end_sequence.min(start_sequence + batch_size);
            context.propose(Command::PruneExpired {
                end_sequence: self.proposed_end_sequence,
                policy_revision: self.policy_revision,
            });
        }
    }
}
