//! How much backfill the cluster may have in flight (`journal/backfill-window.md`).
//!
//! As in LEDBAT (RFC 6817), the window grows while live requests see less queueing than a target, and
//! shrinks while they see more. Their queueing delay is their latency less the least that their group
//! has had at their coordinator, so groups at different distances give one signal.

use std::time::Duration;

use super::{FULL_TIMEOUT, MAX_BATCH_SIZE, MIN_MARGIN, TURN_SIZE, coordinators::TotalWindow};

/// Backfill may always have this many requests in flight, so that it ends.
pub(super) const MIN_BACKFILL_COUNT: usize = 4 * TURN_SIZE;
/// Backfill may add this fraction to the latency of live requests, or `MIN_MARGIN` if that is more.
const TARGET_DIVISOR: u32 = 8;
/// An update needs this many live results, unless it has waited `MAX_UPDATE_INTERVAL` for them.
const MIN_SAMPLE_COUNT: usize = 12;
const MAX_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// Live calls that are further apart on average are too few to control the window.
const MAX_CALL_GAP: Duration = Duration::from_secs(1);
/// Beside live requests a window is sent as this many batches, since each is a burst at its signers.
const BATCHES_PER_WINDOW: usize = 8;
const PACING_GAIN: f64 = 1.25;
/// The relative change of the window when the delay is off its target by the target's own length.
const DECREASE_GAIN: f64 = 0.125;
const INCREASE_GAIN: f64 = 0.0625;
/// While the baseline is high, the window is halved once in this many updates, which shows whether
/// backfill has become the cause of that delay. LEDBAT++ slows down periodically for the same reason.
const SLOWDOWN_PERIOD: u32 = 24;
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
    /// The least earlier latency of its group at its coordinator.
    pub min_latency: Option<Duration>,
}

#[derive(Default)]
struct MovingMean {
    mean: Duration,
    sample_count: u32,
}

impl MovingMean {
    const WINDOW: u32 = 32;

    /// One slow group or one stall moves the mean little.
    fn record(&mut self, sample: Duration) {
        self.sample_count = (self.sample_count + 1).min(Self::WINDOW);
        let sample = match self.sample_count {
            1 => sample,
            _ => sample.min(4 * self.mean.max(MIN_MARGIN)),
        };
        self.mean = (self.mean * (self.sample_count - 1) + sample) / self.sample_count;
    }
}

pub(super) struct BackfillWindow {
    /// Applies while there is live traffic.
    request_count: usize,
    /// Applies always. More would only queue at the signers.
    pub total_window: TotalWindow,
    /// The queueing delay that live requests have without backfill.
    unloaded_delay: MovingMean,
    /// The queueing delay with or without backfill.
    mean_delay: MovingMean,
    previous_delay: Duration,
    /// The updates in a row at which `unloaded_delay` has exceeded the target.
    high_baseline_count: u32,
    /// The mean of the live requests' latencies without queueing.
    live_latency: MovingMean,
    /// The round trip over which a window is spread.
    signing_time: MovingMean,
    /// The queueing delays of the live requests that were dispatched since `updated_at`.
    delays: Vec<Duration>,
    updated_at: Duration,
    /// Whether backfill was at its minimum at `updated_at`.
    was_unloaded: bool,
    /// Whether the window has held back a request since `updated_at`.
    was_limiting: bool,
    /// The updates since the last decrease.
    increase_count: u32,
    live_calls: LiveCalls,
    next_batch_at: Duration,
}

/// Followers track these too, so a new leader starts with the window that suits the traffic.
struct LiveCalls {
    accepted_at_unix_ms: u64,
    last_call_at: Duration,
    mean_gap: Duration,
    /// The first call in this term that no live result has followed.
    unanswered_since: Option<Duration>,
}

impl Default for BackfillWindow {
    fn default() -> Self {
        Self {
            request_count: MIN_BACKFILL_COUNT,
            total_window: TotalWindow::default(),
            unloaded_delay: MovingMean::default(),
            mean_delay: MovingMean::default(),
            previous_delay: Duration::ZERO,
            high_baseline_count: 0,
            live_latency: MovingMean::default(),
            signing_time: MovingMean::default(),
            delays: Vec::new(),
            updated_at: Duration::ZERO,
            was_unloaded: false,
            was_limiting: false,
            increase_count: u32::MAX,
            live_calls: LiveCalls {
                accepted_at_unix_ms: 0,
                last_call_at: Duration::ZERO,
                mean_gap: 2 * MAX_CALL_GAP,
                unanswered_since: None,
            },
            next_batch_at: Duration::ZERO,
        }
    }
}

impl BackfillWindow {
    /// Call it for each single request. Those of one call have one time of acceptance.
    pub(super) fn record_live_request(
        &mut self,
        now: Duration,
        accepted_at_unix_ms: u64,
        is_leading: bool,
    ) {
        let calls = &mut self.live_calls;
        if std::mem::replace(&mut calls.accepted_at_unix_ms, accepted_at_unix_ms)
            != accepted_at_unix_ms
        {
            let gap = (now - calls.last_call_at).min(2 * MAX_CALL_GAP);
            (calls.last_call_at, calls.mean_gap) = (now, (7 * calls.mean_gap + gap) / 8);
            calls.unanswered_since = calls.unanswered_since.or(is_leading.then_some(now));
        }
    }

    fn has_live_traffic(&self, now: Duration) -> bool {
        let calls = &self.live_calls;
        // Poisson arrivals practically never leave a gap of 16 times their mean.
        calls.mean_gap < MAX_CALL_GAP
            && now < calls.last_call_at + MAX_CALL_GAP.max(16 * calls.mean_gap)
            && (calls.unanswered_since).is_none_or(|since| now < since + FULL_TIMEOUT)
    }

    pub(super) fn get_request_count(&self, now: Duration) -> usize {
        match self.has_live_traffic(now) {
            true => self.request_count,
            false => self.total_window.get_request_count(),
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
        self.was_limiting |= is_full || self.next_batch_at > now;
        (!is_full).then_some(self.next_batch_at)
    }

    /// Spreads a window over a little less than a round trip, as RFC 9002 does in section 7.7.
    pub(super) fn record_batch(&mut self, now: Duration, request_count: usize) {
        if self.has_live_traffic(now) {
            let fraction = request_count as f64 / self.request_count as f64;
            let interval = self.signing_time.mean.mul_f64(fraction / PACING_GAIN);
            // The timer's lateness does not lower the rate.
            self.next_batch_at = self
                .next_batch_at
                .max(now.saturating_sub(interval))
                .min(now)
                + interval;
        }
    }

    pub(super) fn record_live_result(&mut self, now: Duration, sample: LiveSample, load: BulkLoad) {
        self.live_calls.unanswered_since = None;
        let latency = sample.latency;
        let min_latency = sample.min_latency.unwrap_or(latency).min(latency);
        self.live_latency.record(min_latency);
        self.signing_time.record(sample.signing_time);
        if sample.sent_at < self.updated_at {
            return;
        }
        (self.delays).extend(sample.min_latency.map(|min| latency.saturating_sub(min)));
        let interval = sample.sent_at - self.updated_at;
        if interval >= MAX_UPDATE_INTERVAL
            || self.delays.len() >= MIN_SAMPLE_COUNT && interval >= 5 * MIN_MARGIN
        {
            self.update_request_count(now, load);
        }
    }

    /// The gain rises with the time since the last decrease, as in H-TCP.
    fn get_increase_gain(&self) -> f64 {
        (f64::from(self.increase_count) * INCREASE_GAIN).min(MAX_INCREASE_GAIN)
    }

    /// Returns the unused part of the target delay, which is negative above it.
    fn measure_off_target(&mut self, is_unloaded: bool) -> f64 {
        // Slow groups, retries and jitter do not move the median.
        self.delays.sort_unstable();
        let Some(&delay) = self.delays.get(self.delays.len() / 2) else {
            self.high_baseline_count %= SLOWDOWN_PERIOD;
            return 1.0;
        };
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        // The baseline is a mean. A minimum would count all noise as caused by backfill.
        self.mean_delay.record(delay);
        if is_unloaded {
            self.unloaded_delay.record(delay);
            if self.was_limiting {
                // The smallest window has not ended this delay, so it has another cause.
                self.unloaded_delay.mean = self.unloaded_delay.mean.max(delay.min(previous_delay));
            }
            self.mean_delay.mean = self.mean_delay.mean.max(self.unloaded_delay.mean);
        }
        self.unloaded_delay.mean = self.unloaded_delay.mean.min(self.mean_delay.mean);
        let target =
            ((self.live_latency.mean + self.unloaded_delay.mean) / TARGET_DIVISOR).max(MIN_MARGIN);
        // A cause of delay has passed. Backfill would otherwise take its place before the mean follows.
        let recent_delay = match self.high_baseline_count {
            SLOWDOWN_PERIOD => delay,
            _ => delay.max(previous_delay),
        };
        if recent_delay + target < self.unloaded_delay.mean {
            self.unloaded_delay.mean = recent_delay;
        }
        let baseline = self.unloaded_delay.mean;
        self.high_baseline_count = match baseline > target {
            true => self.high_baseline_count % SLOWDOWN_PERIOD + 1,
            false => 0,
        };
        // One stall of some machine only stops the growth, unless fast growth may have caused it.
        let delay = match self.get_increase_gain() < MAX_INCREASE_GAIN {
            true => delay.min(previous_delay.max(baseline + target)),
            false => delay,
        };
        1.0 - (delay.saturating_sub(baseline)).div_duration_f64(target)
    }

    fn update_request_count(&mut self, now: Duration, load: BulkLoad) {
        let is_unloaded = load.backfill_count < MIN_BACKFILL_COUNT + TURN_SIZE;
        let was_unloaded = std::mem::replace(&mut self.was_unloaded, is_unloaded);
        let slowdown_baseline =
            (self.high_baseline_count == SLOWDOWN_PERIOD).then_some(self.unloaded_delay.mean);
        let off_target = self.measure_off_target(is_unloaded && was_unloaded);
        let window = self.request_count as f64;
        let next_window = if self.high_baseline_count == SLOWDOWN_PERIOD {
            window / 2.0
        } else if slowdown_baseline
            .is_some_and(|baseline| baseline < self.unloaded_delay.mean + MIN_MARGIN)
        {
            self.increase_count = 0;
            window * 2.0
        } else if off_target < 0.0 {
            // At the minimum, the delay says nothing about the capacity for backfill.
            self.increase_count = u32::MAX * u32::from(self.request_count == MIN_BACKFILL_COUNT);
            let next_window = window * (1.0 + off_target * DECREASE_GAIN).max(0.5);
            // A delay is not the window's fault if backfill already holds less than that.
            match load.release_count > 0 && (load.backfill_count as f64) < next_window {
                true => window,
                false => next_window,
            }
        } else if !self.was_limiting && load.backfill_count < self.request_count / 4 {
            // An unused window says nothing about the capacity (RFC 7661).
            self.increase_count = u32::MAX;
            window * 0.875
        } else if self.was_limiting && load.backfill_count <= 2 * self.request_count {
            self.increase_count = self.increase_count.saturating_add(1);
            // A queue that is just forming shows only a part of its delay.
            window * (1.0 + off_target.powi(2) * self.get_increase_gain())
        } else {
            window
        };
        self.request_count =
            (next_window as usize).clamp(MIN_BACKFILL_COUNT, self.total_window.get_request_count());
        self.delays.clear();
        (self.updated_at, self.was_limiting) = (now, false);
    }
}
