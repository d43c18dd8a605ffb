//! Prepares segments before the writer needs them, and recycles purged ones.
//!
//! An fdatasync that allocates blocks waits for the file system's journal. One that overwrites
//! written blocks does not, so segments are filled with zeros or reused.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;

use super::segment::{Segment, sync_directory};

const MAX_RECYCLED_FILE_COUNT: usize = 8;

/// Zeros are flushed in chunks of this size, so that a commit queues behind one chunk at most.
const ZERO_FILL_CHUNK_BYTES: usize = 256 << 10;

/// Marks files that are not part of the log. Recovery removes them.
pub(super) const FREE_FILE_EXTENSION: &str = "free";

pub(super) struct FullSegment {
    pub segment: Arc<Segment>,
    /// One more than the highest entry index in the segment.
    pub end_index: u64,
}

/// Empty segments, in sequence order.
pub(super) struct SpareSegments {
    pub segments: VecDeque<Segment>,
    pub next_sequence: u64,
}

pub(super) struct SegmentPool {
    directory: PathBuf,
    capacity_bytes: u64,
    spares: Mutex<SpareSegments>,
    full_segments: Mutex<VecDeque<FullSegment>>,
    recycled_paths: Mutex<Vec<PathBuf>>,
    /// Entries below this index are covered by an fsynced purge record.
    purged_end_index: AtomicU64,
    /// Whether a task prepares the spare segments.
    is_maintained: AtomicBool,
}

impl SegmentPool {
    pub fn new(
        directory: PathBuf,
        capacity_bytes: u64,
        spares: SpareSegments,
        full_segments: VecDeque<FullSegment>,
    ) -> Self {
        Self {
            directory,
            capacity_bytes,
            spares: Mutex::new(spares),
            full_segments: Mutex::new(full_segments),
            recycled_paths: Mutex::default(),
            purged_end_index: AtomicU64::new(0),
            is_maintained: AtomicBool::new(false),
        }
    }

    pub fn take_spare(&self) -> io::Result<Segment> {
        let mut spares = self.spares.lock();
        spares
            .segments
            .pop_front()
            .map_or_else(|| self.create_segment(&mut spares), Ok)
    }

    /// Returns whether maintenance has yet to finish the segment that `take_spare` would return.
    pub fn is_spare_pending(&self) -> bool {
        self.is_maintained.load(Ordering::Relaxed)
            && (self.spares.try_lock()).is_none_or(|spares| spares.segments.is_empty())
    }

    /// Call only after the checkpoint of the following segment is durable.
    pub fn add_full_segment(&self, segment: FullSegment) {
        self.full_segments.lock().push_back(segment);
    }

    pub fn set_purged_end_index(&self, index: u64) {
        self.purged_end_index.store(index, Ordering::Release);
    }

    fn is_purged(&self, segment: &FullSegment) -> bool {
        segment.end_index <= self.purged_end_index.load(Ordering::Acquire)
    }

    /// Does not block.
    pub fn needs_maintenance(&self) -> bool {
        self.spares
            .try_lock()
            .is_some_and(|spares| spares.segments.is_empty())
            || self
                .full_segments
                .lock()
                .front()
                .is_some_and(|segment| self.is_purged(segment))
    }

    /// Removes the purged segments and prepares a spare one.
    pub fn run_maintenance(&self) -> io::Result<()> {
        self.is_maintained.store(true, Ordering::Relaxed);
        while let Some(purged) = self.pop_purged_segment() {
            self.remove_segment(purged.segment)?;
        }
        let mut spares = self.spares.lock();
        if spares.segments.is_empty() {
            let segment = self.create_segment(&mut spares)?;
            spares.segments.push_back(segment);
        }
        Ok(())
    }

    fn pop_purged_segment(&self) -> Option<FullSegment> {
        self.full_segments
            .lock()
            .pop_front_if(|segment| self.is_purged(segment))
    }

    fn remove_segment(&self, segment: Arc<Segment>) -> io::Result<()> {
        // A segment that a reader still holds must keep its contents.
        let is_reusable = Arc::strong_count(&segment) == 1
            && segment.capacity_bytes == self.capacity_bytes
            && self.recycled_paths.lock().len() < MAX_RECYCLED_FILE_COUNT;
        let free_path = segment.path.with_extension(FREE_FILE_EXTENSION);
        fs::rename(&segment.path, &free_path)?;
        // Removals become durable one at a time, so a crash leaves no gap in the sequence.
        sync_directory(&self.directory)?;
        if is_reusable {
            self.recycled_paths.lock().push(free_path);
            return Ok(());
        }
        fs::remove_file(free_path)
    }

    fn create_segment(&self, spares: &mut SpareSegments) -> io::Result<Segment> {
        let recycled_path = self.recycled_paths.lock().pop();
        let path = recycled_path.map_or_else(|| self.create_zeroed_file(), Ok)?;
        let segment = Segment::create(&path, spares.next_sequence, self.capacity_bytes)?;
        spares.next_sequence += 1;
        Ok(segment)
    }

    fn create_zeroed_file(&self) -> io::Result<PathBuf> {
        let path = self
            .directory
            .join("new")
            .with_extension(FREE_FILE_EXTENSION);
        let mut file = File::create(&path)?;
        let zeros = vec![0; ZERO_FILL_CHUNK_BYTES];
        for offset in (0..self.capacity_bytes).step_by(ZERO_FILL_CHUNK_BYTES) {
            let length = (self.capacity_bytes - offset).min(ZERO_FILL_CHUNK_BYTES as u64);
            file.write_all(&zeros[..length as usize])?;
            file.sync_data()?;
        }
        Ok(path)
    }
}
