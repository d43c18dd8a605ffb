//! What the gateway knows of each coordinator: its liveness, its credit and its rating.

mod credit;
mod liveness;
mod rating;
mod total_window;

use std::{
    collections::BTreeSet,
    ops::{Index, IndexMut},
    time::Duration,
};

use frostproof_flow::{LatencyEstimator, compute_outlier_threshold};
use frostproof_protocol::{PublicKey, RequestId};

pub(crate) use self::credit::MAX_CREDIT_BYTES;
use self::{
    credit::CreditWindow,
    liveness::{Liveness, SilenceClock},
    rating::Rating,
    total_window::TotalWindow,
};
pub(super) use self::{
    credit::{BACKFILL_SHARE_DIVISOR, Load, is_medium},
    liveness::{HEARTBEAT_INTERVAL, MAX_SILENCE_TIMEOUT},
};
use super::{MAX_BATCH_SIZE, MIN_MARGIN, trials::Trial};

/// A coordinator keeps its index across links.
pub(super) type CoordinatorIndex = usize;

#[derive(Default)]
pub(super) struct Coordinators {
    states: Vec<CoordinatorState>,
    clock: SilenceClock,
    total_window: TotalWindow,
    dispatch_count: u64,
    /// The time of the last valid signature, or else of the term's start.
    pub last_progress_at: Duration,
    pub term_started_at: Duration,
    /// Whether any coordinator was heard since the leader last compared the gateways' reachability.
    pub has_new_message: bool,
}

pub(super) struct CoordinatorState {
    pub key: PublicKey,
    pub window: CreditWindow,
    /// The requests that it has been sent on this link, and has neither answered nor had cancelled.
    pub request_ids: BTreeSet<RequestId>,
    /// Whether it may still report requests and results that it kept from an earlier leader or link.
    pub may_report_retained: bool,
    /// A link that has carried no `Status` may be dead, so no `Retained` is awaited on it.
    pub has_sent_status: bool,
    pub last_answer_at: Option<Duration>,
    /// When the last dispatch was sent whose lease ended without an answer.
    pub last_ignored_at: Option<Duration>,
    pub has_ready_signers: bool,
    pub latency: LatencyEstimator,
    pub last_dispatch_count: u64,
    pub trial: Option<Trial>,
    is_connected: bool,
    is_silent: bool,
    liveness: Liveness,
    rating: Rating,
}

impl Coordinators {
    pub(super) fn connect(&mut self, key: PublicKey, now: Duration) -> CoordinatorIndex {
        let mut state = CoordinatorState {
            key,
            window: CreditWindow::default(),
            request_ids: BTreeSet::new(),
            may_report_retained: true,
            has_sent_status: false,
            last_answer_at: None,
            last_ignored_at: None,
            has_ready_signers: true,
            latency: LatencyEstimator::default(),
            last_dispatch_count: 0,
            trial: None,
            is_connected: true,
            is_silent: false,
            liveness: Liveness::new(&self.clock, now),
            rating: Rating::default(),
        };
        let Some(index) = self.states.iter().position(|state| state.key == key) else {
            self.states.push(state);
            return self.states.len() - 1;
        };
        let previous = &mut self.states[index];
        assert_eq!(
            previous.window.used,
            Load::default(),
            "the last link's credit was returned"
        );
        // A new link must not end a demotion.
        state.rating = std::mem::take(&mut previous.rating);
        *previous = state;
        index
    }

    /// Demotes a coordinator whose signers may still be reconnecting, if another one is known to work.
    pub(super) fn demote_returning(&mut self, index: CoordinatorIndex) {
        if (self.iter_responsive()).any(|(other_index, state)| {
            other_index != index && state.is_preferred() && state.latency.has_samples()
        }) {
            self.states[index].rating.demote();
        }
    }

    pub(super) fn disconnect(&mut self, index: CoordinatorIndex) {
        self.states[index].is_connected = false;
    }

    pub(super) fn find_connected(&self, key: &PublicKey) -> Option<CoordinatorIndex> {
        (self.states.iter()).position(|state| state.is_connected && state.key == *key)
    }

    /// Returns whether the coordinator had counted as silent.
    pub(super) fn record_message(&mut self, index: CoordinatorIndex, now: Duration) -> bool {
        self.clock.record_message(now);
        self.has_new_message = true;
        if self.states[index].liveness.record_message(&self.clock) {
            self.demote_returning(index);
        }
        std::mem::take(&mut self.states[index].is_silent)
    }

    /// Returns a coordinator that has newly fallen silent.
    pub(super) fn take_silent(&mut self, min_timeout: Duration) -> Option<CoordinatorIndex> {
        let (index, _) = self.iter_responsive().find(|(_, state)| {
            state.liveness.is_silent(&self.clock, min_timeout)
                && (state.liveness).is_silent(&self.clock, 2 * self.compute_common_stall())
        })?;
        self.states[index].is_silent = true;
        Some(index)
    }

    /// Returns the longest stall that most coordinators have had recently. Such stalls show saturated
    /// machines, where moving the requests repeats their work and makes the next stall longer.
    fn compute_common_stall(&self) -> Duration {
        let connected = self.states.iter().filter(|state| state.is_connected);
        let mut stalls =
            Vec::from_iter(connected.map(|state| state.liveness.get_recent_stall(&self.clock)));
        stalls.sort_unstable();
        stalls[(stalls.len() - 1) / 2]
    }

    pub(super) fn iter_responsive(
        &self,
    ) -> impl Iterator<Item = (CoordinatorIndex, &CoordinatorState)> + Clone {
        (self.states.iter().enumerate()).filter(|(_, state)| state.is_connected && !state.is_silent)
    }

    pub(super) fn is_any_heard(&self, now: Duration) -> bool {
        (self.iter_responsive()).any(|(_, state)| state.liveness.is_heard(now, Duration::ZERO))
    }

    /// Returns the coordinators whose messages from a silence of all coordinators may still arrive.
    pub(super) fn iter_recovering(&self, now: Duration) -> impl Iterator<Item = CoordinatorIndex> {
        (0..self.states.len()).filter(move |index| {
            self[*index].is_connected && self[*index].liveness.is_recovering(&self.clock, now)
        })
    }

    /// Returns the coordinators whose links work in both directions, as far as is known.
    pub(super) fn iter_reachable(
        &self,
        now: Duration,
        min_timeout: Duration,
    ) -> impl Iterator<Item = &CoordinatorState> {
        (self.iter_responsive().map(|(_, state)| state)).filter(move |state| {
            state.liveness.is_heard(now, min_timeout)
                && state.last_ignored_at <= state.last_answer_at
        })
    }

    /// Counts only this term.
    pub(super) fn get_silence(&self, index: CoordinatorIndex, now: Duration) -> Duration {
        now.saturating_sub(
            self.term_started_at
                .max(self.states[index].liveness.last_message_at),
        )
    }

    pub(super) fn record_signature(&mut self, now: Duration) {
        self.total_window.record_result(now);
        self.last_progress_at = now;
    }

    pub(super) fn divide_total_window(&mut self) {
        let preferred_count = self
            .iter_responsive()
            .filter(|(_, state)| state.is_preferred())
            .count();
        let request_count = self.total_window.get_request_count() / preferred_count.max(1);
        for state in &mut self.states {
            let is_used = state.is_preferred() || preferred_count == 0;
            state.window.max_request_count =
                (request_count * usize::from(is_used)).max(MAX_BATCH_SIZE);
        }
    }

    pub(super) fn record_dispatch(&mut self, index: CoordinatorIndex) {
        self.dispatch_count += 1;
        self.states[index].last_dispatch_count = self.dispatch_count;
    }

    /// Returns whether `latency` and the coordinator's median are both outliers among the medians.
    /// That finds a slow coordinator where single results vary too much to be outliers.
    pub(super) fn record_latency(&mut self, index: CoordinatorIndex, latency: Duration) -> bool {
        self.states[index].latency.record(latency);
        let latency = latency.min(self.states[index].latency.get_latency());
        let medians = (self.iter_responsive().map(|(_, state)| &state.latency))
            .filter(|estimator| estimator.has_samples())
            .map(LatencyEstimator::get_latency);
        // The spread of so few medians says little, so the margin is at least a quarter.
        compute_outlier_threshold(medians, MIN_MARGIN.max(latency / 4))
            .is_some_and(|threshold| latency > threshold)
    }

    /// Returns whether this result demoted the coordinator.
    pub(super) fn record_result(&mut self, index: CoordinatorIndex, is_late: bool) -> bool {
        let others = (self.iter_responsive())
            .filter(|(other_index, state)| *other_index != index && state.is_preferred());
        let (sum, count) = others.fold((0.0, 0.0), |(sum, count), (_, state)| {
            (sum + state.rating.get_late_rate(), count + 1.0)
        });
        let rating = &mut self.states[index].rating;
        let was_demoted = rating.is_demoted();
        rating.record_result(is_late, (count > 0.0).then(|| sum / count));
        rating.is_demoted() && !was_demoted
    }
}

impl Index<CoordinatorIndex> for Coordinators {
    type Output = CoordinatorState;

    fn index(&self, index: CoordinatorIndex) -> &CoordinatorState {
        &self.states[index]
    }
}

impl IndexMut<CoordinatorIndex> for Coordinators {
    fn index_mut(&mut self, index: CoordinatorIndex) -> &mut CoordinatorState {
        &mut self.states[index]
    }
}

impl CoordinatorState {
    pub(super) fn is_preferred(&self) -> bool {
        self.has_ready_signers && !self.rating.is_demoted()
    }

    pub(super) fn record_heartbeat(&mut self, now: Duration) {
        self.liveness.record_heartbeat(now);
    }
}
