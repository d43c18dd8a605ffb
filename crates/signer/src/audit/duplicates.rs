//! Decides between a segment's plain file and its archive, where both exist.
//!
//! A crash during the compression leaves the same records in both. A backup that deletes nothing has
//! an earlier state of the plain file beside the archive. Any other difference keeps both files.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use frostproof_protocol::Hash;
use sha2::{Digest, Sha256};

use super::segment::{SegmentScanner, Tail, get_archive_path, get_segment_path, open_segment_file};

/// Of a file that is outside the chain, but may hold a record that the chain lacks.
const CONFLICT_EXTENSION: &str = "conflict";

pub(super) struct Selection {
    pub is_archive_selected: bool,
    other_path: PathBuf,
    /// Whether the selected file holds all that `other_path` does.
    is_other_redundant: bool,
}

struct Contents {
    /// Of the lines that verify.
    hashes: Vec<Hash>,
    /// `None` for an archive that cannot be decoded.
    tail: Option<Tail>,
    /// Of the decoded bytes.
    digest: Hash,
}

impl Contents {
    fn read(path: &Path) -> io::Result<Self> {
        let mut hashes = Vec::new();
        let mut scan_file = || {
            let mut scanner = SegmentScanner::new(open_segment_file(path)?);
            while scanner.read_record()?.is_some() {
                hashes.push(scanner.head_hash);
            }
            io::Result::Ok((scanner.classify_tail()?, hash_contents(path)?))
        };
        let (tail, digest) = match scan_file() {
            Ok((tail, digest)) => (Some(tail), digest),
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Err(_) => (None, Hash([0; 32])),
        };
        Ok(Self {
            hashes,
            tail,
            digest,
        })
    }

    fn is_contained_in(&self, other: &Self) -> bool {
        self.digest == other.digest
            || self.tail == Some(Tail::Padding) && other.hashes.starts_with(&self.hashes)
    }
}

fn hash_contents(path: &Path) -> io::Result<Hash> {
    let (mut reader, mut hasher) = (open_segment_file(path)?, Sha256::new());
    loop {
        let bytes = reader.fill_buf()?;
        let length = bytes.len();
        if length == 0 {
            return Ok(Hash(hasher.finalize().into()));
        }
        hasher.update(bytes);
        reader.consume(length);
    }
}

/// Returns `None` unless both files of segment `index` exist. The file wins that the next segment
/// continues, and otherwise the one with more verified lines.
pub(super) fn select_file(directory: &Path, index: u64) -> io::Result<Option<Selection>> {
    let paths = [get_segment_path, get_archive_path].map(|get_path| get_path(directory, index));
    if !(paths[0].try_exists()? && paths[1].try_exists()?) {
        return Ok(None);
    }
    let (plain, archive) = match Contents::read(&paths[0]) {
        // The signer has compressed it meanwhile.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => (result?, Contents::read(&paths[1])?),
    };
    let expected_hash = read_previous_hash(directory, index + 1);
    let compute_rank = |contents: &Contents| {
        let is_continued = expected_hash.is_some_and(|hash| contents.hashes.last() == Some(&hash));
        let is_intact = matches!(contents.tail, Some(Tail::Padding | Tail::Torn { .. }));
        let is_readable = contents.tail.is_some();
        (is_continued, contents.hashes.len(), is_intact, is_readable)
    };
    let is_archive_selected = compute_rank(&archive) >= compute_rank(&plain);
    let [plain_path, archive_path] = paths;
    let (selected, other, other_path) = match is_archive_selected {
        true => (archive, plain, plain_path),
        false => (plain, archive, archive_path),
    };
    Ok(Some(Selection {
        is_archive_selected,
        other_path,
        is_other_redundant: selected.tail.is_some() && other.is_contained_in(&selected),
    }))
}

/// Returns `None` if no file of segment `index` has a readable first line.
fn read_previous_hash(directory: &Path, index: u64) -> Option<Hash> {
    [get_archive_path, get_segment_path]
        .iter()
        .find_map(|get_path| {
            let reader = open_segment_file(&get_path(directory, index)).ok()?;
            let mut scanner = SegmentScanner::new(reader);
            scanner.read_record().ok()??;
            Some(scanner.header?.previous_hash)
        })
}

/// Leaves one file under the names of segment `index`, and returns whether that is the archive.
pub(super) fn resolve_duplicate(directory: &Path, index: u64) -> io::Result<bool> {
    let Some(selection) = select_file(directory, index)? else {
        return Ok(!get_segment_path(directory, index).try_exists()?);
    };
    let path = selection.other_path;
    if selection.is_other_redundant {
        // A crash may have preceded the sync of the selected file's name.
        File::open(directory)?.sync_all()?;
        fs::remove_file(path)?;
    } else {
        keep_as_conflict(&path)?;
    }
    Ok(selection.is_archive_selected)
}

/// Call it before creating a segment at `path`. A failed attempt leaves only a first line there, but
/// an operator may have copied a whole segment beside the running signer's.
pub(super) fn keep_existing_records(path: &Path) -> io::Result<()> {
    match Contents::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
        Ok(contents) if contents.hashes.len() == 1 && contents.tail == Some(Tail::Padding) => {
            Ok(())
        }
        Ok(_) => keep_as_conflict(path),
    }
}

fn keep_as_conflict(path: &Path) -> io::Result<()> {
    let kept_path = (1..)
        .map(|number| path.with_added_extension(format!("{number}.{CONFLICT_EXTENSION}")))
        .find(|path| !path.exists())
        .expect("the numbers do not end");
    fs::rename(path, &kept_path)?;
    tracing::error!(path = %kept_path.display(), "two files of one audit segment differ; keeping this one outside the chain");
    Ok(())
}

/// Returns the files that readers omit, although they may hold a record that the chain lacks.
pub(super) fn list_conflicting_files(
    directory: &Path,
    plain_indexes: impl Iterator<Item = u64>,
) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for index in plain_indexes {
        let selection = select_file(directory, index)?.filter(|item| !item.is_other_redundant);
        paths.extend(selection.map(|selection| selection.other_path));
    }
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if (path.extension()).is_some_and(|extension| extension == CONFLICT_EXTENSION) {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}
