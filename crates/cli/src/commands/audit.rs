//! `frostproof audit`: verifies and searches a signer's audit log, offline.

use std::{collections::VecDeque, path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use frostproof_protocol::{Hash, Name, RequestId};
use frostproof_signer::audit::{
    AUDIT_DIRECTORY, Entry, Event, LogSummary, Record, StatementSummary, read_log,
};
use jiff::Timestamp;

use crate::client_commands::output::{OutputOptions, format_table, format_time};

#[derive(Subcommand)]
pub enum Command {
    /// Verify the hash chain, and print its last hash
    Verify {
        #[command(flatten)]
        log: LogOptions,
        /// Fail unless the chain contains this hash, which an earlier run printed
        #[arg(long, value_name = "HASH")]
        expect_hash: Option<Hash>,
    },
    /// Verify the hash chain, and print the records that match every filter
    Search {
        #[command(flatten)]
        log: LogOptions,
        #[command(flatten)]
        filter: Filter,
        /// Print at most this many records, the newest
        #[arg(long, default_value_t = 1000)]
        limit: usize,
    },
}

#[derive(Args)]
pub struct LogOptions {
    /// The signer's data_dir
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(Args)]
pub struct Filter {
    /// The group id
    #[arg(long)]
    group: Option<Name>,
    /// Text that a subject name contains; also finds each record whose list of names is incomplete
    #[arg(long)]
    name: Option<String>,
    /// The requester's name in the manifest
    #[arg(long)]
    requester: Option<Name>,
    /// The request id, as the coordinator stated it; a repetition by the same requester has no record
    #[arg(long, value_name = "ID")]
    request_id: Option<RequestId>,
    /// The statement's hash; also finds the counts of its repetitions
    #[arg(long, value_name = "HASH")]
    statement_hash: Option<Hash>,
    /// The kind of record
    #[arg(long, value_parser = ["signed", "declined", "repeated", "accused_member", "accused", "excluded"])]
    event: Option<String>,
    /// The earliest time, such as 2030-01-31T00:00:00Z
    #[arg(long, value_name = "TIME")]
    since: Option<Timestamp>,
    /// The time before which the records end
    #[arg(long, value_name = "TIME")]
    until: Option<Timestamp>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Verify { log, expect_hash } => verify_log(&log, expect_hash)?,
            Self::Search { log, filter, limit } => search_log(&log, &filter, limit)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Filter {
    fn matches_recorded_names(&self, event: &Event) -> bool {
        let mut names = (event.get_statement().into_iter())
            .flat_map(|item| item.names.iter().chain(&item.digest));
        (self.name.as_ref()).is_none_or(|text| names.any(|name| name.contains(text)))
    }

    fn matches(&self, record: &Record) -> bool {
        let event = &record.event;
        let statement = event.get_statement();
        let unix_ms = record.unix_ms.cast_signed();
        !matches!(event, Event::Segment { .. })
            && is_unset_or_equal(self.group.as_ref(), event.get_group())
            && is_unset_or_equal(
                self.requester.as_ref(),
                statement.map(|item| &item.requester),
            )
            && is_unset_or_equal(self.request_id, statement.map(|item| item.request_id))
            && is_unset_or_equal(self.statement_hash, event.get_statement_hash())
            && is_unset_or_equal(self.event.as_deref(), Some(describe_kind(event)))
            && (self.matches_recorded_names(event)
                || statement.is_some_and(StatementSummary::has_incomplete_names))
            && (self.since).is_none_or(|since| unix_ms >= since.as_millisecond())
            && (self.until).is_none_or(|until| unix_ms < until.as_millisecond())
    }
}

fn is_unset_or_equal<T: PartialEq>(expected: Option<T>, actual: Option<T>) -> bool {
    expected.is_none() || expected == actual
}

fn verify_log(log: &LogOptions, expected_hash: Option<Hash>) -> Result<()> {
    let mut has_expected_hash = false;
    let summary = read_log(&log.data_dir.join(AUDIT_DIRECTORY), |entry| {
        has_expected_hash |= Some(entry.hash) == expected_hash;
    })?;
    if let Some(hash) = expected_hash {
        ensure!(
            has_expected_hash || summary.continues_from == expected_hash,
            "the chain does not contain the hash {hash}: the log was truncated or replaced"
        );
    }
    log.output
        .print_result(&summary, || format_summary(&summary))
}

fn format_summary(summary: &LogSummary) -> String {
    let text = format!(
        "The hash chain is intact.\nrecords: {}\nsegments: {}\nlast hash: {}\n",
        summary.record_count, summary.segment_count, summary.head_hash
    );
    text + &format_notes(summary)
}

fn format_notes(summary: &LogSummary) -> String {
    let mut text = String::new();
    if let Some(hash) = summary.continues_from {
        text += &format!("note: earlier segments are absent; their last hash must be {hash}\n");
    }
    for tail in &summary.torn_tails {
        text += &format!(
            "note: {} ends in {} bytes of an interrupted write, which are not part of the chain\n",
            tail.path.display(),
            tail.byte_count
        );
    }
    text
}

fn search_log(log: &LogOptions, filter: &Filter, limit: usize) -> Result<()> {
    let mut entries = VecDeque::new();
    let mut omitted_count = 0_u64;
    let summary = read_log(&log.data_dir.join(AUDIT_DIRECTORY), |entry| {
        if filter.matches(&entry.record) {
            entries.push_back(entry);
        }
        if entries.len() > limit {
            entries.pop_front();
            omitted_count += 1;
        }
    })?;
    eprint!("{}", format_notes(&summary));
    let uncertain_count = (entries.iter())
        .filter(|entry| !filter.matches_recorded_names(&entry.record.event))
        .count();
    if uncertain_count > 0 {
        eprintln!(
            "note: {uncertain_count} of these records may not match --name: their lists of names are incomplete"
        );
    }
    if omitted_count > 0 {
        eprintln!("note: --limit {limit} omits {omitted_count} earlier matches");
    }
    log.output.print_result(&entries, || {
        let headings = ["TIME", "EVENT", "GROUP", "STATEMENT", "DETAIL"];
        format_table(headings, entries.iter().map(format_row))
    })
}

fn format_row(Entry { record, .. }: &Entry) -> [String; 5] {
    let event = &record.event;
    let detail = match event {
        Event::Segment { .. } => String::new(),
        Event::Signed { statement } => {
            format!(
                "{} for {}",
                describe_subjects(statement),
                statement.requester
            )
        }
        Event::Declined { reason, statement } => {
            format!(
                "{} for {}: {reason:?}",
                describe_subjects(statement),
                statement.requester
            )
        }
        Event::Repeated { count, .. } => format!("further rounds: {count}"),
        Event::AccusedMember {
            member, case_id, ..
        } => format!("{member} in case {case_id}"),
        Event::Accused { case_id, .. } => format!("case {case_id}"),
        Event::Excluded { evidence_id, .. } => format!("evidence {evidence_id}"),
    };
    [
        format_time(Some(record.unix_ms)),
        describe_kind(event).to_owned(),
        event.get_group().map_or("-".to_owned(), Name::to_string),
        (event.get_statement_hash()).map_or("-".to_owned(), |hash| hash.to_string()),
        detail,
    ]
}

fn describe_subjects(statement: &StatementSummary) -> String {
    let subjects = (statement.digest.clone()).unwrap_or_else(|| statement.names.join(", "));
    let mut text = format!("{} [{subjects}]", statement.format);
    if statement.has_incomplete_names() {
        text += &format!(" (incomplete list of {})", statement.name_count);
    }
    text
}

fn describe_kind(event: &Event) -> &'static str {
    match event {
        Event::Segment { .. } => "segment",
        Event::Signed { .. } => "signed",
        Event::Declined { .. } => "declined",
        Event::Repeated { .. } => "repeated",
        Event::AccusedMember { .. } => "accused_member",
        Event::Accused { .. } => "accused",
        Event::Excluded { .. } => "excluded",
    }
}
