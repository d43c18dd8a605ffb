//! The bytes of one segment file: lines of `{"hash":"HEX","record":JSON}`, then padding.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, Seek},
    path::{Path, PathBuf},
};

use frostproof_protocol::Hash;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use sha2::{Digest, Sha256};

use super::{Record, segment_file::DIRECT_BLOCK_BYTES};

/// Preallocated space holds white space, so that JSON tools can read a segment as it is.
pub(super) const PADDING: u8 = b' ';
/// The `previous_hash` of the first segment.
pub const INITIAL_HASH: Hash = Hash([0; 32]);
const LINE_PREFIX: &str = r#"{"hash":""#;
const RECORD_PREFIX: &str = r#"","record":"#;
const SYNCED_COUNT_PREFIX: &str = r#","synced_line_count":"#;
/// That prefix, any count and the line's end.
const MAX_SUFFIX_BYTES: usize = 48;
const HASH_DIGIT_COUNT: usize = 64;
pub(super) const TYPICAL_LINE_BYTES: usize = 1280;
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A disk writes a sector completely or not at all.
const SECTOR_BYTES: usize = 512;

pub(super) fn get_segment_path(directory: &Path, index: u64) -> PathBuf {
    directory.join(format!("{index:08}.jsonl"))
}

/// The same bytes as one zstd frame.
pub(super) fn get_archive_path(directory: &Path, index: u64) -> PathBuf {
    directory.join(format!("{index:08}.jsonl.zst"))
}

/// Maps each segment's index to whether only its archive exists.
pub(super) fn list_segments(directory: &Path) -> io::Result<BTreeMap<u64, bool>> {
    let mut segments = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        if let Some((stem, extension)) = entry?.file_name().to_string_lossy().split_once('.')
            && matches!(extension, "jsonl" | "jsonl.zst")
            && let Ok(index) = stem.parse()
        {
            *segments.entry(index).or_insert(true) &= extension != "jsonl";
        }
    }
    Ok(segments)
}

/// Returns the bytes of the segment or the archive at `path`.
pub fn open_segment_file(path: &Path) -> io::Result<Box<dyn BufRead>> {
    let file = BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path)?);
    Ok(
        match path.extension().is_some_and(|extension| extension == "zst") {
            true => Box::new(BufReader::with_capacity(
                READ_BUFFER_BYTES,
                zstd::Decoder::with_buffer(file)?,
            )),
            false => Box::new(file),
        },
    )
}

fn compute_chain_hash(previous_hash: &Hash, record_json: &[u8]) -> Hash {
    let hasher = Sha256::new().chain_update(previous_hash.0);
    Hash(hasher.chain_update(record_json).finalize().into())
}

/// Appends the line of `record` to `output`, and returns its hash. The segment's first
/// `synced_line_count` lines are durable.
pub(super) fn encode_line(
    previous_hash: &Hash,
    record: &Record,
    synced_line_count: usize,
    output: &mut Vec<u8>,
) -> Hash {
    #[derive(Serialize)]
    struct StoredRecord<'a> {
        #[serde(flatten)]
        record: &'a Record,
        synced_line_count: usize,
    }
    let record = &StoredRecord {
        record,
        synced_line_count,
    };
    output.reserve(TYPICAL_LINE_BYTES);
    output.extend_from_slice(LINE_PREFIX.as_bytes());
    let hash_range = output.len()..output.len() + HASH_DIGIT_COUNT;
    output.resize(hash_range.end, 0);
    output.extend_from_slice(RECORD_PREFIX.as_bytes());
    let json_offset = output.len();
    serde_json::to_writer(&mut *output, record).expect("a record has only string keys");
    let hash = compute_chain_hash(previous_hash, &output[json_offset..]);
    hex::encode_to_slice(hash.0, &mut output[hash_range]).expect("hash_range holds all digits");
    output.extend_from_slice(b"}\n");
    hash
}

/// Splits a complete line into its stated hash and the JSON of its record.
fn split_line(line: &[u8]) -> Option<(Hash, &str)> {
    let line = str::from_utf8(line).ok()?.strip_suffix('\n')?;
    let line = line.strip_suffix('\r').unwrap_or(line);
    let (hash, rest) = line
        .strip_prefix(LINE_PREFIX)?
        .split_at_checked(HASH_DIGIT_COUNT)?;
    let json = rest.strip_prefix(RECORD_PREFIX)?.strip_suffix('}')?;
    Some((hash.parse().ok()?, json))
}

/// Needs only the end of `line`. Releases up to 0.2.0 wrote no such field.
fn parse_synced_line_count(line: &[u8]) -> Option<usize> {
    let line = String::from_utf8_lossy(line);
    let (_, rest) = line.rsplit_once(SYNCED_COUNT_PREFIX)?;
    rest.split_once('}')?.0.parse().ok()
}

/// Returns whether an interrupted write over durable padding can leave `line`: the beginning of a
/// record, if any, and then an unwritten sector. `offset` is the line's.
fn is_torn_over_padding(line: &[u8], offset: usize) -> bool {
    // A sector that the line's end cuts short holds the newline, unless the file ends there.
    let is_blank = |sector: &[u8]| sector.iter().all(|byte| *byte == PADDING);
    let (first_sector, rest) = line.split_at(line.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
    if is_blank(first_sector) {
        return true;
    }
    if !rest.chunks(SECTOR_BYTES).any(is_blank) {
        return false;
    }
    let mut sectors = line.windows(SECTOR_BYTES);
    let Some(length) = sectors.position(|sector| sector == [PADDING; SECTOR_BYTES]) else {
        return false;
    };
    let text = &line[..length];
    (str::from_utf8(text).err()).is_none_or(|error| error.error_len().is_none())
        && (serde_json::from_slice::<IgnoredAny>(text).err()).is_none_or(|error| error.is_eof())
}

/// The fields of the first record that every version keeps.
#[derive(Deserialize)]
pub(super) struct SegmentHeader {
    pub version: u32,
    pub previous_hash: Hash,
    #[serde(default)]
    pub surviving_hash: Option<Hash>,
}

/// What follows the last line whose hash verifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Tail {
    Padding,
    /// A write that a crash interrupted: the next line is incomplete or has an unwritten sector.
    Torn {
        byte_count: usize,
    },
    /// The file ends with a line whose writer had synced padding beyond it.
    Truncated,
    /// Bytes that no crash leaves, or any damaged line that a later record counts as synced.
    Modified,
}

/// Reads the lines of a segment while their hashes verify.
pub(super) struct SegmentScanner<R> {
    reader: R,
    line: Vec<u8>,
    pub header: Option<SegmentHeader>,
    /// The hash of the last verified line.
    pub head_hash: Hash,
    pub line_count: usize,
    pub verified_bytes: u64,
    /// The start of the last write. Releases up to 0.2.0 did not mark theirs.
    pub last_write_offset: u64,
    /// Of the last verified line.
    synced_line_count: Option<usize>,
    /// A copy with CRLF line ends has moved the sector boundaries.
    carriage_return_count: usize,
}

impl<R: BufRead> SegmentScanner<R> {
    /// Longer than any record, and than any run of padding.
    const MAX_LINE_BYTES: u64 = 4 << 20;

    pub fn new(reader: R) -> Self {
        Self {
            reader,
            line: Vec::new(),
            header: None,
            head_hash: INITIAL_HASH,
            line_count: 0,
            verified_bytes: 0,
            last_write_offset: 0,
            synced_line_count: None,
            carriage_return_count: 0,
        }
    }

    /// Returns the JSON of the next record, or `None` at the tail.
    pub fn read_record(&mut self) -> io::Result<Option<&str>> {
        self.read_line()?;
        let Some((hash, json)) = split_line(&self.line) else {
            return Ok(None);
        };
        if self.line_count == 0 {
            self.header = serde_json::from_str(json).ok();
            let Some(header) = &self.header else {
                return Ok(None);
            };
            self.head_hash = header.previous_hash;
        }
        if hash != compute_chain_hash(&self.head_hash, json.as_bytes()) {
            return Ok(None);
        }
        self.head_hash = hash;
        // The field is the record's last.
        let suffix_offset = self.line.len().saturating_sub(MAX_SUFFIX_BYTES);
        self.synced_line_count = parse_synced_line_count(&self.line[suffix_offset..]);
        if self.synced_line_count == Some(self.line_count) {
            self.last_write_offset = self.verified_bytes;
        }
        self.line_count += 1;
        self.carriage_return_count += usize::from(self.line.ends_with(b"\r\n"));
        self.verified_bytes += self.line.len() as u64;
        Ok(Some(json))
    }

    fn read_line(&mut self) -> io::Result<()> {
        self.line.clear();
        let mut reader = io::Read::take(&mut self.reader, Self::MAX_LINE_BYTES);
        reader.read_until(b'\n', &mut self.line).map(drop)
    }

    /// Returns whether `file`, which is this segment, now has a further verified line. A running signer
    /// may have written it after it was read, and later ones before they were.
    pub fn has_grown(&self, mut file: File) -> io::Result<bool> {
        file.seek(io::SeekFrom::Start(self.verified_bytes))?;
        let mut scanner = SegmentScanner::new(BufReader::new(file));
        scanner.read_line()?;
        Ok(self.line_count > 0
            && split_line(&scanner.line).is_some_and(|(hash, json)| {
                hash == compute_chain_hash(&self.head_hash, json.as_bytes())
            }))
    }

    /// Call after [`SegmentScanner::read_record`] has returned `None`.
    pub fn classify_tail(&mut self) -> io::Result<Tail> {
        if self.line.is_empty() && self.synced_line_count.is_some() {
            return Ok(Tail::Truncated);
        }
        // A file that was being extended during a crash can end in zeros.
        let is_padding = |byte: &u8| matches!(*byte, PADDING | 0);
        let line = &self.line;
        let is_torn = line.last() != Some(&b'\n')
            || line.first().is_some_and(is_padding)
            || (line.split(|byte| !is_padding(byte))).any(|run| run.len() >= SECTOR_BYTES);
        // A segment is renamed into place with its first line, which therefore cannot be torn.
        if !is_torn || self.line_count == 0 {
            return Ok(Tail::Modified);
        }
        let is_torn_over_padding = is_torn_over_padding(
            line,
            self.verified_bytes as usize - self.carriage_return_count,
        );
        // Releases up to 0.2.0 could extend the file with records, and then left at most a block of padding.
        let mut was_padded = self.synced_line_count.is_some();
        let mut byte_count = 0;
        while !self.line.is_empty() {
            if parse_synced_line_count(&self.line).is_some_and(|count| count > self.line_count) {
                return Ok(Tail::Modified);
            }
            was_padded |= self.line.ends_with(&[PADDING; DIRECT_BLOCK_BYTES + 1]);
            byte_count += self.line.iter().filter(|byte| !is_padding(byte)).count();
            self.read_line()?;
        }
        if was_padded && !is_torn_over_padding {
            return Ok(Tail::Modified);
        }
        Ok(match byte_count {
            0 => Tail::Padding,
            _ => Tail::Torn { byte_count },
        })
    }
}
