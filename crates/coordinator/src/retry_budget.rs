//! Bounds the retries that only a timeout has caused. Under overload most such members are merely
//! late, and each retry makes more of them late.

use std::time::Duration;

use frostproof_flow::{Cost, ROUND_COST};
use frostproof_node::TokenBucket;

/// Several times the share of attempts that stragglers spoil, and a small part of any overload.
const RETRIES_PER_REQUEST: f64 = 0.1;
/// Refills the burst within two minutes at any request rate.
const RETRIES_PER_SECOND: f64 = 5.0;
/// One stalled member spoils at most a window of attempts.
const BURST_SIZE: f64 = crate::signers::MAX_INITIAL_POOL_SIZE as f64;

/// Each class has its own.
pub struct RetryBudget(TokenBucket);

impl Default for RetryBudget {
    fn default() -> Self {
        Self(TokenBucket::new(RETRIES_PER_SECOND, BURST_SIZE))
    }
}

impl RetryBudget {
    pub fn record_request(&mut self, now: Duration) {
        self.0.add_tokens(now, RETRIES_PER_REQUEST);
    }

    pub fn try_take(&mut self, now: Duration, cost: Cost) -> bool {
        self.0.try_take(now, (cost / ROUND_COST) as f64)
    }
}
