//! A rate limiter that takes the time as an argument.

use std::time::Duration;

pub(super) struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    tokens: f64,
    updated_at: Duration,
}

impl TokenBucket {
    pub fn new(tokens_per_second: f64, capacity: f64) -> Self {
        Self {
            tokens_per_second,
            capacity,
            tokens: capacity,
            updated_at: Duration::ZERO,
        }
    }

    pub fn try_take(&mut self, now: Duration, cost: f64) -> bool {
        let elapsed_seconds = now.saturating_sub(self.updated_at).as_secs_f64();
        self.updated_at = now;
        self.tokens = (self.tokens + elapsed_seconds * self.tokens_per_second).min(self.capacity);
        let is_allowed = self.tokens >= cost;
        if is_allowed {
            self.tokens -= cost;
        }
        is_allowed
    }
}
