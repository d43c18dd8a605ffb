//! `frostproof keys`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use frostproof_protocol::{SigningKey, get_public_key};
use frostproof_provision::save_signing_key;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a private key file for a node or a requester, and print its public key
    Generate {
        /// The file to create; it must not exist
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Generate { key_file } => {
                let key = SigningKey::from_bytes(&rand::random());
                save_signing_key(key_file, &key)?;
                println!("{}", get_public_key(&key));
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
