//! P4: this coordinator's part of the count that the leader keeps for each request.
//!
//! A request that no other coordinator has had needs no message. Once the leader has sent a permit or
//! a recall for it, it is *shared*: each attempt uses up one permit, and each change of its counts is reported.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use frostproof_flow::Timers;
use frostproof_protocol::{
    MemberMask, RequestId,
    wire::{AttemptCounts, AttemptReport},
};

/// How often an entry is examined for removal. A large dispatch may arrive long after its permit.
const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// `CountsAttempts` follows a leader's announcement at once. This allows for one retransmission.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Entry {
    /// The group index, and the attempts whose shares were invalid.
    spoiled_attempts: Option<(usize, AttemptCounts)>,
    /// The members that the next attempt may select. `None` unless the request is shared.
    permit_mask: Option<MemberMask>,
    /// The members from which the request would select, while it waits for a permit.
    candidate_mask: MemberMask,
    /// `None` if the leader has sent a permit since the last report.
    reported_counts: Option<AttemptCounts>,
    /// When the last permit arrived, if it was empty.
    denied_at: Option<Duration>,
}

#[derive(Default)]
pub struct Permits {
    entries: BTreeMap<RequestId, Entry>,
    review_timers: Timers<RequestId>,
    /// The entries whose counts may have changed.
    changed_ids: BTreeSet<RequestId>,
    /// Of the last permit since the leader's announcement.
    serial: u64,
    /// Whether the current leader has sent `CountsAttempts`.
    is_leader_counting: bool,
    /// Set while that message may still arrive.
    announcement_deadline: Option<Duration>,
    /// Whether the leader is known to send no permits, as in release 0.4.0.
    is_disabled: bool,
}

impl Permits {
    /// Returns the requests that have an entry. The caller reports them, which voids their permits.
    pub fn handle_new_leader(&mut self, now: Duration) -> BTreeSet<RequestId> {
        self.announcement_deadline = Some(now + ANNOUNCEMENT_TIMEOUT);
        (self.serial, self.is_leader_counting) = (0, false);
        self.entries.keys().copied().collect()
    }

    pub fn record_counting_leader(&mut self) {
        (self.is_leader_counting, self.is_disabled) = (true, false);
        self.announcement_deadline = None;
    }

    /// A leader that sends no permits may adopt requests, and dispatch none.
    pub fn expire_announcement(&mut self, now: Duration) {
        if (self.announcement_deadline.take_if(|time| *time <= now)).is_some() {
            self.is_disabled = true;
            self.changed_ids.extend(self.entries.keys());
        }
    }

    pub fn record_dispatch(&mut self) {
        self.is_disabled = !self.is_leader_counting;
    }

    /// Returns the members that the request's next attempt may select, or `None` if it needs no permit.
    pub fn get_permit_mask(&self, request_id: &RequestId) -> Option<MemberMask> {
        (self.entries.get(request_id)?.permit_mask).filter(|_| !self.is_disabled)
    }

    pub fn add_permit(
        &mut self,
        now: Duration,
        request_id: RequestId,
        serial: u64,
        member_mask: MemberMask,
    ) {
        self.serial = serial;
        let entry = self.get_or_add_entry(now, request_id);
        *entry.permit_mask.get_or_insert_default() |= member_mask;
        entry.denied_at = member_mask.is_empty().then_some(now);
        if !member_mask.is_empty() {
            (entry.candidate_mask, entry.reported_counts) = (MemberMask::EMPTY, None);
        }
    }

    pub fn get_denial_time(&self, request_id: &RequestId) -> Option<Duration> {
        self.entries.get(request_id)?.denied_at
    }

    pub fn record_attempt(&mut self, request_id: &RequestId, selected_mask: MemberMask) {
        let permit_mask = self.get_permit_mask(request_id);
        assert!(
            permit_mask.is_none_or(|mask| (selected_mask & !mask).is_empty()),
            "an attempt of a shared request has a permit"
        );
        if let Some(entry) = self.entries.get_mut(request_id) {
            entry.permit_mask = entry.permit_mask.and(Some(MemberMask::EMPTY));
        }
    }

    pub fn record_spoiled_attempt(
        &mut self,
        now: Duration,
        request_id: RequestId,
        group_index: usize,
        member_mask: MemberMask,
    ) {
        if !member_mask.is_empty() {
            let attempts = &mut self.get_or_add_entry(now, request_id).spoiled_attempts;
            let (_, counts) = attempts.get_or_insert((group_index, AttemptCounts::default()));
            counts.add_attempt(member_mask);
        }
    }

    /// Returns the group index with the counts.
    pub fn get_spoiled_attempts(&self, request_id: &RequestId) -> Option<(usize, AttemptCounts)> {
        self.entries.get(request_id)?.spoiled_attempts
    }

    pub fn mark_changed(&mut self, request_id: RequestId) {
        if self.entries.contains_key(&request_id) {
            self.changed_ids.insert(request_id);
        }
    }

    pub fn pop_changed(&mut self) -> Option<RequestId> {
        self.changed_ids.pop_first()
    }

    /// A report would void an unused permit, so none is due while there is one.
    pub fn is_report_due(&self, request_id: &RequestId, counts: AttemptCounts) -> bool {
        self.entries.get(request_id).is_some_and(|entry| {
            entry.permit_mask == Some(MemberMask::EMPTY) && entry.reported_counts != Some(counts)
        })
    }

    /// Makes the request shared, and voids its permit. A `candidate_mask` of `None` keeps the last one.
    pub fn create_report(
        &mut self,
        now: Duration,
        request_id: RequestId,
        counts: AttemptCounts,
        candidate_mask: Option<MemberMask>,
        [silent_mask, responsive_mask]: [MemberMask; 2],
    ) -> AttemptReport {
        let serial = self.serial;
        let entry = self.get_or_add_entry(now, request_id);
        entry.permit_mask = Some(MemberMask::EMPTY);
        entry.reported_counts = Some(counts);
        entry.candidate_mask = candidate_mask.unwrap_or(entry.candidate_mask);
        AttemptReport {
            request_id,
            serial,
            counts,
            candidate_mask: entry.candidate_mask,
            silent_mask,
            responsive_mask,
        }
    }

    pub fn remove_request(&mut self, request_id: RequestId) {
        if self.entries.remove(&request_id).is_some() {
            self.review_timers.cancel(request_id);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.review_timers.get_next_deadline().into_iter())
            .chain(self.announcement_deadline)
            .min()
    }

    pub fn pop_review(&mut self, now: Duration) -> Option<RequestId> {
        let request_id = self.review_timers.pop_expired(now)?;
        self.review_timers.set(request_id, now + REVIEW_INTERVAL);
        Some(request_id)
    }

    fn get_or_add_entry(&mut self, now: Duration, request_id: RequestId) -> &mut Entry {
        self.entries.entry(request_id).or_insert_with(|| {
            self.review_timers.set(request_id, now + REVIEW_INTERVAL);
            Entry::default()
        })
    }
}
