//! `frostproof sign`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::Result;
use frostproof_client::{Client, Error, SignRequest, SignedRequest};
use frostproof_formats::{FILE_NAMESPACE, NameCheck, create_statement, encode_signature_file};
use frostproof_protocol::{Canonical, Format, Hash, Name, Priority, PublicKey, SigningKey};
use frostproof_provision::{load_signing_key, map_in_parallel};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::task::JoinSet;

use super::{
    connection::Connection,
    group_key::KeyPin,
    input_file::InputFile,
    output::OutputOptions,
    sign_report::{FileReport, FileState, print_reports},
    signature_path::*,
};

/// How often `--retry-refused` can replace the request of one statement, over all runs.
const MAX_RETRY_COUNT: u32 = 100;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 all signed, 1 failed, 2 bad usage, 3 refused, 4 timed out.")]
pub struct Arguments {
    /// The group that signs
    #[arg(long)]
    group: Name,
    /// dsse (writes FILE.dsse.json), sshsig or raw (write FILE.sig)
    #[arg(long, default_value = "dsse", value_parser = parse_format)]
    format: Format,
    /// The namespace of an sshsig signature [default: file]
    #[arg(long)]
    namespace: Option<String>,
    /// A label to list the requests by
    #[arg(long, value_name = "LABEL")]
    release: Option<String>,
    /// Yield to other requests
    #[arg(long)]
    backfill: bool,
    /// Let the gateway refuse a request that is unsigned after this long [default: one day]
    #[arg(long, value_name = "SECONDS")]
    deadline_seconds: Option<u64>,
    /// Submit new requests for files that an earlier run had refused
    #[arg(long)]
    retry_refused: bool,
    /// Authorize the requests with this key, which the manifest lists as a requester
    #[arg(long, value_name = "FILE", requires = "manifest")]
    requester_key: Option<PathBuf>,
    #[command(flatten)]
    key_pin: KeyPin,
    /// Signature files of other files in the list are skipped
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

/// What a run knows about its group.
struct GroupContext {
    key: PublicKey,
    /// The descriptor hash and the requester key, if the client signs its own authorizations.
    requester: Option<(Hash, SigningKey)>,
}

impl Arguments {
    pub async fn run(self) -> Result<ExitCode> {
        if self.namespace.is_some() && self.format != Format::Sshsig {
            let message = format!(
                "--namespace needs --format sshsig, but the format is {}\n",
                self.format
            );
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message).exit();
        }
        let pinned = self.key_pin.load_key(Some(&self.group))?;
        let requester_key = self
            .requester_key
            .as_ref()
            .map(load_signing_key)
            .transpose()?;
        let mut options = self.connection.build_options()?;
        options
            .pinned_keys
            .extend(pinned.key.map(|key| (self.group.clone(), key)));
        let client = Client::new(options)?;
        let paths = select_signed_files(&self.files);
        let mut reports: Vec<_> = paths.iter().map(|path| FileReport::new(path)).collect();
        match client.get_group_key(&self.group).await {
            Ok(key) => {
                let requester = pinned
                    .group
                    .map(|group| group.descriptor_hash)
                    .zip(requester_key);
                self.sign_files(
                    &client,
                    &GroupContext { key, requester },
                    &paths,
                    &mut reports,
                )
                .await;
            }
            Err(error) => reports
                .iter_mut()
                .for_each(|report| report.record_error(&error)),
        }
        for (report, path) in reports.iter_mut().zip(paths) {
            if report.is_signed() {
                report.signature_file = Some(
                    build_signature_path(path, self.format)
                        .display()
                        .to_string(),
                );
            }
        }
        print_reports(&self.output, &reports)
    }

    async fn sign_files(
        &self,
        client: &Client,
        group: &GroupContext,
        paths: &[&Path],
        reports: &mut [FileReport],
    ) {
        let progress = create_progress_bar("reading", paths.len());
        let prepared = map_in_parallel(paths, 1, |path| {
            let request = self.prepare_request(path, group);
            progress.inc(1);
            request
        });
        progress.finish_and_clear();
        let (mut file_indexes, mut requests) = (Vec::new(), Vec::new());
        for (file_index, request) in prepared.into_iter().enumerate() {
            match request {
                Ok(Some(request)) => {
                    file_indexes.push(file_index);
                    requests.push(request);
                }
                Ok(None) => reports[file_index].state = FileState::AlreadySigned,
                Err(error) => reports[file_index].record_failure(&error),
            }
        }

        let progress = create_progress_bar("signing", requests.len());
        let (started_at, timeout) = (Instant::now(), self.connection.get_signing_timeout());
        let mut writes = JoinSet::new();
        for retry_count in 0..=MAX_RETRY_COUNT {
            for request in &mut requests {
                request.idempotency_key = derive_idempotency_key(request, retry_count);
            }
            let (mut retry_indexes, mut retry_requests) = (Vec::new(), Vec::new());
            let handle_result = |index: usize, result: Result<SignedRequest, Error>| {
                let (file_index, request) = (file_indexes[index], &requests[index]);
                let report = &mut reports[file_index];
                match result {
                    Ok(signed) => {
                        report.request_id = Some(signed.id);
                        let path = build_signature_path(paths[file_index], self.format);
                        let bytes = encode_signature_file(
                            &request.statement,
                            &signed.group_key,
                            &signed.signature,
                        );
                        // Creating a file costs as much as verifying its signature, so the two overlap.
                        writes.spawn_blocking(move || {
                            (file_index, write_signature_file(&path, &bytes))
                        });
                    }
                    // A refusal during this run is final, so one run adds one request at most.
                    Err(Error::Refused {
                        is_replayed: true, ..
                    }) if self.retry_refused && retry_count < MAX_RETRY_COUNT => {
                        retry_indexes.push(file_index);
                        retry_requests.push(request.clone());
                        return;
                    }
                    Err(error) => report.record_error(&error),
                }
                progress.inc(1);
            };
            let remaining_timeout = timeout.saturating_sub(started_at.elapsed());
            client
                .sign_batch(&requests, remaining_timeout, handle_result)
                .await;
            (file_indexes, requests) = (retry_indexes, retry_requests);
            if requests.is_empty() {
                break;
            }
        }
        for (file_index, result) in writes.join_all().await {
            match result {
                Ok(()) => reports[file_index].state = FileState::Signed,
                Err(error) => reports[file_index].record_failure(&error),
            }
        }
        progress.finish_and_clear();
    }

    /// Returns `None` if the file already has a valid signature file.
    fn prepare_request(&self, path: &Path, group: &GroupContext) -> Result<Option<SignRequest>> {
        let signature_path = build_signature_path(path, self.format);
        let namespace = self.namespace.as_deref().unwrap_or(FILE_NAMESPACE);
        let mut file = InputFile::new(path);
        if verify_file(
            &mut file,
            &signature_path,
            &[self.format],
            namespace,
            &group.key,
        )
        .is_ok_and(|name_check| name_check != NameCheck::Skipped)
        {
            return Ok(None);
        }
        let statement = create_statement(self.format, file.get_name()?, namespace, &mut file)?;
        let mut request = SignRequest {
            deadline_seconds: self.deadline_seconds,
            priority: if self.backfill {
                Priority::Backfill
            } else {
                Priority::Normal
            },
            release: self.release.clone(),
            ..SignRequest::new(self.group.clone(), statement)
        };
        if let Some((descriptor_hash, requester_key)) = &group.requester {
            request.sign_authorization(*descriptor_hash, requester_key);
        }
        Ok(Some(request))
    }
}

/// Depends on neither the machine nor the directory, so that a rerun anywhere reattaches. A change
/// to this derivation makes a rerun with a newer release of frostproof submit duplicates.
fn derive_idempotency_key(request: &SignRequest, retry_count: u32) -> String {
    let release = request.release.as_deref().unwrap_or_default();
    let input = [&request.statement.compute_hash().0, release.as_bytes()].concat();
    format!("sign-{}-{retry_count}", Hash::digest(&input))
}

/// The bar is drawn on standard error, and only if that is a terminal.
fn create_progress_bar(phase: &'static str, file_count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len} files, {elapsed}")
        .expect("the template is valid");
    let progress = ProgressBar::new(file_count as u64)
        .with_style(style)
        .with_message(phase);
    progress.tick();
    progress
}
