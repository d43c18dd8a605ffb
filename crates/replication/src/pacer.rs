//! Spaces batches out under heavy load.
//!
//! A commit costs about 1 ms of CPU and three fsyncs whatever its size. The interval between
//! batches is proportional to the recent command rate, and absent while that rate is low.

use std::time::Duration;

use tokio::time::Instant;

const RATE_WINDOW: Duration = Duration::from_millis(100);
/// Batches are spaced out from 2,500 commands/s, which is above the peak load of 900 requests/s.
const INTERVAL_PER_RECENT_COMMAND: Duration = Duration::from_micros(4);
/// The resolution of the timer.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Pacer {
    /// Decays exponentially, with `RATE_WINDOW` as the time constant.
    recent_command_count: f64,
    updated_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            recent_command_count: 0.0,
            updated_at: now,
        }
    }

    /// Returns the earliest start of the next batch, or `None` if it may start at once.
    pub fn record_batch(&mut self, now: Instant, command_count: usize) -> Option<Instant> {
        let age = (now - self.updated_at).div_duration_f64(RATE_WINDOW);
        self.recent_command_count = self.recent_command_count * (-age).exp() + command_count as f64;
        self.updated_at = now;
        let interval = INTERVAL_PER_RECENT_COMMAND.mul_f64(self.recent_command_count);
        // The timer rounds up.
        (interval >= MIN_INTERVAL).then(|| now + interval.min(MAX_INTERVAL) - MIN_INTERVAL / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after the last batch of one second at `command_count` per millisecond.
    fn measure_delay(pacer: &mut Pacer, command_count: usize) -> Option<Duration> {
        let mut record_batch = || {
            let now = pacer.updated_at + Duration::from_millis(1);
            Some(pacer.record_batch(now, command_count)? - now)
        };
        (0..1000).fold(None, |_, _| record_batch())
    }

    #[test]
    fn delays_batches_only_under_heavy_load() {
        let mut pacer = Pacer::new(Instant::now());
        assert_eq!(measure_delay(&mut pacer, 2), None);
        assert!(measure_delay(&mut pacer, 5).unwrap() < MAX_INTERVAL / 2);
        assert!(
            (MAX_INTERVAL / 2..MAX_INTERVAL).contains(&measure_delay(&mut pacer, 1000).unwrap())
        );
        assert_eq!(measure_delay(&mut pacer, 1), None);
    }
}
