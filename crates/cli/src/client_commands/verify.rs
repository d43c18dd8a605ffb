//! `frostproof verify`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use frostproof_check::escape_control_characters;
use frostproof_formats::{FILE_NAMESPACE, NameCheck, compute_key_id};
use frostproof_protocol::{Format, Name, PublicKey};
use frostproof_provision::map_in_parallel;
use serde::Serialize;

use super::{
    connection::Connection,
    file_selection::select_files,
    group_key::KeyPin,
    input_file::{GivenDigest, InputFile},
    output::OutputOptions,
    signature_path::*,
};

const SKIPPED_NAME_DETAIL: &str =
    "the name was not checked, because the signed subject has no file name";

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 all verified, 1 not verified, 2 bad usage.")]
#[command(mut_arg("manifest", |argument| argument.requires("group")))]
pub struct Arguments {
    /// The group that signed. Without --public-key or --manifest, a gateway supplies its key
    #[arg(long, required_unless_present = "public_key")]
    group: Option<Name>,
    #[command(flatten)]
    key_pin: KeyPin,
    /// dsse, sshsig, openpgp, minisign or raw [default: the first but raw whose signature file exists]
    #[arg(long)]
    format: Option<Format>,
    /// The expected namespace of an sshsig signature. Implies --format sshsig [default: file]
    #[arg(long)]
    namespace: Option<String>,
    /// The signature file, if it is not beside the one FILE
    #[arg(long, value_name = "FILE")]
    signature: Option<PathBuf>,
    /// Verify this digest under the name of the one FILE, which need not exist
    #[arg(long, value_name = "ALGORITHM:HEX")]
    digest: Option<GivenDigest>,
    /// The signed files. Signature files of other files in the list are skipped
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct FileReport {
    file: String,
    verified: bool,
    /// Whether the signature also covers the name of the file.
    name_checked: bool,
    detail: Option<String>,
}

impl Arguments {
    pub async fn run(mut self) -> Result<ExitCode> {
        // A signature of any other format would verify without the namespace.
        if self.namespace.is_some()
            && let format = *self.format.get_or_insert(Format::Sshsig)
            && format != Format::Sshsig
        {
            let message =
                format!("--namespace needs --format sshsig, but the format is {format}\n");
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message).exit();
        }
        for (option, is_given) in [
            ("--signature", self.signature.is_some()),
            ("--digest", self.digest.is_some()),
        ] {
            let file_count = self.files.len();
            ensure!(
                !is_given || file_count == 1,
                "{option} applies to one FILE, but {file_count} are given"
            );
        }
        let group_key = match self.key_pin.load_key(self.group.as_ref())?.key {
            Some(key) => key,
            None => {
                let group = self.group.as_ref().context("--group is missing")?;
                self.connection
                    .create_public_client()?
                    .get_group_key(group)
                    .await?
            }
        };
        let key_id = compute_key_id(&group_key);
        let reports = map_in_parallel(&select_files(&self.files, None), 1, |file| {
            let result = file
                .check_conflict()
                .and_then(|()| self.verify_path(file.path, &group_key));
            FileReport {
                file: file.path.display().to_string(),
                verified: result.is_ok(),
                name_checked: matches!(result, Ok(NameCheck::Matched)),
                detail: match result {
                    Ok(NameCheck::Matched | NameCheck::NotApplicable) => None,
                    Ok(NameCheck::Skipped) => Some(SKIPPED_NAME_DETAIL.to_owned()),
                    Err(error) => Some(format!("{error:#}")),
                },
            }
        });
        let format_line = |report: &FileReport| {
            let line = match &report.detail {
                None => format!("{}: verified under {key_id}", report.file),
                Some(detail) if report.verified => {
                    format!("{}: verified under {key_id}; {detail}", report.file)
                }
                Some(detail) => format!("{}: FAILED: {detail}", report.file),
            };
            escape_control_characters(&line) + "\n"
        };
        let document = serde_json::json!({"key_id": key_id, "files": reports});
        self.output
            .print_result(&document, || reports.iter().map(format_line).collect())?;
        Ok(ExitCode::from(u8::from(
            reports.iter().any(|report| !report.verified),
        )))
    }

    fn verify_path(&self, path: &Path, group_key: &PublicKey) -> Result<NameCheck> {
        let formats = self
            .format
            .as_ref()
            .map_or(&DETECTED_FORMATS[..], std::slice::from_ref);
        let candidates = formats
            .iter()
            .map(|format| build_signature_path(path, *format));
        let signature_path = (self.signature.clone())
            .or_else(|| candidates.clone().find(|candidate| candidate.exists()))
            .with_context(|| {
                format!(
                    "found no signature file: expected {:?}",
                    Vec::from_iter(candidates)
                )
            })?;
        let mut file = InputFile::new(path, self.digest.as_ref());
        let signature = read_signature_file(&signature_path, formats)?;
        let namespace = self.namespace.as_deref().unwrap_or(FILE_NAMESPACE);
        Ok(signature.verify(group_key, file.get_name()?, namespace, &mut file)?)
    }
}
