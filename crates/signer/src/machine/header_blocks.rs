//! The older part of a coordinator's header window, of which memory holds only fingerprints (P6).
//!
//! A lookup needs no read: the fingerprints tell a repeated header from a conflicting one. Only the
//! proof of a conflict and a resend read a block, in a job. See `journal/decisions/signer-memory.md`.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use frostproof_protocol::{
    RoundHeader, Signed,
    wire::{decode_message, encode_message},
};

/// The headers in a block.
pub(super) const BLOCK_HEADER_COUNT: usize = 1024;

/// Bytes that are kept until this is dropped. A call may block.
pub trait StoredBytes: Send + Sync {
    fn read_bytes(&self) -> io::Result<Vec<u8>>;
}

/// Moves bytes out of memory, for the lifetime of this process. A call may block.
pub trait SpillStore: Send + Sync {
    fn write_bytes(&self, bytes: &[u8]) -> io::Result<Arc<dyn StoredBytes>>;
}

impl StoredBytes for Bytes {
    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        Ok(self.to_vec())
    }
}

/// Keyed hashes, so that no coordinator can search for a collision.
#[derive(Clone, Copy)]
struct Fingerprints {
    round_id: u64,
    body: u64,
}

pub(super) struct HeaderBlock {
    pub newest_received_at: Duration,
    /// In memory until a job has spilled them.
    pub bytes: Arc<dyn StoredBytes>,
    counters: RangeInclusive<u64>,
    hasher: RandomState,
    /// Sorted by `round_id`.
    fingerprints: Box<[Fingerprints]>,
}

/// Some headers of a block, which any thread can read.
pub(super) struct BlockSlice {
    bytes: Arc<dyn StoredBytes>,
    indices: Range<usize>,
}

/// How a header relates to a block's header of the same round.
pub(super) enum BlockMatch {
    Equal,
    /// Holds the whole block.
    Different(BlockSlice),
}

impl HeaderBlock {
    /// `headers` have distinct round ids, and are oldest first.
    pub fn new(headers: &[Signed<RoundHeader>], newest_received_at: Duration) -> Self {
        assert_eq!(headers.len(), BLOCK_HEADER_COUNT);
        let hasher = RandomState::new();
        let mut fingerprints = Box::from_iter(headers.iter().map(|header| Fingerprints {
            round_id: hasher.hash_one(header.body.round_id),
            body: hasher.hash_one(header.body),
        }));
        fingerprints.sort_unstable_by_key(|entry| entry.round_id);
        let counters = headers.iter().map(|header| header.body.round_id.counter);
        Self {
            newest_received_at,
            bytes: Arc::new(encode_message(&headers)),
            counters: counters.clone().fold(u64::MAX, u64::min)..=counters.fold(0, u64::max),
            hasher,
            fingerprints,
        }
    }

    pub fn find_round(&self, header: &RoundHeader) -> Option<BlockMatch> {
        // An honest coordinator's counters increase, so its new rounds end here.
        if !self.counters.contains(&header.round_id.counter) {
            return None;
        }
        let round_id = self.hasher.hash_one(header.round_id);
        let position = (self.fingerprints).binary_search_by_key(&round_id, |entry| entry.round_id);
        let Fingerprints { body, .. } = self.fingerprints[position.ok()?];
        Some(match body == self.hasher.hash_one(header) {
            true => BlockMatch::Equal,
            false => BlockMatch::Different(self.get_slice(0..BLOCK_HEADER_COUNT)),
        })
    }

    pub fn get_slice(&self, indices: Range<usize>) -> BlockSlice {
        let bytes = self.bytes.clone();
        BlockSlice { bytes, indices }
    }
}

impl BlockSlice {
    /// Returns the headers, newest first.
    pub fn read_headers(self) -> io::Result<Vec<Signed<RoundHeader>>> {
        let headers: Vec<Signed<RoundHeader>> =
            decode_message(&self.bytes.read_bytes()?).map_err(io::Error::other)?;
        Ok(headers[self.indices].iter().rev().copied().collect())
    }
}
