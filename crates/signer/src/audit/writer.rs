//! Appends to the audit log with blocking I/O.
//!
//! Records overwrite padding that is already on disk, so a sync changes no metadata and needs no
//! file system journal commit. `fallocate` would not do: its extents change state on first write.
//! A torn write thus leaves only padding, which lets the reader tell it from damage.

use std::{
    fs::File,
    io::{self, BufReader},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use frostproof_node::create_directory;
use frostproof_protocol::{Hash, PublicKey};
use frostproof_provision::files::{Access, replace_file};

use super::{
    AUDIT_LOG_VERSION, Event, Record,
    archive::remove_temporary_files,
    duplicates::{keep_existing_records, resolve_duplicate},
    head::LogHead,
    segment::{
        INITIAL_HASH, PADDING, SegmentScanner, TYPICAL_LINE_BYTES, Tail, encode_line,
        get_archive_path, get_segment_path, list_segments, open_segment_file,
    },
    segment_file::{Cursor, DIRECT_BLOCK_BYTES, SegmentFile},
};

/// Bounds the time of a restart, which scans only the last segment.
pub(super) const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// Bounds the size of the write buffer.
const RECORDS_PER_WRITE: usize = 64;
const MIN_PREALLOCATED_BYTES: u64 = 64 << 10;
const MAX_PREALLOCATED_BYTES: u64 = 1 << 20;
/// On a busy disk, the padding is extended when it takes fewer writes like the last one.
const RESERVED_WRITE_COUNT: u64 = 8;
/// Records wait for these writes. Shorter ones take twice as long in all, and longer ones gain nothing.
const MAX_PADDING_WRITE_BYTES: u64 = 256 << 10;

pub(crate) struct LogWriter {
    directory: PathBuf,
    operator_key: PublicKey,
    segment_index: u64,
    file: SegmentFile,
    head_hash: Hash,
    /// The end of the last synced record.
    cursor: Cursor,
    line_count: usize,
    /// The end of the durable padding.
    allocated_bytes: u64,
    /// The end of further padding, which the next sync makes durable.
    unsynced_end_offset: Option<u64>,
    /// Of the last [`Self::append_records`].
    last_write_bytes: u64,
    /// The next segment may exist, and continue from `head_hash`.
    is_sealed: bool,
}

struct SegmentStart {
    index: u64,
    previous_hash: Hash,
    surviving_hash: Option<Hash>,
}

impl SegmentStart {
    fn after(segment_index: u64, head_hash: Hash) -> Self {
        Self {
            index: segment_index + 1,
            previous_hash: head_hash,
            surviving_hash: None,
        }
    }
}

impl LogWriter {
    /// Continues the last segment. A segment with a damaged tail is never changed: the chain
    /// continues from its last verified line in a new segment.
    pub fn open(directory: &Path, operator_key: PublicKey, unix_ms: u64) -> io::Result<Self> {
        create_directory(directory)?;
        remove_temporary_files(directory)?;
        let recorded_head = LogHead::read(directory);
        // Returns the start of the segment that follows the log's last verified line.
        let plan_segment = |segment_index: u64, line_count, hash| match recorded_head {
            Some(head) if head.is_after(segment_index, line_count) => {
                tracing::error!(directory = %directory.display(), surviving_hash = %hash, lost_hash = %head.hash, "the audit log has lost its end; recording that in a new segment");
                SegmentStart {
                    // The gap in the numbers makes each reader compare the hashes on both sides.
                    index: head.segment_index + 2,
                    previous_hash: head.hash,
                    surviving_hash: Some(hash),
                }
            }
            _ => SegmentStart::after(segment_index, hash),
        };
        let create_segment = |start| Self::create_segment(directory, operator_key, start, unix_ms);
        let Some((segment_index, _)) = list_segments(directory)?.pop_last() else {
            return create_segment(plan_segment(0, 0, INITIAL_HASH));
        };
        if resolve_duplicate(directory, segment_index)? {
            let path = get_archive_path(directory, segment_index);
            tracing::error!(path = %path.display(), "the audit segment after this one was removed; starting a new segment");
            let (line_count, head_hash) = read_last_line(&path)?;
            return create_segment(plan_segment(segment_index, line_count, head_hash));
        }
        let path = get_segment_path(directory, segment_index);
        let file = File::options().read(true).write(true).open(&path)?;
        let mut scanner = SegmentScanner::new(BufReader::new(&file));
        while scanner.read_record()?.is_some() {}
        let tail = scanner.classify_tail()?;
        let (head_hash, written_bytes) = (scanner.head_hash, scanner.verified_bytes);
        let (line_count, last_write_offset) = (scanner.line_count, scanner.last_write_offset);
        let version = scanner.header.map(|header| header.version);
        if let Some(version) = version.filter(|version| *version != AUDIT_LOG_VERSION) {
            return Err(io::Error::other(format!(
                "{} has version {version}, expected {AUDIT_LOG_VERSION}",
                path.display()
            )));
        }
        // After a failed sync, clean pages can hold records that the disk lacks.
        rewrite_range(&file, last_write_offset..written_bytes)?;
        let next_segment = plan_segment(segment_index, line_count, head_hash);
        match tail {
            Tail::Padding if next_segment.surviving_hash.is_some() => {}
            Tail::Padding => {
                let length = file.metadata()?.len();
                let (file, cursor) = SegmentFile::new(file, written_bytes)?;
                let mut writer = Self {
                    directory: directory.to_owned(),
                    operator_key,
                    segment_index,
                    allocated_bytes: written_bytes,
                    unsynced_end_offset: None,
                    last_write_bytes: 0,
                    file,
                    head_hash,
                    cursor: cursor.clone(),
                    line_count,
                    is_sealed: false,
                };
                // A crash during an extension can have left zeros.
                writer.write_padding(&cursor, length)?;
                return Ok(writer);
            }
            Tail::Torn { byte_count } => {
                tracing::warn!(path = %path.display(), byte_count, "the audit log ends in a torn write; starting a new segment");
            }
            Tail::Truncated | Tail::Modified => {
                tracing::error!(path = %path.display(), "the audit log was modified; starting a new segment");
            }
        }
        create_segment(next_segment)
    }

    /// Extends the padding with one sync if `record_count` records would probably exceed it.
    /// [`Self::append_records`] would sync for each small extension.
    pub fn reserve_records(&mut self, record_count: usize) -> io::Result<()> {
        let byte_count =
            ((record_count * TYPICAL_LINE_BYTES) as u64).min(2 * MAX_PREALLOCATED_BYTES);
        let end_offset = self.cursor.offset + byte_count + DIRECT_BLOCK_BYTES as u64;
        if record_count == 0 || self.is_sealed || end_offset <= self.allocated_bytes {
            return Ok(());
        }
        let extension_bytes = self
            .get_extension_bytes()
            .max(byte_count.min(MAX_PREALLOCATED_BYTES));
        self.write_padding(&self.cursor.clone(), end_offset + extension_bytes)
    }

    /// Writes and syncs `records`. After an error, call it again with at least the same records:
    /// they are written again at the same offset, because a failed sync may have dropped them.
    pub fn append_records(&mut self, records: &[Record]) -> io::Result<()> {
        let Some(first_record) = records.first() else {
            return Ok(());
        };
        if self.is_sealed {
            self.start_next_segment(first_record.unix_ms)?;
        }
        // A failed sync may drop that padding.
        let unsynced_end_offset = self.unsynced_end_offset.take();
        let (mut head_hash, mut cursor) = (self.head_hash, self.cursor.clone());
        for chunk in records.chunks(RECORDS_PER_WRITE) {
            let mut bytes = Vec::new();
            for record in chunk {
                head_hash = encode_line(&head_hash, record, self.line_count, &mut bytes);
            }
            let end_offset = cursor.offset + (bytes.len() + DIRECT_BLOCK_BYTES) as u64;
            if end_offset > self.allocated_bytes {
                self.write_padding(&cursor, end_offset + self.get_extension_bytes())?;
            }
            cursor = self.file.write_bytes(&cursor, &bytes)?;
        }
        self.file.sync_data()?;
        self.allocated_bytes = self.allocated_bytes.max(unsynced_end_offset.unwrap_or(0));
        self.last_write_bytes = cursor.offset - self.cursor.offset;
        (self.head_hash, self.cursor) = (head_hash, cursor);
        self.line_count += records.len();
        Ok(())
    }

    /// Returns the end of the last synced record.
    pub fn get_head(&self) -> LogHead {
        LogHead {
            segment_index: self.segment_index,
            line_count: self.line_count as u64,
            hash: self.head_hash,
        }
    }

    /// Earlier segments never change.
    pub fn get_segment_index(&self) -> u64 {
        self.segment_index
    }

    /// Returns whether [`Self::reserve_space`] starts the next segment.
    pub fn is_full(&self) -> bool {
        self.cursor.offset >= MAX_SEGMENT_BYTES
    }

    pub fn needs_space(&self) -> bool {
        self.is_full() || self.allocated_bytes - self.cursor.offset < self.get_extension_bytes() / 4
    }

    /// Returns whether [`Self::reserve_space`] must run even on a busy disk.
    pub fn is_overfull(&self) -> bool {
        self.cursor.offset >= MAX_SEGMENT_BYTES + MAX_PREALLOCATED_BYTES
    }

    /// Like [`Self::reserve_space`], for a busy disk: it waits until the padding takes only a few more
    /// writes, leaves its sync to the next one, and starts no segment.
    pub fn reserve_space_without_sync(&mut self) -> io::Result<()> {
        let needed_bytes =
            (RESERVED_WRITE_COUNT * self.last_write_bytes).min(MAX_PREALLOCATED_BYTES);
        let min_bytes = needed_bytes.max(self.get_extension_bytes() / 16);
        if self.unsynced_end_offset.is_none()
            && self.allocated_bytes - self.cursor.offset < min_bytes
        {
            let end_offset = self.allocated_bytes + needed_bytes.max(self.get_extension_bytes());
            self.write_unsynced_padding(&self.cursor, end_offset)?;
            self.unsynced_end_offset = Some(end_offset);
        }
        Ok(())
    }

    fn get_extension_bytes(&self) -> u64 {
        (self.cursor.offset).clamp(MIN_PREALLOCATED_BYTES, MAX_PREALLOCATED_BYTES)
    }

    /// Keeps padding ahead of the records, so that a full disk shows here before an append fails.
    pub fn reserve_space(&mut self, unix_ms: u64) -> io::Result<()> {
        if !self.needs_space() {
            return Ok(());
        }
        if self.is_full() {
            return self.start_next_segment(unix_ms);
        }
        let end_offset = self.allocated_bytes + self.get_extension_bytes();
        self.write_padding(&self.cursor.clone(), end_offset)
    }

    fn write_padding(&mut self, start: &Cursor, end_offset: u64) -> io::Result<()> {
        self.unsynced_end_offset = None;
        self.write_unsynced_padding(start, end_offset)?;
        self.file.sync_data()?;
        self.allocated_bytes = end_offset;
        Ok(())
    }

    fn write_unsynced_padding(&self, start: &Cursor, end_offset: u64) -> io::Result<()> {
        let byte_count = (end_offset.saturating_sub(start.offset)).min(MAX_PADDING_WRITE_BYTES);
        let padding = vec![PADDING; byte_count as usize];
        let mut cursor = start.clone();
        while cursor.offset < end_offset {
            let length = padding.len().min((end_offset - cursor.offset) as usize);
            cursor = self.file.write_bytes(&cursor, &padding[..length])?;
        }
        Ok(())
    }

    pub(super) fn start_next_segment(&mut self, unix_ms: u64) -> io::Result<()> {
        self.is_sealed = true;
        let start = SegmentStart::after(self.segment_index, self.head_hash);
        *self = Self::create_segment(&self.directory, self.operator_key, start, unix_ms)?;
        Ok(())
    }

    fn create_segment(
        directory: &Path,
        operator_key: PublicKey,
        start: SegmentStart,
        unix_ms: u64,
    ) -> io::Result<Self> {
        let (segment_index, previous_hash) = (start.index, start.previous_hash);
        let event = Event::Segment {
            version: AUDIT_LOG_VERSION,
            operator_key,
            previous_hash,
            surviving_hash: start.surviving_hash,
        };
        let mut bytes = Vec::new();
        let head_hash = encode_line(&previous_hash, &Record { unix_ms, event }, 0, &mut bytes);
        let written_bytes = bytes.len() as u64;
        bytes.resize(MIN_PREALLOCATED_BYTES as usize, PADDING);
        let path = get_segment_path(directory, segment_index);
        keep_existing_records(&path)?;
        replace_file(&path, Access::Secret, &bytes).map_err(io::Error::other)?;
        let file = File::options().read(true).write(true).open(path)?;
        let (file, cursor) = SegmentFile::new(file, written_bytes)?;
        Ok(Self {
            directory: directory.to_owned(),
            operator_key,
            segment_index,
            file,
            head_hash,
            cursor,
            line_count: 1,
            is_sealed: false,
            allocated_bytes: MIN_PREALLOCATED_BYTES,
            unsynced_end_offset: None,
            last_write_bytes: 0,
        })
    }
}

/// Returns the number and the hash of the last verified line, even of an archive that is damaged.
fn read_last_line(path: &Path) -> io::Result<(usize, Hash)> {
    let mut scanner = SegmentScanner::new(open_segment_file(path)?);
    loop {
        match scanner.read_record() {
            Ok(Some(_)) => {}
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Ok(None) | Err(_) => return Ok((scanner.line_count, scanner.head_hash)),
        }
    }
}

/// Makes the bytes that a read of `range` returns durable.
fn rewrite_range(file: &File, range: Range<u64>) -> io::Result<()> {
    let mut buffer = vec![0; MIN_PREALLOCATED_BYTES as usize];
    for offset in range.clone().step_by(buffer.len()) {
        let length = buffer.len().min((range.end - offset) as usize);
        file.read_exact_at(&mut buffer[..length], offset)?;
        file.write_all_at(&buffer[..length], offset)?;
    }
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::{
        super::{archive_tests::create_record, read_log},
        *,
    };

    #[test]
    fn burst_needs_one_extension() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = LogWriter::open(directory.path(), PublicKey([1; 32]), 0).unwrap();
        let records = Vec::from_iter((0..1000).map(create_record));
        writer.reserve_records(records.len()).unwrap();
        let durable_bytes = writer.allocated_bytes;
        writer.append_records(&records).unwrap();
        assert_eq!(writer.allocated_bytes, durable_bytes);
        assert_eq!(read_log(directory.path(), drop).unwrap().record_count, 1001);
    }

    /// An append that exceeds the durable padding needs a second sync.
    #[test]
    fn padding_without_a_sync_of_its_own_stays_ahead_of_growing_writes() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = LogWriter::open(directory.path(), PublicKey([1; 32]), 0).unwrap();
        let record_counts = [1, 10, 20, 40, 80].into_iter().chain([160; 20]);
        for record_count in record_counts.clone() {
            let durable_bytes = writer.allocated_bytes;
            writer
                .append_records(&Vec::from_iter((0..record_count).map(create_record)))
                .unwrap();
            assert!(writer.cursor.offset + DIRECT_BLOCK_BYTES as u64 <= durable_bytes);
            let durable_bytes = writer.allocated_bytes;
            writer.reserve_space_without_sync().unwrap();
            assert_eq!(writer.allocated_bytes, durable_bytes);
        }
        let summary = read_log(directory.path(), drop).unwrap();
        assert_eq!(summary.record_count as u64, 1 + record_counts.sum::<u64>());
        assert_eq!(summary.torn_tails, []);
    }
}
