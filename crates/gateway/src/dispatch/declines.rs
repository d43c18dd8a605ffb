//! Confirms a coordinator's report of policy declines with the members themselves (S3).
//!
//! A signed decline carries no time, so a coordinator could keep it beyond a change of the policy.
//! The leader may reach no member, so the reporting coordinator relays a query whose answers are late.
//! A slow hook's denial may outlast every dispatch, so its member can start a confirmation too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use frostproof_protocol::{
    Group, Hash, MemberIndex, MemberMask, PolicyDecline, PolicyReason, PublicKey, RequestId,
    Signed,
    wire::{
        CurrentDecline, DeclineQuery, DeclineStatus, GatewayToCoordinator, GatewayToSigner,
        SLOW_HOOK_DURATION,
    },
};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, FULL_TIMEOUT, Stage, Timer,
    refusals::find_refusal, request::PendingRequest, substitutes::iter_other_gateways,
    terms::get_terms,
};
use crate::{Output, context::Context};

/// Relaying every query would delay other groups during a burst of refusals.
const RELAY_DELAY: Duration = Duration::from_millis(500);
/// A coordinator can withhold a member's answer while that member's policy changes. After this time
/// from the relayed query, only direct answers count.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct DeclineAnswer {
    pub decline: Option<CurrentDecline>,
    /// The member measured `age_ms` no earlier than this.
    pub query_sent_at: Duration,
}

/// The queries that follow one report, or one `SlowDenial`.
pub(super) struct Confirmation {
    confirmed_declines: BTreeMap<MemberIndex, PolicyReason>,
    awaited_mask: MemberMask,
    /// If this gateway's key is only a substitute: each other gateway's key that the group lists, and the
    /// members that do not allow it. Their memory of declines outlasts the leader that tried that key.
    substitute_masks: BTreeMap<PublicKey, MemberMask>,
    /// The members whose denying hook may have started before `request_received_at`.
    early_denial_mask: MemberMask,
    /// A hook's verdict can change without its signer's knowledge, so an earlier one does not count.
    /// It stays valid for the hook's duration, since a repetition would be as old as that.
    min_verdict_time: Duration,
    /// No hook that started before this time counts. A round can join an earlier request's query.
    request_received_at: Duration,
    expires_at: Duration,
    relayed_query: Option<RelayedQuery>,
}

struct RelayedQuery {
    sent_at: Duration,
    nonce: Hash,
    /// The members of which an answer has been checked, which bounds the verifications.
    checked_mask: MemberMask,
}

#[derive(Default)]
pub(super) struct SlowDenials {
    /// The time of each member's last accepted `SlowDenial`, which limits the rate of queries.
    accepted_at: BTreeMap<MemberIndex, Duration>,
    pub confirmation: Option<Box<Confirmation>>,
}

fn find_member_index(group: &Group, key: &PublicKey) -> Option<MemberIndex> {
    (group.descriptor.iter_members())
        .find_map(|(index, member)| (member.operator_key == *key).then_some(index))
}

fn replace_requester(query: DeclineQuery, requester_key: PublicKey) -> DeclineQuery {
    DeclineQuery {
        requester_key,
        ..query
    }
}

impl Dispatcher {
    /// The coordinator has given the request up. Its dispatch keeps its credit until the members
    /// have answered, which bounds the number of queries.
    pub(crate) fn handle_declines(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        id: RequestId,
        declines: &[(MemberIndex, Signed<PolicyDecline>)],
    ) {
        let now = context.now.monotonic;
        self.coordinators[index].last_answer_at = Some(now);
        let Some(pending) = self.requests.get_mut(&id) else {
            return;
        };
        let Some(group) = &self.groups[pending.group_index].entry else {
            return;
        };
        if !pending.take_expected_answer(index) {
            return;
        }
        let reported_declines = pending.verify_declines(group, declines);
        if find_refusal(context, group, &reported_declines).is_none() {
            return self.fail_dispatch(context, id, index, DispatchState::Closed);
        }
        let record = (pending.find_dispatch(index)).expect("the dispatch is recorded");
        // A repeated or adopted dispatch continues with the declines that its coordinator has.
        let started_at = match record.get_state() {
            DispatchState::Closed => now,
            _ => record.sent_at,
        };
        let confirmation =
            Confirmation::start(context, group, pending, started_at, &reported_declines);
        (self.timers).set(Timer::DeclineRelay(id, index), now + RELAY_DELAY);
        let record = (pending.find_dispatch_mut(index)).expect("the dispatch is recorded");
        record.confirmation = Some(confirmation);
        if record.get_state().holds_credit() {
            record.lease_ends_at = record.lease_ends_at.max(now + FULL_TIMEOUT);
            pending.replace_timer(None, &mut self.shared_timers, &mut self.timers);
        }
        if pending.is_running_at(index) {
            let timeout = self.groups.get_timeout(pending, 0);
            let stage = Stage::Running {
                coordinator_index: index,
                hedge_at: now + timeout.min(FULL_TIMEOUT),
            };
            self.set_stage(context, id, stage);
        }
        self.try_finish_confirmation(context, id, Some(index));
    }

    pub(crate) fn handle_decline_answer(
        &mut self,
        context: &mut Context,
        sender: &PublicKey,
        query: &DeclineQuery,
        answer: &DeclineAnswer,
    ) {
        let (id, now) = (query.request_id, context.now.monotonic);
        if let Some(pending) = self.requests.get_mut(&id)
            && let Some(group) = &self.groups[pending.group_index].entry
            && let own_query = pending.create_decline_query(group)
            && replace_requester(own_query, query.requester_key) == *query
            && let Some(member_index) = find_member_index(group, sender)
        {
            let indexes = (pending.dispatches.iter()).map(|record| Some(record.coordinator_index));
            let mut indexes = Vec::from_iter(indexes.chain([None]));
            indexes.retain(|index| {
                (pending
                    .find_confirmation_mut(*index)
                    .and_then(Option::as_mut))
                .is_some_and(|confirmation| match own_query == *query {
                    true => confirmation.try_add_answer(now, member_index, answer),
                    false => confirmation.try_add_substitute_answer(
                        now,
                        member_index,
                        &query.requester_key,
                        answer,
                    ),
                })
            });
            for index in indexes {
                self.try_finish_confirmation(context, id, index);
            }
        }
    }

    /// Returns `None` if the confirmation of the report of the coordinator at `index` has ended.
    pub(super) fn relay_decline_query(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) -> Option<()> {
        let pending = self.requests.get_mut(&id)?;
        let group = self.groups[pending.group_index].entry.as_ref()?;
        let query = Box::new(pending.create_decline_query(group));
        let confirmation = pending.find_confirmation_mut(Some(index))?.as_mut()?;
        let nonce = context.derive_nonce();
        confirmation.relayed_query = Some(RelayedQuery {
            sent_at: context.now.monotonic,
            nonce,
            checked_mask: MemberMask::EMPTY,
        });
        let message = GatewayToCoordinator::QueryDecline { query, nonce };
        context.send_to_coordinator(self.coordinators[index].key, message);
        Some(())
    }

    /// Applies only to the confirmation of the report of the coordinator at `index`. An answer that
    /// is late or invalid leaves the member's direct answer awaited.
    pub(crate) fn handle_relayed_status(
        &mut self,
        context: &mut Context,
        index: CoordinatorIndex,
        operator_key: &PublicKey,
        status: &Signed<DeclineStatus>,
    ) -> Option<()> {
        let DeclineStatus {
            query,
            nonce,
            decline,
        } = status.body;
        let (id, now) = (query.request_id, context.now.monotonic);
        let pending = self.requests.get_mut(&id)?;
        let group = self.groups[pending.group_index].entry.as_ref()?;
        let member_index = find_member_index(group, operator_key)?;
        let expected_query = pending.create_decline_query(group);
        let confirmation = pending.find_confirmation_mut(Some(index))?.as_mut()?;
        let relayed = confirmation.relayed_query.as_mut()?;
        if (query, nonce) != (expected_query, relayed.nonce)
            || now > relayed.sent_at + RELAY_TIMEOUT
            || !(confirmation.awaited_mask & !relayed.checked_mask).contains(member_index)
        {
            return None;
        }
        relayed.checked_mask.insert(member_index);
        status.verify(operator_key).ok()?;
        let answer = DeclineAnswer {
            decline,
            query_sent_at: relayed.sent_at,
        };
        confirmation.try_add_answer(now, member_index, &answer);
        self.try_finish_confirmation(context, id, Some(index))
    }

    /// Asks the members for their declines, unless no dispatch has failed yet.
    pub(crate) fn handle_slow_denial(
        &mut self,
        context: &mut Context,
        sender: &PublicKey,
        id: RequestId,
    ) -> Option<()> {
        let now = context.now.monotonic;
        let pending = (self.requests.get_mut(&id)).filter(|pending| pending.has_failed)?;
        let group = self.groups[pending.group_index].entry.as_ref()?;
        let member_index = find_member_index(group, sender)?;
        let accepted_at = &mut pending.slow_denials.get_or_insert_default().accepted_at;
        if (accepted_at.get(&member_index)).is_some_and(|time| now < *time + SLOW_HOOK_DURATION) {
            return None;
        }
        accepted_at.insert(member_index, now);
        let confirmation = Confirmation::start(context, group, pending, now, &[]);
        *pending.find_confirmation_mut(None)? = Some(confirmation);
        Some(())
    }

    /// Refuses the request or ends the dispatch at `index`, unless outstanding answers may still decide that.
    fn try_finish_confirmation(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: Option<CoordinatorIndex>,
    ) -> Option<()> {
        let pending = self.requests.get_mut(&id)?;
        let (group_index, key, was_suspended) =
            (pending.group_index, pending.key, pending.was_suspended);
        let terms = get_terms(pending);
        let group = self.groups[group_index].entry.as_ref()?;
        let entry = pending.find_confirmation_mut(index)?;
        let confirmation = entry.as_ref()?;
        let declines = Vec::from_iter(confirmation.confirmed_declines.clone());
        let result = find_refusal(context, group, &declines);
        let excluded_mask = context.get_excluded_mask(&group.descriptor_hash);
        let possible_mask = declines.iter().fold(
            confirmation.awaited_mask | excluded_mask,
            |mask, (member_index, _)| mask | MemberMask::from_member(*member_index),
        );
        let is_sufficient = |mask: MemberMask| mask.len() > group.descriptor.get_fault_tolerance();
        if result.is_none() && is_sufficient(possible_mask) {
            return None;
        }
        let needs_new_hook_runs =
            result.is_none() && is_sufficient(possible_mask | confirmation.early_denial_mask);
        let is_requester_declined =
            (declines.iter()).any(|entry| entry.1 == PolicyReason::RequesterNotAllowed);
        let declined_keys = BTreeSet::from_iter(
            (confirmation.substitute_masks.iter())
                .filter_map(|(key, mask)| is_sufficient(*mask | excluded_mask).then_some(*key)),
        );
        let has_substitute =
            is_requester_declined && declined_keys.len() < confirmation.substitute_masks.len();
        if result.is_some() && has_substitute {
            self.substitutes.require_other_key(id, declined_keys);
            // The remaining members may have declined the other keys.
            if !confirmation.awaited_mask.is_empty() {
                return None;
            }
        }
        *entry = None;
        // A hook that runs for longer fails the dispatch anyway. The limit also ends a series of replays.
        if needs_new_hook_runs
            && pending.find_dispatch(index?)?.sent_at < pending.received_at + SLOW_HOOK_DURATION
        {
            self.repeat_dispatch(context, id, index?);
            return Some(());
        }
        let Some(result) = result.filter(|_| !has_substitute) else {
            self.fail_dispatch(context, id, index?, DispatchState::Closed);
            return Some(());
        };
        self.refuse_request(context, id, result);
        // A refusal is no failure of the group. It does not show that t members work either,
        // so the circuit stays as it is, and the backlog moves as probes.
        if was_suspended {
            let breaker = &mut self.groups[group_index].breaker;
            for key in breaker.release_neighbors(key, &terms).into_iter().flatten() {
                self.set_stage(context, key.id, Stage::Queued { is_probe: true });
            }
        }
        Some(())
    }
}

impl Confirmation {
    /// Queries all connected members, so that others can replace a reported one that confirms nothing.
    /// `started_at` is when the collection of the declines began.
    fn start(
        context: &mut Context,
        group: &Group,
        pending: &PendingRequest,
        started_at: Duration,
        reported_declines: &[(MemberIndex, PolicyReason)],
    ) -> Box<Self> {
        let substitute_masks = match pending.is_reauthorized {
            true => BTreeMap::from_iter(
                iter_other_gateways(context, group).map(|entry| (entry.key, MemberMask::EMPTY)),
            ),
            false => BTreeMap::new(),
        };
        let own_query = pending.create_decline_query(group);
        let sent_at_us = context.now.monotonic.as_micros() as u64;
        // The answer to `own_query` is last, since it ends the wait for its member.
        let queries = Vec::from_iter(
            (substitute_masks
                .keys()
                .map(|key| replace_requester(own_query, *key)))
            .chain([own_query])
            .map(|query| GatewayToSigner::QueryDecline { query, sent_at_us }),
        );
        let excluded_mask = context.get_excluded_mask(&group.descriptor_hash);
        // The coordinator reaches these members, even if the leader has no link to them.
        let mut awaited_mask =
            MemberMask::from_iter(reported_declines.iter().map(|(index, _)| *index))
                & !excluded_mask;
        for (member_index, member) in group.descriptor.iter_members() {
            let key = member.operator_key;
            if !excluded_mask.contains(member_index) && context.connected_signers.contains(&key) {
                awaited_mask.insert(member_index);
                (context.outputs).extend(
                    queries
                        .iter()
                        .map(|query| Output::SendToSigner(key, query.clone())),
                );
            }
        }
        Box::new(Self {
            confirmed_declines: BTreeMap::new(),
            awaited_mask,
            substitute_masks,
            early_denial_mask: MemberMask::EMPTY,
            min_verdict_time: started_at.saturating_sub(FULL_TIMEOUT),
            request_received_at: pending.received_at,
            expires_at: context.now.monotonic + FULL_TIMEOUT,
            relayed_query: None,
        })
    }

    /// Their links may be dead. A follower that reaches them can then forward.
    pub(super) fn ping_awaited_members(&self, context: &mut Context, group: &Group) {
        for key in context.list_connected_members(group, !self.awaited_mask) {
            context.ping_signer(key);
        }
    }

    /// Returns false unless the answer is awaited, and shows that the member does not allow `key`.
    fn try_add_substitute_answer(
        &mut self,
        now: Duration,
        member_index: MemberIndex,
        key: &PublicKey,
        answer: &DeclineAnswer,
    ) -> bool {
        let is_declined = self.awaited_mask.contains(member_index)
            && now <= self.expires_at
            // A hook's verdict may have changed since that key's term.
            && (answer.decline).is_some_and(|decline| decline.reason != PolicyReason::DeniedByHook);
        (self.substitute_masks.get_mut(key).filter(|_| is_declined))
            .map(|mask| mask.insert(member_index))
            .is_some()
    }

    /// Returns false if the answer is not awaited.
    fn try_add_answer(
        &mut self,
        now: Duration,
        member_index: MemberIndex,
        answer: &DeclineAnswer,
    ) -> bool {
        if !self.awaited_mask.contains(member_index) || self.expires_at < now {
            return false;
        }
        self.awaited_mask.remove(member_index);
        let reason = match answer.decline {
            Some(decline) if decline.reason == PolicyReason::DeniedByHook => {
                let [age, hook_duration] =
                    [decline.age_ms, decline.hook_duration_ms].map(Duration::from_millis);
                let min_start_time = answer
                    .query_sent_at
                    .checked_sub(age.saturating_add(hook_duration));
                let is_early = min_start_time < Some(self.request_received_at);
                self.early_denial_mask |= MemberMask::from_iter(is_early.then_some(member_index));
                let is_recent = age.saturating_sub(hook_duration) <= now - self.min_verdict_time;
                (is_recent && !is_early).then_some(decline.reason)
            }
            decline => decline.map(|decline| decline.reason),
        };
        (self.confirmed_declines).extend(reason.map(|reason| (member_index, reason)));
        true
    }
}
