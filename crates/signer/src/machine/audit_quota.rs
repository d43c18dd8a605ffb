//! Divides the rest of a nearly full disk among the coordinators.
//!
//! An authorization never expires, so a malicious coordinator can grow the audit log by replaying old
//! ones. That looks like an honest re-signing, so nothing is declined while the disk has room.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use frostproof_protocol::PublicKey;

/// The usage of a coordinator is that of the last hour.
const WINDOW_MINUTES: u64 = 60;
/// Within the window, each coordinator may always write the free space divided by this.
const FREE_SPACE_DIVISOR: u64 = 64;
/// It may also write this many times as much as the coordinator that writes least. A limit on only the
/// one that writes most would let two malicious ones take turns.
const IMBALANCE_FACTOR: u64 = 2;

#[derive(Default)]
struct Usage {
    /// Each minute of the monotonic clock with its bytes, oldest first.
    minutes: VecDeque<(u64, u64)>,
    has_warned: bool,
}

impl Usage {
    fn sum_bytes(&self, now: Duration) -> u64 {
        (self.minutes.iter())
            .filter(|(minute, _)| minute + WINDOW_MINUTES > get_minute(now))
            .map(|(_, byte_count)| byte_count)
            .sum()
    }
}

fn get_minute(now: Duration) -> u64 {
    now.as_secs() / 60
}

#[derive(Default)]
pub(super) struct AuditQuota {
    /// The free space, while it is below `limits.min_free_disk_bytes`.
    pub low_free_bytes: Option<u64>,
    usages: BTreeMap<PublicKey, Usage>,
}

impl AuditQuota {
    pub fn add_bytes(&mut self, now: Duration, coordinator: PublicKey, byte_count: u64) {
        let minutes = &mut self.usages.entry(coordinator).or_default().minutes;
        match minutes.back_mut() {
            Some((minute, total)) if *minute == get_minute(now) => *total += byte_count,
            _ => minutes.push_back((get_minute(now), byte_count)),
        }
        if minutes.len() > WINDOW_MINUTES as usize {
            minutes.pop_front();
        }
    }

    /// Returns whether to decline the rounds of `coordinator`. `active_coordinators` are those that
    /// can be served, so the one of them that writes least is never declined.
    pub fn check_exceeded<'a>(
        &mut self,
        now: Duration,
        coordinator: &'a PublicKey,
        active_coordinators: impl Iterator<Item = &'a PublicKey>,
    ) -> bool {
        let sum_bytes = |key| self.usages.get(key).map_or(0, |usage| usage.sum_bytes(now));
        let is_exceeded = self.low_free_bytes.is_some_and(|free_bytes| {
            let min_bytes = active_coordinators.map(sum_bytes).min().unwrap_or(0);
            sum_bytes(coordinator)
                > (free_bytes / FREE_SPACE_DIVISOR).max(IMBALANCE_FACTOR * min_bytes)
        });
        if let Some(usage) = self.usages.get_mut(coordinator) {
            // A coordinator at its limit alternates between both results, so it gets one warning.
            if is_exceeded && !usage.has_warned {
                tracing::warn!(
                    %coordinator,
                    audit_bytes = usage.sum_bytes(now),
                    free_bytes = self.low_free_bytes,
                    "declining a coordinator that wrote a disproportionate part of the audit log in the last hour, since the disk is low"
                );
            }
            usage.has_warned = is_exceeded || usage.has_warned && self.low_free_bytes.is_some();
        }
        is_exceeded
    }
}
