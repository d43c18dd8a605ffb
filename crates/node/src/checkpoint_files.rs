//! A witness's checkpoints on disk: two files that are overwritten in turn, so that one is always intact.
//!
//! A rename would commit the file system's journal, which delays the syncs of a signer's audit log.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use frostproof_protocol::{
    Hash,
    wire::{CheckpointSet, decode_message, encode_message},
};

const FORMAT_VERSION: u8 = 1;

pub(crate) struct CheckpointFiles {
    directory: PathBuf,
    /// Of the next write. Its parity selects the file.
    sequence: u64,
}

impl CheckpointFiles {
    /// A witness without an intact file starts empty, as a new one does.
    pub fn open(directory: &Path) -> (Self, CheckpointSet) {
        let mut files = Self {
            directory: directory.to_owned(),
            sequence: 0,
        };
        let contents = (0..2).filter_map(|sequence| {
            let path = files.get_path(sequence);
            (read_file(&path).inspect_err(|error| {
                if error.kind() != io::ErrorKind::NotFound {
                    tracing::warn!(path = %path.display(), %error, "cannot read the stored checkpoints");
                }
            }))
            .ok()
        });
        let Some((sequence, checkpoints)) = contents.max_by_key(|(sequence, _)| *sequence) else {
            return (files, CheckpointSet::default());
        };
        files.sequence = sequence + 1;
        (files, checkpoints)
    }

    /// Blocks until `checkpoints` is durable. After a failure, the next write uses the same file.
    pub fn write_checkpoints(&mut self, checkpoints: &CheckpointSet) -> io::Result<()> {
        self.write_unsynced(checkpoints)?.sync_data()?;
        self.sequence += 1;
        Ok(())
    }

    /// Leaves `checkpoints` to the kernel, where it outlasts the process. The next write uses the same file.
    pub fn write_unsynced(&self, checkpoints: &CheckpointSet) -> io::Result<File> {
        let content = encode_message(&(FORMAT_VERSION, self.sequence, checkpoints));
        let path = self.get_path(self.sequence);
        let file = (File::options().write(true).create(true).truncate(false)).open(path)?;
        if file.metadata()?.len() == 0 {
            File::open(&self.directory)?.sync_all()?;
        }
        file.write_all_at(&encode_message(&(Hash::digest(&content), &content[..])), 0)?;
        Ok(file)
    }

    fn get_path(&self, sequence: u64) -> PathBuf {
        self.directory.join(format!("checkpoints.{}", sequence % 2))
    }
}

/// The rest of a longer content may follow.
fn read_file(path: &Path) -> io::Result<(u64, CheckpointSet)> {
    let (hash, content) = <(Hash, Vec<u8>)>::deserialize(&mut &fs::read(path)?[..])?;
    match content.split_first() {
        Some((&FORMAT_VERSION, fields)) if hash == Hash::digest(&content) => {
            decode_message(fields).map_err(io::Error::other)
        }
        _ => Err(io::Error::other(format!(
            "it is damaged, or has a format version other than {FORMAT_VERSION}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::{
        PublicKey, Signature, Signed,
        wire::{Checkpoint, CheckpointRecord},
    };

    use super::*;

    fn build_set(key_count: u8, index: u64) -> CheckpointSet {
        let mut checkpoints = CheckpointSet::default();
        for key_byte in 0..key_count {
            let body = Checkpoint {
                deployment_id: "test".parse().unwrap(),
                incarnation: 0,
                term_id: 1,
                index,
                serial: 1,
            };
            let signature = Signature([0; 64]);
            checkpoints.insert_record(CheckpointRecord {
                gateway_key: PublicKey([key_byte; 32]),
                checkpoint: Signed { body, signature },
                header: None,
            });
        }
        checkpoints
    }

    #[test]
    fn interrupted_write_leaves_the_previous_checkpoints() {
        let directory = tempfile::tempdir().unwrap();
        let mut expected = CheckpointSet::default();
        for (index, key_count) in [(1, 3), (2, 2), (3, 1), (4, 1)] {
            let (files, _) = CheckpointFiles::open(directory.path());
            let path = files.get_path(files.sequence);
            let file = (File::options().write(true).create(true).truncate(false)).open(path);
            file.unwrap().write_all_at(&[0xff; 8], 40).unwrap();

            let (mut files, checkpoints) = CheckpointFiles::open(directory.path());
            assert_eq!(checkpoints, expected);
            expected = build_set(key_count, index);
            files.write_checkpoints(&expected).unwrap();
            assert_eq!(CheckpointFiles::open(directory.path()).1, expected);
        }
    }

    #[test]
    fn unsynced_writes_outlast_the_process_and_keep_the_synced_file() {
        let directory = tempfile::tempdir().unwrap();
        let (mut files, _) = CheckpointFiles::open(directory.path());
        files.write_checkpoints(&build_set(1, 1)).unwrap();
        for index in 2..4 {
            files.write_unsynced(&build_set(1, index)).unwrap();
            assert_eq!(
                CheckpointFiles::open(directory.path()).1,
                build_set(1, index)
            );
        }
        fs::write(files.get_path(files.sequence), b"torn").unwrap();
        assert_eq!(CheckpointFiles::open(directory.path()).1, build_set(1, 1));
    }
}
