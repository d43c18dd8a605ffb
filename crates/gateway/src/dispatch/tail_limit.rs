//! Lowers the backfill window's target while backfill lengthens the tail of the live latency.
//!
//! The window must react within round trips, in which only a median is reliable. How much tail goes with
//! a given median depends on the machines, so this slower loop measures it (`journal/decisions/backfill-window.md`).

use std::{collections::VecDeque, time::Duration};

const PERCENTILE: usize = 99;
/// Backfill may add this fraction to the percentile.
const ALLOWANCE_DIVISOR: u32 = 4;
/// One comparison takes this many live requests beside backfill.
const BLOCK_SIZE: usize = 500;
/// A shorter history would miss the stalls that have other causes.
const MIN_HISTORY_SIZE: usize = 4 * BLOCK_SIZE;
const MAX_HISTORY_SIZE: usize = 16 * BLOCK_SIZE;
/// They balance when a third of the blocks exceed the limit.
const DECREASE_FACTOR: f64 = 0.8;
const INCREASE_FACTOR: f64 = 1.12;
/// A tail with another cause must not stop backfill.
const MIN_TARGET_FACTOR: f64 = 0.25;

pub(super) struct TailLimit {
    /// The latest queueing delays without backfill.
    history: VecDeque<Duration>,
    /// Those beside backfill, since the last comparison.
    block: Vec<Duration>,
    target_factor: f64,
}

impl Default for TailLimit {
    fn default() -> Self {
        Self {
            history: VecDeque::new(),
            block: Vec::new(),
            target_factor: 1.0,
        }
    }
}

fn select_percentile(delays: &mut [Duration]) -> Duration {
    *delays
        .select_nth_unstable(delays.len() * PERCENTILE / 100)
        .1
}

impl TailLimit {
    pub fn get_target_factor(&self) -> f64 {
        self.target_factor
    }

    pub fn record_unloaded_delay(&mut self, delay: Duration) {
        if self.history.len() == MAX_HISTORY_SIZE {
            self.history.pop_front();
        }
        self.history.push_back(delay);
    }

    /// `latency` is that of a live request without queueing.
    pub fn record_loaded_delay(&mut self, delay: Duration, latency: Duration) {
        self.block.push(delay);
        if self.block.len() < BLOCK_SIZE {
            return;
        }
        if self.history.len() >= MIN_HISTORY_SIZE {
            let baseline = select_percentile(&mut Vec::from(self.history.clone()));
            let allowance = (latency + baseline) / ALLOWANCE_DIVISOR;
            let factor = match select_percentile(&mut self.block).saturating_sub(baseline) {
                added if added > 2 * allowance => DECREASE_FACTOR.powi(2),
                added if added > allowance => DECREASE_FACTOR,
                _ => INCREASE_FACTOR,
            };
            self.target_factor = (self.target_factor * factor).clamp(MIN_TARGET_FACTOR, 1.0);
        }
        self.block.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a block in which 2% of the delays are `tail_ms`.
    fn record_block(limit: &mut TailLimit, is_loaded: bool, tail_ms: u64) -> f64 {
        for index in 0..BLOCK_SIZE {
            let delay = Duration::from_millis(if index % 50 == 0 { tail_ms } else { 1 });
            match is_loaded {
                true => limit.record_loaded_delay(delay, Duration::from_millis(80)),
                false => limit.record_unloaded_delay(delay),
            }
        }
        limit.get_target_factor()
    }

    #[test]
    fn target_falls_only_while_the_tail_exceeds_a_known_baseline_by_a_quarter_of_the_latency() {
        let mut limit = TailLimit::default();
        assert_eq!(record_block(&mut limit, true, 500), 1.0);
        (0..4).for_each(|_| _ = record_block(&mut limit, false, 20));
        assert_eq!(record_block(&mut limit, true, 45), 1.0);
        assert_eq!(record_block(&mut limit, true, 46), DECREASE_FACTOR);
        (0..20).for_each(|_| _ = record_block(&mut limit, true, 500));
        assert_eq!(
            record_block(&mut limit, true, 20),
            MIN_TARGET_FACTOR * INCREASE_FACTOR
        );
    }
}
