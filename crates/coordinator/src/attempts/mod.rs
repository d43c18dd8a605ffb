//! The attempts in memory, by round counter, with their timers.

mod attempt;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Index, IndexMut},
    time::Duration,
};

use frostproof_flow::{Cost, Timers, compute_cost};
use frostproof_protocol::{MemberIndex, MemberMask, RequestId, RoundId};

pub use self::attempt::{Aggregation, Attempt, Slot};

/// A package's cost is about its size in memory. This bounds three sums separately: the attempts that
/// await overdue replies, the inactive attempts, and the queued checks and transcripts.
pub const MAX_RETAINED_COST: Cost = 256 << 20;

/// Above this, sending and hashing the statement costs more than all the rest of a round.
pub const LARGE_PACKAGE_COST: Cost = compute_cost(64 << 10);

/// The largest statement needs this long at about 0.5 Mbit/s. A full send queue drops a large package,
/// so one that is unanswered for longer is sent again.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(120);

/// The state of all attempts of one request.
#[derive(Default)]
pub struct Progress {
    pub is_live: bool,
    /// Some member's timeout is still running.
    pub is_awaiting_reply: bool,
    /// Some attempt lacks only shares that may still arrive.
    pub can_complete: bool,
    pub overdue_mask: MemberMask,
    /// The members with an unchecked share in an attempt whose signature was invalid, and those of a
    /// cancelled dispatch's attempt that is still running.
    pub suspected_mask: MemberMask,
}

#[derive(Default)]
pub struct Attempts {
    attempts: BTreeMap<u64, Box<Attempt>>,
    /// The request serial number and the round counter of each attempt.
    by_request: BTreeSet<(u64, u64)>,
    /// The same by request id, which unlike a serial number outlasts a cancellation.
    by_request_id: BTreeSet<(RequestId, u64)>,
    inserted_count: u64,
    total_cost: Cost,
    /// Attempts that are kept only for the shares of their expired members. No other field covers them.
    inactive_attempts: BTreeMap<u64, Box<Attempt>>,
    inactive_by_request_id: BTreeSet<(RequestId, u64)>,
    inactive_cost: Cost,
    timers: Timers<u64>,
    /// No timer fires before this.
    resume_at: Duration,
}

impl Index<u64> for Attempts {
    type Output = Attempt;

    fn index(&self, round_counter: u64) -> &Attempt {
        &self.attempts[&round_counter]
    }
}

impl IndexMut<u64> for Attempts {
    fn index_mut(&mut self, round_counter: u64) -> &mut Attempt {
        self.get_mut(round_counter)
            .expect("the attempt is retained")
    }
}

impl Attempts {
    pub fn len(&self) -> usize {
        self.attempts.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Attempt)> {
        self.attempts
            .iter()
            .map(|(counter, attempt)| (*counter, &**attempt))
    }

    pub fn get_mut(&mut self, round_counter: u64) -> Option<&mut Attempt> {
        Some(self.attempts.get_mut(&round_counter)?)
    }

    /// Returns the attempt's round counter, which no other attempt of this process has.
    pub fn insert(&mut self, attempt: Attempt) -> u64 {
        let round_counter = RoundId::MIN_BOUND_COUNTER + self.inserted_count;
        self.inserted_count += 1;
        self.insert_at(round_counter, Box::new(attempt));
        round_counter
    }

    /// Does nothing unless the attempt is inactive.
    pub fn reactivate(&mut self, round_counter: u64) {
        if let Some(attempt) = self.inactive_attempts.remove(&round_counter) {
            self.inactive_cost -= attempt.cost;
            (self.inactive_by_request_id).remove(&(attempt.request_id, round_counter));
            self.insert_at(round_counter, attempt);
        }
    }

    fn insert_at(&mut self, round_counter: u64, attempt: Box<Attempt>) {
        self.total_cost += attempt.cost;
        self.by_request
            .insert((attempt.request_serial, round_counter));
        (self.by_request_id).insert((attempt.request_id, round_counter));
        self.attempts.insert(round_counter, attempt);
    }

    /// An attempt that has expired members becomes inactive.
    pub fn remove(&mut self, round_counter: u64) {
        let mut attempt = self
            .attempts
            .remove(&round_counter)
            .expect("the attempt is retained");
        assert!(
            self.by_request
                .remove(&(attempt.request_serial, round_counter))
        );
        assert!((self.by_request_id).remove(&(attempt.request_id, round_counter)));
        self.total_cost -= attempt.cost;
        assert_eq!(self.attempts.is_empty(), self.total_cost == 0);
        if attempt.timer_deadline.take().is_some() {
            self.timers.cancel(round_counter);
        }
        if !attempt.expired_mask.is_empty() {
            self.inactive_cost += attempt.cost;
            (self.inactive_by_request_id).insert((attempt.request_id, round_counter));
            self.inactive_attempts.insert(round_counter, attempt);
        }
    }

    pub fn get_inactive_cost(&self) -> Cost {
        self.inactive_cost
    }

    pub fn iter_round_counters(&self, request_serial: u64) -> impl Iterator<Item = u64> {
        (self
            .by_request
            .range((request_serial, 0)..=(request_serial, u64::MAX)))
        .map(|entry| entry.1)
    }

    /// Like [`Self::iter_round_counters`], with the attempts of the request's cancelled dispatches.
    pub fn iter_rounds_of_all_dispatches(
        &self,
        request_id: RequestId,
    ) -> impl Iterator<Item = u64> {
        ((self.by_request_id).range((request_id, 0)..=(request_id, u64::MAX))).map(|entry| entry.1)
    }

    pub fn iter_active_and_inactive(&self) -> impl Iterator<Item = &Attempt> {
        (self
            .attempts
            .values()
            .chain(self.inactive_attempts.values()))
        .map(Box::as_ref)
    }

    /// P4: returns, for each attempt of any dispatch of the request, the members whose shares may
    /// still prove invalid. A package that is unanswered for `MAX_TRANSFER_TIME` counts as lost.
    pub fn iter_unverified_masks(
        &self,
        now: Duration,
        request_id: RequestId,
    ) -> impl Iterator<Item = MemberMask> {
        self.iter_by_request_id(request_id).map(move |attempt| {
            match now < attempt.sent_at + MAX_TRANSFER_TIME {
                true => attempt.unchecked_mask | attempt.pending_mask | attempt.expired_mask,
                false => attempt.unchecked_mask,
            }
        })
    }

    /// Returns the active and the inactive attempts of all dispatches.
    pub fn iter_by_request_id(&self, request_id: RequestId) -> impl Iterator<Item = &Attempt> {
        let inactive = (self.inactive_by_request_id)
            .range((request_id, 0)..=(request_id, u64::MAX))
            .map(|(_, counter)| &*self.inactive_attempts[counter]);
        (self.iter_rounds_of_all_dispatches(request_id))
            .map(|counter| &self[counter])
            .chain(inactive)
    }

    /// Returns the members that each live attempt of the request awaits.
    pub fn iter_live_pending_masks(&self, request_serial: u64) -> impl Iterator<Item = MemberMask> {
        self.iter_round_counters(request_serial)
            .map(|counter| &self[counter])
            .filter(|attempt| attempt.is_live)
            .map(|attempt| attempt.pending_mask)
    }

    fn iter_all_attempts(&self, request_serial: u64) -> impl Iterator<Item = &Attempt> {
        let inactive = (self.inactive_attempts.values().map(Box::as_ref))
            .filter(move |attempt| attempt.request_serial == request_serial);
        (self
            .iter_round_counters(request_serial)
            .map(|counter| &self[counter]))
        .chain(inactive)
    }

    pub fn has_attempt(&self, request_serial: u64) -> bool {
        self.iter_all_attempts(request_serial).next().is_some()
    }

    /// Returns the members that may still be receiving a package of the request.
    pub fn compute_receiving_mask(&self, now: Duration, request_serial: u64) -> MemberMask {
        self.iter_all_attempts(request_serial)
            .filter(|attempt| now < attempt.sent_at + MAX_TRANSFER_TIME)
            .fold(MemberMask::EMPTY, |mask, attempt| {
                mask | attempt.pending_mask | attempt.expired_mask
            })
    }

    /// An exclusion waits for each member of its proof's round, for seconds if one is silent (P6). So if
    /// that round has such a member, returns the timeout of another attempt of its request that has
    /// `culprit` and no late member. A cheater that persists spoils that attempt too.
    pub fn find_better_proof_deadline(
        &self,
        round_counter: u64,
        culprit: MemberIndex,
    ) -> Option<Duration> {
        let attempt =
            (self.attempts.get(&round_counter)).filter(|item| !item.pending_mask.is_empty())?;
        self.iter_round_counters(attempt.request_serial)
            .map(|counter| &self[counter])
            .filter(|other| {
                (other.pending_mask & other.late_mask).is_empty()
                    && (other.pending_mask | other.unchecked_mask).contains(culprit)
            })
            .flat_map(|other| other.slots.iter().map(|slot| other.sent_at + slot.timeout))
            .max()
    }

    pub fn compute_progress(&self, request_serial: u64, request_id: RequestId) -> Progress {
        let mut progress = Progress::default();
        for attempt in self
            .iter_rounds_of_all_dispatches(request_id)
            .map(|counter| &self[counter])
        {
            // P4: a cancellation resets no limit on a cheater. Only a failed attempt of an earlier
            // dispatch can delay other members.
            if attempt.request_serial != request_serial
                && attempt.aggregation != Aggregation::Failed
            {
                if attempt.is_live || attempt.aggregation == Aggregation::Running {
                    progress.suspected_mask |= attempt.pending_mask | attempt.unchecked_mask;
                }
                continue;
            }
            // An attempt that a late share has completed will most likely finish the request.
            progress.is_live |= attempt.is_live || attempt.aggregation == Aggregation::Running;
            progress.is_awaiting_reply |= !attempt.get_awaited_mask().is_empty();
            progress.can_complete |= attempt.can_complete();
            progress.overdue_mask |= attempt.pending_mask & attempt.late_mask;
            if attempt.aggregation == Aggregation::Failed {
                progress.suspected_mask |= attempt.unchecked_mask;
            }
        }
        progress
    }

    /// Returns the cost of all copies of large packages that may still be in transfer. A timeout
    /// takes no copy out of its send queue, so each counts while `is_transferring` holds for its signer
    /// index and round counter.
    /// Withheld shares look the same, so the overdue copies of the groups other than `group_index`
    /// count only up to `max_overdue_cost`.
    pub fn compute_transfer_cost(
        &self,
        group_index: usize,
        max_overdue_cost: Cost,
        is_transferring: impl Fn(usize, u64) -> bool,
    ) -> Cost {
        let (mut cost, mut overdue_cost) = (0, 0);
        for (round_counter, attempt) in self
            .iter()
            .filter(|(_, attempt)| attempt.cost > LARGE_PACKAGE_COST)
        {
            let slots = attempt.iter_slots(attempt.pending_mask);
            for slot in slots.filter(|slot| is_transferring(slot.signer_index, round_counter)) {
                if attempt.group_index != group_index && attempt.late_mask.contains(slot.member) {
                    overdue_cost += attempt.cost;
                } else {
                    cost += attempt.cost;
                }
            }
        }
        cost + max_overdue_cost.min(overdue_cost)
    }

    /// Returns the oldest attempt that awaits replies and is not live, if the attempts take too much
    /// memory. `queued_cost` is that of the attempts which wait for a check.
    pub fn find_evictable(&self, queued_cost: Cost) -> Option<u64> {
        (self
            .iter()
            .take_while(|_| self.total_cost > MAX_RETAINED_COST + queued_cost))
        .find(|(_, attempt)| {
            !attempt.is_live && attempt.prepared.is_some() && !attempt.pending_mask.is_empty()
        })
        .map(|(round_counter, _)| round_counter)
    }

    /// Call it after the attempt was sent, and after each reply or timeout. A reply usually postpones
    /// the deadline, which leaves the timer as it is.
    pub fn update_timer(&mut self, round_counter: u64) {
        let attempt = (self.attempts.get_mut(&round_counter)).expect("the attempt is retained");
        if let Some(deadline) = attempt.get_deadline()
            && attempt.timer_deadline.is_none_or(|time| deadline < time)
        {
            attempt.timer_deadline = Some(deadline);
            self.timers.set(round_counter, deadline);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        Some(self.timers.get_next_deadline()?.max(self.resume_at))
    }

    /// Returns an attempt whose deadline has passed. A timer that fires late shows that the
    /// coordinator itself was not running, so the replies in its sockets get `margin` to be read.
    pub fn pop_expired(&mut self, now: Duration, margin: Duration) -> Option<u64> {
        while now >= self.resume_at {
            let timer_deadline = self.timers.get_next_deadline()?;
            let round_counter = self.timers.pop_expired(now)?;
            self[round_counter].timer_deadline = None;
            let deadline = self[round_counter].get_deadline();
            if deadline.is_some_and(|time| time <= now) {
                if timer_deadline <= self.resume_at || now <= timer_deadline + margin / 2 {
                    return Some(round_counter);
                }
                self.resume_at = now + margin;
            }
            self.update_timer(round_counter);
        }
        None
    }
}
