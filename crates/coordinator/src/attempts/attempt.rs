//! One attempt: prepared, sent, answered, and then aggregated or checked.
//!
//! As in ROAST, a timeout cancels nothing. It only ends the attempt's *live* state, in which its
//! request starts no other attempt.

use std::{sync::Arc, time::Duration};

use frostproof_flow::Cost;
use frostproof_protocol::{
    MemberIndex, MemberMask, RequestId, ShareEnvelope, Signed, wire::TrafficClass,
};

use crate::{
    PreparedRound,
    attempts::LARGE_PACKAGE_COST,
    covering::MAX_SET_COUNT,
    job::MemberEnvelope,
    signers::{SILENCE_TIMEOUT, Signers, SilenceClass},
};

/// How long after the last timeout an unanswered package counts against its signer's capacity. Nonces
/// that a signer has replaced stay valid for as long.
const EXPIRY_TIME: Duration = Duration::from_secs(10);

/// Backfill's threads wait for all others, so its delays vary more, and a needless retry costs its throughput.
const BACKFILL_ALLOWANCE_FACTOR: u32 = 3;

pub struct Slot {
    pub member: MemberIndex,
    pub signer_index: usize,
    pub timeout: Duration,
    /// The first `timeout` without the margin that all signers share.
    pub base_timeout: Duration,
    /// The cost of the member's unanswered packages at its selection, in rounds.
    pub preceding_round_count: u32,
    /// The expected time for the payload, and for the packages before this one.
    pub queue_time: Duration,
    /// The member was healthy, so its reply says something about all signers.
    pub is_sample: bool,
    /// Set if the package is a sample of the stall risk.
    pub silence_class: Option<SilenceClass>,
    /// The member's latency and timeout for a single request that finds no queue.
    pub latency: Duration,
    pub idle_timeout: Duration,
    /// Set once `timeout` is shortened: the queueing that the other members' shares have shown.
    pub straggler_allowance: Option<Duration>,
}

impl Slot {
    /// Returns `timeout` with the current margin, since a burst causes its queueing only after its
    /// packages are sent. A member that keeps answering gets a further margin for each preceding
    /// round: it may share its CPU with other processes, and serve many coordinators.
    pub fn compute_extended_timeout(&self, attempt: &Attempt, signers: &Signers) -> Duration {
        if attempt.class == TrafficClass::Release && signers.is_unresponsive(self.signer_index) {
            return self.timeout;
        }
        let link = signers[self.signer_index].get_ready_link();
        let share_offset = link.and_then(|link| link.last_share_at.checked_sub(attempt.sent_at));
        let margin = signers.get_extended_margin(attempt.class);
        let min_timeout = self.base_timeout + margin;
        let max_timeout = min_timeout + margin * self.preceding_round_count;
        let turn_timeout = (link.filter(|_| self.is_sample && attempt.uses_liveness_checks()))
            .and_then(|link| link.get_turn_allowance(signers.coordinator_count))
            .map(|allowance| {
                (share_offset.unwrap_or_default().min(max_timeout)).max(self.latency) + allowance
            });
        let (min_timeout, margin) = (self.straggler_allowance)
            .map_or((min_timeout, margin), |allowance| {
                (Duration::ZERO, allowance)
            });
        share_offset
            .map_or(min_timeout, |offset| {
                (offset + SILENCE_TIMEOUT + margin).clamp(min_timeout, max_timeout)
            })
            .max(turn_timeout.unwrap_or_default())
            .max(self.timeout)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregation {
    NotStarted,
    Running,
    Failed,
}

pub struct Attempt {
    pub request_serial: u64,
    pub request_id: RequestId,
    pub summary_index: usize,
    pub group_index: usize,
    pub class: TrafficClass,
    pub cost: Cost,
    /// In ascending member index.
    pub slots: Vec<Slot>,
    /// `None` until the package is sent.
    pub prepared: Option<Arc<PreparedRound>>,
    pub sent_at: Duration,
    pub is_live: bool,
    pub aggregation: Aggregation,
    /// The members that have not replied, disconnected or expired.
    pub pending_mask: MemberMask,
    /// The members that were pending for `EXPIRY_TIME`. Nothing waits for them, but their shares count.
    pub expired_mask: MemberMask,
    /// The members that missed their timeout.
    pub late_mask: MemberMask,
    /// The members whose shares have arrived and have no verdict.
    pub unchecked_mask: MemberMask,
    /// A share has been found invalid, or was skipped as a known cheater's.
    pub has_culprit: bool,
    pub has_recorded_stalls: bool,
    /// The deadline of its timer, which may be earlier than [`Self::get_deadline`].
    pub timer_deadline: Option<Duration>,
    pub envelopes: Vec<MemberEnvelope>,
}

impl Attempt {
    pub fn get_slot(&self, member: MemberIndex) -> &Slot {
        (self.slots.iter().find(|slot| slot.member == member)).expect("the member was selected")
    }

    pub fn get_slot_mut(&mut self, member: MemberIndex) -> &mut Slot {
        (self.slots.iter_mut().find(|slot| slot.member == member)).expect("the member was selected")
    }

    pub fn find_pending_member(&self, signer_index: usize) -> Option<MemberIndex> {
        (self
            .iter_slots(self.pending_mask)
            .find(|slot| slot.signer_index == signer_index))
        .map(|slot| slot.member)
    }

    pub fn iter_slots(&self, mask: MemberMask) -> impl Iterator<Item = &Slot> {
        self.slots
            .iter()
            .filter(move |slot| mask.contains(slot.member))
    }

    /// Returns whether pings tell a paused member from a busy one. They would wait behind a large package.
    pub fn uses_liveness_checks(&self) -> bool {
        self.class == TrafficClass::Release && self.cost <= LARGE_PACKAGE_COST
    }

    /// Returns the pending members whose timeout has not been handled.
    pub fn get_awaited_mask(&self) -> MemberMask {
        self.pending_mask & !self.late_mask
    }

    /// Returns whether the attempt lacks only shares that may still arrive.
    pub fn can_complete(&self) -> bool {
        !self.pending_mask.is_empty()
            && !self.has_culprit
            && self.pending_mask.len() + self.envelopes.len() == self.slots.len()
    }

    pub fn compute_timed_out_mask(&self, now: Duration) -> MemberMask {
        let slots = self.iter_slots(self.get_awaited_mask());
        MemberMask::from_iter(
            slots
                .filter(|slot| self.sent_at + slot.timeout <= now)
                .map(|slot| slot.member),
        )
    }

    /// A package of a release, of backfill or of a new leader's backlog is allowed the time for a long queue, so a paused
    /// member would delay it by as much. Once `member` leaves only a few others pending, these get about as much time beyond
    /// their latencies as it has needed.
    pub fn shorten_timeouts(&mut self, now: Duration, member: MemberIndex) {
        let other_mask = self.pending_mask & !MemberMask::from_member(member);
        if self.cost > LARGE_PACKAGE_COST || other_mask.len() >= MAX_SET_COUNT {
            return;
        }
        let queueing_delay = (now - self.sent_at).saturating_sub(self.get_slot(member).latency);
        let allowance = match self.class {
            TrafficClass::Backfill => BACKFILL_ALLOWANCE_FACTOR * queueing_delay + SILENCE_TIMEOUT,
            // A signer serves the coordinators in turn, so equal members differ by a part of their queue.
            TrafficClass::Release => queueing_delay * 3 / 2,
            TrafficClass::Single => queueing_delay,
        };
        for slot in &mut self.slots {
            let timeout = slot.idle_timeout + allowance;
            if (other_mask & !self.late_mask).contains(slot.member)
                && (slot.straggler_allowance.is_some() || timeout < slot.timeout)
            {
                (slot.timeout, slot.straggler_allowance) = (timeout, Some(allowance));
            }
        }
    }

    /// Returns false for an envelope of another package or member, which counts as silence (B4).
    pub fn try_add_envelope(
        &mut self,
        member: MemberIndex,
        envelope: Signed<ShareEnvelope>,
    ) -> bool {
        assert!((self.pending_mask | self.expired_mask).contains(member));
        let is_matching = self.prepared.as_ref().is_some_and(|prepared| {
            envelope.body.package_hash == prepared.header.body.package_hash
                && envelope.body.identifier == prepared.input.get_member(member).identifier
        });
        if is_matching {
            self.envelopes.push((member, envelope));
            self.unchecked_mask.insert(member);
        }
        is_matching
    }

    /// Returns the next member's timeout, then the time at which the pending members count as
    /// stalled, and then their expiry.
    pub(super) fn get_deadline(&self) -> Option<Duration> {
        self.prepared.as_ref()?;
        let iter_timeouts = |mask| self.iter_slots(mask).map(|slot| slot.timeout);
        if let Some(timeout) = iter_timeouts(self.get_awaited_mask()).min() {
            return Some(self.sent_at + timeout);
        }
        let max_timeout = iter_timeouts(!MemberMask::EMPTY).max()?;
        let extension = match self.has_recorded_stalls {
            false => SILENCE_TIMEOUT,
            true if self.pending_mask.is_empty() => return None,
            true => EXPIRY_TIME,
        };
        Some(self.sent_at + max_timeout + extension)
    }
}
