//! One link's prefetched commitments. They stay encoded until an attempt decodes its t in a batch.
//!
//! Each reply returns a commitment, so the pool is also the link's window in packages.

use std::{collections::VecDeque, ops::RangeInclusive};

use frostproof_protocol::wire::{MAX_POOL_SIZE, WireCommitment};

use crate::covering::MAX_SET_COUNT;

#[derive(Debug, Default)]
pub struct Pool {
    commitments: VecDeque<WireCommitment>,
    requested_count: usize,
    /// A request timed out, and no commitment has arrived since.
    has_missed_refill: bool,
    /// A group has waited for a commitment, and none has been used since.
    is_awaited: bool,
    /// That wait has timed out. An offer does not end this, since the next one may withdraw it.
    has_missed_wait: bool,
}

impl Pool {
    /// A group with a backlog leaves enough for another group's request.
    pub fn has_commitment(&self, has_backlog: bool) -> bool {
        self.commitments.len() > MAX_SET_COUNT * usize::from(has_backlog)
    }

    pub fn get_requested_count(&self) -> usize {
        self.requested_count
    }

    pub fn has_missed_refill(&self) -> bool {
        self.has_missed_refill || self.has_missed_wait
    }

    pub fn start_wait(&mut self) {
        self.is_awaited = true;
    }

    pub fn expire_wait(&mut self) {
        self.has_missed_wait = self.is_awaited;
    }

    pub fn clear(&mut self) {
        self.commitments.clear();
        self.requested_count = 0;
    }

    /// Takes the oldest commitment. The signer evicts its oldest nonce too, so the nonces whose
    /// commitments were lost are evicted first.
    pub fn take_commitment(&mut self) -> Option<WireCommitment> {
        (self.is_awaited, self.has_missed_wait) = (false, false);
        self.commitments.pop_front()
    }

    pub fn add_commitment(&mut self, commitment: WireCommitment) {
        if self.commitments.len() == MAX_POOL_SIZE {
            self.commitments.pop_front();
        }
        self.commitments.push_back(commitment);
        self.has_missed_refill = false;
    }

    pub fn add_offer(&mut self, commitments: Vec<WireCommitment>) {
        self.requested_count = self.requested_count.saturating_sub(commitments.len());
        for commitment in commitments {
            self.add_commitment(commitment);
        }
    }

    /// Returns how many commitments to request, with `pending_count` packages in flight and
    /// `queued_count` to come. A pool that would run out doubles, within `size_limits`.
    pub fn start_refill(
        &mut self,
        size_limits: RangeInclusive<usize>,
        pending_count: usize,
        queued_count: usize,
    ) -> usize {
        let spare_count = self.commitments.len() + self.requested_count;
        let size = spare_count + pending_count;
        let needed_size = if spare_count > MAX_SET_COUNT + queued_count {
            0
        } else {
            2 * size.max(MAX_SET_COUNT)
        };
        // A smaller pool would be all reserve.
        let max_size = (*size_limits.end()).max(2 * MAX_SET_COUNT);
        let count = needed_size
            .min(max_size)
            .max(*size_limits.start())
            .saturating_sub(size);
        self.requested_count += count;
        count
    }

    pub fn expire_refill(&mut self) {
        self.has_missed_refill |= std::mem::take(&mut self.requested_count) > 0;
    }
}
