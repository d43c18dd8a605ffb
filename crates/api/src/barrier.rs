//! Read barriers. Every response that depends on the replicated state waits for one here.
//!
//! The log serves concurrent barriers with one round. Calls must not queue for a lock here: each
//! would then wait for its predecessor's thread to be scheduled (`journal/decisions/overload.md`).

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use frostproof_replication::Status;
use tokio::time::{Instant, timeout};

use crate::{
    CommandLog, LogError,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    limits::LOG_TIMEOUT,
    problem::{ErrorCode, Problem},
};

/// How far the state that admission control counts may lag, and the interval of the probes for that.
const MAX_LAG: Duration = Duration::from_secs(1);
/// A gateway that applies nothing completes a barrier only if it has missed nothing.
const BLOCKED_DISK_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ReadBarrier {
    log: Arc<dyn CommandLog>,
    isolation: Arc<IsolationMonitor>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The local state contains everything that was committed before this time.
    synchronized_at: Option<Instant>,
    /// When the last barrier started that no call waits for.
    probed_at: Option<Instant>,
}

impl ReadBarrier {
    pub fn new(log: Arc<dyn CommandLog>, isolation: Arc<IsolationMonitor>) -> Arc<Self> {
        Arc::new(Self {
            log,
            isolation,
            progress: Mutex::default(),
        })
    }

    /// Returns once the local state contains everything that was committed before `instant`.
    pub async fn synchronize(&self, instant: Instant) -> Result<(), Problem> {
        if self.lock_progress().synchronized_at > Some(instant) {
            return Ok(());
        }
        let isolation = self.isolation.get_token();
        let barrier = isolation.run_until_cancelled(self.run_barrier());
        let duration = match self.log.get_status().is_disk_blocked {
            true => BLOCKED_DISK_TIMEOUT,
            false => LOG_TIMEOUT,
        };
        let cause = match timeout(duration, barrier).await {
            Ok(Some(Ok(()))) => return Ok(()),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) => {
                format!("no leader answered, or the log was not applied, within {duration:?}")
            }
        };
        let cause = add_unreadiness(cause, &self.log.get_status());
        let detail = format!("this gateway cannot confirm that its state is current: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    /// Returns whether the local state is too old for admission control, and starts a probe if one is
    /// due. No answer's correctness depends on this.
    pub fn is_lagging(self: &Arc<Self>) -> bool {
        let (mut progress, now) = (self.lock_progress(), Instant::now());
        let synchronized_at = progress.synchronized_at;
        // The boot gate opens after a barrier. So a gateway that has had no call was only idle, and
        // its first calls, which another gateway's failure sends here, need no further round trips.
        if synchronized_at.is_none() && !self.log.get_status().gate.is_open() {
            return true;
        }
        if let Some(probed_at) = progress.probed_at.filter(|at| Some(*at) > synchronized_at) {
            return now - probed_at > MAX_LAG;
        }
        if synchronized_at.is_none_or(|at| now - at > MAX_LAG) {
            progress.probed_at = Some(now);
            let barrier = self.clone();
            // After a failure, calls wait for barriers and report the cause themselves.
            tokio::spawn(async move { barrier.synchronize(now).await });
        }
        false
    }

    /// Waits for a barrier unless the probes of [`Self::is_lagging`] are on time, as after an idle period
    /// or a suspension of this process.
    pub async fn bound_lag(&self) -> Result<(), Problem> {
        let now = Instant::now();
        (self.synchronize(now.checked_sub(2 * MAX_LAG).unwrap_or(now))).await
    }

    async fn run_barrier(&self) -> Result<(), LogError> {
        let started_at = Instant::now();
        self.log.read_barrier().await?;
        let synchronized_at = &mut self.lock_progress().synchronized_at;
        *synchronized_at = Some(started_at).max(*synchronized_at);
        Ok(())
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("barrier lock is poisoned")
    }
}

/// Puts the reason why the gateway is not ready before the `cause` of a failed barrier or commit.
pub(crate) fn add_unreadiness(cause: String, status: &Status) -> String {
    match describe_unreadiness(status) {
        Some(unreadiness) if !cause.contains(&unreadiness) => format!("{unreadiness}; {cause}"),
        _ => cause,
    }
}

/// Returns why the gateway is not ready.
pub(crate) fn describe_unreadiness(status: &Status) -> Option<String> {
    Some(match (status.gate.is_open(), status.leader_index) {
        _ if status.is_ready() => return None,
        _ if status.is_disk_blocked => "its disk is blocked or full".to_owned(),
        (true, Some(_)) => "it is much slower than the other gateways".to_owned(),
        (true, None) => ISOLATED_CAUSE.to_owned(),
        (false, _) => format!("it has not joined the cluster: {}", status.gate),
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use frostproof_replication::{Committed, ProposalClass};
    use futures::{FutureExt, future::BoxFuture};
    use tokio::sync::Barrier;

    use super::*;

    /// Completes read barriers only in pairs.
    struct PairingLog(Barrier, Status);

    impl CommandLog for PairingLog {
        fn propose(
            &self,
            _: ProposalClass,
            _: Vec<Bytes>,
        ) -> BoxFuture<'_, Result<Committed, LogError>> {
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
                .contains("its disk is blocked or full")
        );
    }

    #[tokio::test(start_paused = true)]
    async fn gateway_lags_from_an_overdue_probe_until_the_next_barrier() {
        let status = Status {
            leader_index: Some(0),
            ..Status::default()
        };
        let log = Arc::new(PairingLog(Barrier::new(2), status));
        let barrier = ReadBarrier::new(log.clone(), IsolationMonitor::start(log));
        assert!(barrier.is_lagging());
        let now = Instant::now();
        tokio::try_join!(barrier.synchronize(now), barrier.synchronize(now)).unwrap();
        tokio::time::sleep(100 * MAX_LAG).await;
        assert!(!barrier.is_lagging(), "an idle period is no lag");
        tokio::time::sleep(2 * MAX_LAG).await;
        assert!(barrier.is_lagging());
        barrier.synchronize(Instant::now()).await.unwrap();
        assert!(!barrier.is_lagging());
    }

    #[tokio::test(start_paused = true)]
    async fn first_call_at_an_open_gateway_needs_no_barrier() {
        let status = Status {
            leader_index: Some(0),
            gate: frostproof_replication::GateState::Open,
            ..Status::default()
        };
        let log = Arc::new(PairingLog(Barrier::new(2), status));
        let barrier = ReadBarrier::new(log.clone(), IsolationMonitor::start(log));
        assert!(!barrier.is_lagging());
        tokio::time::sleep(2 * MAX_LAG).await;
        assert!(barrier.is_lagging());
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
