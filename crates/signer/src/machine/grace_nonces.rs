//! Nonces that have left a pool, and that rounds in flight can still use.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use frostproof_frost::Nonce;
use frostproof_protocol::wire::WireCommitment;

const GRACE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct GraceNonces {
    nonces: BTreeMap<WireCommitment, Nonce>,
    /// In ascending order. An entry outlives a consumed nonce.
    deadlines: VecDeque<(Duration, WireCommitment)>,
}

impl GraceNonces {
    /// `removed_at` never decreases.
    pub fn insert_nonce(&mut self, removed_at: Duration, commitment: WireCommitment, nonce: Nonce) {
        self.nonces.insert(commitment, nonce);
        self.deadlines
            .push_back((removed_at + GRACE_PERIOD, commitment));
    }

    pub fn contains(&self, commitment: &WireCommitment) -> bool {
        self.nonces.contains_key(commitment)
    }

    pub fn take_nonce(&mut self, commitment: &WireCommitment) -> Option<Nonce> {
        self.nonces.remove(commitment)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub fn drop_expired_nonces(&mut self, now: Duration) {
        let expired_count = self
            .deadlines
            .partition_point(|(deadline, _)| *deadline <= now);
        self.keep_newest_nonces(self.deadlines.len() - expired_count);
    }

    pub fn keep_newest_nonces(&mut self, count: usize) {
        for (_, commitment) in self
            .deadlines
            .drain(..self.deadlines.len().saturating_sub(count))
        {
            self.nonces.remove(&commitment);
        }
        if count == 0 {
            self.deadlines.shrink_to_fit();
        }
    }
}
