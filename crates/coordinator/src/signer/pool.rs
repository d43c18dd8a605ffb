//! One link's prefetched commitments. They stay encoded until an attempt decodes its t in a batch.

use std::{collections::VecDeque, time::Duration};

use frostproof_protocol::wire::{MAX_POOL_SIZE, WireCommitment};

#[derive(Debug, Default)]
pub struct Pool {
    commitments: VecDeque<WireCommitment>,
    /// Requested and not yet received.
    pub requested_count: usize,
    /// When the oldest unanswered request was sent, and when it times out.
    pub request_times: Option<(Duration, Duration)>,
    /// When requested commitments last arrived.
    pub refilled_at: Duration,
    /// When the signer last dropped its nonces. Commitments taken earlier are void.
    pub replaced_at: Duration,
}

impl Pool {
    pub fn get_size(&self) -> usize {
        self.commitments.len()
    }

    /// Takes the oldest commitment. The signer evicts its oldest nonce too, so the nonces whose
    /// commitments were lost are evicted first.
    pub fn take_commitment(&mut self) -> Option<WireCommitment> {
        self.commitments.pop_front()
    }

    pub fn add_commitment(&mut self, commitment: WireCommitment) {
        if self.commitments.len() == MAX_POOL_SIZE {
            self.commitments.pop_front();
        }
        self.commitments.push_back(commitment);
    }

    /// Puts back a commitment whose nonce was not consumed.
    pub fn return_commitment(&mut self, commitment: WireCommitment, taken_at: Duration) {
        if taken_at >= self.replaced_at && self.commitments.len() < MAX_POOL_SIZE {
            self.commitments.push_front(commitment);
        }
    }

    /// Drops the oldest commitments until at most `max_count` remain.
    pub fn keep_newest(&mut self, max_count: usize) {
        let surplus_count = self.commitments.len().saturating_sub(max_count);
        self.commitments.drain(..surplus_count);
    }

    pub fn clear(&mut self, now: Duration) {
        self.commitments = VecDeque::new();
        self.replaced_at = now;
    }
}
