//! Refuses requests, for the causes that the gateway verifies itself (S3).

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use frostproof_flow::{FairQueue, ROUND_COST};
use frostproof_protocol::{Group, MemberIndex, Name, PolicyReason, RequestId};
use frostproof_store::{RefusalCode, RequestHeader, RequestResult};

use super::{Dispatcher, FULL_TIMEOUT, GroupIndex, MAX_BATCH_SIZE, Timer, terms::get_terms};
use crate::{Now, context::Context};

#[derive(Default)]
pub(super) struct Refusals {
    /// Of the requests that have not expired yet, in Unix milliseconds.
    deadlines: BTreeSet<(u64, RequestId)>,
    /// Decided, and not proposed yet.
    results: HashMap<RequestId, RequestResult>,
    queue: FairQueue<GroupIndex, RequestId>,
    /// One batch at most, so that thousands of refusals do not delay the other groups' commits.
    proposed_ids: HashSet<RequestId>,
}

impl Refusals {
    pub(super) fn add_deadline(&mut self, header: &RequestHeader) {
        self.deadlines.insert((header.deadline_unix_ms, header.id));
    }

    pub(super) fn remove_deadline(&mut self, header: &RequestHeader) {
        self.deadlines.remove(&(header.deadline_unix_ms, header.id));
    }

    /// The wall clock may jump, so a distant deadline is computed again after `FULL_TIMEOUT`.
    pub(super) fn get_next_deadline(&self, now: Now) -> Option<Duration> {
        let remaining_ms = self.deadlines.first()?.0.saturating_sub(now.unix_ms);
        Some(now.monotonic + Duration::from_millis(remaining_ms).min(FULL_TIMEOUT))
    }

    fn pop_expired(&mut self, unix_ms: u64) -> Option<RequestId> {
        self.deadlines
            .first()
            .filter(|(deadline, _)| *deadline <= unix_ms)?;
        self.deadlines.pop_first().map(|(_, id)| id)
    }

    pub(super) fn remove_refusal(&mut self, id: &RequestId) {
        self.results.remove(id);
        self.proposed_ids.remove(id);
        if self.results.is_empty() && !self.queue.is_empty() {
            self.queue = FairQueue::default();
        }
    }

    pub(super) fn propose_refusals(&mut self, context: &mut Context) {
        while self.proposed_ids.len() < MAX_BATCH_SIZE
            && let Some((_, id)) = self.queue.pop()
        {
            if let Some(result) = self.results.remove(&id) {
                self.proposed_ids.insert(id);
                context.metrics.refused_requests.inc();
                context.propose_result(id, result);
            }
        }
    }
}

impl Dispatcher {
    pub(crate) fn handle_manifest(&mut self, context: &mut Context) {
        self.groups.handle_manifest(&context.manifest);
        for index in self.groups.list_indexes() {
            self.refuse_if_group_unsignable(context, index);
        }
        self.find_withdrawn_requests(context);
    }

    pub(crate) fn handle_exclusion(&mut self, context: &mut Context, group: &Name) {
        if let Some(index) = self.groups.find_index(group) {
            self.refuse_if_group_unsignable(context, index);
        }
    }

    fn refuse_if_group_unsignable(&mut self, context: &mut Context, index: GroupIndex) {
        if self.is_leading
            && self.groups[index].request_count > 0
            && let Some(group) = &self.groups[index].entry
            && let Some(result) = find_refusal(context, group, &[])
        {
            let requests = self
                .requests
                .values()
                .filter(|pending| pending.group_index == index);
            for key in BTreeSet::from_iter(requests.map(|pending| pending.key)) {
                self.refuse_request(context, key.id, result.clone());
            }
        }
    }

    pub(super) fn refuse_if_unsignable(&mut self, context: &mut Context, id: RequestId) {
        let pending = &self.requests[&id];
        if self.is_leading
            && let Some(group) = &self.groups[pending.group_index].entry
            && let Some(result) = find_refusal(context, group, &[])
        {
            self.refuse_request(context, id, result);
        }
    }

    pub(super) fn collect_expired_requests(&mut self, context: &Context) {
        let now = context.now.monotonic;
        while let Some(id) = self.refusals.pop_expired(context.now.unix_ms) {
            let group_index = self.requests[&id].group_index;
            self.groups[group_index]
                .expired_requests
                .push_back((now, id));
            if !self.timers.contains(&Timer::Expiry(group_index)) {
                self.timers
                    .set(Timer::Expiry(group_index), now + FULL_TIMEOUT);
            }
        }
    }

    /// Refuses the requests that expired a full timeout ago, if every responsive coordinator has
    /// since tried and failed a request of their group, and some coordinator one of their requester and format.
    pub(super) fn refuse_expired_requests(
        &mut self,
        context: &mut Context,
        group_index: GroupIndex,
    ) {
        let now = context.now.monotonic;
        while let Some(&(expired_at, id)) = self.groups[group_index].expired_requests.front() {
            let header = self
                .requests
                .get(&id)
                .map(|pending| &pending.request.header);
            if let Some(header) =
                header.filter(|header| context.now.unix_ms < header.deadline_unix_ms)
            {
                // The wall clock has returned from a jump.
                self.refusals.add_deadline(header);
            } else if header.is_some() {
                let group = &self.groups[group_index];
                let terms_tried_at = group
                    .terms_tried_at
                    .get(&get_terms(&self.requests[&id]))
                    .copied();
                let has_untried = (self.coordinators.iter_responsive()).any(|(index, _)| {
                    group.get_share(index).last_tried_at.min(terms_tried_at) < Some(expired_at)
                });
                if now < expired_at + FULL_TIMEOUT {
                    return self
                        .timers
                        .set(Timer::Expiry(group_index), expired_at + FULL_TIMEOUT);
                } else if has_untried {
                    // Each failure leads here too. The timer covers the loss of that coordinator.
                    return self.timers.set(
                        Timer::Expiry(group_index),
                        now + group.breaker.get_backoff(),
                    );
                }
                let result = RequestResult::Refused {
                    code: RefusalCode::DeadlineExceeded,
                    detail: "the deadline passed, and every reachable coordinator has failed for this group since".to_owned(),
                };
                self.refuse_request(context, id, result);
            }
            self.groups[group_index].expired_requests.pop_front();
        }
    }

    pub(super) fn refuse_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        self.refusals.results.insert(id, result);
        self.refusals
            .queue
            .push_back(self.requests[&id].group_index, id, ROUND_COST);
        self.remove_request(context, id, None);
    }
}

/// Returns the refusal if exclusions and signed declines leave fewer than t members (S3).
pub(super) fn find_refusal(
    context: &Context,
    group: &Group,
    declines: &[(MemberIndex, PolicyReason)],
) -> Option<RequestResult> {
    if group.retired && context.reader.get_command_version() >= 2 {
        return Some(RequestResult::Refused {
            code: RefusalCode::GroupRetired,
            detail: format!("group {} is retired", group.get_id()),
        });
    }
    let excluded_mask = context.get_excluded_mask(&group.descriptor_hash);
    let unusable_mask = declines
        .iter()
        .fold(excluded_mask, |mask, (index, _)| mask | 1 << index);
    let fault_tolerance = group.descriptor.get_fault_tolerance();
    if unusable_mask.count_ones() as usize <= fault_tolerance {
        return None;
    }
    let excluded_count = excluded_mask.count_ones() as usize;
    let summary = format!(
        "{} of {} members are needed and {excluded_count} are excluded",
        group.descriptor.threshold,
        group.descriptor.members.len()
    );
    if excluded_count > fault_tolerance {
        return Some(RequestResult::Refused {
            code: RefusalCode::GroupBelowThreshold,
            detail: summary,
        });
    }
    let decliners: Vec<_> = (declines.iter())
        .map(|(index, reason)| {
            format!(
                "{} ({})",
                group.member_names[usize::from(*index)],
                describe_reason(*reason)
            )
        })
        .collect();
    let detail = format!("{summary}; declined by {}", decliners.join(", "));
    Some(RequestResult::Refused {
        code: RefusalCode::PolicyDeclined,
        detail,
    })
}

fn describe_reason(reason: PolicyReason) -> &'static str {
    match reason {
        PolicyReason::RequesterNotAllowed => "requester not allowed",
        PolicyReason::FormatNotAllowed => "format not allowed",
        PolicyReason::NameNotAllowed => "name not allowed",
        PolicyReason::DeniedByHook => "denied by hook",
    }
}
