//! `frostproof-ssh-keygen`, for git's `gpg.ssh.program`.

use std::{ffi::OsString, os::unix::process::CommandExt, path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use frostproof_formats::{compute_key_id, create_statement, encode_signature_file};
use frostproof_protocol::Format;

use super::{ENVIRONMENT_HELP, GroupSigner, is_standard_stream, open_input, write_output};
use crate::client_commands::{group_key::read_public_key, runtime::run_future};

pub const PROGRAM_NAME: &str = "frostproof-ssh-keygen";

/// These need no group. OpenSSH defines the files of allowed signers and revoked keys that they read.
const VERIFICATION_OPERATIONS: [&str; 4] = [
    "verify",
    "find-principals",
    "match-principals",
    "check-novalidate",
];

/// Signs as `ssh-keygen -Y sign` does, with a frostproof group. Passes verification on to ssh-keygen.
#[derive(Parser)]
#[command(name = PROGRAM_NAME, version, after_help = ENVIRONMENT_HELP)]
struct Arguments {
    /// Or verify, find-principals, match-principals or check-novalidate, with ssh-keygen's options
    #[arg(short = 'Y', value_name = "OPERATION", value_parser = ["sign"])]
    _operation: String,
    /// The namespace of the signature
    #[arg(short)]
    namespace: String,
    /// The group's public key, from git's user.signingKey
    #[arg(short = 'f', value_name = "FILE")]
    key_file: PathBuf,
    /// Has no effect
    #[arg(short = 'U')]
    _use_agent: bool,
    /// Has no effect
    #[arg(short = 'q')]
    _quiet: bool,
    /// Its signature goes to FILE.sig, and that of standard input to standard output
    #[arg(default_value = "-")]
    file: PathBuf,
}

pub fn run_program(arguments: Vec<OsString>) -> Result<()> {
    let is_verification = arguments
        .windows(2)
        .any(|pair| pair[0] == "-Y" && VERIFICATION_OPERATIONS.iter().any(|name| pair[1] == *name));
    if is_verification {
        return Err(Command::new("ssh-keygen").args(&arguments[1..]).exec())
            .context("cannot run OpenSSH's ssh-keygen, which verification needs");
    }
    run_future(Arguments::parse_from(arguments).sign_file())?
}

impl Arguments {
    async fn sign_file(self) -> Result<()> {
        let expected_key = read_public_key(&self.key_file).context(
            "-f (git's user.signingKey) must be the output of `frostproof public-key --format ssh`",
        )?;
        let statement = open_input(&self.file)
            .and_then(|input| create_statement(Format::Sshsig, "", &self.namespace, input))
            .with_context(|| format!("cannot sign {}", self.file.display()))?;
        let signer = GroupSigner::from_environment().await?;
        ensure!(
            signer.group_key == expected_key,
            "the group {} has the key {}, but -f (git's user.signingKey) is {}",
            signer.group_client.group,
            compute_key_id(&signer.group_key),
            compute_key_id(&expected_key)
        );
        let signature = signer.sign_statement(&statement).await?;
        let output_path = match is_standard_stream(&self.file) {
            true => self.file,
            false => self.file.with_added_extension("sig"),
        };
        let bytes = encode_signature_file(&statement, &signer.group_key, &signature);
        write_output(&output_path, &bytes)
    }
}
