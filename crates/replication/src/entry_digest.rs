//! Tells apart two logs that continue one term, as after a rollback of running machines with their memory.
//!
//! Such logs share their term id and their log ids, so only the commands differ. Witnesses store the
//! digests, so their computation is a stored format.

use std::sync::Weak;

use crate::history::History;
use crate::storage::Storage;
use crate::types::{Entry, Payload};

/// A digest covers this many entries. Commands hold times, ids and signatures, so two logs that have
/// diverged do not agree on so many in a row.
const DIGEST_ENTRY_COUNT: u64 = 8;
/// Of each command, so that a large one does not delay the replica's thread.
const MAX_COVERED_BYTES: usize = 4096;

impl Entry {
    pub(crate) fn compute_fingerprint(&self) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        if let Payload::Commands(batch) = &self.payload {
            for command in batch.0.iter() {
                hasher.update(&(command.len() as u64).to_le_bytes());
                hasher.update(&command[..command.len().min(MAX_COVERED_BYTES)]);
            }
        }
        hasher.finalize()
    }
}

/// Reads the digests of a replica's log. It does not keep that replica's files open.
#[derive(Clone)]
pub struct EntryDigests(pub(crate) Weak<Storage>);

impl EntryDigests {
    /// Returns the digest of the entries up to `index`, if the log retains them, and has the entry of
    /// `history` at that index.
    pub fn find_digest(&self, history: &History, index: u64) -> Option<u32> {
        let storage = self.0.upgrade()?;
        let log_id = history.find_log_id(index)?;
        let log = storage.log.lock_index();
        let first_index = index.saturating_sub(DIGEST_ENTRY_COUNT - 1);
        if first_index < log.get_first_index() || log.get_log_id(index) != Some(log_id) {
            return None;
        }
        let mut hasher = crc32fast::Hasher::new();
        for fingerprint in log.iter_fingerprints(first_index..index + 1) {
            hasher.update(&fingerprint.to_le_bytes());
        }
        Some(hasher.finalize())
    }
}
