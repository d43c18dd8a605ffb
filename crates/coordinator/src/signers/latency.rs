//! One link's measured latency, and its pings.

use std::{ops::RangeInclusive, time::Duration};

use frostproof_flow::LatencyEstimator;
use frostproof_protocol::wire::TrafficClass;

use crate::signers::MAX_MEASURED_TIMEOUT;

/// Keeps one busy signer from supplying most samples of the common queueing delay.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Latency {
    /// Queueing only adds delay, so the minimum stays the baseline however long an overload lasts.
    min_round_trip: Option<Duration>,
    /// From the shares of single requests. Pings count too, so that a member that was slow is selected and measured again.
    pub reply: LatencyEstimator,
    /// The last pong, if it missed the timeout and no share has been on time since. The median needs
    /// five samples to follow a path that has degraded, and each would cost an attempt.
    late_round_trip: Option<Duration>,
    /// The pong before `late_round_trip` was late too, so a stall does not explain it.
    is_path_longer: bool,
    /// For display, since fast pongs can outnumber late shares in `reply`.
    pub last_share_time: Duration,
    /// By class.
    next_sample_times: [Duration; 3],
    /// The send times of the unanswered pings. A ping's token is its send time.
    pending_pings: Option<RangeInclusive<Duration>>,
    ping_interval: Duration,
}

pub enum Pong {
    OnTime {
        queueing_delay: Duration,
    },
    /// The last one was on time. Only another ping tells a stall from a longer path.
    FirstLate,
    Late,
}

impl Latency {
    /// Returns the expected time until a share.
    pub fn get_latency(&self) -> Duration {
        (self.reply.get_latency()).max(self.late_round_trip.unwrap_or_default())
    }

    /// Returns the time that a reply may take if it waits in no queue.
    pub fn get_timeout(&self, margin: Duration) -> Duration {
        self.reply.get_timeout(margin) + self.get_path_delay()
    }

    /// Returns by how much the path exceeds `reply`, which never follows it without single requests.
    pub fn get_path_delay(&self) -> Duration {
        (self.get_latency() - self.reply.get_latency()) * self.is_path_longer.into()
    }

    pub fn get_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default()
    }

    /// `queue_time` is the most that this coordinator's own packages explain. Returns the rest of
    /// the delay beyond the round trip, if the sample is used. One stall yields one sample.
    pub fn record_share(
        &mut self,
        now: Duration,
        sent_at: Duration,
        class: TrafficClass,
        queue_time: Duration,
    ) -> Option<Duration> {
        let (sample, is_single) = (now - sent_at, class == TrafficClass::Single);
        if is_single {
            self.last_share_time = sample;
        }
        let next_sample_at = &mut self.next_sample_times[class as usize];
        if sent_at < *next_sample_at {
            return None;
        }
        *next_sample_at = now + MIN_SAMPLE_INTERVAL;
        if !is_single {
            return Some(sample.saturating_sub(self.get_round_trip() + queue_time));
        }
        (self.late_round_trip).take_if(|_| sample <= self.reply.get_timeout(Duration::ZERO));
        Some(self.record_sample(sample, queue_time))
    }

    pub fn get_ping_interval(&self) -> Duration {
        self.ping_interval
    }

    /// Returns the send time of the oldest unanswered ping.
    pub fn get_pending_ping_time(&self) -> Option<Duration> {
        Some(*self.pending_pings.as_ref()?.start())
    }

    pub fn reset_ping_interval(&mut self) {
        self.ping_interval = Duration::ZERO;
    }

    /// Returns the token of a new ping, and the interval until the next. That doubles from the time
    /// that a pong may take, so that a new or failing link is measured soon.
    pub fn start_ping(&mut self, now: Duration, max_interval: Duration) -> (u64, Duration) {
        let oldest_at = (self.pending_pings.as_ref()).map_or(now, |times| *times.start());
        self.pending_pings = Some(oldest_at..=now);
        self.ping_interval = (self.ping_interval * 2)
            .max(MAX_MEASURED_TIMEOUT)
            .min(max_interval);
        (now.as_nanos() as u64, self.ping_interval)
    }

    /// One pong answers all pending pings. Returns `None` if there are none.
    pub fn record_pong(&mut self, now: Duration, token: u64, margin: Duration) -> Option<Pong> {
        let sent_at = Duration::from_nanos(token);
        self.pending_pings
            .take_if(|times| times.contains(&sent_at))?;
        let sample = now - sent_at;
        let is_late = self.reply.has_samples() && sample > self.reply.get_timeout(margin);
        let previous = std::mem::replace(&mut self.late_round_trip, is_late.then_some(sample));
        self.is_path_longer = is_late && previous.is_some();
        // A late pong is no sample. So one pong shows the path's recovery too, and those of a degraded
        // region, which arrive in a row, do not lengthen the timeouts of all signers.
        Some(match (is_late, previous) {
            (false, _) => Pong::OnTime {
                queueing_delay: self.record_sample(sample, Duration::ZERO),
            },
            (true, None) => Pong::FirstLate,
            (true, Some(_)) => Pong::Late,
        })
    }

    fn record_sample(&mut self, sample: Duration, queue_time: Duration) -> Duration {
        let round_trip = *self
            .min_round_trip
            .insert(sample.min(self.min_round_trip.unwrap_or(sample)));
        let delay = (sample - round_trip).saturating_sub(queue_time);
        self.reply.record(round_trip + delay);
        delay
    }
}
