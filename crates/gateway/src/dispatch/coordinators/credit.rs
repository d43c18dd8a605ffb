//! The credit that one coordinator has granted, and each group's share of it.

use frostproof_protocol::{MAX_PAYLOAD_BYTES, Priority, wire::Credit};

use crate::dispatch::TURN_SIZE;

/// Bounds the send queue of the link too.
pub(crate) const MAX_CREDIT_BYTES: usize = 64 << 20;
/// Applies until the coordinator sends its own.
const INITIAL_CREDIT: Load = Load {
    request_count: 1024,
    size_bytes: MAX_CREDIT_BYTES,
};
/// A group may hold this fraction of what remains free, so that no number of groups takes it all.
/// The share of bytes is smaller, since they delay the other groups on each link that they cross.
const SHARE_DIVISORS: Load = Load {
    request_count: 3,
    size_bytes: 32,
};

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
    pub used: Load,
}

impl Default for CreditWindow {
    fn default() -> Self {
        Self {
            granted: INITIAL_CREDIT,
            used: Load::default(),
        }
    }
}

impl CreditWindow {
    /// The lower bounds keep a coordinator from making a request wait for it forever.
    pub fn set_credit(&mut self, credit: Credit) {
        let size_bytes = credit.size_bytes.min(MAX_CREDIT_BYTES as u64) as usize;
        self.granted = Load {
            request_count: (credit.request_count as usize).max(2 * TURN_SIZE),
            size_bytes: size_bytes.max(4 * MAX_PAYLOAD_BYTES),
        };
    }

    pub fn get_free_count(&self) -> usize {
        (self.granted.request_count).saturating_sub(self.used.request_count)
    }

    /// Returns whether a group that holds `share` here may add a request.
    pub fn has_room(&self, share: Load, size_bytes: usize, priority: Priority) -> bool {
        let free_bytes = self.granted.size_bytes.saturating_sub(self.used.size_bytes);
        // Backfill takes a share of the group's share, which leaves room for its other requests.
        let divisor = match priority {
            Priority::Normal => 1,
            Priority::Backfill => SHARE_DIVISORS.request_count,
        };
        let max_count = self.get_free_count() / SHARE_DIVISORS.request_count / divisor;
        share.request_count < max_count.max(TURN_SIZE)
            && share.size_bytes < free_bytes / SHARE_DIVISORS.size_bytes / divisor
            && size_bytes <= free_bytes / 2
    }
}
