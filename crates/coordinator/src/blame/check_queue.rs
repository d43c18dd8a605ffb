//! Attempts whose shares wait for a check. A token bucket bounds what cheaters can make that cost.

use std::{collections::HashMap, time::Duration};

use frostproof_flow::{Cost, FairQueue, ROUND_COST};
use frostproof_node::TokenBucket;
use frostproof_protocol::wire::COORDINATOR_VERIFICATIONS;

/// With their judgements, the equations of this part of the coordinators' budget take about a tenth of a core.
const MIN_BUDGET_DIVISOR: usize = 4;
/// Of this many checks, one goes to each lower urgency that has any, so that no share waits forever.
const CYCLE_LENGTH: usize = 16;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// No retry can avoid the culprit before the check.
    Retry,
    /// The check will probably yield evidence.
    Evidence,
    /// A cheater could hide behind a silent or declining accomplice, or behind another cheater.
    Background,
}

pub struct CheckQueue {
    /// Round counters, by urgency and group index.
    queues: [FairQueue<usize, u64>; 3],
    /// The urgency, the group index and the package's cost of each queued round.
    entries: HashMap<u64, (Urgency, usize, Cost)>,
    /// By group index.
    group_costs: HashMap<usize, Cost>,
    total_cost: Cost,
    /// The index of the queue that goes first, if there is such a queue.
    cycle_index: usize,
    /// One check runs at a time, so that each knows the suspects that the last one found.
    is_running: bool,
    budget: TokenBucket,
    budget_divisor: usize,
}

impl Default for CheckQueue {
    fn default() -> Self {
        Self {
            queues: Default::default(),
            entries: HashMap::new(),
            group_costs: HashMap::new(),
            total_cost: 0,
            cycle_index: 0,
            is_running: false,
            budget: create_budget(MIN_BUDGET_DIVISOR),
            budget_divisor: MIN_BUDGET_DIVISOR,
        }
    }
}

fn create_budget(divisor: usize) -> TokenBucket {
    TokenBucket::new(
        COORDINATOR_VERIFICATIONS.count_per_second / divisor as f64,
        COORDINATOR_VERIFICATIONS.burst_count / divisor as f64,
    )
}

impl CheckQueue {
    pub fn set_coordinator_count(&mut self, coordinator_count: usize) {
        let divisor = coordinator_count.max(MIN_BUDGET_DIVISOR);
        if std::mem::replace(&mut self.budget_divisor, divisor) != divisor {
            self.budget = create_budget(divisor);
        }
    }

    /// Queues the round, unless it is queued with at least this urgency.
    pub fn push(&mut self, round_counter: u64, group_index: usize, cost: Cost, urgency: Urgency) {
        if self
            .entries
            .get(&round_counter)
            .is_none_or(|entry| urgency < entry.0)
        {
            self.remove(round_counter);
            self.entries
                .insert(round_counter, (urgency, group_index, cost));
            *self.group_costs.entry(group_index).or_default() += cost;
            self.total_cost += cost;
            self.queues[urgency as usize].push_sorted(group_index, round_counter, ROUND_COST);
        }
    }

    pub fn remove(&mut self, round_counter: u64) {
        if let Some((urgency, group_index, cost)) = self.entries.remove(&round_counter) {
            self.queues[urgency as usize].remove_sorted(&group_index, &round_counter);
            *self.group_costs.entry(group_index).or_default() -= cost;
            self.total_cost -= cost;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && !self.is_running
    }

    pub fn get_total_cost(&self) -> Cost {
        self.total_cost
    }

    pub fn get_group_cost(&self, group_index: usize) -> Cost {
        self.group_costs.get(&group_index).copied().unwrap_or(0)
    }

    /// Returns when the budget allows the next check. Background checks leave half of the burst.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let index = self
            .queues
            .iter()
            .position(FairQueue::is_ready)
            .filter(|_| !self.is_running)?;
        let is_background = index == Urgency::Background as usize;
        Some(self.budget.get_refill_time(if is_background {
            COORDINATOR_VERIFICATIONS.burst_count / (2 * self.budget_divisor) as f64
        } else {
            1.0
        }))
    }

    /// Returns the round to check now. Follow with [`Self::finish_check`].
    pub fn start_check(&mut self, now: Duration) -> Option<u64> {
        self.get_next_timeout().filter(|time| *time <= now)?;
        let (_, round_counter) = (self.queues.get_mut(self.cycle_index))
            .and_then(FairQueue::pop)
            .or_else(|| self.queues.iter_mut().find_map(FairQueue::pop))?;
        self.cycle_index = (self.cycle_index + 1) % CYCLE_LENGTH;
        self.remove(round_counter);
        self.is_running = true;
        Some(round_counter)
    }

    pub fn finish_check(&mut self, now: Duration, equation_count: u32) {
        assert!(std::mem::take(&mut self.is_running));
        self.budget.add_tokens(now, -f64::from(equation_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_coordinators_together_stay_within_one_budget() {
        for coordinator_count in [1, 4, 12, 50] {
            let mut queue = CheckQueue::default();
            queue.set_coordinator_count(coordinator_count);
            (0..5000).for_each(|counter| queue.push(counter, 0, ROUND_COST, Urgency::Retry));
            let mut equation_count = 0;
            while let Some(now) = queue.get_next_timeout().filter(|time| time.as_secs() < 1) {
                queue.start_check(now).unwrap();
                queue.finish_check(now, 1);
                equation_count += coordinator_count;
            }
            assert!(
                (800..=3600).contains(&equation_count),
                "{coordinator_count}: {equation_count}"
            );
        }
    }

    #[test]
    fn endless_urgent_checks_starve_no_other() {
        let mut queue = CheckQueue::default();
        queue.push(0, 0, ROUND_COST, Urgency::Background);
        queue.push(1, 0, ROUND_COST, Urgency::Evidence);
        let (mut now, mut round_counters) = (Duration::ZERO, Vec::new());
        for round_counter in 2..100 {
            queue.push(round_counter, 1, ROUND_COST, Urgency::Retry);
            now = now.max(queue.get_next_timeout().unwrap());
            round_counters.push(queue.start_check(now).unwrap());
            queue.finish_check(now, 100);
        }
        assert!(round_counters.contains(&0) && round_counters.contains(&1));
    }
}
