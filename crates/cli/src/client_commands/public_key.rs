//! `frostproof public-key`.

use std::path::PathBuf;

use anyhow::{Error, Result};
use frostproof_client::SignRequest;
use frostproof_formats::{encode_public_key, encode_signature_file};
use frostproof_protocol::{Name, OpenpgpStatement, Statement};
use frostproof_provision::load_signing_key;

use super::connection::Connection;

#[derive(clap::Args)]
pub struct Arguments {
    /// The group id
    #[arg(long)]
    group: Name,
    /// openpgp has the group sign the key's self-certification, and so needs a token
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
        let statement = Statement::Openpgp(OpenpgpStatement::Certification {
            public_key: client.get_group_key(&self.group).await?,
            user_id: self.group.clone(),
        });
        let mut request = SignRequest::new(self.group.clone(), statement);
        if let Some(path) = &self.requester_key {
            // A false descriptor hash is harmless: every other group declines this statement.
            let descriptor_hash = client.get_group(&self.group).await?.descriptor_hash;
            request.sign_authorization(descriptor_hash, &load_signing_key(path)?);
        }
        let signed = client
            .sign(&request, self.connection.get_signing_timeout())
            .await?;
        let bytes = encode_signature_file(&request.statement, &signed.group_key, &signed.signature);
        Ok(String::from_utf8(bytes)?)
    }
}
