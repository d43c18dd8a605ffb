//! Rebuilds the log from its segments, and distinguishes a torn last write from damage.
//!
//! After a failed fsync, Linux marks the pages clean and keeps them readable, and the next fsync
//! succeeds without writing them. So recovery writes again whatever such an fsync can have covered:
//! the last write of a segment, and the marks that erase a torn write.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use super::index::{Location, LogIndex};
use super::pool::{FREE_FILE_EXTENSION, FullSegment, SpareSegments};
use super::segment::{
    FIRST_FRAME_OFFSET, Record, Segment, build_corruption_error, is_segment_path, sync_directory,
};
use super::writer::OpenSegment;
use crate::types::get_next_index;

pub(super) struct RecoveredLog {
    pub index: LogIndex,
    pub full_segments: VecDeque<FullSegment>,
    pub current: Option<OpenSegment>,
    pub spares: SpareSegments,
}

/// Replays and fsyncs all segments. An error of kind `InvalidData` means that the log is damaged.
/// `read_file` returns a segment as the page cache has it.
pub(super) fn recover_log(
    directory: &Path,
    read_file: impl Fn(&Path) -> io::Result<Vec<u8>>,
) -> io::Result<RecoveredLog> {
    let mut log = RecoveredLog {
        index: LogIndex::default(),
        full_segments: VecDeque::new(),
        current: None,
        spares: SpareSegments {
            segments: VecDeque::new(),
            next_sequence: 0,
        },
    };
    let mut needs_next_segment = false;
    for (position, segment) in open_segments(directory)?.into_iter().enumerate() {
        if position > 0 && segment.sequence != log.spares.next_sequence {
            let cause = format_args!(
                "sequence is {}, expected {}",
                segment.sequence, log.spares.next_sequence
            );
            return Err(build_corruption_error(&segment.path, cause));
        }
        log.spares.next_sequence = segment.sequence + 1;
        let contents = read_file(&segment.path)?;
        if segment
            .parse_frame(&contents[FIRST_FRAME_OFFSET as usize..])
            .is_some()
        {
            needs_next_segment = segment.has_end_mark(&contents);
            replay_segment(&mut log, segment, &contents)?;
        } else {
            erase_torn_write(&segment, &contents, FIRST_FRAME_OFFSET)?;
            log.spares.segments.push_back(segment);
        }
    }
    if needs_next_segment {
        return Err(build_corruption_error(
            directory,
            "the newest segment with records is missing",
        ));
    }
    if log.current.is_none()
        && log
            .spares
            .segments
            .front()
            .is_some_and(|segment| segment.sequence > 0)
    {
        return Err(build_corruption_error(
            directory,
            "all segments with records are missing",
        ));
    }
    let (first_index, expected_index) = (
        log.index.get_first_index(),
        get_next_index(log.index.metadata.purged),
    );
    if first_index != expected_index {
        let cause = format_args!("first entry index is {first_index}, expected {expected_index}");
        return Err(build_corruption_error(directory, cause));
    }
    sync_directory(directory)?;
    Ok(log)
}

fn open_segments(directory: &Path) -> io::Result<Vec<Segment>> {
    let mut segments = Vec::new();
    for directory_entry in fs::read_dir(directory)? {
        let path = directory_entry?.path();
        if is_segment_path(&path) {
            segments.push(Segment::open(path)?);
        } else if path
            .extension()
            .is_some_and(|extension| extension == FREE_FILE_EXTENSION)
        {
            fs::remove_file(path)?;
        }
    }
    segments.sort_by_key(|segment| segment.sequence);
    Ok(segments)
}

fn replay_segment(log: &mut RecoveredLog, segment: Segment, contents: &[u8]) -> io::Result<()> {
    if let Some(empty) = log.spares.segments.front() {
        return Err(build_corruption_error(
            &empty.path,
            "has no valid frame, but a later segment has",
        ));
    }
    let segment = Arc::new(segment);
    let mut current = OpenSegment::new(segment.clone());
    let mut last_write_offset = current.end_offset;
    while let Some(frame) = segment.parse_frame(&contents[current.end_offset as usize..]) {
        last_write_offset = frame.write_offset;
        let record = frame.decode_record()?;
        log.index
            .apply_record(&record)
            .map_err(|error| build_corruption_error(&segment.path, error))?;
        match (record, &log.current) {
            (Record::Entry(entry), _) => {
                current.end_index = current.end_index.max(entry.log_id.index + 1);
                let location = Location {
                    segment: segment.clone(),
                    offset: current.end_offset,
                    length: frame.length,
                };
                log.index.set_location(entry.log_id, location);
            }
            (
                Record::Checkpoint {
                    previous_end_offset,
                    ..
                },
                Some(previous),
            ) if previous.end_offset != previous_end_offset => {
                let cause = format_args!(
                    "frames end at offset {}, expected {previous_end_offset}",
                    previous.end_offset
                );
                return Err(build_corruption_error(&previous.segment.path, cause));
            }
            _ => {}
        }
        current.end_offset += frame.length as u64;
    }
    let last_write = &contents[last_write_offset as usize..current.end_offset as usize];
    segment.file.write_all_at(last_write, last_write_offset)?;
    erase_torn_write(&segment, contents, current.end_offset)?;
    log.full_segments.extend(
        log.current
            .replace(current)
            .map(OpenSegment::into_full_segment),
    );
    Ok(())
}

/// Examines the bytes after the last valid frame, which ends at `end_offset`, and fsyncs the file.
///
/// A write starts only after the previous one is durable. A valid frame of a later write therefore
/// proves that durable data was damaged, as does a later durable end. Valid frames of the same write
/// are erased, so that later writes cannot make them reachable.
fn erase_torn_write(segment: &Segment, contents: &[u8], end_offset: u64) -> io::Result<()> {
    if let Some(durable_end) = segment.parse_durable_end(contents)
        && durable_end > end_offset
    {
        return Err(build_corruption_error(
            &segment.path,
            format_args!(
                "invalid frame at offset {end_offset}, but the frames up to offset {durable_end} were fsynced"
            ),
        ));
    }
    let tail = &contents[end_offset as usize..];
    let salt = segment.salt.to_le_bytes();
    let erasure_mark = (!segment.salt).to_le_bytes();
    let mut torn_offsets: Vec<_> = memchr::memmem::find_iter(tail, &erasure_mark)
        .map(|position| end_offset + position as u64)
        .collect();
    for position in memchr::memmem::find_iter(tail, &salt) {
        match segment.parse_frame(&tail[position..]) {
            Some(frame) if frame.write_offset > end_offset => {
                return Err(build_corruption_error(
                    &segment.path,
                    format_args!("invalid frame at offset {end_offset}"),
                ));
            }
            Some(_) => torn_offsets.push(end_offset + position as u64),
            None => {}
        }
    }
    for offset in torn_offsets {
        segment.file.write_all_at(&erasure_mark, offset)?;
    }
    segment.file.sync_data()
}
