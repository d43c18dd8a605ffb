//! Starts further signing sets where a stall is likely enough, so that it costs no second round trip.
//!
//! `journal/decisions/covering-by-risk.md` compares this with covering every distant member.

use std::time::Duration;

use frostproof_flow::Timers;
use frostproof_node::TokenBucket;
use frostproof_protocol::MemberMask;

use crate::{
    ExtraSets, SchedulingConfig,
    selection::{Candidate, Candidates},
    signers::SERVICE_TIME,
};

/// P4: the most sets that start together, and the most attempts of a request with one cheater.
pub const MAX_SET_COUNT: usize = 3;
/// A recheck takes this fraction of the time that a timeout allows.
const RECHECK_DIVISOR: u32 = 3;
/// About one healthy reply in this many is still missing at its recheck, which makes a stall this
/// many times as likely.
const LATE_REPLY_ODDS: u32 = 64;

pub struct Covering {
    mode: ExtraSets,
    /// Every attempt takes a token if there is one, and extra sets get the rest.
    spare_attempts: TokenBucket,
    /// The unit of queueing delays. A machine that delays replies by two has no spare capacity.
    min_timeout_margin: Duration,
    /// Each has a request's serial number, and the members that should have answered by then.
    pub rechecks: Timers<(u64, MemberMask)>,
}

impl Covering {
    pub fn new(config: &SchedulingConfig) -> Self {
        let rate = f64::from(config.extra_set_rate);
        Self {
            mode: config.extra_sets,
            spare_attempts: TokenBucket::new(rate, (rate / 10.0).max(MAX_SET_COUNT as f64)),
            min_timeout_margin: config.get_min_timeout_margin(),
            rechecks: Timers::default(),
        }
    }

    pub fn record_attempt(&mut self, now: Duration) {
        self.spare_attempts.try_take(now, 1.0);
    }

    /// Near members answer long before their timeouts, so an extra set can wait for one to be late.
    pub fn schedule_recheck(
        &mut self,
        now: Duration,
        serial: u64,
        candidates: &Candidates,
        common_mask: MemberMask,
        min_gain: Duration,
    ) {
        let timeouts = candidates.iter_masked(common_mask).map(|item| item.timeout);
        let delay = timeouts.min().unwrap_or_default() / RECHECK_DIVISOR;
        let mask = common_mask
            & candidates.build_mask(|candidate| {
                2 * candidate.round_trip < delay && needs_recheck(candidate, min_gain)
            });
        if !mask.is_empty() {
            self.rechecks.set((serial, mask), now + delay);
        }
    }

    /// Covers the stalls that the first sets, which have the members of `selected_mask`, do not hide.
    /// Jitter widens `margin`, so a retry would start long after the other members' shares.
    pub fn schedule_final_recheck(
        &mut self,
        now: Duration,
        serial: u64,
        candidates: &Candidates,
        selected_mask: MemberMask,
        margin: Duration,
        min_gain: Duration,
    ) {
        let latencies = candidates
            .iter_masked(selected_mask)
            .map(|item| item.latency);
        let delay = latencies.max().unwrap_or_default() + margin / RECHECK_DIVISOR;
        let mask = selected_mask & candidates.build_mask(|item| needs_recheck(item, min_gain));
        if !mask.is_empty() {
            self.rechecks.set((serial, mask), now + delay);
        }
    }

    /// Returns the expected delay that an extra set must avoid, or `None` if none may start.
    ///
    /// That is the delay that it causes. As in an M/M/1 queue, this is the service time over the
    /// square of the idle fraction, so the sets that avoid the least are shed first.
    pub fn compute_min_gain(&self, now: Duration, queueing_delay: Duration) -> Option<Duration> {
        match self.mode {
            ExtraSets::Never => None,
            ExtraSets::Adaptive => {
                let delay = queueing_delay.div_duration_f32(self.min_timeout_margin);
                // A busy queue's idle fraction is inversely proportional to its delay. The line is
                // that curve's tangent. Jitter counts as delay too, so it must not reach zero.
                let idle_fraction = if delay < 0.5 {
                    1.0 - delay
                } else {
                    0.25 / delay
                };
                (delay < 2.0).then(|| SERVICE_TIME.div_f32(idle_fraction.powi(2)))
            }
            ExtraSets::Always => Some(Duration::ZERO),
        }
        .filter(|_| self.spare_attempts.has_tokens(now, 1.0))
    }
}

fn needs_recheck(candidate: &Candidate, min_gain: Duration) -> bool {
    candidate.expected_stall_delay * LATE_REPLY_ODDS >= min_gain
}

/// Returns the set of idle, healthy members that avoids the most expected delay, if that is at
/// least `min_gain`. `common_mask` has the members of every set so far.
pub fn select_extra_set(
    candidates: &mut Candidates,
    common_mask: MemberMask,
    min_gain: Duration,
) -> Option<MemberMask> {
    // A retry would take a timeout and the best spare member. A set must save half of that timeout.
    let (best_set, spare_members) = candidates.members.split_at_checked(candidates.threshold)?;
    let retry_members = best_set.iter().chain(spare_members.first());
    let max_latency = retry_members.map(|item| item.latency).max()?
        + best_set.iter().map(|item| item.timeout).max()? / 2;
    let idle_mask = candidates.build_mask(|item| item.is_idle() && item.latency <= max_latency);
    (candidates.members).sort_by_key(|candidate| candidate.expected_stall_delay);
    let mask = candidates.fill_set([idle_mask & !common_mask, idle_mask & common_mask])?;
    let omitted_mask = common_mask & !mask;
    (!omitted_mask.is_empty() && candidates.sum_expected_stall_delays(omitted_mask) >= min_gain)
        .then_some(mask)
}
