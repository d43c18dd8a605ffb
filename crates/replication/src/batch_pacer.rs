//! Decides when the next batch of proposals starts (`journal/decisions/commit-batching.md`).
//!
//! A commit costs each replica five wake-ups and an fdatasync, whatever it holds. That cost is local,
//! so no pause includes a round trip between distant replicas.

use std::time::Duration;

use tokio::time::Instant;

use crate::proposal_queue::ProposalClass;

/// The resolution of Tokio's timers.
const TICK: Duration = Duration::from_millis(1);
/// Long enough that a burst of a few hundred requests is no sustained load.
const SAMPLE_PERIOD: Duration = Duration::from_millis(500);
/// The leader's pause grows by one tick for each multiple of this rate. Below it, a tick would merge
/// fewer than five commands.
const COMMANDS_PER_S_PER_TICK: f64 = 5000.0;
/// A longer pause saves little more, and every request waits for two commits.
const MAX_LIVE_PAUSE: Duration = Duration::from_millis(3);
/// Up to this round trip to a majority, a commit's duration is mostly the replicas' own work.
const MAX_NEAR_ROUND_TRIP: Duration = TICK;
/// A commit that takes longer is stalled, and the next one would gain nothing by waiting for it.
const MAX_COMMIT_WAIT: Duration = Duration::from_millis(8);
/// Limits the commits of backfill to about a tenth of a core, until its batches are full.
const BACKFILL_PAUSE: Duration = Duration::from_millis(10);

/// Paces the batches of one class.
pub(crate) struct BatchPacer {
    class: ProposalClass,
    sampled_at: Instant,
    /// Since `sampled_at`.
    command_count: usize,
    /// In the last sample period.
    commands_per_s: f64,
}

pub(crate) struct StartedBatch {
    pub proposal_count: usize,
    pub command_count: usize,
    pub is_full: bool,
    /// The leader's least round trip to a majority, or `None` if the batch is forwarded to the leader.
    pub quorum_round_trip: Option<Duration>,
}

/// The next batch starts after both waits.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Pause {
    /// Rounded up to the timer's next tick.
    pub end: Option<Instant>,
    /// Until then, the next batch waits for this one's commit.
    pub commit_deadline: Option<Instant>,
}

impl BatchPacer {
    pub fn new(class: ProposalClass, now: Instant) -> Self {
        Self {
            class,
            sampled_at: now,
            command_count: 0,
            commands_per_s: 0.0,
        }
    }

    /// Returns the pause that follows `batch`.
    pub fn record_batch(&mut self, now: Instant, batch: &StartedBatch) -> Pause {
        self.command_count += batch.command_count;
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLE_PERIOD {
            self.commands_per_s = self.command_count as f64 / elapsed.as_secs_f64();
            (self.sampled_at, self.command_count) = (now, 0);
        }
        let duration = match (self.class, batch.quorum_round_trip) {
            _ if batch.is_full => return Pause::default(),
            (ProposalClass::Backfill, _) => BACKFILL_PAUSE,
            // A forwarded batch costs less than a commit, and waits again at the leader.
            (ProposalClass::Live, None) => {
                let is_loaded = self.commands_per_s * TICK.as_secs_f64() >= 1.0;
                TICK / 2 * u32::from(is_loaded)
            }
            (ProposalClass::Live, Some(_)) => {
                (TICK * (self.commands_per_s / COMMANDS_PER_S_PER_TICK) as u32).min(MAX_LIVE_PAUSE)
            }
        };
        // With one commit at a time, busy replicas get fewer and larger ones.
        let waits_for_commit = self.class == ProposalClass::Live
            && (batch.quorum_round_trip).is_some_and(|time| time <= MAX_NEAR_ROUND_TRIP);
        // While proposals arrive singly, a tick would merge too few to save anything.
        let needs_timer = !duration.is_zero() || batch.proposal_count > 1 && !waits_for_commit;
        Pause {
            end: needs_timer.then(|| now + duration),
            commit_deadline: waits_for_commit.then(|| now + MAX_COMMIT_WAIT),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_batch(command_count: usize, is_full: bool) -> StartedBatch {
        StartedBatch {
            proposal_count: 1,
            command_count,
            is_full,
            quorum_round_trip: Some(TICK / 4),
        }
    }

    #[test]
    fn live_batches_pause_only_during_sustained_high_load() {
        let mut now = Instant::now();
        let mut pacer = BatchPacer::new(ProposalClass::Live, now);
        for (elapsed_ms, command_count, expected_ms) in [
            (500, 1000, None),
            (10, 1000, None),
            (490, 1000, None),
            (500, 5000, Some(2)),
            (500, 50_000, Some(3)),
            (60_000, 10_000, None),
        ] {
            now += Duration::from_millis(elapsed_ms);
            let pause = pacer.record_batch(now, &create_batch(command_count, false));
            assert_eq!(pause.end.map(|end| (end - now).as_millis()), expected_ms);
        }
    }

    #[test]
    fn only_a_leader_with_a_near_majority_waits_for_its_commit() {
        let now = Instant::now();
        let mut pacer = BatchPacer::new(ProposalClass::Live, now);
        for (quorum_round_trip, is_full, is_wait_expected) in [
            (Some(TICK / 4), false, true),
            (Some(TICK / 4), true, false),
            (Some(60 * TICK), false, false),
            (None, false, false),
        ] {
            let batch = StartedBatch {
                quorum_round_trip,
                ..create_batch(1, is_full)
            };
            let expected = Pause {
                end: None,
                commit_deadline: is_wait_expected.then(|| now + MAX_COMMIT_WAIT),
            };
            assert_eq!(pacer.record_batch(now, &batch), expected);
        }
    }

    #[test]
    fn backfill_pauses_unless_its_batch_is_full() {
        let now = Instant::now();
        let mut pacer = BatchPacer::new(ProposalClass::Backfill, now);
        let expected = Pause {
            end: Some(now + BACKFILL_PAUSE),
            commit_deadline: None,
        };
        assert_eq!(pacer.record_batch(now, &create_batch(1, false)), expected);
        assert_eq!(
            pacer.record_batch(now, &create_batch(1, true)),
            Pause::default()
        );
    }
}
