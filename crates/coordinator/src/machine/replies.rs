//! Advances an attempt on each reply, timeout and disconnect of its members.

use std::time::Duration;

use frostproof_protocol::{
    MemberIndex, MemberMask, PublicKey, Signature,
    wire::{CoordinatorToGateway, RoundOutcome, RoundReply, SignerToCoordinator},
};

use super::Coordinator;
use crate::{
    Job, Output,
    attempts::{Aggregation, LARGE_PACKAGE_COST},
    blame::Urgency,
    covering::MAX_SET_COUNT,
    failure::Failure,
    job::Work,
};

impl Coordinator {
    pub(super) fn handle_signer_message(
        &mut self,
        now: Duration,
        signer_index: usize,
        message: SignerToCoordinator,
    ) {
        if !self.signers.record_message(now, signer_index) {
            return;
        }
        let unsolicited_bytes = match message {
            SignerToCoordinator::Pong { token } => {
                (!self.signers.handle_pong(now, signer_index, token)).then_some(0)
            }
            SignerToCoordinator::Commitments {
                commitments,
                replaces_pool,
            } => {
                let size_bytes = size_of_val(&commitments[..]);
                (self.signers).handle_offer(now, signer_index, commitments, replaces_pool);
                Some(size_bytes)
            }
            SignerToCoordinator::Reply {
                round_counter,
                outcome,
                replacement,
            } => {
                let reply = RoundReply {
                    round_counter,
                    outcome,
                    replacement,
                };
                self.handle_reply(now, signer_index, reply)
                    .is_none()
                    .then_some(0)
            }
            SignerToCoordinator::Replies(replies) => {
                self.signers[signer_index].get_link_mut().is_upgraded = true;
                let is_empty = replies.is_empty();
                let unsolicited_count = (replies.into_iter())
                    .map(|reply| self.handle_reply(now, signer_index, reply))
                    .filter(Option::is_none)
                    .count();
                (is_empty || unsolicited_count > 0).then_some(unsolicited_count << 10)
            }
            SignerToCoordinator::DeclineStatus(status) => self
                .relay_decline_status(signer_index, status)
                .is_none()
                .then_some(0),
        };
        let signer = &mut self.signers[signer_index];
        if unsolicited_bytes.is_some_and(|size_bytes| !signer.try_charge_message(now, size_bytes)) {
            tracing::warn!(peer_key = %signer.key, "closing a link with too many unsolicited messages");
            self.outputs.push_back(Output::CloseLink(signer.key));
            self.disconnect_signer(now, signer_index);
        }
    }

    /// Frees the uplink and the link's window, whether or not the signer answers its packages.
    pub(super) fn handle_drained_link(&mut self, key: &PublicKey) {
        let Some(signer_index) = self.signers.find_index(key) else {
            return;
        };
        for round_counter in self.signers[signer_index].list_pending_rounds() {
            let attempt = &self.attempts[round_counter];
            if attempt.prepared.is_some() {
                self.signers
                    .record_transfer(signer_index, round_counter, attempt.cost);
            }
        }
        self.requests.enqueue_deferred();
    }

    pub(super) fn disconnect_signer(&mut self, now: Duration, signer_index: usize) {
        for round_counter in self.signers[signer_index].list_pending_rounds() {
            let member = (self.attempts[round_counter].find_pending_member(signer_index))
                .expect("a link lists only the rounds that await it");
            self.settle_member(now, round_counter, member, Some(Failure::Disconnect));
        }
        let expired_rounds = self.signers[signer_index].iter_expired_rounds();
        for round_counter in Vec::from_iter(expired_rounds.map(|entry| *entry.0)) {
            self.settle_expired_round(now, signer_index, round_counter, None);
        }
        self.signers.disconnect_signer(signer_index);
    }

    /// Returns `None` if no attempt awaits this reply.
    fn handle_reply(
        &mut self,
        now: Duration,
        signer_index: usize,
        reply: RoundReply,
    ) -> Option<()> {
        let (round_counter, outcome) = (reply.round_counter, reply.outcome);
        if let Some(commitment) = reply.replacement {
            let link = self.signers[signer_index].get_link_mut();
            link.pool.add_commitment(commitment);
        }
        if self
            .settle_expired_round(now, signer_index, round_counter, Some(&outcome))
            .is_some()
        {
            return Some(());
        }
        let attempt = self
            .attempts
            .get_mut(round_counter)
            .filter(|attempt| attempt.prepared.is_some())?;
        let member = attempt.find_pending_member(signer_index)?;
        let request = self.requests.get_mut(attempt.request_serial);
        let signer = &mut self.signers[signer_index];
        signer.refund_message(now);
        let failure = match outcome {
            RoundOutcome::Share(envelope) if attempt.try_add_envelope(member, envelope) => {
                let is_late = attempt.late_mask.contains(member);
                if is_late {
                    self.signers.record_late_share(now, signer_index);
                }
                if attempt.cost > LARGE_PACKAGE_COST {
                    self.signers.record_large_share(now, signer_index, is_late);
                }
                (self.signers).record_share(now, attempt, attempt.get_slot(member));
                attempt.shorten_timeouts(now, member);
                if let Some(request) = request {
                    request.record_share(attempt.summary_index, member);
                }
                None
            }
            RoundOutcome::Share(_) => Some(Failure::MalformedEnvelope),
            RoundOutcome::PolicyDecline(decline) => {
                if let Some(request) = request {
                    request.add_policy_decline(now, member, &signer.key, *decline);
                }
                Some(Failure::PolicyDecline)
            }
            RoundOutcome::Decline(reason) => {
                tracing::debug!(round_counter, member, ?reason, "a member declined");
                Some(Failure::Decline(reason))
            }
        };
        self.settle_member(now, round_counter, member, failure);
        Some(())
    }

    pub(super) fn handle_attempt_timeout(&mut self, now: Duration, round_counter: u64) {
        let timed_out_mask = self.attempts[round_counter].compute_timed_out_mask(now);
        if timed_out_mask.is_empty() {
            if self.attempts[round_counter].has_recorded_stalls {
                return self.expire_attempt(round_counter);
            }
            self.record_stalls(round_counter);
            return self.attempts.update_timer(round_counter);
        }
        for member in timed_out_mask.iter() {
            let attempt = &mut self.attempts[round_counter];
            let uses_liveness_checks = attempt.uses_liveness_checks();
            let mut timeout =
                (attempt.get_slot(member)).compute_extended_timeout(attempt, &self.signers);
            let (sent_at, slot) = (attempt.sent_at, attempt.get_slot_mut(member));
            let signer_index = slot.signer_index;
            if uses_liveness_checks && now < sent_at + timeout {
                let time = self.signers.check_liveness(now, signer_index);
                timeout = timeout.min(time.max(now) - sent_at);
            }
            slot.timeout = timeout;
            if now < sent_at + timeout {
                self.attempts.update_timer(round_counter);
                continue;
            }
            self.mark_late(now, round_counter, signer_index);
            // The timeouts of its later packages allow for a queue that is not moving.
            if self.signers.has_stalled(now, signer_index)
                || self.signers.is_unresponsive(signer_index)
            {
                // Otherwise a margin that has risen would postpone the retries of those packages.
                self.signers[signer_index].get_link_mut().is_unresponsive |= uses_liveness_checks;
                for other_counter in self.signers[signer_index].list_pending_rounds() {
                    // One lost packet causes such a stall, which is not worth a second large transfer.
                    if self.attempts[other_counter].cost <= LARGE_PACKAGE_COST {
                        self.mark_late(now, other_counter, signer_index);
                    }
                }
            }
        }
    }

    fn mark_late(&mut self, now: Duration, round_counter: u64, signer_index: usize) {
        let attempt = &mut self.attempts[round_counter];
        if let Some(member) = attempt.find_pending_member(signer_index)
            && attempt.prepared.is_some()
            && !attempt.late_mask.contains(member)
        {
            attempt.late_mask.insert(member);
            // Each other coordinator would lose an attempt to the same stall. Several late members show
            // a common cause, and one that has sent anything since the package is only busy.
            let signer = &self.signers[signer_index];
            if (attempt.pending_mask & attempt.late_mask).len() == 1
                && (signer.get_ready_link()).is_some_and(|link| {
                    link.last_message_at < attempt.sent_at && !link.is_silent(attempt.sent_at)
                })
                && !signer.is_demoted_for_timeout()
            {
                (self.gateways).send_to_leader(CoordinatorToGateway::SignerStalled(signer.key));
            }
            self.fail_member(now, round_counter, member, Failure::Timeout);
            self.advance_attempt(round_counter);
        }
    }

    /// Stops waiting for a member that has replied or disconnected.
    fn settle_member(
        &mut self,
        now: Duration,
        round_counter: u64,
        member: MemberIndex,
        failure: Option<Failure>,
    ) {
        let attempt = &mut self.attempts[round_counter];
        attempt.pending_mask.remove(member);
        self.signers.release_round(
            attempt.get_slot(member).signer_index,
            round_counter,
            attempt,
        );
        if let Some(failure) = failure {
            self.fail_member(now, round_counter, member, failure);
        }
        self.advance_attempt(round_counter);
    }

    /// Counts a failure for the request, demotes the signer, and ends the attempt's live state.
    pub(super) fn fail_member(
        &mut self,
        now: Duration,
        round_counter: u64,
        member: MemberIndex,
        failure: Failure,
    ) {
        let attempt = &mut self.attempts[round_counter];
        attempt.is_live = false;
        if matches!(failure, Failure::Decline(_) | Failure::PolicyDecline) {
            (self.open_cases).remove_selections(
                attempt.group_index,
                round_counter,
                MemberMask::from_member(member),
            );
        }
        self.metrics.count_failure(failure);
        self.signers[attempt.get_slot(member).signer_index].has_failed_large_package |=
            attempt.cost > LARGE_PACKAGE_COST;
        self.signers.record_failure(
            now,
            attempt.get_slot(member).signer_index,
            attempt.sent_at,
            failure,
        );
        if let Some(request) = self.requests.get_mut(attempt.request_serial) {
            request.record_failure(attempt.summary_index, member, failure);
        }
    }

    /// Takes the next step after any change to the attempt.
    pub(super) fn advance_attempt(&mut self, round_counter: u64) {
        self.attempts.update_timer(round_counter);
        let attempt = &mut self.attempts[round_counter];
        if attempt.cost > LARGE_PACKAGE_COST {
            self.requests.enqueue_deferred();
        }
        if !attempt.is_live {
            self.requests.enqueue(attempt.request_serial);
            self.permits.mark_changed(attempt.request_id);
        }
        // A later dispatch of a cancelled request also waits for a failed attempt.
        if attempt.aggregation == Aggregation::Failed
            && let Some(serial) = self.requests.find_serial(&attempt.request_id)
        {
            self.requests.enqueue(serial);
        }
        let is_settled =
            attempt.get_awaited_mask().is_empty() && attempt.aggregation != Aggregation::Running;
        let Some(prepared) = attempt.prepared.as_ref().filter(|_| is_settled) else {
            return;
        };
        if attempt.aggregation == Aggregation::NotStarted
            && attempt.envelopes.len() == attempt.slots.len()
        {
            attempt.aggregation = Aggregation::Running;
            let shares = attempt
                .envelopes
                .iter()
                .map(|(_, envelope)| envelope.body.share.0);
            let verifier = self.groups[attempt.group_index].verifier.clone();
            let work = Work::Aggregate(prepared.clone(), shares.collect(), verifier);
            self.jobs[attempt.class as usize].push_back(Job {
                round_counter,
                work,
            });
        } else if !attempt.unchecked_mask.is_empty() {
            self.queue_check(round_counter, Urgency::Background);
        } else if attempt.pending_mask.is_empty() {
            self.remove_attempt(round_counter);
        }
    }

    pub(super) fn handle_aggregate(
        &mut self,
        now: Duration,
        round_counter: u64,
        signature: Option<Signature>,
    ) {
        let Some(attempt) = self.attempts.get_mut(round_counter) else {
            return;
        };
        let Some(signature) = signature else {
            attempt.aggregation = Aggregation::Failed;
            return self.triage_failed_attempt(now, round_counter);
        };
        for slot in attempt.iter_slots(!attempt.late_mask) {
            self.signers[slot.signer_index]
                .demotion
                .record_valid_share(now, attempt.sent_at);
        }
        if let Some(request) = self
            .requests
            .remove_signed(attempt.request_serial, attempt.request_id)
        {
            self.metrics.signatures.inc();
            self.permits.remove_request(attempt.request_id);
            let result = CoordinatorToGateway::Signed {
                request_id: request.dispatch.request_id,
                signature,
                attempt_count: request.attempt_count,
                attempts: request.summaries,
            };
            self.gateways.send_result(now, &request.dispatch, result);
        }
        self.remove_attempt(round_counter);
    }

    /// A member that was only a little late is no stall, since no other set would have been faster.
    pub(super) fn record_stalls(&mut self, round_counter: u64) {
        let attempt = &mut self.attempts[round_counter];
        let stalled_mask = attempt.pending_mask & attempt.late_mask;
        // So many stalls have a common cause, which covering sets would not hide.
        if std::mem::replace(&mut attempt.has_recorded_stalls, true)
            || stalled_mask.len() >= MAX_SET_COUNT
        {
            return;
        }
        for slot in &attempt.slots {
            if let Some(class) = slot.silence_class {
                let has_stalled = stalled_mask.contains(slot.member);
                self.signers.stall_risk.record_package(class, has_stalled);
            }
        }
    }

    pub(super) fn remove_attempt(&mut self, round_counter: u64) {
        self.record_stalls(round_counter);
        let attempt = &self.attempts[round_counter];
        let cleared_mask = match attempt.prepared {
            None => !MemberMask::EMPTY,
            Some(_) if attempt.has_culprit => MemberMask::EMPTY,
            Some(_) => MemberMask::from_iter(attempt.envelopes.iter().map(|(member, _)| *member)),
        };
        (self.open_cases).remove_selections(attempt.group_index, round_counter, cleared_mask);
        for slot in attempt.iter_slots(attempt.pending_mask) {
            self.signers
                .release_round(slot.signer_index, round_counter, attempt);
        }
        if attempt.cost > LARGE_PACKAGE_COST {
            self.requests.enqueue_deferred();
        }
        self.checks.remove(round_counter);
        self.requests.enqueue(attempt.request_serial);
        self.permits.mark_changed(attempt.request_id);
        self.attempts.remove(round_counter);
    }
}
