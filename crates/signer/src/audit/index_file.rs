//! One file of the audit index: sorted entries for a range of segments.
//!
//! The file is a sequence of little-endian 64-bit words: the version, the number of entries, each
//! segment's [`SegmentFields`], and the entries. Each block of 511 words is followed by a
//! checksum, so a look-up reads and verifies only the blocks of a binary search.

use std::{
    fs::File,
    io::{self, BufWriter, ErrorKind, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use frostproof_provision::files::{Access, replace_file_with};
use sha2::{Digest, Sha256};

/// Version 1 had no archive ids, and no key for records without digests.
const VERSION: u64 = 2;
const BLOCK_WORD_COUNT: usize = 511;
const BLOCK_BYTES: usize = 8 * (BLOCK_WORD_COUNT + 1);
/// An entry is a key's fingerprint, with the segment's offset in the file's range as its low byte.
pub(super) const OFFSET_MASK: u64 = 0xff;

/// The earliest and the latest `unix_ms` of a segment, and the id of the archive that was indexed.
pub(super) type SegmentFields = [u64; 3];

/// Returns the archive's size and the checksum that ends its zstd frame. Another archive can take
/// its number, as when an operator returns a lost one.
pub(super) fn read_archive_id(path: &Path) -> io::Result<u64> {
    let file = File::open(path)?;
    let (size_bytes, mut checksum) = (file.metadata()?.len(), [0; 4]);
    if let Some(offset) = size_bytes.checked_sub(checksum.len() as u64) {
        file.read_exact_at(&mut checksum, offset)?;
    }
    Ok(size_bytes << 32 | u64::from(u32::from_le_bytes(checksum)))
}

pub(super) fn get_path(directory: &Path, range: &Range<u64>) -> PathBuf {
    directory.join(format!("{:08}-{:08}.index", range.start, range.end - 1))
}

pub(super) fn parse_file_name(name: &str) -> Option<Range<u64>> {
    let (first, last) = name.strip_suffix(".index")?.split_once('-')?;
    let range = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
    (!range.is_empty() && range.end - range.start <= OFFSET_MASK + 1).then_some(range)
}

/// Covers the block's position too, which reveals a renamed file.
fn compute_checksum(range: &Range<u64>, block_index: u64, words: &[u8]) -> [u8; 8] {
    let position = [range.start, range.end, block_index].map(u64::to_le_bytes);
    let digest = (Sha256::new().chain_update(position.as_flattened()))
        .chain_update(words)
        .finalize();
    std::array::from_fn(|index| digest[index])
}

/// `entries` yields `entry_count` entries, in ascending order.
pub(super) fn write_file(
    directory: &Path,
    range: &Range<u64>,
    segments: &[SegmentFields],
    entry_count: u64,
    entries: impl Iterator<Item = io::Result<u64>>,
) -> io::Result<()> {
    assert_eq!(segments.len() as u64, range.end - range.start);
    let header = [&[VERSION, entry_count], segments.as_flattened()].concat();
    let mut words = header.into_iter().map(Ok).chain(entries).peekable();
    replace_file_with(&get_path(directory, range), Access::Secret, |file| {
        let mut writer = BufWriter::with_capacity(16 * BLOCK_BYTES, file);
        let mut block_index = 0;
        while words.peek().is_some() {
            let mut block = [[0; 8]; BLOCK_WORD_COUNT];
            for (bytes, word) in block.iter_mut().zip(&mut words) {
                *bytes = word?.to_le_bytes();
            }
            writer.write_all(block.as_flattened())?;
            writer.write_all(&compute_checksum(range, block_index, block.as_flattened()))?;
            block_index += 1;
        }
        writer.flush()
    })
}

/// Damage is an error of kind [`ErrorKind::InvalidData`], and another version [`ErrorKind::Unsupported`].
pub(super) struct IndexFile {
    file: File,
    range: Range<u64>,
    block: Box<[u8; BLOCK_BYTES]>,
    /// Of `block`, once that is verified.
    block_index: Option<u64>,
    pub entry_count: u64,
    pub segments: Vec<SegmentFields>,
}

impl IndexFile {
    pub fn open(directory: &Path, range: &Range<u64>) -> io::Result<Self> {
        let mut file = Self {
            file: File::open(get_path(directory, range))?,
            range: range.clone(),
            block: Box::new([0; BLOCK_BYTES]),
            block_index: None,
            entry_count: 0,
            segments: Vec::new(),
        };
        let version = file.read_word(0)?;
        if version != VERSION {
            let message = format!("version is {version}, expected {VERSION}");
            return Err(io::Error::new(ErrorKind::Unsupported, message));
        }
        file.entry_count = file.read_word(1)?;
        for start in (2..).step_by(3).take((range.end - range.start) as usize) {
            let [earliest, latest, archive_id] =
                [0, 1, 2].map(|index| file.read_word(start + index));
            file.segments.push([earliest?, latest?, archive_id?]);
        }
        Ok(file)
    }

    pub fn read_entry(&mut self, index: u64) -> io::Result<u64> {
        self.read_word(2 + 3 * self.segments.len() as u64 + index)
    }

    /// Returns the offsets of the segments that have `fingerprint`.
    pub fn find_offsets(&mut self, fingerprint: u64) -> io::Result<Vec<usize>> {
        let (mut start, mut end) = (0, self.entry_count);
        while start < end {
            let middle = start.midpoint(end);
            match self.read_entry(middle)? < fingerprint {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        let mut offsets = Vec::new();
        for index in start..self.entry_count {
            let entry = self.read_entry(index)?;
            if entry & !OFFSET_MASK != fingerprint {
                break;
            }
            offsets.push((entry & OFFSET_MASK) as usize);
        }
        Ok(offsets)
    }

    fn read_word(&mut self, index: u64) -> io::Result<u64> {
        let block_index = index / BLOCK_WORD_COUNT as u64;
        if self.block_index != Some(block_index) {
            self.block_index = None;
            let result =
                (self.file).read_exact_at(&mut *self.block, block_index * BLOCK_BYTES as u64);
            let (words, checksum) = self.block.split_at(8 * BLOCK_WORD_COUNT);
            match result {
                Ok(()) if checksum == compute_checksum(&self.range, block_index, words) => {}
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                _ => {
                    let message = format!("block {block_index} is damaged or missing");
                    return Err(io::Error::new(ErrorKind::InvalidData, message));
                }
            }
            self.block_index = Some(block_index);
        }
        let (words, _) = self.block.as_chunks();
        Ok(u64::from_le_bytes(words[index as usize % BLOCK_WORD_COUNT]))
    }
}
