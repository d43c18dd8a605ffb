//! Finds damaged records in the value log before a client needs them, and rewrites them in place.
//!
//! The value of a key never changes, and is the same on every gateway of a cluster.

use std::{io, sync::Arc};

use bytes::Bytes;

use super::DiskBackend;
use crate::Store;

/// Blocks in every method. A damaged value that it meets does not stop the gateway.
#[derive(Clone)]
pub struct Scrubber(Arc<DiskBackend>);

/// The result of verifying the values of up to 64 requests.
#[derive(Debug)]
pub struct ScrubStep {
    pub end_sequence: u64,
    pub size_bytes: u64,
    pub damaged_keys: Vec<Bytes>,
}

impl Scrubber {
    pub fn new(store: &Store) -> Self {
        Self(store.backend.clone())
    }

    /// Verifies the first stored requests from about `sequence` on. Returns `None` after the last.
    pub fn verify_values(&self, sequence: u64) -> io::Result<Option<ScrubStep>> {
        self.0.get_generation().engine.verify_values(sequence)
    }

    /// Overwrites the record of `key`, durably. Fails if `value` has another length.
    pub fn repair_value(&self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.0.get_generation().engine.rewrite_value(key, value)
    }
}
