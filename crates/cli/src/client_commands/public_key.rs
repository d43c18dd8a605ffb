//! `frostproof public-key`.

use std::path::PathBuf;

use anyhow::{Error, Result};
use frostproof_formats::encode_public_key;
use frostproof_protocol::Name;
use frostproof_provision::load_signing_key;

use super::{connection::Connection, openpgp_key::export_openpgp_key};

#[derive(clap::Args)]
pub struct Arguments {
    /// The group id
    #[arg(long)]
    group: Name,
    /// openpgp needs a token, since the group signs the key's self-certification at the first export
    #[arg(long, default_value = "pem", value_parser = ["pem", "ssh", "hex", "minisign", "openpgp"])]
    format: String,
    /// Authorize the self-certification with this key, which the manifest lists as a requester
    #[arg(long, value_name = "FILE")]
    requester_key: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        if self.format == "openpgp" {
            print!("{}", self.certify_key().await?);
            return Ok(());
        }
        let client = self.connection.create_public_client()?;
        let key = client.get_group_key(&self.group).await?;
        let format = self.format.parse().map_err(Error::msg)?;
        print!("{}", encode_public_key(&key, format));
        Ok(())
    }

    async fn certify_key(&self) -> Result<String> {
        let client = self.connection.create_client()?;
        let requester_key = self
            .requester_key
            .as_ref()
            .map(load_signing_key)
            .transpose()?;
        let timeout = self.connection.get_signing_timeout();
        let bytes =
            export_openpgp_key(&client, &self.group, requester_key.as_ref(), timeout).await?;
        Ok(String::from_utf8(bytes)?)
    }
}
