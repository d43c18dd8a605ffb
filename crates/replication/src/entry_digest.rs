//! Tells apart two logs that continue one term, as after a rollback of running machines with their memory.
//!
//! Such logs share their term id and their log ids, so only the commands differ. Witnesses store the
//! digests, so their computation is a stored format.

use std::io;
use std::sync::Weak;

use crate::blocking::run_blocking;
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
    /// Returns the digest of the entries up to `index`, if this replica has or has purged them, and its
    /// entry at that index is that of `history`. For purged entries, it reads a few bytes of a file.
    pub fn find_digest(&self, history: &History, index: u64) -> Option<u32> {
        let storage = self.0.upgrade()?;
        let log_id = history.find_log_id(index)?;
        let log = storage.log.lock_index();
        let first_index = index.saturating_sub(DIGEST_ENTRY_COUNT - 1);
        if first_index >= log.get_first_index() {
            return (log.get_log_id(index) == Some(log_id))
                .then(|| compute_digest(log.iter_fingerprints(first_index..index + 1)));
        }
        drop(log);
        (storage.purged_digests)
            .read_digest(history.find_entry_term_id(index)?, index)
            .inspect_err(|error| tracing::error!(%error, index, "cannot read an entry's digest"))
            .ok()?
    }
}

fn compute_digest(fingerprints: impl Iterator<Item = u32>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    fingerprints.for_each(|fingerprint| hasher.update(&fingerprint.to_le_bytes()));
    hasher.finalize()
}

/// Stores the digests that need an entry below `purge_end_index`, from `next_index` on, and advances that.
pub(crate) async fn store_digests(
    storage: &Storage,
    next_index: &mut u64,
    purge_end_index: u64,
) -> io::Result<()> {
    const OVERLAP_COUNT: u64 = DIGEST_ENTRY_COUNT - 1;
    let Some(applied) = storage.applier.get_applied_log_id() else {
        return Ok(());
    };
    let end_index = (purge_end_index + OVERLAP_COUNT).min(applied.index + 1);
    let (first_index, fingerprints) = {
        let log = storage.log.lock_index();
        let first_index = match log.get_first_index() {
            0 => *next_index,
            index => (index + OVERLAP_COUNT).max(*next_index),
        };
        // Just after a snapshot is installed, the log may still conflict with the applied state.
        if first_index >= end_index || log.get_log_id(applied.index) != Some(applied) {
            return Ok(());
        }
        let indexes = first_index.saturating_sub(OVERLAP_COUNT)..end_index;
        (first_index, Vec::from_iter(log.iter_fingerprints(indexes)))
    };
    *next_index = end_index;
    let history = storage.applier.read_history(History::clone);
    let file = storage.purged_digests.clone();
    run_blocking(move || {
        let find_digest = |index: u64| {
            let end = fingerprints.len() - (end_index - 1 - index) as usize;
            let covered = &fingerprints[end.saturating_sub(DIGEST_ENTRY_COUNT as usize)..end];
            let term_id = history.find_entry_term_id(index)?;
            Some((term_id, compute_digest(covered.iter().copied())))
        };
        file.write_digests(first_index, (first_index..end_index).map(find_digest))
    })
    .await
}
