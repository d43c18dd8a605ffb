//! `frostproof sign`.

use std::{
    cell::RefCell,
    collections::HashMap,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Result, ensure};
use frostproof_client::SignRequest;
use frostproof_formats::{
    DatedSignature, ExistingSignature, FILE_NAMESPACE, HashAlgorithm, OPENPGP_KEY_UNIX_SECONDS,
    Predicate, create_attestation, create_openpgp_statement, create_statement, may_be_key_file,
    validate_statement,
};
use frostproof_protocol::{Format, Name, PublicKey, Statement};
use frostproof_provision::map_in_parallel;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::{
    sync::{OnceCell, Semaphore},
    task::{JoinSet, spawn_blocking},
};

use super::{
    attestation_options::AttestationOptions,
    connection::Connection,
    file_format::FileFormat,
    file_selection::{SelectedFile, find_file_count_error, select_files},
    group_client::GroupClient,
    group_key::KeyPin,
    input_file::{GivenDigest, InputFile},
    output::OutputOptions,
    reattachment::{Job, Run, VerifiedFile, is_in_future},
    request_options::RequestOptions,
    sign_jobs::execute_jobs,
    sign_list::{ListOptions, sign_list},
    sign_report::{FileReport, FileState, print_reports},
    signature_path::*,
};

const MAX_CONCURRENT_LOOKUPS: usize = 128;
/// The threads that write signature files contend for one directory lock.
static WRITE_PERMITS: Semaphore = Semaphore::const_new(2);

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 all signed, 1 failed, 2 bad usage, 3 refused, 4 timed out.")]
#[command(mut_arg("public_key", |argument| argument.requires("group")))]
pub struct Arguments {
    /// The group that signs
    #[arg(long, required_unless_present = "from")]
    group: Option<Name>,
    /// dsse (writes FILE.dsse.json), sigstore (FILE.sigstore.json), sshsig or raw (FILE.sig), openpgp (FILE.asc) or minisign (FILE.minisig)
    #[arg(long, default_value = "dsse")]
    format: FileFormat,
    /// The namespace of an sshsig signature [default: file]
    #[arg(long)]
    namespace: Option<String>,
    /// Put the text into an openpgp signature file, as in apt's InRelease
    #[arg(long)]
    cleartext: bool,
    /// Sign this digest under the name of the one FILE, which need not exist
    #[arg(long, value_name = "ALGORITHM:HEX")]
    digest: Option<GivenDigest>,
    #[command(flatten)]
    attestation: AttestationOptions,
    /// Write the signature of the one FILE to this path, and not beside it
    #[arg(long, value_name = "FILE", conflicts_with = "from")]
    signature: Option<PathBuf>,
    /// Submit new requests for files whose requests were refused, but not cancelled
    #[arg(long)]
    retry_refused: bool,
    #[command(flatten)]
    request: RequestOptions,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    key_pin: KeyPin,
    /// Signature files of other files in the list are skipped
    #[arg(value_name = "FILE", required_unless_present = "from")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

/// The request for a file that is not known to be signed.
struct PreparedRequest {
    request: SignRequest,
    /// A valid signature in the signature file, whose creation time is ahead of this machine's clock.
    postdated: Option<DatedSignature>,
}

impl Arguments {
    pub fn has_list(&self) -> bool {
        self.list.from.is_some()
    }

    pub async fn run(self) -> Result<ExitCode> {
        if let Some(message) = self.find_usage_error() {
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message + "\n").exit();
        }
        if let Some(path) = &self.list.from {
            let (start_line, group) = (self.list.start_line, self.group.as_ref());
            let (key_pin, connection) = (&self.key_pin, &self.connection);
            return sign_list(path, start_line, group, self.request, key_pin, connection).await;
        }
        let group = self.group.as_ref().expect("files require --group");
        let predicate = self.attestation.load_predicate()?;
        let group_client = GroupClient::new(group, &self.key_pin, &self.request, &self.connection)?;
        let files = select_files(&self.files, Some(self.format));
        let mut reports: Vec<_> = files
            .iter()
            .map(|file| FileReport::new(file.path))
            .collect();
        let timeout = self.connection.get_signing_timeout();
        match group_client.client.wait_for_group_key(group, timeout).await {
            Ok(key) => {
                (self.sign_files(&group_client, &key, &predicate, &files, &mut reports)).await
            }
            Err(error) => reports
                .iter_mut()
                .for_each(|report| report.record_error(error.clone().into())),
        }
        for (report, file) in reports.iter_mut().zip(files) {
            if report.is_signed() {
                report.signature_file =
                    Some(self.get_signature_path(file.path).display().to_string());
            }
        }
        print_reports(&self.output, &reports, self.request.generation)
    }

    fn find_usage_error(&self) -> Option<String> {
        let format = self.format;
        let has_name = self.attestation.name.is_some();
        let has_predicate = self.attestation.predicate_type.is_some();
        let conflict = (format.find_conflict(
            "--namespace",
            self.namespace.is_some(),
            &[FileFormat::SSHSIG],
        ))
        .or(format.find_conflict("--cleartext", self.cleartext, &[FileFormat::OPENPGP]))
        .or(format.find_conflict("--from", self.has_list(), &[FileFormat::DSSE]))
        .or(format.find_conflict("--name", has_name, &FileFormat::IN_TOTO))
        .or(format.find_conflict("--predicate", has_predicate, &FileFormat::IN_TOTO));
        let single_file_options = [
            ("--digest", self.digest.is_some()),
            ("--name", has_name),
            ("--signature", self.signature.is_some()),
        ];
        if let Some(message) = conflict.or(find_file_count_error(&single_file_options, &self.files))
        {
            return Some(message);
        }
        let algorithm = self.digest.as_ref()?.algorithm;
        let (algorithms, expected): (&[_], _) = match format.get_statement_format() {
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
        group_client: &GroupClient,
        group_key: &PublicKey,
        predicate: &Predicate,
        files: &[SelectedFile<'_>],
        reports: &mut [FileReport],
    ) {
        let progress = create_progress_bar("reading", files.len());
        let prepared = map_in_parallel(files, 1, |file| {
            let request = file
                .check_conflict()
                .and_then(|()| self.prepare_request(file.path, group_client, group_key, predicate));
            progress.inc(1);
            request
        });
        progress.finish_and_clear();
        let run = Run {
            client: &group_client.client,
            retry_refused: self.retry_refused,
            generation: self.request.generation,
            max_concurrent_lookups: self.connection.limit_concurrency(MAX_CONCURRENT_LOOKUPS),
            signing_started_at: Instant::now(),
            signing_timeout: self.connection.get_signing_timeout(),
            assigned_keys: RefCell::default(),
            gateway_clock: OnceCell::new(),
        };
        let (mut jobs, mut postdated_signatures) = (Vec::new(), HashMap::new());
        for (file_index, prepared) in prepared.into_iter().enumerate() {
            let report = &mut reports[file_index];
            match prepared {
                Ok(Some(PreparedRequest { request, postdated })) => {
                    let unix_seconds = postdated.as_ref().map(|dated| dated.created_unix_seconds);
                    match run.is_future_time(unix_seconds).await {
                        Ok(false) if postdated.is_some() => report.state = FileState::AlreadySigned,
                        Ok(_) => {
                            postdated_signatures.extend(postdated.map(|dated| (file_index, dated)));
                            jobs.push(Job {
                                file_index,
                                file_statement: request.statement.clone(),
                                request,
                                follows_refusal: false,
                            })
                        }
                        Err(error) => report.record_error(error.into()),
                    }
                }
                Ok(None) => report.state = FileState::AlreadySigned,
                Err(error) => report.record_error(error),
            }
        }

        let progress = create_progress_bar("signing", jobs.len());
        let mut writes = JoinSet::new();
        let handle_result = |file_index: usize, result: Result<VerifiedFile>| {
            progress.inc(1);
            let encode_file = |file: VerifiedFile| {
                Ok((
                    file.request_id,
                    self.format.encode_file(file.bytes, group_key)?,
                ))
            };
            let (request_id, bytes) = match result.and_then(encode_file) {
                Ok(file) => file,
                Err(error) => return reports[file_index].record_error(error),
            };
            reports[file_index].request_id = Some(request_id);
            let bytes = (postdated_signatures.get(&file_index))
                .and_then(|postdated| postdated.encode_replaced(&bytes))
                .unwrap_or(bytes);
            let path = self.get_signature_path(files[file_index].path);
            // Creating a file costs as much as verifying its signature, so the two overlap.
            writes.spawn(async move {
                let _permit = WRITE_PERMITS.acquire().await;
                let write = spawn_blocking(move || write_signature_file(&path, &bytes));
                (
                    file_index,
                    write.await.expect("writing a file does not panic"),
                )
            });
        };
        let create_request = |statement| group_client.create_request(statement);
        execute_jobs(&run, files, jobs, create_request, handle_result).await;
        for (file_index, result) in writes.join_all().await {
            match result {
                Ok(()) => reports[file_index].state = FileState::Signed,
                Err(error) => reports[file_index].record_error(error.into()),
            }
        }
        progress.finish_and_clear();
    }

    fn get_signature_path(&self, path: &Path) -> PathBuf {
        (self.signature.clone()).unwrap_or_else(|| build_signature_path(path, self.format))
    }

    /// A mistaken `--signature` must not replace the signed file, the predicate or any other data.
    fn check_replacement(&self, signature_path: &Path, signed_path: &Path) -> Result<()> {
        ensure!(
            !signature_path.is_symlink(),
            "--signature would replace the symbolic link {}: expected a file's path",
            signature_path.display()
        );
        let Ok(resolved_path) = signature_path.canonicalize() else {
            return Ok(());
        };
        let is_replaceable =
            |bytes: &[u8]| self.format.is_signature_file(bytes) && !may_be_key_file(bytes);
        ensure!(
            signed_path.canonicalize().ok() != Some(resolved_path)
                && signature_path.is_file()
                && is_replaceable(&read_signature_bytes(signature_path)?),
            "--signature would replace {}, which is not a {} signature of another file",
            signature_path.display(),
            self.format
        );
        Ok(())
    }

    /// Returns `None` if the signature file already holds the signature that the request would get.
    fn prepare_request(
        &self,
        path: &Path,
        group_client: &GroupClient,
        group_key: &PublicKey,
        predicate: &Predicate,
    ) -> Result<Option<PreparedRequest>> {
        let signature_path = self.get_signature_path(path);
        if self.signature.is_some() {
            self.check_replacement(&signature_path, path)?;
        }
        let namespace = self.namespace.as_deref().unwrap_or(FILE_NAMESPACE);
        let mut file = InputFile::new(path, self.digest.as_ref());
        let file_name = file.get_name()?;
        let existing_bytes = read_signature_bytes(&signature_path).unwrap_or_default();
        let existing = (self.format.decode_file(existing_bytes.clone()).ok())
            .and_then(ExistingSignature::parse);
        if let Some(algorithm) = existing
            .as_ref()
            .and_then(ExistingSignature::get_hash_algorithm)
        {
            file.include_algorithm(algorithm);
        }
        let format = self.format.get_statement_format();
        let statement = if format == Format::Openpgp {
            // Not the current time, so that a rerun yields the same statement.
            let unix_seconds = file
                .get_modified_unix_seconds()?
                .max(OPENPGP_KEY_UNIX_SECONDS);
            Statement::Openpgp(create_openpgp_statement(
                self.cleartext,
                unix_seconds,
                &mut file,
            )?)
        } else if format == Format::Dsse {
            let subject_name = self.attestation.name.as_deref().unwrap_or(file_name);
            create_attestation(subject_name, predicate, &mut file)?
        } else {
            create_statement(format, file_name, namespace, &mut file)?
        };
        validate_statement(&statement)?;
        let mut postdated = None;
        if let Some(existing) = existing
            && let Some(verified) =
                existing.encode_verified(statement.clone(), group_key, file_name, &mut file)
        {
            let bytes = (self.format).repair_file(&existing_bytes, verified.bytes, group_key)?;
            if bytes != existing_bytes {
                write_signature_file(&signature_path, &bytes)?;
            }
            postdated = (verified.dated).filter(|dated| is_in_future(dated.created_unix_seconds));
            if postdated.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(PreparedRequest {
            request: group_client.create_request(statement),
            postdated,
        }))
    }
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
