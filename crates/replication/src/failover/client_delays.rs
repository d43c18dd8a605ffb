//! Measures how far the clients are from each replica.

use std::collections::BTreeMap;
use std::time::Duration;

use super::sample_window::WINDOW_DURATION;
use crate::heartbeat::CallSample;

/// Calls are forgotten only beyond this number, so that a slow cluster does not follow each caller.
const MIN_CALL_COUNT: f64 = 400.0;

/// Sums the calls that this replica receives between two heartbeats.
#[derive(Default)]
pub(super) struct CallRecorder {
    pub node_index: usize,
    /// From this replica to each one, itself included.
    pub round_trips: BTreeMap<usize, Duration>,
    pub sample: CallSample,
}

impl CallRecorder {
    /// `client_round_trips` are the client's own to some replicas. Its path to the others is taken
    /// to lead through this one.
    pub fn record_call(&mut self, client_round_trips: &[(usize, Duration)]) {
        let find_reported_us = |index: usize| {
            let (_, round_trip) = client_round_trips.iter().find(|entry| entry.0 == index)?;
            Some(round_trip.as_micros().min(u32::MAX.into()) as i64)
        };
        let own_us = find_reported_us(self.node_index);
        // By the triangle inequality. So a false report moves the leader no farther than a true one could.
        let offsets_us = self.round_trips.iter().map(|(index, round_trip)| {
            let link_us = round_trip.as_micros() as i64;
            let reported = find_reported_us(*index).zip(own_us);
            let offset_us = reported.map_or(link_us, |(other_us, own_us)| other_us - own_us);
            (*index as u64, offset_us.clamp(-link_us, link_us))
        });
        let min_offset_us = (offsets_us.clone().map(|(_, offset_us)| offset_us)).min();
        for (index, offset_us) in offsets_us {
            let sum_us = self.sample.delay_sums_us.entry(index).or_default();
            *sum_us += (offset_us - min_offset_us.unwrap_or(0)) as u64;
        }
        self.sample.call_count += 1;
    }
}

/// The mean, over the recent calls at all replicas, of what a replica is farther from a call's
/// client than the nearest replica is.
#[derive(Clone, Copy, Default)]
pub(super) struct ClientDelay {
    call_count: f64,
    sum_s: f64,
}

impl ClientDelay {
    pub fn get_mean(self) -> Duration {
        Duration::from_secs_f64(self.sum_s / self.call_count.max(1.0))
    }

    /// Returns about two standard errors of the difference from the mean of a replica that is
    /// `round_trip` away. No call's difference exceeds that round trip.
    pub fn compute_uncertainty(self, other: Self, round_trip: Duration) -> Duration {
        let deviation = (self.get_mean() + other.get_mean()).min(round_trip);
        deviation.mul_f64(2.0 / self.call_count.min(other.call_count).max(1.0).sqrt())
    }
}

#[derive(Default)]
pub(super) struct ClientDelays {
    delays: BTreeMap<usize, ClientDelay>,
    last_tick_at: Duration,
}

impl ClientDelays {
    pub fn record_sample(&mut self, sample: &CallSample) {
        for (index, sum_us) in &sample.delay_sums_us {
            let delay = self.delays.entry(*index as usize).or_default();
            let limit_s =
                f64::from(sample.call_count) * frostproof_flow::MAX_ROUND_TRIP.as_secs_f64();
            delay.call_count += f64::from(sample.call_count);
            delay.sum_s += (*sum_us as f64 / 1e6).min(limit_s);
        }
    }

    pub fn handle_tick(&mut self, now: Duration, is_member: impl Fn(usize) -> bool) {
        let decay = (-(now - self.last_tick_at).div_duration_f64(WINDOW_DURATION)).exp2();
        self.last_tick_at = now;
        self.delays.retain(|index, _| is_member(*index));
        for delay in self.delays.values_mut() {
            let factor = decay.max(MIN_CALL_COUNT / delay.call_count).min(1.0);
            delay.call_count *= factor;
            delay.sum_s *= factor;
        }
    }

    pub fn get_delay(&self, index: usize) -> ClientDelay {
        self.delays.get(&index).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delays of one call at replica 0, whose links take 90 and 140 ms.
    fn compute_delays_ms(reported_ms: &[(usize, u64)]) -> Vec<u64> {
        let convert = |(index, value_ms): &(usize, u64)| (*index, Duration::from_millis(*value_ms));
        let mut recorder = CallRecorder {
            round_trips: [(0, 0), (1, 90), (2, 140)].iter().map(convert).collect(),
            ..CallRecorder::default()
        };
        recorder.record_call(&Vec::from_iter(reported_ms.iter().map(convert)));
        let sums_us = recorder.sample.delay_sums_us.into_values();
        sums_us.map(|sum_us| sum_us / 1000).collect()
    }

    #[test]
    fn client_report_counts_only_as_far_as_the_links_allow() {
        assert_eq!(compute_delays_ms(&[]), [0, 90, 140]);
        assert_eq!(compute_delays_ms(&[(1, 0), (2, 0)]), [0, 90, 140]);
        assert_eq!(compute_delays_ms(&[(0, 90), (2, 60), (7, 0)]), [30, 120, 0]);
        assert_eq!(
            compute_delays_ms(&[(0, 9000), (1, 0), (2, u64::MAX)]),
            [90, 0, 230]
        );
    }
}
