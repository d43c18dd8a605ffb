//! Spends spare capacity on further signing sets, so that one straggler costs no second round trip.
//!
//! `journal/covering-sets.md` compares this with predicting the stragglers.

use std::time::Duration;

use frostproof_node::TokenBucket;
use rand::{Rng, RngExt};

use crate::{
    ExtraSets, SchedulingConfig,
    selection::{Candidates, Rank},
    signers::Signers,
};

/// P4: the most sets that start together, and the most attempts of a request with one cheater.
pub const MAX_SET_COUNT: usize = 3;
/// A machine has no spare capacity once its delay is this fraction of the round trip to be saved.
const MAX_DELAY_RATIO: f32 = 1.0 / 8.0;
/// Above this, hashing the statement for each set costs more than all the rest of a round.
pub const MAX_COVERED_BYTES: usize = 64 << 10;

pub struct Covering {
    mode: ExtraSets,
    /// Every attempt takes a token if there is one, and extra sets get the rest.
    spare_attempts: TokenBucket,
}

impl Covering {
    pub fn new(config: &SchedulingConfig) -> Self {
        let rate = f64::from(config.extra_set_rate);
        Self {
            mode: config.extra_sets,
            spare_attempts: TokenBucket::new(rate, (rate / 10.0).max(MAX_SET_COUNT as f64)),
        }
    }

    pub fn record_attempt(&mut self, now: Duration) {
        self.spare_attempts.try_take(now, 1.0);
    }

    /// Returns the members of the first set that a further set should omit.
    pub fn select_covered_members(
        &self,
        signers: &Signers,
        candidates: &Candidates,
        first_mask: u64,
        rng: &mut impl Rng,
    ) -> u64 {
        let round_trip = get_round_trip(candidates, first_mask);
        let load = signers.get_queueing_delay().div_duration_f32(round_trip) / MAX_DELAY_RATIO;
        match self.mode {
            ExtraSets::Always => first_mask,
            // The share of covered requests falls from all at half of the limit to none at the limit.
            ExtraSets::Adaptive if load < rng.random_range(0.5..1.0) => {
                // A near member's timeout is mostly margin, so its retry is quick.
                let margin = signers.get_timeout_margin();
                first_mask & candidates.build_mask(|candidate| candidate.round_trip > margin)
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
        let max_queue_time = get_round_trip(candidates, u64::MAX).mul_f32(MAX_DELAY_RATIO);
        let idle_mask = candidates.build_mask(|candidate| {
            candidate.rank == Rank::default()
                && candidate.has_capacity
                && (candidate.queue_time <= max_queue_time || self.mode == ExtraSets::Always)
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

/// Returns the longest round trip of the best t members in `mask`.
fn get_round_trip(candidates: &Candidates, mask: u64) -> Duration {
    let members = candidates.iter_masked(mask).take(candidates.threshold);
    members
        .map(|candidate| candidate.round_trip)
        .max()
        .unwrap_or_default()
}
