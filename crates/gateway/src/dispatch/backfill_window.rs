//! How much backfill the cluster may have in flight (`journal/backfill-window.md`).
//!
//! As in LEDBAT (RFC 6817), the window grows while live requests see less queueing than a target, and
//! shrinks while they see more. Their queueing delay is their latency less the least that their group
//! has had, so groups at different distances give one signal. A high percentile of
//! it is compared with the *baseline*, its value without backfill, which a pause measures again.

use std::time::Duration;

use super::{
    MAX_BATCH_SIZE, MIN_MARGIN, TURN_SIZE, coordinators::TotalWindow, live_calls::LiveCalls,
};

/// Backfill may always have this many requests in flight, so that it ends.
pub(super) const MIN_BACKFILL_COUNT: usize = 4 * TURN_SIZE;
/// An interval has too few results for a higher one.
const DELAY_PERCENTILE: usize = 90;
/// Backfill may add this fraction to the latency of live requests, or `MIN_MARGIN` if that is more.
const TARGET_DIVISOR: u32 = 6;
/// An interval needs this many live results, unless it has lasted `MAX_INTERVAL`.
const MIN_SAMPLE_COUNT: usize = 12;
const MIN_INTERVAL: Duration = MIN_MARGIN.saturating_mul(5);
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// While delays limit the window, a baseline is used for this long. A pause takes about three round trips.
const MAX_BASELINE_AGE: Duration = Duration::from_secs(30);
/// Requests that are still in flight after this much of a pause wait for something other than capacity.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(1);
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
    pub total_window: TotalWindow,
    /// Applies while live calls are frequent.
    request_count: usize,
    /// Its value at the last pause, or at the last interval that was on target.
    last_good_count: usize,
    /// Rises with each interval far below the target, as in H-TCP.
    increase_gain: f64,
    interval: Interval,
    previous_delay: Duration,
    baseline: MovingMean<8>,
    baseline_expires_at: Duration,
    /// The start of the current pause, and the delay that caused it.
    pause: Option<(Duration, Duration)>,
    /// The mean of the live requests' latencies without queueing.
    live_latency: MovingMean<32>,
    /// The round trip over which a window is spread.
    signing_time: MovingMean<32>,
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
            baseline_expires_at: Duration::ZERO,
            pause: None,
            live_latency: MovingMean::default(),
            signing_time: MovingMean::default(),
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
            let interval = self.signing_time.mean.mul_f64(fraction / PACING_GAIN);
            // The timer's lateness does not lower the rate.
            self.next_batch_at =
                self.next_batch_at.clamp(now.saturating_sub(interval), now) + interval;
        }
    }

    pub(super) fn record_live_result(&mut self, now: Duration, sample: LiveSample, load: BulkLoad) {
        self.live_calls.record_result();
        let latency = sample.latency;
        (self.live_latency).record(sample.min_latency.unwrap_or(latency).min(latency));
        self.signing_time.record(sample.signing_time);
        let Some(duration) = sample.sent_at.checked_sub(self.interval.started_at) else {
            return;
        };
        let delays = &mut self.interval.delays;
        delays.extend(sample.min_latency.map(|min| latency.saturating_sub(min)));
        if duration >= MAX_INTERVAL || delays.len() >= MIN_SAMPLE_COUNT && duration >= MIN_INTERVAL
        {
            self.finish_interval(now, load);
        }
    }

    fn get_target(&self) -> Duration {
        ((self.live_latency.mean + self.baseline.mean) / TARGET_DIVISOR).max(MIN_MARGIN)
    }

    fn finish_interval(&mut self, now: Duration, load: BulkLoad) {
        let is_unloaded = load.backfill_count < MIN_BACKFILL_COUNT + TURN_SIZE
            || (self.pause).is_some_and(|(started_at, _)| now >= started_at + MAX_DRAIN_TIME);
        let next_interval = Interval {
            started_at: now,
            is_unloaded,
            ..Interval::default()
        };
        let mut interval = std::mem::replace(&mut self.interval, next_interval);
        interval.delays.sort_unstable();
        let index = interval.delays.len() * DELAY_PERCENTILE / 100;
        let delay = interval
            .delays
            .get(index)
            .copied()
            .unwrap_or(self.baseline.mean);
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        if interval.is_unloaded && is_unloaded {
            self.record_baseline(now, delay);
        } else if delay.max(previous_delay) + self.get_target() < self.baseline.mean {
            // A cause of delay has passed, and backfill would take its place.
            self.baseline.mean = delay.max(previous_delay);
        }
        if self.pause.is_none() {
            self.update_request_count(now, [delay, previous_delay], interval.is_limited, load);
        }
    }

    fn record_baseline(&mut self, now: Duration, delay: Duration) {
        self.baseline_expires_at = now + MAX_BASELINE_AGE;
        let Some((_, loaded_delay)) = self.pause.take() else {
            return self.baseline.record(delay);
        };
        if delay > self.baseline.mean + self.get_target() {
            // The cause may soon pass, and a window that was sized for it would then queue.
            self.baseline_expires_at = now + MAX_BASELINE_AGE / 3;
        }
        self.baseline.mean = delay;
        // The delay has outlasted the backfill, so it has another cause.
        if loaded_delay <= delay + self.get_target() {
            self.request_count = self.last_good_count;
        }
        self.last_good_count = self.request_count;
    }

    fn update_request_count(
        &mut self,
        now: Duration,
        [delay, previous_delay]: [Duration; 2],
        is_limited: bool,
        load: BulkLoad,
    ) {
        let (window, target) = (self.request_count as f64, self.get_target());
        // One stall of some machine only stops the growth, unless fast growth may have caused it.
        let lasting_delay = match self.increase_gain < MAX_INCREASE_GAIN {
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
        } else if is_limited && load.backfill_count <= 2 * self.request_count {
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
