//! The life cycle of one attempt: prepared, sent, answered, and then aggregated or checked.
//!
//! As in ROAST, a timeout cancels nothing. It only ends the attempt's *live* state, in which its
//! request starts no other attempt.

use std::{sync::Arc, time::Duration};

use frostproof_protocol::{
    MemberIndex, RoundId, ShareEnvelope, Signature, Signed,
    wire::{
        AttemptSummary, CoordinatorToGateway, CoordinatorToSigner, MAX_ATTEMPT_SUMMARY_COUNT,
        WireCommitment,
    },
};

use super::{Coordinator, queues::Class, request::RequestState};
use crate::{
    AttemptKind, Event, Job, Output, PreparedRound, RoundInput,
    job::{MemberEnvelope, Work},
    selection::{has_member, iter_members},
    signer::QueuePosition,
};

/// The approximate memory of an attempt for each member, beyond its message.
const BYTES_PER_SLOT: usize = 1024;

pub struct Attempt {
    pub request_serial: u64,
    pub group_index: usize,
    pub kind: AttemptKind,
    /// `None` until the package is sent.
    pub prepared: Option<Arc<PreparedRound>>,
    /// In ascending member index.
    pub slots: Vec<Slot>,
    pub started_at: Duration,
    pub sent_at: Duration,
    /// The members that have neither replied nor disconnected.
    pub owing_mask: u64,
    /// The members that missed their timeout.
    pub late_mask: u64,
    summary_index: usize,
    size_bytes: usize,
    is_live: bool,
    pub is_aggregating: bool,
    pub has_lag_allowance: bool,
    /// When the shares received so far are due for a background check.
    pub check_at: Option<Duration>,
    pub checked_mask: u64,
    pub expires_at: Option<Duration>,
    pub timer_at: Option<Duration>,
}

pub struct Slot {
    pub member: MemberIndex,
    pub signer_index: usize,
    pub commitment: WireCommitment,
    pub position: QueuePosition,
    pub envelope: Option<Signed<ShareEnvelope>>,
}

impl Attempt {
    pub fn find_slot(&self, signer_index: usize) -> Option<usize> {
        (self.slots.iter()).position(|slot| slot.signer_index == signer_index)
    }

    /// Returns the envelopes that no check has been queued for, and marks them as checked.
    pub fn take_unchecked_envelopes(&mut self) -> Vec<MemberEnvelope> {
        let envelopes: Vec<_> = (self.slots.iter())
            .filter(|slot| !has_member(self.checked_mask, slot.member))
            .filter_map(|slot| Some((slot.member, slot.envelope?)))
            .collect();
        for (member, _) in &envelopes {
            self.checked_mask |= 1 << member;
        }
        envelopes
    }

    fn get_retained_bytes(&self) -> usize {
        self.size_bytes + BYTES_PER_SLOT * self.slots.len()
    }
}

impl Coordinator {
    /// Every member of `mask` must have capacity.
    pub(super) fn start_attempt(
        &mut self,
        now: Duration,
        request_serial: u64,
        mask: u64,
        kind: AttemptKind,
    ) {
        let Some(request) = self.requests.get_mut(&request_serial) else {
            return;
        };
        let group_index = request.group_index;
        let group = &mut self.groups[group_index];
        group.last_attempt_at = now;
        let round_counter = self.next_round_counter;
        self.next_round_counter += 1;
        let size_bytes = request.dispatch.statement.get_size_bytes();
        let slots: Vec<_> = iter_members(mask)
            .map(|member| {
                let signer_index = group.get_signer_index(member);
                let link = &mut self.signers[signer_index].link;
                link.outstanding_rounds.insert(round_counter);
                link.outstanding_bytes += size_bytes;
                Slot {
                    member,
                    signer_index,
                    commitment: (link.pool.take_commitment())
                        .expect("a member with capacity has a commitment"),
                    position: QueuePosition::default(),
                    envelope: None,
                }
            })
            .collect();

        let is_live = kind != AttemptKind::Probe;
        if is_live {
            request.attempt_count = request.attempt_count.saturating_add(1);
            request.live_attempt_count += 1;
            group.live_attempt_count += 1;
            self.live_attempt_count += 1;
        }
        let summary_index = request.summaries.len();
        if summary_index < MAX_ATTEMPT_SUMMARY_COUNT {
            let start_offset = now.saturating_sub(request.received_at);
            request.summaries.push(AttemptSummary {
                start_offset_ms: start_offset.as_millis().try_into().unwrap_or(u32::MAX),
                selected_mask: mask,
                silent_mask: mask,
                declined_mask: 0,
                invalid_mask: 0,
            });
        }
        let request_id = request.dispatch.request_id;
        let input = RoundInput {
            group: group.group.clone(),
            dispatch: request.dispatch.clone(),
            round_id: RoundId {
                coordinator_key: self.public_key,
                boot_id: self.boot_id,
                counter: round_counter,
            },
            commitments: (slots.iter().map(|slot| (slot.member, slot.commitment))).collect(),
        };
        self.metrics.attempts[kind as usize].inc();
        self.outputs.push_back(Output::Event(Event::AttemptStarted {
            request_id,
            descriptor_hash: input.group.descriptor_hash,
            round_id: input.round_id,
            selected_mask: mask,
            usable_mask: self.compute_usable_mask(request_serial),
            kind,
        }));
        self.preparing_count += 1;
        self.jobs.push_back(Job {
            round_counter,
            work: Work::Prepare(input, self.header_signer.clone()),
        });
        let attempt = Box::new(Attempt {
            request_serial,
            group_index,
            kind,
            prepared: None,
            slots,
            started_at: now,
            sent_at: now,
            owing_mask: mask,
            late_mask: 0,
            summary_index,
            size_bytes,
            is_live,
            is_aggregating: false,
            has_lag_allowance: true,
            check_at: None,
            checked_mask: 0,
            expires_at: None,
            timer_at: None,
        });
        self.retained_bytes += attempt.get_retained_bytes();
        self.attempts.insert(round_counter, attempt);
        self.blame.record_attempt(request_id);
        self.refill_pools(now, group_index, mask);
    }

    pub(super) fn send_package(
        &mut self,
        now: Duration,
        round_counter: u64,
        prepared: Arc<PreparedRound>,
    ) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        if attempt.owing_mask.count_ones() as usize != attempt.slots.len() {
            // A member disconnected while the package was being prepared.
            return self.abort_attempt(now, round_counter, 0);
        }
        let mut signer_keys = Vec::with_capacity(attempt.slots.len());
        for slot in &mut attempt.slots {
            let signer = &mut self.signers[slot.signer_index];
            signer.link.sent_count += 1;
            // The later rounds of this batch are already outstanding, but queue behind this one.
            let rounds = &signer.link.outstanding_rounds;
            slot.position = QueuePosition {
                sequence: signer.link.sent_count,
                depth: (rounds.len() - rounds.range(round_counter..).count()) as u32,
                bytes: signer.link.outstanding_bytes,
            };
            signer_keys.push(signer.key);
        }
        let message = CoordinatorToSigner::Sign(Box::new(prepared.build_sign_request()));
        self.outputs
            .push_back(Output::Signers(signer_keys, message));
        attempt.prepared = Some(prepared);
        attempt.sent_at = now;
        self.set_attempt_timer(now, round_counter);
    }

    /// Ends an attempt whose package was never sent. The commitments of `invalid_mask` do not decode.
    pub(super) fn abort_attempt(&mut self, now: Duration, round_counter: u64, invalid_mask: u64) {
        let Some(attempt) = self.attempts.get(&round_counter) else {
            return;
        };
        let (request_serial, group_index) = (attempt.request_serial, attempt.group_index);
        let started_at = attempt.started_at;
        for slot in &attempt.slots {
            if has_member(attempt.owing_mask, slot.member) {
                let pool = &mut self.signers[slot.signer_index].link.pool;
                if has_member(invalid_mask, slot.member) {
                    pool.clear(now);
                } else {
                    pool.return_commitment(slot.commitment, started_at);
                }
            }
        }
        for member in iter_members(invalid_mask) {
            self.metrics.malformed_messages.inc();
            self.record_failure(now, started_at, request_serial, group_index, member);
        }
        self.remove_attempt(round_counter);
    }

    /// Counts a failure of `member` for the request, and demotes its signer.
    pub(super) fn record_failure(
        &mut self,
        now: Duration,
        sent_at: Duration,
        request_serial: u64,
        group_index: usize,
        member: MemberIndex,
    ) {
        if let Some(request) = self.requests.get_mut(&request_serial) {
            request.record_failure(member);
        }
        let signer_index = self.groups[group_index].get_signer_index(member);
        self.demote_signer(now, sent_at, signer_index);
    }

    /// Records that `member` has failed the attempt, which is then no longer live.
    pub(super) fn fail_member(&mut self, now: Duration, round_counter: u64, member: MemberIndex) {
        if let Some(attempt) = self.attempts.get(&round_counter) {
            let (request_serial, group_index) = (attempt.request_serial, attempt.group_index);
            self.record_failure(now, attempt.sent_at, request_serial, group_index, member);
            self.end_live_state(round_counter);
        }
    }

    /// Frees the window slot of a member that has replied or disconnected, or never will.
    pub(super) fn settle_slot(&mut self, round_counter: u64, slot_index: usize) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        let slot = &attempt.slots[slot_index];
        let (member, signer_index) = (slot.member, slot.signer_index);
        if !has_member(attempt.owing_mask, member) {
            return;
        }
        attempt.owing_mask &= !(1 << member);
        let link = &mut self.signers[signer_index].link;
        link.outstanding_rounds.remove(&round_counter);
        link.outstanding_bytes -= attempt.size_bytes;
        if has_member(attempt.late_mask, member)
            && let Some(request) = self.requests.get_mut(&attempt.request_serial)
        {
            request.overdue_mask &= !(1 << member);
        }
        self.wake_waiting_groups(signer_index);
    }

    pub(super) fn get_summary(&mut self, round_counter: u64) -> Option<&mut AttemptSummary> {
        let attempt = self.attempts.get(&round_counter)?;
        let request = self.requests.get_mut(&attempt.request_serial)?;
        request.summaries.get_mut(attempt.summary_index)
    }

    /// Queues the request for a retry if this was its last live attempt.
    pub(super) fn end_live_state(&mut self, round_counter: u64) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        if !std::mem::take(&mut attempt.is_live) {
            return;
        }
        self.live_attempt_count -= 1;
        self.groups[attempt.group_index].live_attempt_count -= 1;
        self.queues.wake_group(attempt.group_index);
        let request_serial = attempt.request_serial;
        if let Some(request) = self.requests.get_mut(&request_serial) {
            request.live_attempt_count -= 1;
            if request.live_attempt_count == 0 && request.state == RequestState::Running {
                self.enqueue_request(request_serial, Class::Retry);
            }
        }
    }

    /// Takes the next step after a member's reply, disconnect or timeout.
    pub(super) fn advance_attempt(&mut self, now: Duration, round_counter: u64) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        let Some(prepared) = &attempt.prepared else {
            return;
        };
        if attempt.owing_mask & !attempt.late_mask != 0 {
            return;
        }
        if attempt.owing_mask != 0 {
            return self.retain_stalled_attempt(now, round_counter);
        }
        let shares = (attempt.slots.iter()).map(|slot| Some(slot.envelope?.body.share.0));
        match shares.collect() {
            Some(shares) => {
                attempt.is_aggregating = true;
                self.jobs.push_back(Job {
                    round_counter,
                    work: Work::Aggregate(prepared.clone(), shares),
                });
            }
            None => self.expire_attempt(now, round_counter),
        }
    }

    pub(super) fn handle_aggregate(
        &mut self,
        now: Duration,
        round_counter: u64,
        signature: Option<Signature>,
    ) {
        self.cancel_background_checks(round_counter);
        let Some(signature) = signature else {
            return self.queue_urgent_check(now, round_counter);
        };
        let Some(attempt) = self.attempts.get(&round_counter) else {
            return;
        };
        for slot in &attempt.slots {
            let was_late = has_member(attempt.late_mask, slot.member);
            (self.signers[slot.signer_index].demotion).record_valid_share(
                now,
                attempt.sent_at,
                was_late,
            );
        }
        let request = self.requests.get(&attempt.request_serial);
        if let Some(request_id) = request.map(|request| request.dispatch.request_id)
            && let Some(request) = self.remove_request(request_id)
        {
            self.metrics.signatures.inc();
            self.gateways.send_result(
                now,
                &request.dispatch,
                CoordinatorToGateway::Signed {
                    request_id,
                    signature,
                    attempt_count: request.attempt_count,
                    attempts: request.summaries,
                },
            );
        }
        self.remove_attempt(round_counter);
    }

    pub(super) fn remove_attempt(&mut self, round_counter: u64) {
        let Some(attempt) = self.attempts.get(&round_counter) else {
            return;
        };
        if attempt.owing_mask != 0 {
            for slot_index in 0..attempt.slots.len() {
                self.settle_slot(round_counter, slot_index);
            }
        }
        self.end_live_state(round_counter);
        if let Some(attempt) = self.attempts.remove(&round_counter) {
            self.retained_bytes -= attempt.get_retained_bytes();
        }
    }
}
