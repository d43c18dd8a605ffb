//! Rates one coordinator by its measured results, relative to the best of the others.

use std::time::Duration;

/// A coordinator is demoted when its share of late results exceeds the best one's by this much.
/// It is slow while its share of slow results does.
const MAX_RATE_EXCESS: f32 = 0.3;
const LATE_RATE_WINDOW_SIZE: u16 = 16;
const SLOW_RATE_WINDOW_SIZE: u16 = 64;
const REQUIRED_PROBE_COUNT: u32 = 3;
const MIN_PROBE_INTERVAL: u64 = 16;
const MAX_PROBE_INTERVAL: u64 = 2048;
/// A slow coordinator ranks as if it had this many more requests, so it takes only the overflow of
/// a heavy load, and a probe every `MIN_PROBE_INTERVAL` dispatches while it is idle.
const SLOW_PENALTY_COUNT: usize = 128;

pub(super) struct Rating {
    latency: Duration,
    late_rate: MovingRate<LATE_RATE_WINDOW_SIZE>,
    slow_rate: MovingRate<SLOW_RATE_WINDOW_SIZE>,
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

/// An exponential moving average of booleans, in which a sample has the weight `1 / WINDOW_SIZE`.
struct MovingRate<const WINDOW_SIZE: u16>(f32);

impl Rating {
    pub(super) fn new() -> Self {
        Self {
            latency: Duration::ZERO,
            late_rate: MovingRate(0.0),
            slow_rate: MovingRate(0.0),
            is_slow: false,
            probation: Some(Probation::default()),
        }
    }

    pub(super) fn get_latency(&self) -> Duration {
        self.latency
    }

    pub(super) fn get_late_rate(&self) -> f32 {
        self.late_rate.0
    }

    pub(super) fn get_slow_rate(&self) -> f32 {
        self.slow_rate.0
    }

    pub(super) fn is_on_probation(&self) -> bool {
        self.probation.is_some()
    }

    pub(super) fn can_take_batch(&self) -> bool {
        !self.is_on_probation() && !self.is_slow
    }

    /// `idle_dispatch_count` counts the dispatches since this coordinator's last one. It is `None`
    /// while a request is outstanding.
    pub(super) fn is_demoted(&self, idle_dispatch_count: Option<u64>) -> bool {
        (self.probation.as_ref())
            .is_some_and(|probation| !is_probe_due(idle_dispatch_count, probation.probe_interval))
    }

    /// Returns the number of requests to add to the outstanding ones for ranking.
    pub(super) fn get_penalty_count(&self, idle_dispatch_count: Option<u64>) -> usize {
        let is_penalized = self.is_slow && !is_probe_due(idle_dispatch_count, MIN_PROBE_INTERVAL);
        SLOW_PENALTY_COUNT * usize::from(is_penalized)
    }

    pub(super) fn record_latency(
        &mut self,
        latency: Duration,
        is_slow: bool,
        best_slow_rate: Option<f32>,
    ) {
        self.latency = (self.latency * 15 + latency) / 16;
        self.slow_rate.record_sample(is_slow);
        self.is_slow = self.slow_rate.is_far_above(best_slow_rate);
    }

    /// Returns whether this result demoted the coordinator.
    pub(super) fn record_result(&mut self, is_late: bool, best_late_rate: Option<f32>) -> bool {
        match &mut self.probation {
            Some(probation) if is_late => {
                probation.success_count = 0;
                probation.probe_interval =
                    (probation.probe_interval * 2).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            }
            Some(probation) => {
                probation.success_count += 1;
                probation.probe_interval /= 4;
                if probation.success_count >= REQUIRED_PROBE_COUNT {
                    self.probation = None;
                    self.late_rate = MovingRate(best_late_rate.unwrap_or(0.0));
                }
            }
            None => {
                self.late_rate.record_sample(is_late);
                if self.late_rate.is_far_above(best_late_rate) {
                    self.probation = Some(Probation::default());
                    return true;
                }
            }
        }
        false
    }
}

impl<const WINDOW_SIZE: u16> MovingRate<WINDOW_SIZE> {
    fn record_sample(&mut self, sample: bool) {
        self.0 += (f32::from(sample) - self.0) / f32::from(WINDOW_SIZE);
    }

    fn is_far_above(&self, best_rate: Option<f32>) -> bool {
        best_rate.is_some_and(|best_rate| self.0 > best_rate + MAX_RATE_EXCESS)
    }
}

fn is_probe_due(idle_dispatch_count: Option<u64>, probe_interval: u64) -> bool {
    idle_dispatch_count.is_some_and(|count| count >= probe_interval)
}
