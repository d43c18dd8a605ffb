//! `audit/rollback.json`: the record of losses that only a gateway's copy of the log's head has shown.
//!
//! By then the signer may have continued the shorter chain, so such a loss is no gap in it. The file can
//! go back with the log, so each later head repeats its entries.

use std::{
    fmt, io,
    path::{Path, PathBuf},
};

use frostproof_protocol::{
    Hash,
    wire::{AuditHead, LostHead, MAX_LOST_HEAD_COUNT},
};
use frostproof_provision::files::{Access, replace_file};
use serde::{Deserialize, Serialize};

use super::{
    AuditError,
    reader::{list_live_segments, read_segment},
};

const FILE_VERSION: u32 = 1;

/// The last recorded loss whose records have not returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Rollback {
    /// The log had been durable up to this hash.
    pub lost_hash: Hash,
    pub detected_at_unix_ms: u64,
    /// The log starts after all lost records, as on a new disk. A list of statements shows that start.
    pub is_before_start: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RollbackFile {
    version: u32,
    /// Increases with each change.
    pub count: u64,
    /// Oldest first.
    losses: Vec<Loss>,
}

#[derive(Serialize, Deserialize)]
struct Loss {
    head: LostHead,
    detected_at_unix_ms: u64,
    is_before_start: bool,
}

#[derive(PartialEq)]
enum Presence {
    /// Or in a segment that was moved away.
    Present,
    Absent,
    /// The chain itself has damage or a gap there.
    Unknown,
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

impl RollbackFile {
    pub fn read(directory: &Path) -> Result<Self, AuditError> {
        let path = get_path(directory);
        match std::fs::read(&path).and_then(|json| Ok(serde_json::from_slice::<Self>(&json)?)) {
            Ok(Self { version, .. }) if version != FILE_VERSION => {
                Err(AuditError::Version { path, version })
            }
            Ok(file) => Ok(file),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Self {
                version: FILE_VERSION,
                count: 0,
                losses: Vec::new(),
            }),
            Err(cause) => Err(AuditError::Read { path, cause }),
        }
    }

    pub fn list_lost_heads(&self) -> Vec<LostHead> {
        self.losses.iter().map(|loss| loss.head).collect()
    }
}

impl Rollback {
    /// Reads up to one segment for each recorded loss.
    pub fn read(directory: &Path) -> Result<Option<Self>, AuditError> {
        let mut rollback: Option<Self> = None;
        for loss in RollbackFile::read(directory)?.losses {
            if find_head(directory, &loss.head)? != Presence::Present {
                rollback = Some(Self {
                    lost_hash: loss.head.hash,
                    detected_at_unix_ms: loss.detected_at_unix_ms,
                    is_before_start: loss.is_before_start
                        && rollback.is_none_or(|earlier| earlier.is_before_start),
                });
            }
        }
        Ok(rollback)
    }
}

/// Records and returns a rollback if the log in `directory` lacks `head` or one of its lost heads, unless
/// that is already recorded. The caller has verified the signature of `head`.
pub(crate) fn record_rollback(
    directory: &Path,
    head: &AuditHead,
    unix_ms: u64,
) -> anyhow::Result<Option<Rollback>> {
    let mut file = RollbackFile::read(directory)?;
    if file.count > head.rollback_count {
        return Ok(None);
    }
    let (recorded_heads, mut new_heads) = (file.list_lost_heads(), Vec::new());
    let last_head = LostHead {
        segment_index: head.segment_index,
        hash: head.hash,
        unix_ms: head.unix_ms,
    };
    for head in head.lost_heads.iter().chain([&last_head]) {
        if recorded_heads.iter().all(|other| other.hash != head.hash)
            && find_head(directory, head)? == Presence::Absent
        {
            new_heads.push(*head);
        }
    }
    if new_heads.is_empty() {
        return Ok(None);
    }
    let mut start_unix_ms = None;
    // Without the first segment, no list of statements is given anyway.
    let _ = read_segment(directory, 1, |entry| {
        start_unix_ms.get_or_insert(entry.record.unix_ms);
    });
    file.losses.extend(new_heads.into_iter().map(|head| Loss {
        head,
        detected_at_unix_ms: unix_ms,
        is_before_start: start_unix_ms > Some(head.unix_ms),
    }));
    (file.losses).drain(..file.losses.len().saturating_sub(MAX_LOST_HEAD_COUNT));
    file.count = head.rollback_count + 1;
    let json = serde_json::to_vec(&file)?;
    replace_file(&get_path(directory), Access::Secret, &json)?;
    Ok(Rollback::read(directory)?)
}

fn find_head(directory: &Path, head: &LostHead) -> Result<Presence, AuditError> {
    let (segments, index) = (list_live_segments(directory)?, head.segment_index);
    let next_index = segments.range(index + 1..).next().map(|(index, _)| *index);
    match segments.range(..=index).next_back() {
        None => return Ok(Presence::Present),
        Some((last_index, _)) if *last_index < index => {
            return Ok(next_index.map_or(Presence::Absent, |_| Presence::Unknown));
        }
        Some(_) => {}
    }
    let mut has_head = false;
    let result = read_segment(directory, index, |entry| {
        has_head |= entry.hash == head.hash
    });
    match result {
        _ if has_head => Ok(Presence::Present),
        Err(AuditError::Read { path, cause }) if cause.raw_os_error().is_some() => {
            Err(AuditError::Read { path, cause })
        }
        // The writer skips a number when `audit.head` has shown the loss.
        Ok(_) if next_index.is_none_or(|next_index| next_index == index + 1) => {
            Ok(Presence::Absent)
        }
        _ => Ok(Presence::Unknown),
    }
}
