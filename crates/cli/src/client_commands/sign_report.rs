//! What `frostproof sign` reports for each file, and its exit status.

use std::{collections::BTreeMap, path::Path, process::ExitCode};

use anyhow::Result;
use frostproof_check::escape_control_characters;
use frostproof_client::Error;
use frostproof_protocol::RequestId;
use serde::Serialize;

use super::output::{OutputOptions, print_diagnostic};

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

#[derive(Serialize)]
pub struct FileReport {
    file: String,
    pub state: FileState,
    pub signature_file: Option<String>,
    pub request_id: Option<RequestId>,
    detail: Option<String>,
}

impl FileReport {
    pub fn new(path: &Path) -> Self {
        Self {
            file: path.display().to_string(),
            state: FileState::Failed,
            signature_file: None,
            request_id: None,
            detail: None,
        }
    }

    pub fn is_signed(&self) -> bool {
        self.state <= FileState::AlreadySigned
    }

    pub fn record_failure(&mut self, error: &anyhow::Error) {
        self.state = FileState::Failed;
        self.detail = Some(format!("{error:#}"));
    }

    pub fn record_error(&mut self, error: &Error) {
        (self.state, self.request_id) = match error {
            Error::Refused { id, .. } => (FileState::Refused, Some(*id)),
            Error::Timeout { id, .. } => (FileState::TimedOut, *id),
            Error::InvalidSignature { id, .. } => (FileState::Failed, Some(*id)),
            _ => (FileState::Failed, None),
        };
        self.detail = Some(error.to_string());
    }
}

/// Prints the signature files to standard output, and what is missing to standard error.
pub fn print_reports(output: &OutputOptions, reports: &[FileReport]) -> Result<ExitCode> {
    output.print_result(&serde_json::json!({"files": reports}), || {
        (reports
            .iter()
            .filter_map(|report| report.signature_file.as_ref()))
        .map(|path| escape_control_characters(path) + "\n")
        .collect()
    })?;

    let mut counts = BTreeMap::<FileState, usize>::new();
    for report in reports {
        *counts.entry(report.state).or_default() += 1;
        if let Some(detail) = &report.detail {
            print_diagnostic(&format!("not signed: {}: {detail}", report.file));
        }
    }
    let summary: Vec<_> = (counts.iter())
        .map(|(state, count)| format!("{count} {}", state.get_label()))
        .collect();
    print_diagnostic(&summary.join(", "));
    if counts.contains_key(&FileState::TimedOut) {
        print_diagnostic(
            "Acknowledged requests stay pending. Run the same command again to resume.",
        );
    }
    if counts.contains_key(&FileState::Refused) {
        print_diagnostic(
            "Once the cause of the refusal is removed, run again with --retry-refused.",
        );
    }
    Ok(ExitCode::from(match counts.keys().last() {
        None | Some(FileState::Signed | FileState::AlreadySigned) => 0,
        Some(FileState::Failed) => 1,
        Some(FileState::Refused) => 3,
        Some(FileState::TimedOut) => 4,
    }))
}
