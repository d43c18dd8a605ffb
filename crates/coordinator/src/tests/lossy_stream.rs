//! One direction of a TCP connection that loses segments, with the recovery times of Linux.
//!
//! It has no congestion window, and loses no acknowledgement or retransmission.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, rngs::StdRng};

/// The retransmission timeout exceeds the round trip by this.
const MIN_RETRANSMISSION_MARGIN: Duration = Duration::from_millis(200);
/// Messages within this time share a segment, as the packages or the shares of one request do.
const COALESCING_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    /// For each segment, in each direction.
    pub loss_probability: f64,
    /// Each direction adds a uniformly distributed delay of up to half of this.
    pub jitter: Duration,
}

struct Segment<T> {
    sent_at: Duration,
    arrives_at: Duration,
    /// No later segment has revealed the loss yet.
    is_lost: bool,
    messages: Vec<T>,
}

pub struct LossyStream<T>(VecDeque<Segment<T>>);

impl<T> Default for LossyStream<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> LossyStream<T> {
    /// Returns the times at which to call `receive_messages`.
    pub fn send_message(
        &mut self,
        now: Duration,
        message: T,
        round_trip: Duration,
        conditions: LinkConditions,
        rng: &mut StdRng,
    ) -> Vec<Duration> {
        if let Some(last) = self.0.back_mut()
            && now < last.sent_at + COALESCING_TIME
        {
            last.messages.push(message);
            return Vec::new();
        }
        let delay = (round_trip + conditions.jitter.mul_f64(rng.random())) / 2;
        let is_lost = rng.random_bool(conditions.loss_probability);
        let arrives_at = now + delay + (round_trip + MIN_RETRANSMISSION_MARGIN) * is_lost.into();
        let mut times = vec![arrives_at];
        for lost in self.0.iter_mut().filter(|item| item.is_lost && !is_lost) {
            // RFC 8985: after this segment's acknowledgement, and the reordering window.
            let detected_at = now.max(lost.sent_at + round_trip / 4) + round_trip;
            (lost.arrives_at, lost.is_lost) = (lost.arrives_at.min(detected_at + delay), false);
            times.push(lost.arrives_at);
        }
        self.0.push_back(Segment {
            sent_at: now,
            arrives_at,
            is_lost,
            messages: vec![message],
        });
        times
    }

    /// A missing segment blocks all later ones.
    pub fn receive_messages(&mut self, now: Duration) -> Vec<T> {
        std::iter::from_fn(|| self.0.pop_front_if(|segment| segment.arrives_at <= now))
            .flat_map(|segment| segment.messages)
            .collect()
    }
}
