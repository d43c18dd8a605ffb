//! Refuses the requests whose deadline has passed in running time (S3).

use std::collections::{BTreeMap, BTreeSet};

use frostproof_protocol::RequestId;
use frostproof_store::{RefusalCode, RequestHeader, RequestResult, StoreReader};
use smallvec::SmallVec;

use super::{Dispatcher, FULL_TIMEOUT, GroupIndex, Timer, terms::get_terms};
use crate::context::Context;

/// Holds the requests that have not expired. The consecutive requests of one call share an entry.
#[derive(Default)]
pub(super) struct Deadlines {
    /// By the sequence of their first request. They do not overlap.
    ranges: BTreeMap<u64, RequestRange>,
    /// The ranges that no tick has followed.
    unstarted: BTreeSet<u64>,
    /// The other ranges, by the running time at which they expire.
    by_expiry: BTreeSet<(u64, u64)>,
}

struct RequestRange {
    /// The times of acceptance and of the deadline. Both are from one reading of one clock, so its error cancels.
    unix_ms: (u64, u64),
    expiry_ms: Option<u64>,
    /// By sequence. `None` for a removed request.
    ids: SmallVec<[Option<RequestId>; 1]>,
    request_count: usize,
}

impl Deadlines {
    pub(super) fn add_request(&mut self, sequence: u64, header: &RequestHeader) {
        let unix_ms = (header.accepted_at_unix_ms, header.deadline_unix_ms);
        if let Some((first_sequence, range)) = self.ranges.range_mut(..=sequence).next_back() {
            let index = (sequence - first_sequence) as usize;
            if index == range.ids.len() && range.unix_ms == unix_ms && range.expiry_ms.is_none() {
                range.ids.push(None);
            }
            if let Some(id) = range.ids.get_mut(index) {
                assert!(
                    id.replace(header.id).is_none(),
                    "sequence {sequence} is added twice"
                );
                return range.request_count += 1;
            }
        }
        let range = RequestRange {
            unix_ms,
            expiry_ms: None,
            ids: [Some(header.id)].into(),
            request_count: 1,
        };
        self.ranges.insert(sequence, range);
        self.unstarted.insert(sequence);
    }

    pub(super) fn remove_request(&mut self, sequence: u64) {
        if let Some((&first_sequence, range)) = self.ranges.range_mut(..=sequence).next_back()
            && let Some(id) = range.ids.get_mut((sequence - first_sequence) as usize)
            && id.take().is_some()
        {
            range.request_count -= 1;
            if range.request_count == 0 {
                match range.expiry_ms {
                    Some(expiry_ms) => self.by_expiry.remove(&(expiry_ms, first_sequence)),
                    None => self.unstarted.remove(&first_sequence),
                };
                self.ranges.remove(&first_sequence);
            }
        }
    }

    fn contains(&self, sequence: u64) -> bool {
        (self.ranges.range(..=sequence).next_back()).is_some_and(|(first_sequence, range)| {
            matches!(
                range.ids.get((sequence - first_sequence) as usize),
                Some(Some(_))
            )
        })
    }

    /// A range starts with its last request, so none of its requests expires early.
    fn start_timeouts(&mut self, reader: &StoreReader) {
        while let Some(&first_sequence) = self.unstarted.first()
            && let Some(range) = self.ranges.get_mut(&first_sequence)
            && let last_sequence = first_sequence + range.ids.len() as u64 - 1
            && let Some(accepted_ms) = reader.get_acceptance_running_ms(last_sequence)
        {
            let timeout_ms = range.unix_ms.1.saturating_sub(range.unix_ms.0);
            let expiry_ms = accepted_ms.saturating_add(timeout_ms);
            range.expiry_ms = Some(expiry_ms);
            self.unstarted.pop_first();
            self.by_expiry.insert((expiry_ms, first_sequence));
        }
    }

    fn take_expired(&mut self, running_ms: u64) -> Vec<RequestId> {
        (self
            .by_expiry
            .extract_if(..=(running_ms, u64::MAX), |_| true))
        .filter_map(|(_, first_sequence)| self.ranges.remove(&first_sequence))
        .flat_map(|range| range.ids.into_iter().flatten())
        .collect()
    }
}

impl Dispatcher {
    pub(crate) fn handle_tick(&mut self, context: &Context, running_ms: u64) {
        self.deadlines.start_timeouts(&context.reader);
        let now = context.now.monotonic;
        if !self.is_leading {
            return;
        }
        for id in self.deadlines.take_expired(running_ms) {
            let group_index = self.requests[&id].group_index;
            (self.groups[group_index].expired_requests).push_back((now, id));
            if !self.timers.contains(&Timer::Expiry(group_index)) {
                (self.timers).set(Timer::Expiry(group_index), now + FULL_TIMEOUT);
            }
        }
    }

    /// Refuses the requests that expired a full timeout ago, if every responsive coordinator has
    /// since tried and failed a request of their group, and some coordinator one of their requester and format.
    pub(super) fn refuse_expired_requests(
        &mut self,
        context: &mut Context,
        group_index: GroupIndex,
    ) {
        let (now, timer) = (context.now.monotonic, Timer::Expiry(group_index));
        while let Some(&(expired_at, id)) = self.groups[group_index].expired_requests.front() {
            // After retention, a new request may have the id.
            if let Some(pending) = self.requests.get(&id)
                && !self.deadlines.contains(pending.key.sequence)
            {
                let group = &self.groups[group_index];
                let terms_tried_at = group.terms_tried_at.get(&get_terms(pending)).copied();
                let has_untried = (self.coordinators.iter_responsive()).any(|(index, _)| {
                    group.get_share(index).last_tried_at.min(terms_tried_at) < Some(expired_at)
                });
                // Coordinators get their permits beyond the count one timeout apart.
                let permit_timeout =
                    FULL_TIMEOUT * (self.coordinators.iter_responsive().count() as u32 + 1);
                let awaits_permit =
                    now < expired_at + permit_timeout && self.has_withheld_attempt(now, id);
                if now < expired_at + FULL_TIMEOUT {
                    return self.timers.set(timer, expired_at + FULL_TIMEOUT);
                } else if has_untried || awaits_permit {
                    // Each failure leads here too. The timer covers the loss of that coordinator.
                    return self.timers.set(timer, now + group.breaker.get_backoff());
                }
                let result = RequestResult::Refused {
                    code: RefusalCode::DeadlineExceeded,
                    detail: "the deadline passed, and every reachable coordinator has failed for this group since".to_owned(),
                };
                self.refuse_request(context, id, result);
            }
            self.groups[group_index].expired_requests.pop_front();
        }
    }
}
