//! Read barriers, shared between concurrent calls.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::{Instant, timeout};

use crate::{
    CommandLog, LogError,
    context::LOG_TIMEOUT,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    problem::{ErrorCode, Problem},
};

/// A gateway trusts its token table for this long after the start of a successful barrier, so a
/// submission needs no barrier of its own. A revocation answers only after this long.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(1);
/// A call that finds an older lease renews it in the background.
const LEASE_RENEWAL_AGE: Duration = Duration::from_millis(250);

pub(crate) struct ReadBarrier {
    log: Arc<dyn CommandLog>,
    isolation: Arc<IsolationMonitor>,
    /// The local state contains everything that was committed before this instant.
    synchronized_at: Mutex<Option<Instant>>,
    /// Held during a barrier. The next barrier serves all calls that queued meanwhile.
    barrier_lock: Arc<tokio::sync::Mutex<()>>,
}

impl ReadBarrier {
    pub fn new(log: Arc<dyn CommandLog>, isolation: Arc<IsolationMonitor>) -> Arc<Self> {
        Arc::new(Self {
            log,
            isolation,
            synchronized_at: Mutex::default(),
            barrier_lock: Arc::default(),
        })
    }

    /// Returns once the local state contains everything that was committed before `instant`.
    pub async fn synchronize(&self, instant: Instant) -> Result<(), Problem> {
        let is_synchronized = || *self.lock_synchronized_at() > Some(instant);
        if is_synchronized() {
            return Ok(());
        }
        let barrier = async {
            let _guard = self.barrier_lock.lock().await;
            if is_synchronized() {
                Ok(())
            } else {
                self.run_barrier().await
            }
        };
        let isolation = self.isolation.get_token();
        let cause = match timeout(LOG_TIMEOUT, isolation.run_until_cancelled(barrier)).await {
            Ok(Some(Ok(()))) => return Ok(()),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) => format!("no leader answered within {LOG_TIMEOUT:?}"),
        };
        let detail = format!("this gateway cannot confirm that its state is current: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    /// Returns once the local state is at most [`LEASE_DURATION`] old.
    pub async fn acquire_lease(self: &Arc<Self>) -> Result<(), Problem> {
        let age = self
            .lock_synchronized_at()
            .map_or(Duration::MAX, |instant| instant.elapsed());
        if age >= LEASE_DURATION {
            return self.synchronize(Instant::now()).await;
        }
        if age >= LEASE_RENEWAL_AGE
            && let Ok(guard) = self.barrier_lock.clone().try_lock_owned()
        {
            let barrier = self.clone();
            tokio::spawn(async move {
                // After a failure the lease expires, and calls report the cause themselves.
                let _ = timeout(LOG_TIMEOUT, barrier.run_barrier()).await;
                drop(guard);
            });
        }
        Ok(())
    }

    async fn run_barrier(&self) -> Result<(), LogError> {
        let started_at = Instant::now();
        self.log.read_barrier().await?;
        *self.lock_synchronized_at() = Some(started_at);
        Ok(())
    }

    fn lock_synchronized_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.synchronized_at
            .lock()
            .expect("barrier lock is poisoned")
    }
}
