//! Ranks the connected coordinators by their measured results.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use frostproof_protocol::{PublicKey, RequestId, wire::COORDINATOR_HEARTBEAT_INTERVAL_MS};

const STALL_TIMEOUT: Duration = Duration::from_millis(4 * COORDINATOR_HEARTBEAT_INTERVAL_MS);
const MAX_OUTSTANDING_COUNT: usize = 2048;
/// Stays well below the send queue of a link.
const MAX_OUTSTANDING_BYTES: usize = 8 << 20;
/// A coordinator is demoted when its share of late results exceeds the best one's by this much.
const MAX_LATE_RATE_EXCESS: f32 = 0.3;
const LATE_RATE_WEIGHT: f32 = 1.0 / 16.0;
const REQUIRED_PROBE_COUNT: u32 = 3;
const MIN_PROBE_INTERVAL: u64 = 16;
const MAX_PROBE_INTERVAL: u64 = 2048;
/// A coordinator is slow while its share of slow results exceeds the best one's by this much.
const MAX_SLOW_RATE_EXCESS: f32 = 0.3;
const SLOW_RATE_WEIGHT: f32 = 1.0 / 64.0;
/// A slow coordinator ranks as if it had this many more requests, so it takes only the overflow of
/// a heavy load, and a probe every `MIN_PROBE_INTERVAL` dispatches while it is idle.
const SLOW_PENALTY_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct Coordinators {
    states: BTreeMap<PublicKey, CoordinatorState>,
    /// The clock for probes, so that they are a small share of the traffic at any rate.
    dispatch_count: u64,
}

#[derive(Default)]
pub(super) struct CoordinatorState {
    pub(super) outstanding: BTreeSet<RequestId>,
    /// Past their timeout or reported as failed. The coordinator may still finish them.
    overdue: BTreeSet<RequestId>,
    pub(super) latency: Duration,
    outstanding_bytes: usize,
    last_heard_at: Duration,
    last_dispatch_count: u64,
    late_rate: f32,
    slow_rate: f32,
    is_slow: bool,
    probation: Option<Probation>,
}

/// A new or demoted coordinator gets one request at a time, unless no other can take it.
#[derive(Default)]
struct Probation {
    success_count: u32,
    /// In dispatches.
    probe_interval: u64,
}

impl Coordinators {
    pub(super) fn add(&mut self, key: PublicKey, now: Duration) {
        let state = CoordinatorState {
            last_heard_at: now,
            probation: Some(Probation::default()),
            ..CoordinatorState::default()
        };
        self.states.insert(key, state);
    }

    /// Returns the requests that need another coordinator now.
    pub(super) fn remove(&mut self, key: &PublicKey) -> BTreeSet<RequestId> {
        let Some(mut state) = self.states.remove(key) else {
            return BTreeSet::new();
        };
        state.outstanding.extend(self.filter_unheld(state.overdue));
        state.outstanding
    }

    /// Keeps the requests that no coordinator holds. A dispatch of one duplicates no work.
    fn filter_unheld(&self, ids: BTreeSet<RequestId>) -> impl Iterator<Item = RequestId> {
        ids.into_iter().filter(|id| {
            !(self.states.values())
                .any(|state| state.outstanding.contains(id) || state.overdue.contains(id))
        })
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
        (self.states.get(key)).is_some_and(|state| {
            state.probation.is_none() && !state.is_slow && state.has_capacity(now)
        })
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
            let is_demoted = state.probation.as_ref().is_some_and(|probation| {
                !state.is_probe_due(self.dispatch_count, probation.probe_interval)
            });
            let is_penalized =
                state.is_slow && !state.is_probe_due(self.dispatch_count, MIN_PROBE_INTERVAL);
            (
                get_last_dispatch_time(key),
                is_demoted,
                state.outstanding.len() + SLOW_PENALTY_COUNT * usize::from(is_penalized),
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
        state.overdue.remove(&id);
        state.outstanding.insert(id);
        state.outstanding_bytes += size_bytes;
        state.last_dispatch_count = self.dispatch_count;
    }

    pub(super) fn unassign(&mut self, key: &PublicKey, id: &RequestId, size_bytes: usize) {
        if let Some(state) = self.states.get_mut(key)
            && state.outstanding.remove(id)
        {
            state.outstanding_bytes -= size_bytes;
        }
    }

    pub(super) fn add_overdue_request(&mut self, key: &PublicKey, id: RequestId) {
        if let Some(state) = self.states.get_mut(key) {
            state.overdue.insert(id);
        }
    }

    pub(super) fn remove_overdue_request(&mut self, key: &PublicKey, id: &RequestId) {
        if let Some(state) = self.states.get_mut(key) {
            state.overdue.remove(id);
        }
    }

    pub(super) fn record_latency(
        &mut self,
        key: &PublicKey,
        latency: Duration,
        is_slow: bool,
        now: Duration,
    ) {
        let best_slow_rate = self.find_best_rate(key, now, |state| state.slow_rate);
        if let Some(state) = self.states.get_mut(key) {
            state.latency = (state.latency * 15 + latency) / 16;
            state.slow_rate += (f32::from(is_slow) - state.slow_rate) * SLOW_RATE_WEIGHT;
            state.is_slow =
                best_slow_rate.is_some_and(|best| state.slow_rate > best + MAX_SLOW_RATE_EXCESS);
        }
    }

    /// Returns the lowest rate among the coordinators in good standing, other than `key`.
    fn find_best_rate(
        &self,
        key: &PublicKey,
        now: Duration,
        get_rate: fn(&CoordinatorState) -> f32,
    ) -> Option<f32> {
        (self.states.iter())
            .filter(|(other, state)| {
                *other != key && state.probation.is_none() && !state.is_stalled(now)
            })
            .map(|(_, state)| get_rate(state))
            .reduce(f32::min)
    }

    /// Returns whether this result demoted the coordinator.
    pub(super) fn record_result(&mut self, key: &PublicKey, is_late: bool, now: Duration) -> bool {
        let best_late_rate = self.find_best_rate(key, now, |state| state.late_rate);
        let Some(state) = self.states.get_mut(key) else {
            return false;
        };
        match &mut state.probation {
            Some(probation) if is_late => {
                probation.success_count = 0;
                probation.probe_interval =
                    (probation.probe_interval * 2).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            }
            Some(probation) => {
                probation.success_count += 1;
                probation.probe_interval /= 4;
                if probation.success_count >= REQUIRED_PROBE_COUNT {
                    state.probation = None;
                    state.late_rate = best_late_rate.unwrap_or(0.0);
                }
            }
            None => {
                state.late_rate += (f32::from(is_late) - state.late_rate) * LATE_RATE_WEIGHT;
                if best_late_rate.is_some_and(|best| state.late_rate > best + MAX_LATE_RATE_EXCESS)
                {
                    state.probation = Some(Probation::default());
                    return true;
                }
            }
        }
        false
    }

    /// Returns the requests that need another coordinator because theirs has stalled.
    pub(super) fn take_stalled_requests(&mut self, now: Duration) -> Vec<RequestId> {
        let (mut ids, mut overdue) = (Vec::new(), BTreeSet::new());
        for state in self
            .states
            .values_mut()
            .filter(|state| state.is_stalled(now))
        {
            ids.extend(&state.outstanding);
            overdue.append(&mut state.overdue);
        }
        ids.extend(self.filter_unheld(overdue));
        ids
    }

    pub(super) fn get_next_stall_time(&self) -> Option<Duration> {
        let busy = self
            .states
            .values()
            .filter(|state| !state.outstanding.is_empty() || !state.overdue.is_empty());
        busy.map(|state| state.last_heard_at + STALL_TIMEOUT).min()
    }
}

impl CoordinatorState {
    fn is_probe_due(&self, dispatch_count: u64, probe_interval: u64) -> bool {
        self.outstanding.is_empty() && dispatch_count >= self.last_dispatch_count + probe_interval
    }

    fn is_stalled(&self, now: Duration) -> bool {
        now >= self.last_heard_at + STALL_TIMEOUT
    }

    fn has_capacity(&self, now: Duration) -> bool {
        !self.is_stalled(now)
            && self.outstanding.len() < MAX_OUTSTANDING_COUNT
            && self.outstanding_bytes < MAX_OUTSTANDING_BYTES
    }
}
