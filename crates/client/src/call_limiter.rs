//! Bounds one kind of a client's concurrent calls, so that no owner's calls delay another's.
//!
//! An owner may hold as many permits as remain free, and always a few. So the busiest owners get equal
//! shares, one alone gets half, and a call waits only for calls of its own owner.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Mutex, MutexGuard},
};

use tokio::sync::oneshot;

/// Which of an owner's waiting calls gets the next permit.
#[derive(Clone, Copy)]
pub(crate) enum Order {
    OldestFirst,
    /// For calls that may arrive faster than they end. The oldest would have no time left to finish.
    NewestFirst,
}

pub(crate) struct CallLimiter {
    max_count: usize,
    /// What each owner may hold even beyond `max_count`. At least 1.
    min_owner_count: usize,
    order: Order,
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
    /// Oldest first. Some may be cancelled.
    waiters: VecDeque<oneshot::Sender<()>>,
}

pub(crate) struct Permit<'a> {
    limiter: &'a CallLimiter,
    owner: &'a str,
    /// Set while the call waits.
    receiver: Option<oneshot::Receiver<()>>,
}

impl CallLimiter {
    pub fn new(max_count: usize, min_owner_count: usize, order: Order) -> Self {
        Self {
            max_count,
            min_owner_count,
            order,
            state: Mutex::default(),
        }
    }

    pub async fn acquire_permit<'a>(&'a self, owner: &'a str) -> Permit<'a> {
        let receiver = self.add_call(owner);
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
    fn add_call(&self, owner: &str) -> Option<oneshot::Receiver<()>> {
        let State { held_count, owners } = &mut *self.lock_state();
        let owner = owners.entry(owner.to_owned()).or_default();
        if self.has_capacity(*held_count, owner) {
            (*held_count, owner.held_count) = (*held_count + 1, owner.held_count + 1);
            return None;
        }
        while (owner.waiters.pop_front_if(|waiter| waiter.is_closed())).is_some() {}
        let (sender, receiver) = oneshot::channel();
        owner.waiters.push_back(sender);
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
            && let Some(waiter) = match self.limiter.order {
                Order::OldestFirst => owner.waiters.pop_front(),
                Order::NewestFirst => owner.waiters.pop_back(),
            }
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
    use futures::{FutureExt, poll};

    use super::*;

    #[test]
    fn each_owner_gets_half_of_the_free_permits_and_at_least_one() {
        let (limiter, mut permits) = (CallLimiter::new(8, 1, Order::OldestFirst), Vec::new());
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
        for (order, expected_index) in [(Order::OldestFirst, 0), (Order::NewestFirst, 1)] {
            let limiter = CallLimiter::new(1, 1, order);
            let permit = limiter.acquire_permit("a").await;
            let mut calls = Vec::from_iter((0..6).map(|_| Box::pin(limiter.acquire_permit("a"))));
            for call in &mut calls {
                assert!(poll!(call).is_pending());
            }
            // The outer two are cancelled before they get the permit, and one of the next two after.
            drop((calls.pop(), calls.remove(0)));
            drop(permit);
            drop((calls.pop(), calls.remove(0)));
            assert!(poll!(&mut calls[1 - expected_index]).is_pending());
            assert!(poll!(&mut calls[expected_index]).is_ready());
        }
    }
}
