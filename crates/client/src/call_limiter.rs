//! Bounds one kind of a client's concurrent calls, so that no owner's calls delay another's.
//!
//! An owner may hold as many permits as remain free, and always a few. So the busiest owners get equal
//! shares, one alone gets half, and a call waits only for calls of its own owner.

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
};

use tokio::{sync::oneshot, time::Instant};

use crate::wait_queue::WaitQueue;

pub(crate) struct CallLimiter {
    max_count: usize,
    /// What each owner may hold even beyond `max_count`. At least 1.
    min_owner_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held_count: usize,
    /// Those that hold a permit.
    owners: HashMap<String, Owner>,
}

#[derive(Default)]
struct Owner {
    held_count: usize,
    waiters: WaitQueue,
}

pub(crate) struct Permit<'a> {
    limiter: &'a CallLimiter,
    owner: &'a str,
    /// Set while the call waits.
    receiver: Option<oneshot::Receiver<()>>,
}

impl CallLimiter {
    pub fn new(max_count: usize, min_owner_count: usize) -> Self {
        Self {
            max_count,
            min_owner_count,
            state: Mutex::default(),
        }
    }

    /// An owner's calls get their permits in the order of their arrival.
    pub async fn acquire_permit<'a>(&'a self, owner: &'a str) -> Permit<'a> {
        self.wait_for_permit(owner, None).await
    }

    /// For calls that may arrive faster than they end. Under overload, later ones pass this one. The
    /// caller cancels it at `deadline`.
    pub async fn acquire_permit_before<'a>(
        &'a self,
        owner: &'a str,
        deadline: Instant,
    ) -> Permit<'a> {
        self.wait_for_permit(owner, Some(deadline)).await
    }

    async fn wait_for_permit<'a>(
        &'a self,
        owner: &'a str,
        deadline: Option<Instant>,
    ) -> Permit<'a> {
        let receiver = self.add_call(owner, deadline);
        let mut permit = Permit {
            limiter: self,
            owner,
            receiver,
        };
        if let Some(receiver) = &mut permit.receiver {
            receiver.await.expect("an open waiter gets a permit");
            permit.receiver = None;
        }
        permit
    }

    /// Returns `None` if the call has its permit at once.
    fn add_call(&self, owner: &str, deadline: Option<Instant>) -> Option<oneshot::Receiver<()>> {
        let State { held_count, owners } = &mut *self.lock_state();
        let owner = owners.entry(owner.to_owned()).or_default();
        if self.has_capacity(*held_count, owner) {
            (*held_count, owner.held_count) = (*held_count + 1, owner.held_count + 1);
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        owner.waiters.push_waiter(sender, deadline);
        Some(receiver)
    }

    fn has_capacity(&self, total_count: usize, owner: &Owner) -> bool {
        owner.held_count < (self.max_count.saturating_sub(total_count)).max(self.min_owner_count)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl Permit<'_> {
    /// Returns whether half of the permits are held, so that other calls may have to wait for one.
    pub fn is_contended(&self) -> bool {
        2 * self.limiter.lock_state().held_count >= self.limiter.max_count
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let State { held_count, owners } = &mut *self.limiter.lock_state();
        // The receiver is dropped under the lock, so no permit arrives after this check.
        if (self.receiver.take()).is_some_and(|mut receiver| receiver.try_recv().is_err()) {
            return;
        }
        let owner = (owners.get_mut(self.owner)).expect("the owner holds this permit");
        (*held_count, owner.held_count) = (*held_count - 1, owner.held_count - 1);
        while self.limiter.has_capacity(*held_count, owner)
            && let Some(waiter) = owner.waiters.pop_waiter()
        {
            if waiter.send(()).is_ok() {
                (*held_count, owner.held_count) = (*held_count + 1, owner.held_count + 1);
            }
        }
        if owner.held_count == 0 {
            owners.remove(self.owner);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{
        FutureExt, StreamExt, poll,
        stream::{FuturesOrdered, FuturesUnordered},
    };
    use tokio::time::{sleep, timeout};

    use super::*;

    #[test]
    fn each_owner_gets_half_of_the_free_permits_and_at_least_one() {
        let (limiter, mut permits) = (CallLimiter::new(8, 1), Vec::new());
        let counts = ["a", "b", "c", "d", "e"].map(|owner| {
            let previous_count = permits.len();
            permits.extend(std::iter::from_fn(|| {
                limiter.acquire_permit(owner).now_or_never()
            }));
            permits.len() - previous_count
        });
        assert_eq!(counts, [4, 2, 1, 1, 1]);
        assert!(permits[0].is_contended());
        permits.truncate(3);
        assert!(!permits[0].is_contended());
        drop(permits);
        let state = limiter.lock_state();
        assert_eq!((state.held_count, state.owners.len()), (0, 0));
    }

    #[tokio::test]
    async fn permit_passes_in_order_over_cancelled_calls() {
        let limiter = CallLimiter::new(1, 1);
        let permit = limiter.acquire_permit("a").await;
        let mut calls = Vec::from_iter((0..6).map(|_| Box::pin(limiter.acquire_permit("a"))));
        for call in &mut calls {
            assert!(poll!(call).is_pending());
        }
        // The outer two are cancelled before they get the permit, and one of the next two after.
        drop((calls.pop(), calls.remove(0)));
        drop(permit);
        drop((calls.pop(), calls.remove(0)));
        assert!(poll!(&mut calls[1]).is_pending());
        assert!(poll!(&mut calls[0]).is_ready());
    }

    const CALL_DURATION: Duration = Duration::from_millis(10);
    const TIMEOUT: Duration = Duration::from_secs(10);

    /// Returns how long the call waited for its permit, or `None` after its timeout.
    async fn run_call(limiter: &CallLimiter) -> Option<Duration> {
        let started_at = Instant::now();
        let permit = limiter.acquire_permit_before("a", started_at + TIMEOUT);
        let _permit = timeout(TIMEOUT, permit).await.ok()?;
        let wait_time = started_at.elapsed();
        sleep(CALL_DURATION).await;
        Some(wait_time)
    }

    /// Returns when each call that timed out did so. No permit is free during the outage.
    async fn run_closed_loop(caller_count: usize, outage: Duration) -> Vec<Duration> {
        let (limiter, started_at) = (&CallLimiter::new(1, 1), Instant::now());
        let permit = limiter.acquire_permit("a").await;
        let callers = FuturesUnordered::from_iter((0..caller_count).map(async |_| {
            let mut failure_times = Vec::new();
            while started_at.elapsed() < 6 * TIMEOUT {
                if run_call(limiter).await.is_none() {
                    failure_times.push(started_at.elapsed());
                }
            }
            failure_times
        }));
        let end_outage = async move {
            sleep(outage).await;
            drop(permit);
        };
        tokio::join!(callers.concat(), end_outage).0
    }

    #[tokio::test(start_paused = true)]
    async fn closed_loop_starves_no_call() {
        for (caller_count, outage) in [(3, 0), (400, 0), (100, 6)] {
            let failure_times = run_closed_loop(caller_count, Duration::from_secs(outage)).await;
            assert_eq!(failure_times.len(), 0, "{caller_count} callers");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn closed_loop_recovers_from_an_outage_that_exceeds_the_timeout() {
        let failure_times = run_closed_loop(400, Duration::from_secs(19)).await;
        let last_time = failure_times.into_iter().max().unwrap();
        assert!(last_time < 3 * TIMEOUT, "{last_time:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_overload_leaves_served_calls_time_to_finish() {
        for (interval_ms, max_wait_time) in [(8, TIMEOUT / 2), (4, 2 * CALL_DURATION)] {
            let (limiter, interval) = (&CallLimiter::new(1, 1), Duration::from_millis(interval_ms));
            let call_count = 60_000 / interval_ms as u32;
            let calls = FuturesOrdered::from_iter((0..call_count).map(async |index| {
                sleep(interval * index).await;
                run_call(limiter).await
            }));
            let wait_times: Vec<_> = calls.collect().await;
            // The calls of the 40th to the 50th second.
            let count = wait_times.len() / 6;
            let served = Vec::from_iter(wait_times[4 * count..5 * count].iter().flatten());
            assert!(served.len() > 800, "{} at {interval:?}", served.len());
            let wait_time = served.into_iter().max().unwrap();
            assert!(*wait_time <= max_wait_time, "{wait_time:?} at {interval:?}");
        }
    }
}
