//! Decides when the next batch of proposals starts (`journal/commit-batching.md`).
//!
//! A commit costs each replica five wake-ups and an fdatasync, whatever it holds. That cost is local,
//! so no pause depends on the round trip between the replicas.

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
    pub is_forwarded: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Pause {
    pub end: Instant,
    /// Whether it ends as soon as no batch is in flight.
    pub ends_when_idle: bool,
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
    pub fn record_batch(&mut self, now: Instant, batch: &StartedBatch) -> Option<Pause> {
        self.command_count += batch.command_count;
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLE_PERIOD {
            self.commands_per_s = self.command_count as f64 / elapsed.as_secs_f64();
            (self.sampled_at, self.command_count) = (now, 0);
        }
        let duration = match self.class {
            _ if batch.is_full => return None,
            ProposalClass::Backfill => BACKFILL_PAUSE,
            // A forwarded batch costs less than a commit, and waits again at the leader.
            ProposalClass::Live if batch.is_forwarded => {
                let is_loaded = self.commands_per_s * TICK.as_secs_f64() >= 1.0;
                TICK / 2 * u32::from(is_loaded)
            }
            ProposalClass::Live => {
                (TICK * (self.commands_per_s / COMMANDS_PER_S_PER_TICK) as u32).min(MAX_LIVE_PAUSE)
            }
        };
        // While proposals arrive singly, a pause would merge too few to save anything. One without
        // a duration lasts until the timer's next tick.
        (!duration.is_zero() || batch.proposal_count > 1).then(|| Pause {
            end: now + duration,
            ends_when_idle: duration.is_zero(),
        })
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
            is_forwarded: false,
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
            assert_eq!(
                pause.map(|pause| (pause.end - now).as_millis()),
                expected_ms
            );
        }
    }

    #[test]
    fn backfill_pauses_unless_its_batch_is_full() {
        let now = Instant::now();
        let mut pacer = BatchPacer::new(ProposalClass::Backfill, now);
        let expected = Pause {
            end: now + BACKFILL_PAUSE,
            ends_when_idle: false,
        };
        assert_eq!(
            pacer.record_batch(now, &create_batch(1, false)),
            Some(expected)
        );
        assert_eq!(pacer.record_batch(now, &create_batch(1, true)), None);
    }
}
