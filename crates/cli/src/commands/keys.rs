//! `frostproof keys`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use frostproof_formats::compute_key_id;
use frostproof_protocol::{Name, PublicKey, SigningKey, get_public_key};
use frostproof_provision::{
    ImportedPackage, PublicShares,
    edition::read_submission,
    files::{Access, lock_directories, write_json},
    import_key_packages, load_signing_key, save_signing_key,
};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    frost_client::{parse_group_selection, read_credentials},
    manifest::MANIFEST_FILE_NAME,
    online::OperatorConnection,
};
use crate::client_commands::connection::Connection;

/// So many fit the gateways' limit for an upload, with the longest group ids.
const MAX_UPLOADED_SHARE_COUNT: usize = 9000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a private key file for a node or a requester, and print its public key
    Generate {
        /// The file to create; it must not exist
        #[arg(long, value_name = "FILE", default_value = "node.key")]
        key_file: PathBuf,
    },
    /// Print the public key of a key file
    Show {
        #[arg(long, value_name = "FILE", default_value = "node.key")]
        key_file: PathBuf,
    },
    /// Add frost-ed25519 key packages to a signer's shares file, and write their public parts
    Import {
        /// A directory with one GROUP_ID.json for each group, or the TOML file of frost-client
        #[arg(value_name = "DIR|FILE")]
        source: PathBuf,
        /// Import only this group of the TOML file, under this id; may be repeated [default: all, by description]
        #[arg(long = "group", value_name = "ID=GROUP_KEY", value_parser = parse_group_selection)]
        groups: Vec<(Name, PublicKey)>,
        #[command(flatten)]
        secrets: SignerSecrets,
        /// Collects the public parts of all imports, for the registry
        #[arg(long, value_name = "FILE", default_value = "public-shares.json")]
        output: PathBuf,
        /// Also upload the public parts through the gateways
        #[arg(long)]
        online: bool,
        #[command(flatten)]
        connection: Box<Connection>,
    },
}

#[derive(clap::Args)]
pub struct SignerSecrets {
    /// The signer's operator key
    #[arg(long, value_name = "FILE", default_value = "node.key")]
    pub key_file: PathBuf,
    /// The signer's secret shares
    #[arg(long, value_name = "FILE", default_value = "shares.json")]
    pub shares_file: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Generate { key_file } => {
                let key = SigningKey::from_bytes(&rand::random());
                save_signing_key(key_file, &key)?;
                print_public_key(&key);
            }
            Self::Show { key_file } => {
                print_public_key(&load_signing_key(key_file)?);
            }
            Self::Import {
                source,
                groups,
                secrets,
                output,
                online,
                connection,
            } => {
                let key = load_signing_key(&secrets.key_file)?;
                let operator_key = get_public_key(&key);
                let packages = if source.is_dir() {
                    ensure!(
                        groups.is_empty(),
                        "--group applies only to the file of frost-client"
                    );
                    ImportedPackage::read_directory(&source)?
                } else {
                    read_credentials(&source, &groups)?
                };
                let lock = lock_directories(&[&secrets.shares_file, &output])?;
                let earlier = read_earlier_output::<PublicShares>(&output)?;
                if let Some(earlier) = &earlier {
                    (earlier.check_origin(&operator_key))
                        .with_context(|| format!("--output {}", output.display()))?;
                }
                let mut public_shares =
                    import_key_packages(&packages, operator_key, &secrets.shares_file)?;
                let share_count = public_shares.shares.len();
                let imported_shares = public_shares.clone();
                if let Some(earlier) = earlier {
                    public_shares.add_earlier_shares(earlier);
                }
                write_public_output(&output, &public_shares)?;
                drop(lock);
                let next_step = if online {
                    // An earlier import may have been offline. The gateways ignore published groups.
                    let upload = match public_shares.shares.len() <= MAX_UPLOADED_SHARE_COUNT {
                        true => &public_shares,
                        false => &imported_shares,
                    };
                    OperatorConnection::open(&connection, &key, Path::new(MANIFEST_FILE_NAME))?
                        .call_gateways(async |client| client.upload_public_shares(upload).await)?;
                    "The gateways hold the public parts for the registry".to_owned()
                } else {
                    format!("Send {} to the registry", output.display())
                };
                let shares_file = secrets.shares_file.display();
                println!("Imported {share_count} share(s) into {shares_file}. {next_step}.");
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Standard output gets only the key, for scripts. The offline checker prints the same fingerprint.
fn print_public_key(key: &SigningKey) {
    let public_key = get_public_key(key);
    println!("{public_key}");
    eprintln!("Fingerprint: {}", compute_key_id(&public_key));
}

/// Replaces only a file of the same kind, so that a mistyped `--output` cannot destroy a secret.
pub fn write_public_output<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<()> {
    read_earlier_output::<T>(path)?;
    Ok(write_json(path, Access::Public, value)?)
}

pub fn read_earlier_output<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    // The cause could quote a secret.
    let earlier = read_submission(path).ok();
    ensure!(
        earlier.is_some() || !path.exists(),
        "--output {} exists and is not an earlier output of this command",
        path.display()
    );
    Ok(earlier)
}
