//! A token bucket that no coordinator can empty for the others (P9).
//!
//! Half of its capacity and of its rate back equal reserves. A coordinator takes from its own
//! reserve first, and never from another's. A full reserve needs none of the rate.

use std::{collections::BTreeMap, time::Duration};

use frostproof_node::TokenBucket;
use frostproof_protocol::PublicKey;

pub(super) struct SharedBucket {
    tokens_per_second: f64,
    capacity: f64,
    /// Includes the reserved tokens.
    bucket: TokenBucket,
    reserves: BTreeMap<PublicKey, TokenBucket>,
}

impl SharedBucket {
    pub fn new(tokens_per_second: f64, capacity: f64) -> Self {
        Self {
            tokens_per_second,
            capacity,
            bucket: TokenBucket::new(tokens_per_second, capacity),
            reserves: BTreeMap::new(),
        }
    }

    pub fn set_coordinators(&mut self, now: Duration, coordinators: Vec<PublicKey>) {
        let part_count = 2.0 * coordinators.len() as f64;
        let capacity = (self.capacity / part_count).floor();
        let mut reserve = TokenBucket::new(self.tokens_per_second / part_count, capacity);
        reserve.add_tokens(
            now,
            2.0 * self.bucket.get_token_count(now) / part_count - capacity,
        );
        self.reserves = coordinators
            .into_iter()
            .map(|key| (key, reserve.clone()))
            .collect();
    }

    pub fn has_token(&self, now: Duration, coordinator: &PublicKey) -> bool {
        self.bucket
            .has_tokens(now, self.compute_required_count(now, coordinator))
    }

    pub fn has_reserved_token(&self, now: Duration, coordinator: &PublicKey) -> bool {
        (self.reserves.get(coordinator)).is_some_and(|reserve| reserve.has_tokens(now, 1.0))
    }

    pub fn take_token(&mut self, now: Duration, coordinator: &PublicKey) {
        self.bucket.add_tokens(now, -1.0);
        if let Some(reserve) = self.reserves.get_mut(coordinator) {
            reserve.add_tokens(now, -reserve.get_token_count(now).min(1.0));
        }
    }

    /// The token comes later than this while other reserves are refilling.
    pub fn estimate_refill_time(&self, now: Duration, coordinator: &PublicKey) -> Duration {
        self.bucket
            .get_refill_time(self.compute_required_count(now, coordinator))
    }

    fn compute_required_count(&self, now: Duration, coordinator: &PublicKey) -> f64 {
        let others = self.reserves.iter().filter(|(key, _)| *key != coordinator);
        others.fold(1.0, |count, (_, reserve)| {
            count + reserve.get_token_count(now)
        })
    }
}
