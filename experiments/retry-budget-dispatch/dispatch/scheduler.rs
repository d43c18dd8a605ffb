//! Decides which queued request is dispatched next, and how many are in flight (`journal/overload.md`).

use std::time::Duration;

use frostproof_node::TokenBucket;
use frostproof_protocol::{Name, RequestId};

use super::fair_queue::FairQueue;

/// Requests in flight, without retries. More would only queue in coordinators and signers, where
/// their timeouts cause repeated work.
const TOTAL_WINDOW_SIZE: usize = 2048;
/// Keeps a large release from filling its members' queues, which they share with other groups.
const GROUP_WINDOW_SIZE: usize = 256;
const BACKFILL_WINDOW_SIZE: usize = 64;
/// A group's members wake once for all requests of its turn, so a backlog is cheaper to sign.
const MAX_TURN_SIZE: usize = 16;
/// While requests of both priorities wait.
const NORMAL_DISPATCHES_PER_BACKFILL: usize = 15;
/// Retries are limited to a base rate plus one for every few first dispatches.
const RETRY_BURST_SIZE: f64 = 512.0;
const RETRIES_PER_SECOND: f64 = 100.0;
const RETRIES_PER_DISPATCH: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueueKind {
    Retry,
    Normal,
    Backfill,
}

pub(super) struct Scheduler {
    /// Indexed by `QueueKind`. A finished request's entry stays until it is popped.
    queues: [FairQueue; 3],
    retry_budget: TokenBucket,
    /// Backfill goes first again after this many normal dispatches.
    backfill_debt: usize,
}

/// One group's right to dispatch consecutive requests.
pub(super) struct Turn {
    pub(super) queue: QueueKind,
    pub(super) group: Name,
    remaining_count: usize,
}

impl Scheduler {
    pub(super) fn new() -> Self {
        Self {
            queues: [GROUP_WINDOW_SIZE, GROUP_WINDOW_SIZE, BACKFILL_WINDOW_SIZE]
                .map(FairQueue::new),
            retry_budget: TokenBucket::new(RETRIES_PER_SECOND, RETRY_BURST_SIZE),
            backfill_debt: 0,
        }
    }

    pub(super) fn get_queue(&mut self, queue: QueueKind) -> &mut FairQueue {
        &mut self.queues[queue as usize]
    }

    /// Returns when the budget allows the next retry, if one is queued.
    pub(super) fn get_retry_time(&self) -> Option<Duration> {
        (self.queues[QueueKind::Retry as usize].is_ready())
            .then(|| self.retry_budget.get_refill_time(1.0))
    }

    pub(super) fn start_turn(&mut self, now: Duration) -> Option<Turn> {
        use QueueKind::{Backfill, Normal, Retry};
        let [_, normal, backfill] = self.queues.each_ref().map(FairQueue::get_in_flight_count);
        // A turn must leave its group with no more in flight than was free, so that slow groups
        // cannot fill the window.
        let group_limit = (TOTAL_WINDOW_SIZE + 1).saturating_sub(normal + backfill + MAX_TURN_SIZE);
        let order = match self.backfill_debt {
            0 => [Retry, Backfill, Normal],
            _ => [Retry, Normal, Backfill],
        };
        order.into_iter().find_map(|queue| {
            let limit = match queue {
                Retry => self.is_within_budget(queue, now).then_some(usize::MAX)?,
                Normal | Backfill => group_limit,
            };
            Some(Turn {
                queue,
                group: self.get_queue(queue).start_turn(limit)?,
                remaining_count: MAX_TURN_SIZE,
            })
        })
    }

    /// Returns the next request of `turn`, which is in flight until its queue releases it.
    pub(super) fn pop_request(&mut self, turn: &mut Turn, now: Duration) -> Option<RequestId> {
        turn.remaining_count = turn.remaining_count.checked_sub(1)?;
        if !self.is_within_budget(turn.queue, now) {
            return None;
        }
        self.get_queue(turn.queue).pop(&turn.group)
    }

    pub(super) fn record_dispatch(&mut self, queue: QueueKind, now: Duration) {
        let retry_tokens = match queue {
            QueueKind::Retry => -1.0,
            QueueKind::Normal | QueueKind::Backfill => RETRIES_PER_DISPATCH,
        };
        self.retry_budget.add_tokens(now, retry_tokens);
        self.backfill_debt = match queue {
            QueueKind::Retry => self.backfill_debt,
            QueueKind::Normal => self.backfill_debt.saturating_sub(1),
            QueueKind::Backfill => (self.backfill_debt + NORMAL_DISPATCHES_PER_BACKFILL)
                .min(MAX_TURN_SIZE * NORMAL_DISPATCHES_PER_BACKFILL),
        };
    }

    fn is_within_budget(&self, queue: QueueKind, now: Duration) -> bool {
        queue != QueueKind::Retry || self.retry_budget.has_tokens(now, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enqueue_requests(scheduler: &mut Scheduler, queue: QueueKind, group: &str, count: usize) {
        let group = group.parse().unwrap();
        for _ in 0..count {
            (scheduler.get_queue(queue)).push_back(&group, RequestId(Default::default()));
        }
    }

    /// Dispatches until nothing is allowed, and returns each turn's group and request count.
    fn run_turns(scheduler: &mut Scheduler) -> Vec<(String, usize)> {
        let mut turns = Vec::new();
        while let Some(mut turn) = scheduler.start_turn(Duration::ZERO) {
            let mut count = 0;
            while scheduler.pop_request(&mut turn, Duration::ZERO).is_some() {
                scheduler.record_dispatch(turn.queue, Duration::ZERO);
                count += 1;
            }
            turns.push((turn.group.to_string(), count));
        }
        turns
    }

    fn count_dispatches(turns: &[(String, usize)]) -> usize {
        turns.iter().map(|(_, count)| count).sum()
    }

    #[test]
    fn groups_take_turns_of_several_requests() {
        let mut scheduler = Scheduler::new();
        for (group, count) in [("a", 40), ("b", 1), ("c", 20)] {
            enqueue_requests(&mut scheduler, QueueKind::Normal, group, count);
        }
        let expected = [
            ("a", 16),
            ("b", 1),
            ("c", 16),
            ("a", 16),
            ("c", 4),
            ("a", 8),
        ];
        assert_eq!(
            run_turns(&mut scheduler),
            expected.map(|(group, count)| (group.to_owned(), count))
        );
    }

    #[test]
    fn full_window_reopens_for_a_whole_turn_and_admits_retries() {
        let mut scheduler = Scheduler::new();
        for index in 0..200 {
            enqueue_requests(&mut scheduler, QueueKind::Normal, &format!("g{index}"), 16);
        }
        assert_eq!(count_dispatches(&run_turns(&mut scheduler)), 2048);
        for release_count in 1..=16 {
            (scheduler.get_queue(QueueKind::Normal)).release(&"g0".parse().unwrap());
            let expected = if release_count == 16 { 16 } else { 0 };
            assert_eq!(count_dispatches(&run_turns(&mut scheduler)), expected);
        }
        enqueue_requests(&mut scheduler, QueueKind::Retry, "g1", 3);
        assert_eq!(run_turns(&mut scheduler), [("g1".to_owned(), 3)]);
    }

    #[test]
    fn stuck_groups_leave_room_for_another_group() {
        let mut scheduler = Scheduler::new();
        for index in 0..50 {
            enqueue_requests(&mut scheduler, QueueKind::Normal, &format!("g{index}"), 300);
        }
        assert!(count_dispatches(&run_turns(&mut scheduler)) > 1900);
        enqueue_requests(&mut scheduler, QueueKind::Normal, "other", 1);
        assert_eq!(run_turns(&mut scheduler), [("other".to_owned(), 1)]);
    }

    #[test]
    fn backfill_gets_one_dispatch_in_sixteen() {
        let mut scheduler = Scheduler::new();
        for index in 0..200 {
            enqueue_requests(&mut scheduler, QueueKind::Normal, &format!("n{index}"), 16);
            enqueue_requests(
                &mut scheduler,
                QueueKind::Backfill,
                &format!("b{index}"),
                16,
            );
        }
        let mut turns = run_turns(&mut scheduler);
        turns.retain(|(group, _)| group.starts_with('b'));
        assert_eq!(count_dispatches(&turns), 2048 / 16);
    }

    #[test]
    fn retry_budget_ends_a_turn() {
        let mut scheduler = Scheduler::new();
        for index in 0..100 {
            enqueue_requests(&mut scheduler, QueueKind::Retry, &format!("g{index}"), 10);
        }
        assert_eq!(count_dispatches(&run_turns(&mut scheduler)), 512);
        assert!(scheduler.get_retry_time() > Some(Duration::ZERO));
    }
}
