//! Ends the waits of calls while this gateway knows no leader, so that clients try another gateway.

use std::{
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use crate::CommandLog;

pub(crate) const ISOLATED_CAUSE: &str = "no leader is known";

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Outlasts an election, so that a caller that does not retry survives one.
const LEADERLESS_CHECK_COUNT: u32 = 7;

pub(crate) struct IsolationMonitor {
    log: Arc<dyn CommandLog>,
    token: Mutex<CancellationToken>,
}

impl IsolationMonitor {
    /// The monitor's task ends with the last reference to the monitor.
    pub fn start(log: Arc<dyn CommandLog>) -> Arc<Self> {
        let monitor = Arc::new(Self {
            log,
            token: Mutex::default(),
        });
        tokio::spawn(monitor_leader(Arc::downgrade(&monitor)));
        monitor
    }

    /// Returns a token that is cancelled while this gateway is isolated, or when it next is.
    pub fn get_token(&self) -> CancellationToken {
        let mut token = self.lock_token();
        if token.is_cancelled() && self.has_leader() {
            *token = CancellationToken::new();
        }
        token.clone()
    }

    fn has_leader(&self) -> bool {
        self.log.get_status().leader_index.is_some()
    }

    fn lock_token(&self) -> MutexGuard<'_, CancellationToken> {
        self.token.lock().expect("isolation lock is poisoned")
    }
}

async fn monitor_leader(monitor: Weak<IsolationMonitor>) {
    let mut ticker = interval(CHECK_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut leaderless_count = 0;
    loop {
        ticker.tick().await;
        let Some(monitor) = monitor.upgrade() else {
            return;
        };
        leaderless_count = if monitor.has_leader() {
            0
        } else {
            leaderless_count + 1
        };
        if leaderless_count == LEADERLESS_CHECK_COUNT {
            leaderless_count = 0;
            monitor.lock_token().cancel();
        }
    }
}
