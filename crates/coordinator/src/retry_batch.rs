//! Gives the same members to the retries of a release that start together.
//!
//! They then share one message and one reply for each member. TCP's congestion window counts packets,
//! so dozens of small ones would take a distant member a further round trip.

use std::time::Duration;

use frostproof_protocol::MemberMask;

use crate::requests::MAX_BATCH_SIZE;

#[derive(Default)]
pub struct RetryBatch {
    /// The start time, the group index and the members.
    key: Option<(Duration, usize, MemberMask)>,
    size: usize,
}

impl RetryBatch {
    /// Returns the members of the batch, if a retry in this group can still join it.
    pub fn get_open_mask(&self, now: Duration, group_index: usize) -> Option<MemberMask> {
        let (started_at, batch_group_index, mask) = self.key?;
        ((started_at, batch_group_index) == (now, group_index) && self.size < MAX_BATCH_SIZE)
            .then_some(mask)
    }

    pub fn record_retry(&mut self, now: Duration, group_index: usize, mask: MemberMask) {
        if self.get_open_mask(now, group_index) != Some(mask) {
            (self.key, self.size) = (Some((now, group_index, mask)), 0);
        }
        self.size += 1;
    }
}
