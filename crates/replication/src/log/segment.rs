//! The file format of a log segment.
//!
//! ```text
//! header: magic (8) | version u32 | sequence u64 | salt u64 | capacity u64 | CRC-32 u32 | end mark u64
//! durable end, at offset 512: CRC-32 of the salt and the offset u32 | offset u64
//! frame:  salt u64 | CRC-32 u32 | write offset u64 | record length u32 | record
//! ```
//!
//! Integers are little-endian. The salt is random per use of a file, so neither the previous
//! contents of a recycled file nor a command can pass as a frame. The write offset is the offset of
//! the first frame that was written and fsynced together with this one. The end mark is the complement
//! of the salt once a later segment has records. Releases up to 0.2.0 neither write nor read it.
//! The frames before the durable end were fsynced. Only a sole voter records it, and 0.3.0 ignores it.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::{ClusterIdentity, Entry, LogId, Vote};

const MAGIC: [u8; 8] = *b"FROSTLOG";
const FORMAT_VERSION: u32 = 1;
const HEADER_BYTES: usize = 40;
const FRAME_HEADER_BYTES: usize = 24;
/// In another sector than the header and the frames.
const DURABLE_END_OFFSET: usize = 512;
const SEGMENT_EXTENSION: &str = "segment";

/// The header has a page to itself, so a torn write of a frame cannot damage it.
pub(super) const FIRST_FRAME_OFFSET: u64 = 4096;

/// Everything in the log except its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogMetadata {
    pub identity: Option<ClusterIdentity>,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
}

/// One change to the log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// The first record of every segment, which makes earlier segments removable.
    Checkpoint {
        metadata: LogMetadata,
        previous_end_offset: u64,
    },
    Identity(ClusterIdentity),
    Vote(Vote),
    Entry(Entry),
    /// Removes the entries from `first_index` on.
    Truncate {
        first_index: u64,
    },
    /// Removes the entries up to and including this one.
    Purge(LogId),
    /// Removes all entries. The log continues after `purged`.
    Reset {
        purged: Option<LogId>,
    },
}

impl LogMetadata {
    pub(super) fn apply_record(&mut self, record: &Record) {
        match record {
            Record::Checkpoint { metadata, .. } => *self = *metadata,
            Record::Identity(identity) => self.identity = Some(*identity),
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::Purge(log_id) => self.purged = Some(*log_id),
            Record::Reset { purged } => self.purged = *purged,
            Record::Entry(_) | Record::Truncate { .. } => {}
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: u32,
    sequence: u64,
    salt: u64,
    capacity_bytes: u64,
}

pub(super) struct Frame<'a> {
    pub write_offset: u64,
    pub length: usize,
    record_bytes: &'a [u8],
}

impl Frame<'_> {
    pub fn decode_record(&self) -> io::Result<Record> {
        borsh::from_slice(self.record_bytes)
    }
}

pub(super) struct Segment {
    pub file: File,
    pub path: PathBuf,
    pub sequence: u64,
    pub salt: u64,
    /// The preallocated length. The last writes may extend the file past it.
    pub capacity_bytes: u64,
}

/// Returns an error of kind `InvalidData`, which marks a damaged log.
pub(super) fn build_corruption_error(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("{}: {cause}", path.display()),
    )
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

pub(super) fn is_segment_path(path: &Path) -> bool {
    path.extension()
        .is_some_and(|extension| extension == SEGMENT_EXTENSION)
}

fn get_segment_file_name(sequence: u64) -> String {
    format!("{sequence:016}.{SEGMENT_EXTENSION}")
}

impl Segment {
    fn get_end_mark(&self) -> [u8; 8] {
        (!self.salt).to_le_bytes()
    }

    /// Records that the next segment has durable records. Not fsynced: without the mark, a loss of
    /// the newer segments looks like a rollback, which the boot gate repairs.
    pub fn write_end_mark(&self) -> io::Result<()> {
        self.file
            .write_all_at(&self.get_end_mark(), HEADER_BYTES as u64)
    }

    pub fn has_end_mark(&self, contents: &[u8]) -> bool {
        contents[HEADER_BYTES..].starts_with(&self.get_end_mark())
    }

    fn compute_durable_end_checksum(&self, end_offset: u64) -> u32 {
        crc32fast::hash([self.salt, end_offset].map(u64::to_le_bytes).as_flattened())
    }

    /// Records, durably, that the frames before `end_offset` were fsynced.
    pub fn write_durable_end(&self, end_offset: u64) -> io::Result<()> {
        let bytes = borsh::to_vec(&(self.compute_durable_end_checksum(end_offset), end_offset))?;
        self.file.write_all_at(&bytes, DURABLE_END_OFFSET as u64)?;
        self.file.sync_data()
    }

    /// Returns `None` if this use of the file has recorded none.
    pub fn parse_durable_end(&self, contents: &[u8]) -> Option<u64> {
        let (checksum, end_offset): (u32, u64) =
            BorshDeserialize::deserialize(&mut &contents[DURABLE_END_OFFSET..]).ok()?;
        (checksum == self.compute_durable_end_checksum(end_offset)).then_some(end_offset)
    }

    /// Turns the preallocated file at `source_path` into an empty segment.
    ///
    /// The header is durable before the rename, so a segment with an invalid header is damaged.
    pub fn create(source_path: &Path, sequence: u64, capacity_bytes: u64) -> io::Result<Self> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .open(source_path)?;
        let salt = rand::random();
        let header = Header {
            magic: MAGIC,
            version: FORMAT_VERSION,
            sequence,
            salt,
            capacity_bytes,
        };
        let mut header_bytes = borsh::to_vec(&header)?;
        header_bytes.extend(crc32fast::hash(&header_bytes).to_le_bytes());
        file.write_all_at(&header_bytes, 0)?;
        file.sync_data()?;
        let path = source_path.with_file_name(get_segment_file_name(sequence));
        std::fs::rename(source_path, &path)?;
        sync_directory(&path.with_file_name("."))?;
        Ok(Self {
            file,
            path,
            sequence,
            salt,
            capacity_bytes,
        })
    }

    /// Opens a segment and validates its header and length.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        let file_length = file.metadata()?.len();
        if file_length < FIRST_FRAME_OFFSET {
            return Err(build_corruption_error(
                &path,
                format_args!("truncated to {file_length} bytes"),
            ));
        }
        let mut header_bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut header_bytes, 0)?;
        let (fields, checksum) = header_bytes.split_at(HEADER_BYTES - 4);
        let Header {
            magic,
            version,
            sequence,
            salt,
            capacity_bytes,
        } = borsh::from_slice(fields)?;
        if magic != MAGIC || checksum != crc32fast::hash(fields).to_le_bytes() {
            return Err(build_corruption_error(&path, "invalid header checksum"));
        }
        if version != FORMAT_VERSION {
            let message = format!(
                "{}: format version is {version}, expected {FORMAT_VERSION}",
                path.display()
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        if file_length < capacity_bytes {
            let cause = format_args!(
                "truncated to {file_length} bytes, expected at least {capacity_bytes}"
            );
            return Err(build_corruption_error(&path, cause));
        }
        Ok(Self {
            file,
            path,
            sequence,
            salt,
            capacity_bytes,
        })
    }

    /// Appends a frame to `buffer`, which will be written at `write_offset`.
    pub fn encode_frame(
        &self,
        record: &Record,
        write_offset: u64,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let start = buffer.len();
        (self.salt, 0u32, write_offset, 0u32, record).serialize(buffer)?;
        let frame = &mut buffer[start..];
        let record_length =
            u32::try_from(frame.len() - FRAME_HEADER_BYTES).map_err(io::Error::other)?;
        frame[20..FRAME_HEADER_BYTES].copy_from_slice(&record_length.to_le_bytes());
        let checksum = crc32fast::hash(&frame[12..]);
        frame[8..12].copy_from_slice(&checksum.to_le_bytes());
        Ok(())
    }

    /// Returns the frame at the start of `bytes`, or `None` if no valid frame starts there.
    pub fn parse_frame<'a>(&self, bytes: &'a [u8]) -> Option<Frame<'a>> {
        let (salt, checksum, write_offset, record_length): (u64, u32, u64, u32) =
            borsh::from_slice(bytes.get(..FRAME_HEADER_BYTES)?).ok()?;
        let length = FRAME_HEADER_BYTES + record_length as usize;
        let frame_bytes = bytes.get(..length)?;
        (salt == self.salt && checksum == crc32fast::hash(&frame_bytes[12..])).then(|| Frame {
            write_offset,
            length,
            record_bytes: &frame_bytes[FRAME_HEADER_BYTES..],
        })
    }

    /// Reads the entry `log_id` from the frame of `length` bytes at `offset`.
    pub fn read_entry(&self, log_id: LogId, offset: u64, length: usize) -> io::Result<Entry> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        match self
            .parse_frame(&bytes)
            .map(|frame| frame.decode_record())
            .transpose()?
        {
            Some(Record::Entry(entry)) if entry.log_id == log_id => Ok(entry),
            _ => {
                let cause = format_args!(
                    "invalid frame at offset {offset} for entry {}",
                    log_id.index
                );
                Err(build_corruption_error(&self.path, cause))
            }
        }
    }
}
