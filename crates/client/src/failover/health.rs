//! What a client knows about its gateways, and the decisions that follow. It has no I/O.

use std::time::Duration;

use tokio::time::Instant;

/// How long a probe may stay unanswered beyond the gateway's round trip. It exceeds the scheduling
/// delays of a busy machine.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(60);
/// A gateway is slower than another if its round trip exceeds twice the other's by this much.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(15);
/// A gateway that was silent once is likely to be again, as under packet loss.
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
    penalized_until: Option<Instant>,
    /// The last failure of a call. A gateway can be ready and fail every call, as with a full disk.
    failed_at: Option<Instant>,
    /// Of the last two probes, since one may have included a handshake.
    round_trips: [Option<Duration>; 2],
}

impl Gateway {
    fn get_round_trip(&self) -> Option<Duration> {
        self.round_trips.into_iter().flatten().min()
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

    fn get_slow_round_trip(&self) -> Option<Duration> {
        let ready = self.gateways.iter().filter(|gateway| !gateway.is_unready);
        let best = ready.filter_map(Gateway::get_round_trip).min()?;
        Some(2 * best + ROUND_TRIP_TOLERANCE)
    }

    /// Returns the time from which the gateway counts as silent, unless it is heard before.
    pub fn get_silence_deadline(&self, index: usize) -> Option<Instant> {
        let gateway = &self.gateways[index];
        let timeout = match gateway.get_round_trip() {
            Some(round_trip) => round_trip + SILENCE_TIMEOUT,
            None => self.get_slow_round_trip().unwrap_or(SILENCE_TIMEOUT),
        };
        Some(gateway.silent_since? + timeout)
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
        let slow_round_trip = self.get_slow_round_trip();
        candidates.min_by_key(|&index| {
            let gateway = &self.gateways[index];
            (
                // Of those that are down, the one whose last failure is oldest comes first.
                self.is_down(index, now).then_some(gateway.penalized_until),
                gateway.heard_at.is_none(),
                are_penalties_applied && gateway.is_penalized(now),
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

    pub fn has_working_gateway(&self, now: Instant) -> bool {
        (0..self.gateways.len())
            .any(|index| !self.is_down(index, now) && !self.is_penalized(index, now))
    }

    /// Selects a candidate that is known to have worked while `silent_index` did not.
    pub fn select_hedge_target(
        &self,
        silent_index: usize,
        candidates: impl Iterator<Item = usize>,
        now: Instant,
    ) -> Option<usize> {
        let silent_since = self.gateways[silent_index].silent_since?;
        let is_working = |&index: &usize| {
            self.gateways[index].heard_at > Some(silent_since) && !self.is_down(index, now)
        };
        self.select_gateway(candidates.filter(is_working), now)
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
        let was_silent = (self.get_silence_deadline(index)).is_some_and(|deadline| deadline <= now);
        let gateway = &mut self.gateways[index];
        if was_silent && gateway.heard_at.is_some() {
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

    pub fn finish_probe(&mut self, index: usize, is_ready: bool, now: Instant) {
        if is_ready {
            self.record_answer(index, now);
        }
        let gateway = &mut self.gateways[index];
        (gateway.is_probe_in_flight, gateway.is_unready) = (false, !is_ready);
        if is_ready {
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
        health.finish_probe(index, true, start + Duration::from_millis(round_trip_ms));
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
