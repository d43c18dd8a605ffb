//! A file of one small value of a fixed size, which is overwritten in place.
//!
//! An overwrite needs no free space and no rename, and a disk writes a sector completely or not at all.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use frostproof_protocol::{Canonical, Hash};

use crate::{
    Result,
    error::ResultExt,
    files::{Access, read_file},
};

const SECTOR_BYTES: usize = 512;

pub struct SectorFile(File);

impl SectorFile {
    /// Creates an empty file if `path` does not exist.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = (File::options().write(true).create(true).truncate(false)).open(path)?;
        let length = file.metadata()?.len();
        if length == 0 {
            File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
        } else if length != SECTOR_BYTES as u64 {
            file.set_len(SECTOR_BYTES as u64)?;
        }
        Ok(Self(file))
    }

    /// Returns `None` if the file is absent, unreadable or damaged.
    pub fn read_value<T: Canonical>(path: &Path) -> Option<T> {
        let sector = read_file(path, Access::Public, SECTOR_BYTES as u64).ok()?;
        let (length, rest) = sector.split_first()?;
        decode_with_checksum(rest.get(..usize::from(*length))?, path).ok()
    }

    /// The file has the encoding's length in one byte, the encoding, and zeros. Does not sync.
    pub fn write_value(&self, value: &impl Canonical) -> io::Result<()> {
        let (bytes, mut sector) = (encode_with_checksum(value), [0; SECTOR_BYTES]);
        sector[0] = u8::try_from(bytes.len()).expect("the value is small");
        sector[1..][..bytes.len()].copy_from_slice(&bytes);
        self.0.write_all_at(&sector, 0)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// Returns the canonical encoding of `value`, followed by the SHA-256 of that encoding.
pub(crate) fn encode_with_checksum(value: &impl Canonical) -> Vec<u8> {
    let mut bytes = value.to_canonical_bytes();
    bytes.extend(Hash::digest(&bytes).0);
    bytes
}

/// An error names `path`, which is the source of `bytes`.
pub(crate) fn decode_with_checksum<T: Canonical>(bytes: &[u8], path: &Path) -> Result<T> {
    let (body, _) = (bytes.split_last_chunk())
        .filter(|(body, checksum)| Hash::digest(body).0 == **checksum)
        .ok_or("the file is damaged: its checksum does not match")
        .with_path(path)?;
    T::from_canonical_bytes(body).with_path(path)
}
