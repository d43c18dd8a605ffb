//! Member timeouts, and the retention of attempts that wait for overdue members.

use std::time::Duration;

use frostproof_protocol::MemberIndex;

use super::{
    Coordinator, Timer,
    attempt::{Attempt, Slot},
};
use crate::selection::has_member;

/// An attempt is forgotten when its last member has been overdue for this long.
const RETENTION_TIME: Duration = Duration::from_secs(10);
/// Above this, the oldest attempts that are not live are forgotten early.
const MAX_RETAINED_BYTES: usize = 256 << 20;
/// A stalled attempt gets this long to complete before its shares are checked one by one.
const MIN_BACKGROUND_CHECK_DELAY: Duration = Duration::from_millis(50);
/// A timer that fires later than this shows that the coordinator itself was not running.
const MAX_TIMER_LAG: Duration = Duration::from_millis(5);
const MAX_LAG_ALLOWANCE: Duration = Duration::from_millis(100);

impl Coordinator {
    /// Handles an attempt in which every member that still owes a share is overdue.
    pub(super) fn retain_stalled_attempt(&mut self, now: Duration, round_counter: u64) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        let check_delay = MIN_BACKGROUND_CHECK_DELAY.max(self.margin.get_margin(now));
        attempt.check_at.get_or_insert(now + check_delay);
        attempt.expires_at.get_or_insert(now + RETENTION_TIME);
        self.set_attempt_timer(now, round_counter);
        self.limit_retained_bytes(now);
    }

    fn get_slot_deadline(&self, now: Duration, attempt: &Attempt, slot: &Slot) -> Option<Duration> {
        let link = &self.signers[slot.signer_index].link;
        let margin = self.margin.get_margin(now);
        has_member(attempt.owing_mask & !attempt.late_mask, slot.member)
            .then(|| link.get_deadline(now, margin, attempt.sent_at, slot.position))
    }

    pub(super) fn set_attempt_timer(&mut self, now: Duration, round_counter: u64) {
        let Some(attempt) = self.attempts.get(&round_counter) else {
            return;
        };
        let deadline = (attempt.slots.iter())
            .filter_map(|slot| self.get_slot_deadline(now, attempt, slot))
            .chain(attempt.check_at)
            .chain(attempt.expires_at)
            .min();
        if let Some(deadline) = deadline {
            self.set_attempt_timer_at(deadline.max(now), round_counter);
        }
    }

    fn set_attempt_timer_at(&mut self, deadline: Duration, round_counter: u64) {
        if let Some(attempt) = self.attempts.get_mut(&round_counter)
            && attempt.timer_at.is_none_or(|timer_at| deadline < timer_at)
        {
            attempt.timer_at = Some(deadline);
            self.set_timer(deadline, Timer::Attempt { round_counter });
        }
    }

    pub(super) fn handle_attempt_timer(
        &mut self,
        now: Duration,
        deadline: Duration,
        round_counter: u64,
    ) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        if attempt.timer_at != Some(deadline) || attempt.is_aggregating {
            return;
        }
        attempt.timer_at = None;
        let lag = now - deadline;
        if lag > MAX_TIMER_LAG && std::mem::take(&mut attempt.has_lag_allowance) {
            // The replies may be waiting in the sockets, so no member is charged for this lag.
            return self.set_attempt_timer_at(now + lag.min(MAX_LAG_ALLOWANCE), round_counter);
        }
        if attempt.expires_at.is_some_and(|time| time <= now) {
            return self.expire_attempt(now, round_counter);
        }
        if attempt.check_at.take_if(|time| *time <= now).is_some() {
            let kind = attempt.kind;
            self.record_stall(kind);
            self.queue_background_check(now, round_counter);
        }

        let attempt = &self.attempts[&round_counter];
        let late_slots: Vec<_> = (attempt.slots.iter())
            .filter(|slot| {
                (self.get_slot_deadline(now, attempt, slot)).is_some_and(|time| time <= now)
            })
            .map(|slot| (slot.member, slot.signer_index))
            .collect();
        for &(member, signer_index) in &late_slots {
            self.mark_late(now, round_counter, member, signer_index);
        }
        if !late_slots.is_empty() {
            self.advance_attempt(now, round_counter);
        }
        self.set_attempt_timer(now, round_counter);
    }

    fn mark_late(
        &mut self,
        now: Duration,
        round_counter: u64,
        member: MemberIndex,
        signer_index: usize,
    ) {
        let Some(attempt) = self.attempts.get_mut(&round_counter) else {
            return;
        };
        attempt.late_mask |= 1 << member;
        if let Some(request) = self.requests.get_mut(&attempt.request_serial) {
            request.overdue_mask |= 1 << member;
        }
        self.signers[signer_index].link.has_timed_out = true;
        self.metrics.member_timeouts.inc();
        self.fail_member(now, round_counter, member);
    }

    fn limit_retained_bytes(&mut self, now: Duration) {
        while self.retained_bytes > MAX_RETAINED_BYTES
            && let Some((&round_counter, _)) = (self.attempts.iter())
                .find(|(_, attempt)| attempt.expires_at.is_some() && !attempt.is_aggregating)
        {
            self.expire_attempt(now, round_counter);
        }
    }

    /// Forgets an attempt that cannot complete. A cheater could hide in it behind a silent or
    /// declining accomplice, so its shares are checked.
    pub(super) fn expire_attempt(&mut self, now: Duration, round_counter: u64) {
        self.queue_background_check(now, round_counter);
        self.remove_attempt(round_counter);
    }
}
