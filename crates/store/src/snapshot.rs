//! The snapshot stream: a format tag, length-prefixed keys and values in key order, an empty key,
//! and the SHA-256 digest of all keys and values with their lengths. It names the segments, whose files
//! travel separately.

use std::{
    io::{self, BufReader, BufWriter, Read, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_replication::{AppliedPosition, MissingPart, SnapshotSink, SnapshotSource};
use sha2::{Digest, Sha256};

use crate::{
    COMMAND_VERSION, DiskBackend,
    backend::{Backend, DiskView, Generation, Order},
    completeness::EntryCounter,
    keys::{Key, MAX_KEY_BYTES, Table, get_state_range},
    segments::{SegmentRecord, SegmentStore, parts::Part},
    transaction::Transaction,
};

/// The tag of each command version, since that decides which tables and records can occur.
const FORMAT_TAGS: [[u8; 23]; COMMAND_VERSION as usize] = [
    *b"frostproof-snapshot-v1\n",
    *b"frostproof-snapshot-v2\n",
    *b"frostproof-snapshot-v3\n",
    *b"frostproof-snapshot-v4\n",
    *b"frostproof-snapshot-v5\n",
];
const BUFFER_BYTES: usize = 256 << 10;

/// A point-in-time view of the store.
pub struct Snapshot {
    pub(crate) view: DiskView,
    pub(crate) command_version: u32,
}

/// A state that is written beside the current one, and removed unless it is installed. Its segments
/// go to the store's own directory, so they outlast an interrupted transfer.
pub struct IncomingSnapshot {
    pub(crate) generation: Generation,
    segments: Option<Arc<SegmentStore>>,
    /// By ascending number.
    records: Vec<SegmentRecord>,
    incarnation_id: Option<u128>,
    first_number: Arc<AtomicU64>,
}

impl IncomingSnapshot {
    /// No command may be applied during the call.
    pub(crate) fn new(backend: &DiskBackend) -> io::Result<Self> {
        remove_expired_parts(backend)?;
        Self::create_without_cleanup(backend)
    }

    /// A command may be running.
    pub(crate) fn create_without_cleanup(backend: &DiskBackend) -> io::Result<Self> {
        Ok(Self {
            generation: backend.create_generation()?,
            segments: backend.get_segments().cloned(),
            records: Vec::new(),
            incarnation_id: None,
            first_number: backend.first_incoming_number.clone(),
        })
    }
}

/// Removes the segments that an unfinished transfer has brought, and that retention has deleted since.
/// They could keep a snapshot from ever fitting, and the maintenance waits for its installation.
fn remove_expired_parts(backend: &DiskBackend) -> io::Result<()> {
    let end_number = backend.first_incoming_number.swap(0, Ordering::Relaxed);
    let Some(segments) = backend.get_segments().filter(|_| end_number > 0) else {
        return Ok(());
    };
    let state = Transaction::new(backend).read_segment_state()?;
    let expired_numbers = state.map_or(0, |state| state.closed_numbers.end)..end_number;
    for file in segments.directory.scan_files()? {
        let (name, kind) = file?;
        if expired_numbers.contains(&name.number) {
            segments.directory.remove_file(name, kind)?;
        }
    }
    Ok(())
}

impl SnapshotSink for IncomingSnapshot {
    fn read_from(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
        let entries = read_entries(&mut reader, &mut self.records)?.map(|entry| {
            let (key, value) = entry?;
            if key[0] == Table::Checkpoint as u8 {
                // A checkpoint of any version starts with the metadata.
                let metadata = Vec::deserialize(&mut &value[..])?;
                self.incarnation_id = AppliedPosition { index: 0, metadata }.get_incarnation();
            }
            Ok((key, value))
        });
        self.generation.ingest(entries)
    }

    fn list_missing_parts(&self) -> io::Result<Vec<MissingPart>> {
        let first_number = self
            .records
            .first()
            .map_or(u64::MAX, |record| record.number);
        self.first_number.store(first_number, Ordering::Relaxed);
        (self.segments.as_ref()).map_or(Ok(Vec::new()), |segments| {
            segments.list_missing_parts(&self.records, self.incarnation_id)
        })
    }

    fn store_part(&self, key: &[u8], value: Bytes) -> io::Result<()> {
        let (number, part) = Part::parse_key(key).expect("`list_missing_parts` has built the key");
        let index = self
            .records
            .partition_point(|record| record.number < number);
        let segments = self.segments.as_ref().expect("it has listed a part");
        segments.store_part(&self.records[index], part, &value)
    }
}

impl SnapshotSource for Snapshot {
    fn persist(&self) -> io::Result<()> {
        self.view.persist()
    }

    fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(BUFFER_BYTES, writer);
        let (mut hasher, mut counter) = (Sha256::new(), EntryCounter::new());
        writer.write_all(&FORMAT_TAGS[self.command_version as usize - 1])?;
        for entry in self.view.clone().into_entries(Order::Ascending) {
            let (key, value) = entry?;
            hash_entry(&mut hasher, &key, &value);
            counter.add_entry(&key, &value)?;
            (&key[..], &value[..]).serialize(&mut writer)?;
        }
        // Before the digest, so that no release accepts the stream of an incomplete store.
        self.view.check_read(counter.verify_totals())?;
        (Vec::<u8>::new(), <[u8; 32]>::from(hasher.finalize())).serialize(&mut writer)?;
        writer.flush()
    }
}

/// Verifies a whole stream, and reads no byte after it.
pub(crate) fn read_segment_records(reader: &mut impl Read) -> io::Result<Vec<SegmentRecord>> {
    let mut records = Vec::new();
    read_entries(reader, &mut records)?.try_for_each(|entry| entry.map(drop))?;
    Ok(records)
}

/// Adds the segments to `records`. The iterator yields an error if the stream is truncated, out of order, fails its digest or lacks
/// records that its totals count.
fn read_entries(
    mut reader: &mut impl Read,
    records: &mut Vec<SegmentRecord>,
) -> io::Result<impl Iterator<Item = io::Result<(Key, Vec<u8>)>>> {
    if !FORMAT_TAGS.contains(&BorshDeserialize::deserialize_reader(&mut reader)?) {
        return Err(create_format_error(
            "it does not start with the tag of a known version",
        ));
    }
    let (mut hasher, mut counter) = (Sha256::new(), EntryCounter::new());
    let state_range = get_state_range();
    let mut previous_key = Key::new();
    let mut read_entry = move || {
        let key = Key::from_slice(&Vec::deserialize_reader(&mut reader)?);
        if key.is_empty() {
            if <[u8; 32]>::deserialize_reader(&mut reader)? != *hasher.finalize_reset() {
                return Err(create_format_error("its digest does not match its content"));
            }
            counter.verify_totals()?;
            return Ok(None);
        }
        if key <= previous_key || key.len() > MAX_KEY_BYTES || !state_range.contains(&key) {
            return Err(create_format_error(
                "a key is out of order, too long or of an unknown table",
            ));
        }
        previous_key.clone_from(&key);
        let value = Vec::<u8>::deserialize_reader(&mut reader)?;
        hash_entry(&mut hasher, &key, &value);
        counter.add_entry(&key, &value)?;
        if key[0] == Table::SegmentRecord as u8 {
            records.push(borsh::from_slice(&value)?);
        }
        Ok(Some((key, value)))
    };
    Ok(std::iter::from_fn(move || read_entry().transpose()))
}

fn hash_entry(hasher: &mut Sha256, key: &[u8], value: &[u8]) {
    for part in [key, value] {
        hasher.update((part.len() as u32).to_le_bytes());
        hasher.update(part);
    }
}

fn create_format_error(cause: &str) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("malformed snapshot: {cause}"),
    )
}
