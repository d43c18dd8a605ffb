//! Sends each pending request to a coordinator, and to further ones until it is finished (P2, S3).
//!
//! First dispatches, hedges and probes all wait in one fair queue, oldest first, and take their
//! group's share of a coordinator's credit. So a group's failures cost only that group (P9).

mod authorizations;
mod coordinators;
mod deadlines;
mod declines;
mod groups;
mod hedges;
mod links;
mod refusals;
mod request;
mod results;
mod retries;
mod selection;
mod terms;
mod trials;
mod withdrawals;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_flow::{Cost, FairQueue, ROUND_COST, SizeClass, Timers, compute_cost};
use frostproof_protocol::{
    Priority, RequestId,
    wire::{Dispatch, GatewayToCoordinator},
};
use frostproof_store::Request;

pub use self::groups::StalledGroup;
pub(crate) use self::{
    coordinators::MAX_CREDIT_BYTES,
    declines::DeclineAnswer,
    results::{Answer, SignatureCheck, SignatureVerdict},
};
use self::{
    coordinators::{CoordinatorIndex, Coordinators},
    deadlines::Deadlines,
    groups::{GroupIndex, Groups},
    hedges::Hedges,
    refusals::Refusals,
    request::{DispatchState, PendingRequest, RequestKey, Stage},
    selection::{Selection, select_coordinator},
    terms::get_terms,
};
use crate::context::Context;

/// The rounds in one turn of a group, whose members then wake once for all of them. A coordinator
/// gets requests only while it has credit for a whole turn (`journal/overload.md`).
const TURN_SIZE: usize = 16;
/// A coordinator sends the packages of a batch serially, so a larger one is split.
const MAX_BATCH_SIZE: usize = 4 * TURN_SIZE;
/// How long a case about a request delays its next dispatch (P4).
const CASE_HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest lease of a dispatch. A coordinator that has not answered by then has failed (S3).
const FULL_TIMEOUT: Duration = Duration::from_secs(5);
/// A smaller delay is not worth a reaction.
const MIN_MARGIN: Duration = Duration::from_millis(10);

type Lane = (GroupIndex, Priority, SizeClass);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Timer {
    Request(RequestId),
    Hold(RequestId),
    /// Not cancelled when the confirmation ends.
    DeclineRelay(RequestId, CoordinatorIndex),
    Probe(GroupIndex),
    Expiry(GroupIndex),
    Trial(CoordinatorIndex),
    /// A new leader dispatches nothing until this fires, or all coordinators have sent `Retained`.
    Adoption,
}

pub(crate) struct Dispatcher {
    /// A standby neither refuses nor authorizes, since its edition may be corrected before it leads.
    is_leading: bool,
    requests: HashMap<RequestId, PendingRequest>,
    groups: Groups,
    coordinators: Coordinators,
    /// Holds exactly the requests whose stage is `Queued`. A lane without credit is paused.
    queue: FairQueue<Lane, RequestKey>,
    /// Whether a paused lane may have become able to dispatch.
    has_new_credit: bool,
    /// Whether the last pass over the queue ended because no coordinator had credit.
    is_saturated: bool,
    hedges: Hedges,
    timers: Timers<Timer>,
    deadlines: Deadlines,
    refusals: Refusals,
    /// Requests of a replaced key for which the group or its members do not accept this gateway's.
    unauthorized_ids: BTreeSet<RequestId>,
    checks: VecDeque<SignatureCheck>,
}

impl Dispatcher {
    pub(crate) fn new() -> Self {
        Self {
            is_leading: false,
            requests: HashMap::new(),
            groups: Groups::default(),
            coordinators: Coordinators::default(),
            queue: FairQueue::new(|(_, priority, _)| match priority {
                Priority::Normal => TURN_SIZE as Cost * ROUND_COST,
                Priority::Backfill => ROUND_COST,
            }),
            has_new_credit: false,
            is_saturated: false,
            hedges: Hedges::default(),
            timers: Timers::default(),
            deadlines: Deadlines::default(),
            refusals: Refusals::default(),
            unauthorized_ids: BTreeSet::new(),
            checks: VecDeque::new(),
        }
    }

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
        self.groups[group_index].request_count += 1;
        self.deadlines.add_request(sequence, &request.header);
        let previous = (self.requests).insert(
            id,
            PendingRequest::new(
                sequence,
                request,
                group_index,
                !self.is_leading,
                context.now.monotonic,
            ),
        );
        assert!(
            previous.is_none(),
            "the store accepts a pending request once"
        );
        self.set_stage(context, id, Stage::Queued { is_probe: false });
        self.probe_on_arrival(context, id);
        self.refuse_if_unsignable(context, id);
        self.check_authorization(context, id);
        self.refuse_if_withdrawn(context, id);
    }

    /// Called when an outcome of the request is committed, whoever proposed it.
    pub(crate) fn handle_finished(&mut self, context: &mut Context, id: RequestId) {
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
                Timer::Hold(id) => self.release_hold(context, id),
                Timer::DeclineRelay(id, index) => {
                    self.relay_decline_query(context, id, index);
                }
                Timer::Probe(group_index) => self.start_probe(context, group_index),
                Timer::Expiry(group_index) => self.refuse_expired_requests(context, group_index),
                Timer::Trial(index) => self.expire_trial(context, index),
                Timer::Adoption => {}
            }
        }
    }

    /// Proposes refusals, and dispatches at most one batch, so that the driver can send it at once.
    pub(crate) fn dispatch_requests(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_leading, true) {
            self.handle_manifest(context);
        }
        self.refusals.propose_refusals(context);
        if self.is_awaiting_retained() {
            return;
        }
        if std::mem::take(&mut self.has_new_credit) {
            self.coordinators.divide_total_window();
            self.queue.resume_all_owners();
        }
        let (mut batch_index, mut batch_size) = (None, 0);
        self.is_saturated = false;
        let is_burst = self.queue.count_ready_owners() >= TURN_SIZE;
        while batch_size < MAX_BATCH_SIZE
            && let Some((&lane, &RequestKey { id, .. })) = self.queue.peek()
        {
            let (pending, group) = (&self.requests[&id], &mut self.groups[lane.0]);
            if self.timers.contains(&Timer::Hold(id)) {
                self.set_stage(context, id, Stage::Held);
                continue;
            }
            let is_admitted = !group.breaker.is_open()
                || pending.stage == Stage::Queued { is_probe: true }
                || group.tried_terms.admit_request(pending);
            let Some(entry) = group.entry.as_ref().filter(|_| is_admitted) else {
                self.set_stage(context, id, Stage::Suspended);
                continue;
            };
            match select_coordinator(&self.coordinators, group, pending, batch_index) {
                // P4: without the proof of a cheater, each further coordinator would select it again.
                Selection::Coordinator(_)
                    if pending.has_delayed_reports(&self.coordinators, context.now.monotonic) =>
                {
                    self.queue.pause_owner(&lane)
                }
                Selection::Coordinator(index) => {
                    let Request { header, statement } = &*pending.request;
                    let dispatch = Box::new(Dispatch {
                        request_id: id,
                        descriptor_hash: entry.descriptor_hash,
                        statement: statement.clone(),
                        authorization: header.authorization,
                        // Backfill gets no covering sets. A probe will probably fail, and a burst, as
                        // after a failover, leaves no capacity to spare. An earlier dispatch may have used
                        // the attempts that P4 allows a cheater.
                        priority: if group.breaker.is_open()
                            || is_burst
                            || pending.may_have_attempts()
                        {
                            Priority::Backfill
                        } else {
                            header.priority
                        },
                    });
                    context.metrics.dispatches.inc();
                    (context.metrics.redispatches).inc_by(u64::from(pending.dispatch_count > 0));
                    // The requests of a batch are late together, so only its first rates the coordinator.
                    if batch_index != Some(index) && pending.is_representative() {
                        self.groups[lane.0]
                            .get_share_mut(index)
                            .sampled_id
                            .get_or_insert(id);
                    }
                    self.start_trial(context, id, index, &dispatch);
                    context.send_dispatch(self.coordinators[index].key, dispatch);
                    self.queue.pop();
                    self.start_dispatch(context, id, index, true);
                    (batch_index, batch_size) = (Some(index), batch_size + 1);
                }
                _ if !self.has_free_credit() => return self.is_saturated = true,
                Selection::NoCredit => self.queue.pause_owner(&lane),
                Selection::Exhausted => self.set_stage(context, id, Stage::Suspended),
            }
        }
    }

    fn has_free_credit(&self) -> bool {
        (self.coordinators.iter_responsive())
            .any(|(_, state)| state.window.get_free_count() >= TURN_SIZE)
    }

    /// `is_timed` is false for a request that the coordinator had before this leader knew.
    fn start_dispatch(
        &mut self,
        context: &Context,
        id: RequestId,
        index: CoordinatorIndex,
        is_timed: bool,
    ) {
        let now = context.now.monotonic;
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        // A coordinator's own timeout allows for twice the bytes, and its retry should precede a hedge.
        let timeout = (self.groups).get_timeout(pending.group_index, 2 * pending.get_size_bytes());
        // A large request shares the coordinator's uplink with all that were dispatched before it.
        let preceding_bytes = match pending.get_size_class() {
            SizeClass::Small => 0,
            SizeClass::Large => self.coordinators[index].window.get_held_bytes(),
        };
        let lease = (self.groups).get_timeout(
            pending.group_index,
            preceding_bytes + pending.get_size_bytes(),
        );
        let group = &mut self.groups[pending.group_index];
        let backoff_factor = match pending.was_suspended {
            true => 1,
            false => 2_u32.saturating_pow(pending.dispatch_count),
        };
        group.get_share_mut(index).last_sent_at = Some(now);
        let is_probe = pending.is_probe_of_stall(group);
        pending.record_dispatch(index, now, lease.max(FULL_TIMEOUT), is_timed, is_probe);
        pending.set_dispatch_state(index, DispatchState::Active, &mut self.coordinators, group);
        self.coordinators.record_dispatch(index);
        let stage = Stage::Running {
            coordinator_index: index,
            hedge_at: now + timeout.saturating_mul(backoff_factor).min(FULL_TIMEOUT),
        };
        self.set_stage(context, id, stage);
    }

    /// Moves the request between the fair queue, the circuit breaker and the timers.
    fn set_stage(&mut self, context: &Context, id: RequestId, stage: Stage) {
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        let group = &mut self.groups[pending.group_index];
        let breaker = &mut group.breaker;
        match std::mem::replace(&mut pending.stage, stage) {
            Stage::Queued { .. } => self.queue.remove_sorted(&pending.get_lane(), &pending.key),
            Stage::Suspended => breaker.remove_item(pending.key),
            Stage::Running { .. } | Stage::Held => {}
        }
        match stage {
            Stage::Queued { .. } => {
                let cost = compute_cost(pending.get_size_bytes());
                self.queue
                    .push_sorted(pending.get_lane(), pending.key, cost);
                // As the new head of a paused lane, a retry may have other coordinators to go to.
                self.has_new_credit |= pending.dispatch_count > 0;
            }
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
        self.timers
            .set_or_cancel(Timer::Request(id), pending.get_next_timeout());
    }

    fn set_dispatch_state(&mut self, id: RequestId, index: CoordinatorIndex, state: DispatchState) {
        let pending = self.requests.get_mut(&id).expect("the request is pending");
        let group = &mut self.groups[pending.group_index];
        pending.set_dispatch_state(index, state, &mut self.coordinators, group);
        self.timers
            .set_or_cancel(Timer::Request(id), pending.get_next_timeout());
        self.has_new_credit = true;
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
        self.queue.remove_sorted(&pending.get_lane(), &pending.key);
        group.breaker.remove_item(pending.key);
        let successor = group.tried_terms.remove_request(&pending);
        self.hedges.remove(pending.group_index, &request_id);
        self.timers.cancel(Timer::Request(request_id));
        self.unauthorized_ids.remove(&request_id);
        self.deadlines
            .remove_request(pending.key.sequence, request_id);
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
        self.has_new_credit = true;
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
