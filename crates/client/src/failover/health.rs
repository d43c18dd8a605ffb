//! What a client knows about its gateways, and the decisions that follow. It has no I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::ProbeOutcome;

/// How long a probe may stay unanswered beyond the gateway's round trip. It exceeds the scheduling
/// delays of a busy machine.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(60);
/// Round trips that differ by less count as equal.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(15);
/// A waiting call is repeated at a gateway whose path to the leader is shorter by more than this.
const MIN_DETOUR: Duration = Duration::from_millis(100);
/// A gateway that was briefly silent is likely to be again, as under packet loss.
const PENALTY_DURATION: Duration = Duration::from_secs(5);
const CALLS_PER_HEDGE: u32 = 20;
/// Lets the concurrent calls of one batch pass two silent gateways.
const INITIAL_HEDGE_COUNT: u32 = 16;
const MAX_SAVED_HEDGE_COUNT: u32 = 1024;

#[derive(Clone, Default)]
struct Gateway {
    call_count: usize,
    /// The last time that it served a call or reported that it is ready.
    heard_at: Option<Instant>,
    /// The start of the first probe since `heard_at`.
    silent_since: Option<Instant>,
    probed_at: Option<Instant>,
    is_probe_in_flight: bool,
    /// Set by a failed probe or call, and cleared by a successful probe.
    is_unready: bool,
    /// Its last probe ended without an answer. A gateway that reports a failure may still hold a call
    /// until it has a leader, and otherwise fails it at once.
    has_probe_timed_out: bool,
    reported_unready_at: Option<Instant>,
    penalized_until: Option<Instant>,
    /// The last failure of a call. A gateway can be ready and fail every call, as with a full disk.
    failed_at: Option<Instant>,
    /// Of the last two probes, since one may have included a handshake.
    round_trips: [Option<Duration>; 2],
    /// As the gateway last reported it.
    leader_round_trip: Duration,
    /// Since when that has exceeded `MIN_DETOUR`.
    far_since: Option<Instant>,
    id: Option<u64>,
}

impl Gateway {
    fn get_round_trip(&self) -> Option<Duration> {
        self.round_trips.into_iter().flatten().min()
    }

    /// Returns the round trip of a call, which the gateway relays to the leader.
    fn get_call_round_trip(&self) -> Option<Duration> {
        Some(self.get_round_trip()? + self.leader_round_trip)
    }

    fn is_penalized(&self, now: Instant) -> bool {
        self.penalized_until > Some(now)
    }
}

pub(super) struct Health {
    gateways: Vec<Gateway>,
    /// Each call earns one, and a hedge costs `CALLS_PER_HEDGE`.
    hedge_credit: u32,
    throttled_until: Option<Instant>,
}

impl Health {
    pub fn new(gateway_count: usize) -> Self {
        Self {
            gateways: vec![Gateway::default(); gateway_count],
            hedge_credit: INITIAL_HEDGE_COUNT * CALLS_PER_HEDGE,
            throttled_until: None,
        }
    }

    /// Returns the longest value of `get_round_trip` that counts as equal to the best.
    fn get_round_trip_limit(
        &self,
        get_round_trip: fn(&Gateway) -> Option<Duration>,
        now: Instant,
    ) -> Option<Duration> {
        // During an election, the best is one that answers without being ready.
        let ranks = self
            .gateways
            .iter()
            .enumerate()
            .filter_map(|(index, gateway)| {
                let state = (self.is_unreachable(index, now), self.is_down(index, now));
                Some((state, get_round_trip(gateway)?))
            });
        let (_, best) = ranks.min()?;
        Some(best + best / 8 + ROUND_TRIP_TOLERANCE)
    }

    fn get_probe_timeout(&self, index: usize) -> Duration {
        if let Some(round_trip) = self.gateways[index].get_round_trip() {
            return round_trip + SILENCE_TIMEOUT;
        }
        let ready = self.gateways.iter().filter(|gateway| !gateway.is_unready);
        let best = ready.filter_map(Gateway::get_round_trip).min();
        best.map_or(SILENCE_TIMEOUT, |best| 2 * best + ROUND_TRIP_TOLERANCE)
    }

    fn is_unreachable(&self, index: usize, now: Instant) -> bool {
        let gateway = &self.gateways[index];
        let unanswered_since = gateway.probed_at.max(gateway.silent_since);
        let is_overdue = gateway.is_probe_in_flight
            && gateway.silent_since.is_some()
            && unanswered_since.is_some_and(|time| time + self.get_probe_timeout(index) <= now);
        gateway.has_probe_timed_out || is_overdue
    }

    /// Returns the time from which the gateway counts as silent, unless it is heard before.
    pub fn get_silence_deadline(&self, index: usize) -> Option<Instant> {
        Some(self.gateways[index].silent_since? + self.get_probe_timeout(index))
    }

    fn is_down(&self, index: usize, now: Instant) -> bool {
        let deadline = self.get_silence_deadline(index);
        self.gateways[index].is_unready || deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn is_penalized(&self, index: usize, now: Instant) -> bool {
        self.gateways[index].is_penalized(now)
    }

    /// Among equally healthy candidates, selects the first one with the fewest calls in flight.
    pub fn select_gateway(
        &self,
        candidates: impl Iterator<Item = usize>,
        now: Instant,
    ) -> Option<usize> {
        // When a majority stalls, the cause is the load or this client, and the rest cannot take over.
        let penalized = (self.gateways.iter()).filter(|gateway| gateway.is_penalized(now));
        let are_penalties_applied = 2 * penalized.count() <= self.gateways.len();
        let slow_round_trip = self.get_round_trip_limit(Gateway::get_round_trip, now);
        let slow_call_round_trip = self.get_round_trip_limit(Gateway::get_call_round_trip, now);
        candidates.min_by_key(|&index| {
            let gateway = &self.gateways[index];
            (
                self.is_unreachable(index, now),
                // Of those that are down, the one whose last failure is oldest comes first.
                self.is_down(index, now).then_some(gateway.penalized_until),
                gateway.heard_at.is_none(),
                are_penalties_applied && gateway.is_penalized(now),
                gateway.get_call_round_trip() > slow_call_round_trip,
                gateway.get_round_trip() > slow_round_trip,
                gateway.call_count,
            )
        })
    }

    /// Selects among the candidates with the fewest rejections of this call and the oldest failure, so
    /// that retries reach every gateway that is up, however many have failed and however slowly.
    pub fn select_retry_gateway(
        &self,
        candidates: impl Iterator<Item = usize>,
        get_rejection_count: impl Fn(usize) -> usize,
        now: Instant,
    ) -> Option<usize> {
        let get_rank = |&index: &usize| {
            (
                self.is_unreachable(index, now),
                self.is_down(index, now),
                get_rejection_count(index),
                self.gateways[index].failed_at,
            )
        };
        let mut candidates = Vec::from_iter(candidates);
        let best_rank = candidates.iter().map(get_rank).min()?;
        candidates.retain(|index| get_rank(index) == best_rank);
        self.select_gateway(candidates.into_iter(), now)
    }

    /// The first gateway that reports that it is ready is the nearest. If half have answered
    /// otherwise, an election is likely, and the rest may be lost.
    pub fn is_awaiting_first_probes(&self) -> bool {
        let probed = (self.gateways.iter()).filter(|gateway| gateway.is_probe_in_flight);
        2 * probed.count() > self.gateways.len()
            && (self.gateways.iter()).all(|gateway| gateway.heard_at.is_none())
    }

    pub fn has_working_gateway(&self, now: Instant) -> bool {
        (0..self.gateways.len())
            .any(|index| !self.is_down(index, now) && !self.is_penalized(index, now))
    }

    /// Selects a candidate that is known to have worked while `silent_index` did not. The calls of a
    /// lost gateway also go to one that has only answered, since that holds them during an election.
    pub fn select_hedge_target(
        &self,
        silent_index: usize,
        is_lost: bool,
        candidates: impl Iterator<Item = usize>,
        now: Instant,
    ) -> Option<usize> {
        let silent_since = self.gateways[silent_index].silent_since?;
        let accepts_unready = is_lost && self.is_unreachable(silent_index, now);
        let is_target = |&index: &usize| {
            let gateway = &self.gateways[index];
            match self.is_down(index, now) {
                true => accepts_unready && gateway.reported_unready_at > Some(silent_since),
                false => gateway.heard_at > Some(silent_since),
            }
        };
        self.select_gateway(candidates.filter(is_target), now)
    }

    /// Returns `ID=MILLISECONDS` for each gateway that is up, separated by commas.
    pub fn format_round_trips(&self, now: Instant) -> String {
        let entries = (0..self.gateways.len())
            .filter(|&index| !self.is_down(index, now))
            .filter_map(|index| {
                (self.gateways[index].id).zip(self.gateways[index].get_round_trip())
            })
            .map(|(id, round_trip)| format!("{id}={}", round_trip.as_millis()));
        Vec::from_iter(entries).join(",")
    }

    pub fn is_far_from_leader(&self, index: usize) -> bool {
        self.gateways[index].far_since.is_some()
    }

    /// Selects a candidate that spares a call the long link from `index` to the leader. That link has
    /// degraded, or the leader has moved, since the call began.
    pub fn select_shortcut(
        &self,
        index: usize,
        candidates: impl Iterator<Item = usize>,
        now: Instant,
    ) -> Option<usize> {
        let gateway = &self.gateways[index];
        let far_since = gateway.far_since?;
        let limit = gateway.get_call_round_trip()? - MIN_DETOUR;
        let is_shorter = |&index: &usize| {
            let other = &self.gateways[index];
            let round_trip = other.get_call_round_trip();
            // An earlier report may be that of a neighbor, whose link has degraded too.
            other.probed_at >= Some(far_since)
                && !other.is_probe_in_flight
                && !self.is_down(index, now)
                && !self.is_penalized(index, now)
                && round_trip.is_some_and(|round_trip| round_trip < limit)
        };
        self.select_gateway(candidates.filter(is_shorter), now)
    }

    pub fn has_hedge_credit(&self) -> bool {
        self.hedge_credit >= CALLS_PER_HEDGE
    }

    pub fn is_throttled(&self, now: Instant) -> bool {
        self.throttled_until > Some(now)
    }

    pub fn charge_hedge(&mut self) {
        self.hedge_credit -= CALLS_PER_HEDGE;
    }

    pub fn earn_hedge_credit(&mut self) {
        self.hedge_credit = (self.hedge_credit + 1).min(MAX_SAVED_HEDGE_COUNT * CALLS_PER_HEDGE);
    }

    pub fn suspend_hedging(&mut self, until: Instant) {
        self.throttled_until = self.throttled_until.max(Some(until));
    }

    pub fn start_call(&mut self, index: usize) {
        self.gateways[index].call_count += 1;
    }

    pub fn finish_call(&mut self, index: usize) {
        self.gateways[index].call_count -= 1;
    }

    pub fn record_answer(&mut self, index: usize, now: Instant) {
        let was_unreachable = self.is_unreachable(index, now);
        let gateway = &mut self.gateways[index];
        let was_outage = std::mem::take(&mut gateway.has_probe_timed_out);
        if was_unreachable && !was_outage && gateway.heard_at.is_some() {
            gateway.penalized_until = Some(now + PENALTY_DURATION);
        }
        (gateway.heard_at, gateway.silent_since) = (Some(now), None);
    }

    pub fn record_failure(&mut self, index: usize, now: Instant) {
        self.gateways[index].is_unready = true;
        self.gateways[index].failed_at = Some(now);
        self.penalize_gateway(index, now);
    }

    pub fn penalize_gateway(&mut self, index: usize, now: Instant) {
        self.gateways[index].penalized_until = Some(now + PENALTY_DURATION);
    }

    pub fn is_heard_since(&self, index: usize, time: Instant) -> bool {
        self.gateways[index].heard_at > Some(time)
    }

    /// Returns whether the caller must send a probe, and then call [`Health::finish_probe`].
    pub fn start_probe(&mut self, index: usize, min_interval: Duration, now: Instant) -> bool {
        let gateway = &mut self.gateways[index];
        let is_recent = (gateway.probed_at).is_some_and(|time| now < time + min_interval);
        if gateway.is_probe_in_flight {
            // An answer to a call may have ended the silence that began with this probe.
            gateway.silent_since.get_or_insert(now);
        }
        if gateway.is_probe_in_flight || is_recent {
            return false;
        }
        (gateway.probed_at, gateway.is_probe_in_flight) = (Some(now), true);
        gateway.silent_since.get_or_insert(now);
        true
    }

    pub fn finish_probe(&mut self, index: usize, outcome: ProbeOutcome, now: Instant) {
        let is_ready = matches!(outcome, ProbeOutcome::Ready { .. });
        if is_ready {
            self.record_answer(index, now);
        }
        let gateway = &mut self.gateways[index];
        (gateway.is_probe_in_flight, gateway.is_unready) = (false, !is_ready);
        gateway.has_probe_timed_out = outcome == ProbeOutcome::TimedOut;
        if outcome == ProbeOutcome::Unready {
            gateway.reported_unready_at = Some(now);
        }
        if let ProbeOutcome::Ready {
            leader_round_trip,
            gateway_id,
        } = outcome
        {
            (gateway.leader_round_trip, gateway.id) = (leader_round_trip, gateway_id);
            gateway.far_since =
                (leader_round_trip > MIN_DETOUR).then(|| gateway.far_since.unwrap_or(now));
            let round_trip = gateway.probed_at.map(|time| now - time);
            gateway.round_trips = [round_trip, gateway.round_trips[0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn probe_gateway(health: &mut Health, index: usize, start: Instant, round_trip_ms: u64) {
        assert!(health.start_probe(index, Duration::ZERO, start));
        let leader_round_trip = health.gateways[index].leader_round_trip;
        let outcome = ProbeOutcome::Ready {
            leader_round_trip,
            gateway_id: Some(10 + index as u64),
        };
        health.finish_probe(index, outcome, start + Duration::from_millis(round_trip_ms));
    }

    fn create_health(round_trips_ms: [u64; 3]) -> (Health, Instant) {
        let (mut health, start) = (Health::new(3), Instant::now());
        for (index, round_trip_ms) in round_trips_ms.into_iter().enumerate() {
            probe_gateway(&mut health, index, start, round_trip_ms);
        }
        (health, start + Duration::from_secs(1))
    }

    #[test]
    fn calls_spread_over_the_near_gateways() {
        let (mut health, now) = create_health([100, 3, 1]);
        let selections = [(); 4].map(|()| {
            let index = health.select_gateway(0..3, now).unwrap();
            health.start_call(index);
            index
        });
        assert_eq!(selections, [1, 2, 1, 2]);
    }

    #[test]
    fn calls_take_the_shortest_path_to_the_leader_and_then_the_nearest_gateway() {
        for (round_trips_ms, leader_round_trips_ms, expected_index) in [
            ([60, 140, 90], [140, 90, 0], 2),
            ([90, 60, 1], [0, 140, 90], 2),
            ([1, 90, 60], [250, 0, 140], 1),
        ] {
            let (mut health, now) = create_health(round_trips_ms);
            for (gateway, round_trip_ms) in health.gateways.iter_mut().zip(leader_round_trips_ms) {
                gateway.leader_round_trip = Duration::from_millis(round_trip_ms);
            }
            health.start_call(expected_index);
            assert_eq!(health.select_gateway(0..3, now), Some(expected_index));
        }
    }

    #[test]
    fn call_goes_to_the_nearest_survivor_during_an_election() {
        let (mut health, start) = create_health([1, 90, 60]);
        for index in 0..3 {
            assert!(health.start_probe(index, Duration::ZERO, start));
        }
        let now = start + Duration::from_millis(90);
        for index in [1, 2] {
            health.finish_probe(index, ProbeOutcome::Unready, now);
        }
        health.start_call(2);
        assert_eq!(health.select_gateway(0..3, now), Some(2));
    }

    #[test]
    fn gateway_without_a_leader_is_preferred_to_a_silent_one_and_gets_no_penalty() {
        let (mut health, start) = create_health([1, 1, 90]);
        for index in 0..3 {
            assert!(health.start_probe(index, Duration::ZERO, start));
        }
        health.record_failure(2, start);
        health.finish_probe(1, ProbeOutcome::Unready, start);
        health.finish_probe(2, ProbeOutcome::Unready, start);
        let now = start + Duration::from_millis(500);
        assert_eq!(health.select_gateway([0, 2].into_iter(), now), Some(2));
        assert_eq!(health.select_retry_gateway(0..3, |_| 0, now), Some(1));
        probe_gateway(&mut health, 1, now, 1);
        assert!(!health.is_penalized(1, now));
    }

    #[test]
    fn gateway_gets_calls_at_once_after_an_outage() {
        let (mut health, start) = create_health([1, 90, 90]);
        assert!(health.start_probe(0, Duration::ZERO, start));
        let now = start + Duration::from_secs(3);
        health.finish_probe(0, ProbeOutcome::TimedOut, now);
        assert_eq!(health.select_gateway(0..3, now), Some(1));
        assert_eq!(health.format_round_trips(now), "11=90,12=90");
        probe_gateway(&mut health, 0, now, 1);
        assert_eq!(health.select_gateway(0..3, now), Some(0));
    }

    #[test]
    fn penalty_expires_and_never_applies_to_a_majority() {
        let (mut health, start) = create_health([1, 1, 1]);
        let now = start + Duration::from_secs(1);
        probe_gateway(&mut health, 0, start, 200);
        assert_eq!(health.select_gateway(0..3, now), Some(1));
        assert_eq!(health.select_gateway(0..3, now + PENALTY_DURATION), Some(0));
        probe_gateway(&mut health, 1, start, 200);
        assert_eq!(health.select_gateway(0..3, now), Some(0));
    }
}
