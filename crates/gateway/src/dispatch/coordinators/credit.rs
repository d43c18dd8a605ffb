//! The credit that one coordinator has granted, and each group's share of it.

use frostproof_flow::{SizeClass, subtract_reserve};
use frostproof_protocol::{MAX_PAYLOAD_BYTES, Priority, wire::Credit};

use crate::dispatch::TURN_SIZE;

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
/// Backfill leaves most of its group's share to the other requests.
pub(in crate::dispatch) const BACKFILL_SHARE_DIVISOR: usize = 4;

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
    /// This coordinator's part of the total window.
    pub max_request_count: usize,
    /// The active dispatches.
    pub used: Load,
    /// The dispatches that have failed, and that the coordinator keeps for members that may be slow.
    pub parked: Load,
    /// The part of `used` that probes stalled groups.
    pub probing: Load,
    /// The part of `used` for which `is_medium` holds.
    pub medium: Load,
}

impl Default for CreditWindow {
    fn default() -> Self {
        Self {
            granted: INITIAL_CREDIT,
            max_request_count: usize::MAX,
            used: Load::default(),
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

    /// Returns the limit of `used`. One request of the credit is left for a trial.
    fn get_max_active_count(&self) -> usize {
        (self
            .granted
            .request_count
            .saturating_sub(self.parked.request_count + 1))
        .min(self.max_request_count)
    }

    pub fn get_free_count(&self) -> usize {
        self.get_max_active_count()
            .saturating_sub(self.used.request_count)
    }

    pub fn get_held_bytes(&self) -> usize {
        self.used.size_bytes + self.parked.size_bytes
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
    pub fn has_room_for_probe(&self, size_bytes: usize) -> bool {
        self.probing.request_count < self.get_max_active_count().saturating_sub(TURN_SIZE) / 2
            && (SizeClass::from_size_bytes(size_bytes) == SizeClass::Small
                || self.probing.size_bytes < self.granted.size_bytes / 8)
    }

    /// Returns whether the coordinator needs about a second or more to send what it holds.
    pub fn has_byte_backlog(&self) -> bool {
        self.get_held_bytes() >= MAX_PAYLOAD_BYTES
    }

    /// Returns whether a group that holds `share` here may add a request.
    pub fn has_room(&self, share: Load, size_bytes: usize, priority: Priority) -> bool {
        let free_bytes = self
            .granted
            .size_bytes
            .saturating_sub(self.get_held_bytes());
        let divisor = match priority {
            Priority::Normal => 1,
            Priority::Backfill => BACKFILL_SHARE_DIVISOR,
        };
        let max_count = self.get_free_count() / 2 / divisor;
        let usable_bytes = match SizeClass::from_size_bytes(size_bytes) {
            SizeClass::Small => free_bytes,
            SizeClass::Large if share.size_bytes >= free_bytes / BYTE_SHARE_DIVISOR / divisor => 0,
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
        share.request_count < max_count.max(TURN_SIZE) && needed_bytes <= usable_bytes / 2
    }
}
