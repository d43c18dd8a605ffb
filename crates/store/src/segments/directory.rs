//! A directory of segment files, of a gateway or of its backups.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use itertools::Itertools;
use tempfile::NamedTempFile;

use super::{SegmentName, SegmentRecord};
use crate::{
    backend::list_directory,
    disk_reserve::{DiskReserve, WriteClass},
};

pub(crate) const DIRECTORY_NAME: &str = "segments";
const TEMPORARY_DIRECTORY_NAME: &str = "partial";
/// A commit of the replicated log, which shares the disk, queues behind this much at most.
pub(crate) const SYNC_INTERVAL_BYTES: usize = 1 << 20;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum FileKind {
    Data,
    Index,
}

pub(crate) struct SegmentDirectory(PathBuf, DiskReserve);

impl FileKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Data => "data",
            Self::Index => "index",
        }
    }
}

impl SegmentDirectory {
    /// The first write creates the directory.
    pub(crate) fn new(parent: &Path) -> Self {
        Self::with_reserve(parent, DiskReserve::new(parent))
    }

    pub(crate) fn with_reserve(parent: &Path, reserve: DiskReserve) -> Self {
        Self(parent.join(DIRECTORY_NAME), reserve)
    }

    pub(crate) fn get_path(&self, name: SegmentName, kind: FileKind) -> PathBuf {
        self.0.join(format!("{name}.{}", kind.get_extension()))
    }

    pub(crate) fn has_file(&self, name: SegmentName, kind: FileKind) -> io::Result<bool> {
        fs::exists(self.get_path(name, kind))
    }

    /// Fails for a file that is too large for `record`, before it allocates.
    pub(crate) fn read_whole_file(
        &self,
        record: &SegmentRecord,
        kind: FileKind,
    ) -> io::Result<Bytes> {
        let size_bytes = fs::metadata(self.get_path(record.get_name(), kind))?.len();
        record.get_summary(kind).check_file_size(size_bytes)?;
        self.read_file(record.get_name(), kind, None)
    }

    /// Reads the whole file if `range` is `None`.
    pub(crate) fn read_file(
        &self,
        name: SegmentName,
        kind: FileKind,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        let path = self.get_path(name, kind);
        let Some(range) = range else {
            return Ok(fs::read(path)?.into());
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(path)?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }

    /// Atomic, and durable on return. Fails with `StorageFull` if the disk has no room for `class`.
    pub(crate) fn write_file(
        &self,
        name: SegmentName,
        kind: FileKind,
        parts: &[impl AsRef<[u8]>],
        class: WriteClass,
    ) -> io::Result<()> {
        // `apply` reads the index files, and a replacement frees its predecessor.
        let is_recovery = class == WriteClass::Background
            && (kind == FileKind::Index || self.has_file(name, kind)?);
        let size_bytes = parts.iter().map(|part| part.as_ref().len() as u64).sum();
        (self.1).check_write(
            if is_recovery {
                WriteClass::Recovery
            } else {
                class
            },
            size_bytes,
        )?;
        let mut file = create_temporary_file(&self.0)?;
        for chunk in (parts.iter()).flat_map(|part| part.as_ref().chunks(SYNC_INTERVAL_BYTES)) {
            file.write_all(chunk)?;
            if chunk.len() == SYNC_INTERVAL_BYTES {
                file.as_file().sync_data()?;
            }
        }
        persist_file(file, &self.get_path(name, kind)).map(drop)
    }

    pub(crate) fn remove_file(&self, name: SegmentName, kind: FileKind) -> io::Result<()> {
        remove_existing_file(&self.get_path(name, kind))
    }

    /// Returns the files in no order.
    pub(crate) fn scan_files(
        &self,
    ) -> io::Result<impl Iterator<Item = io::Result<(SegmentName, FileKind)>>> {
        let parse_name = |entry: fs::DirEntry| {
            let file_name = entry.file_name();
            let (name, extension) = file_name.to_str()?.split_once('.')?;
            let kind = [FileKind::Data, FileKind::Index]
                .into_iter()
                .find(|kind| kind.get_extension() == extension)?;
            Some((name.parse().ok()?, kind))
        };
        let entries = fs::exists(&self.0)?
            .then(|| fs::read_dir(&self.0))
            .transpose()?;
        Ok(entries.into_iter().flatten().filter_map_ok(parse_name))
    }

    /// Nothing else may write to the directory meanwhile.
    pub(crate) fn remove_temporary_files(&self) -> io::Result<()> {
        remove_temporary_files(&self.0)
    }
}

/// Temporary files have their own directory, so that a start lists no other file.
pub(crate) fn create_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    let temporary_directory = directory.join(TEMPORARY_DIRECTORY_NAME);
    if !fs::exists(&temporary_directory)? {
        (fs::DirBuilder::new().recursive(true).mode(0o700)).create(&temporary_directory)?;
        File::open(directory.with_file_name("."))?.sync_all()?;
    }
    NamedTempFile::new_in(temporary_directory)
}

pub(crate) fn persist_file(file: NamedTempFile, path: &Path) -> io::Result<File> {
    file.as_file().sync_all()?;
    let file = file.persist(path)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

pub(crate) fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    (list_directory(&directory.join(TEMPORARY_DIRECTORY_NAME))?.iter())
        .try_for_each(fs::remove_file)
}

pub(crate) fn remove_existing_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
