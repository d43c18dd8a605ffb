//! Confirms a coordinator's report of policy declines with the members themselves (S3).
//!
//! A signed decline carries no time, so a coordinator could keep it beyond a change of the policy.

use std::{collections::BTreeMap, time::Duration};

use frostproof_protocol::{
    Group, MemberIndex, PolicyDecline, PolicyReason, PublicKey, RequestId, Signed,
    wire::{CurrentDecline, DeclineQuery, GatewayToSigner},
};

use super::{
    CoordinatorIndex, DispatchState, Dispatcher, FULL_TIMEOUT, Stage, Timer,
    refusals::find_refusal, terms::get_terms,
};
use crate::{Output, context::Context};

pub(crate) enum DeclineAnswer {
    Declined(CurrentDecline),
    NotDeclined,
    /// The member's release knows no query, so its reported decline counts.
    Unsupported,
}

/// The queries that follow one report.
pub(super) struct Confirmation {
    reported_declines: Vec<(MemberIndex, PolicyReason)>,
    confirmed_declines: BTreeMap<MemberIndex, PolicyReason>,
    awaited_mask: u64,
    /// A hook's verdict can change without its signer's knowledge, so an earlier one does not count.
    min_verdict_time: Duration,
    expires_at: Duration,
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
        // All are asked, so that others can replace a reported member that confirms nothing.
        let query = GatewayToSigner::QueryDecline(pending.create_decline_query(group));
        let excluded_mask = context.get_excluded_mask(&group.descriptor_hash);
        let mut awaited_mask = 0;
        for (member_index, member) in group.descriptor.iter_members() {
            let key = member.operator_key;
            if excluded_mask >> member_index & 1 == 0 && context.connected_signers.contains(&key) {
                awaited_mask |= 1 << member_index;
                (context.outputs).push_back(Output::SendToSigner(key, query.clone()));
            }
        }
        let received_at = pending.received_at;
        let record = (pending.find_dispatch_mut(index)).expect("the dispatch is recorded");
        // A repeated or adopted dispatch continues with the declines that its coordinator has.
        let started_at = match record.get_state() {
            DispatchState::Closed => now,
            _ => record.sent_at,
        };
        record.confirmation = Some(Box::new(Confirmation {
            reported_declines,
            confirmed_declines: BTreeMap::new(),
            awaited_mask,
            min_verdict_time: received_at.max(started_at.saturating_sub(FULL_TIMEOUT)),
            expires_at: now + FULL_TIMEOUT,
        }));
        if record.get_state().holds_credit() {
            record.lease_ends_at = record.lease_ends_at.max(now + FULL_TIMEOUT);
            (self.timers).set_or_cancel(Timer::Request(id), pending.get_next_timeout());
        }
        if pending.is_running_at(index) {
            let timeout = self.groups.get_timeout(pending.group_index, 0);
            let stage = Stage::Running {
                coordinator_index: index,
                hedge_at: now + timeout.min(FULL_TIMEOUT),
            };
            self.set_stage(context, id, stage);
        }
        self.try_finish_confirmation(context, id, index);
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
            && pending.create_decline_query(group) == *query
            && let Some(member_index) =
                (group.descriptor.members.iter()).position(|member| member.operator_key == *sender)
        {
            let member_index = member_index as MemberIndex;
            let indexes = Vec::from_iter(pending.dispatches.iter_mut().filter_map(|record| {
                (record
                    .confirmation
                    .as_mut()?
                    .try_add_answer(now, member_index, answer))
                .then_some(record.coordinator_index)
            }));
            for index in indexes {
                self.try_finish_confirmation(context, id, index);
            }
        }
    }

    /// Refuses the request or fails the dispatch, unless outstanding answers may still decide that.
    fn try_finish_confirmation(
        &mut self,
        context: &mut Context,
        id: RequestId,
        index: CoordinatorIndex,
    ) -> Option<()> {
        let pending = self.requests.get_mut(&id)?;
        let (group_index, key, was_suspended) =
            (pending.group_index, pending.key, pending.was_suspended);
        let terms = get_terms(pending);
        let group = self.groups[group_index].entry.as_ref()?;
        let record = pending.find_dispatch_mut(index)?;
        let confirmation = record.confirmation.as_ref()?;
        let declines = Vec::from_iter(confirmation.confirmed_declines.clone());
        let result = find_refusal(context, group, &declines);
        let possible_mask = declines.iter().fold(
            confirmation.awaited_mask | context.get_excluded_mask(&group.descriptor_hash),
            |mask, (member_index, _)| mask | 1 << member_index,
        );
        if result.is_none()
            && possible_mask.count_ones() as usize > group.descriptor.get_fault_tolerance()
        {
            return None;
        }
        record.confirmation = None;
        let is_requester_declined =
            (declines.iter()).any(|entry| entry.1 == PolicyReason::RequesterNotAllowed);
        let Some(result) = result
            .filter(|_| !(is_requester_declined && self.record_declined_requester(context, id)))
        else {
            self.fail_dispatch(context, id, index, DispatchState::Closed);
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
    /// Their links may be dead. A follower that reaches them can then take over.
    pub(super) fn ping_awaited_members(&self, context: &mut Context, group: &Group) {
        for key in context.list_connected_members(group, !self.awaited_mask) {
            context.ping_signer(key);
        }
    }

    /// Returns false if the answer is not awaited.
    fn try_add_answer(
        &mut self,
        now: Duration,
        member_index: MemberIndex,
        answer: &DeclineAnswer,
    ) -> bool {
        if self.awaited_mask >> member_index & 1 == 0 || self.expires_at < now {
            return false;
        }
        self.awaited_mask &= !(1 << member_index);
        let reason = match answer {
            DeclineAnswer::Declined(CurrentDecline { reason, age_ms }) => {
                let is_recent = Duration::from_millis(*age_ms) <= now - self.min_verdict_time;
                (is_recent || *reason != PolicyReason::DeniedByHook).then_some(*reason)
            }
            DeclineAnswer::NotDeclined => None,
            DeclineAnswer::Unsupported => (self.reported_declines.iter())
                .find_map(|(index, reason)| (*index == member_index).then_some(*reason)),
        };
        (self.confirmed_declines).extend(reason.map(|reason| (member_index, reason)));
        true
    }
}
