//! The credit that one coordinator has granted, and each group's share of it.

use frostproof_flow::{SizeClass, subtract_reserve};
use frostproof_protocol::{
    MAX_PAYLOAD_BYTES,
    wire::{Credit, TrafficClass},
};

use super::CoordinatorIndex;
use crate::dispatch::{TURN_SIZE, groups::GroupState, queues::ByClass, request::PendingRequest};

/// Bounds the send queue of the link too.
pub(crate) const MAX_CREDIT_BYTES: usize = 64 << 20;
/// Applies until the coordinator sends its own.
const INITIAL_CREDIT: Load = Load {
    request_count: 1024,
    size_bytes: MAX_CREDIT_BYTES,
};
/// A group may hold half as many requests as remain free, so that no number of groups takes them all. It
/// gets only this fraction of the free bytes, which delay the other groups on each link that they cross.
const BYTE_SHARE_DIVISOR: usize = 32;
/// A group whose results are as fast as the others' may hold this fraction of the requests, even if none is free.
const EARNED_SHARE_DIVISOR: usize = 8;
/// Up to this many requests, a release may hold three times as many as remain free. A coordinator's pools start
/// that many in each round trip, and the total window grows only after several round trips.
const MIN_RELEASE_SHARE: usize = 384;
/// Backfill gets at most this fraction of the granted requests, and of the bytes.
const BACKFILL_CREDIT_DIVISOR: usize = 2;

pub(in crate::dispatch) fn is_medium(size_bytes: usize) -> bool {
    SizeClass::from_size_bytes(size_bytes) == SizeClass::Large && size_bytes < 1 << 20
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::dispatch) struct Load {
    pub request_count: usize,
    pub size_bytes: usize,
}

impl Load {
    pub fn replace_part(&mut self, previous: Self, next: Self) {
        let replace = |total: &mut usize, previous, next| {
            *total = total
                .checked_sub(previous)
                .expect("a part was added before")
                + next;
        };
        replace(
            &mut self.request_count,
            previous.request_count,
            next.request_count,
        );
        replace(&mut self.size_bytes, previous.size_bytes, next.size_bytes);
    }
}

pub(in crate::dispatch) struct CreditWindow {
    granted: Load,
    /// This coordinator's part of the total window of live requests.
    pub max_live_count: usize,
    pub max_backfill_count: usize,
    pub active: ByClass<Load>,
    /// The dispatches that have failed, and that the coordinator keeps for members that may be slow.
    pub parked: Load,
    /// The part of `active` that probes stalled groups.
    pub probing: Load,
    /// The part of `active` for which `is_medium` holds.
    pub medium: Load,
}

impl Default for CreditWindow {
    fn default() -> Self {
        Self {
            granted: INITIAL_CREDIT,
            max_live_count: usize::MAX,
            max_backfill_count: usize::MAX,
            active: ByClass::default(),
            parked: Load::default(),
            probing: Load::default(),
            medium: Load::default(),
        }
    }
}

impl CreditWindow {
    pub fn set_credit(&mut self, credit: Credit) {
        let credit = credit.raise_to_minimum();
        self.granted = Load {
            request_count: credit.request_count as usize,
            size_bytes: credit.size_bytes.min(MAX_CREDIT_BYTES as u64) as usize,
        };
    }

    pub fn count_active(&self) -> usize {
        self.active.0.iter().map(|load| load.request_count).sum()
    }

    /// Returns the limit of `active`. One request of the credit is left for a shadow request.
    fn get_usable_count(&self) -> usize {
        (self.granted.request_count).saturating_sub(self.parked.request_count + 1)
    }

    fn get_max_count(&self, class: TrafficClass) -> usize {
        let usable_count = self.get_usable_count();
        match class {
            TrafficClass::Single => usable_count.min(self.max_live_count),
            TrafficClass::Release => subtract_reserve(usable_count.min(self.max_live_count)),
            TrafficClass::Backfill => (usable_count.div_ceil(BACKFILL_CREDIT_DIVISOR))
                .max(TURN_SIZE)
                .min(self.max_backfill_count),
        }
    }

    pub fn get_free_count(&self, class: TrafficClass) -> usize {
        let [single_count, release_count, _] = self.active.0.map(|load| load.request_count);
        let max_bytes = self.granted.size_bytes / BACKFILL_CREDIT_DIVISOR;
        let shared_count = match class {
            TrafficClass::Backfill if self.active[class].size_bytes >= max_bytes => 0,
            TrafficClass::Backfill => usize::MAX,
            _ => self
                .max_live_count
                .saturating_sub(single_count + release_count),
        };
        (self
            .get_max_count(class)
            .saturating_sub(self.active[class].request_count))
        .min(self.get_usable_count().saturating_sub(self.count_active()))
        .min(shared_count)
    }

    pub fn get_held_bytes(&self) -> usize {
        (self.active.0.iter()).fold(self.parked.size_bytes, |sum, load| sum + load.size_bytes)
    }

    /// Parked dispatches get a quarter of the credit, so that no number of stalled groups takes it all.
    pub fn can_park(&self, size_bytes: usize) -> bool {
        let max_bytes = match SizeClass::from_size_bytes(size_bytes) {
            SizeClass::Small => self.granted.size_bytes / 3,
            SizeClass::Large => self.granted.size_bytes / 4,
        };
        self.parked.request_count < self.granted.request_count / 4
            && self.parked.size_bytes + size_bytes / 2 <= max_bytes
    }

    /// For the same reason, probes get half of the active requests, and large ones an eighth of the bytes.
    pub fn has_capacity_for_probe(&self, size_bytes: usize) -> bool {
        self.probing.request_count
            < self
                .get_max_count(TrafficClass::Single)
                .saturating_sub(TURN_SIZE)
                / 2
            && (SizeClass::from_size_bytes(size_bytes) == SizeClass::Small
                || self.probing.size_bytes < self.granted.size_bytes / 8)
    }

    /// Returns whether the coordinator needs about a second or more to send what it holds.
    pub fn has_byte_backlog(&self) -> bool {
        self.get_held_bytes() >= MAX_PAYLOAD_BYTES
    }

    /// Returns whether the share of `group` at this coordinator, whose index is `index`, allows for `pending`.
    pub fn has_capacity(
        &self,
        group: &GroupState,
        index: CoordinatorIndex,
        pending: &PendingRequest,
    ) -> bool {
        let share = group.get_share(index).loads[pending.class];
        let max_count = match pending.class {
            TrafficClass::Backfill => usize::MAX,
            // The reserve of single requests remains in any case.
            TrafficClass::Release if group.is_signing() => {
                let free_count = self.get_free_count(pending.class);
                free_count.max((3 * free_count).min(MIN_RELEASE_SHARE))
            }
            TrafficClass::Release => self.get_free_count(pending.class) / 2,
            // Under overload nothing is free, and a backlog would drain at one turn per latency.
            TrafficClass::Single => (group.earned_single_count)
                .min(self.get_max_count(pending.class) / EARNED_SHARE_DIVISOR)
                .max(self.get_free_count(pending.class) / 2),
        };
        share.request_count < max_count.max(TURN_SIZE)
            && self.has_free_bytes(share.size_bytes, pending.get_size_bytes())
    }

    /// `share_bytes` is what the request's group holds in large requests.
    pub fn has_free_bytes(&self, share_bytes: usize, size_bytes: usize) -> bool {
        let free_bytes = self
            .granted
            .size_bytes
            .saturating_sub(self.get_held_bytes());
        let usable_bytes = match SizeClass::from_size_bytes(size_bytes) {
            SizeClass::Small => free_bytes,
            SizeClass::Large if share_bytes >= free_bytes / BYTE_SHARE_DIVISOR => 0,
            SizeClass::Large => {
                subtract_reserve(self.granted.size_bytes).saturating_sub(self.get_held_bytes())
            }
        };
        // A large request needs room for the largest, which it would otherwise keep passing. A few
        // medium ones may pass, so that they do not wait for the timeouts of stalled groups.
        let needed_bytes = match SizeClass::from_size_bytes(size_bytes) {
            SizeClass::Small => size_bytes,
            SizeClass::Large
                if is_medium(size_bytes) && self.medium.size_bytes < MAX_PAYLOAD_BYTES / 2 =>
            {
                size_bytes
            }
            SizeClass::Large => MAX_PAYLOAD_BYTES,
        };
        needed_bytes <= usable_bytes / 2
    }
}
