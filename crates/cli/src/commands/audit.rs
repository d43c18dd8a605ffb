//! `frostproof audit`: verifies and searches a signer's audit log, offline.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use frostproof_protocol::{Hash, Name, RequestId, Signed, wire::HistoryQuery};
use frostproof_provision::{approvals::Approvals, load_signing_key, read_node_manifest};
use frostproof_signer::Config;
use frostproof_signer::audit::{
    self, AUDIT_DIRECTORY, Entry, Event, LogSummary, LostEnd, Rollback, StatementSummary, TornTail,
    read_log,
};
use jiff::Timestamp;

use crate::client_commands::output::{OutputOptions, format_table, format_time};

#[derive(Subcommand)]
pub enum Command {
    /// Verify the hash chain, and print its last hash
    Verify {
        #[command(flatten)]
        log: LogOptions,
        /// Fail unless the chain contains this hash, which an earlier run printed; accepts the losses before it
        #[arg(long, value_name = "HASH")]
        expect_hash: Option<Hash>,
    },
    /// Print the records that match every filter, and verify the segments that may hold one
    Search {
        #[command(flatten)]
        log: LogOptions,
        #[command(flatten)]
        filter: Filter,
        /// Print at most this many records, the newest
        #[arg(long, default_value_t = 1000)]
        limit: usize,
        /// Read and verify the whole chain, without the index
        #[arg(long)]
        full_scan: bool,
    },
    /// Print this member's signed list of a group's statements, as `history export` collects it
    History {
        /// The signer's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long)]
        group: Name,
        /// The checker's nonce
        #[arg(long, value_name = "HEX")]
        nonce: Hash,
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
    /// A whole subject name, or a digest such as sha256:HEX; indexed, unlike --name; also finds incomplete lists
    #[arg(long, value_name = "TEXT")]
    subject: Option<String>,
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
            Self::Search {
                log,
                filter,
                limit,
                full_scan,
            } => search_log(&log, &filter.into(), limit, full_scan)?,
            Self::History {
                config,
                group,
                nonce,
            } => print_history(&Config::load(config)?, group, nonce)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn print_history(config: &Config, group: Name, nonce: Hash) -> Result<()> {
    let (key, directory) = (
        load_signing_key(&config.key_file)?,
        config.data_dir.join(AUDIT_DIRECTORY),
    );
    let manifest = read_node_manifest(&config.manifest, &config.data_dir)?;
    let approvals = Approvals::load(&config.get_approvals_path())?;
    let descriptor_hash = (manifest.get_group(&group))
        .map(|group| group.descriptor_hash)
        .filter(|hash| {
            approvals
                .list_descriptor_hashes()
                .any(|other| other == *hash)
        })
        .with_context(|| {
            format!(
                "--group is {group}, but this signer's manifest or its approvals lack that group"
            )
        })?;
    let mut next_cursor = Some(0);
    while let Some(cursor) = next_cursor {
        let group = group.clone();
        let page = audit::read_history_page(
            &directory,
            HistoryQuery {
                group,
                descriptor_hash,
                nonce,
                cursor,
            },
        )?;
        next_cursor = page.next_cursor;
        println!("{}", serde_json::to_string(&Signed::sign(page, &key))?);
    }
    Ok(())
}

impl From<Filter> for audit::Filter {
    fn from(filter: Filter) -> Self {
        let get_unix_ms = |time: Timestamp| u64::try_from(time.as_millisecond()).unwrap_or(0);
        Self {
            group: filter.group,
            name: filter.name,
            subject: filter.subject,
            requester: filter.requester,
            request_id: filter.request_id,
            statement_hash: filter.statement_hash,
            event: filter.event,
            unix_ms: Some(
                filter.since.map_or(0, get_unix_ms)..filter.until.map_or(u64::MAX, get_unix_ms),
            ),
        }
    }
}

fn verify_log(log: &LogOptions, expected_hash: Option<Hash>) -> Result<()> {
    // Each loss that the signer has recorded starts a segment.
    let mut previous_hash = audit::INITIAL_HASH;
    let (mut loss_count, mut accepted_loss_count) = (0, None);
    let mut expected_unix_ms = None;
    let mut last_unix_ms = None;
    let summary = read_log(&log.data_dir.join(AUDIT_DIRECTORY), |entry| {
        last_unix_ms = Some(entry.record.unix_ms);
        if let Event::Segment {
            surviving_hash: Some(hash),
            ..
        } = entry.record.event
        {
            loss_count += usize::from(previous_hash == hash);
        }
        if Some(entry.hash) == expected_hash {
            (accepted_loss_count, expected_unix_ms) = (Some(loss_count), last_unix_ms);
        }
        previous_hash = entry.hash;
    })?;
    if let Some(hash) = expected_hash {
        ensure!(
            accepted_loss_count.is_some() || summary.continues_from == expected_hash,
            "the chain does not contain the hash {hash}: the log was truncated or replaced"
        );
    }
    match summary.lost_ends[accepted_loss_count.unwrap_or(0)..].last() {
        Some(end) if end.surviving_hash == summary.head_hash => bail!("{end}"),
        Some(end) => bail!(
            "{end}; the rest of the chain is intact, and --expect-hash {} accepts this loss",
            summary.head_hash
        ),
        None => {}
    }
    if let Some(rollback) = &summary.rollback {
        let is_later = |unix_ms| unix_ms > Some(rollback.detected_at_unix_ms);
        let remedy = match is_later(last_unix_ms) {
            true => format!("--expect-hash {}", summary.head_hash),
            false => "--expect-hash with the hash of a later record".to_owned(),
        };
        ensure!(
            is_later(expected_unix_ms),
            "{rollback}; the rest of the chain is intact, and {remedy} accepts this loss"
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
    text + &format_notes(
        summary.continues_from,
        &summary.torn_tails,
        &summary.lost_ends,
        summary.rollback.as_ref(),
        &summary.conflicting_paths,
    )
}

fn format_notes(
    continues_from: Option<Hash>,
    torn_tails: &[TornTail],
    lost_ends: &[LostEnd],
    rollback: Option<&Rollback>,
    conflicting_paths: &[PathBuf],
) -> String {
    let mut text = String::new();
    if let Some(hash) = continues_from {
        text += &format!("note: earlier segments are absent; their last hash must be {hash}\n");
    }
    for tail in torn_tails {
        text += &format!(
            "note: {} ends in {} bytes of an interrupted write, which are not part of the chain\n",
            tail.path.display(),
            tail.byte_count
        );
    }
    for end in lost_ends {
        text += &format!("note: {end}\n");
    }
    if let Some(rollback) = rollback {
        text += &format!("note: {rollback}\n");
    }
    for path in conflicting_paths {
        text += &format!(
            "note: {} is another version of its segment; it was not read, and may hold other records\n",
            path.display()
        );
    }
    text
}

fn search_log(
    log: &LogOptions,
    filter: &audit::Filter,
    limit: usize,
    is_full_scan: bool,
) -> Result<()> {
    let result = audit::search_log(
        &log.data_dir.join(AUDIT_DIRECTORY),
        filter,
        limit,
        is_full_scan,
    )?;
    let (entries, omitted_count) = (result.entries, result.omitted_count);
    eprint!(
        "{}",
        format_notes(
            result.continues_from,
            &result.torn_tails,
            &result.lost_ends,
            result.rollback.as_ref(),
            &result.conflicting_paths
        )
    );
    for path in &result.damaged_index_paths {
        eprintln!(
            "note: {} is damaged, so its segments were read instead; delete it, and the signer rebuilds it",
            path.display()
        );
    }
    let uncertain_count = (entries.iter())
        .filter(|entry| !filter.matches_recorded_subjects(&entry.record.event))
        .count();
    if uncertain_count > 0 {
        eprintln!(
            "note: {uncertain_count} of these records may not match --name or --subject: their lists are incomplete, or release 0.3.0 or earlier wrote them without digests"
        );
    }
    if omitted_count > 0 {
        eprintln!("note: --limit {limit} omits {omitted_count} or more earlier matches");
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
        event.get_kind().to_owned(),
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
