//! `frostproof verify`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use frostproof_check::escape_control_characters;
use frostproof_formats::{
    FILE_NAMESPACE, NameCheck, PredicateType, RELEASE_PREDICATE_TYPE, compute_key_id,
};
use frostproof_protocol::{Name, PublicKey};
use frostproof_provision::map_in_parallel;
use serde::Serialize;

use super::{
    connection::Connection,
    file_format::FileFormat,
    file_selection::{find_file_count_error, select_files},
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
    /// dsse, sshsig, openpgp, minisign, sigstore or raw [default: the first but raw whose signature file exists]
    #[arg(long)]
    format: Option<FileFormat>,
    /// The expected namespace of an sshsig signature. Implies --format sshsig [default: file]
    #[arg(long)]
    namespace: Option<String>,
    /// Require this subject name, such as a package URL, in place of the name of the one FILE
    #[arg(long, conflicts_with = "namespace", value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Require an in-toto statement with this predicate type
    #[arg(long, value_name = "URI", conflicts_with = "namespace")]
    predicate_type: Option<PredicateType>,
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
    /// Of a verified in-toto statement.
    predicate_type: Option<String>,
    detail: Option<String>,
}

impl FileReport {
    fn new(path: &Path, result: Result<Verification>) -> Self {
        let name_check = result
            .as_ref()
            .ok()
            .map(|verification| verification.name_check);
        let (predicate_type, detail) = match result {
            Ok(verification) => (
                verification.predicate_type,
                (name_check == Some(NameCheck::Skipped)).then(|| SKIPPED_NAME_DETAIL.to_owned()),
            ),
            Err(error) => (None, Some(format!("{error:#}"))),
        };
        Self {
            file: path.display().to_string(),
            verified: name_check.is_some(),
            name_checked: name_check == Some(NameCheck::Matched),
            predicate_type,
            detail,
        }
    }

    fn format_line(&self, key_id: &str) -> String {
        let predicate = self.predicate_type.as_deref().map(|uri| match uri {
            RELEASE_PREDICATE_TYPE => format!("predicate type {uri}"),
            _ => format!("predicate type {uri}, whose content was not checked"),
        });
        let (verdict, separator) = match self.verified {
            true => (format!("verified under {key_id}"), "; "),
            false => ("FAILED".to_owned(), ": "),
        };
        let parts = [Some(verdict), predicate, self.detail.clone()];
        let text = Vec::from_iter(parts.into_iter().flatten()).join(separator);
        escape_control_characters(&format!("{}: {text}", self.file)) + "\n"
    }
}

struct Verification {
    name_check: NameCheck,
    predicate_type: Option<String>,
}

impl Arguments {
    pub async fn run(mut self) -> Result<ExitCode> {
        // A signature of any other format would verify without the namespace.
        if self.namespace.is_some() {
            self.format.get_or_insert(FileFormat::SSHSIG);
        }
        if let Some(message) = self.find_format_conflict() {
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message + "\n").exit();
        }
        let single_file_options = [
            ("--signature", self.signature.is_some()),
            ("--digest", self.digest.is_some()),
            ("--name", self.name.is_some()),
        ];
        if let Some(message) = find_file_count_error(&single_file_options, &self.files) {
            bail!(message);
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
            FileReport::new(file.path, result)
        });
        let format_line = |report: &FileReport| report.format_line(&key_id);
        let document = serde_json::json!({"key_id": key_id, "files": reports});
        self.output
            .print_result(&document, || reports.iter().map(format_line).collect())?;
        Ok(ExitCode::from(u8::from(
            reports.iter().any(|report| !report.verified),
        )))
    }

    fn find_format_conflict(&self) -> Option<String> {
        let (format, has_type) = (self.format?, self.predicate_type.is_some());
        (format.find_conflict(
            "--namespace",
            self.namespace.is_some(),
            &[FileFormat::SSHSIG],
        ))
        .or(format.find_conflict("--name", self.name.is_some(), &FileFormat::IN_TOTO))
        .or(format.find_conflict("--predicate-type", has_type, &FileFormat::IN_TOTO))
    }

    fn verify_path(&self, path: &Path, group_key: &PublicKey) -> Result<Verification> {
        let formats = match &self.format {
            Some(format) => std::slice::from_ref(format),
            None if self.name.is_some() || self.predicate_type.is_some() => &FileFormat::IN_TOTO,
            None => &FileFormat::DETECTED[..],
        };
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
        let name = self.name.as_deref().map_or_else(|| file.get_name(), Ok)?;
        let name_check = signature.verify(group_key, name, namespace, &mut file)?;
        ensure!(
            self.name.is_none() || name_check == NameCheck::Matched,
            "no signed subject has the name {name:?}"
        );
        let predicate_type = signature.get_predicate_type();
        if let Some(expected) = self.predicate_type.as_ref().map(PredicateType::as_str) {
            let actual = predicate_type.as_deref().unwrap_or("missing or ambiguous");
            ensure!(
                actual == expected,
                "the predicate type is {actual}, expected {expected}"
            );
        }
        Ok(Verification {
            name_check,
            predicate_type,
        })
    }
}
