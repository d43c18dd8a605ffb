//! Divides the rest of a nearly full disk among the coordinators.
//!
//! An authorization never expires, so a malicious coordinator can grow the audit log by replaying old
//! ones. That looks like an honest re-signing, so nothing is declined while the disk has room.
//! A statement that the log lacks is never declined, since no coordinator can multiply those.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use frostproof_protocol::PublicKey;

/// The usage of a coordinator is that of the last hour.
const WINDOW_MINUTES: u64 = 60;
/// Within the window, each coordinator may always write the free space divided by this, and then as
/// much again for replays.
const FREE_SPACE_DIVISOR: u64 = 128;
/// It may also write this many times as much as the coordinator that writes least. A limit on only the
/// one that writes most would let two malicious ones take turns.
const IMBALANCE_FACTOR: u64 = 2;

#[derive(Default)]
struct Usage {
    /// Each minute of the monotonic clock with its bytes, oldest first.
    minutes: VecDeque<(u64, u64)>,
}

impl Usage {
    fn add_bytes(&mut self, now: Duration, byte_count: u64) {
        match self.minutes.back_mut() {
            Some((minute, total)) if *minute == get_minute(now) => *total += byte_count,
            _ => self.minutes.push_back((get_minute(now), byte_count)),
        }
        if self.minutes.len() > WINDOW_MINUTES as usize {
            self.minutes.pop_front();
        }
    }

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
struct Account {
    total: Usage,
    /// Only while `total` was disproportionate, since nothing tells replays apart at other times.
    replays: Usage,
    has_warned: bool,
}

#[derive(Default)]
pub(super) struct AuditQuota {
    /// The free space, while it is below `limits.min_free_disk_bytes`.
    pub low_free_bytes: Option<u64>,
    accounts: BTreeMap<PublicKey, Account>,
}

impl AuditQuota {
    pub fn add_bytes(
        &mut self,
        now: Duration,
        coordinator: PublicKey,
        byte_count: u64,
        is_replay: bool,
    ) {
        let account = self.accounts.entry(coordinator).or_default();
        account.total.add_bytes(now, byte_count);
        if is_replay {
            account.replays.add_bytes(now, byte_count);
        }
        account.has_warned &= self.low_free_bytes.is_some();
    }

    /// Returns whether the replays of `coordinator` are limited. `active_coordinators` are those that
    /// can be served, so the one of them that writes least is never declined.
    pub fn is_disproportionate<'a>(
        &self,
        now: Duration,
        coordinator: &'a PublicKey,
        active_coordinators: impl Iterator<Item = &'a PublicKey>,
    ) -> bool {
        let sum_bytes =
            |key| (self.accounts.get(key)).map_or(0, |account| account.total.sum_bytes(now));
        self.low_free_bytes.is_some_and(|free_bytes| {
            let min_bytes = active_coordinators.map(sum_bytes).min().unwrap_or(0);
            sum_bytes(coordinator)
                > (free_bytes / FREE_SPACE_DIVISOR).max(IMBALANCE_FACTOR * min_bytes)
        })
    }

    /// Returns whether to decline a replay by a `coordinator` whose usage is disproportionate.
    pub fn check_replays_exceeded(&mut self, now: Duration, coordinator: PublicKey) -> bool {
        let account = self.accounts.entry(coordinator).or_default();
        let replayed_bytes = account.replays.sum_bytes(now);
        let is_exceeded = (self.low_free_bytes)
            .is_some_and(|free_bytes| replayed_bytes > free_bytes / FREE_SPACE_DIVISOR);
        // A coordinator at its limit alternates between both results, so it gets one warning.
        if is_exceeded && !std::mem::replace(&mut account.has_warned, true) {
            tracing::warn!(
                %coordinator,
                replayed_bytes,
                free_bytes = self.low_free_bytes,
                "declining old statements from a coordinator that wrote a disproportionate part of the audit log in the last hour, since the disk is low"
            );
        }
        is_exceeded
    }
}
