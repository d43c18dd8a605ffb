//! Append-only segment files of values. A value moves only when most of its segment is dead.
//!
//! ```text
//! record: CRC-32 of key and value u32 | value
//! ```
//!
//! The files have no structure of their own: the index holds each record's [`Locator`] and each
//! segment's [`SegmentUsage`]. Bytes that it does not refer to are left by a crash, and overwritten.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io, mem,
    os::unix::fs::FileExt,
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{convert_file_error, create_corruption_error};
use crate::keys::Key;

/// The unit in which disk space is freed.
pub(super) const SEGMENT_BYTES: usize = 64 << 20;
/// A commit of the replicated log, which shares the disk, queues behind this much at most.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;
const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Locator {
    pub segment: u32,
    pub offset: u32,
    /// Includes the checksum, so it is never 0.
    pub length: u32,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentUsage {
    length: u32,
    live_record_count: u32,
}

#[derive(Clone)]
pub(super) struct ValueDirectory(pub PathBuf);

pub(super) struct ValueWriter {
    directory: ValueDirectory,
    /// The segments with a live record, and the head.
    segments: BTreeMap<u32, SegmentUsage>,
    changed_segments: BTreeSet<u32>,
    head_segment: u32,
    /// Opened by the first write, so that a store that is refused at start-up stays unchanged.
    head_file: Option<File>,
    /// The unwritten end of the head segment.
    buffer: Vec<u8>,
    appended_bytes: u64,
}

impl ValueDirectory {
    /// Reads the value of each key, with one system call for each run of adjacent records.
    pub(super) fn read_values(&self, records: &[(Key, Locator)]) -> io::Result<Vec<Bytes>> {
        let is_adjacent = |(_, first): &(Key, Locator), (_, second): &(Key, Locator)| {
            first.segment == second.segment && first.offset + first.length == second.offset
        };
        let mut values = Vec::with_capacity(records.len());
        for run in records.chunk_by(is_adjacent) {
            let (_, start) = run[0];
            let path = self.get_segment_path(start.segment);
            let mut bytes = vec![0; run.iter().map(|(_, locator)| locator.length as usize).sum()];
            File::open(&path)
                .and_then(|file| file.read_exact_at(&mut bytes, start.offset.into()))
                .map_err(|error| convert_file_error(&path, error))?;
            let mut bytes = Bytes::from(bytes);
            for (key, locator) in run {
                let mut checksum = bytes.split_to(locator.length as usize);
                let value = checksum.split_off(CHECKSUM_BYTES);
                if *checksum != compute_checksum(key, &value) {
                    return Err(create_corruption_error(format_args!(
                        "{} fails its checksum at offset {}",
                        path.display(),
                        locator.offset
                    )));
                }
                values.push(value);
            }
        }
        Ok(values)
    }

    /// Returns a function that reads a whole record of `segment`, and does not verify it.
    pub(super) fn open_record_reader(
        &self,
        segment: u32,
    ) -> io::Result<impl Fn(Locator) -> io::Result<Vec<u8>>> {
        let path = self.get_segment_path(segment);
        let file = File::open(&path).map_err(|error| convert_file_error(&path, error))?;
        Ok(move |locator: Locator| {
            let mut record = vec![0; locator.length as usize];
            (file.read_exact_at(&mut record, locator.offset.into()))
                .map_err(|error| convert_file_error(&path, error))?;
            Ok(record)
        })
    }

    pub(super) fn rewrite_value(
        &self,
        key: &[u8],
        locator: Locator,
        value: &[u8],
    ) -> io::Result<()> {
        let record = [&compute_checksum(key, value), value].concat();
        if record.len() != locator.length as usize {
            return Err(io::Error::other(format!(
                "the replacement record has {} bytes, expected {}",
                record.len(),
                locator.length
            )));
        }
        let file = self.open_segment(locator.segment)?;
        file.write_all_at(&record, locator.offset.into())?;
        file.sync_data()
    }

    pub(super) fn read_record(&self, locator: Locator) -> io::Result<StoredRecord> {
        let mut bytes = vec![0; locator.length as usize];
        let result = File::open(self.get_segment_path(locator.segment))
            .and_then(|file| file.read_exact_at(&mut bytes, locator.offset.into()));
        match result {
            Err(error) if super::is_transient(&error) => Err(error),
            result => Ok(StoredRecord {
                bytes,
                is_readable: result.is_ok(),
            }),
        }
    }

    /// Creates the file durably if it is missing.
    fn open_segment(&self, segment: u32) -> io::Result<File> {
        let path = self.get_segment_path(segment);
        let file = (File::options().write(true).create(true).truncate(false)).open(path)?;
        File::open(&self.0)?.sync_all()?;
        Ok(file)
    }

    pub(super) fn remove_segment(&self, segment: u32) -> io::Result<()> {
        match fs::remove_file(self.get_segment_path(segment)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn get_segment_path(&self, segment: u32) -> PathBuf {
        self.0.join(format!("{segment:010}"))
    }
}

impl ValueWriter {
    /// Fails if one of `segments` is missing or too short.
    pub(super) fn open(
        directory: ValueDirectory,
        segments: BTreeMap<u32, SegmentUsage>,
    ) -> io::Result<Self> {
        fs::create_dir_all(&directory.0)?;
        for (&segment, usage) in &segments {
            let path = directory.get_segment_path(segment);
            let metadata = fs::metadata(&path).map_err(|error| convert_file_error(&path, error))?;
            if metadata.len() < usage.length.into() {
                return Err(create_corruption_error(format_args!(
                    "{} has {} bytes, expected {}",
                    path.display(),
                    metadata.len(),
                    usage.length
                )));
            }
        }
        Ok(Self {
            directory,
            head_segment: segments.keys().next_back().copied().unwrap_or(0),
            segments,
            changed_segments: BTreeSet::new(),
            head_file: None,
            buffer: Vec::new(),
            appended_bytes: 0,
        })
    }

    /// Returns the segments that had no live record but were not yet removed when the process ended.
    pub(super) fn find_dead_segments(&self) -> io::Result<Vec<u32>> {
        let mut dead_segments = Vec::new();
        for entry in fs::read_dir(&self.directory.0)? {
            let segment = entry?.file_name().to_string_lossy().parse().ok();
            dead_segments.extend(segment.filter(|segment| {
                *segment < self.head_segment && !self.segments.contains_key(segment)
            }));
        }
        Ok(dead_segments)
    }

    /// The record is readable and durable after [`Self::finish_batch`].
    pub(super) fn append_value(&mut self, key: &[u8], value: &[u8]) -> io::Result<Locator> {
        self.append_record(&[&compute_checksum(key, value), value])
    }

    /// Like [`Self::append_value`], for the `parts` of a record that includes its checksum.
    pub(super) fn append_record(&mut self, parts: &[&[u8]]) -> io::Result<Locator> {
        if self.get_head_length() as usize >= SEGMENT_BYTES {
            self.sync_buffer()?;
            self.changed_segments.insert(self.head_segment);
            self.head_segment += 1;
            self.head_file = None;
        } else if self.buffer.len() >= SYNC_INTERVAL_BYTES {
            self.sync_buffer()?;
        }
        let start = self.buffer.len();
        (parts.iter()).for_each(|part| self.buffer.extend_from_slice(part));
        self.changed_segments.insert(self.head_segment);
        let usage = self.segments.entry(self.head_segment).or_default();
        let locator = Locator {
            segment: self.head_segment,
            offset: usage.length,
            length: u32::try_from(self.buffer.len() - start).map_err(io::Error::other)?,
        };
        usage.length += locator.length;
        usage.live_record_count += 1;
        self.appended_bytes += u64::from(locator.length);
        Ok(locator)
    }

    /// Returns the bytes of the records since the last call.
    pub(super) fn take_appended_bytes(&mut self) -> u64 {
        mem::take(&mut self.appended_bytes)
    }

    pub(super) fn get_head_segment(&self) -> u32 {
        self.head_segment
    }

    pub(super) fn release_record(&mut self, Locator { segment, .. }: Locator) -> io::Result<()> {
        let usage = (self.segments.get_mut(&segment))
            .filter(|usage| usage.live_record_count > 0)
            .ok_or_else(|| {
                create_corruption_error(format_args!("segment {segment} has no live record"))
            })?;
        usage.live_record_count -= 1;
        self.changed_segments.insert(segment);
        Ok(())
    }

    /// Syncs all records, and returns the usage of each changed segment, or `None` for a dead one.
    pub(super) fn finish_batch(&mut self) -> io::Result<Vec<(u32, Option<SegmentUsage>)>> {
        self.sync_buffer()?;
        let changes = mem::take(&mut self.changed_segments)
            .into_iter()
            .map(|segment| {
                if segment != self.head_segment && self.segments[&segment].live_record_count == 0 {
                    self.segments.remove(&segment);
                }
                (segment, self.segments.get(&segment).copied())
            });
        Ok(changes.collect())
    }

    fn get_head_length(&self) -> u32 {
        (self.segments.get(&self.head_segment)).map_or(0, |usage| usage.length)
    }

    fn sync_buffer(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let mut offset = u64::from(self.get_head_length()) - self.buffer.len() as u64;
        let file = match &self.head_file {
            Some(file) => file,
            None => {
                let file = self.directory.open_segment(self.head_segment)?;
                file.set_len(offset)?;
                self.head_file.insert(file)
            }
        };
        // Equal chunks, so that a buffer just above the interval takes one sync.
        let chunk_count = (self.buffer.len() / SYNC_INTERVAL_BYTES).max(1);
        for chunk in self.buffer.chunks(self.buffer.len().div_ceil(chunk_count)) {
            file.write_all_at(chunk, offset)?;
            file.sync_data()?;
            offset += chunk.len() as u64;
        }
        self.buffer.clear();
        Ok(())
    }
}

/// A record that may be damaged.
pub(crate) struct StoredRecord {
    bytes: Vec<u8>,
    /// Otherwise only its length is known.
    is_readable: bool,
}

impl StoredRecord {
    pub(crate) fn get_intact_value(&self, key: &[u8]) -> Option<&[u8]> {
        let (checksum, value) = self.bytes.split_at(CHECKSUM_BYTES);
        (self.is_readable && checksum == compute_checksum(key, value)).then_some(value)
    }

    pub(crate) fn has_length_of(&self, value: &[u8]) -> bool {
        self.bytes.len() == CHECKSUM_BYTES + value.len()
    }

    /// Returns whether the damage has left either the checksum or the bytes of `value`. One in 2^32 other
    /// values passes too, so it suits only a few candidates.
    pub(crate) fn confirms_value(&self, key: &[u8], value: &[u8]) -> bool {
        let (checksum, stored_value) = self.bytes.split_at(CHECKSUM_BYTES);
        self.is_readable
            && self.has_length_of(value)
            && (checksum == compute_checksum(key, value) || stored_value == value)
    }
}

/// Covers the key, so that a record at the wrong offset is detected too.
fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}
