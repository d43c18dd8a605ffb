//! One link's prefetched commitments. They stay encoded until an attempt decodes its t in a batch.
//!
//! Each reply returns a commitment, so the pool is also the link's window in packages.

use std::{collections::VecDeque, time::Duration};

use frostproof_protocol::wire::{MAX_POOL_SIZE, WireCommitment};

use crate::covering::MAX_SET_COUNT;

/// The commitments that releases and backfill leave to single requests. Those get their replacements
/// back, so this covers only the fluctuation of their arrivals.
pub const RESERVE_SIZE: usize = 16;
/// Commitments are requested in multiples of this.
const REFILL_STEP_SIZE: usize = 8;

#[derive(Debug, Default)]
pub struct Pool {
    commitments: VecDeque<WireCommitment>,
    requested_count: usize,
    /// When `requested_count` last rose from zero.
    requested_at: Duration,
    /// A request timed out, and no commitment has arrived since.
    has_missed_refill: bool,
    /// A group has waited for a commitment, and none has been used since.
    is_awaited: bool,
    /// That wait has timed out. An offer does not end this, since the next one may withdraw it.
    has_missed_wait: bool,
}

impl Pool {
    pub fn len(&self) -> usize {
        self.commitments.len()
    }

    pub fn get_requested_count(&self) -> usize {
        self.requested_count
    }

    /// Returns since when requested commitments have been outstanding.
    pub fn get_request_time(&self) -> Option<Duration> {
        (self.requested_count > 0).then_some(self.requested_at)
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
    /// `needed_count` to come. The pool grows to at least `min_size`, and otherwise to at most `max_size`.
    pub fn start_refill(
        &mut self,
        now: Duration,
        (min_size, max_size): (usize, usize),
        pending_count: usize,
        needed_count: usize,
    ) -> usize {
        let spare_count = self.commitments.len() + self.requested_count;
        let size = spare_count + pending_count;
        let missing_count = (needed_count + MAX_SET_COUNT).saturating_sub(spare_count);
        let count = (size + missing_count.next_multiple_of(REFILL_STEP_SIZE))
            .min(max_size)
            .max(min_size)
            .saturating_sub(size);
        self.requested_at = self.get_request_time().unwrap_or(now);
        self.requested_count += count;
        count
    }

    pub fn expire_refill(&mut self) {
        self.has_missed_refill |= std::mem::take(&mut self.requested_count) > 0;
    }
}
