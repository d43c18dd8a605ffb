//! Spends spare capacity on further signing sets, so that one straggler costs no second round trip.
//!
//! `journal/decisions/covering-sets.md` compares this with predicting the stragglers.

use std::time::Duration;

use frostproof_node::TokenBucket;
use rand::{Rng, RngExt};

use crate::{
    ExtraSets, SchedulingConfig,
    selection::{Candidates, Rank},
};

/// P4: the most sets that start together, and the most attempts of a request with one cheater.
pub const MAX_SET_COUNT: usize = 3;
/// A stall counts for about this many requests.
const STALL_WINDOW: f32 = 512.0;
/// From this many stalls in the window, they cost more on average than extra sets can.
const MAX_STALL_COUNT: f32 = STALL_WINDOW / 32.0;

pub struct Covering {
    mode: ExtraSets,
    /// The least timeout margin. A machine that delays replies by as much has no spare capacity.
    margin: Duration,
    /// Every attempt takes a token if there is one, and extra sets get the rest.
    spare_attempts: TokenBucket,
    /// Decays exponentially.
    stall_count: f32,
}

impl Covering {
    pub fn new(config: &SchedulingConfig) -> Self {
        let rate = f64::from(config.extra_set_rate);
        Self {
            mode: config.extra_sets,
            margin: config.get_min_timeout_margin(),
            spare_attempts: TokenBucket::new(rate, (rate / 10.0).max(MAX_SET_COUNT as f64)),
            stall_count: 0.0,
        }
    }

    pub fn record_attempt(&mut self, now: Duration) {
        self.spare_attempts.try_take(now, 1.0);
    }

    /// Records the timeout of a healthy member that had no other package.
    pub fn record_stall(&mut self) {
        self.stall_count += 1.0;
    }

    /// Takes back a stall that was over too soon for an extra set to help.
    pub fn retract_stall(&mut self) {
        self.stall_count = (self.stall_count - 1.0).max(0.0);
    }

    /// Returns the members of a request's first set that a further set should omit.
    pub fn select_covered_members(
        &mut self,
        queueing_delay: Duration,
        candidates: &Candidates,
        first_mask: u64,
        rng: &mut impl Rng,
    ) -> u64 {
        self.stall_count -= self.stall_count / STALL_WINDOW;
        // Without stalls, extra sets are not worth any queueing. The share of covered requests falls
        // from all at half of the limit to none at the limit.
        let limit = self
            .margin
            .mul_f32(((1.0 + self.stall_count) / MAX_STALL_COUNT).min(1.0));
        match self.mode {
            ExtraSets::Always => first_mask,
            ExtraSets::Adaptive if queueing_delay < limit.mul_f32(rng.random_range(0.5..1.0)) => {
                // A near member's timeout is mostly margin, so its retry is quick.
                first_mask & candidates.build_mask(|candidate| candidate.round_trip > self.margin)
            }
            ExtraSets::Adaptive | ExtraSets::Never => 0,
        }
    }

    /// Returns a set of idle, healthy members that omits as many of `covered_mask` as it can, and
    /// then others of `common_mask`. That has the members of every set so far.
    pub fn select_set(
        &self,
        now: Duration,
        candidates: &Candidates,
        common_mask: u64,
        covered_mask: u64,
    ) -> Option<u64> {
        let idle_mask = candidates.build_mask(|candidate| {
            candidate.rank == Rank::default()
                && candidate.has_capacity
                && candidate.queue_time < self.margin
        });
        let masks = [
            !common_mask,
            common_mask & !covered_mask,
            common_mask & covered_mask,
        ];
        (candidates.fill_set(masks.map(|mask| mask & idle_mask))).filter(|mask| {
            common_mask & covered_mask & !mask != 0 && self.spare_attempts.has_tokens(now, 1.0)
        })
    }
}
