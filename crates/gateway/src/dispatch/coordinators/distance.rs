//! How long a request needs through a coordinator without queueing, which pings show before any request.

use std::time::Duration;

use frostproof_flow::{COORDINATOR_PING_INTERVAL, PING_TIMEOUT};

/// Their minimum has little queueing, and follows a degraded link within this many round trips.
const SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub(in crate::dispatch) struct Distance {
    unanswered_ping_at: Option<Duration>,
    next_ping_at: Duration,
    /// The round trip of the link, and the coordinator's own claim of its time to a signature.
    samples: [Option<(Duration, Duration)>; SAMPLE_COUNT],
}

impl Distance {
    /// Returns whether a ping is due, which then counts as sent.
    pub fn take_ping(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_ping_at;
        if is_due {
            (self.unanswered_ping_at, self.next_ping_at) = (Some(now), now + PING_TIMEOUT);
        }
        is_due
    }

    pub fn record_pong(&mut self, now: Duration, sent_at_us: u64, signing_time: Duration) {
        let is_answered = |time: &mut Duration| time.as_micros() == sent_at_us.into();
        if let Some(sent_at) = self.unanswered_ping_at.take_if(is_answered) {
            self.samples.rotate_right(1);
            self.samples[0] = Some((now - sent_at, signing_time));
            self.next_ping_at = sent_at + COORDINATOR_PING_INTERVAL;
        }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.samples.iter().flatten().map(|sample| sample.0).min()
    }

    /// Returns `None` for a coordinator of release 0.3.0, and for one that has heard no signer yet.
    pub fn get_signing_delay(&self) -> Option<Duration> {
        let signing_times = self.samples.iter().flatten().map(|sample| sample.1);
        Some(self.get_round_trip()? + signing_times.filter(|time| !time.is_zero()).min()?)
    }
}
