//! Requests that wait for an attempt: one FIFO queue per group and class, served round-robin.

use std::collections::VecDeque;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Retry,
    Fallback,
    Normal,
    Backfill,
}

pub const CLASSES: [Class; 4] = [
    Class::Retry,
    Class::Fallback,
    Class::Normal,
    Class::Backfill,
];

#[derive(Default)]
struct GroupQueue {
    /// May hold the serial numbers of finished requests, which are skipped at the front.
    request_serials: VecDeque<u64>,
    /// The queue waits for capacity. A non-empty queue is either blocked or runnable.
    is_blocked: bool,
}

#[derive(Default)]
pub struct Queues {
    /// By group index and class.
    group_queues: Vec<[GroupQueue; CLASSES.len()]>,
    /// The group indices of the runnable queues of each class.
    runnable_groups: [VecDeque<usize>; CLASSES.len()],
}

impl Queues {
    pub fn add_group(&mut self) {
        self.group_queues.push(Default::default());
    }

    pub fn push_request(&mut self, group_index: usize, class: Class, request_serial: u64) {
        let queue = &mut self.group_queues[group_index][class as usize];
        if queue.request_serials.is_empty() {
            self.runnable_groups[class as usize].push_back(group_index);
        }
        queue.request_serials.push_back(request_serial);
    }

    /// Returns the group index and the request serial number that are next in `class`.
    pub fn peek_request(&self, class: Class) -> Option<(usize, u64)> {
        let group_index = *self.runnable_groups[class as usize].front()?;
        let queue = &self.group_queues[group_index][class as usize];
        Some((group_index, *queue.request_serials.front()?))
    }

    /// Removes the next request of `class`, and moves its group behind the others.
    pub fn pop_request(&mut self, class: Class) {
        let runnable_groups = &mut self.runnable_groups[class as usize];
        let Some(group_index) = runnable_groups.pop_front() else {
            return;
        };
        let request_serials = &mut self.group_queues[group_index][class as usize].request_serials;
        request_serials.pop_front();
        if request_serials.is_empty() {
            request_serials.shrink_to(4);
        } else {
            runnable_groups.push_back(group_index);
        }
    }

    /// Blocks the queue that is next in `class` until its group is woken.
    pub fn block_queue(&mut self, class: Class) {
        if let Some(group_index) = self.runnable_groups[class as usize].pop_front() {
            self.group_queues[group_index][class as usize].is_blocked = true;
        }
    }

    pub fn wake_group(&mut self, group_index: usize) {
        let queues = self.group_queues[group_index].iter_mut();
        for (queue, runnable_groups) in queues.zip(&mut self.runnable_groups) {
            if std::mem::take(&mut queue.is_blocked) {
                runnable_groups.push_back(group_index);
            }
        }
    }

    pub fn get_queued_count(&self, group_index: usize) -> usize {
        (self.group_queues[group_index].iter())
            .map(|queue| queue.request_serials.len())
            .sum()
    }

    pub fn clear(&mut self) {
        self.group_queues.fill_with(Default::default);
        self.runnable_groups = Default::default();
    }
}
