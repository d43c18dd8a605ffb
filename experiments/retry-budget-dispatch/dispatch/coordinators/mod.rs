//! Selects among the connected coordinators, by their assigned requests and their ratings.

mod assignments;
mod rating;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use frostproof_protocol::{PublicKey, RequestId, wire::COORDINATOR_HEARTBEAT_INTERVAL_MS};

use self::{assignments::Assignments, rating::Rating};

const STALL_TIMEOUT: Duration = Duration::from_millis(4 * COORDINATOR_HEARTBEAT_INTERVAL_MS);

#[derive(Default)]
pub(super) struct Coordinators {
    states: BTreeMap<PublicKey, CoordinatorState>,
    /// The clock for probes, so that they are a small share of the traffic at any rate.
    dispatch_count: u64,
}

pub(super) struct CoordinatorState {
    assignments: Assignments,
    rating: Rating,
    last_heard_at: Duration,
    last_dispatch_count: u64,
}

impl Coordinators {
    pub(super) fn add(&mut self, key: PublicKey, now: Duration) {
        let state = CoordinatorState {
            assignments: Assignments::default(),
            rating: Rating::new(),
            last_heard_at: now,
            last_dispatch_count: 0,
        };
        self.states.insert(key, state);
    }

    /// Returns the requests that need another coordinator now.
    pub(super) fn remove(&mut self, key: &PublicKey) -> BTreeSet<RequestId> {
        let Some(mut state) = self.states.remove(key) else {
            return BTreeSet::new();
        };
        let overdue = self.filter_unheld(state.assignments.take_overdue());
        state
            .assignments
            .iter_outstanding()
            .chain(overdue)
            .collect()
    }

    /// Keeps the requests that no coordinator holds. A dispatch of one duplicates no work.
    fn filter_unheld(&self, ids: BTreeSet<RequestId>) -> impl Iterator<Item = RequestId> {
        ids.into_iter()
            .filter(|id| !(self.states.values()).any(|state| state.assignments.contains(id)))
    }

    pub(super) fn get_states(&self) -> &BTreeMap<PublicKey, CoordinatorState> {
        &self.states
    }

    pub(super) fn record_message(&mut self, key: &PublicKey, now: Duration) {
        if let Some(state) = self.states.get_mut(key) {
            state.last_heard_at = now;
        }
    }

    pub(super) fn iter_responsive(&self, now: Duration) -> impl Iterator<Item = &PublicKey> {
        self.states
            .iter()
            .filter(move |(_, state)| !state.is_stalled(now))
            .map(|(key, _)| key)
    }

    pub(super) fn has_capacity(&self, now: Duration) -> bool {
        self.states.values().any(|state| state.has_capacity(now))
    }

    pub(super) fn can_take_batch(&self, key: &PublicKey, now: Duration) -> bool {
        (self.states.get(key))
            .is_some_and(|state| state.rating.can_take_batch() && state.has_capacity(now))
    }

    /// Prefers the coordinator that has not had the request for longest, so that retries cycle through all.
    pub(super) fn select(
        &self,
        now: Duration,
        get_last_dispatch_time: impl Fn(&PublicKey) -> Option<Duration>,
    ) -> Option<PublicKey> {
        let candidates = self
            .states
            .iter()
            .filter(|(_, state)| state.has_capacity(now));
        let best = candidates.min_by_key(|(key, state)| {
            let outstanding_count = state.assignments.get_outstanding_count();
            let idle_dispatch_count =
                (outstanding_count == 0).then(|| self.dispatch_count - state.last_dispatch_count);
            (
                get_last_dispatch_time(key),
                state.rating.is_demoted(idle_dispatch_count),
                outstanding_count + state.rating.get_penalty_count(idle_dispatch_count),
                state.last_dispatch_count,
            )
        });
        best.map(|(key, _)| *key)
    }

    pub(super) fn assign(&mut self, key: &PublicKey, id: RequestId, size_bytes: usize) {
        self.dispatch_count += 1;
        let state = self
            .states
            .get_mut(key)
            .expect("a selected coordinator is connected");
        state.assignments.assign(id, size_bytes);
        state.last_dispatch_count = self.dispatch_count;
    }

    pub(super) fn unassign(&mut self, key: &PublicKey, id: &RequestId, size_bytes: usize) {
        if let Some(state) = self.states.get_mut(key) {
            state.assignments.unassign(id, size_bytes);
        }
    }

    pub(super) fn add_overdue_request(&mut self, key: &PublicKey, id: RequestId) {
        if let Some(state) = self.states.get_mut(key) {
            state.assignments.add_overdue(id);
        }
    }

    pub(super) fn remove_overdue_request(&mut self, key: &PublicKey, id: &RequestId) {
        if let Some(state) = self.states.get_mut(key) {
            state.assignments.remove_overdue(id);
        }
    }

    pub(super) fn record_latency(
        &mut self,
        key: &PublicKey,
        latency: Duration,
        is_slow: bool,
        now: Duration,
    ) {
        let best_slow_rate = self.find_best_rate(key, now, Rating::get_slow_rate);
        if let Some(state) = self.states.get_mut(key) {
            state
                .rating
                .record_latency(latency, is_slow, best_slow_rate);
        }
    }

    /// Returns the lowest rate among the coordinators in good standing, other than `key`.
    fn find_best_rate(
        &self,
        key: &PublicKey,
        now: Duration,
        get_rate: fn(&Rating) -> f32,
    ) -> Option<f32> {
        (self.states.iter())
            .filter(|(other, state)| {
                *other != key && !state.rating.is_on_probation() && !state.is_stalled(now)
            })
            .map(|(_, state)| get_rate(&state.rating))
            .reduce(f32::min)
    }

    /// Returns whether this result demoted the coordinator.
    pub(super) fn record_result(&mut self, key: &PublicKey, is_late: bool, now: Duration) -> bool {
        let best_late_rate = self.find_best_rate(key, now, Rating::get_late_rate);
        (self.states.get_mut(key))
            .is_some_and(|state| state.rating.record_result(is_late, best_late_rate))
    }

    /// Returns the requests that need another coordinator because theirs has stalled.
    pub(super) fn take_stalled_requests(&mut self, now: Duration) -> Vec<RequestId> {
        let (mut ids, mut overdue) = (Vec::new(), BTreeSet::new());
        for state in self
            .states
            .values_mut()
            .filter(|state| state.is_stalled(now))
        {
            ids.extend(state.assignments.iter_outstanding());
            overdue.append(&mut state.assignments.take_overdue());
        }
        ids.extend(self.filter_unheld(overdue));
        ids
    }

    pub(super) fn get_next_stall_time(&self) -> Option<Duration> {
        let busy = self
            .states
            .values()
            .filter(|state| !state.assignments.is_empty());
        busy.map(|state| state.last_heard_at + STALL_TIMEOUT).min()
    }
}

impl CoordinatorState {
    pub(super) fn get_outstanding_count(&self) -> usize {
        self.assignments.get_outstanding_count()
    }

    pub(super) fn get_latency(&self) -> Duration {
        self.rating.get_latency()
    }

    fn is_stalled(&self, now: Duration) -> bool {
        now >= self.last_heard_at + STALL_TIMEOUT
    }

    fn has_capacity(&self, now: Duration) -> bool {
        !self.is_stalled(now) && self.assignments.has_capacity()
    }
}
