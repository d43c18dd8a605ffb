//! Writes to a segment, past the page cache where the file system allows it.
//!
//! Each write is synced at once, so the cache only adds its write-back: a third of a sync's CPU time.

use std::{fs::File, io, os::unix::fs::FileExt};

use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

use super::segment::PADDING;

/// The alignment of a direct write's address, offset and length.
pub(super) const DIRECT_BLOCK_BYTES: usize = 4096;

/// A position in a segment, after which there is only padding or an unsynced write.
#[derive(Clone)]
pub(super) struct Cursor {
    pub offset: u64,
    /// The bytes from the last block boundary up to `offset`, which the next write repeats.
    block_prefix: Vec<u8>,
}

pub(super) struct SegmentFile {
    file: File,
    /// 1 for writes through the page cache.
    block_bytes: usize,
}

impl SegmentFile {
    /// Also returns the cursor at `offset`.
    pub fn new(file: File, offset: u64) -> io::Result<(Self, Cursor)> {
        let mut block_prefix = vec![0; offset as usize % DIRECT_BLOCK_BYTES];
        let block_offset = offset - block_prefix.len() as u64;
        file.read_exact_at(&mut block_prefix, block_offset)?;
        let block_bytes = if enable_direct_io(&file) {
            DIRECT_BLOCK_BYTES
        } else {
            block_prefix.clear();
            1
        };
        Ok((
            Self { file, block_bytes },
            Cursor {
                offset,
                block_prefix,
            },
        ))
    }

    /// Pads the last block, and returns the cursor after `bytes`.
    pub fn write_bytes(&self, cursor: &Cursor, bytes: &[u8]) -> io::Result<Cursor> {
        let length = cursor.block_prefix.len() + bytes.len();
        let padded_length = length.next_multiple_of(self.block_bytes);
        let mut buffer = Vec::<u8>::with_capacity(padded_length + self.block_bytes);
        let start = buffer.as_ptr().addr().wrapping_neg() % self.block_bytes;
        buffer.resize(start, PADDING);
        buffer.extend_from_slice(&cursor.block_prefix);
        buffer.extend_from_slice(bytes);
        buffer.resize(start + padded_length, PADDING);
        let blocks = &buffer[start..];
        (self.file).write_all_at(blocks, cursor.offset - cursor.block_prefix.len() as u64)?;
        Ok(Cursor {
            offset: cursor.offset + bytes.len() as u64,
            block_prefix: blocks[length - length % self.block_bytes..length].to_vec(),
        })
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Returns false on tmpfs, and before Linux 6.1, which report an alignment of 0.
fn enable_direct_io(file: &File) -> bool {
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|status| {
        [status.stx_dio_mem_align, status.stx_dio_offset_align]
            .iter()
            .all(|alignment| DIRECT_BLOCK_BYTES.is_multiple_of(*alignment as usize))
    }) && fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_reopened_writes_keep_earlier_bytes_at_any_block_offset() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut expected = Vec::new();
        for lengths in [[1, 4094, 1], [4096, 1, 9000], [700, 0, 4096]] {
            let (segment, mut cursor) =
                SegmentFile::new(file.reopen().unwrap(), expected.len() as u64).unwrap();
            for (length, byte) in lengths.into_iter().zip(b'a'..) {
                let bytes = vec![byte; length];
                segment.write_bytes(&cursor, &bytes[..length / 2]).unwrap();
                cursor = segment.write_bytes(&cursor, &bytes).unwrap();
                expected.extend(bytes);
                assert_eq!(std::fs::read(&file).unwrap().trim_ascii_end(), expected);
            }
        }
    }
}
