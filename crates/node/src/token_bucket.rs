//! A token bucket on the caller's clock.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    token_count: f64,
    updated_at: Duration,
}

impl TokenBucket {
    /// Creates a full bucket. `tokens_per_second` must be positive.
    pub fn new(tokens_per_second: f64, capacity: f64) -> Self {
        Self {
            tokens_per_second,
            capacity,
            token_count: capacity,
            updated_at: Duration::ZERO,
        }
    }

    pub fn get_token_count(&self, now: Duration) -> f64 {
        let elapsed = now.saturating_sub(self.updated_at);
        (self.token_count + elapsed.as_secs_f64() * self.tokens_per_second).min(self.capacity)
    }

    pub fn has_tokens(&self, now: Duration, count: f64) -> bool {
        self.get_token_count(now) >= count
    }

    /// Adds `count` tokens, or removes them if it is negative. The balance may fall below zero.
    pub fn add_tokens(&mut self, now: Duration, count: f64) {
        self.token_count = (self.get_token_count(now) + count).min(self.capacity);
        self.updated_at = self.updated_at.max(now);
    }

    pub fn try_take(&mut self, now: Duration, count: f64) -> bool {
        let has_tokens = self.has_tokens(now, count);
        if has_tokens {
            self.add_tokens(now, -count);
        }
        has_tokens
    }

    /// Returns the time from which the bucket holds `count` tokens, which must fit its capacity.
    pub fn get_refill_time(&self, count: f64) -> Duration {
        let missing_count = count - self.token_count;
        if missing_count <= 0.0 {
            return Duration::ZERO;
        }
        // The extra microsecond covers rounding errors.
        self.updated_at
            + Duration::from_secs_f64(missing_count / self.tokens_per_second)
            + Duration::from_micros(1)
    }
}
