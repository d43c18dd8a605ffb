//! Finds damaged records in the value log before a client needs them, and rewrites them in place.
//!
//! The value of a key never changes, and is the same on every gateway of a cluster. That also holds for
//! the content of a segment's files, which peers exchange in the same way.

use std::{io, sync::Arc};

use bytes::Bytes;
use frostproof_replication::ValueStore;

use super::{Backend, DiskBackend, locator_page::is_paged};
use crate::{
    Store, StoreReader,
    keys::{Table, encode_value, parse_sequence},
    segments::{SegmentRecord, SegmentStore, parts::Part},
    transaction::Transaction,
};

/// Blocks in every method. A damaged value that it meets does not stop the gateway.
#[derive(Clone)]
pub struct Scrubber(Arc<DiskBackend>, StoreReader);

/// The result of verifying the values of up to 64 requests.
#[derive(Debug)]
pub struct ScrubStep {
    pub end_sequence: u64,
    pub size_bytes: u64,
    pub damaged_keys: Vec<Bytes>,
}

impl Scrubber {
    pub fn new(store: &Store) -> Self {
        Self(store.backend.clone(), store.get_reader())
    }

    /// Verifies the first stored requests from about `sequence` on. Returns `None` after the last.
    pub fn verify_values(&self, sequence: u64) -> io::Result<Option<ScrubStep>> {
        self.0.verify_values(sequence)
    }

    /// Returns the damaged values that the store needs in memory. It applies no command until they are repaired.
    pub fn list_awaited_keys(&self) -> Vec<Bytes> {
        self.1
            .lock_recent()
            .damaged_keys
            .iter()
            .flatten()
            .cloned()
            .collect()
    }

    /// Returns what the value log held before the request's segment was recorded.
    fn encode_recorded_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let (reader, sequence) = (self.1.with_archive_access(), parse_sequence(key));
        let Some((status, statement)) = reader
            .get_request_by_sequence(sequence)?
            .zip(reader.get_statement(sequence)?)
        else {
            return Ok(None);
        };
        Ok(match status.origin {
            _ if key[0] == Table::Statement as u8 => Some(encode_value(&statement)),
            _ if key[0] == Table::Outcome as u8 => status.outcome.as_ref().map(encode_value),
            Some(origin) => Some(encode_value(&(status.header, origin))),
            None => Some(encode_value(&status.header)),
        })
    }

    fn find_segment(&self, number: u64) -> io::Result<Option<(&Arc<SegmentStore>, SegmentRecord)>> {
        let record = Transaction::new(&*self.0).read_segment_record(number)?;
        Ok(self.0.get_segments().zip(record))
    }
}

impl ValueStore for Scrubber {
    /// Damage is left to this gateway's own scrub.
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        match Part::parse_key(key) {
            Some((number, part)) => (self.find_segment(number)?)
                .map_or(Ok(None), |(segments, record)| {
                    segments.export_part(&record, part)
                }),
            None if is_paged(key) => match self.0.get_generation().engine.get(key)? {
                None => self.encode_recorded_value(key),
                value => Ok(value),
            },
            None => Ok(None),
        }
    }

    /// Fails if a segment's file has another hash, or a record of the value log another length.
    fn repair_value(&self, key: &[u8], value: Bytes) -> io::Result<()> {
        match Part::parse_key(key) {
            Some((number, part)) => {
                if let Some((segments, record)) = self.find_segment(number)? {
                    segments.import_file(&record, part.get_kind(), &value)?;
                }
            }
            None if is_paged(key) => self.0.get_generation().engine.rewrite_value(key, &value)?,
            None => {
                return Err(io::Error::other(format!(
                    "key {key:02x?} has no repairable value"
                )));
            }
        }
        if let Some(keys) = &mut self.1.lock_recent().damaged_keys {
            // A data file yields the index file too.
            match Part::parse_key(key) {
                Some((number, _)) => keys.remove(&Part::Index.build_key(number)),
                None => keys.remove(key),
            };
        }
        Ok(())
    }
}
