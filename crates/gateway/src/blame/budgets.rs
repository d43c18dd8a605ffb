//! Each peer's budget for submissions that fail verification.

use std::collections::HashMap;

use frostproof_node::TokenBucket;
use frostproof_protocol::PublicKey;

use crate::context::Context;

const FAILURE_BURST_SIZE: f64 = 8.0;
const FAILURES_PER_SECOND: f64 = 0.2;

/// Survives reconnection, and has at most one entry for each key of the manifest.
#[derive(Default)]
pub(super) struct FailureBudgets(HashMap<PublicKey, TokenBucket>);

impl FailureBudgets {
    pub(super) fn is_exhausted(&self, context: &Context, peer: &PublicKey) -> bool {
        self.0
            .get(peer)
            .is_some_and(|bucket| !bucket.has_tokens(context.now.monotonic, 1.0))
    }

    pub(super) fn charge(&mut self, context: &Context, peer: PublicKey) {
        context.metrics.rejected_submissions.inc();
        let bucket = self
            .0
            .entry(peer)
            .or_insert_with(|| TokenBucket::new(FAILURES_PER_SECOND, FAILURE_BURST_SIZE));
        // Forged headers are stored unverified, so thousands may fail at once. The debt covers each.
        bucket.add_tokens(context.now.monotonic, -1.0);
    }
}
