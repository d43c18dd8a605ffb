//! Notices that this coordinator reaches no signer, although its links are still open.
//!
//! One group's silence says nothing about the others, so a pause in all replies starts pings to
//! one signer after another, and only their silence counts.

use std::time::Duration;

use frostproof_protocol::wire::TrafficClass;

pub use frostproof_flow::SILENCE_TIMEOUT;

#[derive(Default)]
pub struct Reachability {
    last_message_at: Duration,
    /// Since the last message: when the earliest ping, and the next few, will have timed out.
    ping_deadline: Option<Duration>,
    last_pinged_index: usize,
}

impl Reachability {
    pub fn record_message(&mut self, now: Duration) {
        self.last_message_at = now;
        self.ping_deadline = None;
    }

    pub fn are_all_quiet(&self, now: Duration) -> bool {
        now >= self.last_message_at + SILENCE_TIMEOUT
    }

    pub fn is_isolated(&self, now: Duration) -> bool {
        self.ping_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Returns the index of a signer to ping, if all are quiet. `get_timeout` returns a signer's
    /// timeout, or `None` if it is not ready.
    pub fn select_signer(
        &mut self,
        now: Duration,
        signer_count: usize,
        get_timeout: impl Fn(usize) -> Option<Duration>,
    ) -> Option<usize> {
        if !self.are_all_quiet(now) {
            return None;
        }
        let (index, timeout) = (1..=signer_count)
            .map(|offset| (self.last_pinged_index + offset) % signer_count)
            .find_map(|index| Some((index, get_timeout(index)?)))?;
        let deadline = now + timeout + SILENCE_TIMEOUT;
        self.ping_deadline = Some(deadline.min(self.ping_deadline.unwrap_or(deadline)));
        self.last_pinged_index = index;
        Some(index)
    }
}

impl super::Signers {
    /// Does nothing if the signer's last message is recent, or a ping is pending.
    pub fn ping_if_quiet(&mut self, now: Duration, index: usize) {
        if self[index].get_ready_link().is_some_and(|link| {
            link.latency.get_pending_ping_time().is_none()
                && now >= link.last_message_at + SILENCE_TIMEOUT
        }) {
            self.send_ping(now, index);
        }
    }

    /// A signer that only withholds its shares has stalled too, but it answers pings.
    pub fn has_ignored_ping(&self, now: Duration, index: usize) -> bool {
        let margin = self.get_timeout_margin(TrafficClass::Single);
        self[index].get_ready_link().is_some_and(|link| {
            link.latency.get_pending_ping_time().is_some_and(|sent_at| {
                let timeout = link.latency.get_timeout(margin) + SILENCE_TIMEOUT;
                now >= sent_at.max(link.last_message_at) + timeout
            })
        })
    }
}
