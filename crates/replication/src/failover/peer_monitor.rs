//! Judges the connection to one peer from its heartbeats: whether it works, and how fast it is.

use std::ops::RangeInclusive;
use std::time::Duration;

use frostproof_flow::{FailureDetector, ObserverClock, WIDE_AREA_ROUND_TRIP};

use super::sample_window::{SampleWindow, WINDOW_DURATION, WINDOW_SIZE};
use crate::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat};

/// The delay at a loss rate of 100%. A request crosses the leader's links about eight times, and
/// TCP waits 200 ms before it repeats the last packet of a message.
const LOSS_PENALTY: Duration = WIDE_AREA_ROUND_TRIP.saturating_mul(8);
/// Above the median, because a starved process answers at once whenever it does run.
const ROUND_TRIP_PERCENTILE: usize = 67;
/// This many samples in a row prove that the path has become longer. Those after a stall fall to the usual value at once.
const STEP_SAMPLE_COUNT: usize = 5;
/// A smaller step waits for the percentile, since a peak of the load can look alike.
const MIN_STEP: Duration = HEARTBEAT_INTERVAL.saturating_mul(STEP_SAMPLE_COUNT as u32);
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub(super) struct PeerMonitor {
    clock: ObserverClock,
    detector: FailureDetector,
    max_timeout: Duration,
    created_at: Duration,
    is_connected: bool,
    is_heard: bool,
    /// With the time of its arrival.
    last_heartbeat: Option<(Duration, Heartbeat)>,
    last_gap: Duration,
    last_tick_at: Duration,
    was_tick_late: bool,
    round_trips: SampleWindow<Duration>,
    min_round_trip: Duration,
    /// The least since this replica began to lead, since its load may keep a queue on the link.
    base_round_trip: Duration,
    losses: SampleWindow<bool>,
}

impl PeerMonitor {
    pub fn new(now: Duration, timeout_range: RangeInclusive<Duration>) -> Self {
        let clock = ObserverClock::new(HEARTBEAT_INTERVAL * 2);
        Self {
            max_timeout: *timeout_range.end(),
            detector: FailureDetector::new(clock.get_time(now), timeout_range),
            clock,
            created_at: now,
            is_connected: false,
            is_heard: false,
            last_heartbeat: None,
            last_gap: Duration::ZERO,
            last_tick_at: now,
            was_tick_late: false,
            round_trips: SampleWindow::default(),
            min_round_trip: Duration::ZERO,
            base_round_trip: Duration::ZERO,
            losses: SampleWindow::default(),
        }
    }

    pub fn handle_heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) {
        if let Some(echo_us) = heartbeat.echo_us {
            (self.round_trips).push(now.saturating_sub(Duration::from_micros(echo_us)));
        }
        self.clock.advance(now);
        self.detector.record_message(self.clock.get_time(now));
        self.is_heard = true;
        let Some((previous_at, _)) = self.last_heartbeat.replace((now, heartbeat)) else {
            return;
        };
        let gap = now - previous_at;
        // The sender leaves an interval between any two heartbeats. They arrive together if the
        // first was retransmitted, or if this process did not run.
        let has_stalled = self.was_tick_late || self.is_tick_late(now);
        let is_loss = gap < TIMER_RESOLUTION && self.last_gap > HEARTBEAT_INTERVAL;
        self.losses.push(is_loss && !has_stalled);
        self.last_gap = gap;
    }

    pub fn handle_tick(&mut self, now: Duration, is_connected: bool, is_leader: bool) {
        self.was_tick_late = self.is_tick_late(now);
        (self.last_tick_at, self.is_connected) = (now, is_connected);
        self.clock.advance(now);
        let round_trip = self.round_trips.iter().min().unwrap_or_default();
        let recent = self.round_trips.iter().rev().take(STEP_SAMPLE_COUNT).min();
        self.min_round_trip =
            (recent.filter(|recent| *recent > round_trip + MIN_STEP)).unwrap_or(round_trip);
        self.base_round_trip = match is_leader && self.round_trips.is_full() {
            true => self.base_round_trip.min(round_trip),
            false => self.min_round_trip,
        };
        self.detector.set_round_trip(round_trip);
        // Few gaps have been seen after a start, so the timeout is at its maximum for one window,
        // and then falls in inverse proportion to the time observed.
        let age = (now - self.created_at).max(WINDOW_DURATION);
        let warm_up_timeout = (self.max_timeout).mul_f64(WINDOW_DURATION.div_duration_f64(age));
        let warm_up_timeout = (warm_up_timeout + round_trip).min(self.detector.get_timeout_limit());
        let timeout = self.detector.get_timeout().max(warm_up_timeout);
        self.is_heard = self.detector.get_silence(self.clock.get_time(now)) < timeout;
    }

    /// Of the last window in which the peer answered, or since a step within it.
    pub fn get_min_round_trip(&self) -> Duration {
        self.min_round_trip
    }

    /// Of the last fifth of a window, which is as long as an outlier must last.
    pub fn get_recent_min_round_trip(&self) -> Duration {
        let recent = self.round_trips.iter().rev().take(WINDOW_SIZE / 5);
        recent.min().unwrap_or_default()
    }

    pub fn get_base_round_trip(&self) -> Duration {
        self.base_round_trip
    }

    /// Returns whether the peer has missed heartbeats, though perhaps not for its timeout.
    pub fn is_late(&self) -> bool {
        let silence = self
            .detector
            .get_silence(self.clock.get_time(self.last_tick_at));
        silence > HEARTBEAT_INTERVAL * 3
    }

    fn is_tick_late(&self, now: Duration) -> bool {
        now - self.last_tick_at > HEARTBEAT_INTERVAL + TIMER_RESOLUTION * 3
    }

    /// Returns the last heartbeat, if messages pass in both directions.
    pub fn get_heartbeat(&self) -> Option<&Heartbeat> {
        let (_, heartbeat) = self.last_heartbeat.as_ref()?;
        let is_mutual = self.is_heard && heartbeat.echo_us.is_some();
        (self.is_connected && is_mutual).then_some(heartbeat)
    }

    pub fn is_reachable(&self) -> bool {
        self.get_heartbeat().is_some()
    }

    pub fn get_echo_us(&self, now: Duration) -> Option<u64> {
        let (heard_at, heartbeat) = self.last_heartbeat.as_ref().filter(|_| self.is_heard)?;
        (heartbeat.sent_at_us).checked_add((now - *heard_at).as_micros() as u64)
    }

    pub fn get_loss_count(&self) -> u32 {
        self.losses.iter().map(u32::from).sum()
    }

    /// Returns the count of the worse direction, or 0 for an unreachable peer.
    pub fn get_link_loss_count(&self) -> u32 {
        (self.get_heartbeat()).map_or(0, |heartbeat| {
            heartbeat.loss_count.max(self.get_loss_count())
        })
    }

    /// Returns the round trip, plus the expected cost of up to `max_loss_count` losses.
    pub fn get_delay(&self, max_loss_count: u32) -> Option<Duration> {
        self.get_heartbeat()?;
        let round_trip = self.round_trips.get_percentile(ROUND_TRIP_PERCENTILE)?;
        let loss_count = self.get_link_loss_count().min(max_loss_count);
        Some(round_trip.max(self.min_round_trip) + LOSS_PENALTY / WINDOW_SIZE as u32 * loss_count)
    }
}
