//! Spaces batches out under heavy load (`journal/decisions/gateway-cpu.md`).
//!
//! A commit costs about 1 ms of CPU and three fsyncs whatever its size, and a forwarded batch
//! several wake-ups. The interval between batches follows the rate at which commands are
//! applied, which every replica sees, and is absent while that rate is low. It adds about twice
//! its length to a request, so it is also absent while this thread gets a CPU without delay.

use std::time::Duration;

use tokio::time::Instant;

const RATE_WINDOW: Duration = Duration::from_millis(100);
/// In commands/s. The peak load of 900 requests/s, at two commands each, waits for nothing.
const UNPACED_RATE: f64 = 2500.0;
/// In commands/s. The leader's interval reaches `MAX_INTERVAL` here.
const FULLY_PACED_RATE: f64 = 7000.0;
/// The time that this thread waits for a CPU, per time that it runs. Up to this ratio, batches wait
/// for nothing at any rate. A leader with 8 CPUs of its own has 0.1 to 0.4 under heavy load.
const UNPACED_WAIT_RATIO: f64 = 0.2;
/// From this ratio on, the interval depends on the rate alone.
const FULLY_PACED_WAIT_RATIO: f64 = 0.5;
/// The resolution of the timer.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(8);
/// Above `FULLY_PACED_RATE` the interval shrinks again, to keep this many commands in a batch.
/// Larger batches save little CPU time, and cross the network as bursts that add latency.
const TARGET_COMMAND_COUNT: f64 = FULLY_PACED_RATE * MAX_INTERVAL.as_secs_f64();
/// A follower's batch waits again at the leader, so its own interval is shorter.
const FOLLOWER_INTERVAL_DIVISOR: u32 = 3;

pub(crate) struct Pacer {
    /// In commands/s, averaged exponentially with `RATE_WINDOW` as the time constant.
    rate: f64,
    applied_count: u64,
    updated_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: 0.0,
            applied_count: 0,
            updated_at: now,
        }
    }

    /// Returns the earliest start of the next batch, or `None` if it may start at once.
    /// `applied_count` is the number of commands that this replica has applied since its start.
    /// `measure_wait_ratio` is called only under heavy load. If it returns `None`, the rate
    /// alone decides.
    pub fn record_batch(
        &mut self,
        now: Instant,
        applied_count: u64,
        is_leader: bool,
        measure_wait_ratio: impl FnOnce() -> Option<f64>,
    ) -> Option<Instant> {
        self.update_rate(now, applied_count);
        let load_fraction = (self.rate - UNPACED_RATE) / (FULLY_PACED_RATE - UNPACED_RATE);
        if load_fraction < 0.0 {
            return None;
        }
        let mut interval =
            MIN_INTERVAL + (MAX_INTERVAL - MIN_INTERVAL).mul_f64(load_fraction.min(1.0));
        interval = interval.min(Duration::from_secs_f64(TARGET_COMMAND_COUNT / self.rate));
        if let Some(wait_ratio) = measure_wait_ratio() {
            let contention =
                (wait_ratio - UNPACED_WAIT_RATIO) / (FULLY_PACED_WAIT_RATIO - UNPACED_WAIT_RATIO);
            interval = interval.mul_f64(contention.clamp(0.0, 1.0));
        }
        if !is_leader {
            interval /= FOLLOWER_INTERVAL_DIVISOR;
        }
        // The timer rounds up.
        (interval >= MIN_INTERVAL).then(|| now + interval - MIN_INTERVAL / 2)
    }

    fn update_rate(&mut self, now: Instant, applied_count: u64) {
        let elapsed = now - self.updated_at;
        if elapsed.is_zero() {
            return;
        }
        let latest_rate = (applied_count - self.applied_count) as f64 / elapsed.as_secs_f64();
        let weight = 1.0 - (-elapsed.div_duration_f64(RATE_WINDOW)).exp();
        self.rate += (latest_rate - self.rate) * weight;
        (self.applied_count, self.updated_at) = (applied_count, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_delay(pacer: &mut Pacer, command_count: u64, is_leader: bool) -> Option<Duration> {
        measure_delay_at_wait_ratio(pacer, command_count, is_leader, Some(1.0))
    }

    /// Returns the delay after the last batch of one second at `command_count` per millisecond.
    fn measure_delay_at_wait_ratio(
        pacer: &mut Pacer,
        command_count: u64,
        is_leader: bool,
        wait_ratio: Option<f64>,
    ) -> Option<Duration> {
        let mut record_batch = || {
            let now = pacer.updated_at + Duration::from_millis(1);
            let applied_count = pacer.applied_count + command_count;
            Some(pacer.record_batch(now, applied_count, is_leader, || wait_ratio)? - now)
        };
        (0..1000).fold(None, |_, _| record_batch())
    }

    #[test]
    fn delays_batches_only_under_heavy_load() {
        let mut pacer = Pacer::new(Instant::now());
        assert_eq!(measure_delay(&mut pacer, 2, true), None);
        assert!(measure_delay(&mut pacer, 3, true).unwrap() < MAX_INTERVAL / 2);
        assert_eq!(measure_delay(&mut pacer, 3, false), None);
        let leader_delay = measure_delay(&mut pacer, 7, true).unwrap();
        assert!((MAX_INTERVAL / 2..MAX_INTERVAL).contains(&leader_delay));
        assert!(measure_delay(&mut pacer, 7, false).unwrap() < leader_delay / 2);
        assert!(measure_delay(&mut pacer, 20, true).unwrap() < leader_delay / 2);
        assert_eq!(measure_delay(&mut pacer, 1, true), None);
    }

    #[test]
    fn delays_batches_only_under_cpu_contention() {
        let mut pacer = Pacer::new(Instant::now());
        // The first call settles the rate.
        let [_, idle, moderate, busy, unknown] = [None, Some(0.1), Some(0.35), Some(2.0), None]
            .map(|wait_ratio| measure_delay_at_wait_ratio(&mut pacer, 6, true, wait_ratio));
        assert_eq!(idle, None);
        assert!(moderate.unwrap() < MAX_INTERVAL / 2);
        assert!(busy.unwrap() > MAX_INTERVAL / 2);
        assert!(unknown.unwrap() > MAX_INTERVAL / 2);
    }

    #[test]
    fn commands_since_an_old_batch_are_not_taken_for_a_burst() {
        let mut pacer = Pacer::new(Instant::now());
        let now = pacer.updated_at + Duration::from_secs(100);
        assert_eq!(pacer.record_batch(now, 100_000, true, || Some(1.0)), None);
    }
}
