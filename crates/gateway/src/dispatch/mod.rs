//! Sends each pending request to a coordinator, and to further ones until it is finished (P2, S3).
//!
//! First dispatches, hedges and probes all wait in the fair queue of their class, oldest first, and take
//! their group's share of a coordinator's credit. So a group's failures cost only that group (P9).

mod authorizations;
mod backfill_window;
mod batches;
mod coordinators;
mod deadlines;
mod declines;
mod groups;
mod hedges;
mod links;
mod live_calls;
mod permits;
mod queues;
mod refusals;
mod release_detector;
mod request;
mod results;
mod retries;
mod selection;
mod shadow_requests;
mod shared_timers;
mod signature_checks;
mod substitutes;
mod tail_limit;
mod terms;
mod withdrawals;

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use frostproof_flow::Timers;
use frostproof_protocol::{
    RequestId,
    wire::{GatewayToCoordinator, TrafficClass},
};
use frostproof_store::Request;

pub use self::groups::StalledGroup;
use self::{
    backfill_window::BackfillWindow,
    coordinators::{CoordinatorIndex, Coordinators},
    deadlines::Deadlines,
    groups::{GroupIndex, Groups},
    hedges::Hedges,
    permits::Permits,
    queues::{ByClass, Queues},
    refusals::Refusals,
    request::{DispatchState, PendingRequest, Stage},
    results::CommittingSample,
    shared_timers::{SharedTimerIndex, SharedTimers},
    signature_checks::SignatureChecks,
    substitutes::Substitutes,
    terms::get_terms,
};
pub(crate) use self::{
    coordinators::MAX_CREDIT_BYTES,
    declines::DeclineAnswer,
    signature_checks::{SignatureCheck, SignatureVerdict},
};
use crate::context::Context;

/// The single requests in one turn of a group, whose members then wake once for all of them. A coordinator
/// gets requests only while it has credit for a whole turn (`journal/decisions/overload.md`).
const TURN_SIZE: usize = 16;
/// The most requests in one message, and about those in one turn of a release or of a group's backfill.
const MAX_BATCH_SIZE: usize = 256;
/// How long a case about a request delays its next dispatch (P4).
const CASE_HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest lease of a dispatch. A coordinator that has not answered by then has failed (S3).
const FULL_TIMEOUT: Duration = Duration::from_secs(5);
/// A smaller delay is not worth a reaction.
const MIN_MARGIN: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Timer {
    Request(RequestId),
    /// Stands for the `Request` timers of a batch.
    Batch(SharedTimerIndex),
    Hold(RequestId),
    /// Not cancelled when the confirmation ends.
    DeclineRelay(RequestId, CoordinatorIndex),
    Probe(GroupIndex),
    Expiry(GroupIndex),
    ShadowRequest(CoordinatorIndex),
    /// Fires at once after a coordinator's failure.
    PermitReview,
    BackfillPacing,
    /// A new leader dispatches nothing of the class until this fires, or all coordinators have sent `Retained`.
    Adoption(TrafficClass),
}

#[derive(Default)]
pub(crate) struct Dispatcher {
    /// A standby neither refuses nor authorizes, since its edition may be corrected before it leads.
    is_leading: bool,
    requests: HashMap<RequestId, PendingRequest>,
    groups: Groups,
    coordinators: Coordinators,
    request_counts: ByClass<usize>,
    queues: Queues,
    backfill_window: BackfillWindow,
    /// The signed single requests whose commit ends a measurement for `backfill_window`.
    committing_samples: HashMap<RequestId, CommittingSample>,
    hedges: Hedges,
    permits: Permits,
    timers: Timers<Timer>,
    shared_timers: SharedTimers,
    deadlines: Deadlines,
    refusals: Refusals,
    substitutes: Substitutes,
    /// False if every request's group lists its requester and format, and no requester's key is stolen.
    may_have_unlisted_requests: bool,
    checks: SignatureChecks,
}

impl Dispatcher {
    pub(crate) fn add_request(
        &mut self,
        context: &mut Context,
        sequence: u64,
        request: Arc<Request>,
    ) {
        let id = request.header.id;
        let group_index = self
            .groups
            .find_or_add_index(&context.manifest, &request.header.group);
        let (class, release_ids) = self.groups[group_index].add_request(&request);
        for earlier_id in release_ids {
            self.move_to_release(earlier_id);
        }
        self.request_counts[class] += 1;
        if class == TrafficClass::Single {
            let (now, unix_ms) = (context.now.monotonic, request.header.accepted_at_unix_ms);
            (self.backfill_window.live_calls).record_request(now, unix_ms, self.is_leading);
        }
        self.deadlines.add_request(sequence, &request.header);
        let mut pending = PendingRequest::new(
            sequence,
            request,
            group_index,
            class,
            !self.is_leading,
            context.now.monotonic,
        );
        pending.job = context.job_tokens.find_job(&pending.request.header);
        let previous = self.requests.insert(id, pending);
        assert!(
            previous.is_none(),
            "the store accepts a pending request once"
        );
        self.set_stage(context, id, Stage::Queued { is_probe: false });
        self.probe_on_arrival(context, id);
        let pending = &self.requests[&id];
        let is_unlisted =
            self.groups[group_index].is_unlisted(pending) || pending.has_stolen_key(context);
        self.refuse_if_unsignable(context, id);
        if is_unlisted {
            self.may_have_unlisted_requests = true;
            self.check_authorization(context, id);
            self.refuse_if_withdrawn(context, id);
        }
    }

    /// Changes the class of a single request that still waits for its first dispatch.
    fn move_to_release(&mut self, id: RequestId) {
        if let Some(pending) = self.requests.get_mut(&id)
            && matches!(pending.stage, Stage::Queued { .. })
            && pending.dispatches.is_empty()
            && pending.class == TrafficClass::Single
        {
            self.queues.remove_request(pending);
            self.request_counts[TrafficClass::Single] -= 1;
            pending.class = TrafficClass::Release;
            self.request_counts[TrafficClass::Release] += 1;
            self.queues.push_request(pending);
        }
    }

    /// Called when an outcome of the request is committed, whoever proposed it.
    pub(crate) fn handle_finished(&mut self, context: &mut Context, id: RequestId) {
        if let Some(sample) = self.committing_samples.remove(&id) {
            self.finish_sample(context.now.monotonic, sample);
        }
        self.refusals.remove_refusal(&id);
        self.remove_request(context, id, None);
    }

    pub(crate) fn hold_request(&mut self, context: &Context, id: RequestId) {
        if !self.timers.contains(&Timer::Hold(id)) {
            (self.timers).set(Timer::Hold(id), context.now.monotonic + CASE_HOLD_TIMEOUT);
        }
    }

    pub(crate) fn release_hold(&mut self, context: &Context, id: RequestId) {
        self.timers.cancel(Timer::Hold(id));
        if (self.requests.get(&id)).is_some_and(|pending| pending.stage == Stage::Held) {
            self.set_stage(context, id, Stage::Queued { is_probe: false });
        }
    }

    pub(crate) fn list_stalled_groups(&self) -> impl Iterator<Item = StalledGroup> {
        self.groups
            .list_indexes()
            .filter_map(|index| self.groups[index].describe_stall())
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.get_next_deadline()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(timer) = self.timers.pop_expired(context.now.monotonic) {
            match timer {
                Timer::Request(id) => self.handle_request_timeout(context, id),
                Timer::Batch(index) => self.split_shared_timer(index),
                Timer::Hold(id) => self.release_hold(context, id),
                Timer::DeclineRelay(id, index) => {
                    self.relay_decline_query(context, id, index);
                }
                Timer::Probe(group_index) => self.start_probe(context, group_index),
                Timer::Expiry(group_index) => self.refuse_expired_requests(context, group_index),
                Timer::ShadowRequest(index) => self.expire_shadow_request(context, index),
                Timer::PermitReview => self.review_permits(context),
                Timer::Adoption(_) | Timer::BackfillPacing => {}
            }
        }
    }

    fn split_shared_timer(&mut self, index: SharedTimerIndex) {
        for id in self.shared_timers.list_request_ids(index) {
            if (self.requests.get(&id)).is_some_and(|pending| pending.has_shared_timer(index)) {
                self.update_timer(id);
            }
        }
    }

    /// Call it after each change of the request's stage or of one of its leases.
    fn update_timer(&mut self, id: RequestId) {
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        pending.replace_timer(None, &mut self.shared_timers, &mut self.timers);
    }

    /// Moves the request between the fair queue, the circuit breaker and the timers.
    fn set_stage(&mut self, context: &Context, id: RequestId, stage: Stage) {
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        let group = &mut self.groups[pending.group_index];
        let breaker = &mut group.breaker;
        match std::mem::replace(&mut pending.stage, stage) {
            Stage::Queued { .. } => self.queues.remove_request(pending),
            Stage::Suspended => breaker.remove_item(pending.key),
            Stage::Running { .. } | Stage::Held => {}
        }
        match stage {
            Stage::Queued { .. } => self.queues.push_request(pending),
            Stage::Suspended => {
                group.stalled_request_count += usize::from(!pending.was_suspended);
                pending.was_suspended = true;
                self.hedges.remove(pending.group_index, &id);
                breaker.suspend_item(pending.key, get_terms(pending), pending.dispatch_count > 0);
                let timer = Timer::Probe(pending.group_index);
                if !self.timers.contains(&timer) {
                    self.timers
                        .set(timer, context.now.monotonic + breaker.get_backoff());
                }
            }
            Stage::Running { .. } | Stage::Held => {}
        }
        pending.replace_timer(None, &mut self.shared_timers, &mut self.timers);
    }

    fn set_dispatch_state(&mut self, id: RequestId, index: CoordinatorIndex, state: DispatchState) {
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        let group = &mut self.groups[pending.group_index];
        pending.set_dispatch_state(index, state, &mut self.coordinators, group);
        pending.replace_timer(None, &mut self.shared_timers, &mut self.timers);
        self.queues.record_new_credit();
    }

    /// Cancels the request at every coordinator but the one that has finished it.
    fn remove_request(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        finisher_index: Option<CoordinatorIndex>,
    ) {
        let Some(mut pending) = self.requests.remove(&request_id) else {
            return;
        };
        let group = &mut self.groups[pending.group_index];
        self.request_counts[pending.class] -= 1;
        match pending.stage {
            Stage::Queued { .. } => self.queues.remove_request(&pending),
            Stage::Suspended => group.breaker.remove_item(pending.key),
            Stage::Running { .. } | Stage::Held => {}
        }
        let successor = group.tried_terms.remove_request(&pending);
        self.hedges.remove(pending.group_index, &request_id);
        pending.cancel_timer(&mut self.shared_timers, &mut self.timers);
        self.substitutes.remove_request(&request_id);
        self.permits.remove_request(&request_id);
        self.deadlines.remove_request(pending.key.sequence);
        while let Some(record) =
            (pending.dispatches.iter()).find(|record| record.get_state() != DispatchState::Closed)
        {
            let index = record.coordinator_index;
            pending.set_dispatch_state(index, DispatchState::Closed, &mut self.coordinators, group);
            if Some(index) != finisher_index {
                let message = GatewayToCoordinator::Cancel { request_id };
                context.send_to_coordinator(self.coordinators[index].key, message);
            }
        }
        group.remove_request(pending.was_suspended);
        self.queues.record_new_credit();
        if let Some(key) = successor {
            self.resume_request(context, key.id);
        }
    }

    fn resume_request(&mut self, context: &Context, id: RequestId) {
        if self.requests[&id].stage == Stage::Suspended {
            self.set_stage(context, id, Stage::Queued { is_probe: false });
        }
    }
}
