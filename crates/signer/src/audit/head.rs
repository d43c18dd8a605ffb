//! `data_dir/audit.head`: where the log ended at its last sync.
//!
//! A log that has lost its end has the bytes of an intact, shorter one, so only a record outside it
//! shows the loss. The file is written after each sync, so no crash leaves it ahead of the log.

use std::{
    io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Canonical, Hash};
use frostproof_provision::SectorFile;
use serde::Serialize;

use super::segment::INITIAL_HASH;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogHead {
    pub segment_index: u64,
    /// Of that segment.
    pub line_count: u64,
    pub hash: Hash,
}

impl Canonical for LogHead {
    const DOMAIN_TAG: &'static str = "frostproof/v1/audit-head";
}

/// Records that were durable, and are no longer in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LostEnd {
    /// The segment that they followed, or the log's directory if none remains.
    pub path: PathBuf,
    /// Of the last record that remains before them, or else [`INITIAL_HASH`].
    pub surviving_hash: Hash,
    /// Of the last of them.
    pub lost_hash: Hash,
}

impl std::fmt::Display for LostEnd {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.surviving_hash == INITIAL_HASH {
            return write!(
                formatter,
                "records are missing from the start of {}: all up to hash {}",
                self.path.display(),
                self.lost_hash
            );
        }
        write!(
            formatter,
            "records are missing after {}: it ends at hash {}, but the signer had written up to hash {}",
            self.path.display(),
            self.surviving_hash,
            self.lost_hash
        )
    }
}

impl LogHead {
    /// Returns `None` without an intact file. Call it before reading the log in `directory`, which a
    /// running signer extends.
    pub fn read(directory: &Path) -> Option<Self> {
        SectorFile::read_value(&get_head_path(directory))
    }

    pub fn is_after(&self, segment_index: u64, line_count: usize) -> bool {
        (self.segment_index, self.line_count) > (segment_index, line_count as u64)
    }
}

/// Beside the log's directory, so that it also outlasts a replacement of that.
fn get_head_path(directory: &Path) -> PathBuf {
    directory.with_added_extension("head")
}

/// The kernel writes it back, so a share waits for no further sync.
pub(crate) struct HeadFile {
    path: PathBuf,
    file: Option<SectorFile>,
    written_head: Option<LogHead>,
    has_failed: bool,
}

impl HeadFile {
    pub fn new(directory: &Path) -> Self {
        Self {
            path: get_head_path(directory),
            file: None,
            written_head: None,
            has_failed: false,
        }
    }

    /// The log must be durable up to `head`. A failure leaves an earlier head, and stops no signing.
    pub fn write_head(&mut self, head: LogHead) {
        if self.written_head == Some(head) {
            return;
        }
        let result = self.overwrite_file(head);
        if let Err(error) = &result
            && !self.has_failed
        {
            tracing::error!(path = %self.path.display(), %error, "cannot record the end of the audit log");
        }
        self.has_failed = result.is_err();
    }

    fn overwrite_file(&mut self, head: LogHead) -> io::Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => SectorFile::open(&self.path)?,
        };
        file.write_value(&head)?;
        (self.file, self.written_head) = (Some(file), Some(head));
        Ok(())
    }
}
