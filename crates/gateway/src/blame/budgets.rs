//! Each peer's budget for submissions that fail verification.

use std::{collections::HashMap, time::Duration};

use frostproof_protocol::PublicKey;

use crate::{context::Context, token_bucket::TokenBucket};

const FAILURE_BURST_SIZE: u32 = 8;
const FAILURE_INTERVAL: Duration = Duration::from_secs(5);

/// Survives reconnection, and has at most one entry for each key of the manifest.
#[derive(Default)]
pub(super) struct FailureBudgets(HashMap<PublicKey, TokenBucket>);

impl FailureBudgets {
    pub(super) fn is_exhausted(&self, context: &Context, peer: &PublicKey) -> bool {
        self.0
            .get(peer)
            .is_some_and(|bucket| !bucket.has_token(context.now.monotonic))
    }

    pub(super) fn charge(&mut self, context: &Context, peer: PublicKey) {
        context.metrics.rejected_submissions.inc();
        let bucket = self
            .0
            .entry(peer)
            .or_insert_with(|| TokenBucket::new(FAILURE_BURST_SIZE, FAILURE_INTERVAL));
        if bucket.has_token(context.now.monotonic) {
            bucket.take_token(context.now.monotonic);
        }
    }
}
