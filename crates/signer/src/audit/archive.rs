//! Replaces each closed segment with a compressed copy of all its bytes, damaged ones included.
//!
//! The archive is durable and has been read back before the segment is deleted. Where a crash leaves
//! both, readers use the segment, and the next pass compresses it again.

use std::{
    fs::{self, File},
    io::{self, BufRead, ErrorKind, Read},
    path::Path,
};

use frostproof_provision::files::{Access, replace_file_with};

use super::{
    index::{INDEX_DIRECTORY, Index},
    segment::{get_archive_path, get_segment_path, list_segments, open_segment_file},
};

/// Most of a record is hashes and signatures, which no higher level shortens.
const COMPRESSION_LEVEL: i32 = 1;

/// Compresses and indexes the segments before `open_index`. One call may run at a time.
pub(crate) fn archive_segments(directory: &Path, open_index: u64) -> io::Result<()> {
    let mut segments = list_segments(directory)?;
    segments.split_off(&open_index);
    let mut index = Index::open(directory)?;
    // A segment's number can be used again after its successors were deleted.
    index.remove_files_if(|range| {
        range.end > open_index
            || segments.range(range.clone()).next().is_none()
            || segments.range(range).any(|(_, is_archived)| !is_archived)
    })?;
    for (segment_index, is_archived) in segments {
        if !is_archived {
            compress_segment(directory, segment_index)?;
        }
        index.add_segment(segment_index)?;
    }
    Ok(())
}

fn compress_segment(directory: &Path, index: u64) -> io::Result<()> {
    let path = get_segment_path(directory, index);
    let archive_path = get_archive_path(directory, index);
    replace_file_with(&archive_path, Access::Secret, |archive| {
        let mut encoder = zstd::Encoder::new(archive, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        io::copy(&mut open_segment_file(&path)?, &mut encoder)?;
        encoder.finish().map(drop)
    })?;
    if !has_equal_bytes(open_segment_file(&archive_path)?, File::open(&path)?)? {
        let message = format!("{} differs from its segment", archive_path.display());
        return Err(io::Error::other(message));
    }
    fs::remove_file(path)
}

fn has_equal_bytes(mut left: impl BufRead, mut right: impl Read) -> io::Result<bool> {
    let mut buffer = Vec::new();
    loop {
        let chunk = left.fill_buf()?;
        buffer.clear();
        let length = chunk.len();
        (right.by_ref().take(length.max(1) as u64)).read_to_end(&mut buffer)?;
        if chunk != buffer || length == 0 {
            return Ok(chunk == buffer);
        }
        left.consume(length);
    }
}

/// Deletes what a killed process was writing. Call it before anything writes to the log.
pub(super) fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    for directory in [directory, &directory.join(INDEX_DIRECTORY)] {
        let entries = match fs::read_dir(directory) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                continue;
            }
            result => result?,
        };
        for entry in entries {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(b".tmp") {
                fs::remove_file(entry.path())?;
            }
        }
    }
    Ok(())
}
