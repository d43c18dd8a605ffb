//! Links to signers: their messages, pings and commitment pools.

use std::time::Duration;

use frostproof_protocol::{
    Canonical, MemberIndex, PolicyDecline, Signed,
    wire::{
        CoordinatorToSigner, DeclineReason, MAX_POOL_SIZE, RoundOutcome, SignerToCoordinator,
        WireCommitment,
    },
};
use rand::RngExt;

use super::{Coordinator, Timer};
use crate::{
    Output,
    selection::{has_member, iter_members},
    signer::{LinkState, SERVICE_TIME},
};

/// Added to the timeout of a request for commitments. That timeout is rarely on a request's path,
/// so it can be long.
const REFILL_TIMEOUT_MARGIN: Duration = Duration::from_millis(250);
const COMMITMENTS_PER_UNSOLICITED_MESSAGE: f64 = 16.0;
const MAX_COMMITMENT_WAITER_COUNT: usize = 1 << 16;

impl Coordinator {
    pub(super) fn connect_signer(&mut self, now: Duration, signer_index: usize) {
        if self.is_retired(signer_index) {
            return;
        }
        let link = &mut self.signers[signer_index].link;
        link.is_connected = true;
        link.last_heard_at = now;
        self.send_ping(now, signer_index);
    }

    pub(super) fn disconnect_signer(&mut self, now: Duration, signer_index: usize) {
        let link = &mut self.signers[signer_index].link;
        if !std::mem::take(&mut link.is_connected) {
            return;
        }
        self.ready_signer_count -= u32::from(std::mem::take(&mut link.is_ready));
        for round_counter in link.outstanding_rounds.clone() {
            let Some(attempt) = self.attempts.get(&round_counter) else {
                continue;
            };
            let Some(slot_index) = attempt.find_slot(signer_index) else {
                continue;
            };
            let member = attempt.slots[slot_index].member;
            self.settle_slot(round_counter, slot_index);
            self.fail_member(now, round_counter, member);
            self.advance_attempt(now, round_counter);
        }
        self.signers[signer_index].link = LinkState::default();
        self.wake_waiting_groups(signer_index);
    }

    pub(super) fn handle_signer_message(
        &mut self,
        now: Duration,
        signer_index: usize,
        message: SignerToCoordinator,
    ) {
        let link = &mut self.signers[signer_index].link;
        if !link.is_connected {
            return;
        }
        link.last_heard_at = now;
        link.has_timed_out = false;
        self.reachability.record_message(now);
        let unsolicited_count = match message {
            SignerToCoordinator::Pong { token } => f64::from(!link.latency.handle_pong(now, token)),
            SignerToCoordinator::Commitments {
                commitments,
                replaces_pool,
            } => self.handle_commitments(now, signer_index, commitments, replaces_pool),
            SignerToCoordinator::Reply {
                round_counter,
                outcome,
                replacement,
            } => f64::from(!self.handle_reply(
                now,
                signer_index,
                round_counter,
                outcome,
                replacement,
            )),
        };
        let signer = &mut self.signers[signer_index];
        if unsolicited_count > 0.0 && !signer.unsolicited_budget.try_take(now, unsolicited_count) {
            self.outputs.push_back(Output::CloseLink(signer.key));
            self.disconnect_signer(now, signer_index);
        }
    }

    /// Returns the charge to the signer's budget of unsolicited messages.
    fn handle_commitments(
        &mut self,
        now: Duration,
        signer_index: usize,
        commitments: Vec<WireCommitment>,
        replaces_pool: bool,
    ) -> f64 {
        let link = &mut self.signers[signer_index].link;
        self.ready_signer_count += u32::from(!std::mem::replace(&mut link.is_ready, true));
        let received_count = commitments.len();
        let solicited_count = if replaces_pool {
            link.pool.clear(now);
            0
        } else {
            received_count.min(link.pool.requested_count)
        };
        link.pool.requested_count -= solicited_count;
        if solicited_count > 0 {
            link.pool.refilled_at = now;
        }
        if link.pool.requested_count == 0 {
            link.pool.request_times = None;
        }
        link.has_missed_refill &= received_count == 0;
        for commitment in commitments {
            link.pool.add_commitment(commitment);
        }
        if self.config.pool_size == 0 {
            // Unused first-round commitments accumulate, and the signer is about to evict the oldest.
            link.pool.keep_newest(MAX_POOL_SIZE / 2);
        }
        let waiter_count = received_count.min(link.commitment_waiters.len());
        let waiters: Vec<_> = link.commitment_waiters.drain(..waiter_count).collect();
        let available_count = link.pool.get_size() + link.pool.requested_count;
        if replaces_pool {
            let missing_count = usize::from(self.config.pool_size).saturating_sub(available_count);
            self.request_commitments(now, signer_index, missing_count);
        }
        for (request_serial, member) in waiters {
            self.record_first_round_answer(now, request_serial, member);
        }
        self.wake_waiting_groups(signer_index);
        let solicited_count = solicited_count.max(waiter_count);
        f64::from(solicited_count == 0)
            + (received_count - solicited_count) as f64 / COMMITMENTS_PER_UNSOLICITED_MESSAGE
    }

    /// Returns whether the signer owed this reply.
    fn handle_reply(
        &mut self,
        now: Duration,
        signer_index: usize,
        round_counter: u64,
        outcome: RoundOutcome,
        replacement: Option<WireCommitment>,
    ) -> bool {
        let link = &mut self.signers[signer_index].link;
        if let Some(commitment) = replacement {
            link.pool.add_commitment(commitment);
        }
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return false;
        };
        let (Some(slot_index), Some(prepared)) =
            (attempt.find_slot(signer_index), &attempt.prepared)
        else {
            return false;
        };
        let slot = &mut attempt.slots[slot_index];
        let member = slot.member;
        if !has_member(attempt.owing_mask, member) {
            return false;
        }
        link.last_reply_at = now;
        link.last_reply_sequence = slot.position.sequence;
        if replacement.is_none() {
            match outcome {
                RoundOutcome::Share(_)
                | RoundOutcome::Decline(DeclineReason::UnknownCommitment) => {}
                _ => (link.pool).return_commitment(slot.commitment, attempt.started_at),
            }
        }

        let request_serial = attempt.request_serial;
        let (mut has_share, mut has_declined) = (false, false);
        match outcome {
            RoundOutcome::Share(envelope)
                if envelope.body.package_hash == prepared.header.body.package_hash
                    && envelope.body.identifier == prepared.input.get_member(member).identifier =>
            {
                has_share = true;
                slot.envelope = Some(envelope);
                let expected_at = attempt.sent_at
                    + link.latency.get_share_latency(now)
                    + slot.position.get_expected_delay();
                if link.latency.add_share_sample(now, attempt.sent_at) {
                    self.margin.add_sample(now, now.saturating_sub(expected_at));
                }
                if let Some(request) = self.requests.get_mut(&request_serial) {
                    request.answered_mask |= 1 << member;
                    request.policy_declines.retain(|entry| entry.0 != member);
                }
            }
            // B4: an envelope for another package counts as silence.
            RoundOutcome::Share(_) => {
                self.metrics.malformed_messages.inc();
            }
            RoundOutcome::PolicyDecline(decline) => {
                has_declined = true;
                self.record_policy_decline(request_serial, member, *decline);
            }
            RoundOutcome::Decline(reason) => {
                has_declined = true;
                tracing::debug!(round_counter, member, ?reason, "a member declined");
            }
        }
        if (has_share || has_declined)
            && let Some(summary) = self.get_summary(round_counter)
        {
            summary.silent_mask &= !(1 << member);
            summary.declined_mask |= u64::from(has_declined) << member;
        }
        self.settle_slot(round_counter, slot_index);
        if !has_share {
            self.metrics.declines.inc_by(has_declined.into());
            self.fail_member(now, round_counter, member);
        }
        self.advance_attempt(now, round_counter);
        true
    }

    /// A decline that does not verify is not reported to the gateway.
    fn record_policy_decline(
        &mut self,
        request_serial: u64,
        member: MemberIndex,
        decline: Signed<PolicyDecline>,
    ) {
        let Some(request) = self.requests.get_mut(&request_serial) else {
            return;
        };
        let signer_index = self.groups[request.group_index].get_signer_index(member);
        request.recent_decline_mask |= 1 << member;
        if !has_member(request.get_policy_declined_mask(), member)
            && decline.body.descriptor_hash == request.dispatch.descriptor_hash
            && decline.body.requester_key == request.dispatch.authorization.requester_key
            && decline.body.request_id == request.dispatch.request_id
            && decline.body.statement_hash == request.dispatch.statement.compute_hash()
            && decline.verify(&self.signers[signer_index].key).is_ok()
        {
            request.policy_declines.push((member, decline));
            self.report_policy_declines(request_serial);
        }
    }

    /// Records the failure of something that was sent to the signer at `sent_at`.
    pub(super) fn demote_signer(&mut self, now: Duration, sent_at: Duration, signer_index: usize) {
        let signer = &mut self.signers[signer_index];
        self.demoted_signers.insert(signer_index);
        if signer.demotion.record_failure(now, sent_at) && signer.link.is_connected {
            signer.link.latency.reset_ping_interval();
            self.send_ping(now, signer_index);
        }
        self.wake_waiting_groups(signer_index);
    }

    pub(super) fn handle_ping_timer(&mut self, now: Duration, deadline: Duration, index: usize) {
        let link = &self.signers[index].link;
        if link.is_connected && link.latency.next_ping_at == deadline {
            self.send_ping(now, index);
        }
    }

    pub(super) fn send_ping(&mut self, now: Duration, signer_index: usize) {
        let latency = &mut self.signers[signer_index].link.latency;
        let max_interval = Duration::from_millis(self.config.ping_interval_ms);
        let token = latency.start_ping(now, max_interval, self.rng.random());
        let next_ping_at = latency.next_ping_at;
        self.set_timer(next_ping_at, Timer::Ping { signer_index });
        self.send_to_signer(signer_index, CoordinatorToSigner::Ping { token });
    }

    fn send_to_signer(&mut self, signer_index: usize, message: CoordinatorToSigner) {
        let signer_keys = vec![self.signers[signer_index].key];
        self.outputs
            .push_back(Output::Signers(signer_keys, message));
    }

    /// Grows the pools of the members of `mask` that run low for the group's queue.
    pub(super) fn refill_pools(&mut self, now: Duration, group_index: usize, mask: u64) {
        let pool_size = usize::from(self.config.pool_size);
        let queued_count = self.queues.get_queued_count(group_index);
        for member in iter_members(mask) {
            let signer_index = self.groups[group_index].get_signer_index(member);
            let link = &self.signers[signer_index].link;
            let count = if link.has_timed_out {
                0
            } else if pool_size == 0 {
                // Replaces commitments that were lost after the first round.
                usize::from(link.pool.get_size() + link.pool.requested_count == 0)
            } else {
                link.compute_refill_count(pool_size, queued_count)
            };
            self.request_commitments(now, signer_index, count);
        }
    }

    /// Two-round protocol only: asks every member for a commitment for this request.
    pub(super) fn request_first_round(&mut self, now: Duration, group_index: usize, serial: u64) {
        for member in 0..self.groups[group_index].signer_indices.len() as MemberIndex {
            let signer_index = self.groups[group_index].get_signer_index(member);
            let signer = &mut self.signers[signer_index];
            if signer.link.is_ready
                && !signer.is_cheater
                && signer.link.commitment_waiters.len() < MAX_COMMITMENT_WAITER_COUNT
            {
                signer.link.commitment_waiters.push_back((serial, member));
                self.request_commitments(now, signer_index, 1);
            }
        }
    }

    fn request_commitments(&mut self, now: Duration, signer_index: usize, count: usize) {
        if count == 0 {
            return;
        }
        self.signers[signer_index].link.pool.requested_count += count;
        if self.signers[signer_index].link.pool.request_times.is_none() {
            self.set_commitment_timer(now, signer_index);
        }
        let count = u16::try_from(count).expect("the count is below MAX_POOL_SIZE");
        self.send_to_signer(
            signer_index,
            CoordinatorToSigner::RequestCommitments { count },
        );
    }

    fn set_commitment_timer(&mut self, now: Duration, signer_index: usize) {
        let link = &mut self.signers[signer_index].link;
        let work_count = link.outstanding_rounds.len() + link.pool.requested_count;
        let deadline = now
            + link.get_timeout(now, self.margin.get_margin(now))
            + SERVICE_TIME * work_count as u32
            + REFILL_TIMEOUT_MARGIN;
        link.pool.request_times = Some((now, deadline));
        self.set_timer(deadline, Timer::CommitmentRequest { signer_index });
    }

    pub(super) fn handle_commitment_timer(
        &mut self,
        now: Duration,
        deadline: Duration,
        signer_index: usize,
    ) {
        let link = &mut self.signers[signer_index].link;
        let Some((sent_at, _)) = link.pool.request_times.take_if(|times| times.1 == deadline)
        else {
            return;
        };
        if link.pool.refilled_at > sent_at {
            // The signer is answering a sequence of requests.
            return self.set_commitment_timer(now, signer_index);
        }
        link.pool.requested_count = 0;
        link.has_missed_refill = true;
        link.has_timed_out |= link.last_heard_at <= sent_at;
        self.demote_signer(now, sent_at, signer_index);
    }
}
