//! Ends the waits of calls while this gateway knows no leader, so that clients try another gateway.
//! It keeps them during an election of its own majority, since no other gateway can serve them sooner.

use std::{
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use crate::CommandLog;

pub(crate) const ISOLATED_CAUSE: &str = "no leader is known";

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Outlasts the time until a majority has noticed the leader's failure.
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
        if token.is_cancelled() && self.expects_leader() {
            *token = CancellationToken::new();
        }
        token.clone()
    }

    fn expects_leader(&self) -> bool {
        let status = self.log.get_status();
        status.leader_index.is_some() || status.is_electing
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
        leaderless_count = if monitor.expects_leader() {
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use bytes::Bytes;
    use frostproof_replication::{Committed, ProposalClass, Status};
    use futures::{
        FutureExt,
        future::{BoxFuture, pending},
    };
    use tokio::time::sleep;

    use super::*;
    use crate::LogError;

    struct SilentLog {
        has_leader: AtomicBool,
        is_electing: AtomicBool,
    }

    impl CommandLog for SilentLog {
        fn propose(
            &self,
            _: ProposalClass,
            _: Vec<Bytes>,
        ) -> BoxFuture<'_, Result<Committed, LogError>> {
            pending().boxed()
        }

        fn read_barrier(&self) -> BoxFuture<'_, Result<(), LogError>> {
            pending().boxed()
        }

        fn get_status(&self) -> Status {
            Status {
                leader_index: self.has_leader.load(Ordering::Relaxed).then_some(0),
                is_electing: self.is_electing.load(Ordering::Relaxed),
                ..Status::default()
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn holds_calls_across_an_election_and_none_during_a_lasting_isolation() {
        let log = Arc::new(SilentLog {
            has_leader: false.into(),
            is_electing: true.into(),
        });
        let monitor = IsolationMonitor::start(log.clone());
        let earlier_token = monitor.get_token();
        sleep(Duration::from_secs(5)).await;
        log.is_electing.store(false, Ordering::Relaxed);
        sleep(Duration::from_millis(500)).await;
        assert!(!earlier_token.is_cancelled());
        sleep(Duration::from_millis(250)).await;
        assert!(earlier_token.is_cancelled() && monitor.get_token().is_cancelled());
        log.has_leader.store(true, Ordering::Relaxed);
        assert!(!monitor.get_token().is_cancelled());
    }
}
