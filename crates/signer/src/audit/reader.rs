//! Reads and verifies a whole audit log.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufRead, BufReader, ErrorKind},
    path::{Path, PathBuf},
};

use frostproof_protocol::{Hash, RoundHeader, Signed};
use serde::{Deserialize, Serialize};

use super::{
    AUDIT_LOG_VERSION, Record, Rollback,
    duplicates::{list_conflicting_files, select_file},
    head::{LogHead, LostEnd},
    segment::{
        INITIAL_HASH, SegmentScanner, Tail, get_archive_path, get_segment_path, list_segments,
        open_segment_file,
    },
};

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cursor {0} is not in the audit log")]
    Cursor(u64),
    #[error("{0} contains no audit log segment")]
    Empty(PathBuf),
    #[error("{path} has version {version}, but this release reads version {AUDIT_LOG_VERSION}")]
    Version { path: PathBuf, version: u32 },
    #[error(
        "{path}, line {line}: the hash does not match; a line was damaged, changed, added or removed"
    )]
    Modified { path: PathBuf, line: usize },
    #[error("{path} was truncated: it ends after line {line}, without its padding of spaces")]
    Truncated { path: PathBuf, line: usize },
    #[error("{path}, line {line}: malformed record: {cause}")]
    Malformed {
        path: PathBuf,
        line: usize,
        cause: serde_json::Error,
    },
    #[error("{path} continues from hash {actual}, but the preceding records end at {expected}")]
    Gap {
        path: PathBuf,
        expected: Hash,
        actual: Hash,
    },
    #[error("{0}")]
    LostEnd(LostEnd),
    #[error("{0}")]
    Rollback(Rollback),
}

/// A record whose position in the chain is verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Entry {
    pub hash: Hash,
    pub record: Record,
}

/// Bytes of an interrupted write. They are kept, and are not part of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TornTail {
    pub path: PathBuf,
    pub byte_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LogSummary {
    pub segment_count: usize,
    pub record_count: usize,
    /// The hash that the first segment continues from, if earlier segments were removed.
    pub continues_from: Option<Hash>,
    pub head_hash: Hash,
    pub torn_tails: Vec<TornTail>,
    /// Other versions of segments. They are not read, and may hold records that the chain lacks.
    pub conflicting_paths: Vec<PathBuf>,
    /// Oldest first. The chain is complete only without any.
    pub lost_ends: Vec<LostEnd>,
    /// The log is complete only without one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback: Option<Rollback>,
}

/// What [`read_segment`] learns beside the entries.
pub(super) struct SegmentSummary {
    pub path: PathBuf,
    pub previous_hash: Hash,
    surviving_hash: Option<Hash>,
    pub head_hash: Hash,
    pub record_count: usize,
    pub torn_tail: Option<TornTail>,
}

impl SegmentSummary {
    pub fn check_predecessor(&self, head_hash: Hash) -> Result<(), AuditError> {
        match self.previous_hash == head_hash {
            true => Ok(()),
            false => Err(AuditError::Gap {
                path: self.path.clone(),
                expected: head_hash,
                actual: self.previous_hash,
            }),
        }
    }

    /// Like [`Self::check_predecessor`], but returns a gap that the signer has recorded in `successor`.
    pub fn check_successor(&self, successor: &Self) -> Result<Option<LostEnd>, AuditError> {
        match successor.surviving_hash == Some(self.head_hash) {
            true => Ok(Some(self.create_lost_end(successor.previous_hash))),
            false => successor.check_predecessor(self.head_hash).map(|()| None),
        }
    }

    /// This segment is the first one in `directory`. Returns the loss of all earlier records, if the
    /// signer has recorded that. Any other `surviving_hash` is of a segment that was moved away.
    pub fn find_lost_start(&self, directory: &Path) -> Option<LostEnd> {
        (self.surviving_hash == Some(INITIAL_HASH)).then(|| LostEnd {
            path: directory.to_owned(),
            surviving_hash: INITIAL_HASH,
            lost_hash: self.previous_hash,
        })
    }

    /// This segment is the last one, and has `index`.
    pub fn find_lost_end(&self, index: u64, recorded_head: Option<LogHead>) -> Option<LostEnd> {
        let head = recorded_head.filter(|head| head.is_after(index, self.record_count))?;
        Some(self.create_lost_end(head.hash))
    }

    fn create_lost_end(&self, lost_hash: Hash) -> LostEnd {
        LostEnd {
            path: self.path.clone(),
            surviving_hash: self.head_hash,
            lost_hash,
        }
    }
}

/// Passes each entry of the log in `directory` to `visit`, and stops at the first inconsistency.
pub fn read_log(directory: &Path, mut visit: impl FnMut(Entry)) -> Result<LogSummary, AuditError> {
    let recorded_head = LogHead::read(directory);
    let segments = list_live_segments(directory)?;
    let mut summary = LogSummary {
        segment_count: 0,
        record_count: 0,
        continues_from: None,
        head_hash: INITIAL_HASH,
        torn_tails: Vec::new(),
        conflicting_paths: find_conflicting_paths(directory, &segments)?,
        lost_ends: Vec::new(),
        rollback: Rollback::read(directory)?,
    };
    let mut previous: Option<(u64, SegmentSummary)> = None;
    for index in segments.into_keys() {
        let mut segment = read_segment(directory, index, &mut visit)?;
        if let Some((_, predecessor)) = &previous {
            (summary.lost_ends).extend(predecessor.check_successor(&segment)?);
        } else if segment.previous_hash != INITIAL_HASH {
            summary.continues_from = Some(segment.previous_hash);
            summary.lost_ends.extend(segment.find_lost_start(directory));
        }
        summary.segment_count += 1;
        summary.record_count += segment.record_count;
        summary.head_hash = segment.head_hash;
        summary.torn_tails.extend(segment.torn_tail.take());
        previous = Some((index, segment));
    }
    let lost_end = previous.and_then(|(index, last)| last.find_lost_end(index, recorded_head));
    summary.lost_ends.extend(lost_end);
    Ok(summary)
}

/// Like [`list_segments`], beside a running signer. The result is not empty.
pub(super) fn list_live_segments(directory: &Path) -> Result<BTreeMap<u64, bool>, AuditError> {
    let list = || {
        list_segments(directory).map_err(|cause| AuditError::Read {
            path: directory.to_owned(),
            cause,
        })
    };
    let mut segments = list()?;
    let (Some(&first), Some(&last)) = (segments.keys().next(), segments.keys().next_back()) else {
        return Err(AuditError::Empty(directory.to_owned()));
    };
    // A listing can miss both names of a segment that is being compressed.
    if first != 1 || last != segments.len() as u64 {
        segments.append(&mut list()?);
    }
    Ok(segments)
}

/// `segments` is the result of [`list_live_segments`].
pub(super) fn find_conflicting_paths(
    directory: &Path,
    segments: &BTreeMap<u64, bool>,
) -> Result<Vec<PathBuf>, AuditError> {
    let plain_segments = segments.iter().filter(|(_, is_archived)| !**is_archived);
    list_conflicting_files(directory, plain_segments.map(|(index, _)| *index)).map_err(|cause| {
        let path = directory.to_owned();
        AuditError::Read { path, cause }
    })
}

/// Verifies one segment or its archive, and passes its entries to `visit`.
pub(super) fn read_segment(
    directory: &Path,
    index: u64,
    visit: impl FnMut(Entry),
) -> Result<SegmentSummary, AuditError> {
    // The archive exists before the segment is deleted.
    let path = get_segment_path(directory, index);
    let plain_file = select_file(directory, index).and_then(|selection| match selection {
        Some(selection) if selection.is_archive_selected => Err(ErrorKind::NotFound.into()),
        _ => File::open(&path),
    });
    let (path, opened) = match plain_file {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let path = get_archive_path(directory, index);
            let opened = open_segment_file(&path).map(|reader| (reader, None));
            (path, opened)
        }
        result => {
            let opened = result.and_then(|file| {
                let reader: Box<dyn BufRead> = Box::new(BufReader::new(file.try_clone()?));
                Ok((reader, Some(file)))
            });
            (path, opened)
        }
    };
    match opened {
        Ok((reader, plain_file)) => scan_segment(path, reader, plain_file, visit),
        Err(cause) => Err(AuditError::Read { path, cause }),
    }
}

fn scan_segment(
    path: PathBuf,
    reader: impl BufRead,
    plain_file: Option<File>,
    mut visit: impl FnMut(Entry),
) -> Result<SegmentSummary, AuditError> {
    let create_read_error = |cause| AuditError::Read {
        path: path.clone(),
        cause,
    };
    let mut scanner = SegmentScanner::new(reader);
    let (mut previous_hash, mut surviving_hash) = (INITIAL_HASH, None);
    while let Some(json) = scanner.read_record().map_err(create_read_error)? {
        let record = serde_json::from_str(json);
        if let Some(header) = scanner.header.take() {
            if header.version != AUDIT_LOG_VERSION {
                let version = header.version;
                return Err(AuditError::Version { path, version });
            }
            (previous_hash, surviving_hash) = (header.previous_hash, header.surviving_hash);
        }
        let (hash, line) = (scanner.head_hash, scanner.line_count);
        match record {
            Ok(record) => visit(Entry { hash, record }),
            Err(cause) => return Err(AuditError::Malformed { path, line, cause }),
        }
    }
    let mut tail = scanner.classify_tail().map_err(create_read_error)?;
    if let Some(file) = plain_file
        && scanner.has_grown(file).map_err(create_read_error)?
    {
        tail = Tail::Padding;
    }
    let torn_tail = match tail {
        Tail::Padding => None,
        Tail::Torn { byte_count } => Some(TornTail {
            path: path.clone(),
            byte_count,
        }),
        Tail::Truncated => {
            let line = scanner.line_count;
            return Err(AuditError::Truncated { path, line });
        }
        Tail::Modified => {
            let line = scanner.line_count + 1;
            return Err(AuditError::Modified { path, line });
        }
    };
    Ok(SegmentSummary {
        path,
        previous_hash,
        surviving_hash,
        head_hash: scanner.head_hash,
        record_count: scanner.line_count,
        torn_tail,
    })
}

/// Returns the round headers in the verified lines of the last segment, each with its record's time.
pub(crate) fn read_last_headers(directory: &Path) -> io::Result<Vec<(u64, Signed<RoundHeader>)>> {
    #[derive(Deserialize)]
    struct Headers {
        unix_ms: u64,
        #[serde(default)]
        headers: Vec<Signed<RoundHeader>>,
    }
    let last_segment = match list_segments(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => result?.pop_last(),
    };
    let mut dated_headers = Vec::new();
    // An archive's headers were saved when its segment was closed.
    if let Some((index, false)) = last_segment {
        let reader = open_segment_file(&get_segment_path(directory, index))?;
        let mut scanner = SegmentScanner::new(reader);
        while let Some(json) = scanner.read_record()? {
            if let Ok(Headers { unix_ms, headers }) = serde_json::from_str(json) {
                dated_headers.extend(headers.into_iter().map(|header| (unix_ms, header)));
            }
        }
    }
    Ok(dated_headers)
}
