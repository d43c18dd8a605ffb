//! `audit/rollback.json`: the record of a loss that only a gateway's copy of the log's head has shown.
//!
//! By then the signer may have continued the shorter chain, so the loss is no gap in it.

use std::{
    fmt, io,
    path::{Path, PathBuf},
};

use frostproof_protocol::{Hash, wire::AuditHead};
use frostproof_provision::files::{Access, replace_file};
use serde::{Deserialize, Serialize};

use super::{
    AuditError,
    reader::{list_live_segments, read_segment},
};

const FILE_VERSION: u32 = 1;

/// The last rollback that the signer has noticed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    version: u32,
    /// Of all rollbacks up to this one.
    pub count: u64,
    /// The log had been durable up to this hash.
    pub lost_hash: Hash,
    pub detected_at_unix_ms: u64,
    /// The log starts after all lost records, as on a new disk. A list of statements shows that start.
    pub is_before_start: bool,
}

impl fmt::Display for Rollback {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "records are missing because data_dir was {}: the signer had written up to hash {}",
            match self.is_before_start {
                true => "replaced",
                false => "rolled back",
            },
            self.lost_hash
        )
    }
}

fn get_path(directory: &Path) -> PathBuf {
    directory.join("rollback.json")
}

impl Rollback {
    pub fn read(directory: &Path) -> Result<Option<Self>, AuditError> {
        let path = get_path(directory);
        match std::fs::read(&path).and_then(|json| Ok(serde_json::from_slice::<Self>(&json)?)) {
            Ok(Self { version, .. }) if version != FILE_VERSION => {
                Err(AuditError::Version { path, version })
            }
            Ok(rollback) => Ok(Some(rollback)),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(AuditError::Read { path, cause }),
        }
    }
}

/// Records and returns a rollback if the log in `directory` lacks `head`, unless that loss is already
/// recorded. The caller has verified the signature of `head`.
pub(crate) fn record_rollback(
    directory: &Path,
    head: &AuditHead,
    unix_ms: u64,
) -> anyhow::Result<Option<Rollback>> {
    let previous = Rollback::read(directory)?;
    if (previous.as_ref()).is_some_and(|previous| previous.count > head.rollback_count)
        || !lacks_head(directory, head)?
    {
        return Ok(None);
    }
    let mut start_unix_ms = None;
    // Without the first segment, no list of statements is given anyway.
    let _ = read_segment(directory, 1, |entry| {
        start_unix_ms.get_or_insert(entry.record.unix_ms);
    });
    let rollback = Rollback {
        version: FILE_VERSION,
        count: head.rollback_count + 1,
        lost_hash: head.hash,
        detected_at_unix_ms: unix_ms,
        is_before_start: start_unix_ms > Some(head.unix_ms)
            && previous.is_none_or(|previous| previous.is_before_start),
    };
    let json = serde_json::to_vec(&rollback)?;
    replace_file(&get_path(directory), Access::Secret, &json)?;
    Ok(Some(rollback))
}

/// Returns false for a loss that every reader sees in the chain, and for a segment that was moved away.
fn lacks_head(directory: &Path, head: &AuditHead) -> Result<bool, AuditError> {
    let segments = list_live_segments(directory)?;
    let next_index = (segments.keys().copied()).find(|index| *index > head.segment_index);
    if !segments.contains_key(&head.segment_index) {
        return Ok(next_index.is_none());
    }
    let mut has_head = false;
    let result = read_segment(directory, head.segment_index, |entry| {
        has_head |= entry.hash == head.hash;
    });
    match result {
        Err(AuditError::Read { path, cause }) if cause.raw_os_error().is_some() => {
            Err(AuditError::Read { path, cause })
        }
        Err(_) => Ok(false),
        // The writer skips a number when `audit.head` has shown the loss.
        Ok(_) => Ok(!has_head && next_index.is_none_or(|index| index == head.segment_index + 1)),
    }
}
