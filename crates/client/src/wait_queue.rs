//! Chooses which of an owner's waiting calls gets the next permit.
//!
//! Oldest first starves no call, but under lasting overload it sends each just before its timeout.
//! Newest first avoids that, but starves the oldest calls of a closed loop, where each call that
//! ends is followed by a new one. So the newest goes first only while the queue is too long to be
//! served within half of the timeout.

use std::{collections::VecDeque, time::Duration};

use tokio::{sync::oneshot::Sender, time::Instant};

struct Waiter {
    sender: Sender<()>,
    queued_at: Instant,
    /// Half of the time from `queued_at` to the call's deadline.
    max_wait_time: Duration,
    /// The queue's count at `queued_at`.
    served_count: u64,
}

/// Both queues are oldest first, and may contain cancelled calls.
#[derive(Default)]
pub(crate) struct WaitQueue {
    /// Those that have exceeded their `max_wait_time`.
    late_waiters: VecDeque<Waiter>,
    waiters: VecDeque<Waiter>,
    served_count: u64,
    /// Whether a late call has been cancelled since `late_waiters` was last empty.
    has_timeouts: bool,
}

impl WaitQueue {
    /// Calls without a `deadline` are served in order.
    pub fn push_waiter(&mut self, sender: Sender<()>, deadline: Option<Instant>) {
        let now = Instant::now();
        self.update_queues(now);
        self.waiters.push_back(Waiter {
            sender,
            queued_at: now,
            max_wait_time: deadline.map_or(Duration::MAX, |deadline| (deadline - now) / 2),
            served_count: self.served_count,
        });
    }

    pub fn pop_waiter(&mut self) -> Option<Sender<()>> {
        let now = Instant::now();
        self.update_queues(now);
        let waiter = if self.is_overloaded(now) {
            (self.waiters.pop_back()).or_else(|| self.late_waiters.pop_back())
        } else if self.has_timeouts {
            // A slight overload keeps the queue short only because late calls time out.
            (self.waiters.pop_front()).or_else(|| self.late_waiters.pop_back())
        } else {
            (self.late_waiters.pop_front()).or_else(|| self.waiters.pop_front())
        }?;
        self.served_count += u64::from(!waiter.sender.is_closed());
        Some(waiter.sender)
    }

    fn update_queues(&mut self, now: Instant) {
        let is_late = |waiter: &Waiter| now - waiter.queued_at > waiter.max_wait_time;
        while let Some(waiter) =
            (self.waiters).pop_front_if(|waiter| waiter.sender.is_closed() || is_late(waiter))
        {
            if is_late(&waiter) {
                self.late_waiters.push_back(waiter);
            }
        }
        while (self
            .late_waiters
            .pop_front_if(|waiter| waiter.sender.is_closed()))
        .is_some()
        {
            self.has_timeouts = true;
        }
        self.has_timeouts &= !self.late_waiters.is_empty();
    }

    /// Returns whether the queue takes longer than the oldest call's `max_wait_time`, at the rate
    /// since that call's arrival.
    fn is_overloaded(&self, now: Instant) -> bool {
        (self.late_waiters.front().or(self.waiters.front())).is_some_and(|oldest| {
            let waiter_count = self.late_waiters.len() + self.waiters.len();
            let served_count = self.served_count - oldest.served_count + 1;
            (now - oldest.queued_at).as_secs_f64() * waiter_count as f64
                > oldest.max_wait_time.as_secs_f64() * served_count as f64
        })
    }
}
