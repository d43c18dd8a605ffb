//! Decides from TCP's counters whether a link is lossy.

use std::{sync::Mutex, time::Duration};

/// A suspected link counts as lossless after this many segments without a loss. One in 150 such runs
/// occurs at 1% of loss.
const CLEAN_SEGMENT_COUNT: u32 = 500;
/// A shorter link, as within one site, shares no loss with the distant ones.
const MIN_SHARED_ROUND_TRIP: Duration = Duration::from_millis(10);
/// So that one busy link cannot speak for all.
const MAX_SEGMENTS_PER_SAMPLE: u32 = 16;
/// The shared rate is a moving average over about this many segments.
const AVERAGE_SEGMENT_COUNT: f64 = 2000.0;
/// The shared rates at which an episode starts and ends. A signature takes at least ten distant segments, so
/// lower rates hardly reach the 99th percentile.
const EPISODE_LOSS_RATES: (f64, f64) = (0.002, 0.0005);

/// All wrap around.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TcpCounters {
    pub sent_segments: u32,
    pub retransmitted_segments: u32,
    /// Retransmissions that the peer has reported as duplicates.
    pub spurious_segments: u32,
    pub has_unacknowledged_segments: bool,
    pub round_trip: Duration,
}

/// The loss on all distant links of a listener. Most links carry so few segments that each would otherwise
/// learn of a lossy network only by delaying a signature.
#[derive(Default)]
pub(super) struct SharedLoss(Mutex<SharedRate>);

#[derive(Default)]
struct SharedRate {
    loss_rate: f64,
    is_in_episode: bool,
    episode_count: u32,
}

impl SharedLoss {
    /// Returns the number of the current episode of loss, from 1.
    fn record_sample(&self, segment_count: u32, has_loss: bool) -> Option<u32> {
        let mut shared = self.0.lock().expect("loss rate lock is poisoned");
        let weight = f64::from(segment_count.min(MAX_SEGMENTS_PER_SAMPLE));
        shared.loss_rate +=
            (f64::from(has_loss) - weight * shared.loss_rate) / AVERAGE_SEGMENT_COUNT;
        let (start_rate, end_rate) = EPISODE_LOSS_RATES;
        let is_in_episode = shared.loss_rate
            > if shared.is_in_episode {
                end_rate
            } else {
                start_rate
            };
        shared.episode_count += u32::from(is_in_episode && !shared.is_in_episode);
        shared.is_in_episode = is_in_episode;
        is_in_episode.then_some(shared.episode_count)
    }
}

#[derive(Default)]
pub(super) struct LossDetector {
    previous: TcpCounters,
    counted_losses: u32,
    /// The segments that the link must still send without a loss.
    missing_clean_segments: u32,
    /// The last episode, and the clean segments that would exempt the link from it.
    episode: (u32, u32),
}

impl LossDetector {
    /// Returns whether the link is lossy.
    pub fn check_counters(&mut self, counters: TcpCounters, shared: Option<&SharedLoss>) -> bool {
        let previous = std::mem::replace(&mut self.previous, counters);
        // A slow peer causes retransmissions too. Those in flight may yet be reported as spurious.
        let settled = if counters.has_unacknowledged_segments {
            previous
        } else {
            counters
        };
        let losses = settled
            .retransmitted_segments
            .wrapping_sub(counters.spurious_segments);
        let has_loss = losses.wrapping_sub(self.counted_losses).cast_signed() > 0;
        let segment_count = counters.sent_segments.wrapping_sub(previous.sent_segments);
        self.missing_clean_segments = self.missing_clean_segments.saturating_sub(segment_count);
        if has_loss {
            (self.counted_losses, self.missing_clean_segments) = (losses, CLEAN_SEGMENT_COUNT);
        }
        let shared = shared.filter(|_| counters.round_trip >= MIN_SHARED_ROUND_TRIP);
        let episode = shared.and_then(|shared| shared.record_sample(segment_count, has_loss));
        self.episode = match episode {
            Some(number) if number != self.episode.0 => (number, CLEAN_SEGMENT_COUNT),
            _ => (self.episode.0, self.episode.1.saturating_sub(segment_count)),
        };
        self.missing_clean_segments > 0 || (episode.is_some() && self.episode.1 > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct TestLink(LossDetector, TcpCounters);

    impl TestLink {
        fn new(round_trip_ms: u64) -> Self {
            let round_trip = Duration::from_millis(round_trip_ms);
            Self(
                LossDetector::default(),
                TcpCounters {
                    round_trip,
                    ..TcpCounters::default()
                },
            )
        }

        fn send_segments(
            &mut self,
            segment_count: u32,
            lost_count: u32,
            shared: Option<&SharedLoss>,
        ) -> bool {
            self.1.sent_segments += segment_count;
            self.1.retransmitted_segments += lost_count;
            self.0.check_counters(self.1, shared)
        }
    }

    #[test]
    fn link_is_lossy_from_a_loss_until_a_clean_run() {
        let mut link = TestLink::new(80);
        assert!(!link.send_segments(10, 0, None));
        assert!(link.send_segments(10, 1, None));
        assert!(link.send_segments(CLEAN_SEGMENT_COUNT - 1, 0, None));
        assert!(!link.send_segments(1, 0, None));
    }

    #[test]
    fn spurious_retransmission_is_no_loss() {
        let mut link = TestLink::new(80);
        link.1.has_unacknowledged_segments = true;
        assert!(!link.send_segments(10, 1, None));
        link.1.spurious_segments = 1;
        assert!(!link.send_segments(10, 0, None));
        assert!(!link.send_segments(10, 1, None));
        assert!(link.send_segments(10, 0, None));
    }

    #[test]
    fn widespread_loss_covers_distant_links_until_they_prove_clean_or_it_ends() {
        let shared = SharedLoss::default();
        let send_on_other_links = |segments_per_loss: u32| {
            for index in 1..=10_000 {
                TestLink::new(80).send_segments(
                    1,
                    u32::from(index % segments_per_loss == 0),
                    Some(&shared),
                );
            }
        };
        let [mut near, mut idle, mut busy] = [1, 80, 80].map(TestLink::new);
        send_on_other_links(2000);
        assert!(!idle.send_segments(1, 0, Some(&shared)));
        send_on_other_links(100);
        assert!(!near.send_segments(1, 0, Some(&shared)));
        assert!(idle.send_segments(1, 0, Some(&shared)));
        assert!(busy.send_segments(1, 0, Some(&shared)));
        assert!(!busy.send_segments(CLEAN_SEGMENT_COUNT, 0, Some(&shared)));
        send_on_other_links(u32::MAX);
        assert!(!idle.send_segments(1, 0, Some(&shared)));
    }
}
