//! The life cycle of one dispatched request.

use std::{sync::Arc, time::Duration};

use frostproof_protocol::{
    MemberIndex, PolicyDecline, Priority, RequestId, Signed,
    wire::{AttemptSummary, CoordinatorToGateway, Dispatch},
};

use super::{Coordinator, Timer, queues::Class};
use crate::selection::{has_member, iter_members};

const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Members that are connected but stalled get this many backoffs before the gateway is told.
const STALL_BACKOFF_COUNT: u32 = 3;
/// Two-round protocol only: after this long a request stops waiting for its first round.
const FIRST_ROUND_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    /// In exactly one queue.
    Queued,
    /// At least one attempt is live.
    Running,
    /// Queued again at this time.
    Backoff(Duration),
    /// Waits for the outcome of a case (P4).
    Held,
}

pub struct Request {
    pub dispatch: Arc<Dispatch>,
    pub group_index: usize,
    pub state: RequestState,
    pub received_at: Duration,
    /// Probes are not counted.
    pub attempt_count: u32,
    pub live_attempt_count: u32,
    pub summaries: Vec<AttemptSummary>,
    /// By member index. Empty until the first failure.
    failure_counts: Vec<u16>,
    /// The members that owe a share past its timeout.
    pub overdue_mask: u64,
    /// The members that have sent a share for this request, or a first-round commitment.
    pub answered_mask: u64,
    pub policy_declines: Vec<(MemberIndex, Signed<PolicyDecline>)>,
    /// The members that declined by policy since the last dispatch. They are not selected.
    pub recent_decline_mask: u64,
    backoff_count: u32,
    has_reported_unable: bool,
}

impl Request {
    pub fn get_failure_count(&self, member: MemberIndex) -> u16 {
        (self.failure_counts.get(usize::from(member)).copied()).unwrap_or(0)
    }

    pub fn record_failure(&mut self, member: MemberIndex) {
        let index = usize::from(member);
        if self.failure_counts.len() <= index {
            self.failure_counts.resize(index + 1, 0);
        }
        self.failure_counts[index] = self.failure_counts[index].saturating_add(1);
    }

    pub fn get_policy_declined_mask(&self) -> u64 {
        (self.policy_declines.iter()).fold(0, |mask, (member, _)| mask | 1 << member)
    }

    fn get_class(&self, retry_class: Class) -> Class {
        match (self.attempt_count, self.dispatch.priority) {
            (0, Priority::Normal) => Class::Normal,
            (0, Priority::Backfill) => Class::Backfill,
            _ => retry_class,
        }
    }
}

impl Coordinator {
    pub(super) fn handle_dispatch(&mut self, now: Duration, dispatch: Dispatch) {
        let request_id = dispatch.request_id;
        let request_serial = self.request_serials.get(&request_id);
        if let Some(request) = request_serial.and_then(|serial| self.requests.get_mut(serial))
            && request.dispatch.authorization == dispatch.authorization
        {
            // A policy may have changed. The signed declines stay until their members send shares.
            request.recent_decline_mask = 0;
            request.has_reported_unable = false;
            return;
        }
        self.remove_request(request_id);
        if self.gateways.resend_result(&dispatch) {
            return;
        }
        let pending_bytes = self.pending_bytes + dispatch.statement.get_size_bytes();
        let is_accepted = !self.is_banned
            && self.requests.len() < self.config.max_pending_requests
            && pending_bytes <= self.config.max_pending_bytes;
        let group_index = self.group_indices.get(&dispatch.descriptor_hash);
        let Some(&group_index) = group_index.filter(|_| is_accepted) else {
            return self.send_unable(request_id);
        };

        let request_serial = self.next_request_serial;
        self.next_request_serial += 1;
        self.pending_bytes = pending_bytes;
        self.request_serials.insert(request_id, request_serial);
        let request = Request {
            dispatch: Arc::new(dispatch),
            group_index,
            state: RequestState::Queued,
            received_at: now,
            attempt_count: 0,
            live_attempt_count: 0,
            summaries: Vec::new(),
            failure_counts: Vec::new(),
            overdue_mask: 0,
            answered_mask: 0,
            policy_declines: Vec::new(),
            recent_decline_mask: 0,
            backoff_count: 0,
            has_reported_unable: false,
        };
        self.requests.insert(request_serial, request);
        if self.config.pool_size == 0 {
            self.request_first_round(now, group_index, request_serial);
            self.set_backoff(request_serial, now + FIRST_ROUND_TIMEOUT);
        } else {
            self.enqueue_request(request_serial, Class::Retry);
        }
    }

    /// Queues the request in `retry_class`, or by its priority if it has had no attempt.
    pub(super) fn enqueue_request(&mut self, request_serial: u64, retry_class: Class) {
        if let Some(request) = self.requests.get_mut(&request_serial) {
            request.state = RequestState::Queued;
            let class = request.get_class(retry_class);
            self.queues
                .push_request(request.group_index, class, request_serial);
        }
    }

    /// Delays the next attempt by a time that doubles, and at least until each overdue member has
    /// had a second timeout.
    pub(super) fn start_backoff(&mut self, now: Duration, request_serial: u64) {
        let Some(request) = self.requests.get_mut(&request_serial) else {
            return;
        };
        let group = &self.groups[request.group_index];
        let margin = self.margin.get_margin(now);
        let base_backoff = iter_members(request.overdue_mask)
            .map(|member| &self.signers[group.get_signer_index(member)].link)
            .map(|link| link.get_timeout(now, margin).min(MAX_BACKOFF))
            .fold(MIN_BACKOFF, Duration::max);
        let backoff = (base_backoff * (1 << request.backoff_count.min(8))).min(MAX_BACKOFF);
        request.backoff_count = request.backoff_count.saturating_add(1);
        self.set_backoff(request_serial, now + backoff);
    }

    fn set_backoff(&mut self, request_serial: u64, deadline: Duration) {
        if let Some(request) = self.requests.get_mut(&request_serial) {
            request.state = RequestState::Backoff(deadline);
            self.set_timer(deadline, Timer::Backoff { request_serial });
        }
    }

    pub(super) fn end_backoff(&mut self, deadline: Duration, request_serial: u64) {
        let request = self.requests.get(&request_serial);
        if request.is_some_and(|request| request.state == RequestState::Backoff(deadline)) {
            self.enqueue_request(request_serial, Class::Fallback);
        }
    }

    /// Two-round protocol only: the first t members that answer form the signing set. Demoted
    /// members count only if fewer than t others exist.
    pub(super) fn record_first_round_answer(
        &mut self,
        now: Duration,
        request_serial: u64,
        member: MemberIndex,
    ) {
        let Some(request) = self.requests.get_mut(&request_serial) else {
            return;
        };
        request.answered_mask |= 1 << member;
        let group = &self.groups[request.group_index];
        let threshold = group.get_threshold();
        let mut counted_mask: u64 = (group.signer_indices.iter().enumerate())
            .map(|(member, signer_index)| (member, &self.signers[*signer_index]))
            .filter(|(_, signer)| signer.link.is_ready && !signer.demotion.is_demoted(now))
            .fold(0, |mask, (member, _)| mask | 1 << member);
        if (counted_mask.count_ones() as usize) < threshold {
            counted_mask = u64::MAX;
        }
        if request.attempt_count == 0
            && matches!(request.state, RequestState::Backoff(_))
            && (request.answered_mask & counted_mask).count_ones() as usize >= threshold
        {
            self.enqueue_request(request_serial, Class::Retry);
        }
    }

    /// Handles a request for which fewer than t members are usable.
    pub(super) fn handle_unavailable_group(&mut self, now: Duration, request_serial: u64) {
        self.report_policy_declines(request_serial);
        let Some(request) = self.requests.get_mut(&request_serial) else {
            return;
        };
        let group = &self.groups[request.group_index];
        let unusable_mask = group.excluded_mask | request.recent_decline_mask;
        let ready_members = (0..)
            .zip(&group.signer_indices)
            .filter(|(member, signer_index)| {
                self.signers[**signer_index].link.is_ready && !has_member(unusable_mask, *member)
            });
        let is_unable = ready_members.count() < group.get_threshold()
            || request.backoff_count >= STALL_BACKOFF_COUNT;
        if is_unable && !std::mem::replace(&mut request.has_reported_unable, true) {
            let request_id = request.dispatch.request_id;
            self.send_unable(request_id);
        }
        self.start_backoff(now, request_serial);
    }

    /// Ends the request if policy declines and exclusions leave fewer than t members.
    pub(super) fn report_policy_declines(&mut self, request_serial: u64) {
        let Some(request) = self.requests.get(&request_serial) else {
            return;
        };
        let group = &self.groups[request.group_index];
        let unusable_mask = request.get_policy_declined_mask() | group.excluded_mask;
        if request.policy_declines.is_empty()
            || unusable_mask.count_ones() as usize <= group.group.descriptor.get_fault_tolerance()
        {
            return;
        }
        let mut declines = request.policy_declines.clone();
        declines.retain(|(member, _)| !has_member(group.excluded_mask, *member));
        let request_id = request.dispatch.request_id;
        self.remove_request(request_id);
        self.send_to_leader(CoordinatorToGateway::PolicyDeclined {
            request_id,
            declines,
        });
    }

    /// The attempts of the request stay, so that their shares are still checked.
    pub(super) fn remove_request(&mut self, request_id: RequestId) -> Option<Request> {
        let request_serial = self.request_serials.remove(&request_id)?;
        let request = self.requests.remove(&request_serial)?;
        self.pending_bytes -= request.dispatch.statement.get_size_bytes();
        Some(request)
    }

    pub(super) fn remove_all_requests(&mut self) {
        self.requests.clear();
        self.request_serials.clear();
        self.pending_bytes = 0;
        self.queues.clear();
    }

    fn send_unable(&mut self, request_id: RequestId) {
        self.metrics.unable_requests.inc();
        self.send_to_leader(CoordinatorToGateway::Unable { request_id });
    }
}
