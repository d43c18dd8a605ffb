//! The marker's file: a length, a version byte, one value, and the CRC-32 of the last two.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{Mode, OFlags};

const FORMAT_VERSION: u8 = 1;
/// Allocated at the start, so that no write needs free space. It holds the sightings of 50 peers.
const RESERVED_BYTES: usize = 8 << 10;

pub(super) struct MarkerFile(File);

impl MarkerFile {
    /// Returns the stored value too, unless it is missing or unreadable.
    pub fn open<T: BorshDeserialize>(path: &Path) -> io::Result<(Self, Option<T>)> {
        // Other users may be able to write the directory.
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
            return Err(io::Error::other(
                "it belongs to another user, or has a second name",
            ));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let padding = vec![0; RESERVED_BYTES.saturating_sub(bytes.len())];
        file.write_all_at(&padding, bytes.len() as u64)?;
        Ok((Self(file), decode_value(&bytes)))
    }

    /// One system call, without fsync.
    pub fn write_value(&self, value: &impl BorshSerialize) -> io::Result<()> {
        let content = borsh::to_vec(&(FORMAT_VERSION, value))?;
        let bytes = borsh::to_vec(&(&content, crc32fast::hash(&content)))?;
        (self.0.write_all_at(&bytes, 0)).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot write the restart marker: {error}"),
            )
        })
    }
}

fn decode_value<T: BorshDeserialize>(mut bytes: &[u8]) -> Option<T> {
    let (content, checksum) = <(Vec<u8>, u32)>::deserialize(&mut bytes).ok()?;
    match content.split_first()? {
        (&FORMAT_VERSION, fields) if checksum == crc32fast::hash(&content) => {
            borsh::from_slice(fields).ok()
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn damaged_marker_is_missing_and_links_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("marker");
        let open = |path: &Path| MarkerFile::open::<String>(path);
        let (file, value) = open(&path).unwrap();
        assert_eq!(value, None);
        for text in ["a longer value", "value"] {
            file.write_value(&text).unwrap();
            assert_eq!(open(&path).unwrap().1.as_deref(), Some(text));
        }
        file.0.write_all_at(b"V", 9).unwrap();
        assert_eq!(open(&path).unwrap().1, None);

        let [symbolic_path, hard_path] =
            ["symbolic", "hard"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&path, &symbolic_path).unwrap();
        assert!(open(&symbolic_path).is_err());
        fs::hard_link(&path, &hard_path).unwrap();
        assert!(open(&hard_path).is_err());
    }
}
