//! The latest policy declines under the policy in force, which the gateway leader asks about (S3).

use std::time::Duration;

use frostproof_protocol::{
    Authorization, Canonical, PolicyDecline, PolicyReason,
    wire::{CurrentDecline, DeclineQuery},
};

use super::{RECENT_STATEMENT_COUNT, Signer, recent_map::RecentMap};

struct RecentDecline {
    reason: PolicyReason,
    declined_at: Duration,
    hook_duration: Duration,
}

/// Has each request's latest decline.
pub(super) struct RecentDeclines(RecentMap<DeclineQuery, RecentDecline>);

impl RecentDeclines {
    pub fn new() -> Self {
        Self(RecentMap::new(RECENT_STATEMENT_COUNT))
    }

    pub fn record_decline(
        &mut self,
        now: Duration,
        decline: &PolicyDecline,
        hook_duration: Duration,
    ) {
        let query = DeclineQuery::from(decline);
        let value = RecentDecline {
            reason: decline.reason,
            declined_at: now,
            hook_duration,
        };
        match self.0.get_mut(&query) {
            Some(previous) => *previous = value,
            None => drop(self.0.insert(query, value)),
        }
    }
}

impl Signer {
    pub(super) fn find_current_decline(&self, query: &DeclineQuery) -> Option<CurrentDecline> {
        let &RecentDecline {
            reason,
            declined_at,
            hook_duration,
        } = self.recent_declines.0.get(query)?;
        let authorization = Authorization {
            descriptor_hash: query.descriptor_hash,
            statement_hash: query.statement_hash,
        };
        let key = (authorization.compute_hash(), query.requester_key);
        (!self.hook_queue.is_allowed(&key)).then_some(CurrentDecline {
            reason,
            age_ms: self.now.monotonic.saturating_sub(declined_at).as_millis() as u64,
            hook_duration_ms: hook_duration.as_millis() as u64,
        })
    }
}
