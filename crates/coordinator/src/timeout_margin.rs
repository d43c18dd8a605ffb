//! The time that a timeout adds to a member's expected latency.
//!
//! It is estimated over all signers, because CPU queueing and network congestion delay them
//! together, and an idle signer has too few samples of its own.

use std::{collections::VecDeque, time::Duration};

const MAX_SAMPLE_COUNT: usize = 512;
const MIN_SAMPLE_COUNT: usize = 20;
const SAMPLES_PER_UPDATE: usize = 32;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
const MAX_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_MARGIN: Duration = Duration::from_secs(2);
/// Fewer than 10% of the samples cannot move the margin, so a few slow members do not raise it.
const PERCENTILE: usize = 90;
/// For exponentially distributed delays, 2.5 times the 90th percentile is the 99.7th.
const PERCENTILE_FACTOR: f64 = 2.5;

#[derive(Debug)]
pub struct TimeoutMargin {
    min_margin: Duration,
    margin: Duration,
    /// The arrival time of a share, and its latency beyond the expected one.
    samples: VecDeque<(Duration, Duration)>,
    new_sample_count: usize,
    updated_at: Duration,
}

impl TimeoutMargin {
    pub fn new(min_margin: Duration) -> Self {
        Self {
            min_margin,
            margin: min_margin,
            samples: VecDeque::new(),
            new_sample_count: 0,
            updated_at: Duration::ZERO,
        }
    }

    pub fn get_margin(&self, now: Duration) -> Duration {
        if now > self.updated_at + MAX_SAMPLE_AGE {
            self.min_margin
        } else {
            self.margin
        }
    }

    pub fn add_sample(&mut self, now: Duration, excess_latency: Duration) {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, excess_latency));
        self.new_sample_count += 1;
        if self.new_sample_count >= SAMPLES_PER_UPDATE
            || now > self.updated_at + MAX_UPDATE_INTERVAL
        {
            self.update_margin(now);
        }
    }

    fn update_margin(&mut self, now: Duration) {
        self.new_sample_count = 0;
        self.updated_at = now;
        let mut latencies: Vec<_> = (self.samples.iter())
            .filter(|(received_at, _)| *received_at + MAX_SAMPLE_AGE >= now)
            .map(|(_, excess_latency)| *excess_latency)
            .collect();
        self.margin = self.min_margin;
        if latencies.len() >= MIN_SAMPLE_COUNT {
            let index = latencies.len() * PERCENTILE / 100;
            let percentile = *latencies.select_nth_unstable(index).1;
            self.margin = (percentile.mul_f64(PERCENTILE_FACTOR))
                .min(MAX_MARGIN)
                .max(self.min_margin);
        }
    }
}
