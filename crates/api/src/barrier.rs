//! Read barriers, and the lease that spares most calls one.
//!
//! The log serves concurrent barriers with one round. Calls must not queue for a lock here: each
//! would then wait for its predecessor's thread to be scheduled (`journal/overload.md`).

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    CommandLog, LogError,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    limits::LOG_TIMEOUT,
    problem::{ErrorCode, Problem},
};

/// A gateway trusts its token table for this long after the start of a successful barrier, so a
/// submission needs no barrier of its own. A revocation answers only after this long.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(1);
/// A call that finds an older lease renews it in the background.
const LEASE_RENEWAL_AGE: Duration = Duration::from_millis(250);
/// A gateway that applies nothing completes a barrier only if it has missed nothing.
const BLOCKED_DISK_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ReadBarrier {
    log: Arc<dyn CommandLog>,
    isolation: Arc<IsolationMonitor>,
    /// The local state contains everything that was committed before this time, on both clocks.
    synchronized_at: Mutex<Option<(Instant, SystemTime)>>,
    /// Held during a renewal of the lease.
    renewal_permit: Arc<Semaphore>,
}

impl ReadBarrier {
    pub fn new(log: Arc<dyn CommandLog>, isolation: Arc<IsolationMonitor>) -> Arc<Self> {
        Arc::new(Self {
            log,
            isolation,
            synchronized_at: Mutex::default(),
            renewal_permit: Arc::new(Semaphore::new(1)),
        })
    }

    /// Returns once the local state contains everything that was committed before `instant`.
    pub async fn synchronize(&self, instant: Instant) -> Result<(), Problem> {
        if (self.lock_synchronized_at()).is_some_and(|(started_at, _)| started_at > instant) {
            return Ok(());
        }
        let isolation = self.isolation.get_token();
        let barrier = isolation.run_until_cancelled(self.run_barrier());
        let is_disk_blocked = self.log.get_status().is_disk_blocked;
        let duration = if is_disk_blocked {
            BLOCKED_DISK_TIMEOUT
        } else {
            LOG_TIMEOUT
        };
        let mut cause = match timeout(duration, barrier).await {
            Ok(Some(Ok(()))) => return Ok(()),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) if is_disk_blocked => {
                format!("{ISOLATED_CAUSE}, and its disk is full or blocked")
            }
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) if is_disk_blocked => "its disk is full or blocked".to_owned(),
            Err(_) => format!("no leader answered within {LOG_TIMEOUT:?}"),
        };
        let gate = self.log.get_status().gate;
        if !gate.is_open() {
            cause = format!("{cause}; it has not joined the cluster: {gate}");
        }
        let detail = format!("this gateway cannot confirm that its state is current: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    /// Returns once the local state is at most [`LEASE_DURATION`] old.
    pub async fn acquire_lease(self: &Arc<Self>) -> Result<(), Problem> {
        // The monotonic clock stops while the machine is suspended, so the wall clock counts too.
        let age = (self.lock_synchronized_at()).map_or(Duration::MAX, |(instant, system_time)| {
            (instant.elapsed()).max(system_time.elapsed().unwrap_or_default())
        });
        if age >= LEASE_DURATION {
            return self.synchronize(Instant::now()).await;
        }
        if age >= LEASE_RENEWAL_AGE
            && let Ok(permit) = self.renewal_permit.clone().try_acquire_owned()
        {
            let barrier = self.clone();
            tokio::spawn(async move {
                // After a failure the lease expires, and calls report the cause themselves.
                let _ = timeout(LOG_TIMEOUT, barrier.run_barrier()).await;
                drop(permit);
            });
        }
        Ok(())
    }

    async fn run_barrier(&self) -> Result<(), LogError> {
        let started_at = (Instant::now(), SystemTime::now());
        self.log.read_barrier().await?;
        let mut synchronized_at = self.lock_synchronized_at();
        *synchronized_at = synchronized_at.max(Some(started_at));
        Ok(())
    }

    fn lock_synchronized_at(&self) -> MutexGuard<'_, Option<(Instant, SystemTime)>> {
        self.synchronized_at
            .lock()
            .expect("barrier lock is poisoned")
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use frostproof_replication::Status;
    use futures::{FutureExt, future::BoxFuture};
    use tokio::sync::Barrier;

    use super::*;

    /// Completes read barriers only in pairs.
    struct PairingLog(Barrier, Status);

    impl CommandLog for PairingLog {
        fn propose(&self, _: Vec<Bytes>) -> BoxFuture<'_, Result<Vec<Bytes>, LogError>> {
            std::future::pending().boxed()
        }

        fn read_barrier(&self) -> BoxFuture<'_, Result<(), LogError>> {
            self.0.wait().map(|_| Ok(())).boxed()
        }

        fn get_status(&self) -> Status {
            self.1.clone()
        }
    }

    #[tokio::test]
    async fn failure_names_a_blocked_disk() {
        let status = Status {
            leader_index: Some(0),
            is_disk_blocked: true,
            ..Status::default()
        };
        let log = Arc::new(PairingLog(Barrier::new(2), status));
        let barrier = ReadBarrier::new(log.clone(), IsolationMonitor::start(log));
        let problem = barrier.synchronize(Instant::now()).await.unwrap_err();
        assert!(
            problem
                .into_detail()
                .contains("its disk is full or blocked")
        );
    }

    /// Returns whether a lease is granted without a barrier. No monotonic time passes.
    fn is_lease_valid(wall_clock_age: Duration) -> bool {
        let log = Arc::new(PairingLog(Barrier::new(2), Status::default()));
        let barrier = ReadBarrier::new(log.clone(), IsolationMonitor::start(log));
        // The margin keeps a slow test thread from ending the lease.
        let system_time = SystemTime::now() + Duration::from_secs(3600) - wall_clock_age;
        *barrier.lock_synchronized_at() = Some((Instant::now(), system_time));
        barrier.acquire_lease().now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn suspension_that_stops_the_monotonic_clock_ends_the_lease() {
        assert!(is_lease_valid(Duration::ZERO));
        assert!(!is_lease_valid(Duration::from_secs(3605)));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: the lease outlasts the suspension")]
    async fn known_issue_suspension_that_stops_both_clocks_prolongs_the_lease() {
        assert!(
            !is_lease_valid(Duration::ZERO),
            "known issue: the lease outlasts the suspension"
        );
    }

    #[tokio::test]
    async fn concurrent_calls_do_not_wait_for_each_other() {
        let log = Arc::new(PairingLog(Barrier::new(2), Status::default()));
        let barrier = ReadBarrier::new(log.clone(), IsolationMonitor::start(log));
        let now = Instant::now();
        let (first, second) = tokio::join!(barrier.synchronize(now), barrier.synchronize(now));
        assert!(first.is_ok() && second.is_ok());
    }
}
