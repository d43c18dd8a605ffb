//! Takes requests from the queues, by class first and by group second, and sends them in batches.

use std::time::Duration;

use frostproof_flow::{SizeClass, subtract_reserve};
use frostproof_protocol::{
    RequestId,
    wire::{DispatchBatch, DispatchedRequest, TrafficClass},
};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, FULL_TIMEOUT, MAX_BATCH_SIZE, Stage, TURN_SIZE,
    Timer,
    backfill_window::MIN_BACKFILL_COUNT,
    queues::Lane,
    request::PendingRequest,
    selection::{Selection, select_coordinator},
};
use crate::context::Context;

/// Single requests that are ready together go to one coordinator, up to this many, which then wakes
/// each signer once for all of them (`journal/decisions/batching.md`). No smaller release is split.
pub(super) const SINGLE_RUN_SIZE: usize = 4 * TURN_SIZE;
/// A batch ends with the request that reaches this size.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// The time from a dispatch to its hedge, before any backoff, and to the end of its lease.
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    hedge: Duration,
    lease: Duration,
}

impl Dispatcher {
    /// Proposes refusals, and dispatches one batch or a run of single requests, so that the driver
    /// can send that at once.
    pub(crate) fn dispatch_requests(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_leading, true) {
            self.apply_edition(context);
        }
        self.refusals.propose_refusals(context);
        if self.queues.take_new_credit() {
            let now = context.now.monotonic;
            (self.coordinators)
                .update_windows(self.backfill_window.live_calls.has_recent_call(now));
        }
        let starved_classes = [TrafficClass::Backfill, TrafficClass::Release]
            .map(|class| self.is_starved(class).then_some(class));
        for class in starved_classes
            .into_iter()
            .flatten()
            .chain(TrafficClass::ALL)
        {
            if !self.is_awaiting_retained(class) && self.dispatch_class(context, class) {
                return;
            }
        }
    }

    /// Returns whether more urgent requests use all the credit while `class` has less than its minimum.
    fn is_starved(&self, class: TrafficClass) -> bool {
        let min_count = match class {
            TrafficClass::Backfill => MIN_BACKFILL_COUNT,
            _ => self.coordinators.get_live_reserve(),
        };
        (self.queues.is_saturated.0[..class as usize]).contains(&true)
            && self.coordinators.count_active(class) < min_count
    }

    /// Returns whether it sent anything.
    fn dispatch_class(&mut self, context: &mut Context, class: TrafficClass) -> bool {
        self.queues.is_saturated[class] = false;
        if !self.queues[class].is_ready()
            || class == TrafficClass::Backfill && !self.can_send_backfill(context)
        {
            return false;
        }
        let (mut previous_index, mut sent_count) = (None, 0);
        while let Some((lane, key, is_by_age)) = self.queues.select_turn(class) {
            let id = key.id;
            if self.is_awaiting_proof(context, id) {
                self.hold_request(context, id);
            }
            let (pending, group) = (&self.requests[&id], &mut self.groups[lane.0]);
            if self.timers.contains(&Timer::Hold(id)) {
                self.set_stage(context, id, Stage::Held);
                continue;
            }
            let is_admitted = !group.breaker.is_open()
                || pending.stage == Stage::Queued { is_probe: true }
                || group.tried_terms.admit_request(pending);
            if !is_admitted || group.entry.is_none() {
                self.set_stage(context, id, Stage::Suspended);
                continue;
            }
            let max_size = self.get_max_batch_size(context, class, lane);
            let group = &self.groups[lane.0];
            match select_coordinator(&self.coordinators, group, pending, previous_index) {
                // P4: without the proof of a cheater, each further coordinator would select it again.
                Selection::Coordinator(_)
                    if max_size == 0
                        || pending
                            .has_delayed_reports(&self.coordinators, context.now.monotonic) =>
                {
                    self.queues[class].pause_owner(&lane)
                }
                Selection::Coordinator(index) => {
                    let is_sample = previous_index != Some(index);
                    let max_size = match class {
                        TrafficClass::Release => max_size
                            .saturating_sub(group.get_share(index).loads[class].request_count)
                            .max(TURN_SIZE),
                        _ => max_size,
                    };
                    let max_size = max_size.min(MAX_BATCH_SIZE - sent_count);
                    let batch_size = self.send_batch(context, id, index, max_size, is_sample);
                    sent_count += batch_size;
                    if class == TrafficClass::Single {
                        self.queues.record_turn(is_by_age, batch_size);
                    }
                    previous_index = Some(index);
                    // Groups alternate by the batch, so the mix of round trips in flight stays even.
                    if class != TrafficClass::Single && lane.1 == SizeClass::Small {
                        self.queues[class].end_turn(&lane);
                    }
                    if class != TrafficClass::Single || sent_count >= SINGLE_RUN_SIZE {
                        break;
                    }
                }
                _ if !self.coordinators.has_free_credit(class) => {
                    self.queues.is_saturated[class] = true;
                    break;
                }
                Selection::NoCredit => self.queues[class].pause_owner(&lane),
                Selection::Exhausted => self.set_stage(context, id, Stage::Suspended),
            }
        }
        if class == TrafficClass::Backfill {
            let now = context.now.monotonic;
            self.backfill_window.record_batch(now, sent_count);
            let request_count = self.backfill_window.get_request_count(now);
            (context.metrics.backfill_window_requests).set(request_count as i64);
        }
        sent_count > 0
    }

    fn can_send_backfill(&mut self, context: &Context) -> bool {
        let now = context.now.monotonic;
        let is_saturated = &self.queues.is_saturated;
        let has_live_backlog =
            is_saturated[TrafficClass::Single] || is_saturated[TrafficClass::Release];
        let load = self.coordinators.get_bulk_load();
        let send_at = (self.backfill_window).get_send_time(now, load, has_live_backlog);
        if let Some(send_at) = send_at.filter(|send_at| *send_at > now) {
            self.timers.advance(Timer::BackfillPacing, send_at);
        }
        send_at.is_some_and(|send_at| send_at <= now)
    }

    /// Returns 0 if the lane's group has its whole part of the backfill window. For a release, returns
    /// one coordinator's part, which includes what it holds already.
    fn get_max_batch_size(&self, context: &Context, class: TrafficClass, lane: Lane) -> usize {
        let group = &self.groups[lane.0];
        let count_held = || {
            self.coordinators
                .sum_in_use(|index| group.get_share(index).loads[class].request_count)
        };
        match class {
            TrafficClass::Single => SINGLE_RUN_SIZE,
            TrafficClass::Release => (self.queues[class].count_items(&lane) + count_held())
                .div_ceil(self.coordinators.count_nearest().max(1))
                .max(SINGLE_RUN_SIZE),
            TrafficClass::Backfill => {
                let now = context.now.monotonic;
                let batch_size = self.backfill_window.get_batch_size(now);
                // Equal parts, or a slow group's requests would accumulate until they fill the window.
                let part = subtract_reserve(self.backfill_window.get_request_count(now))
                    / self.queues[class].count_owners();
                // A group that cannot sign, or has a cheater, then wastes little.
                let max_count = match group.is_signing() {
                    true => part.max(batch_size),
                    false => part.clamp(batch_size, 2 * batch_size),
                };
                batch_size * usize::from(count_held() < max_count)
            }
        }
    }

    /// Sends the request `first_id`, which is next in its queue, and those behind it that can travel
    /// with it. Returns their number. Requests that are sent together are late together, so only
    /// the first, if `is_sample`, rates the coordinator.
    fn send_batch(
        &mut self,
        context: &mut Context,
        first_id: RequestId,
        index: CoordinatorIndex,
        max_size: usize,
        is_sample: bool,
    ) -> usize {
        let now = context.now.monotonic;
        let first = &self.requests[&first_id];
        let (class, lane, is_repeat) = (first.class, first.get_lane(), first.may_have_attempts());
        let group = &mut self.groups[lane.0];
        let is_representative = first.is_representative();
        if is_sample && is_representative && class != TrafficClass::Backfill {
            group
                .get_share_mut(index)
                .sampled_id
                .get_or_insert(first_id);
        }
        group.get_share_mut(index).last_sent_at = Some(now);
        let is_alone = group.breaker.is_open() || first.was_suspended || lane.1 == SizeClass::Large;
        let max_size = match is_alone {
            true => 1,
            false => max_size.min(self.queues[class].count_items(&lane)),
        };
        let mut batch = DispatchBatch {
            descriptor_hash: (group.entry.as_ref().expect("the group is known")).descriptor_hash,
            class,
            // A probe will probably fail, and a backlog leaves no capacity to spare. An earlier
            // dispatch may have used the attempts that P4 allows a cheater.
            allows_extra_sets: class != TrafficClass::Backfill
                && !group.breaker.is_open()
                && !is_repeat
                && self.queues[class].count_ready_owners() < TURN_SIZE,
            requests: Vec::with_capacity(max_size),
        };
        let timeouts = self.compute_timeouts(first_id, index);
        let timer_index = (max_size > 1).then(|| self.shared_timers.add_timer(max_size));
        let (mut next_timeout, mut size_bytes) = (Duration::MAX, 0);
        while batch.requests.len() < max_size
            && size_bytes < MAX_BATCH_BYTES
            && let Some((&next_lane, key)) = self.queues[class].peek()
            && next_lane == lane
        {
            let (id, group) = (key.id, &mut self.groups[lane.0]);
            let pending = self.requests.get_mut(&id).expect("the request is pending");
            let can_follow = || {
                pending.may_have_attempts() == is_repeat
                    && !pending.was_suspended
                    && pending.can_be_sent_to(index)
                    && !pending.has_delayed_reports(&self.coordinators, now)
                    && !self.timers.contains(&Timer::Hold(id))
                    && self.coordinators[index].window.get_free_count(class) > 0
                    && self.coordinators[index]
                        .window
                        .has_capacity(group, index, pending)
            };
            if id != first_id && !can_follow() {
                break;
            }
            self.queues.pop_request(pending);
            batch.requests.push(DispatchedRequest {
                request_id: id,
                statement: pending.request.statement.clone(),
                authorization: pending.request.header.authorization,
            });
            size_bytes += pending.get_size_bytes();
            if pending.dispatch_count > 0 {
                context.metrics.redispatches.inc();
            }
            let is_probe = pending.is_probe_of_stall(group);
            pending.stage = timeouts.create_stage(pending, index, now);
            pending.record_dispatch(index, now, timeouts.lease, true, is_probe);
            pending.set_dispatch_state(index, DispatchState::Active, &mut self.coordinators, group);
            next_timeout =
                (pending.get_next_timeout()).map_or(next_timeout, |time| time.min(next_timeout));
            pending.replace_timer(timer_index, &mut self.shared_timers, &mut self.timers);
        }
        if let Some(timer_index) = timer_index {
            self.timers.set(Timer::Batch(timer_index), next_timeout);
        }
        let size = batch.requests.len();
        context.metrics.dispatches.inc_by(size as u64);
        self.coordinators.record_dispatch(index);
        for request in &batch.requests {
            self.permit_dispatch(context, request.request_id, index);
        }
        if is_representative {
            self.start_shadow_request(context, lane.0, index, &mut batch);
        }
        context.send_dispatch(self.coordinators[index].key, batch);
        size
    }

    pub(super) fn compute_timeouts(&self, id: RequestId, index: CoordinatorIndex) -> Timeouts {
        let pending = &self.requests[&id];
        // A large request shares the coordinator's uplink with all that were dispatched before it.
        let preceding_bytes = match pending.get_size_class() {
            SizeClass::Small => 0,
            SizeClass::Large => self.coordinators[index].window.get_held_bytes(),
        };
        let size_bytes = pending.get_size_bytes();
        let round_trip = self.coordinators[index].distance.get_round_trip();
        Timeouts {
            // A coordinator's own timeout allows for twice the bytes, and its retry should precede a hedge.
            // So should its announcement of a third attempt (P4).
            hedge: (self.groups.get_timeout(pending, 2 * size_bytes))
                .max(2 * round_trip.unwrap_or_default().min(FULL_TIMEOUT)),
            lease: (self
                .groups
                .get_timeout(pending, preceding_bytes + size_bytes))
            .max(FULL_TIMEOUT),
        }
    }

    /// For a request that the coordinator had before this leader knew.
    pub(super) fn record_adopted_dispatch(
        &mut self,
        context: &Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) {
        let (now, timeouts) = (context.now.monotonic, self.compute_timeouts(id, index));
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        let group = &mut self.groups[pending.group_index];
        group.get_share_mut(index).last_sent_at = Some(now);
        let stage = timeouts.create_stage(pending, index, now);
        let is_probe = pending.is_probe_of_stall(group);
        pending.record_dispatch(index, now, timeouts.lease, false, is_probe);
        pending.set_dispatch_state(index, DispatchState::Active, &mut self.coordinators, group);
        self.set_stage(context, id, stage);
    }
}

impl Timeouts {
    /// Call it before the dispatch is recorded.
    fn create_stage(
        self,
        pending: &PendingRequest,
        coordinator_index: CoordinatorIndex,
        now: Duration,
    ) -> Stage {
        let hedge_timeout = match (pending.was_suspended, pending.class) {
            (true, _) => self.hedge,
            (false, TrafficClass::Backfill) => FULL_TIMEOUT,
            (false, _) => (self.hedge).saturating_mul(2_u32.saturating_pow(pending.dispatch_count)),
        };
        Stage::Running {
            coordinator_index,
            hedge_at: now + hedge_timeout.min(FULL_TIMEOUT),
        }
    }
}
