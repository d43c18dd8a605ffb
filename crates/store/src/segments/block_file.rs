//! A file of compressed blocks, each of which can be read and verified by itself. Integers are little-endian.
//!
//! ```text
//! file:  tag | one descriptor for each block | one Zstandard frame for each block
//! descriptor: length of the frame u32 | length of the block u32 | SHA-256 of the block
//! block: rows, each with its length u32 in front
//! ```
//!
//! The file's hash is the SHA-256 of the tag and the descriptors without the frames' lengths. So it
//! is the same on gateways whose compressors differ.

use std::{cell::RefCell, io, ops::Range};

use borsh::BorshSerialize;
use bytes::Bytes;
use frostproof_protocol::Hash;
use sha2::{Digest, Sha256};

const TAG: &[u8] = b"frostproof-segment-v1\n";
const DESCRIPTOR_BYTES: usize = 40;
const LENGTH_BYTES: usize = 4;
/// Higher levels gain little on hashes and signatures (journal/decisions/segments.md).
const COMPRESSION_LEVEL: i32 = 1;

/// What the replicated state records about a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct FileSummary {
    pub(crate) hash: Hash,
    pub(crate) block_count: u32,
    /// Before compression.
    pub(crate) size_bytes: u32,
}

pub(super) struct BlockFileWriter {
    compressor: zstd::bulk::Compressor<'static>,
    table: Vec<u8>,
    frames: Vec<u8>,
    block: Vec<u8>,
    size_bytes: usize,
}

/// The tag and the descriptors of a file, verified against its hash.
#[derive(Clone)]
pub(super) struct BlockTable(pub(super) Bytes);

impl FileSummary {
    pub(super) fn get_table_range(&self) -> Range<u64> {
        0..(TAG.len() + self.block_count as usize * DESCRIPTOR_BYTES) as u64
    }

    /// Fails if no compressor yields a file this large. Call it before a whole file is read into memory.
    pub(crate) fn check_file_size(&self, file_bytes: u64) -> io::Result<()> {
        match self.get_max_file_bytes() {
            max_bytes if file_bytes > max_bytes => Err(create_format_error(format_args!(
                "it has {file_bytes} bytes, expected at most {max_bytes}"
            ))),
            _ => Ok(()),
        }
    }

    fn get_max_file_bytes(&self) -> u64 {
        let get_frame_bound = |bytes| zstd::zstd_safe::compress_bound(bytes) as u64;
        self.get_table_range().end
            + get_frame_bound(self.size_bytes as usize)
            + u64::from(self.block_count) * get_frame_bound(0)
    }

    /// Verifies a whole file, and passes each of its blocks to `visit_block`.
    pub(super) fn verify_file(
        &self,
        file: &Bytes,
        mut visit_block: impl FnMut(u32, Bytes) -> io::Result<()>,
    ) -> io::Result<()> {
        let slice_file = |range: Range<u64>| match range.end <= file.len() as u64 {
            true => Ok(file.slice(range.start as usize..range.end as usize)),
            false => Err(create_format_error("it is truncated")),
        };
        let mut range = self.get_table_range();
        let table = BlockTable::verify(slice_file(range.clone())?, self)?;
        for block_index in 0..self.block_count {
            range = range.end..range.end + table.get_frame_length(block_index);
            visit_block(
                block_index,
                table.decode_block(block_index, &slice_file(range.clone())?)?,
            )?;
        }
        match range.end == file.len() as u64 {
            true => Ok(()),
            false => Err(create_format_error("bytes follow its last block")),
        }
    }
}

impl BlockFileWriter {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self {
            compressor: zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?,
            table: TAG.to_vec(),
            frames: Vec::new(),
            block: Vec::new(),
            size_bytes: 0,
        })
    }

    pub(super) fn append_row(&mut self, row: &impl BorshSerialize) -> io::Result<()> {
        let start = self.block.len();
        self.block.extend([0; LENGTH_BYTES]);
        row.serialize(&mut self.block)?;
        let length = (self.block.len() - start - LENGTH_BYTES) as u32;
        self.block[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        Ok(())
    }

    pub(super) fn finish_block(&mut self) -> io::Result<()> {
        let start = self.frames.len();
        (self.frames).reserve(zstd::zstd_safe::compress_bound(self.block.len()));
        let mut end_of_frames = io::Cursor::new(&mut self.frames);
        end_of_frames.set_position(start as u64);
        let frame_length = (self.compressor).compress_to_buffer(&self.block, &mut end_of_frames)?;
        let block_length = self.block.len() as u32;
        (frame_length as u32, block_length, Hash::digest(&self.block))
            .serialize(&mut self.table)?;
        self.size_bytes += self.block.len();
        self.block.clear();
        Ok(())
    }

    /// Returns the file in two parts.
    pub(super) fn finish_file(self) -> (FileSummary, [Vec<u8>; 2]) {
        assert!(self.block.is_empty(), "the last block is not finished");
        let summary = FileSummary {
            hash: hash_table(&self.table),
            block_count: ((self.table.len() - TAG.len()) / DESCRIPTOR_BYTES) as u32,
            size_bytes: self.size_bytes as u32,
        };
        (summary, [self.table, self.frames])
    }
}

impl BlockTable {
    /// `bytes` are those of [`FileSummary::get_table_range`].
    pub(super) fn verify(bytes: Bytes, summary: &FileSummary) -> io::Result<Self> {
        let has_expected_length = bytes.len() as u64 == summary.get_table_range().end;
        match has_expected_length && hash_table(&bytes) == summary.hash {
            true => Ok(Self(bytes)),
            false => Err(create_format_error("its block table fails its hash")),
        }
    }

    pub(super) fn get_frame_range(&self, block_index: u32) -> io::Result<Range<u64>> {
        let earlier_bytes: u64 = (0..block_index)
            .map(|index| self.get_frame_length(index))
            .sum();
        let (start, length) = (
            self.0.len() as u64 + earlier_bytes,
            self.get_frame_length(block_index),
        );
        // No hash covers a frame's length, so it must not size an allocation unchecked.
        let (_, block_length, _) = self.get_descriptor(block_index);
        match length <= zstd::zstd_safe::compress_bound(block_length as usize) as u64 {
            true => Ok(start..start + length),
            false => Err(create_format_error(format_args!(
                "block {block_index} has a frame of {length} bytes"
            ))),
        }
    }

    pub(super) fn decode_block(&self, block_index: u32, frame: &[u8]) -> io::Result<Bytes> {
        let (_, block_length, hash) = self.get_descriptor(block_index);
        thread_local! {
            /// Creating one takes longer than most blocks.
            static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
        }
        match DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress(frame, block_length as usize))
        {
            Ok(block) if Hash::digest(&block) == hash => Ok(block.into()),
            _ => Err(create_format_error(format_args!(
                "block {block_index} fails its hash"
            ))),
        }
    }

    fn get_frame_length(&self, block_index: u32) -> u64 {
        let offset = TAG.len() + block_index as usize * DESCRIPTOR_BYTES;
        u32::from_le_bytes(*self.0[offset..].first_chunk().expect("the block exists")).into()
    }

    fn get_descriptor(&self, block_index: u32) -> (u32, u32, Hash) {
        let offset = TAG.len() + block_index as usize * DESCRIPTOR_BYTES;
        borsh::from_slice(&self.0[offset..][..DESCRIPTOR_BYTES]).expect("it has this size")
    }
}

/// Returns the rows of a verified block.
pub(super) fn split_rows(mut block: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = block.split_first_chunk::<LENGTH_BYTES>()?;
        let row;
        (row, block) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some(row)
    })
}

fn hash_table(table: &[u8]) -> Hash {
    let (tag, descriptors) = table.split_at(TAG.len());
    let mut hasher = Sha256::new_with_prefix(tag);
    (descriptors.chunks(DESCRIPTOR_BYTES))
        .for_each(|descriptor| hasher.update(&descriptor[LENGTH_BYTES..]));
    Hash(hasher.finalize().into())
}

pub(super) fn create_format_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
