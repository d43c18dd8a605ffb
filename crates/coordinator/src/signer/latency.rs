//! One signer's measured latency, and its pings.

use std::{collections::VecDeque, time::Duration};

const SAMPLE_COUNT: usize = 4;
/// Assumed until the first pong, as in RFC 6298.
const INITIAL_ROUND_TRIP: Duration = Duration::from_secs(1);
/// Older share samples are ignored, so that a member that was slow is selected and measured again.
const MAX_SHARE_SAMPLE_AGE: Duration = Duration::from_secs(5);
const MIN_PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PENDING_PING_COUNT: usize = 4;

/// The minimum of the latest samples. Queueing only adds delay, so the minimum is the estimate that
/// it disturbs least; the timeout margin accounts for the rest.
#[derive(Debug, Default)]
struct WindowedMinimum {
    samples: [Duration; SAMPLE_COUNT],
    sample_count: usize,
    minimum: Option<Duration>,
}

impl WindowedMinimum {
    fn add_sample(&mut self, sample: Duration) {
        self.samples[self.sample_count % SAMPLE_COUNT] = sample;
        self.sample_count += 1;
        self.minimum = self.samples.iter().take(self.sample_count).min().copied();
    }
}

#[derive(Debug, Default)]
pub struct Latency {
    pings: WindowedMinimum,
    shares: WindowedMinimum,
    last_share_sample_at: Duration,
    /// The send times of unanswered pings, oldest first. A ping's token is its send time.
    pending_pings: VecDeque<Duration>,
    ping_interval: Duration,
    pub next_ping_at: Duration,
}

impl Latency {
    /// Returns the network round trip.
    pub fn get_round_trip(&self) -> Duration {
        (self.pings.minimum.or(self.shares.minimum)).unwrap_or(INITIAL_ROUND_TRIP)
    }

    /// Returns the expected time from sending a package to receiving its share.
    pub fn get_share_latency(&self, now: Duration) -> Duration {
        let is_measured = self.shares.sample_count >= SAMPLE_COUNT
            && now <= self.last_share_sample_at + MAX_SHARE_SAMPLE_AGE;
        (self.shares.minimum.filter(|_| is_measured)).unwrap_or_else(|| self.get_round_trip())
    }

    /// Takes at most one sample per round trip, so that one pause or one burst yields one sample.
    /// Returns whether this one was taken.
    pub fn add_share_sample(&mut self, now: Duration, sent_at: Duration) -> bool {
        if sent_at < self.last_share_sample_at {
            return false;
        }
        if now > self.last_share_sample_at + MAX_SHARE_SAMPLE_AGE {
            self.shares = WindowedMinimum::default();
        }
        self.last_share_sample_at = now;
        let sample = now.saturating_sub(sent_at);
        self.shares.add_sample(sample);
        if self.pings.minimum.is_some_and(|minimum| sample < minimum) {
            self.pings.add_sample(sample);
        }
        true
    }

    pub fn get_oldest_ping_time(&self) -> Option<Duration> {
        self.pending_pings.front().copied()
    }

    pub fn reset_ping_interval(&mut self) {
        self.ping_interval = Duration::ZERO;
    }

    /// Returns the token of a new ping. The interval doubles up to `max_interval`; `jitter`, from
    /// 0 to 1, spreads the pings of signers that connected together.
    pub fn start_ping(&mut self, now: Duration, max_interval: Duration, jitter: f64) -> u64 {
        if self.pending_pings.len() == MAX_PENDING_PING_COUNT {
            self.pending_pings.pop_front();
        }
        self.pending_pings.push_back(now);
        self.ping_interval = (self.ping_interval * 2)
            .max(MIN_PING_INTERVAL)
            .min(max_interval);
        self.next_ping_at = now + self.ping_interval.mul_f64(0.75 + jitter / 2.0);
        now.as_nanos() as u64
    }

    /// Returns whether `token` answers a pending ping.
    pub fn handle_pong(&mut self, now: Duration, token: u64) -> bool {
        let sent_at = Duration::from_nanos(token);
        let Some(index) = self.pending_pings.iter().position(|time| *time == sent_at) else {
            return false;
        };
        self.pending_pings.drain(..=index);
        self.pings.add_sample(now.saturating_sub(sent_at));
        true
    }
}
