//! Starts further signing sets where a stall is likely enough, so that it costs no second round trip.
//!
//! `journal/covering-by-risk.md` compares this with covering every distant member.

use std::time::Duration;

use frostproof_node::TokenBucket;

use crate::{
    ExtraSets, SchedulingConfig,
    selection::{Candidates, Rank},
    signers::SERVICE_TIME,
};

/// P4: the most sets that start together, and the most attempts of a request with one cheater.
pub const MAX_SET_COUNT: usize = 3;

pub struct Covering {
    mode: ExtraSets,
    /// Every attempt takes a token if there is one, and extra sets get the rest.
    spare_attempts: TokenBucket,
    /// A machine that delays replies by as much has no spare capacity.
    max_queueing_delay: Duration,
}

impl Covering {
    pub fn new(config: &SchedulingConfig) -> Self {
        let rate = f64::from(config.extra_set_rate);
        Self {
            mode: config.extra_sets,
            spare_attempts: TokenBucket::new(rate, (rate / 10.0).max(MAX_SET_COUNT as f64)),
            max_queueing_delay: config.get_min_timeout_margin(),
        }
    }

    pub fn record_attempt(&mut self, now: Duration) {
        self.spare_attempts.try_take(now, 1.0);
    }

    /// Returns the expected delay that an extra set must avoid, or `None` if none may start.
    ///
    /// That is the delay that it causes. As in an M/M/1 queue, this is the service time over the
    /// square of the idle fraction, so the sets that avoid the least are shed first.
    pub fn compute_min_gain(&self, now: Duration, queueing_delay: Duration) -> Option<Duration> {
        match self.mode {
            ExtraSets::Never => None,
            ExtraSets::Adaptive => {
                let idle_fraction = 1.0 - queueing_delay.div_duration_f32(self.max_queueing_delay);
                (idle_fraction > 0.0).then(|| SERVICE_TIME.div_f32(idle_fraction.powi(2)))
            }
            ExtraSets::Always => Some(Duration::ZERO),
        }
        .filter(|_| self.spare_attempts.has_tokens(now, 1.0))
    }
}

/// Returns the set of idle, healthy members that avoids the most expected delay, if that is at
/// least `min_gain`. `common_mask` has the members of every set so far.
pub fn select_extra_set(
    candidates: &mut Candidates,
    common_mask: u64,
    min_gain: Duration,
) -> Option<u64> {
    let idle_mask = candidates.build_mask(|candidate| {
        candidate.rank == Rank::default()
            && candidate.has_capacity
            && candidate.round_trip + candidate.queue_time < candidate.timeout
    });
    (candidates.members).sort_by_key(|candidate| candidate.expected_stall_delay);
    let mask = candidates.fill_set([idle_mask & !common_mask, idle_mask & common_mask])?;
    let omitted_mask = common_mask & !mask;
    (omitted_mask != 0 && candidates.sum_expected_stall_delays(omitted_mask) >= min_gain)
        .then_some(mask)
}
