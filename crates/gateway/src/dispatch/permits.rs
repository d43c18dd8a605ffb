//! P4: counts, for each request that was dispatched twice, the attempts that each member may have spoiled.
//!
//! A first dispatch needs no message: its coordinator keeps within `MAX_LOCAL_ATTEMPT_COUNT`, or announces a third.
//! From the second on, each attempt at any coordinator needs a permit, and each coordinator's *claim* is
//! its last report plus its permits since.
//!
//! A claim is unverified. So it binds without a limit only for a member that this gateway has seen
//! convicted, which could stop the request by its silence anyway (P2, P9).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use frostproof_protocol::{
    Group, MemberMask, RequestId,
    wire::{
        AttemptCounts, AttemptReport, GatewayToCoordinator, MAX_LOCAL_ATTEMPT_COUNT,
        MAX_SPOILED_ATTEMPT_COUNT,
    },
};

use super::{
    CoordinatorIndex, Dispatcher, FULL_TIMEOUT,
    coordinators::{Coordinators, MAX_SILENCE_TIMEOUT},
};
use crate::context::Context;

/// Limits the wait for a permit beyond the count to 80 s.
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// For how long a report says which members its sender reaches, and the least time between two queries for that.
const REACHABILITY_TIMEOUT: Duration = Duration::from_millis(500);
/// The default credit of eight coordinators.
const MAX_EARLY_ID_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct Permits {
    ledgers: foldhash::HashMap<RequestId, Ledger>,
    /// The requests that had a ledger under an earlier leader.
    shared_ids: foldhash::HashSet<RequestId>,
    /// Those of them that were not pending when they were named, oldest first.
    early_ids: VecDeque<RequestId>,
    /// Of the last permit for any request.
    serial: u64,
}

struct Ledger {
    claims: BTreeMap<CoordinatorIndex, Claim>,
    /// When the last permit was sent that exceeded the count.
    last_excess_at: Option<Duration>,
    last_query_at: Option<Duration>,
    /// Whether an earlier leader may have dispatched the request.
    is_inherited: bool,
}

#[derive(Default)]
struct Claim {
    counts: AttemptCounts,
    state: ClaimState,
    /// A report with a lower serial has crossed the last permit.
    permit_serial: u64,
    /// Not empty while the coordinator waits for a permit.
    candidate_mask: MemberMask,
    /// Since when only unverified claims of others have kept a permit from it.
    denied_since: Option<Duration>,
    excess_count: u32,
    /// Whether it has had no permit since it was denied one for a set of responsive members.
    has_untried_set: bool,
    /// When it got the permit that ended `has_untried_set`.
    withheld_permit_at: Option<Duration>,
    /// With the time at which it arrived.
    last_report: Option<(Duration, AttemptReport)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ClaimState {
    #[default]
    Reported,
    /// The coordinator may still start attempts.
    Permitted,
    /// With the time of the recall.
    Recalled(Duration),
    /// With the time at which its link ended.
    Lost(Duration),
}

/// What the claims leave to one coordinator.
struct Availability {
    free_mask: MemberMask,
    /// Also has the members that only unverified claims of other coordinators withhold.
    excess_mask: MemberMask,
}

impl Claim {
    fn from_first_dispatch() -> Self {
        Self {
            counts: AttemptCounts::from_iter([!MemberMask::EMPTY; MAX_LOCAL_ATTEMPT_COUNT]),
            state: ClaimState::Permitted,
            ..Self::default()
        }
    }

    fn is_waiting(&self) -> bool {
        !self.candidate_mask.is_empty()
    }

    fn get_recent_report(&self, now: Duration) -> Option<&AttemptReport> {
        let (time, report) = self.last_report.as_ref()?;
        (now < *time + REACHABILITY_TIMEOUT).then_some(report)
    }

    fn get_responsive_mask(&self, now: Duration) -> MemberMask {
        (self.get_recent_report(now)).map_or(MemberMask::EMPTY, |report| report.responsive_mask)
    }

    fn is_expired(&self, now: Duration) -> bool {
        matches!(self.state, ClaimState::Recalled(time) | ClaimState::Lost(time) if now >= time + FULL_TIMEOUT)
    }

    fn mark_lost(&mut self, now: Duration) {
        (self.permit_serial, self.candidate_mask) = (0, MemberMask::EMPTY);
        if !matches!(self.state, ClaimState::Lost(_)) {
            self.state = ClaimState::Lost(now);
        }
    }
}

impl Ledger {
    fn compute_availability(
        &self,
        context: &Context,
        coordinators: &Coordinators,
        group: &Group,
        own_index: CoordinatorIndex,
    ) -> Availability {
        let now = context.now.monotonic;
        let recent_mask = context.suspects.compute_recent_mask(now, group);
        let convicted_mask = recent_mask | context.suspects.get_accused_mask(group);
        let responsive_mask = (self.claims.get(&own_index))
            .map_or(MemberMask::EMPTY, |claim| claim.get_responsive_mask(now));
        let (mut counts, mut failed_counts) = (AttemptCounts::default(), AttemptCounts::default());
        let mut awaited_mask = match coordinators.get_handover_duration(now) {
            _ if !self.is_inherited => MemberMask::EMPTY,
            Some(duration) if duration < MAX_SILENCE_TIMEOUT => !MemberMask::EMPTY,
            Some(duration) if duration < FULL_TIMEOUT => convicted_mask,
            _ => MemberMask::EMPTY,
        };
        for (&index, claim) in &self.claims {
            if coordinators[index].ignores_permits() {
                continue;
            }
            counts.add_counts(&claim.counts, convicted_mask, MAX_SPOILED_ATTEMPT_COUNT);
            match claim.state {
                _ if claim.is_expired(now) => {}
                // Its handover on a new link has named no attempt of the request.
                ClaimState::Lost(_) if coordinators[index].has_finished_handover() => {}
                ClaimState::Reported | ClaimState::Permitted | ClaimState::Recalled(_)
                    if coordinators.is_working(index) =>
                {
                    // A member that is silent there and responsive here shows a failed link.
                    let cut_mask = (claim.get_recent_report(now))
                        .map_or(MemberMask::EMPTY, |report| {
                            report.silent_mask & responsive_mask
                        });
                    let linked_mask = !(convicted_mask | cut_mask);
                    counts.add_counts(&claim.counts, linked_mask, MAX_SPOILED_ATTEMPT_COUNT);
                    failed_counts.add_counts(&claim.counts, cut_mask & !convicted_mask, 1);
                }
                _ => failed_counts.add_counts(&claim.counts, !convicted_mask, 1),
            }
            // The proof of that attempt probably waits behind others, and one more would add to them.
            if !matches!(claim.state, ClaimState::Lost(_)) {
                awaited_mask |= claim.counts.get_mask(1) & recent_mask;
            }
        }
        // A failover waits for no coordinator that has failed, so any number of them leave one attempt.
        counts.add_counts(&failed_counts, !convicted_mask, MAX_LOCAL_ATTEMPT_COUNT);
        let own_counts = (self.claims.get(&own_index))
            .filter(|claim| claim.state == ClaimState::Reported)
            .map_or_else(AttemptCounts::default, |claim| claim.counts);
        let member_mask = group.descriptor.get_member_mask();
        let free_mask = member_mask
            & !(counts.get_mask(MAX_SPOILED_ATTEMPT_COUNT)
                | own_counts.get_mask(MAX_LOCAL_ATTEMPT_COUNT)
                | awaited_mask);
        Availability {
            free_mask,
            excess_mask: free_mask | member_mask & !(convicted_mask | own_counts.get_mask(1)),
        }
    }

    /// Returns the members for the coordinator at `index`, if it waits and they form a set.
    ///
    /// Other coordinators may lie, so one that has no attempt of its own exceeds the count after a timeout.
    /// That doubles for each coordinator by itself, so no liar takes every such permit.
    fn select_members(
        &mut self,
        context: &Context,
        coordinators: &Coordinators,
        group: &Group,
        index: CoordinatorIndex,
    ) -> Option<MemberMask> {
        let availability = self.compute_availability(context, coordinators, group, index);
        let has_recent_excess = self.has_recent_excess(context.now.monotonic);
        let (now, claim) = (context.now.monotonic, self.claims.get_mut(&index)?);
        let [free_mask, excess_mask] =
            [availability.free_mask, availability.excess_mask].map(|mask| {
                Some(mask & claim.candidate_mask)
                    .filter(|mask| mask.len() >= group.descriptor.threshold.into())
            });
        if free_mask.is_some() || excess_mask.is_none() {
            claim.denied_since = None;
            return free_mask;
        }
        let responsive_mask = excess_mask.unwrap_or_default() & claim.get_responsive_mask(now);
        claim.has_untried_set |= responsive_mask.len() >= group.descriptor.threshold.into();
        let timeout = FULL_TIMEOUT * (1 << claim.excess_count.min(MAX_BACKOFF_EXPONENT));
        if now < *claim.denied_since.get_or_insert(now) + timeout || has_recent_excess {
            return None;
        }
        claim.excess_count = claim.excess_count.saturating_add(1);
        (self.last_excess_at, claim.denied_since) = (Some(now), None);
        excess_mask
    }

    fn has_recent_excess(&self, now: Duration) -> bool {
        (self.last_excess_at).is_some_and(|time| now < time + FULL_TIMEOUT)
    }
}

impl Permits {
    pub(super) fn remove_request(&mut self, id: &RequestId) {
        self.ledgers.remove(id);
        self.shared_ids.remove(id);
    }

    pub(super) fn remove_coordinator(&mut self, now: Duration, index: CoordinatorIndex) {
        (self.ledgers.values_mut())
            .filter_map(|ledger| ledger.claims.get_mut(&index))
            .for_each(|claim| claim.mark_lost(now));
    }
}

impl Dispatcher {
    pub(crate) fn record_permit_support(&mut self, index: CoordinatorIndex) {
        self.coordinators[index].obeys_permits = true;
    }

    /// Call it after the dispatch is recorded, and before it is sent.
    pub(super) fn permit_dispatch(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) {
        let (now, pending) = (context.now.monotonic, &self.requests[&id]);
        if self.is_shared(id) {
            self.open_ledger(context, id);
            self.recall_permits(context, id, Some(index));
            self.send_dispatch_permit(context, id, index);
        } else if pending.is_inherited
            && (self.coordinators.get_handover_duration(now))
                .is_some_and(|time| time < FULL_TIMEOUT)
            && let Some(group) = &self.groups[pending.group_index].entry
        {
            // An earlier leader's first dispatch has left one attempt, which need not wait for the reports.
            let member_mask = group.descriptor.get_member_mask()
                & !context.suspects.compute_recent_mask(now, group);
            self.open_ledger(context, id).claims.clear();
            self.send_permit(context, id, index, member_mask);
        }
    }

    /// A follower may hear of a request before it applies its acceptance.
    pub(crate) fn mark_shared(&mut self, id: RequestId) {
        let Permits {
            shared_ids,
            early_ids,
            ..
        } = &mut self.permits;
        if shared_ids.insert(id) && !self.requests.contains_key(&id) {
            early_ids.push_back(id);
        }
        if early_ids.len() > MAX_EARLY_ID_COUNT
            && let Some(id) = early_ids
                .pop_front()
                .filter(|id| !self.requests.contains_key(id))
        {
            shared_ids.remove(&id);
        }
    }

    pub(crate) fn inherit_shared_requests(&mut self, previous: &Self) {
        for id in (previous.permits.shared_ids.iter()).chain(previous.permits.ledgers.keys()) {
            self.mark_shared(*id);
        }
    }

    /// Returns whether every set needs a cheater whose proof for this request is probably queued. A
    /// dispatch would get no permit, and thousands of those would delay the proofs.
    pub(super) fn is_awaiting_proof(&self, context: &Context, id: RequestId) -> bool {
        let (Some(ledger), Some(group)) = (
            self.permits.ledgers.get(&id),
            &self.groups[self.requests[&id].group_index].entry,
        ) else {
            return false;
        };
        let claims = (ledger.claims.values()).filter(|claim| claim.state == ClaimState::Reported);
        let awaited_mask = context
            .suspects
            .compute_recent_mask(context.now.monotonic, group)
            & claims.fold(MemberMask::EMPTY, |mask, claim| {
                mask | claim.counts.get_mask(1)
            });
        let excluded_mask =
            context.get_excluded_mask(&group.descriptor_hash) | group.retired_member_mask;
        !(awaited_mask & !excluded_mask).is_empty()
            && context
                .list_connected_members(group, awaited_mask | excluded_mask)
                .len()
                < group.descriptor.threshold.into()
    }

    /// The first coordinator needs no permit until a hedge, since the copy gets only one.
    pub(super) fn permit_shadow_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) {
        self.open_ledger(context, id);
        self.send_dispatch_permit(context, id, index);
    }

    /// For a request that the coordinator has kept from an earlier leader or link, after its adoption
    /// or cancellation. If no other is known to have had it, an adopted one goes on without permits.
    pub(super) fn count_retained_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) {
        let state = &self.coordinators[index];
        if state.may_report_retained
            && self.requests.contains_key(&id)
            && (self.is_shared(id) || !state.request_ids.contains(&id))
        {
            let claims = &mut self.open_ledger(context, id).claims;
            if (claims.get(&index)).is_none_or(|claim| matches!(claim.state, ClaimState::Lost(_))) {
                claims.insert(index, Claim::from_first_dispatch());
            }
            self.recall_permits(context, id, None);
        }
    }

    /// Call it when a coordinator has reported all that it kept from an earlier leader.
    pub(super) fn finish_handover(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        if self.coordinators.get_handover_duration(now).is_none()
            && now < self.coordinators.term_started_at + FULL_TIMEOUT
        {
            self.review_permits(context);
        }
    }

    /// Call it when claims may count for less, although no report has arrived.
    pub(super) fn review_permits(&mut self, context: &mut Context) {
        let ledgers = (self.permits.ledgers.iter())
            .filter(|(_, ledger)| (ledger.claims.values()).any(Claim::is_waiting));
        for id in BTreeSet::from_iter(ledgers.map(|(id, _)| *id)) {
            self.answer_waiting_coordinators(context, id, None);
        }
    }

    fn is_shared(&self, id: RequestId) -> bool {
        self.requests[&id].dispatch_count > 1
            || self.permits.ledgers.contains_key(&id)
            || self.permits.shared_ids.contains(&id)
    }

    pub(crate) fn handle_attempt_report(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        report: AttemptReport,
    ) {
        let id = report.request_id;
        let is_expected = self.coordinators[index].may_report_retained
            || (self.permits.ledgers.get(&id))
                .is_some_and(|ledger| ledger.claims.contains_key(&index))
            || self.coordinators[index].request_ids.contains(&id);
        if !is_expected || !self.requests.contains_key(&id) {
            return;
        }
        let claim = (self.open_ledger(context, id).claims.entry(index)).or_default();
        if report.serial < claim.permit_serial {
            return;
        }
        (claim.counts, claim.candidate_mask) = (report.counts, report.candidate_mask);
        claim.state = ClaimState::Reported;
        claim.last_report = Some((context.now.monotonic, report));
        if self.coordinators[index].may_report_retained {
            // Another coordinator may have been adopted as the only one.
            self.recall_permits(context, id, None);
        }
        self.answer_waiting_coordinators(context, id, Some(index));
        self.query_claims(context, id, index);
    }

    /// Asks the other coordinators which members are silent, if only their claims keep the one at
    /// `own_index` from a set of responsive members.
    fn query_claims(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        own_index: CoordinatorIndex,
    ) {
        let now = context.now.monotonic;
        let ledger = (self.permits.ledgers.get_mut(&request_id)).expect("the ledger is open");
        let own_claim = &ledger.claims[&own_index];
        if !(own_claim.is_waiting() && own_claim.has_untried_set)
            || (ledger.last_query_at).is_some_and(|time| now < time + REACHABILITY_TIMEOUT)
        {
            return;
        }
        ledger.last_query_at = Some(now);
        for (&index, claim) in &ledger.claims {
            if index != own_index && claim.state == ClaimState::Reported && !claim.counts.is_empty()
            {
                let message = GatewayToCoordinator::RecallPermits { request_id };
                context.send_to_coordinator(self.coordinators[index].key, message);
            }
        }
    }

    /// Returns whether unverified claims have kept a coordinator from trying the request, or it has
    /// only just been let through. Its `Blocked` then says nothing about the group.
    pub(super) fn has_withheld_attempt(&self, now: Duration, id: RequestId) -> bool {
        self.permits.ledgers.get(&id).is_some_and(|ledger| {
            (ledger.claims.iter()).any(|(index, claim)| {
                self.coordinators.is_working(*index)
                    && (claim.has_untried_set
                        || claim
                            .withheld_permit_at
                            .is_some_and(|time| now < time + FULL_TIMEOUT))
            })
        })
    }

    pub(crate) fn handle_third_attempt(
        &mut self,
        context: &Context,
        index: CoordinatorIndex,
        id: RequestId,
        member_mask: MemberMask,
    ) {
        if self.coordinators[index].request_ids.contains(&id)
            && let Some(claim) = self.open_ledger(context, id).claims.get_mut(&index)
        {
            claim.counts.add_attempt(member_mask);
        }
    }

    /// Only the one at `sender_index` is told if it gets nothing.
    fn answer_waiting_coordinators(
        &mut self,
        context: &mut Context,
        id: RequestId,
        sender_index: Option<CoordinatorIndex>,
    ) {
        let Some(group) = self.groups[self.requests[&id].group_index].entry.clone() else {
            return;
        };
        let waiting =
            (self.permits.ledgers[&id].claims.iter()).filter(|(_, claim)| claim.is_waiting());
        let mut queue = Vec::from_iter(waiting.map(|(index, claim)| (*index, claim.denied_since)));
        // The longest wait goes first, and one that returns a permit and asks again goes last.
        queue.sort_by_key(|(index, denied_since)| {
            (
                denied_since.unwrap_or(Duration::MAX),
                Some(*index) == sender_index,
            )
        });
        for (index, _) in queue {
            let ledger = self
                .permits
                .ledgers
                .get_mut(&id)
                .expect("the ledger is open");
            let mask = ledger.select_members(context, &self.coordinators, &group, index);
            if mask.is_some() || Some(index) == sender_index {
                self.send_permit(context, id, index, mask.unwrap_or_default());
            }
        }
    }

    fn send_dispatch_permit(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) {
        let entry = &self.groups[self.requests[&id].group_index].entry;
        let group = entry.as_ref().expect("the group is known");
        let ledger = &self.permits.ledgers[&id];
        let mask =
            (ledger.compute_availability(context, &self.coordinators, group, index)).free_mask;
        let has_set = mask.len() >= group.descriptor.threshold.into();
        self.send_permit(
            context,
            id,
            index,
            if has_set { mask } else { MemberMask::EMPTY },
        );
    }

    fn send_permit(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        index: CoordinatorIndex,
        member_mask: MemberMask,
    ) {
        let ledger = (self.permits.ledgers.get_mut(&request_id)).expect("the ledger is open");
        let claim = ledger.claims.entry(index).or_default();
        self.permits.serial += 1;
        if !member_mask.is_empty() {
            if claim.is_expired(context.now.monotonic) {
                claim.counts = AttemptCounts::default();
            }
            claim.counts.add_attempt(member_mask);
            (claim.state, claim.candidate_mask) = (ClaimState::Permitted, MemberMask::EMPTY);
            claim.permit_serial = self.permits.serial;
            if std::mem::take(&mut claim.has_untried_set) {
                claim.withheld_permit_at = Some(context.now.monotonic);
            }
        }
        let message = GatewayToCoordinator::PermitAttempt {
            request_id,
            serial: self.permits.serial,
            member_mask,
        };
        context.send_to_coordinator(self.coordinators[index].key, message);
    }

    fn recall_permits(
        &mut self,
        context: &mut Context,
        request_id: RequestId,
        skipped_index: Option<CoordinatorIndex>,
    ) {
        let ledger = (self.permits.ledgers.get_mut(&request_id)).expect("the ledger is open");
        for (&index, claim) in &mut ledger.claims {
            if claim.state == ClaimState::Permitted && Some(index) != skipped_index {
                claim.state = ClaimState::Recalled(context.now.monotonic);
                let message = GatewayToCoordinator::RecallPermits { request_id };
                context.send_to_coordinator(self.coordinators[index].key, message);
            }
        }
    }

    /// A new ledger has a claim for the dispatch that needed no permit.
    fn open_ledger(&mut self, context: &Context, id: RequestId) -> &mut Ledger {
        self.permits.ledgers.entry(id).or_insert_with(|| {
            let claims = self.requests[&id].dispatches.first().map(|record| {
                let (index, mut claim) = (record.coordinator_index, Claim::from_first_dispatch());
                if !self.coordinators[index].is_connected {
                    claim.mark_lost(context.now.monotonic);
                }
                (index, claim)
            });
            Ledger {
                claims: claims.into_iter().collect(),
                last_excess_at: None,
                last_query_at: None,
                is_inherited: self.requests[&id].is_inherited,
            }
        })
    }
}
