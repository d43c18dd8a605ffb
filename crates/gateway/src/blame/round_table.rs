//! The first reported header of each round, with a reference count.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    ops::{Index, IndexMut},
};

use frostproof_protocol::{RoundHeader, RoundId, Signed};
use slab::Slab;

/// The table holds millions of rounds, and the leader stalls while a shard doubles.
const SHARD_COUNT: usize = 64;
/// This many consecutive rounds share a shard, since they are reported together.
const RUN_LENGTH: u64 = 1024;

pub(super) type ReporterIndex = u32;

/// The index in a shard, times `SHARD_COUNT`, plus the index of that shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RoundIndex(u32);

impl RoundIndex {
    fn new(shard_index: usize, entry_index: usize) -> Self {
        let index = entry_index * SHARD_COUNT + shard_index;
        Self(
            index
                .try_into()
                .expect("a shard holds fewer than 2^26 rounds"),
        )
    }

    fn split(self) -> (usize, usize) {
        (self.0 as usize % SHARD_COUNT, self.0 as usize / SHARD_COUNT)
    }
}

#[derive(Clone, Copy)]
pub(super) struct RoundKey {
    shard_index: usize,
    /// Keyed, and a seventh of the size of the round id.
    hash: u64,
}

pub(super) struct ReportedRound {
    pub header: Signed<RoundHeader>,
    /// `None` once the header is verified.
    pub unverified_reporter: Option<ReporterIndex>,
}

#[derive(Default)]
struct Shard {
    /// By `RoundKey::hash`.
    indexes: HashMap<u64, RoundIndex>,
    rounds: Slab<ReportedRound>,
    reference_counts: Vec<u32>,
}

pub(super) struct RoundTable {
    hasher: RandomState,
    shards: Vec<Shard>,
    round_count: usize,
}

impl Default for RoundTable {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            shards: Vec::from_iter((0..SHARD_COUNT).map(|_| Shard::default())),
            round_count: 0,
        }
    }
}

impl Index<RoundIndex> for RoundTable {
    type Output = ReportedRound;

    fn index(&self, index: RoundIndex) -> &ReportedRound {
        let (shard_index, entry_index) = index.split();
        &self.shards[shard_index].rounds[entry_index]
    }
}

impl IndexMut<RoundIndex> for RoundTable {
    fn index_mut(&mut self, index: RoundIndex) -> &mut ReportedRound {
        let (shard_index, entry_index) = index.split();
        &mut self.shards[shard_index].rounds[entry_index]
    }
}

impl RoundTable {
    pub fn len(&self) -> usize {
        self.round_count
    }

    pub fn compute_key(&self, round_id: &RoundId) -> RoundKey {
        RoundKey {
            shard_index: (round_id.counter / RUN_LENGTH) as usize % SHARD_COUNT,
            hash: self.hasher.hash_one(round_id),
        }
    }

    pub fn find_index(&self, key: RoundKey) -> Option<RoundIndex> {
        self.shards[key.shard_index].indexes.get(&key.hash).copied()
    }

    /// A new round needs a reference.
    pub fn find_or_insert(&mut self, round: ReportedRound) -> RoundIndex {
        let key = self.compute_key(&round.header.body.round_id);
        let shard = &mut self.shards[key.shard_index];
        *shard.indexes.entry(key.hash).or_insert_with(|| {
            let entry_index = shard.rounds.insert(round);
            if entry_index == shard.reference_counts.len() {
                shard.reference_counts.push(0);
            }
            self.round_count += 1;
            RoundIndex::new(key.shard_index, entry_index)
        })
    }

    pub fn add_reference(&mut self, index: RoundIndex) {
        let (shard_index, entry_index) = index.split();
        self.shards[shard_index].reference_counts[entry_index] += 1;
    }

    /// Removes the round with its last reference.
    pub fn remove_reference(&mut self, index: RoundIndex) {
        let (shard_index, entry_index) = index.split();
        let shard = &mut self.shards[shard_index];
        shard.reference_counts[entry_index] -= 1;
        if shard.reference_counts[entry_index] == 0 {
            let round_id = shard.rounds.remove(entry_index).header.body.round_id;
            assert!(shard.indexes.remove(&self.hasher.hash_one(round_id)) == Some(index));
            self.round_count -= 1;
        }
    }
}
