//! Decides what follows a dispatch that is late or has failed.

use frostproof_protocol::{
    RequestId,
    wire::{GatewayToCoordinator, TrafficClass},
};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, FULL_TIMEOUT, GroupIndex, Stage, TURN_SIZE, Timer,
    terms::get_terms,
};
use crate::context::Context;

impl Dispatcher {
    /// Handles one expired lease, or else the hedge timeout, and sets the timer again.
    pub(super) fn handle_request_timeout(&mut self, context: &mut Context, id: RequestId) {
        let now = context.now.monotonic;
        let pending = &self.requests[&id];
        let expired = (pending.dispatches.iter()).find(|record| {
            record.get_state() != DispatchState::Closed && record.lease_ends_at <= now
        });
        if let Some(record) = expired {
            let index = record.coordinator_index;
            // A backlog raises the latency only after its dispatch. Another coordinator would
            // repeat the work at the same signers.
            let lease_ends_at = record.sent_at + self.groups.get_timeout(pending, 0);
            if now < lease_ends_at && record.get_state() == DispatchState::Active {
                let pending = self.requests.get_mut(&id).expect("the request is pending");
                let record = pending.find_dispatch_mut(index);
                record.expect("the dispatch is recorded").lease_ends_at = lease_ends_at;
                return self.update_timer(id);
            }
            if let Some(confirmation) = &record.confirmation
                && let Some(group) = &self.groups[pending.group_index].entry
            {
                confirmation.ping_awaited_members(context, group);
            }
            // A coordinator that reaches no signer holds its requests without an answer, on any link.
            let was_ignored = record.get_state() == DispatchState::Active
                && !record.is_adopted
                && self.coordinators[index].has_ready_signers;
            if was_ignored {
                self.coordinators[index].last_ignored_at = Some(record.sent_at);
            }
            // One request runs on, so that a group which needs longer than its lease gets measured.
            let state = match self.groups[pending.group_index].has_lapsed_dispatch {
                true => DispatchState::Closed,
                false => DispatchState::Lapsed,
            };
            let pending = self.requests.get_mut(&id).expect("the request is pending");
            let record = pending.find_dispatch_mut(index);
            record.expect("the dispatch is recorded").was_ignored |= was_ignored;
            return self.fail_dispatch(context, id, index, state);
        }
        let Stage::Running {
            coordinator_index, ..
        } = pending.stage
        else {
            unreachable!("a request's timer belongs to a lease or a hedge");
        };
        if self.try_hedge(id) {
            self.retry_request(context, id, coordinator_index);
        } else {
            let pending = &self.requests[&id];
            let timeout = self.groups.get_timeout(pending, pending.get_size_bytes());
            let hedge_at = now + timeout.min(FULL_TIMEOUT);
            self.set_stage(
                context,
                id,
                Stage::Running {
                    coordinator_index,
                    hedge_at,
                },
            );
        }
        self.rate_coordinator(context, id, coordinator_index, true);
    }

    /// Returns whether a request that may still succeed can stop waiting for its coordinator. Behind
    /// a backlog, a hedge would displace a first dispatch, and backfill can wait for its lease.
    fn try_hedge(&mut self, id: RequestId) -> bool {
        let pending = &self.requests[&id];
        let in_flight_count = self.coordinators.count_active(TrafficClass::Single)
            + self.coordinators.count_active(TrafficClass::Release);
        pending.was_suspended
            || pending.class != TrafficClass::Backfill
                && !self.queues.has_backlog(pending)
                && self
                    .hedges
                    .try_add(pending.group_index, id, in_flight_count)
    }

    /// Moves a dispatch to `state`, or closes it if its coordinator has no room to keep it, and counts
    /// the failure against its group.
    pub(super) fn fail_dispatch(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        index: CoordinatorIndex,
        mut state: DispatchState,
    ) {
        self.rate_coordinator(context, request_id, index, true);
        let pending = self
            .requests
            .get_mut(&request_id)
            .expect("the request is pending");
        let (group_index, size_bytes) = (pending.group_index, pending.get_size_bytes());
        let group = &mut self.groups[group_index];
        let record = pending
            .find_dispatch_mut(index)
            .expect("the dispatch is recorded");
        record.has_failed = true;
        if !record.get_state().is_parked() && !self.coordinators[index].window.can_park(size_bytes)
        {
            state = DispatchState::Closed;
        }
        let tried_at = match record.get_state() {
            // It has been retrying all along.
            DispatchState::Blocked => context.now.monotonic,
            _ => record.sent_at,
        };
        let share = group.get_share_mut(index);
        share.last_tried_at = share.last_tried_at.max(Some(tried_at));
        let terms_tried_at = group.terms_tried_at.entry(get_terms(pending)).or_default();
        *terms_tried_at = tried_at.max(*terms_tried_at);
        let is_first = !std::mem::replace(&mut pending.has_failed, true);
        group.tried_terms.record_failure(pending);
        group.record_failure(
            context.now,
            &self.coordinators,
            index,
            is_first,
            pending.request.header.accepted_at_unix_ms,
        );

        if state == DispatchState::Closed {
            let message = GatewayToCoordinator::Cancel { request_id };
            context.send_to_coordinator(self.coordinators[index].key, message);
        }
        self.set_dispatch_state(request_id, index, state);
        if state != DispatchState::Blocked || self.try_hedge(request_id) {
            self.retry_request(context, request_id, index);
        }
        self.refuse_if_unsignable(context, request_id);
        self.refuse_expired_requests(context, group_index);
    }

    /// Closes a dispatch and queues its request again, with no failure of the group or the coordinator.
    pub(super) fn repeat_dispatch(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        index: CoordinatorIndex,
    ) {
        let message = GatewayToCoordinator::Cancel { request_id };
        context.send_to_coordinator(self.coordinators[index].key, message);
        self.set_dispatch_state(request_id, index, DispatchState::Closed);
        let pending = &self.requests[&request_id];
        if pending.is_running_at(index) || pending.stage == Stage::Suspended {
            let is_probe = pending.was_suspended;
            self.set_stage(context, request_id, Stage::Queued { is_probe });
        }
    }

    /// Stops waiting for the coordinator at `index`, if the request does.
    fn retry_request(&mut self, context: &Context, id: RequestId, index: CoordinatorIndex) {
        let pending = &self.requests[&id];
        (self.groups[pending.group_index].working_coordinator).take_if(|working| *working == index);
        if pending.is_running_at(index) {
            let stage = match pending.was_suspended {
                true => Stage::Suspended,
                false => Stage::Queued { is_probe: false },
            };
            self.set_stage(context, id, stage);
        }
    }

    /// A few requests may fail for causes of their own. A group that cannot sign soon has more, which
    /// bounds these probes.
    pub(super) fn probe_on_arrival(&mut self, context: &Context, id: RequestId) {
        let pending = &self.requests[&id];
        let group = &self.groups[pending.group_index];
        if group.breaker.is_open()
            && group.tried_terms.has_failed(pending)
            && group.request_count <= TURN_SIZE
        {
            // Like any probe, it then rates no coordinator and gets a single dispatch.
            self.set_stage(context, id, Stage::Suspended);
            self.set_stage(context, id, Stage::Queued { is_probe: true });
        }
    }

    pub(super) fn start_probe(&mut self, context: &Context, group_index: GroupIndex) {
        let breaker = &mut self.groups[group_index].breaker;
        if !breaker.has_suspended_items() {
            return;
        }
        let has_queued_probe = self
            .queues
            .iter_heads(group_index)
            .any(|key| self.requests[&key.id].stage == Stage::Queued { is_probe: true });
        let key = (!has_queued_probe).then(|| breaker.take_probe()).flatten();
        let next_probe_at = context.now.monotonic + breaker.get_backoff();
        self.timers.set(Timer::Probe(group_index), next_probe_at);
        if let Some(key) = key {
            self.set_stage(context, key.id, Stage::Queued { is_probe: true });
        }
    }

    /// Does nothing unless the request is its group's sample at that coordinator, and is not rated yet.
    pub(super) fn rate_coordinator(
        &mut self,
        context: &Context,
        id: RequestId,
        index: CoordinatorIndex,
        is_late: bool,
    ) {
        let share = self.groups[self.requests[&id].group_index].get_share_mut(index);
        if share.sampled_id == Some(id)
            && !std::mem::replace(&mut share.is_sample_rated, true)
            && self.coordinators.record_result(index, is_late)
        {
            context.metrics.coordinator_demotions.inc();
            self.queues.record_new_credit();
        }
    }
}
