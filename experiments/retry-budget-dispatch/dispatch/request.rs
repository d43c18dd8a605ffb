//! The leader's knowledge of one pending request, and the checks of what coordinators say about it.

use std::{sync::Arc, time::Duration};

use frostproof_protocol::{Group, MemberIndex, PolicyDecline, PolicyReason, PublicKey, Signed};
use frostproof_store::{RefusalCode, Request, RequestResult};

use super::QueueKind;

pub(super) struct PendingRequest {
    pub(super) request: Arc<Request>,
    pub(super) stage: Stage,
    pub(super) dispatch_count: u32,
    /// The latest dispatch to each coordinator.
    pub(super) dispatches: Vec<DispatchRecord>,
    /// When this leader first saw that the deadline had passed.
    pub(super) expired_at: Option<Duration>,
    /// The latest dispatch that was a coordinator's first since `expired_at`.
    pub(super) last_final_dispatch_at: Option<Duration>,
    declines: Vec<(MemberIndex, PolicyReason)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Queued,
    /// Counts against the windows of the coordinator and of the group until its timer fires.
    Assigned {
        coordinator_key: PublicKey,
        queue: QueueKind,
    },
    /// Waits for its timer, or for a case to be decided. Earlier dispatches may still succeed.
    Waiting,
}

pub(super) struct DispatchRecord {
    pub(super) coordinator_key: PublicKey,
    pub(super) first_sent_at: Duration,
    pub(super) last_sent_at: Duration,
    /// Each dispatch pays for the verification of one answer.
    pub(super) is_answer_expected: bool,
}

impl PendingRequest {
    pub(super) fn new(request: Arc<Request>) -> Self {
        Self {
            request,
            stage: Stage::Waiting,
            dispatch_count: 0,
            dispatches: Vec::new(),
            expired_at: None,
            last_final_dispatch_at: None,
            declines: Vec::new(),
        }
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.request.statement.get_size_bytes()
    }

    pub(super) fn find_dispatch(&self, coordinator_key: &PublicKey) -> Option<&DispatchRecord> {
        self.dispatches
            .iter()
            .find(|record| record.coordinator_key == *coordinator_key)
    }

    pub(super) fn is_tried_since(&self, coordinator_key: &PublicKey, time: Duration) -> bool {
        self.find_dispatch(coordinator_key)
            .is_some_and(|record| record.last_sent_at >= time)
    }

    pub(super) fn record_dispatch(&mut self, coordinator_key: PublicKey, now: Duration) {
        if self
            .expired_at
            .is_some_and(|expired_at| !self.is_tried_since(&coordinator_key, expired_at))
        {
            self.last_final_dispatch_at = Some(now);
        }
        let first_sent_at = self
            .find_dispatch(&coordinator_key)
            .map_or(now, |record| record.first_sent_at);
        self.dispatches
            .retain(|record| record.coordinator_key != coordinator_key);
        self.dispatches.push(DispatchRecord {
            coordinator_key,
            first_sent_at,
            last_sent_at: now,
            is_answer_expected: true,
        });
        self.dispatch_count = self.dispatch_count.saturating_add(1);
    }

    /// Returns false if this coordinator owes no answer.
    pub(super) fn take_expected_answer(&mut self, coordinator_key: &PublicKey) -> bool {
        let record = self
            .dispatches
            .iter_mut()
            .find(|record| record.coordinator_key == *coordinator_key);
        record.is_some_and(|record| std::mem::take(&mut record.is_answer_expected))
    }

    /// Keeps the declines that verify, and stops at the first that does not.
    pub(super) fn add_declines(
        &mut self,
        group: &Group,
        declines: &[(MemberIndex, Signed<PolicyDecline>)],
    ) {
        for (index, decline) in declines {
            if self.declines.iter().any(|(known, _)| known == index) {
                continue;
            }
            let is_valid = decline.body.descriptor_hash == group.descriptor_hash
                && decline.body.requester_key == self.request.header.authorization.requester_key
                && decline.body.request_id == self.request.header.id
                && decline.body.statement_hash == self.request.header.statement_hash
                && (group.descriptor.members.get(usize::from(*index)))
                    .is_some_and(|member| decline.verify(&member.operator_key).is_ok());
            if !is_valid {
                return;
            }
            self.declines.push((*index, decline.body.reason));
        }
    }

    /// Returns the refusal if exclusions and signed declines leave fewer than t members (S3).
    pub(super) fn find_refusal(&self, group: &Group, excluded_mask: u64) -> Option<RequestResult> {
        let unusable_mask = self
            .declines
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
        let decliners: Vec<_> = (self.declines.iter())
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
}

fn describe_reason(reason: PolicyReason) -> &'static str {
    match reason {
        PolicyReason::RequesterNotAllowed => "requester not allowed",
        PolicyReason::FormatNotAllowed => "format not allowed",
        PolicyReason::NameNotAllowed => "name not allowed",
        PolicyReason::DeniedByHook => "denied by hook",
    }
}
