//! Whether there is live traffic. Followers track this too, so that a new leader knows it at once.

use std::time::Duration;

use super::FULL_TIMEOUT;

/// Calls that are further apart on average are too few to control the backfill window.
const MAX_MEAN_GAP: Duration = Duration::from_secs(1);
/// For this long after a call, further ones are expected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct LiveCalls {
    accepted_at_unix_ms: u64,
    last_call_at: Duration,
    mean_gap: Duration,
    /// The first call in this term that no live result has followed.
    unanswered_since: Option<Duration>,
}

impl Default for LiveCalls {
    fn default() -> Self {
        Self {
            accepted_at_unix_ms: 0,
            last_call_at: Duration::ZERO,
            mean_gap: 2 * MAX_MEAN_GAP,
            unanswered_since: None,
        }
    }
}

impl LiveCalls {
    /// Call it for each single request. Those of one call have one time of acceptance.
    pub fn record_request(&mut self, now: Duration, accepted_at_unix_ms: u64, is_leading: bool) {
        if std::mem::replace(&mut self.accepted_at_unix_ms, accepted_at_unix_ms)
            != accepted_at_unix_ms
        {
            let gap = (now - self.last_call_at).min(2 * MAX_MEAN_GAP);
            (self.last_call_at, self.mean_gap) = (now, (7 * self.mean_gap + gap) / 8);
            self.unanswered_since = self.unanswered_since.or(is_leading.then_some(now));
        }
    }

    pub fn record_result(&mut self) {
        self.unanswered_since = None;
    }

    pub fn has_recent_call(&self, now: Duration) -> bool {
        self.accepted_at_unix_ms > 0 && now < self.last_call_at + IDLE_TIMEOUT
    }

    /// Returns whether their results are frequent enough to show queueing.
    pub fn is_frequent(&self, now: Duration) -> bool {
        // Poisson arrivals practically never leave a gap of 16 times their mean.
        self.mean_gap < MAX_MEAN_GAP
            && now < self.last_call_at + MAX_MEAN_GAP.max(16 * self.mean_gap)
            && (self.unanswered_since).is_none_or(|since| now < since + FULL_TIMEOUT)
    }
}
