//! Refuses the requests whose deadline has passed in running time (S3).

use std::collections::{BTreeMap, BTreeSet, HashMap};

use frostproof_protocol::RequestId;
use frostproof_store::{RefusalCode, RequestHeader, RequestResult, StoreReader};

use super::{Dispatcher, FULL_TIMEOUT, GroupIndex, Timer, terms::get_terms};
use crate::context::Context;

/// Holds the requests that have not expired.
#[derive(Default)]
pub(super) struct Deadlines {
    /// By sequence, the id and the timeout in milliseconds of each request that no tick has followed.
    unstarted: BTreeMap<u64, (RequestId, u64)>,
    /// The running time at which each other request expires.
    expiries: HashMap<RequestId, u64>,
    by_expiry: BTreeSet<(u64, RequestId)>,
}

impl Deadlines {
    pub(super) fn add_request(&mut self, sequence: u64, header: &RequestHeader) {
        // Both times are from one reading of one clock, so its error cancels.
        let timeout_ms = (header.deadline_unix_ms).saturating_sub(header.accepted_at_unix_ms);
        self.unstarted.insert(sequence, (header.id, timeout_ms));
    }

    pub(super) fn remove_request(&mut self, sequence: u64, id: RequestId) {
        if self.unstarted.remove(&sequence).is_none()
            && let Some(expiry_ms) = self.expiries.remove(&id)
        {
            self.by_expiry.remove(&(expiry_ms, id));
        }
    }

    fn contains(&self, sequence: u64, id: &RequestId) -> bool {
        self.unstarted.contains_key(&sequence) || self.expiries.contains_key(id)
    }

    fn start_timeouts(&mut self, reader: &StoreReader) {
        while let Some(entry) = self.unstarted.first_entry()
            && let Some(accepted_ms) = reader.get_acceptance_running_ms(*entry.key())
        {
            let (id, timeout_ms) = entry.remove();
            let expiry_ms = accepted_ms.saturating_add(timeout_ms);
            self.expiries.insert(id, expiry_ms);
            self.by_expiry.insert((expiry_ms, id));
        }
    }

    fn pop_expired(&mut self, running_ms: u64) -> Option<RequestId> {
        (self.by_expiry.first()).filter(|(expiry_ms, _)| *expiry_ms <= running_ms)?;
        let (_, id) = self.by_expiry.pop_first()?;
        self.expiries.remove(&id);
        Some(id)
    }
}

impl Dispatcher {
    pub(crate) fn handle_tick(&mut self, context: &Context, running_ms: u64) {
        self.deadlines.start_timeouts(&context.reader);
        let now = context.now.monotonic;
        while self.is_leading
            && let Some(id) = self.deadlines.pop_expired(running_ms)
        {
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
                && !self.deadlines.contains(pending.key.sequence, &id)
            {
                let group = &self.groups[group_index];
                let terms_tried_at = group.terms_tried_at.get(&get_terms(pending)).copied();
                let has_untried = (self.coordinators.iter_responsive()).any(|(index, _)| {
                    group.get_share(index).last_tried_at.min(terms_tried_at) < Some(expired_at)
                });
                if now < expired_at + FULL_TIMEOUT {
                    return self.timers.set(timer, expired_at + FULL_TIMEOUT);
                } else if has_untried {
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
