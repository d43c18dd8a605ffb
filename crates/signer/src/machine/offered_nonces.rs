//! The nonces of a pool whose commitments the coordinator holds.

use std::time::Duration;

use frostproof_frost::Nonce;
use frostproof_protocol::wire::WireCommitment;
use hashbrown::HashTable;

/// One scan of all nonces finds the next this many to evict.
const EVICTION_BATCH_SIZE: usize = 512;

#[derive(Default)]
pub(super) struct OfferedNonces {
    /// Each nonce with its offer number and its expiry time.
    entries: HashTable<(Nonce, u64, Duration)>,
    offer_count: u64,
    /// The commitments that were the oldest at the last scan, oldest last. Some may be consumed.
    eviction_candidates: Vec<WireCommitment>,
}

/// Only this signer's own commitments are stored, and their bytes are random.
fn hash_commitment(commitment: &WireCommitment) -> u64 {
    u64::from_le_bytes(commitment[0].as_chunks().0[0])
}

impl OfferedNonces {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert_nonce(&mut self, nonce: Nonce, expires_at: Duration) {
        let hash = hash_commitment(&nonce.get_commitment());
        (self.entries).insert_unique(hash, (nonce, self.offer_count, expires_at), |entry| {
            hash_commitment(&entry.0.get_commitment())
        });
        self.offer_count += 1;
    }

    pub fn contains(&self, commitment: &WireCommitment) -> bool {
        let is_equal = |entry: &(Nonce, _, _)| entry.0.get_commitment() == *commitment;
        (self.entries.find(hash_commitment(commitment), is_equal)).is_some()
    }

    /// N2: removes the nonce with both points of `commitment`.
    pub fn take_nonce(&mut self, commitment: &WireCommitment) -> Option<Nonce> {
        let is_equal = |entry: &(Nonce, _, _)| entry.0.get_commitment() == *commitment;
        let entry = (self.entries).find_entry(hash_commitment(commitment), is_equal);
        let ((nonce, _, _), _) = entry.ok()?.remove();
        Some(nonce)
    }

    pub fn take_oldest_nonce(&mut self) -> Option<Nonce> {
        while let Some(commitment) = self.eviction_candidates.pop() {
            if let Some(nonce) = self.take_nonce(&commitment) {
                return Some(nonce);
            }
        }
        let mut entries = Vec::from_iter(self.entries.iter());
        entries.sort_unstable_by_key(|entry| entry.1);
        let oldest = entries.iter().take(EVICTION_BATCH_SIZE).rev();
        self.eviction_candidates = oldest.map(|entry| entry.0.get_commitment()).collect();
        let commitment = self.eviction_candidates.pop()?;
        self.take_nonce(&commitment)
    }

    pub fn iter_expiry_times(&self) -> impl Iterator<Item = Duration> {
        self.entries.iter().map(|entry| entry.2)
    }

    pub fn into_nonces(self) -> impl Iterator<Item = Nonce> {
        self.entries.into_iter().map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use frostproof_frost::NonceGenerator;

    use super::*;

    #[test]
    fn each_nonce_leaves_once_and_evictions_follow_the_order_of_the_offers() {
        let (mut offered, mut expected) = (OfferedNonces::default(), VecDeque::new());
        let nonces = NonceGenerator::new(&[1; 32]).generate(3000, &mut rand::rng());
        for (index, nonce) in nonces.into_iter().enumerate() {
            expected.push_back(nonce.get_commitment());
            offered.insert_nonce(nonce, Duration::ZERO);
            if expected.len() < 600 {
                continue;
            } else if index % 3 == 0 {
                let commitment = expected.remove(index % 599).unwrap();
                assert!(!offered.contains(&[commitment[0], [0; 32]]));
                assert!(offered.take_nonce(&[commitment[0], [0; 32]]).is_none());
                assert!(offered.contains(&commitment));
                assert!(offered.take_nonce(&commitment).is_some());
                assert!(offered.take_nonce(&commitment).is_none());
            } else {
                let evicted = offered.take_oldest_nonce().unwrap();
                assert_eq!(Some(evicted.get_commitment()), expected.pop_front());
            }
            assert_eq!(offered.len(), expected.len());
        }
    }
}
