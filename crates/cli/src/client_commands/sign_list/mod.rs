//! `frostproof sign --from`: signs a list of digests of any length, in bounded memory.

mod input;
mod progress;
mod report;

use std::{
    cell::Cell,
    io::{self, Write},
    path::{Path, PathBuf},
    pin::pin,
    process::ExitCode,
    sync::Arc,
    task::{Poll, ready},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use frostproof_client::Client;
use frostproof_protocol::Name;
use futures::{StreamExt, stream};
use tokio::{sync::mpsc, time::interval};

use super::{
    connection::Connection,
    group_key::KeyPin,
    output::print_diagnostic,
    request_options::RequestOptions,
    sign_report::{FileState, format_counts, get_exit_code},
};
use input::{LineReader, ParsedLine, RequestBuilder};
use progress::Progress;
use report::Report;

const MAX_QUEUED_LINE_COUNT: usize = 2000;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct ListOptions {
    /// Sign the JSON lines {"group", "name", "digest"} of FILE, or of standard input for `-`, as a
    /// backfill, and print one JSON line for each
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with_all = ["files", "digest", "retry_refused"]
    )]
    pub from: Option<PathBuf>,
    /// Skip the lines before this one, to resume quickly
    #[arg(
        long,
        value_name = "N",
        conflicts_with = "files",
        default_value_t = 1,
        value_parser = clap::value_parser!(u64).range(1..)
    )]
    pub start_line: u64,
}

pub async fn sign_list(
    path: &Path,
    start_line: u64,
    group: Option<&Name>,
    mut options: RequestOptions,
    key_pin: &KeyPin,
    connection: &Connection,
) -> Result<ExitCode> {
    options.backfill = true;
    let mut client_options = connection.build_options()?;
    let manifest = key_pin.load_all_keys(group, &mut client_options.pinned_keys)?;
    let builder = RequestBuilder {
        requester_key: options.load_requester_key()?,
        options,
        group: group.cloned(),
        manifest,
        validated_groups: Default::default(),
    };
    frostproof_node::raise_open_file_limit()?;
    let client = Arc::new(Client::new(client_options)?);
    let (reader, input_bytes) =
        LineReader::open(path, start_line).with_context(|| path.display().to_string())?;
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_LINE_COUNT);
    let reader_thread = thread::spawn(move || send_lines(reader, builder, sender));

    let timeout = connection.get_signing_timeout();
    let mut report = Report::new(Progress::new(input_bytes), timeout);
    let (is_stopped, is_complete) = (Cell::new(false), Cell::new(false));
    let lines = stream::poll_fn(|context| {
        is_complete.set(receiver.is_closed() && receiver.is_empty());
        if is_stopped.get() {
            return Poll::Ready(None);
        }
        let line = ready!(receiver.poll_recv(context));
        is_complete.set(line.is_none());
        Poll::Ready(line)
    });
    let results = client.clone().sign_in_order(lines, timeout);
    let mut results = pin!(results.ready_chunks(MAX_QUEUED_LINE_COUNT));
    let (mut progress_timer, mut output) = (interval(PROGRESS_INTERVAL), Vec::new());
    loop {
        tokio::select! {
            results = results.next() => {
                let Some(results) = results else { break };
                output.clear();
                let time_without_signature = client.get_time_without_signature();
                for result in results {
                    report.encode_result(result, time_without_signature, &mut output);
                }
                io::stdout().write_all(&output).context(
                    "cannot write to standard output; the same command gets the signatures again",
                )?;
                is_stopped.set(report.stop_cause.is_some());
            }
            _ = progress_timer.tick() => report.progress.draw_status(),
        }
    }

    let duration = report.progress.finish();
    print_diagnostic(&format!("{} in {duration}", format_counts(&report.counts)));
    if report.counts.contains_key(&FileState::Refused) {
        print_diagnostic(
            "A refusal is final. To sign those lines in new requests, raise --generation.",
        );
    }
    if let Some(cause) = report.stop_cause.filter(|_| !is_complete.get()) {
        print_diagnostic(&format!("The rest of the input was not read: {cause}"));
    }
    if let Some(line) = report.resume_line {
        print_diagnostic(&format!(
            "Acknowledged requests stay pending. To resume, run again with --start-line {line}."
        ));
    }
    if is_complete.get() {
        (reader_thread.join().expect("the reader does not panic"))
            .with_context(|| path.display().to_string())?;
    }
    Ok(get_exit_code(&report.counts))
}

/// Runs on a thread of its own, since a pipe can block for any time.
fn send_lines(
    mut reader: LineReader,
    mut builder: RequestBuilder,
    sender: mpsc::Sender<ParsedLine>,
) -> io::Result<()> {
    while let Some(line) = reader.read_line(&mut builder)?
        && sender.blocking_send(line).is_ok()
    {}
    Ok(())
}
