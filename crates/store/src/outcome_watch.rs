//! Waits for the outcomes of many requests with one allocation and one wake-up.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tokio::sync::Notify;

use crate::{Outcome, RequestHeader, StoreReader};

/// The outcomes of the requests that were passed to [`StoreReader::watch_outcomes`].
pub struct OutcomeWatch(Arc<SharedWatch>);

struct SharedWatch {
    state: Mutex<WatchState>,
    completion: Notify,
}

struct WatchState {
    outcomes: Vec<Option<Arc<Outcome>>>,
    waiter_count: usize,
}

/// One request's part in a watch. It ends without an outcome if a snapshot replaces the state.
pub(crate) struct OutcomeWaiter {
    watch: Weak<SharedWatch>,
    index: usize,
    outcome: Option<Arc<Outcome>>,
}

impl StoreReader {
    /// Watches those of `headers` that are pending in the local state. Under retention, the store can
    /// hold an earlier or later request with the same id.
    pub fn watch_outcomes<'a>(
        &self,
        headers: impl ExactSizeIterator<Item = &'a RequestHeader>,
    ) -> OutcomeWatch {
        let watch = Arc::new(SharedWatch {
            state: Mutex::new(WatchState {
                outcomes: vec![None; headers.len()],
                waiter_count: 0,
            }),
            completion: Notify::new(),
        });
        let mut waiter_count = 0;
        let mut working_set = self.lock();
        for (index, header) in headers.enumerate() {
            let pending = working_set.pending.get_mut(&header.id);
            let Some(pending) = pending.filter(|pending| pending.request.header == *header) else {
                continue;
            };
            // Polls of a request that never finishes would otherwise accumulate.
            if pending.waiters.len() == pending.waiters.capacity() {
                (pending.waiters).retain(|waiter| waiter.watch.strong_count() > 0);
            }
            pending.waiters.push(OutcomeWaiter {
                watch: Arc::downgrade(&watch),
                index,
                outcome: None,
            });
            waiter_count += 1;
        }
        // No waiter ends while the working set is locked.
        watch.lock_state().waiter_count = waiter_count;
        drop(working_set);
        OutcomeWatch(watch)
    }
}

impl OutcomeWatch {
    /// Returns once each watched request has finished, or a snapshot has replaced the state. Cancel-safe.
    pub async fn wait_for_all(&self) {
        while self.0.lock_state().waiter_count > 0 {
            self.0.completion.notified().await;
        }
    }

    /// Returns an item for each header, which is `Some` if its outcome has arrived.
    pub fn into_outcomes(self) -> Vec<Option<Arc<Outcome>>> {
        std::mem::take(&mut self.0.lock_state().outcomes)
    }
}

impl SharedWatch {
    fn lock_state(&self) -> MutexGuard<'_, WatchState> {
        self.state.lock().expect("lock is not poisoned")
    }
}

impl OutcomeWaiter {
    pub(crate) fn complete(mut self, outcome: Arc<Outcome>) {
        self.outcome = Some(outcome);
    }
}

impl Drop for OutcomeWaiter {
    fn drop(&mut self) {
        let Some(watch) = self.watch.upgrade() else {
            return;
        };
        let mut state = watch.lock_state();
        if let Some(slot) = state.outcomes.get_mut(self.index) {
            *slot = self.outcome.take();
        }
        state.waiter_count -= 1;
        let is_complete = state.waiter_count == 0;
        drop(state);
        if is_complete {
            watch.completion.notify_one();
        }
    }
}
