//! Reads and verifies a whole audit log.

use std::{
    fs::File,
    io::{self, BufReader},
    path::{Path, PathBuf},
};

use frostproof_protocol::Hash;
use serde::Serialize;

use super::{
    AUDIT_LOG_VERSION, Record,
    segment::{INITIAL_HASH, SegmentScanner, Tail, get_segment_path, list_segments},
};

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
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
}

/// Passes each entry of the log in `directory` to `visit`, and stops at the first inconsistency.
pub fn read_log(directory: &Path, mut visit: impl FnMut(Entry)) -> Result<LogSummary, AuditError> {
    let indexes = list_segments(directory).map_err(|cause| AuditError::Read {
        path: directory.to_owned(),
        cause,
    })?;
    if indexes.is_empty() {
        return Err(AuditError::Empty(directory.to_owned()));
    }
    let mut summary = LogSummary {
        segment_count: 0,
        record_count: 0,
        continues_from: None,
        head_hash: INITIAL_HASH,
        torn_tails: Vec::new(),
    };
    for index in indexes {
        read_segment(get_segment_path(directory, index), &mut summary, &mut visit)?;
    }
    Ok(summary)
}

fn read_segment(
    path: PathBuf,
    summary: &mut LogSummary,
    visit: &mut impl FnMut(Entry),
) -> Result<(), AuditError> {
    let create_read_error = |cause| AuditError::Read {
        path: path.clone(),
        cause,
    };
    let file = File::open(&path).map_err(create_read_error)?;
    let mut scanner = SegmentScanner::new(BufReader::new(file));
    while let Some(json) = scanner.read_record().map_err(create_read_error)? {
        let record = serde_json::from_str(json);
        if let Some(header) = scanner.header.take() {
            if header.version != AUDIT_LOG_VERSION {
                let version = header.version;
                return Err(AuditError::Version { path, version });
            }
            let (expected, actual) = (summary.head_hash, header.previous_hash);
            if actual != expected && summary.segment_count == 0 {
                summary.continues_from = Some(actual);
            } else if actual != expected {
                return Err(AuditError::Gap {
                    path,
                    expected,
                    actual,
                });
            }
        }
        let (hash, line) = (scanner.head_hash, scanner.line_count);
        match record {
            Ok(record) => visit(Entry { hash, record }),
            Err(cause) => return Err(AuditError::Malformed { path, line, cause }),
        }
    }
    match scanner.classify_tail().map_err(create_read_error)? {
        Tail::Padding => {}
        Tail::Torn { byte_count } => summary.torn_tails.push(TornTail { path, byte_count }),
        Tail::Truncated => {
            let line = scanner.line_count;
            return Err(AuditError::Truncated { path, line });
        }
        Tail::Modified => {
            let line = scanner.line_count + 1;
            return Err(AuditError::Modified { path, line });
        }
    }
    summary.segment_count += 1;
    summary.record_count += scanner.line_count;
    summary.head_hash = scanner.head_hash;
    Ok(())
}
