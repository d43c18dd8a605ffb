//! The clocks that a gateway must have read before it starts or checks a token's lifetime.

use std::{sync::Arc, time::Duration};

use frostproof_node::ClusterClock;
use frostproof_store::{StoreReader, TokenRecord};
use tokio::time::{Instant, sleep};

use crate::{
    barrier::ReadBarrier,
    command_log::CommandLog,
    context::ApiContext,
    limits::LOG_TIMEOUT,
    problem::{ErrorCode, Problem},
};

const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct TokenClock {
    clock: Arc<ClusterClock>,
    replica: Arc<dyn CommandLog>,
    reader: StoreReader,
    barrier: Arc<ReadBarrier>,
}

impl TokenClock {
    pub fn new(context: &ApiContext, barrier: Arc<ReadBarrier>) -> Arc<Self> {
        Arc::new(Self {
            clock: context.clock.clone(),
            replica: context.replica.clone(),
            reader: context.reader.clone(),
            barrier,
        })
    }

    pub fn get_unix_ms(&self) -> u64 {
        self.clock.get_unix_ms()
    }

    pub fn check_expiry(&self, token: Arc<TokenRecord>) -> Result<Arc<TokenRecord>, Problem> {
        let Some(expiry_unix_ms) = token.limits.expires_at_unix_ms else {
            return Ok(token);
        };
        let (clock, id) = (&self.clock, &token.id);
        match clock.has_passed(expiry_unix_ms) {
            Some(false) => Ok(token),
            Some(true) => {
                let age_ms = clock.get_unix_ms().saturating_sub(expiry_unix_ms);
                let detail = format!("token {id} expired {} s ago", age_ms / 1000);
                Err(Problem::new(ErrorCode::Unauthenticated, detail))
            }
            None => {
                let detail =
                    format!("the gateways' clocks disagree on whether token {id} has expired");
                Err(Problem::new(ErrorCode::Unavailable, detail))
            }
        }
    }

    /// An expiry is stored, so it must not depend on one clock.
    pub async fn wait_for_agreed_time(&self) -> Result<u64, Problem> {
        // After a suspension, this needs a new link, which invalidates stale clock readings.
        self.barrier.synchronize(Instant::now()).await?;
        let get_time = || (self.clock).get_agreed_unix_ms(self.get_min_clock_count());
        let detail = "expires_in_seconds needs a majority of the gateways' clocks to be known and to agree within a minute";
        wait_for_readings(get_time, detail).await
    }

    /// Returns whether the expiry of `token` would be checked by this gateway's clock alone, although
    /// another one should be available, or is undecided while the other clocks are read again.
    pub fn needs_peer_clock(&self, token: &TokenRecord) -> bool {
        let clock = &self.clock;
        token
            .limits
            .expires_at_unix_ms
            .is_some_and(|expiry_unix_ms| {
                (!clock.has_peer_reading() && clock.has_peers() && self.get_min_clock_count() > 1)
                    || (clock.is_refreshing_readings()
                        && clock.has_passed(expiry_unix_ms).is_none())
            })
    }

    pub async fn wait_for_peer_clock(&self, token: &TokenRecord) -> Result<(), Problem> {
        let detail = "the token has an expiry, and this gateway has read no other gateway's clock; it must reach the `address` of another gateway that the current edition lists";
        wait_for_readings(|| (!self.needs_peer_clock(token)).then_some(()), detail).await
    }

    /// Added gateways may not have started, so as many clocks as a majority of the log's voters suffice.
    fn get_min_clock_count(&self) -> usize {
        let status = self.replica.get_status();
        match status.voter_names.len() {
            // Gateways of 0.2.0 send no time.
            _ if self.reader.get_command_version() < 3 => 1,
            0 => usize::MAX,
            // A learner's clock does not replace that of the sole voter, which is the leader.
            1 if status.leading_term.is_none() => 2,
            voter_count => voter_count / 2 + 1,
        }
    }
}

/// A gateway that has just started may not have read the other clocks yet.
async fn wait_for_readings<T>(
    get_value: impl Fn() -> Option<T>,
    detail: &str,
) -> Result<T, Problem> {
    let started_at = Instant::now();
    loop {
        match get_value() {
            Some(value) => return Ok(value),
            None if started_at.elapsed() < LOG_TIMEOUT => sleep(CLOCK_POLL_INTERVAL).await,
            None => return Err(Problem::new(ErrorCode::Unavailable, detail)),
        }
    }
}
