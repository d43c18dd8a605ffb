//! An unnamed file in the data directory, for bytes that this process rarely reads again.
//!
//! It is never synced, and the kernel deletes it when the process ends.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use frostproof_protocol::Hash;

use crate::{SpillStore, StoredBytes};

/// Only until the file is open.
const FILE_NAME: &str = "spill";

/// The offset and the length of each extent that is no longer used.
type FreeExtents = Arc<Mutex<Vec<(u64, usize)>>>;

pub(super) struct SpillFile {
    directory: PathBuf,
    /// With the end of its last extent. The first write creates it.
    file: Mutex<Option<(Arc<File>, u64)>>,
    /// Never locked during I/O, so that any thread can drop an extent.
    free_extents: FreeExtents,
}

struct Extent {
    file: Arc<File>,
    offset: u64,
    length: usize,
    checksum: Hash,
    free_extents: FreeExtents,
}

impl SpillFile {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            file: Mutex::default(),
            free_extents: FreeExtents::default(),
        }
    }

    fn create_file(&self) -> io::Result<File> {
        let path = self.directory.join(FILE_NAME);
        let mut options = File::options();
        let file = (options.read(true).write(true).create(true).truncate(true)).open(&path)?;
        fs::remove_file(path)?;
        Ok(file)
    }

    fn take_free_offset(&self, length: usize) -> Option<u64> {
        let mut extents = self.free_extents.lock().expect("no holder panics");
        let index = extents.iter().position(|extent| extent.1 == length)?;
        Some(extents.swap_remove(index).0)
    }
}

impl SpillStore for SpillFile {
    fn write_bytes(&self, bytes: &[u8]) -> io::Result<Arc<dyn StoredBytes>> {
        let mut guard = self.file.lock().expect("no holder panics");
        let (file, end_offset) = match &mut *guard {
            Some(entry) => entry,
            None => guard.insert((Arc::new(self.create_file()?), 0)),
        };
        let extent = Extent {
            file: file.clone(),
            offset: self.take_free_offset(bytes.len()).unwrap_or(*end_offset),
            length: bytes.len(),
            checksum: Hash::digest(bytes),
            free_extents: self.free_extents.clone(),
        };
        *end_offset = (*end_offset).max(extent.offset + bytes.len() as u64);
        file.write_all_at(bytes, extent.offset)?;
        Ok(Arc::new(extent))
    }
}

impl StoredBytes for Extent {
    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.length];
        self.file.read_exact_at(&mut bytes, self.offset)?;
        if Hash::digest(&bytes) != self.checksum {
            return Err(io::Error::other(format!(
                "the spill file's extent at offset {} fails its checksum",
                self.offset
            )));
        }
        Ok(bytes)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        (self.free_extents.lock().expect("no holder panics")).push((self.offset, self.length));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuses_only_dropped_extents_and_detects_damage() {
        let directory = tempfile::tempdir().unwrap();
        let store = SpillFile::new(directory.path().to_owned());
        let [first, second] = [1, 2].map(|byte| store.write_bytes(&[byte; 100]).unwrap());
        drop(first);
        let [third, fourth] = [3, 4].map(|byte| store.write_bytes(&[byte; 100]).unwrap());
        for (extent, byte) in [(&second, 2), (&third, 3), (&fourth, 4)] {
            assert_eq!(extent.read_bytes().unwrap(), [byte; 100]);
        }
        let (file, end_offset) = store.file.lock().unwrap().clone().unwrap();
        assert_eq!(end_offset, 300);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        file.write_all_at(&[0], 150).unwrap();
        assert!(second.read_bytes().is_err());
    }
}
