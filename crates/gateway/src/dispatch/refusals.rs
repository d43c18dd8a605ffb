//! Refuses requests, for the causes that the gateway verifies itself (S3).

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use frostproof_flow::{FairQueue, ROUND_COST};
use frostproof_protocol::{Group, MemberIndex, Name, PolicyReason, RequestId};
use frostproof_store::{RefusalCode, RequestResult};

use super::{Dispatcher, GroupIndex, batches::SINGLE_RUN_SIZE};
use crate::context::{Context, depends_on_edition};

#[derive(Default)]
pub(super) struct Refusals {
    /// Decided, and not proposed yet, with each request's sequence.
    results: HashMap<RequestId, (u64, RequestResult)>,
    queue: FairQueue<GroupIndex, RequestId>,
    /// Few, so that thousands of refusals do not delay the other groups' commits.
    proposed_ids: HashSet<RequestId>,
    /// The sequence of each request whose refusal commits only under the loaded edition, or waits for one.
    conditional_sequences: BTreeMap<RequestId, u64>,
}

impl Refusals {
    pub(super) fn remove_refusal(&mut self, id: &RequestId) {
        self.results.remove(id);
        self.proposed_ids.remove(id);
        self.conditional_sequences.remove(id);
        if self.results.is_empty() && !self.queue.is_empty() {
            self.queue = FairQueue::default();
        }
    }

    pub(super) fn propose_refusals(&mut self, context: &mut Context) {
        while self.proposed_ids.len() < SINGLE_RUN_SIZE
            && let Some((_, id)) = self.queue.pop()
        {
            if let Some((sequence, result)) = self.results.remove(&id) {
                self.proposed_ids.insert(id);
                context.metrics.refused_requests.inc();
                context.propose_result(sequence, id, result);
            }
        }
    }
}

impl Dispatcher {
    pub(crate) fn handle_manifest(&mut self, context: &mut Context) {
        self.groups.handle_manifest(&context.manifest);
        for (id, sequence) in std::mem::take(&mut self.refusals.conditional_sequences) {
            self.refusals.remove_refusal(&id);
            if let Some(request) = context.reader.get_pending_request(&id) {
                self.add_request(context, sequence, request);
            }
        }
        self.may_have_unlisted_requests = (self.requests.values()).any(|pending| {
            pending.is_reauthorized
                || pending.has_stolen_key(context)
                || self.groups[pending.group_index].is_unlisted(pending)
        });
        self.apply_edition(context);
    }

    /// Called when the term starts too, so it visits no request unless the edition concerns one.
    pub(super) fn apply_edition(&mut self, context: &mut Context) {
        let has_unlisted_requests = self.may_have_unlisted_requests;
        if has_unlisted_requests {
            self.check_authorizations(context);
        }
        for index in self.groups.list_indexes() {
            self.refuse_if_group_unsignable(context, index);
        }
        if has_unlisted_requests {
            self.refuse_withdrawn_requests(context);
        }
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

    /// Like `refuse_request`, but a refusal that must wait for the committed edition also stops the
    /// request's dispatches. `handle_manifest` adds the request again.
    pub(super) fn refuse_or_withhold_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        self.refuse_request(context, id, result);
        if let Some(pending) = self.requests.get(&id) {
            (self.refusals.conditional_sequences).insert(id, pending.key.sequence);
            self.remove_request(context, id, None);
        }
    }

    pub(super) fn refuse_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        let sequence = self.requests[&id].key.sequence;
        if depends_on_edition(&result) {
            // The load of the committed edition decides again.
            if !context.is_edition_committed() {
                return;
            }
            (self.refusals.conditional_sequences).insert(id, sequence);
        }
        self.refusals.results.insert(id, (sequence, result));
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
    if group.retired && context.is_edition_committed() {
        return Some(RequestResult::Refused {
            code: RefusalCode::GroupRetired,
            detail: format!("group {} is retired", group.get_id()),
        });
    }
    let excluded_mask = context.get_excluded_mask(&group.descriptor_hash);
    let unusable_mask = excluded_mask | declines.iter().map(|(index, _)| *index).collect();
    let fault_tolerance = group.descriptor.get_fault_tolerance();
    if unusable_mask.len() <= fault_tolerance {
        return None;
    }
    let excluded_count = excluded_mask.len();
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
