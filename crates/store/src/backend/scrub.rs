//! Finds damaged records in the value log before a client needs them, and rewrites them in place.
//!
//! The value of a key never changes, and is the same on every gateway of a cluster. That also holds for
//! the content of a segment's files, which peers exchange in the same way.

use std::{io, sync::Arc};

use bytes::Bytes;
use frostproof_replication::{SnapshotSink, ValueStore};
use itertools::Itertools;

use super::{Backend, DiskBackend, StoredRecord, locator_page::is_paged};
use crate::{
    RepairGuard, Store, StoreReader, ValueQuery,
    keys::{Table, encode_value, parse_sequence},
    segments::{
        SegmentRead, SegmentRecord, SegmentStore, parts::Part, tables::scan_segment_records,
    },
    snapshot::IncomingSnapshot,
    transaction::Transaction,
};

const MAX_LISTED_SEGMENT_COUNT: usize = 4096;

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

    /// The caller repairs the values of [`Self::list_awaited_keys`] while it holds the guard.
    pub fn enable_repairs(&self) -> RepairGuard {
        self.1.repairs.create_guard()
    }

    /// Returns, in ascending order, the damaged values without which the store applies no command.
    pub fn list_awaited_keys(&self) -> Vec<Bytes> {
        Vec::from_iter(self.1.list_awaited_keys())
    }

    /// Returns whether a command waits in `apply` for a repair.
    pub fn is_apply_blocked(&self) -> bool {
        self.1.repairs.is_blocked()
    }

    /// Adds `status` to [`StoreReader::describe_awaited_repair`] until the waiting command goes on.
    pub fn set_replacement_status(&self, status: String) {
        self.1.repairs.set_replacement_status(status);
    }

    /// Returns the key of a request's header in the [`ValueStore`].
    pub fn build_header_key(sequence: u64) -> Bytes {
        Bytes::copy_from_slice(&Table::Header.build_sequence_key(sequence))
    }

    /// Returns whether `key` names a value of a request, and not a file of a segment.
    pub fn is_request_key(key: &[u8]) -> bool {
        is_paged(key)
    }

    /// Repairs a request's value from memory, or finds that a file of a segment has returned. Returns
    /// false if that needs a copy.
    pub fn repair_locally(&self, key: &[u8]) -> io::Result<bool> {
        if let Some((number, _)) = Part::parse_key(key) {
            // A command that waits repeats its own read.
            let is_indexed = self.1.check_recent_loaded().is_err()
                && (self.find_segment(number)?).is_some_and(|(segments, record)| {
                    matches!(segments.reindex_segment(&record), SegmentRead::Found(()))
                });
            if is_indexed {
                self.record_repair(key);
            }
            return Ok(is_indexed);
        }
        let is_in_memory = (self.1.lock_recent())
            .get_visible_request(parse_sequence(key))
            .is_some();
        match is_in_memory
            .then(|| self.encode_recorded_value(key))
            .transpose()?
            .flatten()
        {
            Some(value) => self.repair_value(key, value).map(|()| true),
            None => Ok(false),
        }
    }

    pub(crate) fn get_reader(&self) -> &StoreReader {
        &self.1
    }

    pub(crate) fn read_record(&self, key: &[u8]) -> io::Result<Option<StoredRecord>> {
        self.0.get_generation().engine.read_record(key)
    }

    fn answer_query(&self, query: ValueQuery) -> io::Result<Option<Bytes>> {
        match query {
            ValueQuery::Deletion(key) => Ok(self.is_deleted(key)?.then(Bytes::new)),
            ValueQuery::SegmentList(first_number) => {
                let records = scan_segment_records(&*self.0, first_number..u64::MAX);
                let records: Vec<_> = records.take(MAX_LISTED_SEGMENT_COUNT).try_collect()?;
                Ok(Some(encode_value(&records)))
            }
        }
    }

    fn is_deleted(&self, key: &[u8]) -> io::Result<bool> {
        let Some((number, _)) = Part::parse_key(key) else {
            return Ok(is_paged(key) && parse_sequence(key) < self.1.get_totals().pruned_count);
        };
        // The state is read first, so a segment that is recorded in between does not count as deleted.
        let state = Transaction::new(&*self.0).read_segment_state()?;
        Ok(
            state.is_some_and(|state| number < state.closed_numbers.start)
                && self.find_segment(number)?.is_none(),
        )
    }

    fn record_repair(&self, key: &[u8]) {
        if let Some(keys) = &mut self.1.lock_recent().damaged_keys {
            // A data file yields the index file too.
            match Part::parse_key(key) {
                Some((number, _)) => keys.remove(&Part::Index.build_key(number)),
                None => keys.remove(key),
            };
        }
        self.1.repairs.notify_change();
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
            None => ValueQuery::parse_key(key).map_or(Ok(None), |query| self.answer_query(query)),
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
        self.record_repair(key);
        Ok(())
    }

    fn create_trial_sink(&self) -> io::Result<Box<dyn SnapshotSink>> {
        Ok(Box::new(IncomingSnapshot::create_without_cleanup(&self.0)?))
    }
}
