//! `audit/index/`: which archived segments hold a key, so that a search reads only those.
//!
//! The index is derived data. A search reads each segment that no intact file covers, and the signer
//! indexes it again. Sixteen adjacent files of one size are merged, up to 256 segments in a file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
};

use frostproof_protocol::Hash;
use itertools::Itertools;

use super::{
    index_file::{IndexFile, OFFSET_MASK, get_path, parse_file_name, read_archive_id, write_file},
    keys::{Key, SegmentKeys},
    segment::{get_archive_path, list_segments},
};

pub(super) const INDEX_DIRECTORY: &str = "index";
const MERGED_FILE_COUNT: u64 = 16;
/// The open segment, and the one that is being compressed.
const MAX_UNINDEXED_SEGMENT_COUNT: usize = 2;

/// Returns for each of `statement_hashes` whether an indexed segment of the log in `directory` has it.
/// Fails if the index lacks more than the newest segments.
pub(crate) fn find_indexed_statements(
    directory: &Path,
    statement_hashes: &[Hash],
) -> io::Result<Vec<bool>> {
    let index = Index::open(directory)?;
    let mut segments = list_segments(directory)?
        .into_keys()
        .rev()
        .skip(MAX_UNINDEXED_SEGMENT_COUNT);
    if let Some(segment_index) = segments.find(|segment_index| !index.has_segment(*segment_index)) {
        return Err(io::Error::other(format!(
            "segment {segment_index} is not indexed"
        )));
    }
    let fingerprints = (statement_hashes.iter())
        .map(|hash| Key::StatementHash(&hash.to_string()).compute_fingerprint())
        .collect_vec();
    let mut flags = vec![false; fingerprints.len()];
    for (start, end) in index.ranges {
        let mut file = IndexFile::open(&index.directory, &(start..end))?;
        for (is_found, fingerprint) in flags.iter_mut().zip(&fingerprints) {
            *is_found = *is_found || !file.find_offsets(*fingerprint)?.is_empty();
        }
    }
    Ok(flags)
}

/// A segment can match if it overlaps `unix_ms`, and has one fingerprint of each of `conditions`.
pub(super) struct Query {
    pub conditions: Vec<Vec<u64>>,
    pub unix_ms: Range<u64>,
}

/// The segments that cannot match a query.
#[derive(Default)]
pub(super) struct ExcludedSegments {
    log_directory: PathBuf,
    /// By segment: the archive that the index describes.
    archive_ids: BTreeMap<u64, u64>,
}

impl ExcludedSegments {
    /// False if segment `index` now has another archive than the one that was indexed.
    pub fn contains(&self, index: u64) -> bool {
        self.archive_ids.get(&index).is_some_and(|expected| {
            read_archive_id(&get_archive_path(&self.log_directory, index))
                .is_ok_and(|id| id == *expected)
        })
    }
}

pub(super) struct Index {
    log_directory: PathBuf,
    directory: PathBuf,
    /// The start and the end of each file's segments. They overlap only after an interrupted merge.
    ranges: BTreeSet<(u64, u64)>,
}

impl Index {
    pub fn open(log_directory: &Path) -> io::Result<Self> {
        let directory = log_directory.join(INDEX_DIRECTORY);
        let mut ranges = BTreeSet::new();
        match fs::read_dir(&directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => {
                for entry in result? {
                    let range = parse_file_name(&entry?.file_name().to_string_lossy());
                    ranges.extend(range.map(|range| (range.start, range.end)));
                }
            }
        }
        Ok(Self {
            log_directory: log_directory.to_owned(),
            directory,
            ranges,
        })
    }

    /// Returns the segments that cannot match `query`, and the damaged files.
    pub fn find_excluded_segments(&self, query: &Query) -> (ExcludedSegments, Vec<PathBuf>) {
        let (mut archive_ids, mut damaged_paths) = (BTreeMap::new(), Vec::new());
        for range in self.ranges.iter().map(|(start, end)| *start..*end) {
            match self.query_file(&range, query) {
                Ok(segments) => archive_ids.extend(segments),
                // The signer has merged it, or replaces it since it has another version.
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Unsupported) => {}
                Err(_) => damaged_paths.push(get_path(&self.directory, &range)),
            }
        }
        let log_directory = self.log_directory.clone();
        (
            ExcludedSegments {
                log_directory,
                archive_ids,
            },
            damaged_paths,
        )
    }

    /// Returns the segments that cannot match, each with its archive id.
    fn query_file(&self, range: &Range<u64>, query: &Query) -> io::Result<Vec<(u64, u64)>> {
        let mut file = IndexFile::open(&self.directory, range)?;
        let mut excluded_offsets: BTreeSet<_> = (file.segments.iter())
            .positions(|[earliest, latest, _]| {
                *latest < query.unix_ms.start || *earliest >= query.unix_ms.end
            })
            .collect();
        for fingerprints in &query.conditions {
            let mut offsets = BTreeSet::from_iter(0..file.segments.len());
            for fingerprint in fingerprints {
                for offset in file.find_offsets(*fingerprint)? {
                    offsets.remove(&offset);
                }
            }
            excluded_offsets.append(&mut offsets);
        }
        for offset in file.find_offsets(Key::Damaged.compute_fingerprint())? {
            excluded_offsets.remove(&offset);
        }
        let get_segment = |offset: usize| (range.start + offset as u64, file.segments[offset][2]);
        Ok(excluded_offsets.into_iter().map(get_segment).collect())
    }

    /// Returns whether the file of `range` has another version, or describes an archive that was replaced.
    fn is_outdated(&self, range: Range<u64>) -> bool {
        match IndexFile::open(&self.directory, &range) {
            Ok(file) => range.zip(file.segments).any(|(index, [.., expected])| {
                read_archive_id(&get_archive_path(&self.log_directory, index))
                    .is_ok_and(|id| id != expected)
            }),
            Err(error) => error.kind() == ErrorKind::Unsupported,
        }
    }

    /// Also removes the inputs of an interrupted merge, and the outdated files.
    pub fn remove_files_if(&mut self, is_obsolete: impl Fn(Range<u64>) -> bool) -> io::Result<()> {
        let longest_ends = BTreeMap::from_iter(self.ranges.iter().copied());
        let mut covered_end = 0;
        for (start, end) in self.ranges.clone() {
            if self.is_outdated(start..end)
                || end <= covered_end
                || end < longest_ends[&start]
                || is_obsolete(start..end)
            {
                self.remove_file(start..end)?;
            } else {
                covered_end = end;
            }
        }
        Ok(())
    }

    pub fn has_segment(&self, index: u64) -> bool {
        (self.ranges.range(..=(index, u64::MAX)).next_back()).is_some_and(|(_, end)| *end > index)
    }

    pub fn add_segment(
        &mut self,
        index: u64,
        archive_id: u64,
        keys: SegmentKeys,
    ) -> io::Result<()> {
        assert!(!self.has_segment(index), "segment {index} is indexed");
        let mut range = index..index + 1;
        let entry_count = keys.fingerprints.len() as u64;
        let entries = keys.fingerprints.into_iter().map(Ok);
        let fields = [keys.times[0], keys.times[1], archive_id];
        write_file(&self.directory, &range, &[fields], entry_count, entries)?;
        self.ranges.insert((range.start, range.end));
        while let Some(inputs) = self.find_mergeable_files(&range) {
            range = self.merge_files(&inputs)?;
        }
        Ok(())
    }

    /// Returns adjacent files of one size that include `range`, if there are enough.
    fn find_mergeable_files(&self, range: &Range<u64>) -> Option<Vec<Range<u64>>> {
        let length = range.end - range.start;
        let mut start = range.start;
        while start >= length && self.ranges.contains(&(start - length, start)) {
            start -= length;
        }
        let inputs = Vec::from_iter(
            (0..MERGED_FILE_COUNT)
                .map(|index| start + index * length..start + (index + 1) * length),
        );
        (length * MERGED_FILE_COUNT <= OFFSET_MASK + 1
            && (inputs.iter()).all(|input| self.ranges.contains(&(input.start, input.end))))
        .then_some(inputs)
    }

    /// Damage removes all `inputs`, so that the next pass indexes their segments again.
    fn merge_files(&mut self, inputs: &[Range<u64>]) -> io::Result<Range<u64>> {
        let range = inputs[0].start..inputs[inputs.len() - 1].end;
        let result = self.write_merged_file(&range, inputs);
        if result
            .as_ref()
            .err()
            .is_none_or(|error| error.kind() == ErrorKind::InvalidData)
        {
            for input in inputs {
                self.remove_file(input.clone())?;
            }
        }
        result?;
        self.ranges.insert((range.start, range.end));
        Ok(range)
    }

    fn write_merged_file(&self, range: &Range<u64>, inputs: &[Range<u64>]) -> io::Result<()> {
        let (mut segments, mut entry_count, mut streams) = (Vec::new(), 0, Vec::new());
        for input in inputs {
            let mut file = IndexFile::open(&self.directory, input)?;
            segments.extend_from_slice(&file.segments);
            entry_count += file.entry_count;
            let offset = input.start - range.start;
            streams
                .push((0..file.entry_count).map(move |index| Ok(file.read_entry(index)? + offset)));
        }
        let entries =
            (streams.into_iter()).kmerge_by(|left: &io::Result<u64>, right: &io::Result<u64>| {
                left.as_ref().ok() < right.as_ref().ok()
            });
        write_file(&self.directory, range, &segments, entry_count, entries)
    }

    fn remove_file(&mut self, range: Range<u64>) -> io::Result<()> {
        self.ranges.remove(&(range.start, range.end));
        fs::remove_file(get_path(&self.directory, &range))
    }
}
