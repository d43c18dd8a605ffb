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
/// Outlasts an election. Later calls are held for up to as long, which paces clients' retries
/// while no gateway has a leader.
const LEADERLESS_CHECK_COUNT: u32 = 7;

#[derive(Default)]
pub(crate) struct IsolationMonitor {
    token: Mutex<CancellationToken>,
}

impl IsolationMonitor {
    /// The monitor's task ends with the last reference to the monitor.
    pub fn start(log: Arc<dyn CommandLog>) -> Arc<Self> {
        let monitor = Arc::new(Self::default());
        tokio::spawn(monitor_leader(Arc::downgrade(&monitor), log));
        monitor
    }

    /// Returns a token that is cancelled when this gateway is next found to be isolated.
    pub fn get_token(&self) -> CancellationToken {
        self.lock_token().clone()
    }

    fn lock_token(&self) -> MutexGuard<'_, CancellationToken> {
        self.token.lock().expect("isolation lock is poisoned")
    }
}

async fn monitor_leader(monitor: Weak<IsolationMonitor>, log: Arc<dyn CommandLog>) {
    let mut ticker = interval(CHECK_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut leaderless_count = 0;
    loop {
        ticker.tick().await;
        let Some(monitor) = monitor.upgrade() else {
            return;
        };
        leaderless_count = match log.get_status().leader_index {
            Some(_) => 0,
            None => leaderless_count + 1,
        };
        if leaderless_count == LEADERLESS_CHECK_COUNT {
            leaderless_count = 0;
            let token = std::mem::take(&mut *monitor.lock_token());
            token.cancel();
        }
    }
}
