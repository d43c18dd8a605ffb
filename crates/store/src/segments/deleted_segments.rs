//! The segments whose deletion this gateway has applied. It deletes no other object: one that has no
//! record may belong to log entries that this gateway lacks, or has lost in a rollback.
//!
//! The file has the first 8 bytes of each one's data hash, at 8 times its number. A slot that is empty or
//! damaged matches no object.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{archive::ObjectName, directory::DIRECTORY_NAME};

const FILE_NAME: &str = "deleted";
const SLOT_BYTES: usize = 8;

pub(super) struct DeletedSegments(PathBuf);

impl DeletedSegments {
    pub(super) fn new(parent: &Path) -> Self {
        Self(parent.join(DIRECTORY_NAME).join(FILE_NAME))
    }

    /// Durable on return.
    pub(super) fn add_names(&self, names: &[ObjectName]) -> io::Result<()> {
        let file = (File::options().write(true).create(true).truncate(false)).open(&self.0)?;
        for name in names {
            file.write_all_at(&name.data_hash.0[..SLOT_BYTES], compute_offset(name))?;
        }
        file.sync_all()?;
        File::open(self.0.with_file_name("."))?.sync_all()
    }

    pub(super) fn contains_name(&self, name: &ObjectName) -> io::Result<bool> {
        use io::ErrorKind::{NotFound, UnexpectedEof};
        let mut slot = [0; SLOT_BYTES];
        match File::open(&self.0)
            .and_then(|file| file.read_exact_at(&mut slot, compute_offset(name)))
        {
            Ok(()) => Ok(slot == name.data_hash.0[..SLOT_BYTES]),
            Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(false),
            Err(error) => Err(error),
        }
    }
}

fn compute_offset(name: &ObjectName) -> u64 {
    name.number * SLOT_BYTES as u64
}
