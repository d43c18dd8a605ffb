//! A token bucket that takes the time as an argument.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct TokenBucket {
    refill_interval: Duration,
    /// The refill time of all tokens but one.
    burst_duration: Duration,
    full_at: Duration,
}

impl TokenBucket {
    /// Creates a full bucket that gains one token every `refill_interval`.
    pub fn new(capacity: u32, refill_interval: Duration) -> Self {
        Self {
            refill_interval,
            burst_duration: refill_interval * capacity.saturating_sub(1),
            full_at: Duration::ZERO,
        }
    }

    pub fn has_token(&self, now: Duration) -> bool {
        now >= self.get_next_token_time()
    }

    pub fn get_next_token_time(&self) -> Duration {
        self.full_at.saturating_sub(self.burst_duration)
    }

    /// Takes a token even from an empty bucket, which then stays empty for longer.
    pub fn take_token(&mut self, now: Duration) {
        self.full_at = self.full_at.max(now) + self.refill_interval;
    }

    pub fn return_token(&mut self) {
        self.full_at = self.full_at.saturating_sub(self.refill_interval);
    }
}
