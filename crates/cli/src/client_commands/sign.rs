//! `frostproof sign`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::Result;
use frostproof_client::{Client, Error, SignRequest, SignedRequest};
use frostproof_formats::{
    ExistingSignature, FILE_NAMESPACE, HashAlgorithm, OPENPGP_KEY_UNIX_SECONDS,
    create_next_statement, create_openpgp_statement, create_statement, encode_signature_file,
    validate_statement,
};
use frostproof_protocol::{
    Canonical, Format, Hash, Name, Priority, PublicKey, SigningKey, Statement,
};
use frostproof_provision::{load_signing_key, map_in_parallel};
use frostproof_store::derive_request_id;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::task::JoinSet;

use super::{
    connection::Connection,
    file_selection::{SelectedFile, select_files},
    group_key::KeyPin,
    input_file::{GivenDigest, InputFile},
    output::OutputOptions,
    sign_report::{FileReport, FileState, print_reports},
    signature_path::*,
};

/// How often `--retry-refused` can replace the request of one statement, over all runs.
const MAX_RETRY_COUNT: u32 = 100;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 all signed, 1 failed, 2 bad usage, 3 refused, 4 timed out.")]
pub struct Arguments {
    /// The group that signs
    #[arg(long)]
    group: Name,
    /// dsse (writes FILE.dsse.json), sshsig or raw (FILE.sig), openpgp (FILE.asc) or minisign (FILE.minisig)
    #[arg(long, default_value = "dsse")]
    format: Format,
    /// The namespace of an sshsig signature [default: file]
    #[arg(long)]
    namespace: Option<String>,
    /// Put the text into an openpgp signature file, as in apt's InRelease
    #[arg(long)]
    cleartext: bool,
    /// Sign this digest under the name of the one FILE, which need not exist
    #[arg(long, value_name = "ALGORITHM:HEX")]
    digest: Option<GivenDigest>,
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
        if let Some(message) = self.find_usage_error() {
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message + "\n").exit();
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
        let files = select_files(&self.files, Some(self.format));
        let mut reports: Vec<_> = files
            .iter()
            .map(|file| FileReport::new(file.path))
            .collect();
        match client.get_group_key(&self.group).await {
            Ok(key) => {
                let requester = pinned
                    .group
                    .map(|group| group.descriptor_hash)
                    .zip(requester_key);
                self.sign_files(
                    &client,
                    &GroupContext { key, requester },
                    &files,
                    &mut reports,
                )
                .await;
            }
            Err(error) => reports
                .iter_mut()
                .for_each(|report| report.record_error(&error)),
        }
        for (report, file) in reports.iter_mut().zip(files) {
            if report.is_signed() {
                report.signature_file = Some(
                    build_signature_path(file.path, self.format)
                        .display()
                        .to_string(),
                );
            }
        }
        print_reports(&self.output, &reports)
    }

    fn find_usage_error(&self) -> Option<String> {
        let format = self.format;
        for (option, is_given, required_format) in [
            ("--namespace", self.namespace.is_some(), Format::Sshsig),
            ("--cleartext", self.cleartext, Format::Openpgp),
        ] {
            if is_given && format != required_format {
                return Some(format!(
                    "{option} needs --format {required_format}, but the format is {format}"
                ));
            }
        }
        let algorithm = self.digest.as_ref()?.algorithm;
        if self.files.len() > 1 {
            return Some(format!(
                "--digest applies to one FILE, but {} are given",
                self.files.len()
            ));
        }
        let (algorithms, expected): (&[_], _) = match format {
            Format::Dsse => return None,
            Format::Sshsig => (
                &[HashAlgorithm::SHA256, HashAlgorithm::SHA512],
                "sha256 or sha512",
            ),
            Format::Minisign => (&[HashAlgorithm::BLAKE2B], "blake2b"),
            Format::Raw | Format::Openpgp => (&[], "the file itself"),
        };
        (!algorithms.contains(&algorithm)).then(|| {
            format!(
                "--digest is {}, but the format {format} needs {expected}",
                algorithm.name
            )
        })
    }

    async fn sign_files(
        &self,
        client: &Client,
        group: &GroupContext,
        files: &[SelectedFile<'_>],
        reports: &mut [FileReport],
    ) {
        let progress = create_progress_bar("reading", files.len());
        let prepared = map_in_parallel(files, 1, |file| {
            let request = file
                .check_conflict()
                .and_then(|()| self.prepare_request(file.path, group));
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
        let mut retry_counts = vec![0; files.len()];
        while !requests.is_empty() {
            for (request, &file_index) in requests.iter_mut().zip(&file_indexes) {
                request.idempotency_key = derive_idempotency_key(request, retry_counts[file_index]);
            }
            // After a failed look-up nothing is replaced, and the submission reports the cause.
            let is_replaceable = match self.retry_refused {
                true => find_stored_requests(client, &requests)
                    .await
                    .unwrap_or_default(),
                false => Vec::new(),
            };
            let mut next_requests = Vec::new();
            let handle_result = |index: usize, result: Result<SignedRequest, Error>| {
                let (file_index, request) = (file_indexes[index], &requests[index]);
                let (report, retry_count) =
                    (&mut reports[file_index], &mut retry_counts[file_index]);
                let file_name = files[file_index]
                    .path
                    .file_name()
                    .unwrap_or_default()
                    .to_string_lossy();
                if let Ok(signed) = &result
                    && let Some(statement) =
                        create_next_statement(&request.statement, &signed.signature, &file_name)
                {
                    *retry_count = 0;
                    return next_requests.push((file_index, self.create_request(statement, group)));
                }
                match result {
                    Ok(signed) => {
                        report.request_id = Some(signed.id);
                        let path = build_signature_path(files[file_index].path, self.format);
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
                    Err(Error::Refused { .. })
                        if is_replaceable.get(index) == Some(&true)
                            && *retry_count < MAX_RETRY_COUNT =>
                    {
                        *retry_count += 1;
                        return next_requests.push((file_index, request.clone()));
                    }
                    Err(error) => report.record_error(&error),
                }
                progress.inc(1);
            };
            let remaining_timeout = timeout.saturating_sub(started_at.elapsed());
            client
                .sign_batch(&requests, remaining_timeout, handle_result)
                .await;
            (file_indexes, requests) = next_requests.into_iter().unzip();
        }
        for (file_index, result) in writes.join_all().await {
            match result {
                Ok(()) => reports[file_index].state = FileState::Signed,
                Err(error) => reports[file_index].record_failure(&error),
            }
        }
        progress.finish_and_clear();
    }

    /// Returns `None` if the signature file already holds the signature that the request would get.
    fn prepare_request(&self, path: &Path, group: &GroupContext) -> Result<Option<SignRequest>> {
        let signature_path = build_signature_path(path, self.format);
        let namespace = self.namespace.as_deref().unwrap_or(FILE_NAMESPACE);
        let mut file = InputFile::new(path, self.digest.as_ref());
        let file_name = file.get_name()?;
        let existing = read_signature_bytes(&signature_path)
            .ok()
            .and_then(ExistingSignature::parse);
        if let Some(algorithm) = existing
            .as_ref()
            .and_then(ExistingSignature::get_hash_algorithm)
        {
            file.include_algorithm(algorithm);
        }
        let statement = if self.format == Format::Openpgp {
            // Not the current time, so that a rerun yields the same statement.
            let unix_seconds = file
                .get_modified_unix_seconds()?
                .max(OPENPGP_KEY_UNIX_SECONDS);
            Statement::Openpgp(create_openpgp_statement(
                self.cleartext,
                unix_seconds,
                &mut file,
            )?)
        } else {
            create_statement(self.format, file_name, namespace, &mut file)?
        };
        validate_statement(&statement)?;
        if let Some(existing) = existing
            && let Some(bytes) =
                existing.encode_verified(statement.clone(), &group.key, file_name, &mut file)
        {
            if bytes != existing.get_bytes() {
                write_signature_file(&signature_path, &bytes)?;
            }
            return Ok(None);
        }
        Ok(Some(self.create_request(statement, group)))
    }

    fn create_request(&self, statement: Statement, group: &GroupContext) -> SignRequest {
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
        request
    }
}

/// Returns for each request whether its idempotency key is already stored. `is_replayed` cannot tell
/// that: a hedge or a retry of the first submission is a replay too.
async fn find_stored_requests(
    client: &Client,
    requests: &[SignRequest],
) -> Result<Vec<bool>, Error> {
    let is_stored = async |request: &SignRequest| {
        let id = derive_request_id(&request.group, &request.idempotency_key);
        match client.get_request(&id).await {
            Ok(_) => Ok(true),
            Err(Error::Rejected(problem)) if problem.status == 404 => Ok(false),
            Err(error) => Err(error),
        }
    };
    let lookups = stream::iter(requests).map(is_stored);
    lookups.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await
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
