//! The requests of a batch share one timer until it fires, or until they need their own.

use frostproof_protocol::RequestId;
use slab::Slab;

pub(super) type SharedTimerIndex = usize;

#[derive(Default)]
pub(super) struct SharedTimers {
    timers: Slab<SharedTimer>,
}

struct SharedTimer {
    /// Includes the requests that have left.
    request_ids: Vec<RequestId>,
    remaining_count: usize,
}

impl SharedTimers {
    pub(super) fn add_timer(&mut self, capacity: usize) -> SharedTimerIndex {
        self.timers.insert(SharedTimer {
            request_ids: Vec::with_capacity(capacity),
            remaining_count: 0,
        })
    }

    pub(super) fn add_request(&mut self, index: SharedTimerIndex, id: RequestId) {
        self.timers[index].request_ids.push(id);
        self.timers[index].remaining_count += 1;
    }

    /// Returns whether that was the last request, which removes the timer.
    pub(super) fn remove_request(&mut self, index: SharedTimerIndex) -> bool {
        self.timers[index].remaining_count -= 1;
        let is_last = self.timers[index].remaining_count == 0;
        if is_last {
            self.timers.remove(index);
        }
        is_last
    }

    pub(super) fn list_request_ids(&self, index: SharedTimerIndex) -> Vec<RequestId> {
        self.timers[index].request_ids.clone()
    }
}
