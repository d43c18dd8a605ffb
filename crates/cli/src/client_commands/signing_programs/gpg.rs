//! `frostproof-gpg`, for rpm's `%__gpg`.

use std::{ffi::OsString, path::PathBuf, time::SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use frostproof_formats::{
    compute_openpgp_fingerprint, create_openpgp_statement, encode_openpgp_signature,
    encode_signature_file, validate_statement,
};
use frostproof_protocol::Statement;

use super::{ENVIRONMENT_HELP, GroupSigner, open_input, write_output};
use crate::client_commands::runtime::run_future;

pub const PROGRAM_NAME: &str = "frostproof-gpg";

/// Makes a detached OpenPGP signature as `gpg --detach-sign` does, with a frostproof group.
#[derive(Parser)]
#[command(name = PROGRAM_NAME, version, after_help = ENVIRONMENT_HELP, args_override_self = true)]
struct Arguments {
    /// Make a detached signature, which is the only operation
    #[arg(short = 'b', long = "detach-sign", required = true)]
    _detach_sign: bool,
    /// A fingerprint or a key id must be the group's. Any other name has no effect
    #[arg(short = 'u', long, value_name = "NAME")]
    local_user: Option<String>,
    /// Receives the signature, or - for standard output
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    /// Write the signature as text
    #[arg(short, long, overrides_with = "_no_armor")]
    armor: bool,
    /// Write the signature in binary, which is the default
    #[arg(long = "no-armor")]
    _no_armor: bool,
    /// Has no effect: a group always uses SHA-512
    #[arg(long = "digest-algo", value_name = "NAME")]
    _digest_algorithm: Option<String>,
    /// Has no effect
    #[arg(
        short = 's',
        long = "sign",
        visible_aliases = ["batch", "yes", "no-tty", "no-verbose", "no-secmem-warning"]
    )]
    _sign: bool,
    /// The document, or - for standard input
    #[arg(default_value = "-")]
    file: PathBuf,
}

pub fn run_program(arguments: Vec<OsString>) -> Result<()> {
    run_future(Arguments::parse_from(arguments).sign_file())?
}

impl Arguments {
    async fn sign_file(self) -> Result<()> {
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().try_into()?;
        let describe_failure = || format!("cannot sign {}", self.file.display());
        let document = open_input(&self.file)
            .and_then(|input| create_openpgp_statement(false, unix_seconds, input))
            .with_context(describe_failure)?;
        let statement = Statement::Openpgp(document.clone());
        validate_statement(&statement).with_context(describe_failure)?;
        let signer = GroupSigner::from_environment().await?;
        if let Some(key_id) = self.local_user.as_deref().and_then(parse_key_id) {
            let fingerprint = compute_openpgp_fingerprint(&signer.group_key);
            ensure!(
                fingerprint.ends_with(&key_id),
                "the group {} has the key {}, but -u (rpm's %_gpg_name) is {}",
                signer.group_client.group,
                hex::encode_upper(fingerprint),
                hex::encode_upper(key_id)
            );
        }
        let signature = signer.sign_statement(&statement).await?;
        let bytes = match self.armor {
            true => encode_signature_file(&statement, &signer.group_key, &signature),
            false => encode_openpgp_signature(&document, &signer.group_key, &signature),
        };
        write_output(&self.output, &bytes)
    }
}

/// Returns the bytes of a short or long key id or of a fingerprint, in any of gpg's spellings.
fn parse_key_id(name: &str) -> Option<Vec<u8>> {
    let digits = name.trim_start_matches("0x").trim_end_matches('!');
    let bytes = hex::decode(digits.replace(' ', "")).ok()?;
    matches!(bytes.len(), 4 | 8 | 20 | 32).then_some(bytes)
}
