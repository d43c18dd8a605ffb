//! P4: limits the attempts that one member can spoil, and obtains the leader's permits for them.

use std::time::Duration;

use frostproof_protocol::{
    MemberMask, RequestId,
    wire::{
        AttemptCounts, CoordinatorToGateway, MAX_LOCAL_ATTEMPT_COUNT, MAX_SPOILED_ATTEMPT_COUNT,
    },
};

use super::Coordinator;
use crate::{requests::PermitState, selection::Candidates};

pub(super) enum Permission {
    /// With the selected members.
    Granted(MemberMask),
    /// The leader's answer queues the request again.
    Requested,
    Denied,
}

impl Coordinator {
    /// Returns, for each member, the request's attempts here in which its share is missing, unchecked or invalid.
    fn count_attempts(&self, now: Duration, request_id: RequestId) -> AttemptCounts {
        let mut counts = (self.permits.get_spoiled_attempts(&request_id))
            .filter(|(group_index, _)| self.has_open_blame(now, *group_index))
            .map_or_else(AttemptCounts::default, |(_, counts)| counts);
        for mask in self.attempts.iter_unverified_masks(now, request_id) {
            counts.add_attempt(mask);
        }
        counts
    }

    /// Otherwise the sender of each invalid share is excluded, or no case about it will be decided.
    fn has_open_blame(&self, now: Duration, group_index: usize) -> bool {
        let descriptor_hash = &self.groups[group_index].group.descriptor_hash;
        self.open_cases.has_current_case(now, group_index)
            || !(self.transcripts.compute_omitted_mask(descriptor_hash)).is_empty()
    }

    /// Call it for each new attempt.
    pub(super) fn count_new_attempt(
        &mut self,
        now: Duration,
        request_id: RequestId,
        mask: MemberMask,
    ) {
        self.permits.record_attempt(&request_id, mask);
        let counts = self.count_attempts(now, request_id);
        let member_mask = mask & counts.get_mask(MAX_SPOILED_ATTEMPT_COUNT);
        if !member_mask.is_empty() || self.permits.get_permit_mask(&request_id).is_some() {
            (self.gateways).send_to_followers(CoordinatorToGateway::SharedRequest(request_id));
        }
        if !member_mask.is_empty() {
            (self.gateways).send_to_leader(CoordinatorToGateway::ThirdAttempt {
                request_id,
                member_mask,
            });
        }
    }

    /// Another coordinator may need the members whose shares are only unchecked.
    pub(super) fn handle_recall(&mut self, now: Duration, request_id: RequestId) {
        self.send_attempt_report(now, request_id, None);
        if !(self
            .count_attempts(now, request_id)
            .get_mask(MAX_LOCAL_ATTEMPT_COUNT))
        .is_empty()
        {
            self.expedite_checks(request_id);
        }
    }

    /// Returns the members that have a permit, if one is needed, and a count below `max_count` here.
    pub(super) fn compute_permitted_mask(
        &self,
        now: Duration,
        serial: u64,
        max_count: usize,
    ) -> MemberMask {
        let request_id = self.requests[serial].dispatch.request_id;
        !self.count_attempts(now, request_id).get_mask(max_count)
            & (self.permits.get_permit_mask(&request_id)).unwrap_or(!MemberMask::EMPTY)
    }

    /// `select_set` returns t members of its argument, all of which are in `candidate_mask`.
    pub(super) fn obtain_permission(
        &mut self,
        now: Duration,
        serial: u64,
        candidate_mask: MemberMask,
        select_set: impl Fn(MemberMask) -> Option<MemberMask>,
    ) -> Permission {
        let permitted_mask = self.compute_permitted_mask(now, serial, MAX_LOCAL_ATTEMPT_COUNT);
        if let Some(mask) = select_set(candidate_mask & permitted_mask) {
            return Permission::Granted(mask);
        }
        let request_id = self.requests[serial].dispatch.request_id;
        self.expedite_checks(request_id);
        let counts = self.count_attempts(now, request_id);
        let candidate_mask = candidate_mask & !counts.get_mask(MAX_LOCAL_ATTEMPT_COUNT);
        let request = &mut self.requests[serial];
        match request.since_dispatch.permit_state {
            _ if select_set(candidate_mask).is_none() => Permission::Denied,
            PermitState::Requested => Permission::Requested,
            PermitState::Denied if !request.is_backoff_over(now) => Permission::Denied,
            PermitState::Denied | PermitState::NotRequested => {
                request.since_dispatch.permit_state = PermitState::Requested;
                self.send_attempt_report(now, request_id, Some(candidate_mask));
                Permission::Requested
            }
        }
    }

    /// Returns the best permitted set of `capacity_mask`, which must have a set. Without one, the request
    /// waits for checks or the leader, and after a backoff it accepts members of a worse rank, but no cheaters.
    pub(super) fn select_permitted_set(
        &mut self,
        now: Duration,
        serial: u64,
        candidates: &Candidates,
        capacity_mask: MemberMask,
    ) -> Option<MemberMask> {
        let request = &self.requests[serial];
        let (is_backoff_over, has_started) = (
            request.is_backoff_over(now),
            request.since_dispatch.has_started,
        );
        let was_denied = request.since_dispatch.permit_state == PermitState::Denied;
        let worst_rank = candidates.members[candidates.threshold - 1].rank;
        let ranked_mask = candidates
            .build_mask(|item| item.rank <= worst_rank || is_backoff_over && !item.rank.is_cheater);
        let select_set = |mask| candidates.fill_set([mask]);
        let permission =
            self.obtain_permission(now, serial, ranked_mask & capacity_mask, select_set);
        let is_denied = match permission {
            Permission::Granted(mask) => return Some(mask),
            Permission::Requested => false,
            Permission::Denied => true,
        };
        // The checks of this dispatch's own attempts get one backoff to free their members.
        if (is_denied || was_denied) && (is_backoff_over || !has_started) {
            let usable_mask = candidates.build_mask(|item| item.rank.failure_count == 0);
            self.report_blocked_request(serial, usable_mask);
        }
        if is_denied {
            self.requests.start_backoff(now, serial);
        }
        None
    }

    pub(super) fn handle_permit(
        &mut self,
        now: Duration,
        request_id: RequestId,
        permit_serial: u64,
        member_mask: MemberMask,
    ) {
        (self.permits).add_permit(now, request_id, permit_serial, member_mask);
        let Some(serial) = self.requests.find_serial(&request_id) else {
            return;
        };
        let state = &mut self.requests[serial].since_dispatch.permit_state;
        if !member_mask.is_empty() {
            *state = PermitState::NotRequested;
        } else if *state == PermitState::Requested {
            *state = PermitState::Denied;
            self.requests.start_backoff(now, serial);
            // The next report then shows whether only the other coordinators' links have failed.
            for (_, signer_index) in self.groups[self.requests[serial].group_index].iter_members() {
                self.signers.ping_if_quiet(now, signer_index);
            }
        }
        self.requests.enqueue(serial);
    }

    /// Returns the request's unused permit, and withdraws its wait for one.
    pub(super) fn cancel_permit(&mut self, now: Duration, request_id: RequestId) {
        if self.permits.get_permit_mask(&request_id).is_some() {
            self.send_attempt_report(now, request_id, Some(MemberMask::EMPTY));
            self.remove_unused_entry(now, request_id);
        }
    }

    /// Precedes `Retained`, which accounts for the requests whose attempts are all still live.
    pub(super) fn hand_over_attempts(&mut self, now: Duration) {
        (self.gateways).send_to_leader(CoordinatorToGateway::CountsAttempts);
        let mut request_ids = self.permits.handle_new_leader(now);
        let attempts = self.attempts.iter_active_and_inactive().filter(|attempt| {
            let counts = self.count_attempts(now, attempt.request_id);
            !attempt.is_live
                || self.requests.get(attempt.request_serial).is_none()
                || !counts.get_mask(MAX_SPOILED_ATTEMPT_COUNT).is_empty()
        });
        request_ids.extend(attempts.map(|attempt| attempt.request_id));
        for request_id in request_ids {
            self.send_attempt_report(now, request_id, Some(MemberMask::EMPTY));
            if let Some(serial) = self.requests.find_serial(&request_id) {
                self.requests[serial].since_dispatch.permit_state = PermitState::NotRequested;
                self.requests.enqueue(serial);
            }
        }
    }

    pub(super) fn review_attempt_counts(&mut self, now: Duration) {
        self.permits.expire_announcement(now);
        while let Some(request_id) = self.permits.pop_review(now) {
            self.report_changed_counts(now, request_id);
            self.remove_unused_entry(now, request_id);
        }
    }

    pub(super) fn send_attempt_reports(&mut self, now: Duration) {
        while let Some(request_id) = self.permits.pop_changed() {
            self.report_changed_counts(now, request_id);
        }
    }

    pub(super) fn send_attempt_report(
        &mut self,
        now: Duration,
        request_id: RequestId,
        candidate_mask: Option<MemberMask>,
    ) {
        let counts = self.count_attempts(now, request_id);
        let masks = self.assess_links(now, request_id);
        let report = (self.permits).create_report(now, request_id, counts, candidate_mask, masks);
        (self.gateways).send_to_leader(CoordinatorToGateway::AttemptReport(report));
    }

    /// Returns the `silent_mask` and the `responsive_mask` of a report, and pings the members
    /// that have stalled.
    fn assess_links(&mut self, now: Duration, request_id: RequestId) -> [MemberMask; 2] {
        let denied_at = self.permits.get_denial_time(&request_id);
        let group_index = (self.requests.find_serial(&request_id))
            .map(|serial| self.requests[serial].group_index)
            .or_else(|| {
                Some(
                    self.attempts
                        .iter_by_request_id(request_id)
                        .next()?
                        .group_index,
                )
            });
        let (mut silent_mask, mut responsive_mask) = (MemberMask::EMPTY, MemberMask::EMPTY);
        for (member, index) in group_index
            .iter()
            .flat_map(|index| self.groups[*index].iter_members())
        {
            if self.signers.has_stalled(now, index) {
                self.signers.ping_if_quiet(now, index);
                if self.signers.has_ignored_ping(now, index) {
                    silent_mask.insert(member);
                }
            } else if (self.signers[index].get_ready_link().zip(denied_at))
                .is_some_and(|(link, time)| link.last_message_at > time)
            {
                responsive_mask.insert(member);
            }
        }
        [silent_mask, responsive_mask]
    }

    fn report_changed_counts(&mut self, now: Duration, request_id: RequestId) {
        if (self.permits).is_report_due(&request_id, self.count_attempts(now, request_id)) {
            self.send_attempt_report(now, request_id, None);
        }
        // The attempt may belong to an earlier dispatch, which queues no later one.
        if let Some(serial) = self.requests.find_serial(&request_id) {
            self.requests.enqueue(serial);
        }
    }

    fn remove_unused_entry(&mut self, now: Duration, request_id: RequestId) {
        if self.requests.find_serial(&request_id).is_none()
            && self.count_attempts(now, request_id).is_empty()
        {
            self.permits.remove_request(request_id);
        }
    }
}
