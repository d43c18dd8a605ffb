//! Notices a gateway that falls silent while others do not.
//!
//! The cause may be the loss of a region with its signers. A coordinator that is idle would otherwise
//! learn of those only from the attempts that the next leader gives it.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use frostproof_flow::{FailureDetector, ObserverClock};
use frostproof_protocol::PublicKey;

/// A gateway pings again 50 ms after its last ping, or at the pong if that is later.
const TIMEOUT_RANGE: RangeInclusive<Duration> = Duration::from_millis(150)..=Duration::from_secs(1);
/// Bounds the cost of a gateway that keeps stalling.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(5);

pub struct GatewayWatch {
    clock: ObserverClock,
    /// For the gateways that ping, each with whether it is suspected.
    detectors: BTreeMap<PublicKey, (FailureDetector, bool)>,
    next_report_at: Duration,
}

impl Default for GatewayWatch {
    fn default() -> Self {
        Self {
            clock: ObserverClock::new(*TIMEOUT_RANGE.start() / 2),
            detectors: BTreeMap::new(),
            next_report_at: Duration::ZERO,
        }
    }
}

impl GatewayWatch {
    pub fn record_ping(&mut self, now: Duration, key: PublicKey) {
        self.clock.advance(now);
        let time = self.clock.get_time(now);
        (self.detectors.entry(key))
            .or_insert_with(|| (FailureDetector::new(time, TIMEOUT_RANGE), false))
            .0
            .record_message(time);
    }

    /// A link that ends shows a stopped process, and no lost region.
    pub fn remove_gateway(&mut self, key: &PublicKey) {
        self.detectors.remove(key);
    }

    /// Returns whether a gateway has just fallen silent.
    pub fn take_silence(&mut self, now: Duration) -> bool {
        let time = self.clock.get_time(now);
        let mut is_due = false;
        for (detector, is_suspected) in self.detectors.values_mut() {
            let was_suspected = std::mem::replace(is_suspected, detector.is_suspected(time));
            is_due |= *is_suspected && !was_suspected && now >= self.next_report_at;
        }
        if is_due {
            self.next_report_at = now + MIN_REPORT_INTERVAL;
        }
        is_due
    }
}
