//! The output of `sign --from`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use frostproof_client::{Error, Problem, SignedRequest};
use frostproof_formats::{DsseEnvelope, build_dsse_envelope};
use frostproof_protocol::{RequestId, Statement};
use serde::Serialize;

use super::{
    input::{Fields, InvalidLine, Line, ValidLine},
    progress::Progress,
};
use crate::client_commands::sign_report::{FileState, classify_error};

/// The output has the cause of every further line.
const MAX_DIAGNOSTIC_COUNT: u64 = 100;

pub type LineResult = Result<(ValidLine, Result<SignedRequest, Error>), InvalidLine>;

#[derive(Serialize)]
struct OutputLine {
    line: u64,
    #[serde(flatten)]
    fields: Fields,
    state: FileState,
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<RequestId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    envelope: Option<DsseEnvelope>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<String>,
}

pub struct Report {
    pub progress: Progress,
    pub counts: BTreeMap<FileState, u64>,
    /// The first line that the same command may still get signed.
    pub resume_line: Option<u64>,
    /// Why every further line would fail too.
    pub stop_cause: Option<String>,
    timeout: Duration,
    started_at: Instant,
    diagnostic_count: u64,
}

impl Report {
    pub fn new(progress: Progress, timeout: Duration) -> Self {
        Self {
            progress,
            counts: BTreeMap::new(),
            resume_line: None,
            stop_cause: None,
            timeout,
            started_at: Instant::now(),
            diagnostic_count: 0,
        }
    }

    /// Appends the line's JSON to `output`. `time_without_signature` also covers later lines, whose
    /// results wait for this one.
    pub fn encode_result(
        &mut self,
        result: LineResult,
        time_without_signature: Duration,
        output: &mut Vec<u8>,
    ) {
        let (line, result) = match result {
            Ok((ValidLine(line, request), Ok(signed))) => (line, Ok((request.statement, signed))),
            Ok((ValidLine(line, _), Err(error))) => {
                self.check_error(&line, &error, time_without_signature);
                (line, Err(error.into()))
            }
            Err(InvalidLine(line, error)) => (line, Err(error)),
        };
        self.progress.count_line(line.size_bytes);
        let mut entry = OutputLine {
            line: line.number,
            fields: line.fields,
            state: FileState::Signed,
            request_id: None,
            envelope: None,
            code: None,
            detail: None,
        };
        match result {
            Ok((statement, signed)) => {
                entry.request_id = Some(signed.id);
                entry.envelope = Some(build_envelope(&statement, &signed));
            }
            Err(error) => self.describe_error(&mut entry, &error),
        }
        *self.counts.entry(entry.state).or_default() += 1;
        serde_json::to_writer(&mut *output, &entry).expect("the writer is in memory");
        output.push(b'\n');
    }

    fn check_error(&mut self, line: &Line, error: &Error, time_without_signature: Duration) {
        let stop_cause = match error {
            // `Configuration` is also a CI provider's refusal to renew the ID token.
            Error::Rejected(Problem { status: 401, .. })
            | Error::Certificate(_)
            | Error::Configuration(_) => Some(error.to_string()),
            Error::Timeout { .. } => (time_without_signature >= self.timeout)
                .then(|| format!("no line was signed for {} s", self.timeout.as_secs())),
            _ => return,
        };
        self.resume_line.get_or_insert(line.number);
        self.stop_cause = self.stop_cause.take().or(stop_cause);
    }

    fn describe_error(&mut self, entry: &mut OutputLine, error: &anyhow::Error) {
        let (kind, request_id) = classify_error(error, self.started_at);
        let detail = format!("{error:#}");
        self.diagnostic_count += 1;
        if self.diagnostic_count <= MAX_DIAGNOSTIC_COUNT {
            let diagnostic = format!("{}: line {}: {detail}", kind.get_label(), entry.line);
            self.progress.print_diagnostic(&diagnostic);
        } else if self.diagnostic_count == MAX_DIAGNOSTIC_COUNT + 1 {
            (self.progress).print_diagnostic("further causes are only in the output's `detail`");
        }
        (entry.state, entry.request_id) = (kind.get_state(), request_id);
        entry.detail = Some(detail);
        if let Some(Error::Refused { code, .. } | Error::Rejected(Problem { code, .. })) =
            error.downcast_ref()
        {
            entry.code = Some(code.clone());
        }
    }
}

fn build_envelope(statement: &Statement, signed: &SignedRequest) -> DsseEnvelope {
    let Statement::Dsse {
        payload_type,
        payload,
    } = statement
    else {
        unreachable!("each line has a DSSE statement");
    };
    build_dsse_envelope(payload_type, payload, &signed.group_key, &signed.signature)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The results of the signed lines wait behind the line that times out.
    #[test]
    fn timeout_of_one_line_stops_the_run_only_if_no_later_line_was_signed_meanwhile() {
        let timeout = Duration::from_nanos(1);
        let error = Error::Timeout {
            id: None,
            cause: "the group lacks members".to_owned(),
        };
        let line = Line {
            number: 1,
            size_bytes: 1,
            fields: Fields::default(),
        };
        for (time_without_signature, is_stopped) in [(Duration::ZERO, false), (timeout, true)] {
            let mut report = Report::new(Progress::new(None), timeout);
            report.check_error(&line, &error, time_without_signature);
            assert_eq!(report.stop_cause.is_some(), is_stopped);
        }
    }
}
