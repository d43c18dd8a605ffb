//! Keeps the digests of purged entries, since a witness may report a checkpoint long after its entry has
//! left the log.
//!
//! The file is a ring with one cell for each index: the digest, and a CRC-32 of the term id, the index and
//! that digest. So a cell that is missing, torn, or of another index or term yields no digest.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

const FILE_NAME: &str = "digests";
const CELL_BYTES: usize = 8;
/// Limits the file to 128 MiB.
const CELL_COUNT: u64 = 1 << 24;

pub(crate) struct PurgedDigests(PathBuf);

fn encode_cell(term_id: u128, index: u64, digest: u32) -> [u8; CELL_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&term_id.to_le_bytes());
    hasher.update(&index.to_le_bytes());
    hasher.update(&digest.to_le_bytes());
    // An odd checksum never matches a hole in the file.
    (u64::from(hasher.finalize() | 1) << 32 | u64::from(digest)).to_le_bytes()
}

fn compute_offset(index: u64) -> u64 {
    index % CELL_COUNT * CELL_BYTES as u64
}

impl PurgedDigests {
    pub fn new(directory: &Path) -> Self {
        Self(directory.join(FILE_NAME))
    }

    /// `digests` has the term id and the digest of each entry from `first_index` on, if it has a term id.
    /// Blocks until they are durable.
    pub fn write_digests(
        &self,
        first_index: u64,
        digests: impl Iterator<Item = Option<(u128, u32)>>,
    ) -> io::Result<()> {
        let cells = Vec::from_iter(digests.zip(first_index..).map(|(entry, index)| {
            entry.map_or([0; CELL_BYTES], |(term_id, digest)| {
                encode_cell(term_id, index, digest)
            })
        }));
        let file = (File::options().write(true).create(true).truncate(false))
            .mode(0o600)
            .open(&self.0)?;
        let (mut index, mut cells) = (first_index, &cells[..]);
        while !cells.is_empty() {
            let count = cells.len().min((CELL_COUNT - index % CELL_COUNT) as usize);
            file.write_all_at(cells[..count].as_flattened(), compute_offset(index))?;
            (index, cells) = (index + count as u64, &cells[count..]);
        }
        file.sync_data()
    }

    /// Reads one cell.
    pub fn read_digest(&self, term_id: u128, index: u64) -> io::Result<Option<u32>> {
        let mut cell = [0; CELL_BYTES];
        let result = File::open(&self.0)
            .and_then(|file| file.read_exact_at(&mut cell, compute_offset(index)));
        match result.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => return Ok(None),
            _ => result?,
        }
        let digest = u64::from_le_bytes(cell) as u32;
        Ok((cell == encode_cell(term_id, index, digest)).then_some(digest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_cell_of_the_same_term_and_index_yields_a_digest() {
        let directory = tempfile::tempdir().unwrap();
        let digests = PurgedDigests::new(directory.path());
        let read_digest = |term_id, index| digests.read_digest(term_id, index).unwrap();
        assert_eq!(read_digest(7, 0), None);
        let entries = [Some((7, 10)), Some((7, 11)), None, Some((8, 12))];
        (digests.write_digests(CELL_COUNT - 1, entries.into_iter())).unwrap();
        assert_eq!(
            [0, 1, 2, 3, 4].map(|offset| read_digest(7, CELL_COUNT - 1 + offset)),
            [Some(10), Some(11), None, None, None]
        );
        assert_eq!(read_digest(8, CELL_COUNT + 2), Some(12));
        assert_eq!(read_digest(7, 0), None);

        let file = File::options().write(true).open(&digests.0).unwrap();
        file.write_all_at(&[0xff], 0).unwrap();
        assert_eq!(read_digest(7, CELL_COUNT), None);
    }
}
