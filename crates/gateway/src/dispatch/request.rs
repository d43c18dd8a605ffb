//! The gateway's knowledge of one pending request, and the checks of what coordinators say about it.

use std::{sync::Arc, time::Duration};

use frostproof_flow::{SizeClass, Timers};
use frostproof_protocol::{
    Group, MemberIndex, PolicyDecline, PolicyReason, RequestId, Signed,
    wire::{DeclineQuery, TrafficClass},
};
use frostproof_store::Request;
use smallvec::SmallVec;

use super::{
    Timer,
    coordinators::{CoordinatorIndex, Coordinators, Load, is_medium},
    declines::{Confirmation, SlowDenials},
    groups::{GroupIndex, GroupState},
    queues::Lane,
    shared_timers::{SharedTimerIndex, SharedTimers},
};
use crate::context::Context;

/// How long a lapsed dispatch may go on, and so the longest latency that a group can be found to have.
const LAPSE_TIME: Duration = Duration::from_secs(60);

/// Orders requests by their acceptance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RequestKey {
    pub sequence: u64,
    pub id: RequestId,
}

pub(super) struct PendingRequest {
    pub request: Arc<Request>,
    pub key: RequestKey,
    pub group_index: GroupIndex,
    pub class: TrafficClass,
    pub stage: Stage,
    timer: RequestTimer,
    /// When this gateway learned of the request.
    pub received_at: Duration,
    /// The latest dispatch to each coordinator.
    pub dispatches: SmallVec<[DispatchRecord; 1]>,
    pub dispatch_count: u32,
    /// An earlier leader may have sent it to any coordinator.
    pub is_inherited: bool,
    pub has_failed: bool,
    /// From then on, the circuit breaker releases it for one dispatch at a time.
    pub was_suspended: bool,
    /// A coordinator may retain it with the authorization that signers no longer honour.
    pub is_reauthorized: bool,
    /// Set if a CI job's key has authorized the request.
    pub job: Option<Arc<frostproof_store::JobRecord>>,
    pub slow_denials: Option<Box<SlowDenials>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestTimer {
    None,
    Own,
    Shared(SharedTimerIndex),
}

/// What the next dispatch waits for. Earlier dispatches may succeed in any stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Its turn in the fair queue. An open circuit passes probes, and what `TriedTerms` admits.
    Queued { is_probe: bool },
    /// The failure of the latest dispatch, or `hedge_at`.
    Running {
        coordinator_index: CoordinatorIndex,
        hedge_at: Duration,
    },
    /// The outcome of a case (P4).
    Held,
    /// The group's circuit breaker.
    Suspended,
}

pub(super) struct DispatchRecord {
    pub coordinator_index: CoordinatorIndex,
    state: DispatchState,
    pub sent_at: Duration,
    pub lease_ends_at: Duration,
    /// `None` if the time of the result would say nothing about the usual latency.
    pub timed_from: Option<Duration>,
    /// Each dispatch pays for the verification of one answer.
    pub is_answer_expected: bool,
    /// An earlier leader sent it.
    pub is_adopted: bool,
    is_probe: bool,
    /// False if it was closed only because the link ended.
    pub has_failed: bool,
    /// Its lease ended without any answer.
    pub was_ignored: bool,
    pub confirmation: Option<Box<Confirmation>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DispatchState {
    Active,
    /// The coordinator waits for silent members. That takes its memory, but no processing.
    Blocked,
    /// The lease has ended and the group's share is returned, but the coordinator may go on.
    Lapsed,
    Closed,
}

impl DispatchState {
    pub(super) fn holds_credit(self) -> bool {
        matches!(self, Self::Active | Self::Blocked)
    }

    pub(super) fn is_parked(self) -> bool {
        matches!(self, Self::Blocked | Self::Lapsed)
    }
}

impl DispatchRecord {
    pub(super) fn get_state(&self) -> DispatchState {
        self.state
    }

    /// Returns the charges to the coordinator's active, parked, probing and medium loads, and to the group's share.
    fn compute_loads(&self, size_bytes: usize) -> [Load; 5] {
        let create_load = |is_counted: bool, size_bytes: usize| Load {
            request_count: is_counted.into(),
            size_bytes: size_bytes * usize::from(is_counted),
        };
        let (is_active, holds_credit) = (
            self.state == DispatchState::Active,
            self.state.holds_credit(),
        );
        let is_large = SizeClass::from_size_bytes(size_bytes) == SizeClass::Large;
        let large_bytes = size_bytes * usize::from(is_large);
        [
            create_load(is_active, size_bytes),
            create_load(self.state.is_parked(), size_bytes),
            create_load(is_active && self.is_probe, size_bytes),
            create_load(is_active && is_medium(size_bytes), size_bytes),
            create_load(holds_credit, large_bytes),
        ]
    }
}

impl PendingRequest {
    pub(super) fn new(
        sequence: u64,
        request: Arc<Request>,
        group_index: GroupIndex,
        class: TrafficClass,
        is_inherited: bool,
        received_at: Duration,
    ) -> Self {
        Self {
            key: RequestKey {
                sequence,
                id: request.header.id,
            },
            request,
            group_index,
            class,
            stage: Stage::Held,
            timer: RequestTimer::None,
            received_at,
            dispatches: SmallVec::new(),
            dispatch_count: 0,
            is_inherited,
            has_failed: false,
            was_suspended: false,
            is_reauthorized: false,
            job: None,
            slow_denials: None,
        }
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.request.statement.get_size_bytes()
    }

    pub(super) fn get_size_class(&self) -> SizeClass {
        SizeClass::from_size_bytes(self.get_size_bytes())
    }

    pub(super) fn holds_credit(&self) -> bool {
        (self.dispatches.iter()).any(|record| record.state.holds_credit())
    }

    /// A retry or a large request says more about its group than about a coordinator.
    pub(super) fn is_representative(&self) -> bool {
        self.dispatch_count == 0 && !self.was_suspended && self.get_size_class() == SizeClass::Small
    }

    /// Returns whether the next dispatch probes a group that has not signed since its last failure.
    pub(super) fn is_probe_of_stall(&self, group: &GroupState) -> bool {
        self.stage == Stage::Queued { is_probe: true } && group.working_coordinator.is_none()
    }

    pub(super) fn may_have_attempts(&self) -> bool {
        self.is_inherited || self.dispatch_count > 0
    }

    /// Returns whether an outage at this gateway may hold back a proof about one of its attempts.
    pub(super) fn has_delayed_reports(&self, coordinators: &Coordinators, now: Duration) -> bool {
        self.may_have_attempts()
            && (!coordinators.is_any_heard(now)
                || (coordinators.iter_recovering(now))
                    .any(|index| self.is_inherited || self.find_dispatch(index).is_some()))
    }

    pub(super) fn get_lane(&self) -> Lane {
        (self.group_index, self.get_size_class())
    }

    pub(super) fn is_running_at(&self, index: CoordinatorIndex) -> bool {
        matches!(self.stage, Stage::Running { coordinator_index, .. } if coordinator_index == index)
    }

    pub(super) fn find_dispatch(&self, index: CoordinatorIndex) -> Option<&DispatchRecord> {
        (self.dispatches.iter()).find(|record| record.coordinator_index == index)
    }

    /// Until its first suspension, a request may fail once at each coordinator.
    pub(super) fn can_be_sent_to(&self, index: CoordinatorIndex) -> bool {
        (self.find_dispatch(index)).is_none_or(|record| {
            (self.was_suspended || !record.has_failed) && !record.state.holds_credit()
        })
    }

    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        let leases =
            (self.dispatches.iter()).filter(|record| record.state != DispatchState::Closed);
        let hedge_at = match self.stage {
            Stage::Running { hedge_at, .. } => Some(hedge_at),
            Stage::Queued { .. } | Stage::Held | Stage::Suspended => None,
        };
        leases
            .map(|record| record.lease_ends_at)
            .chain(hedge_at)
            .min()
    }

    pub(super) fn has_shared_timer(&self, index: SharedTimerIndex) -> bool {
        self.timer == RequestTimer::Shared(index)
    }

    /// Joins the timer at `shared_index`, or else sets the request's own to its next timeout.
    pub(super) fn replace_timer(
        &mut self,
        shared_index: Option<SharedTimerIndex>,
        shared_timers: &mut SharedTimers,
        timers: &mut Timers<Timer>,
    ) {
        self.cancel_timer(shared_timers, timers);
        if let Some(index) = shared_index {
            shared_timers.add_request(index, self.key.id);
            self.timer = RequestTimer::Shared(index);
        } else if let Some(timeout) = self.get_next_timeout() {
            timers.set(Timer::Request(self.key.id), timeout);
            self.timer = RequestTimer::Own;
        }
    }

    pub(super) fn cancel_timer(
        &mut self,
        shared_timers: &mut SharedTimers,
        timers: &mut Timers<Timer>,
    ) {
        match std::mem::replace(&mut self.timer, RequestTimer::None) {
            RequestTimer::Own => timers.cancel(Timer::Request(self.key.id)),
            RequestTimer::Shared(index) if shared_timers.remove_request(index) => {
                timers.cancel(Timer::Batch(index))
            }
            RequestTimer::Shared(_) | RequestTimer::None => {}
        }
    }

    /// The caller then sets the dispatch's state to `Active`.
    pub(super) fn record_dispatch(
        &mut self,
        coordinator_index: CoordinatorIndex,
        now: Duration,
        lease: Duration,
        is_timed: bool,
        is_probe: bool,
    ) {
        let mut previous = (self.dispatches.iter())
            .position(|record| record.coordinator_index == coordinator_index)
            .map(|index| self.dispatches.remove(index));
        // The answers to its queries may still be on their way.
        let confirmation = (previous.as_mut()).and_then(|record| record.confirmation.take());
        let (state, timed_from) = match previous {
            None => (DispatchState::Closed, is_timed.then_some(now)),
            Some(previous) => {
                assert!(
                    !previous.state.holds_credit(),
                    "a coordinator holds a request once"
                );
                let is_continued = previous.state == DispatchState::Lapsed;
                (previous.state, previous.timed_from.filter(|_| is_continued))
            }
        };
        self.dispatches.push(DispatchRecord {
            coordinator_index,
            state,
            sent_at: now,
            lease_ends_at: now + lease,
            timed_from,
            is_answer_expected: true,
            is_adopted: !is_timed,
            is_probe,
            has_failed: false,
            was_ignored: false,
            confirmation,
        });
        self.dispatch_count = self.dispatch_count.saturating_add(1);
    }

    /// The only place where credit is taken or returned.
    pub(super) fn set_dispatch_state(
        &mut self,
        index: CoordinatorIndex,
        state: DispatchState,
        coordinators: &mut Coordinators,
        group: &mut GroupState,
    ) {
        let (id, size_bytes) = (self.key.id, self.get_size_bytes());
        let class = self.class;
        let record = self
            .find_dispatch_mut(index)
            .expect("the dispatch is recorded");
        let previous_loads = record.compute_loads(size_bytes);
        let previous = std::mem::replace(&mut record.state, state);
        let loads = record.compute_loads(size_bytes);
        group.has_lapsed_dispatch &= previous != DispatchState::Lapsed;
        group.has_lapsed_dispatch |= state == DispatchState::Lapsed;
        let (coordinator, share) = (&mut coordinators[index], group.get_share_mut(index));
        let window = &mut coordinator.window;
        let totals = [
            &mut window.active[class],
            &mut window.parked,
            &mut window.probing,
            &mut window.medium,
            &mut share.loads[class],
        ];
        for (total, (previous, next)) in totals
            .into_iter()
            .zip(previous_loads.into_iter().zip(loads))
        {
            total.replace_part(previous, next);
        }
        match state {
            DispatchState::Active => drop(coordinator.request_ids.insert(id)),
            DispatchState::Blocked => record.timed_from = None,
            DispatchState::Lapsed => record.lease_ends_at += LAPSE_TIME,
            DispatchState::Closed => {
                coordinator.request_ids.remove(&id);
                if share.sampled_id == Some(id) {
                    (share.sampled_id, share.is_sample_rated) = (None, false);
                }
            }
        }
    }

    /// Returns false if no answer of this coordinator is outstanding.
    pub(super) fn take_expected_answer(&mut self, index: CoordinatorIndex) -> bool {
        (self.find_dispatch_mut(index))
            .is_some_and(|record| std::mem::take(&mut record.is_answer_expected))
    }

    pub(super) fn find_dispatch_mut(
        &mut self,
        index: CoordinatorIndex,
    ) -> Option<&mut DispatchRecord> {
        (self.dispatches.iter_mut()).find(|record| record.coordinator_index == index)
    }

    /// `index` is the coordinator whose report is confirmed, or `None` for a member's `SlowDenial`.
    pub(super) fn find_confirmation_mut(
        &mut self,
        index: Option<CoordinatorIndex>,
    ) -> Option<&mut Option<Box<Confirmation>>> {
        Some(match index {
            Some(index) => &mut self.find_dispatch_mut(index)?.confirmation,
            None => &mut self.slow_denials.as_mut()?.confirmation,
        })
    }

    pub(super) fn has_stolen_key(&self, context: &Context) -> bool {
        (context.stolen_keys).contains(&self.request.header.authorization.requester_key)
    }

    pub(super) fn create_decline_query(&self, group: &Group) -> DeclineQuery {
        let header = &self.request.header;
        DeclineQuery {
            descriptor_hash: group.descriptor_hash,
            statement_hash: header.statement_hash,
            requester_key: header.authorization.requester_key,
            request_id: header.id,
        }
    }

    /// Returns the declines that verify, up to the first that does not.
    pub(super) fn verify_declines(
        &self,
        group: &Group,
        declines: &[(MemberIndex, Signed<PolicyDecline>)],
    ) -> Vec<(MemberIndex, PolicyReason)> {
        let mut verified = Vec::new();
        for (index, decline) in declines {
            if verified.iter().any(|(known, _)| known == index) {
                continue;
            }
            let is_valid = DeclineQuery::from(&decline.body) == self.create_decline_query(group)
                && (group.descriptor.members.get(usize::from(*index)))
                    .is_some_and(|member| decline.verify(&member.operator_key).is_ok());
            if !is_valid {
                break;
            }
            verified.push((*index, decline.body.reason));
        }
        verified
    }
}
