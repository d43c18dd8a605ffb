//! Judges the connection to one peer from its heartbeats: whether it works, and how fast it is.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::sample_window::{SampleWindow, WINDOW_SIZE};
use crate::config::MAX_ROUND_TRIP;
use crate::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat};

/// The failure timeout is this multiple of the longest recent silence between two heartbeats.
const GAP_MULTIPLIER: u32 = 2;
/// How long a gap is remembered. A longer memory avoids elections, and delays the necessary ones.
const TIMEOUT_HALF_LIFE: Duration = Duration::from_secs(15);
/// Few gaps have been seen after a start. The timeout is at its maximum for this long, and then
/// falls in inverse proportion to the time observed.
const WARM_UP_DURATION: Duration = Duration::from_secs(1);
/// The delay at a loss rate of 100%. A request crosses the leader's links about eight times, and
/// TCP waits 200 ms before it repeats the last packet of a message.
const LOSS_PENALTY: Duration = Duration::from_millis(8 * 200);
/// Above the median, because a starved process answers at once whenever it does run.
const ROUND_TRIP_PERCENTILE: usize = 67;
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// Returns the end of `timeout_range`, unless that leaves no room for `round_trip`. TCP stalls a
/// working link for a round trip or more when it retransmits or shrinks its window.
pub(super) fn compute_timeout_limit(
    timeout_range: &RangeInclusive<Duration>,
    round_trip: Duration,
) -> Duration {
    let (max_timeout, round_trip) = (*timeout_range.end(), round_trip.min(MAX_ROUND_TRIP));
    match *timeout_range.start() + round_trip > max_timeout {
        true => max_timeout.max(round_trip * 2),
        false => max_timeout,
    }
}

pub(super) struct PeerMonitor {
    timeout_range: RangeInclusive<Duration>,
    created_at: Duration,
    is_connected: bool,
    /// With the time of its arrival.
    last_heartbeat: Option<(Duration, Heartbeat)>,
    last_gap: Duration,
    last_tick_at: Duration,
    was_tick_late: bool,
    /// The time since the last heartbeat, without the stalls of this process.
    silence: Duration,
    /// The part of the timeout that follows the gaps.
    gap_timeout: Duration,
    timeout: Duration,
    timeout_limit: Duration,
    round_trips: SampleWindow<Duration>,
    losses: SampleWindow<bool>,
}

impl PeerMonitor {
    pub fn new(now: Duration, timeout_range: RangeInclusive<Duration>) -> Self {
        Self {
            created_at: now,
            is_connected: false,
            last_heartbeat: None,
            last_gap: Duration::ZERO,
            last_tick_at: now,
            was_tick_late: false,
            silence: Duration::ZERO,
            gap_timeout: *timeout_range.start(),
            timeout: *timeout_range.end(),
            timeout_limit: *timeout_range.end(),
            timeout_range,
            round_trips: SampleWindow::default(),
            losses: SampleWindow::default(),
        }
    }

    pub fn handle_heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) {
        if let Some(echo_us) = heartbeat.echo_us {
            (self.round_trips).push(now.saturating_sub(Duration::from_micros(echo_us)));
        }
        let silence = self.compute_silence(now);
        self.silence = Duration::ZERO;
        let Some((previous_at, _)) = self.last_heartbeat.replace((now, heartbeat)) else {
            return;
        };
        let gap = now - previous_at;
        // A longer gap was an outage. One gap at most doubles the timeout: it may not recur.
        if gap <= self.timeout_limit {
            self.gap_timeout =
                (silence * GAP_MULTIPLIER).clamp(self.gap_timeout, self.gap_timeout * 2);
        }
        // The sender leaves an interval between any two heartbeats. They arrive together if the
        // first was retransmitted, or if this process did not run.
        let has_stalled = self.was_tick_late || self.is_tick_late(now);
        let is_loss = gap < TIMER_RESOLUTION && self.last_gap > HEARTBEAT_INTERVAL;
        self.losses.push(is_loss && !has_stalled);
        self.last_gap = gap;
    }

    pub fn handle_tick(&mut self, now: Duration, is_connected: bool) {
        let elapsed = now - self.last_tick_at;
        self.silence = self.compute_silence(now);
        self.was_tick_late = self.is_tick_late(now);
        (self.last_tick_at, self.is_connected) = (now, is_connected);

        let (min_timeout, max_timeout) = self.timeout_range.clone().into_inner();
        let decay = (-elapsed.div_duration_f64(TIMEOUT_HALF_LIFE)).exp2();
        self.gap_timeout = self
            .gap_timeout
            .mul_f64(decay)
            .clamp(min_timeout, max_timeout);
        let age = (now - self.created_at).max(WARM_UP_DURATION);
        let warm_up_timeout = max_timeout.mul_f64(WARM_UP_DURATION.div_duration_f64(age));
        // The retransmission of one packet interrupts the heartbeats for a round trip.
        let round_trip = self.get_min_round_trip();
        self.timeout_limit = compute_timeout_limit(&self.timeout_range, round_trip);
        self.timeout = (self.gap_timeout.max(warm_up_timeout) + round_trip).min(self.timeout_limit);
    }

    pub fn get_min_round_trip(&self) -> Duration {
        self.round_trips.iter().min().unwrap_or_default()
    }

    fn compute_silence(&self, now: Duration) -> Duration {
        let heard_at = self.last_heartbeat.as_ref().map_or(now, |(at, _)| *at);
        self.silence + (now - heard_at.max(self.last_tick_at)).min(HEARTBEAT_INTERVAL * 2)
    }

    fn is_tick_late(&self, now: Duration) -> bool {
        now - self.last_tick_at > HEARTBEAT_INTERVAL + TIMER_RESOLUTION * 3
    }

    fn is_heard(&self) -> bool {
        self.silence < self.timeout
    }

    /// Returns the last heartbeat, if messages pass in both directions.
    pub fn get_heartbeat(&self) -> Option<&Heartbeat> {
        let (_, heartbeat) = self.last_heartbeat.as_ref()?;
        let is_mutual = self.is_heard() && heartbeat.echo_us.is_some();
        (self.is_connected && is_mutual).then_some(heartbeat)
    }

    pub fn is_reachable(&self) -> bool {
        self.get_heartbeat().is_some()
    }

    pub fn get_echo_us(&self, now: Duration) -> Option<u64> {
        let (heard_at, heartbeat) = self.last_heartbeat.as_ref().filter(|_| self.is_heard())?;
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
        Some(round_trip + LOSS_PENALTY / WINDOW_SIZE as u32 * loss_count)
    }
}
