//! What `frostproof sign` reports for each file, and its exit status.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    process::ExitCode,
    time::Instant,
};

use anyhow::Result;
use frostproof_check::escape_control_characters;
use frostproof_client::{Error, Problem};
use frostproof_protocol::{RefusalCode, RequestId};
use serde::Serialize;

use super::{
    output::{OutputOptions, print_diagnostic},
    signature_path::WriteError,
};

/// In increasing order of precedence for the exit status.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    Signed,
    AlreadySigned,
    TimedOut,
    Refused,
    Failed,
}

impl FileState {
    fn get_label(self) -> &'static str {
        match self {
            Self::Signed => "signed",
            Self::AlreadySigned => "already signed",
            Self::TimedOut => "timed out",
            Self::Refused => "refused",
            Self::Failed => "failed",
        }
    }
}

/// Why a file has no signature file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ErrorKind {
    TimedOut,
    /// The token was still valid when the run started.
    TokenExpired,
    Refused,
    Cancelled,
    InvalidResponse,
    WriteFailed,
    Other,
}

impl ErrorKind {
    pub fn get_state(self) -> FileState {
        match self {
            Self::TimedOut | Self::TokenExpired => FileState::TimedOut,
            Self::Refused | Self::Cancelled => FileState::Refused,
            _ => FileState::Failed,
        }
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::TimedOut | Self::TokenExpired => "no result",
            Self::Refused | Self::Cancelled | Self::Other => "not signed",
            Self::InvalidResponse => "not verified",
            Self::WriteFailed => "signed, but not saved",
        }
    }

    fn describe_next_step(self, generation: u32) -> Option<String> {
        Some(match self {
            Self::TimedOut => {
                "Acknowledged requests stay pending. Run the same command again to resume.".into()
            }
            Self::TokenExpired => "Run the same command again with a new token.".into(),
            Self::Refused => {
                "Once the cause of the refusal is removed, run again with --retry-refused.".into()
            }
            Self::Cancelled => format!(
                "A cancellation is final. To sign those files in new requests, run with --generation {}.",
                u64::from(generation) + 1
            ),
            Self::WriteFailed => {
                "Once the files can be written, run the same command again to save the signatures."
                    .into()
            }
            Self::InvalidResponse | Self::Other => return None,
        })
    }
}

#[derive(Serialize)]
pub struct FileReport {
    file: String,
    pub state: FileState,
    pub signature_file: Option<String>,
    pub request_id: Option<RequestId>,
    detail: Option<String>,
    #[serde(skip)]
    error_kind: Option<ErrorKind>,
    #[serde(skip)]
    started_at: Instant,
}

impl FileReport {
    pub fn new(path: &Path) -> Self {
        Self {
            file: path.display().to_string(),
            state: FileState::Failed,
            signature_file: None,
            request_id: None,
            detail: None,
            error_kind: None,
            started_at: Instant::now(),
        }
    }

    pub fn is_signed(&self) -> bool {
        self.state <= FileState::AlreadySigned
    }

    pub fn record_error(&mut self, error: anyhow::Error) {
        let (kind, request_id) = classify_error(&error, self.started_at);
        if kind != ErrorKind::WriteFailed {
            self.request_id = request_id;
        }
        (self.state, self.error_kind) = (kind.get_state(), Some(kind));
        self.detail = Some(format!("{error:#}"));
    }
}

/// `started_at` is the start of the run.
pub fn classify_error(
    error: &anyhow::Error,
    started_at: Instant,
) -> (ErrorKind, Option<RequestId>) {
    match error.downcast_ref() {
        Some(Error::Refused { id, code, .. }) if code == RefusalCode::Cancelled.as_str() => {
            (ErrorKind::Cancelled, Some(*id))
        }
        Some(Error::Refused { id, .. }) => (ErrorKind::Refused, Some(*id)),
        Some(Error::Timeout { id, .. }) => (ErrorKind::TimedOut, *id),
        Some(Error::Rejected(problem)) if has_expired_since(problem, started_at) => {
            (ErrorKind::TokenExpired, None)
        }
        Some(Error::InvalidSignature { id, .. }) => (ErrorKind::InvalidResponse, Some(*id)),
        Some(Error::InvalidResponse(_)) => (ErrorKind::InvalidResponse, None),
        _ if error.is::<WriteError>() => (ErrorKind::WriteFailed, None),
        _ => (ErrorKind::Other, None),
    }
}

/// A token that had expired before `started_at` is a final error, so that a loop of reruns ends.
/// A gateway gives the time since the expiry only in `detail`, for both kinds of token.
fn has_expired_since(problem: &Problem, started_at: Instant) -> bool {
    let age_seconds = (problem.detail.strip_suffix(" s ago"))
        .and_then(|text| text.rsplit_once(" expired ")?.1.parse::<u64>().ok());
    problem.status == 401 && age_seconds.is_some_and(|age| age <= started_at.elapsed().as_secs())
}

/// Prints the signature files to standard output, and what is missing to standard error.
pub fn print_reports(
    output: &OutputOptions,
    reports: &[FileReport],
    generation: u32,
) -> Result<ExitCode> {
    output.print_result(&serde_json::json!({"files": reports}), || {
        (reports
            .iter()
            .filter_map(|report| report.signature_file.as_ref()))
        .map(|path| escape_control_characters(path) + "\n")
        .collect()
    })?;

    let mut counts = BTreeMap::<FileState, u64>::new();
    let mut error_kinds = BTreeSet::new();
    for report in reports {
        *counts.entry(report.state).or_default() += 1;
        if let Some((kind, detail)) = report.error_kind.zip(report.detail.as_ref()) {
            print_diagnostic(&format!("{}: {}: {detail}", kind.get_label(), report.file));
            error_kinds.insert(kind);
        }
    }
    print_diagnostic(&format_counts(&counts));
    (error_kinds.into_iter())
        .filter_map(|kind| kind.describe_next_step(generation))
        .for_each(|line| print_diagnostic(&line));
    Ok(get_exit_code(&counts))
}

pub fn format_counts(counts: &BTreeMap<FileState, u64>) -> String {
    let parts = (counts.iter()).map(|(state, count)| format!("{count} {}", state.get_label()));
    match counts.is_empty() {
        true => "0 signed".to_owned(),
        false => Vec::from_iter(parts).join(", "),
    }
}

pub fn get_exit_code(counts: &BTreeMap<FileState, u64>) -> ExitCode {
    ExitCode::from(match counts.keys().last() {
        None | Some(FileState::Signed | FileState::AlreadySigned) => 0,
        Some(FileState::Failed) => 1,
        Some(FileState::Refused) => 3,
        Some(FileState::TimedOut) => 4,
    })
}
