//! Replaces each closed segment with a compressed copy of all its bytes, damaged ones included.
//!
//! The archive is durable and has been read back against its checksum before the segment is deleted. No archive is
//! replaced: `duplicates` decides where both files exist.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
};

use frostproof_provision::files::{Access, create_file_with};

use super::{
    duplicates::resolve_duplicate,
    index::{INDEX_DIRECTORY, Index},
    index_file::read_archive_id,
    keys::SegmentKeys,
    segment::{get_archive_path, get_segment_path, list_segments, open_segment_file},
};

/// Most of a record is hashes and signatures, which no higher level shortens.
const COMPRESSION_LEVEL: i32 = 1;
/// A record repeats only the text of its neighbors, so a longer window would only take memory.
const WINDOW_LOG: u32 = 16;

/// Compresses and indexes the segments before `open_index`. One call may run at a time.
/// Each segment fails alone, and the error is that of the first.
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
    let mut result = Ok(());
    for segment_index in segments.into_keys() {
        if !index.has_segment(segment_index) {
            let added = archive_segment(directory, segment_index, &mut index);
            result = result.and(added.map_err(|error| {
                io::Error::new(error.kind(), format!("segment {segment_index}: {error}"))
            }));
        }
    }
    result
}

fn archive_segment(directory: &Path, segment_index: u64, index: &mut Index) -> io::Result<()> {
    let was_archived = resolve_duplicate(directory, segment_index)?;
    if !was_archived {
        compress_segment(directory, segment_index)?;
    }
    let archive_path = get_archive_path(directory, segment_index);
    // First, so that an archive that is replaced meanwhile does not match the id.
    let archive_id = read_archive_id(&archive_path)?;
    let keys = match SegmentKeys::read(&archive_path) {
        Err(error) if was_archived && error.raw_os_error().is_none() => {
            SegmentKeys::for_damaged_segment()
        }
        result => result?,
    };
    if !was_archived {
        fs::remove_file(get_segment_path(directory, segment_index))?;
    }
    index.add_segment(segment_index, archive_id, keys)
}

fn compress_segment(directory: &Path, index: u64) -> io::Result<()> {
    let path = get_segment_path(directory, index);
    let archive_path = get_archive_path(directory, index);
    create_file_with(&archive_path, Access::Secret, |archive| {
        let mut encoder = zstd::Encoder::new(archive, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        encoder.window_log(WINDOW_LOG)?;
        io::copy(&mut open_segment_file(&path)?, &mut encoder)?;
        encoder.finish().map(drop)
    })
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
