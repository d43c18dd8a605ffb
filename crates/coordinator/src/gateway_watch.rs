//! Notices a gateway whose pings stop or slow down while those of others do not.
//!
//! Its region may be lost or degraded, with the signers there. A coordinator that is idle would
//! otherwise learn of those only from the attempts that the next leader gives it.

use std::{collections::BTreeMap, time::Duration};

use frostproof_flow::{COORDINATOR_PING_INTERVAL, LatencyEstimator, ObservedTime, ObserverClock};
use frostproof_protocol::PublicKey;

/// A ping is overdue once two more would have followed it on a short link.
const MIN_MARGIN: Duration = COORDINATOR_PING_INTERVAL.saturating_mul(2);
/// Bounds the cost of a gateway that keeps stalling.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(5);

struct Pings {
    last_at: ObservedTime,
    /// A gateway awaits each pong, so a longer round trip lengthens them all. A failure detector would
    /// adapt to the first of those, and their median does not.
    intervals: LatencyEstimator,
    is_overdue: bool,
}

pub struct GatewayWatch {
    clock: ObserverClock,
    pings: BTreeMap<PublicKey, Pings>,
    next_report_at: Duration,
}

impl Default for GatewayWatch {
    fn default() -> Self {
        Self {
            clock: ObserverClock::new(COORDINATOR_PING_INTERVAL * 3 / 2),
            pings: BTreeMap::new(),
            next_report_at: Duration::ZERO,
        }
    }
}

impl GatewayWatch {
    pub fn record_ping(&mut self, now: Duration, key: PublicKey) {
        self.clock.advance(now);
        let time = self.clock.get_time(now);
        (self.pings.entry(key))
            .and_modify(|pings| {
                pings.intervals.record(time - pings.last_at);
                pings.last_at = time;
            })
            .or_insert_with(|| Pings {
                last_at: time,
                intervals: LatencyEstimator::default(),
                is_overdue: false,
            });
    }

    /// A link that ends shows a stopped process, and no lost region.
    pub fn remove_gateway(&mut self, key: &PublicKey) {
        self.pings.remove(key);
    }

    /// Returns whether a gateway's ping has just become overdue.
    pub fn take_overdue_ping(&mut self, now: Duration) -> bool {
        let time = self.clock.get_time(now);
        let mut is_due = false;
        for pings in self.pings.values_mut() {
            let is_overdue = time - pings.last_at >= pings.intervals.get_timeout(MIN_MARGIN);
            let was_overdue = std::mem::replace(&mut pings.is_overdue, is_overdue);
            is_due |= is_overdue && !was_overdue && now >= self.next_report_at;
        }
        if is_due {
            self.next_report_at = now + MIN_REPORT_INTERVAL;
        }
        is_due
    }
}
