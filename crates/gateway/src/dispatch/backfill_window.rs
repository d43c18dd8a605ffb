//! How much backfill the cluster may have in flight (`journal/decisions/backfill-window.md`).
//!
//! As in LEDBAT (RFC 6817), the window grows while live requests see less queueing than a target, and
//! shrinks while they see more. Their queueing delay is their latency less the least that their group
//! has had, so groups at different distances give one signal. Its median
//! is compared with the *baseline*, its value without backfill, which a pause measures again.

use std::time::Duration;

use super::{
    MAX_BATCH_SIZE, MIN_MARGIN, TURN_SIZE, coordinators::TotalWindow, live_calls::LiveCalls,
    tail_limit::TailLimit,
};

/// Backfill may always have this many requests in flight, so that it ends.
pub(super) const MIN_BACKFILL_COUNT: usize = 4 * TURN_SIZE;
/// Backfill may add this fraction to the median of live requests, or `MIN_MARGIN` if that is more, unless
/// [`TailLimit`] lowers it.
const TARGET_DIVISOR: u32 = 8;
/// An interval needs this many live results, unless it has lasted `MAX_INTERVAL`.
const MIN_SAMPLE_COUNT: usize = 12;
const MIN_INTERVAL: Duration = MIN_MARGIN.saturating_mul(5);
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// While delays limit the window, a baseline is used for twice as long as it has been stable, within these
/// bounds. A pause takes about three round trips.
const MIN_BASELINE_LIFETIME: Duration = Duration::from_secs(4);
const MAX_BASELINE_LIFETIME: Duration = Duration::from_secs(30);
/// Requests that are still in flight after this much of a pause wait for something other than capacity.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(1);
/// Backfill has no covering sets, so a paused member adds its timeout to many of the requests in flight.
const STRAGGLER_ALLOWANCE: Duration = Duration::from_millis(300);
/// Beside live requests a window is sent as this many batches, since each is a burst at its signers.
const BATCHES_PER_WINDOW: usize = 16;
const PACING_GAIN: f64 = 1.25;
/// The relative change of the window when the delay is off its target by the target's own length.
const DECREASE_GAIN: f64 = 0.125;
const MIN_INCREASE_GAIN: f64 = 0.0625;
const MAX_INCREASE_GAIN: f64 = 0.5;

/// The requests in flight.
#[derive(Clone, Copy)]
pub(super) struct BulkLoad {
    pub backfill_count: usize,
    pub release_count: usize,
}

impl BulkLoad {
    fn is_minimal(self) -> bool {
        self.backfill_count < MIN_BACKFILL_COUNT + TURN_SIZE
    }
}

/// One live request.
pub(super) struct LiveSample {
    pub sent_at: Duration,
    /// Includes both commits.
    pub latency: Duration,
    /// From the dispatch to the result.
    pub signing_time: Duration,
    /// The least earlier latency of its group.
    pub min_latency: Option<Duration>,
}

#[derive(Default)]
struct MovingMean<const WINDOW: u32> {
    mean: Duration,
    sample_count: u32,
}

impl<const WINDOW: u32> MovingMean<WINDOW> {
    /// One slow group or one stall moves the mean little.
    fn record(&mut self, sample: Duration) {
        self.sample_count = (self.sample_count + 1).min(WINDOW);
        let sample = match self.sample_count {
            1 => sample,
            _ => sample.min(4 * self.mean.max(MIN_MARGIN)),
        };
        self.mean = (self.mean * (self.sample_count - 1) + sample) / self.sample_count;
    }
}

/// The live requests that were dispatched since the last update.
#[derive(Default)]
struct Interval {
    started_at: Duration,
    delays: Vec<Duration>,
    /// Whether backfill was at its minimum at the start.
    is_unloaded: bool,
    /// Whether the window has held back a request.
    is_limited: bool,
}

pub(super) struct BackfillWindow {
    pub live_calls: LiveCalls,
    /// Applies always. More would only queue at the signers.
    total_window: TotalWindow,
    /// Applies while live calls are frequent.
    request_count: usize,
    /// Its value at the last pause, or at the last interval that was on target.
    last_good_count: usize,
    /// Rises with each interval far below the target, as in H-TCP.
    increase_gain: f64,
    interval: Interval,
    previous_delay: Duration,
    baseline: MovingMean<16>,
    baseline_stable_since: Duration,
    baseline_expires_at: Duration,
    tail_limit: TailLimit,
    /// What coordinators held of the last leader's window.
    adopted_count: usize,
    /// The start of the current pause, and the delay that caused it.
    pause: Option<(Duration, Duration)>,
    /// The mean of the live requests' latencies without queueing.
    live_latency: MovingMean<32>,
    /// Of live requests, and the least of backfill, whose coordinators may be further away. A window is
    /// spread over the longer.
    signing_time: MovingMean<32>,
    signing_delay: Duration,
    next_batch_at: Duration,
}

impl Default for BackfillWindow {
    fn default() -> Self {
        Self {
            live_calls: LiveCalls::default(),
            total_window: TotalWindow::default(),
            request_count: MIN_BACKFILL_COUNT,
            last_good_count: MIN_BACKFILL_COUNT,
            increase_gain: MAX_INCREASE_GAIN,
            interval: Interval::default(),
            previous_delay: Duration::ZERO,
            baseline: MovingMean::default(),
            baseline_stable_since: Duration::ZERO,
            baseline_expires_at: Duration::ZERO,
            tail_limit: TailLimit::default(),
            adopted_count: 0,
            pause: None,
            live_latency: MovingMean::default(),
            signing_time: MovingMean::default(),
            signing_delay: Duration::ZERO,
            next_batch_at: Duration::ZERO,
        }
    }
}

impl BackfillWindow {
    pub(super) fn get_request_count(&self, now: Duration) -> usize {
        match (self.live_calls.is_frequent(now), self.pause) {
            (false, _) => self.total_window.get_request_count(),
            (true, None) => self.request_count,
            (true, Some(_)) => MIN_BACKFILL_COUNT,
        }
    }

    pub(super) fn get_batch_size(&self, now: Duration) -> usize {
        (self.get_request_count(now) / BATCHES_PER_WINDOW).clamp(TURN_SIZE, MAX_BATCH_SIZE)
    }

    /// Returns the time of the next batch, or `None` if the window is full. The packages of releases
    /// count against it, so backfill yields to them without waiting for a delay.
    pub(super) fn get_send_time(
        &mut self,
        now: Duration,
        load: BulkLoad,
        has_live_backlog: bool,
    ) -> Option<Duration> {
        if load.backfill_count < MIN_BACKFILL_COUNT {
            return Some(now);
        }
        if has_live_backlog {
            return None;
        }
        let is_full = load.backfill_count + load.release_count >= self.get_request_count(now);
        self.interval.is_limited |= is_full || self.next_batch_at > now;
        (!is_full).then_some(self.next_batch_at)
    }

    /// Spreads a window over a little less than a round trip, as RFC 9002 does in section 7.7.
    pub(super) fn record_batch(&mut self, now: Duration, request_count: usize) {
        if self.live_calls.is_frequent(now) {
            let fraction = request_count as f64 / self.get_request_count(now) as f64;
            let interval =
                (self.signing_time.mean.max(self.signing_delay)).mul_f64(fraction / PACING_GAIN);
            // The timer's lateness does not lower the rate.
            self.next_batch_at =
                self.next_batch_at.clamp(now.saturating_sub(interval), now) + interval;
        }
    }

    /// `signing_delay` is the time without queueing that a coordinator should need at most.
    pub(super) fn record_backfill_result(&mut self, now: Duration, signing_delay: Duration) {
        self.signing_delay = signing_delay;
        (self.total_window).record_result(now, signing_delay + STRAGGLER_ALLOWANCE);
    }

    pub(super) fn record_adopted_request(&mut self) {
        self.adopted_count += 1;
    }

    pub(super) fn record_live_result(&mut self, now: Duration, sample: LiveSample, load: BulkLoad) {
        self.live_calls.record_result();
        let latency = sample.latency;
        (self.live_latency).record(sample.min_latency.unwrap_or(latency).min(latency));
        self.signing_time.record(sample.signing_time);
        let delay = sample.min_latency.map(|min| latency.saturating_sub(min));
        match delay {
            Some(delay) if self.interval.is_unloaded && load.is_minimal() => {
                self.tail_limit.record_unloaded_delay(delay)
            }
            Some(delay) => self
                .tail_limit
                .record_loaded_delay(delay, self.live_latency.mean),
            None => {}
        }
        if self.pause.is_some() && !self.interval.is_unloaded && load.is_minimal() {
            self.interval = Interval {
                started_at: now,
                is_unloaded: true,
                ..Interval::default()
            };
        }
        let Some(duration) = sample.sent_at.checked_sub(self.interval.started_at) else {
            return;
        };
        let delays = &mut self.interval.delays;
        delays.extend(delay);
        if duration >= MAX_INTERVAL || delays.len() >= MIN_SAMPLE_COUNT && duration >= MIN_INTERVAL
        {
            self.finish_interval(now, load);
        }
    }

    fn get_target(&self) -> Duration {
        ((self.live_latency.mean + self.baseline.mean) / TARGET_DIVISOR).max(MIN_MARGIN)
    }

    fn finish_interval(&mut self, now: Duration, load: BulkLoad) {
        let is_unloaded = load.is_minimal()
            || (self.pause).is_some_and(|(started_at, _)| now >= started_at + MAX_DRAIN_TIME);
        let next_interval = Interval {
            started_at: now,
            is_unloaded,
            ..Interval::default()
        };
        let mut interval = std::mem::replace(&mut self.interval, next_interval);
        interval.delays.sort_unstable();
        // Slow groups, retries and jitter do not move the median.
        let delay = interval
            .delays
            .get(interval.delays.len() / 2)
            .copied()
            .unwrap_or(self.baseline.mean);
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        if interval.is_unloaded && is_unloaded {
            self.record_baseline(now, delay);
        } else if delay.max(previous_delay) + self.get_target() < self.baseline.mean {
            // A cause of delay has passed, and backfill would take its place.
            self.baseline.mean = delay.max(previous_delay);
        }
        if self.baseline.sample_count == 0 {
            self.pause.get_or_insert((now, Duration::MAX));
        } else if self.pause.is_none() {
            self.update_request_count(now, [delay, previous_delay], interval.is_limited, load);
        }
    }

    fn record_baseline(&mut self, now: Duration, delay: Duration) {
        let pause = self.pause.take();
        if self.baseline.sample_count == 0 {
            self.request_count = (self.adopted_count / 2).max(MIN_BACKFILL_COUNT);
            self.baseline_stable_since = now;
        } else if pause.is_some() && delay.abs_diff(self.baseline.mean) > self.get_target() / 2 {
            // The path has changed, and not only its noise.
            if delay.abs_diff(self.baseline.mean) > 2 * self.get_target() {
                self.tail_limit = TailLimit::default();
            }
            (self.baseline, self.baseline_stable_since) = (MovingMean::default(), now);
        }
        self.baseline.record(delay);
        // A new leader's minima are still falling, and a new cause of delay may soon pass.
        let max_age = 2 * (now - self.baseline_stable_since);
        self.baseline_expires_at =
            now + max_age.clamp(MIN_BASELINE_LIFETIME, MAX_BASELINE_LIFETIME);
        if let Some((_, loaded_delay)) = pause {
            // The delay has outlasted the backfill, so it has another cause.
            if loaded_delay <= delay + self.get_target() {
                self.request_count = self.last_good_count;
            }
            self.last_good_count = self.request_count;
        }
    }

    fn update_request_count(
        &mut self,
        now: Duration,
        [delay, previous_delay]: [Duration; 2],
        is_limited: bool,
        load: BulkLoad,
    ) {
        let window = self.request_count as f64;
        let target = self
            .get_target()
            .mul_f64(self.tail_limit.get_target_factor());
        // One stall of some machine only stops the growth, unless fast growth may have caused it.
        let lasting_delay = match self.increase_gain <= MAX_INCREASE_GAIN / 2.0 {
            true => delay.min(previous_delay.max(self.baseline.mean + target)),
            false => delay,
        };
        let off_target =
            1.0 - (lasting_delay.saturating_sub(self.baseline.mean)).div_duration_f64(target);
        let next_window = if off_target < 0.0 {
            // At the minimum, the delay says nothing about the capacity for backfill.
            self.increase_gain = match self.request_count {
                MIN_BACKFILL_COUNT => MAX_INCREASE_GAIN,
                _ => MIN_INCREASE_GAIN,
            };
            let next_window = window * (1.0 + off_target * DECREASE_GAIN).max(0.5);
            // A delay is not the window's fault if backfill already holds less than that.
            match load.release_count > 0 && (load.backfill_count as f64) < next_window {
                true => window,
                false => next_window,
            }
        } else if !is_limited && load.backfill_count < self.request_count / 4 {
            // An unused window says nothing about the capacity (RFC 7661).
            self.increase_gain = MAX_INCREASE_GAIN;
            window * 0.875
        } else if is_limited
            && (self.request_count / 2..=2 * self.request_count)
                .contains(&(load.backfill_count + load.release_count))
        {
            self.increase_gain = match off_target > 0.5 {
                true => (self.increase_gain + MIN_INCREASE_GAIN).min(MAX_INCREASE_GAIN),
                false => (self.increase_gain / 2.0).max(MIN_INCREASE_GAIN),
            };
            // A queue that is just forming shows only a part of its delay.
            window * (1.0 + off_target.powi(2) * self.increase_gain)
        } else {
            window
        };
        if delay <= self.baseline.mean + target {
            self.last_good_count = self.request_count;
        }
        let is_baseline_doubtful = next_window < self.last_good_count as f64 / 2.0
            || off_target <= 0.5 && now >= self.baseline_expires_at;
        if is_limited && is_baseline_doubtful {
            self.pause = Some((now, delay));
        }
        self.request_count =
            (next_window as usize).clamp(MIN_BACKFILL_COUNT, self.total_window.get_request_count());
    }
}
