//! What the gateway knows of each coordinator: its liveness, its distance, its credit and its rating.

mod credit;
mod distance;
mod liveness;
mod rating;
mod reservation;
mod start;
mod total_window;

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use foldhash::HashSet;
use frostproof_flow::{LatencyEstimator, subtract_reserve};
use frostproof_protocol::{PublicKey, RequestId, wire::TrafficClass};

pub(crate) use self::credit::MAX_CREDIT_BYTES;
use self::{
    credit::CreditWindow,
    distance::Distance,
    liveness::{Liveness, SilenceClock},
    rating::{Rating, SOLE_COORDINATOR_LATE_RATE},
};
pub(super) use self::{
    credit::{Load, is_medium},
    liveness::{HEARTBEAT_INTERVAL, Health, MAX_SILENCE_TIMEOUT},
    total_window::TotalWindow,
};
use super::{
    MIN_MARGIN, TURN_SIZE, backfill_window::BulkLoad, batches::SINGLE_RUN_SIZE,
    shadow_requests::ShadowRequest,
};

/// A coordinator keeps its index across links.
pub(super) type CoordinatorIndex = usize;

#[derive(Default)]
pub(super) struct Coordinators {
    states: Vec<CoordinatorState>,
    clock: SilenceClock,
    /// Of the live requests.
    total_window: TotalWindow,
    /// The longest `signing_delay` of the preferred coordinators.
    max_signing_delay: Duration,
    dispatch_count: u64,
    pub term_started_at: Duration,
    /// By class: how long after that the leader waits for `Retained`.
    pub adoption_timeouts: [Duration; 3],
    /// Whether any coordinator was heard since the leader last compared the gateways' reachability.
    pub has_new_message: bool,
    /// Set while coordinators that have started together share the backlog.
    joint_start_ends_at: Option<Duration>,
}

pub(super) struct CoordinatorState {
    pub key: PublicKey,
    pub window: CreditWindow,
    /// The requests that it has been sent on this link, and has neither answered nor had cancelled.
    pub request_ids: HashSet<RequestId>,
    /// Whether it may still report requests and results that it kept from an earlier leader or link.
    pub may_report_retained: bool,
    /// A link that has carried no `Status` may be dead, so no `Retained` is awaited on it.
    pub has_sent_status: bool,
    pub last_answer_at: Option<Duration>,
    /// When the last dispatch was sent whose lease ended without an answer.
    pub last_ignored_at: Option<Duration>,
    pub has_ready_signers: bool,
    /// No `Status` on this link has reported signers, and one has reported none or the leader awaits the first.
    pub is_starting: bool,
    pub latency: LatencyEstimator,
    pub last_dispatch_count: u64,
    pub shadow_request: Option<ShadowRequest>,
    /// Whether live requests go to it first: it is preferred, no other preferred coordinator has a
    /// clearly shorter signing delay, and it is not left to backfill.
    pub is_nearest: bool,
    /// Whether backfill avoids it, so that no live package queues behind backfill's on its links.
    pub is_reserved: bool,
    pub distance: Distance,
    pub is_connected: bool,
    pub obeys_permits: bool,
    health: Health,
    liveness: Liveness,
    pub rating: Rating,
}

impl Coordinators {
    pub(super) fn connect(&mut self, key: PublicKey, now: Duration) -> CoordinatorIndex {
        let mut state = CoordinatorState {
            key,
            window: CreditWindow::default(),
            request_ids: HashSet::default(),
            may_report_retained: true,
            has_sent_status: false,
            last_answer_at: None,
            last_ignored_at: None,
            has_ready_signers: true,
            is_starting: false,
            latency: LatencyEstimator::default(),
            last_dispatch_count: 0,
            shadow_request: None,
            is_nearest: false,
            is_reserved: false,
            distance: Distance::default(),
            is_connected: true,
            obeys_permits: false,
            health: Health::Heard,
            liveness: Liveness::new(&self.clock, now),
            rating: Rating::default(),
        };
        let Some(index) = self.states.iter().position(|state| state.key == key) else {
            self.states.push(state);
            return self.states.len() - 1;
        };
        let previous = &mut self.states[index];
        assert_eq!(
            previous.window.count_active(),
            0,
            "the last link's credit was returned"
        );
        // A new link must not end a demotion.
        state.rating = std::mem::take(&mut previous.rating);
        *previous = state;
        index
    }

    /// Demotes a coordinator whose signers may still be reconnecting, if another one is known to work.
    pub(super) fn demote_returning(&mut self, index: CoordinatorIndex) {
        if !self.is_in_joint_start()
            && (self.iter_responsive()).any(|(other_index, state)| {
                other_index != index && state.is_preferred() && state.latency.has_samples()
            })
        {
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
        self.joint_start_ends_at.take_if(|ends_at| *ends_at <= now);
        if self.states[index].liveness.record_message(&self.clock, now) {
            self.demote_returning(index);
        }
        std::mem::replace(&mut self.states[index].health, Health::Heard) != Health::Heard
    }

    /// Returns a coordinator whose health has worsened since the last call.
    pub(super) fn take_silent(
        &mut self,
        live_latency: Duration,
    ) -> Option<(CoordinatorIndex, Health)> {
        let connected =
            (self.states.iter_mut().enumerate()).filter(|(_, state)| state.is_connected);
        for (index, state) in connected {
            let health = state.liveness.assess_health(&self.clock, live_latency);
            if health > state.health {
                state.health = health;
                return Some((index, health));
            }
        }
        None
    }

    /// Sums over the coordinators that may still be working on their requests.
    pub(super) fn sum_in_use(&self, get_count: impl Fn(CoordinatorIndex) -> usize) -> usize {
        (0..self.states.len())
            .filter(|index| self[*index].is_connected && self[*index].health != Health::Failed)
            .map(get_count)
            .sum()
    }

    pub(super) fn count_active(&self, class: TrafficClass) -> usize {
        self.sum_in_use(|index| self[index].window.active[class].request_count)
    }

    pub(super) fn get_bulk_load(&self) -> BulkLoad {
        BulkLoad {
            backfill_count: self.count_active(TrafficClass::Backfill),
            release_count: self.count_active(TrafficClass::Release),
        }
    }

    pub(super) fn count_nearest(&self) -> usize {
        self.iter_responsive()
            .filter(|(_, state)| state.is_nearest)
            .count()
    }

    pub(super) fn has_free_credit(&self, class: TrafficClass) -> bool {
        (self.iter_responsive()).any(|(_, state)| state.window.get_free_count(class) >= TURN_SIZE)
    }

    /// Returns the part of the total window that single requests and releases each leave to the other.
    pub(super) fn get_live_reserve(&self) -> usize {
        let request_count = self.total_window.get_request_count();
        request_count - subtract_reserve(request_count)
    }

    /// Returns the keys of the coordinators to which a ping is due.
    pub(super) fn take_pings(&mut self, now: Duration) -> Vec<PublicKey> {
        (self.states.iter_mut().filter(|state| state.is_connected))
            .filter_map(|state| state.distance.take_ping(now).then_some(state.key))
            .collect()
    }

    fn get_min_signing_delay(&self) -> Option<Duration> {
        (self
            .iter_responsive()
            .filter(|(_, state)| state.is_preferred()))
        .filter_map(|(_, state)| state.distance.get_signing_delay())
        .min()
    }

    pub(super) fn get_max_signing_delay(&self) -> Duration {
        self.max_signing_delay
    }

    pub(super) fn iter_responsive(
        &self,
    ) -> impl Iterator<Item = (CoordinatorIndex, &CoordinatorState)> + Clone {
        (self.states.iter().enumerate())
            .filter(|(_, state)| state.is_connected && state.health == Health::Heard)
    }

    /// Returns the age of this term, while some responsive coordinator has not sent `Retained`.
    pub(super) fn get_handover_duration(&self, now: Duration) -> Option<Duration> {
        (self
            .iter_responsive()
            .any(|(_, state)| state.may_report_retained))
        .then(|| now.saturating_sub(self.term_started_at))
    }

    pub(super) fn is_working(&self, index: CoordinatorIndex) -> bool {
        let state = &self[index];
        state.is_connected && state.health == Health::Heard && state.has_ready_signers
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
            state.liveness.is_heard(now, min_timeout) && !state.has_ignored_dispatch()
        })
    }

    /// Counts only this term.
    pub(super) fn get_silence(&self, index: CoordinatorIndex, now: Duration) -> Duration {
        now.saturating_sub(
            self.term_started_at
                .max(self.states[index].liveness.last_message_at),
        )
    }

    pub(super) fn record_signature(&mut self, now: Duration, class: TrafficClass) {
        if class != TrafficClass::Backfill {
            self.total_window.record_result(now, self.max_signing_delay);
        }
    }

    /// Finds the nearest coordinators, and divides the total window among them.
    pub(super) fn update_windows(&mut self, expects_live_requests: bool) {
        let min_delay = self.get_min_signing_delay().unwrap_or_default();
        self.max_signing_delay = Duration::ZERO;
        let is_in_joint_start = self.is_in_joint_start();
        for state in &mut self.states {
            let is_preferred =
                state.is_connected && state.health == Health::Heard && state.is_preferred();
            let delay = state
                .distance
                .get_signing_delay()
                .filter(|_| is_preferred)
                .unwrap_or_default();
            state.is_nearest =
                is_preferred && (is_in_joint_start || delay <= min_delay + MIN_MARGIN);
            state.is_reserved = false;
            self.max_signing_delay = self.max_signing_delay.max(delay);
        }
        if expects_live_requests {
            self.reserve_for_live_requests(min_delay);
        }
        let nearest_count = self.count_nearest();
        let part_count = nearest_count + self.count_awaited();
        let request_count = self.total_window.get_request_count() / part_count.max(1);
        for state in &mut self.states {
            let get_max_count = |is_used: bool, count: usize| match !state.is_starting
                && (is_used || nearest_count == 0)
            {
                true => count.max(SINGLE_RUN_SIZE),
                false => SINGLE_RUN_SIZE,
            };
            state.window.max_live_count = get_max_count(state.is_nearest, request_count);
            state.window.max_backfill_count =
                get_max_count(state.is_proven() && !state.is_reserved, usize::MAX);
        }
    }

    pub(super) fn record_dispatch(&mut self, index: CoordinatorIndex) {
        self.dispatch_count += 1;
        self.states[index].last_dispatch_count = self.dispatch_count;
    }

    /// Returns `latency` less what the coordinator's stated distance adds to the nearest one's. Selection
    /// has allowed for that, and a demotion would only keep backfill from it.
    pub(super) fn subtract_distance(&self, index: CoordinatorIndex, latency: Duration) -> Duration {
        let delays = self[index]
            .distance
            .get_signing_delay()
            .zip(self.get_min_signing_delay());
        latency.saturating_sub(delays.map_or(Duration::ZERO, |(own, min)| own.saturating_sub(min)))
    }

    /// Returns what a request would lose by going to the nearest other coordinator. A result that is
    /// late by less is no reason to send requests there.
    pub(super) fn compute_detour(&self, index: CoordinatorIndex) -> Duration {
        let others = (self.iter_responsive())
            .filter(|(other_index, state)| *other_index != index && state.is_preferred());
        let other_delays = others.map(|(_, state)| state.distance.get_signing_delay());
        (other_delays.min().flatten())
            .zip(self[index].distance.get_signing_delay())
            .map_or(Duration::ZERO, |(other, own)| other.saturating_sub(own))
    }

    /// Returns whether `latency` and the coordinator's median both clearly exceed what is expected
    /// of another. That finds a slow coordinator where single results vary too much to be outliers,
    /// and one that understates its signing delay.
    pub(super) fn record_latency(&mut self, index: CoordinatorIndex, latency: Duration) -> bool {
        self.states[index].latency.record(latency);
        let latency = latency.min(self.states[index].latency.get_latency());
        let latency = self.subtract_distance(index, latency);
        let others = (self.iter_responsive())
            .filter(|(other_index, state)| *other_index != index && state.is_preferred());
        let expected_latencies = others.filter_map(|(_, state)| {
            let median = state
                .latency
                .has_samples()
                .then(|| state.latency.get_latency());
            median.max(state.distance.get_signing_delay())
        });
        (expected_latencies.min()).is_some_and(|min| latency > min + MIN_MARGIN.max(latency / 4))
    }

    /// Returns whether this result demoted the coordinator.
    pub(super) fn record_result(&mut self, index: CoordinatorIndex, is_late: bool) -> bool {
        let iter_others = || {
            (self.iter_responsive())
                .filter(|(other_index, state)| *other_index != index && state.is_preferred())
        };
        let nearest = iter_others().filter(|(_, state)| state.is_nearest);
        let (sum, count) = nearest.fold((0.0, 0.0), |(sum, count), (_, state)| {
            (sum + state.rating.get_late_rate(), count + 1.0)
        });
        let other_rate = match count > 0.0 {
            true => Some(sum / count),
            false => (iter_others().count() > 0).then_some(SOLE_COORDINATOR_LATE_RATE),
        };
        let rating = &mut self.states[index].rating;
        let was_demoted = rating.is_demoted();
        rating.record_result(is_late, other_rate);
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

    /// Returns whether it is known to sign, if perhaps late. That suffices for backfill.
    pub(super) fn is_proven(&self) -> bool {
        self.has_ready_signers && !self.rating.is_unproven()
    }

    /// Returns whether it has answered the announcement as a coordinator up to release 0.4.0 does.
    pub(super) fn ignores_permits(&self) -> bool {
        !self.may_report_retained && !self.obeys_permits
    }

    pub(super) fn has_finished_handover(&self) -> bool {
        self.is_connected && !self.may_report_retained
    }

    pub(super) fn has_ignored_dispatch(&self) -> bool {
        self.last_ignored_at > self.last_answer_at
    }

    pub(super) fn record_pong(&mut self, now: Duration, sent_at_us: u64, signing_time: Duration) {
        self.distance.record_pong(now, sent_at_us, signing_time);
        (self.liveness.detector).set_round_trip(self.distance.get_round_trip().unwrap_or_default());
    }
}
