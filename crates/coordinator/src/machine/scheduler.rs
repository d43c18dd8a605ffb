//! Decides which queued request starts an attempt next, and with which members.

use std::time::Duration;

use frostproof_node::TokenBucket;
use rand::RngExt;

use super::{
    Coordinator,
    extra_attempts::DOUBTFUL_SETS_PER_STALL,
    queues::{CLASSES, Class},
    request::RequestState,
};
use crate::{
    AttemptKind, SchedulingConfig,
    selection::{Candidate, Health, Rank, Selection, has_member, iter_members, select_members},
    signer::{MAX_DOUBT, SERVICE_TIME},
};

/// Bounds the unfinished prepare jobs, so that under CPU saturation requests wait in the fair
/// queues and not in the thread pool.
const MAX_PREPARING_COUNT: usize = 8;
/// A group with fewer live attempts may use the signers' reserved capacity.
const LIGHT_GROUP_ATTEMPT_COUNT: usize = 16;
/// While both wait, backfill requests get one start in this many.
const BACKFILL_TURN_INTERVAL: u32 = 16;
/// A proven cheater ranks like a member with this many failures, so it is tried only after every
/// other set has failed repeatedly.
const CHEATER_FAILURE_COUNT: u16 = 4;
/// Members whose latencies differ by less than this, or by less than a quarter, rotate.
const MIN_ROTATION_RANGE: Duration = Duration::from_millis(5);
/// Among distant members, doubt replaces this part of the random term. A member that was heard
/// from recently is less likely to be paused, so fewer requests need an extra set.
const DOUBT_WEIGHT: f32 = 0.75;
/// Selection ignores doubt in a group whose last attempt is more recent than this, and at random in
/// one of `RANDOM_SELECTION_INTERVAL` other cases, so that idle members rotate in too (S2).
const BUSY_GROUP_INTERVAL: Duration = Duration::from_millis(125);
const RANDOM_SELECTION_INTERVAL: u32 = 8;
/// Under overload a retry displaces a request, so the budget earns less.
const OVERLOAD_RETRY_BUDGET_PERCENT: u32 = 5;

pub struct Budgets {
    retries: TokenBucket,
    fallbacks: TokenBucket,
    pub extra_sets: TokenBucket,
    /// The extra sets for doubtful members that may start before an attempt stalls again.
    pub doubtful_set_count: u32,
    pub probes: TokenBucket,
    normal_turn_count: u32,
}

impl Budgets {
    pub fn new(config: &SchedulingConfig) -> Self {
        let extra_set_rate = f64::from(config.extra_set_rate);
        Self {
            retries: TokenBucket::new(50.0, 1000.0),
            // Separate, so that groups that cannot sign do not use up the retries of the others.
            fallbacks: TokenBucket::new(200.0, 500.0),
            extra_sets: TokenBucket::new(extra_set_rate, (extra_set_rate / 10.0).max(2.0)),
            doubtful_set_count: DOUBTFUL_SETS_PER_STALL,
            probes: TokenBucket::new(50.0, 50.0),
            normal_turn_count: 0,
        }
    }

    fn get_bucket(&mut self, class: Class) -> Option<&mut TokenBucket> {
        match class {
            Class::Retry => Some(&mut self.retries),
            Class::Fallback => Some(&mut self.fallbacks),
            Class::Normal | Class::Backfill => None,
        }
    }
}

impl Coordinator {
    /// Returns when an empty budget allows the next attempt, if one waits for that.
    pub(super) fn start_attempts(&mut self, now: Duration) -> Option<Duration> {
        'next_request: while self.preparing_count < MAX_PREPARING_COUNT {
            let mut refill_at = None;
            let mut classes = CLASSES;
            if self.budgets.normal_turn_count + 1 >= BACKFILL_TURN_INTERVAL {
                classes.swap(Class::Normal as usize, Class::Backfill as usize);
            }
            for class in classes {
                let Some((group_index, request_serial)) = self.queues.peek_request(class) else {
                    continue;
                };
                if !self.requests.contains_key(&request_serial) {
                    self.queues.pop_request(class);
                    continue 'next_request;
                }
                match self.budgets.get_bucket(class) {
                    Some(bucket) if !bucket.has_tokens(now, 1.0) => {
                        let time = bucket.get_refill_time(1.0);
                        refill_at = Some(time.min(refill_at.unwrap_or(time)));
                    }
                    None if self.live_attempt_count >= self.config.max_live_attempts => {}
                    _ => {
                        self.serve_request(now, class, group_index, request_serial);
                        continue 'next_request;
                    }
                }
            }
            return refill_at;
        }
        None
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.live_attempt_count > self.config.max_live_attempts / 4 * 3
    }

    pub(super) fn is_light_group(&self, group_index: usize) -> bool {
        self.groups[group_index].live_attempt_count < LIGHT_GROUP_ATTEMPT_COUNT
    }

    /// A group's limit is proportional to the unused part of `max_live_attempts`, so any number of
    /// bursts leave room for the other groups.
    fn has_group_capacity(&self, group_index: usize, class: Class) -> bool {
        let group_count = self.groups[group_index].live_attempt_count;
        let free_count = (self.config.max_live_attempts).saturating_sub(self.live_attempt_count);
        match class {
            Class::Retry | Class::Fallback => true,
            Class::Normal => group_count < 2 * free_count,
            Class::Backfill => 2 * group_count < free_count,
        }
    }

    /// Removes the request that is next in `class` from its queue, or blocks that queue.
    fn serve_request(&mut self, now: Duration, class: Class, group_index: usize, serial: u64) {
        if !self.has_group_capacity(group_index, class) {
            // The group has a live attempt, whose end wakes it.
            return self.queues.block_queue(class);
        }
        if self.is_held(self.requests[&serial].dispatch.request_id) {
            self.queues.pop_request(class);
            self.set_request_state(serial, RequestState::Held);
            return;
        }
        let may_use_reserve = self.config.pool_size == 0
            || (class != Class::Backfill && self.is_light_group(group_index));
        let mut candidates = self.collect_candidates(now, serial, may_use_reserve);
        match select_members(&mut candidates, self.groups[group_index].get_threshold()) {
            Selection::Unavailable => {
                self.queues.pop_request(class);
                self.handle_unavailable_group(now, serial);
            }
            Selection::Blocked { mask } => {
                self.queues.block_queue(class);
                self.wait_for_members(group_index, mask);
            }
            Selection::Selected { worst_rank, .. }
                if class == Class::Retry && worst_rank.penalty > 0 =>
            {
                self.queues.pop_request(class);
                self.start_backoff(now, serial);
            }
            Selection::Selected { mask, .. } => {
                self.queues.pop_request(class);
                self.set_request_state(serial, RequestState::Running);
                let kind = self.charge_budgets(now, class);
                self.start_attempt(now, serial, mask, kind);
                if class == Class::Normal {
                    self.start_extra_sets(now, serial, mask);
                }
                if kind == AttemptKind::First {
                    self.start_probe(now, serial, mask);
                }
            }
        }
    }

    fn set_request_state(&mut self, request_serial: u64, state: RequestState) {
        if let Some(request) = self.requests.get_mut(&request_serial) {
            request.state = state;
        }
    }

    fn charge_budgets(&mut self, now: Duration, class: Class) -> AttemptKind {
        let mut earned_percent = self.config.retry_budget_percent;
        if self.is_overloaded() {
            earned_percent = earned_percent.min(OVERLOAD_RETRY_BUDGET_PERCENT);
        }
        let budgets = &mut self.budgets;
        match budgets.get_bucket(class) {
            Some(bucket) => bucket.add_tokens(now, -1.0),
            None => (budgets.retries).add_tokens(now, f64::from(earned_percent) / 100.0),
        }
        match class {
            Class::Retry => return AttemptKind::Retry,
            Class::Fallback => return AttemptKind::Fallback,
            Class::Normal => {
                budgets.normal_turn_count = budgets.normal_turn_count.saturating_add(1)
            }
            Class::Backfill => budgets.normal_turn_count = 0,
        }
        AttemptKind::First
    }

    /// Returns the members that could sign the request now, or soon.
    pub(super) fn collect_candidates(
        &mut self,
        now: Duration,
        request_serial: u64,
        may_use_reserve: bool,
    ) -> Vec<Candidate> {
        let request = &self.requests[&request_serial];
        let group_index = request.group_index;
        let group = &self.groups[group_index];
        let margin = self.margin.get_margin(now);
        let unusable_mask = group.excluded_mask | request.recent_decline_mask;
        let is_two_round = self.config.pool_size == 0;
        let mut candidates = Vec::with_capacity(group.signer_indices.len());
        let mut starved_mask = 0;
        let prefers_recent = now >= group.last_attempt_at + BUSY_GROUP_INTERVAL
            && !self.rng.random_ratio(1, RANDOM_SELECTION_INTERVAL);
        for (member, &signer_index) in (0..).zip(&group.signer_indices) {
            let signer = &self.signers[signer_index];
            let link = &signer.link;
            if !link.is_ready || has_member(unusable_mask, member) {
                continue;
            }
            let has_answered = has_member(request.answered_mask, member);
            let mut health = signer.get_health(now, margin);
            if is_two_round && !has_answered {
                health = Health::Unresponsive;
            }
            let has_capacity = link.has_capacity(may_use_reserve);
            if !has_capacity {
                starved_mask |= 1 << member;
                // No request waits for a signer that is not known to make progress.
                if link.has_timed_out || link.has_missed_refill {
                    continue;
                }
            }
            let failure_count = (request.get_failure_count(member))
                .saturating_add(CHEATER_FAILURE_COUNT * u16::from(signer.is_cheater));
            let is_overdue = has_member(request.overdue_mask, member);
            let latency = link.latency.get_share_latency(now);
            let mut cost = latency + SERVICE_TIME * link.outstanding_rounds.len() as u32;
            // A member that has just answered is the least likely to be paused.
            if !has_answered {
                let mut fraction: f32 = self.rng.random();
                if prefers_recent && latency / 4 > MIN_ROTATION_RANGE {
                    let doubt = link.get_doubt(now).div_duration_f32(MAX_DOUBT);
                    fraction += (doubt - fraction) * DOUBT_WEIGHT;
                }
                cost += (MIN_ROTATION_RANGE.max(latency / 4)).mul_f32(fraction);
            }
            candidates.push(Candidate {
                member,
                rank: Rank {
                    penalty: failure_count.saturating_mul(2) | u16::from(is_overdue),
                    health,
                },
                cost,
                has_capacity,
            });
        }
        self.refill_pools(now, group_index, starved_mask);
        candidates
    }

    /// See [`Event::AttemptStarted`](crate::Event::AttemptStarted).
    pub(super) fn compute_usable_mask(&self, request_serial: u64) -> u64 {
        let request = &self.requests[&request_serial];
        let group = &self.groups[request.group_index];
        let mut usable_mask = 0;
        for (member, &signer_index) in (0..).zip(&group.signer_indices) {
            let link = &self.signers[signer_index].link;
            let is_responsive = link.is_ready && !link.has_timed_out && !link.has_missed_refill;
            usable_mask |=
                u64::from(is_responsive && request.get_failure_count(member) == 0) << member;
        }
        usable_mask
            & !(group.excluded_mask | request.get_policy_declined_mask() | request.overdue_mask)
    }

    fn wait_for_members(&mut self, group_index: usize, mask: u64) {
        let group = &mut self.groups[group_index];
        for member in iter_members(mask & !group.waiting_mask) {
            let signer = &mut self.signers[group.get_signer_index(member)];
            signer.waiting_groups.push((group_index, member));
        }
        group.waiting_mask |= mask;
    }

    /// Called whenever the signer's capacity or rank may have changed.
    pub(super) fn wake_waiting_groups(&mut self, signer_index: usize) {
        for (group_index, member) in self.signers[signer_index].waiting_groups.drain(..) {
            self.groups[group_index].waiting_mask &= !(1 << member);
            self.queues.wake_group(group_index);
        }
    }
}
